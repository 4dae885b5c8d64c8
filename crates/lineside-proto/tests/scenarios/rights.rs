//! Who may publish what.

use std::net::Ipv4Addr;
use std::sync::Arc;

use lineside_proto::lans::{Lans, Role};
use lineside_proto::{Destination, Grant, Rights};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::harness::Told::*;
use crate::harness::{Bus, Datagram, NOW, Node, ms};

/// Each rule is a pattern, and the name of its one publisher.
pub fn set_list(bus: &mut Bus, desk: Node, rules: &[(&str, &str)]) {
    let grant = |name: &str| Grant { names: Some(vec![name.into()]), addresses: None };
    set_grants(bus, desk, rules.iter().map(|&(pattern, name)| (pattern, grant(name))));
}

pub fn set_grants<'a>(bus: &mut Bus, desk: Node, rules: impl IntoIterator<Item = (&'a str, Grant)>) {
    let mut rights = Rights::default();
    rules.into_iter().for_each(|(pattern, grant)| rights.add(pattern, grant).unwrap());
    let (subscriber, now) = bus.subscriber(desk);
    subscriber.set_rights(now, Arc::new(rights));
}

fn on_hosts(hosts: &[u8]) -> Grant {
    Grant { names: None, addresses: Some(hosts.iter().map(|&it| Ipv4Addr::new(192, 0, 2, it).into()).collect()) }
}

fn start_on(bus: &mut Bus, host: u8) -> Node {
    bus.net.host = host;
    let feed = bus.start_publisher("feed");
    bus.keep_publishing(feed, "a", 100, ms(10));
    bus.run(ms(500));
    feed
}

#[test]
fn a_stray_is_told_of_once_through_its_restarts_and_nothing_else_of_it_is() {
    let (mut bus, feed, desk) = Bus::closing_briefly().with_pair();
    set_list(&mut bus, desk, &[(">", "feed")]);
    bus.keep_publishing(feed, "a", 100, ms(10));
    for _ in 0..3 {
        let stray = bus.start_publisher("stray");
        ["a", "b"].into_iter().for_each(|topic| bus.keep_publishing(stray, topic, 100, ms(1)));
        bus.run(ms(500));
        bus.close(stray);
        bus.run(ms(1000));
        assert_eq!(bus.story_of(desk, stray), []);
    }
    bus.stop_publishing();
    bus.run(ms(100));
    bus.assert_got_all(desk, feed, "a");
    assert_eq!(bus.screen(desk).offences, ["stray 192.0.2.1 a"]);
    assert_eq!(bus.screen(desk).signs, []);
}

#[test]
fn an_offence_is_told_only_once_its_topic_is_subscribed_to_and_no_rewind_reaches_it() {
    let mut bus = Bus::new();
    let (stray, desk) = (bus.start_publisher("stray"), bus.start_subscriber("free"));
    set_list(&mut bus, desk, &[("a", "feed")]);
    ["a", "free"].into_iter().for_each(|topic| bus.publish(stray, topic, 3));
    bus.run(ms(500));
    assert!(bus.screen(desk).offences.is_empty());
    bus.subscribe(desk, "a", ms(5000));
    bus.run(ms(500));
    assert_eq!((bus.screen(desk).offences.len(), bus.account(desk, stray, "a")), (1, vec![]));
    bus.assert_got_all(desk, stray, "free");
    let (subscriber, now) = bus.subscriber(desk);
    assert_eq!(subscriber.freshness(now, "a"), None);
}

#[test]
fn a_topic_that_is_taken_away_ends_in_a_notice_and_is_behind_until_it_is_given_back_with_another() {
    let (mut bus, feed, desk) = Bus::pair();
    for (name, is_behind) in [("feed", false), ("other", true), ("feed", false), ("other", true)] {
        set_list(&mut bus, desk, &[("a", name)]);
        bus.publish(feed, "a", 5);
        bus.run(ms(500));
        assert_eq!(bus.screen(desk).is_behind("a"), is_behind);
    }
    let told =
        [Got(feed, 1..=5), RefusedFrom(feed, 6), Refused(feed, 6..=10), Got(feed, 11..=15), RefusedFrom(feed, 16)];
    assert_eq!(bus.account(desk, feed, "a"), told);
    assert_eq!(bus.screen(desk).offences.len(), 2);
}

