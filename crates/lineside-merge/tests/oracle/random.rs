//! Seeded random scenarios, in which faults and features overlap freely.
//!
//! `MERGE_SEEDS=1000000..1100000` runs other seeds than the usual ones.

use std::collections::BTreeMap;
use std::ops::Range;

use lineside_merge::{Config, Kind, Position, Rights};
use lineside_oracle::{Breach, Entitlement, Item, Tick, Verdict};

use crate::desk::Desk;
use crate::source::{NAMES, TIME_TO_START, WINDOW, config, kind_of, time};
use crate::world::{Health, LinkFault, QUICK_ROUND_TRIPS, World};

const FAULTS_END: Tick = 200;
const CALM_FROM: Tick = FAULTS_END + 3 * WINDOW;
const PATTERNS: [&str; 8] = ["", "", "m.", "s.", "m.a", "m.b", "s.a", "s.b"];

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Weather {
    /// Anything fails at any time, all members at once too.
    Chaos,
    /// One host at a time is sound and reachable, and that duty moves. Nothing may be lost or fall behind.
    Served,
    /// One host stays sound, and desks are cut off or paused for up to half a window. Nothing may be lost.
    ShortCuts,
    /// In each tick, one host or the other may miss all that the source writes. Nothing may be lost or fall behind.
    Holes,
}

pub struct Scenario {
    pub world: World,
    pub weather: Weather,
    /// The chances in each tick of a fault, of a new run, and of a change of subscription.
    failing: f64,
    restarting: f64,
    resubscribing: f64,
    on_duty: Option<usize>,
    /// For each host, when its fault ends, and since when it has been sound and reachable.
    fault_ends: Vec<Option<Tick>>,
    sound_since: Vec<Tick>,
    /// For each desk, when it first subscribes, and when it was last disturbed.
    starts: Vec<Tick>,
    disturbed_at: Vec<Tick>,
}

impl Scenario {
    pub fn new(seed: u64) -> Self {
        use Weather::*;
        let weather =
            [Chaos, Served, Chaos, ShortCuts, Chaos, Served, Chaos, Holes, Chaos, Chaos][(seed % 10) as usize];
        let hosts = if weather == Holes { 2 } else { 2 + (seed / 10 % 3) as usize };
        let mut world = World::new(seed, hosts);
        let mut rng = world.rng.fork();
        world.has_state = weather != Holes && rng.u8(..5) < 3;
        world.retiring = rng.choice([0.0, 0.2, 0.6]).unwrap();
        world.page_size = rng.choice([1, 2, NAMES.len()]).unwrap();
        // With slow round trips, a member that lags by the whole skew cannot keep a new topic current.
        if matches!(weather, Chaos | ShortCuts) && rng.u8(..4) > 0 {
            world.round_trips = 0;
        }
        if weather == Holes {
            world.hosts[1].lag = world.hosts[0].lag;
        }
        world.hosts[hosts - 1].is_rogue = hosts == 4;
        (0..hosts).for_each(|host| world.open(host, 0));
        for _ in 0..3 {
            let current_from = if matches!(weather, Served | Holes) { 0 } else { CALM_FROM };
            let (max_held_bytes, compared_events) =
                (rng.choice([0, 300, 1 << 20]).unwrap(), rng.choice([1, 64]).unwrap());
            let [max_history, max_spans, max_unlisted] =
                [[16, 4096], [0, 4096], [0, 1]].map(|it| rng.choice(it).unwrap());
            // A short history dates the start of a stall early, so it can bring an open notice though nothing is lost.
            let max_history = if weather == Chaos { max_history } else { config().max_history };
            let config = Config { max_held_bytes, compared_events, max_history, max_spans, max_unlisted, ..config() };
            let mut desk = Desk::new(config, Entitlement { loses_nothing: weather != Chaos, current_from });
            desk.set_rights(3, Rights::Partial);
            world.desks.push(desk);
        }
        Self {
            weather,
            failing: rng.choice([0.01, 0.03, 0.08]).unwrap(),
            restarting: rng.choice([0.0, 0.0, 0.01, 0.04]).unwrap(),
            resubscribing: rng.choice([0.0, 0.05, 0.3]).unwrap(),
            on_duty: (weather != Chaos).then_some(0),
            fault_ends: vec![None; hosts],
            sound_since: vec![0; hosts],
            starts: vec![if weather == Chaos { 1 } else { 15 }, rng.u64(15..100), rng.u64(15..FAULTS_END)],
            disturbed_at: vec![0; 3],
            world,
        }
    }

