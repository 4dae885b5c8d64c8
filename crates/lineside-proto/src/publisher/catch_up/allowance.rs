//! What desks on narrow paths may be sent whatever their leases say.
//!
//! It is one small part of the feed for all of them together, so that it fits what live data leaves of a link however
//! many are behind that. Their leases begin at their shares, and are cut to no less.

use std::collections::BTreeMap;
use std::net::SocketAddrV4;

use crate::Instant;
use crate::tuning::{LEAST_ALLOWANCE, SMALLEST_LEASE};

#[derive(Debug)]
pub(super) struct Allowance {
    part_of_feed: f64,
    bytes_per_second: f64,
    /// Those that are sent a copy each, and when their fetches lapse.
    sharers: BTreeMap<SocketAddrV4, Instant>,
}

impl Allowance {
    pub fn new(part_of_feed: f64) -> Self {
        Self { part_of_feed, bytes_per_second: LEAST_ALLOWANCE, sharers: BTreeMap::new() }
    }

    pub fn tend(&mut self, now: Instant, feed_bytes_per_second: f64) {
        // A quiet feed's rate says nothing of its links, and one message may be seconds of it.
        let least = (SMALLEST_LEASE - feed_bytes_per_second / 4.0).max(LEAST_ALLOWANCE);
        self.bytes_per_second = (feed_bytes_per_second * self.part_of_feed).max(least);
        self.sharers.retain(|_, lapses_at| now < *lapses_at);
    }

    /// The most for a desk whose streams carry so many bytes a second. A crowd has that much between them.
    pub fn whole(&self, streams_bytes_per_second: f64) -> f64 {
        self.bytes_per_second.min((streams_bytes_per_second * self.part_of_feed).max(SMALLEST_LEASE))
    }

    pub fn share(&mut self, peer: SocketAddrV4, lapses_at: Instant) -> f64 {
        self.sharers.insert(peer, lapses_at);
        self.bytes_per_second / self.sharers.len() as f64
    }

    pub fn remove(&mut self, peer: SocketAddrV4) {
        self.sharers.remove(&peer);
    }
}
