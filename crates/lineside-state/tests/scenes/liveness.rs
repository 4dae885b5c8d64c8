//! What may be called live, complete or fresh, through closes, twins and pauses.

use std::collections::BTreeMap;
use std::net::SocketAddrV4;
use std::time::Duration;

use lineside_proto::{Destination, Instant, ListedPeer, Subscriber};
use lineside_state::{Pace, Status, WatchId, Watches};

use crate::bus::{Bus, Desk};

/// A publisher with one signal, and a desk that has it.
fn in_step(pattern: &str) -> (Bus, usize, usize, WatchId) {
    let mut bus = Bus::with_defaults(1);
    let feed = bus.start_feed("box");
    bus.put(feed, "signal.north", "N1", "danger");
    bus.complete(feed);
    let desk = bus.start_desk(Pace::Every);
    let watch = bus.watch(desk, pattern, &["box"]);
    bus.run(500);
    assert!(bus.status(desk, watch).is_complete);
    (bus, feed, desk, watch)
}

/// The desk needs 5 s for the old life's last timetable, and meanwhile the new life is not admitted.
#[test]
fn the_keys_of_a_publisher_that_has_closed_are_not_live_while_it_lingers() {
    let mut bus = Bus::with_defaults(1);
    bus.settings.close_linger = Some(Duration::from_secs(10));
    let old = bus.start_feed("box");
    bus.put(old, "signal.north", "N1", "clear");
    bus.declare(old, "timetable");
    bus.complete(old);
    let desk = bus.start_desk(Pace::Latest);
    // It only looks things up.
    bus.desk(desk).looks_every_ms = u64::MAX;
    bus.nodes[desk].bytes_per_ms = Some(1250);
    let signals = bus.watch(desk, "signal.>", &["box"]);
    bus.watch(desk, "timetable", &["box"]);
    bus.run(500);
    (0..25_000).for_each(|n| bus.put(old, "timetable", &n.to_string(), &"x".repeat(200)));
    bus.close(old);
    bus.run(100);
    let new = bus.start_feed("box");
    bus.put(new, "signal.north", "N1", "danger");
    bus.complete(new);
    bus.run(3000);
    let status = bus.status(desk, signals);
    assert_ne!(bus.get(desk, "signal.north", "N1"), Some(("clear".to_owned(), true)), "after 3 s, and {status:?}");
}

#[test]
fn changes_that_were_waiting_when_a_watch_was_begun_again_are_not_called_live() {
    let (mut bus, feed, desk, watch) = in_step("signal.>");
    bus.declare(feed, "signal.south");
    bus.run(500);
    bus.nodes[desk].is_deaf = true;
    (0..10).for_each(|n| bus.put(feed, "signal.north", "N2", &n.to_string()));
    bus.put(feed, "signal.south", "S1", "clear");
    bus.run(1000);
    bus.put(feed, "signal.south", "S1", "danger");
    bus.run(5000);
    // The application takes 10 ms over each update. It changes its watches while it is catching up.
    (bus.desk(desk).update_us, bus.desk(desk).portion, bus.nodes[desk].is_deaf) = (10_000, 1, false);
    while bus.get(desk, "signal.north", "N2").is_none() {
        bus.run(1);
    }
    bus.unwatch(desk, watch);
    bus.watch(desk, "signal.south", &["box"]);
    for _ in 0..1000 {
        bus.run(1);
        assert_ne!(bus.get(desk, "signal.south", "S1"), Some(("clear".to_owned(), true)), "it is 5 s old");
    }
    assert_eq!(bus.get(desk, "signal.south", "S1"), Some(("danger".to_owned(), true)));
}

#[test]
fn a_watch_that_has_no_stream_yet_is_not_fresh_while_its_desk_is_not_reading() {
    let (mut bus, feed, desk, watch) = in_step("restriction.>");
    bus.nodes[desk].is_paused = true;
    bus.put(feed, "restriction.north", "line 1", "blocked");
    bus.run(5000);
    let status = bus.status(desk, watch);
    assert!(!(status.is_complete && status.is_fresh), "{status:?}, with no key, 5 s after box put one");
}

