//! `dealt-narrow-tight` of `outside/` on the fake clock, where no busy machine can be to blame: 48 desks want all of a feed
//! whose own link has room for it one and a half times, with a queue of 20 ms.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use lineside_proto::Purpose;

use crate::harness::{Bus, Fate, Node, ms};

const BITS_PER_S: u64 = 31_800_000;
const QUEUE: Duration = ms(20);
const FRAMING_BYTES: u64 = 42;
const TICK: Duration = Duration::from_micros(100);

struct Scene {
    bus: Bus,
    desks: Vec<Node>,
    clock: Rc<Cell<Duration>>,
    /// Added to the next heartbeat or other control packet, which is thus overtaken.
    detour: Rc<Cell<Duration>>,
    /// The desks that hear nothing are those before this one.
    cut_off: Rc<Cell<usize>>,
}

impl Scene {
    fn new() -> Self {
        let mut bus = Bus::new();
        let desks: Vec<_> = (0..48).map(|_| bus.start_subscriber(">")).collect();
        let feed = bus.start_publisher("feed");
        (0..50).for_each(|topic| bus.keep_publishing(feed, &format!("t{topic}"), 240, ms(5)));
        let scene = Self { bus, desks, clock: Rc::default(), detour: Rc::default(), cut_off: Rc::default() };
        scene.behind_the_link(feed)
    }

    fn behind_the_link(mut self, feed: Node) -> Self {
        let (clock, detour, cut_off) = (self.clock.clone(), self.detour.clone(), self.cut_off.clone());
        let (desks, mut busy_until, mut last) = (self.desks.clone(), Duration::ZERO, (Rc::from([]), Fate::Lost));
        self.bus.net.filter(move |it, _| {
            // The copies of a datagram cross the link as one.
            if it.from == feed && !Rc::ptr_eq(&last.0, &it.bytes) {
                let (now, bits) = (clock.get(), 8 * (it.bytes.len() as u64 + FRAMING_BYTES));
                last = (it.bytes.clone(), Fate::Lost);
                if busy_until <= now + QUEUE {
                    busy_until = busy_until.max(now) + Duration::from_nanos(bits * 1_000_000_000 / BITS_PER_S);
                    let is_overtaken = it.is_multicast && it.purpose == Purpose::Control;
                    last.1 = Fate::Late(busy_until - now + if is_overtaken { detour.take() } else { Duration::ZERO });
                }
            }
            match desks[..cut_off.get()].iter().any(|desk| [it.from, it.to].contains(desk)) {
                true => Fate::Lost,
                false if it.from == feed => last.1,
                false => Fate::Arrives,
            }
        });
        self
    }

    fn run(&mut self, time: Duration) {
        for _ in 0..time.as_nanos() / TICK.as_nanos() {
            self.clock.set(self.bus.now());
            self.bus.run(TICK);
        }
    }
}

/// Four desks are cut off for a second. Twice their backlog over the spare capacity, and a second, is 5 s.
fn assert_recovers(detour: Duration) {
    let mut scene = Scene::new();
    scene.run(ms(2000));
    scene.detour.set(detour);
    scene.cut_off.set(4);
    scene.run(ms(1000));
    scene.cut_off.set(0);
    scene.run(ms(5000));
    let Scene { mut bus, desks, .. } = scene;
    let worst = desks[4..].iter().map(|&desk| bus.worst_latency(desk)).max();
    let behind = desks.iter().filter(|&&desk| bus.subscriber(desk).0.counters().topics_behind > 0).count();
    assert!(behind == 0 && worst < Some(ms(250)), "{behind} desks are behind, and one with no fault waited {worst:?}");
}

#[test]
fn a_narrow_link_gets_over_a_cut() {
    assert_recovers(Duration::ZERO);
}

#[test]
fn one_overtaken_packet_does_not_hide_a_full_queue() {
    assert_recovers(ms(40));
}
