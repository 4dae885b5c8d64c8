//! Messages that wait in their publisher for `max_rate`. Their windows begin only when they are sent.

use lineside_proto::Event;
use lineside_proto::wire::{Body, Packet};
use lineside_seeds::KnownBug;

use crate::harness::Told::*;
use crate::harness::{Bus, Node, ms};

/// The burst takes 20 s to send.
fn after_a_burst() -> (Bus, Node, Node) {
    let mut bus = Bus::new();
    bus.settings.max_rate = Some(200_000);
    let (mut bus, feed, desk) = bus.with_pair();
    for _ in 0..4000 {
        bus.try_publish(feed, "a", 1000).unwrap();
        bus.run(ms(1) / 100);
    }
    (bus, feed, desk)
}

fn restart(bus: &mut Bus, feed: Node) -> Node {
    bus.close(feed);
    bus.run(ms(1000));
    let successor = bus.start_publisher("feed");
    bus.keep_publishing(successor, "a", 100, ms(1));
    bus.run(ms(2000));
    successor
}

#[test]
fn a_rewind_reaches_messages_that_are_in_the_window_for_having_been_sent_late() {
    for is_retired in [false, true] {
        let (mut bus, feed, first) = after_a_burst();
        let (publisher, now) = bus.publisher(feed);
        let topic = publisher.declare(now, "a").unwrap();
        is_retired.then(|| publisher.retire(now, topic).unwrap());
        let late = bus.start_subscriber("unused");
        [first, late].into_iter().for_each(|desk| bus.set_away(desk, true));
        bus.run(ms(12_000));
        bus.subscribe(late, "a", ms(60_000));
        bus.run(ms(10_000));
        let (subscriber, now) = bus.subscriber(late);
        let got = subscriber.events(now).filter(|it| matches!(it, Event::Message(it) if it.seq.0 > 600)).count();
        assert_eq!(got, 3400, "retired: {is_retired}");
    }
}

#[test]
fn a_short_cut_loses_no_message_that_was_sent_late() {
    let (mut bus, feed, desk) = after_a_burst();
    bus.run(ms(7000));
    for _ in 0..4 {
        bus.run(ms(2500));
        bus.net.lose(|it| it.bytes.len() > 1000);
        bus.run(ms(100));
        bus.net.cut(desk);
        bus.run(ms(1000));
        bus.net.heal();
    }
    bus.run(ms(5000));
    bus.assert_got_all_overdue(desk, feed, "a");
}

#[test]
fn a_new_desk_does_not_wait_for_a_closed_publisher_that_owes_it_nothing_and_is_still_sending() {
    let (mut bus, feed, _) = after_a_burst();
    let successor = restart(&mut bus, feed);
    let desk = bus.start_subscriber("a");
    bus.run(ms(25_000));
    assert!(matches!(&bus.story(desk)[..], [NewEpoch(_), Got(from, _)] if *from == successor), "{:?}", bus.story(desk));
    assert!(bus.worst_latency(desk) < ms(500), "{:?}", bus.worst_latency(desk));
}

#[test]
fn a_rewind_reaches_a_closed_publisher_that_is_still_sending_and_owed_the_desk_nothing() {
    for has_successor in [false, true] {
        let (mut bus, feed, _) = after_a_burst();
        bus.close(feed);
        has_successor.then(|| restart(&mut bus, feed));
        bus.run(ms(1000));
        let desk = bus.start_subscriber("a");
        bus.run(ms(1000));
        bus.subscribe(desk, "a", ms(9000));
        bus.run(ms(25_000));
        assert_eq!(bus.settled(desk, feed, "a"), 1..=4000, "successor: {has_successor}");
    }
}

#[test]
fn a_cut_loses_no_message_of_a_successor_that_waits_for_longer_than_its_window() {
    for cut in [ms(500), ms(4000)] {
        let (mut bus, feed, desk) = after_a_burst();
        let successor = restart(&mut bus, feed);
        bus.net.cut(desk);
        bus.run(cut);
        bus.net.heal();
        bus.run(ms(20_000));
        bus.stop_publishing();
        bus.run(ms(2000));
        [feed, successor].into_iter().for_each(|life| bus.assert_got_all_overdue(desk, life, "a"));
    }
}

