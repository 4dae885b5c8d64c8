//! Genuine traffic, played back later. These tests have no envelope to catch copies, so the protocol stands alone.

use std::time::Duration;

use lineside_proto::Purpose;
use lineside_proto::wire::Body;
use lineside_seeds::KnownBug;

use crate::harness::Told::*;
use crate::harness::{Bus, Datagram, Fate, Node, count_expired, ms, unnamed};

/// Plays a tape to one process, at a believable pace, and lets the bus run on.
fn play(bus: &mut Bus, tape: &[Datagram], to: Node) {
    assert!(!tape.is_empty());
    for datagram in tape {
        bus.net.inject(bus.now(), Datagram { to, ..datagram.clone() });
        bus.run(Duration::from_micros(500));
    }
    bus.run(ms(1000));
}

#[test]
fn traffic_withheld_from_a_desk_is_not_live_when_played_after_its_publisher_died() {
    for delay in [ms(2500), ms(60_000)] {
        let (mut bus, feed, desk) = Bus::closing_briefly().with_pair();
        let _keeps_the_lane_in_use = bus.start_subscriber(">");
        bus.publish(feed, "a", 5);
        bus.run(ms(100));
        let tape = bus.net.record(move |datagram| datagram.to == desk);
        bus.net.cut(desk);
        bus.keep_publishing(feed, "a", 100, ms(2));
        bus.run(ms(500));
        bus.close(feed);
        bus.run(delay);
        bus.net.heal();

        play(&mut bus, &tape.take(), desk);
        let story = [NewEpoch(feed), Got(feed, 1..=5), Silent(feed), GoneFrom(feed, 6), unnamed(feed)];
        assert_eq!(bus.story(desk), story[..if delay > bus.settings.window { 5 } else { 3 }]);
    }
}

/// Two machines that booted together read the same time, so a recorded stamp can look fresh.
#[test]
fn only_the_answer_to_a_desks_own_nonce_begins_an_epoch() {
    const NONCE_AT: usize = 11;
    for (change, is_believed) in [(0, true), (1, false)] {
        let mut bus = Bus::new();
        let (feed, desk) = (bus.start_publisher("feed"), bus.start_subscriber("a"));
        let is_welcome = |it: &Datagram| matches!(it.body(), Body::Welcome(_));
        let welcomes = bus.net.record(is_welcome);
        bus.net.lose(is_welcome);
        bus.publish(feed, "a", 1);
        bus.run(ms(100));
        let welcome = welcomes.take().pop().unwrap();
        let mut bytes = welcome.bytes.to_vec();
        bytes[NONCE_AT] ^= change;
        play(&mut bus, &[Datagram { bytes: bytes.into(), ..welcome }], desk);
        assert_eq!(bus.story(desk), if is_believed { vec![NewEpoch(feed), Got(feed, 1..=1)] } else { vec![] });
    }
}

/// A first welcome is believed for ten seconds. A life that is heard so late seems younger than its successor.
#[test]
fn a_closed_life_that_is_heard_seconds_late_is_no_twin_of_its_successor() {
    for delay in [3_000, 6_000, 9_800] {
        let mut bus = Bus::new();
        let old = bus.start_publisher("feed");
        bus.run(ms(3000));
        bus.net.filter(move |it, _| if it.from == old { Fate::Late(ms(delay)) } else { Fate::Arrives });
        let desk = bus.start_subscriber("a");
        bus.publish(old, "a", 5);
        bus.run(ms(100));
        bus.close(old);
        bus.run(ms(100));
        let new = bus.start_publisher("feed");
        bus.publish(new, "a", 5);
        bus.run(ms(35_000));
        assert_eq!(bus.story_of(desk, new), [NewEpoch(new), Got(new, 1..=5)], "{delay} ms late");
        let story = bus.story_of(desk, old);
        assert!(!story.is_empty() && !story.contains(&NewEpoch(old)), "{delay} ms late: {story:?}");
    }
}

