//! A feed as an author of the inbox's events: its name, its present run and its topics.
//!
//! A run is an epoch, and each has an author of its own. A topic is a stream, and keeps its number from run to run.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap, VecDeque};
use std::time::Duration;

use compact_str::CompactString;
use lineside_merge::{MemberId, Position, SubscriptionId, TopicKey};
use rustc_hash::FxHashMap;

use super::disputes::Disputes;
use super::lag::Lag;
use crate::subscriber::streams::authors::{Author, Names};
use crate::subscriber::streams::chunk::{QueuedEvent, Scope, Spot, UNDATED};
use crate::subscriber::streams::inbox::Inbox;
use crate::subscriber::streams::name_table::{NameTable, TopicNames, desk_time};
use crate::subscriber::streams::subscriptions::JoinPoint;
use crate::{Cause, Epoch, Instant, Loss, Source, StreamId, SubscriberCounters, TopicId, TopicKind, topic};

/// Stands for `>` in every feed. The numbers of real topics begin after it.
pub(super) const UNNAMED: TopicId = TopicId(0);

/// A rewind over more runs than this names the first, and so many of the last.
const MAX_RUNS_LEFT: usize = 64;

/// Where a feed's events go.
pub struct Output<'a> {
    pub now: Instant,
    pub inbox: &'a mut Inbox,
    pub counters: &'a mut SubscriberCounters,
    pub has_watcher: bool,
}

#[derive(Debug)]
pub struct Voice {
    pub(super) slot: usize,
    pub names: NameTable,
    /// The subscriber's setting.
    pub(super) behind_after: Duration,
    /// Whether the application has been told of this epoch, which it is once the feed has a wanted topic.
    pub(super) is_announced: bool,
    /// By the index of their keys.
    pub(super) topics: Vec<Option<Topic>>,
    pub(super) keys: FxHashMap<TopicId, TopicKey>,
    /// How many topics of each name are open. A name can have one of each kind.
    pub(super) open_names: FxHashMap<CompactString, u8>,
    /// The topics that have been dropped, each with a position that the inbox must reach before its name can go.
    pub(super) dropped: BinaryHeap<Reverse<(u64, TopicId)>>,
    /// Those that were behind then. Each stays so until the inbox has reached a position.
    pub(super) lingering: Vec<(u64, Topic)>,
    pub(super) subscriptions: BTreeMap<SubscriptionId, Subscription>,
    /// The authors of earlier runs whose events may still wait, each with their names and the number after their last.
    pub former_authors: Vec<(Author, u64, NameTable)>,
    /// These wait for a review, which knows the members.
    pub(super) disputes: Disputes,
    pub(super) has_lost: bool,
    /// It has delivered a message that may be too old for the inbox to wait for its next look.
    pub(super) has_old_news: bool,
    /// Why a topic would be a window behind, by how the members stand.
    pub stall_cause: Cause,
    /// The members in the merge, by which a watcher knows their snapshots.
    pub(super) epochs: Vec<(MemberId, Epoch)>,
    /// The notices for `>` since the last review. Each serves for every subscription that the same one finds to need it.
    pub(super) told_unnamed: Vec<ToldUnnamed>,
    /// Those for `>`, until the feed delivers anything or `>` has caught up with them.
    pub(super) standing: Standing,
    /// The [`desk_time`] before which the feed had no member, or had finished its run.
    pub(super) began_at: Duration,
    /// The run before the one at whose start a subscription had to begin, since no member was old enough to say more.
    pub(super) unobserved_run: Option<u64>,
    /// A witness has told of a member from before that time.
    pub(super) had_earlier_member: bool,
    /// The latest runs that it has left, each with the [`desk_time`] at which it did.
    pub(super) runs_left: VecDeque<(u64, Duration)>,
    /// Whether the merge is between the `NewRun` and the `Closed` of this epoch.
    pub(super) is_run_open: bool,
    /// The authors of earlier runs, each with the number after its last event.
    earlier_runs: Vec<(Author, u64)>,
}

