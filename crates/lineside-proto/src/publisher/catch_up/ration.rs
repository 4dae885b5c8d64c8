//! Keeps one address from drawing far more than any desk can lack.
//!
//! A desk lacks at most the window, and what is published meanwhile. It may have twice that, for a path that loses half.

use std::net::SocketAddrV4;

use rustc_hash::FxHashMap;

use crate::Instant;

const TIMES_OVER: f64 = 2.0;

/// However thin the feed. It takes about a twentieth of a publisher's time.
const LEAST_BYTES_PER_SECOND: f64 = 10e6;

#[derive(Debug, Default)]
pub(super) struct Rations {
    /// The bytes left to each address that has drawn lately. It outlasts the address's sweep, by about a window.
    left: FxHashMap<SocketAddrV4, f64>,
    full_bytes: f64,
    bytes_per_second: f64,
    tended_at: Instant,
}

impl Rations {
    /// The window holds so many bytes, and spans so many seconds.
    pub fn tend(&mut self, now: Instant, window_bytes: f64, seconds: f64) {
        self.full_bytes = TIMES_OVER * window_bytes;
        self.bytes_per_second = (self.full_bytes / seconds).max(LEAST_BYTES_PER_SECOND);
        let earned = self.bytes_per_second * (now - std::mem::replace(&mut self.tended_at, now)).as_secs_f64();
        self.left.values_mut().for_each(|left| *left += earned);
        self.left.retain(|_, left| *left < self.full_bytes);
    }

    #[inline]
    pub fn charge(&mut self, peer: SocketAddrV4, bytes: usize) {
        *self.left.entry(peer).or_insert(self.full_bytes) -= bytes as f64;
    }

    /// One that has used up its ration goes only as fast as it earns more.
    pub fn limit(&self, peer: SocketAddrV4, lease: f64) -> f64 {
        if self.left.get(&peer).is_some_and(|&left| left < 0.0) { lease.min(self.bytes_per_second) } else { lease }
    }
}