#[test]
fn a_topic_that_is_taken_away_stays_behind_through_the_offenders_restart_until_its_rightful_publisher_comes() {
    let (mut bus, feed, desk) = Bus::pair();
    set_list(&mut bus, desk, &[("a", "heir")]);
    bus.crash(feed);
    start_on(&mut bus, 1);
    bus.run(ms(15_000));
    assert!(bus.screen(desk).is_behind("a"));
    let heir = bus.start_publisher("heir");
    bus.publish(heir, "a", 1);
    bus.run(ms(500));
    assert!(!bus.screen(desk).is_behind("a"));
}

#[test]
fn a_namesake_on_a_refused_host_does_not_replace_a_dead_publisher_but_one_on_a_listed_host_does() {
    let mut bus = Bus::new();
    let desk = bus.start_subscriber("a");
    set_grants(&mut bus, desk, [("a", on_hosts(&[2, 3]))]);
    let first = start_on(&mut bus, 2);
    bus.crash(first);
    bus.run(ms(500));
    let impostor = start_on(&mut bus, 9);
    for _ in 0..300 {
        assert!(bus.screen(desk).is_behind("a"));
        bus.run(ms(100));
    }
    let second = start_on(&mut bus, 3);
    bus.stop_publishing();
    bus.run(ms(100));
    assert!(!bus.screen(desk).is_behind("a"));
    assert_eq!(bus.story_of(desk, second), [NewEpoch(second), Got(second, bus.published(second, "a"))]);
    assert_eq!(bus.story_of(desk, impostor), []);
}

/// With the topics `a` and `b`.
fn start_both_on(bus: &mut Bus, host: u8) -> Node {
    bus.net.host = host;
    let feed = bus.start_publisher("feed");
    ["a", "b"].into_iter().for_each(|topic| bus.keep_publishing(feed, topic, 100, ms(10)));
    bus.run(ms(500));
    feed
}

#[test]
fn a_life_on_a_listed_host_replaces_a_dead_namesake_that_had_fewer_rights() {
    for (was_listed, overlaps) in [(false, false), (true, false), (false, true), (true, true)] {
        let mut bus = Bus::new();
        let desk = bus.start_subscriber(">");
        set_grants(&mut bus, desk, [("a", on_hosts(&[if was_listed { 9 } else { 2 }]))]);
        let old = start_both_on(&mut bus, 9);
        if !overlaps {
            bus.crash(old);
        }
        set_grants(&mut bus, desk, [("a", on_hosts(&[2]))]);
        let new = start_both_on(&mut bus, 2);
        if overlaps {
            bus.crash(old);
            bus.run(ms(11_000));
        }
        bus.stop_publishing();
        bus.run(ms(500));
        for topic in ["a", "b"] {
            assert!(!bus.screen(desk).is_behind(topic), "{topic}: {was_listed}, {overlaps}");
            bus.assert_got_all(desk, new, topic);
        }
    }
}

#[test]
fn a_wider_list_does_not_revive_a_namesake_that_was_refused_and_is_long_dead() {
    let mut bus = Bus::new();
    let desk = bus.start_subscriber(">");
    set_grants(&mut bus, desk, [(">", on_hosts(&[2]))]);
    let misplaced = start_both_on(&mut bus, 9);
    bus.crash(misplaced);
    start_both_on(&mut bus, 2);
    bus.run(ms(15_000));
    let told_before = bus.story_of(desk, misplaced);
    set_grants(&mut bus, desk, [(">", on_hosts(&[2])), ("a", on_hosts(&[2, 9]))]);
    bus.run(ms(1000));
    assert!(!bus.screen(desk).is_behind("a"));
    assert_eq!(bus.story_of(desk, misplaced), told_before);
}

#[test]
fn a_life_that_began_on_a_listed_host_is_not_refused_when_that_gets_another_address() {
    let mut bus = Bus::new();
    let desk = bus.start_subscriber("a");
    set_grants(&mut bus, desk, [(">", on_hosts(&[2]))]);
    let feed = start_on(&mut bus, 2);
    renumber(&mut bus, feed, desk);
    assert!(matches!(bus.story(desk)[..], [NewEpoch(_), Got(..)]), "{:?}", bus.story(desk));
}

