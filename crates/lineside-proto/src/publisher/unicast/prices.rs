//! What a desk would cost, in bytes a second: if it is sent a copy of each datagram, and if it fetches the messages.

use std::time::Duration;

use crate::publisher::audience::MAX_INTEREST_BYTES;
use crate::publisher::window::Window;
use crate::rate::Rate;
use crate::{Group, Purpose, StreamId};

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

/// Replays have headers too, and a desk that fetches should be able to gain on the feed.
pub const SENT_OVER_RECORDS: f64 = 1.1;
const FETCHED_OVER_RECORDS: f64 = 1.25;

/// Each heartbeat draws a fetch, whose answer ends with a short replay and an empty one.
const FETCHED_OVER_CONTROL: f64 = 3.0;

#[derive(Debug, Clone, Copy, Default)]
pub struct Price {
    pub copied: f64,
    pub fetched: f64,
    /// The least that keeps up with the feed, by either way.
    pub bare: f64,
}

impl Price {
    pub fn least(self) -> f64 {
        self.copied.min(self.fetched)
    }
}

/// It runs while nobody takes copies too, since a thousand may ask at once.
#[derive(Debug, Default)]
pub struct Prices {
    /// Of datagrams, and of their records.
    groups: Vec<[(u64, Rate); 2]>,
    /// Of records, for as many streams as a report can name.
    streams: Vec<Rate>,
    stream_count: usize,
}

impl Prices {
    #[inline]
    pub fn count(&mut self, group: Group, len: usize, purpose: Purpose) {
        let index = usize::from(group.0);
        if index >= self.groups.len() {
            self.groups.resize(index + 1, Default::default());
        }
        let [(cost, _), (records, _)] = &mut self.groups[index];
        *cost += cost_of(len) as u64;
        *records += if purpose == Purpose::Data { len.saturating_sub(DATA_HEADER_BYTES) as u64 } else { 0 };
    }

    pub fn update(&mut self, uptime: Duration, window: &Window) {
        self.groups.iter_mut().flatten().for_each(|(bytes, rate)| rate.observe(uptime, *bytes));
        self.stream_count = window.stream_count();
        self.streams.resize(self.stream_count.min(MAX_INTEREST_BYTES * 8), Rate::default());
        (0..).map(StreamId).zip(&mut self.streams).for_each(|(id, rate)| rate.observe(uptime, window.live_bytes(id)));
    }

    /// The records of the streams that a report wants, if it speaks of them all.
    pub fn of_interests(&self, interests: &[u8]) -> Option<f64> {
        let wanted = interests.iter().zip(self.streams.chunks(8)).filter(|it| *it.0 != 0).flat_map(|(&bits, eight)| {
            (0..).zip(eight).filter(move |(bit, _)| bits >> bit & 1 == 1).map(|(_, rate)| rate.per_second())
        });
        (interests.len() * 8 >= self.stream_count).then(|| wanted.sum())
    }

    /// Of these lanes and the control group. Lanes bring other streams too, but only those that are `wanted` are fetched.
    pub fn of(&self, lanes: &[Group], wanted: Option<f64>) -> Price {
        let rates =
            |group: &Group| self.groups.get(usize::from(group.0)).map_or([0.0; 2], |it| it.map(|it| it.1.per_second()));
        let [control, _] = rates(&Group::CONTROL);
        let [cost, records] = lanes.iter().map(rates).fold([0.0; 2], |sum, it| [sum[0] + it[0], sum[1] + it[1]]);
        let records = wanted.map_or(records, |wanted| wanted.min(records));
        let (copied, fetched) = (control + cost, |factor| control * FETCHED_OVER_CONTROL + records * factor);
        Price { copied, fetched: fetched(FETCHED_OVER_RECORDS), bare: copied.min(fetched(SENT_OVER_RECORDS)) }
    }
}
