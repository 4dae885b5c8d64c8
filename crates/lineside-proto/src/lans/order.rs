//! Keeping the order of sending when the quicker LAN loses datagrams.
//!
//! The slower LAN fills each hole a moment later. But the protocol would have seen a gap by then, asked for repair, and
//! taken the loss for congestion. So while that is happening, a first copy waits for the other LAN to get as far, or for
//! as long as that usually takes.

use std::collections::VecDeque;
use std::net::SocketAddrV4;
use std::time::Duration;

use super::label::is_at_or_before;
use crate::time::{ms, us};
use crate::{Instant, Place};

/// A repair takes less.
pub(super) const LONGEST_WAIT: Duration = ms(2);
const LEAST_WAIT: Duration = us(50);

/// A datagram that has waited for its turn.
#[derive(Debug)]
pub struct Held {
    /// Its sender, as the protocol knows it.
    pub from: SocketAddrV4,
    /// When it reached the host.
    pub arrived_at: Instant,
    /// Whether it came in a train.
    pub place: Place,
    /// What the protocol is to be given.
    pub contents: Box<[u8]>,
    pub(super) lan: usize,
    pub(super) number: u32,
    pub(super) until: Instant,
}

/// How much later a peer's copies come by the second LAN than by the first, smoothed as TCP does its round trip (RFC 6298).
#[derive(Debug, Default)]
pub(super) struct Skew {
    mean_us: f32,
    deviation_us: f32,
}

impl Skew {
    #[inline]
    pub fn note(&mut self, slower_lan: usize, lag: Duration) {
        let error = lag.as_micros() as f32 * [-1.0, 1.0][slower_lan] - self.mean_us;
        self.mean_us += error / 32.0;
        self.deviation_us += (error.abs() - self.deviation_us) / 32.0;
    }

    /// How long a first copy by this LAN should wait, unless the other is too slow to wait for.
    pub fn patience(&self, lan: usize) -> Option<Duration> {
        let lead_us = self.mean_us * [1.0, -1.0][lan];
        let patience = LEAST_WAIT + us((lead_us + 4.0 * self.deviation_us) as u64);
        (us(lead_us as u64) < LONGEST_WAIT).then_some(patience.min(LONGEST_WAIT))
    }
}

/// A peer's multicast, or its unicast. Each LAN brings those in the order of sending.
#[derive(Debug, Default)]
pub(super) struct Order {
    /// The number of the last that each LAN has brought.
    reached: [Option<u32>; 2],
    pub held: VecDeque<Held>,
}

impl Order {
    /// A LAN has brought this number, so it will bring none that is earlier.
    #[inline]
    pub fn reach(&mut self, lan: usize, number: u32, ready: &mut VecDeque<Held>) {
        self.reached[lan] = Some(number);
        self.release(|it| it.lan != lan && is_at_or_before(it.number, number), ready);
    }

    #[inline]
    pub fn has_passed(&self, lan: usize, number: u32) -> bool {
        self.reached[lan].is_some_and(|reached| is_at_or_before(number, reached))
    }

    #[inline]
    pub fn release(&mut self, is_due: impl Fn(&Held) -> bool, ready: &mut VecDeque<Held>) {
        ready.extend(std::iter::from_fn(|| self.held.pop_front_if(|it| is_due(it))));
    }
}
