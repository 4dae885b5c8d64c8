//! A life that closes leaves its last state with every watcher that can reach it while it lingers.

use lineside_proto::Epoch;
use lineside_state::{Pace, WatchId};

use crate::bus::Bus;

/// The last act of a random world that has become calm. Each publisher goes on or restarts, loads, completes and closes,
/// and each desk may have a fault that ends early in the linger.
pub fn close_every_life(bus: &mut Bus, feeds: &[usize], desks: &[usize], topics: &[&str]) {
    let (window_ms, lingers) = (bus.settings.window.as_millis() as u64, bus.settings.close_linger.take().is_none());
    bus.loss = bus.dice.f64().powi(3) * 0.03;
    let mut lives = feeds.to_vec();
    for feed in &mut lives {
        if !lingers || bus.dice.bool() {
            let name = bus.feed(*feed).name.clone();
            if bus.dice.bool() {
                bus.close(*feed)
            } else {
                bus.kill(*feed)
            }
            *feed = bus.start_feed(&name);
        }
    }
    let change = |bus: &mut Bus, feed: usize| {
        let (topic, key) = (bus.dice.choice(topics).unwrap(), bus.dice.u8(..4).to_string());
        let value = [bus.dice.u8(..)];
        let is_put = bus.dice.u8(..4) > 0;
        bus.try_change(feed, topic, &key, is_put.then_some(&value)).is_ok()
    };
    let (cut_at, close_at) = (bus.dice.u64(400..700), 700 + bus.dice.u64(..2) * (window_ms + 300));
    let faults = Vec::from_iter(desks.iter().map(|&desk| {
        let (from, until) = (close_at - bus.dice.u64(1..300), close_at + bus.dice.u64(1..window_ms / 4));
        match bus.dice.u8(..3) {
            0 => (desk, 0..0, false),
            1 => (desk, from..until, bus.dice.bool()),
            // This one may outlast the window.
            _ => (desk, cut_at..close_at - bus.dice.u64(..200).min(close_at - cut_at), true),
        }
    }));
    let epochs = Vec::from_iter(lives.iter().map(|&feed| bus.feed(feed).publisher.epoch()));
    for ms in 0..close_at + window_ms + 2000 {
        for (desk, during, is_cut) in &faults {
            let node = &mut bus.nodes[*desk];
            (node.is_cut, node.is_paused) = (during.contains(&ms) && *is_cut, during.contains(&ms) && !is_cut);
        }
        for &feed in lives.iter().filter(|_| ms <= close_at) {
            if bus.dice.u8(..100) == 0 {
                change(bus, feed);
            }
            if ms == close_at {
                // Only the closing heartbeats tell of this topic.
                bus.declare(feed, "last.x");
                (0..bus.dice.u8(..2)).for_each(|_| _ = change(bus, feed));
                bus.complete(feed);
                bus.close(feed);
            }
        }
        bus.run(1);
    }
    for &desk in desks {
        for watch in Vec::from_iter(bus.desk(desk).patterns.keys().copied()) {
            epochs.iter().for_each(|&epoch| assert_left(bus, desk, watch, epoch));
        }
    }
}

/// The watch has just the last keys of this life, and calls neither them in step nor itself complete.
#[track_caller]
fn assert_left(bus: &Bus, desk: usize, watch: WatchId, epoch: Epoch) {
    let (desk, diary) = (bus.nodes[desk].desk.as_ref().unwrap(), &bus.diaries[&epoch]);
    let topics = Vec::from_iter(diary.topics.keys().filter(|it| desk.takes(watch, &diary.name, it)));
    for &topic in &topics {
        let (name, history) = (&diary.name, &bus.histories[&(epoch, topic.clone())]);
        let (pane, last) = (desk.screen.panes.get(&(watch, name.clone(), topic.clone())), history.changes.len() as u64);
        let left = pane.filter(|it| it.version == Some((epoch, last)) && it.keys == history.after(last));
        assert!(left.is_some_and(|it| !it.is_in_step), "{topic} of {name} is left as {pane:?}, and ended at {last}");
        assert!(!desk.screen.synced.contains_key(&watch));
    }
    assert_eq!(desk.screen.panes.keys().filter(|it| it.0 == watch && it.1 == diary.name).count(), topics.len());
}

/// A desk that is synced, and a publisher that it knows, which has not yet said that it keeps state.
fn running(pace: Pace) -> (Bus, usize, usize, WatchId) {
    let mut bus = Bus::new(1);
    let (desk, feed) = (bus.start_desk(pace), bus.start_feed("box"));
    let watch = bus.watch(desk, "signal.>", &[]);
    bus.run(500);
    assert!(bus.synced(desk, watch).is_some());
    (bus, feed, desk, watch)
}

