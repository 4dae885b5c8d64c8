//! A rewind that falls short says so, with the range where that is known.

use lineside_seeds::KnownBug;

use crate::harness::Told::*;
use crate::harness::{Bus, NOW, Node, ms, unnamed};

const MINUTE: std::time::Duration = ms(60_000);

/// A publisher that has lived for over a minute, and has published one message in each of the last 30 seconds.
fn after_30_messages() -> (Bus, Node) {
    let mut bus = Bus::new();
    let feed = bus.start_publisher("feed");
    bus.run(ms(40_000));
    bus.keep_publishing(feed, "a", 100, ms(1000));
    bus.run(ms(30_500));
    bus.stop_publishing();
    (bus, feed)
}

/// A publisher of "a" has published five messages and ended, beside a witness. A desk that wanted nothing may have seen that.
fn after_an_end(end: fn(&mut Bus, Node), has_desk: bool) -> (Bus, Node, Option<Node>) {
    let mut bus = Bus::new();
    bus.start_publisher("witness");
    let desk = has_desk.then(|| bus.start_subscriber("other"));
    bus.run(MINUTE * 2);
    let old = bus.start_publisher("feed");
    bus.publish(old, "a", 5);
    bus.run(ms(2000));
    end(&mut bus, old);
    bus.run(ms(1000));
    bus.start_publisher("feed");
    bus.run(ms(12_000));
    (bus, old, desk)
}

#[test]
fn a_rewind_past_the_window_names_exactly_what_has_expired() {
    for (rewind, first) in [(MINUTE, 1), (ms(20_000), 11)] {
        let (mut bus, feed) = after_30_messages();
        let desk = bus.start_subscriber("other");
        bus.subscribe(desk, "a", rewind);
        bus.run(ms(1000));
        assert_eq!(bus.account(desk, feed, "a"), [Expired(feed, first..=20), Got(feed, 21..=30)]);
        assert_eq!(bus.screen(desk).blackouts, []);
    }
}

#[test]
fn a_rewind_past_the_window_names_nothing_if_nothing_was_published_then() {
    let (mut bus, feed) = after_30_messages();
    bus.run(ms(30_000));
    bus.publish(feed, "a", 1);
    let desk = bus.start_subscriber("other");
    bus.subscribe(desk, "a", ms(25_000));
    bus.run(ms(1000));
    assert_eq!(bus.account(desk, feed, "a"), [Got(feed, 31..=31)]);
}

#[test]
fn a_rewind_past_the_window_of_a_stream_that_is_followed_names_all_that_it_passed_over() {
    let (mut bus, feed) = after_30_messages();
    let desk = bus.start_subscriber("a");
    bus.run(ms(500));
    bus.publish(feed, "a", 1);
    bus.run(ms(500));
    bus.subscribe(desk, "a", MINUTE);
    bus.run(ms(500));
    assert_eq!(bus.account(desk, feed, "a"), [Got(feed, 31..=31), Overtaken(feed, 1..=30)]);
}

#[test]
fn a_new_desks_rewind_over_an_end_that_a_witness_saw_gets_the_open_notice() {
    for end in [Bus::crash, Bus::close] {
        for (rewind, is_reached) in [(MINUTE, true), (ms(11_000), false)] {
            let (mut bus, old, _) = after_an_end(end, false);
            let desk = bus.start_subscriber("other");
            bus.subscribe(desk, "a", rewind);
            bus.run(ms(1500));
            assert_eq!(bus.story_of(desk, old), Vec::from_iter(is_reached.then_some(unnamed(old))));
        }
    }
}

#[test]
fn a_rewind_over_an_end_is_behind_until_its_notice_has_come() {
    for desk_age in [ms(200), ms(3000)] {
        let (mut bus, old, _) = after_an_end(Bus::crash, false);
        let desk = bus.start_subscriber("other");
        bus.run(desk_age);
        bus.subscribe(desk, "a", MINUTE);
        let is_behind = |bus: &mut Bus| {
            let (subscriber, now) = bus.subscriber(desk);
            subscriber.freshness(now, "a").is_some_and(|it| it.is_behind)
        };
        for _ in 0..150 {
            assert!(is_behind(&mut bus) || bus.story_of(desk, old) == [unnamed(old)]);
            bus.run(ms(10));
        }
        assert!(!is_behind(&mut bus));
    }
}

