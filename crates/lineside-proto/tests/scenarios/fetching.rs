//! The path that has to work must also be prompt when it is hard pressed: by a small hold, reordering, or a slow start.

use std::time::Duration;

use lineside_proto::wire::Body;
use lineside_proto::{MAX_MESSAGE_BYTES, Purpose};
use lineside_seeds::KnownBug;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::harness::{Bus, Fate, Node, ms};

/// What `outside/` allows a desk that has no trouble of its own.
const CURRENT: Duration = ms(250);

fn with_least_hold(topics: &[&str]) -> (Bus, Node, Node) {
    let mut bus = Bus::new();
    bus.settings.held_bytes = 1 << 16;
    let (feed, desk) = (bus.start_publisher("feed"), bus.start_subscriber(">"));
    topics.iter().for_each(|topic| bus.declare(feed, topic, &[topic]));
    bus.run(ms(250));
    (bus, feed, desk)
}

/// As when the kernel or a switch is slow to act on a join. Heartbeats still come.
fn silence_lanes(bus: &mut Bus) {
    bus.net.lose(|datagram| datagram.is_multicast && datagram.purpose != Purpose::Control);
}

#[track_caller]
fn assert_prompt(bus: &mut Bus, (feed, desk): (Node, Node), stream: &str, limit: Duration) {
    bus.stop_publishing();
    bus.run(ms(3000));
    bus.assert_got_all(desk, feed, stream);
    assert!(bus.worst_latency(desk) < limit, "{:?}", bus.worst_latency(desk));
}

/// The path passes 4 MB a second of catch-up, so the rewind takes seconds.
#[test]
fn a_short_gap_in_other_streams_does_not_wait_for_a_long_rewind() {
    let mut bus = Bus::new();
    let (feed, desk) = (bus.start_publisher("feed"), bus.start_subscriber("thin.*"));
    let thin = ["thin.a", "thin.b", "thin.c", "thin.d"];
    for (topic, bytes, every) in thin.map(|topic| (topic, 200, 5)).into_iter().chain([("busy", 1000, 1)]) {
        bus.declare(feed, topic, &[topic]);
        bus.keep_publishing(feed, topic, bytes, ms(every));
    }
    bus.run(ms(8000));
    let mut free_at = Duration::ZERO;
    bus.net.filter(move |datagram, _| match datagram.body() {
        Body::Replay(replay) => {
            free_at = free_at.max(replay.sent_at) + Duration::from_nanos(250) * datagram.bytes.len() as u32;
            Fate::Late(free_at - replay.sent_at)
        }
        _ => Fate::Arrives,
    });
    bus.subscribe(desk, "busy", ms(7000));
    bus.run(ms(500));
    bus.net.lose_next(400, Purpose::Data);
    bus.net.lose(|datagram| matches!(datagram.purpose, Purpose::Repair | Purpose::Parity));
    bus.run(ms(5000));
    for topic in thin {
        assert!(bus.screen(desk).oldest[topic] < ms(600), "{topic} waited {:?}", bus.screen(desk).oldest[topic]);
    }
}

#[test]
fn a_full_hold_makes_room_for_nearer_records() {
    let (mut bus, feed, desk) = with_least_hold(&["a"]);
    let mut packets = 0..;
    bus.net.lose(move |datagram| datagram.purpose == Purpose::Data && packets.next() < Some(300));
    bus.net.lose(|datagram| matches!(datagram.purpose, Purpose::Repair | Purpose::Parity));
    bus.net.lose_at_random(0.1);
    let answers = bus.net.record(|datagram| datagram.purpose == Purpose::CatchUp);
    (0..400).for_each(|_| _ = bus.try_publish(feed, "a", 1400).unwrap());
    assert_prompt(&mut bus, (feed, desk), "a", ms(500));
    assert!(answers.borrow().len() < 500, "{} packets were fetched", answers.borrow().len());
}

