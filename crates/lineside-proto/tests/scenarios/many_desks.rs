//! What a large bus spends on each pair of a desk and a publisher, while it is calm and while it is late.

use std::time::Duration;

use lineside_proto::wire::Body;
use lineside_seeds::KnownBug;

use crate::harness::Told::*;
use crate::harness::{Bus, Datagram, Fate, Node, ms};

/// Each publisher has the topics `t.N.0` to `t.N.4`, and every desk wants them all.
fn settled_bus(publishers: usize, desks: usize) -> (Bus, Vec<Node>, Vec<Node>) {
    let mut bus = Bus::new();
    let desks = (0..desks).map(|_| bus.start_subscriber("t.>")).collect();
    let start = |number| {
        let feed = bus.start_publisher(&format!("feed{number}"));
        (0..5).map(|n| format!("t.{number}.{n}")).for_each(|topic| bus.declare(feed, &topic, &[&topic]));
        feed
    };
    let feeds = (0..publishers).map(start).collect();
    bus.run(ms(5000));
    (bus, feeds, desks)
}

fn is_request(datagram: &Datagram) -> bool {
    matches!(datagram.body(), Body::Hello(_) | Body::Knock(_) | Body::Lookup(_) | Body::Locate(_) | Body::Recall(_))
}

fn topics_behind(bus: &mut Bus, desk: Node) -> u64 {
    bus.subscriber(desk).0.counters().topics_behind
}

#[test]
fn a_publisher_hears_from_few_of_400_calm_desks_each_second_and_counts_them_all() {
    let (mut bus, feeds, desks) = settled_bus(1, 400);
    bus.run(ms(7000));
    let requests = bus.net.record(is_request);
    bus.run(ms(20_000));
    assert!(requests.borrow().len() < 20 * 55, "{}", requests.borrow().len());
    assert_eq!(bus.publisher(feeds[0]).0.counters().subscribers, 400);

    bus.crash(desks[0]);
    bus.run(ms(17_000));
    assert_eq!(bus.publisher(feeds[0]).0.counters().subscribers, 399);
}

#[test]
fn a_calm_desk_in_a_crowd_reports_trouble_within_two_seconds() {
    let (mut bus, feeds, desks) = settled_bus(2, 200);
    let (desk, feed) = (desks[0], feeds[0]);
    let reports = bus.net.record(|it| matches!(it.body(), Body::Hello(hello) if hello.report.behind_by.is_some()));
    bus.net.lose(move |it| (it.from, it.to) == (feed, desk));
    bus.run(ms(2000));
    assert!(reports.borrow().iter().any(|it| (it.from, it.to) == (desk, feeds[1])));
}

#[test]
fn desks_that_get_no_answers_keep_to_the_ration_of_the_bus() {
    let (mut bus, _, desks) = settled_bus(8, 300);
    bus.net.lose(|it| matches!(it.body(), Body::Located(_) | Body::Welcome(_)));
    desks.iter().for_each(|&desk| _ = bus.subscribe(desk, "t.*.1", ms(1000)));
    let newcomers = Vec::from_iter((0..8).map(|number| bus.start_publisher(&format!("late{number}"))));
    // They hear nobody, so they have nobody to quote, and every desk needs their welcomes.
    let deaf = newcomers.clone();
    bus.net.lose(move |it| it.is_multicast && deaf.contains(&it.to));
    bus.run(ms(2000));
    let requests = bus.net.record(move |it| is_request(it) && desks.contains(&it.from));
    bus.run(ms(1000));
    assert!(requests.borrow().len() < 10_500, "{}", requests.borrow().len());
    assert!(newcomers.iter().all(|&feed| requests.borrow().iter().filter(|it| it.to == feed).count() > 50));
}

#[test]
fn a_publisher_that_runs_in_short_bouts_is_not_taken_to_lack_multicast() {
    let (mut bus, feeds, desks) = settled_bus(1, 1);
    let pleas = bus.net.record(|it| matches!(it.body(), Body::Hello(hello) if hello.needs.lacks_multicast));
    bus.net.filter(|it, _| if it.is_multicast { Fate::Arrives } else { Fate::Late(ms(30)) });
    for _ in 0..10 {
        bus.pause(feeds[0]);
        bus.run(ms(350));
        bus.resume(feeds[0]);
        bus.run(ms(2));
    }
    assert!(pleas.borrow().is_empty());
    assert!(!bus.story(desks[0]).contains(&Unicast(feeds[0])));
}

#[test]
fn a_desk_of_many_idle_publishers_runs_its_timers_about_ten_times_a_second() {
    let (mut bus, _, desks) = settled_bus(40, 1);
    let mut deadlines = std::collections::BTreeSet::new();
    for _ in 0..2000 {
        bus.run(ms(1));
        deadlines.insert(bus.subscriber(desks[0]).0.next_deadline());
    }
    assert!(deadlines.len() < 2 * 20, "{}", deadlines.len());
}

#[test]
fn a_resting_desk_is_told_behind_within_250_ms_of_a_crash() {
    let (mut bus, feeds, desks) = settled_bus(12, 1);
    for &feed in &feeds {
        bus.pause(feed);
        bus.run(ms(250));
        assert!(topics_behind(&mut bus, desks[0]) >= 5);
        bus.resume(feed);
        bus.run(ms(2537));
        assert_eq!(topics_behind(&mut bus, desks[0]), 0);
    }
}

