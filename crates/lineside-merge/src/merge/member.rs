//! What a subscriber knows of one member, and the ranges of positions that follow from it.

use std::collections::VecDeque;
use std::time::Duration;

use super::{Config, Rights};
use crate::{MAX_SPANS, MemberId, Pledge, Position, Span};

/// What a member can account for on one topic, or on the names that it does not list.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub(super) struct Progress {
    /// The member's events up to this number may have been passed over.
    pub base: u64,
    /// The merge has been given all its events above `base` up to this number.
    pub through: u64,
}

impl Progress {
    /// For a stream that has yet to be placed: it has shown nothing, and may yet show anything.
    pub const UNPLACED: Self = Self { base: 0, through: 0 };
}

#[derive(Debug, Clone, Hash)]
pub(super) struct Member {
    pub id: MemberId,
    pub run: u64,
    pub rights: Rights,
    /// The latest, and when it was sent.
    pub pledge: Pledge,
    pub sent_at: Option<Duration>,
    /// When it was first heard, or heard again after a silence, and when it was last heard to have read more.
    pub returned_at: Duration,
    pub advanced_at: Duration,
    /// The spans of all the pledges that have been heard, ascending. Others may have passed between two pledges.
    spans: VecDeque<Span>,
    /// The highest `forgotten` in any pledge or page of the catalog.
    pub forgotten: u64,
    pub catalog: Catalog,
    /// It claims to be level while it is far behind another, and that has been reported.
    pub is_disputed: bool,
    /// By its latest pledge its lease holds, and it is not known to trail another.
    pub is_level: bool,
}

/// How far a member's silence about a name can be believed.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub(super) enum Catalog {
    /// Names may be wanted that the caller has passed over, so it must declare them all again.
    Stale,
    /// No pledge has yet been matched by a whole catalog.
    Reading,
    /// Every wanted name that the member had at this number has been declared.
    Read { through: u64, has_whole_state: bool },
}

impl Member {
    pub fn new(id: MemberId, run: u64, rights: Rights) -> Self {
        Self {
            id,
            run,
            rights,
            pledge: Pledge::default(),
            sent_at: None,
            returned_at: Duration::ZERO,
            advanced_at: Duration::ZERO,
            spans: VecDeque::new(),
            forgotten: 0,
            catalog: Catalog::Reading,
            is_disputed: false,
            is_level: false,
        }
    }

    /// Takes its latest pledge. Returns the time of the one before, or else of its birth.
    pub fn hear(&mut self, now: Duration, sent_at: Duration, pledge: &Pledge, config: &Config) -> Duration {
        let last_sent_at = self.sent_at.replace(sent_at).unwrap_or(sent_at.saturating_sub(pledge.uptime));
        if sent_at > last_sent_at + config.patience {
            self.returned_at = now;
        }
        if pledge.through() > self.pledge.through() {
            self.advanced_at = now;
        }
        if let Some(first) = pledge.spans.first() {
            while self.spans.pop_back_if(|it| it.through >= first.after).is_some() {}
        }
        self.spans.extend(&pledge.spans);
        self.spans.drain(..self.spans.len().saturating_sub(config.max_spans.max(MAX_SPANS)));
        self.pledge.clone_from(pledge);
        self.is_level = !pledge.is_closed && pledge.lease.is_some_and(|lease| pledge.uptime < lease.until);
        self.forgotten = self.forgotten.max(pledge.forgotten);
        last_sent_at
    }

    pub fn position(&self, number: u64) -> Position {
        Position::new(self.run, number)
    }

    pub fn is_heard(&self, now: Duration, window: Duration) -> bool {
        self.sent_at.is_some_and(|at| now < at + window)
    }

    pub fn speaks_for_feed(&self) -> bool {
        self.rights == Rights::WholeFeed
    }

    /// Its progress on the names that it has not declared. Its silence means nothing unless it may publish them all.
    pub fn unlisted(&self) -> Option<Progress> {
        let through = if let Catalog::Read { through, .. } = self.catalog { through } else { 0 };
        self.speaks_for_feed().then_some(Progress { base: self.forgotten, through })
    }

    /// A position at which every state topic that it has not declared was empty.
    pub fn unlisted_empty_at(&self) -> Option<Position> {
        let Catalog::Read { through, has_whole_state: true } = self.catalog else { return None };
        // A topic that was forgotten at a higher number may still have had keys.
        (self.speaks_for_feed() && self.forgotten <= through).then(|| self.position(through))
    }

    /// The end of its range that includes this cursor, if that is beyond the cursor.
    #[inline]
    pub fn range_end(&self, progress: Progress, cursor: Position) -> Option<Position> {
        if cursor.run != self.run || cursor.number < progress.base || cursor.number >= progress.through {
            return None;
        }
        Some(self.position(self.span_after(cursor)?.through.min(progress.through)))
    }

    /// The span that has the position after this one.
    #[inline]
    pub fn span_after(&self, cursor: Position) -> Option<&Span> {
        let span = &self.spans[self.spans.partition_point(|span| span.after <= cursor.number).checked_sub(1)?];
        (cursor.run == self.run && cursor.number < span.through).then_some(span)
    }

    /// The lowest position, from the cursor on, above which it may yet account for events.
    pub fn offer(&self, progress: Progress, cursor: Position) -> Option<Position> {
        let from = cursor.max(self.position(progress.base));
        let (last, earlier) = self.pledge.spans.split_last()?;
        // A member that has jumped may have spans before its pledge's first. Its stream brings whatever it has of those.
        if let Some(first) = earlier.first().filter(|it| from.run == self.run && from.number < it.after) {
            let next_known = &self.spans[self.spans.partition_point(|span| span.through <= from.number)];
            return Some(from.max(self.position(progress.through.min(first.after).min(next_known.after))));
        }
        // The last span grows for as long as the member is open.
        let last = Span { through: if self.pledge.is_closed { last.through } else { Position::END }, ..*last };
        let span = earlier.iter().chain([&last]).find(|span| from < self.position(span.through))?;
        Some(from.max(self.position(span.after)))
    }
}
