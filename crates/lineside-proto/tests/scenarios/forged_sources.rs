//! What a desk sends to an address that has never answered it, because a heartbeat claimed to come from there.

use std::net::{Ipv4Addr, SocketAddrV4};
use std::time::Duration;

use lineside_proto::wire::{Body, Heartbeat, List, Packet, Sighting, Tag};
use lineside_proto::{Destination, Epoch, Instant, Publisher, Settings, Subscriber};

const FEED: SocketAddrV4 = SocketAddrV4::new(Ipv4Addr::new(192, 0, 2, 1), 4000);
const DESK: SocketAddrV4 = SocketAddrV4::new(Ipv4Addr::new(192, 0, 2, 2), 5000);
const BYSTANDER: Ipv4Addr = Ipv4Addr::new(198, 51, 100, 7);

/// One desk, perhaps one real publisher, and a bystander that never says anything.
struct Scene {
    now: Instant,
    desk: Subscriber,
    feed: Option<Publisher>,
    feed_address: SocketAddrV4,
    genuine: Vec<u8>,
    forged_bytes: usize,
    /// Datagrams and bytes that the desk has sent to the bystander.
    reflected: (usize, usize),
}

impl Scene {
    fn new(has_feed: bool) -> Self {
        let now = Instant::from_nanos(1 << 40);
        let mut desk = Subscriber::new(Settings::default(), [1; 32], now).unwrap();
        desk.subscribe(now, ">", Duration::ZERO).unwrap();
        let (mut feed, mut genuine) =
            (Publisher::new(Settings::default(), "feed", [2; 32], now).unwrap(), vec![0; 1472]);
        let len = feed.poll_transmit(now, &mut genuine).unwrap().len;
        genuine.truncate(len);
        feed.declare(now, "a").unwrap();
        let feed = has_feed.then_some(feed);
        let mut scene = Self { now, desk, feed, feed_address: FEED, genuine, forged_bytes: 0, reflected: (0, 0) };
        scene.run(1000);
        scene
    }

    fn forge(&mut self, port: u16, epoch: Epoch, uptime: Duration, is_greeting: bool) {
        let Body::Heartbeat(beat) = Packet::parse(&self.genuine).unwrap().body else { panic!("it begins with one") };
        let (beat, mut bytes) = (Heartbeat { name: "x", uptime, streams: List::default(), ..beat }, [0; 200]);
        let body = if is_greeting { Body::Greeting(beat) } else { Body::Heartbeat(beat) };
        let len = body.start(epoch, &mut bytes).finish();
        self.forged_bytes += len;
        self.desk.handle_datagram(self.now, SocketAddrV4::new(BYSTANDER, port), &bytes[..len]);
    }

    fn run(&mut self, millis: u64) {
        let buffer = &mut [0; 1472];
        for _ in 0..millis {
            self.now += Duration::from_millis(1);
            while let Some(sent) = self.feed.as_mut().and_then(|feed| feed.poll_transmit(self.now, buffer)) {
                self.desk.handle_datagram(self.now, self.feed_address, &buffer[..sent.len]);
            }
            self.desk.note_drained(self.now);
            while let Some(sent) = self.desk.poll_transmit(self.now, buffer) {
                match (sent.to, &mut self.feed) {
                    (Destination::Peer(to), Some(feed)) if to == self.feed_address => {
                        feed.handle_datagram(self.now, DESK, &buffer[..sent.len])
                    }
                    (Destination::Peer(FEED), None) => {}
                    _ => self.reflected = (self.reflected.0 + 1, self.reflected.1 + sent.len),
                }
            }
            while self.desk.poll_membership().is_some() {}
            self.desk.consume_events(usize::MAX);
        }
    }
}

#[test]
fn one_forged_heartbeat_draws_only_a_few_datagrams_from_a_desk_that_hears_nobody() {
    let mut scene = Scene::new(false);
    scene.forge(9, Epoch(1), Duration::from_secs(1), false);
    scene.run(600_000);
    let (datagrams, bytes) = scene.reflected;
    assert!(
        datagrams <= 20,
        "{} forged bytes drew {datagrams} datagrams, {bytes} bytes, in ten minutes",
        scene.forged_bytes
    );
}

#[test]
fn one_forged_heartbeat_of_a_living_epoch_draws_only_a_few_datagrams() {
    let mut scene = Scene::new(true);
    let epoch = scene.feed.as_ref().unwrap().epoch();
    scene.forge(9, epoch, Duration::from_secs(1 << 30), false);
    scene.run(600_000);
    let (datagrams, bytes) = scene.reflected;
    assert!(
        datagrams <= 20,
        "{} forged bytes drew {datagrams} datagrams, {bytes} bytes, in ten minutes",
        scene.forged_bytes
    );
}