#[test]
fn a_watch_that_is_begun_after_a_pause_is_not_synced_before_the_desk_has_read() {
    let (mut bus, feed, desk, _) = in_step("signal.>");
    (bus.nodes[desk].is_paused, bus.nodes[desk].is_deaf) = (true, true);
    bus.put(feed, "restriction.north", "line 1", "blocked");
    bus.run(5000);
    (bus.nodes[desk].is_paused, bus.nodes[desk].is_deaf) = (false, false);
    let watch = bus.watch(desk, "restriction.>", &["box"]);
    while !bus.desk(desk).screen.synced.contains_key(&watch) {
        bus.run(1);
    }
    assert!(bus.get(desk, "restriction.north", "line 1").is_some(), "{:?}", bus.status(desk, watch));
}

#[test]
fn a_publisher_that_closes_leaves_its_keys_though_it_once_had_a_twin() {
    let (mut bus, old, desk, _) = in_step("signal.north");
    let new = bus.start_feed("box");
    bus.put(new, "signal.north", "N1", "danger");
    bus.put(new, "signal.south", "S1", "danger");
    bus.complete(new);
    bus.run(500);
    bus.kill(old);
    let watch = bus.watch(desk, "signal.south", &[]);
    bus.run(60_000);
    assert!(bus.shows(desk, watch, new, "signal.south"));
    bus.close(new);
    bus.run(1000);
    let left = (bus.get(desk, "signal.south", "S1"), bus.status(desk, watch).is_complete);
    assert_eq!(left, (Some(("danger".to_owned(), false)), false));
}

#[test]
fn a_watch_is_not_made_complete_by_a_twin_that_lacks_its_topic() {
    let (mut bus, _, desk, _) = in_step("points.>");
    let watch = bus.watch(desk, "signal.>", &[]);
    bus.run(500);
    let twin = bus.start_feed("box");
    bus.put(twin, "points.north", "P1", "normal");
    bus.complete(twin);
    bus.run(1000);
    let status = bus.status(desk, watch);
    assert!(!status.is_complete, "{status:?}, and N1 is {:?}", bus.get(desk, "signal.north", "N1"));
}

#[test]
fn a_close_makes_a_watch_incomplete_and_its_keys_not_live_as_soon_as_it_is_heard() {
    let (mut bus, feed, desk, watch) = in_step("signal.>");
    bus.nodes[desk].bytes_per_ms = Some(1250);
    bus.watch(desk, "timetable", &[]);
    (0..5000).for_each(|n| bus.put(feed, "timetable", &n.to_string(), &"x".repeat(200)));
    bus.run(200);
    bus.close(feed);
    bus.run(150);
    assert_eq!((bus.get(desk, "signal.north", "N1"), bus.synced(desk, watch)), (Some(("danger".into(), false)), None));
}

#[test]
fn a_watch_that_expects_nobody_is_not_fresh_or_newly_synced_while_its_desk_is_not_reading() {
    for is_known in [true, false] {
        let mut bus = Bus::with_defaults(1);
        let known = is_known.then(|| bus.start_feed("box")).inspect(|&feed| bus.complete(feed));
        let desk = bus.start_desk(Pace::Every);
        let before = bus.watch(desk, "restriction.>", &[]);
        bus.run(500);
        assert!(bus.status(desk, before).is_complete && bus.status(desk, before).is_fresh == is_known);
        if !is_known {
            let passer_by = bus.start_feed("passer-by");
            bus.complete(passer_by);
            bus.run(500);
            bus.close(passer_by);
            bus.run(15_000);
        }
        assert!(bus.status(desk, before).is_complete && bus.status(desk, before).is_fresh);
        bus.nodes[desk].is_paused = true;
        let feed = known.unwrap_or_else(|| bus.start_feed("box"));
        bus.put(feed, "restriction.north", "line 1", "blocked");
        bus.complete(feed);
        bus.run(5000);
        assert!(!bus.status(desk, before).is_fresh);
        bus.nodes[desk].is_paused = false;
        let after = bus.watch(desk, "restriction.>", &[]);
        while bus.synced(desk, after).is_none() {
            bus.run(1);
        }
        assert_eq!(bus.synced(desk, after).as_deref(), Some("box"));
    }
}

