//! The epochs that the live subscriber knows of, and which of them speak for a name.
//!
//! The list of publishers is applied here, so that a publisher which it refuses is neither read nor counted as heard.

use std::net::{Ipv4Addr, SocketAddrV4};
use std::sync::Arc;
use std::time::Duration;

use lineside_proto::{Acquaintance, Authority, Instant, Rights, member};

use super::book::Author;

/// An epoch that the live subscriber knows of. See [`Acquaintance`].
#[derive(Debug, Clone)]
#[allow(missing_docs)]
pub struct Peer {
    pub name: String,
    pub epoch: u64,
    pub run: Option<u64>,
    pub keeps_history: bool,
    pub addresses: Option<[SocketAddrV4; 2]>,
    pub hosts: Option<[Ipv4Addr; 2]>,
    pub rights: Option<Arc<Rights>>,
    pub authority: Authority,
    pub offends: bool,
    pub window: Duration,
    pub born_by: Instant,
    pub heard_at: Instant,
    pub is_heard: bool,
    pub has_closed: bool,
    pub is_over: bool,
    pub waits_for_earlier: bool,
    pub is_of_concern: bool,
    pub feed_told_through: Option<(u64, u64)>,
}

impl From<Acquaintance<'_>> for Peer {
    fn from(it: Acquaintance<'_>) -> Self {
        Self {
            name: it.source.publisher.to_owned(),
            epoch: it.source.epoch.0,
            run: it.run,
            keeps_history: it.keeps_history,
            addresses: it.addresses,
            hosts: it.hosts,
            rights: it.rights.cloned(),
            authority: it.authority,
            offends: it.offends,
            window: it.window,
            born_by: it.born_by,
            heard_at: it.heard_at,
            is_heard: it.is_heard,
            has_closed: it.has_closed,
            is_over: it.is_over,
            waits_for_earlier: it.waits_for_earlier,
            is_of_concern: it.is_of_concern,
            feed_told_through: it.feed_told_through,
        }
    }
}

impl Peer {
    /// The name that its events bear.
    pub(super) fn author(&self) -> &str {
        self.run.and(member::feed_of(&self.name)).unwrap_or(&self.name)
    }

    /// The epoch that its events bear.
    pub(super) fn life(&self) -> u64 {
        self.run.unwrap_or(self.epoch)
    }

    pub(super) fn is_refused(&self) -> bool {
        self.authority == Authority::Refused
    }

    /// Whether it bears this name, and may.
    pub(super) fn is_of(&self, author: &Author) -> bool {
        self.run.is_some() == author.is_feed && self.author() == author.name && !self.is_refused()
    }

    pub(super) fn is_running(&self) -> bool {
        self.is_heard && !self.has_closed
    }

    /// Whether the list of publishers lets it publish a topic.
    pub(super) fn permits(&self, topic: &str) -> bool {
        let is_permitted =
            |rights: &Rights| self.hosts.iter().flatten().any(|&it| rights.permit(&self.name, it, topic));
        self.rights.as_deref().is_none_or(is_permitted)
    }

    pub(super) fn may_owe_live(&self) -> bool {
        !self.keeps_history && self.is_heard && self.is_of_concern && !self.is_refused()
    }

    /// Its scope does not count, since earlier epochs in its folder may have had another.
    pub(super) fn can_be_visited(&self) -> bool {
        self.keeps_history && self.is_heard && !self.is_refused()
    }
}

/// Those of a name's publishers whose histories are read.
///
/// A member's blocks cover their positions for all topics, so one that may lack a wanted topic, by the list or by its
/// scope, serves only if no better one is known.
pub(super) fn keepers<'a>(author: &Author, own: &[&'a Peer], has_heard_all: bool) -> Vec<&'a Peer> {
    let mut keepers = Vec::from_iter(own.iter().copied().filter(|it| it.can_be_visited()));
    let tests: [fn(&Peer) -> bool; 2] = [|it| it.authority == Authority::Whole, |it| it.is_of_concern];
    for is_better in tests.into_iter().filter(|_| author.is_feed) {
        if !has_heard_all || !author.absences.is_empty() || keepers.iter().any(|it| is_better(it)) {
            keepers.retain(|it| is_better(it));
        }
    }
    keepers
}