/// To go first, they would have to mix with the earlier epoch's messages, or give those up.
#[test]
fn a_successors_messages_do_not_wait_for_a_closed_publishers_unsent_backlog() {
    let bug = KnownBug::new("A successor's messages wait for the unsent backlog of the publisher that closed");
    bug.breaks("the successor still waits", 1).in_script(|| {
        let (mut bus, feed, desk) = after_a_burst();
        let successor = restart(&mut bus, feed);
        assert!(!bus.story_of(desk, successor).is_empty(), "the successor still waits");
    });
}

#[test]
fn a_desk_does_not_fetch_a_burst_that_waits_for_max_rate_or_for_a_slow_link() {
    // With 4,000 topics, digests say how far the streams have got.
    for (has_max_rate, topics) in [(true, 1), (true, 30), (true, 4000), (false, 1), (false, 30)] {
        let mut bus = Bus::new();
        bus.settings.max_rate = has_max_rate.then_some(200_000);
        let (feed, desk) = (bus.start_publisher("feed"), bus.start_subscriber("a.>"));
        let names = Vec::from_iter((0..topics).map(|it| format!("a.{it}")));
        names.iter().for_each(|name| bus.declare(feed, name, &[name]));
        bus.run(ms(3000));
        if !has_max_rate {
            bus.narrow_own_link(feed, 200);
        }
        for name in names.iter().take(30).cycle().take(900) {
            bus.try_publish(feed, name, 1000).unwrap();
            bus.run(ms(1) / 100);
        }
        bus.run(ms(8000));
        let counters = bus.subscriber(desk).0.counters();
        let case = format!("max_rate: {has_max_rate}, {topics} topics");
        assert_eq!(counters.messages_delivered, 900, "{case}");
        // Each lane's first packet was begun before there was a queue.
        assert!(counters.records_duplicate < topics.min(30), "{} came twice, {case}", counters.records_duplicate);
    }
}

#[test]
fn a_successor_that_has_closed_and_left_before_its_turn_is_not_called_silent() {
    let (mut bus, feed, desk) = after_a_burst();
    let successor = restart(&mut bus, feed);
    bus.stop_publishing();
    bus.close(successor);
    bus.run(ms(25_000));
    let story = bus.story_of(desk, successor);
    assert!(matches!(story[..], [OverdueFrom(_, 1), NewEpoch(_), Got(..), Closed(_)]), "{story:?}");
}

#[test]
fn every_heartbeat_of_a_close_lists_the_last_messages_though_their_packets_still_wait() {
    let topics = Vec::from_iter((0..30).map(|it| format!("t{it}")));
    for phase in 0..16 {
        let mut bus = Bus::new();
        bus.settings.max_rate = Some(200_000 << (phase % 8));
        let feed = bus.start_publisher("feed");
        for topic in &topics {
            bus.start_subscriber(topic);
            bus.try_publish(feed, topic, 10).unwrap();
        }
        bus.run(ms(3000) + ms(3 * phase));
        let tape = bus.net.record(move |it| it.from == feed);
        (0..300).for_each(|_| _ = bus.try_publish(feed, "t0", 1000).unwrap());
        topics.iter().for_each(|topic| _ = bus.try_publish(feed, topic, 1000).unwrap());
        bus.close(feed);
        bus.run(ms(4000));
        let listed = Vec::from_iter(tape.take().iter().filter_map(|it| match Packet::parse(&it.bytes).ok()?.body {
            Body::Heartbeat(beat) if beat.leaving_in.is_some() => Some(beat.streams.map(|it| it.newest).sum::<u64>()),
            _ => None,
        }));
        assert!(!listed.is_empty() && listed.iter().all(|&it| it == 360), "phase {phase}: {listed:?}");
    }
}
