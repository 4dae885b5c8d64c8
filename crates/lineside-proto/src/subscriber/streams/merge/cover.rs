//! The time up to which a feed's members have, between them, brought all that the source gave.
//!
//! One member stands in for another only for the times at which it was level itself. Nothing else decides that.

use crate::{Cause, Instant};

/// What one member has to say of a topic, or of the list of topics.
#[derive(Debug, Clone, Copy)]
pub struct Witness {
    /// It has brought all that the source gave from this time to the next.
    pub from: Instant,
    pub until: Instant,
    /// As much of that as no hang within its pledge can make untrue.
    pub sworn_until: Instant,
    /// It may yet bring something from after `until`.
    pub is_awaited: bool,
    /// It is likely to.
    pub is_moving: bool,
}

/// A member may have published something in this time that will never come, and whose number is not known.
#[derive(Debug, Clone, Copy)]
pub struct Doubt {
    pub from: Instant,
    pub until: Instant,
    pub cause: Cause,
}

#[derive(Debug, Clone, Copy, Default)]
pub struct Cover {
    /// Nothing from before this time is both owed and still to be told.
    pub until: Instant,
    /// Some member was level at every moment from this time to that.
    pub unbroken_since: Instant,
    pub doubt: Option<Doubt>,
}

impl Doubt {
    pub fn and(self, other: Option<Self>) -> Self {
        other.map_or(self, |it| Self { from: self.from.min(it.from), until: self.until.max(it.until), ..self })
    }
}

impl Cover {
    pub fn add_doubt(&mut self, doubt: Option<Doubt>) {
        self.doubt = doubt.map(|it| it.and(self.doubt)).or(self.doubt);
    }

    /// Takes in how the members stand. A time that none of them can fill any more is passed over.
    pub fn advance(&mut self, owed_from: Instant, witnesses: &[Witness]) {
        if self.until < owed_from {
            (self.until, self.unbroken_since) = (owed_from, owed_from);
        }
        self.extend(witnesses);
        let awaited = witnesses.iter().filter(|it| it.is_awaited).map(|it| it.until).min();
        if let Some(until) = awaited.filter(|&it| it > self.until && !self.is_in_doubt()) {
            (self.until, self.unbroken_since) = (until, until);
            self.extend(witnesses);
        }
    }

    /// Drops a doubt that the other members have settled, and gives the cause of one that they never will.
    pub fn take_hopeless_doubt(&mut self, owed_from: Instant, witnesses: &[Witness]) -> Option<Cause> {
        let doubt = self.doubt?;
        let mut joined = witnesses.iter().filter(|it| it.from <= self.until && it.from < doubt.until);
        if self.unbroken_since <= doubt.from.max(owed_from) {
            if joined.clone().any(|it| it.sworn_until >= doubt.until) {
                self.doubt = None;
                return None;
            } else if joined.any(|it| it.is_moving) {
                return None;
            }
        }
        self.give_up_doubt()
    }

    /// The application is to be told of any doubt, and is then owed nothing from its time.
    pub fn give_up_doubt(&mut self) -> Option<Cause> {
        let doubt = self.doubt.take()?;
        if self.until < doubt.until {
            (self.until, self.unbroken_since) = (doubt.until, doubt.until);
        }
        Some(doubt.cause)
    }

    /// Whether nothing that was published by this time can have been lost unsaid.
    pub fn is_whole_until(&self, time: Instant, owed_from: Instant) -> bool {
        self.doubt.is_none_or(|it| self.until >= it.until.min(time) && self.unbroken_since <= it.from.max(owed_from))
    }

    fn is_in_doubt(&self) -> bool {
        self.doubt.is_some_and(|it| it.until > self.until)
    }

    fn extend(&mut self, witnesses: &[Witness]) {
        let adds = |cover: &Self, it: &Witness| {
            let touches = it.from <= it.until.min(cover.until) && it.until >= cover.unbroken_since;
            touches && (it.until > cover.until || it.from < cover.unbroken_since)
        };
        while let Some(it) = witnesses.iter().find(|it| adds(self, it)) {
            (self.until, self.unbroken_since) = (self.until.max(it.until), self.unbroken_since.min(it.from));
        }
    }
}
