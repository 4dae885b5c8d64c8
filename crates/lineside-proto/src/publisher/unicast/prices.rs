//! What a copy of each group would cost, in bytes a second.

use std::time::Duration;

use crate::Group;
use crate::rate::Rate;

/// Ethernet, IP and UDP.
const HEADER_BYTES: usize = 66;

/// A short datagram takes as much of the core as a long one, so the budget must bound their number too.
const LEAST_BYTES: usize = 500;

/// What one datagram of this length counts against the budget.
#[inline]
pub fn cost_of(len: usize) -> usize {
    (len + HEADER_BYTES).max(LEAST_BYTES)
}

/// Indexed by group. It runs while nobody takes copies too, since a thousand may ask at once.
#[derive(Debug, Default)]
pub struct Prices(Vec<(u64, Rate)>);

impl Prices {
    #[inline]
    pub fn count(&mut self, group: Group, len: usize) {
        let index = usize::from(group.0);
        if index >= self.0.len() {
            self.0.resize(index + 1, Default::default());
        }
        self.0[index].0 += cost_of(len) as u64;
    }

    pub fn update(&mut self, uptime: Duration) {
        self.0.iter_mut().for_each(|(bytes, rate)| rate.observe(uptime, *bytes));
    }

    /// Of these lanes and the control group.
    pub fn of(&self, lanes: &[Group]) -> f64 {
        let rates = lanes.iter().chain([&Group::CONTROL]).filter_map(|group| self.0.get(usize::from(group.0)));
        rates.map(|(_, rate)| rate.per_second()).sum()
    }
}
