//! The part of a subscribing application that watches state.

use std::sync::Arc;

use lineside_check::{About, MapChecker, Told};
use lineside_proto::Subscriber;
use lineside_state::{Origin, Pace, Update, WatchId, Watches};
use lineside_workload::{FOREVER, MILLISECOND, Nanos, Plan};
use rustc_hash::FxHashMap;

use super::cpu::Cpu;
use super::io::Io;

/// A screen that conflates asks this often, unless it is slow.
const FRAME: Nanos = 50 * MILLISECOND;

pub(super) struct Watching {
    pub watches: Watches,
    pub checker: MapChecker,
    plan: Arc<Plan>,
    pace: Pace,
    /// Every other subscriber lists the publishers that it expects.
    expects_all: bool,
    topics: FxHashMap<WatchId, usize>,
    gather_at: Nanos,
}

impl Watching {
    pub fn new(plan: &Arc<Plan>, index: usize, now: Nanos) -> Self {
        let conflates = plan.workload.desks[plan.subscribers[index].group].conflate;
        let pace = if conflates { Pace::Latest } else { Pace::Every };
        Self {
            watches: Watches::new(pace),
            checker: MapChecker::new(plan.clone(), index, now),
            plan: plan.clone(),
            pace,
            expects_all: index.is_multiple_of(2),
            topics: FxHashMap::default(),
            gather_at: if conflates { now } else { FOREVER },
        }
    }

    /// Then a thread of the library's takes the messages, however slow the application is.
    pub fn conflates(&self) -> bool {
        self.pace == Pace::Latest
    }

    pub fn watch(&mut self, topic: usize, subscriber: &mut Subscriber, cpu: &Cpu) {
        let plan = &self.plan;
        let streams = plan.topics[topic].streams.clone().filter(|_| self.expects_all);
        let expected = Vec::from_iter(streams.map(|it| plan.publishers[plan.streams[it].publisher].name.as_str()));
        let watch = self.watches.watch(cpu.instant(), subscriber, &plan.topics[topic].name, &expected);
        self.topics.insert(watch.expect("a workload's names are valid"), topic);
        self.checker.watched(cpu.now, topic);
    }

    pub fn unwatch(&mut self, topic: usize, subscriber: &mut Subscriber, cpu: &Cpu) {
        let (watch, _) = self.topics.extract_if(|_, it| *it == topic).next().expect("it is watched");
        self.watches.unwatch(cpu.instant(), subscriber, watch);
        self.checker.unwatched(cpu.now, topic);
    }

    pub fn deadline(&self, cpu: &Cpu) -> Nanos {
        cpu.wake_for(self.watches.next_deadline()).min(self.gather_at)
    }

    /// To be called after the subscriber's events, as of the time at which it last looked at their freshness.
    pub fn tend(&mut self, polled_at: Nanos, subscriber: &mut Subscriber, io: &mut Io<'_>, time_per_message: Nanos) {
        let cpu = &mut *io.cpu;
        self.watches.tend(cpu.instant(), subscriber);
        self.watches.check_freshness(cpu.instant(), subscriber);
        let is_gathering = cpu.now >= self.gather_at;
        if is_gathering {
            self.watches.gather(cpu.instant(), subscriber);
        }
        let count = self.watches.updates().len();
        for update in self.watches.updates() {
            let (origin, told) = match update {
                Update::Put { origin, key, value, seq } => {
                    (origin, Told::Change { key, value: Some(value), seq: seq.map(|it| it.0) })
                }
                Update::Delete { origin, key, seq } => {
                    (origin, Told::Change { key, value: None, seq: seq.map(|it| it.0) })
                }
                Update::InStep { origin, seq } => (origin, Told::InStep(seq.0)),
                Update::OutOfDate { origin, .. } => (origin, Told::OutOfDate),
                Update::Removed { origin } => (origin, Told::Removed),
                Update::Stale { origin } => (origin, Told::Stale(true)),
                Update::Fresh { origin } => (origin, Told::Stale(false)),
                Update::Synced { watch, publishers } => {
                    self.checker.synced(cpu.now, self.topics[&watch], publishers, self.expects_all);
                    continue;
                }
                Update::Unsynced { watch } => {
                    self.checker.unsynced(cpu.now, self.topics[&watch]);
                    continue;
                }
                _ => continue,
            };
            // A numbered change was paid for as a message.
            if !matches!(told, Told::Change { seq: Some(_), .. }) {
                cpu.charge(cpu.message);
            }
            let Origin { watch, publisher, epoch, .. } = origin;
            self.checker.told(cpu.now, About { topic: self.topics[&watch], publisher, epoch: epoch.0 }, told);
        }
        self.watches.consume_updates(count);
        if is_gathering {
            // A screen is slow only for as long as its fault lasts.
            let drawn_at = (cpu.now + count as Nanos * time_per_message).min(io.interrupt);
            self.gather_at = drawn_at.max(cpu.now + FRAME);
        }
        if !self.conflates() || is_gathering {
            self.checker.told_all(polled_at);
        }
    }
}
