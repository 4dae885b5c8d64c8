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
        // A burst is earned as it comes, and not over the length of the window.
        let grown = TIMES_OVER * window_bytes - self.full_bytes;
        self.full_bytes = TIMES_OVER * window_bytes;
        self.bytes_per_second = (self.full_bytes / seconds).max(LEAST_BYTES_PER_SECOND);
        let earned = self.bytes_per_second * (now - std::mem::replace(&mut self.tended_at, now)).as_secs_f64();
        self.left.values_mut().for_each(|left| *left += earned.max(grown));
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

#[cfg(test)]
mod tests {
    use super::*;
    use crate::time::ms;

    /// As when a large snapshot is being written, or a day's timetable published.
    #[test]
    fn a_desk_that_began_to_fetch_before_a_burst_may_have_it_at_full_speed() {
        let (mut rations, desk) = (Rations::default(), "192.0.2.1:7".parse().unwrap());
        for step in 1..=40 {
            rations.tend(Instant::default() + ms(25 * step), 5e6 * step as f64, 10.0);
            rations.charge(desk, 5_000_000);
            assert_eq!(rations.limit(desk, 200e6), 200e6, "after {} MB, each fetched once", 5 * step);
        }
    }
}
