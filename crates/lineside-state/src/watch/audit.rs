//! Compares the keys of a feed's topic with those that each member holds, by their checksums.
//!
//! The merge compares the members' changes. It cannot see a member that loaded the wrong keys, or that keeps a topic
//! which the source has retired. So each member is asked once for the summary that ends its snapshots.

use std::time::Duration;

use lineside_proto::{Epoch, Instant};

use super::replica::Replica;
use crate::change::{Change, Checksum};

/// A member that differs is compared again no sooner than this, since each answer costs it a snapshot. It is also how
/// long members have to retire a topic themselves, which spares them the question.
const REST: Duration = Duration::from_secs(1);

/// The oldest verdicts beyond these are dropped. It is as many members as a subscriber merges at once.
pub(super) const MOST_VERDICTS: usize = 64;

/// An answer that takes longer than this many changes cannot be compared.
const MOST_HISTORY: usize = 1 << 16;

#[derive(Debug, Clone, Copy)]
struct Verdict {
    member: Epoch,
    /// If its keys differ, the topic's number when that was found, and the time.
    difference: Option<(u64, Instant)>,
}

#[derive(Debug, Default)]
pub(super) struct Audit {
    checksum: Checksum,
    verdicts: Vec<Verdict>,
    /// While an answer is awaited, each change's number and the checksum before it.
    history: Option<Vec<(u64, Checksum)>>,
    asks_at: Instant,
}

impl Audit {
    /// For a replica that has just come into step.
    pub fn of(replica: &Replica) -> Self {
        let mut audit = Self::default();
        replica.values().iter().for_each(|(key, value)| audit.checksum.replace(key, None, Some(value.as_slice())));
        audit
    }

    /// For a topic that has just been retired.
    pub fn after_retirement(now: Instant) -> Self {
        Self { asks_at: now + REST, ..Self::default() }
    }

    pub fn checksum(&self) -> Checksum {
        self.checksum
    }

    /// The key had the `old` value before this change.
    #[inline]
    pub fn note_change(&mut self, number: u64, Change { key, value }: Change<'_>, old: Option<&[u8]>) {
        self.history.take_if(|it| it.len() == MOST_HISTORY);
        self.history.iter_mut().for_each(|it| it.push((number, self.checksum)));
        self.checksum.replace(key, old, value);
    }

    /// Whether there is anything to learn of this member. One that differs can only be cured by a later change.
    pub fn is_open(&self, now: Instant, member: Epoch, number: u64) -> bool {
        let verdict = self.verdicts.iter().find(|it| it.member == member);
        verdict.is_none_or(|it| it.difference.is_some_and(|(found_at, time)| number > found_at && now >= time + REST))
    }

    pub fn may_ask(&self, now: Instant) -> bool {
        now >= self.asks_at
    }

    /// A member is being asked for its checksum, as of the topic's last change or later.
    pub fn begin_asking(&mut self) {
        self.history = Some(Vec::new());
    }

    /// Ends a question. Returns the checksum that the keys had after this number, if that is still known.
    pub fn end_asking(&mut self, number: u64) -> Option<Checksum> {
        let history = self.history.take()?;
        Some(history.get(history.partition_point(|it| it.0 <= number)).map_or(self.checksum, |it| it.1))
    }

    /// The question has had no answer that could be used.
    pub fn give_up_asking(&mut self, now: Instant) {
        (self.history, self.asks_at) = (None, now + REST);
    }

    /// Records what is known of a member, as of the topic's last number. Says whether it is news that it differs.
    pub fn judge(&mut self, now: Instant, member: Epoch, number: u64, agrees: bool) -> bool {
        let is_news = !agrees && !self.differs(member);
        self.verdicts.retain(|it| it.member != member);
        self.verdicts.drain(..(self.verdicts.len() + 1).saturating_sub(MOST_VERDICTS));
        self.verdicts.push(Verdict { member, difference: (!agrees).then_some((number, now)) });
        is_news
    }

    pub fn differs(&self, member: Epoch) -> bool {
        self.verdicts.iter().any(|it| it.member == member && it.difference.is_some())
    }

    /// The members whose keys these are known to be, or to have been.
    pub fn holders(&self) -> impl Iterator<Item = Epoch> {
        self.verdicts.iter().filter(|it| it.difference.is_none()).map(|it| it.member)
    }

    /// Forgets what is known of the other members, which are compared again if they count again.
    pub fn keep_only(&mut self, is_kept: impl Fn(Epoch) -> bool) {
        self.verdicts.retain(|it| is_kept(it.member));
    }
}
