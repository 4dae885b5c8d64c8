//! How far each member has got on one topic. From that follow when a gap is a loss, and how fresh the topic is.

use std::time::Duration;

use compact_str::CompactString;

use super::member::{Member, Members};
use super::sequence::{Carrier, Sequence};
use crate::member::split_number;
use crate::subscriber::streams::subscriptions::Subscriptions;
use crate::time::ms;
use crate::wire::{Record, Stamp};
use crate::{Cause, Instant, TopicId};

/// A member that has had nothing on a topic for so long after another did is taken to have begun too late for it.
pub const SKEW: Duration = ms(100);

/// A member is level with the feed if its numbers come no later than this, or than the time between two reviews.
const LEVEL_WITHIN: Duration = ms(15);

/// A member whose stream lags the feed by more than this, which allows for lost heartbeats, is not current.
const TRAILS_AFTER: Duration = ms(200);

/// A member that has been live and current for this long has no copies left to bring of a retired topic.
pub const COPIES_COME_WITHIN: Duration = Duration::from_secs(10);

/// One member's stream of the topic.
#[derive(Debug)]
pub struct Track {
    pub carrier: Carrier,
    /// Its last number, or after a loss the least that this can be. It brings none as low again.
    pub reached: Option<u64>,
    /// Where that is in the member's own stream.
    pub seq: u64,
    /// How many messages it lost before its first number was known.
    pub lost: u64,
    /// It may have had numbers that no later one reveals.
    pub doubt: Option<Cause>,
    /// As of the last review, if the topic is wanted and the stream has more to give.
    pub lag: Option<Duration>,
    /// The same, from a survey that is under way.
    pub surveyed: Option<Duration>,
    /// The member may no longer publish the topic, so nothing waits for it.
    pub is_refused: bool,
    /// Present once the member has retired the topic, and brings no more.
    pub retired_at: Option<Stamp>,
    /// The first number that it has brought since the last review.
    pub first_brought: Option<u64>,
}

#[derive(Debug, Default)]
pub struct Topic {
    pub name: CompactString,
    pub sequence: Sequence,
    pub tracks: Vec<Track>,
    pub max_age: Option<Duration>,
    /// When the application was told that it is retired. It is kept so that slower members' copies are known for what they are.
    pub retired_at: Option<Instant>,
    /// The members that have no track, and whose next topic of this name is a later one.
    pub passed_by: Vec<usize>,
    /// An earlier topic of its name, which must end before this begins.
    pub follows: Option<TopicId>,
    /// It has been subscribed to again, so the numbers until the next one are not owed.
    pub starts_anew: bool,
    /// Delivery began here, with a member's first message. An older member that is found later may have owed ones.
    pub began_at: Option<u64>,
    /// The last range that a rewind was told of, since each member names it.
    pub overtaken: Option<(u64, u64)>,
    /// As of the last review.
    pub lag: Option<Duration>,
    /// The sequence's next number at the last review, and since when it has been that.
    advanced: (Option<u64>, Instant),
    /// The sequence's next number at two times [`LEVEL_WITHIN`] apart, and the later of those. Then the same for [`SKEW`].
    marks: [([Option<u64>; 2], Instant); 2],
}

impl Topic {
    pub fn new(name: &str) -> Self {
        Self { name: name.into(), ..Self::default() }
    }

    pub fn forget_numbers(&mut self) {
        *self = Self { lag: self.lag, retired_at: self.retired_at, ..Self::new(&self.name) };
    }

    #[inline]
    pub fn track(&mut self, carrier: Carrier) -> &mut Track {
        let index = self.tracks.iter().position(|it| it.carrier == carrier).unwrap_or_else(|| {
            self.tracks.push(Track {
                carrier,
                reached: None,
                seq: 0,
                lost: 0,
                doubt: None,
                lag: None,
                surveyed: None,
                is_refused: false,
                retired_at: None,
                first_brought: None,
            });
            self.tracks.len() - 1
        });
        &mut self.tracks[index]
    }

    /// A member's numbers rise with each message, so this one's bounds those of the messages before it.
    pub fn first_needed(&self, slot: usize, record: &Record<'_>) -> Option<u64> {
        let (number, _) = split_number(record.bytes).filter(|_| record.position.piece == 0)?;
        // Only a member's first message shows whether it has numbers from before delivery began, or of a new epoch.
        let next = self.track_of(slot)?.reached.and(self.sequence.next())?;
        Some(record.position.seq.saturating_sub(number.saturating_sub(next)))
    }

    pub fn note_who_trails(&mut self, now: Instant, members: &mut Members) {
        let limit = self.lag.map(|it| it.saturating_add(TRAILS_AFTER));
        for track in &mut self.tracks {
            let (member, brought) = (&mut members[track.carrier.slot], track.first_brought.take());
            let [is_late, is_old] = self.marks.map(|(next, _)| brought.is_some() && brought < next[0]);
            if is_old || track.lag > limit {
                member.trailed_at = now;
            } else if is_late {
                member.skewed_at = now;
            }
        }
        for ((next, at), interval) in self.marks.iter_mut().zip([LEVEL_WITHIN, SKEW]) {
            if now - *at >= interval {
                (*next, *at) = ([next[1], self.sequence.next()], now);
            }
        }
    }

    /// Whether a member's topic of this name is a later one than this.
    pub fn is_before(&self, carrier: Carrier, member: &Member) -> bool {
        self.passed_by.contains(&carrier.slot)
            || self.track_of(carrier.slot).is_some_and(|it| it.carrier != carrier)
            || self.retired_at.is_some_and(|at| member.born_at > at + COPIES_COME_WITHIN)
    }

