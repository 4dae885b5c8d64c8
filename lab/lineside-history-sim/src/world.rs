//! One seeded world: some publishers, a feed of two members, a desk, and everything that can happen to them.

use std::collections::{BTreeMap, BTreeSet};
use std::net::{Ipv4Addr, SocketAddrV4};
use std::ops::RangeInclusive;
use std::time::Duration;

use lineside_history::Bookmark;
use lineside_history::follow::{Clocks, Limits};
use lineside_proto::{Cause, Destination, Event, Group, Instant, Loss, Membership, Seq, Settings};
use rand::{Rng, SeedableRng};

use crate::desk::{Desk, Network};
use crate::host::{Host, Odd, Process, Role, SourceLog, choose, payload};
use crate::reports::Reports;
use crate::{Breach, Judge, Oddity, Published, Rule, SimulatedDisk};

pub(crate) type Dice = rand_chacha::ChaCha8Rng;

pub(crate) const WALL_CLOCK: u64 = 1_800_000_000_000_000_000;
pub(crate) const BEGINNING: Instant = Instant::from_nanos(1_000_000_000_000_000);
const TICK: Duration = Duration::from_millis(10);
pub(crate) const FAULTS_FOR: Duration = Duration::from_secs(40);
pub(crate) const SETTLES_FOR: Duration = Duration::from_secs(25);
/// Nothing is published at the very end.
const DRAINS_FOR: Duration = Duration::from_secs(3);
const FEED: &str = "feed";

/// A fault that is put in on purpose, to see a rule fire.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Spoil {
    /// Now and then a message's payload is changed.
    Garble,
    /// The desk saves its bookmark a little before its other state.
    StaleBookmark,
    /// Now and then a message is handed over after the next one.
    Swap,
    /// Notices of loss are dropped.
    HideLosses,
    /// Disks say that they have synced, and have not.
    LyingDisks,
    /// A notice of loss comes with each `NewEpoch`.
    CryWolf,
    /// `Behind` is dropped.
    HideBehind,
    /// `Current` is dropped.
    HideCurrent,
    /// Histories are given more room than they are judged by.
    Hoard,
    /// Messages stop coming once the faults are over, with a notice that stands for them.
    FallSilent,
    /// `Behind` is dropped once the faults are over.
    HideLateBehind,
    /// The counters are the live subscriber's.
    CountLive,
    /// Publishers are told that their histories have been read.
    ConfirmEarly,
}

/// What a world came to.
#[derive(Debug, Clone, Copy, Default)]
#[allow(missing_docs)]
pub struct Tally {
    pub owed: usize,
    pub delivered: usize,
    pub notices: usize,
    pub resumes: usize,
}

/// How much can go wrong.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd)]
pub(crate) enum Weather {
    /// The desk restarts, and publishers close and are replaced at once.
    Calm,
    /// There are also crashes, losses of power, pauses and cuts.
    Rough,
    /// Disks also fill, fail, rot and come back old or empty, and histories are short or out of reach.
    Harsh,
}

pub(crate) struct World {
    pub dice: Dice,
    pub weather: Weather,
    pub spoil: Option<Spoil>,
    pub is_traced: bool,
    pub now: Instant,
    pub settings: Settings,
    pub hosts: Vec<Host>,
    /// One for each run of the feed.
    pub logs: Vec<SourceLog>,
    pub trains: u32,
    pub truth: Vec<Published>,
    /// Each event that a host has said is on its disk, and when it first did.
    pub confirmed: BTreeMap<(usize, u8), Instant>,
    /// Those of the present tick.
    pub just_confirmed: Vec<(usize, u8)>,
    /// The events that a running member had jumped over when the desk gave them up. A later process may replay them.
    pub jumped_over: BTreeSet<(usize, u8)>,
    pub in_flight: Vec<(SocketAddrV4, Destination, Vec<u8>)>,
    pub network: Network,
    pub desk: Option<Desk>,
    pub desk_port: u16,
    pub desk_boots: u64,
    /// Whether its wall clock stands still in a reboot, and all that it has lost so.
    pub desk_clock_stops: bool,
    pub desk_clock_lost: Duration,
    pub desk_starts_at: Instant,
    pub desk_paused_until: Instant,
    pub desk_cut_until: Instant,
    /// The most events that it takes in a tick.
    pub desk_pace: u32,
    pub desk_slow_until: Instant,
    pub limits: Limits,
    pub oddities: Vec<Oddity>,
    /// A topic that the list denies, and until when.
    pub denial: Option<(String, Instant)>,
    /// All that it has ever denied.
    pub denied: BTreeSet<String>,
    /// The names that have had a stand-in.
    pub judge_apart: BTreeSet<String>,
    pub reports: Reports,
    pub origin: Option<Instant>,
    pub judge: Judge,
    pub saved: Option<(String, Judge)>,
    /// When the desk, in its last run, last had each plain publisher's answer.
    pub heard: BTreeMap<u64, Instant>,
    /// For each member, the first event that was published after a saved bookmark had its name.
    pub members_known: BTreeMap<u8, usize>,
    pub resumes: usize,
}