/// Completes and closes, while the desk is paused for so long.
fn finish(bus: &mut Bus, feed: usize, desk: usize, pause_ms: u64) -> Epoch {
    let epoch = bus.feed(feed).publisher.epoch();
    bus.nodes[desk].is_paused = true;
    bus.complete(feed);
    bus.close(feed);
    bus.run(pause_ms);
    bus.heal(desk);
    epoch
}

#[test]
fn a_publisher_that_loads_completes_and_closes_leaves_its_keys() {
    for pace in [Pace::Every, Pace::Latest] {
        for (load_ms, pause_ms) in (0..50).step_by(7).flat_map(|ms| [(0, ms), (0, 300 + ms), (500 + ms, 300)]) {
            let (mut bus, feed, desk, watch) = running(pace);
            bus.put(feed, "signal.north", "N17", "danger");
            bus.run(load_ms);
            let epoch = finish(&mut bus, feed, desk, pause_ms);
            bus.run(300);
            assert_left(&bus, desk, watch, epoch);
        }
    }
}

#[test]
fn a_publisher_that_completes_and_closes_over_a_window_after_its_last_put_leaves_its_keys() {
    let (mut bus, feed, desk, watch) = running(Pace::Every);
    bus.put(feed, "signal.north", "N17", "danger");
    bus.run(3000);
    let epoch = finish(&mut bus, feed, desk, 1500);
    bus.run(300);
    assert_left(&bus, desk, watch, epoch);
}

#[test]
fn a_publisher_that_closes_just_after_a_loss_and_hardly_lingers_leaves_its_keys() {
    for linger_ms in [150, 500] {
        let mut bus = Bus::new(1);
        bus.settings.close_linger = Some(std::time::Duration::from_millis(linger_ms));
        let (desk, feed) = (bus.start_desk(Pace::Every), bus.start_feed("box"));
        let watch = bus.watch(desk, "signal.>", &[]);
        bus.put(feed, "signal.north", "N17", "clear");
        bus.complete(feed);
        bus.run(500);
        bus.nodes[desk].is_cut = true;
        bus.put(feed, "signal.north", "N17", "danger");
        bus.run(3000);
        bus.heal(desk);
        while bus.desk(desk).subscriber.counters().publishers == 0 {
            bus.run(1);
        }
        let epoch = finish(&mut bus, feed, desk, 0);
        bus.run(1000);
        assert_left(&bus, desk, watch, epoch);
    }
}

#[test]
fn a_successor_that_is_still_loading_does_not_cost_a_watcher_the_last_state() {
    let (mut bus, feed, desk, watch) = running(Pace::Every);
    bus.put(feed, "signal.north", "N17", "danger");
    bus.run(500);
    let epoch = finish(&mut bus, feed, desk, 0);
    bus.nodes[desk].is_paused = true;
    let next = bus.start_feed("box");
    bus.put(next, "signal.north", "N17", "clear");
    bus.run(300);
    bus.heal(desk);
    bus.run(300);
    assert_left(&bus, desk, watch, epoch);
}

/// The old life's snapshot would take the desk 2 s.
#[test]
fn a_successor_that_is_complete_does_not_wait_for_the_last_state_even_if_it_has_closed_too() {
    for has_closed in [false, true] {
        let (mut bus, feed, desk, _) = running(Pace::Every);
        (0..2000).for_each(|n| bus.put(feed, "signal.north", &format!("N{n}"), &"x".repeat(1000)));
        bus.run(500);
        bus.nodes[desk].bytes_per_ms = Some(1000);
        bus.complete(feed);
        bus.close(feed);
        bus.run(100);
        assert_eq!(bus.get(desk, "signal.north", "N17"), None);
        let next = bus.start_feed("box");
        bus.put(next, "signal.north", "N17", "clear");
        bus.complete(next);
        has_closed.then(|| bus.close(next));
        bus.run(600);
        assert_eq!(bus.get(desk, "signal.north", "N17"), Some(("clear".to_owned(), !has_closed)));
    }
}

#[test]
fn a_watch_is_unsynced_by_a_life_that_has_left_before_its_state_could_be_fetched() {
    let (mut bus, feed, desk, watch) = running(Pace::Every);
    bus.put(feed, "signal.north", "N17", "danger");
    finish(&mut bus, feed, desk, 3000);
    bus.run(1000);
    assert_eq!(bus.synced(desk, watch), None);
}

