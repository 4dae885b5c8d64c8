//! What an observer has learned about a publisher.

use std::collections::BTreeMap;
use std::net::SocketAddrV4;
use std::time::Duration;

use super::roster::Roster;
use crate::wire::{Figures, ListenerState, StreamState};
use crate::{Epoch, Instant, StreamId, TopicId, TopicKind};

/// What is known of one epoch of one publisher.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Sighting {
    /// Its name.
    pub name: String,
    /// Its epoch.
    pub epoch: Epoch,
    /// Its unicast socket.
    pub address: SocketAddrV4,
    /// Its uptime at the last heartbeat.
    pub uptime: Duration,
    /// When that came.
    pub heard_at: Instant,
    /// When its first came.
    pub first_heard_at: Instant,
    /// Whether its heartbeats have stopped.
    pub is_silent: bool,
    /// Whether it has closed.
    pub is_closed: bool,
    /// Whether its application has not shown the sign of life that it promised, so that its topics are stale.
    pub has_lapsed: bool,
    /// Whether it has topics of state, and has yet to say that they are complete.
    pub is_loading: bool,
    /// What the path from it has lost so far.
    pub losses: Losses,
    /// How long it keeps messages repairable.
    pub window: Duration,
    /// Its setting of `groups`.
    pub groups: u16,
    /// Its setting of `ttl`.
    pub ttl: u16,
    /// Whether its heartbeats come by multicast, and not only in answer to knocks.
    pub has_multicast: bool,
    /// Whether one of its longest datagrams has arrived.
    pub passes_longest: bool,
    /// Whether its short datagrams arrive, and its longest do not.
    pub has_small_mtu: bool,
    /// Whether it answers, but not even its datagrams of the base length arrive.
    pub has_tiny_mtu: bool,
    /// The median of the loss that its subscribers report.
    pub typical_loss_ppm: u32,
    /// Whether its lanes are at their cheapest price.
    pub is_cheapest: bool,
    /// How many topics it has declared and not retired.
    pub topic_count: u32,
    /// How many of those only carry snapshots of others.
    pub snapshot_topics: u32,
    /// Those of its topics whose names are known so far.
    pub topics: Vec<Topic>,
    /// Its streams, as of the last heartbeat that listed each.
    pub streams: BTreeMap<StreamId, StreamState>,
    /// The time it takes to answer, or `None` if it does not.
    pub round_trip: Option<Duration>,
    /// From its last status, unless it has stopped giving any.
    pub figures: Option<Figures>,
    /// From its last status.
    pub worst_listeners: Vec<ListenerState>,
    /// All its listeners, once [`read_rosters`](super::Observer::read_rosters) has been called.
    pub roster: Option<Roster>,
}

/// How many datagrams of a publisher have come, and how many should have.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct Losses {
    /// The heartbeats that came.
    pub heartbeats: u32,
    /// Those that were due between them. A publisher that is held up leaves such gaps too.
    pub missed_heartbeats: u32,
    /// The hellos that had no answer, though a later one had.
    pub lost_answers: u32,
}

/// One of a publisher's topics.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Topic {
    /// Its number.
    pub id: TopicId,
    /// Its name.
    pub name: String,
    /// What its messages are.
    pub kind: TopicKind,
    /// Its stream.
    pub stream: StreamId,
    /// That stream's name.
    pub stream_name: String,
    /// What the numbers in that stream's state exceed those of its messages by.
    pub base: u64,
}

impl Sighting {
    /// Whether each was heard after the other. A life that has just crashed is not yet silent.
    pub fn overlaps(&self, other: &Self) -> bool {
        self.heard_at > other.first_heard_at && other.heard_at > self.first_heard_at
    }

    /// Whether the lengths that pass from it are known.
    pub fn is_path_known(&self) -> bool {
        self.passes_longest || self.has_small_mtu || self.has_tiny_mtu
    }
}
