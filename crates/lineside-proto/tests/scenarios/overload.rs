//! Processes that are short of cores. That may cost time, but it must neither end a living epoch nor feed itself.

use std::cell::Cell;
use std::collections::HashSet;
use std::rc::Rc;
use std::time::Duration;

use lineside_proto::wire::Body;

use crate::harness::Told::*;
use crate::harness::{Bus, Datagram, Fate, NOW, Node, ms, unnamed};

fn is_hello(datagram: &Datagram) -> bool {
    matches!(datagram.body(), Body::Hello(_))
}

fn hold_up(bus: &mut Bus, node: Node, millis: u64) {
    bus.pause(node);
    bus.run(ms(millis));
    bus.resume(node);
}

/// Its one answer was so late that every heartbeat seems old by it.
#[test]
fn a_witness_counts_no_end_of_a_life_that_it_hears_and_that_is_too_busy_to_answer() {
    let mut bus = Bus::new();
    let mut hellos = 0..2;
    bus.net.filter(move |it, _| match is_hello(it) {
        true => hellos.next().map_or(Fate::Lost, |_| Fate::Late(ms(800))),
        false => Fate::Arrives,
    });
    let ends = bus.net.record(|it| matches!(it.body(), Body::Heartbeat(beat) if beat.last_end.is_some()));
    bus.start_publisher("one");
    bus.start_publisher("other");
    bus.run(ms(4000));
    assert_eq!(ends.borrow().len(), 0);
}

#[test]
fn publishers_that_take_turns_on_a_core_do_not_ask_each_other_whether_they_live() {
    let mut bus = Bus::new();
    let feeds = Vec::from_iter((0..10).map(|number| bus.start_publisher(&format!("feed{number}"))));
    bus.run(ms(3000));
    feeds.iter().for_each(|&feed| bus.pause(feed));
    let hellos = bus.net.record(is_hello);
    for &feed in feeds.iter().cycle().take(100) {
        bus.resume(feed);
        bus.run(ms(1));
        bus.pause(feed);
        bus.run(ms(29));
    }
    assert_eq!(hellos.borrow().len(), 0);
}

#[test]
fn a_publisher_that_is_slow_to_answer_and_then_held_up_gets_no_open_notice() {
    for (has_witness, pause) in [(false, 600), (true, 1200)] {
        let mut bus = Bus::new();
        let desk = bus.start_subscriber(">");
        has_witness.then(|| bus.start_publisher("witness"));
        let feed = bus.start_publisher("feed");
        bus.net.lose(move |it| (it.from, it.to) == (desk, feed));
        bus.publish(feed, "a", 3);
        bus.run(ms(1000));
        hold_up(&mut bus, feed, pause);
        bus.run(ms(1000));
        bus.net.heal();
        bus.run(ms(1000));
        assert!(!bus.story(desk).contains(&unnamed(feed)), "{pause}: {:?}", bus.story(desk));
        bus.assert_got_all(desk, feed, "a");
    }
}

#[test]
fn a_publisher_that_has_yet_to_answer_and_outlives_its_witness_is_called_gone_only_when_it_dies() {
    let mut bus = Bus::new();
    let (desk, witness, feed) =
        (bus.start_subscriber(">"), bus.start_publisher("witness"), bus.start_publisher("feed"));
    bus.net.lose(move |it| (it.from, it.to) == (desk, feed));
    bus.publish(feed, "a", 3);
    bus.run(ms(1000));
    bus.crash(witness);
    bus.run(ms(12_000));
    assert_eq!(bus.story_of(desk, feed), [OverdueFrom(feed, 1)]);
    bus.crash(feed);
    bus.run(bus.settings.window + ms(200));
    assert_eq!(bus.story_of(desk, feed), [OverdueFrom(feed, 1), unnamed(feed)]);
}

