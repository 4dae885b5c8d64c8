//! Made-up publishers, topics, numbers and fragments cannot grow a process past its bound.
//!
//! This asks the allocator, not `memory_bytes`, so it is a program of its own with a single test.

use std::alloc::System;
use std::net::{Ipv4Addr, SocketAddrV4};
use std::time::Duration;

use lineside_proto::wire::{
    Body, Catalog, CatalogEntry, Field, Heartbeat, Hello, List, Located, Packet, Record, Replay, Report, Start, Tag,
    Welcome,
};
use lineside_proto::{Epoch, Group, Instant, Position, Publisher, Settings, StreamId, Subscriber, TopicId};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

#[global_allocator]
static HEAP: cap::Cap<System> = cap::Cap::new(System, usize::MAX);

const MIB: usize = 1 << 20;
/// 100,000 datagrams a second.
const GAP: Duration = Duration::from_micros(10);
const NO_ITEMS: [u64; 0] = [];

fn address(number: u64) -> SocketAddrV4 {
    SocketAddrV4::new(Ipv4Addr::from_bits(Ipv4Addr::new(198, 18, 0, 0).to_bits() + number as u32), 9)
}

fn encode<'a>(epoch: Epoch, body: Body<'_>, items: impl IntoIterator<Item: Field<'a>>) -> Vec<u8> {
    let mut bytes = vec![0; 1472];
    let mut writer = body.start(epoch, &mut bytes);
    _ = items.into_iter().all(|item| writer.try_put(&item));
    let len = writer.finish();
    bytes[..len].to_vec()
}

/// A heartbeat that a real publisher would send, under another epoch and name.
fn heartbeat(now: Instant, epoch: Epoch) -> Vec<u8> {
    thread_local!(static GENUINE: Vec<u8> = {
        let (mut bytes, start) = (vec![0; 1472], Instant::default());
        let mut publisher = Publisher::new(settings(), "feed", [0; 32], start).unwrap();
        let len = publisher.poll_transmit(start, &mut bytes).unwrap().len;
        bytes[..len].to_vec()
    });
    GENUINE.with(|genuine| {
        let Body::Heartbeat(beat) = Packet::parse(genuine).unwrap().body else { panic!("it begins with a heartbeat") };
        let (name, uptime) = (&format!("{:064}", epoch.0), now - Instant::default());
        encode(epoch, Body::Heartbeat(Heartbeat { name, uptime, ..beat }), NO_ITEMS)
    })
}

/// A subscriber to everything, alone with an attacker who answers its questions if `is_answered`.
struct Victim {
    subscriber: Subscriber,
    now: Instant,
    is_answered: bool,
    peak_bytes: usize,
}

impl Victim {
    fn new(is_answered: bool) -> Self {
        let (now, settings) = (Instant::default(), settings());
        let mut subscriber = Subscriber::new(settings, [1; 32], now).unwrap();
        subscriber.subscribe(now, ">", Duration::ZERO).unwrap();
        Self { subscriber, now, is_answered, peak_bytes: 0 }
    }

    fn hear(&mut self, datagram: &[u8]) {
        self.now += GAP;
        self.subscriber.handle_datagram(self.now, address(0), datagram);
        let mut buffer = [0; 1472];
        while let Some(transmit) = self.subscriber.poll_transmit(self.now, &mut buffer) {
            let Packet { epoch, body } = Packet::parse(&buffer[..transmit.len]).unwrap();
            let uptime = self.now - Instant::default();
            let answer = match body {
                Body::Hello(Hello { nonce, stamp, .. }) if self.is_answered => encode(
                    epoch,
                    Body::Welcome(Welcome {
                        nonce,
                        stamp,
                        token: Tag(1),
                        uptime,
                        service: Default::default(),
                        waited: Default::default(),
                        has_crowd: false,
                    }),
                    NO_ITEMS,
                ),
                Body::Locate(locate) => {
                    let starts = locate.streams.map(|since| Start { stream: since.stream, seq: 1 });
                    let located = Located::new(locate.nonce, uptime);
                    encode(epoch, Body::Located(located), starts)
                }
                _ => continue,
            };
            self.subscriber.handle_datagram(self.now, address(0), &answer);
        }
        while self.subscriber.poll_membership().is_some() {}
        self.subscriber.consume_events(usize::MAX);
        self.peak_bytes = self.peak_bytes.max(HEAP.allocated());
    }

