//! One subscription: where it begins, and the cursor that stands for the matching names which have none of their own.

use std::time::Duration;

use compact_str::CompactString;
use smallvec::SmallVec;

use super::cursor::{Cursor, Deadlines, StallAlarm};
use super::member::Member;
use super::state::empty_at;
use super::topic::Topic;
use crate::{MemberId, Position, Sink, Subject, SubscriptionId};

#[derive(Debug, Clone, Hash)]
pub(super) struct Subscription {
    pub id: SubscriptionId,
    pub pattern: CompactString,
    pub max_age: Option<Duration>,
    pub alarm: StallAlarm,
    pub phase: Phase,
    /// The time that members are asked about, and those that have answered.
    pub since: Duration,
    pub answered_by: SmallVec<[MemberId; 2]>,
    /// The answers of members with fewer rights. Each counts only for the topics that its member has declared.
    pub partial_answers: Vec<(MemberId, Position)>,
    /// A member that was level has answered. The others are still asked, since that one may have hung.
    pub is_settled: bool,
}

#[derive(Debug, Clone, Hash)]
pub(super) enum Phase {
    Locating(Locating),
    Started(Unnamed),
}

/// Members are being asked how far they had read when it began.
#[derive(Debug, Clone, Hash)]
pub(super) struct Locating {
    /// Where its cursor was, if it is being located again, or that of the subscription which it renews.
    pub at_most: Option<Position>,
    first_answer_at: Option<Duration>,
    /// Every answer is a position that the source had reached by `since`, so the highest is the closest.
    highest: Option<Position>,
}

/// Who may yet give a subscription a better answer, and how long it waits for one.
#[derive(Debug, Clone, Copy)]
pub(super) struct Inquiry<'a> {
    pub now: Duration,
    pub patience: Duration,
    pub members: &'a [Member],
    pub is_discovering: bool,
}

/// The matching names that have no cursor of their own.
#[derive(Debug, Clone, Copy, Hash)]
pub(super) struct Unnamed {
    /// Where members said that it begins, and where order allowed it to.
    pub asked: Position,
    pub start: Position,
    /// As in [`Locating`]. No later answer moves the start beyond it.
    pub at_most: Option<Position>,
    pub cursor: Cursor,
    /// None of them has any keys at the cursor, so a state topic that begins here needs no snapshot.
    pub is_empty: bool,
}

impl Locating {
    /// `announced` is a position that the subscriber had heard of by then.
    pub fn new(announced: Option<Position>) -> Self {
        Self { at_most: None, first_answer_at: None, highest: announced }
    }

    pub fn hear(&mut self, now: Duration, reached: Option<Position>) {
        self.first_answer_at.get_or_insert(now);
        self.highest = self.highest.max(reached);
    }

    /// Where it would begin if no better answer came.
    fn start(&self, known: Option<Position>) -> Position {
        let highest = self.highest.max(known).unwrap_or(Position::ORIGIN);
        highest.min(self.at_most.unwrap_or(highest))
    }
}

impl Subscription {
    /// Where the subscription begins, once that can be decided. It is the origin if no member is old enough to say.
    pub fn decide(&self, inquiry: Inquiry<'_>, known: impl FnOnce() -> Option<Position>) -> Option<Position> {
        let (Phase::Locating(locating), Inquiry { now, patience, .. }) = (&self.phase, inquiry) else { return None };
        let may_say_more = |it: &Member| {
            let is_ahead = it.pledge.through().map(|through| it.position(through)) > locating.highest;
            is_ahead && it.speaks_for_feed() && it.is_heard(now, patience) && self.has_question_for(it.id)
        };
        let is_best = self.is_settled && !inquiry.is_discovering && !inquiry.members.iter().any(may_say_more);
        (is_best || now >= locating.first_answer_at? + patience).then(|| locating.start(known()))
    }

    pub fn has_question_for(&self, member: MemberId) -> bool {
        !self.answered_by.contains(&member)
    }

    pub fn unnamed(&self) -> Option<&Unnamed> {
        if let Phase::Started(unnamed) = &self.phase { Some(unnamed) } else { None }
    }

    pub fn unnamed_mut(&mut self) -> Option<&mut Unnamed> {
        if let Phase::Started(unnamed) = &mut self.phase { Some(unnamed) } else { None }
    }

    /// Where it begins on a topic, if it has started. A member with fewer rights cannot take that into another run.
    pub fn start_on(&self, topic: &Topic, run: u64) -> Option<Position> {
        let answers = self.partial_answers.iter().filter(|it| it.1.run == run && topic.track(it.0).is_some());
        Some(answers.map(|it| it.1).fold(self.unnamed()?.asked, Position::max))
    }

    /// If it has yet to start, it does so no later than this. Nor does a late answer move its start beyond it.
    pub fn start_by(&mut self, position: Position) {
        let (Phase::Locating(Locating { at_most, .. }) | Phase::Started(Unnamed { at_most, .. })) = &mut self.phase;
        *at_most = Some(at_most.map_or(position, |it| it.min(position)));
    }

    /// Whether it has had an answer, and waits only for a better one.
    pub fn is_about_to_start(&self, inquiry: Inquiry<'_>) -> bool {
        matches!(&self.phase, Phase::Locating(it) if it.first_answer_at.is_some() && self.decide(inquiry, || None).is_none())
    }

    /// The member has left, or its rights have changed. What it has said for the whole feed still counts.
    pub fn forget_answer(&mut self, member: MemberId) {
        self.answered_by.retain(|it| *it != member);
        self.partial_answers.retain(|it| it.0 != member);
    }

    /// The subject of an open notice, and how far it has been told or is owed nothing.
    pub fn told(&self) -> (Subject, Position) {
        match &self.phase {
            Phase::Started(unnamed) => (Subject::Unnamed(self.id), unnamed.cursor.at),
            Phase::Locating(locating) => (Subject::Pattern(self.id), locating.start(None)),
        }
    }

    /// Moves the cursor through members' ranges in this run, and over gaps that have lasted too long.
    pub fn advance(&mut self, run: u64, members: &[Member], deadlines: &Deadlines, sink: &mut impl Sink) {
        let subject = Subject::Unnamed(self.id);
        let Phase::Started(Unnamed { cursor, is_empty, .. }) = &mut self.phase else { return };
        while cursor.at.run == run && cursor.at < Position::end_of(run) {
            if let Some(end) = cursor.range_end(members, Member::unlisted) {
                cursor.at = end;
                continue;
            }
            let Some(gap) = cursor.gap(members, Member::unlisted, None, deadlines) else { break };
            if !gap.is_overdue(deadlines) {
                self.alarm.doubt(subject, cursor.at, gap, deadlines, sink);
                break;
            }
            cursor.give_up(subject, gap, sink);
            *is_empty = false;
        }
        *is_empty |= cursor.at.run == run && members.iter().any(|member| empty_at(cursor, member).is_some());
    }
}
