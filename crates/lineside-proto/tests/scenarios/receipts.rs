//! The receipt of a close says what the desks reported, and takes silence for no good news.

use std::time::Duration;

use lineside_proto::Destination;
use lineside_proto::wire::{Body, Hello, List, Outcome, Packet, Report, Tag};

use crate::harness::{Bus, Datagram, Node, Told, ms};

/// Longer than the default window.
const WINDOW_AND_MORE: Duration = ms(11_000);

/// Confirmed, lost and unheard.
pub fn counts(bus: &mut Bus, feed: Node) -> [u32; 3] {
    let receipt = bus.publisher(feed).0.receipt();
    [receipt.confirmed, receipt.lost, receipt.unheard]
}

pub fn close_and_count(bus: &mut Bus, feed: Node) -> [u32; 3] {
    bus.close(feed);
    bus.run(WINDOW_AND_MORE);
    counts(bus, feed)
}

fn outcome(datagram: &Datagram) -> Option<Outcome> {
    if let Body::Hello(hello) = datagram.body() { Some(hello.report.outcome) } else { None }
}

/// The desk's process ends. Only its last farewell to the publisher arrives, which this returns.
pub fn leave(bus: &mut Bus, desk: Node, feed: Node) -> Vec<u8> {
    let (buffer, mut farewells) = (&mut [0; 1472], Vec::new());
    while let Some(sent) = bus.subscriber(desk).0.poll_farewell(buffer) {
        farewells.extend((sent.to == Destination::Peer(feed.address())).then(|| buffer[..sent.len].to_vec()));
    }
    bus.crash(desk);
    assert!(farewells.len() > 1, "one lost datagram would make it unheard");
    let ((publisher, now), last) = (bus.publisher(feed), farewells.pop().unwrap());
    publisher.handle_datagram(now, desk.address(), &last);
    last
}

#[test]
fn only_desks_that_want_its_topics_are_counted() {
    let (mut bus, feed, _) = Bus::pair();
    bus.start_subscriber("a");
    bus.start_subscriber("other.>");
    bus.start_publisher("neighbour");
    bus.run(ms(250));
    bus.publish(feed, "a", 10);
    assert_eq!(close_and_count(&mut bus, feed), [2, 0, 0]);
}

#[test]
fn a_desk_that_got_none_of_the_messages_is_not_confirmed() {
    let (mut bus, feed, _) = Bus::pair();
    let watcher = bus.start_subscriber("a");
    bus.subscriber(watcher).0.set_has_watcher(true);
    bus.declare(feed, "quiet", &["quiet"]);
    bus.start_subscriber("quiet");
    bus.run(ms(250));
    bus.publish(feed, "a", 10);
    bus.run(ms(500));
    let [_stays, leaves] = ["a"; 2].map(|it| bus.start_subscriber(it));
    bus.run(ms(500));
    leave(&mut bus, leaves, feed);
    assert_eq!(close_and_count(&mut bus, feed), [1, 0, 0]);
}

#[test]
fn a_publisher_that_closes_at_birth_is_confirmed() {
    let mut bus = Bus::new();
    let desk = bus.start_subscriber("a");
    bus.run(ms(100));
    let feed = bus.start_publisher("feed");
    bus.publish(feed, "a", 1);
    assert_eq!(close_and_count(&mut bus, feed), [1, 0, 0]);
    bus.assert_got_all(desk, feed, "a");
}

#[test]
fn a_desk_that_was_cut_off_long_before_the_close_is_unheard() {
    let (mut bus, feed, _) = Bus::pair();
    bus.settings.desk_name = Some("d7".into());
    let cut_off = bus.start_subscriber("a");
    bus.run(ms(250));
    bus.net.cut(cut_off);
    bus.publish(feed, "a", 10);
    bus.run(ms(700_000));
    assert_eq!(close_and_count(&mut bus, feed), [1, 0, 1]);
    let text = bus.publisher(feed).0.receipt().to_string();
    assert_eq!(text, format!("1 confirmed, 0 lost, 1 unheard (d7 at {})", cut_off.address()));
}

