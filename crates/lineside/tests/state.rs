//! Keyed state through the public API, on private networks.

use std::collections::{BTreeMap, BTreeSet};
use std::os::fd::AsFd;
use std::thread::sleep;
use std::time::{Duration, Instant};

use lineside::{Change, Config, Error, Event, LiveMap, ProtocolError, Publisher, Seq, Subscriber, Update, Watcher};
use lineside_testnet::{Direction, Link, Namespace, Network};
use nix::poll::{PollFd, PollFlags, PollTimeout, poll};

const PATIENCE: Duration = Duration::from_secs(60);

/// Longer than `behind_after`.
const PAUSE: Duration = Duration::from_millis(400);

/// Long enough that a busy machine loses nothing.
fn config() -> Config {
    Config { window: PATIENCE, close_linger: Some(Duration::ZERO), ..Config::default() }
}

fn open_box(network: &Network) -> Publisher {
    network.host(0).run(|| Publisher::open(&config(), "box")).unwrap()
}

fn put(publisher: &Publisher, topic: &str, key: &str, value: &str) {
    publisher.put(publisher.declare_state(topic).unwrap(), key, value.as_bytes()).unwrap();
}

/// Starts a life of the publisher on host 0, with signals 0 up to `count` at danger.
fn signal_box(network: &Network, count: usize) -> Publisher {
    let publisher = open_box(network);
    let topic = publisher.declare_state("signal.north").unwrap();
    (0..count).for_each(|n| _ = publisher.put(topic, &n.to_string(), b"danger").unwrap());
    publisher.mark_complete();
    publisher
}

#[track_caller]
fn wait_until(mut holds: impl FnMut() -> bool) {
    let started = Instant::now();
    while !holds() {
        assert!(started.elapsed() < PATIENCE);
        sleep(Duration::from_millis(1));
    }
}

