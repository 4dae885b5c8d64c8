//! A plain publisher beside, before or after the members of a feed of its name.

use std::time::Duration;

use lineside_proto::{Event, Instant, Publisher, TopicId};
use lineside_state::{Change, Keeper, Pace, WatchId};

use crate::bus::Bus;

/// The bus's own record has no members.
pub fn start_desk() -> (Bus, usize, WatchId) {
    let mut bus = Bus { is_checked: false, ..Bus::new(1) };
    let desk = bus.start_desk(Pace::Every);
    let watch = bus.watch(desk, "s.>", &["feed"]);
    (bus, desk, watch)
}

fn start_plain(bus: &mut Bus, value: &str) -> usize {
    let plain = bus.start_feed("feed");
    bus.put(plain, "s.x", "k", value);
    bus.complete(plain);
    plain
}

pub fn start_loading(bus: &mut Bus, name: &str, run: u64) -> usize {
    let member = bus.start_feed(name);
    bus.feed(member).publisher.join_feed(run, Duration::from_secs(1000)).unwrap();
    member
}

/// It has loaded its state as of this number of the first run.
pub fn start_member(bus: &mut Bus, name: &str, number: u64, value: &str) -> usize {
    start_in_run(bus, name, (1, number), value)
}

pub fn start_in_run(bus: &mut Bus, name: &str, (run, number): (u64, u64), value: &str) -> usize {
    let (member, now) = (start_loading(bus, name, run), bus.now());
    ["s.x", "s.y"].into_iter().for_each(|topic| put(bus, member, topic, number, value));
    bus.complete(member);
    bus.feed(member).publisher.note_alive(now);
    member
}

pub fn put(bus: &mut Bus, member: usize, topic: &str, number: u64, value: &str) {
    let (id, now, feed, mut payload) = (bus.declare(member, topic), bus.now(), bus.feed(member), Vec::new());
    Change { key: "k", value: Some(value.as_bytes()) }.write(&mut payload);
    let store = if feed.is_complete { Keeper::change_numbered } else { Keeper::load };
    store(&mut feed.keeper, (now, now), &mut feed.publisher, id, number, &payload).unwrap();
}

#[track_caller]
pub fn assert_shown(bus: &Bus, desk: usize, topic: &str, value: &str, is_live: bool) {
    assert_eq!(bus.get(desk, topic, "k"), Some((value.into(), is_live)), "{topic} at {}", bus.ms);
}

/// The desk, its watch, the plain publisher and the member that has taken over from it.
fn move_to_a_member() -> (Bus, usize, WatchId, [usize; 2]) {
    let (mut bus, desk, watch) = start_desk();
    let plain = start_plain(&mut bus, "old");
    bus.run(1000);
    let member = start_member(&mut bus, "feed/a", 1, "new");
    bus.run(1000);
    assert_shown(&bus, desk, "s.x", "new", true);
    (bus, desk, watch, [plain, member])
}

#[test]
fn a_silent_members_picture_stays_for_a_window_beside_an_older_plain_publisher() {
    let (mut bus, desk, watch, [_, member]) = move_to_a_member();
    bus.nodes[member].is_paused = true;
    bus.run(1900);
    ["s.x", "s.y"].into_iter().for_each(|topic| assert_shown(&bus, desk, topic, "new", false));
    assert!(!bus.status(desk, watch).is_complete);
    bus.run(1500);
    assert_shown(&bus, desk, "s.x", "old", true);
    assert!(bus.status(desk, watch).is_complete);
    bus.heal(member);
    bus.run(1000);
    ["s.x", "s.y"].into_iter().for_each(|topic| assert_shown(&bus, desk, topic, "new", true));
}

#[test]
fn an_older_plain_publisher_that_is_heard_first_after_a_long_cut_does_not_take_the_name_back() {
    let (mut bus, desk, _, [_, member]) = move_to_a_member();
    (bus.nodes[desk].is_cut, bus.nodes[member].is_cut) = (true, true);
    bus.run(5000);
    bus.heal(desk);
    bus.run(1000);
    assert_shown(&bus, desk, "s.x", "new", false);
}