#[test]
fn a_desk_that_answers_but_gets_no_messages_is_not_confirmed() {
    let (mut bus, feed, _) = Bus::pair();
    bus.net.lose(Datagram::carries_messages);
    bus.publish(feed, "a", 10);
    let [confirmed, lost, unheard] = close_and_count(&mut bus, feed);
    assert_eq!([confirmed, lost + unheard], [0, 1]);
}

#[test]
fn a_desk_that_lost_messages_stays_lost_whether_it_finishes_or_leaves() {
    for leaves in [false, true] {
        let (mut bus, feed, desk) = Bus::pair();
        bus.net.lose(Datagram::carries_messages);
        bus.publish(feed, "a", 10);
        bus.run(WINDOW_AND_MORE);
        bus.net.heal();
        bus.publish(feed, "a", 10);
        bus.run(ms(100));
        assert_eq!(bus.account(desk, feed, "a"), [Told::Expired(feed, 1..=10), Told::Got(feed, 11..=20)]);
        if leaves {
            leave(&mut bus, desk, feed);
        }
        assert_eq!(close_and_count(&mut bus, feed), [0, 1, 0]);
    }
}

#[test]
fn messages_that_expired_in_a_desks_own_queue_count_as_lost() {
    let (mut bus, feed, desk) = Bus::pair();
    bus.set_away(desk, true);
    bus.publish(feed, "a", 3000);
    bus.run(ms(20_000));
    assert!(bus.subscriber(desk).0.counters().messages_lost > 0);
    assert_eq!(close_and_count(&mut bus, feed), [0, 1, 0]);
}

#[test]
fn a_desk_that_catches_up_while_the_publisher_lingers_confirms() {
    let (mut bus, feed, desk) = Bus::pair();
    bus.net.cut(desk);
    bus.publish(feed, "a", 100);
    bus.close(feed);
    bus.run(ms(8000));
    assert_eq!(counts(&mut bus, feed), [0, 0, 1]);
    bus.net.heal();
    bus.run(ms(3000));
    assert_eq!(counts(&mut bus, feed), [1, 0, 0]);
}

#[test]
fn an_open_notice_for_lateness_is_no_loss_if_every_message_then_comes() {
    let (mut bus, feed, desk) = Bus::pair();
    let (publisher, now) = bus.publisher(feed);
    publisher.note_collected(now);
    bus.run(WINDOW_AND_MORE);
    assert!(bus.subscriber(desk).0.counters().loss_notices > 0);
    bus.publisher(feed).0.note_collected(lineside_proto::Instant::NEVER);
    bus.publish(feed, "a", 10);
    assert_eq!(close_and_count(&mut bus, feed), [1, 0, 0]);
}

#[test]
fn a_receipt_is_repeated_until_it_is_answered_and_then_stops() {
    let (mut bus, feed, desk) = Bus::pair();
    let receipts = bus.net.record(move |it| it.from == desk && outcome(it) == Some(Outcome::Complete));
    let (mut to_lose, mut answers_to_lose) = (0..3, 0..2);
    bus.net.lose(move |it| outcome(it) == Some(Outcome::Complete) && to_lose.next().is_some());
    bus.net.lose(move |it| matches!(it.body(), Body::Welcome(_)) && answers_to_lose.next().is_some());
    bus.publish(feed, "a", 10);
    assert_eq!(close_and_count(&mut bus, feed), [1, 0, 0]);
    assert_eq!(receipts.borrow().len(), 3 + 2 + 1);
}

#[test]
fn receipts_stop_when_the_publisher_has_left() {
    let (mut bus, feed, desk) = Bus::closing_briefly().with_pair();
    let hellos = bus.net.record(move |it| it.from == desk && outcome(it).is_some());
    bus.net.lose(move |it| it.from == desk);
    bus.close(feed);
    bus.run(ms(1000));
    assert!(!hellos.take().is_empty());
    bus.run(ms(5000));
    assert_eq!((hellos.borrow().len(), counts(&mut bus, feed)), (0, [0, 0, 1]));
}

