//! Genuine heartbeats of dead publishers, played to a desk that never heard them. No key is needed for that, and the
//! envelope lets each through once.

use std::cell::Cell;
use std::net::{Ipv4Addr, SocketAddrV4};
use std::time::Duration;

use lineside_proto::wire::{Body, Packet};
use lineside_proto::{Destination, Instant, Publisher, Settings, Subscriber};
use lineside_state::{Change, Keeper, Pace, Status, Watches};

const FEED: SocketAddrV4 = SocketAddrV4::new(Ipv4Addr::new(192, 0, 2, 1), 4000);
const DESK: SocketAddrV4 = SocketAddrV4::new(Ipv4Addr::new(192, 0, 2, 2), 5000);
const GONE: SocketAddrV4 = SocketAddrV4::new(Ipv4Addr::new(192, 0, 2, 3), 4000);
/// On the host of `FEED`, whose boot clock then proves that a recording is old.
const GONE_BESIDE_FEED: SocketAddrV4 = SocketAddrV4::new(*FEED.ip(), 4001);
const TICK: Duration = Duration::from_millis(1);

fn signal_box(name: &str, topic: &str, life: u8, now: Instant) -> (Publisher, Keeper) {
    let dated = Settings { is_keyed: true, boot_clock: Some((1, Duration::ZERO)), ..Settings::default() };
    let mut publisher = Publisher::new(dated, name, [life; 32], now).unwrap();
    let (mut keeper, mut payload) = (Keeper::new(1 << 20, Settings::default().window), Vec::new());
    let id = keeper.declare(now, &mut publisher, topic).unwrap();
    Change { key: "N17", value: Some(b"danger") }.write(&mut payload);
    keeper.change((now, now), &mut publisher, id, &payload).unwrap();
    publisher.mark_complete();
    (publisher, keeper)
}

/// Five seconds of one life, of a publisher that has nothing to do with the watch.
fn heartbeats_of(life: u8) -> Vec<Vec<u8>> {
    let (mut now, mut tape, buffer) = (Instant::default(), Vec::new(), &mut [0; 1472]);
    let (mut publisher, _) = signal_box("canteen", "menu", life, now);
    for _ in 0..5000 {
        now += TICK;
        while let Some(sent) = publisher.poll_transmit(now, buffer) {
            let is_beat = matches!(Packet::parse(&buffer[..sent.len]).unwrap().body, Body::Heartbeat(_));
            tape.extend(is_beat.then(|| buffer[..sent.len].to_vec()));
        }
    }
    tape
}

/// How long a new desk takes to be complete, if it is within a minute. It is played five heartbeats a second.
fn time_to_sync(tapes: &[Vec<Vec<u8>>]) -> Option<usize> {
    time_until(tapes, (&["box"], false), |status| status.is_complete)
}

fn time_until(tapes: &[Vec<Vec<u8>>], watch: (&[&str], bool), is_reached: impl Fn(Status) -> bool) -> Option<usize> {
    time_until_played_from(GONE, tapes, watch, is_reached)
}

fn time_until_played_from(
    source: SocketAddrV4,
    tapes: &[Vec<Vec<u8>>],
    (expected, is_keyed): (&[&str], bool),
    is_reached: impl Fn(Status) -> bool,
) -> Option<usize> {
    let (mut now, buffer) = (Instant::from_nanos(1 << 40), &mut [0; 1472]);
    let (mut feed, mut keeper) = signal_box("box", "signal.north", 9, now);
    let settings = Settings { is_keyed, ..Settings::default() };
    let (mut desk, mut watches) = (Subscriber::new(settings, [1; 32], now).unwrap(), Watches::new(Pace::Every));
    let watch = watches.watch(now, &mut desk, "signal.>", expected).unwrap();
    (0..60_000).find(|millis| {
        now += TICK;
        if !tapes.is_empty()
            && millis % 200 == 0
            && let Some(heartbeat) = tapes[millis / 200 % tapes.len()].get(millis / 200 / tapes.len())
        {
            desk.handle_datagram(now, source, heartbeat);
        }
        keeper.tend(now, &mut feed);
        while let Some(sent) = feed.poll_transmit(now, buffer) {
            desk.handle_datagram(now, FEED, &buffer[..sent.len]);
        }
        desk.note_drained(now);
        while let Some(sent) = desk.poll_transmit(now, buffer) {
            if sent.to == Destination::Peer(FEED) {
                feed.handle_datagram(now, DESK, &buffer[..sent.len]);
            }
        }
        while desk.poll_membership().is_some() {}
        let events = desk.events(now).map(|event| watches.handle_event(now, &desk, event)).count();
        desk.consume_events(events);
        watches.tend(now, &mut desk);
        watches.consume_updates(watches.updates().len());
        is_reached(watches.status(now, &desk, watch).unwrap())
    })
}

#[test]
fn recorded_heartbeats_do_not_keep_a_watch_from_being_complete() {
    let (in_peace, played) = (time_to_sync(&[]), time_to_sync(&[1, 2, 3].map(heartbeats_of)));
    assert!(in_peace.is_some_and(|millis| millis < 250), "{in_peace:?}");
    assert!(
        played.is_some_and(|millis| millis < 2000),
        "complete after {played:?} ms, and in peace after {in_peace:?}"
    );
}

#[test]
fn under_a_key_recorded_heartbeats_do_not_keep_a_watch_that_expects_nobody_from_being_complete() {
    let (tapes, was_complete) = ([1, 2, 3].map(heartbeats_of), Cell::new(false));
    assert!(time_until(&tapes, (&[], true), |status| status.is_complete).is_some_and(|millis| millis < 2000));
    let is_undone = |status: Status| was_complete.replace(status.is_complete) && !status.is_complete;
    assert_eq!(time_until(&tapes, (&[], true), is_undone), None);
}

/// The desk reads the same bytes as from a living publisher that cannot hear it, so it must doubt while they come.
#[test]
fn recorded_heartbeats_grey_only_a_watch_that_expects_nobody_and_only_while_they_are_played() {
    let is_stale = |status: Status| status.is_complete && !status.is_fresh;
    assert_eq!(time_until(&[], (&[], true), is_stale), None);
    let mut tapes = [1, 2, 3].map(heartbeats_of);
    assert_eq!(time_until(&tapes, (&["box"], true), is_stale), None);

    // These last for six seconds.
    tapes.iter_mut().for_each(|tape| tape.truncate(10));
    let (millis, last_stale) = (Cell::new(0), Cell::new(None));
    time_until_played_from(GONE_BESIDE_FEED, &tapes, (&[], true), |status| {
        millis.set(millis.get() + 1);
        if !(status.is_complete && status.is_fresh) {
            last_stale.set(Some(millis.get()));
        }
        false
    });
    assert!(last_stale.get().is_some_and(|millis| (5800..=6500).contains(&millis)), "{last_stale:?}");
}

/// Nothing tells them from a publisher that received nothing and crashed, with state that the desk never had.
#[test]
fn recorded_heartbeats_of_an_unknown_host_make_a_watch_that_expects_nobody_wait_for_their_publisher() {
    let mut tapes = [heartbeats_of(1)];
    tapes[0].truncate(10);
    assert!(time_until(&tapes, (&[], true), |status| status.waiting_for == ["canteen"]).is_some());
    assert_eq!(time_until(&tapes, (&["box"], true), |status| status.waiting_for.contains(&"canteen".into())), None);
}
