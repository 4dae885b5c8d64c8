//! A bus of so many thin publishers that each leaves out every other heartbeat, and has two others forward its own.

use std::time::Duration;

use lineside_proto::wire::Body;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::harness::Told::*;
use crate::harness::{Bus, Datagram, Node, ms};

/// Each of 24 publishers has the topics `t.N.0` to `t.N.24`, and the desk wants them all.
fn crowded_bus() -> (Bus, Vec<Node>, Node) {
    let mut bus = Bus::new();
    let desk = bus.start_subscriber("t.>");
    let feeds = (0..24).map(|number| start(&mut bus, number)).collect();
    bus.run(ms(8000));
    (bus, feeds, desk)
}

/// The same, with a desk that is short of CPU, for which publishers leave out two beats of three.
fn bus_with_a_napping_desk() -> (Bus, Vec<Node>, Node) {
    let (mut bus, feeds, desk) = crowded_bus();
    bus.subscriber(desk).0.note_naps(true);
    bus.run(ms(10_000));
    (bus, feeds, desk)
}

fn start(bus: &mut Bus, number: usize) -> Node {
    let feed = bus.start_publisher(&format!("feed{number}"));
    (0..25).map(|n| format!("t.{number}.{n}")).for_each(|topic| bus.declare(feed, &topic, &[&topic]));
    feed
}

fn is_beat(datagram: &Datagram) -> bool {
    matches!(datagram.body(), Body::Heartbeat(_))
}

/// How many heartbeats each publisher sends the desk in the next 2 s.
fn beats_of(bus: &mut Bus, feeds: &[Node], desk: Node) -> Vec<usize> {
    let beats = bus.net.record(move |it| it.to == desk && is_beat(it));
    bus.run(ms(2000));
    feeds.iter().map(|&feed| beats.borrow().iter().filter(|it| it.from == feed).count()).collect()
}

/// From a heartbeat with a digest that follows another by over 75 ms, loses that many of the publisher's in a row.
fn lose_skipping_beats(bus: &mut Bus, (feed, desk): (Node, Node), count: usize) {
    let (mut last, mut lost) = (Duration::MAX, 0);
    bus.net.lose(move |it| {
        let Body::Heartbeat(beat) = it.body() else { return false };
        if (it.from, it.to) != (feed, desk) {
            return false;
        }
        let follows_a_skip = beat.uptime.saturating_sub(std::mem::replace(&mut last, beat.uptime)) > ms(75);
        let is_lost = lost < count && (lost > 0 || (follows_a_skip && beat.digest.is_some()));
        lost += usize::from(is_lost);
        is_lost
    });
}

#[test]
fn thin_publishers_beat_half_as_often_and_a_busy_one_does_not() {
    let (mut bus, feeds, desk) = crowded_bus();
    bus.keep_publishing(feeds[0], "t.0.0", 1000, ms(2));
    bus.run(ms(4000));
    let beats = beats_of(&mut bus, &feeds, desk);
    assert!(beats[0] >= 40 && beats[1..].iter().all(|it| (20..=26).contains(it)), "{beats:?}");
}

#[test]
fn two_lost_heartbeats_in_a_row_raise_no_alarm() {
    let (mut bus, feeds, desk) = crowded_bus();
    let (signs, story) = (bus.screen(desk).signs.len(), bus.story(desk));
    for &feed in &feeds {
        lose_skipping_beats(&mut bus, (feed, desk), 2);
        bus.run(ms(630));
    }
    assert_eq!((&bus.screen(desk).signs[signs..], bus.story(desk)), (&[][..], story));
}

#[test]
fn a_minute_at_two_percent_loss_brings_no_alarm_and_few_knocks() {
    let (mut bus, _, desk) = crowded_bus();
    let (signs, story) = (bus.screen(desk).signs.len(), bus.story(desk));
    let knocks = bus.net.record(|it| matches!(it.body(), Body::Knock(_)));
    bus.net.lose_at_random(0.02);
    bus.run(ms(60_000));
    assert_eq!((&bus.screen(desk).signs[signs..], bus.story(desk)), (&[][..], story));
    assert!(knocks.borrow().len() < 20, "{} knocks", knocks.borrow().len());
}

