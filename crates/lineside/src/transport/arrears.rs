//! Messages that the kernel refused for a while. Their window runs from then, and they leave only as desks fetch them.
//!
//! Nobody may want them, so that they were not sent again is no failure. It is one if the publisher was still at it, or had
//! no room for it, when their time ran out, or if desks had had no time to ask.

use std::collections::HashMap;
use std::net::SocketAddrV4;
use std::time::Duration;

use lineside_proto::Instant;

use super::{Datagram, Destination, Purpose};

/// Answers pack messages more tightly than live packets do, so this much of each datagram is taken for headers.
const HEADER_BYTES: usize = 100;

/// A desk that is catching up asks more often than this, and a full link is noted as often.
const LULL: Duration = Duration::from_millis(1500);

pub(super) struct Arrears {
    pub(super) problem: String,
    first_at: Instant,
    last_at: Instant,
    refused_bytes: usize,
    resent_to_groups: usize,
    /// Each desk may have been sent the same ones.
    resent_to_peers: HashMap<SocketAddrV4, usize>,
    busy_at: Option<Instant>,
    /// Every desk is answered about once a second.
    has_desks: bool,
}

impl Arrears {
    pub(super) fn new(now: Instant, problem: String) -> Self {
        let (refused_bytes, resent_to_groups, resent_to_peers, busy_at, has_desks) = Default::default();
        Self {
            problem,
            first_at: now,
            last_at: now,
            refused_bytes,
            resent_to_groups,
            resent_to_peers,
            busy_at,
            has_desks,
        }
    }

    pub(super) fn note_refused(&mut self, now: Instant, datagram: &Datagram<'_>) {
        self.last_at = now;
        self.refused_bytes += message_bytes(datagram);
    }

    /// No desk can ask for what it has not heard of.
    pub(super) fn note_outage(&mut self, now: Instant) {
        self.busy_at = Some(now);
    }

    pub(super) fn note_sent(&mut self, now: Instant, sent: &[Datagram<'_>]) {
        self.has_desks |= sent.iter().any(|it| matches!(it.to, Destination::Peer(_)));
        for datagram in
            sent.iter().filter(|it| matches!(it.purpose, Purpose::Repair | Purpose::CatchUp | Purpose::Copy))
        {
            match datagram.to {
                Destination::Group(_) => self.resent_to_groups += message_bytes(datagram),
                Destination::Peer(peer) => *self.resent_to_peers.entry(peer).or_default() += message_bytes(datagram),
            }
            if datagram.purpose == Purpose::CatchUp {
                self.busy_at = Some(now);
            }
        }
    }

    pub(super) fn note_full_link(&mut self, now: Instant) {
        if self.has_desks {
            self.busy_at = Some(now);
        }
    }

    pub(super) fn have_expired(&self, now: Instant, window: Duration) -> bool {
        now - self.last_at >= window
    }

    /// Whether some have never left, if no more will.
    pub(super) fn are_unpaid(&self, now: Instant, window: Duration) -> bool {
        let resent = self.resent_to_groups + self.resent_to_peers.values().max().unwrap_or(&0);
        resent < self.refused_bytes && self.busy_at.is_some_and(|at| at + LULL >= now.min(self.first_at + window))
    }
}

fn message_bytes(datagram: &Datagram<'_>) -> usize {
    datagram.bytes.len().saturating_sub(HEADER_BYTES)
}
