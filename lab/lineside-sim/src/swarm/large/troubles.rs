//! What goes wrong in a large world: a background that lasts throughout, and a few faults close together.

use super::centre::{Centre, WARMUP_S};
use crate::swarm::dice::{Dice, readable};

/// A second for the figures that recovery is compared with, and the margin before a fault.
pub(super) const FIRST_FAULT_S: f64 = WARMUP_S + 1.3;

/// What a fault is sized against.
#[derive(Clone, Copy)]
pub(super) struct Demand {
    /// On the fullest host link.
    pub port_gbit: f64,
    /// On the fullest uplink.
    pub uplink_gbit: f64,
    /// At a desk, on average.
    pub msgs_per_s: f64,
}

/// One `[[fault]]` that ends.
#[derive(Clone)]
pub(super) struct Trouble {
    /// All but its timing.
    keys: String,
    at_s: f64,
    /// None for a change of topics, which is instant.
    pub for_s: Option<f64>,
    pub repeat: usize,
    /// From one end to the next start.
    gap_s: f64,
    stagger_s: f64,
}

#[derive(Clone, Copy, PartialEq)]
enum Kind {
    Cut,
    Forget,
    Pause,
    HeavyLoss,
    NarrowLink,
    Slow,
    Crash,
    CrashLoop,
    ChangedPath,
    Clock,
    Churn,
}

#[derive(Clone, Copy, PartialEq)]
enum Level {
    Desks,
    DeskRacks,
    Publishers,
    PublisherRacks,
}

const IMPAIRING: [Kind; 11] = {
    use Kind::*;
    [Cut, Cut, Cut, Pause, Pause, HeavyLoss, NarrowLink, NarrowLink, Slow, Crash, CrashLoop]
};

pub(super) struct Troublemaker<'a> {
    pub dice: &'a mut Dice,
    pub centre: &'a Centre,
}