#[test]
fn a_later_rewind_over_an_end_from_before_the_desks_start_gets_one_open_notice() {
    let (mut bus, old, _) = after_an_end(Bus::crash, false);
    let desk = bus.start_subscriber("a");
    for notices in 1..=2 {
        bus.run(ms(2000));
        bus.subscribe(desk, "b", NOW);
        bus.subscribe(desk, "a", MINUTE);
        bus.run(ms(1500));
        assert_eq!(bus.story_of(desk, old), vec![unnamed(old); notices]);
    }
}

#[test]
fn a_rewind_over_an_end_that_the_desk_saw_names_its_stream() {
    for is_crash in [true, false] {
        let (mut bus, old, desk) = after_an_end(if is_crash { Bus::crash } else { Bus::close }, true);
        let desk = desk.unwrap();
        bus.subscribe(desk, "a", MINUTE);
        bus.run(ms(1500));
        assert_eq!(bus.account(desk, old, "a"), [if is_crash { GoneFrom(old, 1) } else { Gone(old, 1..=5) }]);
    }
}

#[test]
fn a_rewind_over_a_close_that_the_desk_has_forgotten_gets_the_open_notice() {
    let (mut bus, old, desk) = after_an_end(Bus::close, true);
    bus.run(ms(70_000));
    bus.subscribe(desk.unwrap(), "a", MINUTE * 2);
    bus.run(ms(1500));
    assert_eq!(bus.story_of(desk.unwrap(), old), [unnamed(old)]);
}

#[test]
fn a_rewind_to_before_any_known_publisher_is_told_that_time_as_a_blackout() {
    let mut bus = Bus::new();
    bus.run(MINUTE);
    let old = bus.start_publisher("feed");
    bus.publish(old, "a", 5);
    bus.run(ms(1000));
    bus.crash(old);
    bus.start_publisher("feed");
    bus.run(ms(5000));
    let desk = bus.start_subscriber("other");
    bus.subscribe(desk, "a", ms(20_000));
    bus.run(ms(1000));
    let blackouts = &bus.screen(desk).blackouts;
    assert!(matches!(blackouts[..], [length] if (ms(15_000)..ms(15_100)).contains(&length)), "{blackouts:?}");
    assert!(!bus.subscriber(desk).0.cuts().has_ended_blackout, "it was taken for a cut");
}

#[test]
fn a_rewind_over_an_end_whose_only_witness_has_gone_gets_the_open_notice() {
    // The witness goes before the rewind, or before it can be asked.
    for (end, gone_for) in [(Bus::close as fn(&mut Bus, Node), ms(3000)), (Bus::crash, ms(3000)), (Bus::crash, NOW)] {
        let mut bus = Bus::closing_briefly();
        bus.run(MINUTE);
        bus.settings.scope = vec!["other".to_owned()];
        let witness = bus.start_publisher("witness");
        bus.settings.scope.clear();
        let old = bus.start_publisher("feed");
        bus.keep_publishing(old, "a", 100, ms(100));
        bus.run(ms(6000));
        bus.crash(old);
        bus.start_publisher("feed");
        bus.run(ms(2000));
        let desk = bus.start_subscriber("other");
        bus.run(ms(1000));
        end(&mut bus, witness);
        bus.run(gone_for);
        bus.subscribe(desk, "a", gone_for + ms(6000));
        bus.run(ms(12_000));
        assert_eq!(bus.story_of(desk, old), [unnamed(old)], "{gone_for:?}");
    }
}

/// A desk follows "a" of a publisher that has just crashed and restarted, beside a witness.
fn just_after_a_restart(is_away: bool) -> (Bus, Node, Node) {
    let mut bus = Bus::new();
    bus.start_publisher("witness");
    let (desk, old) = (bus.start_subscriber("a"), bus.start_publisher("feed"));
    bus.subscribe(desk, "unknown", NOW);
    bus.publish(old, "a", 5);
    bus.run(ms(5000));
    bus.set_away(desk, is_away);
    bus.crash(old);
    bus.start_publisher("feed");
    bus.run(ms(400));
    (bus, desk, old)
}

