//! The live path: from the window into lanes, and from all the lanes into one order of sending.

use std::collections::VecDeque;

use rustc_hash::FxHashMap;

use super::lane::{Buffers, Lane};
use super::window::Window;
use crate::budget::Budget;
use crate::timers::Timers;
use crate::wire::{self, Nak, Route};
use crate::{Epoch, Group, Instant, Position, PublisherCounters, Settings, StreamId, Transmit};

/// Finished packets that may wait to be sent. Beyond that, messages wait in the window, where they are anyway.
const MAX_READY: usize = 256;

const MAX_REPAIRS_WAITING: usize = 1024;
const REPAIRS_PER_SECOND: u32 = 60_000;

#[derive(Debug)]
struct Cursor {
    route: Route,
    /// The first position that is on no lane yet.
    next: Position,
}

#[derive(Debug)]
pub(super) struct Lanes {
    epoch: Epoch,
    lanes: Vec<Lane>,
    by_group: FxHashMap<Group, usize>,
    timers: Timers,
    buffers: Buffers,
    cursors: Vec<Cursor>,
    /// The stream of each message that is on no lane yet, in order of publication.
    unpacked: VecDeque<StreamId>,
    /// The lane of each finished packet that has not been sent.
    ready: VecDeque<usize>,
    repairs: VecDeque<(usize, u64)>,
    repair_budget: Budget,
    opens_at: Instant,
    flushing: bool,
}

impl Lanes {
    /// Nothing is sent before `opens_at`.
    pub fn new(settings: &Settings, epoch: Epoch, opens_at: Instant) -> Self {
        Self {
            epoch,
            lanes: Vec::new(),
            by_group: FxHashMap::default(),
            timers: Timers::default(),
            buffers: Buffers::new(wire::payload_room(settings.max_datagram)),
            cursors: Vec::new(),
            unpacked: VecDeque::new(),
            ready: VecDeque::new(),
            repairs: VecDeque::new(),
            repair_budget: Budget::new(REPAIRS_PER_SECOND, 512),
            opens_at,
            flushing: false,
        }
    }

    pub fn count(&self) -> usize {
        self.lanes.len()
    }

    pub fn add_stream(&mut self, route: Route) {
        self.by_group.entry(route.branch).or_insert_with(|| {
            self.lanes.push(Lane::new(route.branch));
            self.lanes.len() - 1
        });
        self.cursors.push(Cursor { route, next: Position::start_of(1) });
    }

    pub fn route(&self, stream: StreamId) -> Route {
        self.cursors[stream.index()].route
    }

    /// The number of the stream's last message that is wholly on its lane.
    pub fn newest(&self, stream: StreamId) -> u64 {
        self.cursors[stream.index()].next.seq - 1
    }

    /// Takes note of a message that was just added to the window.
    pub fn enqueue(&mut self, now: Instant, stream: StreamId, window: &Window) {
        self.unpacked.push_back(stream);
        self.pack(now, window);
    }

    pub fn flush(&mut self) {
        self.flushing = true;
    }

    /// Whether every message published so far is on a lane.
    pub fn is_drained(&self) -> bool {
        self.unpacked.is_empty()
    }

    pub fn handle_nak(&mut self, now: Instant, nak: &Nak<'_>, counters: &mut PublisherCounters) {
        let Some(&index) = self.by_group.get(&nak.group) else { return counters.naks_refused += 1 };
        let (lane, waiting_before) = (&mut self.lanes[index], self.repairs.len());
        for number in nak.missing.clone() {
            match lane.needs_resend(now, number, nak) {
                Some(false) => {}
                Some(true) if self.repairs.len() < MAX_REPAIRS_WAITING && self.repair_budget.try_spend(now) => {
                    lane.promise_resend(now, number);
                    self.repairs.push_back((index, number));
                }
                _ => return counters.naks_refused += 1,
            }
        }
        counters.naks_redundant += u64::from(self.repairs.len() == waiting_before);
    }

    pub fn deadline(&self) -> Instant {
        let has_work = self.flushing || !(self.unpacked.is_empty() && self.ready.is_empty() && self.repairs.is_empty());
        if has_work { self.opens_at } else { self.timers.earliest() }
    }

    /// Live data goes first, then probes, then repairs.
    pub fn poll_transmit(&mut self, now: Instant, window: &Window, buffer: &mut [u8]) -> Option<Transmit> {
        if now < self.opens_at {
            return None;
        }
        self.pack(now, window);
        if self.flushing && self.is_drained() {
            self.flushing = false;
            (0..self.lanes.len()).for_each(|index| _ = self.finish_packet(index));
        }
        if self.ready.is_empty()
            && let Some(index) = self.timers.due(now)
            && !self.finish_packet(index)
        {
            let probe = self.lanes[index].send_probe(now, self.epoch, buffer);
            self.timers.set(index, self.lanes[index].deadline());
            return Some(probe);
        }
        if let Some(index) = self.ready.pop_front() {
            let lane = &mut self.lanes[index];
            let data = lane.send_data(now, self.epoch, buffer);
            lane.forget_old_packets(now, &mut self.buffers);
            self.timers.set(index, lane.deadline());
            return Some(data);
        }
        std::iter::from_fn(|| self.repairs.pop_front())
            .find_map(|(index, number)| self.lanes[index].resend(number, self.epoch, buffer))
    }

    pub fn forget_old_packets(&mut self, now: Instant) {
        self.lanes.iter_mut().for_each(|lane| lane.forget_old_packets(now, &mut self.buffers));
    }

    fn pack(&mut self, now: Instant, window: &Window) {
        while now >= self.opens_at
            && self.ready.len() < MAX_READY
            && let Some(&stream) = self.unpacked.front()
        {
            let Cursor { route, next } = self.cursors[stream.index()];
            // A message that left the window unsent is skipped, and heartbeats will tell subscribers so.
            let record = window.record(stream, next);
            if let Some(record) = &record {
                let index = self.by_group[&route.branch];
                while !self.lanes[index].try_push(now, record, &mut self.buffers) {
                    self.finish_packet(index);
                }
                self.timers.set(index, self.lanes[index].deadline());
            }
            let next = record.map_or(Position::start_of(next.seq + 1), |record| record.end());
            self.cursors[stream.index()].next = next;
            if next.piece == 0 {
                self.unpacked.pop_front();
            }
        }
    }

    fn finish_packet(&mut self, index: usize) -> bool {
        let finished = self.lanes[index].finish_packet();
        if finished {
            self.ready.push_back(index);
        }
        finished
    }
}
