//! Desks that multicast does not reach, or reaches only in short datagrams.

use std::net::SocketAddrV4;
use std::time::Duration;

use lineside_proto::wire::{Body, Hello, Knock, List, Needs, Report, Rest, SizeProbe, Tag};
use lineside_proto::{Group, Purpose};
use lineside_seeds::KnownBug;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::harness::Told::*;
use crate::harness::siege::Siege;
use crate::harness::{Bus, Fate, Node, Sign, Told, ms, unnamed};

const TUNNEL_BYTES: usize = 1280 - 28;

/// All that a desk has been told, but for messages.
fn notices(bus: &Bus, desk: Node) -> Vec<Told> {
    bus.story(desk).into_iter().filter(|told| !matches!(told, Got(..))).collect()
}

fn crowd(bus: &mut Bus, desks: usize) -> (Node, Vec<Node>) {
    let (feed, desks) = (bus.start_publisher("feed"), (0..desks).map(|_| bus.start_subscriber(">")).collect());
    bus.declare(feed, "a", &["a"]);
    bus.run(ms(250));
    bus.keep_publishing(feed, "a", 300, Duration::from_micros(250));
    bus.run(ms(1500));
    (feed, desks)
}

fn finish(bus: &mut Bus, feed: Node, desks: &[Node]) {
    bus.stop_publishing();
    bus.run(ms(500));
    desks.iter().for_each(|&desk| bus.assert_got_all(desk, feed, "a"));
}

fn start_peer(bus: &mut Bus, feeds: &[Node]) -> Node {
    let desk = bus.start_subscriber(">");
    bus.subscriber(desk).0.set_peers(&Vec::from_iter(feeds.iter().map(|feed| feed.address())));
    desk
}

#[test]
fn a_desk_that_loses_multicast_carries_on_within_half_a_second_and_goes_back() {
    for offset in (0..100).step_by(9) {
        let mut bus = Bus::seeded(offset);
        let (feed, desks) = crowd(&mut bus, 2);
        let (desk, healthy) = (desks[0], desks[1]);
        bus.run(ms(offset));
        bus.net.lose(move |it| it.is_multicast && it.to == desk);
        bus.run(ms(500));
        assert_eq!(notices(&bus, desk), [NewEpoch(feed), Unicast(feed)]);
        bus.run(ms(500));
        let fetches = bus.net.record(|it| it.purpose == Purpose::Fetch);
        bus.run(ms(4000));
        assert!(fetches.borrow().is_empty(), "copies are pushed");
        bus.net.heal();
        bus.run(ms(400));
        let copies = bus.net.record(|it| it.purpose == Purpose::Copy);
        finish(&mut bus, feed, &desks);
        assert_eq!(notices(&bus, desk), [NewEpoch(feed), Unicast(feed), Multicast(feed)]);
        assert_eq!(copies.borrow().len(), 0);
        let latencies = [desk, healthy].map(|it| bus.worst_latency(it));
        assert!(latencies[0] < ms(500) && latencies[1] < ms(2), "{latencies:?}");
    }
}

#[test]
fn copies_go_on_until_the_lanes_are_back_as_well_as_the_heartbeats() {
    let mut bus = Bus::new();
    let (feed, desks) = crowd(&mut bus, 1);
    bus.net.lose(|it| it.is_multicast);
    bus.run(ms(1000));
    bus.net.heal();
    bus.net.lose(|it| it.is_multicast && it.purpose != Purpose::Control);
    bus.run(ms(2000));
    assert_eq!(notices(&bus, desks[0]), [NewEpoch(feed), Unicast(feed)]);
}

#[test]
fn a_cut_or_a_pause_brings_no_copies() {
    for fault in 0..3 {
        let mut bus = Bus::new();
        let (feed, desks) = crowd(&mut bus, 3);
        match fault {
            0 => bus.net.cut(feed),
            1 => bus.net.lose(move |it| it.from == feed),
            _ => bus.pause(feed),
        }
        bus.run(ms(2000));
        bus.net.heal();
        bus.resume(feed);
        bus.run(ms(2000));
        finish(&mut bus, feed, &desks);
        assert_eq!(bus.publisher(feed).0.counters().copies_sent, 0);
    }
}

#[test]
fn when_multicast_fails_for_all_the_budget_holds_and_those_left_out_are_told() {
    const BUDGET: usize = 8 << 20;
    let mut bus = Bus::new();
    bus.settings.unicast_budget = BUDGET;
    let (feed, desks) = crowd(&mut bus, 30);
    bus.net.lose(|it| it.is_multicast);
    let sent = bus.net.record(move |it| it.from == feed);
    for _ in 0..6 {
        bus.run(ms(500));
        let bytes: usize = sent.take().iter().map(|it| it.bytes.len() + 66).sum();
        assert!(bytes <= BUDGET / 2, "{bytes} in half a second");
    }
    let (served, left_out): (Vec<_>, Vec<_>) =
        desks.iter().partition(|&&desk| notices(&bus, desk) == [NewEpoch(feed), Unicast(feed)]);
    assert!((3..=5).contains(&served.len()), "{served:?}");
    for &desk in &left_out {
        assert_eq!(notices(&bus, desk), [NewEpoch(feed), OverBudget(feed), Silent(feed)]);
    }
    assert_eq!(bus.publisher(feed).0.counters().over_budget, left_out.len() as u64);
    assert!(served.iter().all(|&desk| bus.subscriber(desk).0.counters().lag_ms < 100));

    // A place that falls free goes to one that waits.
    bus.crash(served[0]);
    bus.run(ms(4000));
    assert_eq!(left_out.iter().filter(|&&desk| notices(&bus, desk).ends_with(&[Unicast(feed), Back(feed)])).count(), 1);
    bus.net.heal();
    bus.resume(served[0]);
    bus.run(ms(8000));
    finish(&mut bus, feed, &desks);
    assert!(left_out.iter().all(|&desk| notices(&bus, desk).last() == Some(&Multicast(feed))));
}

/// Each message is a datagram of its own, with probes after it, so copies for all would come to thrice the budget.
#[test]
fn desks_whose_copies_of_a_light_feed_do_not_fit_fetch_it_within_the_budget_and_the_first_keep_theirs() {
    const BUDGET: usize = 4 << 20;
    let mut bus = Bus::new();
    bus.settings.unicast_budget = BUDGET;
    bus.net.lose(|it| it.is_multicast);
    let feed = bus.start_publisher("feed");
    let first = start_peer(&mut bus, &[feed]);
    bus.run(ms(500));
    let desks = [(); 20].map(|()| start_peer(&mut bus, &[feed]));
    bus.run(ms(500));
    bus.keep_publishing(feed, "a", 100, ms(2));
    let sent = bus.net.record(move |it| it.from == feed);
    bus.run(ms(4000));
    let cost: usize = sent.take().iter().map(|it| (it.bytes.len() + 66).max(500)).sum();
    assert!(cost <= 4 * BUDGET, "{cost} in four seconds");
    let fetches = bus.net.record(move |it| it.from == first && it.purpose == Purpose::Fetch);
    bus.run(ms(500));
    finish(&mut bus, feed, &desks);
    desks.iter().for_each(|&desk| assert_eq!(notices(&bus, desk), [NewEpoch(feed), Unicast(feed)]));
    assert!(fetches.borrow().is_empty() && desks.iter().all(|&desk| bus.worst_latency(desk) < ms(250)));
}