#[test]
fn what_did_not_fit_is_fetched_before_the_next_burst() {
    let (mut bus, feed, desk) = with_least_hold(&["a"]);
    bus.net.lose_next(1, Purpose::Data);
    (0..60).for_each(|_| _ = bus.try_publish(feed, "a", 1400).unwrap());
    assert_prompt(&mut bus, (feed, desk), "a", ms(8));
}

#[test]
fn a_path_that_reorders_is_not_taken_for_a_full_queue() {
    let (mut bus, feed, desk) = Bus::pair();
    silence_lanes(&mut bus);
    bus.net
        .filter(|_, rng| if rng.random_bool(0.8) { Fate::Late(ms(rng.random_range(0..200))) } else { Fate::Arrives });
    bus.keep_publishing(feed, "a", 400, Duration::from_micros(500));
    bus.run(ms(3000));
    assert_prompt(&mut bus, (feed, desk), "a", ms(2500));
}

#[test]
fn a_large_message_is_fetched_promptly_though_another_feed_has_a_backlog() {
    let (mut bus, feed, desk) = Bus::pair();
    let unreachable = bus.start_publisher("other");
    bus.keep_publishing(unreachable, "b", 200, ms(1));
    bus.keep_publishing(feed, "a", 200, ms(1));
    bus.run(ms(2000));
    silence_lanes(&mut bus);
    bus.net.lose(move |datagram| datagram.to == unreachable);
    bus.run(ms(100));
    bus.try_publish(feed, "a", MAX_MESSAGE_BYTES).unwrap();
    bus.run(ms(1000));
    assert_prompt(&mut bus, (feed, desk), "a", ms(150));
}

#[test]
fn a_slow_first_round_trip_does_not_put_off_fetches() {
    let mut bus = Bus::new();
    let feed = bus.start_publisher("feed");
    bus.declare(feed, "a", &["a"]);
    bus.run(ms(500));
    let desk = bus.start_subscriber(">");
    bus.net.filter(move |datagram, _| if datagram.from == desk { Fate::Late(ms(40)) } else { Fate::Arrives });
    bus.run(ms(250));
    bus.net.heal();
    silence_lanes(&mut bus);
    bus.keep_publishing(feed, "a", 200, ms(1));
    bus.run(ms(1000));
    assert_prompt(&mut bus, (feed, desk), "a", CURRENT);
}

#[test]
fn messages_that_wait_behind_a_large_one_are_not_taken_for_missing_and_dropped() {
    let (mut bus, feed, desk) = Bus::pair();
    bus.keep_publishing(feed, "a", 200, Duration::from_micros(300));
    bus.run(ms(1000));
    let mut packets = 0..;
    bus.net.lose(move |datagram| datagram.purpose == Purpose::Data && packets.next() == Some(10));
    bus.net.lose(|datagram| matches!(datagram.purpose, Purpose::Repair | Purpose::Parity | Purpose::CatchUp));
    bus.try_publish(feed, "a", MAX_MESSAGE_BYTES).unwrap();
    bus.run(ms(340));
    bus.net.heal();
    assert_prompt(&mut bus, (feed, desk), "a", ms(450));
    assert_eq!(bus.subscriber(desk).0.counters().records_unheld, 0);
}

#[test]
fn a_backlog_that_cannot_be_fetched_takes_none_of_the_pace() {
    let (mut bus, feed, desk) = Bus::pair();
    let deaf = bus.start_publisher("other");
    bus.keep_publishing(deaf, "b", 1400, Duration::from_micros(200));
    bus.run(ms(500));
    silence_lanes(&mut bus);
    bus.net.lose(move |datagram| datagram.to == deaf);
    bus.run(ms(3000));
    (0..200).for_each(|_| _ = bus.try_publish(feed, "a", 1400).unwrap());
    assert_prompt(&mut bus, (feed, desk), "a", CURRENT);
}

/// A desk has been cut off from a feed of 3,000 messages a second for 4 s. From then on, the publisher and the desk
/// each run for a millisecond in so many, on average. It has a window's time to get everything. Returns how many messages it lags.
fn loses_nothing_in_fits(seed: u64, every: [u64; 2], loss: f64) -> u64 {
    lag_after_a_cut(seed, every, loss, false)
}

