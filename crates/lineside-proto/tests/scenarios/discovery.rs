//! Finding the publishers of one's own bus with no server, and ignoring everything else.

use std::time::Duration;

use lineside_proto::wire::{Body, Packet};
use lineside_proto::{Loss, MAX_TOPICS, Purpose};
use lineside_seeds::KnownBug;

use crate::harness::Told::*;
use crate::harness::{Bus, Fate, NOW, Node, count_expired, ms};

/// Heartbeats wait behind a slow application's other feeds, and answers have a socket of their own.
#[test]
fn a_desk_that_is_behind_its_socket_settles_what_old_heartbeats_tell_of() {
    for behind_by in [ms(5000), ms(12_000)] {
        let mut bus = Bus::new();
        let desk = bus.start_subscriber("a");
        bus.expect_late_notices(desk);
        bus.net.filter(move |it, _| match it.body() {
            _ if !it.is_multicast => Fate::Arrives,
            Body::Heartbeat(_) => Fate::Late(behind_by),
            // The desk was on no lane then.
            _ => Fate::Lost,
        });
        let feed = bus.start_publisher("feed");
        bus.run(ms(100));
        bus.declare(feed, "a", &["a"]);
        bus.publish(feed, "a", 1);
        bus.run(behind_by + ms(1000));
        let told = if behind_by < bus.settings.window {
            vec![Got(feed, 1..=1)]
        } else {
            vec![Expired(feed, 1..=1), OverdueFrom(feed, 2)]
        };
        assert_eq!(bus.account(desk, feed, "a"), told);
    }
}

#[test]
fn a_publisher_that_starts_later_is_heard_from_its_first_message() {
    let mut bus = Bus::new();
    let desk = bus.start_subscriber("a");
    bus.run(ms(60_000));
    let feed = bus.start_publisher("feed");
    bus.publish(feed, "a", 3);
    bus.run(ms(250));
    assert_eq!(bus.story(desk), [NewEpoch(feed), Got(feed, 1..=3)]);
}

#[test]
fn a_subscriber_that_starts_later_is_live_within_250_ms_even_with_loss() {
    for seed in 0..50 {
        let mut bus = Bus::seeded(seed);
        let feed = bus.start_publisher("feed");
        bus.publish(feed, "a", 3);
        bus.run(ms(60_000 + seed));
        bus.net.lose_at_random(0.01);
        let desk = bus.start_subscriber("a");
        bus.publish(feed, "a", 1);
        bus.run(ms(250));
        assert_eq!(bus.story(desk), [NewEpoch(feed), Got(feed, 4..=4)], "seed {seed}");
    }
}

#[test]
fn a_publisher_that_pauses_before_its_first_answer_causes_behind_and_no_loss_notice() {
    for (pause_ms, is_keyed) in [500, 1000, 1800].into_iter().flat_map(|it| [(it, false), (it, true)]) {
        let mut bus = Bus::new();
        bus.settings.is_keyed = is_keyed;
        let desk = bus.start_subscriber("a");
        bus.run(ms(100));
        bus.net.lose(move |it| it.from == desk);
        let feed = bus.start_publisher("feed");
        bus.publish(feed, "a", 3);
        bus.run(ms(20));
        bus.pause(feed);
        bus.net.heal();
        bus.run(ms(pause_ms));
        assert!(bus.screen(desk).is_behind(">"), "after {pause_ms} ms");
        bus.resume(feed);
        bus.run(ms(250));
        assert_eq!(bus.story(desk), [NewEpoch(feed), Got(feed, 1..=3)], "after {pause_ms} ms");
        assert!(!bus.screen(desk).is_behind(">"));
    }
}

#[test]
fn a_publisher_that_crashes_before_its_first_answer_is_not_waited_for_beside_its_successor() {
    let mut bus = Bus::new();
    let desk = bus.start_subscriber("a");
    bus.run(ms(100));
    bus.net.lose(move |it| it.from == desk);
    let first = bus.start_publisher("feed");
    bus.run(ms(20));
    bus.crash(first);
    bus.net.heal();
    bus.start_publisher("feed");
    bus.run(ms(600));
    assert!(bus.story_of(desk, first).len() == 1 && !bus.screen(desk).is_behind(">"), "{:?}", bus.story(desk));
}

