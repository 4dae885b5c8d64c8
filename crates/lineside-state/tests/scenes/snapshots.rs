//! Snapshots over slow links and in short windows.

use std::time::Duration;

use lineside_proto::StreamId;
use lineside_proto::wire::{Body, List, Snapshot, SnapshotOffer};
use lineside_seeds::KnownBug;
use lineside_state::Pace;

use crate::bus::{Bus, address};

/// Each of the 100 topics has 200 KB, which the link carries in 0.16 s. All of them take it 17 s.
#[test]
fn a_desk_that_cannot_fetch_every_snapshot_in_one_window_gets_them_one_after_another() {
    let mut bus = Bus::with_defaults(1);
    let feed = bus.start_feed("box");
    let topics = Vec::from_iter((0..100).map(|n| format!("signal.{n}")));
    topics.iter().for_each(|topic| (0..1000).for_each(|n| bus.put(feed, topic, &n.to_string(), &"x".repeat(200))));
    bus.complete(feed);
    bus.run(11_000);
    let desk = bus.start_desk(Pace::Every);
    bus.nodes[desk].bytes_per_ms = Some(1250);
    let watch = bus.watch(desk, "signal.>", &["box"]);
    bus.run(120_000);
    let shown = topics.iter().filter(|topic| bus.shows(desk, watch, feed, topic)).count();
    let fetched = bus.desk(desk).subscriber.counters().messages_delivered;
    assert_eq!(shown, 100, "after two minutes, in which it fetched {fetched} keys of a state that has 100,000");
}

/// Each desk has a link of its own, on which it gets the state in 3.5 s if it is alone. One starts every second.
#[test]
fn desks_that_start_one_after_another_do_not_keep_each_other_from_their_snapshots() {
    let mut bus = Bus::with_defaults(1);
    let feed = bus.start_feed("box");
    (0..15_000).for_each(|n| bus.put(feed, "track", &n.to_string(), &"x".repeat(200)));
    bus.complete(feed);
    bus.run(11_000);
    let mut desks = Vec::new();
    for _ in 0..30 {
        let desk = bus.start_desk(Pace::Every);
        bus.nodes[desk].bytes_per_ms = Some(1250);
        desks.push((desk, bus.watch(desk, "track", &["box"])));
        for n in 0..10 {
            bus.put(feed, "track", "0", &n.to_string());
            bus.run(100);
        }
    }
    let waiting = desks[..20].iter().filter(|&&(desk, watch)| !bus.shows(desk, watch, feed, "track"));
    assert_eq!(waiting.count(), 0, "of the 20 desks that have had more than a window");
}

/// Nothing changes, so for half a window they are all offered one snapshot. The first needs under 3 s alone.
/// Twelve desks start half a second apart, and share a snapshot that each could fetch in 2.5 s.
fn waits_for_a_quiet_topic_ms(mut bus: Bus) -> [u64; 12] {
    let feed = bus.start_feed("box");
    (0..2000).for_each(|n| bus.put(feed, "track", &n.to_string(), &"x".repeat(1000)));
    bus.complete(feed);
    bus.run(11_000);
    let (mut desks, mut waits_ms) = (Vec::new(), [0; 12]);
    for round in 0..200 {
        if round % 5 == 0 && desks.len() < waits_ms.len() {
            let desk = bus.start_desk(Pace::Every);
            bus.nodes[desk].bytes_per_ms = Some(1250);
            desks.push((desk, bus.watch(desk, "track", &["box"])));
        }
        bus.run(100);
        for (&(desk, watch), wait) in desks.iter().zip(&mut waits_ms) {
            *wait += if bus.synced(desk, watch).is_none() { 100 } else { 0 };
        }
    }
    desks.into_iter().for_each(|(desk, watch)| bus.assert_shows(desk, watch, feed, "track"));
    waits_ms
}

#[test]
fn desks_that_start_later_do_not_keep_the_first_from_a_snapshot_that_they_share() {
    let waits_ms = waits_for_a_quiet_topic_ms(Bus::with_defaults(1));
    assert!(waits_ms.iter().all(|&it| it < 5000), "they waited for each other: {waits_ms:?}");
}

