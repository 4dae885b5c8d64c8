//! Remembers every desk that follows the epoch, and its last word on it, for the [`Receipt`] of a close.
//!
//! Unlike the audience, it never forgets a desk for being silent: silence is no evidence that messages arrived.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddrV4;

use super::window::Window;
use crate::receipt::{Desk, Receipt};
use crate::wire::{Cursor, Hello, Outcome, Tag};

/// The most desks in each table. Any more count together as one unheard desk.
const MAX_DESKS: usize = 16_384;

/// A desk whose answers do not reach it keeps asking. A stray hello or two make no desk.
const LEAST_UNANSWERED_HELLOS: u8 = 3;

#[derive(Debug, Clone, Copy)]
struct LastWord {
    desk: Desk,
    outcome: Outcome,
    /// The desk's clock when it said so.
    stamp: u64,
}

#[derive(Debug, Default)]
pub(super) struct Receipts {
    /// By token, which a desk still quotes when its address has changed.
    desks: BTreeMap<u64, LastWord>,
    /// For each address that has yet to show its token, how many hellos it has sent.
    unanswered: BTreeMap<SocketAddrV4, u8>,
    /// The tokens of the desks that left with every message, when so many had been published.
    left_with_all: (BTreeSet<u64>, u64),
    has_overflowed: bool,
}

impl Receipts {
    /// `token` is the one that belongs to the source of the hello.
    pub fn hear(&mut self, from: SocketAddrV4, token: Tag, hello: &Hello<'_>) {
        if hello.token == token {
            self.unanswered.remove(&from);
            let (desk, outcome) = ((from, hello.report.name), hello.report.outcome);
            self.record(token, LastWord { desk, outcome, stamp: hello.stamp.0 });
        } else if let Some(word) = self.desks.remove(&hello.token.0) {
            self.record(token, LastWord { desk: (from, word.desk.1), ..word });
        } else if hello.token != Hello::ONLOOKER && !self.desks.contains_key(&token.0) {
            if self.unanswered.len() < MAX_DESKS || self.unanswered.contains_key(&from) {
                let hellos = self.unanswered.entry(from).or_default();
                *hellos = hellos.saturating_add(1);
            } else {
                self.has_overflowed = true;
            }
        }
    }

    fn record(&mut self, token: Tag, word: LastWord) {
        // Hellos may overtake each other. A farewell has no stamp.
        let is_stale = |old: &LastWord| word.outcome != Outcome::Lost && (1..old.stamp).contains(&word.stamp);
        match self.desks.get(&token.0) {
            Some(old) if old.outcome == Outcome::Lost || is_stale(old) => {}
            _ if word.outcome == Outcome::NotFollowing => _ = self.desks.remove(&token.0),
            None if self.desks.len() == MAX_DESKS => self.has_overflowed = true,
            _ => _ = self.desks.insert(token.0, word),
        }
    }

    /// A desk that leaves confirms if it had passed every message of a catalog of so many `topics`, and no more follow.
    pub fn hear_farewell(&mut self, token: Tag, hello: &Hello<'_>, window: &Window, topics: u32, published: u64) {
        let is_past = |it: Cursor| it.stream.index() < window.stream_count() && it.next > window.newest(it.stream);
        let cursors = hello.cursors.clone().filter(|it| hello.token == token && it.topics == topics);
        if !cursors.is_some_and(|mut it| it.streams.all(is_past)) {
            return;
        }
        let (tokens, published_then) = &mut self.left_with_all;
        if std::mem::replace(published_then, published) != published {
            tokens.clear();
        }
        if tokens.len() < MAX_DESKS {
            tokens.insert(token.0);
        }
    }

    pub fn receipt(&self, published: u64) -> Receipt {
        let mut receipt = Receipt::default();
        for &LastWord { desk, outcome, .. } in self.desks.values() {
            match outcome {
                Outcome::Complete => receipt.confirmed += 1,
                Outcome::NothingOwed => receipt.confirmed += u32::from(published == 0),
                Outcome::Lost => receipt.add_lost(desk),
                Outcome::Following | Outcome::NotFollowing => receipt.add_unheard(desk),
            }
        }
        for (&address, _) in self.unanswered.iter().filter(|(_, hellos)| **hellos >= LEAST_UNANSWERED_HELLOS) {
            receipt.add_unheard((address, None));
        }
        if self.left_with_all.1 == published {
            receipt.confirmed += self.left_with_all.0.iter().filter(|it| !self.desks.contains_key(it)).count() as u32;
        }
        receipt.unheard += u32::from(self.has_overflowed);
        receipt
    }
}
