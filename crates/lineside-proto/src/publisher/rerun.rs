//! Decides when the lanes should go back and send the recent past again.
//!
//! After a cut between all publishers and all desks, fetching cannot cope: unicast needs a hundred cores, and every
//! catch-up group together brings a desk the whole bus. The lanes are the one way to reach everybody with what they
//! want. So the lanes follow the many. If nearly all are behind and gain no ground, the lanes rerun what was missed,
//! and it is the few who were current who must fetch for a while.

use std::time::Duration;

use super::audience::{Audience, Listener};
use crate::Instant;
use crate::time::ms;

/// A listener is behind if it is fetching messages older than this.
const BEHIND: Duration = ms(150);

/// Fewer than this can always be served by fetches.
const FEWEST: usize = 64;

/// Those who are current may amount to this share of what the audience wants.
const MOST_CURRENT: f64 = 1.0 / 16.0;

/// Fetching is given this long to get going. After that it is judged at intervals, and left alone if it wins back half
/// of each.
const TRIAL: Duration = ms(300);
const INTERVAL: Duration = ms(100);

/// If a rerun was no cure, another at once would only add to the load.
const REST: Duration = ms(5000);

#[derive(Debug, Clone, Copy)]
struct Trial {
    ends_at: Instant,
    /// How far behind the typical listener was, and when.
    lag: Duration,
    measured_at: Instant,
}

#[derive(Debug, Default)]
pub(super) struct Rerun {
    trial: Option<Trial>,
    rests_until: Instant,
}

impl Rerun {
    /// Returns the time to go back to, if any. `share_wanted` gives the part of the feed that a listener wants.
    pub fn consider(
        &mut self,
        now: Instant,
        is_under_way: bool,
        is_path_narrow: bool,
        audience: &Audience,
        share_wanted: impl Fn(&Listener) -> f64,
    ) -> Option<Instant> {
        if is_under_way {
            self.rests_until = now + REST;
        }
        let trial = self.trial.take();
        let lag = |listener: &Listener| listener.lag(now).filter(|&lag| lag > BEHIND);
        let mut lags: Vec<_> = audience.listeners().filter_map(|(_, listener)| lag(listener)).collect();
        if now < self.rests_until || lags.len() < FEWEST.max(audience.size() / 2) {
            return None;
        }
        lags.sort_unstable();
        let typical = lags[lags.len() / 2];
        let fresh = Trial { ends_at: now + TRIAL, lag: typical, measured_at: now };
        let trial = self.trial.insert(trial.unwrap_or(fresh));
        let elapsed = now - trial.measured_at;
        if elapsed < INTERVAL {
            return None;
        }
        let is_gaining = typical + elapsed / 2 < trial.lag;
        *trial = Trial { ends_at: if is_gaining { fresh.ends_at } else { trial.ends_at }, ..fresh };
        if now < trial.ends_at {
            return None;
        }
        // A convoy sends each message once, and the lanes three times. If it is slow, they would only jam the path.
        // This is asked only now. At first desks join every convoy, and publishers that rerun at different times swamp them.
        let in_convoy = audience.listeners().filter(|(_, it)| it.is_in_convoy && lag(it).is_some()).count();
        if in_convoy > if is_path_narrow { lags.len() / 4 } else { lags.len() * 7 / 8 } {
            trial.ends_at = fresh.ends_at;
            return None;
        }
        let (all, current) = audience.listeners().fold((0.0, 0.0), |(all, current), (_, listener)| {
            let share = share_wanted(listener);
            (all + share, if lag(listener).is_none() { current + share } else { current })
        });
        // The few who are furthest behind may have troubles of their own, and fetch the rest.
        (current <= all * MOST_CURRENT).then(|| now - lags[lags.len() * 15 / 16])
    }
}
