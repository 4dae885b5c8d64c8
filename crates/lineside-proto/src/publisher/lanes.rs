//! The live path: from the window into lanes, and from all the lanes into one order of sending.

use std::collections::VecDeque;
use std::net::SocketAddrV4;
use std::time::Duration;

use rustc_hash::FxHashMap;

use super::audience::{Allowance, LaneAudience};
use super::effort::EffortMeter;
use super::history::Buffers;
use super::lane::Lane;
use super::repairs::Repairs;
use super::window::Window;
use crate::budget::Budget;
use crate::cover::RATE_TO_EXPECT;
use crate::time::ms;
use crate::timers::Timers;
use crate::wire::{self, Nak, Record, Route};
use crate::{Epoch, Group, Instant, Position, PublisherCounters, Settings, StreamId, Transmit};

/// Finished packets that may wait to be sent. Beyond that, messages wait in the window, where they are anyway.
const MAX_READY: usize = 256;

/// After a stop, the backlog goes at this many times the usual rate, and at no fewer messages a second than this.
const RECOVERY_SPEED: f64 = 2.5;
const SLOWEST_RECOVERY: f64 = 100_000.0;

/// A rerun waits this long for subscribers to come back to the lanes. Every publisher may be doing the same, so it
/// goes only as fast as it takes to be current after about as long again as the outage lasted.
const RERUN_NOTICE: Duration = ms(80);
const RERUN_SPEED: f64 = 1.9;

#[derive(Debug, Clone, Copy)]
struct Cursor {
    branch: usize,
    trunk: Option<usize>,
    /// The first position that is on no lane yet.
    next: Position,
}

#[derive(Debug)]
pub(super) struct Lanes {
    epoch: Epoch,
    /// A lane lasts as long as the epoch, even if unused, so that its packet numbers never repeat.
    lanes: Vec<Lane>,
    by_group: FxHashMap<Group, usize>,
    timers: Timers,
    buffers: Buffers,
    cursors: Vec<Cursor>,
    /// The stream of each message that is on no lane yet, in order of publication.
    unpacked: VecDeque<StreamId>,
    /// The lane of each finished packet that has not been sent.
    ready: VecDeque<usize>,
    pub repairs: Repairs,
    opens_at: Instant,
    /// After a stop, or in a rerun: the pace at which messages go onto lanes, and until when.
    throttle: Option<(Budget, Instant)>,
    is_rerun: bool,
    flushing: bool,
    meter: EffortMeter,
}

impl Lanes {
    /// Nothing is sent until the lanes are opened.
    pub fn new(settings: &Settings, epoch: Epoch) -> Self {
        Self {
            epoch,
            lanes: Vec::new(),
            by_group: FxHashMap::default(),
            timers: Timers::default(),
            buffers: Buffers::new(wire::payload_room(settings.max_datagram)),
            cursors: Vec::new(),
            unpacked: VecDeque::new(),
            ready: VecDeque::new(),
            repairs: Repairs::new(),
            opens_at: Instant::NEVER,
            throttle: None,
            is_rerun: false,
            flushing: false,
            meter: EffortMeter::new(),
        }
    }

    pub fn open_at(&mut self, time: Instant) {
        self.opens_at = time;
    }

    /// The process has been stopped, so its application has a backlog. Sent at full speed, that would swamp desks and
    /// hold up what they get from every other publisher.
    pub fn recover_from_stop(&mut self, now: Instant, stopped_for: Duration, usual_per_second: f64) {
        if let (true, Some((_, until))) = (self.is_rerun, &mut self.throttle) {
            *until += stopped_for * 2;
            return;
        }
        let per_second = (usual_per_second * RECOVERY_SPEED).max(SLOWEST_RECOVERY);
        self.throttle = Some((Budget::pacer(now, per_second as u32), now + stopped_for));
    }

