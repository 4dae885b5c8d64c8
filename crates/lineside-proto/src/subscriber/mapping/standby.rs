//! What a subscriber does when reminders do not bring the control group back.
//!
//! Whenever any process leaves a group, switches ask who still wants it, and forget each port that does not answer. A
//! desk that is cut off or congested at that moment would stay deaf until the next general query, two minutes away.
//!
//! Reminders do not always get past a neighbour on the host that holds the group. So now and then all deaf subscribers
//! stay away for the same moment, which they know from the one thing they share: the host's clock. A neighbour that is
//! paused, or publishes, never does. So they also join the standby group, which it does not hold, and where heartbeats
//! are repeated. So does one that misses only some publishers, whom a router may be slow to admit to the control group.
//! They stay there while any publisher's heartbeats come only once.

use std::collections::BTreeMap;
use std::time::Duration;

use super::Groups;
use crate::settings::STANDBY_FROM;
use crate::time::ms;
use crate::wire::Heartbeat;
use crate::{Instant, StreamId};

/// Every interval is this one times a power of two, so that a longer one ends together with all the shorter.
const SHORTEST_INTERVAL: Duration = ms(1000);
/// A bus may simply have no publishers, so in time the switches are left nearly in peace.
const LONGEST_INTERVAL: Duration = ms(32_000);
/// The interval is about this fraction of the silence so far.
const BACKOFF: u32 = 20;

/// A subscriber wakes every 25 ms.
const AWAY_FOR: Duration = ms(80);

/// The standby group is left if it brings nothing new for so long. It may be forgotten too, and the next join reports it.
const PATIENCE: Duration = ms(800);

/// Heartbeats that have come only once for this long may be coming by the standby group alone.
const ONLY_ONCE_FOR: Duration = ms(150);

/// What there is to say against the control group.
#[derive(Debug, Clone, Copy, PartialEq)]
pub enum Doubt {
    None,
    MissesSome,
    Deaf,
}

#[derive(Debug)]
pub struct Standby {
    content_at: Instant,
    tried_at: Instant,
    back_at: Option<Instant>,
    stay: Option<Stay>,
}

#[derive(Debug)]
struct Stay {
    since: Instant,
    useful_at: Option<Instant>,
    /// By each feed's slot: its last heartbeat, and when one last came twice, or else first came.
    feeds: BTreeMap<usize, ((Duration, StreamId), Instant)>,
}

impl Standby {
    pub fn new(now: Instant) -> Self {
        Self { content_at: now, tried_at: now, back_at: None, stay: None }
    }

    /// Takes in a heartbeat that came by multicast, on either group.
    pub fn hear(&mut self, now: Instant, slot: usize, beat: &Heartbeat<'_>) {
        let is_repeated = !beat.is_routed() || beat.uptime >= STANDBY_FROM;
        let Some(stay) = self.stay.as_mut().filter(|_| is_repeated) else { return };
        let page = (beat.uptime, beat.first_stream);
        let (last, twice_at) = stay.feeds.entry(slot).or_insert((page, now));
        if std::mem::replace(last, page) == page {
            *twice_at = now;
        } else if now - *twice_at >= ONLY_ONCE_FOR {
            stay.useful_at = Some(now);
        }
    }

    pub fn review(&mut self, now: Instant, doubt: Doubt, groups: &mut Groups) {
        if doubt == Doubt::None {
            self.content_at = now;
        }
        self.back_at.take_if(|at| now >= *at).inspect(|_| groups.set_away(false));
        if self.back_at.is_some() {
            return;
        }
        if let Some(stay) = self.stay.take_if(|stay| now - stay.useful_at.unwrap_or(stay.since) >= PATIENCE) {
            groups.set_standing_by(false);
            self.content_at = self.content_at.max(stay.useful_at.unwrap_or_default());
        }
        let steps = ((now - self.content_at) / BACKOFF).div_duration_f32(SHORTEST_INTERVAL) as u32;
        let interval = (SHORTEST_INTERVAL * (1 << steps.max(1).ilog2())).min(LONGEST_INTERVAL);
        let tick = Instant::from_nanos(now.as_nanos() - now.as_nanos() % interval.as_nanos() as u64);
        if tick <= self.tried_at || now - self.content_at < SHORTEST_INTERVAL / 4 {
            return;
        }
        self.tried_at = now;
        if self.stay.is_none() {
            self.stay = Some(Stay { since: now, useful_at: None, feeds: BTreeMap::new() });
            groups.set_standing_by(true);
        } else {
            // What comes only once may be coming by the control group, and this one be forgotten.
            groups.remind_of_standby();
        }
        if doubt == Doubt::Deaf {
            groups.set_away(true);
            self.back_at = Some(tick + AWAY_FOR);
            self.back_at.take_if(|at| now >= *at).inspect(|_| groups.set_away(false));
        }
    }
}
