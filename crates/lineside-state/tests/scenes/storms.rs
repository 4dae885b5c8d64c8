//! Wilder than `chaos`: slow applications and links, one-way cuts, stragglers and a full state, with lookups judged too.
//! `STATE_SEEDS=0..5000` in the environment tries more, and `SHOW=1` prints every fault and update.

use std::time::Duration;

use lineside_state::Pace;

use crate::bus::{Bus, Feed, SHOWS_ALL};
use crate::diary::check_lookups;
use crate::endings::close_every_life;

const NAMES: [&str; 2] = ["east", "west"];
const TOPICS: [&str; 6] = ["a.x", "a.y", "b.x", "b.y", "c.x", "c.z"];
const PATTERNS: [&str; 7] = [">", "a.*", "*.x", "a.x", "b.y", "c.>", "*.z"];

/// A subscription began before changes that had not come, and state from before those was as fresh as the subscription.
#[test]
fn state_is_no_younger_for_its_subscription_having_begun_early() {
    World::new(201_298).live();
}

/// The withdrawal of one watch's waiting updates put off another's `Stale` until all had been read.
#[test]
fn a_slow_application_that_ends_a_watch_is_still_told_stale_in_another() {
    [47, 117].into_iter().for_each(|seed| World::new(seed).live());
}

/// The change was published between two watches, and came only after the second was in step.
#[test]
fn state_that_lacks_a_change_from_between_two_watches_is_not_fresh() {
    World::new(610_765).live();
}

#[test]
fn whatever_happens_nothing_old_is_called_live_and_calm_brings_every_desk_into_step() {
    let seeds = std::env::var("STATE_SEEDS").unwrap_or("0..20".to_owned());
    let (from, until) = seeds.split_once("..").expect("a range");
    let fails = |&seed: &u64| {
        std::panic::catch_unwind(|| World::new(seed).live()).inspect_err(|_| println!("seed {seed} fails")).is_err()
    };
    let failures = Vec::from_iter((from.parse().unwrap()..until.parse().unwrap()).filter(fails));
    assert!(failures.is_empty(), "seeds {failures:?} fail");
}

struct World {
    bus: Bus,
    /// The latest life of each name, and earlier ones that were left running.
    feeds: [usize; 2],
    twins: Vec<usize>,
    desks: Vec<usize>,
    keys: u32,
    rarity: i32,
    calm: u32,
    most_changes: u32,
}

impl World {
    fn new(seed: u64) -> Self {
        let mut bus = Bus::with_defaults(seed);
        bus.settings.window = Duration::from_millis(bus.dice.u64(500..3000));
        bus.settings.close_linger =
            bus.dice.choice([Some(0), Some(50), Some(500), None]).unwrap().map(Duration::from_millis);
        bus.settings.held_bytes = 1 << bus.dice.u32(16..24);
        bus.state_bytes = 1 << bus.dice.u32(14..26);
        bus.socket_datagrams = 1 << bus.dice.u32(6..12);
        (bus.loss, bus.jitter_ms) = (bus.dice.f64().powi(3) * 0.3, bus.dice.u64(..8));
        bus.stragglers = bus.dice.choice([0.0, 0.0, 0.01, 0.2]).unwrap();
        let (feeds, keys) = (NAMES.map(|name| bus.start_feed(name)), 1 << bus.dice.u32(1..8));
        let (rarity, calm, most_changes) = (bus.dice.i32(1..30), bus.dice.u32(100..500), 1 << bus.dice.u32(1..5));
        Self { bus, feeds, twins: Vec::new(), desks: Vec::new(), keys, rarity, calm, most_changes }
    }

    fn live(mut self) {
        for round in 0..700 {
            (0..self.bus.dice.u32(..self.most_changes)).for_each(|_| self.change());
            self.befall();
            let most_ms = if self.bus.dice.u8(..100) == 0 { 3000 } else { 25 };
            let millis = self.bus.dice.u64(..most_ms);
            self.bus.run(millis);
            if round % 3 == 0 {
                self.desks.iter().for_each(|&desk| check_lookups(&self.bus, desk));
            }
        }
        let bus = &mut self.bus;
        self.twins.iter().for_each(|&twin| bus.kill(twin));
        (0..bus.nodes.len()).for_each(|node| bus.heal(node));
        (bus.loss, bus.stragglers) = (0.0, 0.0);
        self.feeds.iter().for_each(|&feed| bus.complete(feed));
        self.desks.iter().for_each(|&desk| (bus.desk(desk).update_us, bus.desk(desk).looks_every_ms) = (0, 1));
        bus.run(8000);
        for &desk in &self.desks {
            for watch in bus.desk(desk).patterns.clone().into_keys() {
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
                let status = bus.status(desk, watch);
                assert!(bus.desk(desk).screen.synced.contains_key(&watch) && status.is_fresh, "{status:?}");
            }
        }
        close_every_life(bus, &self.feeds, &self.desks, &TOPICS);
    }

