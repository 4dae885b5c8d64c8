//! What has lately been sent on the catch-up group.

use std::collections::VecDeque;
use std::time::Duration;

use crate::Instant;
use crate::time::ms;
use crate::wire::Want;

/// Two convoys would each have to sift through the other's packets. So while one is moving, nothing that was published
/// much later than its messages is shared, and those in front are gathered up as it passes.
const LENGTH: Duration = ms(200);
const GONE_AFTER: Duration = ms(20);

/// A shared packet that a subscriber has not seen is taken to be on its way for this much longer than its path
/// should take, and then to be lost.
const IN_FLIGHT_FOR: Duration = ms(30);
const MAX_IN_FLIGHT: usize = 2048;

#[derive(Debug, Default)]
pub(super) struct Convoy {
    /// When the latest packets were sent, and what they held. The last is number `sent`.
    latest: VecDeque<(Instant, Want)>,
    sent: u64,
    /// When it last moved, and when the messages that it then sent were published.
    moved_at: Instant,
    reached: Instant,
}

impl Convoy {
    pub fn next_number(&self) -> u64 {
        self.sent + 1
    }

    pub fn sent_at(&self) -> Instant {
        self.latest.back().map_or(Instant::default(), |(at, _)| *at)
    }

    /// Whether a convoy is moving, and has yet to come near what was published then.
    pub fn is_far_behind(&self, now: Instant, published_at: Instant) -> bool {
        now - self.moved_at < GONE_AFTER && published_at > self.reached + LENGTH
    }

    /// A packet that mends a recent hole does not move the convoy, and comes without a time.
    pub fn record(&mut self, now: Instant, stretch: Want, published_at: Option<Instant>) {
        if self.latest.len() == MAX_IN_FLIGHT {
            self.latest.pop_front();
        }
        self.latest.push_back((now, stretch));
        self.sent += 1;
        if let Some(published_at) = published_at {
            (self.moved_at, self.reached) = (now, published_at);
        }
    }

    /// What is still on its way to a subscriber that has seen the packet with this number.
    pub fn in_flight_after(&self, now: Instant, seen: u64, takes: Duration) -> impl Iterator<Item = Want> {
        let unseen = self.sent.saturating_sub(seen).min(self.latest.len() as u64) as usize;
        let unseen = self.latest.range(self.latest.len() - unseen..);
        unseen.filter(move |(at, _)| now - *at < IN_FLIGHT_FOR + takes).map(|(_, stretch)| *stretch)
    }
}
