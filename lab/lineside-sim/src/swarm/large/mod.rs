//! Makes up a feasible world of 300 to 1,500 subscribers at real rates from a seed.
//!
//! A seed's remainders fix its [`Class`], so any twenty seeds in a row have each class in its exact share. The rest is
//! drawn, fitted to that class, and drawn again if it will not fit. Nothing here looks at how a bus behaves.

mod centre;
mod size;
mod troubles;

use std::ops::RangeInclusive;

use lineside_check::{CpuCosts, FaultBounds, Physics};
use lineside_proto::Settings;
use lineside_workload::{Effect, Plan, seconds};

use self::centre::Centre;
pub use self::size::Size;
use self::troubles::{Demand, FIRST_FAULT_S, Trouble, Troublemaker};
use super::dice::{Dice, readable};
use super::paths::Paths;
use super::state::with_state;
use super::switches::Switches;
use super::world::World;
use crate::Conditions;

const SUBSCRIBERS: RangeInclusive<usize> = 300..=1500;
/// Messages a second from all feeds: a sixth of the peak to twice it.
const RATE: RangeInclusive<f64> = 5e5..=6e6;
/// Messages a second at the mean subscriber: an eighth of the peak's.
const LEAST_INTAKE: f64 = 5e4;
/// Half the worlds are fuller than this.
const FULL: f64 = 0.45;

/// Of the 28 GiB that a world may use, this leaves some for a bus that is slower than par.
const MOST_MEMORY: f64 = 20.0 * (1u64 << 30) as f64;
/// What a desk may hold of keyed state. Par allows no time for snapshots, so they are kept to a moment of a feed.
const MOST_STATE_BYTES: usize = 2 << 20;
/// In simulated seconds of `peak.toml`, each of which takes a core about five minutes.
const MOST_WORK: f64 = 16.0;
/// No verdict comes sooner, and none may come later.
const SHORTEST_S: f64 = 10.0;
const LONGEST_S: f64 = 45.0;
/// Faults and swells are shortened until a world fits, but not below these.
const SHORTEST_FAULT_S: f64 = 0.1;
const SHORTEST_STEP_S: f64 = 0.3;

/// What a seed's world is sure to have.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Class {
    /// `fullest` is above 0.45, any ramp aside.
    pub is_full: bool,
    /// A fault impairs a quarter of the subscribers or more.
    pub has_crowd: bool,
    /// Its load is ramped beyond feasible and back.
    pub has_ramp: bool,
}

impl Class {
    /// Half, half and one in five, each regardless of the others.
    pub fn of(seed: u64) -> Self {
        Self { is_full: seed % 2 == 1, has_crowd: seed % 4 >= 2, has_ramp: seed % 5 == 4 }
    }
}

/// The world of `seed`, whose feeds run just until the verdict.
pub fn large(seed: u64) -> World {
    // Drawn once, or the worlds that are easiest to fit would be the commonest.
    let mut dice = Dice::new(seed, "large", 0);
    let subscribers = dice.whole(*SUBSCRIBERS.start(), *SUBSCRIBERS.end());
    let fullest = if Class::of(seed).is_full { dice.between(0.46, 0.595) } else { dice.between(0.15, 0.44) };
    let attempt = |attempt| {
        let mut dice = Dice::new(seed, "large", attempt);
        Draft::draw(&mut dice, seed, subscribers, fullest)?.fit(&mut dice)
    };
    let world = (1..).find_map(attempt).expect("the attempts never end");
    World { text: with_state(&world.text, seed, |feed| most_keys(&world.plan(), feed)), ..world }
}

/// For a stream of this feed, so that no desk holds more than `MOST_STATE_BYTES`.
fn most_keys(plan: &Plan, feed: usize) -> usize {
    let (feed, topics) = (&plan.workload.feeds[feed], plan.workload.desks.iter().map(|group| group.topics).max());
    let key_bytes = (feed.size.start() + feed.size.end()) / 2 + 100;
    (MOST_STATE_BYTES / (topics.unwrap_or(0).max(1) * feed.share * key_bytes)).min(300)
}

