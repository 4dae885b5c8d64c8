//! Answers one lane's NAKs, by multicast and within a share of the lane's own data.
//!
//! Desks that lack different packets of a block can all use the same parity, so the lane sends as much fresh parity as
//! the worst asker needs, as NORM does (RFC 5740 section 5.4.2). What was sent after an asker's echo counts towards that.

use std::collections::VecDeque;
use std::ops::RangeInclusive;

use super::history::History;
use crate::Instant;
use crate::budget::Allowance;
use crate::tuning::{MOST_CODED, NAK_ATTEMPTS, QUIET_REPAIRS, REPAIR_SHARE, WIDEST_GAP};

/// Parity older than this many is forgotten, and so may be sent twice.
const MAX_REMEMBERED: usize = 64;

#[derive(Debug, Clone, PartialEq, Eq)]
pub(super) enum Repair {
    Resend(u64),
    Parity(RangeInclusive<u64>),
}

/// What came of a NAK.
#[derive(Debug, Clone, Copy, Default)]
pub(super) struct Outcome {
    pub queued: usize,
    pub is_refused: bool,
}

#[derive(Debug, Default)]
pub(super) struct Repairs {
    waiting: VecDeque<Repair>,
    /// The block of each parity that was asked for, and when it went: never, while it waits.
    parity: VecDeque<(RangeInclusive<u64>, Instant)>,
    allowance: Allowance,
}

impl Repairs {
    pub fn earn(&mut self) {
        self.allowance.earn(REPAIR_SHARE);
    }

    /// `may_cause_one` is asked before each repair, so that one desk cannot spend the lane's whole allowance.
    pub fn handle_nak(
        &mut self,
        now: Instant,
        (mut missing, echo, can_decode): (&[u64], Instant, bool),
        history: &mut History,
        mut may_cause_one: impl FnMut() -> bool,
    ) -> Outcome {
        // Enough for an outage as long as the lane remembers, and for a quiet lane's last packet to be lost a few times.
        let most_saved = (history.len().min(2 * WIDEST_GAP) + usize::from(NAK_ATTEMPTS)) as f32;
        let mut outcome = Outcome::default();
        while let Some(&first) = missing.first() {
            let block = history.block_of(first);
            let count = missing.iter().take_while(|number| block.contains(number)).count().max(1);
            let (lacking, rest) = missing.split_at(count);
            missing = rest;
            outcome.is_refused |= history.get(first).is_none();
            let is_coded = can_decode && count <= MOST_CODED && (count as u64) <= block.end() - block.start();
            let is_useful = |(mixed, sent_at): &&(_, Instant)| is_coded && *mixed == block && *sent_at >= echo;
            let mut parity_in_flight = self.parity.iter().filter(is_useful).count();
            for &number in lacking {
                let Some(resent_at) = history.resent_at(number).filter(|at| at.is_none_or(|at| at < echo)) else {
                    continue;
                };
                if parity_in_flight > 0 {
                    parity_in_flight -= 1;
                } else if !(may_cause_one() && self.allowance.try_spend(now, 1.0, QUIET_REPAIRS, most_saved)) {
                    return Outcome { is_refused: true, ..outcome };
                } else if is_coded {
                    self.parity.drain(..self.parity.len().saturating_sub(MAX_REMEMBERED - 1));
                    self.parity.push_back((block.clone(), Instant::NEVER));
                    self.waiting.push_back(Repair::Parity(block.clone()));
                    outcome.queued += 1;
                } else {
                    *resent_at = Some(Instant::NEVER);
                    self.waiting.push_back(Repair::Resend(number));
                    outcome.queued += 1;
                }
            }
        }
        outcome
    }

    /// The repair to send now.
    pub fn take(&mut self, now: Instant, history: &mut History) -> Option<Repair> {
        let repair = self.waiting.pop_front()?;
        match repair {
            Repair::Resend(number) => *history.resent_at(number)? = Some(now),
            Repair::Parity(_) => self.parity.iter_mut().find(|(_, sent_at)| *sent_at == Instant::NEVER)?.1 = now,
        }
        Some(repair)
    }
}
