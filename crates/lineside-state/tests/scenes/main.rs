//! Keyed state under a fake clock, one named case at a time, and then at random.

mod backlogs;
mod bus;
mod chaos;
mod copy;
mod diary;
mod endings;
mod first_states;
mod forged_names;
mod late_readers;
mod liveness;
mod members;
mod new_watches;
mod other_formats;
mod pledges;
mod recordings;
mod retiring;
mod reused_names;
mod rights;
mod scopes;
mod screen;
mod shared_histories;
mod shared_topics;
mod snapshots;
mod storms;
mod unseen_words;

use lineside_proto::Error;
use lineside_state::{Pace, WatchId};

use self::bus::Bus;

/// A publisher whose 200 signals last changed long before its window, and a desk that has only just asked for them.
fn mid_shift(pace: Pace) -> (Bus, usize, usize, WatchId) {
    let mut bus = Bus::new(1);
    let feed = bus.start_feed("box");
    (0..200).for_each(|n| bus.put(feed, "signal.north", &format!("N{n}"), "danger"));
    bus.complete(feed);
    bus.run(3000);
    let desk = bus.start_desk(pace);
    let watch = bus.watch(desk, "signal.>", &[]);
    (bus, feed, desk, watch)
}

#[test]
fn a_desk_that_starts_in_mid_shift_gets_the_state_then_synced_then_every_change() {
    let (mut bus, feed, desk, watch) = mid_shift(Pace::Every);
    bus.run(250);
    assert_eq!(bus.synced(desk, watch).as_deref(), Some("box"));
    bus.put(feed, "signal.north", "N1", "caution");
    bus.put(feed, "signal.north", "N1", "clear");
    bus.delete(feed, "signal.north", "N2");
    bus.run(10);
    bus.assert_shows(desk, watch, feed, "signal.north");
    let pane = bus.pane(desk, watch, "box", "signal.north");
    assert_eq!((pane.other_changes, pane.numbered_changes), (200, 3));
}

#[test]
fn a_watch_of_nothing_is_synced_but_not_while_an_expected_publisher_is_unheard() {
    let mut bus = Bus::new(1);
    let desk = bus.start_desk(Pace::Every);
    let (any, expecting) = (bus.watch(desk, "a", &[]), bus.watch(desk, "a", &["box"]));
    bus.run(100);
    assert_eq!(bus.synced(desk, any), None);
    bus.run(900);
    assert_eq!((bus.synced(desk, any).as_deref(), bus.synced(desk, expecting)), (Some(""), None));
    assert_eq!(bus.status(desk, expecting).waiting_for, ["box"]);
    let feed = bus.start_feed("box");
    bus.complete(feed);
    bus.run(200);
    assert_eq!(bus.synced(desk, expecting).as_deref(), Some("box"));
    bus.nodes[feed].is_cut = true;
    bus.run(500);
    assert_eq!((bus.synced(desk, any).as_deref(), bus.synced(desk, expecting)), (Some(""), None));
}

#[test]
fn a_large_state_is_exact_though_its_keys_come_and_go_while_the_snapshot_is_written() {
    let mut bus = Bus::new(2);
    let feed = bus.start_feed("box");
    (0..20_000).for_each(|n| bus.put(feed, "track", &n.to_string(), "free"));
    bus.complete(feed);
    bus.run(3000);
    bus.loss = 0.02;
    let desk = bus.start_desk(Pace::Every);
    let watch = bus.watch(desk, "track", &[]);
    for round in 0..1500 {
        let [gone, set] = [(); 2].map(|()| bus.dice.u32(..25_000).to_string());
        bus.delete(feed, "track", &gone);
        bus.put(feed, "track", &set, &round.to_string());
        bus.run(1);
    }
    bus.run(200);
    bus.assert_shows(desk, watch, feed, "track");
    assert!(bus.pane(desk, watch, "box", "track").numbered_changes > 0);
}