#[test]
fn a_member_that_reloads_after_a_crash_keeps_the_name_from_an_older_plain_publisher() {
    let (mut bus, desk, _, [_, member]) = move_to_a_member();
    bus.kill(member);
    let member = start_loading(&mut bus, "feed/a", 1);
    bus.declare(member, "s.x");
    bus.run(1500);
    assert_shown(&bus, desk, "s.x", "new", false);
    bus.run(1500);
    assert_shown(&bus, desk, "s.x", "old", true);
}

#[test]
fn a_member_takes_over_from_a_plain_publisher_only_once_it_is_complete_and_has_been_alive() {
    for (is_complete, is_alive) in [(false, false), (true, false), (false, true)] {
        let (mut bus, desk, watch) = start_desk();
        let plain = start_plain(&mut bus, "first");
        bus.run(1000);
        let (member, now) = (start_loading(&mut bus, "feed/a", 1), bus.now());
        bus.feed(member).publisher.resume_after(now, u64::from(!is_complete)).unwrap();
        is_complete.then(|| bus.complete(member));
        is_alive.then(|| bus.feed(member).publisher.note_alive(now));
        bus.run(500);
        put(&mut bus, member, "s.x", 1, "member's");
        bus.run(500);
        bus.put(plain, "s.x", "k", "second");
        bus.run(50);
        assert_shown(&bus, desk, "s.x", "second", true);
        let (status, now) = (bus.status(desk, watch), bus.now());
        assert!(status.is_complete && status.is_fresh, "{status:?}");
        bus.complete(member);
        bus.feed(member).publisher.note_alive(now);
        bus.run(500);
        assert_shown(&bus, desk, "s.x", "member's", true);
    }
}

#[test]
fn a_watch_is_not_complete_while_a_plain_publisher_that_has_one_of_its_topics_is_silent_beside_a_member() {
    let (mut bus, desk, watch, [plain, _]) = move_to_a_member();
    bus.put(plain, "s.z", "k", "own");
    bus.run(500);
    bus.nodes[plain].is_paused = true;
    bus.run(1000);
    assert_shown(&bus, desk, "s.z", "own", false);
    assert!(!bus.status(desk, watch).is_complete);
}

#[test]
fn state_passes_at_once_between_members_and_a_plain_publisher_after_a_crash() {
    let (mut bus, desk, watch) = start_desk();
    for turn in 0..4 {
        let value = turn.to_string();
        let nodes = match turn % 2 {
            0 => ["feed/a", "feed/b"].map(|name| start_in_run(&mut bus, name, (turn / 2 + 1, 1), &value)).to_vec(),
            _ => vec![start_plain(&mut bus, &value)],
        };
        bus.run(1000);
        assert_shown(&bus, desk, "s.x", &value, true);
        let status = bus.status(desk, watch);
        assert!(status.is_complete && status.is_fresh, "turn {turn}: {status:?}");
        nodes.into_iter().for_each(|it| bus.kill(it));
        bus.run(10);
    }
}

/// The first is killed after its message, and the second publishes the next. Returns what a subscriber is told, and
/// whether the topic is behind a second later.
fn hand_over_messages(names: [&[&str]; 2], second_host: u8) -> (Vec<String>, bool) {
    let (mut bus, mut nodes, mut told) = (Bus::new(1), Vec::new(), Vec::new());
    let (desk, now) = (bus.start_desk(Pace::Every), bus.now());
    bus.desk(desk).leave_unread();
    bus.desk(desk).subscriber.subscribe(now, "m", Duration::ZERO).unwrap();
    crate::rights::allow(&mut bus, desk, "m", &[0]);
    for (number, names) in (1_u64..).zip(names) {
        nodes.into_iter().for_each(|it| bus.kill(it));
        bus.run(10);
        nodes = Vec::from_iter(names.iter().map(|&name| {
            let node = if name == "feed" { bus.start_feed(name) } else { start_loading(&mut bus, name, 1) };
            bus.nodes[node].host = if number == 1 { 0 } else { second_host };
            let (now, publisher) = (bus.now(), &mut bus.feed(node).publisher);
            let topic = publisher.declare(now, "m").unwrap();
            publish(publisher, now, topic, 1);
            publisher.note_alive(now);
            node
        }));
        for _ in 0..100 {
            bus.run(10);
            let now = bus.now();
            nodes.iter().for_each(|&it| bus.feed(it).publisher.note_alive(now));
            told.extend(bus.desk(desk).subscriber.events(now).filter_map(|event| match event {
                Event::Message(_) => Some(format!("message {number}")),
                Event::Loss(it) if it.stream == "m" && it.last.is_none() => Some("open".into()),
                _ => None,
            }));
            bus.desk(desk).subscriber.consume_events(usize::MAX);
        }
    }
    let now = bus.now();
    (told, bus.desk(desk).subscriber.freshness(now, "m").unwrap().is_behind)
}

