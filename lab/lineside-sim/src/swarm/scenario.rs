//! Makes up a small workload from a seed.
//!
//! Each scenario draws its own few kinds of trouble rather than a little of everything: a bug that needs three quick
//! restarts in a row is rarely found by a mix in which restarts are one fault in ten. The load always fits the healthy
//! network, and every fault but light loss ends, so the bus has no excuse for leaving anything unsettled.

use std::ops::RangeInclusive;

use fastrand::Rng;
use lineside_workload::{Plan, Process, SECOND, Scale, Workload};

use super::paths::Paths;
use super::retiring::{FIRST_SEED_WITH_RETIREMENTS, with_retirements};
use super::state::{late_start, with_state};
use super::switches::Switches;
use crate::Conditions;
use crate::chance::chance;

/// The text of the workload file for `seed`.
pub fn scenario(seed: u64) -> String {
    let mut rng = chance(seed, "scenario", [0, 0]);
    // Parity, suppression and shared catch-up need busy lanes and a crowd, which are too dear for every seed.
    let (load, crowd) = match rng.u32(..32) {
        0 => (pick(&mut rng, &[10, 30]), 8..=20),
        1..=4 => (pick(&mut rng, &[1, 3]), 5..=12),
        5..=7 => (pick(&mut rng, &[3, 10]), 1..=4),
        _ => (1, 1..=pick(&mut rng, &[2, 2, 3, 4])),
    };
    // So are the silences of several seconds after which a subscriber no longer believes what it hears.
    let is_long = load == 1 && rng.u32(..12) == 0;
    let mut scenario = Scenario {
        text: String::new(),
        duration_s: pick(&mut rng, if is_long { &[6.0, 12.0] } else { &[0.3, 0.6, 1.0, 1.5, 2.0, 3.0] }),
        window_s: pick(&mut rng, &[0.5, 1.0, 1.0, 2.0, 3.0, 10.0]),
        regions: pick(&mut rng, &[1, 2, 4]),
        racks: rng.usize(1..=4),
        load,
        crowd,
        topics: 0,
        publishers: 0,
        desks: 0,
        highest_rack: 0,
        rng,
    };
    scenario.write(seed);
    scenario.paths(Paths::of(seed));
    if seed >= FIRST_SEED_WITH_RETIREMENTS {
        return with_retirements(&scenario.text, seed, scenario.duration_s, scenario.window_s);
    }
    with_state(&scenario.text, seed, |_| 2000) + &late_start(seed, scenario.duration_s, scenario.desks)
}

struct Scenario {
    rng: Rng,
    text: String,
    duration_s: f64,
    window_s: f64,
    regions: usize,
    racks: usize,
    /// Multiplies the message rate.
    load: usize,
    /// How many hosts a group of desks may have.
    crowd: RangeInclusive<usize>,
    topics: usize,
    publishers: usize,
    desks: usize,
    highest_rack: usize,
}

#[derive(Clone, Copy)]
enum Trouble {
    LightLoss,
    HeavyLoss,
    Cut,
    Disorder,
    Stragglers,
    Congestion,
    Distance,
    Pause,
    Slow,
    DeskCrash,
    PublisherCrash,
    Clock,
    Churn,
}

const TROUBLES: [Trouble; 15] = {
    use Trouble::*;
    [
        LightLoss,
        HeavyLoss,
        Cut,
        Cut,
        Disorder,
        Stragglers,
        Congestion,
        Distance,
        Pause,
        Slow,
        DeskCrash,
        PublisherCrash,
        PublisherCrash,
        Clock,
        Churn,
    ]
};

/// Appends a line to a scenario's text.
macro_rules! put {
    ($scenario:ident, $($format:tt)*) => {{
        let line = format!($($format)*);
        $scenario.text.extend([&line, "\n"]);
    }};
}

impl Scenario {
    fn write(&mut self, seed: u64) {
        // TOML's integers are signed.
        put!(self, "seed = {}\nwarmup_s = 0", seed.cast_signed());
        put!(self, "# lineside-lab sim THIS_FILE{}", Conditions::of_small_seed(seed));
        put!(self, "duration_s = {}\nwindow_s = {}", self.duration_s, self.window_s);
        put!(self, "regions = {:?}", &["north", "east", "south", "west"][..self.regions]);
        let mut switches = Switches::of(seed);
        self.network();
        self.text += switches.network_keys();
        for name in &["position", "signal"][..self.pick(&[1, 1, 2])] {
            self.feed(name);
        }
        for name in &["dispatch", "supervisor"][..self.pick(&[1, 1, 2])] {
            self.desk_group(name);
        }
        let troubles: Vec<_> = (0..self.rng.usize(1..=4)).map(|_| self.pick(&TROUBLES)).collect();
        for _ in 0..self.rng.usize(1..=6) {
            let trouble = self.pick(&troubles);
            self.fault(trouble);
        }
        if self.rng.bool() {
            let (on, loss) = (self.pick(&["desks", "desks", "publishers", "racks"]), self.pick(&[0.01, 0.02, 0.05]));
            put!(self, "\n[[fault]]\nkind = 'link'\non = '{on}'\ndir = 'both'\nloss = {loss}");
        }
        if switches.forget {
            let dice = &mut switches.dice;
            let (at_s, first) = (dice.between(-0.3, self.duration_s), dice.whole(0, self.highest_rack));
            let for_s = dice.spread(0.001, self.window_s / 4.0);
            put!(self, "\n[[fault]]\nkind = 'forget'\non = 'racks'\npick = [{first}, {}]", self.highest_rack);
            put!(self, "at_s = {at_s}\nfor_s = {for_s}");
        }
    }