/// Whatever it reads has waited for seconds, as a recording would seem to have.
#[test]
fn a_desk_that_is_far_behind_its_socket_believes_the_heartbeats_that_end_a_silence() {
    let (mut bus, feed, desk) = Bus::pair();
    bus.enlarge_socket(desk);
    hold_up(&mut bus, feed, 600);
    bus.publish(feed, "a", 3);
    hold_up(&mut bus, desk, 200);
    bus.crash(feed);
    hold_up(&mut bus, desk, 3000);
    bus.run(ms(100));
    bus.assert_got_all(desk, feed, "a");
}

#[test]
fn a_start_that_is_asked_for_after_the_window_names_little_from_before_the_subscription() {
    let mut bus = Bus::new();
    let feed = bus.start_publisher("feed");
    bus.keep_publishing(feed, "a", 100, ms(50));
    bus.run(ms(5010));
    let desk = bus.start_subscriber("b");
    bus.subscribe(desk, "a", NOW);
    bus.net.cut(desk);
    bus.run(ms(14_000));
    bus.net.heal();
    bus.run(ms(2000));
    let account = bus.account(desk, feed, "a");
    assert!(matches!(&account[0], Expired(_, lost) if (97..=101).contains(lost.start())), "{account:?}");
}

/// Each desk asks again many times a second, and a welcome that is a second old is of no use to it.
#[test]
fn a_publisher_that_is_asked_far_more_than_it_can_answer_sends_no_stale_answers() {
    let mut bus = Bus::new();
    let feed = bus.start_publisher("feed");
    bus.declare(feed, "a", &["a"]);
    bus.enlarge_socket(feed);
    bus.narrow_own_link(feed, 100);
    bus.run(ms(1000));
    let desks = Vec::from_iter((0..150).map(|_| bus.start_subscriber("a")));
    let welcomes = bus.net.record(|it| matches!(it.body(), Body::Welcome(_)));
    for _ in 0..150 {
        bus.run(ms(100));
        for datagram in welcomes.take() {
            assert!(matches!(datagram.body(), Body::Welcome(it) if bus.now() - it.uptime < ms(1000)));
        }
    }
    assert!(desks.iter().all(|&desk| bus.subscriber(desk).0.counters().publishers == 1));
}

#[test]
fn a_publisher_that_keeps_being_held_up_draws_no_knocks_until_its_multicast_really_stops() {
    let (mut bus, feed, desk) = Bus::pair();
    let knocks = bus.net.record(|it| matches!(it.body(), Body::Knock(_)));
    for stop in 0..10 {
        hold_up(&mut bus, feed, 350);
        bus.run(ms(2));
        assert!(knocks.take().is_empty() || stop < 2, "in stop {stop}");
    }
    bus.net.lose(|it| it.is_multicast);
    bus.run(ms(1000));
    assert!(bus.story(desk).contains(&Unicast(feed)));
}

#[test]
fn a_publisher_that_is_asked_more_than_it_can_answer_still_pays_every_desks_debt() {
    let mut bus = Bus::new();
    let feed = bus.start_publisher("feed");
    bus.declare(feed, "a", &["a"]);
    bus.enlarge_socket(feed);
    bus.narrow_own_link(feed, 200);
    bus.run(ms(1000));
    let desks = Vec::from_iter((0..150).map(|_| bus.start_subscriber("a")));
    bus.publish(feed, "a", 1);
    bus.run(ms(11_000));
    desks.iter().for_each(|&desk| bus.assert_got_all(desk, feed, "a"));
}

/// The publishers run for a moment in each so many milliseconds.
fn starve(bus: &mut Bus, feeds: &[Node], (stops, millis): (usize, u64)) {
    for _ in 0..stops {
        feeds.iter().for_each(|&feed| bus.pause(feed));
        bus.run(ms(millis));
        feeds.iter().for_each(|&feed| bus.resume(feed));
        bus.run(Duration::from_micros(1));
    }
}