#[test]
fn a_publisher_whose_clock_stood_still_is_not_mistaken_for_a_recording() {
    let (mut bus, feed, desk) = Bus::pair();
    bus.pause(feed);
    bus.set_drift(feed, -999_999);
    bus.run(ms(30_000));
    bus.set_drift(feed, 0);
    bus.resume(feed);
    bus.publish(feed, "a", 5);
    bus.run(ms(200));
    assert_eq!(
        bus.story(desk),
        [NewEpoch(feed), Silent(feed), GoneFrom(feed, 1), unnamed(feed), Back(feed), Got(feed, 1..=5)]
    );
}

#[test]
fn a_publisher_whose_heartbeats_alone_are_lost_is_not_mistaken_for_a_recording() {
    let (mut bus, feed, desk) = Bus::pair();
    bus.keep_publishing(feed, "a", 100, ms(2));
    bus.run(ms(3000));
    bus.net.lose(|datagram| datagram.is_multicast && datagram.purpose == Purpose::Control);
    bus.run(ms(6000));
    bus.stop_publishing();
    bus.run(ms(50));
    bus.assert_got_all(desk, feed, "a");
}

#[test]
fn a_living_publishers_past_is_neither_delivered_to_a_new_desk_nor_reported_lost() {
    let (mut bus, feed, witness) = Bus::pair();
    let tape = bus.net.record(move |datagram| datagram.to == witness);
    bus.net.lose_at_random(0.1);
    bus.keep_publishing(feed, "a", 100, ms(2));
    bus.run(ms(1500));
    bus.stop_publishing();
    bus.net.heal();
    bus.run(ms(12_000));

    let (desk, past) = (bus.start_subscriber(">"), *bus.published(feed, "a").end());
    // The recording comes first, while the desk is at its most credulous, and then again.
    for _ in 0..2 {
        play(&mut bus, &tape.borrow(), desk);
    }
    bus.publish(feed, "a", 5);
    bus.run(ms(100));
    assert_eq!(bus.story(desk), [NewEpoch(feed), Got(feed, past + 1..=past + 5)]);
}

#[test]
fn a_recorded_close_does_not_end_the_next_epoch() {
    let mut bus = Bus::new();
    let (old, witness) = (bus.start_publisher("feed"), bus.start_subscriber(">"));
    let tape = bus.net.record(move |datagram| datagram.to == witness);
    bus.publish(old, "a", 20);
    bus.run(ms(300));
    bus.close(old);
    bus.run(ms(1000));
    bus.net.heal();

    let (new, desk) = (bus.start_publisher("feed"), bus.start_subscriber(">"));
    bus.publish(new, "a", 5);
    play(&mut bus, &tape.borrow(), desk);
    play(&mut bus, &tape.borrow(), desk);
    bus.publish(new, "a", 5);
    bus.run(ms(100));
    assert_eq!(bus.story(desk), [NewEpoch(new), Got(new, 1..=10)]);
}

#[test]
fn a_recording_is_not_delivered_when_the_publisher_dies_before_saying_where_to_start() {
    for is_restarted in [false, true] {
        let (mut bus, feed, witness) = Bus::pair();
        let tape = bus.net.record(move |datagram| datagram.to == witness && datagram.purpose == Purpose::Data);
        bus.publish(feed, "a", 20);
        bus.run(ms(60_000));
        bus.net.heal();

        let desk = bus.start_subscriber(">");
        bus.net.lose(|datagram| matches!(datagram.body(), Body::Located(_)));
        bus.run(ms(200));
        play(&mut bus, &tape.borrow(), desk);
        bus.publish(feed, "a", 5);
        bus.run(ms(100));
        bus.crash(feed);
        _ = is_restarted.then(|| bus.start_publisher("feed"));
        bus.run(ms(11_000));
        let delivered: Vec<_> = bus.account(desk, feed, "a").into_iter().filter(|it| matches!(it, Got(..))).collect();
        assert_eq!(delivered, [Got(feed, 21..=25)]);
    }
}