#[derive(Debug)]
pub(super) struct Topic {
    pub key: TopicKey,
    pub id: TopicId,
    pub is_state: bool,
    /// The last that was told of it is its retirement. Its name may be used again, so it counts among the unnamed.
    pub is_retired: bool,
    /// While that retirement is unread, the number of the inbox's event after it. The topic's lag is its own until then.
    pub retirement_end: Option<u64>,
    /// The start of a run that it has entered since its lag was last measured.
    pub entered_at: Option<Position>,
    pub lag: Lag,
    /// The [`desk_time`] from which it has been wanted without a break, by subscriptions that may have ended since.
    pub wanted_from: Duration,
    /// Present while the desk's list lets no member publish it: where its open notice began.
    pub refused_after: Option<Position>,
    /// Besides that, its cursor is being moved by the silence of a member that may not publish it.
    pub is_passed_over: bool,
    /// Until it is told anything, or has caught up with them.
    pub standing: Standing,
}

/// The open notices of one topic, or of `>`, that the application has had no reason to take as lifted.
#[derive(Debug, Default)]
pub(super) struct Standing {
    notices: Vec<(Position, Cause)>,
    /// The [`desk_time`] of the last.
    told_at: Duration,
}

impl Standing {
    /// Takes note of a notice from this position on, and says whether it tells anything new.
    pub fn add(&mut self, now: Instant, first: Position, cause: Cause) -> bool {
        let cause = match cause {
            Cause::Unsubscribed | Cause::Overtaken => return true,
            Cause::Expired => Cause::PublisherGone,
            other => other,
        };
        let implies = |earlier| earlier == cause || (earlier, cause) == (Cause::PublisherGone, Cause::Overdue);
        let is_news =
            !self.notices.iter().any(|&(from, earlier)| from.run == first.run && from <= first && implies(earlier));
        self.notices.extend(is_news.then_some((first, cause)));
        self.told_at = desk_time(now);
        is_news
    }

    #[inline]
    pub fn clear(&mut self) {
        self.notices.clear();
    }

    pub fn is_empty(&self) -> bool {
        self.notices.is_empty()
    }

    /// Everything has been told that the source gave before this time.
    pub fn note_fresh(&mut self, fresh_at: Option<Duration>) {
        if fresh_at >= Some(self.told_at) {
            self.clear();
        }
    }
}

/// A notice for `>`, and its number in the inbox.
#[derive(Debug, Clone, Copy)]
pub(super) struct ToldUnnamed {
    pub first: u64,
    pub last: Option<u64>,
    pub cause: Cause,
    pub number: u64,
}

#[derive(Debug)]
pub(super) struct Subscription {
    pub pattern: CompactString,
    pub join: JoinPoint,
    /// Of the matching names that no member has declared.
    pub lag: Lag,
    pub has_started: bool,
}

impl Voice {
    pub(super) fn new(slot: usize, source: Source<'_>, window: Duration, behind_after: Duration) -> Self {
        let mut voice = Self {
            slot,
            names: NameTable::new(source, None, window),
            behind_after,
            is_announced: false,
            topics: Vec::new(),
            keys: FxHashMap::default(),
            open_names: FxHashMap::default(),
            dropped: BinaryHeap::new(),
            lingering: Vec::new(),
            subscriptions: BTreeMap::new(),
            former_authors: Vec::new(),
            disputes: Disputes::default(),
            has_lost: false,
            has_old_news: false,
            stall_cause: Cause::Overdue,
            epochs: Vec::new(),
            told_unnamed: Vec::new(),
            standing: Standing::default(),
            began_at: Duration::MAX,
            unobserved_run: None,
            had_earlier_member: false,
            runs_left: VecDeque::new(),
            is_run_open: false,
            earlier_runs: Vec::new(),
        };
        voice.add_name(UNNAMED, Loss::UNNAMED, TopicKind::Plain);
        voice
    }

    #[inline]
    pub(super) fn topic(&self, key: TopicKey) -> &Topic {
        self.topics[key.index()].as_ref().expect("a merge speaks only of open topics")
    }

    pub(super) fn topic_mut(&mut self, key: TopicKey) -> Option<&mut Topic> {
        self.topics.get_mut(key.index())?.as_mut().filter(|it| it.key == key)
    }

    pub(super) fn run(&self) -> u64 {
        self.names.epoch.0
    }

    /// Whether a subscription selects only one name, and that has a topic of its own.
    pub(super) fn is_named(&self, subscription: &Subscription) -> bool {
        subscription.has_started && self.open_names.contains_key(&subscription.pattern)
    }

