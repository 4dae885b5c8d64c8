//! A feed's topic ends once, whichever of its members retire it and however late.

use lineside_proto::Grant;
use lineside_proto::wire::Body;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::{start_desk, told};
use crate::harness::{Bus, Node, ms};
use crate::rights::{set_grants, set_list};

pub(super) fn start_member(bus: &mut Bus, name: &str) -> Node {
    start_in_run(bus, name, 1, 0)
}

/// It is level with its source, which has reached the number `after`.
pub(super) fn start_in_run(bus: &mut Bus, name: &str, run: u64, after: u64) -> Node {
    let member = bus.start_publisher(name);
    let (publisher, now) = bus.publisher(member);
    publisher.join_feed(run, ms(1_000_000)).unwrap();
    publisher.resume_after(now, after).unwrap();
    publisher.note_alive(now);
    member
}

/// A retirement has the number after the last of these.
pub(super) fn publish(bus: &mut Bus, member: Node, topic: &str, numbers: &[u64], retires: bool) {
    let (publisher, now) = bus.publisher(member);
    let id = publisher.declare(now, topic).unwrap();
    numbers.iter().for_each(|&number| _ = publisher.publish_numbered(now, now, id, number, b"message").unwrap());
    if retires {
        publisher.retire_numbered(now, id, publisher.through().unwrap() + 1).unwrap();
    }
}

/// The desk has had number 1 of topic "t" from both.
pub(super) fn feed() -> (Bus, [Node; 2], Node) {
    let mut bus = Bus::new();
    let (members, desk) = (["feed/a", "feed/b"].map(|name| start_member(&mut bus, name)), start_desk(&mut bus, ">"));
    members.into_iter().for_each(|member| publish(&mut bus, member, "t", &[1], false));
    bus.run(ms(500));
    assert_eq!(told(&mut bus, desk), ["t 1"]);
    (bus, members, desk)
}

#[test]
fn the_first_member_to_retire_a_topic_ends_it_and_a_late_ones_copies_are_dropped() {
    for (delay, hangs) in [(100, false), (30_000, true)] {
        let (mut bus, [a, b], desk) = feed();
        if hangs {
            bus.pause(b);
        }
        publish(&mut bus, a, "t", &[2, 3], true);
        publish(&mut bus, a, "u", &[5], true);
        bus.run(ms(100));
        let mut all = told(&mut bus, desk);
        all.sort_by_key(|it| it.as_bytes()[0]);
        assert_eq!(all, ["t 2", "t 3", "t retired", "u 5", "u retired"]);
        bus.run(ms(delay));
        bus.resume(b);
        publish(&mut bus, b, "t", &[2, 3], true);
        publish(&mut bus, b, "u", &[5], true);
        bus.run(ms(1000));
        assert_eq!(told(&mut bus, desk), [""; 0], "after {delay} ms");
    }
}

#[test]
fn a_feeds_name_may_be_declared_again() {
    for wait in [0, 15_000, 40_000] {
        let (mut bus, members, desk) = feed();
        members.into_iter().for_each(|member| publish(&mut bus, member, "t", &[2], true));
        bus.run(ms(wait.min(100)));
        let mut all = told(&mut bus, desk);
        bus.run(ms(wait));
        for member in members {
            publish(&mut bus, member, "t", &[4, 5], false);
            bus.run(ms(300));
        }
        all.extend(told(&mut bus, desk));
        assert_eq!(all, ["t 2", "t retired", "t 4", "t 5"], "after {wait} ms");
    }
}

#[test]
fn new_members_may_declare_a_name_again() {
    for wait in [0, 15_000, 40_000] {
        let (mut bus, members, desk) = feed();
        members.into_iter().for_each(|member| publish(&mut bus, member, "t", &[2], true));
        bus.run(ms(100));
        let mut all = told(&mut bus, desk);
        bus.run(ms(wait));
        for member in ["feed/c", "feed/d"].map(|name| start_in_run(&mut bus, name, 1, 3)) {
            publish(&mut bus, member, "t", &[4, 5], false);
            bus.run(ms(300));
        }
        all.extend(told(&mut bus, desk));
        assert_eq!(all, ["t 2", "t retired", "t 4", "t 5"], "after {wait} ms");
    }
}

#[test]
fn a_member_that_had_none_of_a_topic_does_not_end_it_before_anothers_last_message() {
    let (mut bus, [a, b], desk) = feed();
    publish(&mut bus, a, "u", &[2], false);
    bus.run(ms(100));
    let (publisher, now) = bus.publisher(b);
    publisher.resume_after(now, 3).unwrap();
    publish(&mut bus, b, "u", &[], true);
    bus.run(ms(100));
    publish(&mut bus, a, "u", &[3], true);
    bus.run(ms(100));
    assert_eq!(told(&mut bus, desk), ["u 2", "u 3", "u retired"]);
}

