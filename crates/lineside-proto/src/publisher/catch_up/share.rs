//! One desk's share of the replays.
//!
//! Its port gets no more than its speed times what it wants, and any link no more than that times the whole feed. Only
//! desks that are being sent something count, as in fair queueing. If idle ones did, speeds would grow to make up for
//! them, and be far too high once all had a debt.

use crate::tuning::SPEEDS;

#[derive(Debug, Default, Clone, Copy)]
pub(super) struct Share {
    pub speed: f64,
    /// The rest are in bytes a second. What the desk wants of the feed, and all of it.
    pub wanted: f64,
    pub whole: f64,
    /// Whatever the speed. The second prevails.
    pub least: f64,
    pub most: f64,
}

impl Share {
    pub fn speed_among(&self, sharers: u16) -> f64 {
        let part = (self.whole / self.wanted).max(1.0) / f64::from(sharers.max(1));
        (self.speed * part.min(1.0)).min(*SPEEDS.end())
    }

    pub fn rate_among(&self, sharers: u16) -> f64 {
        (self.speed_among(sharers) * self.wanted).max(self.least).min(self.most)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn sharers_together_get_no_more_than_their_speed_times_the_whole_feed() {
        let share = Share { speed: 0.5, wanted: 1e6, whole: 4e6, least: 0.0, most: f64::INFINITY };
        let sums = [1, 4, 1000].map(|sharers| share.rate_among(sharers) * f64::from(sharers));
        assert_eq!(sums, [0.5e6, 2e6, 2e6]);
    }
}
