//! The third promise: a message stays repairable for the window, and what is older is named, not waited for.

use lineside_proto::wire::Body;
use lineside_proto::{Error, MAX_MESSAGE_BYTES, Purpose, TopicId};

use crate::harness::Told::*;
use crate::harness::{Bus, NOW, ms, unnamed};

#[test]
fn a_cut_just_short_of_the_window_loses_nothing() {
    let (mut bus, feed, desk) = Bus::pair();
    bus.net.cut(desk);
    bus.keep_publishing(feed, "a", 200, ms(1));
    bus.run(ms(9800));
    bus.net.heal();
    bus.run(ms(3000));
    bus.stop_publishing();
    bus.run(ms(100));
    assert_eq!(bus.story(desk), [NewEpoch(feed), Silent(feed), Back(feed), Got(feed, 1..=12_800)]);
}

#[test]
fn a_cut_longer_than_the_window_names_exactly_what_expired_and_goes_live_again() {
    let (mut bus, feed, desk) = Bus::pair();
    bus.publish(feed, "a", 5);
    bus.run(ms(100));
    bus.net.cut(desk);
    bus.publish(feed, "a", 20);
    bus.publish(feed, "new", 3);
    bus.run(ms(1000));
    bus.publish(feed, "a", 10);
    bus.run(ms(9500));
    bus.net.heal();
    bus.run(ms(250));
    bus.publish(feed, "a", 1);
    bus.run(ms(2));
    assert_eq!(
        bus.account(desk, feed, "a"),
        [Got(feed, 1..=5), GoneFrom(feed, 6), Expired(feed, 6..=25), Got(feed, 26..=36)]
    );
    assert_eq!(bus.account(desk, feed, "new"), [Expired(feed, 1..=3)]);
}

#[test]
fn a_long_cut_under_load_loses_only_what_was_older_than_the_window() {
    let (mut bus, feed, desk) = Bus::pair();
    bus.net.cut(desk);
    bus.keep_publishing(feed, "a", 200, ms(1));
    bus.run(ms(15_000));
    bus.net.heal();
    bus.run(ms(3000));
    bus.stop_publishing();
    bus.run(ms(100));
    let account = bus.account(desk, feed, "a");
    let [GoneFrom(_, 1), Expired(_, lost), Got(_, got)] = &account[..] else { panic!("{account:?}") };
    // The window's edge moves on until the next heartbeat ends the silence.
    assert!(*lost.start() == 1 && (4999..=5050).contains(lost.end()), "{account:?}");
    assert_eq!(*got, lost.end() + 1..=18_000);
}

#[test]
fn a_gap_that_cannot_be_repaired_holds_its_stream_for_the_window_and_no_longer() {
    let (mut bus, feed, desk) = Bus::pair();
    bus.net.lose_next(1, Purpose::Data);
    bus.net.lose(move |datagram| datagram.from == desk || datagram.purpose == Purpose::Parity);
    bus.publish(feed, "a", 1);
    bus.run(ms(500));
    bus.publish(feed, "a", 2);
    bus.run(ms(9400));
    assert_eq!(bus.account(desk, feed, "a"), []);
    bus.run(ms(200));
    assert_eq!(bus.account(desk, feed, "a"), [Expired(feed, 1..=1), Got(feed, 2..=3)]);
}

#[test]
fn a_gap_holds_up_only_its_own_stream() {
    let (mut bus, feed, desk) = Bus::pair();
    bus.declare(feed, "b", &["b"]);
    bus.run(ms(250));
    bus.net.cut(desk);
    bus.publish(feed, "a", 1);
    bus.run(ms(100));
    bus.net.heal();
    bus.net.lose(move |datagram| datagram.from == desk || datagram.purpose == Purpose::Parity);
    bus.publish(feed, "a", 1);
    bus.publish(feed, "b", 1);
    bus.run(ms(5));
    assert_eq!(bus.story(desk), [NewEpoch(feed), Got(feed, 1..=1)]);
    bus.assert_got_all(desk, feed, "b");
}

#[test]
fn a_gap_is_named_though_its_publisher_is_never_heard_again() {
    let (mut bus, feed, desk) = Bus::pair();
    bus.net.lose_next(1, Purpose::Data);
    bus.net.lose(move |datagram| datagram.from == desk || datagram.purpose == Purpose::Parity);
    for _ in 0..2 {
        bus.publish(feed, "a", 1);
        bus.run(ms(5));
    }
    bus.crash(feed);
    bus.run(ms(11_000));
    assert_eq!(
        bus.story(desk),
        [NewEpoch(feed), Silent(feed), Expired(feed, 1..=1), Got(feed, 2..=2), GoneFrom(feed, 3), unnamed(feed)]
    );
}