#[test]
fn latecomers_that_cannot_hold_the_end_of_a_shared_snapshot_do_not_wait_long() {
    let bug = KnownBug::new("Desks with a small reorder buffer that join a shared snapshot late wait over 5 s");
    bug.breaks("latecomers waited", 1).in_script(|| {
        let mut bus = Bus::with_defaults(1);
        bus.settings.held_bytes = 256 << 10;
        let waits_ms = waits_for_a_quiet_topic_ms(bus);
        assert!(waits_ms[0] < 3500, "the first waited: {waits_ms:?}");
        assert!(waits_ms.iter().all(|&it| it < 5000), "latecomers waited: {waits_ms:?}");
    });
}

/// Twice a second they all miss 100 ms of changes, which would make a crowd of them.
#[test]
fn desks_that_lack_the_same_changes_do_not_share_their_different_snapshots() {
    let mut bus = Bus::with_defaults(1);
    let feed = bus.start_feed("box");
    (0..3000).for_each(|n| bus.put(feed, "track", &n.to_string(), &"x".repeat(1000)));
    bus.complete(feed);
    bus.run(11_000);
    let mut desks = Vec::new();
    for round in 0..1600 {
        if round % 100 == 0 {
            let desk = bus.start_desk(Pace::Every);
            bus.nodes[desk].bytes_per_ms = Some(1250);
            desks.push((desk, bus.watch(desk, "track", &["box"])));
        }
        bus.nodes[feed].is_mute = round % 50 < 10;
        bus.put(feed, "track", "0", &round.to_string());
        bus.run(10);
    }
    let waiting = desks[..10].iter().filter(|&&(desk, watch)| bus.synced(desk, watch).is_none());
    assert_eq!(waiting.count(), 0, "of the desks that have had twice the time that they need");
}

#[test]
fn with_a_short_window_a_desk_whose_first_requests_were_lost_still_gets_a_snapshot() {
    let mut bus = Bus::with_defaults(1);
    bus.settings.window = Duration::from_millis(200);
    let feed = bus.start_feed("box");
    bus.put(feed, "signal.north", "N1", "danger");
    let desk = bus.start_desk(Pace::Every);
    let watch = bus.watch(desk, "signal.>", &["box"]);
    bus.run(500);
    bus.nodes[desk].is_mute = true;
    bus.complete(feed);
    bus.run(300);
    bus.nodes[desk].is_mute = false;
    bus.run(60_000);
    let written = bus.feed(feed).publisher.counters().snapshot_messages;
    assert!(bus.shows(desk, watch, feed, "signal.north"), "after a minute, and {written} snapshots");
}

/// The link needs over three windows for it. Deletes move keys about in the publisher's table all the while.
#[test]
fn a_snapshot_that_takes_many_windows_to_fetch_is_put_together_from_several() {
    for seed in 0..4 {
        let mut bus = Bus::new(seed);
        let feed = bus.start_feed("box");
        (0..4000).for_each(|n| bus.put(feed, "track", &n.to_string(), &"x".repeat(200)));
        bus.complete(feed);
        bus.run(3000);
        let desk = bus.start_desk(Pace::Every);
        bus.nodes[desk].bytes_per_ms = Some(125);
        let watch = bus.watch(desk, "track", &["box"]);
        for _ in 0..1500 {
            let [gone, set] = [(); 2].map(|()| bus.dice.u32(..5000).to_string());
            bus.delete(feed, "track", &gone);
            if seed % 2 == 0 {
                bus.put(feed, "track", &set, "occupied");
            }
            bus.run(20);
        }
        bus.run(200);
        bus.assert_shows(desk, watch, feed, "track");
    }
}

/// Each value takes the link 0.4 s alone. Side by side, none would be whole before it expired.
#[test]
fn large_values_of_many_publishers_are_fetched_in_turn_over_a_slow_link() {
    let mut bus = Bus::new(1);
    let feeds = Vec::from_iter((0..16).map(|n| bus.start_feed(&format!("box{n}"))));
    for &feed in &feeds {
        bus.put(feed, "diagram", "whole", &"x".repeat(500_000));
        bus.complete(feed);
    }
    bus.run(3000);
    let desk = bus.start_desk(Pace::Every);
    bus.nodes[desk].bytes_per_ms = Some(1250);
    let watch = bus.watch(desk, "diagram", &[]);
    bus.run(30_000);
    feeds.into_iter().for_each(|feed| bus.assert_shows(desk, watch, feed, "diagram"));
}