/// Runs the world of a seed. `SIM_TRACE=1` prints what happens in it.
pub fn run(seed: u64, spoil: Option<Spoil>) -> Result<Tally, Breach> {
    live_through(World::new(seed, spoil))
}

/// The same world, in which the desk's wall clock stands still while it reboots, and the publishers' are right.
pub fn run_with_stopping_clock(seed: u64) -> Result<Tally, Breach> {
    let mut world = World { desk_clock_stops: true, ..World::new(seed, None) };
    world.hosts.iter_mut().for_each(|it| it.skew = 0);
    live_through(world)
}

/// The same world with these oddities too, as far as its weather allows.
pub fn run_wider(seed: u64, oddities: &[Oddity]) -> Result<Tally, Breach> {
    let mut world = World::new(seed, None);
    world.widen(oddities);
    live_through(world)
}

/// A world with no chance faults, and two plain publishers. The wall clock of one is an hour slow throughout its first epoch,
/// which runs while the desk is off, before that has ever read its folder.
pub fn run_with_slow_first_epoch(seed: u64) -> Result<Tally, Breach> {
    let has_two_plain = |it: &World| it.hosts.iter().filter(|host| !host.is_member).count() == 2;
    let mut world = (seed * 1000..).map(|it| World::new(it * 4, None)).find(has_two_plain).expect("some world has");
    world.hosts.truncate(2);
    let at = |seconds| BEGINNING + Duration::from_secs(seconds);
    (world.weather, world.desk_starts_at, world.hosts[1].starts_at) = (Weather::Rough, at(1), at(0));
    (world.hosts[0].starts_at, world.hosts[0].skew, world.hosts[0].is_excused) = (at(5), -3600, true);
    world.settings.window = Duration::from_secs(2);
    while world.now < at(30) {
        world.now += TICK;
        if world.now == at(4) {
            (world.desk, world.desk_starts_at) = (None, at(20));
        } else if world.now == at(8) {
            world.hosts[0].skew = 0;
            world.restart(0);
        }
        world.take_turns()?;
    }
    let is_lost = |it: &Published| it.at < at(8) && it.author == world.hosts[0].author;
    let truth =
        Vec::from_iter(world.truth.iter().map(|it| Published { is_owed: it.is_owed && is_lost(it), ..it.clone() }));
    world.judge.conclude(&truth, |_| false, |_| false).map(|()| Tally::default())
}

fn live_through(mut world: World) -> Result<Tally, Breach> {
    while world.now < BEGINNING + FAULTS_FOR + SETTLES_FOR + DRAINS_FOR {
        world.now += TICK;
        if world.now < BEGINNING + FAULTS_FOR && world.dice.random_ratio(1, 120) {
            world.strike();
        }
        world.run_oddities();
        world.take_turns()?;
    }
    world.conclude()
}

