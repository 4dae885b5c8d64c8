//! How fast one publisher may send a desk what it has missed. This is the only congestion controller in the bus.
//!
//! A lease begins at half the feed's own rate, and doubles each step until congestion is first seen. From then on it is cut at
//! each step that shows congestion, and grows ever faster at each that does not. It never grows beyond twice what
//! arrives, nor beyond the feed's part of the core.

use super::congestion::Signal;
use crate::tuning::{CUT, FIRST_LEASE, GROWTH, SMALLEST_LEASE};

/// What a step of catching up was like, in bytes a second.
#[derive(Debug, Clone, Copy)]
pub struct Step {
    pub signal: Signal,
    pub cuts: u8,
    pub is_in_debt: bool,
    pub arrived: f64,
    /// The most that the desk's core could take.
    pub affordable: f64,
    /// The least that congestion may cut it to.
    pub floor: f64,
}

/// In bytes a second.
#[derive(Debug)]
pub struct Lease {
    rate: f64,
    first: f64,
    feed: f64,
    affordable: f64,
    /// The most that has lately arrived. A crowd's members cut one after another, and must not cut each other's cuts.
    peak: f64,
    /// Steps since the last cut, or `None` until the path has shown where its limit is.
    clear_steps: Option<u32>,
}

impl Default for Lease {
    fn default() -> Self {
        Self {
            rate: FIRST_LEASE,
            first: FIRST_LEASE,
            feed: 0.0,
            affordable: f64::INFINITY,
            peak: 0.0,
            clear_steps: None,
        }
    }
}

impl Lease {
    pub fn bytes_per_second(&self) -> f64 {
        self.rate.min(self.affordable).max(SMALLEST_LEASE)
    }

    /// Whether the path has yet to show a limit.
    pub fn is_untried(&self) -> bool {
        self.clear_steps.is_none() && self.rate >= self.first
    }

    pub fn peak(&self) -> f64 {
        self.peak
    }

    /// A lease that is at rest follows it.
    pub fn set_feed_rate(&mut self, bytes_per_second: f64) {
        let is_at_rest = self.rate == self.first;
        self.feed = bytes_per_second;
        self.first = (bytes_per_second / 2.0).max(FIRST_LEASE);
        self.rate = if is_at_rest { self.first } else { self.rate };
    }

    /// Forgets what the path could take, because its load has changed or what looked like congestion was not.
    pub fn start_over(&mut self) {
        (self.rate, self.clear_steps) = (self.rate.max(self.first).max(self.feed), None);
    }

    /// The lanes are about to bring the feed again, so the lease no longer has to.
    pub fn make_room_for_lanes(&mut self) {
        self.rate = (self.rate - self.feed).max(self.first);
        self.clear_steps = Some(0);
    }

    pub fn review(&mut self, Step { signal, cuts, is_in_debt, arrived, affordable, floor }: Step) {
        (self.affordable, self.peak) = (affordable, arrived.max(self.peak * (1.0 - *GROWTH.start() * 3.0)));
        match signal {
            Signal::Unsure => {}
            Signal::Tolerated => self.start_over(),
            Signal::Queued | Signal::Lossy if arrived > 0.0 => {
                (self.rate, self.clear_steps) = (CUT * self.peak.clamp(self.rate / 4.0, self.rate), Some(0));
            }
            // A desk that has been paused finds its own socket full.
            Signal::Queued if cuts <= 1 => {}
            Signal::Queued | Signal::Lossy => self.rate *= CUT,
            Signal::Clear => {
                self.clear_steps = self.clear_steps.map(|steps| steps + 1);
                // If it has grown this long without meeting the limit, that has moved.
                self.clear_steps.take_if(|steps| GROWTH.start() * f64::from(*steps) > *GROWTH.end());
                let (grown, usual) = match self.clear_steps {
                    None => (2.0 * self.rate.max(arrived), 2.0 * self.first),
                    Some(steps) => {
                        // The constant part lets desks that share a link drift towards equal speeds.
                        let constant = self.first * GROWTH.start() / 3.0;
                        (self.rate * (1.0 + GROWTH.start() * f64::from(steps)) + constant, 0.0)
                    }
                };
                let limit = if is_in_debt {
                    (2.0 * self.peak.max(usual)).max(self.rate)
                } else {
                    self.first.max(self.rate * CUT)
                };
                self.rate = grown.min(limit);
                self.clear_steps.take_if(|_| !is_in_debt && self.rate == self.first);
            }
        }
        self.rate = self.rate.max(floor).max(SMALLEST_LEASE);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The speeds over a link that has room for `room` times the feed.
    fn speeds(room: f64, steps: usize) -> Vec<f64> {
        let mut lease = Lease::default();
        let mut step = || {
            let signal = if lease.rate / FIRST_LEASE > room { Signal::Lossy } else { Signal::Clear };
            let arrived = lease.rate.min(room * FIRST_LEASE);
            lease.review(Step { signal, cuts: 1, is_in_debt: true, arrived, affordable: f64::MAX, floor: 0.0 });
            lease.rate / FIRST_LEASE
        };
        (0..steps).map(|_| step()).collect()
    }

    #[test]
    fn finds_a_wide_path_in_a_few_steps() {
        assert_eq!(speeds(100.0, 5), [2.0, 4.0, 8.0, 16.0, 32.0]);
    }

    #[test]
    fn uses_most_of_a_narrow_path_and_seldom_overfills_it() {
        for room in [0.3, 1.5, 10.0] {
            let settled = &speeds(room, 220)[20..];
            assert!(settled.iter().map(|speed| speed.min(room)).sum::<f64>() > 0.8 * room * 200.0);
            assert!(settled.iter().filter(|&&speed| speed > room).count() < 60);
        }
    }
}