/// If the desk `runs_on`, it is only its application that works in fits.
fn lag_after_a_cut(seed: u64, every: [u64; 2], loss: f64, runs_on: bool) -> u64 {
    lag_of_pair(Bus::seeded(seed).with_pair(), seed, every, loss, runs_on)
}

fn lag_of_pair(
    (mut bus, feed, desk): (Bus, Node, Node),
    seed: u64,
    [feed_every, desk_every]: [u64; 2],
    loss: f64,
    runs_on: bool,
) -> u64 {
    if desk_every > 200 {
        bus.enlarge_socket(desk);
    }
    bus.declare(feed, "b", &["b"]);
    bus.keep_publishing(feed, "b", 300, Duration::from_micros(333));
    bus.run(ms(1000));
    bus.net.cut(desk);
    bus.run(ms(4000));
    bus.stop_publishing();
    bus.net.heal();
    bus.net.lose_at_random(loss);
    let (mut rng, mut turns, mut unpublished) = (ChaCha8Rng::seed_from_u64(seed), [0, 0], 0);
    for tick in 0..12_000 {
        unpublished += 3;
        for ((node, every), turn) in [(feed, feed_every), (desk, desk_every)].into_iter().zip(&mut turns) {
            match (runs_on && node == desk, tick < *turn) {
                (true, is_away) => bus.set_away(node, is_away),
                (false, true) => bus.pause(node),
                (false, false) => bus.resume(node),
            }
            if tick < *turn {
                continue;
            }
            *turn = tick + rng.random_range(every * 3 / 4..=every * 5 / 4);
            if node == feed {
                (0..std::mem::take(&mut unpublished)).for_each(|_| _ = bus.try_publish(feed, "b", 300).unwrap());
            }
        }
        bus.run(ms(1));
    }
    let account = bus.account(desk, feed, "b");
    assert!(account.len() == 1, "it lost messages, with seed {seed}: {:?}", &account[..2]);
    bus.published(feed, "b").end() - bus.settled(desk, feed, "b").end()
}

fn catches_up_in_fits(seed: u64, every: [u64; 2], loss: f64) {
    let lag = loses_nothing_in_fits(seed, every, loss);
    assert!(lag < 3000, "it is still behind: {lag} messages, with seed {seed}");
}

/// Answers wait in its socket for its next turn, which is no sign of a queue.
#[test]
fn a_desk_that_polls_once_for_each_frame_catches_up() {
    for seed in 0..2 {
        catches_up_in_fits(seed, [1, 16], 0.1);
        catches_up_in_fits(seed, [1, 80], 0.02);
    }
}

/// Each of its steps looks like a pause. A datagram takes three of these messages, so its socket holds 1,026.
#[test]
fn a_desk_that_runs_five_times_a_second_catches_up_if_its_socket_holds_a_third_of_a_second() {
    let (mut bus, feed, desk) = Bus::seeded(0).with_pair();
    bus.size_socket(desk, 342);
    let lag = lag_of_pair((bus, feed, desk), 0, [1, 200], 0.02, false);
    assert!(lag < 3000, "it is still {lag} messages behind");
    loses_nothing_in_fits(0, [1, 200], 0.02);
    (10..14).for_each(|seed| catches_up_in_fits(seed, [80, 160], 0.1));
}

/// Its socket holds 768 messages, and 600 more are published between its runs.
#[test]
fn a_desk_that_polls_five_times_a_second_catches_up() {
    let cases = [(0, [1, 200], 0.02)].into_iter().chain((10..14).map(|seed| (seed, [80, 160], 0.1)));
    let bug = KnownBug::new("A desk that polls five times a second never catches up after a cut");
    bug.breaks("it is still behind", 2).in_seeds(cases, |(seed, every, loss)| catches_up_in_fits(seed, every, loss));
}

/// Each fetch had credit for 75 ms, and the window's edge reached its debt first.
#[test]
fn a_desk_that_polls_once_or_twice_a_second_loses_nothing() {
    (10..14)
        .for_each(|seed| [500, 1000].into_iter().for_each(|every| _ = loses_nothing_in_fits(seed, [1, every], 0.02)));
}

