//! The live path: from the window into lanes, and from all the lanes into one order of sending.

use std::collections::VecDeque;
use std::time::Duration;

use rustc_hash::FxHashMap;

use super::audience::LaneAudience;
use super::effort::{Effort, EffortMeter};
use super::history::Buffers;
use super::lane::Lane;
use super::playhead::Playhead;
use super::repairs::{Asker, Repairs};
use super::window::Window;
use crate::cover::RATE_TO_EXPECT;
use crate::timers::Timers;
use crate::wire::{self, Nak, Record, Route};
use crate::{Epoch, Group, Instant, PublisherCounters, Settings, StreamId, Transmit};

/// Finished packets that may wait to be sent. Beyond that, messages wait in the window, where they are anyway.
const MAX_READY: usize = 256;

/// About how many drafts `flushed_share` remembers, and how large it is when the application is in a hurry.
const DRAFTS_REMEMBERED: f32 = 256.0;
const HURRIED: f32 = 0.25;

/// A stream's route, as places in the list of lanes.
#[derive(Debug, Clone, Copy)]
struct Path {
    branch: usize,
    trunk: Option<usize>,
}

#[derive(Debug)]
pub(super) struct Lanes {
    epoch: Epoch,
    /// A lane lasts as long as the epoch, even if unused, so that its packet numbers never repeat.
    lanes: Vec<Lane>,
    by_group: FxHashMap<Group, usize>,
    timers: Timers,
    buffers: Buffers,
    pub playhead: Playhead,
    paths: Vec<Path>,
    /// The lane of each finished packet that has not been sent.
    ready: VecDeque<usize>,
    pub repairs: Repairs,
    opens_at: Instant,
    is_thrifty: bool,
    flushing: bool,
    /// About what share of the latest drafts were ended by a flush, and not by their time running out.
    flushed_share: f32,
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
            playhead: Playhead::default(),
            paths: Vec::new(),
            ready: VecDeque::new(),
            repairs: Repairs::new(),
            opens_at: Instant::NEVER,
            is_thrifty: false,
            flushing: false,
            flushed_share: 0.0,
            meter: EffortMeter::new(),
        }
    }

    pub fn open_at(&mut self, time: Instant) {
        self.opens_at = time;
        self.playhead.open_at(time);
    }

    pub fn count_heard(&self) -> usize {
        self.lanes.iter().filter(|lane| lane.has_listeners()).count()
    }

    pub fn is_hurried(&self) -> bool {
        self.flushed_share > HURRIED
    }

    /// Sends a stream's next message by this route. The stream is an existing one, or the next new one.
    pub fn set_route(&mut self, stream: StreamId, route: Route) {
        let (branch, trunk) = (self.lane_for(route.branch), route.trunk.map(|group| self.lane_for(group)));
        if let Some(path) = self.paths.get_mut(stream.index()) {
            *path = Path { branch, trunk };
        } else {
            self.paths.push(Path { branch, trunk });
            self.playhead.add_stream();
        }
    }

    /// Takes note of a message that was just added to the window.
    pub fn enqueue(&mut self, now: Instant, stream: StreamId, window: &Window) {
        self.playhead.enqueue(stream);
        self.pack(now, window);
    }

    pub fn flush(&mut self) {
        self.flushing = true;
    }

    /// The last flush, after which there is nothing to wait for.
    pub fn flush_all(&mut self) {
        (self.flushing, self.meter) = (true, EffortMeter::new());
    }

    /// A subscriber has joined this lane, and should not wait for the next census to be sent it.
    pub fn add_listener(&mut self, group: Group) {
        if let Some(&index) = self.by_group.get(&group) {
            self.lanes[index].add_listener();
            self.timers.set(index, self.lanes[index].deadline());
        }
    }

    pub fn adapt_to(
        &mut self,
        uptime: Duration,
        messages_per_second: f64,
        is_thrifty: bool,
        audience_of: impl Fn(Group) -> LaneAudience,
    ) {
        self.is_thrifty = is_thrifty;
        let expected =
            if messages_per_second > 0.0 { messages_per_second } else { RATE_TO_EXPECT * self.paths.len() as f64 };
        let lane_rate = expected / self.count_heard().max(1) as f64;
        for (index, lane) in self.lanes.iter_mut().enumerate() {
            lane.adapt_to(uptime, audience_of(lane.group), lane_rate, is_thrifty);
            self.timers.set(index, lane.deadline());
        }
    }

    pub fn handle_nak(&mut self, now: Instant, asker: Asker<'_>, nak: &Nak<'_>, counters: &mut PublisherCounters) {
        match self.by_group.get(&nak.group) {
            Some(&index) => self.repairs.handle_nak(now, asker, nak, (index, &mut self.lanes[index]), counters),
            None => counters.naks_refused += 1,
        }
    }

    pub fn deadline(&self) -> Instant {
        if !self.ready.is_empty() || !self.repairs.is_idle() || (self.flushing && self.playhead.is_drained()) {
            return self.opens_at;
        }
        self.playhead.deadline().max(self.opens_at).min(self.timers.earliest())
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

    pub fn poll_repair(&mut self, now: Instant, buffer: &mut [u8]) -> Option<Transmit> {
        self.repairs.poll_transmit(now, &mut self.lanes, self.epoch, buffer).inspect(|_| self.meter.count_packet(now))
    }

    /// Live data, with its parity and probes.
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
        if self.flushing && self.playhead.is_drained() {
            self.end_bursts(now);
        }
        while let Some(index) = self.timers.due(now) {
            if self.lanes[index].must_finish_draft(now) {
                // The floor keeps it out of the subnormal numbers, which are slow.
                self.flushed_share = (self.flushed_share - self.flushed_share / DRAFTS_REMEMBERED).max(1e-9);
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
        let index = self.ready.pop_front()?;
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
        let effort = if self.is_thrifty { Effort::Hard } else { self.meter.effort(now) };
        for index in 0..self.lanes.len() {
            if self.lanes[index].is_worth_flushing(now, effort) {
                self.flushed_share += (1.0 - self.flushed_share) / DRAFTS_REMEMBERED;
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

    fn pack(&mut self, now: Instant, window: &Window) {
        while now >= self.opens_at
            && self.ready.len() < MAX_READY
            && let Some((stream, record)) = self.playhead.advance(now, window)
        {
            let Path { branch, trunk } = self.paths[stream.index()];
            let trunk = trunk.filter(|&trunk| self.lanes[trunk].has_listeners());
            if let Some(trunk) = trunk {
                self.push(now, trunk, &record);
            }
            if trunk.is_none() || self.lanes[branch].has_listeners() {
                self.push(now, branch, &record);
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
