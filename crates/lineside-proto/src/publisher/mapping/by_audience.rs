//! A second way to lay streams out, which goes by exactly who wants each. A map takes whichever way is cheaper.
//!
//! It begins with a lane for each audience, and while there are too many, joins the two that bring each other's followers the
//! least (agglomerative clustering). So streams that the same desks want share their packets, at no cost to any desk.

use std::collections::BTreeMap;

use super::layout::{Followers, Profile, branches, routes_of};
use crate::Group;

/// The work grows with the cube of this, and must not hold up live data.
const MAX_AUDIENCES: usize = 64;

/// So many desks that have yet to come are taken to want each lane by itself. Between equal choices, the quietest then join.
const UNKNOWN_FOLLOWERS: f64 = 0.25;

/// Where the streams go that nobody wants.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Unheard {
    /// Over the groups that are left, so that a new subscription brings little else.
    Spread,
    /// On one lane, where each costs the routers a tree.
    Together,
}

#[derive(Debug, Default)]
struct Lane {
    followers: Followers,
    rate: f64,
    members: Vec<usize>,
}

impl Lane {
    /// The messages a second that the followers of each would get from the other.
    fn unwanted_with(&self, other: &Self) -> f64 {
        let both = self.followers.with(&other.followers).count();
        [self, other].map(|it| it.rate * (f64::from(both - it.followers.count()) + UNKNOWN_FOLLOWERS)).iter().sum()
    }
}

/// A route for each stream, over these groups, of which there is at least one. There is none if audiences are too many.
pub(super) fn by_audience(streams: &[Profile], groups: &[Group], way: Unheard) -> Option<Vec<Group>> {
    let (mut audiences, mut unheard) = (BTreeMap::<_, Lane>::new(), Vec::new());
    for (stream, &Profile { followers, rate, .. }) in streams.iter().enumerate() {
        if way == Unheard::Spread && followers.count() == 0 && groups.len() > 1 {
            unheard.push(stream);
            continue;
        }
        let lane = audiences.entry(followers).or_default();
        (lane.followers, lane.rate) = (followers, lane.rate + rate + 1.0);
        lane.members.push(stream);
        if audiences.len() > MAX_AUDIENCES {
            return None;
        }
    }
    let mut lanes = join(audiences.into_values().collect(), groups.len() - usize::from(!unheard.is_empty()));
    for members in lanes.iter_mut().map(|it| &mut it.members).chain([&mut unheard]) {
        members.sort_by(|&a, &b| streams[b].rate.total_cmp(&streams[a].rate));
    }
    let mut members = Vec::from_iter(lanes.iter().map(|it| &it.members[..]));
    members.extend(branches(streams, &unheard, groups.len() - lanes.len()));
    Some(routes_of(&members, streams, groups))
}

fn join(mut lanes: Vec<Lane>, most: usize) -> Vec<Lane> {
    // For each lane, what it would cost to join it to each earlier one.
    let row = |b: usize| Vec::from_iter(lanes[..b].iter().map(|it| it.unwanted_with(&lanes[b])));
    let mut costs = Vec::from_iter((0..lanes.len()).map(row));
    while lanes.len() > most {
        let pairs =
            costs.iter().enumerate().flat_map(|(b, row)| row.iter().enumerate().map(move |(a, &it)| (it, a, b)));
        let (_, a, b) = pairs.reduce(|x, y| if y.0 < x.0 { y } else { x }).expect("there are two lanes");
        let Lane { followers, rate, members } = lanes.remove(b);
        (lanes[a].followers, lanes[a].rate) = (lanes[a].followers.with(&followers), lanes[a].rate + rate);
        lanes[a].members.extend(members);
        costs.remove(b);
        costs[b..].iter_mut().for_each(|row| _ = row.remove(b));
        for other in (0..lanes.len()).filter(|&it| it != a) {
            costs[other.max(a)][other.min(a)] = lanes[a].unwanted_with(&lanes[other]);
        }
    }
    lanes
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::super::merge::{brought, count_lanes};
    use super::*;

    /// Each stream has a rate, and a bit for each desk that wants it.
    fn profiles(streams: &[(u16, u8)]) -> Vec<Profile> {
        let profile = |&(rate, desks): &(u16, u8)| {
            let mut followers = Followers::default();
            (0..8).filter(|desk| desks >> desk & 1 == 1).for_each(|desk| followers.add(desk));
            Profile { rate: rate.into(), followers, route: Group::CONTROL }
        };
        streams.iter().map(profile).collect()
    }

    fn groups(count: u16) -> Vec<Group> {
        (1..=count).map(Group).collect()
    }

    #[test]
    fn each_audience_has_one_lane_and_unheard_streams_have_the_rest_unless_lanes_are_dear() {
        let streams = profiles(&[(900, 1), (800, 1), (700, 3), (600, 3), (500, 0), (400, 0), (300, 0)]);
        let lanes = |way| count_lanes(&by_audience(&streams, &groups(10), way).unwrap());
        assert_eq!([Unheard::Spread, Unheard::Together].map(lanes), [5, 3]);
    }

    #[test]
    fn with_too_few_groups_the_streams_join_that_bring_the_least_unwanted() {
        let streams = profiles(&[(9000, 0b0111), (100, 0b0011), (100, 0b1100), (200, 0b1000)]);
        let routes = by_audience(&streams, &groups(3), Unheard::Spread).unwrap();
        assert!(routes[2] == routes[3] && count_lanes(&routes) == 3, "{routes:?}");
    }

    proptest! {
        #[test]
        fn any_number_of_groups_will_do_and_with_enough_no_desk_gets_what_it_does_not_want(
            streams in vec((0..10_000u16, 0..16u8), 1..60),
            count in 1..30u16,
            way in prop::sample::select(&[Unheard::Spread, Unheard::Together]),
        ) {
            let (mut streams, groups) = (profiles(&streams), groups(count));
            let routes = by_audience(&streams, &groups, way).unwrap();
            prop_assert!(routes.iter().all(|it| groups.contains(it)));
            if count >= 16 {
                let followers = Vec::from_iter(streams.iter().map(|it| it.followers));
                let wanted: f64 = streams.iter().map(|it| it.rate * f64::from(it.followers.count())).sum();
                prop_assert_eq!(brought(&routes, &streams, &followers), wanted);
            }
            streams.iter_mut().zip(&routes).for_each(|(stream, route)| stream.route = *route);
            prop_assert_eq!(by_audience(&streams, &groups, way).unwrap(), routes);
        }
    }
}