impl World {
    fn new(seed: u64, spoil: Option<Spoil>) -> Self {
        let mut dice = Dice::seed_from_u64(lineside_seeds::drawn(seed));
        let weather = [Weather::Calm, Weather::Rough, Weather::Harsh, Weather::Harsh][seed as usize % 4];
        let is_harsh = weather == Weather::Harsh;
        let (plain, members) = (dice.random_range(0..3), 2 * u8::from(dice.random_bool(0.5)));
        let plain = plain.max(u8::from(members == 0));
        let host = |index: u8| {
            let (is_short, is_small) = (is_harsh && dice.random_ratio(1, 4), is_harsh && dice.random_ratio(1, 4));
            let disk = SimulatedDisk::default();
            spoil.filter(|&it| it == Spoil::LyingDisks).into_iter().for_each(|_| disk.lie_about_syncs());
            // A feed's first member is there from the start, so that no number is unpublished in a calm world.
            let delay = if index == plain || dice.random() { 0 } else { dice.random_range(0..20_000) };
            Host {
                index,
                role: Role::Usual,
                odd: Odd::default(),
                author: if index < plain { format!("p{index}") } else { FEED.to_owned() },
                is_member: index >= plain,
                keeps_history: weather == Weather::Calm || dice.random_ratio(5, 6),
                keep_for: Duration::from_secs(if is_short { dice.random_range(2..15) } else { 3600 }),
                keep_bytes: if is_small { 16_000 } else { 1 << dice.random_range(18..24) },
                waiting_bytes: if is_harsh && dice.random() { 3000 } else { 1 << 20 },
                disk,
                backup: None,
                processes: Vec::new(),
                starts_at: BEGINNING + Duration::from_millis(delay),
                paused_until: BEGINNING,
                disk_hangs_until: BEGINNING,
                disk_mends_at: BEGINNING,
                unreachable_until: BEGINNING,
                skew: dice.random_range(-5000..5000),
                is_excused: is_short || is_small,
                has_switched_history: false,
                is_gone: false,
                lives: 0,
            }
        };
        let mut hosts = Vec::from_iter((0..plain + members).map(host));
        hosts.iter_mut().filter(|it| it.keep_bytes > 16_000).for_each(|it| it.keep_bytes = it.keep_bytes.max(1 << 20));
        Self {
            weather,
            spoil,
            is_traced: std::env::var_os("SIM_TRACE").is_some(),
            now: BEGINNING,
            settings: Settings {
                window: Duration::from_secs([2, 3, 4, 20][dice.random_range(0..4)]),
                ..Settings::default()
            },
            hosts,
            logs: vec![Vec::new()],
            trains: 0,
            truth: Vec::new(),
            confirmed: BTreeMap::new(),
            just_confirmed: Vec::new(),
            jumped_over: BTreeSet::new(),
            in_flight: Vec::new(),
            network: Network::default(),
            desk: None,
            desk_port: 1000,
            desk_boots: 0,
            desk_clock_stops: false,
            desk_clock_lost: Duration::ZERO,
            desk_starts_at: BEGINNING + Duration::from_millis(dice.random_range(0..8000)),
            desk_paused_until: BEGINNING,
            desk_cut_until: BEGINNING,
            desk_pace: if dice.random() { 1000 } else { dice.random_range(4..20) },
            desk_slow_until: BEGINNING,
            limits: Limits { held_bytes: if dice.random() { 1 << 20 } else { 8000 }, ..Limits::default() },
            oddities: Vec::new(),
            denial: None,
            denied: BTreeSet::new(),
            judge_apart: BTreeSet::new(),
            reports: Reports::default(),
            origin: None,
            judge: Judge::default(),
            saved: None,
            heard: BTreeMap::new(),
            members_known: BTreeMap::new(),
            resumes: 0,
            dice,
        }
    }

    fn take_turns(&mut self) -> Result<(), Breach> {
        self.run_hosts()?;
        self.just_confirmed.drain(..).for_each(|it| _ = self.confirmed.entry(it).or_insert(self.now));
        self.carry();
        self.reports.note_hosts(&mut self.hosts);
        self.run_desk()
    }

    pub(crate) fn trace(&self, what: impl FnOnce() -> String) {
        if self.is_traced {
            println!("{:7.2} {}", (self.now - BEGINNING).as_secs_f64(), what());
        }
    }

    fn later(&mut self, most_millis: u64) -> Instant {
        let most = if self.dice.random() { most_millis } else { most_millis / 20 };
        (self.now + Duration::from_millis(self.dice.random_range(0..most))).min(BEGINNING + FAULTS_FOR + DRAINS_FOR)
    }

