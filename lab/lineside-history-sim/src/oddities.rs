//! What a wider world adds: strays and lists, scopes, wrong clocks, stand-ins, crash loops, trailing members, a slow
//! application and small tables. Each world has a few of these, so that one does not excuse what another must not cost.

use std::sync::Arc;
use std::time::Duration;

use lineside_history::follow::Limits;
use lineside_proto::{Grant, Instant, Rights};
use rand::Rng;

use crate::SimulatedDisk;
use crate::host::{Host, Role};
use crate::world::{BEGINNING, FAULTS_FOR, Weather, World};

/// A kind of trouble that only wider worlds have.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Oddity {
    /// The desk has a list of publishers, and a process that it refuses takes the name of a publisher or a member.
    Stray,
    /// That list denies a topic for a time.
    MistakenList,
    /// A publisher runs for a time with a scope that has no wanted topic.
    Scope,
    /// A publisher's wall clock is stepped by up to an hour, either way.
    Clock,
    /// A publisher is cut off, and another starts from a copy of its folder.
    StandIn,
    /// A publisher runs once on a spare host, with an empty folder.
    SpareHost,
    /// A publisher crashes again and again.
    CrashLoop,
    /// A member is seconds behind the source, and goes on with a run that the other has left.
    TrailingMember,
    /// The application is very slow for a time.
    SlowDesk,
    /// The follower's tables hold a few entries.
    SmallTables,
}

impl Oddity {
    /// Every kind.
    pub const ALL: [Self; 10] = [
        Self::Stray,
        Self::MistakenList,
        Self::Scope,
        Self::Clock,
        Self::StandIn,
        Self::SpareHost,
        Self::CrashLoop,
        Self::TrailingMember,
        Self::SlowDesk,
        Self::SmallTables,
    ];

    /// Whether it is no fault, and so must bring no notice.
    fn is_harmless(self) -> bool {
        matches!(self, Self::Stray | Self::Scope | Self::Clock | Self::SlowDesk)
    }
}

impl World {
    pub(crate) fn widen(&mut self, oddities: &[Oddity]) {
        let is_allowed = |it: &Oddity| self.weather > Weather::Calm || it.is_harmless();
        self.oddities = oddities.iter().copied().filter(is_allowed).collect();
        if self.has(Oddity::SmallTables) {
            self.limits = Limits { held_bytes: 3000, lives: 2, ..self.limits };
            if self.dice.random_ratio(1, 3) {
                // A desk that has had to drop cursors gives up its backlog.
                self.limits.cursors = 10;
                self.hosts.iter_mut().for_each(|it| it.is_excused = true);
            }
        }
        if self.has(Oddity::Stray) {
            let model = self.dice.random_range(0..self.hosts.len());
            let runs_ahead = self.dice.random_range(0..2) * 6;
            let stray = self.add_host(model, Role::Stray { runs_ahead }, SimulatedDisk::default());
            (stray.starts_at, stray.keeps_history) = (Instant::NEVER, true);
        }
    }

    pub(crate) fn has(&self, oddity: Oddity) -> bool {
        self.oddities.contains(&oddity)
    }

    /// The desk's list, if it has one.
    pub(crate) fn rights(&self) -> Option<Arc<Rights>> {
        if !self.has(Oddity::Stray) && !self.has(Oddity::MistakenList) {
            return None;
        }
        let mut rights = Rights::default();
        let listed_hosts = "10.0.0.0/26".parse().unwrap();
        for host in self.hosts.iter().filter(|it| it.role == Role::Usual) {
            let grant = Grant { names: Some(vec![host.author.clone()]), addresses: Some(vec![listed_hosts]) };
            rights.add(&format!("w.{}.>", host.author), grant).unwrap();
        }
        if let Some((topic, _)) = &self.denial {
            rights.add(topic, Grant { names: Some(Vec::new()), addresses: None }).unwrap();
        }
        Some(Arc::new(rights))
    }

    /// Call it at each tick of a wider world.
    pub(crate) fn run_oddities(&mut self) {
        let now = self.now;
        if self.denial.take_if(|it| now >= it.1).is_some() {
            self.give_list();
        }
        for host in &mut self.hosts {
            let has_run_for =
                |millis| host.processes.last().is_some_and(|it| now - it.born_at >= Duration::from_millis(millis));
            if now < host.odd.crashes_until && has_run_for(self.dice.random_range(50..3000)) {
                host.processes.clear();
            }
            if host.odd.stops_at.take_if(|it| now >= *it).is_some() {
                _ = host.open().map(|it| it.close(now));
                host.starts_at = Instant::NEVER;
            }
            if host.odd.is_out_of_scope && now >= BEGINNING + FAULTS_FOR {
                _ = host.open().map(|it| it.close(now));
                host.odd.is_out_of_scope = false;
            }
        }
        if now < BEGINNING + FAULTS_FOR && !self.oddities.is_empty() && self.dice.random_ratio(1, 300) {
            let oddity = self.oddities[self.dice.random_range(0..self.oddities.len())];
            self.begin(oddity);
        }
    }

