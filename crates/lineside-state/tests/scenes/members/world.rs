//! A source, the members that publish it, and three desks: for messages, for every change, and for the latest values.
//!
//! The source's *number* `n` is one message and one change, at positions `2n - 1` and `2n` of its log. Everything that a
//! desk is told is held against that.

use std::collections::BTreeMap;
use std::time::Duration;

use lineside_proto::{Event, member};
use lineside_state::{Change, Keeper, Pace, Update, WatchId};

use crate::bus::Bus;

pub const WITHIN_MS: u64 = 300;
pub const MESSAGES: &str = "alarm.north";
pub const STATE: &str = "td.north";
const KEYS: u64 = 7;

type Picture = BTreeMap<String, String>;

/// Every third change is a delete.
fn change(number: u64) -> (String, Option<String>) {
    (format!("K{}", number % KEYS), (!number.is_multiple_of(3)).then(|| number.to_string()))
}

fn picture(number: u64) -> Picture {
    (number.saturating_sub(KEYS) + 1..=number).map(change).filter_map(|(key, value)| Some((key, value?))).collect()
}

#[derive(Default)]
pub struct Member {
    pub node: Option<usize>,
    pub is_hung: bool,
    /// How long after the source it publishes.
    pub lag_ms: u64,
    /// It knows that this is a backlog, and so does not say that it is alive.
    pub has_backlog: bool,
    pub next: u64,
    /// It garbles this number.
    pub wrong_about: u64,
    pub alive_ms: u64,
}

#[derive(Default)]
pub struct Screen {
    pub node: usize,
    pub keys: Picture,
    pub number: u64,
    is_in_step: bool,
}

pub struct World {
    pub bus: Bus,
    pub members: Vec<Member>,
    /// When the source made each number, from 1.
    pub made_at: Vec<u64>,
    pub every_ms: u64,
    pub run: u64,
    pub desk: usize,
    pub screens: [Screen; 2],
    pub watch: WatchId,
    /// The last number that was delivered or named in a notice.
    pub settled: Option<u64>,
    pub messages: u64,
    pub worst_delay_ms: u64,
    /// All but the members' own comings and goings.
    pub notices: Vec<String>,
    pub may_differ: bool,
}

impl World {
    pub fn new(seed: u64, members: usize) -> Self {
        let mut bus = Bus::new(seed);
        let [desk, every, latest] = [Pace::Every, Pace::Every, Pace::Latest].map(|pace| bus.start_desk(pace));
        [desk, every, latest].into_iter().for_each(|node| bus.desk(node).leave_unread());
        let now = bus.now();
        bus.desk(desk).subscriber.subscribe(now, "alarm.>", Duration::ZERO).unwrap();
        let watch = bus.watch(every, "td.>", &["feed"]);
        assert_eq!(bus.watch(latest, "td.>", &[]), watch);
        let (screens, members) =
            ([every, latest].map(|node| Screen { node, ..Screen::default() }), (0..members).map(|_| Member::default()));
        let (made_at, settled, worst_delay_ms, notices, may_differ) = Default::default();
        let members = members.collect();
        let mut world = Self {
            bus,
            members,
            made_at,
            every_ms: u64::MAX,
            run: 1,
            desk,
            screens,
            watch,
            settled,
            messages: 0,
            worst_delay_ms,
            notices,
            may_differ,
        };
        for index in 0..world.members.len() {
            world.start(index, 0);
            let phase = world.bus.dice.u64(..50);
            world.run(phase);
        }
        world.run(600);
        world.every_ms = 4;
        world.run(400);
        assert_eq!(world.take_notices(), ["new epoch"]);
        world
    }

    /// It loads the state of so many numbers ago, and goes on from there.
    pub fn start(&mut self, index: usize, replay: u64) {
        self.start_after(index, self.due(index).saturating_sub(replay));
    }

    /// It misses so many numbers. A member with state cannot jump, so it closes and loads again.
    pub fn skip(&mut self, index: usize, numbers: u64) {
        self.close(index);
        self.start_after(index, self.members[index].next + numbers - 1);
    }

    /// Every member finishes the run and closes. Those that start later are in the next.
    pub fn finish(&mut self) {
        self.every_ms = u64::MAX;
        self.run(20);
        for index in 0..self.members.len() {
            let now = self.bus.now();
            self.members[index].node.into_iter().for_each(|node| self.bus.feed(node).publisher.finish(now).unwrap());
            self.close(index);
        }
        self.run += 1;
    }

