//! Live data goes first, but a publisher that is never idle must still answer.
//!
//! A desk with a hole can use none of that live data until the hole is filled, so answers get a bounded share.

/// Longer than any burst of a publisher that is keeping up.
const LONGEST_RUN: usize = 256;

/// After such a run, one packet in this many may be an answer, and half as many again a copy.
const ONE_IN: usize = 4;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Answer {
    Repair,
    Reply,
    Copy,
    CatchUp,
}

/// Unanswered requests are repeated, so no kind may always go before another. Each three in a row are one order.
const ROTA: [Answer; 5] = [Answer::Repair, Answer::Reply, Answer::CatchUp, Answer::Repair, Answer::Reply];

#[derive(Debug, Default)]
pub(super) struct Scheduler {
    /// The packets sent since the lanes last had nothing to send.
    run: usize,
}

impl Scheduler {
    /// On a slow link the longest run would take seconds, so answers get their share at once.
    pub fn note_full_link(&mut self) {
        self.run = self.run.max(LONGEST_RUN);
    }

    /// The kinds of answer that should go before the next lane packet, in order of preference.
    pub fn before_lanes(&mut self) -> &'static [Answer] {
        self.run += 1;
        let must_yield = self.run > LONGEST_RUN && self.run.is_multiple_of(ONE_IN);
        match must_yield {
            true => &ROTA[self.run / ONE_IN % 3..][..3],
            false if self.run > LONGEST_RUN && self.run % (2 * ONE_IN) == 1 => &[Answer::Copy],
            false => &[],
        }
    }

    /// A desk with a backlog is behind anyway, so busy lanes give it only some of the turns that they yield.
    pub fn admits_backlogs(&self) -> bool {
        self.run.is_multiple_of(ONE_IN * ONE_IN)
    }

    /// The kinds of answer for when the lanes have nothing to send.
    pub fn after_lanes(&mut self) -> &'static [Answer] {
        self.run = 0;
        &[Answer::Repair, Answer::Reply, Answer::Copy, Answer::CatchUp]
    }
}