    fn strike(&mut self) {
        let kinds = match self.weather {
            Weather::Calm => 5,
            Weather::Rough => 12,
            Weather::Harsh => 21,
        };
        let usual = self.hosts.iter().filter(|it| it.role == Role::Usual).count();
        let (kind, index) = (self.dice.random_range(0..kinds), self.dice.random_range(0..usual));
        let (now, soon, late) = (self.now, self.later(3000), self.later(15_000));
        self.trace(|| {
            format!("** fault {kind} at host {index}, until {:?} or {:?}", soon - BEGINNING, late - BEGINNING)
        });
        let (host, dice) = (&mut self.hosts[index], &mut self.dice);
        match kind {
            0..3 if self.desk.is_some() => {
                self.desk = None;
                self.desk_starts_at = late;
                self.desk_boots += u64::from(kind == 0);
                self.desk_clock_lost += (late - now) * u32::from(kind == 0 && self.desk_clock_stops);
            }
            3 if host.paused_until <= now => {
                let confirmed = host.open().map(|it| it.close(now)).unwrap_or_default();
                self.just_confirmed.extend(confirmed.into_iter().map(|it| (it, index as u8)));
                host.starts_at = if self.weather == Weather::Calm { now.max(host.starts_at) } else { late };
            }
            4 if host.is_member && dice.random_ratio(1, 3) => self.begin_run(),
            5..8 => {
                host.disk.stop_after(dice.random_range(0..4));
                _ = host.open().map(|it| if kind == 5 && dice.random() { it.close(now) } else { it.write(now) });
                // Now and then it never comes back.
                host.is_gone |= !host.is_member && dice.random_ratio(1, 10);
                host.is_excused |= host.is_gone;
                (host.starts_at, host.paused_until) = (late, now);
                host.processes.clear();
                host.disk.restart();
                if kind > 5 {
                    host.disk.lose_power(dice);
                }
            }
            8 if dice.random() => host.paused_until = late,
            // The desk restarts, and cannot hear this host for a long time.
            8 => {
                (host.paused_until, self.desk_starts_at) =
                    ((now + Duration::from_secs(16)).min(BEGINNING + FAULTS_FOR), soon);
                self.desk = None;
            }
            9 => self.desk_paused_until = late,
            10 => self.desk_cut_until = late,
            11 => host.disk_hangs_until = soon,
            12 | 13 => {
                (host.disk_mends_at, host.disk_hangs_until) = (late, now);
                if kind == 12 { host.disk.set_full(true) } else { host.disk.set_failing(true) }
            }
            14 => host.disk_hangs_until = late,
            15 => (host.unreachable_until, host.is_excused) = (now + (late - now) * 3 / 2, true),
            16 => {
                host.disk.rot(dice);
                host.is_excused = true;
            }
            17 => host.backup = Some(host.disk.copy(dice.random())),
            18 | 19 => {
                _ = host.open().filter(|_| dice.random()).map(|it| it.close(now));
                host.processes.clear();
                let backup = host.backup.take().filter(|_| kind == 18);
                let old = std::mem::replace(
                    &mut host.disk,
                    backup.unwrap_or_else(|| SimulatedDisk::default().copy(dice.random())),
                );
                (host.backup, host.starts_at, host.is_excused) = (Some(old.copy(dice.random())), soon, true);
            }
            20 if dice.random_ratio(1, 3) => {
                (host.keeps_history, host.has_switched_history, host.is_excused) = (!host.keeps_history, true, true)
            }
            20 => host.skew -= dice.random_range(0..100) * i64::from(!self.desk_clock_stops),
            _ => {}
        }
    }

    /// The feed's source begins again. In a calm world every member finishes the old run first.
    fn begin_run(&mut self) {
        let (now, log) = (self.now, self.logs.last().unwrap());
        let is_level = |host: &Host| host.processes.last().is_some_and(|it| !it.is_closed && it.is_level_with(log));
        if self.weather == Weather::Calm && !self.hosts.iter().filter(|it| it.is_member && !it.is_stray()).all(is_level)
        {
            return;
        }
        // One that trails finishes the run in its own time.
        for host in self.hosts.iter_mut().filter(|it| it.is_member && !it.is_stray() && now >= it.odd.trails.1) {
            let (index, may_finish) = (host.index, is_level(host) && host.paused_until <= now);
            match host.open() {
                Some(process) if may_finish => {
                    process.protocol.finish(now).unwrap();
                    self.just_confirmed.extend(process.close(now).into_iter().map(|it| (it, index)));
                }
                _ => host.processes.clear(),
            }
        }
        self.logs.push(Vec::new());
    }