/// Under this clock a publisher writes 32 KiB in a millisecond, so this takes it 2.2 s.
#[test]
fn a_state_that_takes_longer_than_a_window_to_write_is_still_offered() {
    let mut bus = Bus::new(1);
    bus.state_bytes = 128 << 20;
    let feed = bus.start_feed("box");
    (0..2200).for_each(|n| bus.put(feed, "diagram", &n.to_string(), &"x".repeat(32 << 10)));
    bus.complete(feed);
    bus.run(3000);
    let desk = bus.start_desk(Pace::Every);
    let watch = bus.watch(desk, "diagram", &["box"]);
    bus.run(20_000);
    bus.assert_shows(desk, watch, feed, "diagram");
}

#[test]
fn a_large_topic_is_written_at_once_until_snapshots_take_room_and_a_small_one_even_then() {
    let mut bus = Bus::with_defaults(1);
    (bus.settings.window, bus.state_bytes) = (std::time::Duration::from_secs(60), 1 << 20);
    let feed = bus.start_feed("box");
    (0..2000).for_each(|n| bus.put(feed, "track", &n.to_string(), &"x".repeat(200)));
    bus.complete(feed);
    for (n, topic) in ["track", "track", "track", "signal", "signal", "signal"].into_iter().enumerate() {
        bus.put(feed, topic, "N1", &n.to_string());
        bus.run(300);
        let desk = bus.start_desk(Pace::Every);
        let watch = bus.watch(desk, topic, &["box"]);
        bus.run(500);
        bus.assert_shows(desk, watch, feed, topic);
    }
    assert!(bus.feed(feed).publisher.snapshot_bytes() > 1 << 20);
}

#[test]
fn a_desk_does_not_wait_for_snapshots_that_earlier_ones_have_done_with() {
    let mut bus = Bus::with_defaults(1);
    (bus.settings.window, bus.state_bytes) = (std::time::Duration::from_secs(600), 1 << 20);
    let feed = bus.start_feed("box");
    (0..200).for_each(|n| bus.put(feed, "track", &n.to_string(), &"x".repeat(1000)));
    bus.complete(feed);
    for n in 0..9 {
        bus.put(feed, "track", "0", &n.to_string());
        bus.run(300);
        let desk = bus.start_desk(Pace::Every);
        let watch = bus.watch(desk, "track", &["box"]);
        bus.run(2000);
        assert!(bus.shows(desk, watch, feed, "track"), "desk {n} waited for its state");
        bus.kill(desk);
    }
}

/// Nine desks, one after another, each of which needs a new snapshot of 200 kB. Five of those fill the cap.
fn start_desks_in_turn(bus: &mut Bus, feed: usize) {
    for n in 0..9 {
        bus.put(feed, "track", "0", &n.to_string());
        bus.run(300);
        let desk = bus.start_desk(Pace::Every);
        bus.watch(desk, "track", &["box"]);
        bus.run(2000);
        bus.kill(desk);
    }
}

#[test]
fn a_desk_whose_snapshot_was_withdrawn_while_it_was_paused_goes_on_with_the_next() {
    let mut bus = Bus::with_defaults(1);
    (bus.settings.window, bus.state_bytes) = (std::time::Duration::from_secs(600), 1 << 20);
    let feed = bus.start_feed("box");
    (0..200).for_each(|n| bus.put(feed, "track", &n.to_string(), &"x".repeat(1000)));
    bus.complete(feed);
    bus.run(1000);
    let desk = bus.start_desk(Pace::Every);
    bus.nodes[desk].bytes_per_ms = Some(60);
    let watch = bus.watch(desk, "track", &["box"]);
    bus.run(1500);
    assert!(!bus.shows(desk, watch, feed, "track"));
    (bus.nodes[desk].is_paused, bus.socket_datagrams) = (true, 100_000);
    start_desks_in_turn(&mut bus, feed);
    bus.heal(desk);
    bus.run(3000);
    bus.assert_shows(desk, watch, feed, "track");
    assert_eq!(bus.desk(desk).subscriber.counters().loss_notices, 0);
}