#[test]
fn a_forwarded_heartbeat_shows_a_lost_message() {
    let (mut bus, feeds, desk) = crowded_bus();
    let feed = feeds[0];
    bus.net.lose(move |it| (it.from, it.to) == (feed, desk) && it.is_multicast);
    bus.net.lose(|it| matches!(it.body(), Body::Knock(_)));
    bus.publish(feed, "t.0.3", 1);
    bus.run(ms(350));
    bus.assert_got_all(desk, feed, "t.0.3");
}

#[test]
fn a_publisher_that_stops_is_behind_within_250_ms() {
    let (mut bus, feeds, desk) = crowded_bus();
    for (number, &feed) in feeds.iter().enumerate().take(8) {
        bus.pause(feed);
        bus.run(ms(250));
        assert!(bus.screen(desk).is_behind(&format!("t.{number}.0")));
        bus.resume(feed);
        bus.run(ms(1537));
        assert!(!bus.screen(desk).is_behind(&format!("t.{number}.0")));
    }
}

#[test]
fn forwarded_heartbeats_do_not_hide_a_publisher_that_is_cut_off_from_the_desk() {
    let (mut bus, feeds, desk) = crowded_bus();
    let feed = feeds[0];
    bus.net.lose(move |it| (it.from, it.to) == (feed, desk));
    bus.run(ms(700));
    assert!(bus.screen(desk).is_behind("t.0.0"));
    assert_eq!(bus.story_of(desk, feed), [NewEpoch(feed), Silent(feed)]);
}

#[test]
fn a_desk_that_loses_multicast_gets_copies_before_any_silence() {
    let (mut bus, feeds, desk) = crowded_bus();
    bus.net.lose(move |it| it.is_multicast && it.to == desk);
    bus.run(ms(1000));
    feeds.iter().for_each(|&feed| assert_eq!(bus.story_of(desk, feed), [NewEpoch(feed), Unicast(feed)]));
}

#[test]
fn a_publisher_that_does_not_hear_its_heartbeats_forwarded_sends_them_all() {
    let (mut bus, feeds, desk) = crowded_bus();
    let feed = feeds[0];
    bus.net.lose(move |it| it.from == feed && it.to != desk);
    bus.run(ms(600));
    assert!(beats_of(&mut bus, &feeds, desk)[0] >= 40);
}

#[test]
fn a_new_desk_goes_on_discovering_while_it_knows_a_publisher_only_by_forwarded_heartbeats() {
    let (mut bus, feeds, _) = crowded_bus();
    let (feed, desk) = (feeds[0], bus.start_subscriber("t.0.0"));
    bus.net.lose(move |it| (it.from, it.to) == (feed, desk));
    bus.run(ms(240));
    assert!(bus.subscriber(desk).0.is_discovering());
    bus.run(ms(120));
    assert!(!bus.subscriber(desk).0.is_discovering());
}

#[test]
fn a_new_desk_that_loses_a_publishers_first_heartbeat_finds_it_before_the_next() {
    let (mut bus, feeds, _) = crowded_bus();
    let (feed, desk) = (feeds[0], bus.start_subscriber("t.0.0"));
    bus.net.lose(move |it| (it.from, it.to) == (feed, desk) && it.is_multicast);
    bus.run(ms(180));
    assert_eq!(bus.story_of(desk, feed), [NewEpoch(feed)]);
}