struct Draft {
    seed: u64,
    fullest: f64,
    centre: Centre,
    conditions: Conditions,
    background: String,
    troubles: Vec<Trouble>,
    swell: Option<Swell>,
}

/// The load rises or falls to a multiple of itself, stays there for as long as that took, and comes back.
#[derive(Clone, Copy)]
struct Swell {
    factor: f64,
    step_s: f64,
}

impl Draft {
    fn draw(dice: &mut Dice, seed: u64, subscribers: usize, fullest: f64) -> Option<Self> {
        let (mut centre, mut switches) = (Centre::draw(dice, subscribers, fullest), Switches::of(seed));
        centre.network += switches.network_keys();
        let background = Troublemaker { dice, centre: &centre }.background();
        let conditions = Conditions {
            packet_cost: dice.sometimes(2, 1.0, 0.5, 3.0),
            message_cost: dice.sometimes(3, 1.0, 0.5, 5.0),
            coding_cost: dice.sometimes(3, 1.0, 0.5, 4.0),
            held_kib: dice.one_in(4).then(|| 1024 * dice.count(4, 256)),
            timer_tick_us: dice.sometimes(2, 0.0, 50.0, 4000.0) as u32,
            ..Conditions::default().less_kind(seed)
        };
        let mut draft = Self { seed, fullest, centre, conditions, background, troubles: Vec::new(), swell: None };
        let demand = draft.fill(dice)?;
        let class = Class::of(seed);
        draft.troubles = Troublemaker { dice, centre: &draft.centre }.faults(demand, class.has_crowd);
        if switches.forget {
            let mut troublemaker = Troublemaker { dice: &mut switches.dice, centre: &draft.centre };
            draft.troubles.push(troublemaker.forgetting(demand, class.has_crowd));
        }
        let Paths { keys, dice: mut own_dice, .. } = Paths::of(seed);
        let mut troublemaker = Troublemaker { dice: &mut own_dice, centre: &draft.centre };
        draft.troubles.extend(keys.iter().map(|key| troublemaker.filter(key, demand, class.has_crowd)));
        let factor = if class.has_ramp { dice.between(0.7, 1.4) / fullest } else { dice.sometimes(6, 1.0, 0.02, 0.7) };
        draft.swell =
            (factor != 1.0).then(|| Swell { factor: readable(factor), step_s: dice.spread(SHORTEST_STEP_S, 1.5) });
        Some(draft)
    }

    /// Sets rates, costs and speeds so that one kind of resource is as full as was drawn, and none is fuller.
    fn fill(&mut self, dice: &mut Dice) -> Option<Demand> {
        const BOUNDLESS_GBIT: f64 = 1e6;
        let calm = |host_gbit, uplink_gbit| {
            let mut centre = self.centre.clone();
            (centre.host_gbit, centre.uplink_gbit) = (host_gbit, uplink_gbit);
            World { text: centre.text(self.seed, FIRST_FAULT_S, &[]) + &self.background, conditions: self.conditions }
        };
        let free = CpuCosts { receive_ns: 0.0, send_ns: 0.0, message_ns: 0.0 };
        let roomy = calm(BOUNDLESS_GBIT, BOUNDLESS_GBIT);
        let plan = roomy.plan();
        let (size, mut core) = (Size::of(&plan), roomy.physics(&plan).fullest);

        let bottleneck = dice.pick(&["core", "port", "uplink"]);
        let mut conditions = self.conditions;
        if bottleneck == "core" {
            let dearer = (self.fullest / core).clamp(1.0, 4.0 / conditions.packet_cost);
            conditions.packet_cost = readable(conditions.packet_cost * dearer);
            conditions.message_cost = readable(conditions.message_cost * dearer);
            core *= dearer;
        }
        let scale = if bottleneck == "core" || core > self.fullest { self.fullest / core } else { 1.0 };
        if !RATE.contains(&(size.rate * scale)) || size.intake * scale < LEAST_INTAKE {
            return None;
        }
        let gbit = |world: World| Physics::new(&world.plan(), free).fullest * scale;
        let (port_gbit, uplink_gbit) = (gbit(calm(1.0, BOUNDLESS_GBIT)), gbit(calm(BOUNDLESS_GBIT, 1.0)));
        let mut speed = |name, demand_gbit: f64, drawn_gbit: f64| match demand_gbit / self.fullest {
            least if name == bottleneck => least,
            least if drawn_gbit < least || dice.one_in(3) => least * dice.spread(1.0, 3.0),
            _ => drawn_gbit,
        };
        self.centre.host_gbit = speed("port", port_gbit, self.centre.host_gbit);
        self.centre.uplink_gbit = speed("uplink", uplink_gbit, self.centre.uplink_gbit);
        self.centre.scale_rates(scale);
        self.conditions = conditions;
        Some(Demand { port_gbit, uplink_gbit, msgs_per_s: size.intake * scale })
    }