/// Their hellos to each other went first, and so none of those was ever answered either.
#[test]
fn publishers_that_can_send_little_and_start_together_still_answer_a_desk() {
    let mut bus = Bus::new();
    let feeds = Vec::from_iter((0..40).map(|number| bus.start_publisher(&format!("feed{number}"))));
    for &feed in &feeds {
        bus.enlarge_socket(feed);
        bus.narrow_own_link(feed, 300);
    }
    starve(&mut bus, &feeds, (10, 100));
    let desk = bus.start_subscriber(">");
    starve(&mut bus, &feeds, (20, 100));
    assert_eq!(bus.subscriber(desk).0.counters().publishers, 40);
}

#[test]
fn a_starved_publisher_keeps_the_first_answers_that_it_has_had_no_time_to_send() {
    let mut bus = Bus::new();
    let feed = bus.start_publisher("feed");
    bus.run(ms(1000));
    bus.enlarge_socket(feed);
    bus.narrow_own_link(feed, 300);
    let desks = Vec::from_iter((0..50).map(|_| bus.start_subscriber("a")));
    let mut askers = HashSet::new();
    bus.net.lose(move |it| it.to == feed && !askers.insert(it.from));
    starve(&mut bus, &[feed], (12, 300));
    assert_eq!(desks.iter().map(|&desk| bus.subscriber(desk).0.counters().publishers).sum::<u64>(), 50);
}

/// The first hellos of a desk that awaited many publishers gave way to every other repeat, however long those went on.
#[test]
fn unanswered_requests_do_not_keep_a_desk_of_a_large_bus_from_meeting_new_publishers() {
    let mut bus = Bus::new();
    let start = |bus: &mut Bus, numbers: std::ops::Range<u32>| {
        Vec::from_iter(numbers.map(|number| bus.start_publisher(&format!("feed{number}"))))
    };
    let old = start(&mut bus, 0..12);
    let desks = Vec::from_iter((0..200).map(|_| bus.start_subscriber("a")));
    old.iter().for_each(|&feed| bus.publish(feed, "a", 1));
    bus.run(ms(2000));
    let (desk, deaf, mut greeted) = (desks[0], old.clone(), HashSet::new());
    bus.net.lose(move |it| match it.body() {
        Body::Data(_) => it.to == desk,
        _ => it.from == desk && (deaf.contains(&it.to) || greeted.insert(it.to)),
    });
    old.iter().for_each(|&feed| bus.publish(feed, "a", 1));
    bus.run(ms(2000));
    start(&mut bus, 12..24);
    bus.run(ms(3000));
    assert_eq!(bus.subscriber(desk).0.counters().publishers, 24);
}

#[test]
fn a_dropped_topic_brings_nothing_newer_though_every_request_waits_for_its_publisher_to_run() {
    let mut bus = Bus::new();
    let feed = bus.start_publisher("feed");
    bus.declare(feed, "a", &["a"]);
    bus.run(ms(1000));
    // Only what answers a heartbeat gets through, and that has the whole stop to wait.
    let is_late = Rc::new(Cell::new(false));
    let (desk, is_lost) = (bus.start_subscriber("b"), is_late.clone());
    bus.net.lose(move |it| it.from == desk && is_lost.get());
    let subscription = bus.subscribe(desk, "a", NOW);
    for _ in 0..8 {
        bus.pause(feed);
        for millis in [100, 600] {
            is_late.set(millis > 100);
            bus.run(ms(millis));
        }
        bus.resume(feed);
        bus.publish(feed, "a", 1);
        bus.run(Duration::from_micros(1));
    }
    bus.pause(feed);
    bus.run(ms(300));
    bus.unsubscribe(desk, subscription);
    let published = bus.published(feed, "a");
    bus.run(ms(10));
    bus.resume(feed);
    bus.publish(feed, "a", 1);
    bus.run(ms(3000));
    assert_eq!(bus.account(desk, feed, "a"), [Got(feed, published.clone()), DroppedAt(feed, published.end() + 1)]);
}