    /// Admits an epoch, and gives it so many topics with the longest names, a stream each.
    fn meet(&mut self, epoch: Epoch, topics: u32) {
        (0..500).for_each(|_| self.hear(&heartbeat(self.now, epoch)));
        for first_topic in (0..topics).step_by(2) {
            let names = [0, 1, 2].map(|n| format!("{:0200}", first_topic + n));
            let entry = |n: usize| CatalogEntry {
                topic: &names[n],
                kind: Default::default(),
                stream: StreamId(first_topic + n as u32),
                stream_name: Some(&names[n + 1]),
            };
            let page = Catalog {
                forgotten_number: Default::default(),
                first_topic,
                forgotten: Default::default(),
                more: false,
                most_topics: None,
                entries: List::default(),
            };
            self.hear(&encode(epoch, Body::Catalog(page), [entry(0), entry(1)]));
        }
    }
}

fn publishers_that_never_answer() -> usize {
    let mut victim = Victim::new(false);
    (0..100_000).for_each(|epoch| victim.hear(&heartbeat(victim.now, Epoch(epoch))));
    assert!(victim.subscriber.counters().dropped_table_full > 0);
    victim.peak_bytes
}

fn publishers_with_endless_topics() -> usize {
    let mut victim = Victim::new(true);
    (0..1300).for_each(|epoch| victim.meet(Epoch(epoch), 300));
    assert!(victim.subscriber.counters().dropped_table_full > 0);
    victim.peak_bytes
}

fn numbers_and_fragments_that_never_join_up() -> usize {
    let (mut victim, mut rng, epoch) = (Victim::new(true), ChaCha8Rng::seed_from_u64(0), Epoch(1));
    victim.meet(epoch, 500);
    for turn in 0..150_000 {
        if turn % 1000 == 0 {
            victim.hear(&heartbeat(victim.now, epoch));
        }
        let records = std::iter::repeat_with(|| {
            let (seq, piece) =
                if rng.random() { (1, 0) } else { (rng.random_range(2..1 << 50), rng.random_range(0..9)) };
            let bytes = &[0; 1400][..[0, 30, 1400][turn % 3]];
            Record {
                stamp: Default::default(),
                topic: TopicId(rng.random_range(0..500)),
                position: Position { seq, piece },
                pieces: 60_000,
                bytes,
            }
        });
        victim.hear(&encode(
            epoch,
            Body::Replay(Replay { sent_at: Duration::ZERO, number: 0, is_apart: false, records: List::default() }),
            records.take(8),
        ));
    }
    assert!(victim.subscriber.counters().records_unheld > 0);
    victim.peak_bytes
}

fn subscribers_and_neighbours_of_a_publisher() -> usize {
    let (mut now, mut buffer, mut peak_bytes) = (Instant::default(), [0; 1472], 0);
    let mut publisher = Publisher::new(settings(), "feed", [1; 32], now).unwrap();
    let epoch = publisher.epoch();
    let hello = |peer, token| {
        let (report, interests, lanes) = (Report::default(), &[0xff; 400], List::default());
        let hello = Hello {
            nonce: Tag(peer),
            stamp: Tag(0),
            token,
            report,
            needs: Default::default(),
            interests,
            lanes,
            cursors: None,
            awaited: None,
        };
        encode(epoch, Body::Hello(hello), (0..).map(Group))
    };
    for peer in 0..20_000 {
        now += 10 * GAP;
        publisher.handle_datagram(now, address(peer), &heartbeat(now, Epoch(peer)));
        publisher.handle_datagram(now, address(peer), &hello(peer, Tag(0)));
        while let Some(transmit) = publisher.poll_transmit(now, &mut buffer) {
            if let Body::Welcome(welcome) = Packet::parse(&buffer[..transmit.len]).unwrap().body
                && welcome.nonce == Tag(peer)
            {
                publisher.handle_datagram(now, address(peer), &hello(u64::MAX, welcome.token));
            }
        }
        peak_bytes = peak_bytes.max(HEAP.allocated());
    }
    assert!(publisher.counters().subscribers > 8000);
    peak_bytes
}

#[test]
fn forgeries_cannot_grow_a_process_past_its_bound() {
    let held_bytes = settings().held_bytes;
    for (name, attack, bound) in [
        ("silent publishers", publishers_that_never_answer as fn() -> usize, 8 * MIB),
        ("topics", publishers_with_endless_topics, 256 * MIB),
        ("fragments", numbers_and_fragments_that_never_join_up, 2 * held_bytes),
        ("subscribers", subscribers_and_neighbours_of_a_publisher, 24 * MIB),
    ] {
        let peak_bytes = attack();
        println!("{name}: {} MiB", peak_bytes.div_ceil(MIB));
        assert!(peak_bytes < bound, "{name}");
    }
}

/// Forgeries would take minutes to fill the default hold.
fn settings() -> Settings {
    Settings { held_bytes: 128 << 20, ..Settings::default() }
}
