//! The fifth promise: every life of a publisher is an epoch of its own, and the end of each is told.

use std::cell::Cell;
use std::net::SocketAddrV4;
use std::rc::Rc;
use std::time::Duration;

use lineside_proto::Purpose;
use lineside_proto::wire::Body;

use crate::harness::Told::{self, *};
use crate::harness::{Bus, Datagram, Fate, NOW, Node, ms, unnamed};

/// A pair whose subscriber has had three messages.
fn three_delivered() -> (Bus, Node, Node) {
    let (mut bus, feed, desk) = Bus::closing_briefly().with_pair();
    bus.publish(feed, "a", 3);
    bus.run(ms(100));
    (bus, feed, desk)
}

/// Starts another life of "feed", which publishes two messages at once.
fn start_again(bus: &mut Bus) -> Node {
    let feed = bus.start_publisher("feed");
    bus.publish(feed, "a", 2);
    feed
}

fn plain_restart(old: Node, new: Node) -> [Told; 6] {
    [NewEpoch(old), Got(old, 1..=3), GoneFrom(old, 4), unnamed(old), NewEpoch(new), Got(new, 1..=2)]
}

fn without_silences(mut story: Vec<Told>) -> Vec<Told> {
    story.retain(|told| !matches!(told, Silent(_) | Back(_)));
    story
}

/// Publishes a message that no subscriber can get, and one that arrives.
fn leave_a_gap(bus: &mut Bus, feed: Node) {
    bus.net.lose_next(1, Purpose::Data);
    bus.net
        .lose(move |it| it.from == feed && matches!(it.purpose, Purpose::Repair | Purpose::Parity | Purpose::CatchUp));
    for _ in 0..2 {
        bus.publish(feed, "a", 1);
        bus.run(ms(5));
    }
}

#[test]
fn an_instant_restart_ends_the_old_epoch_before_the_new_one_begins() {
    let (mut bus, old, desk) = three_delivered();
    bus.publish(old, "a", 1);
    bus.crash(old);
    let new = start_again(&mut bus);
    bus.run(ms(250));
    assert_eq!(bus.story(desk), plain_restart(old, new));
    bus.run(ms(1000));
    assert!(!bus.publisher(new).0.has_twin());
}

#[test]
fn a_slow_restart_is_silence_and_then_a_new_epoch() {
    let (mut bus, old, desk) = three_delivered();
    bus.crash(old);
    bus.run(ms(3000));
    let new = start_again(&mut bus);
    bus.run(ms(250));
    let story =
        [NewEpoch(old), Got(old, 1..=3), Silent(old), GoneFrom(old, 4), unnamed(old), NewEpoch(new), Got(new, 1..=2)];
    assert_eq!(bus.story(desk), story);
}

#[test]
fn a_crash_delivers_what_arrived_and_names_what_did_not() {
    let (mut bus, old, desk) = three_delivered();
    leave_a_gap(&mut bus, old);
    bus.crash(old);
    start_again(&mut bus);
    bus.run(ms(250));
    assert_eq!(bus.account(desk, old, "a"), [Got(old, 1..=3), Gone(old, 4..=4), Got(old, 5..=5), GoneFrom(old, 6)]);
}

#[test]
fn a_crash_loop_is_told_life_by_life() {
    for life in [70, 100, 160, 400] {
        let (mut bus, first, desk) = three_delivered();
        let (mut feed, mut expected) =
            (first, vec![NewEpoch(first), Got(first, 1..=3), GoneFrom(first, 4), unnamed(first)]);
        for _ in 0..10 {
            bus.crash(feed);
            feed = start_again(&mut bus);
            bus.run(ms(life));
            expected.extend([NewEpoch(feed), Got(feed, 1..=2), GoneFrom(feed, 3), unnamed(feed)]);
        }
        bus.run(ms(250));
        expected.truncate(expected.len() - 2);
        assert_eq!(bus.story(desk), expected, "lives of {life} ms");
    }
}

/// Its heartbeat must reach the desk, and the desk's nonce come back. Nothing less could tell it from a recording.
#[test]
fn a_life_that_lasts_one_round_trip_is_told() {
    for (seed, one_way_us) in (0..).zip([100, 1100, 2100, 5100, 10_100, 40_100]) {
        let (mut bus, one_way) = (Bus::seeded(seed), Duration::from_micros(one_way_us));
        bus.net.filter(move |_, _| Fate::Late(one_way - Duration::from_micros(100)));
        let (desk, brief) = (bus.start_subscriber("a"), start_again(&mut bus));
        bus.run(one_way * 2 + Duration::from_micros(10));
        bus.crash(brief);
        let new = start_again(&mut bus);
        bus.run(ms(1000));
        let story = [NewEpoch(brief), GoneFrom(brief, 1), NewEpoch(new), Got(new, 1..=2)];
        assert_eq!(without_silences(bus.story(desk)), story, "{one_way:?} each way");
    }
}

#[test]
fn a_life_that_ends_while_waiting_for_its_turn_is_still_told() {
    let (mut bus, old, desk) = three_delivered();
    bus.crash(old);
    let brief = start_again(&mut bus);
    bus.run(ms(70));
    bus.crash(brief);
    let new = start_again(&mut bus);
    bus.run(ms(10));
    bus.pause(desk);
    bus.run(ms(1000));
    bus.resume(desk);
    bus.run(ms(500));
    assert_eq!(bus.account(desk, brief, "a"), [Got(brief, 1..=2), GoneFrom(brief, 3)]);
    assert_eq!(bus.story(desk).last(), Some(&Got(new, 1..=2)));
}

#[test]
fn a_restart_during_a_subscribers_pause_is_a_restart_and_not_a_conflict() {
    for (before, after) in [(0, 0), (0, 5000), (300, 300), (5000, 10)] {
        let (mut bus, old, desk) = three_delivered();
        bus.pause(desk);
        bus.run(ms(before));
        bus.crash(old);
        let new = start_again(&mut bus);
        bus.run(ms(after));
        bus.resume(desk);
        bus.run(ms(500));
        assert_eq!(bus.story(desk), plain_restart(old, new));
    }
}

#[test]
fn restarts_during_a_cut_leave_an_open_notice_and_the_living_epoch() {
    let (mut bus, old, desk) = three_delivered();
    bus.net.cut(desk);
    bus.crash(old);
    let unseen = start_again(&mut bus);
    bus.run(ms(2000));
    bus.crash(unseen);
    let new = start_again(&mut bus);
    bus.run(ms(2000));
    bus.net.heal();
    bus.run(ms(250));
    assert_eq!(without_silences(bus.story(desk)), plain_restart(old, new));
}

#[test]
fn stragglers_of_a_dead_epoch_neither_mix_in_nor_revive_it() {
    let (mut bus, old, desk) = three_delivered();
    let withheld = bus.net.record(move |datagram| datagram.from == old && datagram.to == desk);
    bus.net.cut(desk);
    bus.publish(old, "a", 5);
    bus.run(ms(100));
    bus.crash(old);
    bus.net.heal();
    let new = start_again(&mut bus);
    // Soon after, and again when it might have been forgotten.
    for wait in [250, 600_000] {
        bus.run(ms(wait));
        withheld.borrow().iter().for_each(|datagram| bus.net.inject(bus.now(), datagram.clone()));
    }
    bus.run(ms(2000));
    assert_eq!(bus.story(desk), plain_restart(old, new));
}

#[test]
fn a_recording_of_an_unknown_epoch_neither_begins_it_nor_ends_the_living_one() {
    for is_keyed in [true, false] {
        let mut bus = Bus::new();
        bus.settings.is_keyed = is_keyed;
        let (witness, dead) = (bus.start_subscriber("a"), start_again(&mut bus));
        let recording = bus.net.record(move |datagram| datagram.to == witness);
        bus.run(ms(1000));
        bus.crash(dead);
        bus.net.heal();
        bus.run(ms(62_000));
        let (desk, living) = (bus.start_subscriber("a"), start_again(&mut bus));
        bus.run(ms(250));
        // The living epoch cannot speak for itself meanwhile.
        bus.pause(living);
        for datagram in recording.take() {
            bus.net.inject(bus.now(), Datagram { to: desk, ..datagram });
            bus.run(ms(20));
        }
        bus.resume(living);
        bus.run(ms(1000));
        // With no key, it is taken for a life that could not be asked.
        let story = [NewEpoch(living), Got(living, 1..=2), unnamed(dead)];
        assert_eq!(without_silences(bus.story(desk)), story[..if is_keyed { 2 } else { 3 }]);
        assert!(!bus.screen(desk).is_warned("a"));
    }
}

#[test]
fn twins_are_kept_apart_and_everyone_is_told() {
    let (mut bus, elder, desk) = three_delivered();
    let younger = start_again(&mut bus);
    let late = bus.start_subscriber("a");
    bus.net.lose_at_random(0.02);
    bus.keep_publishing(elder, "a", 100, ms(3));
    bus.keep_publishing(younger, "a", 100, ms(5));
    bus.run(ms(1000));
    bus.net.cut(desk);
    bus.run(ms(2000));
    bus.stop_publishing();
    bus.net.heal();
    bus.run(ms(1000));
    for twin in [elder, younger] {
        bus.assert_got_all(desk, twin, "a");
        assert!(bus.publisher(twin).0.has_twin());
        for node in [desk, late] {
            assert_eq!(bus.story(node).iter().filter(|told| **told == NameConflict(twin)).count(), 1);
        }
    }
}

#[test]
fn a_twin_that_is_heard_first_after_a_desks_outage_does_not_end_the_elder() {
    for offset in 0..50 {
        let (mut bus, elder, desk) = three_delivered();
        bus.net.cut(desk);
        let younger = start_again(&mut bus);
        bus.run(ms(1000 + offset));
        bus.net.heal();
        bus.run(ms(250));
        bus.assert_got_all(desk, elder, "a");
        bus.assert_got_all(desk, younger, "a");
    }
}

#[test]
fn a_twin_that_closes_before_it_is_found_is_still_delivered() {
    let (mut bus, elder, desk) = three_delivered();
    bus.net.cut(desk);
    let brief = start_again(&mut bus);
    bus.close(brief);
    bus.run(ms(100));
    bus.net.heal();
    bus.run(ms(1000));
    bus.assert_got_all(desk, brief, "a");
    bus.assert_got_all(desk, elder, "a");
}

#[test]
fn an_epoch_that_was_only_cut_off_comes_back_as_a_twin_and_repeats_nothing() {
    for away in [1000, 100_000] {
        let mut bus = Bus::new();
        bus.settings.window = ms(200_000);
        let (desk, old) = (bus.start_subscriber("a"), start_again(&mut bus));
        bus.run(ms(250));
        bus.net.cut(old);
        bus.publish(old, "a", 1);
        start_again(&mut bus);
        bus.run(ms(away));
        bus.net.heal();
        bus.run(ms(250));
        assert_eq!(bus.account(desk, old, "a"), [Got(old, 1..=2), GoneFrom(old, 3), Got(old, 3..=3)]);
        assert!(bus.story(desk).contains(&NameConflict(old)));
    }
}