#[test]
fn a_gap_is_named_though_its_publisher_died_before_saying_where_the_stream_starts() {
    let mut bus = Bus::new();
    let (desk, feed) = (bus.start_subscriber(">"), bus.start_publisher("feed"));
    bus.run(ms(250));
    bus.net.lose(move |datagram| datagram.from == desk || datagram.purpose != Purpose::Control);
    bus.publish(feed, "late", 2);
    bus.run(ms(100));
    bus.crash(feed);
    bus.run(ms(10_500));
    assert_eq!(bus.account(desk, feed, "late"), [Expired(feed, 1..=2), GoneFrom(feed, 3)]);
}

#[test]
fn a_gap_in_a_stream_older_than_its_subscription_is_named_though_the_publisher_never_said_where_to_start() {
    let mut bus = Bus::new();
    let (desk, feed) = (bus.start_subscriber("nothing"), bus.start_publisher("feed"));
    bus.declare(feed, "a", &["a"]);
    bus.run(ms(250));
    bus.net.lose(move |datagram| datagram.from == desk || datagram.purpose != Purpose::Control);
    bus.subscribe(desk, "a", NOW);
    bus.publish(feed, "a", 2);
    bus.run(ms(100));
    bus.crash(feed);
    bus.run(ms(10_500));
    assert_eq!(bus.account(desk, feed, "a"), [Expired(feed, 1..=2), GoneFrom(feed, 3)]);
}

#[test]
fn a_subscription_made_during_a_long_silence_gets_no_notice_of_what_came_before() {
    let mut bus = Bus::new();
    let (desk, feed) = (bus.start_subscriber("a"), bus.start_publisher("feed"));
    bus.publish(feed, "b", 1);
    bus.run(ms(250));
    // The name of a new topic is lost, so the desk cannot be sure that what follows is unwanted.
    bus.net.lose(|datagram| matches!(datagram.body(), Body::Catalog(_)));
    bus.publish(feed, "c", 1);
    bus.publish(feed, "b", 2);
    bus.run(ms(250));
    bus.net.cut(feed);
    bus.run(ms(11_000));
    bus.subscribe(desk, "b", ms(0));
    bus.run(ms(500));
    bus.net.heal();
    bus.publish(feed, "b", 1);
    bus.run(ms(500));
    assert_eq!(bus.account(desk, feed, "b"), [Got(feed, 4..=4)]);
}

#[test]
fn part_of_a_message_is_never_delivered() {
    let (mut bus, feed, desk) = Bus::pair();
    let mut packets = 0..;
    bus.net.lose(move |datagram| datagram.purpose == Purpose::Data && packets.next() == Some(30));
    bus.net.lose(move |datagram| datagram.from == desk || datagram.purpose == Purpose::Parity);
    bus.try_publish(feed, "a", 50_000).unwrap();
    bus.publish(feed, "a", 1);
    bus.run(ms(10_200));
    assert_eq!(bus.account(desk, feed, "a"), [Expired(feed, 1..=1), Got(feed, 2..=2)]);
    assert_eq!(bus.subscriber(desk).0.counters().held_bytes, 0);
}

#[test]
fn the_window_is_the_one_that_the_publisher_states() {
    let mut bus = Bus::new();
    let desk = bus.start_subscriber("a");
    bus.settings.window = ms(60_000);
    let feed = bus.start_publisher("feed");
    bus.publish(feed, "a", 1);
    bus.run(ms(250));
    bus.net.cut(desk);
    bus.publish(feed, "a", 1);
    bus.run(ms(59_000));
    bus.net.heal();
    bus.run(ms(250));
    bus.assert_got_all(desk, feed, "a");
}

#[test]
fn a_full_window_refuses_messages_and_keeps_those_it_took() {
    let mut bus = Bus::new();
    bus.settings.window_bytes = 1 << 20;
    let (feed, desk) = (bus.start_publisher("feed"), bus.start_subscriber("a"));
    bus.net.cut(desk);
    let refusal = std::iter::repeat_with(|| bus.try_publish(feed, "a", 1000)).find_map(Result::err);
    assert_eq!(refusal, Some(Error::WindowFull { limit_bytes: 1 << 20 }));
    // Their window begins when the pacer has let them out.
    assert!((0..100).any(|_| {
        bus.run(ms(1));
        bus.publisher(feed).0.unsent_bytes() == 0
    }));
    bus.run(ms(9000));
    assert!(bus.try_publish(feed, "a", 1000).is_err());
    assert!(bus.publisher(feed).0.memory_bytes() <= 1 << 20);
    bus.net.heal();
    bus.run(ms(1001));
    bus.try_publish(feed, "a", 1000).unwrap();
    bus.run(ms(100));
    bus.assert_got_all(desk, feed, "a");
}