#[test]
fn damaged_digests_and_forwarded_heartbeats_cause_no_panic() {
    let (mut bus, feeds, desk) = crowded_bus();
    feeds.iter().enumerate().for_each(|(number, &feed)| bus.publish(feed, &format!("t.{number}.7"), 200));
    let beats = bus.net.record(move |it| it.to == desk && is_beat(it));
    bus.net.cut(desk);
    bus.run(ms(150));
    let (beats, mut rng, buffer) = (beats.take(), ChaCha8Rng::seed_from_u64(1), &mut [0; 1472]);
    let is_forwarding =
        |it: &Datagram| matches!(it.body(), Body::Heartbeat(beat) if beat.forwarded.clone().count() > 0);
    assert!(beats.iter().any(is_forwarding));
    for beat in beats.iter().cycle().take(20_000) {
        let mut bytes = beat.bytes.to_vec();
        let (at, byte) = (rng.random_range(11..bytes.len()), [0, 0x7f, 0xff, rng.random()][rng.random_range(0..4)]);
        bytes[at..].iter_mut().take(rng.random_range(1..9)).for_each(|it| *it = byte);
        let (subscriber, now) = bus.subscriber(desk);
        subscriber.handle_datagram(now, beat.from.address(), &bytes);
        subscriber.poll_transmit(now, buffer);
        let (publisher, now) = bus.publisher(feeds[0]);
        publisher.handle_datagram(now, beat.from.address(), &bytes);
        publisher.poll_transmit(now, buffer);
    }
    let malformed = bus.subscriber(desk).0.counters().dropped_malformed;
    assert!((1000..19_000).contains(&malformed), "{malformed} were malformed");
}

/// Each new desk asks for the list of streams. All want the same of the publisher, so its map has no cause to move.
#[test]
fn desks_that_are_short_of_cpu_are_sent_only_three_lists_a_second_however_many_ask() {
    let [of_others, of_napping] = [false, true].map(|naps| {
        let (mut bus, feeds, desk) = crowded_bus();
        bus.subscriber(desk).0.note_naps(naps);
        bus.run(ms(10_000));
        let feed = feeds[0];
        let is_list = |body: Body<'_>| matches!(body, Body::Heartbeat(beat) if beat.digest.is_none());
        let lists = bus.net.record(move |it| (it.from, it.to) == (feed, desk) && is_list(it.body()));
        let newcomers = Vec::from_iter((0..20).map(|_| {
            let newcomer = bus.start_subscriber("t.0.>");
            bus.subscriber(newcomer).0.note_naps(naps);
            bus.run(ms(150));
            newcomer
        }));
        let count = lists.borrow().len();
        bus.publish(feed, "t.0.0", 1);
        bus.run(ms(400));
        newcomers.into_iter().for_each(|it| bus.assert_got_all(it, feed, "t.0.0"));
        count
    });
    assert!(of_napping <= 10 && of_others > 30, "{of_napping} and {of_others} lists in 3 s");
}

#[test]
fn a_publisher_that_crashes_and_restarts_is_followed_within_300_ms() {
    let (mut bus, feeds, desk) = crowded_bus();
    bus.crash(feeds[0]);
    let successor = start(&mut bus, 0);
    bus.publish(successor, "t.0.0", 1);
    bus.run(ms(300));
    bus.assert_got_all(desk, successor, "t.0.0");
}

#[test]
fn desks_that_are_short_of_cpu_get_a_third_of_the_beats_until_they_have_enough_again() {
    let (mut bus, feeds, desk) = bus_with_a_napping_desk();
    let beats = beats_of(&mut bus, &feeds, desk);
    assert!(beats.iter().all(|it| (13..=16).contains(it)), "{beats:?}");
    bus.subscriber(desk).0.note_naps(false);
    bus.run(ms(10_000));
    let beats = beats_of(&mut bus, &feeds, desk);
    assert!(beats.iter().all(|it| (20..=26).contains(it)), "{beats:?}");
}

#[test]
fn a_minute_at_two_percent_loss_brings_no_alarm_at_a_third_of_the_beats() {
    let (mut bus, _, desk) = bus_with_a_napping_desk();
    let (signs, story) = (bus.screen(desk).signs.len(), bus.story(desk));
    bus.net.lose_at_random(0.02);
    bus.run(ms(60_000));
    assert_eq!((&bus.screen(desk).signs[signs..], bus.story(desk)), (&[][..], story));
}

