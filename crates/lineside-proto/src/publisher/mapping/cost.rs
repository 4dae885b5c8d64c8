//! What a map of streams onto lanes costs, counted in messages a second.

use std::collections::{BTreeMap, BTreeSet};

use super::layout::Profile;
use crate::publisher::audience::Listener;
use crate::{Group, StreamId};

/// Too small to matter once there is traffic. Before that, it puts streams that the same desks want on one lane.
const IDLE_LANE_COST: f64 = 0.02;

/// A batch's part-filled packet and its parity, and the work of receiving them, are worth this many messages.
const BATCH_COST: f64 = 5.0;

/// Sending a lane costs its publisher and the first switch this many times what hearing it costs a desk.
const SENDING_COST: f64 = 2.0;

/// Before its first message a publisher is taken to be busy. If it is not, a wrong choice of lanes costs little.
const RATE_TO_EXPECT: f64 = 1000.0;

/// To the average listener, as a sample of them judge it, with that listener's share of sending it.
pub(super) fn cost(routes: &[Group], profiles: &[Profile], judges: &[&Listener], audience_size: usize) -> f64 {
    let (mut rates, has_begun) = (BTreeMap::<Group, f64>::new(), profiles.iter().any(|it| it.rate > 0.0));
    for (&route, profile) in routes.iter().zip(profiles) {
        // Even a stream that has not spoken counts for something, so that an idle bus is laid out sensibly.
        *rates.entry(route).or_default() += if has_begun { profile.rate.max(0.01) } else { RATE_TO_EXPECT };
    }
    let cost_of = |lanes: &BTreeSet<Group>| lanes.iter().map(|lane| lane_cost(rates[lane])).sum::<f64>();
    let (mut listening, mut heard) = (0.0, BTreeSet::new());
    for judge in judges {
        let wanted = (0..).map(StreamId).zip(routes).filter(|(id, _)| judge.wants(*id));
        let lanes = wanted.map(|(_, route)| *route).collect();
        listening += cost_of(&lanes);
        heard.extend(lanes);
    }
    listening / judges.len().max(1) as f64 + cost_of(&heard) * SENDING_COST / audience_size.max(1) as f64
}

fn lane_cost(rate: f64) -> f64 {
    // A lane sends a batch about every millisecond, or for every message if they are rarer than that.
    let batches = rate / (1.0 + rate / 1000.0);
    rate + batches * BATCH_COST + IDLE_LANE_COST
}