#[test]
fn an_epoch_that_comes_back_does_not_end_its_living_successor() {
    let (mut bus, old, desk) = three_delivered();
    bus.net.cut(old);
    let new = start_again(&mut bus);
    bus.run(ms(1000));
    bus.net.heal();
    // A new topic's name draws a hello, so the desk has the old epoch's welcome before its heartbeat.
    bus.net.lose(move |datagram| datagram.from == new || matches!(datagram.body(), Body::Heartbeat(_)));
    bus.publish(old, "b", 1);
    bus.run(ms(300));
    bus.net.heal();
    bus.run(ms(300));
    assert_eq!(bus.account(desk, new, "a"), [Got(new, 1..=2)]);
    assert_eq!(bus.account(desk, old, "a"), [Got(old, 1..=3), GoneFrom(old, 4)]);
    assert!(bus.story(desk).contains(&NameConflict(old)));
}

#[test]
fn an_epoch_that_comes_back_is_still_asked_where_a_subscription_began() {
    let mut bus = Bus::new();
    let (desk, old) = (bus.start_subscriber("a"), start_again(&mut bus));
    bus.publish(old, "b", 1);
    bus.run(ms(250));
    bus.net.cut(old);
    bus.publish(old, "b", 2);
    bus.run(ms(1000));
    bus.subscribe(desk, "b", ms(0));
    start_again(&mut bus);
    bus.run(ms(1000));
    bus.net.heal();
    bus.publish(old, "b", 1);
    bus.run(ms(500));
    assert_eq!(bus.account(desk, old, "b"), [GoneFrom(old, 2), Got(old, 4..=4)]);
}

#[test]
fn a_clean_close_ends_every_stream_exactly() {
    let (mut bus, feed, desk) = three_delivered();
    bus.publish(feed, "a", 2);
    bus.close(feed);
    bus.run(ms(15_000));
    assert_eq!(bus.story(desk), [NewEpoch(feed), Got(feed, 1..=5), Closed(feed)]);
    assert_eq!(bus.net.groups_of(desk).len(), 1);
}

#[test]
fn a_publisher_that_opens_publishes_and_closes_at_once_is_heard_through_loss() {
    for seed in 0..50 {
        let mut bus = Bus::seeded(seed);
        bus.net.lose_at_random(0.1);
        let (desk, feed) = (bus.start_subscriber("a"), start_again(&mut bus));
        bus.close(feed);
        bus.run(ms(2000));
        assert_eq!(bus.story(desk), [NewEpoch(feed), Got(feed, 1..=2), Closed(feed)], "seed {seed}");
    }
}

#[test]
fn a_close_is_not_told_before_a_topic_whose_name_is_late() {
    let (mut bus, feed, desk) = three_delivered();
    bus.net.lose(|datagram| matches!(datagram.body(), Body::Catalog(_)));
    bus.publish(feed, "last", 1);
    bus.close(feed);
    bus.run(ms(200));
    bus.net.heal();
    bus.run(ms(1000));
    assert_eq!(bus.story(desk), [NewEpoch(feed), Got(feed, 1..=3), Got(feed, 1..=1), Closed(feed)]);
}

#[test]
fn a_close_is_not_told_before_every_page_of_its_heartbeat_is_heard() {
    let (mut bus, feed, desk) = Bus::pair();
    (0..500).map(|n| format!("t.{n}")).for_each(|topic| bus.declare(feed, &topic, &[&topic]));
    bus.run(ms(250));
    bus.net.lose(|datagram| match datagram.body() {
        Body::Heartbeat(beat) => beat.first_stream.0 > 0,
        _ => datagram.is_multicast,
    });
    bus.publish(feed, "t.499", 1);
    bus.close(feed);
    bus.run(ms(200));
    bus.net.heal();
    bus.run(ms(1000));
    assert_eq!(bus.story(desk), [NewEpoch(feed), Got(feed, 1..=1), Closed(feed)]);
}

#[test]
fn a_close_that_leaves_a_gap_names_it_exactly() {
    let (mut bus, feed, desk) = three_delivered();
    leave_a_gap(&mut bus, feed);
    bus.close(feed);
    bus.run(ms(1000));
    let story = [NewEpoch(feed), Got(feed, 1..=3), Silent(feed), Gone(feed, 4..=4), Got(feed, 5..=5), Closed(feed)];
    assert_eq!(bus.story(desk), story);
}

#[test]
fn a_close_that_is_missed_altogether_is_silence() {
    let (mut bus, feed, desk) = three_delivered();
    bus.net.cut(desk);
    bus.close(feed);
    bus.run(ms(1000));
    bus.net.heal();
    bus.run(ms(1000));
    assert_eq!(bus.story(desk), [NewEpoch(feed), Got(feed, 1..=3), Silent(feed)]);
}

#[test]
fn a_successor_that_starts_while_its_predecessor_lingers_is_no_twin() {
    for seed in 0..20 {
        let mut bus = Bus::seeded(seed);
        let (desk, paused) = (bus.start_subscriber("a"), bus.start_subscriber("a"));
        let old = start_again(&mut bus);
        bus.run(ms(100 + 3 * seed));
        bus.pause(paused);
        bus.close(old);
        bus.run(ms(20));
        let new = start_again(&mut bus);
        bus.run(ms(100));
        bus.resume(paused);
        bus.run(ms(1000));
        let story = [NewEpoch(old), Got(old, 1..=2), Closed(old), NewEpoch(new), Got(new, 1..=2)];
        assert_eq!([bus.story(desk), bus.story(paused)], [story.clone(), story], "seed {seed}");
    }
}

#[test]
fn an_endless_run_of_short_lives_does_not_fill_the_table_of_epochs() {
    let (mut bus, _, desk) = Bus::pair();
    bus.settings.close_linger = Some(ms(100));
    for life in 0..1500 {
        let feed = bus.start_publisher(&format!("job{life}"));
        bus.publish(feed, "a", 1);
        bus.run(ms(80));
        if life % 2 == 0 {
            bus.close(feed)
        } else {
            bus.crash(feed)
        }
        bus.assert_got_all(desk, feed, "a");
    }
    assert_eq!(bus.subscriber(desk).0.counters().dropped_table_full, 0);
}

#[test]
fn a_twin_that_is_killed_ends_and_leaves_the_survivors_topics_current() {
    let kill = |place: usize| {
        let (mut bus, elder, desk) = Bus::pair();
        let twins = [elder, bus.start_publisher("feed")];
        let (killed, survivor) = (twins[place], twins[1 - place]);
        bus.publish(killed, "a", 3);
        bus.keep_publishing(survivor, "a", 100, ms(1000));
        bus.run(ms(5000));
        bus.publish(killed, "a", 2);
        bus.crash(killed);
        bus.run(ms(3_600_000));
        (bus.account(desk, killed, "a").last() == Some(&GoneFrom(killed, 4)), !bus.screen(desk).is_behind("a"))
    };
    assert_eq!([kill(0), kill(1)], [(true, true); 2], "whether there is an open notice, and the topic is current");
}

#[test]
fn an_epoch_that_is_first_found_after_its_successor_is_delivered_or_named() {
    let mut untold = Vec::new();
    for seed in 0..20 {
        let mut bus = Bus::seeded(seed);
        let desk = bus.start_subscriber("a");
        bus.net.cut(desk);
        let old = bus.start_publisher("feed");
        bus.publish(old, "a", 2);
        bus.close(old);
        bus.run(ms(100));
        let new = bus.start_publisher("feed");
        bus.publish(new, "a", 2);
        bus.run(ms(100 + 3 * seed));
        bus.net.heal();
        bus.run(ms(20_000));
        bus.assert_got_all(desk, new, "a");
        untold.extend(bus.story_of(desk, old).is_empty().then_some(seed));
    }
    assert_eq!(untold, [0; 0], "nothing is said of the first life with these seeds of 20");
}

#[test]
fn a_closed_epoch_that_is_never_told_does_not_hold_up_a_living_one() {
    let mut bus = Bus::new();
    bus.settings.close_linger = Some(ms(30_000));
    let (desk, first) = (bus.start_subscriber("a"), bus.start_publisher("feed"));
    bus.net.lose(move |it| it.from == first);
    bus.close(first);
    bus.run(ms(100));
    let second = bus.start_publisher("feed");
    bus.publish(second, "a", 1);
    bus.run(ms(500));
    bus.net.heal();
    bus.run(ms(500));
    bus.close(second);
    bus.run(ms(100));
    let third = bus.start_publisher("feed");
    bus.keep_publishing(third, "a", 100, ms(100));
    bus.run(ms(1000));
    let is_told = bus.screen(desk).is_warned("a") || bus.story(desk).contains(&NewEpoch(third));
    bus.run(ms(39_050));
    assert_eq!((bus.story_of(desk, third), is_told), (vec![NewEpoch(third), Got(third, 1..=400)], true));
}

#[test]
fn an_epoch_is_not_delivered_twice_when_the_table_of_epochs_is_crowded() {
    let (mut bus, feed, desk) = Bus::pair();
    bus.publish(feed, "a", 3);
    bus.run(ms(100));
    bus.net.cut(feed);
    for life in 0..900 {
        let job = bus.start_publisher(&format!("job{life}"));
        bus.run(ms(5));
        bus.crash(job);
    }
    bus.run(ms(1000));
    bus.net.heal();
    bus.run(ms(1000));
    assert_eq!(bus.account(desk, feed, "a"), [Got(feed, 1..=3)]);
}

/// Timed by the real clock, so it takes the quickest of twelve reviews, in three copies of each scene.
#[test]
fn epochs_that_are_over_cost_a_desk_little_time() {
    let review_after = |lives: usize| {
        let mut bus = Bus::new();
        let desk = bus.start_subscriber(">");
        // Forty publishers with 2,000 topics between them, of which all but the last lives are killed.
        for life in 0..lives {
            let feed = bus.start_publisher(&format!("feed{}", life % 40));
            (0..50).map(|n| format!("t.{}.{n}", life % 40)).for_each(|topic| bus.declare(feed, &topic, &[&topic]));
            bus.run(ms(10));
            if life + 40 < lives {
                bus.crash(feed);
            }
        }
        bus.run(ms(1000));
        let ((subscriber, now), mut buffer) = (bus.subscriber(desk), [0; 1472]);
        // A desk at rest reviews only this often.
        let review = |step: u64| {
            let started = std::time::Instant::now();
            while subscriber.poll_transmit(now + ms(100 * step), &mut buffer).is_some() {}
            started.elapsed()
        };
        (1..=12).map(review).min().unwrap()
    };
    let [fresh, aged] = [40, 880].map(|lives| (0..3).map(|_| review_after(lives)).min().unwrap());
    assert!(aged < fresh * 10, "a review takes {fresh:?} at first and then {aged:?}");
}

/// The others are announced too, and go silent later, so it is the first to be forgotten.
#[test]
fn an_epoch_that_was_forgotten_goes_on_where_it_was() {
    let mut bus = Bus::new();
    bus.settings.window = ms(60_000);
    let (desk, feed) = (bus.start_subscriber("a"), start_again(&mut bus));
    bus.run(ms(100));
    bus.net.cut(feed);
    bus.publish(feed, "a", 1);
    for life in 0..900 {
        let job = bus.start_publisher(&format!("job{life}"));
        bus.declare(job, "a", &["a"]);
        bus.run(ms(5));
        bus.crash(job);
    }
    bus.run(ms(1000));
    bus.net.heal();
    bus.run(ms(1000));
    let story = [NewEpoch(feed), Got(feed, 1..=2), Silent(feed), GoneFrom(feed, 3), Back(feed), Got(feed, 3..=3)];
    assert_eq!(bus.story_of(desk, feed), story);
}

