//! A stream that a desk cannot show to be within a window of the present gets an open notice, and none before that.

use std::cell::Cell;
use std::rc::Rc;

use lineside_proto::wire::Body;

use crate::harness::Told::*;
use crate::harness::{Bus, Fate, NOW, Node, ms};

/// A desk that follows "a", which has ten messages a second, and has had ten.
fn following() -> (Bus, Node, Node) {
    let mut bus = Bus::new();
    let (feed, desk) = (bus.start_publisher("feed"), bus.start_subscriber("a"));
    bus.keep_publishing(feed, "a", 100, ms(100));
    bus.run(ms(1050));
    (bus, feed, desk)
}

#[test]
fn a_queue_that_grows_beyond_the_window_brings_one_notice_and_every_message() {
    let (mut bus, feed, desk) = following();
    let delay = Rc::new(Cell::new(ms(0)));
    let queue = delay.clone();
    bus.net.filter(move |it, _| if it.to == desk { Fate::Late(queue.get()) } else { Fate::Arrives });
    for step in 1..=400 {
        delay.set(ms(30 * step));
        bus.run(ms(10));
    }
    let overdue = |bus: &Bus| bus.account(desk, feed, "a").iter().filter(|it| matches!(it, OverdueFrom(..))).count();
    // The queue grows by 3 s in each second, so the lag grows by 0.75 s. It passes the window 13.3 s after it began.
    bus.run(ms(9300));
    assert_eq!(overdue(&bus), 0);
    bus.run(ms(1000));
    assert_eq!(overdue(&bus), 1);
    bus.run(ms(5000));
    bus.stop_publishing();
    bus.run(ms(13_000));
    let account = bus.account(desk, feed, "a");
    assert!(matches!(account[..], [Got(..), OverdueFrom(..), Got(..)]), "{account:?}");
    assert_eq!(bus.settled(desk, feed, "a"), bus.published(feed, "a"));
}

#[test]
fn a_stream_whose_start_is_never_answered_is_named_within_a_second_of_the_window() {
    let mut bus = Bus::new();
    let (feed, desk) = (bus.start_publisher("feed"), bus.start_subscriber("b"));
    bus.keep_publishing(feed, "a", 100, ms(100));
    bus.run(ms(1050));
    bus.net.lose(|it| matches!(it.body(), Body::Located(_)));
    bus.subscribe(desk, "a", NOW);
    bus.run(ms(10_000));
    assert_eq!(bus.account(desk, feed, "a"), []);
    bus.run(ms(600));
    assert_eq!(bus.account(desk, feed, "a"), [OverdueFrom(feed, 11)]);
    bus.run(ms(20_000));
    bus.net.heal();
    bus.stop_publishing();
    bus.run(ms(2000));
    assert_eq!(bus.account(desk, feed, "a"), [OverdueFrom(feed, 11), Got(feed, 11..=316)]);
}

#[test]
fn a_publisher_that_is_heard_and_never_answers_is_named_after_a_window_and_no_sooner() {
    let mut bus = Bus::new();
    let (feed, desk) = (bus.start_publisher("feed"), bus.start_subscriber("a"));
    bus.net.lose(move |it| it.from == desk);
    bus.keep_publishing(feed, "a", 100, ms(100));
    bus.run(ms(10_000));
    assert_eq!(bus.story(desk), []);
    bus.run(ms(700));
    assert_eq!(bus.account(desk, feed, ">"), [OverdueFrom(feed, 1)]);
    bus.run(ms(20_000));
    assert_eq!(bus.story(desk), [OverdueFrom(feed, 1)]);
}

#[test]
fn a_publisher_that_pauses_for_most_of_a_window_before_it_answers_gets_no_notice_though_another_saw_it_end() {
    let mut bus = Bus::new();
    let (_, desk) = (bus.start_publisher("witness"), bus.start_subscriber("a"));
    bus.run(ms(1500));
    let feed = bus.start_publisher("feed");
    bus.net.lose(move |it| it.from == desk && it.to == feed);
    bus.publish(feed, "a", 3);
    bus.run(ms(300));
    bus.pause(feed);
    bus.run(ms(8500));
    bus.net.heal();
    bus.resume(feed);
    bus.run(ms(1000));
    assert_eq!(bus.story_of(desk, feed), [NewEpoch(feed), Got(feed, 1..=3)]);
}

#[test]
fn a_desk_that_was_paused_for_over_a_window_gets_only_exact_notices() {
    let (mut bus, feed, desk) = following();
    bus.size_socket(desk, 1);
    bus.pause(desk);
    bus.run(ms(15_000));
    bus.size_socket(desk, 1000);
    bus.resume(desk);
    bus.run(ms(2000));
    let account = bus.account(desk, feed, "a");
    assert!(matches!(account[..], [Got(..), Expired(..), Got(..)]), "{account:?}");
}

#[test]
fn a_gap_that_is_named_on_time_brings_no_open_notice() {
    let (mut bus, feed, desk) = following();
    bus.net.lose(|it| matches!(it.body(), Body::Data(_) | Body::Resend(_) | Body::Replay(_) | Body::Parity(_)));
    bus.run(ms(30_000));
    let account = bus.account(desk, feed, "a");
    assert!(matches!(account[..], [Got(..), Expired(..)]), "{account:?}");
}

/// The desk stops for longer than a window while the publisher is silent, and the publisher goes on. The desk's timers then
/// run before it has read its socket, as they do in a process that is far behind.
fn stop_during_a_silence(bus: &mut Bus, feed: Node, desk: Node) {
    bus.pause(feed);
    bus.run(ms(600));
    bus.pause(desk);
    bus.resume(feed);
    bus.run(ms(12_000));
    let (subscriber, now) = bus.subscriber(desk);
    subscriber.handle_datagram(now, feed.address(), b"the first of many");
    while subscriber.poll_transmit(now, &mut [0; 1472]).is_some() {}
    bus.net.heal();
    bus.resume(desk);
    bus.run(ms(2000));
}

#[test]
fn a_publisher_is_not_called_gone_while_its_heartbeats_lie_unread() {
    let (mut bus, feed, desk) = following();
    stop_during_a_silence(&mut bus, feed, desk);
    let story = bus.story(desk);
    assert!(story.contains(&Silent(feed)) && !story.iter().any(|it| matches!(it, GoneFrom(..))), "{story:?}");
}

#[test]
fn nor_is_one_that_has_yet_to_answer() {
    let mut bus = Bus::new();
    let (feed, desk) = (bus.start_publisher("feed"), bus.start_subscriber("a"));
    bus.net.lose(move |it| it.from == desk);
    bus.keep_publishing(feed, "a", 100, ms(100));
    bus.run(ms(500));
    stop_during_a_silence(&mut bus, feed, desk);
    let story = bus.story(desk);
    assert!(story.contains(&NewEpoch(feed)) && !story.iter().any(|it| matches!(it, GoneFrom(..))), "{story:?}");
}