    /// Shortens the faults, or shrinks the hold, until the world is feasible and can be simulated.
    fn fit(mut self, dice: &mut Dice) -> Option<World> {
        let (class, may_shrink_hold) = (Class::of(self.seed), dice.one_in(2));
        let mut duration_s = self.quiet_from_s();
        let mut fitted_s = 0.0;
        loop {
            let world = self.world(duration_s, self.swell);
            let plan = world.plan();
            let size = Size::of(&plan);
            let is_real = SUBSCRIBERS.contains(&size.subscribers) && RATE.contains(&size.rate);
            let is_real = is_real && size.intake >= LEAST_INTAKE && self.has_room_to_hold(&plan, &size);
            let is_of_its_class = (size.most_struck * 4 >= size.subscribers) == class.has_crowd;
            // This much can be said without the physics, which is dear.
            if !is_real || !is_of_its_class || size.work(SHORTEST_S) > MOST_WORK {
                return None;
            }
            // Hot topics that move, and desks that change theirs, make it fuller than it was at first.
            if duration_s > fitted_s {
                let level = self.world(duration_s, None);
                let fullest = level.physics(&level.plan()).fullest;
                self.centre.scale_rates(self.fullest / fullest);
                fitted_s = duration_s;
                continue;
            }
            let physics = world.physics(&plan);
            if physics.overload.is_some() != class.has_ramp {
                return None;
            }

            let verdict_s = world.verdict_time_s(&plan, &physics);
            let extra_s = self.swell.map_or(0.0, |swell| (swell.factor - 1.0).max(0.0) * 2.0 * swell.step_s);
            let windows = size::windows(&plan, verdict_s.min(self.centre.window_s) + extra_s);
            let for_holds = MOST_MEMORY - size.least_memory(&windows);
            // A publisher whose window is full refuses messages, as its settings tell it to.
            let window_fits = windows.iter().all(|&bytes| bytes < 0.75 * Settings::default().window_bytes as f64);
            let is_short = verdict_s <= LONGEST_S && size.work(verdict_s + extra_s) <= MOST_WORK;
            let (hold_bytes, overload) = (self.hold_bytes(), physics.overload);
            let overload_s =
                overload.map_or(0.0, |it| seconds(it.span.until - it.span.from) + it.par_s.unwrap_or(LONGEST_S));
            let held =
                self.by_cause(&plan, &physics, size.held(size.subscribers, overload_s, hold_bytes), |_, bounds| {
                    bounds.map_or(0.0, |bounds| size.held_after_fault(&plan, bounds, hold_bytes))
                });
            if !window_fits || for_holds <= 0.0 {
                return None;
            } else if !physics.faults_are_feasible() || !is_short {
                self.shorten(&self.by_cause(&plan, &physics, 3.0 * overload_s, |trouble, bounds| {
                    let par_s = bounds.map_or(0.0, |bounds| bounds.par_s.unwrap_or(LONGEST_S));
                    trouble.for_s.unwrap_or(0.0) * trouble.repeat as f64 + 3.0 * par_s
                }))?;
            } else if held.iter().sum::<f64>().min(size.subscribers as f64 * hold_bytes) > for_holds {
                match may_shrink_hold || class.has_ramp {
                    true => self.conditions.held_kib = Some((for_holds / size.subscribers as f64 / 1024.0) as usize),
                    false => self.shorten(&held)?,
                }
            } else if duration_s < verdict_s {
                duration_s = verdict_s;
                continue;
            } else {
                // What was cut short may have held the fullest moment.
                let level = self.world(verdict_s, None);
                let physics = level.physics(&level.plan());
                return (physics.feasible && (physics.fullest > FULL) == class.is_full)
                    .then(|| world.lasting(verdict_s));
            }
            duration_s = self.quiet_from_s();
        }
    }