/// So many other lives have published, and ended so, before a rewind into one that has just closed.
fn rewind_in_a_crowded_table(lives: usize, end: fn(&mut Bus, Node), before_its_close: bool) -> (Bus, Node, Node) {
    let mut bus = Bus::new();
    let desk = bus.start_subscriber("other");
    let crowd = |bus: &mut Bus| {
        for life in 0..lives {
            let job = bus.start_publisher(&format!("job{life}"));
            bus.publish(job, "other", 1);
            bus.run(ms(5));
            end(bus, job);
        }
    };
    if before_its_close {
        crowd(&mut bus);
        bus.run(ms(1000));
    }
    let feed = lingering(&mut bus);
    if !before_its_close {
        crowd(&mut bus);
    }
    bus.start_publisher("newcomer");
    bus.run(ms(500));
    bus.subscribe(desk, "a", ms(10_000));
    bus.run(ms(1000));
    (bus, desk, feed)
}

#[test]
fn hundreds_of_dead_lives_do_not_hide_one_that_lingers_from_a_rewind() {
    let (bus, desk, feed) = rewind_in_a_crowded_table(540, Bus::crash, true);
    assert_eq!(bus.account(desk, feed, "a"), [Got(feed, 1..=2)]);
}

#[test]
fn a_rewind_gets_a_loss_notice_if_too_many_lives_linger_to_be_remembered() {
    // Killed as they linger, so that they need not all hear each other.
    let end = |bus: &mut Bus, job| {
        bus.close(job);
        bus.run(ms(5));
        bus.crash(job);
    };
    let (bus, desk, feed) = rewind_in_a_crowded_table(950, end, false);
    assert_eq!(bus.account(desk, feed, ">"), [unnamed(feed)]);
}

/// A life that has published two messages and closed, and will linger for half a minute.
fn lingering(bus: &mut Bus) -> Node {
    bus.settings.close_linger = Some(ms(30_000));
    let feed = start_again(bus);
    bus.run(ms(30));
    bus.close(feed);
    bus.run(ms(30));
    feed
}

#[test]
fn lives_that_close_during_a_cut_or_a_pause_are_delivered_in_their_order() {
    for (seed, is_paused) in (0..40).zip([false, true].into_iter().cycle()) {
        let mut bus = Bus::seeded(seed);
        let desk = bus.start_subscriber("a");
        if is_paused {
            bus.pause(desk)
        } else {
            bus.net.cut(desk)
        }
        let [first, second, new] = [lingering(&mut bus), lingering(&mut bus), start_again(&mut bus)];
        bus.run(ms(100 + 3 * seed));
        bus.net.heal();
        bus.resume(desk);
        bus.run(ms(400));
        let mut story = [first, second, new].map(|life| [NewEpoch(life), Got(life, 1..=2), Closed(life)]).concat();
        story.pop();
        assert_eq!(bus.story(desk), story, "seed {seed}");
    }
}

#[test]
fn lives_that_are_shorter_than_the_round_trips_jitter_are_delivered_in_their_order() {
    for seed in 0..60 {
        let mut bus = Bus::seeded(seed);
        let desk = bus.start_subscriber("a");
        bus.run(ms(300));
        bus.net.filter(|_, rng| Fate::Late(Duration::from_micros(rand::Rng::random_range(rng, 0..5000))));
        let lives = [(); 4].map(|()| {
            let life = bus.start_publisher("feed");
            bus.publish(life, "a", 1);
            bus.run(Duration::from_micros(200));
            bus.close(life);
            bus.run(Duration::from_micros(300));
            life
        });
        bus.run(ms(1000));
        let story = lives.map(|life| [NewEpoch(life), Got(life, 1..=1), Closed(life)]).concat();
        assert_eq!(bus.story(desk), story, "seed {seed}");
    }
}

#[test]
fn a_life_that_has_missed_its_turn_is_named_and_mixes_nothing_in() {
    let mut bus = Bus::new();
    let desk = bus.start_subscriber("a");
    bus.net.cut(desk);
    let old = lingering(&mut bus);
    bus.net.heal();
    bus.net.cut(old);
    let new = start_again(&mut bus);
    bus.run(ms(500));
    bus.net.heal();
    bus.run(ms(500));
    assert_eq!(bus.story(desk), [NewEpoch(new), Got(new, 1..=2), Gone(old, 1..=2)]);
}

#[test]
fn lives_that_closed_before_a_subscription_are_not_told_and_hold_up_nobody() {
    for seed in 0..20 {
        let mut bus = Bus::seeded(seed);
        (0..20).for_each(|_| _ = lingering(&mut bus));
        let new = start_again(&mut bus);
        bus.run(ms(100 + 3 * seed));
        let desk = bus.start_subscriber("a");
        bus.publish(new, "a", 1);
        bus.run(ms(250));
        assert_eq!(bus.story(desk), [NewEpoch(new), Got(new, 3..=3)], "seed {seed}");
        bus.run(ms(1000));
        assert_eq!(bus.story(desk).len(), 2);
    }
}

#[test]
fn a_rewind_reaches_a_life_that_lingers() {
    for is_known in [false, true] {
        let mut bus = Bus::new();
        let early = is_known.then(|| bus.start_subscriber("other"));
        let feed = lingering(&mut bus);
        let desk = early.unwrap_or_else(|| bus.start_subscriber("other"));
        bus.run(ms(1000));
        bus.subscribe(desk, "a", ms(5000));
        bus.run(ms(250));
        assert_eq!(bus.story(desk), [NewEpoch(feed), Got(feed, 1..=2), Closed(feed)]);
    }
}

#[test]
fn a_cut_does_not_end_a_life_that_lingers_while_its_successor_waits() {
    for offset in (0..50).step_by(7) {
        let mut bus = Bus::new();
        let desk = bus.start_subscriber("a");
        bus.net.lose(|it| it.purpose != Purpose::Control);
        let old = lingering(&mut bus);
        bus.run(ms(offset));
        let new = start_again(&mut bus);
        bus.run(ms(100 + offset));
        bus.net.cut(desk);
        bus.run(ms(2000 + offset));
        bus.net.heal();
        bus.run(ms(1000));
        let story = [NewEpoch(old), Got(old, 1..=2), Closed(old), NewEpoch(new), Got(new, 1..=2)];
        assert_eq!(without_silences(bus.story(desk)), story, "{offset}");
    }
}

#[test]
fn a_dead_publishers_tail_is_named_after_a_window_and_once_and_its_topics_stay_behind() {
    let (mut bus, feed, desk) = three_delivered();
    bus.publish(feed, "a", 2);
    bus.crash(feed);
    bus.run(ms(9900));
    assert_eq!(bus.story(desk), [NewEpoch(feed), Got(feed, 1..=3), Silent(feed)]);
    assert!(bus.screen(desk).is_behind(">"));
    bus.run(ms(600));
    let story = [NewEpoch(feed), Got(feed, 1..=3), Silent(feed), GoneFrom(feed, 4), unnamed(feed)];
    assert_eq!(bus.story(desk), story);
    assert!(bus.screen(desk).is_behind("a") && !bus.screen(desk).is_behind(">"));
    bus.run(ms(60_000));
    start_again(&mut bus);
    bus.run(ms(250));
    assert_eq!(bus.story_of(desk, feed), story);
    assert!(!bus.screen(desk).is_warned("a"));
}

#[test]
fn each_long_silence_has_its_open_notices() {
    let (mut bus, feed, desk) = three_delivered();
    let mut story = bus.story(desk);
    for _ in 0..2 {
        bus.net.cut(feed);
        bus.run(ms(11_000));
        bus.net.heal();
        bus.run(ms(500));
        story.extend([Silent(feed), GoneFrom(feed, 4), unnamed(feed), Back(feed)]);
    }
    assert_eq!(bus.story(desk), story);
}

#[test]
fn a_subscription_made_in_a_silence_gets_its_open_notice_a_window_later() {
    for wait in [5000, 30_000] {
        let mut bus = Bus::new();
        let (desk, feed) = (bus.start_subscriber("a"), start_again(&mut bus));
        bus.publish(feed, "b", 1);
        bus.run(ms(250));
        bus.net.cut(feed);
        bus.run(ms(wait));
        bus.subscribe(desk, "b", ms(0));
        bus.publish(feed, "b", 1);
        bus.run(ms(9900));
        assert_eq!(bus.account(desk, feed, "b"), []);
        bus.run(ms(200));
        assert_eq!(bus.account(desk, feed, "b"), [GoneFrom(feed, 2)]);
    }
}

#[test]
fn a_life_that_is_heard_and_dies_before_it_answers_is_told_of() {
    for is_keyed in [false, true] {
        let mut bus = Bus::new();
        bus.settings.is_keyed = is_keyed;
        let desk = bus.start_subscriber("a");
        bus.run(ms(300));
        bus.pause(desk);
        let brief = start_again(&mut bus);
        bus.run(ms(100));
        bus.crash(brief);
        bus.resume(desk);
        bus.run(ms(300));
        assert!(bus.screen(desk).is_warned("a"));
        bus.run(ms(20_000));
        assert_eq!(bus.story(desk), [unnamed(brief)]);
        assert!(!bus.screen(desk).is_warned("a"));
    }
}

#[test]
fn a_publisher_that_has_every_name_that_is_wanted_leaves_nothing_unnamed() {
    for (pattern, is_unnamed) in [("a", false), ("b", true), ("*", true)] {
        let mut bus = Bus::new();
        let (desk, old) = (bus.start_subscriber("a"), start_again(&mut bus));
        let id = bus.subscribe(desk, pattern, ms(0));
        bus.run(ms(250));
        bus.crash(old);
        bus.run(ms(1000));
        assert_eq!(bus.screen(desk).is_behind(">"), is_unnamed);
        // It is still owed what came before.
        bus.unsubscribe(desk, id);
        start_again(&mut bus);
        bus.run(ms(250));
        assert_eq!(bus.account(desk, old, ">"), Vec::from_iter(is_unnamed.then(|| unnamed(old))), "{pattern}");
    }
}

#[test]
fn one_lost_heartbeat_after_a_cut_does_not_cost_a_lingering_life_its_turn() {
    for (seed, is_known) in (0..40).zip([false, true].into_iter().cycle()) {
        let mut bus = Bus::seeded(seed);
        let desk = bus.start_subscriber("a");
        if !is_known {
            bus.net.cut(desk);
        }
        let old = start_again(&mut bus);
        bus.run(ms(200));
        bus.net.cut(desk);
        bus.publish(old, "a", 1);
        bus.close(old);
        bus.run(ms(10 + seed));
        let new = start_again(&mut bus);
        bus.run(ms(1000 + 7 * seed));
        bus.net.heal();
        let mut heartbeats = 0..;
        bus.net.lose(move |it| {
            it.from == old && it.to == desk && matches!(it.body(), Body::Heartbeat(_)) && heartbeats.next() == Some(0)
        });
        bus.run(ms(500));
        assert_eq!(bus.account(desk, old, "a"), [Got(old, 1..=3)], "seed {seed}");
        assert!(bus.story(desk).ends_with(&[Closed(old), NewEpoch(new), Got(new, 1..=2)]), "seed {seed}");
    }
}