/// Each has a topic that the other lacks.
fn twins() -> (Bus, usize, usize, WatchId) {
    let (mut bus, elder, desk, watch) = in_step("signal.north");
    bus.run(20);
    let younger = bus.start_feed("box");
    bus.put(younger, "points.north", "P1", "normal");
    bus.complete(younger);
    bus.run(1000);
    (bus, elder, desk, watch)
}

#[test]
fn a_watch_that_begins_among_twins_is_not_complete_without_the_elders_topics() {
    let (mut bus, elder, _, _) = twins();
    let desk = bus.start_desk(Pace::Every);
    let (early, late) = (bus.watch(desk, "signal.>", &[]), bus.watch(desk, "track.>", &[]));
    bus.run(1000);
    bus.put(elder, "track.north", "T1", "occupied");
    bus.run(200);
    assert_eq!([early, late].map(|watch| bus.status(desk, watch).waiting_for), [["box"], ["box"]]);
    assert_eq!([early, late].map(|watch| bus.synced(desk, watch)), [None, None]);
    bus.kill(elder);
    bus.run(1000);
    assert!(bus.synced(desk, early).is_some() && bus.desk(desk).screen.panes.is_empty());
}

#[test]
fn twins_that_are_lost_and_found_a_heartbeat_apart_delete_none_of_each_others_keys() {
    for offset in (0..50).step_by(10) {
        let (mut bus, _, desk, watch) = twins();
        bus.run(offset);
        for ms in 0..2000 {
            bus.nodes[desk].is_cut = ms < 1000;
            bus.run(1);
            assert!(bus.get(desk, "signal.north", "N1").is_some() && !bus.status(desk, watch).is_complete, "{ms}");
        }
    }
}

#[test]
fn a_watch_is_not_fresh_while_a_publisher_that_may_have_its_topics_is_heard_and_never_answers() {
    let (mut bus, _, desk, expecting) = in_step("signal.>");
    let watches = [bus.watch(desk, "signal.>", &[]), bus.watch(desk, "signal.south", &[])];
    let exact = bus.watch(desk, "signal.north", &[]);
    let deaf = bus.start_feed("south-box");
    bus.nodes[deaf].is_deaf = true;
    bus.put(deaf, "signal.south", "S1", "danger");
    bus.complete(deaf);
    bus.run(280);
    for _ in 0..100 {
        assert_eq!(watches.map(|watch| bus.status(desk, watch).is_fresh), [false, false]);
        assert!(bus.status(desk, expecting).is_fresh && bus.status(desk, exact).is_fresh);
        bus.run(200);
    }
    bus.heal(deaf);
    bus.run(1000);
    assert_eq!(watches.map(|watch| bus.status(desk, watch).is_fresh), [true, true]);
    bus.assert_shows(desk, watches[1], deaf, "signal.south");
}

#[test]
fn a_publisher_that_is_cut_off_may_have_new_topics_for_a_window_or_until_it_is_forgotten() {
    for is_forgotten in [false, true] {
        let (mut bus, feed, desk, _) = in_step("signal.>");
        let watch = bus.watch(desk, "restriction.>", &[]);
        bus.run(100);
        bus.nodes[feed].is_cut = true;
        bus.put(feed, "restriction.north", "line 1", "blocked");
        bus.run(280);
        for _ in 0..90 {
            assert!(!bus.status(desk, watch).is_fresh, "at {} ms", bus.ms);
            bus.run(100);
        }
        if is_forgotten {
            bus.desk(desk).watches.forget("box");
        }
        bus.run(if is_forgotten { 50 } else { 1500 });
        assert!(bus.status(desk, watch).is_fresh);
    }
}