#[test]
fn a_refused_topic_of_a_shared_stream_has_notices_of_its_own_and_the_others_flow() {
    let mut bus = Bus::new();
    let (feed, desk) = (bus.start_publisher("feed"), bus.start_subscriber(">"));
    bus.declare(feed, "both", &["a", "b"]);
    for name in ["feed", "other", "feed"] {
        set_list(&mut bus, desk, &[("b", name)]);
        ["a", "b"].into_iter().for_each(|topic| bus.publish(feed, topic, 1));
        bus.run(ms(500));
    }
    let told = [Got(feed, 1..=2), RefusedFrom(feed, 3), Got(feed, 3..=3), Refused(feed, 4..=4), Got(feed, 5..=6)];
    assert_eq!(bus.account(desk, feed, "both"), told);
}

#[test]
fn an_unrelated_unsubscribe_withdraws_no_message_from_before_a_refusal() {
    let (mut bus, feed, desk) = Bus::pair();
    let other = bus.subscribe(desk, "b", NOW);
    bus.set_away(desk, true);
    bus.publish(feed, "a", 3);
    bus.run(ms(20));
    set_list(&mut bus, desk, &[("a", "other")]);
    bus.unsubscribe(desk, other);
    bus.set_away(desk, false);
    bus.run(ms(20));
    assert_eq!(bus.account(desk, feed, "a"), [Got(feed, 1..=3), RefusedFrom(feed, 4)]);
}

#[test]
fn a_list_that_keeps_changing_through_loss_and_cuts_leaves_no_silent_gap_and_lets_nothing_refused_through() {
    for seed in 0..60 {
        let (mut bus, mut dice) = (Bus::seeded(seed), ChaCha8Rng::seed_from_u64(seed));
        let (feed, desk) = (bus.start_publisher("feed"), bus.start_subscriber(">"));
        bus.keep_publishing(feed, "a", [100, 5000][seed as usize % 2], ms(3));
        let delivered = |bus: &mut Bus| bus.subscriber(desk).0.counters().messages_delivered;
        for _ in 0..20 {
            bus.net.heal();
            if dice.random_bool(0.2) {
                bus.net.cut(desk)
            } else {
                bus.net.lose_at_random(0.05)
            }
            let is_allowed = dice.random();
            set_list(&mut bus, desk, &[("a", if is_allowed { "feed" } else { "other" })]);
            let before = delivered(&mut bus);
            bus.run(ms([1, 20, 200, 700][dice.random_range(0..4)]));
            assert!(is_allowed || delivered(&mut bus) == before, "seed {seed}");
        }
        bus.net.heal();
        set_list(&mut bus, desk, &[]);
        bus.run(ms(100));
        bus.stop_publishing();
        bus.run(ms(3000));
        assert_eq!(bus.settled(desk, feed, "a"), bus.published(feed, "a"), "seed {seed}");
        assert!(!bus.screen(desk).is_warned("a"), "seed {seed}");
    }
}

#[test]
fn a_publisher_that_never_answers_casts_doubt_only_on_what_the_list_lets_it_publish() {
    let mut bus = Bus::new();
    let desk = bus.start_subscriber("a");
    set_grants(&mut bus, desk, [(">", on_hosts(&[1])), ("chat.>", on_hosts(&[3]))]);
    start_on(&mut bus, 1);
    bus.net.host = 3;
    let trainee = bus.start_publisher("trainee");
    bus.net.lose(move |it| it.to == trainee);
    bus.keep_publishing(trainee, "a", 100, ms(10));
    bus.run(ms(15_000));
    assert_eq!(bus.screen(desk).signs, []);
    bus.subscribe(desk, "*.north", NOW);
    bus.run(ms(500));
    assert!(bus.screen(desk).is_behind(">"));
    set_grants(&mut bus, desk, [(">", on_hosts(&[1]))]);
    bus.run(ms(500));
    assert!(!bus.screen(desk).is_behind(">"));
    bus.crash(trainee);
    bus.run(ms(15_000));
    assert_eq!(bus.story_of(desk, trainee), []);
}

#[test]
fn a_topic_that_is_taken_away_is_not_behind_once_the_offender_has_restarted_and_closed() {
    let (mut bus, feed, desk) = Bus::closing_briefly().with_pair();
    set_list(&mut bus, desk, &[("a", "heir")]);
    bus.crash(feed);
    let again = start_on(&mut bus, 1);
    assert!(bus.screen(desk).is_behind("a"));
    bus.close(again);
    bus.run(ms(2000));
    assert!(!bus.screen(desk).is_behind("a"));
}