#[test]
fn a_snapshot_is_not_withdrawn_from_a_desk_that_is_slowly_fetching_it() {
    let mut bus = Bus::with_defaults(1);
    (bus.settings.window, bus.state_bytes) = (std::time::Duration::from_secs(600), 1 << 20);
    let feed = bus.start_feed("box");
    (0..200).for_each(|n| bus.put(feed, "track", &n.to_string(), &"x".repeat(1000)));
    bus.put(feed, "timetable", "today", &"x".repeat(700_000));
    bus.complete(feed);
    bus.run(1000);
    let desk = bus.start_desk(Pace::Every);
    bus.nodes[desk].bytes_per_ms = Some(60);
    let watch = bus.watch(desk, "timetable", &["box"]);
    start_desks_in_turn(&mut bus, feed);
    bus.run(20_000);
    bus.assert_shows(desk, watch, feed, "timetable");
}

#[test]
fn a_value_that_takes_a_third_of_a_long_window_to_fetch_comes() {
    let mut bus = Bus::with_defaults(1);
    bus.settings.window = std::time::Duration::from_secs(60);
    let feed = bus.start_feed("box");
    bus.put(feed, "timetable", "today", &"x".repeat(1_000_000));
    bus.complete(feed);
    bus.run(1000);
    let desk = bus.start_desk(Pace::Every);
    bus.nodes[desk].bytes_per_ms = Some(60);
    let watch = bus.watch(desk, "timetable", &["box"]);
    bus.run(55_000);
    assert!(bus.shows(desk, watch, feed, "timetable"));
}

#[test]
fn a_snapshot_of_a_life_that_has_closed_does_not_hold_up_the_next() {
    let mut bus = Bus::with_defaults(1);
    let old = bus.start_feed("box");
    (0..25_000).for_each(|n| bus.put(old, "track", &n.to_string(), &"x".repeat(200)));
    bus.complete(old);
    bus.run(1000);
    let desk = bus.start_desk(Pace::Every);
    bus.nodes[desk].bytes_per_ms = Some(1250);
    let watch = bus.watch(desk, "track", &["box"]);
    bus.run(500);
    bus.close(old);
    bus.run(100);
    let new = bus.start_feed("box");
    bus.put(new, "track", "0", "occupied");
    bus.complete(new);
    bus.run(1000);
    bus.assert_shows(desk, watch, new, "track");
}

#[test]
fn a_snapshot_that_was_given_up_for_a_loss_does_not_hold_up_the_next_life() {
    let mut bus = Bus::with_defaults(1);
    let old = bus.start_feed("box");
    (0..25_000).for_each(|n| bus.put(old, "track", &n.to_string(), &"x".repeat(200)));
    bus.complete(old);
    bus.run(1000);
    let desk = bus.start_desk(Pace::Every);
    bus.nodes[desk].bytes_per_ms = Some(1250);
    let watch = bus.watch(desk, "track", &["box"]);
    bus.run(500);
    bus.nodes[desk].is_cut = true;
    for round in 0..105 {
        bus.put(old, "track", "0", &round.to_string());
        bus.run(100);
    }
    bus.close(old);
    bus.run(300);
    let new = bus.start_feed("box");
    bus.put(new, "track", "0", "occupied");
    bus.complete(new);
    bus.run(500);
    bus.heal(desk);
    bus.run(2000);
    bus.assert_shows(desk, watch, new, "track");
}