#[test]
fn a_desk_that_no_answer_reaches_is_unheard() {
    let (mut bus, feed, _) = Bus::pair();
    let shut_out = bus.start_subscriber("a");
    bus.net.lose(move |it| it.to == shut_out && !it.is_multicast);
    bus.publish(feed, "a", 10);
    assert_eq!(close_and_count(&mut bus, feed), [1, 0, 1]);
}

#[test]
fn a_desk_that_no_name_reaches_is_not_confirmed() {
    let mut bus = Bus::new();
    bus.net.lose(|it| matches!(it.body(), Body::Catalog(_)));
    let (mut bus, feed, _) = bus.with_pair();
    bus.publish(feed, "a", 10);
    assert_eq!(close_and_count(&mut bus, feed), [0, 0, 1]);
}

#[test]
fn a_desk_that_leaves_confirms_only_if_it_had_the_last_message() {
    for (missed, published_later, confirmed) in [(0, 0, 1), (1, 0, 0), (0, 1, 0)] {
        let (mut bus, feed, desk) = Bus::pair();
        bus.publish(feed, "a", 10);
        bus.run(ms(100));
        bus.publish(feed, "a", missed);
        leave(&mut bus, desk, feed);
        bus.publish(feed, "a", published_later);
        assert_eq!(close_and_count(&mut bus, feed), [confirmed, 0, 0]);
    }
}

#[test]
fn a_desk_that_has_unsubscribed_or_came_after_the_close_is_not_counted() {
    let (mut bus, feed, _) = Bus::pair();
    let former = bus.start_subscriber("other");
    let subscription = bus.subscribe(former, "a", Duration::ZERO);
    bus.publish(feed, "a", 10);
    bus.run(ms(500));
    bus.unsubscribe(former, subscription);
    bus.run(ms(500));
    bus.close(feed);
    bus.run(ms(1000));
    bus.start_subscriber("a");
    bus.run(WINDOW_AND_MORE);
    assert_eq!(counts(&mut bus, feed), [1, 0, 0]);
}

#[test]
fn a_desk_that_drops_one_topic_with_a_notice_is_lost() {
    for is_queued in [false, true] {
        let mut bus = Bus::new();
        let (feed, desk) = (bus.start_publisher("feed"), bus.start_subscriber("kept"));
        let dropped = bus.subscribe(desk, "dropped", Duration::ZERO);
        ["kept", "dropped"].into_iter().for_each(|topic| bus.publish(feed, topic, 1));
        bus.run(ms(500));
        if is_queued {
            bus.set_away(desk, true)
        } else {
            bus.net.cut(desk)
        }
        bus.publish(feed, "dropped", 10);
        bus.run(ms(1000));
        bus.unsubscribe(desk, dropped);
        bus.set_away(desk, false);
        bus.net.heal();
        assert_eq!(close_and_count(&mut bus, feed), [0, 1, 0]);
    }
}

#[test]
fn a_desk_whose_list_refuses_messages_that_it_subscribed_to_is_lost() {
    for (refused_messages, expected) in [(0, [1, 0, 0]), (1, [0, 1, 0])] {
        let (mut bus, feed, desk) = Bus::pair();
        crate::rights::set_list(&mut bus, desk, &[("b", "other")]);
        bus.declare(feed, "b", &["b"]);
        bus.run(ms(100));
        bus.publish(feed, "a", 1);
        bus.publish(feed, "b", refused_messages);
        assert_eq!(close_and_count(&mut bus, feed), expected);
    }
}

