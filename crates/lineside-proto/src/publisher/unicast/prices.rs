//! What a desk would cost, in bytes a second: if it is sent a copy of each datagram, and if it fetches the messages.

use std::time::Duration;

use crate::rate::Rate;
use crate::{Group, Purpose};

/// Ethernet, IP and UDP.
const HEADER_BYTES: usize = 66;

/// A short datagram takes as much of the core as a long one, so the budget must bound their number too.
const LEAST_BYTES: usize = 500;

/// What one datagram of this length counts against the budget.
#[inline]
pub fn cost_of(len: usize) -> usize {
    (len + HEADER_BYTES).max(LEAST_BYTES)
}

/// The least that a data packet has before its records.
const DATA_HEADER_BYTES: usize = 20;

/// Replays have headers too, and a desk that fetches must be able to gain on the feed.
const FETCHED_OVER_RECORDS: f64 = 1.25;

/// Each heartbeat draws a fetch, whose answer ends with a short replay and an empty one.
const FETCHED_OVER_CONTROL: f64 = 3.0;

#[derive(Debug, Clone, Copy, Default)]
pub struct Price {
    pub copied: f64,
    pub fetched: f64,
}

impl Price {
    pub fn least(self) -> f64 {
        self.copied.min(self.fetched)
    }
}

/// Of datagrams, and of their records. Indexed by group. It runs while nobody takes copies too, since a thousand may ask at once.
#[derive(Debug, Default)]
pub struct Prices(Vec<[(u64, Rate); 2]>);

impl Prices {
    #[inline]
    pub fn count(&mut self, group: Group, len: usize, purpose: Purpose) {
        let index = usize::from(group.0);
        if index >= self.0.len() {
            self.0.resize(index + 1, Default::default());
        }
        let [(cost, _), (records, _)] = &mut self.0[index];
        *cost += cost_of(len) as u64;
        *records += if purpose == Purpose::Data { len.saturating_sub(DATA_HEADER_BYTES) as u64 } else { 0 };
    }

    pub fn update(&mut self, uptime: Duration) {
        self.0.iter_mut().flatten().for_each(|(bytes, rate)| rate.observe(uptime, *bytes));
    }

    /// Of these lanes and the control group.
    pub fn of(&self, lanes: &[Group]) -> Price {
        let rates =
            |group: &Group| self.0.get(usize::from(group.0)).map_or([0.0; 2], |it| it.map(|it| it.1.per_second()));
        let [control, _] = rates(&Group::CONTROL);
        let least = Price { copied: control, fetched: control * FETCHED_OVER_CONTROL };
        lanes.iter().map(rates).fold(least, |sum, [cost, records]| Price {
            copied: sum.copied + cost,
            fetched: sum.fetched + records * FETCHED_OVER_RECORDS,
        })
    }
}