/// The two desks' messages, with their headers, come to more than the budget.
#[test]
fn a_desk_beyond_the_unicast_budget_is_told_so_costs_the_served_one_nothing_and_is_served_when_there_is_room() {
    let mut bus = Bus::new();
    bus.settings.unicast_budget = 4 << 20;
    bus.net.lose(|it| it.is_multicast);
    let feed = bus.start_publisher("feed");
    bus.keep_publishing(feed, "a", 1000, Duration::from_micros(600));
    bus.keep_publishing(feed, "b", 1000, Duration::from_micros(800));
    let greedy = start_peer(&mut bus, &[feed]);
    bus.run(ms(3000));
    assert_eq!(notices(&bus, greedy), [NewEpoch(feed), Unicast(feed)]);
    let (modest, worst_alone) = (bus.start_subscriber("b"), bus.worst_latency(greedy));
    let first_owed = bus.published(feed, "b").end() + 1;
    bus.subscriber(modest).0.set_peers(&[feed.address()]);
    bus.run(ms(3000));
    assert!(notices(&bus, modest).contains(&OverBudget(feed)));
    assert_eq!(notices(&bus, greedy), [NewEpoch(feed), Unicast(feed)]);
    assert_eq!(bus.worst_latency(greedy), worst_alone);
    bus.crash(greedy);
    bus.run(ms(6000));
    bus.stop_publishing();
    bus.run(ms(2000));
    assert!(notices(&bus, modest).contains(&Unicast(feed)));
    let (account, last) = (bus.account(modest, feed, "b"), *bus.published(feed, "b").end());
    assert!(matches!(&account[..], [Got(_, got)] if got.contains(&first_owed) && got.contains(&last)), "{account:?}");
}

#[test]
fn a_feed_that_grows_lets_its_newest_desks_go_and_keeps_the_rest_whole() {
    let mut bus = Bus::new();
    bus.settings.unicast_budget = 8 << 20;
    bus.net.lose(|it| it.is_multicast);
    let feed = bus.start_publisher("feed");
    let desks = [(); 4].map(|()| (start_peer(&mut bus, &[feed]), bus.run(ms(300))).0);
    bus.keep_publishing(feed, "a", 1300, Duration::from_micros(500));
    bus.run(ms(3000));
    finish(&mut bus, feed, &desks[..2]);
    desks[..2].iter().for_each(|&desk| assert_eq!(notices(&bus, desk), [NewEpoch(feed), Unicast(feed)]));
    assert!(desks[2..].iter().all(|&desk| notices(&bus, desk).contains(&OverBudget(feed))));
}

#[test]
fn a_gap_is_named_in_time_though_its_publisher_only_answers_that_it_has_no_room() {
    let mut bus = Bus::new();
    (bus.settings.unicast_budget, bus.settings.window) = (0, ms(2000));
    let (feed, desks) = crowd(&mut bus, 1);
    bus.net.lose(|it| matches!(it.purpose, Purpose::Repair | Purpose::Parity | Purpose::CatchUp));
    bus.net.lose_next(1, Purpose::Data);
    bus.run(ms(20));
    bus.net.lose(|it| it.is_multicast);
    bus.run(ms(2500));
    assert!(matches!(bus.account(desks[0], feed, "a")[..], [Got(..), Expired(..), Got(..), GoneFrom(..)]));
}

#[test]
fn a_bus_with_no_multicast_finds_its_publishers_and_follows_a_restart_through_loss() {
    let mut bus = Bus::new();
    bus.net.lose(|it| it.is_multicast);
    bus.net.lose_at_random(0.02);
    let old = bus.start_publisher("feed");
    let desk = bus.start_subscriber(">");
    let next_port = std::net::SocketAddrV4::new(*old.address().ip(), desk.address().port() + 1);
    bus.subscriber(desk).0.set_peers(&[old.address(), next_port]);
    bus.keep_publishing(old, "a", 5000, ms(2));
    bus.run(ms(2000));
    finish(&mut bus, old, &[desk]);
    bus.crash(old);
    let new = bus.start_publisher("feed");
    bus.publish(new, "a", 3);
    bus.close(new);
    bus.run(ms(1000));
    bus.assert_got_all(desk, new, "a");
    let open_notice = GoneFrom(old, bus.published(old, "a").end() + 1);
    let told = [NewEpoch(old), Unicast(old), open_notice, unnamed(old), NewEpoch(new), Unicast(new), Closed(new)];
    assert_eq!(notices(&bus, desk), told);
}

/// Its successor will take the same port, and a desk without multicast has no other way to hear of it.
#[test]
fn a_desk_whose_multicast_fails_knocks_where_a_publisher_has_closed() {
    let mut bus = Bus::new();
    let closed = bus.start_publisher("closed");
    bus.declare(closed, "b", &["b"]);
    crowd(&mut bus, 1);
    bus.close(closed);
    bus.run(ms(2000));
    let knocks = bus.net.record(move |it| it.to == closed && matches!(it.body(), Body::Knock(_)));
    bus.run(ms(2000));
    assert_eq!(knocks.borrow().len(), 0);
    bus.net.lose(|it| it.is_multicast);
    bus.run(ms(20_000));
    assert!((60..=80).contains(&knocks.borrow().len()), "{}", knocks.borrow().len());
}

#[test]
fn a_desk_with_peers_that_hears_multicast_takes_no_copies() {
    let mut bus = Bus::new();
    let (feed, _) = crowd(&mut bus, 0);
    let desk = start_peer(&mut bus, &[feed]);
    bus.run(ms(2000));
    assert_eq!(notices(&bus, desk), [NewEpoch(feed)]);
    assert_eq!(bus.publisher(feed).0.counters().copies_sent, 0);
}

