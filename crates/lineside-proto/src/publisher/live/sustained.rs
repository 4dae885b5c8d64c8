//! Tells a rise in the load from a tick: the first goes on evenly, and the second is over in a moment.

use std::time::Duration;

use crate::Instant;
use crate::time::ms;

/// In bytes a second. So few overflow nothing.
pub(super) const SLOWEST: f64 = 100_000.0;

const SLICE: Duration = ms(8);

/// A load that breaks off and comes back is a long tick, or the backlog of a stop, unless it then lasts this long.
const DOUBTED_FOR: Duration = ms(1000);

#[derive(Debug, Default)]
pub(super) struct Sustained {
    /// The bytes published in each of the last few slices of time. The first is still being counted.
    slices: [usize; 4],
    began_at: Instant,
    doubted_until: Instant,
    bytes_per_second: f64,
}

impl Sustained {
    #[inline]
    pub fn count(&mut self, now: Instant, bytes: usize) {
        if now - self.began_at >= SLICE * 2 {
            let doubted_until = if self.bytes_per_second > SLOWEST { now + DOUBTED_FOR } else { self.doubted_until };
            *self = Self { began_at: now, doubted_until, ..Self::default() };
        } else if now - self.began_at >= SLICE {
            let mean = self.slices.iter().sum::<usize>() / self.slices.len();
            let even = self.slices.iter().fold(mean, |even, &slice| even.min(slice * 2));
            self.bytes_per_second = even as f64 / SLICE.as_secs_f64();
            self.slices.rotate_right(1);
            (self.slices[0], self.began_at) = (0, self.began_at + SLICE);
        }
        self.slices[0] += bytes;
    }

    /// The mean of the slices, or twice the least of them if that is less.
    pub fn bytes_per_second(&self) -> f64 {
        if self.began_at < self.doubted_until { 0.0 } else { self.bytes_per_second }
    }
}