#[test]
fn under_a_key_a_recorded_host_that_publishers_name_greys_a_screen_only_while_it_is_played() {
    let mut bus = Bus::new();
    bus.settings.is_keyed = true;
    let (mut bus, feed, _) = bus.with_pair();
    bus.net.host = 2;
    let dead = bus.start_publisher("dead");
    let tape = bus.net.record(move |it| it.from == dead && it.to == feed && matches!(it.body(), Body::Heartbeat(_)));
    bus.run(ms(3000));
    bus.crash(dead);
    bus.run(ms(1000));
    bus.net.host = 3;
    let desk = bus.start_subscriber(">");
    for datagram in tape.take() {
        bus.net.inject(bus.now(), datagram);
        bus.run(ms(50));
    }
    bus.run(ms(1000));
    assert!(!bus.screen(desk).is_behind(">"), "{:?}", bus.screen(desk).signs);
}

#[test]
fn under_a_key_no_publisher_vouches_for_a_recording() {
    let mut bus = Bus::new();
    bus.settings.is_keyed = true;
    let (witness, dead) = (bus.start_publisher("witness"), bus.start_publisher("dead"));
    let tape = bus.net.record(move |it| it.from == dead && it.to == witness);
    bus.publish(dead, "a", 1);
    bus.run(ms(3000));
    bus.crash(dead);
    bus.run(ms(62_000));
    let (newcomer, desk) = (bus.start_publisher("newcomer"), bus.start_subscriber("a"));
    let tape = tape.take();
    [witness, newcomer, desk].into_iter().for_each(|to| play(&mut bus, &tape, to));
    bus.run(ms(3000));
    assert_eq!(bus.story(desk), []);
    assert!(!bus.screen(desk).is_behind(">"));
}

#[test]
fn under_a_key_a_recording_under_a_minute_old_causes_one_notice_however_often_it_is_played() {
    let mut bus = Bus::new();
    bus.settings.is_keyed = true;
    let (witness, dead) = (bus.start_subscriber("a"), bus.start_publisher("dead"));
    let tape = bus.net.record(move |it| it.to == witness);
    bus.publish(dead, "a", 1);
    bus.run(ms(3000));
    bus.crash(dead);
    let (desk, tape) = (bus.start_subscriber("a"), tape.take());
    (0..3).for_each(|_| play(&mut bus, &tape, desk));
    bus.run(bus.settings.window + ms(500));
    (0..3).for_each(|_| play(&mut bus, &tape, desk));
    assert_eq!(bus.story(desk), [unnamed(dead)]);
    assert!(!bus.screen(desk).is_behind(">"));
}

#[test]
fn under_a_key_an_old_recording_of_a_close_does_not_replace_a_silent_publisher() {
    assert_recorded_close_leaves_a_silent_publisher_behind(true, ms(62_000));
}

#[test]
fn under_a_key_a_young_recording_of_a_close_does_not_replace_a_silent_publisher() {
    assert_recorded_close_leaves_a_silent_publisher_behind(true, ms(3000));
}

#[test]
fn with_no_key_a_recording_of_a_close_does_not_replace_a_silent_publisher() {
    assert_recorded_close_leaves_a_silent_publisher_behind(false, ms(3000));
}

fn assert_recorded_close_leaves_a_silent_publisher_behind(is_keyed: bool, age: Duration) {
    let mut bus = Bus::closing_briefly();
    bus.settings.is_keyed = is_keyed;
    let (witness, old) = (bus.start_subscriber("a"), bus.start_publisher("feed"));
    let tape = bus.net.record(move |it| it.to == witness);
    bus.run(ms(100));
    bus.close(old);
    bus.run(age);
    bus.net.heal();
    let (mut bus, feed, desk) = bus.with_pair();
    bus.net.cut(feed);
    bus.run(ms(2000));
    play(&mut bus, &tape.take(), desk);
    bus.run(ms(12_000));
    assert!(bus.screen(desk).is_behind("a"), "a recording has ended it");
}