    pub fn run(&mut self) -> Verdict {
        while self.world.now < FAULTS_END {
            self.vary_source();
            self.vary_subscriptions()?;
            self.vary_hosts();
            self.vary_desks();
            self.world.step()?;
        }
        self.world.links.clear();
        self.world.round_trips = QUICK_ROUND_TRIPS;
        for host in 0..self.world.hosts.len() {
            self.mend(host);
        }
        for desk in &mut self.world.desks {
            (desk.paused_until, desk.pace) = (0, usize::MAX);
            (0..3).for_each(|host| desk.set_rights(host, Rights::WholeFeed));
        }
        self.world.run_for(CALM_FROM + 10 - FAULTS_END)?;
        self.world.finish()
    }

    fn chance(&mut self, chance: f64) -> bool {
        self.world.rng.f64() < chance
    }

    fn spell(&mut self) -> Tick {
        let longest = self.world.rng.choice([5, 20, 50, 150]).unwrap();
        self.world.rng.u64(1..=longest)
    }

    fn vary_source(&mut self) {
        if self.world.now > 5 && self.chance(self.restarting) {
            let is_clean = self.weather != Weather::Chaos || self.chance(0.5);
            let (step, world) = (if is_clean || self.chance(0.7) { 1 } else { 3 }, &mut self.world);
            let run = world.source.top().run;
            if is_clean {
                world.source.add(Position::end_of(run), world.now, None);
            }
            world.source.add(Position::start_of(run + step), world.now, None);
            for name in (0..NAMES.len()).filter(|&name| world.has_state && kind_of(name) == Kind::State) {
                if let Some(keys) =
                    world.rng.choice([None, Some([0; 3]), Some([run as u8, 0, 0]), Some([0, 9, 0])]).unwrap()
                {
                    world.source.load(name, keys);
                }
            }
        }
        for name in 0..NAMES.len() {
            if (self.world.has_state || kind_of(name) == Kind::Messages) && (self.world.now == 1 || self.chance(0.03)) {
                self.world.rates[name] = self.world.rng.choice([0.0, 0.0, 0.0, 0.03, 0.2, 0.6]).unwrap();
            }
        }
        if self.chance(0.1) {
            self.world.add(None);
        }
    }

    fn vary_subscriptions(&mut self) -> Verdict {
        let now = self.world.now;
        for index in 0..self.starts.len() {
            // A desk that is entitled to everything does not rewind while it is cut off, or the window would not do.
            let may_act = self.weather == Weather::Chaos || now > self.disturbed_at[index];
            if now < self.starts[index].max(self.world.desks[index].paused_until) {
                continue;
            }
            while self.world.desks[index].history.is_empty() && self.world.desks[index].requests.is_empty()
                || self.chance(self.resubscribing)
            {
                let World { rng, desks, source, has_state, .. } = &mut self.world;
                let (desk, mut pattern) = (&mut desks[index], rng.choice(PATTERNS).unwrap());
                if let Some(&request) = rng.choice(&desk.requests).filter(|_| desk.requests.len() > 2 || rng.bool()) {
                    desk.unsubscribe(source, now, request.id)?;
                    if rng.bool() {
                        continue;
                    }
                    pattern = request.pattern;
                }
                let longest = if self.weather == Weather::Chaos { 100 } else { 5 * Tick::from(may_act) };
                let rewind = rng.choice([0, 0, 0, 2, 5, 10, 25, 100]).unwrap().min(longest);
                let pattern = if *has_state { pattern } else { ["m.", pattern][usize::from(pattern.starts_with('m'))] };
                desk.subscribe(now, pattern, rewind, rng.choice([None, None, Some(4), Some(16)]).unwrap());
                if self.weather == Weather::ShortCuts && may_act {
                    self.disturbed_at[index] = now;
                }
            }
        }
        Ok(())
    }

