//! Tells the time that a packet may have waited in its publisher from the time that it waited on the path.
//!
//! A publisher stamps a batch of packets and then sends it. If it loses its core in between, the packets arrive late
//! though no link is full. But a batch has certainly left by the time of the next stamp. So while the publisher says that it
//! stalls, a packet counts as late only by as long as the batch before it was still on its way after the packet's stamp.

use std::time::Duration;

use crate::Instant;

#[derive(Debug, Default)]
pub struct SendStalls {
    /// By its last heartbeat, the publisher has lately had to wait for a core.
    pub is_stalling: bool,
    /// The newest stamp, and when the last packet with it came.
    newest: (Duration, Instant),
    /// When the last packet with an earlier stamp came.
    earlier_came_at: Instant,
}

impl SendStalls {
    #[inline]
    pub fn hear(&mut self, came_at: Instant, sent_at: Duration) {
        if sent_at > self.newest.0 {
            self.earlier_came_at = self.newest.1;
        }
        if sent_at >= self.newest.0 {
            self.newest = (sent_at, came_at);
        }
    }

    /// So much of the newest packet's delay is no proof of a queue.
    #[inline]
    pub fn allowance(&self) -> Duration {
        if self.is_stalling { self.newest.1 - self.earlier_came_at } else { Duration::ZERO }
    }
}
