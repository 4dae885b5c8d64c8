//! Requests in floods, from desks that have gone mad and from addresses that are forged.

use std::cell::RefCell;
use std::net::{Ipv4Addr, SocketAddrV4};
use std::rc::Rc;
use std::time::Duration;

use lineside_proto::wire::{Body, Fetch, Field, Hello, List, Locate, Lookup, Nak, Packet, Report, Strain, Tag, Want};
use lineside_proto::{Destination, Epoch, Position, Purpose, StreamId, trace};

use crate::harness::{Bus, Datagram, Node, ms};

const TICK: Duration = Duration::from_micros(100);
/// 100,000 a second.
const REQUESTS_A_TICK: usize = 10;
const TICKS: usize = 5000;

/// A busy feed, an honest desk, and desks that have their tokens and now send only what a test makes them send.
struct Siege {
    bus: Bus,
    feed: Node,
    epoch: Epoch,
    honest: Node,
    mad: Vec<(Node, Tag)>,
    /// What the feed has sent since the siege began.
    sent: Rc<RefCell<Vec<Datagram>>>,
}

impl Siege {
    fn new(mad_desks: usize) -> Self {
        let (mut bus, feed, honest) = Bus::pair();
        let mad: Vec<_> = (0..mad_desks).map(|_| bus.start_subscriber(">")).collect();
        let answers = bus.net.record(|datagram| !datagram.is_multicast);
        bus.keep_publishing(feed, "a", 1000, 2 * TICK);
        bus.run(ms(300));
        bus.net.heal();
        let token_of = |node| {
            answers.borrow().iter().find_map(|answer| match Packet::parse(&answer.bytes).unwrap().body {
                Body::Welcome(welcome) if answer.to == node => Some((node, welcome.token)),
                _ => None,
            })
        };
        mad.iter().for_each(|&node| bus.pause(node));
        let sent = bus.net.record(move |it| it.from == feed && (it.to == honest || !it.is_multicast));
        let (epoch, mad) = (bus.publisher(feed).0.epoch(), mad.into_iter().filter_map(token_of).collect());
        Self { bus, feed, epoch, honest, mad, sent }
    }

    /// Half a second of flood. The honest desk must then have everything.
    fn flood(&mut self, mut request: impl FnMut(&Self, usize) -> (SocketAddrV4, Vec<u8>)) {
        for turn in 0..TICKS * REQUESTS_A_TICK {
            if turn % REQUESTS_A_TICK == 0 {
                self.bus.run(TICK);
            }
            let (from, bytes) = request(self, turn);
            let (publisher, now) = self.bus.publisher(self.feed);
            publisher.handle_datagram(now, from, &bytes);
        }
        self.bus.stop_publishing();
        self.bus.run(ms(100));
        self.bus.assert_got_all(self.honest, self.feed, "a");
    }

    fn count_sent(&self, is_chosen: impl Fn(&Datagram) -> bool) -> usize {
        self.sent.borrow().iter().filter(|datagram| is_chosen(datagram)).count()
    }

    fn encode(&self, body: Body<'_>, items: impl IntoIterator<Item: Field<'static>>) -> Vec<u8> {
        let mut bytes = vec![0; 1472];
        let mut writer = body.start(self.epoch, &mut bytes);
        items.into_iter().for_each(|item| writer.put(&item));
        let len = writer.finish();
        bytes[..len].to_vec()
    }

    /// Asks for the latest packets, claiming that no earlier repair can still be on its way.
    fn nak(&self, turn: usize, width: u64) -> (SocketAddrV4, Vec<u8>) {
        let (node, token) = self.mad[turn % self.mad.len()];
        let newest = self.sent.borrow().iter().rev().find_map(|datagram| trace::data_packet(&datagram.bytes));
        let Some(newest) = newest else { return (node.address(), Vec::new()) };
        let (group, last) = (newest.group, newest.number - turn as u64 % 7);
        let nak = Nak {
            token,
            group,
            round_trip: Duration::ZERO,
            is_repeat: false,
            strain: Strain::default(),
            missing: List::default(),
        };
        (node.address(), self.encode(Body::Nak(nak), last + 1 - width..=last))
    }

    fn hello(&self, token: Tag) -> Vec<u8> {
        let (report, lanes) = (Report::default(), List::default());
        self.encode(Body::Hello(Hello { nonce: Tag(1), stamp: Tag(1), token, report, interests: &[], lanes }), 0..0u64)
    }

    fn fetch_everything(&self, token: Tag, pace: u32) -> Vec<u8> {
        self.fetch(token, pace, Position::start_of(1)..Position::END)
    }