/// A desk joins a running publisher that is starved, and has a socket full of requests. It is owed messages 4 to 203.
fn joining_one_that_answers_after(delay: Duration) -> (Bus, Node, Node) {
    let mut bus = Bus::new();
    let feed = bus.start_publisher("feed");
    bus.publish(feed, "a", 3);
    bus.run(ms(20_000));
    bus.net.filter(move |datagram, _| if datagram.to == feed { Fate::Late(delay) } else { Fate::Arrives });
    let desk = bus.start_subscriber("a");
    bus.keep_publishing(feed, "a", 100, ms(100));
    bus.run(ms(20_000));
    bus.stop_publishing();
    bus.run(ms(250));
    (bus, feed, desk)
}

#[test]
fn a_publisher_that_takes_seconds_to_answer_is_followed_all_the_same() {
    let (bus, feed, desk) = joining_one_that_answers_after(ms(1_100));
    assert_eq!(bus.account(desk, feed, "a"), [Got(feed, 4..=203)]);
    let (bus, feed, desk) = joining_one_that_answers_after(ms(4_000));
    let account = bus.account(desk, feed, "a");
    let told = account.iter().flat_map(|told| match told {
        Got(_, numbers) | Expired(_, numbers) => numbers.clone(),
        other => panic!("{other:?}"),
    });
    assert!(told.eq(4..=203) && matches!(account.last(), Some(Got(..))), "{account:?}");
}

#[test]
fn a_publisher_that_takes_four_seconds_to_answer_costs_a_new_desk_no_messages() {
    let (bus, feed, desk) = joining_one_that_answers_after(ms(4_000));
    assert_eq!(bus.account(desk, feed, "a"), [Got(feed, 4..=203)], "its first messages expired");
}

#[test]
fn a_busy_publisher_that_takes_four_seconds_to_answer_costs_a_new_desk_no_messages() {
    let mut bus = Bus::new();
    let feed = bus.start_publisher("feed");
    bus.declare(feed, "a", &["a"]);
    bus.run(ms(2000));
    bus.net.filter(move |datagram, _| if datagram.to == feed { Fate::Late(ms(4000)) } else { Fate::Arrives });
    let desk = bus.start_subscriber("a");
    bus.keep_publishing(feed, "a", 500, ms(1));
    bus.run(ms(15_000));
    bus.stop_publishing();
    bus.run(ms(250));
    bus.assert_got_all_overdue(desk, feed, "a");
}

/// The first fetch that has a token arrives after 12 s, when the messages of the first 2 s have left the window.
#[test]
fn a_publisher_that_takes_six_seconds_to_answer_costs_only_what_expires_in_two_round_trips() {
    let (bus, feed, desk) = joining_one_that_answers_after(ms(6_000));
    let account = bus.account_beside_overdue(desk, feed, "a");
    let is_cut_at = |last| account == [Expired(feed, 4..=last), Got(feed, last + 1..=203)];
    assert!((23..=33).any(is_cut_at), "{account:?}");
}

/// They were still in the window when the desk's first request arrived.
#[test]
fn a_publisher_that_takes_six_seconds_to_answer_costs_a_new_desk_nothing() {
    let bug = KnownBug::new("A new desk loses the first messages of a publisher that takes 6 s to answer");
    bug.breaks("its first messages expired", 1).loses_at_most(40).in_script(|| {
        let (bus, feed, desk) = joining_one_that_answers_after(ms(6_000));
        let account = bus.account_beside_overdue(desk, feed, "a");
        count_expired(&account);
        assert_eq!(account, [Got(feed, 4..=203)], "its first messages expired");
    });
}

/// They all go when the address is resolved, and the next hello or lookup is lost.
#[test]
fn hellos_that_waited_in_the_kernel_do_not_make_live_messages_old() {
    let mut bus = Bus::new();
    let feed = bus.start_publisher("feed");
    bus.keep_publishing(feed, "a", 100, ms(10));
    bus.run(ms(1000));
    let desk = bus.start_subscriber("a");
    let queued = bus.net.record(move |it| it.from == desk);
    bus.net.lose(move |it| it.from == desk);
    bus.run(ms(1500));
    let (publisher, now) = bus.publisher(feed);
    queued.take().iter().for_each(|it| publisher.handle_datagram(now, desk.address(), &it.bytes));
    bus.run(ms(60));
    bus.net.heal();
    bus.run(ms(440));
    let (subscriber, now) = bus.subscriber(desk);
    let lag = subscriber.freshness(now, "a").unwrap().lag;
    assert!(lag < ms(60), "half a second later it lags by {lag:?}");
}