impl Troublemaker<'_> {
    /// Faults that last the whole run and impair nobody, as text.
    pub fn background(&mut self) -> String {
        let mut faults = Vec::new();
        let lossy = [(Level::Desks, 5, 0.05), (Level::DeskRacks, 2, 0.02), (Level::Publishers, 2, 0.02)];
        for (level, sixths, most) in lossy.into_iter().chain([(Level::PublisherRacks, 1, 0.01)]) {
            if self.dice.whole(1, 6) <= sixths {
                let share = self.dice.sometimes(4, 1.0, 0.01, 1.0);
                let (on, loss) = (self.targets(level, share), self.dice.spread(most / 50.0, most));
                let (dir, burst_ms) = (self.direction(level), self.dice.sometimes(3, 0.0, 0.1, 20.0));
                faults.push(format!("{on}dir = '{dir}'\nloss = {loss}\nburst_ms = {burst_ms}\n"));
            }
        }
        if self.dice.one_in(4) {
            let (level, share) = (self.any_level(), self.dice.spread(0.05, 1.0));
            faults.push(self.targets(level, share) + &self.disorder(5.0));
        }
        for _ in 0..self.dice.pick(&[0, 0, 0, 0, 1, 1, 2]) {
            let (level, share) = (self.dice.pick(&[Level::DeskRacks, Level::Desks]), self.dice.spread(0.02, 1.0));
            let on = self.targets(level, share);
            faults.push(format!("{on}dir = 'both'\ndelay_us = {}\n", self.dice.spread(200.0, 20_000.0)));
        }
        faults.iter().map(|keys| format!("\n[[fault]]\nkind = 'link'\n{keys}")).collect()
    }

    /// At least one impairs. With `crowd`, the first is aimed at a quarter of the desks or more.
    pub fn faults(&mut self, demand: Demand, crowd: bool) -> Vec<Trouble> {
        let mut troubles = Vec::new();
        for index in 0..self.dice.pick(&[1, 1, 2, 2, 3, 4]) {
            let kind = self.dice.pick(&IMPAIRING);
            let is_crowd = crowd && (index == 0 || self.dice.one_in(3));
            let level = match (kind, is_crowd) {
                (Kind::Slow, _) | (Kind::Pause | Kind::Crash | Kind::CrashLoop, true) => Level::Desks,
                (Kind::CrashLoop, _) => self.dice.pick(&[Level::Desks, Level::Publishers, Level::Publishers]),
                (Kind::Pause | Kind::Crash, _) => self.dice.pick(&[Level::Desks, Level::Publishers]),
                (_, true) => self.dice.pick(&[Level::Desks, Level::DeskRacks]),
                (_, false) => self.any_level(),
            };
            let share = match (level, is_crowd) {
                (_, true) => self.dice.between(0.25, 1.3).min(1.0),
                (Level::Desks | Level::DeskRacks, _) => self.dice.spread(0.0005, 0.25),
                _ => self.dice.spread(0.02, 1.5).min(1.0),
            };
            troubles.push(self.trouble(kind, level, share, demand));
        }
        // Together, these two once left a gap of which nobody was told.
        let restarts_under_churn = self.dice.one_in(5);
        if restarts_under_churn {
            let share = self.dice.spread(0.1, 1.0);
            troubles.push(self.trouble(Kind::CrashLoop, Level::Publishers, share, demand));
        }
        for (kind, times) in [(Kind::Churn, 4), (Kind::ChangedPath, 5), (Kind::Clock, 6)] {
            if self.dice.one_in(times) || (kind == Kind::Churn && restarts_under_churn) {
                let level = match kind {
                    Kind::Churn => Level::Desks,
                    Kind::Clock => self.dice.pick(&[Level::Desks, Level::Publishers]),
                    _ => self.any_level(),
                };
                let share = self.dice.spread(0.05, 2.0).min(1.0);
                troubles.push(self.trouble(kind, level, share, demand));
            }
        }
        // So that no simulated time goes on waiting for the first.
        let starts = troubles.iter().map(|trouble| trouble.at_s);
        let idle_s = starts.filter(|&at_s| at_s >= FIRST_FAULT_S).fold(f64::INFINITY, f64::min) - FIRST_FAULT_S;
        troubles.iter_mut().filter(|trouble| trouble.at_s >= FIRST_FAULT_S).for_each(|trouble| trouble.at_s -= idle_s);
        troubles
    }

    /// One rack's switch forgets its groups, or with `crowd` up to all of them.
    pub fn forgetting(&mut self, demand: Demand, crowd: bool) -> Trouble {
        let share = if crowd { self.dice.between(0.05, 1.0) } else { f64::EPSILON };
        self.trouble(Kind::Forget, Level::DeskRacks, share, demand)
    }

    /// A link that drops what `key` says. It strikes few desks unless the world has a `crowd`.
    pub fn filter(&mut self, key: &str, demand: Demand, crowd: bool) -> Trouble {
        let level = if crowd { self.any_level() } else { Level::Desks };
        let share = if crowd { self.dice.spread(0.01, 2.0).min(1.0) } else { self.dice.spread(0.0005, 0.1) };
        let mut trouble = self.trouble(Kind::Cut, level, share, demand);
        trouble.keys = trouble.keys.replace("loss = 1\n", key);
        trouble
    }

    fn trouble(&mut self, kind: Kind, level: Level, share: f64, demand: Demand) -> Trouble {
        let mut trouble = Trouble {
            keys: self.targets(level, share),
            at_s: FIRST_FAULT_S + self.dice.between(0.0, 1.5),
            for_s: Some(self.dice.spread(0.08, 12.0)),
            repeat: self.dice.pick(&[1, 1, 1, 1, 1, 2, 3]),
            gap_s: self.dice.spread(0.05, 1.0),
            stagger_s: self.dice.sometimes(3, 0.0, 0.02, 2.0),
        };
        let is_of_processes = matches!(kind, Kind::Pause | Kind::Slow | Kind::Crash | Kind::CrashLoop | Kind::Churn);
        if is_of_processes && level == Level::Desks && self.dice.one_in(4) {
            trouble.keys += "subscriber = 0\n";
        }
        let link = format!("kind = 'link'\ndir = '{}'\n", self.direction(level));
        trouble.keys += &match kind {
            Kind::Cut => link + "loss = 1\n",
            Kind::Forget => "kind = 'forget'\n".to_owned(),
            Kind::HeavyLoss => {
                let (loss, burst_ms) = (self.dice.spread(0.06, 0.9), self.dice.sometimes(2, 0.0, 0.5, 200.0));
                format!("{link}loss = {loss}\nburst_ms = {burst_ms}\n")
            }
            Kind::NarrowLink => {
                let is_port = matches!(level, Level::Desks | Level::Publishers);
                let gbit = if is_port { demand.port_gbit } else { demand.uplink_gbit } * self.dice.spread(0.1, 3.0);
                let buffer_kib = (gbit * 1e9 / 8.0 / 1024.0 * self.dice.spread(0.0005, 0.2)).clamp(16.0, 65_536.0);
                format!("{link}gbit = {}\nbuffer_kib = {}\n", readable(gbit), buffer_kib.round())
            }
            Kind::ChangedPath if self.dice.one_in(2) => format!("kind = 'link'\n{}", self.disorder(30.0)),
            Kind::ChangedPath => format!("{link}delay_us = {}\n", self.dice.spread(500.0, 40_000.0)),
            Kind::Pause => "kind = 'pause'\n".to_owned(),
            Kind::Slow => {
                format!("kind = 'slow'\nmsgs_per_s = {}\n", readable(demand.msgs_per_s * self.dice.spread(0.01, 3.0)))
            }
            Kind::Crash => {
                // A mass start.
                if level == Level::Desks && self.dice.one_in(4) {
                    (trouble.at_s, trouble.for_s, trouble.repeat) = (-1.0, Some(self.dice.between(1.0, 3.0)), 1);
                }
                "kind = 'crash'\n".to_owned()
            }
            Kind::CrashLoop => {
                (trouble.for_s, trouble.gap_s) = (Some(self.dice.spread(0.005, 0.3)), self.dice.spread(0.02, 0.9));
                trouble.repeat = self.dice.count(3, (3.0 / trouble.gap_s).min(12.0) as usize);
                "kind = 'crash'\n".to_owned()
            }
            Kind::Clock => format!("kind = 'clock'\nstep_ms = {}\n", self.dice.between(-100_000.0, 100_000.0)),
            Kind::Churn => {
                (trouble.for_s, trouble.gap_s) = (None, self.dice.spread(0.1, 1.0));
                (trouble.repeat, trouble.stagger_s) = ((3.0 / trouble.gap_s) as usize, self.dice.between(0.0, 1.0));
                let fewest = self.centre.groups.iter().map(|group| group.topics).min().unwrap_or(1);
                let (topics, regions) = (self.dice.count(1, fewest), self.dice.pick(&[0, 0, 1, 3]));
                format!("kind = 'resubscribe'\ntopics = {topics}\nmove = {regions}\n")
            }
        };
        trouble
    }

    /// The keys `on` and `pick`, for a run of neighbours that make up about `share` of a level.
    fn targets(&mut self, level: Level, share: f64) -> String {
        let centre = self.centre;
        let group = &centre.groups[self.dice.whole(0, centre.groups.len() - 1)];
        let feed = &centre.feeds[self.dice.whole(0, centre.feeds.len() - 1)];
        let part_of = |whole: usize| (whole as f64 * share).ceil() as usize;
        let (hosts, publishers) = (part_of(centre.desk_hosts()), part_of(centre.publishers()));
        let (on, among, count) = match level {
            Level::Desks if hosts <= group.hosts && self.dice.one_in(3) => (group.name, 0..group.hosts, hosts),
            Level::Desks => ("desks", 0..centre.desk_hosts(), hosts),
            Level::Publishers if publishers <= feed.publishers => (feed.name, 0..feed.publishers, publishers),
            Level::Publishers => ("publishers", 0..centre.publishers(), publishers),
            Level::DeskRacks => ("racks", centre.desk_racks.clone(), part_of(centre.desk_racks.len())),
            Level::PublisherRacks => {
                // Racks are numbered only as far as the last that is used.
                let racks = centre.publisher_racks.min(centre.desk_racks.end);
                ("racks", 0..racks, part_of(racks))
            }
        };
        let first = self.dice.whole(among.start, among.end - count);
        format!("on = '{on}'\npick = [{first}, {}]\n", first + count - 1)
    }

    fn any_level(&mut self) -> Level {
        use Level::*;
        self.dice.pick(&[Desks, Desks, DeskRacks, DeskRacks, Publishers, Publishers, PublisherRacks])
    }

    /// Mostly the way that messages go, and sometimes only the way back.
    fn direction(&mut self, level: Level) -> &'static str {
        let (forth, back) =
            if matches!(level, Level::Desks | Level::DeskRacks) { ("down", "up") } else { ("up", "down") };
        self.dice.pick(&["both", "both", "both", forth, forth, back])
    }

    fn disorder(&mut self, longest_ms: f64) -> String {
        let (duplicate, reorder) = (self.dice.sometimes(2, 0.0, 0.001, 0.05), self.dice.spread(0.001, 0.3));
        let reorder_ms = self.dice.spread(0.05, longest_ms);
        format!("dir = 'both'\nduplicate = {duplicate}\nreorder = {reorder}\nreorder_ms = {reorder_ms}\n")
    }
}

impl Trouble {
    pub fn ends_s(&self) -> f64 {
        self.at_s + self.stagger_s + self.every_s() * self.repeat as f64 - self.gap_s
    }

    fn every_s(&self) -> f64 {
        readable(self.for_s.unwrap_or(0.0) + self.gap_s)
    }

    pub fn text(&self) -> String {
        let mut text = format!("\n[[fault]]\n{}at_s = {}\n", self.keys, readable(self.at_s));
        if let Some(for_s) = self.for_s {
            text += &format!("for_s = {}\n", readable(for_s));
        }
        if self.repeat > 1 {
            text += &format!("repeat = {}\nevery_s = {}\n", self.repeat, self.every_s());
        }
        if self.stagger_s > 0.0 {
            text += &format!("stagger_s = {}\n", self.stagger_s);
        }
        text
    }
}
