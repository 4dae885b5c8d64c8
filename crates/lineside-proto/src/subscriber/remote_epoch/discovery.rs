//! What a desk must learn of an epoch before it can deliver: topic names, starting points and snapshots.

use rand_chacha::ChaCha12Rng;

use super::introduction::Introduction;
use crate::subscriber::presence::{EarlyNames, NameLookup, Retry};
use crate::subscriber::streams::{Locator, SnapshotRequests};
use crate::wire::StateSummary;

#[derive(Debug)]
pub(in crate::subscriber) struct Discovery {
    pub(super) introduction: Introduction,
    pub(super) lookup: NameLookup,
    pub(super) early_names: EarlyNames,
    pub(super) locator: Locator,
    /// For a member: the request that has the merge's questions. Its nonce is `secret` and the time in nanoseconds.
    pub(super) questions: Retry,
    pub(super) secret: u64,

    pub state: Option<StateSummary>,
    pub state_topics: u32,
    /// That falls when one is retired. Witnesses tell of the most that they have heard of.
    pub most_state_topics: u32,
    /// How many other publishers of state it hears, if the desk looks for all of those.
    pub keepers: u16,
    /// How many other publishers it counts on its own host.
    pub others_on_host: u16,
    /// It has said that it keeps a history.
    pub keeps_history: bool,
    /// Present if it is a member of a feed.
    pub run: Option<u64>,
    pub snapshots: SnapshotRequests,
}

impl Discovery {
    pub(super) fn new(introduction: Introduction, rng: &mut ChaCha12Rng) -> Self {
        let locator = Locator::new(rng);
        Self {
            introduction,
            lookup: NameLookup::IDLE,
            early_names: EarlyNames::default(),
            questions: Retry::IDLE,
            secret: locator.secret_for_forecasts().wrapping_add(1),
            locator,
            state: None,
            state_topics: 0,
            most_state_topics: 0,
            keepers: 0,
            others_on_host: 0,
            keeps_history: false,
            run: None,
            snapshots: SnapshotRequests::new(),
        }
    }
}