#[test]
fn a_heartbeats_wait_in_the_socket_does_not_make_a_notice_reach_before_the_subscription() {
    let mut bus = Bus::new();
    let feed = bus.start_publisher("feed");
    bus.keep_publishing(feed, "a", 100, ms(50));
    bus.run(ms(5010));
    let desk = bus.start_subscriber("b");
    bus.subscribe(desk, "a", NOW);
    bus.enlarge_socket(desk);
    // It reads each heartbeat half a second late, and answers are as slow to leave the publisher.
    let is_recent = Rc::new(Cell::new(false));
    let is_lost = is_recent.clone();
    bus.net.filter(move |it, _| match it.body() {
        Body::Welcome(_) | Body::Greeting(_) => Fate::Late(ms(500)),
        Body::Heartbeat(_) if is_lost.get() => Fate::Lost,
        Body::Data(_) | Body::Resend(_) | Body::Replay(_) => Fate::Lost,
        _ => Fate::Arrives,
    });
    for _ in 0..20 {
        bus.pause(desk);
        for millis in [100, 500] {
            is_recent.set(millis > 100);
            bus.run(ms(millis));
        }
        bus.resume(desk);
        bus.run(ms(10));
    }
    let account = bus.account(desk, feed, "a");
    assert!(matches!(&account[0], Expired(_, lost) if (100..=102).contains(lost.start())), "{account:?}");
}

/// A desk knows a publisher's clock only to within its quickest hello, so it cannot show that it was current.
#[test]
fn a_dropped_topic_brings_nothing_newer_though_every_request_takes_most_of_a_second() {
    let mut bus = Bus::new();
    let (feed, desk) = (bus.start_publisher("feed"), bus.start_subscriber("b"));
    bus.net.filter(move |it, _| if it.from == desk { Fate::Late(ms(800)) } else { Fate::Arrives });
    let subscription = bus.subscribe(desk, "a", NOW);
    bus.keep_publishing(feed, "a", 100, ms(50));
    bus.run(ms(5010));
    bus.unsubscribe(desk, subscription);
    let published = bus.published(feed, "a");
    bus.run(ms(3000));
    assert_eq!(bus.account(desk, feed, "a"), [Got(feed, published.clone()), DroppedAt(feed, published.end() + 1)]);
}

/// What waits unsent after 25 s of a megabyte a second. Two turns in three, the publisher's thread is held up for at
/// most so long, between stamping its packets and sending them.
fn unsent_after_repeated_stops(longest_stop_ms: u64) -> usize {
    use rand::{Rng, SeedableRng};
    let ((mut bus, feed, desk), mut dice) = (Bus::pair(), rand_chacha::ChaCha8Rng::seed_from_u64(1));
    bus.enlarge_socket(desk);
    let (ends_at, mut stop_ms) = (bus.now() + ms(25_000), 0);
    while bus.now() < ends_at {
        (0..=stop_ms).for_each(|_| _ = bus.try_publish(feed, "a", 1000).unwrap());
        stop_ms = if dice.random_ratio(1, 3) { 0 } else { dice.random_range(0..longest_stop_ms) };
        let held = bus.net.record(move |it| it.from == feed);
        bus.net.lose(move |it| it.from == feed);
        bus.run(ms(1));
        bus.net.heal();
        let sent_at = bus.now() + ms(stop_ms);
        held.take().into_iter().for_each(|it| bus.net.inject(sent_at, it));
        bus.pause(feed);
        bus.run(ms(stop_ms));
        bus.resume(feed);
    }
    bus.publisher(feed).0.unsent_bytes()
}

#[test]
fn repeated_stops_of_over_50_ms_do_not_leave_a_publisher_seconds_behind_its_feed() {
    let [short, long] = [40, 100].map(unsent_after_repeated_stops);
    assert!(short < 250_000, "even short stops leave {short} bytes");
    assert!(long < 1_000_000, "over a second behind, with {long} bytes");
}