    fn vary_hosts(&mut self) {
        let (now, hosts) = (self.world.now, self.world.hosts.len());
        if self.weather == Weather::Holes {
            let missing = self.world.rng.usize(..8);
            let health = |host| if host == missing { Health::Missing(10) } else { Health::Sound };
            return (0..hosts).for_each(|host| self.world.hosts[host].health = health(host));
        }
        for host in 0..hosts {
            if self.fault_ends[host].is_some_and(|end| end <= now) {
                self.mend(host);
            }
            let is_late = |it: &crate::member::Member| {
                it.closed_at.is_none() && it.ledger.pledge(time(now)).lease.is_none_or(|it| it.until < time(now + 3))
            };
            let is_unreachable = (0..3).any(|desk| self.world.link(host, desk).is_some());
            if self.fault_ends[host].is_some() || is_unreachable || self.world.hosts[host].members.iter().any(is_late) {
                self.sound_since[host] = now;
            }
        }
        if self.weather == Weather::Served {
            let mature = Vec::from_iter((0..hosts.min(3)).filter(|&host| self.sound_since[host] + WINDOW < now));
            self.on_duty = self.world.rng.choice(mature).or(self.on_duty);
        }
        for host in 0..hosts {
            if Some(host) != self.on_duty && self.fault_ends[host].is_none() && self.chance(self.failing) {
                self.fail(host);
            }
        }
        if self.chance(self.failing * 2.0) {
            use LinkFault::*;
            let fault = (self.world.rng.choice([Cut, Cut, Lossy, Slow, Deaf]).unwrap(), now + self.spell());
            let (one_host, one_desk, reach) =
                (self.world.rng.usize(..hosts), self.world.rng.usize(..3), self.world.rng.u8(..3));
            for (host, desk) in (0..hosts).flat_map(|host| (0..3).map(move |desk| (host, desk))) {
                if (reach == 1 || host == one_host) && (reach == 2 || desk == one_desk) && Some(host) != self.on_duty {
                    self.world.links.insert((host, desk), fault);
                }
            }
        }
    }

    fn vary_desks(&mut self) {
        let (now, index) = (self.world.now, self.world.rng.usize(..3));
        if self.weather == Weather::Chaos && self.chance(self.failing * 2.0) {
            let spell = self.spell();
            let World { rng, desks, .. } = &mut self.world;
            let desk = &mut desks[index];
            match rng.u8(..4) {
                0 => desk.paused_until = now + spell,
                1 => {
                    (desk.pace, desk.inbox_items) =
                        (rng.choice([0, 1, 1, usize::MAX]).unwrap(), rng.choice([20, 500]).unwrap())
                }
                _ => desk.set_rights(rng.usize(..3), rng.choice([Rights::Partial, Rights::WholeFeed]).unwrap()),
            }
        }
        let is_settled = now > self.disturbed_at[index].max(self.starts[index]) + TIME_TO_START;
        if self.weather == Weather::ShortCuts && is_settled && self.chance(0.2) {
            let ticks = self.world.rng.u64(1..=WINDOW / 2);
            self.disturbed_at[index] = now + ticks + TIME_TO_START;
            if self.chance(0.3) {
                self.world.desks[index].paused_until = now + ticks;
            } else {
                self.world.cut(index, ticks);
            }
        }
    }

