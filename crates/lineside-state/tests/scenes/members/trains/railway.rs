//! A source, its members and their desks, on one bus.

use lineside_state::Pace;

use super::reader::Reader;
use super::source::{Member, Source};
use super::viewer::Viewer;
use crate::bus::Bus;

pub struct Railway {
    pub bus: Bus,
    pub source: Source,
    pub members: [Option<Member>; 3],
    pub readers: Vec<Reader>,
    pub viewers: Vec<Viewer>,
    /// By member, whether its last process was killed.
    has_died: [bool; 3],
    /// A reader is judged only by what can have reached it. `journal/proving-lives.md` says where that differs.
    pub asks_only_the_possible: bool,
}

impl Railway {
    /// With no member and no desk yet. A publisher that never fails tells desks of the members that they miss.
    pub fn new(seed: u64) -> Self {
        let mut bus = Bus::new(seed);
        bus.start_feed("bystander");
        let (source, members, readers, viewers, has_died) = Default::default();
        Self { bus, source, members, readers, viewers, has_died, asks_only_the_possible: false }
    }

    /// With so many members, and desks that have met them.
    pub fn with_members(seed: u64, count: usize) -> Self {
        let mut railway = Self::new(seed);
        for index in 0..count {
            railway.start(index, 0);
            let phase = railway.bus.dice.u64(..50);
            railway.run(phase);
        }
        railway.run(300);
        railway.open_desks();
        railway.run(1000);
        railway
    }

    /// A subscriber, a watcher and a live map.
    pub fn open_desks(&mut self) {
        self.readers.push(Reader::start(&mut self.bus));
        self.viewers.push(Viewer::start(&mut self.bus, Pace::Every, &["feed"]));
        self.viewers.push(Viewer::start(&mut self.bus, Pace::Latest, &[]));
    }

    pub fn desks(&self) -> Vec<usize> {
        self.readers.iter().map(|it| it.node).chain(self.viewers.iter().map(|it| it.node)).collect()
    }

    /// It loads the state of so many steps ago, and goes on from there.
    pub fn start(&mut self, index: usize, back: usize) -> &mut Member {
        self.start_loading(index, back, true)
    }

    pub fn start_loading(&mut self, index: usize, back: usize, is_complete: bool) -> &mut Member {
        let place = self.source.log.len().saturating_sub(back).max(self.source.first);
        self.has_died[index] = false;
        self.members[index].insert(Member::start(&mut self.bus, &self.source, index, place, is_complete))
    }

    pub fn member(&mut self, index: usize) -> &mut Member {
        self.members[index].as_mut().unwrap()
    }

    pub fn kill(&mut self, index: usize) {
        if let Some(member) = self.members[index].take() {
            self.bus.kill(member.node);
            self.has_died[index] = true;
        }
    }

    pub fn close(&mut self, index: usize) {
        if let Some(member) = self.members[index].take() {
            self.bus.nodes[member.node].is_paused = false;
            let now = self.bus.now();
            self.bus.feed(member.node).publisher.note_closing(now);
            self.bus.close(member.node);
        }
        if self.members.iter().all(Option::is_none) && !self.has_died.contains(&true) {
            self.readers.iter_mut().for_each(Reader::note_that_all_have_closed);
            self.viewers.iter_mut().for_each(|it| it.may_go_back = true);
        } else if self.asks_only_the_possible {
            let unclosed = (0..3).filter(|&it| self.has_died[it] || self.members[it].is_some());
            let unclosed = Vec::from_iter(unclosed.map(|it| format!("feed/{it}")));
            let unaware = self.readers.iter_mut().filter(|it| !unclosed.iter().any(|name| it.members.contains(name)));
            unaware.for_each(Reader::note_that_all_have_closed);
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
        let train = self.source.running(name).unwrap_or_else(|| self.source.begin(self.bus.ms, name));
        (0..count).for_each(|_| self.source.make(self.bus.ms, train));
        train
    }

    pub fn end(&mut self, name: &str) {
        self.source.end(self.bus.ms, self.source.running(name).unwrap());
    }

    pub fn run(&mut self, millis: u64) {
        for _ in 0..millis {
            self.members.iter_mut().flatten().for_each(|it| it.run(&mut self.bus, &mut self.source));
            self.bus.run(1);
            if self.asks_only_the_possible {
                self.readers.iter_mut().for_each(|it| it.allow_for_the_unheard(&self.bus, &self.source, &self.members));
            }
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
        self.readers.iter_mut().for_each(|it| it.assert_has_all(&self.source));
        self.viewers.iter().for_each(|it| it.assert_has_all(&self.bus, &self.source));
    }
}