    fn world(&self, duration_s: f64, swell: Option<Swell>) -> World {
        let profile = swell.map_or(Vec::new(), |Swell { factor, step_s }| {
            let from_s = self.swell_from_s();
            let point = |(steps, factor)| [readable(from_s + step_s * steps as f64), factor];
            [1.0, factor, factor, 1.0].into_iter().enumerate().map(point).collect()
        });
        let faults: String = self.troubles.iter().map(Trouble::text).collect();
        let text = self.centre.text(self.seed, duration_s, &profile) + &self.background + &faults;
        World { text, conditions: self.conditions }
    }

    /// A ramp follows the faults, so that each is seen alone. A lull falls among them.
    fn swell_from_s(&self) -> f64 {
        if Class::of(self.seed).has_ramp { self.faults_end_s() + 1.0 } else { FIRST_FAULT_S }
    }

    fn faults_end_s(&self) -> f64 {
        self.troubles.iter().map(Trouble::ends_s).fold(FIRST_FAULT_S, f64::max)
    }

    /// A time by which the faults and the swell are all over.
    fn quiet_from_s(&self) -> f64 {
        let swell_ends_s = self.swell.map_or(0.0, |swell| self.swell_from_s() + 3.0 * swell.step_s);
        self.faults_end_s().max(swell_ends_s).ceil() + 1.0
    }

    /// A figure for each trouble, and last the swell's.
    fn by_cause(
        &self,
        plan: &Plan,
        physics: &Physics,
        of_swell: f64,
        of_trouble: impl Fn(&Trouble, Option<&FaultBounds>) -> f64,
    ) -> Vec<f64> {
        let entries = plan.workload.faults.len() - self.troubles.len()..;
        let bounds = entries.map(|entry| physics.faults.iter().find(|bounds| bounds.entry == entry));
        self.troubles
            .iter()
            .zip(bounds)
            .map(|(trouble, bounds)| of_trouble(trouble, bounds))
            .chain([of_swell])
            .collect()
    }

    /// Takes a third off the cause that is most to blame, of those that may be shorter. None if there is none.
    fn shorten(&mut self, blame: &[f64]) -> Option<()> {
        let faults = self.troubles.iter_mut().map(|trouble| (trouble.for_s.as_mut(), SHORTEST_FAULT_S));
        let lengths = faults.chain([(self.swell.as_mut().map(|swell| &mut swell.step_s), SHORTEST_STEP_S)]);
        let candidates = lengths.zip(blame).filter_map(|((length_s, least_s), &blame)| {
            length_s.filter(|length_s| **length_s >= 1.5 * least_s && blame > 0.0).map(|length_s| (length_s, blame))
        });
        *candidates.max_by(|a, b| a.1.total_cmp(&b.1))?.0 /= 1.5;
        Some(())
    }

    fn hold_bytes(&self) -> f64 {
        self.conditions.held_kib.map_or(Settings::default().held_bytes, |kib| kib * 1024) as f64
    }

    /// [`Settings::held_bytes`] asks for four round trips, as any protocol must that delivers in order.
    fn has_room_to_hold(&self, plan: &Plan, size: &Size) -> bool {
        let added_us = plan.workload.faults.iter().map(|fault| match fault.effect {
            Effect::Link(link) => 2.0 * link.delay_us.unwrap_or(0.0),
            _ => 0.0,
        });
        let round_trip_s = (8.0 * plan.network.delay_us + added_us.sum::<f64>()) / 1e6;
        self.hold_bytes() >= (4.0 * round_trip_s * size.intake_bytes).max(4e6)
    }
}