/// The first life's last heartbeat comes late, so that nothing shows the second to have outlived it.
#[test]
fn a_life_that_dies_while_waiting_for_a_turn_that_never_comes_is_named() {
    for delay in (100..300).step_by(20) {
        let (mut bus, old, desk) = three_delivered();
        bus.net.filter(move |it, _| Fate::Late(ms(if it.from == old { delay } else { 0 })));
        bus.run(ms(500));
        bus.crash(old);
        let brief = start_again(&mut bus);
        bus.run(ms(40));
        bus.crash(brief);
        bus.run(ms(11_000));
        assert!(matches!(bus.account(desk, brief, "a").last(), Some(GoneFrom(..))), "{:?}", bus.story(desk));
        assert!(!bus.screen(desk).is_behind(">"));
    }
}

#[test]
fn a_life_that_closes_near_the_end_of_a_long_cut_is_delivered_before_its_successor() {
    for offset in (0..50).step_by(5) {
        let (mut bus, old, desk) = Bus::pair();
        bus.net.cut(desk);
        bus.run(ms(11_000));
        bus.publish(old, "a", 1);
        bus.close(old);
        bus.run(ms(10 + offset));
        let new = start_again(&mut bus);
        bus.run(ms(1000 + 3 * offset));
        bus.net.heal();
        bus.run(ms(500));
        let story = [Back(old), Got(old, 1..=1), Closed(old), NewEpoch(new), Got(new, 1..=2)];
        assert!(bus.story(desk).ends_with(&story), "{:?}", bus.story(desk));
    }
}

/// A life that publishes and crashes while its desk is away, and whose successor is then followed.
fn assert_brief_life_is_named(mut bus: Bus, go_away: impl FnOnce(&mut Bus, Node)) {
    let desk = bus.start_subscriber("a");
    bus.run(ms(100));
    go_away(&mut bus, desk);
    let brief = start_again(&mut bus);
    bus.run(ms(500));
    bus.crash(brief);
    bus.run(ms(100));
    start_again(&mut bus);
    bus.net.heal();
    bus.resume(desk);
    bus.run(ms(11_000));
    assert!(!bus.story_of(desk, brief).is_empty(), "no notice covers the brief life");
}

#[test]
fn a_notice_for_topics_that_were_never_named_is_counted() {
    let mut bus = Bus::new();
    let (desk, old) = (bus.start_subscriber("b"), start_again(&mut bus));
    bus.run(ms(250));
    bus.crash(old);
    bus.run(ms(11_000));
    assert_eq!(bus.account(desk, old, ">"), [unnamed(old)]);
    assert_eq!(bus.subscriber(desk).0.counters().loss_notices, 1);
}

#[test]
fn a_life_that_crashes_within_a_pause_is_named() {
    assert_brief_life_is_named(Bus::new(), Bus::pause);
}

/// Which ways a desk can miss a whole life.
const ABSENCES: [fn(&mut Bus, Node); 3] =
    [Bus::pause, |bus, desk| bus.net.cut(desk), |bus, desk| bus.net.lose(move |it| it.from == desk)];

/// Returns the life, and a desk that was away for so long after it.
fn with_missed_life(bus: &mut Bus, go_away: fn(&mut Bus, Node), end: fn(&mut Bus, Node), away_ms: u64) -> (Node, Node) {
    let desk = bus.start_subscriber("a");
    bus.run(ms(100));
    go_away(bus, desk);
    let brief = start_again(bus);
    bus.run(ms(20));
    end(bus, brief);
    bus.run(ms(away_ms));
    bus.net.heal();
    bus.resume(desk);
    bus.run(ms(2500));
    (brief, desk)
}

#[test]
fn a_life_that_a_desk_missed_is_named_once_if_other_publishers_heard_it() {
    let ends = [(Bus::crash as fn(&mut Bus, Node), 100), (Bus::crash, 30_000), (Bus::close, 30_000)];
    for (go_away, is_keyed) in ABSENCES.into_iter().flat_map(|it| [(it, false), (it, true)]) {
        for (end, away_ms) in ends {
            let mut bus = Bus::new();
            bus.settings.is_keyed = is_keyed;
            _ = ["x", "y"].map(|name| bus.start_publisher(name));
            let (brief, desk) = with_missed_life(&mut bus, go_away, end, away_ms);
            await_deadline_of_heard_life(&mut bus, desk, brief, away_ms);
            // One that closed and lingered was heard for a window, if only the desk's requests were lost.
            let mut story = bus.story_of(desk, brief);
            story.retain(|it| away_ms < 30_000 || *it != OverdueFrom(brief, 1));
            assert_eq!(story, [unnamed(brief)], "after {away_ms} ms");
            assert!(!bus.screen(desk).is_behind(">"));
        }
    }
}

#[test]
fn a_life_that_a_desk_missed_is_named_once_if_its_only_witness_has_closed_and_lingers() {
    for go_away in ABSENCES {
        let mut bus = Bus::new();
        bus.settings.is_keyed = true;
        lingering(&mut bus);
        let (brief, desk) = with_missed_life(&mut bus, go_away, Bus::crash, 2000);
        await_deadline_of_heard_life(&mut bus, desk, brief, 2000);
        assert_eq!(bus.story_of(desk, brief), [unnamed(brief)]);
    }
}

#[test]
fn a_life_that_a_desk_missed_is_named_once_if_its_witness_spoke_of_it_and_then_crashed() {
    for (is_keyed, is_dead) in [(false, false), (false, true), (true, false), (true, true)] {
        let mut bus = Bus::new();
        bus.settings.is_keyed = is_keyed;
        let (witness, desk) = (bus.start_publisher("witness"), bus.start_subscriber("a"));
        bus.run(ms(100));
        bus.net.lose(move |it| it.to == desk && it.from != witness);
        let feed = start_again(&mut bus);
        bus.run(ms(500));
        bus.crash(witness);
        if is_dead {
            bus.crash(feed);
        }
        bus.run(ms(9000));
        assert!(bus.screen(desk).is_behind(">"));
        bus.run(ms(2000));
        assert_eq!(bus.story_of(desk, feed), [unnamed(feed)]);
        bus.net.heal();
        bus.run(ms(20_000));
        assert_eq!(bus.story_of(desk, feed).contains(&NewEpoch(feed)), !is_dead);
        assert_eq!(bus.story_of(desk, feed).iter().filter(|it| **it == unnamed(feed)).count(), 1);
    }
}

/// The witness cannot tell it from one that has crashed, and it is no recording, since it answered the witness.
#[test]
fn a_missed_life_that_was_only_muted_or_paused_is_named_and_then_delivered_whole() {
    let hushes: [fn(&mut Bus, Node); 2] = [Bus::pause, |bus, feed| bus.net.lose(move |it| it.from == feed)];
    for (hush, is_keyed) in hushes.into_iter().flat_map(|it| [(it, false), (it, true)]) {
        for (hushed_ms, is_named) in [(500, false), (3000, true), (9000, true)] {
            let mut bus = Bus::new();
            bus.settings.is_keyed = is_keyed;
            let (witness, desk) = (bus.start_publisher("witness"), bus.start_subscriber("a"));
            bus.run(ms(100));
            let lose_own_path = move |it: &Datagram| it.to == desk && it.from != witness;
            bus.net.lose(lose_own_path);
            let feed = start_again(&mut bus);
            bus.run(ms(200));
            hush(&mut bus, feed);
            bus.run(ms(hushed_ms));
            assert_eq!(bus.story(desk), Vec::from_iter(is_named.then(|| unnamed(feed))));

            // It is back, and still only the witness hears it.
            bus.net.heal();
            bus.net.lose(lose_own_path);
            bus.resume(feed);
            bus.publish(feed, "a", 1);
            bus.run(ms(600));
            assert!(bus.screen(desk).is_warned("a"), "after {hushed_ms} ms");
            bus.net.heal();
            bus.run(ms(250));
            assert_eq!(bus.story(desk)[usize::from(is_named)..], [NewEpoch(feed), Got(feed, 1..=3)]);
            assert!(!bus.screen(desk).is_warned("a"));
        }
    }
}

#[test]
fn hundreds_of_missed_lives_are_each_named_through_loss_and_to_a_later_desk_only_if_it_rewinds() {
    let mut bus = Bus::new();
    let (_, desk) = (bus.start_publisher("witness"), bus.start_subscriber("a"));
    bus.net.cut(desk);
    let lives = Vec::from_iter((0..200).map(|_| {
        let life = start_again(&mut bus);
        bus.run(ms(50));
        bus.crash(life);
        life
    }));
    bus.run(ms(150));
    let [later, rewinding] = [(); 2].map(|()| bus.start_subscriber("a"));
    bus.subscribe(rewinding, ">", ms(10_000));
    bus.net.heal();
    bus.net.lose_at_random(0.1);
    bus.run(ms(4000));
    // The first two had died before the rewind's start.
    lives[2..].iter().for_each(|&life| assert_eq!(bus.story_of(rewinding, life), [unnamed(life)]));
    lives.into_iter().for_each(|life| assert_eq!(bus.story_of(desk, life), [unnamed(life)]));
    assert_eq!(bus.story(later), []);
}

#[test]
fn a_desk_that_starts_just_after_a_crash_is_not_kept_behind_by_the_dead() {
    for after_ms in (0..400).step_by(20) {
        let mut bus = Bus::new();
        let [_, dead] = ["witness", "dead"].map(|name| bus.start_publisher(name));
        bus.run(ms(1000));
        bus.crash(dead);
        bus.run(ms(after_ms));
        let desk = bus.start_subscriber("a");
        bus.run(ms(2000));
        assert!(!bus.screen(desk).is_behind(">"), "a desk that started {after_ms} ms later is still behind");
    }
}

#[test]
fn a_publisher_that_was_cut_off_itself_does_not_bury_the_living() {
    let mut bus = Bus::new();
    let (witness, desk) = (bus.start_publisher("witness"), bus.start_subscriber("a"));
    bus.net.cut(desk);
    let feed = start_again(&mut bus);
    bus.run(ms(500));
    bus.net.cut(witness);
    bus.run(ms(3000));
    bus.net.heal();
    bus.run(ms(3000));
    assert_eq!(bus.story(desk), [NewEpoch(feed), Got(feed, 1..=2)]);
}

#[test]
fn a_life_that_crashes_within_a_pause_is_named_under_a_key() {
    let mut bus = Bus::new();
    bus.settings.is_keyed = true;
    assert_brief_life_is_named(bus, Bus::pause);
}

