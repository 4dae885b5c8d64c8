//! Knocking at the addresses in `peers`, for a caller that multicast does not reach.

use std::net::SocketAddrV4;
use std::time::Duration;

use lineside_proto::Instant;

use crate::ms;

/// Knocks at hosts that are down fill the socket's buffer, so they go so many at a time, and so far apart.
const KNOCKS_AT_ONCE: usize = 64;
const BATCH_INTERVAL: Duration = ms(10);
/// While calls lack a server, rounds are as far apart as the oldest call has waited, between these.
const EAGER_INTERVALS: (Duration, Duration) = (ms(100), ms(1000));
/// Otherwise a call begins a round only if the last was so long ago.
const CALM_INTERVAL: Duration = ms(5000);

#[derive(Debug, Default)]
pub(super) struct Search {
    addresses: Vec<SocketAddrV4>,
    /// How many of them are still to be knocked at in this round.
    left: usize,
    knock_at: Instant,
    began_at: Option<Instant>,
}

impl Search {
    pub fn set_addresses(&mut self, addresses: Vec<SocketAddrV4>) {
        *self = Self { left: addresses.len(), addresses, ..Self::default() };
    }

    /// How long a round takes.
    pub fn round_time(&self) -> Duration {
        BATCH_INTERVAL * (self.addresses.len() / KNOCKS_AT_ONCE) as u32
    }

    /// For a call that has waited so long for a server, or has found one. Returns when the next round may begin.
    pub fn want(&mut self, now: Instant, waited: Option<Duration>) -> Instant {
        if self.addresses.is_empty() {
            return Instant::NEVER;
        }
        let interval = waited.map_or(CALM_INTERVAL, |it| it.clamp(EAGER_INTERVALS.0, EAGER_INTERVALS.1));
        if self.left == 0 && self.began_at.is_none_or(|at| now - at >= interval) {
            (self.left, self.began_at) = (self.addresses.len(), Some(now));
        }
        (self.began_at.unwrap_or(now) + interval).max(now + BATCH_INTERVAL)
    }

    pub fn next_knock(&mut self, now: Instant) -> Option<SocketAddrV4> {
        if now < self.deadline() {
            return None;
        }
        let index = self.addresses.len() - self.left;
        self.began_at.get_or_insert(now);
        self.left -= 1;
        if (index + 1).is_multiple_of(KNOCKS_AT_ONCE) {
            self.knock_at = now + BATCH_INTERVAL;
        }
        Some(self.addresses[index])
    }

    pub fn deadline(&self) -> Instant {
        if self.left == 0 { Instant::NEVER } else { self.knock_at }
    }
}