#[test]
fn forged_requests_draw_no_more_than_they_carry_and_no_copies() {
    let mut siege = Siege::new(1);
    let (victim, bus) = (siege.mad[0].0, Tag(siege.bus.settings.bus_tag()));
    let needs = Needs { lacks_multicast: true, ..Needs::default() };
    let (nonce, stamp, token, report, lanes) = (Tag(1), Tag(1), Tag(1), Report::default(), List::default());
    let hello = Hello { nonce, stamp, token, report, needs, interests: &[1], lanes, cursors: None, awaited: None };
    let requests = [
        siege.encode(Body::Hello(hello), (1..20).map(Group)),
        siege.encode(Body::Knock(Knock::new(bus)), 0..0u64),
        siege.encode(Body::Knock(Knock { bus, padding: Rest(&[]) }), 0..0u64),
        siege.encode(Body::SizeProbe(SizeProbe { token }), 0..0u64),
    ];
    for (request, is_answered) in requests.iter().zip([true, true, false, false]) {
        siege.sent.take();
        let (publisher, now) = siege.bus.publisher(siege.feed);
        publisher.handle_datagram(now, victim.address(), request);
        siege.bus.run(ms(200));
        let drawn: usize = siege.sent.take().iter().filter(|it| it.to == victim).map(|it| it.bytes.len()).sum();
        assert!(drawn <= request.len() && (drawn > 0) == is_answered, "{drawn} bytes for {}", request.len());
    }
}

#[test]
fn an_old_publisher_with_the_longest_name_can_still_greet() {
    let mut bus = Bus::new();
    bus.net.lose(|it| it.is_multicast);
    let feed = bus.start_publisher(&"x".repeat(64));
    bus.set_drift(feed, 1_000_000_000_000_000);
    bus.pause(feed);
    bus.run(ms(1000));
    bus.set_drift(feed, 0);
    bus.resume(feed);
    let desk = start_peer(&mut bus, &[feed]);
    bus.publish(feed, "a", 1);
    bus.run(ms(1000));
    bus.assert_got_all(desk, feed, "a");
}

#[test]
fn the_smallest_tunnel_before_one_desk_or_all_costs_them_nothing() {
    for behind_it in [1, 9] {
        let mut bus = Bus::new();
        let (feed, desks) = crowd(&mut bus, 9);
        let narrow = desks[..behind_it].to_vec();
        bus.net.lose(move |it| (narrow.contains(&it.to) || narrow.contains(&it.from)) && it.bytes.len() > TUNNEL_BYTES);
        let dear = bus.net.record(|it| matches!(it.purpose, Purpose::Copy | Purpose::CatchUp | Purpose::Repair));
        bus.keep_publishing(feed, "a", 20_000, ms(20));
        bus.run(ms(3000));
        finish(&mut bus, feed, &desks);
        assert_eq!(dear.borrow().len(), 0);
        assert!(desks.iter().all(|&desk| notices(&bus, desk) == [NewEpoch(feed)]));
    }
}

/// With no tunnel the oldest message of their rewinds takes 2.8 s.
#[test]
fn a_long_lossy_tunnel_costs_desks_that_start_behind_it_half_a_second() {
    let bug = KnownBug::new("A long lossy tunnel costs new desks over half a second");
    bug.breaks("the tunnel cost them more", 4).in_seeds(0..4, |seed| {
        let mut bus = Bus::seeded(seed);
        let (feed, near) = (bus.start_publisher("feed"), bus.start_subscriber(">"));
        bus.net.filter(move |it, rng| match it {
            _ if it.to == near || it.from == near => Fate::Arrives,
            _ if it.bytes.len() > 1280 - 28 || rng.random_bool(0.1) => Fate::Lost,
            _ => Fate::Late(ms(40)),
        });
        bus.keep_publishing(feed, "a", 200, ms(2));
        bus.keep_publishing(feed, "b", 30_000, ms(600));
        bus.run(ms(4000));
        let desks = [(); 6].map(|()| {
            let desk = bus.start_subscriber("nothing");
            bus.subscribe(desk, ">", ms(2000));
            bus.run(ms(600));
            desk
        });
        bus.run(ms(6000));
        let worst = desks.map(|it| bus.worst_latency(it));
        assert!(worst.iter().all(|&it| it < ms(3300)), "the tunnel cost them more: {worst:?}");
    });
}

#[test]
fn the_names_and_heartbeats_of_thousands_of_topics_reach_a_peer_through_the_smallest_tunnel() {
    let mut bus = Bus::new();
    bus.net.lose(|it| it.is_multicast || it.bytes.len() > 1280 - 28 - 40);
    let feed = bus.start_publisher("feed");
    let desk = start_peer(&mut bus, &[feed]);
    let topics = Vec::from_iter((0..2000).map(|topic| format!("train.{topic}")));
    topics.iter().for_each(|topic| bus.declare(feed, topic, &[topic]));
    let busy = || topics.iter().step_by(50);
    busy().for_each(|topic| _ = bus.try_publish(feed, topic, 2000).unwrap());
    bus.run(ms(3000));
    busy().for_each(|topic| bus.assert_got_all(desk, feed, topic));
    assert_eq!(bus.subscriber(desk).0.counters().topics_behind, 0);
}

fn busy_pair(has_copies: bool) -> (Bus, Node, Node) {
    let mut bus = Bus::new();
    bus.settings.unicast_budget *= usize::from(has_copies);
    let (feed, desk) = (bus.start_publisher("feed"), bus.start_subscriber(">"));
    bus.declare(feed, "a", &["a"]);
    bus.run(ms(250));
    bus.keep_publishing(feed, "a", 100, ms(10));
    bus.run(ms(1000));
    (bus, feed, desk)
}

/// A switch or router has lost the control group and kept the lanes. Two seconds later, 100 ms of a lane is lost.
fn without_heartbeats_for_20_s(has_copies: bool) -> (Bus, Node, Node) {
    let (mut bus, feed, desk) = busy_pair(has_copies);
    let lose_heartbeats = |bus: &mut Bus| bus.net.lose(|it| it.is_multicast && it.purpose == Purpose::Control);
    lose_heartbeats(&mut bus);
    bus.run(ms(2000));
    bus.net.lose(|it| it.is_multicast);
    bus.run(ms(100));
    bus.net.heal();
    lose_heartbeats(&mut bus);
    bus.run(ms(17_900));
    (bus, feed, desk)
}

#[test]
fn a_gap_holds_its_stream_for_the_window_at_most_though_only_heartbeats_are_lost() {
    for has_copies in [true, false] {
        let (bus, feed, desk) = without_heartbeats_for_20_s(has_copies);
        let (settled, published) = (*bus.settled(desk, feed, "a").end(), *bus.published(feed, "a").end());
        assert!(published - settled <= 1100, "at {settled} of {published}, a hundred a second: {:?}", bus.story(desk));
    }
}

/// With no multicast at all, it would have been sent copies and lost nothing.
#[test]
fn a_desk_that_lacks_only_heartbeats_loses_nothing() {
    let (mut bus, feed, desk) = without_heartbeats_for_20_s(true);
    bus.net.heal();
    bus.stop_publishing();
    bus.run(ms(2000));
    bus.assert_got_all(desk, feed, "a");
}

