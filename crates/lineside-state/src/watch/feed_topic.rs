//! One topic of a feed: how it gets into step, and which member is asked for what.
//!
//! The subscriber's merge gives one sequence of changes, and says where that has a break and when the keys can be rebuilt.
//! The changes since the break are kept apart from the snapshot, so a member that fails in mid-snapshot costs only that.

use std::net::Ipv4Addr;
use std::time::Duration;

use compact_str::CompactString;
use indexmap::IndexMap;
use lineside_proto::member::SKEW;
use lineside_proto::{Epoch, Instant, MergedFeed, StateSource, TopicId};

use super::audit::Audit;
use super::pacing::Pacing;
use super::replica::Join;
use super::roster::is_running;
use crate::change::{Checksum, Summary};

/// Another member is asked if one has given nothing for this long, or has been unheard for as long. It doubles with
/// each try, up to a limit, so that members which are all slow are not asked in turns for ever.
const PATIENCE: Duration = Duration::from_millis(250);
const MOST_DOUBLINGS: u32 = 5;

/// The topics of state that the merge of one feed has open.
#[derive(Debug, Default)]
pub(super) struct Feed {
    pub topics: IndexMap<CompactString, FeedTopic>,
    /// The names and hosts of its latest members, for a list that comes when the subscriber has forgotten them.
    pub hosts: IndexMap<Epoch, (CompactString, [Ipv4Addr; 2])>,
    /// How many topics each member had declared when its whole list was first known since the last watch began.
    pub first_lists: Vec<(Epoch, u32)>,
    /// Some topic is waiting for a member that can answer.
    pub is_busy: bool,
}

#[derive(Debug)]
pub(super) enum Progress {
    /// Its stream has its keys. Without a stream, it has none.
    InStep,
    Joining(Box<FeedJoin>),
    /// Changes have been dropped here, which the merge has yet to be told.
    Broken,
}

#[derive(Debug)]
pub(super) struct FeedJoin {
    /// Every change since the break. Its version counts them.
    pub changes: Join,
    /// The number of the last of them.
    pub last: u64,
    pub snapshot: Join,
    /// Once the snapshot has all come: whose it is, its summary, and the last number that it may show.
    pub whole: Option<(Epoch, Summary, u64)>,
}

impl FeedJoin {
    pub fn new(run: Epoch) -> Box<Self> {
        Box::new(Self { changes: Join::new((run, 0)), last: 0, snapshot: Join::new((run, 0)), whole: None })
    }

    pub fn bytes(&self) -> usize {
        self.changes.bytes() + self.snapshot.bytes()
    }
}

/// A snapshot that a member is being asked for. While the topic is in step, only its summary is wanted.
#[derive(Debug)]
pub(super) struct Fetch {
    pub member: Epoch,
    /// The member's own number for the topic.
    pub topic: TopicId,
    asked_at: Instant,
    pub has_begun: bool,
    pub summary: Option<Summary>,
    /// The topic has had a break since, or a message of the snapshot was lost. The next review gives it up.
    pub is_void: bool,
}

/// What the subscriber is to do after a review.
#[derive(Debug, Clone, Copy)]
pub(super) enum Wish {
    Snapshot(Epoch, TopicId, u64),
    Summary(Epoch, TopicId, u64),
    Offer(Epoch, TopicId),
    GiveUp(Epoch, TopicId),
    Interrupt(TopicId),
    SkipBacklog(Epoch, TopicId),
}

#[derive(Debug)]
pub(super) struct FeedTopic {
    pub id: TopicId,
    pub run: Epoch,
    pub progress: Progress,
    /// Of the stream that shows it.
    pub slot: Option<usize>,
    /// While it is in step, the number from which it has had its present keys.
    pub number: u64,
    /// Its last event was a change, so it exists even if it has no keys.
    pub has_changed: bool,
    /// The number at which it came into step with no keys, if it has had neither a retirement nor a doubt since.
    pub began_empty_at: Option<u64>,
    pub audit: Audit,
    pub fetch: Option<Fetch>,
    /// No snapshot is asked for before then, nor is the merge told of a break.
    pub calm_until: Instant,
    /// While it is shown with no keys, when a live member was first found to be without it. The desk may have been paused before.
    pub missing_since: Option<Instant>,
    /// When its stream's `true_until` was last worked out.
    pub dated_at: Instant,
    /// How many members in a row have been given up on, and how many of those were too slow.
    tries: u32,
    times_stuck: u32,
}