#[test]
fn a_host_whose_label_claims_a_listed_address_stays_refused_when_the_true_holder_is_heard() {
    let mut bus = Bus::new();
    let (desk, copy) = (bus.start_subscriber("a"), bus.start_publisher("copy"));
    set_grants(&mut bus, desk, [(">", on_hosts(&[1]))]);
    let (listed, elsewhere) = (copy.address(), "192.0.2.9:1".parse().unwrap());
    let label = Lans::two(Role::Publisher, listed, [listed, elsewhere], [1; 32]).next_label(Destination::Peer(listed));
    let mut lans = Lans::one(Role::Subscriber);
    for (source, datagram) in [(elsewhere, &label.unwrap()[..]), (listed, b"from the true holder")] {
        bus.run(ms(100));
        let (subscriber, now) = bus.subscriber(desk);
        let arrival = lans.screen(now, 0, source, datagram).unwrap();
        lans.admit(now, &arrival, arrival.contents);
        subscriber.note_addresses(now, &lans);
        bus.publish(copy, "a", 1);
    }
    bus.run(ms(3000));
    assert_eq!(bus.story_of(desk, copy), []);
}

#[test]
fn a_life_on_two_lans_is_an_offender_and_silent_while_it_is_heard_only_from_an_unlisted_address() {
    let mut bus = Bus::new();
    let desk = bus.start_subscriber("a");
    set_grants(&mut bus, desk, [(">", on_hosts(&[2]))]);
    let feed = start_on(&mut bus, 2);
    let addresses = [feed.address(), "198.51.100.2:1".parse().unwrap()];
    let label = Lans::two(Role::Publisher, addresses[0], addresses, [1; 32])
        .next_label(Destination::Peer(desk.address()))
        .unwrap();
    let (mut lans, (subscriber, now)) = (Lans::one(Role::Subscriber), bus.subscriber(desk));
    let arrival = lans.screen(now, 0, addresses[0], &label).unwrap();
    lans.admit(now, &arrival, arrival.contents);
    subscriber.note_addresses(now, &lans);
    renumber(&mut bus, feed, desk);
    assert_eq!(bus.subscriber(desk).0.counters().offenders, 1);
    let story = bus.story(desk);
    assert!(matches!(story.last(), Some(Silent(_))) && bus.screen(desk).is_behind("a"), "{story:?}");
    set_grants(&mut bus, desk, [(">", on_hosts(&[3]))]);
    bus.net.heal();
    renumber(&mut bus, feed, desk);
    assert!(matches!(bus.account(desk, feed, "a")[..], [Got(_, ref got)] if *got.end() > 600), "{:?}", bus.story(desk));
}

/// For three seconds the desk hears the publisher from a third host.
fn renumber(bus: &mut Bus, feed: Node, desk: Node) {
    bus.net.host = 3;
    let moved = bus.start_subscriber("none");
    bus.crash(moved);
    let tape = bus.net.record(move |it| (it.from, it.to) == (feed, desk) || (it.from, it.to) == (desk, moved));
    bus.net.lose(|_| true);
    for _ in 0..3000 {
        for it in tape.take() {
            let (from, to) = if it.from == feed { (moved, desk) } else { (desk, feed) };
            bus.net.inject(bus.now(), Datagram { from, to, ..it });
        }
        bus.run(ms(1));
    }
}

#[test]
fn a_desk_that_hears_both_of_a_lifes_addresses_on_one_lan_follows_their_renumbering() {
    let mut bus = Bus::new();
    let desk = bus.start_subscriber("a");
    set_grants(&mut bus, desk, [(">", on_hosts(&[2, 8]))]);
    let feed = start_on(&mut bus, 2);
    let (first, [old, new]) = (feed.address(), ["192.0.2.8:1", "192.0.2.9:1"].map(|it| it.parse().unwrap()));
    let mut lans = Lans::one(Role::Subscriber);
    for (source, second) in [(old, old), (first, old), (first, new)] {
        let label = Lans::two(Role::Publisher, first, [first, second], [1; 32]).next_label(Destination::Peer(first));
        let ((subscriber, now), label) = (bus.subscriber(desk), label.unwrap());
        let arrival = lans.screen(now, 0, source, &label).unwrap();
        lans.admit(now, &arrival, arrival.contents);
        subscriber.note_addresses(now, &lans);
    }
    set_grants(&mut bus, desk, [(">", on_hosts(&[2, 9]))]);
    bus.run(ms(1000));
    assert!(matches!(bus.story(desk)[..], [NewEpoch(_), Got(..)]), "{:?}", bus.story(desk));
}