/// Topics come and go for 30 s while a node is cut off, and for 5 s more.
fn turnover_with_a_cut(choose: impl Fn([Node; 2], Node) -> Node) -> Vec<String> {
    let ((mut bus, members, desk), mut all) = (feed(), Vec::new());
    bus.net.cut(choose(members, desk));
    for second in 0..35 {
        members
            .into_iter()
            .for_each(|member| publish(&mut bus, member, &format!("u.{second}"), &[2 * second + 2], true));
        bus.run(ms(1000));
        all.extend(told(&mut bus, desk));
        if second == 29 {
            bus.net.heal();
        }
    }
    all
}

#[test]
fn a_member_that_is_cut_off_while_topics_come_and_go_costs_the_desk_nothing() {
    let expected = (0..35).flat_map(|second| [format!("u.{second} {}", 2 * second + 2), format!("u.{second} retired")]);
    assert_eq!(turnover_with_a_cut(|[a, _], _| a), Vec::from_iter(expected));
}

#[test]
fn a_desk_that_is_cut_off_from_every_member_is_told_of_the_topics_that_came_and_went() {
    let all = turnover_with_a_cut(|_, desk| desk);
    // Each second's message and retirement are either told, or in the range of a notice for their topic or for all.
    let is_named = |topic: &str, number: u64| {
        all.iter().any(|line| {
            let range = line
                .strip_prefix(topic)
                .or(line.strip_prefix("> "))
                .and_then(|it| it.strip_suffix(" Expired")?.split_once(".."));
            range.is_some_and(|(first, last)| (first.parse().unwrap()..=last.parse().unwrap()).contains(&number))
        })
    };
    for (topic, number) in (0..20).map(|second| (format!("u.{second} "), 2 * second + 2)) {
        assert!(is_named(&topic, number) && is_named(&topic, number + 1), "{topic}in {all:?}");
    }
    let about = |topic: &str| Vec::from_iter(all.iter().filter_map(|it| it.strip_prefix(topic)));
    assert!(all.iter().any(|it| it.starts_with("> 2..") && it.ends_with("Expired")), "{all:?}");
    assert!(about("u.15 ").iter().any(|it| it.ends_with("..33 Expired")), "{all:?}");
    assert_eq!(about("u.25 ").last_chunk(), Some(&["52", "retired"]));
}

#[test]
fn a_member_that_began_just_after_a_retirement_neither_repeats_nor_drops_the_next_topic_of_the_name() {
    for (first, which) in [(3_u64, 0..2), (3, 1..2), (3, 1..3)] {
        let (mut bus, [a, b], desk) = feed();
        [a, b].into_iter().for_each(|member| publish(&mut bus, member, "t", &[], true));
        bus.run(ms(500));
        let newcomers = ["feed/c", "feed/d"][..which.end - 1].iter().map(|name| start_in_run(&mut bus, name, 1, 2));
        let members = Vec::from_iter([a].into_iter().chain(newcomers));
        bus.run(ms(1000));
        assert_eq!(told(&mut bus, desk), ["t retired"]);
        for number in first..first + 3 {
            for &member in &members[which.clone()] {
                publish(&mut bus, member, "t", &[number], false);
                bus.run(ms(300));
            }
        }
        let expected = Vec::from_iter((first..first + 3).map(|number| format!("t {number}")));
        assert_eq!(told(&mut bus, desk), expected, "from {first}, by members {which:?}");
    }
}

#[test]
fn a_member_that_began_just_after_a_retirement_may_still_bring_copies_of_the_topic() {
    let (mut bus, members, desk) = feed();
    members.into_iter().for_each(|member| publish(&mut bus, member, "t", &[2], true));
    bus.run(ms(500));
    let newcomer = start_member(&mut bus, "feed/c");
    publish(&mut bus, newcomer, "t", &[1, 2], true);
    bus.run(ms(1000));
    assert_eq!(told(&mut bus, desk), ["t 2", "t retired"]);
}

#[test]
fn a_desk_gets_exactly_what_the_source_did_while_one_member_at_a_time_fails() {
    follow_a_source(|name, _| format!("t.{name}"));
}

#[test]
fn a_desk_gets_exactly_what_a_source_of_new_names_did_while_one_member_at_a_time_fails() {
    follow_a_source(|name, serial| format!("t.{name}.{serial}"));
}