#[test]
fn a_life_that_is_first_heard_closed_removes_the_topics_that_it_has_dropped() {
    for (topic, pause_ms) in [None, Some("track.north")].into_iter().flat_map(|it| [(it, 0), (it, 500)]) {
        let (mut bus, feed, desk, watch) = running(Pace::Every);
        bus.put(feed, "signal.north", "N17", "clear");
        finish(&mut bus, feed, desk, 0);
        bus.run(3000);
        assert_eq!(bus.get(desk, "signal.north", "N17"), Some(("clear".to_owned(), false)));
        let next = bus.start_feed("box");
        topic.into_iter().for_each(|topic| bus.put(next, topic, "T1", "free"));
        let epoch = finish(&mut bus, next, desk, pause_ms);
        bus.run(500);
        assert_left(&bus, desk, watch, epoch);
        assert!(bus.synced(desk, watch).is_some());
    }
}

/// The desk hears its heartbeats, and has none of its names, until it has gone.
fn leave_unnamed(mut bus: Bus, has_answered: bool, has_closed: bool) -> (Bus, usize, [WatchId; 2]) {
    let (desk, other) = (bus.start_desk(Pace::Every), bus.start_feed("other"));
    bus.complete(other);
    let watches = [&[][..], &["other"]].map(|expected| bus.watch(desk, "signal.>", expected));
    bus.run(500);
    let feed = bus.start_feed("box");
    bus.run(if has_answered { 500 } else { 0 });
    (bus.nodes[feed].is_deaf, bus.nodes[desk].is_cut) = (true, true);
    bus.put(feed, "signal.north", "N17", "danger");
    bus.complete(feed);
    bus.run(300);
    bus.heal(desk);
    bus.run(300);
    if has_closed {
        bus.close(feed)
    } else {
        bus.kill(feed)
    }
    bus.run(6000);
    (bus, desk, watches)
}

#[test]
fn a_watch_waits_for_a_publisher_that_left_before_naming_its_topics_until_it_is_back_or_forgotten() {
    for (case, (has_answered, has_closed)) in
        [(true, true), (true, false), (false, true)].repeat(2).into_iter().enumerate()
    {
        let (mut bus, desk, [open, listed]) = leave_unnamed(Bus::new(1), has_answered, has_closed);
        assert_eq!((bus.synced(desk, open), bus.status(desk, open).waiting_for), (None, vec!["box".into()]), "{case}");
        assert!(bus.synced(desk, listed).is_some());
        if case < 3 {
            bus.desk(desk).watches.forget("box");
        } else {
            let next = bus.start_feed("box");
            bus.complete(next);
        }
        bus.run(500);
        assert_eq!(bus.synced(desk, open).as_deref(), Some(""), "{case}");
    }
}

#[test]
fn a_watch_waits_for_a_publisher_that_crashed_without_ever_answering() {
    let (mut bus, desk, [open, _]) = leave_unnamed(Bus::new(1), false, false);
    assert!(bus.synced(desk, open).is_none(), "it is complete without box");
}

#[test]
fn under_a_key_a_watch_waits_for_a_publisher_that_crashed_without_ever_answering() {
    let mut bus = Bus::new(1);
    bus.settings.is_keyed = true;
    let (mut bus, desk, [open, _]) = leave_unnamed(bus, false, false);
    assert!(bus.synced(desk, open).is_none(), "it is complete without box");
}

#[test]
fn a_watch_waits_for_a_publisher_that_began_and_left_during_a_cut() {
    let (mut bus, other, desk, watch) = running(Pace::Every);
    bus.kill(other);
    bus.start_feed("witness");
    bus.run(5000);
    bus.nodes[desk].is_cut = true;
    let feed = bus.start_feed("box");
    bus.put(feed, "signal.north", "N17", "danger");
    bus.complete(feed);
    bus.run(500);
    bus.close(feed);
    bus.run(3000);
    bus.heal(desk);
    bus.run(3000);
    assert!(bus.synced(desk, watch).is_none(), "it is complete without box");
}

