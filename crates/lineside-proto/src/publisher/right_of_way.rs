//! Live data goes first, but a publisher that is never idle must still answer.
//!
//! A desk with a hole can use none of that live data until the hole is filled. With no exception to the order, a
//! sending thread that ran 20 ms late for 0.4 s froze healthy desks for the whole 0.4 s.

/// Longer than any burst of a publisher that is keeping up.
const LONGEST_RUN: u32 = 256;

/// After such a run, one packet in this many is an answer.
const ONE_IN: u32 = 16;

#[derive(Debug, Default)]
pub(super) struct RightOfWay {
    /// The lane packets sent since the lanes last had nothing to send.
    run: u32,
    yields: u32,
}

impl RightOfWay {
    /// Whether an answer, if one waits, should go before the next lane packet.
    pub fn lanes_must_yield(&mut self) -> bool {
        self.run += 1;
        let must_yield = self.run == LONGEST_RUN + ONE_IN;
        if must_yield {
            (self.run, self.yields) = (LONGEST_RUN, self.yields.wrapping_add(1));
        }
        must_yield
    }

    /// Short replies normally go first, but unanswered requests are repeated, and would take every turn that is yielded.
    pub fn is_turn_of_catch_up(&self) -> bool {
        self.run == LONGEST_RUN && self.yields.is_multiple_of(2)
    }

    pub fn lanes_are_idle(&mut self) {
        self.run = 0;
    }
}
