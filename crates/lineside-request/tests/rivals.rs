//! Which of several servers is asked, when they are far away, unheard for a while or dead.

use std::collections::BTreeMap;
use std::net::SocketAddrV4;
use std::time::Duration;

use lineside_proto::{Epoch, Instant, Settings};
use lineside_request::{Answer, Arrival, Caller, Identity, Reason, Server};

const CALLER: SocketAddrV4 = SocketAddrV4::new(std::net::Ipv4Addr::new(192, 0, 2, 100), 100);
const AMBIGUOUS: &str = "ambiguous";

struct Scene {
    ms: u64,
    caller: Caller,
    /// Each with its round trip. One that has died is `None`.
    servers: Vec<(Option<Server>, u64)>,
    /// By the time of arrival.
    towards_caller: BTreeMap<u64, Vec<(SocketAddrV4, Vec<u8>)>>,
    is_deaf: bool,
    is_mute: bool,
    is_paused: bool,
}

fn at(ms: u64) -> Instant {
    Instant::from_nanos(1 << 40) + Duration::from_millis(ms)
}

impl Scene {
    /// Servers with these names and round trips, which an idle caller has heard for a second.
    fn new(servers: &[(&str, u64)]) -> Self {
        let caller = Caller::new(&Settings::default(), [0; 32], at(0));
        let (towards_caller, is_deaf, is_mute, is_paused) = Default::default();
        let mut scene = Self { ms: 0, caller, servers: Vec::new(), towards_caller, is_deaf, is_mute, is_paused };
        servers.iter().for_each(|&(name, round_trip_ms)| scene.start(name, round_trip_ms));
        scene.run(1000);
        scene
    }

    fn start(&mut self, name: &str, round_trip_ms: u64) {
        let number = self.servers.len() as u8 + 1;
        let identity =
            Identity { name: name.into(), epoch: Epoch(number.into()), run: name.contains('/').then_some(1) };
        let mut server = Server::new(&Settings::default(), identity, "route", [number; 32], at(self.ms)).unwrap();
        server.set_alive_until(Instant::NEVER);
        self.servers.push((Some(server), round_trip_ms));
    }

    fn run(&mut self, millis: u64) {
        let buffer = &mut [0; 1252];
        for _ in 0..millis {
            self.ms += 1;
            let now = at(self.ms);
            while let Some(due) = self.towards_caller.first_entry().filter(|it| *it.key() <= self.ms && !self.is_paused)
            {
                let (ms, datagrams) = due.remove_entry();
                for (from, bytes) in datagrams.into_iter().filter(|_| !self.is_deaf) {
                    self.caller.handle_datagram(now, Arrival::new(from, at(ms)), &bytes);
                }
            }
            // A server ignores what is for another.
            while !self.is_paused
                && let Some(sent) = self.caller.poll_transmit(now, buffer)
            {
                for server in self.servers.iter_mut().filter_map(|it| it.0.as_mut()).filter(|_| !self.is_mute) {
                    server.handle_datagram(now, CALLER, &buffer[..sent.len]);
                }
            }
            for (host, (server, round_trip_ms)) in (1..).zip(&mut self.servers) {
                let Some(server) = server else { continue };
                while let Some(request) = server.take(now) {
                    server.reply(request.ticket, b"").unwrap();
                }
                while let Some(sent) = server.poll_transmit(now, buffer) {
                    let datagram = (SocketAddrV4::new([192, 0, 2, host].into(), 100), buffer[..sent.len].to_vec());
                    self.towards_caller.entry(self.ms + *round_trip_ms).or_default().push(datagram);
                }
            }
        }
    }

    fn call(&mut self) {
        self.caller.call(at(self.ms), "route", b"R17", at(self.ms + 3000)).unwrap();
    }

    /// The name of the server that replied, or why none did.
    fn outcome(&mut self) -> String {
        loop {
            match self.caller.poll_answer().map(|it| it.1) {
                Some(Answer::Reply(reply)) => return reply.publisher.to_string(),
                Some(Answer::NotDelivered(reason)) => return Reason::name(reason).to_owned(),
                Some(Answer::Unknown) => return "unknown".to_owned(),
                None => self.run(1),
            }
        }
    }

