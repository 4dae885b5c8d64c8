//! Lets the young messages of topics that have caught up go ahead of the other topics' backlog.
//!
//! A quiet topic is current once its old message has been read, and behind again while its next one waits in the same late
//! queue. Those two notices around each message can keep a desk of many topics behind for good. If the next message goes
//! first, the topic stays current. No message passes an event of its own topic or stream, or news of its epoch.

use std::hash::BuildHasher;
use std::time::Duration;

use rustc_hash::{FxBuildHasher, FxHashMap, FxHashSet};

use super::authors::Authors;
use super::chunk::{Entry, QueuedEvent, Wait};
use super::inbox::Inbox;
use crate::Instant;
use crate::time::ms;

/// It begins once so many topics have been called current while the inbox was behind, with few events read for each.
const MANY_RECOVERIES: u64 = 256;
const FEW_EVENTS_EACH: u64 = 16;

/// A bout goes through the young events. The next waits for several times as long as that takes.
const LEAST_REST: Duration = ms(10);
const REST_PER_EVENT: Duration = Duration::from_nanos(500);

#[derive(Debug, Default)]
pub struct Promotion {
    /// How many recoveries there had been, and how many events had been read, when it last began to count.
    counted_from: (u64, u64),
    spell: Option<Spell>,
}

/// It lasts until the inbox has caught up.
#[derive(Debug, Default)]
struct Spell {
    due_at: Instant,
    /// The events before this number stay where they are. By key, the number of the last of them that has it.
    fixed_until: u64,
    fixed: FxHashMap<u64, u64>,
}

impl Promotion {
    pub fn review(&mut self, may_promote: bool, recoveries: u64, read: u64) {
        let (recovered, events) = (recoveries - self.counted_from.0, read - self.counted_from.1);
        if !may_promote {
            self.spell = None;
        } else if recovered < MANY_RECOVERIES {
            return;
        } else if events <= recovered * FEW_EVENTS_EACH {
            self.spell.get_or_insert_default();
        }
        self.counted_from = (recoveries, read);
    }

    #[inline]
    pub fn is_due(&self, now: Instant) -> bool {
        self.spell.as_ref().is_some_and(|it| now >= it.due_at)
    }

    /// Has a bout. A message that has only just passed the `limit` still counts as young, since the next message of a topic
    /// that catches up is usually about that old.
    #[cold]
    pub fn promote(
        &mut self,
        now: Instant,
        (limit, window): (Duration, Duration),
        inbox: &mut Inbox,
        authors: &dyn Authors,
    ) {
        let Some(spell) = self.spell.as_mut().filter(|_| inbox.may_promote()) else { return };
        let (position, mut room, mut seen) = (inbox.position(), inbox.used_bytes() / 4, 0);
        let (mut spots, mut passed_over) = (Vec::new(), FxHashSet::default());
        for (number, spot, entry) in inbox.entries_from(spell.fixed_until) {
            let Keys { follows, holds_up } = Keys::of(entry, authors);
            let young = entry.event.as_message().filter(|it| authors.of(entry.author).age(now, it.1) < limit * 3 / 2);
            if young.is_none() && seen == 0 {
                spell.fixed.extend(holds_up.map(|key| (key, number)));
                spell.fixed_until = number;
                continue;
            }
            seen += 1;
            let is_free =
                |key: &u64| spell.fixed.get(key).is_none_or(|&it| it < position) && !passed_over.contains(key);
            match young.filter(|it| it.2.len() <= room && follows.iter().all(is_free)) {
                Some((.., payload)) => {
                    room -= payload.len();
                    spots.push(spot);
                }
                None => passed_over.extend(holds_up),
            }
        }
        if spell.fixed.len() > 4 * inbox.waiting().len() {
            spell.fixed.retain(|_, number| *number >= position);
        }
        spell.due_at = now + LEAST_REST.max(REST_PER_EVENT * seen);
        inbox.promote(&spots, Wait { since: now, limit: Some(window) });
    }

    /// Events may have been moved back, so the next bout goes through them all.
    pub fn note_moves(&mut self) {
        self.spell.iter_mut().for_each(|spell| spell.fixed_until = 0);
    }

    pub fn is_under_way(&self) -> bool {
        self.spell.is_some()
    }
}

/// Hashes of what gives events their order. They go by name, so that order is also kept between a topic's publishers, and
/// between the topics that have had one name.
struct Keys {
    follows: [u64; 3],
    holds_up: [u64; 2],
}

impl Keys {
    fn of(entry: &Entry, authors: &dyn Authors) -> Self {
        let names = authors.of(entry.author);
        let news = FxBuildHasher.hash_one(entry.author);
        let holds_up = match entry.event {
            QueuedEvent::Message { topic, .. }
            | QueuedEvent::Loss { topic, .. }
            | QueuedEvent::Retired { topic, .. }
            | QueuedEvent::Step { topic, .. }
            | QueuedEvent::Disagreement { topic: Some(topic), .. } => {
                let (name, stream, _) = names.topic(topic);
                [name, stream].map(|it| FxBuildHasher.hash_one(it))
            }
            _ => [news; 2],
        };
        Self { follows: [holds_up[0], holds_up[1], news], holds_up }
    }
}
