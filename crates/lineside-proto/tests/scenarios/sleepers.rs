//! Applications that poll until a batch is empty, and then sleep for longer than their sockets last.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use lineside_seeds::KnownBug;

use crate::harness::{Bus, Fate, Node, Told, ms};

const TOPICS: [&str; 4] = ["a", "b", "c", "d"];
const FEED_BYTES_PER_SECOND: f64 = 12_000.0 * 240.0;

/// A feed of 12,000 messages a second at 1% loss, a desk that always polls, and three that will not.
struct Room {
    bus: Bus,
    feed: Node,
    healthy: Node,
    desks: [Node; 3],
    /// Sent to the first of those alone.
    own_bytes: Rc<Cell<usize>>,
}

impl Room {
    fn new(seed: u64, one_way: Duration) -> Self {
        let mut bus = Bus::seeded(seed);
        let (feed, healthy) = (bus.start_publisher("feed"), bus.start_subscriber(">"));
        let desks = [(); 3].map(|()| bus.start_subscriber(">"));
        let own_bytes = Rc::new(Cell::new(0));
        let count = own_bytes.clone();
        bus.net.filter(move |it, _| {
            count.set(count.get() + if it.to == desks[0] && !it.is_multicast { it.bytes.len() } else { 0 });
            Fate::Arrives
        });
        bus.net.lose_at_random(0.01);
        bus.net.filter(move |_, _| Fate::Late(one_way));
        TOPICS.iter().for_each(|topic| bus.declare(feed, topic, &[topic]));
        bus.run(ms(1000));
        TOPICS.iter().for_each(|topic| bus.keep_publishing(feed, topic, 240, Duration::from_micros(333)));
        bus.run(ms(500));
        Self { bus, feed, healthy, desks, own_bytes }
    }

    fn sleep(&mut self, millis: [u64; 3]) {
        self.desks.into_iter().zip(millis).for_each(|(desk, it)| self.bus.sleep_when_empty(desk, ms(it)));
    }

    /// They run for a millisecond twice a second, whatever their polls would wait for.
    fn run_in_fits(&mut self, seconds: u32) {
        for _ in 0..2 * seconds {
            self.desks.into_iter().for_each(|desk| self.bus.pause(desk));
            self.bus.run(ms(499));
            self.desks.into_iter().for_each(|desk| self.bus.resume(desk));
            self.bus.run(ms(1));
        }
    }

    /// What the first has been sent alone, as a multiple of so much of the feed.
    fn copies(&self, time: Duration) -> f64 {
        self.own_bytes.take() as f64 / FEED_BYTES_PER_SECOND / time.as_secs_f64()
    }

    fn assert_nothing_is_lost(&self) {
        for (desk, topic) in self.desks.into_iter().flat_map(|desk| TOPICS.map(|topic| (desk, topic))) {
            let account = self.bus.account(desk, self.feed, topic);
            assert!(account.len() == 1, "it lost messages: {:?}", &account[..2]);
        }
    }
}

#[test]
fn sleepers_lose_nothing_with_a_stock_socket_buffer_and_fetch_the_feed_only_once() {
    let mut room = Room::new(0, Duration::ZERO);
    room.sleep([1000, 500, 300]);
    let speeds = Vec::from_iter((0..1600).map(|_| (room.bus.run(ms(10)), room.copies(ms(10))).1));
    room.assert_nothing_is_lost();
    for desk in room.desks {
        let (latency, (longest_poll, slept)) = (room.bus.worst_latency(desk), room.bus.polls_and_sleep(desk));
        assert!(latency < ms(2500) && longest_poll < ms(60), "{latency:?} late, and a poll of {longest_poll:?}");
        assert!(slept > ms(12_000), "it had only {slept:?} to itself");
    }
    let (mean, peak) = (speeds.iter().sum::<f64>() / 1600.0, speeds.iter().copied().fold(0.0, f64::max));
    assert!(mean < 1.1 && peak < 25.0, "it drew {mean:.2} times the feed, and {peak:.0} times in a burst");
    assert!(room.bus.worst_latency(room.healthy) < ms(10));
}