#[test]
fn what_a_later_desk_was_told_of_ends_hides_no_life_from_an_earlier_one() {
    let mut bus = Bus::new();
    bus.settings.is_keyed = true;
    // A heartbeat tells of one end, so a desk asks only if there have been more.
    let [_, earlier] = ["witness", "earlier"].map(|name| bus.start_publisher(name));
    bus.run(ms(100));
    bus.crash(earlier);
    bus.run(ms(2000));
    let desk = bus.start_subscriber("a");
    bus.run(ms(100));
    bus.net.cut(desk);
    let brief = bus.start_publisher("brief");
    bus.publish(brief, "a", 1);
    bus.run(ms(100));
    bus.crash(brief);
    bus.run(ms(5000));
    let tape = bus.net.record(|it| matches!(it.body(), Body::Ends(_)));
    bus.start_subscriber("a");
    bus.run(ms(1000));
    bus.net.heal();
    play(&mut bus, &vec![tape.take().remove(0); 1000], desk);
    assert_eq!(bus.story(desk), [unnamed(brief)]);
}

#[test]
fn recordings_of_a_crowds_start_do_not_make_a_lone_routed_publisher_wait_its_turn() {
    let mut bus = Bus::new();
    (bus.settings.is_keyed, bus.settings.ttl) = (true, 3);
    let desk = bus.start_subscriber("a");
    let tape = bus.net.record(move |it| it.to == desk && matches!(it.body(), Body::Heartbeat(_)));
    let crowd = Vec::from_iter((0..40).map(|n| bus.start_publisher(&format!("feed{n}"))));
    bus.run(ms(1));
    crowd.into_iter().for_each(|life| bus.crash(life));
    bus.net.heal();
    bus.run(ms(2000));
    let feed = bus.start_publisher("feed");
    bus.keep_publishing(feed, "a", 1000, ms(1));
    play(&mut bus, &tape.take(), feed);
    bus.run(ms(8000));
    assert!(bus.worst_latency(desk) < ms(1300), "a message took {:?}", bus.worst_latency(desk));
}

/// The publisher's clock is two minutes slow. The desk is paused throughout its life, or else the desk's hellos are lost.
fn assert_a_crash_with_a_slow_clock_is_named(desks_age: Duration, is_paused: bool) {
    let mut bus = Bus::new();
    bus.settings.is_keyed = true;
    let desk = bus.start_subscriber("a");
    bus.run(desks_age);
    if is_paused {
        bus.pause(desk)
    } else {
        bus.net.lose(move |it| it.from == desk)
    }
    bus.wall_clock -= ms(120_000);
    let feed = bus.start_publisher("feed");
    bus.publish(feed, "a", 5);
    bus.run(ms(1500));
    bus.crash(feed);
    bus.resume(desk);
    bus.run(bus.settings.window + ms(500));
    assert_eq!(bus.story_beside_overdue(desk, feed), [unnamed(feed)], "it was taken for a recording");
}

fn crash_of_a_deaf_publisher_after_a_sounder_one(is_on_another_host: bool) -> (Bus, Node, Node) {
    let mut bus = Bus::new();
    bus.settings.is_keyed = true;
    let (desk, sound) = (bus.start_subscriber("a"), bus.start_publisher("sound"));
    bus.run(ms(1000));
    bus.close(sound);
    bus.run(ms(2000));
    bus.net.lose(move |it| it.from == desk);
    bus.net.host += u8::from(is_on_another_host);
    bus.wall_clock -= ms(120_000);
    let feed = bus.start_publisher("feed");
    bus.publish(feed, "a", 5);
    bus.run(ms(1500));
    bus.crash(feed);
    bus.run(bus.settings.window + ms(500));
    (bus, feed, desk)
}

#[test]
fn under_a_key_a_deaf_publisher_with_a_slow_clock_is_named_by_a_desk_that_has_known_a_sounder_one() {
    let (bus, feed, desk) = crash_of_a_deaf_publisher_after_a_sounder_one(false);
    assert!(bus.story(desk).contains(&unnamed(feed)), "it was taken for a recording");
}

