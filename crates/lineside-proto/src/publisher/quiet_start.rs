//! How long a new routed publisher keeps to its heartbeats.
//!
//! In sparse mode each new pair of a sender and a group takes a router's processor, and so does each of its packets
//! until its tree stands. Publishers often start together, and whatever one sends then queues ahead of the first
//! heartbeats of the rest. So at first a publisher beats slowly and has no lanes, and desks fetch what it publishes.
//! Those that started together then open their lanes in turn.

use std::collections::BTreeSet;
use std::time::Duration;

use crate::time::ms;
use crate::{Epoch, Instant, Settings};

/// Publishers born closer than this have started together. It takes no longer to hear them all.
const TOGETHER: Duration = ms(1000);

/// Time for the trees of one publisher's heartbeats. All of those come before anybody's lanes.
const HEARTBEAT_TREES: Duration = ms(100);

/// Time for the trees of one publisher's lanes.
const TURN: Duration = ms(500);

/// Any more share their turns.
const MOST_PEERS: usize = 64;

/// A feed does not wait if copies for all its listeners come to more than this at once, and as much again each second.
const MOST_COPIED_BYTES: u64 = 64 << 10;

#[derive(Debug)]
pub(super) struct QuietStart {
    epoch: Epoch,
    born_at: Instant,
    /// The epochs that started with ours. The lower go first.
    peers: BTreeSet<u64>,
    until: Instant,
}

impl QuietStart {
    pub fn begin(now: Instant, epoch: Epoch, settings: &Settings) -> Option<Self> {
        settings.is_routed().then(|| Self { epoch, born_at: now, peers: BTreeSet::new(), until: now + TOGETHER })
    }

    /// Takes in another publisher's heartbeat.
    pub fn overhear(&mut self, now: Instant, epoch: Epoch, uptime: Duration) {
        if uptime.abs_diff(now - self.born_at) < TOGETHER && self.peers.len() < MOST_PEERS && self.peers.insert(epoch.0)
        {
            self.until = self.until + HEARTBEAT_TREES + if epoch.0 < self.epoch.0 { TURN } else { Duration::ZERO };
        }
    }

    pub fn is_over(&self, now: Instant, bytes_published: u64, listeners: usize) -> bool {
        let age = now - self.born_at;
        now >= self.until || bytes_published * listeners.max(1) as u64 > MOST_COPIED_BYTES * (1 + age.as_secs())
    }
}