#[test]
fn distant_sleepers_lose_nothing_with_a_stock_socket_buffer() {
    let mut room = Room::new(1, ms(50));
    room.sleep([1000, 500, 300]);
    room.bus.run(ms(16_000));
    room.assert_nothing_is_lost();
}

#[test]
fn sleepers_lose_nothing_with_a_round_trip_of_300_ms() {
    let mut room = Room::new(1, ms(150));
    room.sleep([500; 3]);
    room.bus.run(ms(16_000));
    assert!(room.copies(ms(16_000)) < 0.6, "it drew what it had no room for");
    room.assert_nothing_is_lost();
}

#[test]
fn desks_that_cannot_stay_for_an_answer_lose_nothing() {
    let bug = KnownBug::new("A desk that never runs long enough to receive an answer loses messages");
    bug.breaks("it lost messages", 1).in_script(|| {
        let mut room = Room::new(2, Duration::ZERO);
        room.run_in_fits(16);
        room.assert_nothing_is_lost();
    });
}

/// Their debts put the bus on long blocks, and each drew more than the feed into a socket that was full.
#[test]
fn desks_that_cannot_stay_for_an_answer_cost_their_publisher_little_and_neighbours_nothing() {
    let mut room = Room::new(2, Duration::ZERO);
    room.run_in_fits(12);
    let (copies, latency) = (room.copies(ms(12_000)), room.bus.worst_latency(room.healthy));
    assert!(copies < 0.4 && latency < ms(10), "{copies:.2} times the feed, and a neighbour {latency:?} late");
}

/// Each lost packet cost it another sleep, and a lost repair another.
#[test]
fn a_desk_that_sleeps_for_a_second_on_a_lossy_path_stays_within_about_a_second_of_the_feed() {
    for seed in 10..13 {
        let (mut bus, feed, desk) = Bus::seeded(seed).with_pair();
        bus.enlarge_socket(desk);
        bus.keep_publishing(feed, "a", 300, Duration::from_micros(333));
        bus.run(ms(1000));
        bus.net.cut(desk);
        bus.run(ms(4000));
        bus.net.heal();
        bus.net.lose_at_random(0.02);
        bus.sleep_when_empty(desk, ms(1000));
        bus.run(ms(5000));
        for _ in 0..70 {
            bus.run(ms(100));
            let lag = bus.published(feed, "a").end() - bus.settled(desk, feed, "a").end();
            assert!(lag < 3300, "it is {lag} messages behind, with seed {seed}");
        }
        assert_eq!(bus.account(desk, feed, "a").len(), 1);
    }
}

#[test]
fn a_sleepers_poll_returns_by_its_timeout() {
    let mut room = Room::new(3, ms(50));
    room.sleep([500; 3]);
    room.bus.run(ms(3000));
    let longest_poll = room.bus.polls_and_sleep(room.desks[0]).0;
    assert!(longest_poll < ms(10), "it waited {longest_poll:?} beyond its timeout");
}

#[test]
fn what_was_held_during_a_long_catch_up_is_delivered_in_short_turns() {
    let (mut bus, feed, desk) = Bus::pair();
    bus.keep_publishing(feed, "a", 1000, Duration::from_micros(100));
    bus.run(ms(1000));
    bus.net.cut(desk);
    bus.run(ms(5000));
    bus.net.heal();
    bus.run(ms(5000));
    bus.stop_publishing();
    bus.run(ms(1000));
    bus.assert_got_all(desk, feed, "a");
    assert!(bus.largest_turn_bytes(desk) < 2 << 20, "one turn delivered {} bytes", bus.largest_turn_bytes(desk));
}

#[test]
fn no_poll_waits_for_a_publisher_that_has_died() {
    let mut room = Room::new(3, Duration::ZERO);
    room.sleep([1000, 200, 3000]);
    room.bus.run(ms(6500));
    room.bus.crash(room.feed);
    room.bus.run(ms(9000));
    assert!(room.desks.into_iter().all(|desk| room.bus.polls_and_sleep(desk).0 < ms(10)));
}

