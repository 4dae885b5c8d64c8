//! Whether the path to the desk keeps stalling, as it does where a virtual switch or a host waits for a core.
//!
//! A queue lets packets go at its link's speed. A stall is a silence, after which the packets of that time come late and
//! in a clump. So the wait was not for room, and the clump has shown that the path can carry several times its load.

use std::time::Duration;

use super::pairs::AMPLE;
use crate::Instant;
use crate::time::{Nanos, ms};

const SHORTEST_STALL: Duration = ms(2);

/// Fewer datagrams may have come together by chance.
const SMALLEST_CLUMP: f64 = 4.0;

/// So many stalls are a habit, if they are further apart than the second and closer than the third.
const HABIT: u8 = 3;
const SAME_STALL: Duration = ms(50);
const HABIT_LASTS: Duration = ms(5000);

/// The rate of datagrams is the greater of the means over these times, since a load may be new, or come in bursts.
const MEMORIES: [Duration; 2] = [ms(100), ms(1000)];

/// What must follow a silence to show that it was a stall.
#[derive(Debug, Clone, Copy)]
struct Clump {
    silence: Duration,
    datagrams: f64,
    by: Instant,
    is_late: bool,
}

#[derive(Debug, Default)]
pub struct Clumps {
    came_at: Instant,
    in_step: u32,
    per_second: [f64; 2],
    awaited: Option<Clump>,
    /// How many stalls there have been in a row, and when the last was.
    stalls: (u8, Instant),
}

impl Clumps {
    #[inline]
    pub fn note_datagram(&mut self, came_at: Instant) {
        let silence = came_at.since(self.came_at);
        (self.came_at, self.in_step) = (self.came_at.max(came_at), self.in_step.saturating_add(1));
        if silence >= Nanos::of(SHORTEST_STALL) {
            let silence = silence.get();
            let datagrams =
                (self.per_second[0].max(self.per_second[1]) * silence.as_secs_f64() / 2.0).max(SMALLEST_CLUMP);
            self.awaited =
                Some(Clump { silence, datagrams, by: came_at + silence.div_f64(2.0 * AMPLE), is_late: false });
        }
        let Some(clump) = &mut self.awaited else { return };
        clump.datagrams -= 1.0;
        if came_at > clump.by {
            self.awaited = None;
        } else if clump.datagrams <= 0.0 && clump.is_late {
            self.awaited = None;
            let (stalls, at) = self.stalls;
            if came_at - at >= SAME_STALL {
                self.stalls = (if came_at - at < HABIT_LASTS { (stalls + 1).min(HABIT) } else { 1 }, came_at);
            }
        }
    }

    /// The last datagram had waited this long on its way. A burst that was published after a silence has not.
    #[inline]
    pub fn note_wait(&mut self, wait: Duration) {
        if let Some(clump) = &mut self.awaited {
            clump.is_late |= wait >= clump.silence / 2;
        }
    }

    /// Ends a step.
    pub fn review(&mut self, elapsed: Duration) {
        let datagrams = f64::from(std::mem::take(&mut self.in_step));
        for (rate, memory) in self.per_second.iter_mut().zip(MEMORIES) {
            *rate = (*rate * memory.as_secs_f64() + datagrams) / (memory + elapsed).as_secs_f64();
        }
    }

    pub fn are_habitual(&self, now: Instant) -> bool {
        self.stalls.0 >= HABIT && now - self.stalls.1 < HABIT_LASTS
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::time::us;

    /// A datagram is sent every millisecond. In the first 20 ms of each 200, `arrival` says when in those 200 one comes.
    fn are_habitual(arrival: fn(Duration) -> Duration, is_late: bool) -> bool {
        let (mut clumps, mut now) = (Clumps::default(), Instant::default());
        for millis in 0..2000 {
            let (sent_at, phase) = (Instant::default() + ms(millis), ms(millis % 200));
            now = now.max(if phase < ms(20) { sent_at - phase + arrival(phase) } else { sent_at });
            clumps.note_datagram(now);
            clumps.note_wait(if is_late { now - sent_at } else { Duration::ZERO });
            clumps.review(ms(1));
        }
        clumps.are_habitual(now)
    }

    #[test]
    fn silences_that_end_in_clumps_of_late_datagrams_are_stalls() {
        assert!(are_habitual(|phase| ms(20) + phase / 100, true));
    }

    #[test]
    fn neither_bursts_that_are_on_time_nor_a_queue_that_drains_at_twice_the_load_are_stalls() {
        assert!(!are_habitual(|phase| ms(20) + phase / 100, false));
        assert!(!are_habitual(|phase| us(20_000) + phase / 2, true));
    }
}