#[test]
fn under_a_key_a_life_that_crashes_within_a_pause_is_named_though_its_hosts_clock_is_wrong() {
    let hour = Duration::from_secs(3600);
    for (is_slow, error) in [(true, ms(50_000)), (true, hour * 24 * 365), (false, hour)] {
        let mut bus = Bus::new();
        bus.settings.is_keyed = true;
        assert_brief_life_is_named(bus, |bus, desk| {
            bus.pause(desk);
            bus.wall_clock = if is_slow { bus.wall_clock - error } else { bus.wall_clock + error };
        });
    }
}

#[test]
fn under_a_key_a_life_that_crashes_early_in_a_long_pause_is_not_taken_for_a_recording() {
    let mut bus = Bus::new();
    bus.settings.is_keyed = true;
    let (brief, desk) = with_missed_life(&mut bus, Bus::pause, Bus::crash, 600_000);
    assert_eq!(bus.story(desk), [unnamed(brief)]);
}

/// A command that is stopped goes on until its lag is less than the time since.
#[test]
fn lag_reaches_back_over_a_cut_until_a_life_that_crashed_in_it_has_been_named() {
    for dead_ms in [0, 400, 1500] {
        let (mut bus, _, desk) = Bus::pair();
        bus.net.cut(desk);
        let job = bus.start_publisher("job");
        bus.publish(job, "a", 1);
        bus.run(ms(1000));
        bus.crash(job);
        bus.run(ms(dead_ms));
        bus.net.heal();
        for millis in 0..200 {
            bus.run(ms(10));
            let is_told = !bus.story_of(desk, job).is_empty();
            let (subscriber, now) = bus.subscriber(desk);
            let lag = subscriber.lag(now).unwrap();
            assert!(is_told || lag > ms(1000), "{lag:?} at {millis}0 ms, and the job is untold");
            assert!(millis < 190 || (is_told && lag < ms(100)), "{lag:?}");
        }
    }
}

/// The desk has never heard a publisher when its switch forgets it, and the next that starts soon crashes.
fn assert_life_is_told_behind_a_forgetful_switch(has_beacons: bool, alone_for: Duration, lasts: Duration) {
    for offset in (0..500).step_by(13) {
        let mut bus = Bus::new();
        bus.net.has_igmp_v2 = has_beacons;
        let desk = bus.start_subscriber("a");
        bus.run(alone_for + ms(offset));
        bus.net.forget_host(desk);
        let brief = start_again(&mut bus);
        bus.run(lasts);
        bus.crash(brief);
        bus.run(ms(1000));
        assert!(!bus.story_of(desk, brief).is_empty(), "nothing is told of the brief life, from {offset} ms");
    }
}

#[test]
fn a_new_desk_that_its_switch_forgets_is_told_of_a_life_of_a_quarter_second() {
    assert_life_is_told_behind_a_forgetful_switch(false, ms(1), ms(250));
    assert_life_is_told_behind_a_forgetful_switch(false, ms(2500), ms(250));
}

/// A life can fit between any two reports of its group, but a beacon needs none.
#[test]
fn a_forgotten_desk_that_has_long_been_alone_is_told_of_a_life_of_a_quarter_second() {
    assert_life_is_told_behind_a_forgetful_switch(true, ms(60_000), ms(250));
}

#[test]
fn lag_reaches_back_over_a_cut_though_publishers_on_the_desks_side_were_heard_throughout() {
    for (seed, has_crashed) in (0..24).zip([false, false, true].into_iter().cycle()) {
        let (mut bus, _, desk) = Bus::seeded(seed).with_pair();
        let mut near = vec![desk];
        for host in 2..3 + seed as u8 % 2 {
            bus.net.host = host;
            near.push(bus.start_publisher(&format!("near-{host}")));
        }
        bus.run(ms(500));
        bus.net.lose(move |it| near.contains(&it.from) != near.contains(&it.to));
        bus.run(ms(4 * seed));
        bus.net.host = 9;
        let job = bus.start_publisher("job");
        bus.publish(job, "b", 1);
        bus.run(ms(1000));
        has_crashed.then(|| bus.crash(job));
        bus.net.heal();
        for _ in 0..2000 {
            bus.run(ms(1));
            let is_told = !bus.story_of(desk, job).is_empty();
            let (subscriber, now) = bus.subscriber(desk);
            assert!(is_told || subscriber.lag(now) > Some(ms(900)), "the job is untold, with seed {seed}");
        }
    }
}

#[test]
fn lag_does_not_reach_back_over_a_publishers_short_pause_if_two_other_hosts_were_heard() {
    let (mut bus, feed, desk) = Bus::pair();
    for (host, name) in [(2, "second"), (3, "third")] {
        bus.net.host = host;
        bus.start_publisher(name);
    }
    bus.run(ms(500));
    bus.pause(feed);
    bus.run(ms(300));
    bus.resume(feed);
    bus.run(ms(100));
    let (subscriber, now) = bus.subscriber(desk);
    assert!(subscriber.lag(now) < Some(ms(100)));
}

#[test]
fn a_publisher_that_keeps_pausing_leaves_no_doubt_of_a_cut_between_its_pauses() {
    let (mut bus, feed, desk) = Bus::pair();
    for (host, name) in [(2, "second"), (3, "third")] {
        bus.net.host = host;
        bus.start_publisher(name);
    }
    bus.run(ms(500));
    for _ in 0..4 {
        bus.pause(feed);
        bus.run(ms(500));
        bus.resume(feed);
        bus.run(ms(1000));
    }
    let (subscriber, now) = bus.subscriber(desk);
    assert_eq!(subscriber.cut_off_since(now), None, "one sick publisher keeps it in doubt");
}

#[test]
fn a_cut_that_outlasts_a_publishers_pause_is_still_doubted() {
    let (mut bus, feed, desk) = Bus::pair();
    bus.net.cut(desk);
    bus.run(ms(500));
    bus.pause(feed);
    bus.run(ms(500));
    bus.net.heal();
    bus.resume(feed);
    bus.run(ms(200));
    let (subscriber, now) = bus.subscriber(desk);
    assert!(subscriber.cut_off_since(now).is_some());
}

/// Some of them count two ends at once, and leave before they are asked.
#[test]
fn short_jobs_that_come_and_go_do_not_keep_a_desk_lagging_after_a_cut() {
    let mut bus = Bus::closing_briefly();
    bus.start_publisher("feed");
    let desk = bus.start_subscriber(">");
    for round in 0..8 {
        for (job, gap) in [0, 0, 150, 150, 150, 1550].into_iter().enumerate() {
            let job = bus.start_publisher(&format!("job-{round}-{job}"));
            bus.publish(job, "a", 1);
            bus.close(job);
            bus.run(ms(gap));
        }
        let (subscriber, now) = bus.subscriber(desk);
        assert!(round < 3 || subscriber.lag(now) < Some(ms(100)), "it still lags in round {round}");
        if round == 1 {
            bus.net.cut(desk);
            bus.run(ms(400));
            bus.net.heal();
        }
    }
}

#[test]
fn a_life_that_is_heard_and_has_yet_to_answer_keeps_its_turn_for_a_moment() {
    for seed in 0..20 {
        let mut bus = Bus::seeded(seed);
        let desk = bus.start_subscriber("a");
        bus.net.lose(move |it| it.from == desk);
        let old = lingering(&mut bus);
        bus.run(ms(5 * seed));
        let new = start_again(&mut bus);
        bus.run(ms(1000 + 7 * seed));
        bus.net.heal();
        bus.run(ms(500));
        let story = [NewEpoch(old), Got(old, 1..=2), Closed(old), NewEpoch(new), Got(new, 1..=2)];
        assert_eq!(bus.story(desk), story, "seed {seed}");
    }
}

#[test]
fn a_life_that_is_heard_and_never_answers_holds_up_its_successor_only_for_a_moment() {
    let mut bus = Bus::new();
    let desk = bus.start_subscriber("a");
    bus.net.lose(move |it| it.from == desk);
    let old = lingering(&mut bus);
    bus.net.heal();
    bus.net.lose(move |it| it.to == old);
    let new = start_again(&mut bus);
    bus.run(ms(500));
    bus.assert_got_all(desk, new, "a");
}

#[test]
fn a_desk_that_starts_with_a_successor_and_rewinds_gets_the_life_before_first() {
    for offset in (0..50).step_by(7) {
        let mut bus = Bus::new();
        let old = lingering(&mut bus);
        bus.run(ms(500 + offset));
        let (desk, new) = (bus.start_subscriber("other"), start_again(&mut bus));
        bus.subscribe(desk, "a", ms(2000));
        bus.run(ms(500));
        let story = [NewEpoch(old), Got(old, 1..=2), Closed(old), NewEpoch(new), Got(new, 1..=2)];
        assert_eq!(bus.story(desk), story, "{offset}");
    }
}

#[test]
fn a_rewind_into_a_life_that_has_had_its_turn_and_still_lingers_is_named_once() {
    let mut bus = Bus::new();
    let (desk, feed) = (bus.start_subscriber("a"), bus.start_publisher("feed"));
    bus.declare(feed, "shared", &["a", "b"]);
    bus.publish(feed, "c", 4);
    bus.publish(feed, "old", 1);
    bus.run(ms(11_000));
    ["b", "a", "b", "c"].into_iter().for_each(|topic| bus.publish(feed, topic, 1));
    bus.close(feed);
    bus.run(ms(1000));
    let mut story = vec![NewEpoch(feed), Got(feed, 2..=2), Closed(feed)];
    for (pattern, rewind, notices) in [
        ("b", 500, vec![]),
        ("old", 5000, vec![]),
        ("c", 5000, vec![Gone(feed, 5..=5)]),
        (">", 8000, vec![Overtaken(feed, 1..=1), Gone(feed, 3..=3)]),
        (">", 9000, vec![]),
    ] {
        bus.subscribe(desk, pattern, ms(rewind));
        bus.run(ms(100));
        story.extend(notices);
        assert_eq!(bus.story(desk), story, "{pattern}");
    }
    assert!(!bus.screen(desk).is_warned("a"));
}

#[test]
fn a_rewind_into_a_life_that_a_late_desk_passed_over_is_named_exactly_unless_it_cannot_be_asked() {
    for (seed, is_mute) in (0..20).zip([false, true].into_iter().cycle()) {
        let mut bus = Bus::seeded(seed);
        let old = start_again(&mut bus);
        bus.publish(old, "b", 40);
        bus.close(old);
        bus.run(ms(200));
        let new = start_again(&mut bus);
        bus.run(ms(800 + 3 * seed));
        let desk = bus.start_subscriber("a");
        bus.run(ms(2000));
        assert_eq!(bus.story(desk), [NewEpoch(new)]);
        bus.net.lose(move |it| is_mute && (it.from, it.to) == (desk, old));
        for _ in 0..if is_mute { 1 } else { 3 } {
            let id = bus.subscribe(desk, "b", ms(9000));
            bus.run(ms(500));
            bus.unsubscribe(desk, id);
            let notice = if is_mute { unnamed(old) } else { Gone(old, 1..=40) };
            assert_eq!(bus.story_of(desk, old), [notice], "seed {seed}");
        }
    }
}

/// Each life has so many messages, and none may be lost. Returns the worst latency.
fn follow_quick_restarts(messages: u64) -> Duration {
    follow_quick_restarts_with(messages, |bus, desk, is_away| bus.set_away(desk, is_away))
}