    fn run_hosts(&mut self) -> Result<(), Breach> {
        let (now, known) = (self.now, self.truth.len());
        let is_publishing = now < BEGINNING + FAULTS_FOR + SETTLES_FOR;
        // The source waits while no member reads it, or it would have events that nobody could know of.
        let log = self.logs.last().unwrap();
        let is_reading = |host: &Host| {
            let is_level = |it: &Process| !it.is_closed && it.run == self.logs.len() as u64 && it.is_level_with(log);
            host.is_member
                && !host.is_stray()
                && host.paused_until <= now
                && host.processes.last().is_some_and(is_level)
        };
        let reader = self.hosts.iter().position(is_reading);
        if is_publishing && reader.is_some() && self.dice.random_ratio(1, 3) {
            self.extend_source();
        }
        for index in 0..self.hosts.len() {
            let (run, log, dice) = (self.logs.len() as u64, self.logs.last().unwrap(), &mut self.dice);
            let host = &mut self.hosts[index];
            if now >= host.disk_mends_at {
                host.disk.set_full(false);
                host.disk.set_failing(false);
            }
            if now < host.paused_until {
                continue;
            }
            if host.open().is_none() && now >= host.starts_at.max(host.odd.is_away_until) && !host.is_gone {
                let run = run + if let Role::Stray { runs_ahead } = host.role { runs_ahead } else { 0 };
                let is_calm = self.weather == Weather::Calm;
                let back = if is_calm { 20 } else { dice.random_range(0..100_u64).saturating_sub(50) };
                let (room, is_spoilt) = (host.keep_bytes, self.spoil == Some(Spoil::Hoard));
                host.keep_bytes <<= 8 * u8::from(is_spoilt);
                host.start(now, &self.settings, (run, (log.len() as u64).saturating_sub(back)), dice);
                host.keep_bytes = room;
                let (name, epoch) = (host.author.clone(), host.processes.last().unwrap().protocol.epoch());
                let has_history = host.keeps_history;
                self.trace(|| format!("** host {index} starts {name} {epoch}, run {run}, history {has_history}"));
            }
            let (host, dice) = (&mut self.hosts[index], &mut self.dice);
            let (is_stray, lag) = (host.is_stray(), host.odd.trails.0 * u32::from(now < host.odd.trails.1));
            let (author, is_member, may_write) = (host.author.clone(), host.is_member, now >= host.disk_hangs_until);
            if let Some(process) = host.open() {
                if is_stray {
                    self.reports.strays.insert(process.protocol.epoch().0);
                    dice.random_ratio(1, 3).then(|| process.forge(now, &author));
                } else if is_member {
                    let log = &self.logs[process.run as usize - 1];
                    let misses = self.weather > Weather::Calm && reader != Some(index) && dice.random_ratio(1, 1000);
                    process.follow(now, log, &mut self.truth, misses && is_publishing, lag);
                    if process.run < run && process.is_level_with(log) {
                        process.protocol.finish(now).unwrap();
                        self.just_confirmed.extend(process.close(now).into_iter().map(|it| (it, index as u8)));
                    }
                } else if is_publishing && dice.random_ratio(1, 3) {
                    process.publish(now, &author, &mut self.truth, dice);
                }
                process.store.iter().for_each(|it| _ = it.pack());
                if may_write && dice.random_ratio(1, 10) {
                    self.just_confirmed.extend(process.write(now).into_iter().map(|it| (it, index as u8)));
                }
            }
            if host.disk.bytes() as u64 > host.keep_bytes * 5 / 4 + 16_000 {
                return Err(Breach(Rule::Bounded, format!("host {index} has {} bytes", host.disk.bytes())));
            }
            let mut buffer = [0; 1500];
            for process in &mut host.processes {
                while let Some(it) = process.protocol.poll_transmit(now, &mut buffer) {
                    let datagram = (process.address, it.to, buffer[..it.len].to_vec());
                    self.in_flight.extend((now >= host.odd.cut_until).then_some(datagram));
                }
            }
            host.processes.retain(|it| !it.protocol.is_finished(now));
        }
        let has_begun = self.origin.is_some_and(|origin| now > origin);
        self.truth[known..].iter_mut().for_each(|it| it.is_owed = has_begun && it.topic.starts_with("w."));
        Ok(())
    }