#[test]
fn a_gap_is_repaired_or_named_though_only_the_heartbeats_are_lost() {
    let (mut bus, feed, desk) = Bus::pair();
    bus.keep_publishing(feed, "a", 100, ms(10));
    bus.run(ms(1000));
    bus.net.lose(|it| it.is_multicast && matches!(it.body(), Body::Heartbeat(_)));
    bus.run(ms(1000));
    bus.net.lose_next(1, Purpose::Data);
    bus.run(ms(60_000));
    assert!(*bus.settled(desk, feed, "a").end() > 5000, "{:?}", bus.story(desk));
}

#[test]
fn a_desk_that_lacks_only_heartbeats_loses_nothing_though_there_is_no_room_for_copies() {
    let (mut bus, feed, desk) = without_heartbeats_for_20_s(false);
    bus.stop_publishing();
    bus.run(ms(10));
    bus.assert_got_all(desk, feed, "a");
}

#[test]
fn a_crowd_that_lacks_only_heartbeats_is_sent_nothing_else_and_so_fits_the_budget() {
    let mut bus = Bus::new();
    bus.settings.unicast_budget = 8 << 20;
    let (feed, desks) = crowd(&mut bus, 30);
    bus.net.lose(|it| it.is_multicast && it.purpose == Purpose::Control);
    let copies = bus.net.record(|it| it.purpose == Purpose::Copy && matches!(it.body(), Body::Data(_)));
    bus.run(ms(3000));
    desks
        .iter()
        .for_each(|&it| assert_eq!(notices(&bus, it), [NewEpoch(feed), Silent(feed), Unicast(feed), Back(feed)]));
    assert!(copies.borrow().is_empty());

    bus.net.lose(|it| it.is_multicast);
    bus.run(ms(2000));
    assert!(!copies.borrow().is_empty() && bus.publisher(feed).0.counters().over_budget > 0);
    bus.net.heal();
    bus.run(ms(3000));
    finish(&mut bus, feed, &desks);
}

/// A switch drops a port that does not answer its query, and does so for each group apart.
#[test]
fn a_switch_that_forgets_only_the_control_group_is_reminded_before_anyone_is_called_silent() {
    for offset in (0..100).step_by(9) {
        let (mut bus, feed, desk) = busy_pair(true);
        bus.run(ms(1000 + offset));
        bus.net.forget(desk, Group::CONTROL);
        bus.run(ms(2000));
        assert_eq!(notices(&bus, desk), [NewEpoch(feed)]);
        finish(&mut bus, feed, &[desk]);
    }
}

#[test]
fn a_switch_that_forgets_the_control_group_is_reminded_before_a_sparse_feed_is_called_silent() {
    let offsets = |period| (0..200).step_by(13).map(move |offset| (period, offset));
    for (period, offset) in [260, 230, 350, 500].into_iter().flat_map(offsets) {
        let (mut bus, feed, desk) = Bus::pair();
        bus.keep_publishing(feed, "a", 100, ms(period));
        bus.run(ms(2000 + offset));
        bus.net.forget(desk, Group::CONTROL);
        bus.run(ms(2000));
        assert!(!bus.story(desk).contains(&Silent(feed)), "it was called silent");
    }
}

/// One gap is shown by the messages after it, and the other by a last heartbeat.
#[test]
fn gaps_that_cannot_be_repaired_are_named_in_time_though_only_heartbeats_are_lost() {
    let (mut bus, feed, desk) = busy_pair(false);
    bus.declare(feed, "b", &["b"]);
    bus.run(ms(1008));
    let lose_repairs = |bus: &mut Bus| {
        bus.net.lose(|it| matches!(it.purpose, Purpose::Repair | Purpose::Parity | Purpose::CatchUp));
    };
    let lose_data_for_100_ms = |bus: &mut Bus, has_heartbeats: bool| {
        bus.net.lose(move |it| it.is_multicast && (it.purpose != Purpose::Control || !has_heartbeats));
        bus.run(ms(100));
        bus.net.heal();
        lose_repairs(bus);
        bus.net.lose(|it| it.is_multicast && matches!(it.body(), Body::Heartbeat(_)));
    };
    lose_repairs(&mut bus);
    bus.publish(feed, "b", 1);
    lose_data_for_100_ms(&mut bus, true);
    bus.run(ms(2900));
    lose_data_for_100_ms(&mut bus, false);
    // The last messages before a gap may have waited for their packet, and be part of it.
    for (time, of_a, of_b) in [(6890, 200, 0), (200, 500, 1), (2800, 500, 1), (200, 1519, 1)] {
        bus.run(ms(time));
        let [a, b] = ["a", "b"].map(|topic| *bus.settled(desk, feed, topic).end());
        assert!((of_a - 2..=of_a).contains(&a) && b == of_b, "{:?}", bus.story(desk));
    }
}

#[test]
fn a_desk_on_copies_is_not_current_while_it_misses_a_new_publisher_of_its_topic() {
    let (mut bus, feed, desk) = busy_pair(true);
    bus.net.lose(move |it| it.is_multicast && it.to == desk);
    bus.run(ms(1000));
    assert!(bus.story(desk).contains(&Unicast(feed)));
    let signs = bus.screen(desk).signs.len();

    let second = bus.start_publisher("second");
    bus.keep_publishing(second, "a", 100, ms(10));
    bus.run(ms(15_000));
    let (subscriber, now) = bus.subscriber(desk);
    let freshness = subscriber.freshness(now, "a").unwrap();
    let is_warned = freshness.is_behind || bus.screen(desk).signs.len() > signs;
    assert!(bus.story(desk).contains(&NewEpoch(second)) || is_warned, "{freshness:?}, {:?}", bus.story(desk));
}

#[test]
fn a_desk_with_no_peers_is_behind_on_what_it_cannot_know_for_as_long_as_it_lacks_multicast() {
    let (mut bus, feed, desk) = busy_pair(true);
    let peer = start_peer(&mut bus, &[feed]);
    bus.run(ms(500));
    let unknown = |bus: &Bus, desk| {
        let is_of_unknown = |sign: &&Sign| matches!(sign, Sign::Behind(it) | Sign::Current(it) if it == ">");
        bus.screen(desk).signs.iter().rfind(is_of_unknown).is_some_and(|sign| matches!(sign, Sign::Behind(_)))
    };
    bus.net.lose(|it| it.is_multicast);
    for time in [550, 20_000] {
        bus.run(ms(time));
        assert_eq!([desk, peer].map(|it| unknown(&bus, it)), [true, false]);
    }
    bus.net.heal();
    bus.run(ms(500));
    assert!(!unknown(&bus, desk));
}