    fn fail(&mut self, host: usize) {
        self.fault_ends[host] = Some(self.world.now + self.spell());
        let health = match self.world.rng.u8(..9) {
            0 | 1 => return self.world.crash(host),
            2 | 3 => return self.world.close(host),
            4 => return self.open_anywhere(host),
            5 => Health::Hung,
            6 => Health::Paused,
            7 if !self.world.has_state => Health::Missing(4),
            _ => Health::Crawling,
        };
        self.world.hosts[host].health = health;
    }

    /// Leaves the host sound, with one open member.
    fn mend(&mut self, host: usize) {
        (self.fault_ends[host], self.world.hosts[host].health) = (None, Health::Sound);
        let members = &mut self.world.hosts[host].members;
        let newest = members.iter().filter(|it| it.closed_at.is_none()).map(|it| it.id).max();
        members.retain(|it| it.closed_at.is_some() || Some(it.id) == newest);
        if newest.is_none() {
            self.open_anywhere(host);
        }
    }

    fn open_anywhere(&mut self, host: usize) {
        let furthest = self.world.rng.choice([0, 0, 8, 60, self.world.source.log.len()]).unwrap();
        let back = self.world.rng.usize(..=furthest);
        self.world.open(host, back);
    }
}

#[derive(Default)]
struct Outcome {
    counts: BTreeMap<String, u64>,
    breaches: Vec<(u64, Weather, Tick, Breach)>,
}

fn explore(seeds: impl Iterator<Item = u64>) -> Outcome {
    let mut outcome = Outcome::default();
    for seed in seeds {
        let mut scenario = Scenario::new(seed);
        if let Err(breach) = scenario.run() {
            outcome.breaches.push((seed, scenario.weather, scenario.world.now, breach));
        }
        for item in scenario.world.desks.iter().flat_map(|desk| &desk.history) {
            let label = match item {
                Item::Delivered { .. } => "Delivered".into(),
                Item::Loss { cause, .. } | Item::OpenLoss { cause, .. } => format!("{cause:?}"),
                Item::Closed(_) => "Closed".into(),
                Item::Dropped(_) => "Dropped".into(),
                Item::InStep { .. } => "InStep".into(),
                _ => continue,
            };
            *outcome.counts.entry(label).or_default() += 1;
        }
    }
    outcome
}

fn seeds() -> Range<u64> {
    let Ok(text) = std::env::var("MERGE_SEEDS") else { return 0..2000 };
    let range = text.split_once("..").and_then(|(first, end)| Some(first.parse().ok()?..end.parse().ok()?));
    range.expect("MERGE_SEEDS must be a range, such as 2000..3000")
}

#[test]
fn random_scenarios_break_no_rule() {
    let (seeds, threads) = (seeds(), std::thread::available_parallelism().map_or(1, usize::from).min(8));
    let mut total = Outcome::default();
    std::thread::scope(|scope| {
        let shares = (0..threads).map(|thread| seeds.clone().skip(thread).step_by(threads));
        for worker in Vec::from_iter(shares.map(|share| scope.spawn(|| explore(share)))) {
            let outcome = worker.join().unwrap();
            outcome.counts.into_iter().for_each(|(label, count)| *total.counts.entry(label).or_default() += count);
            total.breaches.extend(outcome.breaches);
        }
    });
    println!("seeds {seeds:?}: {:?}", total.counts);
    total.breaches.sort_by_key(|it| (it.3.rule, it.0));
    for like in total.breaches.chunk_by(|one, other| one.3.rule == other.3.rule) {
        println!("{} seeds break {:?}", like.len(), like[0].3.rule);
        for (seed, weather, tick, breach) in like.iter().take(3) {
            println!("  seed {seed}, {weather:?}, tick {tick}: {}", breach.detail);
        }
    }
    assert!(total.breaches.is_empty(), "{} seeds break a rule", total.breaches.len());
    // Every label occurs, so the scenarios have not stopped reaching some part of the merge.
    assert!(seeds.count() < 100 || total.counts.len() == 11, "some kind of event never came");
}
