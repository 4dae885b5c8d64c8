//! Live data goes first, but a publisher that is never idle must still answer.
//!
//! A desk with a hole can use none of that live data until the hole is filled, so small answers are let in often.
//! Backlogs could take every turn that they were offered, and are let in seldom.

/// Longer than any burst of a publisher that is keeping up.
const LONGEST_RUN: u32 = 256;

/// After such a run, one packet in this many may be an answer.
const ONE_IN: u32 = 4;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Answer {
    Repair,
    Reply,
    UrgentFetch,
    AnyFetch,
}

/// Unanswered requests are repeated, so no kind may always go before another.
const ROTA: [[Answer; 3]; 4] = {
    use Answer::*;
    [
        [Repair, UrgentFetch, Reply],
        [UrgentFetch, Repair, Reply],
        [Reply, Repair, UrgentFetch],
        [AnyFetch, Repair, Reply],
    ]
};

#[derive(Debug, Default)]
pub(super) struct RightOfWay {
    /// The lane packets sent since the lanes last had nothing to send.
    run: u32,
    yields: usize,
}

impl RightOfWay {
    /// The kinds of answer that should go before the next lane packet, in order of preference.
    pub fn before_lanes(&mut self) -> &'static [Answer] {
        self.run += 1;
        if self.run < LONGEST_RUN + ONE_IN {
            return &[];
        }
        (self.run, self.yields) = (LONGEST_RUN, (self.yields + 1) % ROTA.len());
        &ROTA[self.yields]
    }

    /// The same, when the lanes have nothing to send.
    pub fn after_lanes(&mut self) -> &'static [Answer] {
        self.run = 0;
        &[Answer::Repair, Answer::Reply, Answer::AnyFetch]
    }
}