    fn extend_source(&mut self) {
        let (epoch, log) = (self.logs.len() as u64, self.logs.last_mut().unwrap());
        log.push(self.dice.random_ratio(9, 10).then_some(self.truth.len()));
        if log.last().unwrap().is_some() {
            let (topic, is_retirement) = choose(FEED, &mut self.trains, &mut self.dice);
            let payload = (!is_retirement).then(|| payload(self.truth.len(), &mut self.dice));
            let (author, stream, seq, at) = (FEED.to_owned(), topic.clone(), log.len() as u64, self.now);
            self.truth.push(Published {
                author,
                epoch,
                topic,
                stream,
                id: 0,
                seq,
                payload,
                at,
                last_published_at: at,
                is_owed: false,
                is_in_a_history: true,
            });
        }
    }

    fn desk_address(&self) -> SocketAddrV4 {
        SocketAddrV4::new(Ipv4Addr::new(10, 0, 0, 200), self.desk_port)
    }

    fn carry(&mut self) {
        let (now, desk_address) = (self.now, self.desk_address());
        let is_cut = now < self.desk_cut_until || now < self.desk_paused_until;
        for (from, to, bytes) in std::mem::take(&mut self.in_flight) {
            let is_lost = is_cut || (self.weather > Weather::Calm && self.dice.random_ratio(1, 100));
            let wants = |desk: &&mut Desk| match to {
                Destination::Group(group) => desk.groups.contains(&group),
                Destination::Peer(peer) => peer == desk_address,
            };
            if let Some(desk) = self.desk.as_mut().filter(wants).filter(|_| !is_lost && from != desk_address) {
                desk.live.handle_datagram(now, from, &bytes);
            }
            let awake = self
                .hosts
                .iter_mut()
                .filter(|it| it.paused_until.max(it.odd.cut_until) <= now)
                .flat_map(|it| &mut it.processes);
            for process in awake.filter(|it| it.address != from && !(from == desk_address && is_lost)) {
                if to == Destination::Peer(process.address) || to == Destination::Group(Group::CONTROL) {
                    process.protocol.handle_datagram(now, from, &bytes);
                }
            }
        }
        let reach = &mut *self.network.0.lock().unwrap();
        let is_open =
            |host: &&Host| !is_cut && now >= host.paused_until.max(host.unreachable_until).max(host.odd.cut_until);
        let processes = self.hosts.iter().filter(is_open).flat_map(|it| &it.processes);
        let stores = processes.filter_map(|it| Some((it.protocol.epoch().0, (it.store.clone()?, it.born_at))));
        reach.stores = stores.collect();
        (reach.now, reach.steps) = (now, self.dice.random_range(0..12));
    }

    /// A desk that has rebooted has another monotonic clock, which is as good as the same one under another name.
    fn clocks(&self) -> Clocks {
        Clocks {
            boot: Some(self.desk_boots),
            monotonic: self.now,
            wall: WALL_CLOCK + (self.now - self.desk_clock_lost).as_nanos(),
        }
    }

    fn open_desk(&mut self) {
        let clocks = self.clocks();
        let (text, judge) = self.saved.clone().unwrap_or_else(|| {
            let ago = Duration::from_millis(self.dice.random_range(0..10_000_u64).saturating_sub(5000));
            let origin = self.now - ago;
            self.truth.iter_mut().for_each(|it| it.is_owed = it.at > origin && it.topic.starts_with("w."));
            self.origin = Some(origin);
            (Bookmark::new("bus", vec!["w.>".to_owned()], clocks, ago).to_string(), Judge::default())
        });
        self.trace(|| format!("** the desk starts from {text}"));
        (self.desk_port, self.resumes, self.judge) = (self.desk_port + 1, self.resumes + 1, judge);
        self.saved = Some((text.clone(), self.judge.clone()));
        self.judge.restart();
        self.heard.clear();
        self.reports.restart();
        let (seed, rights) = (self.dice.random(), self.rights());
        self.desk = Some(Desk::open(text.parse().unwrap(), clocks, &self.settings, self.limits, rights, seed));
    }