#[test]
fn after_a_loss_beyond_the_window_the_desk_is_told_and_gets_just_the_differences() {
    let (mut bus, feed, desk, watch) = mid_shift(Pace::Every);
    bus.run(250);
    bus.nodes[desk].is_cut = true;
    bus.delete(feed, "signal.north", "N7");
    bus.put(feed, "signal.north", "N8", "clear");
    bus.run(260);
    assert!(bus.pane(desk, watch, "box", "signal.north").is_stale && !bus.status(desk, watch).is_fresh);
    bus.run(3000);
    assert_eq!(bus.synced(desk, watch), None);
    bus.nodes[desk].is_cut = false;
    bus.run(500);
    bus.assert_shows(desk, watch, feed, "signal.north");
    let pane = bus.pane(desk, watch, "box", "signal.north");
    assert_eq!((pane.lapses, pane.other_changes), (1, 202));
    assert!(bus.synced(desk, watch).is_some());
}

#[test]
fn a_restart_changes_nothing_until_it_is_complete_and_then_removes_what_it_lacks() {
    let (mut bus, old, desk, watch) = mid_shift(Pace::Every);
    bus.put(old, "signal.south", "S1", "clear");
    bus.run(250);
    bus.kill(old);
    let new = bus.start_feed("box");
    bus.put(new, "signal.north", "N1", "danger");
    bus.run(1000);
    let pane = bus.pane(desk, watch, "box", "signal.north");
    assert_eq!((pane.keys.len(), pane.is_in_step), (200, false));
    assert_eq!(bus.synced(desk, watch), None);
    bus.put(new, "signal.north", "N2", "clear");
    bus.complete(new);
    bus.run(200);
    bus.assert_shows(desk, watch, new, "signal.north");
    assert_eq!((bus.desk(desk).screen.panes.len(), bus.synced(desk, watch).as_deref()), (1, Some("box")));
}

#[test]
fn a_topic_that_is_declared_later_needs_no_snapshot_and_skips_no_change() {
    let (mut bus, feed, desk, watch) = mid_shift(Pace::Every);
    bus.run(250);
    (0..3).for_each(|n| bus.put(feed, "signal.new", "X", &n.to_string()));
    bus.run(100);
    assert_eq!(bus.pane(desk, watch, "box", "signal.new").numbered_changes, 3);
    assert_eq!(bus.feed(feed).publisher.counters().snapshot_messages, 200);
}

#[test]
fn a_second_watch_gets_the_state_too_and_so_does_one_that_is_begun_again() {
    let (mut bus, feed, desk, first) = mid_shift(Pace::Every);
    bus.run(250);
    let second = bus.watch(desk, "*.north", &[]);
    bus.run(5);
    bus.assert_shows(desk, second, feed, "signal.north");
    bus.unwatch(desk, first);
    bus.unwatch(desk, second);
    let third = bus.watch(desk, "signal.north", &[]);
    bus.run(100);
    bus.assert_shows(desk, third, feed, "signal.north");
    assert!(bus.synced(desk, third).is_some());
}

#[test]
fn two_publishers_of_a_topic_have_their_own_keys_and_a_lookup_prefers_the_living() {
    let (mut bus, first, desk, watch) = mid_shift(Pace::Every);
    let second = bus.start_feed("spare");
    bus.put(second, "signal.north", "N1", "clear");
    bus.complete(second);
    let look = |bus: &mut Bus| {
        let (now, desk) = (bus.now(), bus.desk(desk));
        desk.watches.get(now, &desk.subscriber, "signal.north", "N1").map(|it| (it.value.to_vec(), it.is_live))
    };
    bus.run(300);
    assert_eq!((bus.synced(desk, watch).as_deref(), look(&mut bus).map(|it| it.1)), (Some("box spare"), Some(false)));
    bus.kill(first);
    bus.run(600);
    assert_eq!((bus.synced(desk, watch), look(&mut bus)), (None, Some((b"clear".into(), true))));
    bus.desk(desk).watches.forget("box");
    bus.run(50);
    assert_eq!((bus.synced(desk, watch).as_deref(), bus.desk(desk).screen.panes.len()), (Some("spare"), 1));
}