/// The whole process is stopped between its polls.
fn follow_quick_restarts_in_fits(messages: u64) -> Duration {
    follow_quick_restarts_with(messages, |bus, desk, is_away| if is_away { bus.pause(desk) } else { bus.resume(desk) })
}

fn follow_quick_restarts_with(messages: u64, set_away: fn(&mut Bus, Node, bool)) -> Duration {
    let mut worst = Duration::ZERO;
    for (seed, lives) in [(0, 10), (1, 10), (2, 30), (3, 30)] {
        let mut bus = Bus::seeded(seed);
        let (desk, mut story) = (bus.start_subscriber("a"), Vec::new());
        bus.enlarge_socket(desk);
        let mut life = None;
        for tick in 0..250 {
            if let Some(feed) = life.take() {
                bus.close(feed);
                story.extend([NewEpoch(feed), Got(feed, 1..=messages), Closed(feed)]);
            }
            if tick % 10 == seed {
                set_away(&mut bus, desk, false);
                bus.run(NOW);
            }
            set_away(&mut bus, desk, true);
            bus.run(ms(5));
            life = (tick < lives).then(|| start_again(&mut bus));
            life.into_iter().for_each(|feed| bus.publish(feed, "a", messages as usize - 2));
            bus.run(ms(45));
        }
        assert_eq!(bus.story(desk), story, "the desk fell too far behind, with seed {seed}");
        worst = worst.max(bus.worst_latency(desk));
    }
    worst
}

#[test]
fn a_desk_that_polls_twice_a_second_keeps_up_with_quick_restarts() {
    assert!(follow_quick_restarts(2) < ms(2600));
    follow_quick_restarts(1500);
}

#[test]
fn a_desk_that_polls_twice_a_second_keeps_up_with_quick_restarts_of_3000_messages_each() {
    follow_quick_restarts(3000);
}

#[test]
fn a_desk_that_polls_twice_a_second_keeps_up_with_lives_too_large_for_a_first_lease() {
    assert!(follow_quick_restarts(8000) < ms(5000));
}

#[test]
fn a_desk_that_polls_twice_a_second_keeps_up_with_thirty_lives_of_30_000_messages() {
    follow_quick_restarts(30_000);
}

#[test]
fn a_process_that_runs_twice_a_second_keeps_up_with_quick_restarts() {
    assert!(follow_quick_restarts_in_fits(2) < ms(2600));
    [1500, 3000, 8000].into_iter().for_each(|messages| _ = follow_quick_restarts_in_fits(messages));
}

#[test]
fn a_process_that_runs_twice_a_second_is_under_five_seconds_late_with_large_restarts() {
    assert!(follow_quick_restarts_in_fits(8000) < ms(5000), "over five seconds late");
}

#[test]
fn a_process_that_runs_twice_a_second_gets_every_life_when_it_rewinds_into_quick_restarts() {
    let (mut bus, mut story) = (Bus::new(), Vec::new());
    for _ in 0..30 {
        let feed = start_again(&mut bus);
        bus.run(ms(45));
        bus.close(feed);
        bus.run(ms(5));
        story.extend([NewEpoch(feed), Got(feed, 1..=2), Closed(feed)]);
    }
    let desk = bus.start_subscriber("b");
    bus.enlarge_socket(desk);
    bus.subscribe(desk, "a", ms(5000));
    for _ in 0..12 {
        bus.resume(desk);
        bus.run(NOW);
        bus.pause(desk);
        bus.run(ms(500));
    }
    assert_eq!(bus.story(desk), story);
}

fn assert_lives_keep_their_turns_as_a_cut_ends(others: &[&str]) {
    for offset in (0..50).step_by(7) {
        let mut bus = Bus::new();
        let desk = bus.start_subscriber("a");
        others.iter().for_each(|name| _ = bus.start_publisher(name));
        bus.run(ms(250));
        bus.net.cut(desk);
        let old = lingering(&mut bus);
        bus.run(ms(1000 + offset));
        bus.net.heal();
        let new = start_again(&mut bus);
        bus.run(ms(500));
        let story = [NewEpoch(old), Got(old, 1..=2), Closed(old), NewEpoch(new), Got(new, 1..=2)];
        assert_eq!(bus.story(desk), story, "the earlier life is not delivered first, {offset}");
    }
}

#[test]
fn a_life_that_is_born_as_a_cut_ends_does_not_cost_the_one_before_its_turn() {
    assert_lives_keep_their_turns_as_a_cut_ends(&["other"]);
}

#[test]
fn lives_keep_their_turns_as_a_cut_ends_at_a_desk_that_knew_no_publisher() {
    assert_lives_keep_their_turns_as_a_cut_ends(&[]);
}

#[test]
fn lives_keep_their_turns_as_a_cut_ends_at_a_desk_that_heard_a_publisher_beside_it_throughout() {
    for offset in (0..50).step_by(7) {
        let mut bus = Bus::new();
        let (desk, beside) = (bus.start_subscriber("a"), bus.start_publisher("beside"));
        bus.run(ms(250));
        bus.net.lose(move |it| {
            [it.from, it.to].map(|node| node == desk || node == beside).iter().filter(|&&it| it).count() == 1
        });
        let old = lingering(&mut bus);
        bus.run(ms(1000 + offset));
        bus.net.heal();
        start_again(&mut bus);
        bus.run(ms(500));
        assert_eq!(bus.story(desk)[..2], [NewEpoch(old), Got(old, 1..=2)], "{offset}");
    }
}

/// News has it beat again before a whole interval has passed.
#[test]
fn a_life_that_is_born_just_before_a_cut_ends_does_not_cost_the_one_before_its_turn() {
    for (news_ms, healed_ms) in (0..50).step_by(5).flat_map(|news| (0..30).step_by(3).map(move |it| (news, it))) {
        let mut bus = Bus::new();
        let desk = bus.start_subscriber("a");
        bus.run(ms(250));
        bus.net.cut(desk);
        let old = lingering(&mut bus);
        bus.run(ms(1000));
        let new = start_again(&mut bus);
        bus.run(ms(news_ms));
        bus.close(new);
        bus.run(ms(healed_ms));
        bus.net.heal();
        bus.run(ms(500));
        assert_eq!(bus.story(desk)[..2], [NewEpoch(old), Got(old, 1..=2)], "{news_ms} {healed_ms}");
    }
}

#[test]
fn jobs_of_one_name_that_overlap_by_less_than_the_delay_are_both_delivered() {
    for (born_ms, overlap_ms) in (0..50).step_by(7).flat_map(|born| [1, 20, 40, 60, 90].map(|overlap| (born, overlap)))
    {
        let mut bus = Bus::new();
        bus.net.filter(|_, _| Fate::Late(ms(60)));
        let (desk, first) = (bus.start_subscriber("a"), start_again(&mut bus));
        bus.run(ms(1000 + born_ms));
        let second = start_again(&mut bus);
        bus.run(ms(1));
        bus.close(second);
        bus.run(ms(overlap_ms));
        bus.close(first);
        bus.run(ms(2000));
        [first, second].into_iter().for_each(|job| bus.assert_got_all(desk, job, "a"));
    }
}

#[test]
fn a_successor_of_which_nothing_has_been_told_gives_way_to_a_life_that_is_found_later() {
    let mut bus = Bus::new();
    let desk = bus.start_subscriber("a");
    bus.net.cut(desk);
    let old = lingering(&mut bus);
    bus.net.heal();
    bus.net.cut(old);
    bus.run(ms(100));
    let new = bus.start_publisher("feed");
    bus.run(ms(1000));
    bus.net.heal();
    bus.run(ms(500));
    bus.publish(new, "a", 1);
    bus.run(ms(100));
    assert_eq!(bus.story(desk), [NewEpoch(old), Got(old, 1..=2), Closed(old), NewEpoch(new), Got(new, 1..=1)]);
}

#[test]
fn a_life_that_was_taken_for_dead_and_lived_on_unheard_is_named_to_a_later_subscription() {
    let mut bus = Bus::new();
    let (desk, old) = (bus.start_subscriber("a"), start_again(&mut bus));
    bus.publish(old, "b", 1);
    bus.run(ms(250));
    bus.net.lose(move |it| it.from == old && it.to == desk);
    bus.run(ms(100));
    start_again(&mut bus);
    bus.run(ms(1000));
    bus.subscribe(desk, "b", NOW);
    bus.publish(old, "b", 1);
    bus.run(ms(1000));
    assert!(bus.screen(desk).is_behind(">"));
    bus.crash(old);
    bus.run(ms(2000));
    assert_eq!(bus.account(desk, old, ">"), [unnamed(old)]);
    assert!(!bus.screen(desk).is_behind(">"));
}

/// While it is cut off, every other process gets the same datagrams as if it had died.
#[test]
fn a_replaced_epoch_that_nobody_hears_is_reported_as_crashed_and_pays_a_later_subscription_if_it_returns() {
    let replaced = |fault: fn(&mut Bus, Node)| {
        let mut bus = Bus::new();
        let (desk, old) = (bus.start_subscriber("a"), start_again(&mut bus));
        bus.publish(old, "b", 1);
        bus.run(ms(250));
        fault(&mut bus, old);
        bus.run(ms(100));
        start_again(&mut bus);
        bus.run(ms(1000));
        assert_eq!(bus.account(desk, old, "a"), [Got(old, 1..=2), GoneFrom(old, 3)]);
        bus.subscribe(desk, "b", NOW);
        (bus, desk, old)
    };
    let (mut crashed, desk, _) = replaced(|bus, old| bus.crash(old));
    crashed.run(ms(12_000));
    for (cut_ms, fate) in [(5000, Got as fn(_, _) -> _), (12_000, Expired)] {
        let (mut bus, _, old) = replaced(|bus, old| bus.net.cut(old));
        bus.publish(old, "b", 1);
        bus.run(ms(cut_ms));
        assert_eq!(bus.story(desk), crashed.story(desk));
        bus.net.heal();
        bus.run(ms(2000));
        let account = bus.account(desk, old, "b");
        let covers_it = |first| account.contains(&fate(old, first..=2));
        assert!(covers_it(2) || cut_ms > 10_000 && covers_it(1), "after {cut_ms} ms: {account:?}");
    }
}

#[test]
fn a_replaced_epoch_that_answers_but_sends_no_heartbeats_keeps_a_later_subscription_behind() {
    for has_peers in [false, true] {
        let mut bus = Bus::new();
        let (desk, old) = (bus.start_subscriber("a"), start_again(&mut bus));
        bus.publish(old, "b", 1);
        if has_peers {
            bus.subscriber(desk).0.set_peers(&[0, 1, 2].map(|port| SocketAddrV4::new(*old.address().ip(), port)));
            bus.net.lose(move |it| it.is_multicast && it.to == desk);
        }
        bus.run(ms(500));
        bus.net.lose(move |it| it.from == old && it.to == desk && matches!(it.body(), Body::Heartbeat(_)));
        let is_cut = Rc::new(Cell::new(true));
        bus.net.lose({
            let is_cut = is_cut.clone();
            move |it| is_cut.get() && it.from == old && it.to == desk
        });
        bus.run(ms(100));
        start_again(&mut bus);
        bus.run(ms(1000));
        is_cut.set(false);
        bus.run(ms(1000));
        bus.subscribe(desk, "b", NOW);
        bus.publish(old, "b", 1);
        bus.run(ms(250));
        for step in 0..300 {
            bus.run(ms(10));
            assert!(bus.screen(desk).is_warned("b"), "current at {step}, peers: {has_peers}: {:?}", bus.story(desk));
        }
        bus.crash(old);
        bus.run(ms(2000));
        assert_eq!(bus.account(desk, old, ">"), [unnamed(old)]);
        assert!(!bus.screen(desk).is_behind(">"));
    }
}