/// Both follow one source, whose topics come and go. One at a time is cut off or hangs.
fn follow_a_source(topic_of: fn(i32, u32) -> String) {
    for seed in 0..20 {
        let (mut bus, mut rng) = (Bus::seeded(seed), ChaCha8Rng::seed_from_u64(seed));
        let (members, desk) =
            (["feed/a", "feed/b"].map(|name| start_member(&mut bus, name)), start_desk(&mut bus, ">"));
        bus.run(ms(500));
        let (mut source, mut next, mut read) = (Vec::new(), 1, [0; 2]);
        let (mut expected, mut all, mut hung) = (Vec::new(), Vec::new(), None);
        let mut serials = [0; 100];
        for phase in 0..9 {
            let which = rng.random_range(0..2);
            bus.net.heal();
            bus.net.lose_at_random(0.01);
            hung.take().into_iter().for_each(|it: usize| bus.resume(members[it]));
            if phase % 2 == 1 && rng.random_bool(0.5) {
                bus.net.cut(members[which]);
            } else if phase % 2 == 1 {
                bus.pause(members[*hung.insert(which)]);
            }
            for _ in 0..rng.random_range(30..350) {
                let (name, retires) = (rng.random_range(0..[3, 100][seed as usize % 2]), rng.random_bool(0.3));
                let topic = topic_of(name, serials[name as usize]);
                serials[name as usize] += u32::from(retires);
                let number = next;
                next += 1 + u64::from(retires);
                expected.push(format!("{topic} {number}"));
                if retires {
                    expected.push(format!("{topic} retired"));
                }
                source.push((topic, number, retires));
                for which in (0..2).filter(|&it| Some(it) != hung) {
                    for (topic, number, retires) in &source[std::mem::replace(&mut read[which], source.len())..] {
                        publish(&mut bus, members[which], topic, &[*number], *retires);
                    }
                    let (publisher, now) = bus.publisher(members[which]);
                    publisher.note_alive(now);
                }
                bus.run(ms(100));
                all.extend(told(&mut bus, desk));
            }
        }
        bus.run(ms(1000));
        all.extend(told(&mut bus, desk));
        [&mut all, &mut expected]
            .into_iter()
            .for_each(|it| it.sort_by_key(|it| it.split(' ').next().map(str::to_owned)));
        let same = all.iter().zip(&expected).take_while(|(told, done)| told == done).count();
        let around = |lines: &[String]| Vec::from_iter(lines.iter().skip(same.saturating_sub(3)).take(10).cloned());
        assert_eq!(around(&all), around(&expected), "seed {seed}");
    }
}

/// While the desk's list has only `allowed`, both members end "t", and begin and end "u". They forget both before the list
/// lets them in again. Gives what the desk was told before that, and after it.
fn retire_while_refused(allowed: &str) -> [Vec<String>; 2] {
    let (mut bus, members, desk) = feed();
    set_list(&mut bus, desk, &[(">", allowed)]);
    for (topic, number) in [("t", 2), ("u", 4)] {
        members.into_iter().for_each(|member| publish(&mut bus, member, topic, &[number], true));
        bus.run(ms(500));
    }
    let before = told(&mut bus, desk);
    bus.run(ms(40_000));
    assert_eq!(told(&mut bus, desk), ["> 2.. Refused"][..usize::from(allowed == "other")]);
    set_grants(&mut bus, desk, [(">", Grant { names: Some(vec!["feed/a".into(), "feed/b".into()]), addresses: None })]);
    bus.run(ms(500));
    let after = told(&mut bus, desk);
    bus.run(ms(500));
    let (subscriber, now) = bus.subscriber(desk);
    assert!(subscriber.freshness(now, ">").is_none_or(|it| !it.is_behind));
    [before, after]
}

#[test]
fn topics_that_ended_while_every_member_was_refused_are_told_of_once_when_they_are_let_in() {
    let [before, after] = retire_while_refused("other");
    assert_eq!(before, ["t 2.. Refused"]);
    assert_eq!(after, ["t 2..5 Expired", "> 2..5 Expired"]);
}

#[test]
fn topics_that_another_member_ended_are_not_told_of_again_when_a_refused_one_is_let_in() {
    let [before, after] = retire_while_refused("feed/b");
    assert_eq!(before, ["t 2", "t retired", "u 4", "u retired"]);
    assert_eq!(after, [""; 0]);
}

#[test]
fn a_feed_of_very_many_names_is_current_within_25_ms_of_the_heartbeat_that_shows_it() {
    let mut bus = Bus::new();
    let (member, desk) = (start_member(&mut bus, "feed/a"), bus.start_subscriber(">"));
    let (publisher, now) = bus.publisher(member);
    (0..8000).for_each(|n| _ = publisher.declare(now, &format!("t.{n}")).unwrap());
    bus.run(ms(2000));
    for gone_ms in [300, 320, 340, 360, 380] {
        let (publisher, now) = bus.publisher(member);
        publisher.note_source_gone(now).unwrap();
        bus.run(ms(gone_ms));
        assert!(bus.subscriber(desk).0.counters().topics_behind >= 8000);
        let (publisher, now) = bus.publisher(member);
        publisher.note_alive(now);
        let beats = bus.net.record(|it| matches!(it.body(), Body::Heartbeat(_)));
        while beats.borrow().is_empty() {
            bus.run(ms(1));
        }
        bus.run(ms(26));
        assert_eq!(bus.subscriber(desk).0.counters().topics_behind, 0, "after {gone_ms} ms");
    }
}