#[test]
fn two_lost_heartbeats_in_a_row_raise_no_alarm_at_a_third_of_the_beats() {
    let (mut bus, feeds, desk) = bus_with_a_napping_desk();
    let (signs, story) = (bus.screen(desk).signs.len(), bus.story(desk));
    for &feed in &feeds {
        lose_skipping_beats(&mut bus, (feed, desk), 2);
        bus.run(ms(930));
    }
    assert_eq!((&bus.screen(desk).signs[signs..], bus.story(desk)), (&[][..], story));
}

#[test]
fn lost_lists_raise_no_alarm_at_a_third_of_the_beats() {
    let (mut bus, feeds, desk) = bus_with_a_napping_desk();
    let (signs, feed) = (bus.screen(desk).signs.len(), feeds[0]);
    let is_list = |body: Body<'_>| matches!(body, Body::Heartbeat(beat) if beat.digest.is_none());
    bus.net.lose(move |it| (it.from, it.to) == (feed, desk) && is_list(it.body()));
    bus.run(ms(5000));
    assert_eq!(&bus.screen(desk).signs[signs..], &[][..]);
}

#[test]
fn a_publisher_that_stops_is_behind_within_250_ms_and_silent_in_time_at_a_third_of_the_beats() {
    let (mut bus, feeds, desk) = bus_with_a_napping_desk();
    for (number, &feed) in feeds.iter().enumerate().take(8) {
        bus.pause(feed);
        bus.run(ms(250));
        assert!(bus.screen(desk).is_behind(&format!("t.{number}.0")));
        bus.run(ms(200));
        assert_eq!(bus.story_of(desk, feed), [NewEpoch(feed), Silent(feed)]);
        bus.resume(feed);
        bus.run(ms(1537));
        assert!(!bus.screen(desk).is_behind(&format!("t.{number}.0")));
    }
}

#[test]
fn a_publisher_that_is_no_longer_forwarded_raises_no_alarm_at_a_third_of_the_beats() {
    let (mut bus, feeds, desk) = bus_with_a_napping_desk();
    let (signs, feed) = (bus.screen(desk).signs.len(), feeds[0]);
    bus.net.lose(move |it| it.from == feed && it.to != desk);
    bus.run(ms(150));
    assert!(beats_of(&mut bus, &feeds, desk)[0] >= 40);
    assert_eq!(&bus.screen(desk).signs[signs..], &[][..]);
}

#[test]
fn a_forgotten_lane_is_found_at_a_third_of_the_beats() {
    let (mut bus, feeds, desk) = bus_with_a_napping_desk();
    let feed = feeds[0];
    bus.net.lose(move |it| (it.from, it.to) == (feed, desk) && it.is_multicast && !is_beat(it));
    bus.keep_publishing(feed, "t.0.0", 60, ms(50));
    bus.run(ms(3000));
    assert!(bus.subscriber(desk).0.counters().silent_lanes > 0);
}

#[test]
fn a_publisher_of_few_topics_skips_beats_among_others_of_many() {
    let (mut bus, _, desk) = crowded_bus();
    let small = bus.start_publisher("small");
    bus.declare(small, "t.small", &["t.small"]);
    bus.run(ms(8000));
    assert!((20..=26).contains(&beats_of(&mut bus, &[small], desk)[0]));
    bus.publish(small, "t.small", 3);
    bus.run(ms(200));
    bus.assert_got_all(desk, small, "t.small");
}

#[test]
fn lost_heartbeats_draw_no_reminder_of_the_control_group_while_others_come() {
    let (mut bus, feeds, _) = bus_with_a_napping_desk();
    for (number, &feed) in feeds.iter().enumerate() {
        bus.keep_publishing(feed, &format!("t.{number}.0"), 60, ms(100));
    }
    let before = bus.net.control_reminders;
    bus.net.lose_at_random(0.01);
    bus.run(ms(10_000));
    assert_eq!(bus.net.control_reminders, before);
}