#[test]
fn a_successor_of_which_nothing_has_been_told_waits_for_an_elder_that_is_found_late() {
    for phase in (0..100).step_by(10) {
        let mut bus = Bus::new();
        let desk = bus.start_subscriber("a");
        bus.run(ms(100));
        let old = start_again(&mut bus);
        bus.net.cut(old);
        bus.run(ms(500));
        bus.close(old);
        bus.run(ms(100));
        let new = bus.start_publisher("feed");
        bus.run(ms(500));
        bus.net.heal();
        bus.run(ms(60 + phase));
        bus.publish(new, "a", 2);
        bus.run(ms(1000));
        assert_eq!(bus.story(desk), [NewEpoch(old), Got(old, 1..=2), Closed(old), NewEpoch(new), Got(new, 1..=2)]);
    }
}

#[test]
fn a_replaced_epoch_that_dies_just_as_it_is_back_has_its_open_notice_again() {
    for phase in (0..100).step_by(5) {
        let (mut bus, old, desk) = three_delivered();
        bus.net.cut(old);
        bus.run(ms(500));
        start_again(&mut bus);
        bus.run(ms(500 + phase));
        bus.net.heal();
        while !bus.story(desk).contains(&Back(old)) && bus.now() < ms(3000) {
            bus.run(ms(1));
        }
        bus.publish(old, "a", 1);
        bus.crash(old);
        bus.run(ms(12_000));
        let story = bus.story_of(desk, old);
        let back = story.iter().position(|it| *it == Back(old)).unwrap();
        assert!(story[back..].contains(&GoneFrom(old, 4)), "{story:?}");
    }
}

#[test]
fn a_replaced_epoch_that_closed_while_cut_off_does_not_pass_for_current_as_it_returns() {
    for phase in (0..50).step_by(5) {
        let (mut bus, old, desk) = Bus::pair();
        bus.net.cut(old);
        bus.run(ms(500));
        bus.start_publisher("feed");
        bus.publish(old, "new", 1);
        bus.run(ms(1000));
        bus.close(old);
        bus.run(ms(100 + phase));
        bus.net.heal();
        for _ in 0..500 {
            bus.run(ms(1));
            let is_owed = bus.story_of(desk, old).contains(&Back(old)) && bus.account(desk, old, "new").is_empty();
            assert!(!is_owed || bus.screen(desk).is_warned("new"), "it passes for current: {:?}", bus.story(desk));
        }
        bus.assert_got_all(desk, old, "new");
    }
}

/// Until the cut ends, the desk has the same datagrams as if the successor had been the first of its name.
#[test]
fn an_epoch_first_heard_after_its_successor_gets_exact_notices_and_delays_nothing() {
    let mut bus = Bus::new();
    let (desk, old) = (bus.start_subscriber("a"), start_again(&mut bus));
    bus.net.cut(old);
    bus.run(ms(100));
    bus.close(old);
    bus.run(ms(100));
    let new = start_again(&mut bus);
    bus.run(ms(500));
    assert_eq!(bus.story(desk), [NewEpoch(new), Got(new, 1..=2)]);
    bus.net.heal();
    bus.run(ms(1000));
    assert_eq!(bus.account(desk, old, "a"), [Gone(old, 1..=2)]);
}

#[test]
fn a_life_that_was_taken_for_dead_is_behind_on_its_new_topics_as_soon_as_it_is_back() {
    let (mut bus, old, desk) = Bus::pair();
    bus.net.cut(old);
    bus.run(ms(100));
    start_again(&mut bus);
    bus.publish(old, "new", 1);
    bus.run(ms(1000));
    bus.net.heal();
    bus.net.lose(|it| matches!(it.body(), Body::Catalog(_)));
    let is_back = |bus: &Bus| bus.story(desk).contains(&NameConflict(old));
    (0..500).for_each(|_| bus.run(ms(u64::from(!is_back(&bus)))));
    assert!(is_back(&bus) && bus.screen(desk).is_behind(">"), "{:?}", bus.story(desk));
}

#[test]
fn a_life_whose_close_goes_unheard_does_not_get_behind_its_successor_by_answering() {
    for is_known in [false, true] {
        let mut bus = Bus::new();
        let desk = bus.start_subscriber("a");
        bus.run(ms(100));
        if !is_known {
            bus.pause(desk);
        }
        let old = start_again(&mut bus);
        bus.run(ms(100));
        bus.pause(desk);
        bus.net.lose(move |it| it.from == old && matches!(it.body(), Body::Heartbeat(_)));
        bus.close(old);
        bus.run(ms(100));
        let new = lingering(&mut bus);
        bus.run(ms(1500));
        bus.resume(desk);
        bus.run(ms(1000));
        let story = without_silences(bus.story(desk));
        assert!(story.ends_with(&[NewEpoch(new), Got(new, 1..=2), Closed(new)]), "{story:?}");
        assert!(matches!(bus.account(desk, old, "a").last(), Some(GoneFrom(..))), "{story:?}");
    }
}

#[test]
fn a_rewind_into_a_life_that_was_taken_for_dead_and_still_lingers_is_named() {
    let mut bus = Bus::new();
    let (desk, old) = (bus.start_subscriber("a"), start_again(&mut bus));
    bus.publish(old, "b", 1);
    bus.run(ms(250));
    bus.net.cut(old);
    bus.close(old);
    bus.run(ms(100));
    start_again(&mut bus);
    bus.run(ms(500));
    bus.net.heal();
    bus.run(ms(500));
    for (rewind, account) in [(100, vec![]), (5000, vec![GoneFrom(old, 1)])] {
        bus.subscribe(desk, "b", ms(rewind));
        bus.run(ms(100));
        assert_eq!(bus.account(desk, old, "b"), account);
    }
}

#[test]
fn a_successor_that_starts_while_a_closed_life_still_sends_is_no_twin_and_waits_for_it() {
    for (ttl, count, gap) in [(1, 20_000, 20), (1, 20_000, 1), (3, 2000, 20)] {
        let mut bus = Bus::new();
        bus.settings.ttl = ttl;
        let (mut bus, old, desk) = bus.with_pair();
        (0..count).for_each(|_| _ = bus.try_publish(old, "a", 400).unwrap());
        bus.run(ms(1));
        bus.close(old);
        bus.run(ms(gap));
        let new = start_again(&mut bus);
        bus.run(ms(5000));
        assert_eq!(bus.story(desk), [NewEpoch(old), Got(old, 1..=count), Closed(old), NewEpoch(new), Got(new, 1..=2)]);
        assert!(!bus.publisher(new).0.has_twin());
    }
}

#[test]
fn a_successor_that_starts_before_the_driver_has_acted_on_the_call_to_close_is_no_twin() {
    let (mut bus, old, desk) = three_delivered();
    let (publisher, now) = bus.publisher(old);
    publisher.note_closing(now);
    bus.run(ms(1));
    let new = start_again(&mut bus);
    bus.run(ms(300));
    bus.close(old);
    bus.run(ms(500));
    assert_eq!(bus.story(desk), [NewEpoch(old), Got(old, 1..=3), Closed(old), NewEpoch(new), Got(new, 1..=2)]);
    assert!(!bus.publisher(old).0.has_twin() && !bus.publisher(new).0.has_twin());
}

#[test]
fn a_desk_that_subscribes_in_every_frame_is_not_kept_from_a_successor() {
    for (prefix, rewind) in [("other", NOW), ("other", ms(5000)), ("train", NOW)] {
        let mut bus = Bus::new();
        let (desk, old) = (bus.start_subscriber("a"), start_again(&mut bus));
        (0..100).for_each(|n| bus.publish(old, &format!("train.{n}"), 1));
        bus.run(ms(1000));
        bus.net.filter(|_, _| Fate::Late(ms(30)));
        bus.run(ms(1000));
        bus.close(old);
        let new = start_again(&mut bus);
        for frame in 0..30 {
            bus.subscribe(desk, &format!("{prefix}.{frame}"), rewind);
            bus.run(ms(16));
        }
        assert_eq!(bus.story(desk), [NewEpoch(old), Got(old, 1..=2), Closed(old), NewEpoch(new), Got(new, 1..=2)]);
    }
}

#[test]
fn a_quiet_publisher_with_very_many_streams_stays_until_it_has_listed_their_ends() {
    let mut bus = Bus::new();
    bus.settings.max_datagram = 480;
    let (feed, desk) = (bus.start_publisher("feed"), bus.start_subscriber("*.0"));
    let names = (0..30_000).map(|n| format!("{}.{}", n / 100, n % 100));
    names.for_each(|name| bus.declare(feed, &name, &[&name]));
    bus.run(ms(3000));
    bus.close(feed);
    bus.run(ms(3000));
    assert_eq!(bus.story(desk), [NewEpoch(feed), Closed(feed)]);
}

#[test]
fn a_life_that_overlaps_its_successor_and_closes_within_a_cut_is_a_twin_and_is_delivered() {
    for has_witness in [true, false] {
        let mut bus = Bus::new();
        let (desk, old) = (bus.start_subscriber("a"), start_again(&mut bus));
        ["a", "b"].iter().for_each(|topic| bus.keep_publishing(old, topic, 100, ms(10)));
        bus.run(ms(2500));
        bus.net.cut(old);
        bus.run(ms(500));
        let new = start_again(&mut bus);
        bus.run(ms(605));
        bus.subscribe(desk, "b", NOW);
        bus.run(ms(400));
        if !has_witness {
            bus.crash(new);
        }
        bus.run(ms(1000));
        bus.close(old);
        bus.run(ms(500));
        bus.net.heal();
        bus.run(ms(1000));
        assert_eq!(bus.account(desk, old, "a"), [Got(old, 1..=251), GoneFrom(old, 252), Got(old, 252..=502)]);
        assert_eq!(bus.account(desk, old, "b"), [Got(old, 361..=500)]);
        assert_eq!(bus.story_of(desk, old).last(), Some(&Closed(old)));
    }
}

/// The old life's last message is lost, and it closes. Then the desk's requests to some of the two lives are lost for so long.
fn fail_over_unheard(is_lost_to: fn(usize) -> bool, lasts: Duration) -> (Bus, Node, [Node; 2]) {
    fail_over_from(ms(10_000), is_lost_to, lasts)
}