    /// Goes back, to send once more everything that was published since then, and new messages after that.
    pub fn rerun(&mut self, now: Instant, since: Instant, window: &Window) {
        let mut again = Vec::new();
        for (stream, cursor) in (0..).map(StreamId).zip(&mut self.cursors) {
            let first = window.first_stored_since(stream, since).min(cursor.next.seq);
            again.extend((first..cursor.next.seq).map(|seq| (window.address(stream, seq), stream)));
            cursor.next = Position::start_of(first);
        }
        again.sort();
        let per_second = (again.len() as f64 / (now - since).as_secs_f64() * RERUN_SPEED).max(1000.0);
        again.into_iter().rev().for_each(|(_, stream)| self.unpacked.push_front(stream));
        let starts_at = now + RERUN_NOTICE;
        self.throttle = Some((Budget::pacer(starts_at, per_second as u32), starts_at + (starts_at - since) * 2));
        self.is_rerun = true;
    }

    /// Skips what is left of a rerun, if there is one. Subscribers can still fetch it.
    pub fn abandon_rerun(&mut self, window: &Window) {
        if std::mem::take(&mut self.is_rerun) {
            for (stream, cursor) in (0..).map(StreamId).zip(&mut self.cursors) {
                cursor.next = Position::start_of(window.newest(stream) + 1);
            }
            self.unpacked.clear();
            self.throttle = None;
        }
    }

    pub fn is_rerun(&self) -> bool {
        self.is_rerun
    }

    pub fn count_heard(&self) -> usize {
        self.lanes.iter().filter(|lane| lane.has_listeners()).count()
    }

