//! How many convoys a desk can be in at once.
//!
//! In all of them it would get the whole bus, and gain on none. So it joins those that bring the least waste, and the
//! others as these finish. But a convoy is only as fast as its publisher can serve those who are not in it. If every
//! desk kept to its first choices, none of them might ever finish, so a desk with core to spare joins more.
//! As it goes back to its lanes, and the convoys speed up, it has to leave some again.

use std::time::Duration;

/// The whole rates of the feeds in whose convoys a desk can be. Convoys usually go two or three times as fast as that.
const USUAL_PACKETS_PER_SECOND: f64 = 130_000.0;
const MOST_PACKETS_PER_SECOND: f64 = 2.0 * USUAL_PACKETS_PER_SECOND;

/// A desk that receives fewer packets a second than the first has room. With more than the second it is nearly full.
const ROOMY: f64 = 280_000.0;
const FULL: f64 = 340_000.0;

/// How much is added in a second with room, and what is kept at each review without.
const GROWTH: f64 = 60_000.0;
const KEPT: f64 = 0.9;

#[derive(Debug)]
pub(super) struct Appetite {
    packets_per_second: f64,
    packets_received: u64,
    /// The least worth that earns a convoy a place.
    pub least_worth: f64,
}

impl Appetite {
    pub fn new() -> Self {
        Self { packets_per_second: USUAL_PACKETS_PER_SECOND, packets_received: 0, least_worth: 0.0 }
    }

    /// `feeds` gives the worth of each feed's convoy, and the feed's whole packet rate.
    pub fn review(&mut self, elapsed: Duration, packets_received: u64, feeds: impl Iterator<Item = (f64, f64)>) {
        let mut feeds: Vec<_> = feeds.collect();
        feeds.sort_by(|a, b| b.0.total_cmp(&a.0));
        let on_offer: f64 = feeds.iter().map(|(_, packets_per_second)| packets_per_second).sum();
        let packets = (packets_received - std::mem::replace(&mut self.packets_received, packets_received)) as f64;
        let seconds = elapsed.as_secs_f64();
        if feeds.is_empty() {
            self.packets_per_second = USUAL_PACKETS_PER_SECOND;
        } else if packets > FULL * seconds {
            self.packets_per_second = self.packets_per_second.min(on_offer) * KEPT;
        } else if packets < ROOMY * seconds && self.packets_per_second < on_offer.min(MOST_PACKETS_PER_SECOND) {
            self.packets_per_second += GROWTH * seconds;
        }

        let mut room = self.packets_per_second;
        let last = feeds.windows(2).find(|pair| {
            room -= pair[0].1;
            pair[1].1 > room
        });
        // Shares waver between one review and the next.
        self.least_worth = last.map_or(0.0, |pair| pair[0].0 * 0.95);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::time::ms;

    /// Which convoys are joined after a second in which so many packets came.
    fn joined(feeds: &[(f64, f64)], packets_per_second: u64) -> Vec<bool> {
        let mut appetite = Appetite::new();
        (1..=40).for_each(|step| appetite.review(ms(25), packets_per_second * step / 40, feeds.iter().copied()));
        feeds.iter().map(|(share, _)| *share >= appetite.least_worth).collect()
    }

    #[test]
    fn convoys_are_joined_least_waste_first_while_a_core_can_take_them() {
        assert_eq!(joined(&[(0.01, 50e3), (0.7, 50e3), (0.1, 50e3)], 300_000), [false, true, true]);
        assert_eq!(joined(&[(0.01, 5e3), (0.7, 5e3), (0.1, 5e3)], 300_000), [true; 3]);
        assert_eq!(joined(&[(0.01, 500e3)], 300_000), [true]);
    }

    #[test]
    fn more_are_joined_if_those_turn_out_to_be_slow() {
        assert_eq!(joined(&[(0.01, 50e3), (0.7, 50e3), (0.1, 50e3)], 100_000), [true; 3]);
    }

    #[test]
    fn a_desk_that_is_nearly_full_keeps_only_the_best() {
        assert_eq!(joined(&[(0.01, 5e3), (0.7, 5e3), (0.1, 5e3)], 400_000), [false, true, false]);
    }
}
