//! The parts that a desk's watches are made of. The other modules of this folder give them their behaviour.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use compact_str::CompactString;
use lineside_proto::{Epoch, Instant, TopicId, topic};
use rustc_hash::FxHashMap;

use super::alarms::Alarms;
use super::feed_topic::Feed;
use super::outbox::Outbox;
use super::pacing::Pacing;
use super::patterns::Patterns;
use super::roster::Roster;
use super::stream::{Room, Stream};
use super::table::Table;
use super::update::{Hearing, Pace, WatchId};

/// How often to look at what no event tells of: while some stream is on its way to being in step, and otherwise.
pub(super) const EAGER_REVIEWS: Duration = Duration::from_millis(2);
pub(super) const IDLE_REVIEWS: Duration = Duration::from_millis(20);

/// A review goes through every stream, so with very many they are further apart. Even the longest rest leaves a watch fresh.
pub(super) const REST_PER_STREAM: Duration = Duration::from_micros(1);
pub(super) const LONGEST_REST: Duration = Duration::from_millis(100);

/// Names may be forged. A watch that lacks so many publishers is not told of more.
pub(super) const MOST_UNNAMED: usize = 1024;

#[derive(Debug)]
pub(super) struct Watch {
    pub pattern: String,
    pub expected: Vec<String>,
    /// Those of them that are known to be live and to keep no state, so that none is awaited.
    pub stateless: Vec<String>,
    pub began_at: Instant,
    /// While it is complete, whom it covers.
    pub covers: Option<Vec<String>>,
    /// The same, as the application has been told.
    pub told: Option<Vec<String>>,
    /// While only strangers keep it from being complete, how long the subscriber had listened when that began.
    pub held_since: Option<Duration>,
    /// The publishers that have gone without naming their topics.
    pub unnamed: BTreeSet<String>,
    /// So it has met every publisher that it expects.
    pub was_ever_complete: bool,
    /// The publishers that it has covered and that have not ended. Any may declare a topic for it, though it has none now.
    pub suppliers: BTreeSet<String>,
    pub feeds: FeedsOfWatch,
    /// The members of which it has been told that they are lost.
    pub lost_members: BTreeSet<String>,
    /// The publishers of another wire format that the application has been told of.
    pub told_unreadable: BTreeSet<String>,
}

impl Watch {
    /// Whether anyone may have a topic for it, since it does not say what it needs.
    pub fn is_open(&self, streams: &[&Stream]) -> bool {
        self.expected.is_empty() && (streams.is_empty() || topic::has_wildcard(&self.pattern))
    }
}

/// How the feeds whose topics a watch may take stood at the last review.
#[derive(Debug, Default)]
pub(super) struct FeedsOfWatch {
    /// Those that may have keys on a topic that is not known here, each with whether a member is ready to say so.
    pub unlisted: BTreeMap<String, bool>,
    /// At this time the others had no such topic, as far as they have live members.
    pub listed_at: Option<Instant>,
    /// Live members differ about one of the watch's topics.
    pub has_dispute: bool,
    /// One of them has just come into step, and a live member is being asked whether it has the same keys.
    pub is_comparing: bool,
}

impl FeedsOfWatch {
    pub fn note_listing(&mut self, at: Instant) {
        self.listed_at = Some(self.listed_at.map_or(at, |it| it.min(at)));
    }

    pub fn is_sound(&self) -> bool {
        !self.has_dispute && self.unlisted.values().all(|is_ready| !is_ready)
    }
}

/// A closed life, which the subscriber may drop before the wait for its successor is over.
#[derive(Debug)]
pub(super) struct Absentee {
    pub name: CompactString,
    /// How long the subscriber will have listened when it is forgotten, unless only the application may do that.
    pub until: Option<Duration>,
}

/// Keeps the state that one [`Subscriber`](lineside_proto::Subscriber) watches.
///
/// Let it [take the subscriber's events](Self::take_events) whenever the application polls.
#[derive(Debug)]
pub struct Watches {
    pub(super) pace: Pace,
    pub(super) watches: BTreeMap<WatchId, Watch>,
    pub(super) patterns: Patterns,
    pub(super) roster: Roster,
    pub(super) table: Table,
    /// By name.
    pub(super) feeds: BTreeMap<CompactString, Feed>,
    pub(super) outbox: Outbox,
    pub(super) pacing: Pacing,
    pub(super) alarms: Alarms,
    pub(super) cap_bytes: usize,
    pub(super) room: Room,
    /// For each epoch that is followed, how many of its topics have been held against the patterns.
    pub(super) topics_seen: FxHashMap<Epoch, u32>,
    /// The subscriber's, as of the last review.
    pub(super) verdicts: u64,
    /// The publishers whose keys are to be deleted at the next review.
    pub(super) forgetting: Vec<String>,
    pub(super) absentees: BTreeMap<Epoch, Absentee>,
    /// The topics that have been retired since the last review, which gives up their snapshots.
    pub(super) retired: Vec<(Epoch, TopicId)>,
    /// At this time the publishers that are heard had no watched topic that the last review did not know of.
    pub(super) listed_at: Instant,
    /// The same for each of them that is late, and is left out of that. Such a one delays only the watches whose topics it may have.
    pub(super) late_listings: Vec<(Epoch, Instant)>,
    /// The same for those that do not answer or have lately fallen silent.
    pub(super) doubted: Vec<(Epoch, Instant)>,
    /// The same for any that may have begun unheard.
    pub(super) in_doubt_since: Option<Instant>,
    /// Until then an empty bus cannot be told from a cut.
    pub(super) has_heard_anybody: bool,
    /// When a publisher began to count more publishers of state than are known here, and `listed_at` before that.
    pub(super) short_since: Option<(Instant, Instant)>,
    pub(super) is_discovering: bool,
    /// The bus only seems empty: what is there is under another key.
    pub(super) is_locked_out: bool,
    /// The publishers of another wire format, which may keep any topic.
    pub(super) unreadable: BTreeSet<String>,
    /// The listed peers that have not answered, as a status names them. They may have any publisher.
    pub(super) unanswered_peers: BTreeSet<String>,
    /// Those that the application has given up on.
    pub(super) forgotten_peers: BTreeSet<String>,
    /// Something has happened that may make a watch complete, or end that.
    pub(super) has_news: bool,
    /// The loss notices that have left a stream out of date.
    pub(super) losses: u64,
    /// The lives whose changes have come, though no state of theirs has been shown.
    pub(super) passed_lives: BTreeSet<Epoch>,
    pub(super) hearing: Hearing,
    /// Some watch may become complete with no news, as time passes.
    pub(super) is_holding: bool,
    pub(super) is_joining: bool,
    pub(super) reviewed_at: Instant,
    pub(super) check_freshness_at: Instant,
    pub(super) behind_after: Duration,
    /// The subscriber's, as of the last review.
    pub(super) longest_wait: Duration,
    /// When it last took all of the subscriber's events.
    pub(super) emptied_at: Instant,
    /// When the oldest change that waits was published, as of the last look at freshness.
    pub(super) oldest_waiting: Option<Instant>,
}
