//! Tells a feed that has fallen behind from an application that outruns its link. Both keep lanes late for long.
//!
//! The feed is owed the rate that it had when lanes were last on time, for all the time since, unless the link could
//! never pay that, even with no recovery. A file had no such rate.

use std::time::Duration;

use super::scheduler::{Claim, LONGEST_BURST};
use crate::Instant;

/// What has been sent since the publisher was born.
#[derive(Debug, Default, Clone, Copy)]
pub(super) struct Sent {
    pub message_bytes: u64,
    /// The rest are packets. The last has those too that were dropped, or still wait.
    pub data: u64,
    /// Repairs, parity and catch-up.
    pub recovery: u64,
    pub copies: u64,
    pub copies_due: u64,
}

#[derive(Debug, Default)]
pub(super) struct Arrears {
    on_time_at: Instant,
    before: Sent,
    /// In bytes a second, then and the time before. The lesser counts, since a burst may just have been published.
    feeds: [f64; 2],
    /// The first stop of the process since, and when it ended. More would be a habit, which leaves less room.
    stop: Option<(Duration, Instant)>,
    /// Of the oldest unsent message, since they were paid. The feed may be quicker than it was, and then this still falls.
    least_lag: Option<Duration>,
}

impl Arrears {
    pub fn note_stop(&mut self, now: Instant, stop: Duration) {
        self.stop.get_or_insert((stop, now));
    }

    /// Just after a stop, the application may have yet to publish what it owes.
    pub fn note_on_time(&mut self, now: Instant, sent: Sent, feed: f64) {
        if self.stop.is_none_or(|(_, woke_at)| now - woke_at > LONGEST_BURST) {
            *self = Self { on_time_at: now, before: sent, feeds: [feed, self.feeds[0]], stop: None, least_lag: None };
        }
    }

    /// Lanes are late, but `publish` has not had to wait. If they keep up for the most part, this is a feed and no burst.
    pub fn note_unhindered(&mut self, now: Instant, lag: Duration, feed: f64) {
        if self.stop.is_none() && lag * 2 + LONGEST_BURST < now - self.on_time_at {
            self.feeds = [feed, self.feeds[0]];
        }
    }

    pub fn review(&mut self, now: Instant, sent: Sent, lag: Duration) -> Claim {
        let since = |count: fn(Sent) -> u64| (count(sent) - count(self.before)) as f64;
        let (feed, elapsed) = (self.feeds[0].min(self.feeds[1]), now - self.on_time_at);
        let (bytes, running) = (since(|it| it.message_bytes), elapsed.saturating_sub(self.stop.unwrap_or_default().0));
        // Whether the turns that lanes and copies have had would keep up with the feed, if these bytes took so many.
        let fits = |packets| bytes * since(|it| it.data + it.copies) >= feed * running.as_secs_f64() * packets;
        let (fits_alone, fits_with_copies) = (fits(since(|it| it.data)), fits(since(|it| it.data + it.copies_due)));
        // The turns that recovery has taken are the feed's to have, if they are what it lacks.
        let could_fit =
            bytes * since(|it| it.data + it.copies + it.recovery) >= feed * running.as_secs_f64() * since(|it| it.data);
        let is_paid = bytes >= feed * elapsed.as_secs_f64();
        let has_gained = is_paid && lag + LONGEST_BURST < *self.least_lag.get_or_insert(lag);
        if has_gained || !is_paid {
            self.least_lag = is_paid.then_some(lag);
        }
        Claim { is_owed: could_fit && !is_paid, has_gained, excludes_copies: fits_alone && !fits_with_copies }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_feed_is_owed_its_rate_only_if_it_would_fit_without_recovery() {
        let (began, second) = (Instant::default(), Duration::from_secs(1));
        // The feed needs 1,000 packets a second, and has had 700.
        for (recovery, is_owed) in [(50, false), (400, true)] {
            let mut arrears = Arrears::default();
            (0..2).for_each(|_| arrears.note_on_time(began, Sent::default(), 1e6));
            let sent = Sent { message_bytes: 700_000, data: 700, recovery, ..Sent::default() };
            assert_eq!(arrears.review(began + second, sent, second / 3).is_owed, is_owed);
        }
    }
}
