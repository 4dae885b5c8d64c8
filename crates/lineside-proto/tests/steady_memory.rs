//! Under a steady load, neither a publisher nor a desk takes more memory as time goes on.
//!
//! This asks the allocator, not `memory_bytes`, so it is a program of its own with a single test.

use std::alloc::System;
use std::net::SocketAddrV4;
use std::time::Duration;

use lineside_proto::{Destination, Instant, Publisher, Settings, Subscriber};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

#[global_allocator]
static HEAP: cap::Cap<System> = cap::Cap::new(System, usize::MAX);

fn address(port: u16) -> SocketAddrV4 {
    SocketAddrV4::new([192, 0, 2, 1].into(), port)
}

fn heap_bytes_of<T>(value: T) -> usize {
    let before = HEAP.allocated();
    drop(value);
    before - HEAP.allocated()
}

/// What a publisher and a desk hold after so long at 1% loss. Each second a topic is replaced, the desk renews a
/// subscription, and a second desk is killed and starts on another port.
fn heap_bytes_after(seconds: u64) -> [usize; 2] {
    let (start, rng, buffer) = (Instant::default(), &mut ChaCha8Rng::seed_from_u64(1), &mut [0; 1472]);
    let settings = || Settings { window: Duration::from_secs(1), ..Settings::default() };
    let open_desk = |now, port, seed| {
        let mut desk = Subscriber::new(settings(), seed, now).unwrap();
        desk.subscribe(now, "train.>", Duration::ZERO).unwrap();
        (desk, address(port))
    };
    let mut publisher = Publisher::new(settings(), "feed", rng.random(), start).unwrap();
    let mut topics = ["train.all", "signals", "train.first"].map(|name| publisher.declare(start, name).unwrap());
    let mut desks = [2, 3].map(|port| open_desk(start, port, rng.random()));
    // Ended subscriptions are remembered up to a cap, which these fill.
    for _ in 0..1100 {
        let id = desks[0].0.subscribe(start, "signals", Duration::from_secs(1)).unwrap();
        desks[0].0.unsubscribe(start, id);
    }
    let mut subscription = desks[0].0.subscribe(start, "signals", Duration::ZERO).unwrap();
    for millis in (0..seconds * 1000).step_by(2) {
        let now = start + Duration::from_millis(millis);
        if millis % 1000 == 500 {
            publisher.retire(now, topics[2]).unwrap();
            topics[2] = publisher.declare(now, &format!("train.{millis}")).unwrap();
            desks[0].0.unsubscribe(now, subscription);
            subscription = desks[0].0.subscribe(now, "signals", Duration::ZERO).unwrap();
            desks[1] = open_desk(now, 4 + (millis / 1000) as u16, rng.random());
        }
        topics.iter().for_each(|&topic| _ = publisher.publish(now, topic, &[0; 1000]).unwrap());
        while let Some(sent) = publisher.poll_transmit(now, buffer) {
            for (desk, at) in &mut desks {
                if !matches!(sent.to, Destination::Peer(to) if to != *at) && rng.random_bool(0.99) {
                    desk.handle_datagram(now, address(1), &buffer[..sent.len]);
                }
            }
        }
        while publisher.poll_membership().is_some() {}
        for (desk, at) in &mut desks {
            desk.note_drained(now);
            while let Some(sent) = desk.poll_transmit(now, buffer) {
                publisher.handle_datagram(now, *at, &buffer[..sent.len]);
            }
            while desk.poll_membership().is_some() {}
            desk.consume_events(usize::MAX);
        }
    }
    let [(desk, _), _] = desks;
    assert!(desk.counters().messages_delivered > seconds * 1400);
    [heap_bytes_of(publisher), heap_bytes_of(desk)]
}

#[test]
fn a_publisher_and_a_desk_under_a_steady_load_hold_no_more_after_five_minutes_than_after_one() {
    let [early, late] = [60, 300].map(heap_bytes_after);
    println!("{early:?} {late:?}");
    assert!(early.into_iter().zip(late).all(|(early, late)| late < early + (32 << 10)), "{early:?}, then {late:?}");
}