    /// Some desks never have multicast. They come last, so that the rest is drawn as without them.
    fn paths(&mut self, Paths { is_gentle, keys, mut dice }: Paths) {
        for key in keys {
            let is_for_good = key.starts_with("drops") && dice.one_in(3) && self.suits_peers(is_gentle);
            let (on, count) = dice.pick(&[
                ("desks", self.desks),
                ("desks", self.desks),
                ("publishers", self.publishers),
                ("racks", self.highest_rack + 1),
            ]);
            let first = dice.whole(0, count - 1);
            put!(self, "\n[[fault]]\nkind = 'link'\non = '{on}'\npick = [{first}, {}]", dice.whole(first, count - 1));
            put!(self, "dir = 'both'\n{}", key.trim_end());
            if !is_for_good {
                self.timing(true);
            }
        }
    }

    /// Desks that never have multicast count as healthy, so their messages must fit the budget. In a gentle world their
    /// copies do too, and every publisher lives long enough to be found with ease.
    fn suits_peers(&self, is_gentle: bool) -> bool {
        let plan = Plan::new(&Workload::parse(&self.text).expect("it is whole by now"), Scale::default());
        let mut lives = (0..plan.publishers.len()).flat_map(|index| plan.lives(Process::Publisher(index)));
        if is_gentle {
            plan.copies_fit() && lives.all(|life| life.until >= life.from + SECOND / 2)
        } else {
            plan.messages_fit()
        }
    }

    fn network(&mut self) {
        put!(self, "\n[network]");
        self.maybe("mtu", &[576, 700, 1280, 9000]);
        self.maybe("max_groups", &[8, 9, 16, 64]);
        self.maybe("delay_us", &[5, 100, 500, 2000]);
        self.maybe("jitter_us", &[0, 200]);
        self.maybe("join_ms", &[0.1, 1.0, 30.0]);
        self.maybe("buffer_kib", &[64, 128]);
        self.maybe("socket_kib", &[64, 256]);
    }

    fn feed(&mut self, name: &str) {
        let publishers = self.pick(&[1, 1, 1, 2, 2, 3]);
        let topics = self.regions * self.pick(&[1, 1, 2, 3, 6]).max(usize::div_ceil(publishers, self.regions));
        let (size, fastest) = match self.rng.u32(..32) {
            0 => ([16, 300_000], 3),
            1..=3 => ([1000, 20_000], 40),
            // Around the largest that fits in one packet.
            4..=7 => ([400, 1600], 300),
            8..=11 => ([16, 16], 600),
            _ => ([16, 400], 500),
        };
        let rate = self.load as f64 * self.spread(f64::from(fastest) / 50.0, fastest.into());
        put!(self, "\n[[feed]]\nname = '{name}'\npublishers = {publishers}\ntopics = {topics}");
        put!(self, "rate = {rate}\nsize = {size:?}");
        self.place();
        self.maybe("share", &[publishers]);
        self.maybe("layout", &["spread"]);
        self.maybe("zipf", &[0.8, 2.0]);
        self.maybe("reshuffle_s", &[0.2, 0.7]);
        if size[1] <= 1600 {
            self.maybe("burst", &[3, 10, 40]);
        }
        match self.rng.u32(..8) {
            0 => put!(self, "tick_ms = {}\nduty = 0.01", self.pick(&[10, 100, 400])),
            1 => put!(self, "profile = [[0, 0], [{0}, 0], [{0}, 2]]", self.duration_s / 2.0),
            2 => put!(self, "profile = [[0, 3], [{}, 0.01]]", self.duration_s / 2.0),
            _ => {}
        }
        self.publishers += publishers;
        self.topics += topics;
    }

    fn desk_group(&mut self, name: &str) {
        let (count, topics) = (self.rng.usize(self.crowd.clone()), self.rng.usize(1..=self.topics));
        put!(self, "\n[[desks]]\nname = '{name}'\ncount = {count}\ntopics = {topics}");
        self.place();
        self.maybe("subscribers", &[2]);
        self.maybe("interest", &["uniform", "popular"]);
        self.desks += count;
    }

    fn place(&mut self) {
        let first = self.rng.usize(..self.racks);
        put!(self, "racks = [{first}, {}]", self.rng.usize(first..self.racks));
        self.highest_rack = self.highest_rack.max(first);
    }

