//! Which lanes a subscriber should listen to, and what that costs it.
//!
//! Every stream has a *branch*, which it shares with few others. It may also be on a *trunk*, with all the streams
//! that much the same desks want. A trunk brings more that is unwanted, but in full packets that need little parity.
//! Subscribers choose with this function, and publishers judge their maps by it.

use rustc_hash::FxHashMap;

use crate::Group;
use crate::wire::Route;

/// What it costs to listen to a lane of so many messages a second, counted in messages a second.
pub(crate) fn lane_cost(rate: f64) -> f64 {
    // A lane sends a batch about every millisecond, or for every message if they are rarer than that.
    let batches = rate / (1.0 + rate / 1000.0);
    rate + batches * BATCH_COST + IDLE_LANE_COST
}

/// Too small to matter once there is traffic. Before that, it puts desks that want nearly all of a family on its trunk.
const IDLE_LANE_COST: f64 = 0.02;

/// A batch's part-filled packet and its parity, and the work of receiving them, are worth this many messages.
const BATCH_COST: f64 = 5.0;

/// Before its first message a publisher is taken to be busy. If it is not, a wrong choice of lanes costs little.
pub(crate) const RATE_TO_EXPECT: f64 = 1000.0;

/// A publisher's lanes, with the messages a second on each.
#[derive(Debug, Default)]
pub(crate) struct Loads(FxHashMap<Group, f64>);

#[derive(Debug, Default)]
pub(crate) struct Cover {
    pub lanes: Vec<Group>,
    pub cost: f64,
}

impl Loads {
    pub fn of(streams: impl Iterator<Item = (Route, f64)> + Clone) -> Self {
        let (mut loads, has_begun) = (Self::default(), streams.clone().any(|(_, rate)| rate > 0.0));
        for (route, rate) in streams {
            // Even a stream that has not spoken counts for something, so that an idle bus is covered sensibly.
            let rate = if has_begun { rate.max(0.01) } else { RATE_TO_EXPECT };
            route.lanes().for_each(|group| *loads.0.entry(group).or_default() += rate);
        }
        loads
    }

    pub fn cost_of(&self, lane: Group) -> f64 {
        lane_cost(self.0.get(&lane).copied().unwrap_or_default())
    }

    /// The cheapest lanes that carry all the wanted routes. A trunk that `is_joined` is favoured, to avoid flapping.
    pub fn cover(&self, wanted: impl Iterator<Item = Route>, is_joined: impl Fn(Group) -> bool) -> Cover {
        let mut wanted: Vec<_> = wanted.map(|route| (route.trunk, route.branch)).collect();
        wanted.sort_unstable();
        wanted.dedup();
        let cost = |group| self.cost_of(group);
        let mut cover = Cover::default();
        for routes in wanted.chunk_by(|a, b| a.0 == b.0) {
            let branches = routes.iter().map(|&(_, branch)| branch);
            let by_branches: f64 = branches.clone().map(cost).sum();
            let bias = |trunk| if is_joined(trunk) { 1.1 } else { 0.9 };
            match routes[0].0.filter(|&trunk| cost(trunk) < by_branches * bias(trunk)) {
                Some(trunk) => (cover.lanes.push(trunk), cover.cost += cost(trunk)),
                None => (cover.lanes.extend(branches), cover.cost += by_branches),
            };
        }
        cover
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_desk_takes_the_trunk_only_if_it_wants_much_of_it() {
        let route = |n| Route { branch: Group(n), trunk: Some(Group(100)) };
        let loads = Loads::of((1..=20).map(|n| (route(n), 1500.0)));
        assert_eq!(loads.cover((1..=15).map(route), |_| false).lanes, [Group(100)]);
        assert_eq!(loads.cover((1..=2).map(route), |_| false).lanes, [Group(1), Group(2)]);
    }
}