#[test]
fn a_resting_desk_fetches_a_lone_message_that_its_lane_lost() {
    let (mut bus, feeds, desks) = settled_bus(12, 1);
    bus.net.lose(|it| matches!(it.body(), Body::Data(_) | Body::Probe(_)));
    for (number, &feed) in feeds.iter().enumerate() {
        bus.publish(feed, &format!("t.{number}.3"), 1);
        bus.run(ms(313));
        bus.assert_got_all(desks[0], feed, &format!("t.{number}.3"));
    }
    assert!(bus.worst_latency(desks[0]) < ms(100), "{:?}", bus.worst_latency(desks[0]));
}

#[test]
fn a_resting_desk_that_loses_multicast_gets_copies_before_any_silence() {
    let (mut bus, feeds, desks) = settled_bus(12, 1);
    let desk = desks[0];
    bus.net.lose(move |it| it.is_multicast && it.to == desk);
    bus.run(ms(1000));
    feeds.iter().for_each(|&feed| assert_eq!(bus.story_of(desk, feed), [NewEpoch(feed), Unicast(feed)]));
}

#[test]
fn a_publisher_that_was_long_taken_for_dead_stays_behind_and_is_followed_when_it_returns() {
    let (mut bus, feeds, desks) = settled_bus(3, 1);
    bus.pause(feeds[0]);
    bus.run(ms(30_500));
    let lag = Duration::from_millis(bus.subscriber(desks[0]).0.counters().lag_ms);
    assert!(topics_behind(&mut bus, desks[0]) >= 5 && lag > ms(30_400), "{lag:?}");
    bus.resume(feeds[0]);
    bus.run(ms(200));
    bus.publish(feeds[0], "t.0.0", 1);
    bus.run(ms(100));
    assert!(bus.account(desks[0], feeds[0], "t.0.0").contains(&Got(feeds[0], 1..=1)));
    assert_eq!(topics_behind(&mut bus, desks[0]), 0);
}

#[test]
fn an_old_publisher_that_is_slow_to_answer_causes_no_blackout() {
    let mut bus = Bus::new();
    let (old, desk) = (bus.start_publisher("old"), bus.start_subscriber(">"));
    bus.net.lose(move |it| it.from == old && matches!(it.body(), Body::Welcome(_)));
    bus.run(ms(2000));
    bus.start_publisher("young");
    bus.run(ms(1500));
    bus.net.heal();
    bus.run(ms(5000));
    assert_eq!(bus.screen(desk).blackouts, []);
}

#[test]
fn one_lost_packet_does_not_make_a_desk_leave_its_lane() {
    let (mut bus, feeds, desks) = settled_bus(12, 1);
    let (desk, groups) = (desks[0], bus.net.groups_of(desks[0]).clone());
    // The tail-loss probes are lost too, so only a heartbeat shows the message.
    bus.net.lose(|it| matches!(it.body(), Body::Data(_) | Body::Probe(_)));
    bus.publish(feeds[0], "t.0.0", 1);
    for _ in 0..100 {
        bus.run(ms(10));
        assert!(bus.net.groups_of(desk).is_superset(&groups), "it left a group at {:?}", bus.now());
    }
    bus.assert_got_all(desk, feeds[0], "t.0.0");
}

#[test]
fn a_quiet_lane_that_the_switch_has_forgotten_is_joined_again_after_two_messages() {
    let (mut bus, feeds, desks) = settled_bus(12, 1);
    let desk = desks[0];
    let lanes =
        Vec::from_iter(bus.net.groups_of(desk).iter().copied().filter(|&it| it != lineside_proto::Group::CONTROL));
    lanes.into_iter().for_each(|group| bus.net.forget(desk, group));
    for _ in 0..2 {
        bus.publish(feeds[0], "t.0.0", 1);
        bus.run(ms(1000));
    }
    let arrived = bus.net.record(move |it| it.to == desk && matches!(it.body(), Body::Data(_)));
    bus.publish(feeds[0], "t.0.0", 1);
    bus.run(ms(10));
    assert!(!arrived.borrow().is_empty(), "the third message did not come by multicast");
    bus.assert_got_all(desk, feeds[0], "t.0.0");
}

/// Among so many publishers, a calm desk pauses for 10 s or more between reports.
#[test]
fn ages_do_not_drift_far_between_a_calm_desks_reports() {
    let (mut bus, feeds, desks) = settled_bus(60, 1);
    let impatient = bus.start_subscriber("other");
    let (subscriber, now) = bus.subscriber(impatient);
    subscriber.subscribe_within(now, "t.1.0", ms(10)).unwrap();
    bus.run(ms(1000));
    bus.keep_publishing(feeds[0], "t.0.0", 100, ms(200));
    // This one is quiet for most of the time.
    bus.keep_publishing(feeds[1], "t.1.0", 100, ms(3000));
    bus.run(ms(31_000));
    bus.assert_got_all(impatient, feeds[1], "t.1.0");
    let excess = [desks[0], impatient].map(|it| bus.screen(it).worst_excess_age);
    assert!(excess[0] < ms(7) && excess[1] < ms(3), "{excess:?}");
}

#[test]
fn ages_are_within_a_millisecond_on_a_large_bus() {
    KnownBug::new("Ages allow for drift since an answer that may be 10 s old").breaks("too old", 1).in_script(|| {
        let (mut bus, feeds, desks) = settled_bus(40, 1);
        bus.keep_publishing(feeds[0], "t.0.0", 100, ms(200));
        bus.run(ms(20_000));
        let excess = bus.screen(desks[0]).worst_excess_age;
        assert!(excess < ms(7), "{excess:?}");
        assert!(excess < ms(2), "too old: {excess:?}");
    });
}