/// The desk gets the same bytes at the same times as from an old recording, and a false notice is the lesser harm.
#[test]
fn under_a_key_a_deaf_publisher_with_a_slow_clock_on_an_unknown_host_is_named() {
    let (bus, feed, desk) = crash_of_a_deaf_publisher_after_a_sounder_one(true);
    assert!(bus.story(desk).contains(&unnamed(feed)), "it was taken for a recording");
}

#[test]
fn under_a_key_an_old_recording_of_a_known_host_brings_nothing_even_to_a_paused_desk() {
    for is_paused in [false, true] {
        let mut bus = Bus::new();
        bus.settings.is_keyed = true;
        let (witness, dead) = (bus.start_subscriber("a"), bus.start_publisher("dead"));
        let tape = bus.net.record(move |it| (it.from, it.to) == (dead, witness));
        bus.run(ms(1000));
        bus.crash(dead);
        bus.run(ms(62_000));
        let (_, desk) = (bus.start_publisher("living"), bus.start_subscriber("a"));
        bus.run(ms(100));
        if is_paused {
            bus.pause(desk);
        }
        play(&mut bus, &tape.take(), desk);
        bus.resume(desk);
        bus.run(bus.settings.window + ms(500));
        assert_eq!((bus.story(desk), bus.screen(desk).blackouts.len()), (vec![], 0));
    }
}

#[test]
fn a_paused_desk_does_not_believe_a_recorded_close_that_is_dated_within_its_publishers_silence() {
    for (is_keyed, has_rebooted) in [(false, false), (false, true), (true, false), (true, true)] {
        let mut bus = Bus::closing_briefly();
        bus.settings.is_keyed = is_keyed;
        bus.run(ms(1400));
        let (witness, old) = (bus.start_subscriber("a"), bus.start_publisher("feed"));
        let tape = bus.net.record(move |it| it.to == witness);
        bus.run(ms(100));
        bus.close(old);
        bus.run(ms(3000));
        bus.net.heal();
        bus.wall_clock -= ms(4500);
        bus.booted_at = if has_rebooted { bus.now() } else { bus.booted_at };
        let (mut bus, feed, desk) = bus.with_pair();
        bus.net.cut(feed);
        bus.run(ms(2000));
        bus.pause(desk);
        play(&mut bus, &tape.take(), desk);
        bus.resume(desk);
        bus.run(ms(12_000));
        assert!(bus.screen(desk).is_behind("a"), "a recording has ended it: {is_keyed}, {has_rebooted}");
    }
}

#[test]
fn under_a_key_a_publisher_with_a_slow_clock_that_crashes_while_a_desk_is_paused_is_named() {
    assert_a_crash_with_a_slow_clock_is_named(ms(100), true);
}

#[test]
fn under_a_key_a_deaf_publisher_with_a_slow_clock_is_named_by_a_desk_that_ran_at_its_date() {
    assert_a_crash_with_a_slow_clock_is_named(ms(121_000), false);
}

#[test]
fn under_a_key_a_deaf_publisher_whose_slow_clock_dates_it_before_a_desks_start_is_named() {
    assert_a_crash_with_a_slow_clock_is_named(ms(100), false);
}

/// The desk gets the same bytes at the same times as from a publisher with a slow clock, whose crash must have its notice.
#[test]
fn under_a_key_an_old_recording_that_is_played_while_a_desk_is_paused_brings_no_notice() {
    let bug = KnownBug::new("An old recording that is played while a desk is paused brings a false loss notice");
    bug.breaks("it was taken for a life", 1).in_script(|| {
        let mut bus = Bus::new();
        bus.settings.is_keyed = true;
        let (witness, dead) = (bus.start_subscriber("a"), bus.start_publisher("dead"));
        let tape = bus.net.record(move |it| it.to == witness);
        bus.run(ms(1000));
        bus.crash(dead);
        bus.run(ms(62_000));
        let desk = bus.start_subscriber("a");
        bus.run(ms(100));
        bus.pause(desk);
        play(&mut bus, &tape.take(), desk);
        bus.resume(desk);
        bus.run(bus.settings.window + ms(500));
        assert_eq!(bus.story(desk), [], "it was taken for a life");
    });
}

