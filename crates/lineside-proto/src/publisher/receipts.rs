//! Remembers every desk that follows the epoch or could want a topic that is yet to come, and its last word on it, for the [`Receipt`] of a close.
//!
//! Unlike the audience, it never forgets a desk for being silent: silence is no evidence that messages arrived.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddrV4;

use super::awaited::AwaitedPatterns;
use super::window::Window;
use crate::TopicId;
use crate::receipt::{Desk, Receipt};
use crate::scope::Scope;
use crate::wire::{Cursor, Hello, Outcome, Tag};

/// The most desks in each table. Any more count together as one unheard desk.
const MAX_DESKS: usize = 16_384;

/// A desk whose answers do not reach it keeps asking. A stray hello or two make no desk.
const LEAST_UNANSWERED_HELLOS: u8 = 3;

#[derive(Debug, Clone)]
struct LastWord {
    desk: Desk,
    outcome: Outcome,
    /// The desk's clock when it said so.
    stamp: u64,
    /// If it was not following: the first topic that it did not know, and the patterns that it would follow.
    awaited: Option<(u32, Scope)>,
}

#[derive(Debug, Default)]
pub(super) struct Receipts {
    /// By token, which a desk still quotes when its address has changed.
    desks: BTreeMap<u64, LastWord>,
    /// Those of all `desks`.
    patterns: AwaitedPatterns,
    /// For each address that has yet to show its token, how many hellos it has sent.
    unanswered: BTreeMap<SocketAddrV4, u8>,
    /// The tokens of the desks that left with every message, when so many had been published.
    left_with_all: (BTreeSet<u64>, u64),
    has_overflowed: bool,
}

impl Receipts {
    /// `token` is the one that belongs to the source of the hello.
    pub fn hear(&mut self, from: SocketAddrV4, token: Tag, hello: &Hello<'_>) {
        if let Some(key) = key_of(token, hello) {
            self.unanswered.remove(&from);
            let (desk, outcome) = ((from, hello.report.name), hello.report.outcome);
            let awaited = hello.awaited.as_ref().filter(|_| outcome == Outcome::NotFollowing);
            let awaited = awaited.map(|it| (it.topics, Scope::from_wire(Some(it.patterns))));
            self.record(key, LastWord { desk, outcome, stamp: hello.stamp.0, awaited });
        } else if let Some(word) = self.desks.remove(&hello.token.0) {
            self.record(token, LastWord { desk: (from, word.desk.1), ..word.clone() });
            self.release(word);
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
        let earlier = match self.desks.get(&token.0) {
            Some(old) if old.outcome == Outcome::Lost || is_stale(old) => return,
            _ if word.outcome == Outcome::NotFollowing && word.awaited.is_none() => self.desks.remove(&token.0),
            None if self.desks.len() == MAX_DESKS => return self.has_overflowed = true,
            _ => {
                word.awaited.iter().for_each(|(_, patterns)| self.patterns.add(patterns));
                self.desks.insert(token.0, word)
            }
        };
        earlier.into_iter().for_each(|word| self.release(word));
    }

    fn release(&mut self, word: LastWord) {
        word.awaited.iter().for_each(|(_, patterns)| self.patterns.remove(patterns));
    }

    /// A topic that has had a message is being forgotten.
    pub fn note_forgotten(&mut self, id: TopicId, name: &str) {
        self.patterns.note_used(id, name);
    }

    /// A desk that leaves confirms if it had passed every message of a catalog of so many `topics`, and no more follow.
    pub fn hear_farewell(&mut self, token: Tag, hello: &Hello<'_>, window: &Window, topics: u32, published: u64) {
        let is_past = |it: Cursor| it.stream.index() < window.stream_count() && it.next > window.newest(it.stream);
        let Some(token) = key_of(token, hello) else { return };
        let cursors = hello.cursors.clone().filter(|it| it.topics == topics);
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

    /// `used_topics` are those that have had a message, and are not forgotten.
    pub fn receipt<'a>(&self, published: u64, used_topics: impl Iterator<Item = (TopicId, &'a str)>) -> Receipt {
        let (mut receipt, mut patterns) = (Receipt::default(), self.patterns.clone());
        used_topics.for_each(|(id, name)| patterns.note_used(id, name));
        for &LastWord { desk, outcome, ref awaited, .. } in self.desks.values() {
            match outcome {
                _ if awaited.as_ref().is_some_and(|(first, it)| !patterns.select_any_from(it, *first)) => {}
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

/// What a hello's report is filed under, if it counts. On a large bus a desk may leave before it has been given a token.
/// Its farewell then goes by its nonce, so that copies from other addresses add no desks.
fn key_of(token: Tag, hello: &Hello<'_>) -> Option<Tag> {
    let is_farewell_without_token = hello.token == Hello::VOUCHED && hello.stamp == Tag::default();
    (hello.token == token).then_some(token).or(is_farewell_without_token.then_some(hello.nonce))
}
