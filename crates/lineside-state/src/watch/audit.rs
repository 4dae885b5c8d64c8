//! Compares the keys of a feed's topic with those that each member holds, by their checksums.
//!
//! The merge compares the members' changes. It cannot see a member that loaded the wrong keys, or that keeps a topic
//! which the source has retired. So each member is asked for the summary that ends its snapshots. It is asked again
//! only if the merge has passed over some of its changes since.

use std::collections::VecDeque;
use std::time::Duration;

use lineside_proto::{Epoch, Instant};

use super::replica::Replica;
use crate::change::{Change, Checksum};

/// A member that differs is compared again no sooner than this, since each answer costs it a snapshot. It is also how
/// long members have to retire a topic themselves, which spares them the question.
const REST: Duration = Duration::from_secs(1);

/// A new watch waits this long for the members to be compared before it is complete, so that `get` sees a dispute.
const FIRST_ANSWER_WITHIN: Duration = Duration::from_millis(250);

/// The oldest verdicts beyond these are dropped. It is as many members as a subscriber merges at once.
pub(super) const MOST_VERDICTS: usize = 64;

/// An answer that comes more changes than this after its snapshot was written cannot be compared.
const MOST_HISTORY: usize = 1 << 18;

/// While several members are live, one that has agreed is asked again at most this often, and for no more bytes of
/// snapshots than this on average. A lossy desk passes over some of a member's changes all the time.
const RECHECK_AFTER: Duration = Duration::from_secs(5);
const RECHECKED_BYTES_PER_SECOND: u64 = 64 << 10;

/// How long a member's agreement stands once it is in doubt, in a feed with so many bytes of keys and live members.
pub(super) fn recheck_after(bytes: usize, live_members: usize) -> Duration {
    if live_members > 1 {
        RECHECK_AFTER.max(Duration::from_secs(bytes as u64 / RECHECKED_BYTES_PER_SECOND))
    } else {
        REST
    }
}

#[derive(Debug, Clone, Copy)]
struct Verdict {
    member: Epoch,
    agrees: bool,
    /// The number as of which it was compared, and the time.
    number: u64,
    found_at: Instant,
}

#[derive(Debug, Default)]
pub(super) struct Audit {
    checksum: Checksum,
    verdicts: Vec<Verdict>,
    /// While an answer is awaited, the latest changes' numbers, each with the checksum before it.
    history: Option<VecDeque<(u64, Checksum)>>,
    /// The number of the last change that has been dropped from that.
    dropped_through: u64,
    /// This member's last answer came too late to be compared.
    uncomparable: Option<Epoch>,
    asks_at: Instant,
    began_at: Instant,
}

impl Audit {
    /// For a replica that has just come into step.
    pub fn of(now: Instant, replica: &Replica) -> Self {
        let mut audit = Self { began_at: now, ..Self::default() };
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
        if let Some(history) = &mut self.history {
            if history.len() == MOST_HISTORY {
                self.dropped_through = history.pop_front().map_or(0, |it| it.0);
            }
            history.push_back((number, self.checksum));
        }
        self.checksum.replace(key, old, value);
    }

    /// Whether there is anything to learn of this member. One that differs can only be cured by a later change.
    pub fn is_open(&self, now: Instant, member: Epoch, number: u64) -> bool {
        let verdict = self.verdicts.iter().find(|it| it.member == member);
        verdict.is_none_or(|it| !it.agrees && number > it.number && now >= it.found_at + REST)
    }

    /// The number as of which a member agreed, if that was over `rest` ago and the topic has changed since.
    pub fn agreed_at(&self, now: Instant, member: Epoch, number: u64, rest: Duration) -> Option<u64> {
        let verdict = self.verdicts.iter().find(|it| it.member == member && it.agrees)?;
        (number > verdict.number && now >= verdict.found_at + rest).then_some(verdict.number)
    }

    /// Whether the keys have only just come, and this member has yet to be compared with them.
    pub fn awaits(&self, now: Instant, member: Epoch) -> bool {
        now < self.began_at + FIRST_ANSWER_WITHIN && self.verdicts.iter().all(|it| it.member != member)
    }

    pub fn may_ask(&self, now: Instant) -> bool {
        now >= self.asks_at
    }

    /// A member is being asked for its checksum, as of the topic's last change or later.
    pub fn begin_asking(&mut self) {
        (self.history, self.dropped_through) = (Some(VecDeque::new()), 0);
    }

    /// Ends a question. Returns the checksum that the keys had after this number, if that is still known.
    pub fn end_asking(&mut self, member: Epoch, number: u64) -> Option<Checksum> {
        let history = self.history.take()?;
        if number < self.dropped_through {
            self.uncomparable = Some(member);
            return None;
        }
        Some(history.get(history.partition_point(|it| it.0 <= number)).map_or(self.checksum, |it| it.1))
    }

    /// The question has had no answer that could be used.
    pub fn give_up_asking(&mut self, now: Instant) {
        (self.history, self.asks_at) = (None, now + REST);
    }

    /// Records what is known of a member, as of the topic's last number. Says whether it is news that it differs.
    pub fn judge(&mut self, now: Instant, member: Epoch, number: u64, agrees: bool) -> bool {
        let is_news = !agrees && !self.differs(member);
        self.uncomparable.take_if(|it| *it == member);
        self.verdicts.retain(|it| it.member != member);
        self.verdicts.drain(..(self.verdicts.len() + 1).saturating_sub(MOST_VERDICTS));
        self.verdicts.push(Verdict { member, agrees, number, found_at: now });
        is_news
    }

    pub fn differs(&self, member: Epoch) -> bool {
        self.verdicts.iter().any(|it| it.member == member && !it.agrees)
    }

    /// Whether a member has answered, and its answer could not be compared. It may then differ.
    pub fn cannot_compare(&self, member: Epoch) -> bool {
        self.uncomparable == Some(member)
    }

    /// The members whose keys these are known to be, or to have been.
    pub fn holders(&self) -> impl Iterator<Item = Epoch> {
        self.verdicts.iter().filter(|it| it.agrees).map(|it| it.member)
    }

    /// Forgets what is known of the other members, which are compared again if they count again.
    pub fn keep_only(&mut self, is_kept: impl Fn(Epoch) -> bool) {
        self.verdicts.retain(|it| is_kept(it.member));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Makes more changes than are remembered while an answer is awaited. Returns the checksum after the last but one.
    fn ask_during_many_changes(audit: &mut Audit) -> Checksum {
        audit.begin_asking();
        let mut before_last = audit.checksum();
        for number in 1..=2 * MOST_HISTORY as u64 {
            before_last = audit.checksum();
            audit.note_change(number, Change { key: &number.to_string(), value: Some(b"clear") }, None);
        }
        before_last
    }

    #[test]
    fn a_snapshot_that_took_very_many_changes_to_write_is_compared() {
        let mut audit = Audit::default();
        let checksum = ask_during_many_changes(&mut audit);
        assert_eq!(audit.end_asking(Epoch(1), 2 * MOST_HISTORY as u64 - 1), Some(checksum));
    }

    #[test]
    fn an_answer_that_comes_too_late_leaves_its_member_in_doubt_until_the_next() {
        let mut audit = Audit::default();
        ask_during_many_changes(&mut audit);
        assert!(audit.end_asking(Epoch(1), 1).is_none() && audit.cannot_compare(Epoch(1)));
        audit.judge(Instant::default(), Epoch(1), 0, true);
        assert!(!audit.cannot_compare(Epoch(1)));
    }
}