#[test]
fn a_publisher_can_be_forgotten_as_soon_as_its_close_is_heard() {
    let (mut bus, feed, desk, watch) = mid_shift(Pace::Every);
    bus.run(1000);
    // The desk has yet to get all of that life.
    (0..20_000).for_each(|n| bus.put(feed, "signal.north", "N1", &format!("{n:400}")));
    bus.close(feed);
    while bus.status(desk, watch).is_complete {
        bus.run(1);
    }
    bus.desk(desk).watches.forget("box");
    bus.run(1000);
    assert_eq!(bus.get(desk, "signal.north", "N1"), None);
}

#[test]
fn of_twins_the_younger_is_followed_and_the_watch_is_not_complete() {
    let (mut bus, elder, desk, watch) = mid_shift(Pace::Every);
    bus.run(250);
    let younger = bus.start_feed("box");
    bus.put(younger, "signal.north", "N1", "clear");
    bus.complete(younger);
    bus.run(500);
    bus.assert_shows(desk, watch, younger, "signal.north");
    assert_eq!(bus.synced(desk, watch), None);
    bus.kill(younger);
    bus.run(700);
    bus.assert_shows(desk, watch, elder, "signal.north");
    assert!(bus.synced(desk, watch).is_some());
}

#[test]
fn a_publisher_that_closes_at_once_still_leaves_its_state_marked_out_of_date() {
    let mut bus = Bus::new(1);
    let desk = bus.start_desk(Pace::Every);
    let watch = bus.watch(desk, "a", &[]);
    bus.run(300);
    let feed = bus.start_feed("brief");
    bus.put(feed, "a", "key", "value");
    bus.complete(feed);
    bus.close(feed);
    bus.run(1000);
    let pane = bus.pane(desk, watch, "brief", "a");
    assert_eq!((pane.keys.len(), pane.is_in_step, pane.is_stale), (1, false, true));
}

#[test]
fn a_watcher_is_not_sent_the_plain_topics_that_its_pattern_matches() {
    let mut bus = Bus::new(1);
    let (feed, desk) = (bus.start_feed("box"), bus.start_desk(Pace::Every));
    let declare = |bus: &mut Bus, name| {
        let now = bus.now();
        bus.feed(feed).publisher.declare(now, name).unwrap()
    };
    let early = declare(&mut bus, "a.early");
    bus.put(feed, "a.state", "key", "value");
    bus.complete(feed);
    bus.run(300);
    let watch = bus.watch(desk, "a.*", &[]);
    bus.run(300);
    let late = declare(&mut bus, "a.late");
    bus.run(1000);
    let delivered = bus.desk(desk).subscriber.counters().messages_delivered;
    for topic in [early, late] {
        let now = bus.now();
        bus.feed(feed).publisher.publish(now, topic, b"plain").unwrap();
    }
    bus.put(feed, "a.state", "key", "another");
    bus.run(1000);
    bus.assert_shows(desk, watch, feed, "a.state");
    assert!(bus.synced(desk, watch).is_some());
    assert_eq!(bus.desk(desk).subscriber.counters().messages_delivered, delivered + 1);
}

#[test]
fn a_slow_screen_that_asks_gets_only_the_latest_value_and_never_a_key_that_came_and_went() {
    let (mut bus, feed, desk, watch) = mid_shift(Pace::Latest);
    bus.desk(desk).looks_every_ms = 5000;
    bus.run(2000);
    for n in 0..4900 {
        bus.put(feed, "signal.north", "N1", &n.to_string());
        bus.put(feed, "signal.north", &format!("brief{n}"), "");
        bus.delete(feed, "signal.north", &format!("brief{n}"));
        bus.run(1);
    }
    bus.run(100);
    bus.assert_shows(desk, watch, feed, "signal.north");
    assert_eq!(bus.pane(desk, watch, "box", "signal.north").other_changes, 201);
}

#[test]
fn a_slow_screen_is_given_every_stream_at_each_look_and_hears_of_every_removal() {
    let (mut bus, feed, desk, watch) = mid_shift(Pace::Latest);
    bus.desk(desk).looks_every_ms = 1000;
    let topics = ["signal.a", "signal.b", "signal.c"];
    for value in ["danger", "clear"] {
        topics.iter().for_each(|topic| (0..300).for_each(|n| bus.put(feed, topic, &n.to_string(), value)));
        bus.run(1000);
        topics.iter().for_each(|topic| bus.assert_shows(desk, watch, feed, topic));
    }
    bus.kill(feed);
    let empty = bus.start_feed("box");
    bus.complete(empty);
    bus.run(1000);
    assert!(bus.desk(desk).screen.panes.is_empty());
}