#[test]
fn discovery_does_not_fade_in_an_outage_of_an_hour() {
    let (mut bus, known, desk) = Bus::pair();
    bus.net.cut(desk);
    let unknown = bus.start_publisher("unknown");
    bus.run(ms(3_600_000));
    bus.net.heal();
    bus.publish(known, "a", 1);
    bus.publish(unknown, "a", 1);
    bus.run(ms(250));
    assert_eq!(bus.account(desk, known, "a"), [GoneFrom(known, 1), Got(known, 1..=1)]);
    bus.assert_got_all(desk, unknown, "a");
}

#[test]
fn a_subscriber_that_could_not_be_heard_at_first_is_owed_everything_since_it_subscribed() {
    let mut bus = Bus::new();
    let (feed, desk) = (bus.start_publisher("feed"), bus.start_subscriber("a"));
    bus.net.lose(move |datagram| datagram.from == desk);
    bus.keep_publishing(feed, "a", 100, ms(10));
    bus.run(ms(5000));
    bus.stop_publishing();
    bus.net.heal();
    bus.run(ms(250));
    assert_eq!(bus.story(desk), [NewEpoch(feed), Got(feed, 1..=500)]);
}

#[test]
fn nothing_is_told_of_a_publisher_with_no_wanted_topic() {
    let mut bus = Bus::new();
    let (feed, desk) = (bus.start_publisher("feed"), bus.start_subscriber("b"));
    bus.publish(feed, "a", 1);
    bus.run(ms(500));
    assert_eq!(bus.net.groups_of(desk).len(), 1);
    bus.crash(feed);
    bus.run(ms(1000));
    assert_eq!(bus.story(desk), []);
}

#[test]
fn buses_that_share_groups_do_not_mix() {
    let (mut bus, feed, desk) = Bus::pair();
    bus.settings.bus = "training".to_owned();
    let (other_feed, other_desk) = (bus.start_publisher("feed"), bus.start_subscriber(">"));
    bus.publish(feed, "a", 2);
    bus.publish(other_feed, "a", 3);
    bus.run(ms(1000));
    assert_eq!(bus.story(desk), [NewEpoch(feed), Got(feed, 1..=2)]);
    assert_eq!(bus.story(other_desk), [NewEpoch(other_feed), Got(other_feed, 1..=3)]);
    assert!(!bus.publisher(feed).0.has_twin());
    assert!(bus.subscriber(desk).0.counters().dropped_foreign > 0);
}

#[test]
fn two_thousand_topics_are_live_within_250_ms_and_within_the_budget_of_groups() {
    let mut bus = Bus::new();
    bus.settings.groups = 64;
    let feed = bus.start_publisher("feed");
    let topics: Vec<_> = (0..2000).map(|n| format!("position.region{}.{n:04}", n % 12)).collect();
    topics.iter().for_each(|topic| bus.declare(feed, topic, &[topic]));
    bus.run(ms(1000));
    bus.net.lose_at_random(0.01);
    let desk = bus.start_subscriber("position.>");
    for _ in 0..2 {
        topics.iter().for_each(|topic| bus.publish(feed, topic, 1));
        bus.run(ms(250));
        topics.iter().for_each(|topic| bus.assert_got_all(desk, feed, topic));
        assert!(bus.net.groups_of(desk).len() <= 64);
    }
}