    /// Sends a stream's next message by this route. The stream is an existing one, or the next new one.
    pub fn set_route(&mut self, stream: StreamId, route: Route) {
        let (branch, trunk) = (self.lane_for(route.branch), route.trunk.map(|group| self.lane_for(group)));
        match self.cursors.get_mut(stream.index()) {
            Some(cursor) => (cursor.branch, cursor.trunk) = (branch, trunk),
            None => self.cursors.push(Cursor { branch, trunk, next: Position::start_of(1) }),
        }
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

    /// The last flush, after which there is nothing to wait for.
    pub fn flush_all(&mut self) {
        (self.flushing, self.meter) = (true, EffortMeter::new());
    }

    /// Whether every message published so far is on a lane.
    pub fn is_drained(&self) -> bool {
        self.unpacked.is_empty()
    }

    /// A subscriber has joined this lane, and should not wait for the next census to be sent it.
    pub fn add_listener(&mut self, group: Group) {
        if let Some(&index) = self.by_group.get(&group) {
            self.lanes[index].add_listener();
            self.timers.set(index, self.lanes[index].deadline());
        }
    }

    pub fn adapt_to(&mut self, messages_per_second: f64, audience_of: impl Fn(Group) -> LaneAudience) {
        let expected =
            if messages_per_second > 0.0 { messages_per_second } else { RATE_TO_EXPECT * self.cursors.len() as f64 };
        let lane_rate = expected / self.count_heard().max(1) as f64;
        for (index, lane) in self.lanes.iter_mut().enumerate() {
            lane.adapt_to(audience_of(lane.group), lane_rate);
            self.timers.set(index, lane.deadline());
        }
    }

    pub fn handle_nak(
        &mut self,
        now: Instant,
        asker: (SocketAddrV4, &mut Allowance),
        nak: &Nak<'_>,
        counters: &mut PublisherCounters,
    ) {
        match self.by_group.get(&nak.group) {
            Some(&index) => self.repairs.handle_nak(now, asker, nak, (index, &mut self.lanes[index]), counters),
            None => counters.naks_refused += 1,
        }
    }

    pub fn deadline(&self) -> Instant {
        if !self.ready.is_empty() || !self.repairs.is_idle() || (self.flushing && self.is_drained()) {
            return self.opens_at;
        }
        let packing_at = if self.is_drained() { Instant::NEVER } else { self.next_packing_at() };
        packing_at.min(self.timers.earliest())
    }

    pub fn poll_transmit(
        &mut self,
        now: Instant,
        window: &Window,
        counters: &mut PublisherCounters,
        buffer: &mut [u8],
    ) -> Option<Transmit> {
        self.most_urgent(now, window, counters, buffer).inspect(|_| self.meter.count_packet(now))
    }

    /// Live data goes first, with its parity and probes. Repairs take what time is left.
    fn most_urgent(
        &mut self,
        now: Instant,
        window: &Window,
        counters: &mut PublisherCounters,
        buffer: &mut [u8],
    ) -> Option<Transmit> {
        if now < self.opens_at {
            return None;
        }
        self.pack(now, window);
        if self.flushing && self.is_drained() {
            self.end_bursts(now);
        }
        while let Some(index) = self.timers.due(now) {
            if self.lanes[index].must_finish_draft(now) {
                self.finish_draft(index);
                continue;
            }
            let lane = &mut self.lanes[index];
            let (transmit, coded_bytes) = lane
                .send_parity(now, self.epoch, buffer)
                .unwrap_or_else(|| (lane.send_probe(now, self.epoch, buffer), 0));
            counters.coded_bytes += coded_bytes as u64;
            self.timers.set(index, lane.deadline());
            return Some(transmit);
        }
        let Some(index) = self.ready.pop_front() else {
            return self.repairs.poll_transmit(now, &mut self.lanes, self.epoch, buffer);
        };
        let lane = &mut self.lanes[index];
        lane.history.forget_old_packets(now, &mut self.buffers);
        let data = lane.send_data(now, self.epoch, buffer);
        self.timers.set(index, lane.deadline());
        Some(data)
    }

    pub fn forget_old_packets(&mut self, now: Instant) {
        self.lanes.iter_mut().for_each(|lane| lane.history.forget_old_packets(now, &mut self.buffers));
    }

    fn end_bursts(&mut self, now: Instant) {
        self.flushing = false;
        let effort = self.meter.effort(now);
        for index in 0..self.lanes.len() {
            if self.lanes[index].is_worth_flushing(now, effort) {
                self.finish_draft(index);
            }
            self.lanes[index].end_burst(now, effort);
        }
    }

    fn lane_for(&mut self, group: Group) -> usize {
        *self.by_group.entry(group).or_insert_with(|| {
            self.lanes.push(Lane::new(group));
            self.lanes.len() - 1
        })
    }

    fn next_packing_at(&self) -> Instant {
        self.throttle.as_ref().map_or(self.opens_at, |(budget, _)| budget.ready_at().max(self.opens_at))
    }

    fn pack(&mut self, now: Instant, window: &Window) {
        let has_caught_up = self.is_rerun && self.is_drained();
        self.is_rerun &= !has_caught_up;
        self.throttle.take_if(|(_, until)| now >= *until || has_caught_up);
        while now >= self.next_packing_at()
            && self.ready.len() < MAX_READY
            && let Some(&stream) = self.unpacked.front()
        {
            let Cursor { branch, trunk, next } = self.cursors[stream.index()];
            // A message that left the window unsent is skipped, and heartbeats will tell subscribers so.
            let record = window.record(stream, next);
            if let Some(record) = &record {
                let trunk = trunk.filter(|&trunk| self.lanes[trunk].has_listeners());
                if let Some(trunk) = trunk {
                    self.push(now, trunk, record);
                }
                if trunk.is_none() || self.lanes[branch].has_listeners() {
                    self.push(now, branch, record);
                }
            }
            let next = record.map_or(Position::start_of(next.seq + 1), |record| record.end());
            self.cursors[stream.index()].next = next;
            if next.piece == 0 {
                self.unpacked.pop_front();
                self.throttle.iter_mut().for_each(|(budget, _)| budget.spend(now));
            }
        }
    }

    fn push(&mut self, now: Instant, index: usize, record: &Record<'_>) {
        while !self.lanes[index].try_push(now, record, self.buffers.room) {
            self.finish_draft(index);
        }
        self.timers.set(index, self.lanes[index].deadline());
    }

    fn finish_draft(&mut self, index: usize) {
        let packets = self.lanes[index].finish_draft(&mut self.buffers);
        if packets > 0 {
            self.ready.extend(std::iter::repeat_n(index, packets));
            self.timers.set(index, self.lanes[index].deadline());
        }
    }
}
