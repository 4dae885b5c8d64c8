//! What every desk learns at the same moment must not make each of them ask, for the answers would fill a link.

use lineside_proto::Purpose;
use lineside_proto::wire::Body;

use crate::harness::Told::*;
use crate::harness::{Bus, Datagram, Fate, Node, ms};

fn herd(bus: &mut Bus) -> Vec<Node> {
    (0..30).map(|_| bus.start_subscriber(">")).collect()
}

fn is_question(datagram: &Datagram) -> bool {
    matches!(datagram.body(), Body::Lookup(_) | Body::Locate(_) | Body::Fetch(_))
}

#[test]
fn a_publisher_that_starts_is_only_greeted() {
    let mut bus = Bus::new();
    let desks = herd(&mut bus);
    bus.run(ms(100));
    let questions = bus.net.record(is_question);
    let feed = bus.start_publisher("feed");
    bus.publish(feed, "a", 3);
    bus.run(ms(250));
    desks.iter().for_each(|&desk| bus.assert_got_all(desk, feed, "a"));
    assert_eq!(questions.borrow().len(), 0);
}

/// When names waited for the last desk to be welcomed, nobody was told of such a life.
#[test]
fn a_publisher_that_crashes_before_its_lanes_open_is_still_announced() {
    let mut bus = Bus::new();
    let (desk, feed) = (bus.start_subscriber(">"), bus.start_publisher("feed"));
    bus.publish(feed, "a", 3);
    bus.run(ms(10));
    bus.crash(feed);
    bus.run(ms(1000));
    assert_eq!(bus.story(desk), [NewEpoch(feed), Silent(feed)]);
}

#[test]
fn a_new_topic_reaches_everyone_at_once_and_unasked() {
    let (mut bus, feed, _) = Bus::pair();
    let desks = herd(&mut bus);
    bus.run(ms(500));
    let questions = bus.net.record(is_question);
    bus.publish(feed, "new", 2);
    bus.run(ms(10));
    desks.iter().for_each(|&desk| bus.assert_got_all(desk, feed, "new"));
    bus.run(ms(250));
    assert_eq!(questions.borrow().len(), 0);
}

#[test]
fn a_busy_new_topic_does_not_flood_those_who_do_not_want_it() {
    let mut bus = Bus::new();
    let (bystander, feed) = (bus.start_subscriber("nothing"), bus.start_publisher("feed"));
    bus.run(ms(250));
    let overheard = bus.net.record(move |it| it.to == bystander && it.purpose != Purpose::Control);
    bus.publish(feed, "new", 5000);
    bus.run(ms(250));
    assert!((1..=3).contains(&overheard.borrow().len()), "{}", overheard.borrow().len());
}

/// Each desk used to spend its five NAKs before the first answer could arrive, and then fetch a copy of its own.
#[test]
fn a_loss_behind_a_queue_is_mended_once() {
    let (mut bus, feed, first) = Bus::pair();
    let desks = herd(&mut bus);
    bus.run(ms(1000));
    bus.net.lose(|it| matches!(it.purpose, Purpose::Data | Purpose::Parity));
    let answers = bus.net.record(move |it| it.to == first && matches!(it.purpose, Purpose::Repair | Purpose::CatchUp));
    bus.net.filter(move |it, _| if it.from == feed { Fate::Late(ms(8)) } else { Fate::Arrives });
    bus.run(ms(100));
    bus.publish(feed, "a", 1);
    bus.run(ms(100));
    desks.iter().for_each(|&desk| bus.assert_got_all(desk, feed, "a"));
    assert_eq!(answers.borrow().len(), 1);
}

#[test]
fn heartbeats_keep_their_pace_while_many_fetch_history() {
    let (mut bus, feed, first) = Bus::pair();
    bus.keep_publishing(feed, "a", 240, ms(3));
    bus.run(ms(3000));
    for _ in 0..20 {
        let desk = bus.start_subscriber("nothing");
        bus.subscribe(desk, "a", ms(3000));
    }
    let beats = bus.net.record(move |it| it.to == first && matches!(it.body(), Body::Heartbeat(_)));
    let mut beats_after = |wait| {
        bus.run(ms(wait));
        beats.take();
        let fetched = bus.publisher(feed).0.counters().catch_up_sent;
        bus.run(ms(200));
        (beats.take().len(), bus.publisher(feed).0.counters().catch_up_sent > fetched)
    };
    let counts = [0, 0, 3000].map(&mut beats_after);
    assert!(counts.iter().all(|(beats, _)| (3..=5).contains(beats)), "{counts:?}");
    assert!(counts[0].1, "history should be on its way while the first are counted");
}