impl FeedTopic {
    pub fn new(id: TopicId, run: Epoch) -> Self {
        Self {
            id,
            run,
            progress: Progress::Joining(FeedJoin::new(run)),
            slot: None,
            number: 0,
            has_changed: false,
            began_empty_at: None,
            audit: Audit::default(),
            fetch: None,
            calm_until: Instant::default(),
            missing_since: None,
            dated_at: Instant::default(),
            tries: 0,
            times_stuck: 0,
        }
    }

    pub fn is_in_step(&self) -> bool {
        matches!(self.progress, Progress::InStep)
    }

    /// Any snapshot that is on its way was asked for before this, and is of no use.
    pub fn set_progress(&mut self, progress: Progress) -> Progress {
        self.fetch.iter_mut().for_each(|it| it.is_void = true);
        self.began_empty_at = None;
        std::mem::replace(&mut self.progress, progress)
    }

    /// Whether a member has it open that is level, or has at least read as far as its last event. One whose catalog is
    /// only partly known may have retired it, so that counts only for a topic that `is_shown` already.
    pub fn is_declared(&self, now: Instant, feed: MergedFeed<'_>, members: &[StateSource<'_>], is_shown: bool) -> bool {
        let known = members.iter().filter(|it| is_shown || !it.lacks_names());
        let mut holders = known.filter(|it| feed.open_topic_of(it.source().epoch, self.id).is_some());
        holders.any(|it| {
            // A member of a later run says nothing of this one, and is a reason only to keep what is shown.
            let is_level = it.is_live(now) && (is_shown || feed.has_read(it.source().epoch, 0));
            is_level || (is_running(*it) && feed.has_read(it.source().epoch, self.number))
        })
    }

    /// No member has it now. Says whether its cursor is so much later than `missing_since` that no change of it is yet to
    /// come, even from a member that trails.
    pub fn is_gone(&mut self, now: Instant, feed: MergedFeed<'_>) -> bool {
        let since = *self.missing_since.get_or_insert(now);
        let lag = feed.cursor(self.id).and_then(|cursor| feed.lag_at(now, cursor));
        lag.is_some_and(|lag| now - lag >= since + SKEW)
    }

    pub fn bytes_to_join(&self) -> usize {
        if let Progress::Joining(join) = &self.progress { join.bytes() } else { 0 }
    }

    /// As [`Pacing::waiting`] takes it, if its snapshots have got stuck.
    pub fn stuck(&self) -> Option<(usize, bool, u32)> {
        let slot = self.slot.filter(|_| self.times_stuck > 0 && !self.is_in_step())?;
        Some((slot, self.fetch.is_some(), self.times_stuck))
    }

    /// Ends a fetch that is whole or hopeless, and begins one if the merge wants a snapshot. `members` has the best first.
    pub fn review_join(
        &mut self,
        now: Instant,
        (feed, members): (MergedFeed<'_>, &[StateSource<'_>]),
        (may_fetch, pacing): (bool, &mut Pacing),
        wishes: &mut Vec<Wish>,
    ) {
        let offers = Vec::from_iter(feed.snapshot_sources(self.id));
        let offer_of = |member: &StateSource<'_>| offers.iter().find(|it| it.0 == member.source().epoch);
        let heard = members.iter().filter(|it| !it.is_silent());
        let candidates = Vec::from_iter(heard.filter_map(|member| Some((*member, *offer_of(member)?))));
        if let Some(fetch) = &self.fetch {
            let (member, topic) = (fetch.member, fetch.topic);
            let from = candidates.iter().find(|(_, it)| (it.0, it.1) == (member, topic) && !fetch.is_void);
            match (from.map(|it| it.0), &mut self.progress) {
                (Some(from), Progress::Joining(join)) => {
                    if let Some(through) = from.snapshot_through(topic) {
                        join.whole = fetch.summary.map(|summary| (member, summary, through));
                        wishes.extend(join.whole.map(|_| Wish::Offer(member, topic)));
                        if std::mem::take(&mut self.times_stuck) > 0 {
                            pacing.note_fetched();
                        }
                        self.tries = u32::from(join.whole.is_none()) * (self.tries + 1);
                    } else if from.is_snapshot_stuck(topic) {
                        self.times_stuck = self.times_stuck.saturating_add(1);
                        pacing.note_stuck();
                    } else if candidates.len() > 1 && self.has_waited_in_vain(now, from) {
                        self.tries = self.tries.saturating_add(1);
                    } else {
                        return;
                    }
                }
                _ => self.tries = 0,
            }
            self.fetch = None;
            return wishes.push(Wish::GiveUp(member, topic));
        }
        if let Progress::Joining(join) = &mut self.progress
            && let Some((from, (member, topic, since))) = self.tries.checked_rem(candidates.len() as u32).map(|it| candidates[it as usize])
            // One that has closed may soon be gone.
            && ((may_fetch && now >= self.calm_until) || from.is_closed())
        {
            (join.snapshot, join.whole) = (Join::new((self.run, 0)), None);
            self.ask(now, member, topic);
            wishes.push(Wish::Snapshot(member, topic, since));
        }
    }

    /// Compares the keys with those of the `live` members. Returns any that have just been found to differ.
    pub fn review_audit(
        &mut self,
        now: Instant,
        (feed, live): (MergedFeed<'_>, &[StateSource<'_>]),
        (first_lists, recheck_after): (&[(Epoch, u32)], Duration),
        wishes: &mut Vec<Wish>,
    ) -> Vec<Epoch> {
        let mut differing = Vec::new();
        if let Some(fetch) = &self.fetch {
            let (member, topic) = (fetch.member, fetch.topic);
            let from = live.iter().find(|it| it.source().epoch == member);
            let from = from.filter(|_| !fetch.is_void && feed.open_topic_of(member, self.id) == Some(topic));
            match from.map(|&from| (from, from.snapshot_through(topic))) {
                Some((_, Some(through))) if feed.cursor(self.id).is_some_and(|it| it.1 < through) => return differing,
                Some((_, Some(through))) => match self.audit.end_asking(member, through).zip(fetch.summary) {
                    Some((ours, theirs)) => {
                        let agrees = ours == theirs.checksum;
                        let number = if agrees { through } else { self.number };
                        differing.extend(self.audit.judge(now, member, number, agrees).then_some(member));
                        self.tries = 0;
                    }
                    None => self.audit.give_up_asking(now),
                },
                Some((from, None)) if !self.has_waited_in_vain(now, from) => return differing,
                Some(_) => {
                    self.tries = self.tries.saturating_add(1);
                    self.audit.give_up_asking(now);
                }
                None => _ = self.audit.end_asking(member, u64::MAX),
            }
            self.fetch = None;
            wishes.push(Wish::GiveUp(member, topic));
        }
        let mut unasked = Vec::new();
        for member in live.iter().map(|it| it.source().epoch) {
            let agreed_at = self.audit.agreed_at(now, member, self.number, recheck_after);
            let is_doubted = agreed_at.is_some_and(|number| feed.has_uncompared(member, self.id, number));
            if !is_doubted && !self.audit.is_open(now, member, self.number) {
            } else if let Some(topic) = feed.open_topic_of(member, self.id) {
                // Both began with no keys, and the merge has compared every change since.
                let is_new_to_both = first_lists.iter().any(|&(it, count)| it == member && topic.0 >= count);
                if let Some(number) = self.began_empty_at.filter(|_| is_new_to_both && !is_doubted) {
                    self.audit.judge(now, member, number, true);
                } else if self.audit.may_ask(now) && feed.has_read(member, 0) {
                    unasked.push((member, topic));
                }
            } else if feed.shows_empty(member, self.id, self.number) {
                let agrees = self.audit.checksum() == Checksum::default();
                differing.extend(self.audit.judge(now, member, self.number, agrees).then_some(member));
            }
        }
        if let Some((member, topic)) = self.tries.checked_rem(unasked.len() as u32).map(|it| unasked[it as usize]) {
            self.audit.begin_asking();
            self.ask(now, member, topic);
            wishes.push(Wish::Summary(member, topic, self.number));
        }
        differing
    }

    fn ask(&mut self, now: Instant, member: Epoch, topic: TopicId) {
        self.fetch = Some(Fetch { member, topic, asked_at: now, has_begun: false, summary: None, is_void: false });
    }

    fn has_waited_in_vain(&self, now: Instant, from: StateSource<'_>) -> bool {
        let unanswered = self.fetch.as_ref().filter(|it| !it.has_begun).map(|it| it.asked_at);
        now - unanswered.unwrap_or(from.heard_at()) >= PATIENCE * (1 << self.tries.min(MOST_DOUBLINGS))
    }
}