#[test]
fn a_watch_is_not_complete_and_fresh_without_a_publisher_that_others_hear() {
    let (mut bus, ..) = in_step("signal.>");
    let south = bus.start_feed("south");
    bus.nodes[south].is_shut_out = true;
    bus.put(south, "signal.south", "S1", "danger");
    bus.complete(south);
    bus.run(1000);
    let desk = bus.start_desk(Pace::Every);
    let watch = bus.watch(desk, "signal.>", &[]);
    for _ in 0..3000 {
        bus.run(1);
        let status = bus.status(desk, watch);
        if status.is_complete && status.is_fresh {
            return assert_eq!(status.publishers, ["box", "south"]);
        }
    }
    panic!("it was never complete");
}

/// Its names take longer than the patience for a stranger, which may be a recording.
#[test]
fn a_new_watch_is_not_complete_while_a_publisher_that_has_answered_is_naming_its_topics() {
    let mut bus = Bus::with_defaults(1);
    let feed = bus.start_feed("box");
    (0..2000).for_each(|n| bus.put(feed, &format!("signal.{n:0>100}"), "N1", "danger"));
    bus.complete(feed);
    bus.run(500);
    let (desk, topic) = (bus.start_desk(Pace::Every), format!("signal.{:0>100}", 1999));
    let watch = bus.watch(desk, &topic, &[]);
    bus.nodes[desk].bytes_per_ms = Some(600);
    bus.jitter_ms = 60;
    while bus.synced(desk, watch).is_none() {
        assert!(bus.ms < 60_000, "it is never complete");
        bus.run(1);
    }
    assert!(bus.get(desk, &topic, "N1").is_some(), "it is complete and empty at {} ms", bus.ms);
}

/// "south" begins while the desk is cut off, and may crash so long before the cut ends.
#[test]
fn a_watch_is_not_complete_and_fresh_after_a_cut_without_a_publisher_that_began_meanwhile() {
    let fates = [None, Some(0), Some(200), Some(350), Some(700), Some(1500)];
    for (cut_ms, dead_ms) in [400, 417, 434, 3000].into_iter().flat_map(|it| fates.map(|fate| (it, fate))) {
        let mut bus = Bus::new(cut_ms);
        let (desk, feed) = (bus.start_desk(Pace::Every), bus.start_feed("box"));
        bus.put(feed, "signal.north", "N1", "danger");
        bus.complete(feed);
        let (open, listed) = (bus.watch(desk, "signal.>", &[]), bus.watch(desk, "signal.>", &["box"]));
        bus.run(500);
        bus.nodes[desk].is_cut = true;
        let south = bus.start_feed("south");
        bus.put(south, "signal.south", "S1", "danger");
        bus.complete(south);
        bus.run(cut_ms);
        dead_ms.inspect(|_| bus.kill(south)).inspect(|&ms| bus.run(ms));
        bus.heal(desk);
        for ms in 0..2500 {
            bus.run(1);
            let status = bus.status(desk, open);
            let is_trusted = status.is_complete && status.is_fresh;
            assert!(!is_trusted || status.publishers == ["box", "south"], "{ms} ms after {cut_ms} {dead_ms:?}");
            assert!(ms < 2000 || is_trusted || (dead_ms.is_some() && status.waiting_for == ["south"]), "{status:?}");
            assert!(ms < 600 || dead_ms.is_none_or(|ms| ms == 0) || bus.status(desk, listed).is_fresh);
        }
    }
}

#[test]
fn a_watch_is_not_fresh_early_in_a_cut_though_no_publisher_that_it_knows_keeps_state() {
    let mut bus = Bus::new(1);
    let (desk, _) = (bus.start_desk(Pace::Every), bus.start_feed("plain"));
    let watch = bus.watch(desk, "signal.>", &[]);
    bus.run(500);
    assert!(bus.status(desk, watch).is_fresh);
    bus.nodes[desk].is_cut = true;
    bus.run(280);
    for ms in 0..2000 {
        assert!(!bus.status(desk, watch).is_fresh, "after {ms} ms");
        bus.run(1);
    }
    bus.run(500);
    assert!(bus.status(desk, watch).is_fresh, "one dead feed must not grey a screen for ever");
}