    fn run_desk(&mut self) -> Result<(), Breach> {
        let now = self.now;
        if now < self.desk_paused_until || now < self.desk_starts_at {
            return Ok(());
        }
        if self.desk.is_none() {
            self.open_desk();
        }
        (self.judge.apart, self.judge.is_calm) = (self.judge_apart.clone(), self.weather == Weather::Calm);
        self.judge.denied.clone_from(&self.denied);
        let has_switched = |it: &&Host| it.has_switched_history || !it.keeps_history;
        self.judge.has_switched = self.hosts.iter().filter(has_switched).map(|it| it.author.clone()).collect();
        let (mut desk, mut buffer) = (self.desk.take().unwrap(), [0; 1500]);
        desk.live.note_drained(now);
        while let Some(it) = desk.live.poll_transmit(now, &mut buffer) {
            self.in_flight.push((self.desk_address(), it.to, buffer[..it.len].to_vec()));
        }
        while let Some(membership) = desk.live.poll_membership() {
            match membership {
                Membership::Join(group) => _ = desk.groups.insert(group),
                Membership::Leave(group) => _ = desk.groups.remove(&group),
                _ => {}
            }
        }
        let mut is_drained = false;
        let pace = if now < self.desk_slow_until { self.dice.random_ratio(1, 4).into() } else { self.desk_pace };
        for _ in 0..pace {
            let earlier =
                self.spoil.filter(|&it| it == Spoil::StaleBookmark).map(|_| desk.follower.bookmark(self.clocks()));
            is_drained = !desk.advance(now, &self.network);
            if !is_drained {
                self.hand_over(desk.follower.event(now))?;
            }
            // The rarest moments to save at are among notices.
            let is_notice = !is_drained && !matches!(desk.follower.event(now), Event::Message(_));
            if now < BEGINNING + FAULTS_FOR && self.dice.random_ratio(1, if is_notice { 15 } else { 150 }) {
                let bookmark = earlier.unwrap_or_else(|| desk.follower.bookmark(self.clocks()));
                self.trace(|| "** saved".to_owned());
                let text = bookmark.to_string();
                for host in self.hosts.iter().filter(|it| text.contains(&format!("{FEED}/{}", it.index))) {
                    self.members_known.entry(host.index).or_insert(self.truth.len());
                }
                self.saved = Some((text, self.judge.clone()));
            }
            if is_drained {
                break;
            }
        }
        let plain = desk.live.acquaintances(now).filter(|it| it.is_heard && it.run.is_none());
        self.heard.extend(plain.map(|it| (it.source.epoch.0, now)));
        if is_drained && now > desk.opened_at && self.dice.random_ratio(1, 20) {
            // A feed is current while it has all that a live member has read, though a dead one may have read more.
            self.judge.check_screen(now, &self.truth, |author| author != FEED || self.weather == Weather::Calm)?;
        }
        self.check_reports(&mut desk, is_drained)?;
        self.desk = Some(desk);
        Ok(())
    }

    fn hand_over(&mut self, event: Event<'_>) -> Result<(), Breach> {
        self.trace(|| match event {
            Event::Message(it) => {
                format!("{} {} {} #{} {:?}", it.source.epoch, it.topic, it.seq, it.topic_id.0, it.age)
            }
            notice => format!("{notice:?}"),
        });
        self.reports.count(event);
        if let Event::Loss(Loss { source, first, last: Some(last), .. }) = event {
            self.note_given_up(source.epoch.0, first.0..=last.0);
        }
        let is_settling = self.now > BEGINNING + FAULTS_FOR;
        match (self.spoil, event) {
            // Any subscriber is told that a stray has gone, since it might have had a topic that is open to anyone.
            (_, Event::Loss(it)) if self.reports.strays.contains(&it.source.epoch.0) => Ok(()),
            (Some(Spoil::HideLateBehind), Event::Behind(_)) if is_settling => Ok(()),
            (Some(Spoil::FallSilent), Event::Message(it)) if is_settling => {
                let loss = Loss::new(it.source, it.stream, Seq(1), None, Cause::Expired);
                self.judge.hear(self.now, Event::Loss(loss), &self.truth)
            }
            (Some(Spoil::HideLosses), Event::Loss(_))
            | (Some(Spoil::HideBehind), Event::Behind(_))
            | (Some(Spoil::HideCurrent), Event::Current(_)) => Ok(()),
            (Some(Spoil::CryWolf), Event::NewEpoch(source)) => {
                let loss = Loss::new(source, Loss::UNNAMED, Seq(1), None, Cause::Expired);
                [event, Event::Loss(loss)].into_iter().try_for_each(|it| self.judge.hear(self.now, it, &self.truth))
            }
            (Some(Spoil::Garble), Event::Message(mut message)) if message.payload.len() > 30 => {
                message.payload = &message.payload[..30];
                self.judge.hear(self.now, Event::Message(message), &self.truth)
            }
            (Some(Spoil::Swap), Event::Message(message)) if message.stream != message.topic => {
                // The stream's next message comes first, if it is of another topic and exists yet.
                let is_next = |it: &&Published| {
                    it.epoch == message.source.epoch.0 && it.stream == message.stream && it.seq == message.seq.0 + 1
                };
                if let Some(next) = self.truth.iter().find(is_next).filter(|it| it.topic != message.topic && it.is_owed)
                {
                    let mut early = message;
                    (early.topic, early.seq.0, early.payload) = (&next.topic, next.seq, next.payload.as_ref().unwrap());
                    _ = self.judge.hear(self.now, Event::Message(early), &self.truth);
                }
                self.judge.hear(self.now, event, &self.truth)
            }
            _ => self.judge.hear(self.now, event, &self.truth),
        }
    }

