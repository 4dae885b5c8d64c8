//! Random mixtures of every fault with every feature, each followed by calm in which the story must come out whole.

use std::collections::BTreeMap;
use std::time::Duration;

use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::harness::Told::*;
use crate::harness::{Bus, Fate, Node, model, ms};

const STREAMS: [(&str, &[&str]); 3] = [("a", &["a"]), ("b", &["b"]), ("route", &["route.set", "route.clear"])];
const TOPICS: [&str; 4] = ["a", "b", "route.set", "route.clear"];
const WINDOW: Duration = ms(2000);

fn start_publisher(bus: &mut Bus, name: &str) -> Node {
    let feed = bus.start_publisher(name);
    STREAMS.iter().for_each(|(stream, topics)| bus.declare(feed, stream, topics));
    feed
}

fn trial(seed: u64, ttl: u8) {
    let (mut bus, mut rng) = (Bus::seeded(seed), ChaCha8Rng::seed_from_u64(seed));
    bus.settings.window = WINDOW;
    bus.settings.ttl = ttl;
    bus.settings.held_bytes = *[1 << 16, 32 << 20].choose(&mut rng).unwrap();
    bus.settings.groups = *[2, 8, 1024].choose(&mut rng).unwrap();
    let desks = [">", ">", "b"].map(|pattern| bus.start_subscriber(pattern));
    let [steady @ .., restless] = desks;
    let mut living = vec![start_publisher(&mut bus, "x"), start_publisher(&mut bus, "y")];
    let (mut dead, mut subscription) = (Vec::new(), None);

    for _ in 0..150 {
        let index = rng.random_range(0..living.len());
        let (feed, desk) = (living[index], *desks.choose(&mut rng).unwrap());
        let anyone = if rng.random() { feed } else { desk };
        let name = if rng.random() { "x" } else { "y" };
        match rng.random_range(0..40) {
            0 => bus.net.cut(anyone),
            1 => bus.net.lose(move |datagram| datagram.from == anyone),
            2 => bus.net.lose(move |datagram| datagram.to == anyone),
            3 => bus.net.lose_at_random(0.1),
            4 => bus.net.filter(|_, rng| Fate::Late(ms(rng.random_range(0..40)))),
            5 => bus.net.filter(|_, rng| Fate::Repeated(ms(rng.random_range(0..3000)))),
            6..12 => bus.net.heal(),
            12 => bus.pause(anyone),
            13..17 => bus.resume(anyone),
            // The name is drawn anew, so this makes twins as well as restarts.
            17 | 18 => {
                if rng.random() {
                    bus.crash(feed)
                } else {
                    bus.close(feed)
                }
                dead.push(feed);
                living[index] = start_publisher(&mut bus, name);
            }
            19 | 20 => match subscription.take() {
                Some(id) => bus.unsubscribe(restless, id),
                None => subscription = Some(bus.subscribe(restless, "route.set", ms(rng.random_range(0..3000)))),
            },
            21 => _ = bus.try_publish(feed, TOPICS.choose(&mut rng).unwrap(), rng.random_range(0..100_000)).unwrap(),
            _ => bus.publish(feed, TOPICS.choose(&mut rng).unwrap(), rng.random_range(1..30)),
        }
        bus.run(ms(*[0, 1, 5, 20, 60, 300].choose(&mut rng).unwrap()));
    }

    bus.net.heal();
    living.iter().chain(&desks).for_each(|&node| bus.resume(node));
    bus.run(WINDOW + ms(3000));
    for &feed in &living {
        TOPICS.iter().for_each(|topic| bus.publish(feed, topic, 1));
    }
    bus.run(ms(250));
    assert!(desks.iter().all(|&desk| !bus.screen(desk).is_behind(">")));
    for (desk, (stream, _)) in steady.into_iter().flat_map(|desk| STREAMS.map(|stream| (desk, stream))) {
        for &feed in &living {
            assert_eq!(bus.settled(desk, feed, stream), bus.published(feed, stream), "{feed:?} at {desk:?}");
            assert!(matches!(bus.account(desk, feed, stream).last(), Some(Got(..))));
        }
        for &feed in dead.iter().filter(|&&feed| !bus.story_of(desk, feed).is_empty()) {
            let (story, account) = (bus.story_of(desk, feed), bus.account(desk, feed, stream));
            let is_whole = bus.settled(desk, feed, stream) == bus.published(feed, stream);
            let is_left_open = matches!(account.last(), Some(GoneFrom(..)));
            let is_announced = story.contains(&NewEpoch(feed));
            let is_unnamed = !is_announced && account.is_empty() && !bus.account(desk, feed, ">").is_empty();
            let is_told = is_left_open || is_unnamed || (is_whole && (story.contains(&Closed(feed)) || !is_announced));
            assert!(is_told, "the end of {stream} of {feed:?} at {desk:?}: {story:?}");
        }
    }
}

#[test]
fn whatever_happens_no_gap_is_silent_and_calm_brings_every_living_publisher_back() {
    for seed in 0..300 {
        println!("seed {seed}");
        trial(seed, 1);
    }
}

/// Many of these lives end within their quiet start.
#[test]
fn with_routed_publishers_no_gap_is_silent_and_calm_brings_every_living_one_back() {
    for seed in 0..100 {
        println!("seed {seed}");
        trial(seed, 3);
    }
}