#[test]
fn a_witness_does_not_repeat_the_notice_that_a_rewind_has_had() {
    let (mut bus, desk, old) = just_after_a_restart(false);
    bus.subscribe(desk, "b", ms(3000));
    bus.run(ms(5000));
    assert_eq!(bus.account(desk, old, ">"), [unnamed(old), unnamed(old)]);
}

#[test]
fn a_notice_that_is_still_unread_serves_a_rewind_too() {
    let (mut bus, desk, old) = just_after_a_restart(true);
    bus.subscribe(desk, "b", ms(3000));
    bus.set_away(desk, false);
    bus.run(ms(5000));
    assert_eq!(bus.account(desk, old, ">"), [unnamed(old)]);
}

#[test]
fn dropping_another_topic_does_not_widen_the_notice_for_a_rewind_into_a_closed_epoch() {
    let mut bus = Bus::new();
    let (feed, desk) = (bus.start_publisher("feed"), bus.start_subscriber("b"));
    let other = bus.subscribe(desk, "c", NOW);
    ["a", "b", "c"].into_iter().for_each(|topic| bus.publish(feed, topic, 3));
    bus.run(ms(2000));
    bus.publish(feed, "a", 2);
    bus.close(feed);
    bus.run(ms(500));
    bus.subscribe(desk, "a", ms(1000));
    bus.unsubscribe(desk, other);
    bus.run(ms(500));
    assert_eq!(bus.account(desk, feed, "a"), [Gone(feed, 4..=5)]);
}

#[test]
fn a_rewind_that_reaches_no_end_casts_no_doubt_though_an_earlier_one_did() {
    let (mut bus, desk, _) = just_after_a_restart(false);
    bus.subscribe(desk, "b", MINUTE);
    bus.run(ms(5000));
    let told = bus.screen(desk).signs.len();
    bus.subscribe(desk, "c", ms(100));
    bus.run(ms(1000));
    assert_eq!(bus.screen(desk).signs[told..], []);
}

#[test]
fn a_rewind_over_the_only_publishers_crash_gets_a_loss() {
    KnownBug::new("A rewind over the crash of a bus's only publisher gives only a blackout")
        .breaks("no loss", 1)
        .in_script(|| {
            let mut bus = Bus::new();
            bus.run(MINUTE);
            let old = bus.start_publisher("feed");
            bus.publish(old, "a", 5);
            bus.run(ms(3000));
            bus.crash(old);
            bus.start_publisher("feed");
            bus.run(ms(3000));
            let desk = bus.start_subscriber("other");
            bus.subscribe(desk, "a", ms(8000));
            bus.run(ms(3000));
            let (subscriber, now) = bus.subscriber(desk);
            assert!(subscriber.has_short_rewind(now));
            assert!(subscriber.counters().loss_notices > 0, "no loss");
        });
}

#[test]
fn an_unanswered_rewinds_notice_names_nothing_from_before_the_rewind() {
    KnownBug::new("An unanswered rewind is taken to reach the whole window").breaks("too wide", 1).in_script(|| {
        let mut bus = Bus::new();
        let (feed, desk) = (bus.start_publisher("feed"), bus.start_subscriber("other"));
        bus.keep_publishing(feed, "a", 100, ms(100));
        bus.run(ms(8000));
        bus.subscribe(desk, "a", NOW);
        bus.run(ms(1500));
        bus.net.cut(desk);
        bus.run(ms(500));
        bus.subscribe(desk, "a", ms(3000));
        bus.run(ms(12_000));
        let account = bus.account(desk, feed, "a");
        let named = account.iter().find_map(|it| if let Overtaken(_, range) = it { Some(range) } else { None });
        assert!(*named.expect("the rewind is silent").start() >= 60, "too wide: {account:?}");
    });
}
