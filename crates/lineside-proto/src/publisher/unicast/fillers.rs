//! Which size probes are answered while links may be full.
//!
//! Fillers have no lease, and a queue that they overflow spoils the evidence that they were to bring. So they are few,
//! and go to one desk at a time until it knows. If its copies are then in the way, all is split and no other need know.

use std::net::SocketAddrV4;
use std::time::Duration;

use crate::Instant;
use crate::budget::Budget;
use crate::time::ms;

/// Each budget is for two publishers. More share it, down to this part, so that a search still ends in a few seconds.
const MOST_SHARES: usize = 4;

/// Longer than a desk with evidence waits between probes.
const TURN_LAPSES_IN: Duration = ms(400);

#[derive(Debug)]
pub struct Fillers {
    for_guesses: Budget,
    for_searches: Budget,
    turn: Option<(SocketAddrV4, Instant)>,
}

impl Fillers {
    pub fn new() -> Self {
        Self { for_guesses: Budget::new(20, 2), for_searches: Budget::new(40, 8), turn: None }
    }

    pub fn admits_guess(&mut self, now: Instant, publishers: usize) -> bool {
        spend(&mut self.for_guesses, now, publishers)
    }

    /// Of a desk that has evidence of its own, or may be behind a tunnel that another has found.
    pub fn admits_search(&mut self, now: Instant, peer: SocketAddrV4, has_evidence: bool, publishers: usize) -> bool {
        let is_its_turn = self.turn.is_none_or(|(other, until)| other == peer || now >= until);
        let is_admitted = is_its_turn && spend(&mut self.for_searches, now, publishers);
        if is_admitted {
            self.turn = has_evidence.then_some((peer, now + TURN_LAPSES_IN));
        }
        is_admitted
    }
}

/// The desk is probing the other publishers too, and their fillers cross the same link.
fn spend(budget: &mut Budget, now: Instant, publishers: usize) -> bool {
    let is_allowed = budget.try_spend(now);
    if is_allowed {
        (1..(publishers / 2).min(MOST_SHARES)).for_each(|_| budget.spend(now));
    }
    is_allowed
}
