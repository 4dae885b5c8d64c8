//! A source, its members and their desks, on one bus.

use lineside_state::Pace;

use super::reader::Reader;
use super::source::{Member, Source, Start};
use super::viewer::Viewer;
use crate::bus::Bus;

pub struct Railway {
    pub bus: Bus,
    pub source: Source,
    pub members: [Option<Member>; 3],
    pub readers: Vec<Reader>,
    pub viewers: Vec<Viewer>,
    /// Only members without state can miss part of their source.
    pub has_state: bool,
    /// Which members have a long lease from their next start on.
    pub has_long_lease: [bool; 3],
}

impl Railway {
    /// With no member and no desk yet. A publisher that never fails tells desks of the members that they miss.
    pub fn new(seed: u64) -> Self {
        let mut bus = Bus::new(seed);
        bus.start_feed("bystander");
        let (members, readers, viewers) = Default::default();
        Self { bus, source: Source::new(), members, readers, viewers, has_state: true, has_long_lease: [false; 3] }
    }

    /// With so many members, and desks that have met them.
    pub fn with_members(seed: u64, count: usize) -> Self {
        Self::new(seed).populated(count)
    }

    /// The same for a source that has only messages.
    pub fn without_state(seed: u64, count: usize) -> Self {
        Self { has_state: false, ..Self::new(seed) }.populated(count)
    }

    fn populated(mut self, count: usize) -> Self {
        for index in 0..count {
            self.start(index, 0);
            let phase = self.bus.dice.u64(..50);
            self.run(phase);
        }
        self.run(300);
        self.open_desks();
        self.run(1000);
        self
    }

    /// A subscriber, and for state a watcher and a live map.
    pub fn open_desks(&mut self) {
        self.readers.push(Reader::start(&mut self.bus, &self.source));
        if self.has_state {
            self.viewers.push(Viewer::start(&mut self.bus, Pace::Every, &["feed"]));
            self.viewers.push(Viewer::start(&mut self.bus, Pace::Latest, &[]));
        }
    }

    /// The first reader subscribes to all messages, in place of its last such subscription.
    pub fn subscribe(&mut self, rewind_ms: u64) {
        self.readers[0].subscribe(&mut self.bus, &self.source, rewind_ms, None);
    }

    pub fn unsubscribe(&mut self) {
        self.readers[0].unsubscribe(&mut self.bus, &self.source);
    }

    pub fn expect_disagreement(&mut self) {
        self.readers.iter_mut().for_each(|it| it.expects_disagreement = true);
        self.viewers.iter_mut().for_each(|it| it.expects_disagreement = true);
    }

    pub fn desks(&self) -> Vec<usize> {
        self.readers.iter().map(|it| it.node).chain(self.viewers.iter().map(|it| it.node)).collect()
    }

    /// It loads the state of so many steps ago, and goes on from there.
    pub fn start(&mut self, index: usize, back: usize) -> &mut Member {
        self.start_loading(index, back, true)
    }

    pub fn start_loading(&mut self, index: usize, back: usize, is_complete: bool) -> &mut Member {
        let place = self.source.log.len().saturating_sub(back).max(self.source.first());
        self.start_so(index, Start { place, has_state: self.has_state, is_loading: !is_complete, ..Start::default() })
    }

    pub fn start_so(&mut self, index: usize, start: Start) -> &mut Member {
        let start = Start { has_long_lease: self.has_long_lease[index], ..start };
        self.members[index].insert(Member::start(&mut self.bus, &self.source, index, start))
    }

    /// The source begins its numbers again. Its members finish their run and close, or else die.
    pub fn begin_next_run(&mut self, closes: bool) {
        self.source.start_afresh(self.bus.ms);
        for index in 0..self.members.len() {
            self.members[index].iter_mut().filter(|_| closes).for_each(|it| it.run(&mut self.bus, &self.source));
            if closes { self.close(index) } else { self.kill(index) }
        }
    }

    pub fn member(&mut self, index: usize) -> &mut Member {
        self.members[index].as_mut().unwrap()
    }

    pub fn kill(&mut self, index: usize) {
        if let Some(member) = self.members[index].take() {
            self.bus.kill(member.node);
        }
    }

    pub fn close(&mut self, index: usize) {
        if let Some(member) = self.members[index].take() {
            self.bus.nodes[member.node].is_paused = false;
            let now = self.bus.now();
            self.bus.feed(member.node).publisher.note_closing(now);
            self.bus.close(member.node);
        }
    }

    pub fn cut(&mut self, index: usize) {
        let node = self.member(index).node;
        self.bus.nodes[node].is_cut = true;
    }

    pub fn pause(&mut self, index: usize) {
        let node = self.member(index).node;
        self.bus.nodes[node].is_paused = true;
    }

    pub fn heal(&mut self, index: usize) {
        if let Some(member) = &mut self.members[index] {
            member.is_hung = false;
            self.bus.heal(member.node);
        }
    }

    /// Makes so many numbers of the running train of this name, or of a new one.
    pub fn make(&mut self, name: &str, count: u64) -> usize {
        assert!(self.has_state || !name.starts_with('s'));
        let train = self.source.running(name).unwrap_or_else(|| self.source.begin(self.bus.ms, name));
        (0..count).for_each(|_| self.source.make(self.bus.ms, train));
        train
    }

    pub fn end(&mut self, name: &str) {
        self.source.end(self.bus.ms, self.source.running(name).unwrap());
    }

    pub fn run(&mut self, millis: u64) {
        for _ in 0..millis {
            self.members.iter_mut().flatten().for_each(|it| it.run(&mut self.bus, &self.source));
            self.bus.run(1);
            self.readers.iter_mut().for_each(|it| it.run(&mut self.bus, &self.source));
            self.viewers.iter_mut().for_each(|it| it.run(&mut self.bus, &self.source));
        }
    }

    /// Each loss, `Behind`, `Stale` and `Unsynced` since the last call.
    pub fn take_troubles(&mut self) -> Vec<String> {
        let of_readers = self.readers.iter_mut().flat_map(|it| it.troubles.drain(..));
        of_readers.chain(self.viewers.iter_mut().flat_map(|it| it.troubles.drain(..))).collect()
    }

    /// Every desk has been told all that it is owed, and shows the source's state as live.
    pub fn assert_all_is_well(&mut self) {
        self.readers.iter_mut().for_each(|it| it.assert_has_all(&self.source, self.bus.ms));
        self.viewers.iter().for_each(|it| it.assert_has_all(&self.bus, &self.source));
    }
}