/// It cannot stay for an answer, as the `sleepers` do. So a lost packet costs it one more poll, and a lost repair another.
#[test]
fn a_desk_that_polls_once_a_second_catches_up() {
    let bug = KnownBug::new("A desk that polls once a second stays behind after a cut");
    bug.breaks("it is still behind", 7).in_seeds(10..40, |seed| catches_up_in_fits(seed, [1, 1000], 0.02));
}

#[test]
fn an_application_that_polls_seldom_is_one_poll_behind_after_a_cut() {
    for (seed, every, loss) in
        (10..40).map(|seed| (seed, 1000, 0.02)).chain([(10, 500, 0.02), (0, 200, 0.02), (11, 160, 0.1)])
    {
        let lag = lag_after_a_cut(seed, [1, every], loss, true);
        assert!(lag <= 3 * (every * 5 / 4 + 50), "it is still {lag} messages behind, with seed {seed}");
    }
}

/// Each of its stops is long enough to throttle its lanes.
#[test]
fn a_publisher_that_runs_five_times_a_second_gets_through_its_backlog() {
    catches_up_in_fits(0, [200, 1], 0.02);
}

#[test]
fn a_publisher_that_runs_in_fits_serves_its_desks_at_their_leases() {
    for seed in 0..2 {
        catches_up_in_fits(seed, [60, 1], 0.02);
        catches_up_in_fits(seed, [40, 40], 0.1);
    }
}

#[test]
fn what_clocks_drift_apart_in_a_long_pause_is_not_taken_for_a_queue() {
    let (mut bus, feed, desk) = Bus::pair();
    bus.set_drift(desk, 400);
    bus.pause(desk);
    bus.run(ms(120_000));
    (0..300).for_each(|_| _ = bus.try_publish(feed, "a", 1400).unwrap());
    bus.run(ms(100));
    bus.resume(desk);
    assert_prompt(&mut bus, (feed, desk), "a", ms(1000));
}

/// At any moment three publishers of the twenty are late, which says nothing of the desk's own path.
#[test]
fn publishers_that_are_late_in_turn_do_not_slow_a_desk_that_fetches_from_all() {
    let mut bus = Bus::new();
    let feeds = Vec::from_iter((0..20).map(|number| bus.start_publisher(&format!("feed{number}"))));
    let desk = bus.start_subscriber(">");
    feeds.iter().for_each(|&feed| bus.keep_publishing(feed, "a", 400, ms(4)));
    bus.run(ms(1000));
    bus.net.cut(desk);
    bus.run(ms(3000));
    bus.net.heal();
    let tick = std::rc::Rc::new(std::cell::Cell::new(0));
    for (phase, &feed) in (0..).step_by(2).zip(&feeds) {
        // Its delay climbs from 10 ms to 15, for 60 ms of each 400.
        let tick = tick.clone();
        bus.net.filter(move |it, _| match (tick.get() + phase) % 40 {
            step @ ..6 if it.from == feed => Fate::Late(ms(10 + step)),
            _ => Fate::Arrives,
        });
    }
    for number in 0..600 {
        tick.set(number);
        bus.run(ms(10));
    }
    bus.stop_publishing();
    bus.run(ms(100));
    feeds.iter().for_each(|&feed| bus.assert_got_all(desk, feed, "a"));
}

#[test]
fn large_messages_that_follow_many_small_ones_are_fetched_in_time_after_a_cut() {
    let mut bus = Bus::new();
    let (feed, desk) = (bus.start_publisher("feed"), bus.start_subscriber(">"));
    bus.keep_publishing(feed, "a", 40, ms(1) / 10);
    bus.run(ms(3000));
    bus.stop_publishing();
    bus.run(ms(12_000));
    bus.net.cut(desk);
    bus.keep_publishing(feed, "a", 75_000, ms(12));
    bus.run(ms(5000));
    bus.net.heal();
    assert_prompt(&mut bus, (feed, desk), "a", ms(7000));
}
