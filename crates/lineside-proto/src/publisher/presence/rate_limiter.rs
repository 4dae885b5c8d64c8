//! Limits how much of the publisher's time any one address can take, before any work is done for it.
//!
//! Nothing is stored for an address, so made-up ones fill no table. Addresses share a fixed row of accounts, chosen by
//! their tokens, which an attacker cannot predict. A request that is turned away is simply made again.

use std::time::Duration;

use crate::Instant;
use crate::budget::Budget;
use crate::time::{ms, us};
use crate::wire::{Body, Tag};

const ACCOUNTS: usize = 2048;

/// An address may take one part in this many of the publisher's time, and save up for this long.
const SHARE: u32 = 20;
const SAVINGS: Duration = ms(50);

/// Roughly what it costs to send one answer.
const ANSWER: Duration = us(5);

/// A hello without a token may have a forged source, so its welcome may go to a bystander. These are few for each
/// address, and in all only enough for several thousand subscribers to find a restarted publisher at once.
const FIRST_HELLO: Duration = us(250);
const FIRST_HELLOS_PER_SECOND: u32 = 10_000;
const FIRST_HELLOS_AT_ONCE: u32 = 4096;

/// Nor has a locate that is sent while its hello is unanswered. One that is refused only costs its desk a round trip.
const EARLY_LOCATES_PER_SECOND: u32 = 1000;

#[derive(Debug)]
pub struct RateLimiter {
    proven: Accounts,
    /// Apart from the proven, so that nobody can spend a subscriber's share by forging its address.
    unproven: Accounts,
    first_hellos: Budget,
    early_locates: Budget,
}

impl RateLimiter {
    pub fn new() -> Self {
        let first_hellos = Budget::new(FIRST_HELLOS_PER_SECOND, FIRST_HELLOS_AT_ONCE);
        let early_locates = Budget::new(EARLY_LOCATES_PER_SECOND, EARLY_LOCATES_PER_SECOND);
        Self { proven: Accounts::new(), unproven: Accounts::new(), first_hellos, early_locates }
    }

    /// `token` is the one that belongs to the request's source. Requests with any other cost nothing to refuse.
    pub fn admits(&mut self, now: Instant, token: Tag, request: &Body<'_>) -> bool {
        let reading = |list: &[u8], nanos_a_byte: u64| Duration::from_nanos(list.len() as u64 * nanos_a_byte);
        let cost = match request {
            Body::Hello(hello) if hello.token != token => {
                return self.unproven.try_spend(now, token, FIRST_HELLO) && self.first_hellos.try_spend(now);
            }
            Body::Knock(_) => {
                return self.unproven.try_spend(now, token, FIRST_HELLO) && self.first_hellos.try_spend(now);
            }
            Body::Locate(locate) if locate.token == Tag::default() => {
                let cost = FIRST_HELLO + reading(locate.streams.as_bytes(), 50);
                return self.unproven.try_spend(now, token, cost) && self.early_locates.try_spend(now);
            }
            Body::SizeProbe(probe) if probe.token == token => ANSWER * 50,
            Body::Hello(hello) => ANSWER * 4 + reading(hello.lanes.as_bytes(), 20),
            Body::Lookup(lookup) if lookup.token == token => ANSWER * 16,
            Body::Recall(recall) if recall.token == token => ANSWER * 16,
            Body::Locate(locate) if locate.token == token => {
                let lists = [locate.streams.as_bytes(), locate.subscriptions.as_bytes(), locate.places.as_bytes()];
                ANSWER + lists.into_iter().map(|list| reading(list, 50)).sum()
            }
            Body::SnapshotRequest(it) if it.token == token => ANSWER + reading(it.needs.as_bytes(), 50),
            Body::Nak(nak) if nak.token == token => ANSWER + reading(nak.missing.as_bytes(), 20),
            Body::Fetch(fetch) if fetch.token == token => ANSWER * 4 + reading(fetch.wants.as_bytes(), 40),
            Body::RosterRequest(request) if request.token == token => ANSWER * 16,
            // Priced for its scarcity: all observers share a small budget.
            Body::Inquiry(inquiry) if inquiry.token == token => ms(2),
            _ => return true,
        };
        self.proven.try_spend(now, token, cost)
    }
}

/// For each account, the time at which it will have earned back all that it has spent.
#[derive(Debug)]
struct Accounts(Box<[Instant]>);

impl Accounts {
    fn new() -> Self {
        Self(vec![Instant::default(); ACCOUNTS].into())
    }

    fn try_spend(&mut self, now: Instant, token: Tag, cost: Duration) -> bool {
        let clear_at = &mut self.0[token.0 as usize % ACCOUNTS];
        let can_afford = *clear_at < now + SAVINGS;
        if can_afford {
            *clear_at = (*clear_at).max(now) + cost * SHARE;
        }
        can_afford
    }
}
