//! Makes up a small, feasible world in which a crowd or a minority shares one narrow link, and falls behind.
//!
//! The link is narrow by `[network]` and not by a fault, so the desks behind it count as healthy and are judged in full.

use lineside_check::{CpuCosts, Physics};

use super::dice::{Dice, readable};
use super::state::with_state;
use super::world::World;
use crate::Conditions;

/// After the warm-up and a quiet second or two.
const FAULT_AT_S: f64 = 4.0;

/// The world of `seed`, whose feeds run just until the verdict. One in five is ramped beyond feasible and back.
pub fn narrow(seed: u64) -> World {
    let attempt = |attempt| {
        let mut scene = Scene::draw(&mut Dice::new(seed, "narrow", attempt), seed);
        scene.narrow_the_link();
        scene.fit()
    };
    let world = (0..).find_map(attempt).expect("the attempts never end");
    World { text: with_state(&world.text, seed, |_| 30), ..world }
}

struct Scene {
    seed: u64,
    window_s: f64,
    /// Otherwise it is the uplink between the publishers and the site.
    is_publishers_link: bool,
    fullest: f64,
    gbit: f64,
    queue_s: f64,
    /// The desks, the background, and the feed but for its profile.
    layout: String,
    /// All but its length.
    fault: String,
    for_s: f64,
    /// How full the ramp makes the link, and for how long.
    ramp: Option<(f64, f64)>,
    conditions: Conditions,
}

impl Scene {
    fn draw(dice: &mut Dice, seed: u64) -> Self {
        let is_publishers_link = dice.one_in(3);
        let (site, topics) = (dice.count(4, 64), 8 * dice.whole(1, 4));
        // These share the publishers' rack, and so only a publisher's own link with the site.
        let centre = if dice.one_in(2) { dice.count(1, site / 2) } else { dice.count(site, 2 * site) };
        let wanted = dice.whole(topics / 4, topics);
        let group = |name, count, rack| {
            format!(
                "\n[[desks]]\nname = '{name}'\ncount = {count}\nracks = [{rack}, {rack}]\ntopics = {wanted}\n\
                 interest = 'uniform'\n"
            )
        };
        let mut layout = group("site", site, 1) + &group("centre", centre, 0);
        if !dice.one_in(3) {
            let loss = dice.spread(0.002, 0.03);
            layout += &format!("\n[[fault]]\nkind = 'link'\non = 'desks'\ndir = 'both'\nloss = {loss}\n");
        }
        if dice.one_in(4) {
            let delay_us = dice.spread(1000.0, 40_000.0);
            layout += "\n[[fault]]\nkind = 'link'\non = 'racks'\npick = [1, 1]\ndir = 'both'\n";
            layout += &format!("delay_us = {delay_us}\n");
        }
        let (publishers, rate) = (if is_publishers_link { 1 } else { dice.count(1, 4) }, dice.spread(1000.0, 10_000.0));
        layout += &format!("\n[[feed]]\nname = 'position'\npublishers = {publishers}\nracks = [0, 0]\n");
        layout += &format!("topics = {topics}\nrate = {rate}\nzipf = {}\n", dice.pick(&[0.0, 0.8]));

        let some = format!("on = 'site'\npick = [0, {}]", dice.count(1, site) - 1);
        let cut = format!("kind = 'link'\nloss = 1\ndir = '{}'", dice.pick(&["both", "both", "down"]));
        let fault = match dice.whole(0, 7) {
            0..=2 => format!("{cut}\non = 'racks'\npick = [1, 1]"),
            3..=4 => format!("{cut}\n{some}"),
            5 => format!("kind = 'pause'\n{some}"),
            6 => "kind = 'pause'\non = 'publishers'".to_owned(),
            _ => "kind = 'link'\nloss = 1\ndir = 'both'\non = 'publishers'".to_owned(),
        };
        Self {
            seed,
            window_s: dice.pick(&[3.0, 10.0, 10.0]),
            is_publishers_link,
            fullest: dice.between(0.15, 0.59),
            gbit: 1.0,
            queue_s: dice.spread(0.002, 1.5),
            layout,
            fault,
            for_s: dice.spread(0.05, 7.0),
            ramp: (seed % 5 == 4).then(|| (dice.between(0.7, 1.4), dice.spread(0.5, 2.0))),
            conditions: Conditions::default().less_kind(seed),
        }
    }

    fn narrow_the_link(&mut self) {
        let free = CpuCosts { receive_ns: 0.0, send_ns: 0.0, message_ns: 0.0 };
        self.gbit *= Physics::new(&self.world(None).plan(), free).fullest / self.fullest;
    }

    /// Shortens the fault until a bus could get over it within the window.
    fn fit(mut self) -> Option<World> {
        while self.for_s >= 0.05 {
            let world = self.world(self.ramp);
            let plan = world.plan();
            let physics = world.physics(&plan);
            let is_feasible = if self.ramp.is_some() { physics.faults_are_feasible() } else { physics.feasible };
            let verdict_s = world.verdict_time_s(&plan, &physics);
            if is_feasible && verdict_s.is_finite() {
                return Some(world.lasting(verdict_s));
            }
            self.for_s = readable(self.for_s * 2.0 / 3.0);
        }
        None
    }

    fn world(&self, ramp: Option<(f64, f64)>) -> World {
        let Self { window_s, layout, fault, for_s, .. } = self;
        let (link, queues) = if self.is_publishers_link { ("host_gbit", 1.0) } else { ("uplink_gbit", 4.0) };
        let buffer_kib = (self.gbit * 1e9 / 8.0 * self.queue_s / queues / 1024.0).max(4.0).round();
        let ramp_from_s = FAULT_AT_S + 3.0 * for_s + 1.0;
        let profile = ramp.map_or(String::new(), |(fullest, step_s)| {
            let point = |(steps, factor)| [ramp_from_s + step_s * steps as f64, factor].map(readable);
            let factors = [1.0, fullest / self.fullest, fullest / self.fullest, 1.0];
            format!("profile = {:?}\n", factors.into_iter().enumerate().map(point).collect::<Vec<_>>())
        });
        let text = format!(
            "seed = {}\nduration_s = {}\nwindow_s = {window_s}\n\n[network]\n{link} = {}\nbuffer_kib = {buffer_kib}\n\
             {layout}{profile}\n[[fault]]\n{fault}\nat_s = {FAULT_AT_S}\nfor_s = {for_s}\n",
            self.seed.cast_signed(),
            ramp_from_s + 7.0,
            readable(self.gbit),
        );
        World { text, conditions: self.conditions }
    }
}
