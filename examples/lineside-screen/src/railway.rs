//! Trains under block signalling. It depends on nothing but the time, so every signal box can work out the same railway.

use std::time::Duration;

use crate::layout::{self, SECTIONS_A_SIDE, SERVICES, Section};

pub const TICK: Duration = Duration::from_millis(100);

const TICKS_BETWEEN_TRAINS: u64 = 105;
const TICKS_AT_A_STATION: u32 = 45;
const ACCELERATION: f32 = 22.0;
/// A train is drawn about its middle, which must stop short of a signal, and be clear of a section before giving it up.
const CLEARANCE: f32 = 40.0;

pub struct Railway {
    pub sections: Vec<Section>,
    pub trains: Vec<Train>,
    pub ticks: u64,
    /// For each section, the number of the train that is in it, or has a route set through it.
    holders: Vec<Option<u64>>,
    /// How many trains have started on each side.
    started: [u64; 2],
}

pub struct Train {
    pub headcode: String,
    number: u64,
    top_speed: f32,
    /// The section that it is in, and then those that are still to come.
    route: Vec<usize>,
    behind: Option<usize>,
    pub distance: f32,
    speed: f32,
    ticks_to_wait: u32,
}

#[derive(Clone, Copy, PartialEq)]
pub enum Aspect {
    Danger,
    Caution,
    Clear,
}

impl Railway {
    pub fn new() -> Self {
        let sections = layout::sections();
        Self { holders: vec![None; sections.len()], sections, trains: Vec::new(), ticks: 0, started: [0; 2] }
    }

    pub fn tick(&mut self) {
        self.ticks += 1;
        (0..2).for_each(|side| self.start_train(side));
        self.trains.retain_mut(|train| train.tick(&self.sections, &mut self.holders));
    }

    pub fn is_occupied(&self, section: usize) -> bool {
        self.trains.iter().any(|train| train.section() == section || train.behind == Some(section))
    }

    pub fn is_held(&self, section: usize) -> bool {
        self.holders[section].is_some()
    }

    pub fn aspect(&self, section: usize) -> Aspect {
        match self.way_on(section).map(|next| self.way_on(next).is_some() || self.is_exit(next)) {
            None if self.is_exit(section) => Aspect::Clear,
            None => Aspect::Danger,
            Some(false) => Aspect::Caution,
            Some(true) => Aspect::Clear,
        }
    }

    /// The section that a signal lets a train into.
    fn way_on(&self, section: usize) -> Option<usize> {
        let holder = self.holders[section];
        let train = self.trains.iter().find(|train| Some(train.number) == holder);
        let has_passed = train.is_some_and(|it| it.section() == section && it.distance > self.sections[section].signal);
        match train.and_then(|train| train.route.iter().skip_while(|&&it| it != section).nth(1)) {
            Some(&next) => (self.holders[next] == holder && !has_passed).then_some(next),
            None => self.sections[section].straight_on.filter(|&next| !self.is_held(next)),
        }
    }

    fn is_exit(&self, section: usize) -> bool {
        SERVICES.iter().any(|(.., route)| route.last() == Some(&(section % SECTIONS_A_SIDE)))
    }

    fn start_train(&mut self, side: usize) {
        let count = self.started[side];
        let (class, top_speed, route) = SERVICES[(count as usize + side) % SERVICES.len()];
        let route = Vec::from_iter(route.iter().map(|section| side * SECTIONS_A_SIDE + section));
        if self.ticks >= count * (TICKS_BETWEEN_TRAINS + 9 * side as u64) && !self.is_held(route[0]) {
            let number = 2 * count + side as u64;
            let headcode = format!("{class}{}{:02}", ["E", "W"][side], (number + 10) % 100);
            let ticks_to_wait = wait_in(&self.sections[route[0]], class);
            self.holders[route[0]] = Some(number);
            self.started[side] += 1;
            let (behind, distance, speed) = (None, 24.0, 0.0);
            self.trains.push(Train { headcode, number, top_speed, route, behind, distance, speed, ticks_to_wait });
        }
    }
}

impl Train {
    pub fn section(&self) -> usize {
        self.route[0]
    }

    /// Says false when it has left the diagram.
    fn tick(&mut self, sections: &[Section], holders: &mut [Option<u64>]) -> bool {
        let (here, seconds) = (&sections[self.section()], TICK.as_secs_f32());
        if let Some(&next) = self.route.get(1).filter(|_| self.ticks_to_wait == 0) {
            holders[next].get_or_insert(self.number);
        }
        let may_pass = self.ticks_to_wait == 0 && self.route.get(1).is_none_or(|&it| holders[it] == Some(self.number));
        let room = if may_pass { f32::MAX } else { (here.signal - CLEARANCE - self.distance).max(0.0) };
        let braking = (2.0 * ACCELERATION * room.min(1e6)).sqrt();
        self.speed = (self.speed + ACCELERATION * seconds).min(self.top_speed).min(braking);
        self.distance += (self.speed * seconds).min(room);
        if room < 0.5 {
            self.ticks_to_wait = self.ticks_to_wait.saturating_sub(1);
        }
        if let Some(behind) = self.behind.take_if(|_| self.distance >= CLEARANCE) {
            holders[behind] = None;
        }
        if self.route.len() == 1 && self.distance >= here.length() - 24.0 {
            holders[self.section()] = None;
            return false;
        }
        if self.distance >= here.length() {
            self.distance -= here.length();
            self.behind = Some(self.route.remove(0));
            self.ticks_to_wait = wait_in(&sections[self.section()], self.headcode.chars().next().unwrap_or('2'));
        }
        true
    }
}

/// Only trains of class 2 call at stations.
fn wait_in(section: &Section, class: char) -> u32 {
    if section.station.is_some() && class == '2' { TICKS_AT_A_STATION } else { 0 }
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;

    use super::*;

    #[test]
    fn trains_keep_running_for_an_hour_and_never_share_a_section() {
        let mut railway = Railway::new();
        for _ in 0..36_000 {
            railway.tick();
            let mut taken = HashSet::new();
            assert!(
                railway
                    .trains
                    .iter()
                    .flat_map(|it| it.behind.into_iter().chain([it.section()]))
                    .all(|it| taken.insert(it))
            );
        }
        assert!(railway.started.iter().all(|&trains| trains > 300), "{:?}", railway.started);
    }
}
