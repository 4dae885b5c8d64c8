//! The limits, and scenes that random worlds seldom reach. `lineside-calls` has those worlds.

use std::net::SocketAddrV4;
use std::time::Duration;

use lineside_proto::wire::Tag;
use lineside_proto::{Destination, Epoch, Instant, Settings};
use lineside_request::wire::{Frame, Piece, Ticket};
use lineside_request::{Answer, Arrival, Caller, Identity, MAX_CALLS, MAX_REQUEST_BYTES, Reason, Server};
use lineside_seeds::KnownBug;

const SERVER: SocketAddrV4 = SocketAddrV4::new(std::net::Ipv4Addr::new(192, 0, 2, 1), 100);
const STEP: Duration = Duration::from_millis(1);

struct Scene {
    now: Instant,
    server: Server,
    callers: Vec<(SocketAddrV4, Caller)>,
    is_cut: bool,
    /// All that callers have sent.
    recording: Vec<(SocketAddrV4, Vec<u8>)>,
    servers_bytes: usize,
}

impl Scene {
    /// A caller on each of these hosts, which has found the server.
    fn new(hosts: &[u8]) -> Self {
        Self::with_settings(hosts, Settings::default())
    }

    fn with_settings(hosts: &[u8], settings: Settings) -> Self {
        let now = Instant::from_nanos(1 << 40);
        let identity = Identity { name: "box".into(), epoch: Epoch(7), run: None };
        let server = Server::new(&settings, identity, "route.*", [0; 32], now).unwrap();
        let callers = (1..).zip(hosts).map(|(n, &host)| {
            (SocketAddrV4::new([192, 0, 2, host].into(), n.into()), Caller::new(&settings, [n; 32], now))
        });
        let mut scene =
            Self { now, server, callers: callers.collect(), is_cut: false, recording: vec![], servers_bytes: 0 };
        scene.run(300);
        scene
    }

    fn call(&mut self, caller: usize, payload: &[u8], seconds: u64) {
        let deadline = self.now + Duration::from_secs(seconds);
        self.callers[caller].1.call(self.now, "route.north", payload, deadline).unwrap();
    }

    fn run(&mut self, steps: u32) {
        let buffer = &mut [0; 1252];
        for _ in 0..steps {
            self.now += STEP;
            for (address, caller) in &mut self.callers {
                while let Some(sent) = caller.poll_transmit(self.now, buffer) {
                    self.recording.push((*address, buffer[..sent.len].to_vec()));
                    _ = !self.is_cut && self.server.handle_datagram(self.now, *address, &buffer[..sent.len]);
                }
            }
            while let Some(sent) = self.server.poll_transmit(self.now, buffer) {
                self.servers_bytes += sent.len;
                let is_for =
                    |address| matches!(sent.to, Destination::Group(_)) || sent.to == Destination::Peer(address);
                for (_, caller) in self.callers.iter_mut().filter(|it| !self.is_cut && is_for(it.0)) {
                    caller.handle_datagram(self.now, Arrival::new(SERVER, self.now), &buffer[..sent.len]);
                }
            }
        }
    }

    fn play_back(&mut self) {
        for (from, bytes) in self.recording.clone() {
            self.server.handle_datagram(self.now, from, &bytes);
        }
    }

    fn answers(&mut self, caller: usize) -> Vec<Answer> {
        std::iter::from_fn(|| Some(self.callers[caller].1.poll_answer()?.1)).collect()
    }
}

#[test]
fn a_host_that_floods_is_refused_and_another_goes_ahead_of_its_backlog() {
    let mut scene = Scene::new(&[10, 10, 10, 10, 11]);
    (0..4 * MAX_CALLS).for_each(|n| scene.call(n % 4, b"flood", 5));
    scene.run(50);
    let refusals = Vec::from_iter((0..4).flat_map(|caller| scene.answers(caller)));
    assert!(refusals.len() > 500 && refusals.iter().all(|it| *it == Answer::NotDelivered(Reason::Busy)));
    scene.call(4, b"R17", 5);
    scene.run(10);
    let taken = Vec::from_iter(std::iter::from_fn(|| scene.server.take(scene.now)));
    assert_eq!(taken[1].payload(), b"R17");
    assert_eq!(taken.len() + refusals.len(), 4 * MAX_CALLS + 1);
    // There is room again, and the refused are still not taken.
    taken.iter().for_each(|it| scene.server.abandon(it.ticket));
    scene.play_back();
    assert!(scene.server.take(scene.now).is_none());
}

#[test]
fn a_host_whose_polls_fill_a_slow_servers_rate_does_not_hold_up_another() {
    let mut scene = Scene::with_settings(&[10, 10, 11], Settings { max_rate: Some(1_000_000), ..Settings::default() });
    (0..480).for_each(|n| scene.call(n % 2, b"flood", 60));
    scene.run(3000);
    scene.call(2, b"R17", 5);
    scene.run(20);
    let taken = [(); 2].map(|()| scene.server.take(scene.now).unwrap());
    assert_eq!(taken[1].payload(), b"R17");
}