#[test]
fn damaged_datagrams_are_counted_by_reason() {
    let (mut bus, feed, desk) = Bus::pair();
    let tape = bus.net.record(|datagram| datagram.purpose == Purpose::Data);
    bus.publish(feed, "a", 1);
    bus.run(ms(10));
    let packet = tape.borrow()[0].bytes.to_vec();
    let altered = |at: usize| [&packet[..at], &[!packet[at]], &packet[at + 1..]].concat();
    let (subscriber, now) = bus.subscriber(desk);
    let before = subscriber.counters().dropped_unknown_epoch;
    for bytes in [&[][..], &altered(0), &altered(1), &altered(5), &packet[..60]] {
        subscriber.handle_datagram(now, feed.address(), bytes);
    }
    let it = subscriber.counters();
    let counts = [it.dropped_foreign, it.dropped_version, it.dropped_unknown_epoch - before, it.dropped_malformed];
    assert_eq!((counts, subscriber.events(now).len()), ([2, 1, 1, 1], 0));
}

#[test]
fn an_epoch_that_ends_with_topics_whose_names_never_arrived_says_so() {
    let (mut bus, feed, desk) = Bus::closing_briefly().with_pair();
    bus.net.lose(|it| matches!(Packet::parse(&it.bytes), Ok(Packet { body: Body::Catalog(_), .. })));
    bus.publish(feed, "late", 1);
    bus.close(feed);
    bus.run(ms(2000));
    assert_eq!(bus.account(desk, feed, Loss::UNNAMED), [GoneFrom(feed, 1)]);
    assert_eq!(bus.story(desk).last(), Some(&Closed(feed)));
}

/// The publisher used to wait for the subscriber to learn the stream's other names, for which it had no room.
#[test]
fn a_stream_starts_though_some_of_its_names_do_not_fit_the_table() {
    let mut bus = Bus::new();
    let desk = bus.start_subscriber("nothing");
    let names: Vec<_> = (0..MAX_TOPICS).map(|number| format!("t{number}")).collect();
    let names: Vec<_> = names.iter().map(String::as_str).collect();
    for number in 0..4 {
        let other = bus.start_publisher(&format!("other{number}"));
        bus.declare(other, "all", &names[usize::from(number == 0)..]);
        bus.run(ms(1000));
    }
    let feed = bus.start_publisher("feed");
    bus.declare(feed, "pair", &["wanted", "spare"]);
    bus.run(ms(250));
    bus.subscribe(desk, "wanted", NOW);
    bus.publish(feed, "wanted", 2);
    bus.run(ms(250));
    assert!(bus.subscriber(desk).0.counters().dropped_table_full > 0);
    bus.assert_got_all(desk, feed, "pair");
}

#[test]
fn a_new_subscriber_needs_only_one_heartbeat_to_join_the_lanes() {
    let (mut bus, _, _) = Bus::pair();
    let (desk, mut heartbeats) = (bus.start_subscriber("a"), 0);
    bus.net.lose(move |it| {
        let is_heartbeat = matches!(Packet::parse(&it.bytes), Ok(Packet { body: Body::Heartbeat(_), .. }));
        heartbeats += u32::from(is_heartbeat && it.to == desk);
        is_heartbeat && heartbeats > 1
    });
    bus.run(ms(100));
    assert_eq!(bus.net.groups_of(desk).len(), 2);
}

/// The application polls until nothing is left, and is then busy for a frame.
fn run_in_frames(bus: &mut Bus, desk: Node, frame: Duration, time: Duration) {
    for _ in 0..time.as_micros() / frame.as_micros() {
        bus.resume(desk);
        bus.run(Duration::ZERO);
        bus.pause(desk);
        bus.run(frame);
    }
}

/// A desk that has outlived so many lives of "feed", each of which was killed, and the life that it follows now.
fn after_crashes(crashes: usize) -> (Bus, Node, Node) {
    let (mut bus, mut feed, desk) = Bus::pair();
    for _ in 0..crashes {
        bus.crash(feed);
        feed = bus.start_publisher("feed");
        bus.publish(feed, "a", 1);
        bus.run(ms(200));
    }
    bus.assert_got_all(desk, feed, "a");
    (bus, feed, desk)
}

#[test]
fn a_distant_desk_that_has_seen_nine_hundred_crashes_still_finds_a_new_epoch() {
    for crashes in [800, 900] {
        let (mut bus, old, desk) = after_crashes(crashes);
        bus.net.filter(|_, _| Fate::Late(ms(30)));
        bus.crash(old);
        let new = bus.start_publisher("feed");
        bus.publish(new, "a", 2);
        bus.run(ms(60_000));
        assert_eq!(bus.story_of(desk, new), [NewEpoch(new), Got(new, 1..=2)], "after {crashes} crashes");
    }
}

