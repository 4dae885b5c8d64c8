//! An observer and a publisher on a perfect wire, with a thousand listeners that do nothing but report.

use std::net::{Ipv4Addr, SocketAddrV4};
use std::time::Duration;

use lineside_proto::observer::{Observer, Sighting};
use lineside_proto::wire::{Body, Hello, Inquiry, List, Packet, Report, RosterRequest, Tag};
use lineside_proto::{Destination, Instant, Publisher, Settings};

const FEED: SocketAddrV4 = SocketAddrV4::new(Ipv4Addr::new(192, 0, 2, 1), 1);
const OPERATOR: SocketAddrV4 = SocketAddrV4::new(Ipv4Addr::new(192, 0, 2, 2), 1);

fn desk(number: u16) -> SocketAddrV4 {
    SocketAddrV4::new(Ipv4Addr::from_bits(0x0a00_0000 + u32::from(number)), 1)
}

struct Bus {
    now: Instant,
    publisher: Publisher,
    observer: Observer,
    /// Everything that the observer has been sent.
    overheard: Vec<Vec<u8>>,
}

impl Bus {
    fn new(topics: u32) -> Self {
        let now = Instant::from_nanos(1 << 40);
        let mut publisher = Publisher::new(Settings::default(), "north", [1; 32], now).unwrap();
        (0..topics).for_each(|n| _ = publisher.declare(now, &format!("signal.{n}")).unwrap());
        // The observer comes late, and misses the announcements.
        while publisher.poll_transmit(now, &mut [0; 1472]).is_some() {}
        Self { now, publisher, observer: Observer::new(&Settings::default(), [2; 32]).unwrap(), overheard: Vec::new() }
    }

    fn run(&mut self, millis: u32) {
        let mut buffer = [0; 1472];
        for _ in 0..millis {
            self.now += Duration::from_millis(1);
            while let Some(sent) = self.observer.poll_transmit(self.now, &mut buffer) {
                self.publisher.handle_datagram(self.now, OPERATOR, &buffer[..sent.len]);
            }
            self.answers_to(OPERATOR);
        }
    }

    /// Lets the publisher speak. Returns what it said to `peer`, and gives the observer its share.
    fn answers_to(&mut self, peer: SocketAddrV4) -> Vec<Vec<u8>> {
        let (mut buffer, mut answers) = ([0; 1472], Vec::new());
        while let Some(sent) = self.publisher.poll_transmit(self.now, &mut buffer) {
            let bytes = &buffer[..sent.len];
            if matches!(sent.to, Destination::Group(_) | Destination::Peer(OPERATOR)) {
                self.observer.handle_datagram(self.now, FEED, bytes);
                self.overheard.push(bytes.to_vec());
            }
            answers.extend((sent.to == Destination::Peer(peer)).then(|| bytes.to_vec()));
        }
        answers
    }

    fn ask(&mut self, from: SocketAddrV4, body: Body<'_>) -> Vec<Vec<u8>> {
        let mut buffer = [0; 1472];
        let len = body.start(self.publisher.epoch(), &mut buffer).finish();
        self.publisher.handle_datagram(self.now, from, &buffer[..len]);
        self.answers_to(from)
    }

    /// Returns the token.
    fn hello(&mut self, from: SocketAddrV4, token: Tag, report: Report) -> Tag {
        let hello = Hello {
            nonce: Tag(1),
            stamp: Tag(1),
            token,
            report,
            needs: Default::default(),
            interests: &[1],
            lanes: List::default(),
            cursors: None,
            awaited: None,
        };
        match Packet::parse(&self.ask(from, Body::Hello(hello))[0]).unwrap().body {
            Body::Welcome(welcome) => welcome.token,
            other => panic!("{other:?}"),
        }
    }

    fn report(&mut self, number: u16, report: Report) {
        let token = self.hello(desk(number), Tag(0), report);
        self.hello(desk(number), token, report);
    }

    fn sighting(&self) -> &Sighting {
        self.observer.publishers().next().unwrap()
    }
}