/// Each desk has a link of its own. Three start together every 400 ms, and so each three are a crowd with its own snapshot.
fn waits_of_crowds_ms() -> [u64; 24] {
    let mut bus = Bus::with_defaults(1);
    let feed = bus.start_feed("box");
    (0..2000).for_each(|n| bus.put(feed, "track", &n.to_string(), &"x".repeat(1000)));
    bus.complete(feed);
    bus.run(11_000);
    let (mut desks, mut waits_ms) = (Vec::new(), [0; 24]);
    for round in 0..250 {
        for _ in 0..if round % 4 == 0 && desks.len() < waits_ms.len() { 3 } else { 0 } {
            let desk = bus.start_desk(Pace::Every);
            bus.nodes[desk].bytes_per_ms = Some(1250);
            desks.push((desk, bus.watch(desk, "track", &["box"])));
        }
        bus.put(feed, "track", "0", &round.to_string());
        bus.run(100);
        for (&(desk, watch), wait) in desks.iter().zip(&mut waits_ms) {
            *wait += if bus.synced(desk, watch).is_none() { 100 } else { 0 };
        }
    }
    desks.into_iter().for_each(|(desk, watch)| bus.assert_shows(desk, watch, feed, "track"));
    waits_ms
}

#[test]
fn a_crowd_waits_for_one_other_at_most_however_many_snapshots_are_wanted() {
    let waits_ms = waits_of_crowds_ms();
    assert!(waits_ms.iter().all(|&it| it < 2 * waits_ms[0]), "{waits_ms:?}");
}

#[test]
fn crowds_that_fetch_different_snapshots_do_not_wait_for_each_other() {
    let waits_ms = waits_of_crowds_ms();
    assert!(waits_ms.iter().all(|&it| it < 5000), "crowds waited for each other: {waits_ms:?}, where 2.5 s would do");
}

/// Each datagram takes up to 40 ms, however few there are.
#[test]
fn a_snapshot_comes_in_good_time_over_a_wide_path_whose_delay_swings() {
    for seed in 0..4 {
        let mut bus = Bus::with_defaults(seed);
        bus.jitter_ms = 40;
        let feed = bus.start_feed("box");
        (0..1000).for_each(|n| bus.put(feed, "track", &n.to_string(), &"x".repeat(1000)));
        bus.complete(feed);
        bus.run(11_000);
        let desk = bus.start_desk(Pace::Every);
        let watch = bus.watch(desk, "track", &["box"]);
        bus.run(10_000);
        let keys = bus.desk(desk).subscriber.counters().messages_delivered;
        assert!(bus.shows(desk, watch, feed, "track"), "it is still fetching, and has {keys} keys of 1,000");
    }
}

/// It fetches the whole window's changes first, which takes time but always ends if its link is quicker than the feed.
#[test]
fn after_a_long_cut_a_desk_with_little_room_to_spare_gets_back_into_step() {
    let mut bus = Bus::new(1);
    let feed = bus.start_feed("box");
    bus.complete(feed);
    let desk = bus.start_desk(Pace::Every);
    bus.nodes[desk].bytes_per_ms = Some(1600);
    let watch = bus.watch(desk, "track", &["box"]);
    for ms in 0..15_000 {
        bus.nodes[desk].is_cut = (1000..4000).contains(&ms);
        bus.put(feed, "track", &(ms % 100).to_string(), &"x".repeat(1000));
        bus.run(1);
    }
    let pane = bus.pane(desk, watch, "box", "track");
    assert_eq!((pane.lapses, pane.is_in_step, pane.is_stale), (1, true, false));
}

/// Deletes have brought keys to the end of the second snapshot which are nowhere near the end of the first.
#[test]
fn a_late_offer_of_an_earlier_snapshot_does_not_stand_in_for_the_rest_of_a_later_one() {
    let mut bus = Bus::with_defaults(1);
    let feed = bus.start_feed("box");
    (0..4000).for_each(|n| bus.put(feed, "track", &n.to_string(), &"x".repeat(200)));
    bus.complete(feed);
    bus.run(11_000);
    let desk = bus.start_desk(Pace::Every);
    bus.nodes[desk].bytes_per_ms = Some(125);
    let watch = bus.watch(desk, "track", &["box"]);
    bus.run(500);
    bus.nodes[desk].is_cut = true;
    (0..2000).for_each(|n| bus.delete(feed, "track", &n.to_string()));
    bus.run(5000);
    bus.nodes[desk].is_cut = false;
    bus.run(1500);
    // A silence ends the second, and the first is offered before the desk can ask again.
    (bus.nodes[desk].is_deaf, bus.nodes[desk].is_mute) = (true, true);
    bus.run(600);
    bus.nodes[desk].is_deaf = false;
    bus.run(100);
    // The second also dates the last 601 deletes.
    assert_eq!((bus.feed(feed).publisher.counters().snapshot_messages, bus.synced(desk, watch)), (6000 + 601, None));
    let (buffer, expires_at) = (&mut [0; 100], Duration::from_secs(21));
    let offer = Body::SnapshotOffer(SnapshotOffer { snapshots: List::default() });
    let mut writer = offer.start(bus.feed(feed).publisher.epoch(), buffer);
    writer.put(&Snapshot {
        stream: StreamId(0),
        topic: 0,
        first: 1,
        until: 4001,
        since: 4000,
        through: 4000,
        expires_at,
    });
    let (len, now) = (writer.finish(), bus.now());
    bus.desk(desk).subscriber.handle_datagram(now, address(feed), &buffer[..len]);
    bus.heal(desk);
    bus.run(3000);
    bus.assert_shows(desk, watch, feed, "track");
}

