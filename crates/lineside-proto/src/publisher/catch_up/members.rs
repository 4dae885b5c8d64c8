//! The desks that catch up together, and the speed that their leases allow each shadow.
//!
//! A shadow goes as fast as its slowest member may be sent it. A desk far slower than the median is no member.

use std::collections::BTreeMap;
use std::net::SocketAddrV4;

use crate::tuning::SLOWEST_IN_CROWD;
use crate::{Group, Instant};

#[derive(Debug)]
struct Member {
    lapses_at: Instant,
    speed: f64,
    shadows: Vec<Group>,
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
    /// When the lease lapses of each desk that is too slow for its crowd.
    stragglers: BTreeMap<SocketAddrV4, Instant>,
}

impl Members {
    pub fn can_keep_up(&self, speed: f64) -> bool {
        speed >= self.median_speed * SLOWEST_IN_CROWD
    }

    pub fn renew(&mut self, peer: SocketAddrV4, lapses_at: Instant, speed: f64, shadows: Vec<Group>) {
        self.stragglers.remove(&peer);
        self.members.insert(peer, Member { lapses_at, speed, shadows });
    }

    pub fn remove(&mut self, peer: SocketAddrV4) {
        self.members.remove(&peer);
    }

    /// Returns the part of its lease that a desk too slow for its crowd may have. Together they get as much as two.
    pub fn leave_behind(&mut self, peer: SocketAddrV4, lapses_at: Instant) -> f64 {
        self.members.remove(&peer);
        self.stragglers.insert(peer, lapses_at);
        (2.0 / self.stragglers.len() as f64).min(1.0)
    }

    /// Forgets those whose leases have lapsed, and counts the rest.
    pub fn take_census(&mut self, now: Instant) -> BTreeMap<Group, Turnout> {
        self.members.retain(|_, member| now < member.lapses_at);
        self.stragglers.retain(|_, lapses_at| now < *lapses_at);
        let mut speeds: Vec<_> = self.members.values().map(|member| member.speed).collect();
        let middle = speeds.len() / 2;
        self.median_speed =
            if speeds.is_empty() { 0.0 } else { *speeds.select_nth_unstable_by(middle, f64::total_cmp).1 };
        let mut shadows = BTreeMap::new();
        for member in self.members.values().filter(|member| self.can_keep_up(member.speed)) {
            for &group in &member.shadows {
                let turnout = shadows.entry(group).or_insert(Turnout { members: 0, speed: member.speed });
                (turnout.members, turnout.speed) = (turnout.members.saturating_add(1), turnout.speed.min(member.speed));
            }
        }
        shadows
    }
}