    fn start_after(&mut self, index: usize, loaded: u64) {
        let node = self.bus.start_feed(&member::name("feed", &index.to_string()).unwrap());
        let (now, run) = (self.bus.now(), self.run);
        let publisher = &mut self.bus.feed(node).publisher;
        publisher.join_feed(run, Duration::from_millis(WITHIN_MS)).unwrap();
        publisher.resume_after(now, 2 * loaded).unwrap();
        publisher.declare(now, MESSAGES).unwrap();
        self.bus.declare(node, STATE);
        picture(loaded).into_iter().for_each(|(key, value)| self.change(node, loaded, (key, Some(value))));
        self.bus.complete(node);
        let lag_ms = self.members[index].lag_ms;
        self.members[index] =
            Member { node: Some(node), next: loaded + 1, lag_ms, alive_ms: self.bus.ms, ..Member::default() };
    }

    pub fn node(&self, index: usize) -> usize {
        self.members[index].node.unwrap()
    }

    pub fn kill(&mut self, index: usize) {
        self.members[index].node.take().into_iter().for_each(|node| self.bus.kill(node));
    }

    pub fn close(&mut self, index: usize) {
        self.members[index].node.take().into_iter().for_each(|node| self.bus.close(node));
    }

    /// Each once, in alphabetical order.
    pub fn take_notices(&mut self) -> Vec<String> {
        self.notices.sort();
        self.notices.dedup();
        std::mem::take(&mut self.notices)
    }

    /// Whether a screen's lookups say that they are live.
    pub fn is_live(&self, screen: usize) -> bool {
        let desk = self.bus.nodes[self.screens[screen].node].desk.as_ref().unwrap();
        desk.watches.entries(self.bus.now(), &desk.subscriber, STATE).any(|it| it.is_live)
    }

    pub fn run(&mut self, millis: u64) {
        for _ in 0..millis {
            self.made_at.extend((self.bus.ms + 1).is_multiple_of(self.every_ms).then_some(self.bus.ms));
            (0..self.members.len()).for_each(|index| self.publish(index));
            self.bus.run(1);
            self.read_messages();
            let alive_ms = self.members.iter().map(|it| it.alive_ms).max().unwrap();
            for screen in 0..2 {
                self.read_updates(screen);
                assert!(self.bus.ms <= alive_ms + WITHIN_MS || !self.is_live(screen), "live at {}", self.bus.ms);
            }
            let shown = self.screens.iter().map(|it| it.number).chain(self.settled).min().unwrap();
            let delay_ms = self.made_at.get(shown as usize).map_or(0, |at| self.bus.ms - at);
            self.worst_delay_ms = self.worst_delay_ms.max(delay_ms);
        }
    }

    fn due(&self, index: usize) -> u64 {
        self.made_at.partition_point(|at| at + self.members[index].lag_ms <= self.bus.ms) as u64
    }

    fn publish(&mut self, index: usize) {
        let Member { node: Some(node), is_hung: false, next, wrong_about, .. } = self.members[index] else { return };
        if self.bus.nodes[node].is_paused {
            return;
        }
        let now = self.bus.now();
        for number in (next..=self.due(index)).take(20) {
            let wrong = (number == wrong_about).then(|| "wrong".to_owned());
            let payload = wrong.clone().unwrap_or(number.to_string());
            let publisher = &mut self.bus.feed(node).publisher;
            let topic = publisher.declare(now, MESSAGES).unwrap();
            publisher.publish_numbered(now, now, topic, 2 * number - 1, payload.as_bytes()).unwrap();
            let (key, value) = change(number);
            self.change(node, number, (key, wrong.or(value)));
            self.members[index].next = number + 1;
        }
        if !self.members[index].has_backlog && self.members[index].next > self.due(index) {
            self.bus.feed(node).publisher.note_alive(now);
            self.members[index].alive_ms = self.bus.ms;
        }
    }