/// Under a key, "box" does something and crashes while the desk is cut off. Returns whom the watch then waits for.
fn crash_within_a_cut(is_known: bool, cut_ms: u64, act: impl Fn(&mut Bus, usize)) -> Vec<String> {
    let mut bus = Bus::new(1);
    bus.settings.is_keyed = true;
    let (desk, _, _) = (bus.start_desk(Pace::Every), bus.start_feed("witness"), bus.start_feed("second"));
    let watch = bus.watch(desk, "signal.>", &[]);
    let known = is_known.then(|| bus.start_feed("box"));
    known.into_iter().for_each(|feed| bus.put(feed, "track.north", "T1", "free"));
    known.into_iter().for_each(|feed| bus.complete(feed));
    bus.run(500);
    bus.nodes[desk].is_cut = true;
    let feed = known.unwrap_or_else(|| bus.start_feed("box"));
    act(&mut bus, feed);
    bus.run(200);
    bus.kill(feed);
    bus.run(cut_ms);
    bus.heal(desk);
    bus.run(3000);
    let waiting_for = bus.status(desk, watch).waiting_for;
    assert_eq!(bus.synced(desk, watch).is_some(), waiting_for.is_empty());
    bus.desk(desk).watches.forget("box");
    bus.run(3000);
    assert!(bus.synced(desk, watch).is_some());
    waiting_for
}

#[test]
fn a_watch_waits_for_a_publisher_that_crashed_in_a_cut_only_if_it_had_unheard_state_topics() {
    for (is_known, cut_ms) in [false, true].into_iter().flat_map(|it| [(it, 0), (it, 1200), (it, 4000)]) {
        let load = |bus: &mut Bus, feed| bus.put(feed, "signal.north", "N17", "danger");
        assert_eq!(crash_within_a_cut(is_known, cut_ms, load), ["box"], "{is_known} {cut_ms}");
        let add_plain_topic = |bus: &mut Bus, feed| {
            let now = bus.now();
            bus.feed(feed).publisher.declare(now, "signal.log").unwrap();
        };
        assert_eq!(crash_within_a_cut(is_known, cut_ms, add_plain_topic), [""; 0], "{is_known} {cut_ms}");
    }
}

/// The watch is not complete until "box" is back or forgotten.
#[track_caller]
fn assert_waits_for_box(bus: &mut Bus, desk: usize, watch: WatchId, is_forgotten: bool) {
    assert!(bus.synced(desk, watch).is_none(), "it is complete without box");
    assert_eq!(bus.status(desk, watch).waiting_for, ["box"]);
    if is_forgotten {
        bus.desk(desk).watches.forget("box");
    } else {
        let next = bus.start_feed("box");
        bus.complete(next);
    }
    bus.run(500);
    assert!(bus.synced(desk, watch).is_some());
}

/// A desk whose watch is complete, and a publisher that it hears.
fn witnessed() -> (Bus, usize, usize, WatchId) {
    let mut bus = Bus::new(1);
    let (desk, witness) = (bus.start_desk(Pace::Every), bus.start_feed("witness"));
    bus.complete(witness);
    let watch = bus.watch(desk, "signal.>", &[]);
    bus.run(1000);
    (bus, witness, desk, watch)
}

/// The desk has only heard of "box", from a publisher that then crashes too.
#[test]
fn a_watch_waits_for_a_life_whose_witness_has_gone() {
    for (keeps_state, is_forgotten) in [(true, false), (true, true), (false, false)] {
        let (mut bus, witness, desk, watch) = witnessed();
        let feed = bus.start_feed("box");
        (bus.nodes[desk].is_mute, bus.nodes[feed].is_shut_out) = (true, true);
        keeps_state.then(|| bus.put(feed, "signal.north", "N17", "danger"));
        bus.complete(feed);
        bus.run(600);
        bus.kill(feed);
        bus.kill(witness);
        bus.heal(desk);
        bus.run(8000);
        assert_eq!(bus.desk(desk).subscriber.counters().loss_notices, 2, "one for each life");
        if keeps_state {
            assert_waits_for_box(&mut bus, desk, watch, is_forgotten);
        }
        assert!(bus.synced(desk, watch).is_some());
    }
}

#[test]
fn a_watch_waits_for_a_life_whose_witness_counted_its_end_and_crashed_before_it_was_asked() {
    for (is_forgotten, heard_ms, restarts) in [(false, 60, false), (true, 250, false), (true, 150, true)] {
        let (mut bus, witness, desk, watch) = witnessed();
        bus.nodes[desk].is_cut = true;
        let feed = bus.start_feed("box");
        bus.put(feed, "signal.north", "N17", "danger");
        bus.complete(feed);
        bus.run(200);
        bus.kill(feed);
        bus.run(1500);
        bus.heal(desk);
        bus.run(heard_ms);
        bus.kill(witness);
        restarts.then(|| bus.start_feed("witness")).into_iter().for_each(|next| bus.complete(next));
        for ms in 0..8000 {
            bus.run(1);
            let status = bus.status(desk, watch);
            assert!(!(status.is_complete && status.is_fresh), "it is complete and fresh after {ms} ms");
            assert!(!restarts || ms < 1600 || !status.is_complete, "one that is replaced can never be asked");
        }
        assert_eq!(bus.desk(desk).subscriber.counters().loss_notices, 2, "one for each life");
        assert_waits_for_box(&mut bus, desk, watch, is_forgotten);
    }
}