#[test]
fn a_desk_on_copies_finds_a_new_publisher_at_any_port_of_a_host_that_it_knows() {
    for ports_in_use in [0, 12] {
        let (mut bus, _, desk) = busy_pair(true);
        bus.subscriber(desk).0.set_publisher_ports(0..=15);
        bus.net.lose(|it| it.is_multicast);
        bus.run(ms(1000));
        (0..ports_in_use).for_each(|_| _ = bus.start_subscriber("other"));
        let second = bus.start_publisher("second");
        bus.keep_publishing(second, "a", 100, ms(10));
        bus.run(ms(8000));
        finish(&mut bus, second, &[desk]);
    }
}

/// The closed life lingers, and keeps its port.
#[test]
fn a_desk_on_copies_finds_the_successor_of_its_only_publisher_that_has_closed() {
    for pause in [1000, 8000, 100_000] {
        let (mut bus, feed, desk) = busy_pair(true);
        bus.subscriber(desk).0.set_publisher_ports(0..=15);
        bus.net.lose(|it| it.is_multicast);
        bus.run(ms(1000));
        bus.close(feed);
        bus.run(ms(pause));
        assert!(bus.story(desk).contains(&Closed(feed)));
        let successor = bus.start_publisher("feed");
        bus.keep_publishing(successor, "a", 100, ms(10));
        bus.run(ms(8000));
        finish(&mut bus, successor, &[desk]);
    }
}

fn assert_finds_a_successor(mut bus: Bus, desk: Node) {
    bus.subscriber(desk).0.set_publisher_ports(0..=15);
    let successor = bus.start_publisher("feed");
    bus.keep_publishing(successor, "a", 100, ms(10));
    bus.run(ms(8000));
    assert!(bus.story(desk).contains(&NewEpoch(successor)), "the successor was never found");
    finish(&mut bus, successor, &[desk]);
}

#[test]
fn a_desk_whose_multicast_fails_between_two_lives_finds_the_successor() {
    let (mut bus, feed, desk) = busy_pair(true);
    bus.close(feed);
    bus.run(ms(100));
    bus.net.lose(move |it| it.is_multicast && it.to == desk);
    assert_finds_a_successor(bus, desk);
}

#[test]
fn a_desk_whose_multicast_fails_after_the_first_life_has_gone_finds_the_successor() {
    let (mut bus, feed, desk) = busy_pair(true);
    bus.close(feed);
    bus.run(ms(15_000));
    bus.net.lose(move |it| it.is_multicast && it.to == desk);
    assert_finds_a_successor(bus, desk);
}

/// Nobody hears the successor, so nobody names it, and the desk is not deaf.
#[test]
fn a_desk_that_hears_another_host_finds_a_successor_on_a_host_whose_multicast_fails() {
    let (mut bus, feed, desk) = busy_pair(true);
    let host = std::mem::replace(&mut bus.net.host, 2);
    let other = bus.start_publisher("other");
    bus.net.host = host;
    bus.run(ms(500));
    bus.close(feed);
    bus.run(ms(100));
    bus.net.lose(move |it| it.is_multicast && (it.from, it.to) != (other, desk));
    assert_finds_a_successor(bus, desk);
}

/// The closed life lingers, and hears its successor.
#[test]
fn a_desk_on_copies_finds_a_successor_on_another_host() {
    let (mut bus, feed, desk) = busy_pair(true);
    bus.net.lose(move |it| it.is_multicast && it.to == desk);
    bus.run(ms(1000));
    bus.close(feed);
    bus.net.host = 2;
    assert_finds_a_successor(bus, desk);
}

#[test]
fn a_desk_whose_multicast_fails_after_a_close_finds_a_successor_on_another_host() {
    for (fails_after, starts_after) in [(100, 0), (100, 900), (900, 100), (100, 7000)] {
        let (mut bus, feed, desk) = busy_pair(true);
        bus.close(feed);
        bus.run(ms(fails_after));
        bus.net.lose(move |it| it.is_multicast && it.to == desk);
        bus.run(ms(starts_after));
        bus.net.host = 2;
        assert_finds_a_successor(bus, desk);
    }
}

#[test]
fn a_desk_on_copies_is_back_at_once_after_a_cut_of_any_length() {
    for cut in [3000, 5000, 14_000, 17_000] {
        let (mut bus, feed, desk) = busy_pair(true);
        bus.start_publisher("near");
        for (is_cut, time) in [(false, 1000), (true, cut), (false, 350)] {
            bus.net.heal();
            bus.net.lose(move |it| it.from == feed && (it.is_multicast || is_cut));
            bus.run(ms(time));
        }
        assert!(bus.story(desk).contains(&Back(feed)), "after {cut} ms");
    }
}

#[test]
fn a_desk_on_copies_loses_nothing_in_a_cut_well_short_of_the_window() {
    let mut bus = Bus::new();
    let (feed, near, desk) = (bus.start_publisher("feed"), bus.start_publisher("near"), bus.start_subscriber(">"));
    bus.declare(near, "b", &["b"]);
    bus.keep_publishing(feed, "a", 100, ms(10));
    bus.run(ms(1000));
    let lose_multicast = |bus: &mut Bus| bus.net.lose(move |it| it.is_multicast && it.from == feed);
    lose_multicast(&mut bus);
    bus.run(ms(2000));
    assert!(bus.story(desk).contains(&Unicast(feed)));
    bus.net.cut(desk);
    bus.run(ms(8000));
    bus.net.heal();
    lose_multicast(&mut bus);
    bus.run(ms(1000));
    let is_back = bus.story(desk).contains(&Back(feed));
    bus.run(ms(5000));
    bus.stop_publishing();
    bus.run(ms(500));
    assert_eq!((bus.account(desk, feed, "a"), is_back), (vec![Got(feed, bus.published(feed, "a"))], true));
}

#[test]
fn a_cut_short_of_the_window_loses_nothing_though_multicast_does_not_come_back_with_it() {
    for cut in (5000..9200).step_by(500) {
        let (mut bus, feed, desk) = busy_pair(true);
        bus.start_publisher("near");
        bus.run(ms(500));
        bus.net.cut(feed);
        bus.run(ms(cut));
        bus.net.heal();
        bus.net.lose(move |it| it.is_multicast && it.from == feed);
        bus.run(ms(5000));
        finish(&mut bus, feed, &[desk]);
    }
}

#[test]
fn a_lost_hello_does_not_keep_a_desk_from_its_copies_after_a_cut() {
    let (mut bus, feed, desk) = busy_pair(true);
    bus.net.lose(|it| it.is_multicast);
    bus.run(ms(1000));
    bus.net.cut(desk);
    bus.run(ms(8000));
    bus.net.heal();
    let mut is_first = true;
    bus.net.lose(move |it| it.is_multicast || (matches!(it.body(), Body::Hello(_)) && std::mem::take(&mut is_first)));
    bus.run(ms(500));
    assert_eq!(notices(&bus, desk).last(), Some(&Back(feed)));
}