/// The bus is healthy. 5,000 heartbeats plant the bystander's ports, and ten greetings a second make the desk doubt its multicast.
#[test]
fn a_trickle_of_forgeries_does_not_make_a_desk_flood_a_bystander() {
    let mut scene = Scene::new(true);
    for port in 1..=5000 {
        scene.forge(port, Epoch(port.into()), Duration::from_secs(1), false);
        scene.run(u64::from(port % 2));
    }
    scene.run(1000);
    (scene.forged_bytes, scene.reflected) = (0, (0, 0));
    for turn in 0..100 {
        scene.forge(9, Epoch((1 << 32) | (turn / 3)), Duration::from_secs(1), true);
        scene.run(100);
    }
    let (datagrams, bytes) = scene.reflected;
    assert!(
        bytes <= 20 * scene.forged_bytes,
        "in 10 s, {} forged bytes drew {datagrams} datagrams, {bytes} bytes",
        scene.forged_bytes
    );
}

/// A desk waits out a window for the dead, and a close for as long as it is said to linger.
#[test]
fn a_forgery_that_claims_a_long_window_or_a_long_close_does_not_make_a_desk_flood_a_bystander() {
    let long = Duration::from_secs(100_000);
    for case in 0..48 {
        let [has_feed, is_greeting, is_closed, is_old] = [1, 2, 4, 8].map(|bit| case & bit != 0);
        let mut scene = Scene::new(has_feed);
        let Packet { epoch, body: Body::Heartbeat(beat) } = Packet::parse(&scene.genuine).unwrap() else { panic!() };
        let (epoch, name) = [(Epoch(1), "x"), (Epoch(1), "feed"), (epoch, "feed")][case / 16];
        let (uptime, leaving_in) = (if is_old { long } else { Duration::from_millis(1100) }, is_closed.then_some(long));
        let beat = Heartbeat { name, uptime, window: long, leaving_in, topics: 9, streams: List::default(), ..beat };
        let (body, mut bytes) = (if is_greeting { Body::Greeting(beat) } else { Body::Heartbeat(beat) }, [0; 200]);
        let len = body.start(epoch, &mut bytes).finish();
        scene.desk.handle_datagram(scene.now, SocketAddrV4::new(BYSTANDER, 9), &bytes[..len]);
        scene.run(30_000);
        assert!(scene.reflected.0 <= 20, "case {case}: {:?}", scene.reflected);
    }
}

/// No genuine heartbeat comes to put the desk right.
#[test]
fn one_forged_heartbeat_of_a_dead_epoch_draws_only_a_few_datagrams() {
    let mut scene = Scene::new(true);
    let epoch = scene.feed.take().unwrap().epoch();
    scene.forge(9, epoch, Duration::from_secs(2), false);
    scene.run(600_000);
    assert!(scene.reflected.0 <= 20, "{:?}", scene.reflected);
}

#[test]
fn a_publisher_that_answers_from_a_new_address_is_followed_there() {
    let mut scene = Scene::new(true);
    scene.feed_address = SocketAddrV4::new(BYSTANDER, 9);
    scene.run(20_000);
    assert_eq!(scene.feed.take().unwrap().counters().subscribers, 1);
    scene.reflected = (0, 0);
    scene.run(20_000);
    assert!(scene.reflected.0 > 20, "it is not looked for there");
}

#[test]
fn a_few_heartbeats_that_name_a_bystander_draw_only_a_few_knocks() {
    let mut scene = Scene::new(true);
    scene.desk.set_publisher_ports(4000..=4000);
    let Packet { epoch, body: Body::Heartbeat(beat) } = Packet::parse(&scene.genuine).unwrap() else { panic!() };
    let mut bytes = [0; 200];
    let address = SocketAddrV4::new(BYSTANDER, 4000);
    let sighting = Some(Sighting {
        unheard_for: Duration::ZERO,
        epoch: Tag(1),
        address,
        state: Default::default(),
        has_answered: true,
    });
    let len =
        Body::Heartbeat(Heartbeat { neighbour: Some(BYSTANDER), sighting, ..beat }).start(epoch, &mut bytes).finish();
    for _ in 0..3 {
        scene.desk.handle_datagram(scene.now, FEED, &bytes[..len]);
        scene.run(600);
    }
    scene.run(60_000);
    assert!((1..=8).contains(&scene.reflected.0), "{:?}", scene.reflected);
}

/// They claim as many topics, and as long an uptime, as make the desk's early locates longest.
#[test]
fn a_run_of_forged_heartbeats_draws_little_more_than_it_costs() {
    let mut scene = Scene::new(true);
    let genuine = scene.genuine.clone();
    let Body::Heartbeat(beat) = Packet::parse(&genuine).unwrap().body else { panic!() };
    for turn in 0..2400 {
        let (uptime, mut bytes) = (Duration::from_secs(1 << 30) + Duration::from_millis(30 * turn), [0; 200]);
        let beat = Heartbeat { name: "x", uptime, topics: 128, streams: List::default(), ..beat.clone() };
        let len = Body::Heartbeat(beat).start(Epoch(1), &mut bytes).finish();
        scene.forged_bytes += len;
        scene.desk.handle_datagram(scene.now, SocketAddrV4::new(BYSTANDER, 9), &bytes[..len]);
        scene.run(1);
    }
    assert!(
        scene.reflected.1 <= 3 * scene.forged_bytes,
        "{} forged bytes drew {:?}",
        scene.forged_bytes,
        scene.reflected
    );
}