#[test]
fn a_publisher_that_is_heard_but_never_answers_holds_up_other_watches_for_a_second_only() {
    let (mut bus, _, desk, watch) = mid_shift(Pace::Every);
    let deaf = bus.start_feed("deaf");
    bus.complete(deaf);
    bus.nodes[deaf].is_deaf = true;
    bus.run(900);
    assert_eq!(bus.synced(desk, watch), None);
    bus.run(200);
    assert_eq!(bus.synced(desk, watch).as_deref(), Some("box"));
}

#[test]
fn desks_that_start_together_share_a_snapshot_and_one_that_is_in_step_is_sent_none_of_it() {
    let (mut bus, feed, settled, _) = mid_shift(Pace::Every);
    (0..5000).for_each(|n| bus.put(feed, "signal.north", &n.to_string(), &"x".repeat(200)));
    bus.run(3000);
    let (before, records) =
        (bus.feed(feed).publisher.counters().clone(), bus.desk(settled).subscriber.counters().records_received);
    let crowd = Vec::from_iter((0..20).map(|_| {
        let desk = bus.start_desk(Pace::Every);
        (desk, bus.watch(desk, "signal.north", &[]))
    }));
    bus.run(2000);
    crowd.into_iter().for_each(|(desk, watch)| bus.assert_shows(desk, watch, feed, "signal.north"));
    let after = bus.feed(feed).publisher.counters().clone();
    assert_eq!(after.snapshot_messages - before.snapshot_messages, 5200);
    let (packets, one_copy) = (after.catch_up_sent - before.catch_up_sent, 5000 / 6);
    assert!(packets < 5 * one_copy, "{packets} packets for 20 copies of {one_copy}");
    assert_eq!(bus.desk(settled).subscriber.counters().records_received, records);
}

#[test]
fn a_put_beyond_the_cap_fails_and_changes_nothing() {
    let mut bus = Bus::new(1);
    bus.state_bytes = 1000;
    let feed = bus.start_feed("box");
    bus.complete(feed);
    bus.put(feed, "a", "one", &"x".repeat(800));
    let full = Err(Error::StateFull { limit_bytes: 1000 });
    assert_eq!(bus.try_change(feed, "a", "two", Some(b"")), full);
    assert_eq!(bus.try_change(feed, "a", "one", Some(&[0; 900])), full);
    bus.put(feed, "a", "one", &"y".repeat(899));
    bus.delete(feed, "a", "one");
    bus.put(feed, "a", "two", "fits now");
    let desk = bus.start_desk(Pace::Every);
    let watch = bus.watch(desk, "a", &[]);
    bus.run(300);
    bus.assert_shows(desk, watch, feed, "a");
}

#[test]
fn snapshots_take_no_room_from_puts_and_their_own_is_bounded_and_given_back() {
    let mut bus = Bus::new(1);
    (bus.settings.window_bytes, bus.state_bytes) = (1 << 20, 700_000);
    let feed = bus.start_feed("box");
    (0..600).for_each(|n| bus.put(feed, "a", &n.to_string(), &"x".repeat(1000)));
    bus.complete(feed);
    let (mut most, mut last) = (0, None);
    for round in 0..100 {
        let desk = bus.start_desk(Pace::Every);
        bus.watch(desk, "a", &[]);
        bus.put(feed, "a", "0", &round.to_string());
        bus.run(60);
        most = most.max(bus.feed(feed).publisher.snapshot_bytes());
        last.replace(desk).into_iter().for_each(|desk| bus.kill(desk));
    }
    last.into_iter().for_each(|desk| bus.kill(desk));
    assert!((2 << 20..8 * 700_000).contains(&most), "{most}");
    bus.run(3000);
    assert_eq!(bus.feed(feed).publisher.snapshot_bytes(), 0);
}