    fn ask(&mut self) -> String {
        self.call();
        self.outcome()
    }
}

#[test]
fn a_far_rival_makes_a_topic_ambiguous_and_a_far_first_member_is_asked() {
    for round_trip_ms in [1, 30, 60, 120, 190] {
        for (names, outcome) in [(["far", "near"], AMBIGUOUS), (["feed/a", "feed/b"], "feed/a")] {
            let mut scene = Scene::new(&[(names[0], round_trip_ms), (names[1], 1)]);
            for idle_ms in [0, 0, 70, 130, 2000] {
                scene.run(idle_ms);
                assert_eq!(scene.ask(), outcome, "{round_trip_ms} ms away, after {idle_ms} ms");
            }
        }
    }
}

#[test]
fn no_cut_lets_one_of_two_rivals_take_a_request() {
    for (is_deaf, is_mute) in [(true, true), (true, false), (false, true)] {
        for cut_ms in (20..1200).step_by(37) {
            let mut scene = Scene::new(&[("one", 1), ("other", 5)]);
            assert_eq!(scene.ask(), AMBIGUOUS);
            (scene.is_deaf, scene.is_mute) = (is_deaf, is_mute);
            scene.run(cut_ms / 3);
            scene.call();
            scene.run(cut_ms - cut_ms / 3);
            (scene.is_deaf, scene.is_mute) = (false, false);
            assert_eq!(scene.outcome(), AMBIGUOUS, "cut for {cut_ms} ms, deaf: {is_deaf}, mute: {is_mute}");
        }
    }
}

#[test]
fn a_stray_does_not_get_the_requests_of_a_feed_that_has_lapsed() {
    let mut scene = Scene::new(&[("feed/a", 1), ("stray", 1)]);
    scene.servers[0].0.as_mut().unwrap().set_alive_until(at(0));
    scene.run(200);
    assert_eq!(scene.ask(), AMBIGUOUS);
}

#[test]
fn a_dead_server_delays_its_successor_only_briefly() {
    for (names, most_ms) in [(["box", "box"], 360), (["feed/a", "feed/b"], 110)] {
        let mut scene = Scene::new(&[(names[0], 1)]);
        assert_eq!(scene.ask(), names[0]);
        scene.servers[0].0 = None;
        scene.start(names[1], 1);
        scene.run(100);
        for most_ms in [most_ms, 65, 65] {
            let called_at = scene.ms;
            assert_eq!(scene.ask(), names[1]);
            assert!(scene.ms - called_at <= most_ms, "it took {} ms", scene.ms - called_at);
            scene.run(1000);
        }
    }
}

#[test]
fn a_caller_that_hears_nothing_between_its_calls_waits_for_a_dead_server_only_once() {
    let mut scene = Scene::new(&[("box", 1)]);
    assert_eq!(scene.ask(), "box");
    scene.servers[0].0 = None;
    scene.start("box", 1);
    scene.run(10);
    for most_ms in [360, 65, 65] {
        scene.is_deaf = true;
        scene.run(500);
        scene.is_deaf = false;
        let called_at = scene.ms;
        assert_eq!(scene.ask(), "box");
        assert!(scene.ms - called_at <= most_ms, "it took {} ms", scene.ms - called_at);
    }
}

#[test]
fn an_answer_that_waited_through_a_pause_does_not_show_that_its_server_lives() {
    let mut scene = Scene::new(&[("feed/a", 3), ("feed/b", 3)]);
    assert_eq!(scene.ask(), "feed/a");
    scene.call();
    scene.run(1);
    scene.is_paused = true;
    scene.run(10);
    scene.servers[0].0 = None;
    scene.run(2000);
    scene.is_paused = false;
    assert_eq!(scene.outcome(), "feed/a");
    assert_eq!(scene.ask(), "feed/b");
}
