//! Everything at once, at random. `STATE_SEEDS=0..5000` in the environment tries more.

use std::collections::BTreeMap;
use std::time::Duration;

use lineside_state::{Pace, WatchId};

use crate::bus::{Bus, Feed};
use crate::endings::close_every_life;

const NAMES: [&str; 2] = ["east", "west"];
const TOPICS: [&str; 4] = ["a.x", "a.y", "b.x", "b.y"];
const PATTERNS: [&str; 5] = [">", "a.*", "*.x", "a.x", "b.y"];

/// In the first three, a stream of which a slow screen had been told only `Stale` was removed without a word. In the last,
/// it was told `Synced` without a publisher whose first topic had only just come.
const FOUND: [u64; 4] = [79, 930, 1479, 10108];

#[test]
fn whatever_happens_no_map_is_wrong_and_calm_brings_every_desk_into_step() {
    let seeds = std::env::var("STATE_SEEDS").unwrap_or("0..40".to_owned());
    let (from, until) = seeds.split_once("..").expect("a range");
    for seed in FOUND.into_iter().chain(from.parse().unwrap()..until.parse().unwrap()) {
        assert!(std::panic::catch_unwind(|| World::new(seed).live()).is_ok(), "seed {seed} fails");
    }
}

#[test]
fn no_datagram_makes_either_side_panic() {
    for seed in 0..20 {
        let mut world = World::new(seed);
        world.bus.forgery = 0.05;
        world.rage();
    }
}

struct World {
    bus: Bus,
    /// The latest life of each name, and earlier ones that were left running.
    feeds: [usize; 2],
    twins: Vec<usize>,
    desks: Vec<(usize, BTreeMap<WatchId, &'static str>)>,
    keys: u32,
}

impl World {
    fn new(seed: u64) -> Self {
        let mut bus = Bus::new(seed);
        bus.settings.window = Duration::from_millis(bus.dice.u64(500..2000));
        bus.socket_datagrams = 200;
        bus.settings.held_bytes = 1 << bus.dice.u32(16..24);
        (bus.loss, bus.jitter_ms) = (bus.dice.f64().powi(2) * 0.3, bus.dice.u64(..8));
        let (feeds, keys) = (NAMES.map(|name| bus.start_feed(name)), 1 << bus.dice.u32(1..10));
        Self { bus, feeds, twins: Vec::new(), desks: Vec::new(), keys }
    }

    fn rage(&mut self) {
        for _ in 0..600 {
            (0..self.bus.dice.u32(..30)).for_each(|_| self.change());
            self.befall();
            let millis = self.bus.dice.u64(..25);
            self.bus.run(millis);
        }
    }

    fn live(mut self) {
        self.rage();
        let bus = &mut self.bus;
        self.twins.iter().for_each(|&twin| bus.kill(twin));
        bus.nodes.iter_mut().for_each(|node| (node.is_cut, node.is_paused) = (false, false));
        bus.loss = 0.0;
        self.feeds.iter().for_each(|&feed| bus.complete(feed));
        bus.run(4000);
        let desks = Vec::from_iter(self.desks.iter().map(|it| it.0));
        for (desk, watches) in self.desks {
            for watch in watches.into_keys() {
                let mut streams = 0;
                for feed in self.feeds {
                    let Feed { name: publisher, topics, .. } = bus.feed(feed);
                    let (publisher, mut topics) = (publisher.clone(), topics.clone());
                    topics.retain(|name, _| bus.desk(desk).takes(watch, &publisher, name));
                    for name in topics.keys() {
                        bus.assert_shows(desk, watch, feed, name);
                        streams += 1;
                    }
                }
                assert_eq!(bus.desk(desk).screen.panes.keys().filter(|it| it.0 == watch).count(), streams);
                assert!(bus.synced(desk, watch).is_some() && bus.status(desk, watch).is_fresh);
            }
        }
        close_every_life(bus, &self.feeds, &desks, &TOPICS);
    }

    fn change(&mut self) {
        let dice = &mut self.bus.dice;
        let feed = dice.choice(Vec::from_iter(self.feeds.iter().chain(&self.twins).copied())).unwrap();
        // Later topics are rare, so that some lives never have them.
        let topic = TOPICS[(dice.f64().powi(12) * 4.0) as usize];
        let most_bytes = if dice.u8(..100) == 0 { 5000 } else { 200 };
        let (key, value) = (dice.u32(..self.keys).to_string(), vec![dice.u8(..); dice.usize(..most_bytes)]);
        let value = (dice.u8(..4) > 0).then_some(&value[..]);
        if !self.bus.nodes[feed].is_paused {
            self.bus.try_change(feed, topic, &key, value).unwrap();
        }
    }

    fn befall(&mut self) {
        let bus = &mut self.bus;
        let (name, node, desk) = (bus.dice.usize(..2), bus.dice.usize(..bus.nodes.len()), bus.dice.usize(..4));
        match bus.dice.u32(..200) {
            0..12 if !bus.nodes[self.feeds[name]].is_paused => bus.complete(self.feeds[name]),
            12..15 => {
                match bus.dice.u8(..4) {
                    0 => self.twins.push(self.feeds[name]),
                    1 => bus.close(self.feeds[name]),
                    _ => bus.kill(self.feeds[name]),
                }
                self.feeds[name] = bus.start_feed(NAMES[name]);
            }
            15..19 => bus.nodes[node].is_cut = true,
            19..23 => bus.nodes[node].is_paused = true,
            23..40 => (bus.nodes[node].is_cut, bus.nodes[node].is_paused) = (false, false),
            40..46 => {
                if desk < self.desks.len() {
                    bus.kill(self.desks.swap_remove(desk).0);
                }
                let pace = if bus.dice.bool() { Pace::Every } else { Pace::Latest };
                let desk = bus.start_desk(pace);
                bus.desk(desk).copy = (bus.forgery == 0.0).then(Default::default);
                bus.desk(desk).looks_every_ms = bus.dice.u64(1..300);
                self.desks.push((desk, BTreeMap::new()));
            }
            46..70 if desk < self.desks.len() => {
                let (desk, watches) = &mut self.desks[desk];
                if let Some(watch) = bus.dice.choice(watches.keys().copied()).filter(|_| bus.dice.bool()) {
                    watches.remove(&watch);
                    bus.unwatch(*desk, watch);
                }
                let pattern = bus.dice.choice(PATTERNS).unwrap();
                watches.insert(bus.watch(*desk, pattern, &NAMES[..name]), pattern);
            }
            70..72 if desk < self.desks.len() => bus.desk(self.desks[desk].0).watches.forget(NAMES[name]),
            _ => {}
        }
    }
}