    /// Whether a member has retired it, and no other can have more to tell.
    pub fn may_retire(&self, members: &Members) -> bool {
        let mut retired = self.tracks.iter().filter(|it| it.retired_at.is_some());
        let is_whole =
            |it: &Track| it.doubt.is_none() && it.reached.is_some_and(|last| self.sequence.next() == Some(last + 1));
        let is_done = |it: &Track| it.retired_at.is_some() || !members[it.carrier.slot].vitals.is_live;
        (retired.clone().next().is_some() && self.sequence.first_early().is_none())
            && (retired.any(is_whole) || self.tracks.iter().all(is_done))
    }

    /// Whether it has a gap that no member can fill any more.
    pub fn has_hopeless_gap(&self, now: Instant, slots: &[usize], members: &Members) -> bool {
        let Some((number, carrier, since)) = self.sequence.first_early() else { return false };
        if self.sequence.next().is_none() && self.awaits_starters(now, slots, members) {
            return false;
        }
        // Otherwise a topic can lack, before its first message, only what is older than that message's member.
        let missing_by = if self.sequence.next().is_some() { since + SKEW } else { members[carrier.slot].born_at };
        !slots.iter().any(|&slot| {
            let (Member { vitals, born_at, .. }, track) = (&members[slot], self.track_of(slot));
            let may_have_begun = || {
                let lag = track.map_or(Some(vitals.lag_of_unnamed), |it| it.lag);
                lag.is_some_and(|lag| (now - lag).max(*born_at) < missing_by)
            };
            // One that has stopped, and is still heard, has given all that it has.
            let has_stopped =
                members[slot].is_hung(now) && track.and_then(|it| it.lag).is_some_and(|it| now - it > since);
            let is_short = track.and_then(|it| it.reached).map_or_else(may_have_begun, |reached| reached < number);
            is_short && !vitals.is_gone && !has_stopped && !track.is_some_and(|it| it.is_refused)
        })
    }

    /// Names its first gap as too old, if what waits behind that can wait no longer. Says whether it has.
    pub fn runs_out_of_time(&mut self, now: Instant) -> bool {
        let Some(((number, carrier, since), max_age)) = self.sequence.first_early().zip(self.max_age) else {
            return false;
        };
        let is_too_old = self.sequence.cause_of_gap() == Cause::TooOld;
        let is_up = now - since >= if is_too_old { Subscriptions::patience(max_age) } else { max_age / 2 };
        if is_up {
            self.sequence.note_lost(now, carrier, number, Cause::TooOld);
        }
        is_up
    }

    /// Members that start together are met in any order, and any of them may begin with the lowest number.
    fn awaits_starters(&self, now: Instant, slots: &[usize], members: &Members) -> bool {
        let mut open = slots.iter().filter(|&&slot| !members[slot].vitals.is_gone);
        let Some(age) = open.clone().map(|&slot| now - members[slot].born_at).max() else { return false };
        age < SKEW || (age < 2 * SKEW && open.any(|&slot| self.track_of(slot).is_none_or(|it| it.reached.is_none())))
    }

    /// A member that may have had more than is known, if no other can tell what that was.
    pub fn settle_doubts(&mut self, now: Instant, members: &Members) -> Option<(Carrier, Cause)> {
        let mut unsettled = None;
        for index in 0..self.tracks.len() {
            let Track { carrier, doubt: Some(cause), .. } = self.tracks[index] else { continue };
            let until = members[carrier.slot].vitals.open_until.min(now - SKEW);
            let others = self
                .tracks
                .iter()
                .filter(|it| it.doubt.is_none() && !it.is_refused)
                .map(|it| (it, &members[it.carrier.slot]));
            let mut witnesses = others.filter(|(_, member)| member.born_at < until);
            let has_outlasted = |(track, Member { vitals, .. }): (&Track, &Member)| {
                let settled_at = if vitals.is_closed { Some(vitals.open_until) } else { track.lag.map(|it| now - it) };
                vitals.lapse.is_none() && settled_at >= Some(until)
            };
            if witnesses.clone().any(has_outlasted) {
                self.tracks[index].doubt = None;
            } else if witnesses.all(|(_, it)| it.vitals.is_gone || it.is_hung(now)) {
                unsettled = Some((carrier, cause));
            }
        }
        unsettled.inspect(|_| self.tracks.iter_mut().for_each(|it| it.doubt = None))
    }

    /// A topic is as fresh as its freshest member, but for what waits for the application or behind a gap.
    pub fn finish_survey(&mut self, now: Instant, members: &Members) {
        let next = self.sequence.next();
        if self.advanced.0 != next {
            self.advanced = (next, now);
        }
        let of_members = self.tracks.iter().filter(|it| !members[it.carrier.slot].is_retired).filter_map(|track| {
            // One that is still going over old numbers knows nothing of the present.
            let trails_for = track.reached.filter(|reached| Some(reached + 1) < next).map(|_| now - self.advanced.1);
            Some(track.lag?.max(trails_for.max(members[track.carrier.slot].vitals.lapse).unwrap_or_default()))
        });
        let (best, held_since) = (of_members.min(), self.sequence.first_early().map(|it| it.2));
        self.lag = best.max(held_since.map(|at| now - at));
    }

    pub fn track_of(&self, slot: usize) -> Option<&Track> {
        self.tracks.iter().find(|it| it.carrier.slot == slot)
    }
}