#[test]
fn a_closed_server_stays_for_as_long_as_a_caller_may_take_it_for_open() {
    let mut scene = Scene::new(&[10]);
    scene.call(0, b"R17", 5);
    scene.run(10);
    let request = scene.server.take(scene.now).unwrap();
    scene.server.reply(request.ticket, b"set").unwrap();
    scene.run(60);
    scene.server.close(scene.now);
    assert!(!scene.server.is_idle(scene.now + 39 * STEP));
    scene.run(300);
    assert!(scene.server.is_idle(scene.now));
}

#[test]
fn long_replies_keep_to_the_budget_and_copies_of_polls_draw_none() {
    let mut scene = Scene::new(&[10]);
    (0..200).for_each(|_| scene.call(0, b"plan", 5));
    scene.run(20);
    while let Some(request) = scene.server.take(scene.now) {
        assert!(scene.server.reply(request.ticket, &[0; MAX_REQUEST_BYTES + 1]).is_err());
        scene.server.reply(request.ticket, &[0; MAX_REQUEST_BYTES]).unwrap();
    }
    (scene.servers_bytes, scene.is_cut) = (0, true);
    scene.recording.retain(|it| matches!(Frame::parse(&it.1), Some((_, Frame::Poll { .. }))));
    let polls = scene.recording.clone();
    scene.run(100);
    assert!((2 << 20..=Settings::default().unicast_budget / 10).contains(&scene.servers_bytes));
    scene.run(500);
    (scene.servers_bytes, scene.recording) = (0, polls);
    assert!(scene.recording.len() >= 200);
    scene.play_back();
    scene.run(50);
    assert!(scene.servers_bytes < 100, "{} bytes are more than an offer", scene.servers_bytes);
    scene.is_cut = false;
    scene.run(1500);
    assert_eq!(scene.answers(0).iter().filter(|it| matches!(it, Answer::Reply(_))).count(), 200);
}

#[test]
fn a_request_that_outlives_its_session_is_not_handed_over_again() {
    let mut scene = Scene::new(&[10]);
    scene.call(0, b"R17", 30);
    scene.run(10);
    assert!(scene.server.take(scene.now).is_some());
    scene.is_cut = true;
    scene.run(12_000);
    assert_eq!(scene.server.counters().callers, 0);
    scene.is_cut = false;
    scene.run(500);
    assert_eq!(scene.server.counters().callers, 1);
    scene.play_back();
    scene.run(18_000);
    assert_eq!(scene.server.counters().delivered + scene.server.counters().expired, 1);
    assert_eq!(scene.answers(0), [Answer::Unknown]);
}

#[test]
fn a_request_that_the_application_leaves_is_certainly_not_delivered() {
    let mut scene = Scene::new(&[10]);
    scene.call(0, b"R17", 2);
    scene.run(1999);
    assert_eq!(scene.answers(0), [Answer::NotDelivered(Reason::Expired)]);
    assert!(scene.server.take(scene.now).is_none());
}

#[test]
fn a_server_that_is_frozen_with_its_clock_hands_over_nothing_late() {
    let bug = KnownBug::new("A request that waits in a frozen virtual machine is handed over after its deadline");
    bug.breaks("it was handed over late", 1).in_script(|| {
        let mut scene = Scene::new(&[10]);
        scene.call(0, b"R17", 2);
        scene.run(10);
        assert!(scene.server.has_requests());

        // The server's clock stands still for 3 s. Its application then runs before its socket has been read.
        let frozen_at = scene.now;
        while scene.callers[0].1.poll_transmit(frozen_at + 3000 * STEP, &mut [0; 1252]).is_some() {}
        assert_eq!(scene.answers(0), [Answer::Unknown]);
        assert!(scene.server.take(frozen_at).is_none(), "it was handed over late");
    });
}

#[test]
fn the_longest_header_fits_beside_a_piece_and_the_bytes_are_as_documented() {
    let buffer = &mut [0; 2000];
    let mut write = |frame: Frame<'_>| {
        let len = frame.write_datagram(Epoch(0x0707_0707_0707_0707), buffer);
        assert_eq!(Frame::parse(&buffer[..len]).map(|it| it.1), Some(frame));
        buffer[..len].to_vec()
    };
    let (ticket, deadline) = (Ticket { session: 1, slot: 2, number: 3 }, Duration::from_micros(5));
    let piece = Piece { total: 3, count: 1, index: 0, bytes: b"\x01ax" };
    let fields: [&[u8]; 4] = [
        b"L\x0a\x38\x07\x07\x07\x07\x07\x07\x07\x07\x04",
        b"\x01\0\0\0\0\0\0\0\x02\x03",
        b"\x04\0\0\0\0\0\0\0\x05",
        b"\x03\x01\0\x03\x01ax",
    ];
    assert_eq!(write(Frame::Request { ticket, stamp: Tag(4), deadline, piece }), fields.concat());

    let (ticket, deadline) = (Ticket { number: (1 << 62) - 1, ..ticket }, Duration::from_micros((1 << 62) - 1));
    let piece = Piece { total: 64 * 1024, count: 64, index: 0, bytes: &[0; 1024] };
    assert!(write(Frame::Request { ticket, stamp: Tag(4), deadline, piece }).len() <= 1024 + 64);
}
