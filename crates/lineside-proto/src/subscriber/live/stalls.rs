//! Whether the path from a publisher keeps stalling for long, as it does where a relay loses its processor.
//!
//! A stall shows as a jump in the delay: a silence, which ends with a packet that was sent near its start. A cut ends with
//! a prompt packet, and a full link delays each packet only a little more than the last.

use std::time::Duration;

use crate::Instant;
use crate::time::{Nanos, ms};

/// The usual timers outlast any shorter stall. A longer one than the second is an outage, and says nothing of the next.
const SHORTEST: Nanos = Nanos::of(ms(50));
const LONGEST: Nanos = Nanos::of(ms(1500));

/// Stalls count for one or two such periods, if they add up to the second.
const PERIOD: Duration = ms(3000);
const LEAST_TOTAL: Nanos = Nanos::of(ms(150));

#[derive(Debug, Default)]
pub struct Stalls {
    /// When the latest packet came, and the publisher's uptime in it.
    last: Option<(Instant, Nanos)>,
    /// In the last period and in this one.
    longest: [Nanos; 2],
    total: [Nanos; 2],
    period_ends_at: Instant,
}

impl Stalls {
    /// A multicast packet has come. Returns the longest stall of late, or zero unless the path keeps stalling.
    #[inline]
    pub fn hear(&mut self, came_at: Instant, sent_at: Duration) -> Duration {
        if came_at >= self.period_ends_at {
            self.begin_period(came_at);
        }
        let sent_at = Nanos::of(sent_at);
        let (last_came_at, last_sent_at) = self.last.unwrap_or((came_at, sent_at));
        // Queues keep their order, so a packet that was overtaken has waited somewhere else.
        if sent_at >= last_sent_at {
            self.last = Some((came_at, sent_at));
            let stall = Nanos::of(came_at - last_came_at) - (sent_at - last_sent_at);
            if (SHORTEST..=LONGEST).contains(&stall) {
                (self.longest[1], self.total[1]) = (self.longest[1].max(stall), self.total[1] + stall);
            }
        }
        if self.total[0] + self.total[1] < LEAST_TOTAL {
            return Duration::ZERO;
        }
        self.longest[0].max(self.longest[1]).get()
    }

    fn begin_period(&mut self, now: Instant) {
        let kept = |it: [Nanos; 2]| [if now - self.period_ends_at < PERIOD { it[1] } else { Nanos::ZERO }, Nanos::ZERO];
        (self.longest, self.total) = (kept(self.longest), kept(self.total));
        self.period_ends_at = now + PERIOD;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each packet is given as when it was sent and when it came.
    fn longest_after(packets: impl IntoIterator<Item = (u64, u64)>) -> Duration {
        let mut stalls = Stalls::default();
        packets.into_iter().map(|(sent, came)| stalls.hear(Instant::default() + ms(came), ms(sent))).last().unwrap()
    }

    #[test]
    fn only_long_jumps_in_the_delay_count_and_only_for_some_seconds() {
        let stalled = [(0, 0), (10, 110), (200, 200), (210, 290)];
        assert_eq!(longest_after(stalled), ms(100));
        assert_eq!(longest_after(stalled.into_iter().take(3)), Duration::ZERO, "it was one short stall");
        assert_eq!(longest_after(stalled.into_iter().chain([(3500, 3500), (6600, 6600)])), Duration::ZERO);
        assert_eq!(longest_after([(0, 0), (900, 900)]), Duration::ZERO, "it was a cut");
        assert_eq!(longest_after((0..100).map(|it| (it * 10, it * 15))), Duration::ZERO, "it was a full link");
        assert_eq!(longest_after([(100, 100), (90, 400)]), Duration::ZERO, "it was overtaken");
        assert_eq!(longest_after([(0, 0), (10, 2500)]), Duration::ZERO, "it was an outage");
    }
}