#[test]
fn a_refused_call_uses_no_number() {
    let (mut bus, feed, desk) = Bus::pair();
    assert!(matches!(bus.try_publish(feed, "a", MAX_MESSAGE_BYTES + 1), Err(Error::MessageTooLarge { .. })));
    assert!(matches!(bus.try_publish(feed, "a.*", 1), Err(Error::BadTopic { .. })));
    let (publisher, now) = bus.publisher(feed);
    assert_eq!(publisher.publish(now, TopicId(7), b""), Err(Error::UnknownTopic { id: 7 }));
    assert!(matches!(publisher.declare_stream(now, "other", &["b", "a"]), Err(Error::TopicTaken { .. })));
    assert_eq!(bus.try_publish(feed, "a", 1), Ok(1));
    bus.close(feed);
    assert_eq!(bus.try_publish(feed, "a", 1), Err(Error::Closed));
    bus.run(ms(1000));
    assert_eq!(bus.story(desk), [NewEpoch(feed), Got(feed, 1..=1), Closed(feed)]);
}

#[test]
fn data_that_ends_a_long_silence_does_not_expire_what_is_still_repairable() {
    for knows_its_start in [true, false] {
        let (mut bus, feed, desk) = Bus::pair();
        bus.net.lose(move |datagram| datagram.from == desk && !knows_its_start);
        bus.declare(feed, "b", &["b"]);
        bus.run(ms(250));
        bus.net.cut(desk);
        bus.run(ms(11_000));
        bus.publish(feed, "b", 1);
        bus.run(ms(500));
        bus.net.heal();
        bus.net.lose(|datagram| datagram.purpose == Purpose::Control);
        bus.publish(feed, "b", 1);
        bus.run(ms(100));
        bus.net.heal();
        bus.run(ms(250));
        assert_eq!(bus.account(desk, feed, "b"), [GoneFrom(feed, 1), Got(feed, 1..=2)]);
    }
}

/// After a silence of seconds the data would be dropped as a possible recording.
#[test]
fn data_that_ends_a_silence_longer_than_a_short_window_expires_nothing() {
    let mut bus = Bus::new();
    bus.settings.window = ms(500);
    let (feed, desk) = (bus.start_publisher("feed"), bus.start_subscriber("a"));
    bus.declare(feed, "a", &["a"]);
    bus.run(ms(250));
    bus.net.cut(desk);
    bus.run(ms(1000));
    bus.publish(feed, "a", 1);
    bus.run(ms(100));
    bus.net.heal();
    bus.net.lose(|datagram| datagram.purpose == Purpose::Control);
    bus.publish(feed, "a", 1);
    bus.run(ms(100));
    bus.net.heal();
    bus.run(ms(250));
    assert_eq!(bus.account(desk, feed, "a"), [GoneFrom(feed, 1), Got(feed, 1..=2)]);
}

#[test]
fn a_message_stays_repairable_for_the_window_though_its_publisher_closes() {
    for cut in [700, 9800] {
        let (mut bus, feed, desk) = Bus::pair();
        bus.net.cut(desk);
        bus.publish(feed, "a", 2);
        bus.close(feed);
        bus.run(ms(cut));
        bus.net.heal();
        bus.run(ms(20_000));
        assert_eq!(bus.account(desk, feed, "a"), [Got(feed, 1..=2)], "{:?}", bus.story(desk));
        assert_eq!(bus.story(desk).last(), Some(&Closed(feed)));
    }
}

#[test]
fn a_publisher_that_opens_publishes_and_closes_during_a_pause_is_delivered() {
    for pause in [700, 9000] {
        let (mut bus, _, desk) = Bus::pair();
        bus.pause(desk);
        let job = bus.start_publisher("job");
        bus.publish(job, "alarm", 1);
        bus.close(job);
        bus.run(ms(pause));
        bus.resume(desk);
        bus.run(ms(20_000));
        assert_eq!(bus.account(desk, job, "alarm"), [Got(job, 1..=1)], "{:?}", bus.story(desk));
    }
}

#[test]
fn a_close_lasts_until_the_last_message_has_left_the_window_whatever_the_desks_do() {
    for (idle, lasts) in [(0, 10_250), (4000, 6250), (20_000, 500)] {
        let (mut bus, feed, _healthy) = Bus::pair();
        let [paused, deaf] = [(); 2].map(|()| bus.start_subscriber(">"));
        bus.run(ms(200));
        bus.pause(paused);
        bus.net.lose(move |packet| packet.to == deaf && packet.purpose != Purpose::Control);
        bus.publish(feed, "a", 100);
        bus.run(ms(idle));
        bus.close(feed);
        for (wait, is_finished) in [(lasts - 10, false), (70, true)] {
            bus.run(ms(wait));
            let (publisher, now) = bus.publisher(feed);
            assert_eq!(publisher.is_finished(now), is_finished, "after {idle} ms with no message");
        }
    }
}