#[test]
fn a_loss_that_a_rewind_brings_while_the_publisher_lingers_is_counted() {
    let mut bus = Bus::new();
    let feed = bus.start_publisher("feed");
    bus.publish(feed, "a", 5);
    bus.run(ms(1000));
    let desk = bus.start_subscriber("a");
    bus.run(ms(500));
    bus.publish(feed, "a", 5);
    bus.close(feed);
    bus.run(ms(200));
    assert_eq!(counts(&mut bus, feed), [1, 0, 0]);
    bus.subscribe(desk, "a", ms(1750));
    bus.run(ms(400));
    assert_eq!(counts(&mut bus, feed), [0, 1, 0]);
}

/// Sends the publisher a hello from a port of a made-up host, and returns the token that it is given.
fn say(bus: &mut Bus, feed: Node, port: u16, (token, stamp): (Tag, u64), outcome: Outcome) -> Tag {
    let ((publisher, now), buffer) = (bus.publisher(feed), &mut [0; 1472]);
    let (nonce, report, needs) = (Tag(stamp), Report { outcome, ..Report::default() }, Default::default());
    let hello = Hello {
        nonce,
        stamp: nonce,
        token,
        report,
        needs,
        interests: &[],
        lanes: List::default(),
        cursors: None,
        awaited: None,
    };
    let len = Body::Hello(hello).start(publisher.epoch(), buffer).finish();
    publisher.handle_datagram(now, std::net::SocketAddrV4::new([198, 51, 100, 1].into(), port), &buffer[..len]);
    loop {
        let len = publisher.poll_transmit(now, buffer).expect("no welcome").len;
        if let Body::Welcome(welcome) = Packet::parse(&buffer[..len]).unwrap().body {
            return welcome.token;
        }
    }
}

#[test]
fn a_desk_whose_address_changes_is_counted_once() {
    let mut bus = Bus::new();
    let feed = bus.start_publisher("feed");
    let old = say(&mut bus, feed, 1, (Tag(0), 1), Outcome::Following);
    say(&mut bus, feed, 1, (old, 2), Outcome::Following);
    let new = say(&mut bus, feed, 2, (old, 3), Outcome::Complete);
    assert_eq!(counts(&mut bus, feed), [0, 0, 1], "the new address has yet to be proven");
    say(&mut bus, feed, 2, (new, 4), Outcome::Complete);
    assert_eq!(counts(&mut bus, feed), [1, 0, 0]);
}

#[test]
fn a_hello_that_was_overtaken_or_has_no_token_changes_nothing() {
    let mut bus = Bus::new();
    let feed = bus.start_publisher("feed");
    let token = say(&mut bus, feed, 1, (Tag(0), 1), Outcome::Following);
    say(&mut bus, feed, 1, (token, 3), Outcome::Following);
    say(&mut bus, feed, 1, (token, 2), Outcome::NotFollowing);
    say(&mut bus, feed, 1, (Tag(0), 4), Outcome::Complete);
    say(&mut bus, feed, 2, (Tag(7), 1), Outcome::Complete);
    assert_eq!(counts(&mut bus, feed), [0, 0, 1]);
}

/// An idle publisher stays for only half a second.
#[test]
fn a_thousand_desks_confirm_with_one_hello_each_and_not_all_at_once() {
    let mut bus = Bus::new();
    let feed = bus.start_publisher("feed");
    bus.declare(feed, "a", &["a"]);
    (0..1000).for_each(|_| _ = bus.start_subscriber("a"));
    bus.run(ms(3000));
    let requests = bus.net.record(move |it| it.to == feed && outcome(it).is_some());
    bus.close(feed);
    let in_each_10_ms = Vec::from_iter((0..60).map(|_| (bus.run(ms(10)), requests.take().len()).1));
    assert_eq!(counts(&mut bus, feed), [1000, 0, 0]);
    let (all, most) = (in_each_10_ms.iter().sum::<usize>(), *in_each_10_ms.iter().max().unwrap());
    assert!(all <= 1100 && most <= 200, "{in_each_10_ms:?}");
}