    pub fn change(&mut self, node: usize, number: u64, (key, value): (String, Option<String>)) {
        let (now, mut payload, feed) = (self.bus.now(), Vec::new(), self.bus.feed(node));
        Change { key: &key, value: value.as_deref().map(str::as_bytes) }.write(&mut payload);
        let store = if feed.is_complete { Keeper::change_numbered } else { Keeper::load };
        store(&mut feed.keeper, (now, now), &mut feed.publisher, feed.topics[STATE], 2 * number, &payload).unwrap();
    }

    fn read_messages(&mut self) {
        let (now, subscriber) = (self.bus.now(), &mut self.bus.desk(self.desk).subscriber);
        for event in subscriber.events(now) {
            let mut settle = |first: u64, last: u64| {
                assert!(self.settled.is_none_or(|it| it + 1 == first), "{event:?} after {:?}", self.settled);
                self.settled = Some(last);
            };
            self.notices.push(match event {
                Event::Message(it) => {
                    let number = it.seq.0.div_ceil(2);
                    assert!(
                        it.source.publisher == "feed"
                            && (self.may_differ || it.payload == number.to_string().as_bytes())
                    );
                    settle(number, number);
                    self.messages += 1;
                    continue;
                }
                Event::Loss(it) => {
                    let (first, last) = (it.first.0 / 2 + 1, it.last.map(|last| last.0.div_ceil(2)));
                    last.filter(|_| it.stream == MESSAGES).into_iter().for_each(|last| settle(first, last));
                    let count = last.map_or("any".into(), |last| (last + 1 - first).to_string());
                    format!("lost {count} of {} {:?}", it.stream, it.cause)
                }
                Event::NewEpoch(it) if it.publisher == "feed" => {
                    self.settled = None;
                    "new epoch".into()
                }
                Event::Closed(it) if it.publisher == "feed" => "closed".into(),
                Event::SpareLost(it) => format!("spare lost {}", it.publisher),
                Event::SpareBack(it) => format!("spare back {}", it.publisher),
                Event::Disagreement(it) => format!("disagreement {} {}", it.source.publisher, it.seq.0.div_ceil(2)),
                Event::Behind(it) => format!("behind {}", it.topic),
                _ => continue,
            });
        }
        subscriber.consume_events(usize::MAX);
    }

    fn read_updates(&mut self, index: usize) {
        let (now, screen) = (self.bus.now(), &mut self.screens[index]);
        let desk = self.bus.desk(screen.node);
        desk.watches.take_events(now, &mut desk.subscriber, usize::MAX);
        desk.watches.check_freshness(now, &desk.subscriber);
        if index == 1 {
            desk.watches.gather(now, &desk.subscriber);
        }
        for update in desk.watches.updates() {
            let (was_in_step, before) = (screen.is_in_step, screen.number);
            match update {
                Update::Put { key, value, .. } => {
                    _ = screen.keys.insert(key.into(), String::from_utf8_lossy(value).into())
                }
                Update::Delete { key, .. } => _ = screen.keys.remove(key),
                Update::OutOfDate { .. } => screen.is_in_step = false,
                Update::Stale { .. } => self.notices.push("stale".into()),
                Update::Unsynced { .. } => self.notices.push("unsynced".into()),
                Update::MemberLost { member, .. } => self.notices.push(format!("spare of watch lost {member}")),
                Update::MemberDiffers { member, seq, .. } => {
                    self.notices.push(format!("keys differ {member} {}", seq.0 / 2))
                }
                _ => {}
            }
            let (origin, number) = match update {
                Update::InStep { origin, seq } => (origin, seq.0 / 2),
                Update::Put { origin, seq: Some(seq), .. } | Update::Delete { origin, seq: Some(seq), .. } => {
                    assert!(was_in_step && (self.may_differ || seq.0 == 2 * (before + 1)), "{update:?} after {before}");
                    (origin, seq.0 / 2)
                }
                _ => continue,
            };
            assert!(origin.publisher == "feed" && number >= before, "{update:?} after {before}");
            assert!(self.may_differ || screen.keys == picture(number), "{:?} at {update:?}", screen.keys);
            (screen.is_in_step, screen.number) = (true, number);
        }
        desk.watches.consume_updates(usize::MAX);
        let entries = desk.watches.entries(now, &desk.subscriber, STATE);
        let found = Picture::from_iter(entries.map(|it| (it.key.into(), String::from_utf8_lossy(it.value).into())));
        assert_eq!(found, screen.keys);
    }
}