#[test]
fn a_hello_that_comes_late_does_not_stop_a_desks_copies() {
    let (mut bus, feed, desk) = busy_pair(true);
    let hellos = bus.net.record(|it| matches!(it.body(), Body::Hello(_)));
    bus.run(ms(1500));
    let old = hellos.take().pop().unwrap();
    bus.net.lose(|it| it.is_multicast);
    bus.run(ms(1000));
    let copies = bus.net.record(|it| it.purpose == Purpose::Copy);
    let mut is_next = true;
    bus.net.lose(move |it| matches!(it.body(), Body::Greeting(_)) && std::mem::take(&mut is_next));
    bus.net.inject(bus.now(), old);
    for _ in 0..10 {
        bus.run(ms(30));
        assert!(!copies.take().is_empty());
    }
    assert_eq!(notices(&bus, desk), [NewEpoch(feed), Unicast(feed)]);
}

#[test]
fn a_recording_of_a_dead_publishers_copies_does_not_hide_its_successor() {
    let mut bus = Bus::new();
    bus.net.lose(|it| it.is_multicast);
    let old = bus.start_publisher("feed");
    let desk = start_peer(&mut bus, &[old]);
    let copies = bus.net.record(|it| it.purpose == Purpose::Copy);
    bus.run(ms(1000));
    bus.crash(old);
    let knocks = bus.net.record(|it| matches!(it.body(), Body::Knock(_)));
    let last = copies.take().pop().unwrap();
    (0..50).for_each(|turn| bus.net.inject(bus.now() + ms(20 * turn), last.clone()));
    bus.run(ms(300));
    assert!(knocks.borrow().iter().any(|it| (it.from, it.to) == (desk, old)));
}

#[test]
fn a_small_mtu_is_found_soon_after_a_desks_requests_get_through_again() {
    let (mut bus, feed, desk) = Bus::pair();
    let narrow = |bus: &mut Bus| bus.net.lose(move |it| it.to == desk && it.bytes.len() > 1252);
    narrow(&mut bus);
    bus.net.lose(move |it| it.from == desk);
    bus.keep_publishing(feed, "a", 1400, ms(100));
    bus.run(ms(7000));
    bus.net.heal();
    narrow(&mut bus);
    bus.run(ms(12_050));
    assert_eq!(bus.account(desk, feed, "a"), [Got(feed, 1..=190)]);
}

#[test]
fn a_small_mtu_is_found_though_half_the_round_trips_are_lost() {
    for seed in 0..10 {
        let mut bus = Bus::seeded(seed);
        let (feed, desk) = (bus.start_publisher("feed"), bus.start_subscriber(">"));
        bus.declare(feed, "a", &["a"]);
        bus.run(ms(250));
        bus.net.lose(|it| it.bytes.len() > TUNNEL_BYTES);
        bus.net.lose_at_random(0.3);
        bus.keep_publishing(feed, "a", 1400, ms(100));
        bus.run(ms(12_000));
        bus.stop_publishing();
        bus.run(ms(3000));
        bus.assert_got_all(desk, feed, "a");
    }
}

#[test]
fn a_rewind_through_a_long_and_lossy_tunnel_is_not_called_silent() {
    let is_called_silent = |&seed: &u64| {
        let mut bus = Bus::seeded(seed);
        let feed = bus.start_publisher("feed");
        bus.keep_publishing(feed, "a", 1400, ms(20));
        bus.run(ms(1000));
        bus.stop_publishing();
        bus.net.lose(|it| it.bytes.len() > TUNNEL_BYTES);
        bus.net.lose_at_random(0.1);
        bus.net.filter(|_, _| Fate::Late(ms(40)));
        let desk = bus.start_subscriber("other");
        bus.run(ms(1000));
        bus.subscribe(desk, "a", ms(5000));
        bus.run(ms(2000));
        bus.story(desk).contains(&Silent(feed))
    };
    assert_eq!(Vec::from_iter((0..100).filter(is_called_silent)), []);
}

/// The window's edge eats the backlog, which therefore shrinks though nothing gets through.
#[test]
fn a_tunnel_is_found_though_the_backlog_shrinks_by_expiring() {
    let (mut bus, feed, desk) = Bus::pair();
    bus.net.cut(desk);
    bus.keep_publishing(feed, "a", 100, ms(10));
    bus.run(ms(10_000));
    bus.stop_publishing();
    bus.net.heal();
    bus.net.lose(|it| it.bytes.len() > 1252);
    bus.run(ms(11_000));
    assert_eq!(bus.settled(desk, feed, "a"), 1..=1000);
    let account = bus.account(desk, feed, "a");
    assert!(matches!(account.last(), Some(Got(_, last)) if *last.start() <= 50), "{account:?}");
}

/// A desk that polls once a second has 72 peers of 16 ports. All are down but the last, whose publisher is at this one.
fn seldom_desk_finds_the_last_of_many_peers(port: u16, mut lost_knocks: u32) {
    let mut bus = Bus::new();
    (0..16).for_each(|_| _ = bus.start_subscriber("b"));
    bus.net.host = 200;
    let feed = bus.start_publisher("feed");
    bus.net.lose(move |it| {
        let is_lost = it.to == feed && matches!(it.body(), Body::Knock(_)) && lost_knocks > 0;
        lost_knocks -= u32::from(is_lost);
        is_lost || it.is_multicast
    });
    bus.net.host = 1;
    let (desk, first) = (bus.start_subscriber("a"), feed.address().port() - port);
    let doors = |host| (first..first + 16).map(move |port| SocketAddrV4::new([192, 0, 2, host].into(), port));
    bus.subscriber(desk).0.set_peers(&Vec::from_iter((129..=200).flat_map(doors)));
    bus.keep_publishing(feed, "a", 100, ms(100));
    poll_every(&mut bus, desk, ms(1000), 20);
    bus.resume(desk);
    bus.stop_publishing();
    bus.run(ms(1000));
    assert_eq!(bus.account(desk, feed, "a"), [Got(feed, bus.published(feed, "a"))], "it was found too late");
}

fn poll_every(bus: &mut Bus, desk: Node, interval: Duration, times: u32) {
    for _ in 0..times {
        bus.resume(desk);
        bus.run(Duration::ZERO);
        bus.pause(desk);
        bus.run(interval);
    }
}

#[test]
fn a_desk_that_polls_seldom_finds_the_last_of_many_peers_in_time() {
    for (port, lost_knocks) in [(0, 0), (1, 0), (2, 0), (0, 1), (0, 2)] {
        seldom_desk_finds_the_last_of_many_peers(port, lost_knocks);
    }
}

#[test]
fn a_desk_that_polls_seldom_finds_a_publisher_at_the_last_port_of_the_last_of_many_peers() {
    seldom_desk_finds_the_last_of_many_peers(15, 0);
}