    /// The number of the last event of an earlier run, if that waits.
    pub(super) fn last_of_earlier_runs(&self, inbox: &Inbox) -> Option<u64> {
        Some(self.earlier_runs.last()?.1 - 1).filter(|&number| number >= inbox.position())
    }

    /// The number of the feed's last event, if that waits.
    pub(super) fn last_unread(&self, inbox: &Inbox) -> Option<u64> {
        inbox.end_of(self.slot).map(|end| end - 1).or(self.last_of_earlier_runs(inbox))
    }

    /// Frees the names of dropped topics that no waiting event needs.
    pub(super) fn drop_unmentioned_names(&mut self, inbox: &mut Inbox) {
        self.lingering.retain(|it| it.0 > inbox.position());
        while let Some(&Reverse((_, topic))) = self.dropped.peek().filter(|first| first.0.0 <= inbox.position()) {
            self.dropped.pop();
            if let Some(number) = inbox.last_mention(self.slot, topic) {
                self.dropped.push(Reverse((number + 1, topic)));
            } else {
                self.names.topics.remove(topic);
                self.names.max_ages.remove(topic);
            }
        }
    }

    /// Later events of this slot are another author's.
    pub fn end_author(&mut self, inbox: &mut Inbox) {
        let mut copy = NameTable::new(self.names.source(), None, self.names.window);
        if let Some(end) = inbox.end_of(self.slot) {
            copy.update_from(&self.names);
            self.earlier_runs.retain(|it| it.1 > inbox.position());
            self.earlier_runs.push((inbox.author(self.slot), end));
            self.former_authors.push((inbox.author(self.slot), end, copy));
        }
        inbox.vacate(self.slot);
    }

    /// Puts an open notice in the place of each topic's last waiting messages of each earlier run. Returns the others' places.
    pub(super) fn withdraw_from_earlier_runs(&self, topics: &[TopicId], inbox: &mut Inbox) -> Vec<Spot> {
        let mut spots = Vec::new();
        for &(author, _) in &self.earlier_runs {
            for (topic, waiting) in inbox.choose_last_of(author, topics) {
                let Some((oldest, later)) = waiting.split_first() else { continue };
                let (scope, first, cause) = (Scope::Stream, oldest.seq, Cause::Unsubscribed);
                inbox
                    .replace(oldest.spot, QueuedEvent::Loss { topic, scope, first, last: None, cause, since: UNDATED });
                spots.extend(later.iter().map(|it| it.spot));
            }
        }
        spots
    }

    pub(super) fn enter(&mut self, run: u64, inbox: &mut Inbox) {
        if run != self.run() {
            self.end_author(inbox);
        }
        (self.names.epoch, self.is_announced) = (Epoch(run), false);
        self.forget_notices();
    }

    pub(super) fn leave_run(&mut self, now: Instant) {
        if std::mem::take(&mut self.is_run_open) {
            self.runs_left.drain(..self.runs_left.len().saturating_sub(MAX_RUNS_LEFT - 1));
            self.runs_left.push_back((self.run(), desk_time(now)));
        }
    }

    /// A subscription has started. Its topics are as old as it is, whichever others have come and gone while it waited.
    pub(super) fn start(&mut self, id: SubscriptionId) {
        let Some(subscription) = self.subscriptions.get_mut(&id) else { return };
        let from = owed_from(subscription.join);
        (subscription.has_started, subscription.lag) = (true, Lag::new(from));
        for topic in self.topics.iter_mut().flatten() {
            if topic::matches(&subscription.pattern, &self.names.entry(topic.id).name) {
                topic.lag.go_back(from);
                topic.wanted_from = topic.wanted_from.min(from);
            }
        }
    }

    /// A subscription or a run has begun, which is owed open notices of its own.
    pub(super) fn forget_notices(&mut self) {
        self.told_unnamed.clear();
        self.standing.clear();
        self.topics.iter_mut().flatten().for_each(|it| it.standing.clear());
    }

    pub(super) fn add_name(&mut self, id: TopicId, name: &str, kind: TopicKind) {
        self.names
            .topics
            .push(id, TopicNames { name: name.into(), stream_name: None, stream: (StreamId(id.0), 0), kind });
        self.names.topic_count = id.0 + 1;
    }
}

/// The [`desk_time`] from which a subscription is owed everything.
pub(super) fn owed_from(join: JoinPoint) -> Duration {
    desk_time(join.since).saturating_sub(join.rewind)
}
