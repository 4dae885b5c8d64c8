//! The keys of a feed's topic: a wrong load, a member that fails in mid-snapshot, and a backlog that is not worth fetching.

use lineside_state::{Pace, Update, WatchId, Watches};

use crate::bus::Bus;
use crate::screen::{Keys, apply};

const TOPIC: &str = "pos.north";

struct Scene {
    bus: Bus,
    members: Vec<usize>,
    desk: usize,
    watch: WatchId,
    keys: u64,
    number: u64,
    /// How many changes the source makes in a millisecond.
    rate: u64,
    /// The members that have been said to differ.
    alarms: Vec<String>,
}

impl Scene {
    fn new(pace: Pace, keys: u64) -> Self {
        let mut bus = Bus::with_defaults(1);
        let desk = bus.start_desk(pace);
        bus.desk(desk).leave_unread();
        let watch = bus.watch(desk, "pos.>", &["box"]);
        Self { bus, members: Vec::new(), desk, watch, keys, number: keys, rate: 0, alarms: Vec::new() }
    }

    /// Change `n` gives key `n % keys` the value `n`.
    fn put(&mut self, member: usize, at: u64, number: u64) {
        self.bus.change_numbered(
            member,
            TOPIC,
            at,
            &format!("T{}", number % self.keys),
            Some(format!("{number:240}").as_bytes()),
        );
    }

    /// A member that `is_wrong` has loaded an old value for one key.
    fn start(&mut self, name: &str, is_wrong: bool) -> usize {
        let member = self.bus.start_member(name, 1, 300);
        (self.number + 1 - self.keys..=self.number).for_each(|number| self.put(member, self.number, number));
        if is_wrong {
            self.put(member, self.number, self.number - self.keys);
        }
        self.bus.complete(member);
        self.members.push(member);
        member
    }

    fn kill(&mut self, member: usize) {
        self.members.retain(|&it| it != member);
        self.bus.kill(member);
    }

    fn run(&mut self, millis: u64) {
        for _ in 0..millis {
            let (now, first) = (self.bus.now(), self.number + 1);
            self.number += self.rate;
            for member in self.members.clone() {
                (first..=self.number).for_each(|number| self.put(member, number, number));
                self.bus.feed(member).publisher.note_alive(now);
            }
            self.bus.run(1);
            let (now, desk) = (self.bus.now(), self.bus.desk(self.desk));
            desk.watches.take_events(now, &mut desk.subscriber, usize::MAX);
            desk.watches.gather(now, &desk.subscriber);
            let differs =
                |it| if let Update::MemberDiffers { member, .. } = it { Some(member.to_owned()) } else { None };
            self.alarms.extend(desk.watches.updates().filter_map(differs));
            desk.watches.consume_updates(usize::MAX);
        }
    }

    fn is_sound(&self) -> bool {
        matches!(self.bus.status(self.desk, self.watch), it if it.is_complete && it.is_fresh)
    }

    fn millis_until_sound(&mut self) -> u64 {
        let began_at = self.bus.ms;
        while !self.is_sound() {
            self.run(10);
            assert!(self.bus.ms < began_at + 20_000, "it is never sound");
        }
        self.bus.ms - began_at
    }

    /// Stops the source, and looks up every key.
    #[track_caller]
    fn assert_ends_right(&mut self) {
        self.rate = 0;
        self.run(500);
        for number in self.number + 1 - self.keys..=self.number {
            let entry = self.bus.get(self.desk, TOPIC, &format!("T{}", number % self.keys));
            assert_eq!(entry, Some((format!("{number:240}"), true)));
        }
    }
}

#[test]
fn a_wrong_load_raises_an_alarm_and_is_not_live_until_that_member_has_gone() {
    for wrong in 0..2 {
        let mut it = Scene::new(Pace::Latest, 100);
        let first = it.start("box/a", wrong == 0);
        it.run(1000);
        let members = [first, it.start("box/b", wrong == 1)];
        it.run(1000);
        assert_eq!((it.alarms.as_slice(), it.is_sound()), (&["box/b".to_owned()][..], false));
        assert!(it.bus.get(it.desk, TOPIC, "T1").is_some_and(|(_, is_live)| !is_live));
        it.kill(members[wrong]);
        it.run(1000);
        it.assert_ends_right();
    }
}

#[test]
fn a_wrong_load_is_found_on_a_busy_topic_and_is_forgiven_once_its_key_is_put_again() {
    let mut it = Scene::new(Pace::Every, 3000);
    it.start("box/a", false);
    it.rate = 1;
    it.run(1000);
    it.start("box/b", true);
    it.run(1000);
    assert_eq!((it.alarms.as_slice(), it.is_sound()), (&["box/b".to_owned()][..], false));
    it.run(3500);
    assert!(it.is_sound());
    it.assert_ends_right();
}

#[test]
fn a_member_is_compared_by_one_message_however_many_keys_it_has() {
    let mut it = Scene::new(Pace::Every, 3000);
    it.start("box/a", false);
    it.run(2000);
    let before = it.bus.desk(it.desk).subscriber.counters().records_received;
    let second = it.start("box/b", false);
    it.run(5000);
    assert_eq!(it.bus.feed(second).publisher.counters().snapshot_messages, 3001);
    assert_eq!((it.bus.desk(it.desk).subscriber.counters().records_received - before, it.alarms.len()), (1, 0));
}