/// Twelve lives of 250 ms close and linger. Multicast may fail after the second.
fn follow_lingering_lives(does_multicast_fail: bool, polls_a_life: u32, lives_a_poll: usize) {
    for seed in 0..4 {
        let mut bus = Bus::seeded(seed);
        let (desk, mut lives) = (bus.start_subscriber("a"), Vec::new());
        bus.subscriber(desk).0.set_publisher_ports(1..=16);
        for turn in 0..60 {
            if turn == 2 && does_multicast_fail {
                bus.net.lose(|it| it.is_multicast);
            }
            let life = (turn < 12).then(|| bus.start_publisher("feed"));
            life.into_iter().for_each(|feed| bus.publish(feed, "a", 5));
            if turn % lives_a_poll == 0 {
                poll_every(&mut bus, desk, ms(250) / polls_a_life, polls_a_life);
            } else {
                bus.run(ms(250));
            }
            life.into_iter().for_each(|feed| bus.close(feed));
            lives.extend(life);
        }
        for feed in lives {
            assert_eq!(bus.account(desk, feed, "a"), [Got(feed, 1..=5)], "a life was lost: {:?}", bus.story(desk));
        }
    }
}

#[test]
fn lingering_lives_are_all_followed_while_multicast_lasts() {
    follow_lingering_lives(false, 10, 1);
    follow_lingering_lives(false, 1, 2);
}

#[test]
fn lingering_lives_are_all_followed_as_multicast_fails() {
    follow_lingering_lives(true, 10, 1);
}

#[test]
fn lingering_lives_are_all_followed_as_multicast_fails_for_a_desk_that_polls_twice_a_second() {
    follow_lingering_lives(true, 1, 2);
}

/// Twelve lives of 100 to 300 ms. From the third on the desk hears no multicast, and with an even seed nor do they.
fn loses_a_lingering_life(seed: u64, poll_ms: u64, has_peers: bool, loss: f64) -> bool {
    let (mut bus, mut lives) = (Bus::seeded(seed), Vec::new());
    let desk = bus.start_subscriber("a");
    bus.enlarge_socket(desk);
    bus.subscriber(desk).0.set_publisher_ports(1..=16);
    if has_peers {
        let door = |port| SocketAddrV4::new(*desk.address().ip(), port);
        bus.subscriber(desk).0.set_peers(&Vec::from_iter((1..=16).map(door)));
    }
    let (mut dice, mut restart_at) = (ChaCha8Rng::seed_from_u64(seed), 0);
    for tick in (0..15_000).step_by(25) {
        if tick == restart_at {
            lives.last().into_iter().for_each(|&feed| bus.close(feed));
            if lives.len() == 2 {
                bus.net.lose(move |it| it.is_multicast && (it.to == desk || seed.is_multiple_of(2)));
                bus.net.lose_at_random(loss);
            }
            if lives.len() < 12 {
                lives.push(bus.start_publisher("feed"));
                bus.publish(lives[lives.len() - 1], "a", 5);
                restart_at += 25 * dice.random_range(4..=12);
            }
        }
        if tick % poll_ms == 0 { poll_every(&mut bus, desk, ms(25), 1) } else { bus.run(ms(25)) }
    }
    lives.iter().any(|&feed| bus.account(desk, feed, "a") != [Got(feed, 1..=5)])
}

#[test]
fn no_lingering_life_is_lost_on_a_lossy_path_at_any_rate_of_polls_with_or_without_peers() {
    for (poll_ms, loss) in [(25, 0.02), (250, 0.02), (500, 0.02), (1000, 0.02)] {
        for (seed, has_peers) in [(0, false), (1, false), (2, true), (103, false), (107, false), (115, false)] {
            assert!(!loses_a_lingering_life(seed, poll_ms, has_peers, loss), "{seed} {poll_ms} {has_peers}");
        }
    }
}

#[test]
fn a_new_desk_with_many_peers_that_rewinds_gets_the_earlier_life_first_though_that_has_a_later_port() {
    let mut bus = Bus::new();
    bus.net.lose(|it| it.is_multicast);
    bus.net.port = Some(110);
    let old = bus.start_publisher("feed");
    bus.publish(old, "a", 5);
    bus.run(ms(100));
    bus.close(old);
    bus.run(ms(100));
    let new = bus.start_publisher("feed");
    bus.publish(new, "a", 5);
    bus.run(ms(1000));
    let down = (0..72 * 16).map(|door| SocketAddrV4::new([198, 51, 100, (door / 16) as u8].into(), 90 + door % 16));
    let desk = bus.start_subscriber("b");
    bus.subscribe(desk, "a", ms(8000));
    bus.subscriber(desk).0.set_peers(&Vec::from_iter(down.chain([old.address(), new.address()])));
    bus.run(ms(2000));
    [old, new].into_iter().for_each(|feed| bus.assert_got_all(desk, feed, "a"));
}

#[test]
fn a_desk_with_another_host_in_its_peers_finds_a_successor_after_its_multicast_fails() {
    for (far_has_multicast, pause) in [(true, 200), (false, 200), (true, 30_000), (false, 30_000)] {
        let (mut bus, feed, desk) = busy_pair(true);
        bus.net.host = 3;
        let far = bus.start_publisher("far");
        bus.net.host = 1;
        bus.net.lose(move |it| it.is_multicast && [it.from, it.to].contains(&far) && !far_has_multicast);
        bus.subscriber(desk).0.set_publisher_ports(0..=15);
        bus.subscriber(desk).0.set_peers(&[far.address()]);
        bus.run(ms(1000));
        assert!(!bus.screen(desk).is_behind(">"));
        bus.net.lose(move |it| it.is_multicast && it.to == desk);
        bus.run(ms(1000));
        assert!(bus.screen(desk).is_behind(">"), "a new publisher could go unheard");
        bus.close(feed);
        bus.run(ms(pause));
        assert_finds_a_successor(bus, desk);
    }
}

#[test]
fn a_desk_that_is_paused_for_half_a_window_keeps_its_copies_from_a_later_one() {
    let mut bus = Bus::new();
    bus.settings.unicast_budget = 900_000;
    bus.net.lose(|it| it.is_multicast);
    let feed = bus.start_publisher("feed");
    let first = start_peer(&mut bus, &[feed]);
    bus.keep_publishing(feed, "a", 900, ms(2));
    bus.run(ms(3000));
    let later = start_peer(&mut bus, &[feed]);
    bus.run(ms(2000));
    assert!(notices(&bus, later).contains(&OverBudget(feed)));
    bus.pause(first);
    bus.run(ms(5000));
    bus.resume(first);
    bus.run(ms(20_000));
    assert!(!notices(&bus, first).contains(&OverBudget(feed)));
    finish(&mut bus, feed, &[first]);
}

