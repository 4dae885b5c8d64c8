//! A notice stands on the right side of `Retired`, and a topic is never behind after that.

use lineside_proto::Event;
use lineside_proto::wire::Body;

use super::{pair, publish, retire, start_desk, take_events, told};
use crate::harness::{Bus, Node, ms};

/// The topics of the `Behind` notices that wait, and the causes of the open notices that name a stream.
fn warnings(bus: &mut Bus, desk: Node) -> Vec<String> {
    let mut told = Vec::new();
    take_events(bus, desk, |event| match event {
        Event::Behind(it) if it.topic != ">" => told.push(format!("{} behind", it.topic)),
        Event::Loss(it) if it.stream != ">" && it.last.is_none() => told.push(format!("{} open", it.stream)),
        _ => {}
    });
    told
}

/// Topic "a" has messages 2 and 3 on either side of a retirement, and both expire while the desk is cut off.
fn after_a_name_is_reused_in_a_long_cut() -> (Bus, Node) {
    let (mut bus, feed, desk) = pair();
    bus.net.cut(desk);
    retire(&mut bus, feed, "a", 1);
    publish(&mut bus, feed, "a", 1);
    bus.run(ms(12_000));
    told(&mut bus, desk);
    bus.net.heal();
    (bus, desk)
}

#[test]
fn the_loss_of_a_reused_names_messages_follows_the_old_topics_end() {
    let (mut bus, desk) = after_a_name_is_reused_in_a_long_cut();
    bus.run(ms(300));
    assert_eq!(told(&mut bus, desk), ["a 2..2 Expired", "a retired", "a 3..3 Expired"]);
}

#[test]
fn a_retirement_that_never_comes_holds_a_gap_for_half_a_second_at_most() {
    let (mut bus, desk) = after_a_name_is_reused_in_a_long_cut();
    bus.net.lose(|it| matches!(it.body(), Body::Catalog(_)));
    bus.run(ms(550));
    assert!(told(&mut bus, desk).contains(&"a 2..3 Expired".to_owned()));
}

#[test]
fn a_rewind_over_a_crash_gives_no_open_notice_for_a_topic_that_was_retired_before() {
    let mut bus = Bus::new();
    let (feed, desk) = (bus.start_publisher("feed"), start_desk(&mut bus, "other"));
    publish(&mut bus, feed, "a", 2);
    bus.run(ms(1000));
    bus.subscribe(desk, "a", ms(0));
    retire(&mut bus, feed, "a", 3);
    bus.run(ms(100));
    bus.crash(feed);
    bus.start_publisher("feed");
    bus.run(ms(2000));
    assert!(told(&mut bus, desk).contains(&"a retired".to_owned()));
    bus.subscribe(desk, "a", ms(3050));
    bus.run(ms(1000));
    assert_eq!(warnings(&mut bus, desk), [""; 0]);
}

#[test]
fn a_retired_topic_is_not_behind_when_its_stream_gets_a_loss() {
    for [ended, living] in [["s.1", "s.2"], ["s.2", "s.1"]] {
        let mut bus = Bus::new();
        let (feed, desk) = (bus.start_publisher("feed"), start_desk(&mut bus, ">"));
        bus.declare(feed, "s", &["s.1", "s.2"]);
        retire(&mut bus, feed, ended, 1);
        bus.run(ms(100));
        told(&mut bus, desk);
        bus.crash(feed);
        bus.run(ms(1000));
        bus.start_publisher("feed");
        bus.run(ms(1000));
        assert_eq!(warnings(&mut bus, desk), [format!("{living} behind"), "s open".to_owned()]);
    }
}