/// `MODEL_SEEDS=0..5000 cargo test -p lineside-proto --test scenarios whatever_is_owed -- --nocapture` runs other
/// worlds. With one seed, `MODEL_TRACE=1` prints all that happens in it. A rule that begins with `note` is only counted.
#[test]
fn whatever_is_owed_is_delivered_or_named_in_good_time() {
    let seeds = std::env::var("MODEL_SEEDS").unwrap_or("0..200".to_owned());
    let (from, until) = seeds.split_once("..").expect("a range of seeds");
    let mut tally: BTreeMap<&str, Vec<(u64, String)>> = BTreeMap::new();
    for seed in from.parse().unwrap()..until.parse().unwrap() {
        let breaches = std::panic::catch_unwind(|| model::trial(seed)).unwrap_or([("panic", String::new())].into());
        breaches.into_iter().for_each(|(rule, case)| tally.entry(rule).or_default().push((seed, case)));
    }
    for (rule, cases) in &tally {
        println!("{rule}: {} worlds", cases.len());
        cases.iter().take(4).for_each(|(seed, case)| println!("    seed {seed} {case}"));
    }
    assert!(tally.keys().all(|rule| rule.starts_with("note: ")));
}

#[test]
fn a_lone_desk_behind_a_tunnel_finds_its_mtu_before_a_short_window_has_passed() {
    assert_eq!(model::trial(1837), BTreeMap::new());
}

#[test]
fn a_desk_behind_a_tunnel_that_meets_a_busy_publisher_late_soon_stops_losing() {
    assert_eq!(model::trial(101_937), BTreeMap::new());
}

#[test]
fn a_desk_that_rewinds_through_a_tunnel_does_not_call_its_publisher_silent() {
    assert_eq!(model::trial(732_212), BTreeMap::new());
}

/// As on a machine that has far too few cores: anyone may stand still for over a window, and datagrams are lost, or
/// come late or twice. The harness checks the order of every message and exact notice.
#[test]
fn streams_that_go_on_from_an_open_notice_stay_in_order_and_whole() {
    let mut resumed = 0;
    for seed in 0..30 {
        let (mut bus, mut rng) = (Bus::seeded(seed), ChaCha8Rng::seed_from_u64(seed));
        bus.settings.window = WINDOW;
        let (feed, desks) = (bus.start_publisher("feed"), [(); 3].map(|()| bus.start_subscriber(">")));
        bus.keep_publishing(feed, "a", 100, ms(20));
        bus.run(ms(500));
        for _ in 0..8 {
            let (loss, longest) = (*[0.0, 0.5, 0.98, 1.0].choose(&mut rng).unwrap(), rng.random_range(1..5000));
            bus.net.filter(move |_, rng| match (rng.random_bool(loss), rng.random(), rng.random_range(0..longest)) {
                (true, ..) => Fate::Lost,
                (false, true, delay) => Fate::Late(ms(delay)),
                (false, false, delay) => Fate::Repeated(ms(delay)),
            });
            let starved = *[feed, desks[0], desks[1]].choose(&mut rng).unwrap();
            bus.pause(starved);
            bus.run(ms(rng.random_range(0..3500)));
            bus.resume(starved);
            bus.net.heal();
            bus.run(ms(rng.random_range(0..500)));
        }
        bus.run(ms(6000));
        bus.stop_publishing();
        bus.run(ms(500));
        for desk in desks {
            assert_eq!(bus.settled(desk, feed, "a"), bus.published(feed, "a"), "seed {seed}");
            let account = bus.account(desk, feed, "a");
            resumed += account.windows(2).filter(|it| matches!(it, [GoneFrom(..), Got(..) | Expired(..)])).count();
        }
    }
    assert!(resumed >= 30, "only {resumed} streams went on");
}

#[test]
fn a_publisher_that_answers_though_it_has_long_been_silent_is_no_sign_of_a_frozen_desk() {
    assert_eq!(model::trial(12_001_126), BTreeMap::new());
}

#[test]
fn a_slow_desks_rewind_reaches_no_further_than_it_asked() {
    assert_eq!(model::trial(73_005_422), BTreeMap::new());
}

#[test]
fn a_stream_that_starts_without_its_publishers_word_passes_over_no_topic_whose_name_is_late() {
    for seed in [81_001_625, 81_002_527] {
        assert_eq!(model::trial(seed), BTreeMap::new(), "seed {seed}");
    }
}

#[test]
fn behind_comes_before_the_notice_for_a_missed_life() {
    assert_eq!(model::trial(15_000_214), BTreeMap::new());
}

#[test]
fn a_streams_open_notice_stands_while_messages_come_on_another_with_no_heartbeat() {
    assert_eq!(model::trial(16_003_610), BTreeMap::new());
}

#[test]
fn a_topic_that_was_never_named_is_covered_though_a_notice_for_its_stream_spanned_it() {
    assert_eq!(model::trial(9_401_762), BTreeMap::new());
}

#[test]
fn a_life_that_is_mute_until_its_successor_has_begun_is_named() {
    for seed in [9_421_197, 9_432_448, 14_004_329, 16_003_806] {
        assert!(model::trial(seed).keys().all(|rule| rule.starts_with("note: ")), "seed {seed}");
    }
}