#[test]
fn members_and_a_plain_publisher_succeed_each_other_at_a_subscriber_unless_the_second_is_refused() {
    let (plain, members) = (&["feed"][..], &["feed/a", "feed/b"][..]);
    for names in [[plain, members], [members, plain]] {
        let (told, is_behind) = hand_over_messages(names, 0);
        assert!(told == ["message 1", "open", "message 2"] && !is_behind, "{names:?}: {told:?}, {is_behind}");
        assert_eq!(hand_over_messages(names, 7), (vec!["message 1".to_owned()], true), "{names:?}");
    }
}

/// A desk whose events are left for the test to take.
pub fn start_subscriber(bus: &mut Bus) -> usize {
    let desk = bus.start_desk(Pace::Every);
    bus.desk(desk).leave_unread();
    desk
}

fn publish(publisher: &mut Publisher, now: Instant, topic: TopicId, number: u64) {
    let sent = if publisher.is_member() {
        publisher.publish_numbered(now, now, topic, number, b"")
    } else {
        publisher.publish(now, topic, b"")
    };
    sent.unwrap();
}

/// Publishes these numbers on `m`, 100 ms apart, and stays level for a second more.
pub fn publish_slowly(bus: &mut Bus, node: usize, numbers: &[u64]) {
    let now = bus.now();
    let topic = bus.feed(node).publisher.declare(now, "m").unwrap();
    for number in numbers.iter().map(Some).chain([None; 10]) {
        let (now, publisher) = (bus.now(), &mut bus.feed(node).publisher);
        publisher.note_alive(now);
        if let Some(number) = number {
            publish(publisher, now, topic, *number);
        }
        bus.run(100);
    }
}

#[test]
fn a_member_that_goes_on_after_a_plain_publisher_succeeded_its_feed_has_a_new_epoch() {
    for closes in [true, false] {
        let mut bus = Bus::new(1);
        let (desk, now) = (start_subscriber(&mut bus), bus.now());
        bus.desk(desk).subscriber.subscribe(now, "m", Duration::ZERO).unwrap();
        let (mut epochs, mut messages) = (Vec::new(), 0);
        for (name, numbers) in [("feed/a", [1, 2]), ("feed", [3, 4]), ("feed/a", [5, 6])] {
            let node = if name == "feed" { bus.start_feed(name) } else { start_loading(&mut bus, name, 1) };
            for numbers in [&numbers[..], &[], &[], &[]] {
                publish_slowly(&mut bus, node, numbers);
                let now = bus.now();
                for event in bus.desk(desk).subscriber.events(now) {
                    match event {
                        Event::NewEpoch(it) if it.publisher == "feed" => epochs.push(it.epoch),
                        Event::Message(it) => {
                            assert_eq!(Some(&it.source.epoch), epochs.last(), "an epoch has come back");
                            messages += 1;
                        }
                        _ => {}
                    }
                }
                bus.desk(desk).subscriber.consume_events(usize::MAX);
            }
            if closes && name == "feed" {
                bus.close(node)
            } else {
                bus.kill(node)
            }
            bus.run(500);
        }
        assert_eq!((epochs.len(), messages), (3, 6));
    }
}