    fn note_given_up(&mut self, run: u64, numbers: RangeInclusive<u64>) {
        let is_named = |it: &Published| it.author == FEED && it.epoch == run && numbers.contains(&it.seq);
        for (index, event) in self.truth.iter().enumerate().filter(|it| is_named(it.1)) {
            for host in self.hosts.iter().filter(|it| it.is_member && !self.confirmed.contains_key(&(index, it.index)))
            {
                let has_passed = |it: &Process| it.has_passed(index, event);
                let has_jumped = !host.processes.is_empty() && host.processes.iter().all(has_passed);
                self.jumped_over.extend(has_jumped.then_some((index, host.index)));
            }
        }
    }

    fn conclude(&self) -> Result<Tally, Breach> {
        let must_come = |index: usize| {
            // A hole in a feed waits only briefly for a member that the desk has never heard, and one with no history may lead
            // the desk on to another run.
            let members = || self.hosts.iter().filter(|it| it.is_member && !it.is_stray());
            let all_keep = members().all(|it| it.keeps_history && !it.has_switched_history);
            let is_known = |host: &Host| {
                self.weather == Weather::Calm
                    || (all_keep && self.members_known.get(&host.index).is_some_and(|&it| it <= index))
            };
            let has_jumped = |host: &Host| self.jumped_over.contains(&(index, host.index));
            let is_owed_by = |host: &Host| !host.is_excused && (!host.is_member || is_known(host)) && !has_jumped(host);
            // In a crash loop, a member may first save a number long after the others have jumped over it.
            let given_up_at = || self.judge.given_up_at(&self.truth[index]).filter(|_| self.has(Oddity::CrashLoop));
            let was_in_time = |&saved_at: &Instant| given_up_at().is_none_or(|at| saved_at < at);
            self.hosts
                .iter()
                .any(|host| is_owed_by(host) && self.confirmed.get(&(index, host.index)).is_some_and(was_in_time))
        };
        // The live subscriber's own promises say when a life that nobody has on disk is named.
        let has_left_no_trace = |it: &Published| {
            let mut hosts = self.hosts.iter().filter(|host| host.author == it.author && !host.is_stray());
            hosts.any(|host| !host.keeps_history || host.is_excused)
                // A spare host leaves no mark in the usual folder.
                && (self.reports.spares.contains(&it.epoch) || !self.judge.knew_before(it, &self.truth))
                && self.heard.get(&it.epoch).is_none_or(|&at| at < it.at)
        };
        self.check_it_goes_on()?;
        // What the list has refused is named once a publisher with that history is heard and may publish it.
        let is_never_named = |it: &Published| {
            let is_gone = self.hosts.iter().any(|host| host.author == it.author && host.is_gone);
            self.denied.contains(&it.topic) && (is_gone || !it.is_in_a_history)
        };
        let mut truth = self.truth.clone();
        truth.iter_mut().for_each(|it| it.is_owed &= !is_never_named(it));
        self.judge.conclude(&truth, must_come, has_left_no_trace)?;
        if self.weather == Weather::Calm {
            self.judge.check_calm()?;
        }
        let topics = Vec::from_iter(
            self.hosts
                .iter()
                .filter(|it| !it.is_gone && it.role == Role::Usual)
                .map(|it| format!("w.{}.busy", it.author)),
        );
        self.judge.check_current(topics.iter().map(String::as_str).chain([">"]))?;
        let (delivered, notices) = self.judge.counts();
        Ok(Tally { owed: self.truth.iter().filter(|it| it.is_owed).count(), delivered, notices, resumes: self.resumes })
    }
}
