//! Waiting for room in this host's own queue. A datagram that does not fit has not been sent, and is tried again.
//!
//! Linux has no event for room in a queueing discipline, so the sender sleeps and tries. `ENOBUFS` has other causes
//! too, which waiting does not cure.

use std::collections::HashSet;
use std::time::Duration;

use lineside_proto::Instant;

use super::{Datagram, Destination};

/// For a queue that holds datagrams of ours. A link of 25 kbit/s sends one in this time.
const PATIENCE: Duration = Duration::from_millis(500);
/// For one that is full of other senders', or is not the cause.
const PATIENCE_IF_NONE_IS_OURS: Duration = Duration::from_millis(50);

const SHORTEST_PAUSE: Duration = Duration::from_micros(100);
const LONGEST_PAUSE: Duration = Duration::from_millis(2);

/// The link counts as full for this long after a group's datagram has had to wait.
const FULL_FOR: Duration = Duration::from_secs(1);

/// A shaper may cut up a train, drop the end of it and report success. So datagrams go singly until the link has taken
/// so many in so short a time, which shows that it can also repair such a loss at once.
const WIDE_ENOUGH_FOR_TRAINS: (usize, Duration) = (128, Duration::from_millis(10));

/// Nor does a train join a queue that is building up. Once that is full, it would take the first datagram of each.
const MOST_QUEUED_BEFORE_A_TRAIN: u32 = 64 << 10;

#[derive(Default)]
pub(super) struct Egress {
    waiting_since: Option<Instant>,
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

    fn is_wide(&self) -> bool {
        self.run.0 >= WIDE_ENOUGH_FOR_TRAINS.0
    }

    /// A datagram has found no room. Says how long to sleep before another try, or to give it up.
    pub(super) fn pause(&mut self, now: Instant, to: Destination, holds_ours: bool) -> Option<Duration> {
        if self.hopeless.contains(&to) {
            return None;
        }
        let waited = now - *self.waiting_since.get_or_insert(now);
        if waited >= if holds_ours { PATIENCE } else { PATIENCE_IF_NONE_IS_OURS } {
            self.waiting_since = None;
            self.hopeless.insert(to);
            // Unicast does not wait once that is over, so no crowd of peers can keep a sender here.
            self.full_until = now;
            return None;
        }
        if matches!(to, Destination::Group(_)) {
            (self.full_until, self.run) = (now + FULL_FOR, (0, now));
        }
        Some((waited / 4).clamp(SHORTEST_PAUSE, LONGEST_PAUSE))
    }

    pub(super) fn note_sent(&mut self, now: Instant, sent: &[Datagram<'_>]) {
        self.waiting_since = None;
        if !self.is_wide() && !self.is_full(now) {
            let (count, since) = if now - self.run.1 < WIDE_ENOUGH_FOR_TRAINS.1 { self.run } else { (0, now) };
            self.run = (count + sent.len(), since);
        }
        if !self.hopeless.is_empty() {
            sent.iter().for_each(|datagram| _ = self.hopeless.remove(&datagram.to));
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
    use crate::transport::{Group, Purpose};

    const LANE: Destination = Destination::Group(Group(1));

    /// How long it waits for a queue that never has room.
    fn wait(egress: &mut Egress, to: Destination, holds_ours: bool) -> Duration {
        let mut waited = Duration::ZERO;
        while let Some(pause) = egress.pause(Instant::default() + waited, to, holds_ours) {
            waited += pause;
        }
        waited
    }

    #[test]
    fn a_destination_that_is_refused_for_good_holds_up_the_sender_once() {
        let mut egress = Egress::default();
        assert!((PATIENCE_IF_NONE_IS_OURS..PATIENCE).contains(&wait(&mut egress, LANE, false)));
        assert_eq!(wait(&mut egress, LANE, false), Duration::ZERO);
        egress.note_sent(Instant::default(), &[Datagram { to: LANE, purpose: Purpose::Data, bytes: b"" }]);
        assert!(wait(&mut egress, LANE, true) >= PATIENCE);
    }
}
