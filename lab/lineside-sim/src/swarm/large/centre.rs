//! The fixed parts of a large world: its feeds, its desks and its network.

use std::ops::Range;

use crate::swarm::dice::{Dice, readable};

const FEEDS: [&str; 4] = ["position", "track", "signal", "timetable"];
const GROUPS: [&str; 3] = ["dispatch", "supervisor", "depot"];

/// The mean of the format's default sizes. A feed of larger messages has fewer of them.
const USUAL_BYTES: f64 = 240.0;

#[derive(Clone)]
pub(super) struct Centre {
    pub window_s: f64,
    pub regions: usize,
    pub feeds: Vec<Feed>,
    pub groups: Vec<Group>,
    pub publisher_racks: usize,
    pub desk_racks: Range<usize>,
    pub host_gbit: f64,
    pub uplink_gbit: f64,
    /// The rest of `[network]`.
    pub network: String,
}

#[derive(Clone)]
pub(super) struct Feed {
    pub name: &'static str,
    pub publishers: usize,
    pub rate: f64,
    topics: usize,
    share: usize,
    /// The rest of its table.
    keys: String,
}

#[derive(Clone)]
pub(super) struct Group {
    pub name: &'static str,
    pub hosts: usize,
    pub subscribers: usize,
    pub topics: usize,
    /// The rest of its table.
    keys: String,
}

impl Centre {
    /// With about so many subscribers, and for links about so full. Speeds and rates are yet to be fitted to that.
    pub fn draw(dice: &mut Dice, subscribers: usize, fullest: f64) -> Self {
        let publisher_racks = dice.count(1, 8);
        let first_desk_rack = if dice.one_in(6) { 0 } else { publisher_racks };
        let mut centre = Self {
            window_s: dice.sometimes(2, 10.0, 2.0, 20.0),
            regions: dice.pick(&[1, 2, 4, 8, 8, 8, 12, 24]),
            feeds: Vec::new(),
            groups: Vec::new(),
            publisher_racks,
            desk_racks: first_desk_rack..first_desk_rack,
            host_gbit: dice.pick(&[1.0, 2.5, 10.0, 10.0, 25.0]),
            uplink_gbit: dice.pick(&[10.0, 25.0, 40.0, 40.0, 100.0]),
            network: String::new(),
        };
        let (publishers, topics, rate) = (dice.spread(8.0, 100.0), dice.spread(200.0, 5000.0), dice.spread(1.2e6, 6e6));
        let topics_move = dice.one_in(5);
        for (name, part) in parts(dice, &FEEDS) {
            centre.add_feed(dice, name, [publishers, topics, rate].map(|whole| whole * part), topics_move);
        }
        for (name, part) in parts(dice, &GROUPS) {
            centre.add_group(dice, name, subscribers as f64 * part);
        }
        centre.draw_network(dice, fullest);
        centre
    }

    fn add_feed(&mut self, dice: &mut Dice, name: &'static str, [publishers, topics, rate]: [f64; 3], moves: bool) {
        let publishers = publishers.ceil() as usize;
        let topics = (topics as usize).max(publishers).next_multiple_of(self.regions);
        let size = match dice.whole(0, 15) {
            0 => [4000, dice.count(8000, 200_000)],
            1..=2 => [dice.count(200, 1000), dice.count(1400, 8000)],
            3..=4 => [16, dice.count(16, 100)],
            5..=8 => [dice.count(16, 200), dice.count(200, 1400)],
            _ => [80, 400],
        };
        let mean_bytes = (size[0] + size[1]) as f64 / 2.0;
        let first_rack = if dice.one_in(3) { dice.whole(0, self.publisher_racks - 1) } else { 0 };
        let share = if dice.one_in(4) { dice.count(2, 8).min(publishers) } else { 1 };
        let zipf = if dice.one_in(6) { 0.0 } else { dice.between(0.3, 1.3) };
        let mut keys = format!(
            "racks = [{first_rack}, {}]\nlayout = '{}'\nshare = {share}\nzipf = {zipf}\nsize = {size:?}\n",
            self.publisher_racks - 1,
            dice.pick(&["block", "block", "spread"]),
        );
        if moves {
            keys += &format!("reshuffle_s = {}\n", dice.spread(1.0, 10.0));
        }
        if dice.one_in(4) {
            // Up to a quarter of a megabyte at once.
            keys += &format!("burst = {}\n", dice.count(2, (250e3 / mean_bytes).clamp(2.0, 200.0) as usize));
        }
        if dice.one_in(4) {
            keys += &format!("tick_ms = {}\nduty = {}\n", dice.spread(1.0, 100.0), dice.spread(0.02, 0.8));
        }
        let rate = rate * (USUAL_BYTES / mean_bytes).min(1.0);
        self.feeds.push(Feed { name, publishers, rate, topics, share, keys });
    }

