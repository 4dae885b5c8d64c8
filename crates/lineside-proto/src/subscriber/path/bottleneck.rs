//! Whether the packets that are late have waited for a narrow link, and how much room that has.
//!
//! A queue lets packets go at its link's speed, even in a shaper. Jitter and stalls let them go in clumps.

use std::time::Duration;

use super::pairs::{AMPLE, BARE, GAP_ERROR, IDLE, QUICKEST, QUICKEST_MEASURED, SHORTEST_BYTES};
use crate::Instant;
use crate::time::us;

/// So many late packets that come evenly show a queue.
const PROOF: usize = 32;

/// A shaper's timer may be this late, and then lets go at once what it owes.
const SHAPERS_TICK: Duration = us(100);

/// In times the bus. On a slower link, whatever is fetched through a queue costs the neighbours messages.
const LEAST_WITH_ROOM: f64 = 1.8;

/// The most by which one sample moves the link's speed, or one step lowers the bus's.
const NUDGE: f64 = 1.005;

/// A sample is the speed at which a few datagrams followed those before. Speeds are in bytes a second.
#[derive(Debug, Default)]
pub struct Bottleneck {
    /// The messages of every publisher.
    bus: f64,
    /// When the last sample ended, and the bytes that have come since.
    sampled_at: Instant,
    bytes: usize,
    /// Present if the last datagram ended one.
    sample: Option<f64>,
    /// Counts the samples of late packets that were quick, but not ample. One that was ample outweighs several.
    paced: usize,
    /// Their median.
    speed: f64,
}

impl Bottleneck {
    /// Ends a step. Publishers that are silent here may still load the link, and a desk that is cut off knows of none.
    pub(super) fn note_bus(&mut self, bus: f64) {
        if bus > 0.0 {
            self.bus = bus.max(self.bus / NUDGE);
        }
    }

    /// The bytes a second of all publishers' messages, wanted or not.
    pub fn bus(&self) -> f64 {
        self.bus
    }

    #[inline]
    pub(super) fn note_datagram(&mut self, came_at: Instant, bytes: usize) {
        (self.bytes, self.sample) = (self.bytes + bytes, None);
        if self.bytes >= SHORTEST_BYTES && self.bytes as f64 >= self.ample() * SHAPERS_TICK.as_secs_f64() {
            let speed = std::mem::take(&mut self.bytes) as f64 / (came_at - self.sampled_at + GAP_ERROR).as_secs_f64();
            // Two sockets are not read in the order of arrival.
            self.sample = (came_at >= self.sampled_at).then_some(speed);
            self.sampled_at = self.sampled_at.max(came_at);
        }
    }

    #[inline]
    pub(super) fn note_follower(&mut self, bytes: usize) {
        (self.bytes, self.sample) = (self.bytes + bytes, None);
    }

    /// The last datagram had waited on its way.
    #[inline]
    pub fn note_wait(&mut self) {
        match self.sample.take() {
            Some(speed) if speed > self.ample() => self.paced = self.paced.saturating_sub(QUICKEST),
            Some(speed) if speed > self.ample() / AMPLE / 2.0 => {
                self.paced = (self.paced + 1).min(PROOF * 2);
                self.speed = match self.paced < PROOF {
                    true => self.speed + (speed - self.speed) / self.paced as f64,
                    false => speed.clamp(self.speed / NUDGE, self.speed * NUDGE),
                };
            }
            _ => {}
        }
    }

    /// If packets wait for a link that the bus could fill: what that can spare beside the lanes, in times the bus.
    pub fn room(&self) -> Option<f64> {
        let width = self.speed / self.bus.max(IDLE);
        (self.paced >= PROOF).then_some(if width >= LEAST_WITH_ROOM { width - BARE } else { 0.0 })
    }

    /// The bus could build no queue at this speed.
    #[inline]
    fn ample(&self) -> f64 {
        (self.bus * AMPLE).min(QUICKEST_MEASURED)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Late packets follow at these speeds in turn, in times the bus.
    fn room_after(speeds: &[f64]) -> Option<f64> {
        let mut bottleneck = Bottleneck { bus: 1e6, ..Bottleneck::default() };
        for speed in speeds.iter().cycle().take(200) {
            bottleneck.note_datagram(bottleneck.sampled_at + us(1000).div_f64(*speed) - GAP_ERROR, 1000);
            bottleneck.note_wait();
        }
        bottleneck.room()
    }

    #[test]
    fn late_packets_that_come_evenly_show_a_link_and_its_room() {
        assert_eq!(room_after(&[1.5]), Some(0.0));
        assert!(room_after(&[2.2, 2.2, 1.1]).is_some_and(|room| (0.9..=1.01).contains(&room)));
    }

    #[test]
    fn late_packets_that_come_in_clumps_show_no_link() {
        assert_eq!(room_after(&[1.5, 1.5, 40.0]), None);
    }
}