#[test]
fn a_snapshot_that_leaves_the_window_half_fetched_is_asked_for_again() {
    let mut bus = Bus::new(1);
    let feed = bus.start_feed("box");
    (0..5000).for_each(|n| bus.put(feed, "a", &n.to_string(), &"x".repeat(200)));
    bus.complete(feed);
    bus.run(3000);
    let desk = bus.start_desk(Pace::Every);
    let watch = bus.watch(desk, "a", &[]);
    while bus.desk(desk).subscriber.counters().messages_delivered == 0 {
        bus.run(1);
    }
    bus.nodes[desk].is_cut = true;
    bus.run(3000);
    assert!(bus.desk(desk).screen.panes.is_empty());
    bus.nodes[desk].is_cut = false;
    bus.run(1500);
    bus.assert_shows(desk, watch, feed, "a");
    // The cut outlasted the window, so the changes had an open notice. The snapshot had none.
    let counters = bus.desk(desk).subscriber.counters();
    assert_eq!((counters.loss_notices, counters.messages_lost), (1, 0));
}

/// A desk with room for 64 KiB of keys, and for eight streams.
fn small_desk(bus: &mut Bus, pace: Pace) -> (usize, WatchId) {
    let desk = bus.start_desk(pace);
    bus.desk(desk).watches = lineside_state::Watches::with_cap(pace, 64 << 10);
    (desk, bus.watch(desk, "signal.>", &[]))
}

#[test]
fn keys_beyond_a_desks_cap_leave_their_stream_out_of_date_until_they_fit() {
    for (pace, is_full_first) in [(Pace::Every, false), (Pace::Latest, false), (Pace::Every, true)] {
        let mut bus = Bus::new(1);
        let (feed, other) = (bus.start_feed("box"), bus.start_feed("other"));
        let fill =
            |bus: &mut Bus| (0..1000).for_each(|n| bus.put(feed, "signal.north", &n.to_string(), &"x".repeat(900)));
        bus.put(feed, "signal.north", "0", "danger");
        bus.put(other, "signal.south", "S1", "danger");
        [feed, other].into_iter().for_each(|feed| bus.complete(feed));
        is_full_first.then(|| fill(&mut bus));
        bus.run(500);
        let (desk, watch) = small_desk(&mut bus, pace);
        bus.run(500);
        fill(&mut bus);
        bus.run(7000);
        bus.put(other, "signal.south", "S1", "clear");
        bus.run(100);
        let (now, crate::bus::Desk { watches, subscriber, .. }) = (bus.now(), bus.desk(desk));
        let kept = Vec::from_iter(watches.entries(now, subscriber, "signal.north"));
        assert!(kept.len() <= 66 && kept.iter().all(|entry| !entry.is_live), "it keeps {} keys", kept.len());
        assert_eq!((bus.synced(desk, watch), bus.status(desk, watch).waiting_for), (None, vec!["box".to_owned()]));
        bus.assert_shows(desk, watch, other, "signal.south");

        (50..1000).for_each(|n| bus.delete(feed, "signal.north", &n.to_string()));
        bus.run(6000);
        assert_eq!(bus.synced(desk, watch).as_deref(), Some("box other"));
        bus.assert_shows(desk, watch, feed, "signal.north");
    }
}

#[test]
fn streams_beyond_a_desks_cap_keep_its_watches_from_being_complete_until_there_is_room() {
    let mut bus = Bus::new(1);
    let [gone, feed] = ["gone", "box"].map(|name| bus.start_feed(name));
    let (desk, watch) = small_desk(&mut bus, Pace::Every);
    for node in [gone, feed] {
        (0..6).for_each(|n| bus.put(node, &format!("signal.{n}"), "N1", "danger"));
        bus.complete(node);
        bus.run(2000);
    }
    let (now, crate::bus::Desk { watches, subscriber, .. }) = (bus.now(), bus.desk(desk));
    assert_eq!((watches.entries(now, subscriber, ">").count(), watches.has_run_out()), (8, true));
    assert_eq!(bus.synced(desk, watch), None);
    bus.kill(gone);
    bus.run(1000);
    bus.desk(desk).watches.forget("gone");
    bus.run(1000);
    assert_eq!(bus.synced(desk, watch).as_deref(), Some("box"));
    bus.assert_shows(desk, watch, feed, "signal.5");
}
