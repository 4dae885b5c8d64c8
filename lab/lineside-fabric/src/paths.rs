//! Which trunks work, and the way round one that does not.
//!
//! A tunnel between two machines can stand still for a second while both reach every other. Real switches would move
//! the traffic to another link, and so do these. Neighbours greet each other, saying when they spoke and whom they
//! reach. What is already in the stalled trunk is not sent again: it comes late or never, and is the bus's to repair.

use lineside_workload::{MILLISECOND, Nanos};

use crate::bundle::Greeting;
use crate::{Layout, Role, Stall};

pub(crate) const GREETING_INTERVAL: Nanos = 20 * MILLISECOND;

/// A trunk works if the newest greeting that came over it was sent less than this long ago. Age, unlike silence, also
/// shows a trunk that trickles.
const STALE: Nanos = 50 * MILLISECOND;

pub(crate) struct Paths {
    neighbours: Vec<Neighbour>,
}

struct Neighbour {
    switch: usize,
    is_relay: bool,
    greeting: Greeting,
    /// The worst of the stall that is going on.
    stall: Option<Stall>,
}

impl Neighbour {
    fn is_heard(&self, now: Nanos) -> bool {
        now - self.greeting.sent_at < STALE
    }

    fn is_reached(&self, now: Nanos) -> bool {
        self.is_heard(now) && self.greeting.hears_you
    }
}

impl Paths {
    pub(crate) fn new(layout: &Layout, here: usize, now: Nanos) -> Self {
        let neighbour = |switch| Neighbour {
            switch,
            is_relay: layout.role_of(switch) == Role::Relay,
            greeting: Greeting { sent_at: now - STALE, hears_you: false, reaches: Vec::new() },
            stall: None,
        };
        Self { neighbours: layout.neighbours_of(here).map(neighbour).collect() }
    }

    /// What to say to each neighbour.
    pub(crate) fn greetings(&self, now: Nanos) -> impl Iterator<Item = (usize, Greeting)> {
        let reaches: Vec<_> = self.neighbours.iter().filter(|it| it.is_reached(now)).map(|it| it.switch).collect();
        let greet =
            move |it: &Neighbour| Greeting { sent_at: now, hears_you: it.is_heard(now), reaches: reaches.clone() };
        self.neighbours.iter().map(move |neighbour| (neighbour.switch, greet(neighbour)))
    }

    /// Returns the stall that this greeting ends, if any.
    pub(crate) fn greeted(&mut self, now: Nanos, switch: usize, greeting: Greeting) -> Option<Stall> {
        let neighbour = self.neighbours.iter_mut().find(|neighbour| neighbour.switch == switch)?;
        let stall = Stall::between(neighbour.greeting.sent_at, now, Some(switch));
        neighbour.stall = stall.into_iter().chain(neighbour.stall).max_by_key(|stall| stall.length);
        neighbour.greeting = greeting;
        if neighbour.is_heard(now) { neighbour.stall.take() } else { None }
    }

    /// The relay to send through, if the trunk to this switch does not work and some relay's does.
    pub(crate) fn detour_to(&self, now: Nanos, switch: usize) -> Option<usize> {
        let at = self.neighbours.iter().position(|it| it.switch == switch && !it.is_reached(now))?;
        let (before, after) = self.neighbours.split_at(at);
        let will_do = |it: &&Neighbour| it.is_relay && it.is_reached(now) && it.greeting.reaches.contains(&switch);
        after.iter().chain(before).find(will_do).map(|relay| relay.switch)
    }
}

#[cfg(test)]
mod tests {
    use lineside_workload::{Plan, Scale, Workload};

    use super::*;

    const DESKS: usize = 3;

    /// The switches greet each other through these milliseconds, over all trunks but the stalled ones.
    fn converse(switches: &mut [Paths], times: std::ops::Range<Nanos>, stalled: &[[usize; 2]]) -> Vec<Stall> {
        let mut stalls = Vec::new();
        for now in times.map(|ms| ms * MILLISECOND).step_by(10) {
            for from in 0..switches.len() {
                let greetings: Vec<_> = switches[from].greetings(now).collect();
                for (to, greeting) in greetings.into_iter().filter(|&(to, _)| !stalled.contains(&[from, to])) {
                    stalls.extend(switches[to].greeted(now, from, greeting));
                }
            }
        }
        stalls
    }

    #[test]
    fn a_stalled_trunk_is_gone_round_and_a_dead_machine_is_not() {
        let text = "duration_s = 1\nfeed = [{ name = 'f', publishers = 1, racks = [0, 0], topics = 8, rate = 8 }]\n\
                    desks = [{ name = 'd', count = 1, racks = [1, 1], topics = 8 }]";
        let plan = Plan::new(&Workload::parse(text).unwrap(), Scale::default());
        let roles = [Role::Relay, Role::Relay, Role::Publishers, Role::Desks];
        let layout = Layout::across(&plan, &roles.map(|role| ("127.0.0.1:1".parse().unwrap(), role)), 2).unwrap();
        let switches = &mut [0, 1, 2, DESKS].map(|here| Paths::new(&layout, here, 0));

        assert_eq!(converse(switches, 0..100, &[]), []);
        assert_eq!(switches[0].detour_to(100 * MILLISECOND, DESKS), None);
        converse(switches, 100..300, &[[0, DESKS]]);
        assert_eq!(switches[0].detour_to(300 * MILLISECOND, DESKS), Some(1));

        let stall = Stall { from: 90 * MILLISECOND, length: 210 * MILLISECOND, trunk: Some(0) };
        assert_eq!(converse(switches, 300..400, &[]), [stall]);
        assert_eq!(switches[0].detour_to(400 * MILLISECOND, DESKS), None);

        converse(switches, 400..600, &[[DESKS, 0], [DESKS, 1]]);
        assert_eq!(switches[0].detour_to(600 * MILLISECOND, DESKS), None);
    }
}