#[test]
fn an_application_that_is_away_for_five_seconds_costs_its_publisher_not_one_packet() {
    let packets = |is_away| {
        let (mut bus, feed, desk) = Bus::pair();
        bus.keep_publishing(feed, "a", 240, Duration::from_micros(100));
        bus.run(ms(3000));
        let sent = bus.net.record(move |it| it.from == feed);
        bus.set_away(desk, is_away);
        bus.run(ms(5000));
        bus.set_away(desk, false);
        bus.stop_publishing();
        bus.run(ms(1000));
        bus.assert_got_all(desk, feed, "a");
        assert!(bus.screen(desk).oldest_unwarned <= ms(250));
        assert!(bus.subscriber(desk).0.memory_bytes() < 4 << 20, "the backlog's memory was not given back");
        sent.borrow().len()
    };
    assert_eq!(packets(true), packets(false));
}

#[test]
fn an_application_that_stays_away_gets_one_exact_notice_for_each_stream_and_the_last_window() {
    let mut room = Room::new(5, Duration::ZERO);
    let (bus, desk) = (&mut room.bus, room.desks[0]);
    bus.set_away(desk, true);
    let most_bytes = (0..50).map(|_| (bus.run(ms(1000)), bus.subscriber(desk).0.memory_bytes()).1).max().unwrap();
    assert!((most_bytes as f64) < 21.0 * FEED_BYTES_PER_SECOND, "{most_bytes} bytes");
    bus.set_away(desk, false);
    bus.stop_publishing();
    bus.run(ms(1000));
    for topic in TOPICS {
        assert_eq!(bus.settled(desk, room.feed, topic), bus.published(room.feed, topic));
        let [Told::Got(..), Told::Expired(..), Told::Got(_, kept)] = &bus.account(desk, room.feed, topic)[..] else {
            panic!("{:?}", bus.account(desk, room.feed, topic));
        };
        assert!(kept.clone().count() >= 30_000, "a notice named messages that were under a window old");
    }
    assert_eq!(bus.screen(desk).signs.len(), 2 * TOPICS.len(), "each is behind once, and then current");
}

#[test]
fn an_application_that_is_too_slow_for_one_stream_loses_nothing_of_quiet_ones() {
    let (mut bus, feed, desk) = Bus::pair();
    let quiet = Vec::from_iter((0..20).map(|number| format!("signal.{number}")));
    bus.keep_publishing(feed, "a", 100, ms(2));
    for topic in &quiet {
        bus.declare(feed, topic, &[topic]);
        bus.keep_publishing(feed, topic, 100, ms(3000));
    }
    bus.slow_down(desk, ms(10));
    bus.run(ms(60_000));
    bus.slow_down(desk, Duration::ZERO);
    bus.stop_publishing();
    bus.run(ms(1000));
    assert_eq!(bus.settled(desk, feed, "a"), bus.published(feed, "a"));
    assert!(bus.account(desk, feed, "a").iter().any(|told| matches!(told, Told::Expired(..))));
    quiet.iter().for_each(|topic| bus.assert_got_all(desk, feed, topic));
    assert!(bus.screen(desk).oldest_unwarned <= ms(250));
}

#[test]
fn a_desk_whose_queue_fills_its_hold_fetches_the_rest_from_the_window() {
    let mut bus = Bus::new();
    bus.settings.held_bytes = 1 << 20;
    let (mut bus, feed, desk) = bus.with_pair();
    bus.sleep_when_empty(desk, ms(1));
    bus.keep_publishing(feed, "a", 240, Duration::from_micros(200));
    bus.set_away(desk, true);
    bus.run(ms(4000));
    assert!(bus.subscriber(desk).0.memory_bytes() < 4 << 20);
    bus.set_away(desk, false);
    bus.run(ms(4000));
    bus.stop_publishing();
    bus.run(ms(1000));
    bus.assert_got_all(desk, feed, "a");
}

#[test]
fn a_topic_that_falls_behind_and_recovers_while_the_application_is_away_leaves_no_notice() {
    let (mut bus, feed, desk) = Bus::pair();
    bus.set_away(desk, true);
    for _ in 0..10 {
        bus.pause(feed);
        bus.run(ms(300));
        bus.resume(feed);
        bus.run(ms(300));
    }
    bus.set_away(desk, false);
    bus.run(ms(100));
    assert_eq!(bus.screen(desk).signs, []);
}