#[test]
fn the_desks_of_one_host_keep_their_copies_when_they_take_most_of_the_budget() {
    let mut bus = Bus::new();
    bus.settings.unicast_budget = 4 << 20;
    bus.net.lose(|it| it.is_multicast);
    let feed = bus.start_publisher("feed");
    bus.declare(feed, "a", &["a"]);
    bus.net.host = 2;
    let desks = Vec::from_iter((0..6).map(|_| start_peer(&mut bus, &[feed])));
    bus.run(ms(2000));
    bus.keep_publishing(feed, "a", 950, ms(2));
    bus.run(ms(4000));
    assert!(desks.iter().all(|&desk| !notices(&bus, desk).contains(&OverBudget(feed))));
}

#[test]
fn many_desks_of_one_host_leave_room_in_the_budget_for_another_host() {
    let mut bus = Bus::new();
    bus.settings.unicast_budget = 4 << 20;
    bus.net.lose(|it| it.is_multicast);
    let feed = bus.start_publisher("feed");
    bus.keep_publishing(feed, "a", 900, ms(2));
    bus.net.host = 2;
    (0..10).for_each(|_| _ = start_peer(&mut bus, &[feed]));
    bus.run(ms(2000));
    bus.net.host = 3;
    let other = start_peer(&mut bus, &[feed]);
    bus.run(ms(2000));
    assert!(!notices(&bus, other).contains(&OverBudget(feed)), "one host has spent the whole budget");
}

#[test]
fn a_desk_that_never_had_multicast_blames_no_switch_when_its_copies_of_lanes_stay_away() {
    let mut bus = Bus::new();
    bus.net.lose(|it| it.is_multicast || matches!(it.body(), Body::Data(_) | Body::Probe(_) | Body::Parity(_)));
    let feed = bus.start_publisher("feed");
    let desk = start_peer(&mut bus, &[feed]);
    bus.keep_publishing(feed, "a", 100, ms(5));
    bus.run(ms(5000));
    let counters = bus.subscriber(desk).0.counters();
    assert_eq!((counters.silent_lanes, counters.times_forgotten), (0, 0));
    finish(&mut bus, feed, &[desk]);
}

#[test]
fn a_publisher_that_the_network_shuts_out_makes_a_desk_behind_in_time() {
    let (mut bus, _, desk) = Bus::pair();
    bus.net.host = 2;
    let hidden = bus.start_publisher("hidden");
    bus.net.lose(move |it| it.from == hidden && it.to == desk);
    bus.publish(hidden, "a", 1);
    let millis = (0..3000).position(|_| {
        bus.run(ms(1));
        bus.screen(desk).is_behind(">")
    });
    assert!(millis.unwrap() <= 275, "the screen passed for current for {millis:?} ms");
}

#[test]
fn a_shut_out_publisher_makes_a_desk_behind_in_time_among_many_and_though_nobody_hears_its_multicast() {
    for (seed, others, is_heard) in (0..8).flat_map(|it| [(it, 1, false), (it, 12, true), (it, 12, false)]) {
        let mut bus = Bus::seeded(seed);
        let desk = bus.start_subscriber("a");
        (0..others).for_each(|n| _ = bus.start_publisher(&format!("feed{n}")));
        bus.run(ms(2000 + 7 * seed));
        bus.net.host = 2;
        let hidden = bus.start_publisher("hidden");
        bus.net.lose(move |it| it.from == hidden && (it.to == desk || (it.is_multicast && !is_heard)));
        bus.publish(hidden, "a", 1);
        bus.run(ms(275));
        assert!(bus.screen(desk).is_behind(">"), "seed {seed}, {others} others, {is_heard}");
    }
}

#[test]
fn a_desk_whose_peers_give_one_of_the_usual_ports_finds_a_restart_on_another() {
    assert_a_restart_on_another_port_is_found(100..=115, &[true, false]);
}

#[test]
fn a_desk_whose_peers_give_an_unusual_port_finds_a_closed_publishers_successor_on_another() {
    assert_a_restart_on_another_port_is_found(200..=215, &[true]);
}

fn assert_a_restart_on_another_port_is_found(usual_ports: std::ops::RangeInclusive<u16>, ends: &[bool]) {
    for &is_closed in ends {
        let mut bus = Bus::new();
        bus.net.port = Some(101);
        let old = bus.start_publisher("feed");
        let desk = start_peer(&mut bus, &[old]);
        bus.subscriber(desk).0.set_publisher_ports(usual_ports.clone());
        bus.net.lose(move |it| it.is_multicast && it.to == desk);
        bus.publish(old, "a", 5);
        bus.run(ms(2000));
        if is_closed {
            bus.close(old)
        } else {
            bus.crash(old)
        }
        bus.net.port = Some(if is_closed { 107 } else { 100 });
        let new = bus.start_publisher("feed");
        bus.publish(new, "a", 5);
        bus.run(ms(5000));
        assert!(bus.story(desk).contains(&Got(new, 1..=5)), "{:?}", bus.story(desk));
        assert!(!bus.screen(desk).is_behind(">"));
    }
}

#[test]
fn new_desks_without_multicast_that_lose_a_tenth_of_their_packets_by_chance_keep_up() {
    for seed in 0..12 {
        let mut bus = Bus::seeded(seed);
        let feed = bus.start_publisher("feed");
        let desks = [(); 4].map(|()| start_peer(&mut bus, &[feed]));
        bus.keep_publishing(feed, "a", 240, ms(1));
        bus.net.lose(|it| it.is_multicast);
        bus.net.lose_at_random(0.1);
        bus.run(ms(3000));
        let newest = *bus.published(feed, "a").end();
        let lags = desks.map(|desk| newest - bus.subscriber(desk).0.counters().messages_delivered);
        assert!(lags.iter().all(|&lag| lag <= 250), "they are {lags:?} messages behind, with seed {seed}");
    }
}

/// The first host has all the budget until then.
#[test]
fn one_host_leaves_room_for_anothers_desk_that_needs_a_twentieth_of_the_budget() {
    let mut bus = Bus::new();
    bus.settings.unicast_budget = 4 << 20;
    bus.net.lose(|it| it.is_multicast);
    let feed = bus.start_publisher("feed");
    bus.keep_publishing(feed, "a", 300, ms(2));
    bus.net.host = 2;
    let first = Vec::from_iter((0..30).map(|_| start_peer(&mut bus, &[feed])));
    bus.run(ms(4000));
    let left_out = |bus: &Bus| first.iter().filter(|&&it| notices(bus, it).contains(&OverBudget(feed))).count();
    let before = left_out(&bus);
    bus.net.host = 3;
    let other = start_peer(&mut bus, &[feed]);
    bus.run(ms(2000));
    assert!(!notices(&bus, other).contains(&OverBudget(feed)), "one host has left too little");
    assert!(before > 0 && left_out(&bus) == before);
}