/// Nothing tells an empty port from one whose knock was lost, and a restarted publisher is not at its host's first.
#[test]
fn a_watch_is_not_complete_until_every_port_of_its_peers_has_had_several_knocks() {
    let start = Instant::default();
    let mut subscriber = Subscriber::new(Default::default(), [1; 32], start).unwrap();
    let ports = [100, 101, 102].map(|port| SocketAddrV4::new([192, 0, 2, 1].into(), port));
    let mut watches = Watches::new(Pace::Every);
    let (watch, mut knocks) = (watches.watch(start, &mut subscriber, "a.>", &[]).unwrap(), Vec::new());
    subscriber.list_peers(vec![ListedPeer { name: "box".into(), addresses: Vec::new() }]);
    let complete_at = (0..2000).find(|&millis| {
        let now = start + Duration::from_millis(millis);
        if millis == 400 {
            subscriber.list_peers(vec![ListedPeer { name: "box".into(), addresses: ports.to_vec() }]);
            // As an answer from its first port would, this leaves only the other ports to wait for.
            watches.forget("peer:box");
        }
        subscriber.note_drained(now);
        knocks.extend(std::iter::from_fn(|| subscriber.poll_transmit(now, &mut [0; 1472])).map(|it| it.to));
        subscriber.consume_events(usize::MAX);
        watches.tend(now, &mut subscriber);
        watches.status(now, &subscriber, watch).unwrap().is_complete
    });
    let counts = ports.map(|port| knocks.iter().filter(|&&to| to == Destination::Peer(port)).count());
    assert!(complete_at.is_some() && counts.iter().all(|&count| count >= 5), "{counts:?} by {complete_at:?}");
}

/// The status of a watch of so many silent hosts after so long, and when each of their ports had its knocks.
fn knock_at_silent_hosts(hosts: u8, millis: u64) -> (Status, BTreeMap<SocketAddrV4, Vec<u64>>) {
    let start = Instant::default();
    let mut subscriber = Subscriber::new(Default::default(), [1; 32], start).unwrap();
    let ports = |host| (100..116).map(move |port| SocketAddrV4::new([192, 0, 2, host].into(), port));
    subscriber.set_peers(&Vec::from_iter((1..=hosts).flat_map(ports)));
    let (mut watches, mut knocks) = (Watches::new(Pace::Every), BTreeMap::<_, Vec<_>>::new());
    let watch = watches.watch(start, &mut subscriber, "a.>", &[]).unwrap();
    let statuses = (0..millis).map(|millis| {
        let now = start + Duration::from_millis(millis);
        subscriber.note_drained(now);
        while let Some(knock) = subscriber.poll_transmit(now, &mut [0; 1472]) {
            let Destination::Peer(to) = knock.to else { continue };
            knocks.entry(to).or_default().push(millis);
        }
        subscriber.consume_events(usize::MAX);
        watches.tend(now, &mut subscriber);
        watches.status(now, &subscriber, watch).unwrap()
    });
    (statuses.inspect(|it| assert!(!it.is_complete)).last().unwrap(), knocks)
}

/// A slow host and an empty one look alike, so no timeout can settle it.
#[test]
fn a_watch_is_never_complete_while_a_peer_has_not_answered_and_names_that_peer() {
    assert_eq!(knock_at_silent_hosts(2, 30_000).0.waiting_for, ["peer:192.0.2.1", "peer:192.0.2.2"]);
}

/// Knocks at hosts that are down stay in the socket's buffer, of which a stock one has room for some 160 more when it is renewed.
#[test]
fn peers_that_are_down_do_not_crowd_out_the_first_knocks_at_others() {
    let (_, knocks) = knock_at_silent_hosts(40, 1200);
    let mut bursts = BTreeMap::<u64, usize>::new();
    knocks.values().flatten().for_each(|&at| *bursts.entry(at).or_default() += 1);
    let fitting = knocks.values().map(|times| times.iter().filter(|at| bursts[at] <= 160).count());
    assert!(knocks.len() == 640 && fitting.min() >= Some(5), "{bursts:?}");
}

