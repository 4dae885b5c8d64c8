//! A publisher's tables at their caps. See docs/limits.md.

use std::collections::HashSet;
use std::net::{Ipv4Addr, SocketAddrV4};
use std::time::Duration;

use lineside_proto::wire::{Body, Fetch, Hello, List, Needs, Packet, Recall, Service, Speed, Tag, Want, Welcome};
use lineside_proto::{Destination, Epoch, Instant, Position, Publisher, Purpose, Settings, StreamId, Transmit};

const CAP: usize = 4096;

struct Bench {
    publisher: Publisher,
    now: Instant,
}

fn address(number: usize) -> SocketAddrV4 {
    SocketAddrV4::new(Ipv4Addr::from_bits(0x0a00_0001 + number as u32), 1000)
}

fn body(bytes: &[u8]) -> Body<'_> {
    Packet::parse(bytes).unwrap().body
}

impl Bench {
    fn new() -> Self {
        let (now, settings) = (Instant::default(), Settings { unicast_budget: 1 << 30, ..Settings::default() });
        Self { publisher: Publisher::new(settings, "feed", [1; 32], now).unwrap(), now }
    }

    fn hand(&mut self, (from, epoch): (usize, Epoch), body: Body<'_>, wants: &[Want]) {
        let mut bytes = [0; 4000];
        let mut writer = body.start(epoch, &mut bytes);
        wants.iter().for_each(|want| writer.put(want));
        let len = writer.finish();
        self.publisher.handle_datagram(self.now, address(from), &bytes[..len]);
    }

    /// What it sends after so many microseconds.
    fn sent_after(&mut self, micros: u64) -> Vec<(Transmit, Vec<u8>)> {
        self.now += Duration::from_micros(micros);
        let mut bytes = [0; 1472];
        let next = || self.publisher.poll_transmit(self.now, &mut bytes).map(|it| (it, bytes[..it.len].to_vec()));
        std::iter::from_fn(next).collect()
    }

    fn greet(&mut self, desk: usize, token: Tag, needs: Needs) -> Welcome {
        let (nonce, stamp, report, lanes) = Default::default();
        let hello = Hello { nonce, stamp, token, report, needs, interests: &[], lanes, cursors: None, awaited: None };
        self.hand((desk, self.publisher.epoch()), Body::Hello(hello), &[]);
        let welcome = |(_, bytes): &(_, Vec<u8>)| if let Body::Welcome(it) = body(bytes) { Some(it) } else { None };
        self.sent_after(100).iter().find_map(welcome).unwrap()
    }

    fn tokens(&mut self, desks: usize) -> Vec<Tag> {
        (0..desks).map(|desk| self.greet(desk, Tag::default(), Needs::default()).token).collect()
    }

    fn fetch(&mut self, desk: usize, token: Tag, numbers: impl Iterator<Item = u64>) {
        let (speed, interval, echo) = (Speed::new(32.0), Duration::from_millis(100), self.now - Instant::default());
        let (feed, can_share, is_on_shadows, is_congested) = Default::default();
        let fetch = Fetch {
            token,
            speed,
            feed,
            interval,
            echo,
            can_share,
            is_on_shadows,
            is_congested,
            is_slight: false,
            wants: List::default(),
        };
        let want =
            |seq| Want { stream: StreamId(0), from: Position::start_of(seq), until: Position::start_of(seq + 1) };
        self.hand((desk, self.publisher.epoch()), Body::Fetch(fetch), &Vec::from_iter(numbers.map(want)));
    }

    /// The desk and the number of each message that is replayed in two seconds.
    fn replayed(&mut self) -> HashSet<(Destination, u64)> {
        let mut replayed = HashSet::new();
        for (transmit, bytes) in (0..2000).flat_map(|_| self.sent_after(1000)) {
            if let Body::Replay(replay) = body(&bytes) {
                replayed.extend(replay.records.map(|it| (transmit.to, it.position.seq)));
            }
        }
        replayed
    }

