//! Waiting for room in this host's own queue. A datagram that does not fit has not been sent, and is tried again.
//!
//! Linux has no event for room in a queueing discipline, so the sender sleeps and tries. `ENOBUFS` has other causes
//! too, which waiting does not cure.

use std::collections::HashSet;
use std::time::Duration;

use lineside_proto::Instant;

use super::{Datagram, Destination, Group};

/// For a publisher's multicast, which may have to win its place in a slow queue from many other senders.
pub(super) const LONG_PATIENCE: Duration = Duration::from_secs(2);
/// For anything else, if the queue holds datagrams of ours. A link of 25 kbit/s sends one in this time.
pub(super) const PATIENCE: Duration = Duration::from_millis(500);
/// Where the queue may not be the cause.
pub(super) const SHORT_PATIENCE: Duration = Duration::from_millis(50);

/// No more than this counts of the time between two tries. The rest was a wait for a core.
const LONGEST_STEP: Duration = Duration::from_millis(10);

const SHORTEST_PAUSE: Duration = Duration::from_micros(100);
/// It is short, or whoever has waited longest would be the least likely to find the next free place.
const LONGEST_PAUSE: Duration = Duration::from_micros(500);

/// The link counts as full for this long after a group's datagram has had to wait.
const FULL_FOR: Duration = Duration::from_secs(1);

/// A shaper may cut up a train, drop the end of it and report success. So datagrams go singly until the link has taken
/// so many in so short a time, which shows that it can also repair such a loss at once.
const WIDE_ENOUGH_FOR_TRAINS: (usize, Duration) = (128, Duration::from_millis(10));

/// Nor does a train join a queue that is building up. Once that is full, it would take the first datagram of each.
const MOST_QUEUED_BEFORE_A_TRAIN: u32 = 64 << 10;

/// A batch that asks for no report may still be queued when a train follows, so it must be well under that.
pub(super) const MOST_UNWATCHED_BYTES: usize = 32 << 10;

#[derive(Default)]
pub(super) struct Egress {
    /// How long the datagram in hand has waited, and when it was last tried.
    waiting: Option<(Duration, Instant)>,
    full_until: Instant,
    /// How many have been sent since when, until that is enough for trains.
    run: (usize, Instant),
    /// A wait for these was in vain, so they do not hold up the rest again until they have been sent something.
    hopeless: HashSet<Destination>,
}

impl Egress {
    pub(super) fn is_full(&self, now: Instant) -> bool {
        now < self.full_until
    }

    /// The loopback interface is taken to be wide until it shows otherwise.
    pub(super) fn may_make_trains(&self, is_loopback: bool, queued_bytes: impl FnOnce() -> u32) -> bool {
        (self.is_wide() || (is_loopback && self.full_until == Instant::default()))
            && queued_bytes() < MOST_QUEUED_BEFORE_A_TRAIN
    }

    pub(super) fn is_wide(&self) -> bool {
        self.run.0 >= WIDE_ENOUGH_FOR_TRAINS.0
    }

    /// Whether a wait for a group has been in vain.
    pub(super) fn has_given_up(&self) -> bool {
        self.hopeless.iter().any(|to| matches!(to, Destination::Group(_)))
    }

    /// Whether not even heartbeats find room.
    pub(super) fn refuses_all(&self) -> bool {
        self.hopeless.contains(&Destination::Group(Group::CONTROL))
    }

    pub(super) fn note_full(&mut self, now: Instant) {
        (self.full_until, self.run) = (now + FULL_FOR, (0, now));
    }

    /// A datagram has found no room. Says how long to sleep before another try, or to give it up.
    pub(super) fn pause(&mut self, now: Instant, to: Destination, patience: Duration) -> Option<Duration> {
        if self.hopeless.contains(&to) {
            return None;
        }
        let waited = self.waiting.map_or(Duration::ZERO, |(waited, at)| waited + (now - at).min(LONGEST_STEP));
        self.waiting = Some((waited, now));
        if waited >= patience {
            self.waiting = None;
            self.hopeless.insert(to);
            // Unicast does not wait once that is over, so no crowd of peers can keep a sender here.
            self.full_until = now;
            return None;
        }
        if matches!(to, Destination::Group(_)) {
            self.note_full(now);
        }
        Some((waited / 4).clamp(SHORTEST_PAUSE, LONGEST_PAUSE))
    }

    pub(super) fn note_sent(&mut self, now: Instant, sent: &[Datagram<'_>]) {
        self.waiting = None;
        if !self.is_wide() && !self.is_full(now) {
            let (count, since) = if now - self.run.1 < WIDE_ENOUGH_FOR_TRAINS.1 { self.run } else { (0, now) };
            self.run = (count + sent.len(), since);
        }
        if !self.hopeless.is_empty() {
            let refused_all = self.refuses_all();
            sent.iter().for_each(|datagram| _ = self.hopeless.remove(&datagram.to));
            if refused_all && !self.refuses_all() {
                self.hopeless.clear();
            }
        }
    }

    /// Peers come and go, so they are not remembered for long.
    pub(super) fn tend(&mut self, now: Instant) {
        if !self.is_full(now) {
            self.hopeless.retain(|to| matches!(to, Destination::Group(_)));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::transport::Purpose;

    const LANE: Destination = Destination::Group(Group(1));

    /// How long it waits for a queue that never has room.
    fn wait(egress: &mut Egress, to: Destination, patience: Duration) -> Duration {
        let mut waited = Duration::ZERO;
        while let Some(pause) = egress.pause(Instant::default() + waited, to, patience) {
            waited += pause;
        }
        waited
    }

    #[test]
    fn a_destination_that_is_refused_for_good_holds_up_the_sender_once() {
        let mut egress = Egress::default();
        assert!((SHORT_PATIENCE..PATIENCE).contains(&wait(&mut egress, LANE, SHORT_PATIENCE)));
        assert_eq!(wait(&mut egress, LANE, SHORT_PATIENCE), Duration::ZERO);
        egress.note_sent(Instant::default(), &[Datagram { to: LANE, purpose: Purpose::Data, bytes: b"" }]);
        assert!(wait(&mut egress, LANE, PATIENCE) >= PATIENCE);
    }
}