#[test]
fn an_observer_learns_a_catalog_that_takes_many_lookups() {
    let mut bus = Bus::new(5000);
    bus.run(2000);
    let Sighting { topics, streams, .. } = bus.sighting();
    assert!(topics.iter().map(|it| it.name.clone()).eq((0..5000).map(|n| format!("signal.{n}"))));
    assert_eq!(streams.len(), 5000);
}

#[test]
fn one_desk_behind_and_one_long_silent_are_found_among_a_thousand() {
    let mut bus = Bus::new(1);
    for second in 0..20 {
        for number in (0..1000).filter(|&number| number != 333 || second < 2) {
            let backlog = if number == 777 { 50_000 } else { u64::from(number % 7) };
            bus.report(number, Report { backlog, loss_ppm: 9000 + u32::from(number), ..Report::default() });
            bus.run(1);
        }
    }
    let Sighting { worst_listeners, figures, .. } = bus.sighting();
    assert_eq!((worst_listeners[0].address, figures.unwrap().listeners), (desk(777), 999));
    assert!(worst_listeners[..4].iter().any(|it| it.address == desk(333) && it.quiet_for.as_secs() >= 17));
}

#[test]
fn a_roster_lists_each_of_a_thousand_desks_once_though_pages_are_lost_and_repeated() {
    let mut bus = Bus::new(1);
    bus.run(200);
    (0..1000).for_each(|number| bus.report(number, Report::default()));
    bus.observer.read_rosters();
    for turn in 0..3000 {
        if turn % 7 == 0 && turn < 100 {
            while bus.observer.poll_transmit(bus.now, &mut [0; 1472]).is_some() {}
        }
        bus.run(1);
        let pages = bus.overheard.iter().filter(|it| matches!(Packet::parse(it).unwrap().body, Body::Roster(_)));
        pages.take(2).for_each(|page| bus.observer.handle_datagram(bus.now, FEED, page));
    }
    let roster = bus.sighting().roster.as_ref().unwrap();
    assert!(roster.is_read && !roster.is_partial);
    assert!(roster.listeners.iter().map(|it| it.address).eq((0..1000).map(desk)));
}

#[test]
fn a_roster_goes_only_to_an_address_that_has_shown_its_token() {
    let mut bus = Bus::new(1);
    let token = bus.hello(desk(1), Tag(0), Report::default());
    let request = || Body::RosterRequest(RosterRequest { token, nonce: Tag(9), after: None });
    assert_eq!([desk(2), desk(1)].map(|from| bus.ask(from, request()).len()), [0, 1]);
}

#[test]
fn a_status_goes_only_to_an_address_that_has_shown_its_token_and_only_so_often() {
    let mut bus = Bus::new(1);
    let token = bus.hello(desk(1), Tag(0), Report::default());
    let inquiry = || Body::Inquiry(Inquiry { token, nonce: Tag(9) });
    assert_eq!(bus.ask(desk(2), inquiry()).len(), 0, "another address's token");
    let mut answers = 0;
    for _ in 0..1000 {
        answers += bus.ask(desk(1), inquiry()).len();
        bus.now += Duration::from_millis(1);
    }
    assert!((20..=150).contains(&answers), "{answers} in a second");
}

#[test]
fn a_recording_of_a_publisher_never_answers() {
    let mut bus = Bus::new(1);
    bus.run(1000);
    assert!(bus.sighting().figures.is_some());
    let mut later = Observer::new(&Settings::default(), [3; 32]).unwrap();
    bus.overheard.iter().for_each(|bytes| later.handle_datagram(bus.now, FEED, bytes));
    let sighting = later.publishers().next().unwrap();
    assert_eq!((sighting.round_trip, sighting.figures), (None, None));
}

#[test]
fn what_a_publisher_last_answered_is_not_shown_once_it_has_stopped_answering() {
    let mut bus = Bus::new(1);
    bus.report(1, Report::default());
    bus.run(1000);
    assert_eq!(bus.sighting().worst_listeners.len(), 1);
    for _ in 0..4000 {
        bus.now += Duration::from_millis(1);
        while bus.observer.poll_transmit(bus.now, &mut [0; 1472]).is_some() {}
        bus.answers_to(OPERATOR);
    }
    let Sighting { is_silent, round_trip, figures, worst_listeners, .. } = bus.sighting();
    assert_eq!((*is_silent, *round_trip, *figures, worst_listeners.len()), (false, None, None, 0));
    bus.run(200);
    assert!(bus.sighting().round_trip.is_some() && bus.sighting().figures.is_some());
}