    fn fetch(&self, token: Tag, pace: u32, hole: std::ops::Range<Position>) -> Vec<u8> {
        let fetch = Fetch {
            token,
            id: 1,
            credit: u16::MAX,
            pace,
            shared_seen: None,
            reach: 1,
            strain: Strain::default(),
            wants: List::default(),
        };
        let want = Want { stream: StreamId(0), from: hole.start, until: hole.end };
        self.encode(Body::Fetch(fetch), [want])
    }

    fn lookup(&self, token: Tag) -> Vec<u8> {
        self.encode(Body::Lookup(Lookup { token, first_topic: 0 }), 0..0u64)
    }
}

fn stranger(number: usize) -> SocketAddrV4 {
    SocketAddrV4::new(Ipv4Addr::from_bits(Ipv4Addr::new(198, 18, 0, 0).to_bits() + number as u32), 9)
}

#[test]
fn a_nak_flood_neither_exceeds_the_repair_budget_nor_delays_live_data() {
    let mut peace = Siege::new(0);
    peace.flood(|_, _| (stranger(0), Vec::new()));
    for (addresses, width, budget_a_second) in [(1, 1, 20_000), (1, 32, 20_000), (40, 1, 100_000), (40, 32, 100_000)] {
        let mut siege = Siege::new(addresses);
        siege.flood(|siege, turn| siege.nak(turn, width));
        let repairs = siege.count_sent(|datagram| datagram.purpose == Purpose::Repair);
        assert!((1000..=budget_a_second / 2 + 512).contains(&repairs), "{repairs} for {addresses} × {width}");
        assert!(siege.bus.worst_latency(siege.honest) <= peace.bus.worst_latency(peace.honest));
    }
}

#[test]
fn one_desk_that_naks_without_end_neither_floods_the_others_nor_takes_their_repairs() {
    let [peace, war] = [false, true].map(|is_war| {
        let mut siege = Siege::new(1);
        let (honest, mut heard) = (siege.honest, 0..);
        siege
            .bus
            .net
            .lose(move |it| it.to == honest && it.purpose == Purpose::Data && heard.next().unwrap() % 100 == 50);
        siege.flood(|siege, turn| if is_war { siege.nak(turn, 1) } else { (stranger(0), Vec::new()) });
        (siege.bus.worst_latency(honest), siege.count_sent(|datagram| datagram.to == honest))
    });
    assert!(war.0 <= peace.0 * 5 / 4 && war.1 <= peace.1 * 5 / 4, "{war:?} against {peace:?}");
}

#[test]
fn one_desk_does_not_decide_the_backoff_of_all() {
    let mut siege = Siege::new(40);
    siege.mad.truncate(1);
    siege.flood(|siege, turn| siege.nak(turn, 1));
    let spreads = siege.sent.take().into_iter().filter_map(|it| match Packet::parse(&it.bytes).unwrap().body {
        Body::Heartbeat(beat) => Some(beat.spread_percent),
        _ => None,
    });
    assert!(spreads.min().unwrap() >= 50);
}

#[test]
fn a_forged_request_brings_its_victim_nothing_but_a_few_welcomes() {
    let mut siege = Siege::new(2);
    let ((victim, _), (_, attackers_token)) = (siege.mad[0], siege.mad[1]);
    siege.flood(|siege, turn| {
        let token = if turn % 2 == 0 { attackers_token } else { Tag(turn as u64) };
        let locate = Locate { token, nonce: Tag(1), topics: 1, streams: List::default() };
        let request = match turn / 2 % 5 {
            0 => siege.fetch_everything(token, u32::MAX),
            1 => siege.lookup(token),
            2 => siege.encode(Body::Locate(locate), 0..0u64),
            3 => siege.nak(1, 32).1,
            _ => siege.hello(token),
        };
        (victim.address(), request)
    });
    let (reflected, hello_bytes) = (siege.sent.take(), siege.hello(Tag(0)).len());
    let reflected: Vec<_> = reflected.iter().filter(|datagram| datagram.to == victim).collect();
    assert!((1..=120).contains(&reflected.len()), "{}", reflected.len());
    for datagram in reflected {
        assert!(matches!(Packet::parse(&datagram.bytes).unwrap().body, Body::Welcome(_)));
        assert!(datagram.bytes.len() <= hello_bytes);
    }
}

