//! The desks that catch up together, and the speed that their leases allow each shadow.
//!
//! A shadow goes as fast as its slowest member may be sent it. A desk far from the median is served alone.

use std::collections::BTreeMap;
use std::net::SocketAddrV4;

use crate::tuning::{SLOWEST_IN_CROWD, SPEED_FOUND_IN, STEP};
use crate::{Group, Instant};

#[derive(Debug)]
struct Member {
    lapses_at: Instant,
    speed: f64,
    joined_at: Instant,
    shadows: Vec<Group>,
}

impl Member {
    /// A first lease says nothing of the path. It follows what arrives within a step or two.
    fn is_new(&self, now: Instant) -> bool {
        now - self.joined_at < STEP * 3
    }
}

/// What one shadow's members amount to.
#[derive(Debug, Clone, Copy)]
pub(super) struct Turnout {
    pub members: u16,
    pub speed: f64,
}

#[derive(Debug, Default)]
pub(super) struct Members {
    members: BTreeMap<SocketAddrV4, Member>,
    median_speed: f64,
    /// When the lease lapses of each desk that its crowd does not suit, and its speed.
    outliers: BTreeMap<SocketAddrV4, (Instant, f64)>,
    unlike_since: BTreeMap<SocketAddrV4, Instant>,
}

impl Members {
    /// Whether a desk belongs with the crowd. Leases swing, so only one that has long been far from the median does not.
    pub fn suits(&mut self, now: Instant, peer: SocketAddrV4, speed: f64, is_strained: bool) -> bool {
        let outliers = self.outliers.len() + usize::from(!self.outliers.contains_key(&peer));
        // One that is strained may well be behind the crowd's own bottleneck.
        let is_held_back =
            !is_strained && self.members.len() > 2 && speed * part_for_one_of(outliers) > 2.0 * self.median_speed;
        if self.can_keep_up(speed) && !is_held_back {
            self.unlike_since.remove(&peer);
            return true;
        }
        now - *self.unlike_since.entry(peer).or_insert(now) < SPEED_FOUND_IN * if is_held_back { 1 } else { 2 }
    }

    fn can_keep_up(&self, speed: f64) -> bool {
        speed >= self.median_speed * SLOWEST_IN_CROWD
    }

    pub fn renew(&mut self, now: Instant, peer: SocketAddrV4, lapses_at: Instant, speed: f64, shadows: Vec<Group>) {
        self.outliers.remove(&peer);
        let joined_at = self.members.get(&peer).map_or(now, |member| member.joined_at);
        self.members.insert(peer, Member { lapses_at, speed, joined_at, shadows });
    }

    pub fn remove(&mut self, peer: SocketAddrV4) {
        self.members.remove(&peer);
    }

    /// Returns the part of its lease that such a desk may have.
    pub fn set_apart(&mut self, peer: SocketAddrV4, lapses_at: Instant, speed: f64) -> f64 {
        self.members.remove(&peer);
        self.outliers.insert(peer, (lapses_at, speed));
        part_for_one_of(self.outliers.len())
    }

    /// Forgets those whose leases have lapsed, and counts the rest.
    pub fn take_census(&mut self, now: Instant) -> BTreeMap<Group, Turnout> {
        self.members.retain(|_, member| now < member.lapses_at);
        self.outliers.retain(|_, (lapses_at, _)| now < *lapses_at);
        self.unlike_since.retain(|peer, _| self.members.contains_key(peer) || self.outliers.contains_key(peer));
        let mut speeds: Vec<_> = self.members.values().map(|member| member.speed).collect();
        // Without these, each desk set apart would raise the median, and so set the next apart.
        speeds.extend(self.outliers.values().map(|&(_, speed)| speed));
        let middle = speeds.len() / 2;
        self.median_speed =
            if speeds.is_empty() { 0.0 } else { *speeds.select_nth_unstable_by(middle, f64::total_cmp).1 };
        let mut shadows = BTreeMap::new();
        for member in self.members.values() {
            let speed = if member.is_new(now) { member.speed.max(self.median_speed) } else { member.speed };
            for &group in member.shadows.iter().filter(|_| self.can_keep_up(speed)) {
                let turnout = shadows.entry(group).or_insert(Turnout { members: 0, speed });
                (turnout.members, turnout.speed) = (turnout.members.saturating_add(1), turnout.speed.min(speed));
            }
        }
        shadows
    }
}

/// All the desks that are set apart get as much as two, or a crowd that fell apart would bring back a copy for each.
fn part_for_one_of(outliers: usize) -> f64 {
    (2.0 / outliers as f64).min(1.0)
}
