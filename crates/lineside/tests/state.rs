//! Keyed state through the public API, on private networks.

use std::collections::BTreeMap;
use std::os::fd::AsFd;
use std::time::{Duration, Instant};

use lineside::{Change, Config, Error, Event, LiveMap, ProtocolError, Publisher, Seq, Subscriber, Update, Watcher};
use lineside_testnet::{Direction, Link, Namespace, Network};
use nix::poll::{PollFd, PollFlags, PollTimeout, poll};

const PATIENCE: Duration = Duration::from_secs(60);

/// Long enough that a busy machine loses nothing.
fn config() -> Config {
    Config { window: PATIENCE, close_linger: Some(Duration::ZERO), ..Config::default() }
}

/// Starts a life of the publisher on host 0, with signals 0 up to `count` at danger.
fn signal_box(network: &Network, count: usize) -> Publisher {
    let publisher = network.host(0).run(|| Publisher::open(&config(), "box")).unwrap();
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
        std::thread::sleep(Duration::from_millis(1));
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