#[test]
fn a_member_that_dies_in_mid_snapshot_is_replaced_by_another() {
    let mut it = Scene::new(Pace::Every, 5000);
    it.bus.nodes[it.desk].bytes_per_ms = Some(5000);
    let members = ["box/a", "box/b"].map(|name| it.start(name, false));
    it.rate = 1;
    while it.bus.desk(it.desk).subscriber.counters().records_received < 2000 {
        it.run(1);
    }
    let written = members.map(|member| it.bus.feed(member).publisher.counters().snapshot_messages);
    assert!(!it.is_sound() && written.contains(&0), "{written:?}");
    it.kill(members[usize::from(written[0] == 0)]);
    let took = it.millis_until_sound();
    assert!(took < 1500, "{took} ms");
    it.assert_ends_right();
}

/// A subscriber waits a window for the changes that the dead member may have had.
#[test]
fn a_watch_does_not_wait_a_window_for_a_dead_member_once_another_has_loaded_a_later_state() {
    let mut it = Scene::new(Pace::Every, 100);
    let first = it.start("box/a", false);
    it.rate = 1;
    it.run(1000);
    it.kill(first);
    it.run(500);
    it.start("box/b", false);
    let took = it.millis_until_sound();
    assert!(took < 1000, "{took} ms");
    it.assert_ends_right();
}

/// The line has half as much room again as the two members' 5,000 changes a second take.
#[test]
fn a_small_map_on_a_thin_line_is_fresh_within_a_second_of_a_long_cut() {
    let mut it = Scene::new(Pace::Latest, 500);
    ["box/a", "box/b"].into_iter().for_each(|name| _ = it.start(name, false));
    it.rate = 5;
    it.run(2000);
    (it.bus.nodes[it.desk].bytes_per_ms, it.bus.nodes[it.desk].is_cut) = (Some(4400), true);
    it.run(3000);
    it.bus.nodes[it.desk].is_cut = false;
    let took = it.millis_until_sound();
    assert!(took < 1000, "{took} ms");
    it.assert_ends_right();
}

#[test]
fn keys_beyond_a_desks_cap_leave_a_feeds_topic_out_of_date_until_they_fit() {
    let mut it = Scene::new(Pace::Latest, 500);
    it.bus.unwatch(it.desk, it.watch);
    it.bus.desk(it.desk).watches = Watches::with_cap(Pace::Latest, 64 << 10);
    it.watch = it.bus.watch(it.desk, "pos.>", &["box"]);
    it.start("box/a", false);
    it.rate = 1;
    it.run(7000);
    let watches = &it.bus.desk(it.desk).watches;
    assert!(watches.has_run_out() && watches.bytes() <= 64 << 10 && !it.is_sound());
    it.bus.desk(it.desk).watches.set_cap(1 << 20);
    let took = it.millis_until_sound();
    assert!(took < 6000, "{took} ms");
    it.assert_ends_right();
}

/// Each snapshot takes many milliseconds to write, and one member trails the other. The first to be asked may die.
fn follow_keys_that_come_and_go(seed: u64) {
    let mut bus = Bus::new(seed);
    let members = ["box/a", "box/b"].map(|name| bus.start_member(name, 1, 300));
    let (mut log, mut truth) = (Vec::new(), Keys::from_iter((0..10_000).map(|n| (n.to_string(), b"free".to_vec()))));
    for member in members {
        truth.iter().for_each(|(key, value)| bus.change_numbered(member, TOPIC, 0, key, Some(value)));
        bus.complete(member);
    }
    let (desk, lags) = (bus.start_desk(Pace::Every), [bus.dice.usize(..100), bus.dice.usize(..100)]);
    let dies_at = bus.dice.usize(500..1500);
    bus.desk(desk).leave_unread();
    bus.loss = 0.02;
    let (mut shown, mut reached, mut numbered) = (Keys::new(), 0, 0);
    for ms in 0..3000 {
        log.push((bus.dice.u32(..12_000).to_string(), bus.dice.bool().then(|| ms.to_string().into_bytes())));
        for (index, member) in members.into_iter().enumerate().filter(|it| it.0 > 0 || ms < dies_at) {
            let Some(place) = ms.checked_sub(lags[index]) else { continue };
            bus.change_numbered(member, TOPIC, place as u64 + 1, &log[place].0, log[place].1.as_deref());
            let now = bus.now();
            bus.feed(member).publisher.note_alive(now);
        }
        (ms == 500).then(|| bus.watch(desk, "pos.>", &["box"]));
        (ms == dies_at).then(|| bus.kill(members[0]));
        bus.run(1);
        let (now, desk) = (bus.now(), bus.desk(desk));
        desk.watches.take_events(now, &mut desk.subscriber, usize::MAX);
        for update in desk.watches.updates() {
            let seq = match update {
                Update::Put { key, value, seq, .. } => (apply(&mut shown, key, Some(value)), seq).1,
                Update::Delete { key, seq, .. } => (apply(&mut shown, key, None), seq).1,
                Update::InStep { seq, .. } => Some(seq),
                Update::MemberDiffers { .. } => panic!("honest members differ: {update:?}"),
                _ => None,
            };
            let Some(seq) = seq.map(|it| it.0 as usize) else { continue };
            log[reached..seq].iter().for_each(|(key, value)| apply(&mut truth, key, value.as_deref()));
            if matches!(update, Update::InStep { .. }) {
                assert!(shown == truth, "a map that never was: {update:?}");
            } else {
                assert_eq!(seq, reached + 1);
                numbered += 1;
            }
            reached = seq;
        }
        desk.watches.consume_updates(usize::MAX);
    }
    assert!(shown == truth && numbered > 1000 && reached > 2700, "{numbered} numbered changes, up to {reached}");
}

#[test]
fn a_large_state_is_exact_though_its_keys_come_and_go_while_members_write_their_snapshots() {
    super::for_seeds(0..24, follow_keys_that_come_and_go);
}