    fn change(&mut self) {
        let dice = &mut self.bus.dice;
        let feed = dice.choice(Vec::from_iter(self.feeds.iter().chain(&self.twins).copied())).unwrap();
        // Later topics are rare, so that some lives never have them.
        let topic = TOPICS[(dice.f64().powi(self.rarity) * dice.f64() * 6.0) as usize];
        let most_bytes = if dice.u8(..) == 0 { 20_000 } else { 40 };
        let (key, value) = (dice.u32(..self.keys).to_string(), vec![dice.u8(..); dice.usize(..most_bytes)]);
        let value = (dice.u8(..4) > 0).then_some(&value[..]);
        if !self.bus.nodes[feed].is_paused {
            _ = self.bus.try_change(feed, topic, &key, value);
        }
    }

    fn befall(&mut self) {
        let bus = &mut self.bus;
        let living = Vec::from_iter(self.feeds.iter().chain(&self.twins).chain(&self.desks).copied());
        let (name, node, desk) = (bus.dice.usize(..2), bus.dice.choice(living).unwrap(), bus.dice.usize(..3));
        let (feed, dice) = (self.feeds[name], bus.dice.u32(..self.calm));
        if *SHOWS_ALL && dice < 100 {
            println!(
                "{} befalls {dice}: name {name} (node {feed}), node {node}, desk {:?}",
                bus.ms,
                self.desks.get(desk)
            );
        }
        match dice {
            0..12 if !bus.nodes[feed].is_paused => bus.complete(feed),
            12..15 => {
                match bus.dice.u8(..4) {
                    0 => self.twins.push(feed),
                    1 => bus.close(feed),
                    _ => bus.kill(feed),
                }
                if self.twins.last() != Some(&feed) {
                    bus.nodes[feed].is_paused = false;
                }
                self.feeds[name] = bus.start_feed(NAMES[name]);
                if bus.dice.bool() {
                    bus.complete(self.feeds[name]);
                }
            }
            15..17 => bus.nodes[node].is_cut = true,
            17 => bus.nodes[node].is_deaf = true,
            18 => bus.nodes[node].is_mute = true,
            19 => bus.nodes[node].lacks_multicast = true,
            20 => bus.nodes[node].bytes_per_ms = Some(1 << bus.dice.u32(5..10)),
            21..25 => bus.nodes[node].is_paused = true,
            25..50 => bus.heal(node),
            50..54 => {
                if desk < self.desks.len() {
                    bus.kill(self.desks.swap_remove(desk));
                }
                let pace = if bus.dice.bool() { Pace::Every } else { Pace::Latest };
                let (desk, looks) = (bus.start_desk(pace), bus.dice.u64(1..400));
                let update_us = if pace == Pace::Every { bus.dice.choice([0, 100, 2000, 20_000]).unwrap() } else { 0 };
                let portion = (1 << bus.dice.u32(..9)).min(10_000 / update_us.max(1)).max(1) as usize;
                let it = bus.desk(desk);
                (it.looks_every_ms, it.update_us, it.portion) = (looks, update_us, portion);
                self.desks.push(desk);
            }
            54..80 if desk < self.desks.len() => {
                let desk = self.desks[desk];
                let watches = Vec::from_iter(bus.desk(desk).patterns.keys().copied());
                if let Some(watch) = bus.dice.choice(&watches).filter(|_| watches.len() > 2 || bus.dice.bool()) {
                    bus.unwatch(desk, *watch);
                }
                if bus.dice.u8(..3) > 0 {
                    let pattern = bus.dice.choice(PATTERNS).unwrap();
                    bus.watch(desk, pattern, &NAMES[..name]);
                }
            }
            80..84 if desk < self.desks.len() => bus.desk(self.desks[desk]).watches.forget(NAMES[name]),
            84..86 if !self.twins.is_empty() => {
                let twin = self.twins.swap_remove(bus.dice.usize(..self.twins.len()));
                match bus.dice.u8(..3) {
                    0 => bus.kill(twin),
                    1 => {
                        bus.heal(twin);
                        bus.close(twin);
                    }
                    // The younger is the one to go.
                    _ => {
                        let name = NAMES.iter().position(|it| *it == bus.feed(twin).name).unwrap();
                        bus.kill(std::mem::replace(&mut self.feeds[name], twin));
                    }
                }
            }
            86..88 if !bus.nodes[feed].is_paused => {
                let topic = bus.dice.choice(TOPICS).unwrap();
                bus.declare(feed, topic);
            }
            88..92 if !bus.nodes[feed].is_paused => {
                let (now, topic) = (bus.now(), format!("a.plain{}", bus.dice.u8(..)));
                let publisher = &mut bus.feed(feed).publisher;
                let topic = publisher.declare(now, &topic).unwrap();
                publisher.publish(now, topic, b"\x01\x01ab").unwrap();
            }
            _ => {}
        }
    }
}