/// The second desk is offered the snapshot that was written for the first, and its welcome is ahead of its heartbeats.
#[test]
fn a_snapshot_that_is_older_than_the_window_is_not_reported_lost() {
    for seed in 0..10 {
        let mut bus = Bus::with_defaults(seed);
        bus.settings.window = Duration::from_millis(300);
        let feed = bus.start_feed("box");
        (0..200).for_each(|n| bus.put(feed, "track", &n.to_string(), &"x".repeat(1000)));
        bus.complete(feed);
        bus.run(1000);
        let first = bus.start_desk(Pace::Every);
        bus.watch(first, "track", &["box"]);
        bus.run(600);
        let desk = bus.start_desk(Pace::Every);
        bus.nodes[desk].is_mute = true;
        bus.run(200);
        bus.nodes[desk].lacks_multicast = true;
        bus.run(30);
        (bus.nodes[desk].is_mute, bus.loss) = (false, 0.2);
        let watch = bus.watch(desk, "track", &["box"]);
        bus.run(1000);
        // One that did not answer in time can be found again only by multicast.
        bus.heal(desk);
        bus.run(3000);
        assert_eq!(bus.desk(desk).subscriber.counters().messages_lost, 0, "with seed {seed}");
        bus.assert_shows(desk, watch, feed, "track");
    }
}

#[test]
fn snapshots_keep_within_the_spare_memory_and_every_desk_still_gets_one() {
    let mut bus = Bus::with_defaults(1);
    bus.spare_memory_bytes = 0;
    let feed = bus.start_feed("box");
    (0..200).for_each(|n| bus.put(feed, "track", &n.to_string(), &"x".repeat(1000)));
    bus.complete(feed);
    for n in 0..4 {
        bus.put(feed, "track", "0", &n.to_string());
        bus.run(300);
        let desk = bus.start_desk(Pace::Every);
        let watch = bus.watch(desk, "track", &["box"]);
        bus.run(3000);
        bus.assert_shows(desk, watch, feed, "track");
        assert!(bus.feed(feed).publisher.snapshot_bytes() < 300_000, "it keeps two snapshots");
        bus.kill(desk);
    }
}

#[test]
fn a_desk_that_fetches_a_snapshot_slowly_keeps_no_other_waiting() {
    let mut bus = Bus::with_defaults(1);
    (bus.settings.window, bus.state_bytes) = (Duration::from_secs(600), 1 << 20);
    let feed = bus.start_feed("box");
    (0..200).for_each(|n| bus.put(feed, "track", &n.to_string(), &"x".repeat(1000)));
    bus.complete(feed);
    bus.run(1000);
    let slow = bus.start_desk(Pace::Every);
    bus.nodes[slow].bytes_per_ms = Some(10);
    bus.watch(slow, "track", &["box"]);
    for n in 0..9 {
        bus.put(feed, "track", "0", &n.to_string());
        bus.run(300);
        let desk = bus.start_desk(Pace::Every);
        let watch = bus.watch(desk, "track", &["box"]);
        bus.run(2000);
        assert!(bus.shows(desk, watch, feed, "track"), "desk {n} waited for its state");
        bus.kill(desk);
    }
}