    fn publish(&mut self, messages: usize) {
        let topic = self.publisher.declare(self.now, "a").unwrap();
        (0..messages).for_each(|_| _ = self.publisher.publish(self.now, topic, b"clear").unwrap());
        self.replayed();
    }
}

#[test]
fn a_fetch_that_finds_the_table_full_is_served_when_it_is_repeated() {
    let (mut bench, last) = (Bench::new(), (Destination::Peer(address(CAP)), 1));
    bench.publish(1);
    let tokens = bench.tokens(CAP + 1);
    tokens.iter().enumerate().for_each(|(desk, &token)| bench.fetch(desk, token, 1..2));
    let replayed = bench.replayed();
    assert_eq!((replayed.len(), replayed.contains(&last)), (CAP, false));
    assert_eq!(bench.publisher.counters().dropped_table_full, 1);
    bench.fetch(CAP, tokens[CAP], 1..2);
    assert!(bench.replayed().contains(&last));
}

#[test]
fn holes_beyond_what_a_fetch_may_name_are_served_by_the_next() {
    let mut bench = Bench::new();
    bench.publish(600);
    let (token, holes) = (bench.tokens(1)[0], (1..600).step_by(2));
    bench.fetch(0, token, holes.clone());
    assert_eq!(bench.replayed().len(), 256);
    bench.fetch(0, token, holes.skip(256));
    assert_eq!(bench.replayed().len(), 44);
}

#[test]
fn a_desk_beyond_the_most_that_get_copies_is_told_so_and_the_rest_keep_theirs() {
    let (mut bench, needs) = (Bench::new(), Needs { lacks_multicast: true, ..Needs::default() });
    let tokens = bench.tokens(CAP + 1);
    tokens.iter().enumerate().for_each(|(desk, &token)| _ = bench.greet(desk, token, needs));
    let copies = bench.sent_after(200_000).into_iter().filter(|it| it.0.purpose == Purpose::Copy);
    assert_eq!(HashSet::<_>::from_iter(copies.map(|it| it.0.to)).len(), CAP);
    let services = [0, CAP - 1, CAP].map(|desk| bench.greet(desk, tokens[desk], needs).service);
    assert_eq!(services, [Service::Unicast, Service::Unicast, Service::OverBudget]);
}

#[test]
fn a_witness_forgets_only_the_oldest_ends_and_goes_on_counting() {
    let (mut bench, mut bytes) = (Bench::new(), [0; 1472]);
    let mut other = Publisher::new(Settings::default(), "other", [2; 32], bench.now).unwrap();
    let len = other.poll_transmit(bench.now, &mut bytes).unwrap().len;
    for number in 1..=CAP + 10 {
        let life = (number, Epoch(number as u64));
        bench.hand(life, body(&bytes[..len]), &[]);
        for (transmit, bytes) in bench.sent_after(10_000) {
            if let Body::Hello(Hello { nonce, stamp, .. }) = body(&bytes)
                && transmit.to == Destination::Peer(address(number))
            {
                let (token, uptime, service, waited) = Default::default();
                bench.hand(
                    life,
                    Body::Welcome(Welcome { nonce, stamp, token, uptime, service, waited, has_crowd: false }),
                    &[],
                );
            }
        }
    }
    bench.replayed();
    let (token, mut first, mut told) = (bench.tokens(1)[0], 0, Vec::new());
    while first < CAP as u64 + 10 {
        let recall = Recall { token, first, since: Duration::ZERO };
        bench.hand((0, bench.publisher.epoch()), Body::Recall(recall), &[]);
        let sent = bench.sent_after(10_000);
        let ends = sent.iter().find_map(|it| if let Body::Ends(ends) = body(&it.1) { Some(ends) } else { None });
        let ends = ends.filter(|it| it.until > first).unwrap();
        first = ends.until;
        told.extend(ends.lives.map(|it| it.epoch.0));
    }
    assert!(told.into_iter().eq(11..=CAP as u64 + 10));
}