    fn add_group(&mut self, dice: &mut Dice, name: &'static str, wanted: f64) {
        let subscribers = dice.pick(&[1, 1, 1, 1, 2, 3, 6]);
        let hosts = (wanted / subscribers as f64).round().max(1.0) as usize;
        let first_rack = self.desk_racks.end;
        self.desk_racks.end += hosts.div_ceil(dice.count(12, 96));
        let all_topics: usize = self.feeds.iter().map(|feed| feed.topics).sum();
        let topics = ((all_topics as f64 * dice.spread(0.04, 0.6)) as usize).min(1000);
        let mut keys = format!(
            "racks = [{first_rack}, {}]\ninterest = '{}'\n",
            self.desk_racks.end - 1,
            dice.pick(&["regional", "regional", "uniform", "popular"]),
        );
        let feed = &self.feeds[dice.whole(0, self.feeds.len() - 1)];
        if dice.one_in(2) && feed.topics / self.regions < topics {
            let region = if feed.topics < topics { "" } else { "r0." };
            keys += &format!("always = ['{}.{region}']\n", feed.name);
        }
        self.groups.push(Group { name, hosts, subscribers, topics, keys });
    }

    fn draw_network(&mut self, dice: &mut Dice, fullest: f64) {
        // Streams that share a group reach desks that do not want them, which `fullest` does not count. So a world
        // has more than the peak's two to a group only where its links would have room for all of them.
        let streams: usize = self.feeds.iter().map(|feed| feed.topics * feed.share).sum();
        let streams_to_a_group = dice.spread(0.5, (1.0 / fullest).max(2.0));
        self.network = format!(
            "delay_us = {}\njitter_us = {}\nbuffer_kib = {}\nmtu = {}\nmax_groups = {}\njoin_ms = {}\nsocket_kib = {}\n",
            dice.sometimes(2, 25.0, 10.0, 500.0),
            dice.sometimes(2, 20.0, 1.0, 500.0),
            dice.sometimes(2, 512.0, 64.0, 16_384.0),
            dice.pick(&[576, 1280, 1400, 1500, 1500, 1500, 1500, 9000]),
            ((streams as f64 / streams_to_a_group) as usize).clamp(2 * self.publishers(), 16_384),
            dice.sometimes(2, 10.0, 1.0, 100.0),
            dice.sometimes(2, 4096.0, 208.0, 32_768.0),
        );
    }

    pub fn publishers(&self) -> usize {
        self.feeds.iter().map(|feed| feed.publishers).sum()
    }

    pub fn desk_hosts(&self) -> usize {
        self.groups.iter().map(|group| group.hosts).sum()
    }

    pub fn scale_rates(&mut self, factor: f64) {
        self.feeds.iter_mut().for_each(|feed| feed.rate *= factor);
    }

    /// A workload without faults. Every feed follows `profile`.
    pub fn text(&self, seed: u64, duration_s: f64, profile: &[[f64; 2]]) -> String {
        let regions: Vec<String> = (0..self.regions).map(|region| format!("r{region}")).collect();
        let [host_gbit, uplink_gbit] = [self.host_gbit, self.uplink_gbit].map(readable);
        let mut text = format!(
            "seed = {}\nduration_s = {duration_s}\nwarmup_s = {WARMUP_S}\nwindow_s = {}\nregions = {regions:?}\n\n\
             [network]\nhost_gbit = {host_gbit}\nuplink_gbit = {uplink_gbit}\n{}",
            seed.cast_signed(),
            self.window_s,
            self.network,
        );
        for Feed { name, publishers, rate, topics, keys, .. } in &self.feeds {
            let rate = readable(*rate);
            text += &format!("\n[[feed]]\nname = '{name}'\npublishers = {publishers}\ntopics = {topics}\n");
            text += &format!("rate = {rate}\n{keys}");
            if !profile.is_empty() {
                text += &format!("profile = {profile:?}\n");
            }
        }
        for Group { name, hosts, subscribers, topics, keys } in &self.groups {
            text += &format!("\n[[desks]]\nname = '{name}'\ncount = {hosts}\nsubscribers = {subscribers}\n");
            text += &format!("topics = {topics}\n{keys}");
        }
        text
    }
}

/// The format's default.
pub(super) const WARMUP_S: f64 = 2.0;

/// The first few of `names`, each with its part of a whole, largest first.
fn parts(dice: &mut Dice, names: &[&'static str]) -> Vec<(&'static str, f64)> {
    let mut weights: Vec<f64> = (0..dice.whole(1, names.len())).map(|_| dice.spread(0.05, 1.0)).collect();
    weights.sort_by(|a, b| b.total_cmp(a));
    let sum: f64 = weights.iter().sum();
    names.iter().zip(weights).map(|(&name, weight)| (name, weight / sum)).collect()
}