#[test]
fn hellos_from_countless_addresses_draw_a_bounded_stream_of_welcomes() {
    let mut siege = Siege::new(0);
    siege.flood(|siege, turn| (stranger(turn), siege.hello(Tag(0))));
    let counters = siege.bus.publisher(siege.feed).0.counters();
    assert!((1000..=10_000).contains(&(counters.packets_sent - counters.data_sent)));
}

#[test]
fn hellos_and_lookups_from_one_address_draw_few_answers_and_keep_no_newcomer_out() {
    let requests: [fn(&Siege, Tag) -> Vec<u8>; 3] = [|siege, _| siege.hello(Tag(0)), Siege::hello, Siege::lookup];
    for request in requests {
        let mut siege = Siege::new(1);
        let ((mad, token), newcomer) = (siege.mad[0], siege.bus.start_subscriber(">"));
        siege.flood(|siege, _| (mad.address(), request(siege, token)));
        assert!(siege.count_sent(|datagram| datagram.to == mad) <= 1400);
        assert!(
            siege.bus.worst_latency(newcomer) < ms(250) && !siege.bus.account(newcomer, siege.feed, "a").is_empty()
        );
    }
}

#[test]
fn one_desk_that_fetches_without_end_does_not_keep_another_from_catching_up() {
    for pace in [0, u32::MAX] {
        let mut siege = Siege::new(1);
        siege.bus.net.cut(siege.honest);
        siege.bus.run(ms(300));
        siege.bus.net.heal();
        siege.flood(|siege, _| (siege.mad[0].0.address(), siege.fetch_everything(siege.mad[0].1, pace)));
        assert!(siege.bus.worst_latency(siege.honest) < ms(500));
    }
}

#[test]
fn a_publisher_whose_lanes_are_never_idle_still_answers_a_fetch() {
    let mut siege = Siege::new(1);
    let (node, token) = siege.mad[0];
    let fetch = siege.fetch_everything(token, 100_000);
    for _ in 0..2000 {
        siege.bus.try_publish(siege.feed, "a", 1000).unwrap();
    }
    let (publisher, now) = siege.bus.publisher(siege.feed);
    publisher.handle_datagram(now, node.address(), &fetch);
    let mut buffer = [0; 1472];
    let sent = (0..1000).filter_map(|turn| publisher.poll_transmit(now + TICK * turn, &mut buffer));
    let answers: Vec<_> = sent.enumerate().filter(|(_, it)| it.purpose == Purpose::CatchUp).map(|(at, _)| at).collect();
    assert!((30..60).contains(&answers.len()) && answers[0] > 200, "{answers:?}");
}

#[test]
fn hellos_do_not_take_all_the_turns_that_busy_lanes_yield() {
    let mut siege = Siege::new(1);
    let (node, token) = siege.mad[0];
    let (fetch, hello) = (siege.fetch_everything(token, 100_000), siege.hello(Tag(0)));
    for _ in 0..2000 {
        siege.bus.try_publish(siege.feed, "a", 1000).unwrap();
    }
    let (publisher, now) = siege.bus.publisher(siege.feed);
    publisher.handle_datagram(now, node.address(), &fetch);
    let sent = (0..1000).filter_map(|turn| {
        publisher.handle_datagram(now + TICK * turn, stranger(turn as usize), &hello);
        publisher.poll_transmit(now + TICK * turn, &mut [0; 1472])
    });
    assert!(sent.filter(|it| it.purpose == Purpose::CatchUp).count() >= 15);
}

/// The hole is as old as a publisher that cannot keep up makes it, and another desk wants all that is older.
#[test]
fn busy_lanes_yield_to_a_small_hole_more_often_than_to_a_backlog() {
    let mut siege = Siege::new(2);
    let [(behind, its_token), (healthy, token)] = siege.mad[..] else { unreachable!() };
    let first = siege.bus.try_publish(siege.feed, "a", 1000).unwrap();
    for _ in 0..2000 {
        siege.bus.try_publish(siege.feed, "a", 1000).unwrap();
    }
    let backlog = siege.fetch_everything(its_token, 100_000);
    let hole = siege.fetch(token, 100_000, Position::start_of(first + 1000)..Position::start_of(first + 1020));
    let (publisher, now) = siege.bus.publisher(siege.feed);
    let now = now + ms(200);
    publisher.handle_datagram(now, behind.address(), &backlog);
    publisher.handle_datagram(now, healthy.address(), &hole);
    let sent = (0..400).filter_map(|turn| publisher.poll_transmit(now + TICK * turn, &mut [0; 1472]));
    assert!(sent.filter(|it| it.to == Destination::Peer(healthy.address())).count() >= 20);
}
