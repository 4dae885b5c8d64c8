//! A cursor, and the rules by which members' ranges and the passing of time move it.

use std::time::Duration;

use super::member::{Member, Progress};
use crate::{Cause, Event, Position, Sink, Subject};

/// All that is owed up to a cursor has been delivered or named in a notice. Every rule keeps that so.
#[derive(Debug, Clone, Copy, Hash)]
pub(super) struct Cursor {
    pub at: Position,
    /// Every event above this position, up to the cursor, has been delivered.
    pub unbroken_from: Position,
}

/// Gives one open notice for each spell in which a cursor is a window or more behind.
#[derive(Debug, Clone, Copy, Hash)]
pub(super) struct StallAlarm {
    pub wanted_since: Duration,
    pub has_fired: bool,
    /// Where it has fired early, for a gap that only an absent member could fill.
    doubted_at: Option<Position>,
}

/// The positions against which one review judges every cursor.
#[derive(Debug, Clone, Copy)]
pub(super) struct Deadlines {
    pub now: Duration,
    pub window: Duration,
    pub patience: Duration,
    /// When the first member that is known was born.
    pub began_at: Duration,
    /// The highest position that had been announced a window ago.
    pub window_old: Position,
    /// The same for `Config::patience`.
    pub patience_old: Position,
    /// Cursors from here on are shown to be within a window of the present.
    pub within_window: Option<Position>,
    /// For a reader of keys: a gap waits for a member only if that has been heard since this time, and is at work on it.
    pub impatient_since: Option<Duration>,
    /// A member of the present run has been unheard for a window, and may only be cut off.
    pub has_absentee: bool,
}

/// Positions above a cursor that nothing accounts for yet.
#[derive(Debug, Clone, Copy)]
pub(super) struct Gap {
    /// Where a member or a held record takes up again.
    pub through: Position,
    /// Whether a member that was heard within a window may yet fill it, and whether one that was not may.
    pub may_fill: bool,
    pub awaits_absentee: bool,
    pub cause: Cause,
}

impl Cursor {
    pub fn new(at: Position) -> Self {
        Self { at, unbroken_from: at }
    }

    /// The furthest that one member's range takes this cursor. `progress` says how far a member has been read.
    #[inline]
    pub fn range_end(&self, members: &[Member], progress: impl Fn(&Member) -> Option<Progress>) -> Option<Position> {
        members.iter().filter_map(|member| member.range_end(progress(member)?, self.at)).max()
    }

    /// The gap at this cursor, if anything is known to lie beyond it. `held_after` is that of the first held record.
    pub fn gap(
        &self,
        members: &[Member],
        progress: impl Fn(&Member) -> Option<Progress>,
        held_after: Option<Position>,
        deadlines: &Deadlines,
    ) -> Option<Gap> {
        let is_heard = |member: &&Member| member.is_heard(deadlines.now, deadlines.window);
        let offer = |member: &Member| member.offer(progress(member)?, self.at);
        let through = members
            .iter()
            .filter(is_heard)
            .filter_map(offer)
            .chain(held_after)
            .filter(|&offer| offer > self.at)
            .min()?;
        let was_read = members.iter().any(|member| member.span_after(self.at).is_some());
        let cause = if was_read { Cause::Expired } else { Cause::NoMember };
        let is_awaited = |member: &&Member| {
            deadlines.impatient_since.is_none_or(|since| {
                let is_level = member.pledge.lease.is_some_and(|lease| member.pledge.uptime < lease.until);
                member.sent_at >= Some(since) && (is_level || member.span_after(self.at).is_some())
            })
        };
        // What has left one member's window is a window old already, so it does not wait again for one that has hung.
        let has_expired = members
            .iter()
            .any(|it| it.span_after(self.at).is_some() && progress(it).is_some_and(|it| it.base > self.at.number));
        let is_at_work = |it: &&Member| {
            !has_expired || it.span_after(self.at).is_some() || deadlines.now < it.advanced_at + deadlines.patience
        };
        let mut awaited = members.iter().filter(is_heard).filter(is_awaited).filter(is_at_work);
        let may_fill = awaited.any(|it| offer(it) == Some(self.at));
        // What has left one member's window has left an absent one's too.
        // Nor does it hold up the next run of a feed that has had no member at all for a window.
        let may_wait = through < Position::end_of(self.at.run) || self.at > deadlines.window_old;
        let awaits_absentee = deadlines.has_absentee && !was_read && may_wait;
        Some(Gap { through, may_fill, awaits_absentee, cause })
    }

    /// Passes over a gap, or the part of it in this cursor's run, with a notice for exactly the positions passed.
    pub fn give_up(&mut self, subject: Subject, gap: Gap, sink: &mut impl Sink) {
        let through = gap.through.min(Position::end_of(self.at.run));
        sink.push(Event::Loss { subject, after: self.at, through, cause: gap.cause });
        *self = Self::new(through);
    }
}

impl Gap {
    pub fn is_overdue(&self, deadlines: &Deadlines) -> bool {
        self.through
            <= if self.may_fill || self.awaits_absentee { deadlines.window_old } else { deadlines.patience_old }
    }
}

impl StallAlarm {
    pub fn new(wanted_since: Duration) -> Self {
        Self { wanted_since, has_fired: false, doubted_at: None }
    }

    /// A member that has been unheard for a window is probably dead, so a gap that only it could fill has an open notice.
    pub fn doubt(&mut self, subject: Subject, at: Position, gap: Gap, deadlines: &Deadlines, sink: &mut impl Sink) {
        if !self.has_fired && !gap.may_fill && gap.through <= deadlines.patience_old {
            (self.has_fired, self.doubted_at) = (true, Some(at));
            sink.push(Event::OpenLoss { subject, after: at, cause: Cause::Stalled });
        }
    }

    #[inline]
    pub fn check(&mut self, subject: Subject, at: Position, deadlines: &Deadlines, sink: &mut impl Sink) {
        if deadlines.within_window.is_some_and(|due| at >= due) {
            self.doubted_at.take_if(|it| *it != at);
            self.has_fired &= self.doubted_at.is_some();
        } else if !self.has_fired && deadlines.now >= self.wanted_since.max(deadlines.began_at) + deadlines.window {
            self.has_fired = true;
            sink.push(Event::OpenLoss { subject, after: at, cause: Cause::Stalled });
        }
    }
}