    fn begin(&mut self, oddity: Oddity) {
        let usual = self.hosts.iter().filter(|it| it.role == Role::Usual).count();
        let (index, now) = (self.dice.random_range(0..usual), self.now);
        let late = (now + Duration::from_millis(self.dice.random_range(2000..15_000))).min(BEGINNING + FAULTS_FOR);
        self.trace(|| format!("** {oddity:?} at host {index}, until {:?}", late - BEGINNING));
        let host = &self.hosts[index];
        let has_spare = self.hosts.iter().any(|it| it.role == Role::Spare && it.author == host.author);
        let is_plain = !host.is_member && host.paused_until <= now && !host.is_gone;
        // Where a history is first read rests on its clock, so that is stepped only once the desk has a place in it.
        let is_bookmarked = self.saved.as_ref().is_some_and(|it| it.1.has_had(&host.author)) && !host.is_excused;
        match oddity {
            Oddity::Stray => {
                let stray = self.hosts.iter_mut().find(|it| matches!(it.role, Role::Stray { .. })).unwrap();
                (stray.starts_at, stray.odd.stops_at) = (now, Some(late));
                stray.unreachable_until = if self.dice.random() { Instant::NEVER } else { now };
            }
            Oddity::MistakenList if self.denial.is_none() && !host.is_member && host.keeps_history => {
                self.denial = Some((format!("w.{}.busy", host.author), late));
                self.denied.extend(self.denial.iter().map(|it| it.0.clone()));
                self.hosts[index].is_excused = true;
                self.give_list();
            }
            Oddity::Scope if is_plain => {
                self.hosts[index].odd.is_out_of_scope ^= true;
                self.restart(index);
            }
            Oddity::Clock if is_bookmarked && host.paused_until <= now && host.keeps_history => {
                self.hosts[index].skew += self.dice.random_range(-3600..3600);
                self.restart(index);
            }
            Oddity::StandIn if is_plain && !has_spare => {
                let copy = host.disk.copy(self.dice.random());
                let starts_at = now + Duration::from_millis(self.dice.random_range(500..2000));
                let stops_at = late + Duration::from_millis(self.dice.random_range(0..2000));
                (self.hosts[index].odd.cut_until, self.hosts[index].is_excused) = (late, true);
                self.judge_apart.insert(self.hosts[index].author.clone());
                let stand_in = self.add_host(index, Role::Spare, copy);
                (stand_in.starts_at, stand_in.odd.stops_at) = (starts_at, Some(stops_at));
            }
            Oddity::SpareHost if is_plain && !has_spare => {
                let host = &mut self.hosts[index];
                (host.processes, host.is_excused, host.odd.is_away_until) =
                    (Vec::new(), true, late + Duration::from_secs(1));
                let disk = SimulatedDisk::default().copy(self.dice.random());
                self.add_host(index, Role::Spare, disk).odd.stops_at = Some(late);
            }
            Oddity::CrashLoop => self.hosts[index].odd.crashes_until = late,
            Oddity::TrailingMember if host.is_member => {
                self.hosts[index].odd.trails = (Duration::from_millis(self.dice.random_range(500..4000)), late);
            }
            Oddity::SlowDesk => self.desk_slow_until = late,
            _ => {}
        }
    }

    pub(crate) fn restart(&mut self, index: usize) {
        let confirmed = self.hosts[index].open().map(|it| it.close(self.now)).unwrap_or_default();
        self.just_confirmed.extend(confirmed.into_iter().map(|it| (it, index as u8)));
    }

    fn give_list(&mut self) {
        if let Some((rights, desk)) = self.rights().zip(self.desk.as_mut()) {
            desk.live.set_rights(self.now, rights);
        }
    }

    /// Another host for the same name. Nothing is promised of its disk.
    fn add_host(&mut self, model: usize, role: Role, disk: SimulatedDisk) -> &mut Host {
        let host = self.hosts[model].namesake(self.hosts.len() as u8, role, disk, self.now);
        self.hosts.push(host);
        self.hosts.last_mut().unwrap()
    }
}