#[test]
fn a_life_that_has_just_crashed_is_no_twin_of_its_successor() {
    let mut bus = Bus::new(1);
    bus.run(500);
    let successor = Publisher::new(Settings::default(), "north", [3; 32], bus.now).unwrap();
    let mut elder = std::mem::replace(&mut bus.publisher, successor);
    let mut overlap_after_a_turn_of = |publisher: &mut Publisher| {
        bus.run(200);
        std::mem::swap(&mut bus.publisher, publisher);
        let lives = Vec::from_iter(bus.observer.publishers());
        [lives[0].overlaps(lives[1]), lives[1].overlaps(lives[0])]
    };
    assert_eq!(overlap_after_a_turn_of(&mut elder), [false; 2]);
    assert_eq!(overlap_after_a_turn_of(&mut elder), [true; 2]);
}

#[test]
fn a_crashed_life_is_no_twin_of_its_successor_if_the_heartbeats_of_both_are_read_late() {
    let mut bus = Bus::new(1);
    bus.run(500);
    bus.publisher = Publisher::new(Settings::default(), "north", [3; 32], bus.now).unwrap();
    bus.run(500);
    let mut observer = Observer::new(&Settings::default(), [2; 32]).unwrap();
    bus.overheard.iter().for_each(|bytes| observer.handle_datagram(bus.now, FEED, bytes));
    let lives = Vec::from_iter(observer.publishers());
    assert!(!lives[0].overlaps(lives[1]));
}

/// A listed host never answers, and has a publisher at these milliseconds. Says whether the observer then blames the path.
fn blames_the_path(is_alive: fn(u32) -> bool) -> bool {
    let (mut bus, mut buffer) = (Bus::new(1), [0; 1472]);
    bus.observer.set_peers(&[FEED, desk(9)]);
    let mut other = Publisher::new(Settings::default(), "south", [4; 32], bus.now).unwrap();
    let mut was_named = false;
    for age in 0..5000 {
        if age > 0 && is_alive(age) && !is_alive(age - 1) {
            other = Publisher::new(Settings::default(), "south", [age as u8; 32], bus.now).unwrap();
        }
        while let Some(sent) = other.poll_transmit(bus.now, &mut buffer).filter(|_| is_alive(age)) {
            bus.publisher.handle_datagram(bus.now, desk(9), &buffer[..sent.len]);
        }
        bus.run(1);
        was_named |= bus.observer.doubts_a_peer(bus.now);
    }
    assert!(was_named && !bus.observer.doubts_a_peer(bus.now));
    bus.observer.unreached_peers(bus.now).count() > 0
}

#[test]
fn a_peer_whose_publisher_crashed_between_two_knocks_is_not_called_unreached() {
    assert!(!blames_the_path(|at| at < 90));
    assert!(blames_the_path(|_| true));
}

#[test]
fn a_peer_whose_publisher_keeps_crashing_between_knocks_is_not_called_unreached() {
    assert!(!blames_the_path(|at| at % 450 < 90), "it blames the path");
}

#[test]
fn a_desk_that_has_moved_is_not_listed_at_its_old_address() {
    for away_ms in [100, 6000] {
        let (mut bus, report) = (Bus::new(1), Report::default());
        let token = bus.hello(desk(1), Tag(0), report);
        bus.hello(desk(1), token, report);
        bus.report(2, report);
        bus.run(away_ms);
        bus.hello(desk(3), token, report);
        for _ in 0..6 {
            bus.report(3, report);
            bus.run(1000);
        }
        let mut listed = Vec::from_iter(bus.sighting().worst_listeners.iter().map(|it| it.address));
        listed.sort();
        assert_eq!(listed, [desk(2), desk(3)], "only the one that has crashed is silent");
    }
}