fn fail_over_from(old_window: Duration, is_lost_to: fn(usize) -> bool, lasts: Duration) -> (Bus, Node, [Node; 2]) {
    let mut bus = Bus::new();
    let window = std::mem::replace(&mut bus.settings.window, old_window);
    let (desk, old) = (bus.start_subscriber("a"), start_again(&mut bus));
    bus.run(ms(500));
    bus.net.cut(old);
    bus.publish(old, "a", 1);
    bus.run(ms(40));
    bus.net.heal();
    bus.net.lose(move |it| it.to == old || (it.from == old && it.purpose != Purpose::Control));
    bus.close(old);
    bus.settings.window = window;
    let new = start_again(&mut bus);
    bus.run(ms(200));
    bus.net.heal();
    bus.net.lose(move |it| it.from == desk && is_lost_to(usize::from(it.to == new)));
    bus.run(lasts);
    (bus, desk, [old, new])
}

#[test]
fn a_closed_life_that_is_heard_and_answers_nothing_does_not_hold_up_its_successor_for_a_window() {
    let (bus, desk, [old, new]) = fail_over_unheard(|life| life == 0, ms(5000));
    assert_eq!(bus.account(desk, old, "a"), [Got(old, 1..=2), Gone(old, 3..=3)]);
    assert_eq!(bus.account(desk, new, "a"), [Got(new, 1..=2)]);
}

#[test]
fn a_closed_life_that_answers_nothing_does_not_hold_up_its_successor_for_its_own_longer_window() {
    let (bus, desk, [_, new]) = fail_over_from(ms(60_000), |life| life == 0, ms(5000));
    assert_eq!(bus.account(desk, new, "a"), [Got(new, 1..=2)]);
}

/// Until then the desk reads the same bytes as when the old life is about to answer, and the new one cannot go first.
#[test]
fn a_successor_that_waits_for_a_deaf_life_is_behind_and_comes_whole_a_third_of_a_window_later() {
    let (mut bus, desk, [_, new]) = fail_over_unheard(|life| life == 0, ms(800));
    assert!(bus.account(desk, new, "a").is_empty() && bus.screen(desk).is_behind("a"));
    bus.run(ms(3400));
    assert_eq!(bus.account(desk, new, "a"), [Got(new, 1..=2)]);
}

/// As when a desk's cable has been out, and its kernel loses a request for that host's address.
#[test]
fn a_deaf_life_keeps_its_turn_before_its_successor_if_it_answers_again_within_three_seconds() {
    let (mut bus, desk, [old, new]) = fail_over_unheard(|life| life == 0, ms(3000));
    bus.net.heal();
    bus.run(ms(500));
    assert_eq!([old, new].map(|life| bus.account(desk, life, "a")), [[Got(old, 1..=3)], [Got(new, 1..=2)]]);
}

#[test]
fn a_deaf_life_keeps_its_turn_if_its_successor_answers_nothing_either() {
    for millis in (1000..8000).step_by(130) {
        let (mut bus, desk, [old, new]) = fail_over_unheard(|_| true, ms(millis));
        bus.net.heal();
        bus.run(ms(1000));
        assert_eq!([old, new].map(|life| bus.account(desk, life, "a")), [[Got(old, 1..=3)], [Got(new, 1..=2)]]);
    }
}

#[test]
fn a_rewind_into_a_closed_life_names_only_what_it_reaches_unless_that_cannot_be_asked() {
    for (is_mute, first) in [(false, 8), (true, 1)] {
        let mut bus = Bus::new();
        let (desk, feed) = (bus.start_subscriber("a"), start_again(&mut bus));
        bus.keep_publishing(feed, "b", 100, ms(500));
        bus.run(ms(5100));
        bus.close(feed);
        bus.run(ms(700));
        bus.net.lose(move |it| is_mute && it.from == desk);
        bus.subscribe(desk, "b", ms(2000));
        bus.run(ms(150));
        assert_eq!(bus.account(desk, feed, "b"), [Gone(feed, first..=10)]);
    }
}

#[test]
fn a_desk_that_rewinds_into_a_closed_life_in_every_frame_is_not_kept_from_its_successor() {
    for rewind in [ms(10), ms(8000)] {
        let mut bus = Bus::new();
        let (desk, old) = (bus.start_subscriber("a"), start_again(&mut bus));
        (0..100).for_each(|n| bus.publish(old, &format!("train.{n}"), 1));
        bus.run(ms(1000));
        bus.net.filter(|_, _| Fate::Late(ms(10)));
        bus.run(ms(1000));
        bus.close(old);
        let new = start_again(&mut bus);
        for frame in 0..30 {
            bus.subscribe(desk, &format!("train.{frame}"), rewind);
            bus.run(ms(16));
        }
        assert_eq!(bus.account(desk, new, "a"), [Got(new, 1..=2)], "{rewind:?}");
        bus.run(ms(200));
        for account in (0..30).map(|frame| bus.account(desk, old, &format!("train.{frame}"))) {
            let is_told = account == [Got(old, 1..=1)] || account == [Gone(old, 1..=1)];
            assert!(if rewind == ms(10) { account.is_empty() } else { is_told }, "{rewind:?}: {account:?}");
        }
    }
}

#[test]
fn a_buried_life_that_has_lost_its_turn_is_named_to_later_subscriptions_when_it_is_heard_closed() {
    for (is_known, rewind) in [(true, NOW), (false, NOW), (true, ms(5000)), (false, ms(5000))] {
        let mut bus = Bus::new();
        let (desk, old) = (bus.start_subscriber("a"), start_again(&mut bus));
        if is_known {
            bus.declare(old, "b", &["b"]);
        }
        bus.run(ms(500));
        bus.net.cut(old);
        bus.run(ms(500));
        let standby = start_again(&mut bus);
        bus.run(ms(1000));
        if rewind.is_zero() {
            bus.subscribe(desk, "b", NOW);
        }
        bus.publish(old, "b", 5);
        bus.run(ms(500));
        bus.close(old);
        bus.close(standby);
        bus.run(ms(300));
        let last = start_again(&mut bus);
        if !rewind.is_zero() {
            bus.subscribe(desk, "b", rewind);
        }
        bus.run(ms(1000));
        bus.net.heal();
        // A rewind has its notice at the call. Heartbeats then show an unknown name, and bring another.
        let notices = vec![GoneFrom(old, 1); if rewind.is_zero() || is_known { 1 } else { 2 }];
        for time in [ms(500), ms(12_000)] {
            bus.run(time);
            assert_eq!(bus.account(desk, old, if is_known { "b" } else { ">" }), notices, "{rewind:?}");
        }
        bus.assert_got_all(desk, last, "a");
    }
}

#[test]
fn a_buried_life_is_named_to_a_rewind_that_reaches_a_topic_that_it_declared_unheard() {
    let mut bus = Bus::new();
    let (desk, old) = (bus.start_subscriber("a"), start_again(&mut bus));
    bus.run(ms(500));
    bus.net.cut(old);
    bus.publish(old, "b", 5);
    bus.run(ms(1000));
    bus.close(old);
    bus.run(ms(200));
    start_again(&mut bus);
    bus.run(ms(1000));
    bus.net.heal();
    bus.run(ms(1500));
    for (pattern, rewind, account) in
        [("b", 100, vec![]), ("b", 8000, vec![unnamed(old)]), ("c", 0, vec![unnamed(old)])]
    {
        bus.subscribe(desk, pattern, ms(rewind));
        bus.run(ms(200));
        assert_eq!(bus.account(desk, old, ">"), account);
    }
}

#[test]
fn a_rewind_into_hundreds_of_a_closed_lifes_streams_names_only_what_it_reaches() {
    let mut bus = Bus::new();
    let (desk, feed) = (bus.start_subscriber("a"), start_again(&mut bus));
    let topics = Vec::from_iter((0..600).map(|n| format!("b.{n}")));
    for _ in 0..2 {
        bus.run(ms(3000));
        topics.iter().for_each(|topic| bus.publish(feed, topic, 1));
    }
    bus.close(feed);
    bus.run(ms(700));
    bus.net.filter(|_, _| Fate::Late(ms(15)));
    bus.subscribe(desk, "b.*", ms(2000));
    bus.run(ms(500));
    topics.iter().for_each(|topic| assert_eq!(bus.account(desk, feed, topic), [Gone(feed, 2..=2)], "{topic}"));
}

#[test]
fn a_second_rewind_into_a_closed_life_names_only_what_it_reaches_whenever_it_follows_the_first() {
    for (gap, is_away) in (10..200).step_by(10).flat_map(|gap| [(gap, false), (gap, true)]) {
        let mut bus = Bus::new();
        let (desk, feed) = (bus.start_subscriber("a"), start_again(&mut bus));
        for _ in 0..2 {
            bus.run(ms(3000));
            ["b", "c"].iter().for_each(|topic| bus.publish(feed, topic, 1));
        }
        bus.close(feed);
        bus.run(ms(700));
        bus.net.filter(|_, _| Fate::Late(ms(15)));
        bus.subscribe(desk, "b", ms(2000));
        bus.run(ms(35));
        if is_away {
            bus.pause(desk);
        }
        bus.run(ms(gap));
        bus.subscribe(desk, "c", ms(2000));
        bus.resume(desk);
        bus.run(ms(500));
        for topic in ["b", "c"] {
            assert_eq!(bus.account(desk, feed, topic), [Gone(feed, 2..=2)], "{topic}, {gap} ms, away: {is_away}");
        }
    }
}

#[test]
fn a_closed_life_that_lingers_through_a_cut_of_over_a_minute_is_still_reached_by_a_rewind() {
    let mut bus = Bus::new();
    bus.settings.window = ms(300_000);
    let (desk, feed) = (bus.start_subscriber("b"), start_again(&mut bus));
    bus.run(ms(500));
    bus.close(feed);
    bus.run(ms(1000));
    bus.net.cut(desk);
    bus.run(ms(65_000));
    bus.net.heal();
    bus.run(ms(1000));
    bus.subscribe(desk, "a", ms(200_000));
    bus.run(ms(1000));
    bus.assert_got_all(desk, feed, "a");
}

/// A desk that was only paused has the life's heartbeats, and waits a window for it to answer. `>` is behind meanwhile.
fn await_deadline_of_heard_life(bus: &mut Bus, desk: Node, life: Node, away_ms: u64) {
    if bus.story_of(desk, life).is_empty() && ms(away_ms) < bus.settings.window {
        assert!(bus.screen(desk).is_behind(">"));
        bus.run(bus.settings.window - ms(away_ms));
    }
}

/// `open` sends the first heartbeat itself. All else waits for a thread, which busy cores may start late.
#[test]
fn short_epochs_come_in_order_though_the_thread_of_one_starts_late() {
    for late_ms in [5, 40, 130, 300] {
        let mut bus = Bus::new();
        let desk = bus.start_subscriber("a");
        bus.run(ms(1000));
        let lives = [false, true, false, false].map(|is_late| {
            let life = bus.start_publisher("feed");
            bus.run(ms(1) / 100);
            is_late.then(|| bus.pause(life));
            bus.publish(life, "a", 1);
            bus.close(life);
            bus.run(ms(1));
            life
        });
        bus.run(ms(late_ms));
        bus.resume(lives[1]);
        bus.run(ms(1000));
        let in_order = lives.map(|life| [NewEpoch(life), Got(life, 1..=1), Closed(life)]).concat();
        assert_eq!(bus.story(desk), in_order, "{late_ms} ms late");
    }
}