#[test]
fn under_a_key_a_publisher_behind_a_queue_of_over_a_minute_is_named_when_it_crashes() {
    let mut bus = Bus::new();
    bus.settings.is_keyed = true;
    let desk = bus.start_subscriber("a");
    bus.run(ms(100));
    bus.net.filter(move |it, _| if it.to == desk { Fate::Late(ms(70_000)) } else { Fate::Arrives });
    let feed = bus.start_publisher("feed");
    bus.publish(feed, "a", 5);
    bus.run(ms(1500));
    bus.crash(feed);
    bus.run(ms(70_500) + bus.settings.window);
    assert_eq!(bus.story(desk), [OverdueFrom(feed, 1), unnamed(feed)]);
}

#[test]
fn a_recorded_close_does_not_replace_a_silent_publisher_whose_clock_was_set_back() {
    for (is_keyed, is_paused) in [(false, false), (false, true), (true, false), (true, true)] {
        let mut bus = Bus::closing_briefly();
        bus.settings.is_keyed = is_keyed;
        let (witness, old) = (bus.start_subscriber("a"), bus.start_publisher("feed"));
        let tape = bus.net.record(move |it| it.to == witness);
        bus.run(ms(100));
        bus.close(old);
        bus.run(ms(3000));
        bus.net.heal();
        // A desk that runs is not deceived even by a date that falls within the silence.
        bus.wall_clock -= ms(if is_paused { 3_600_000 } else { 4500 });
        let (mut bus, feed, desk) = bus.with_pair();
        bus.net.cut(feed);
        bus.run(ms(2000));
        if is_paused {
            bus.pause(desk);
        }
        play(&mut bus, &tape.take(), desk);
        bus.resume(desk);
        bus.run(ms(12_000));
        assert!(bus.screen(desk).is_behind("a"), "a recording has ended it: {is_keyed}, {is_paused}");
    }
}

fn assert_nothing_is_lost_behind_a_sudden_queue(delay: Duration) {
    let (mut bus, feed, desk) = Bus::pair();
    bus.keep_publishing(feed, "a", 100, ms(20));
    bus.run(ms(1000));
    bus.net.filter(move |it, _| if it.from == feed { Fate::Late(delay) } else { Fate::Arrives });
    bus.run(ms(20_000));
    assert!(bus.screen(desk).is_behind("a"));
    bus.stop_publishing();
    bus.run(ms(15_000));
    assert_eq!(bus.settled(desk, feed, "a"), bus.published(feed, "a"));
    let account = bus.account(desk, feed, "a");
    assert!(matches!(account.last(), Some(Got(..))), "{account:?}");
    // Nothing is believed until a late answer has shown the publisher alive, so the stream can lag by over a window.
    let is_whole = match account[..] {
        [Got(..)] => delay < ms(4000),
        [Got(..), OverdueFrom(..), Got(..)] => delay >= ms(4000),
        _ => false,
    };
    count_expired(&account);
    assert!(is_whole, "what came before the first late answer was lost: {account:?}");
}

#[test]
fn a_publisher_behind_a_queue_that_is_suddenly_seconds_long_is_not_mistaken_for_a_recording() {
    [2500, 4000].map(ms).into_iter().for_each(assert_nothing_is_lost_behind_a_sudden_queue);
}

#[test]
fn a_queue_that_is_suddenly_over_half_a_window_long_loses_nothing() {
    let bug = KnownBug::new("A path that is suddenly over half a window long loses messages");
    bug.breaks("what came before the first late answer was lost", 1).loses_at_most(150).in_script(|| {
        assert_nothing_is_lost_behind_a_sudden_queue(ms(6000));
    });
}