/// Polls until an update passes the test, and to the end of its batch.
#[track_caller]
fn poll_until(watcher: &mut Watcher, mut test: impl FnMut(Update<'_>) -> bool) {
    let started = Instant::now();
    while watcher.poll(Duration::from_millis(10)).unwrap().filter(|update| test(*update)).count() == 0 {
        assert!(started.elapsed() < PATIENCE);
    }
}

/// A watch that expects nobody is first complete with no publisher, if a busy machine has held up the heartbeats.
fn watch_until_synced_with_box(watcher: &mut Watcher) {
    watcher.watch("signal.>").unwrap();
    poll_until(watcher, |it| matches!(it, Update::Synced { publishers, .. } if publishers == ["box"]));
}

fn poll_for(watcher: &mut Watcher, time: Duration, mut show: impl FnMut(Update<'_>)) {
    let started = Instant::now();
    while started.elapsed() < time {
        watcher.poll(Duration::from_millis(10)).unwrap().for_each(&mut show);
    }
}

#[test]
fn a_watcher_in_a_foreign_event_loop_joins_a_moving_state_with_no_gap_and_no_repeat() {
    let network = Network::with_hosts(2).unwrap();
    network.set_loss(Link::Host(1), Direction::Down, 0.05).unwrap();
    let publisher = signal_box(&network, 2000);
    let topic = publisher.declare_state("signal.north").unwrap();
    let mut watcher = network.host(1).run(|| Watcher::open(&config())).unwrap();
    let watch = watcher.watch_expecting("signal.>", &["box"]).unwrap();
    let (mut keys, mut at, mut is_synced, mut changes) = (BTreeMap::new(), None, false, 0);
    let started = Instant::now();
    // Change number n gives the key `count` the value n.
    let mut newest = 2000_u64;
    while !is_synced || changes < 100 {
        assert!(started.elapsed() < PATIENCE);
        newest += 1;
        assert_eq!(publisher.put(topic, "count", &newest.to_le_bytes()).unwrap(), Seq(newest));
        poll(&mut [PollFd::new(watcher.as_fd(), PollFlags::POLLIN)], PollTimeout::NONE).unwrap();
        for update in watcher.poll(Duration::ZERO).unwrap() {
            match update {
                Update::Put { key, value, seq: None, .. } => {
                    assert!(keys.insert(key.to_owned(), value.to_vec()).is_none())
                }
                Update::InStep { seq, .. } => {
                    assert_eq!((keys.len(), &keys["count"][..]), (2001, &seq.0.to_le_bytes()[..]));
                    at = Some(seq.0);
                }
                Update::Put { value, seq: Some(Seq(seq)), .. } => {
                    assert_eq!((at.replace(seq), value), (Some(seq - 1), &seq.to_le_bytes()[..]));
                    changes += 1;
                }
                Update::Synced { watch: of, publishers } => {
                    assert!(of == watch && publishers == ["box"] && at.is_some());
                    is_synced = true;
                }
                _ => {}
            }
        }
    }
    assert_eq!(watcher.get("signal.north", "17").unwrap().value, b"danger");
    assert_eq!(watcher.entries(">").count(), 2001);
}

#[test]
fn a_watcher_that_turns_slow_is_told_before_its_next_update() {
    let network = Network::with_hosts(2).unwrap();
    let publisher = signal_box(&network, 0);
    let mut watcher = network.host(1).run(|| Watcher::open(&config())).unwrap();
    watch_until_synced_with_box(&mut watcher);
    (0..200).for_each(|n| put(&publisher, "signal.north", "N17", &n.to_string()));
    let (started, mut values, mut is_stale) = (Instant::now(), Vec::new(), false);
    while values.len() < 200 {
        assert!(started.elapsed() < PATIENCE, "only {values:?} came");
        for update in watcher.poll(PATIENCE).unwrap() {
            match update {
                Update::Stale { .. } | Update::Fresh { .. } => is_stale = matches!(update, Update::Stale { .. }),
                Update::Put { value, .. } => {
                    assert!(is_stale || values.len() < 3, "change {} is old, and passes for live", values.len());
                    values.push(String::from_utf8_lossy(value).parse::<u32>().unwrap());
                    if values.len() == 3 {
                        sleep(PAUSE);
                    }
                }
                _ => {}
            }
        }
    }
    assert_eq!(values, Vec::from_iter(0..200));
}

#[test]
fn a_watcher_that_draws_after_each_batch_gets_many_changes_for_each_frame() {
    let network = Network::with_hosts(2).unwrap();
    let publisher = signal_box(&network, 0);
    let mut watcher = network.host(1).run(|| Watcher::open(&config())).unwrap();
    watch_until_synced_with_box(&mut watcher);
    let (mut taken, mut frames) = (0, 0);
    while taken < 20_000 {
        assert!(frames < 300, "{taken} changes in {frames} frames");
        (0..500 * usize::from(frames < 40)).for_each(|_| put(&publisher, "signal.north", "N17", "clear"));
        let changes = watcher.poll(PATIENCE).unwrap().filter(|it| matches!(it, Update::Put { .. })).count();
        (taken, frames) = (taken + changes, frames + usize::from(changes > 0));
        sleep(Duration::from_millis(16));
    }
}

#[test]
fn a_watcher_whose_pattern_also_brings_many_plain_messages_gets_many_changes_for_each_frame() {
    let network = Network::with_hosts(2).unwrap();
    let publisher = signal_box(&network, 0);
    let plain = publisher.declare("signal.alarms").unwrap();
    let mut watcher = network.host(1).run(|| Watcher::open(&config())).unwrap();
    watch_until_synced_with_box(&mut watcher);
    let (mut taken, mut frames) = (0, 0);
    while taken < 150 {
        assert!(frames < 100, "{taken} changes in {frames} frames");
        for _ in 0..5 * usize::from(frames < 30) {
            put(&publisher, "signal.north", "N17", "clear");
            (0..500).for_each(|_| _ = publisher.publish(plain, b"").unwrap());
            sleep(Duration::from_millis(8));
        }
        let changes = watcher.poll(PATIENCE).unwrap().filter(|it| matches!(it, Update::Put { .. })).count();
        (taken, frames) = (taken + changes, frames + usize::from(changes > 0));
        sleep(Duration::from_millis(if frames < 30 { 0 } else { 40 }));
    }
}

/// On a busy machine a `Stale` may be true, so one round without it will do.
#[test]
fn a_watcher_reads_what_has_come_before_it_calls_a_stream_stale() {
    let network = Network::with_hosts(2).unwrap();
    let _publisher = signal_box(&network, 1);
    let mut watcher = network.host(1).run(|| Watcher::open(&config())).unwrap();
    watch_until_synced_with_box(&mut watcher);
    let is_told_nothing = |_| {
        while watcher.poll(Duration::from_millis(100)).unwrap().count() > 0 {}
        sleep(PAUSE);
        watcher.poll(Duration::ZERO).unwrap().count() == 0
    };
    assert!((0..20).any(is_told_nothing));
}

#[test]
fn a_live_map_keeps_itself_up_greys_out_and_heals_across_a_restart() {
    let network = Network::with_hosts(2).unwrap();
    let publisher = signal_box(&network, 200);
    let map = network.host(1).run(|| LiveMap::open(&config())).unwrap();
    let watch = map.watch_expecting("signal.>", &["box"]).unwrap();
    assert!(map.wait_until_complete(watch, PATIENCE));
    assert_eq!(map.entries("signal.*").len(), 200);

    network.cut(Link::Host(1)).unwrap();
    wait_until(|| !map.get("signal.north", "150").unwrap().is_live && !map.status(watch).unwrap().is_complete);
    drop(publisher);
    let _publisher = signal_box(&network, 100);
    network.heal(Link::Host(1)).unwrap();
    wait_until(|| map.get("signal.north", "150").is_none() && map.get("signal.north", "50").unwrap().is_live);
    assert!(map.wait_until_complete(watch, PATIENCE));
    assert_eq!(map.entries("signal.*").len(), 100);
}

#[test]
fn a_screen_that_looks_seldom_is_given_only_the_latest_value() {
    let network = Network::with_hosts(2).unwrap();
    let publisher = signal_box(&network, 1);
    let topic = publisher.declare_state("signal.north").unwrap();
    let map = network.host(1).run(|| LiveMap::open(&config())).unwrap();
    map.watch("signal.north").unwrap();
    wait_until(|| map.changes(PATIENCE).iter().any(|update| matches!(update, Update::InStep { .. })));
    (0..=20_000).for_each(|n| _ = publisher.put(topic, "0", n.to_string().as_bytes()).unwrap());
    wait_until(|| map.get("signal.north", "0").unwrap().value == b"20000");
    let changes = map.changes(PATIENCE);
    let values = changes.iter().filter_map(|it| if let Update::Put { value, .. } = it { Some(value) } else { None });
    assert_eq!(Vec::from_iter(values), [b"20000"]);
}

#[test]
fn a_plain_subscriber_gets_the_changes_as_messages_and_no_snapshot() {
    let network = Network::with_hosts(2).unwrap();
    let mut subscriber = network.host(1).run(|| Subscriber::open(&config())).unwrap();
    subscriber.subscribe(">").unwrap();
    let publisher = signal_box(&network, 1);
    let map = network.host(1).run(|| LiveMap::open(&config())).unwrap();
    assert!(map.wait_until_complete(map.watch_expecting(">", &["box"]).unwrap(), PATIENCE));
    publisher.delete(publisher.declare_state("signal.north").unwrap(), "0").unwrap();
    let mut got = Vec::new();
    wait_until(|| {
        for event in subscriber.poll(Duration::ZERO).unwrap() {
            if let Event::Message(message) = event {
                got.push(Change::of(&message).map(|it| (it.key.to_owned(), it.value.is_some())).unwrap());
            }
        }
        got.len() >= 2
    });
    assert_eq!(got, [("0".to_owned(), true), ("0".to_owned(), false)]);
}

#[test]
fn refused_changes_say_why_and_use_no_number() {
    let network = Network::with_hosts(1).unwrap();
    let publisher =
        network.host(0).run(|| Publisher::open(&Config { state_bytes: 10_000, ..config() }, "box")).unwrap();
    let (plain, state) = (publisher.declare("plain").unwrap(), publisher.declare_state("state").unwrap());
    let why = |outcome: Result<Seq, Error>| match outcome {
        Err(Error::Protocol(error)) => error,
        other => panic!("{other:?}"),
    };
    assert_eq!(why(publisher.put(plain, "key", b"")), ProtocolError::KeepsNoState { id: plain.0 });
    assert_eq!(why(publisher.publish(state, b"")), ProtocolError::KeepsState { id: state.0 });
    assert_eq!(why(publisher.put(state, "", b"")), ProtocolError::BadKey { bytes: 0 });
    assert!(publisher.declare_state("plain").is_err() && publisher.declare_stream("state", &["other"]).is_err());
    // Each key counts 200 bytes.
    for n in 0..50 {
        assert_eq!(publisher.put(state, &format!("{n:02}"), &[0; 100]).unwrap(), Seq(n + 1));
    }
    assert_eq!(why(publisher.put(state, "50", &[0; 100])), ProtocolError::StateFull { limit_bytes: 10_000 });
    assert_eq!(publisher.put(state, "49", &[1; 100]).unwrap(), Seq(51));
    assert_eq!(publisher.delete(state, "49").unwrap(), Seq(52));
    assert_eq!(publisher.put(state, "50", &[0; 100]).unwrap(), Seq(53));
}

/// As `break` and `?` do.
#[test]
fn leaving_a_watchers_updates_early_loses_nothing() {
    Namespace::new().unwrap().run(|| {
        let config = Config { interface: Some("lo".into()), ..config() };
        let publisher = Publisher::open(&config, "box").unwrap();
        let topic = publisher.declare_state("signal").unwrap();
        (0..100).for_each(|key| _ = publisher.put(topic, &key.to_string(), b"danger").unwrap());
        publisher.mark_complete();
        let mut watcher = Watcher::open(&config).unwrap();
        watcher.watch("signal").unwrap();
        let (started, mut puts) = (Instant::now(), 0);
        while puts < 100 {
            assert!(started.elapsed() < PATIENCE / 4, "only {puts} keys of 100 came");
            puts +=
                u32::from(watcher.poll(Duration::from_millis(100)).unwrap().any(|it| matches!(it, Update::Put { .. })));
        }
    });
}

#[test]
fn synced_does_not_come_between_a_new_streams_stale_and_its_first_in_step() {
    let network = Network::with_hosts(2).unwrap();
    let publisher = open_box(&network);
    put(&publisher, "signal.north", "N1", "clear");
    publisher.mark_complete();
    let mut watcher = network.host(1).run(|| Watcher::open(&config())).unwrap();
    watcher.watch_expecting("signal.>", &["box"]).unwrap();
    poll_until(&mut watcher, |update| matches!(update, Update::Synced { .. }));

    put(&publisher, "signal.south", "S1", "danger");
    sleep(PAUSE);
    let second = watcher.watch_expecting("signal.>", &["box"]).unwrap();
    let (mut known, mut in_step) = (BTreeSet::new(), BTreeSet::new());
    poll_until(&mut watcher, |update| {
        match update {
            Update::Stale { origin } if origin.watch == second => _ = known.insert(origin.topic.to_owned()),
            Update::InStep { origin, .. } if origin.watch == second => _ = in_step.insert(origin.topic.to_owned()),
            Update::Synced { watch, .. } if watch == second => {
                assert!(known.is_subset(&in_step), "synced, with {known:?} on the screen and {in_step:?} in step");
                return true;
            }
            _ => {}
        }
        false
    });
}

/// `Removed` takes a stream off the screen, and every stream begins fresh. So a `Stale` that overtakes it is lost.
#[test]
fn stale_does_not_overtake_the_removal_of_an_earlier_stream_of_its_name() {
    let network = Network::with_hosts(2).unwrap();
    let first = open_box(&network);
    put(&first, "signal.north", "N1", "danger");
    first.mark_complete();
    let mut watcher = network.host(1).run(|| Watcher::open(&config())).unwrap();
    watcher.watch_expecting("signal.>", &["box"]).unwrap();
    poll_until(&mut watcher, |update| matches!(update, Update::Synced { .. }));
    drop(first);
    let second = open_box(&network);
    put(&second, "points.north", "P1", "normal");
    poll_for(&mut watcher, PAUSE * 4, |_| {});

    second.mark_complete();
    sleep(Duration::from_millis(60));
    // The removal is left unread.
    _ = watcher.poll(Duration::ZERO).unwrap();
    put(&second, "signal.north", "N1", "clear");
    sleep(PAUSE);
    put(&second, "signal.north", "N1", "danger");
    sleep(PAUSE);
    let (mut is_stale, mut told) = (true, Vec::new());
    poll_until(&mut watcher, |update| {
        told.extend(format!("{update:?}").split(' ').next().map(str::to_owned));
        match update {
            Update::Stale { .. } => is_stale = true,
            Update::Fresh { .. } | Update::Removed { .. } => is_stale = false,
            Update::Put { value: b"clear", .. } => assert!(is_stale, "N1 has been at danger for 400 ms: {told:?}"),
            _ => {}
        }
        matches!(update, Update::Put { value: b"danger", .. })
    });
}

#[test]
fn a_screen_that_looks_seldom_is_given_every_stream_that_has_changed() {
    let network = Network::with_hosts(2).unwrap();
    let publisher = open_box(&network);
    for topic in 0..20 {
        (0..300).for_each(|key| put(&publisher, &format!("signal.{topic}"), &key.to_string(), "danger"));
    }
    publisher.mark_complete();
    let map = network.host(1).run(|| LiveMap::open(&config())).unwrap();
    assert!(map.wait_until_complete(map.watch_expecting("signal.>", &["box"]).unwrap(), PATIENCE));
    let changes = map.changes(PATIENCE);
    assert_eq!(changes.iter().filter(|update| matches!(update, Update::InStep { .. })).count(), 20);
}

#[test]
fn a_wait_for_a_watch_ends_when_another_thread_ends_the_watch() {
    let network = Network::with_hosts(1).unwrap();
    let map = std::sync::Arc::new(network.host(0).run(|| LiveMap::open(&config())).unwrap());
    let (watch, theirs) = (map.watch_expecting("signal.>", &["box"]).unwrap(), map.clone());
    let waiter = std::thread::spawn(move || theirs.wait_until_complete(watch, Duration::MAX));
    map.unwatch(watch);
    wait_until(|| waiter.is_finished());
    assert!(!waiter.join().unwrap());
}