#[test]
fn a_desk_that_polls_once_a_frame_and_has_seen_nine_hundred_crashes_still_finds_a_new_epoch() {
    for crashes in [800, 900] {
        let (mut bus, old, desk) = after_crashes(crashes);
        bus.net.cut(desk);
        bus.crash(old);
        let new = bus.start_publisher("feed");
        bus.publish(new, "a", 2);
        bus.run(ms(100));
        bus.net.heal();
        run_in_frames(&mut bus, desk, ms(33), ms(60_000));
        assert_eq!(bus.story_of(desk, new), [NewEpoch(new), Got(new, 1..=2)], "after {crashes} crashes");
    }
}

#[test]
fn a_desk_that_polls_less_than_once_a_second_finds_a_new_epoch() {
    for frame in [900, 1100] {
        let (mut bus, old, desk) = Bus::pair();
        bus.crash(old);
        let new = bus.start_publisher("feed");
        bus.publish(new, "a", 2);
        bus.pause(desk);
        bus.run(ms(10));
        run_in_frames(&mut bus, desk, ms(frame), ms(60_000));
        assert_eq!(bus.story_of(desk, new), [NewEpoch(new), Got(new, 1..=2)], "with a poll each {frame} ms");
    }
}

#[test]
fn a_topic_declared_during_a_cut_is_named_when_its_publisher_restarts() {
    let (mut bus, old, _) = Bus::pair();
    let desk = bus.start_subscriber("alarm.>");
    bus.run(ms(250));
    bus.net.cut(desk);
    bus.publish(old, "alarm.fire", 1);
    bus.run(ms(100));
    bus.crash(old);
    bus.net.heal();
    bus.start_publisher("feed");
    bus.run(ms(20_000));
    assert_ne!(bus.story_of(desk, old), [], "and the screen was told {:?}", bus.screen(desk).signs);
}

#[test]
fn a_topic_that_a_heartbeat_counted_is_named_though_no_other_was_wanted() {
    let (mut bus, old, _) = Bus::pair();
    let desk = bus.start_subscriber("alarm.>");
    bus.run(ms(250));
    bus.net.lose(|it| matches!(it.body(), Body::Catalog(_)));
    bus.publish(old, "alarm.fire", 1);
    bus.run(ms(50));
    bus.crash(old);
    bus.start_publisher("feed");
    bus.run(ms(20_000));
    assert_eq!(bus.account(desk, old, ">"), [GoneFrom(old, 1)], "{:?}", bus.screen(desk).signs);
}

#[test]
fn a_topic_declared_during_a_cut_is_not_passed_over_when_its_publisher_restarts() {
    let (mut bus, old, desk) = Bus::pair();
    bus.subscribe(desk, "b", NOW);
    bus.publish(old, "a", 3);
    bus.run(ms(500));
    bus.net.cut(desk);
    bus.run(ms(100));
    bus.publish(old, "b", 5);
    bus.run(ms(1000));
    bus.crash(old);
    bus.start_publisher("feed");
    bus.run(ms(500));
    bus.net.heal();
    bus.run(ms(2000));
    let told = [bus.account(desk, old, "b"), bus.account(desk, old, Loss::UNNAMED)].concat();
    assert!(!told.is_empty(), "nothing covers the five messages of b: {:?}", bus.story(desk));
}

/// None of them has a successor, or has been silent for a window.
#[test]
fn a_desk_that_polls_once_a_frame_finds_a_publisher_just_after_a_thousand_others_crashed() {
    let (mut bus, feed, desk) = Bus::pair();
    bus.net.cut(feed);
    bus.publish(feed, "a", 2);
    for life in 0..1000 {
        let job = bus.start_publisher(&format!("job{life}"));
        bus.publish(job, "x", 1);
        bus.run(ms(7));
        bus.crash(job);
    }
    bus.net.heal();
    run_in_frames(&mut bus, desk, ms(60), ms(1500));
    assert_eq!(bus.account(desk, feed, "a"), [GoneFrom(feed, 1), Got(feed, 1..=2)]);
}