#[test]
fn a_watch_does_not_wait_for_a_life_missed_in_a_cut_once_its_successor_has_listed_its_topics() {
    let (mut bus, witness, desk, watch) = witnessed();
    bus.nodes[desk].is_cut = true;
    let [_, next] = [200, 1500].map(|lives_ms| {
        let job = bus.start_feed("job");
        bus.put(job, "other", "key", "value");
        bus.complete(job);
        bus.run(lives_ms);
        (lives_ms == 200).then(|| bus.kill(job));
        job
    });
    bus.heal(desk);
    bus.run(150);
    bus.kill(witness);
    bus.run(500);
    bus.close(next);
    bus.run(5000);
    assert!(bus.synced(desk, watch).is_some(), "{:?}", bus.status(desk, watch));
}

#[test]
fn a_watch_does_not_wait_for_an_unnamed_life_whose_successor_has_listed_its_topics_and_closed() {
    for (lingered_ms, is_cut) in (100..1000).step_by(150).flat_map(|it| [(it, false), (it, true)]) {
        let mut bus = Bus::new(1);
        let (desk, _) = (bus.start_desk(Pace::Every), is_cut.then(|| bus.start_feed("witness")));
        let watch = bus.watch(desk, "signal.>", &[]);
        bus.run(500);
        (bus.nodes[desk].is_cut, bus.nodes[desk].is_paused) = (is_cut, !is_cut);
        for time_ms in [2500, lingered_ms] {
            let job = bus.start_feed("job");
            bus.put(job, "other", "key", "value");
            bus.complete(job);
            bus.run(50);
            bus.close(job);
            bus.run(time_ms);
        }
        bus.heal(desk);
        bus.run(3000);
        assert!(bus.synced(desk, watch).is_some(), "{lingered_ms} {:?}", bus.status(desk, watch));
    }
}

#[test]
fn a_new_watcher_does_not_wait_for_a_replaced_life_that_is_still_sending_its_changes() {
    watch_after_a_close_with_a_backlog(false);
}

#[test]
fn a_watcher_that_begins_between_two_lives_does_not_wait_for_the_first_ones_changes() {
    watch_after_a_close_with_a_backlog(true);
}

fn watch_after_a_close_with_a_backlog(is_before_successor: bool) {
    let mut bus = Bus::with_defaults(0);
    bus.settings.max_rate = Some(200_000);
    let elder = bus.start_feed("feed");
    bus.put(elder, "a.x", "key", "first");
    bus.complete(elder);
    bus.run(500);
    (0..2000).for_each(|it| bus.put(elder, "a.x", "key", &format!("{it:1000}")));
    bus.close(elder);
    bus.run(500);
    let begin = |bus: &mut Bus| {
        let desk = bus.start_desk(Pace::Every);
        let watch = bus.watch(desk, ">", &["feed"]);
        bus.run(1000);
        (desk, watch)
    };
    let early = is_before_successor.then(|| begin(&mut bus));
    let successor = bus.start_feed("feed");
    bus.put(successor, "a.x", "key", "new");
    bus.complete(successor);
    bus.run(500);
    let (desk, watch) = early.unwrap_or_else(|| begin(&mut bus));
    bus.assert_shows(desk, watch, successor, "a.x");
}

#[test]
fn a_dead_publisher_of_state_adds_no_lag_for_a_program_that_does_not_expect_it() {
    let mut bus = Bus::new(1);
    let (north, rig, desk) = (bus.start_feed("north"), bus.start_feed("rig"), bus.start_desk(Pace::Every));
    for (feed, topic) in [(north, "signal.north"), (rig, "signal.test")] {
        bus.put(feed, topic, "key", "value");
        bus.complete(feed);
    }
    bus.watch(desk, "signal.>", &[]);
    bus.run(2000);
    bus.kill(rig);
    bus.run(15_000);
    let (now, subscriber) = (bus.now(), &bus.desk(desk).subscriber);
    let is_behind = |expected: &[&str]| {
        let expected = Vec::from_iter(expected.iter().map(|&it| it.to_owned()));
        subscriber.lag_expecting(now, &expected) >= Some(subscriber.behind_after())
    };
    assert_eq!([&[][..], &["north", "rig"], &["north"]].map(is_behind), [true, true, false]);
}