    fn fault(&mut self, trouble: Trouble) {
        const LINKS: &[&str] = &["desks", "desks", "publishers", "racks"];
        let (kind, targets): (_, &[&str]) = match trouble {
            Trouble::Pause => ("pause", &["desks", "desks", "publishers"]),
            Trouble::Slow => ("slow", &["desks"]),
            Trouble::DeskCrash => ("crash", &["desks"]),
            Trouble::PublisherCrash => ("crash", &["publishers"]),
            Trouble::Clock => ("clock", &["desks", "publishers"]),
            Trouble::Churn => ("resubscribe", &["desks"]),
            _ => ("link", LINKS),
        };
        let on = self.pick(targets);
        put!(self, "\n[[fault]]\nkind = '{kind}'\non = '{on}'");
        let count = match on {
            "desks" => self.desks,
            "publishers" => self.publishers,
            _ => self.highest_rack + 1,
        };
        if self.rng.u32(..3) > 0 {
            let first = self.rng.usize(..count);
            put!(self, "pick = [{first}, {}]", self.rng.usize(first..count));
        }
        self.timing(!matches!(trouble, Trouble::Churn));
        if kind == "link" {
            put!(self, "dir = '{}'", self.pick(&["down", "up", "both"]));
        }
        match trouble {
            Trouble::LightLoss => self.loss(&[0.005, 0.02, 0.05]),
            Trouble::HeavyLoss => self.loss(&[0.1, 0.3, 0.6, 0.9]),
            Trouble::Cut => put!(self, "loss = 1"),
            Trouble::Disorder => {
                put!(self, "duplicate = {}", self.pick(&[0.0, 0.05, 0.5]));
                put!(self, "reorder = {}\nreorder_ms = {}", self.pick(&[0.02, 0.2, 0.6]), self.spread(0.1, 200.0));
            }
            Trouble::Stragglers => put!(self, "reorder = 0.05\nreorder_ms = {}", self.spread(100.0, 4000.0)),
            Trouble::Congestion => put!(self, "gbit = {}\nbuffer_kib = 16", self.spread(0.0003, 0.02)),
            Trouble::Distance => put!(self, "delay_us = {}", self.pick(&[300, 3000, 10_000])),
            Trouble::Slow => put!(self, "msgs_per_s = {}", self.spread(10.0, 1000.0)),
            Trouble::Clock => put!(self, "step_ms = {}", self.rng.i32(-100_000..100_000)),
            Trouble::Churn => put!(self, "topics = {}\nmove = {}", self.rng.usize(1..=3), self.rng.usize(..2)),
            Trouble::Pause | Trouble::DeskCrash | Trouble::PublisherCrash => {}
        }
    }

    fn loss(&mut self, probabilities: &[f64]) {
        put!(self, "loss = {}", self.pick(probabilities));
        self.maybe("burst_ms", &[0.5, 5.0, 20.0]);
    }

    /// Faults may outlast the feeds, but any impairment is over before the run is, so that nobody is let off.
    fn timing(&mut self, lasts: bool) {
        let at_s = if self.rng.u32(..8) == 0 { -1.0 } else { self.between(-0.3, self.duration_s) };
        let repeat = self.pick(&[1, 1, 1, 2, 3, 6]);
        let longest_s =
            ((self.duration_s + self.window_s - at_s) / 2.0).min(self.duration_s + 1.0).max(self.duration_s - at_s);
        let room_s = 0.9 * longest_s / f64::from(repeat);
        let for_s = match self.rng.bool() {
            true => self.spread(room_s / 500.0, room_s),
            false => self.between(room_s / 2.0, room_s),
        };
        put!(self, "at_s = {at_s}");
        if lasts {
            put!(self, "for_s = {for_s}");
        }
        if repeat > 1 {
            put!(self, "repeat = {repeat}\nevery_s = {}", self.spread(for_s, room_s));
        }
        self.maybe("stagger_s", &[round(longest_s / 20.0)]);
    }

    /// Sets a key one time in four, and otherwise leaves it to its default.
    fn maybe<T: Copy + std::fmt::Debug>(&mut self, key: &str, values: &[T]) {
        if self.rng.u32(..4) == 0 {
            put!(self, "{key} = {:?}", self.pick(values));
        }
    }

    fn pick<T: Copy>(&mut self, values: &[T]) -> T {
        pick(&mut self.rng, values)
    }

    fn between(&mut self, low: f64, high: f64) -> f64 {
        round(low + self.rng.f64() * (high - low))
    }

    /// Every order of magnitude is as likely as another.
    fn spread(&mut self, low: f64, high: f64) -> f64 {
        round(low * (high / low).powf(self.rng.f64()))
    }
}

fn pick<T: Copy>(rng: &mut Rng, values: &[T]) -> T {
    values[rng.usize(..values.len())]
}

/// Keeps the file readable.
fn round(value: f64) -> f64 {
    (value * 1e6).round() / 1e6
}