#[test]
fn a_stream_is_stale_while_old_changes_wait_that_the_subscriber_has_handed_over() {
    let (mut bus, feed, desk, watch) = in_step("signal.>");
    bus.put(feed, "signal.0", "N1", "danger");
    bus.run(500);
    (bus.desk(desk).update_us, bus.desk(desk).portion) = (10_000, 1);
    (0..100).for_each(|_| bus.put(feed, "signal.0", "N1", "clear"));
    bus.run(300);
    assert!(bus.pane(desk, watch, "box", "signal.0").is_stale);
    bus.run(1000);
    assert!(!bus.pane(desk, watch, "box", "signal.0").is_stale);
}

#[test]
fn a_watcher_that_is_slow_over_notices_and_draws_long_frames_settles_after_a_pause() {
    let (mut bus, feed, desk, watch) = in_step("signal.>");
    (0..500).for_each(|n| bus.put(feed, &format!("signal.{n}"), "N1", "danger"));
    bus.run(2000);
    (bus.desk(desk).update_us, bus.desk(desk).portion, bus.desk(desk).frame_us) = (1000, 120, 100_000);
    bus.nodes[feed].is_paused = true;
    bus.run(500);
    bus.nodes[feed].is_paused = false;
    for tick in 0..1200 {
        bus.put(feed, "signal.0", "N1", "danger");
        bus.run(10);
        assert!(tick < 1000 || !bus.pane(desk, watch, "box", "signal.0").is_stale, "it still goes stale");
    }
}

/// Its application takes a millisecond over each notice, so half a second over one for each topic.
#[test]
fn a_watcher_that_is_slow_over_notices_settles_after_a_pause() {
    let (mut bus, feed, desk, watch) = in_step("signal.>");
    (0..500).for_each(|n| bus.put(feed, &format!("signal.{n}"), "N1", "danger"));
    bus.run(2000);
    (bus.desk(desk).update_us, bus.desk(desk).portion, bus.nodes[feed].is_paused) = (1000, 10, true);
    bus.run(500);
    bus.nodes[feed].is_paused = false;
    bus.run(10_000);
    for _ in 0..200 {
        bus.run(10);
        assert!(!bus.pane(desk, watch, "box", "signal.0").is_stale, "it still goes stale");
    }
}

#[test]
fn a_desk_that_hears_only_another_key_does_not_take_the_bus_for_empty() {
    for (pace, starts_ms) in [(Pace::Every, 50), (Pace::Latest, 50), (Pace::Every, 1000)] {
        let mut bus = Bus::with_defaults(1);
        let desk = bus.start_desk(pace);
        let watch = bus.watch(desk, "signal.>", &[]);
        bus.run(starts_ms);
        for beat in 1..40 {
            bus.desk(desk).subscriber.note_other_key();
            bus.run(50);
            let status = bus.status(desk, watch);
            assert!(!status.is_complete && bus.synced(desk, watch).is_none(), "{status:?}");
            assert!(beat < 6 || !status.is_fresh, "{status:?}");
        }
        let feed = bus.start_feed("box");
        bus.put(feed, "signal.north", "N1", "danger");
        bus.complete(feed);
        bus.run(2000);
        // Beside a publisher that it can hear, such traffic may be anyone's.
        for _ in 0..500 {
            bus.desk(desk).subscriber.note_other_key();
            bus.run(1);
            let status = bus.status(desk, watch);
            assert!(status.is_complete && status.is_fresh, "{status:?}");
        }
        bus.assert_shows(desk, watch, feed, "signal.north");
    }
}

#[test]
fn a_look_up_with_a_misplaced_wildcard_finds_no_other_topics_value() {
    let (bus, _, desk, _) = in_step("signal.>");
    assert_eq!(bus.get(desk, "signal.*", "N1"), None);
    let Desk { watches, subscriber, .. } = bus.nodes[desk].desk.as_ref().unwrap();
    assert_eq!(watches.entries(bus.now(), subscriber, "signal.>.9").count(), 0);
    assert_eq!(subscriber.freshness(bus.now(), "signal.>.9"), None);
}
