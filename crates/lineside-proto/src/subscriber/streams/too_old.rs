//! Turns waiting messages that are over their `max_age` into notices, in bouts. One that grows too old between two bouts
//! gets a notice of its own as it is read.
//!
//! An application that stays too slow always has a message at the limit before it, and needs time for each notice too. So
//! that it gets messages at all, its notices take in younger messages as well, and wait behind other streams' messages.

use std::collections::BTreeMap;
use std::time::Duration;

use rustc_hash::FxHashMap;

use super::authors::Authors;
use super::chunk::{Chunk, Entry, QueuedEvent};
use super::inbox::Inbox;
use super::sieve::{Sequence, Sieve};
use crate::time::us;
use crate::{Cause, Instant, SubscriberCounters};

/// A look goes through the whole queue. The next waits for some ten times as long as that takes, unless the queue is short.
const REST_PER_EVENT: Duration = us(2);
const FEW_EVENTS: usize = 16;

#[derive(Debug, Default)]
pub struct TooOld {
    /// When it last looked at a review, and before a loan.
    looked_at: [Instant; 2],
    /// The first of the bouts that loans have needed since the application was last up to date.
    is_slow_since: Option<Instant>,
}

impl TooOld {
    /// Says whether it is time to [look](Self::look).
    pub fn take_turn(&mut self, now: Instant, is_lending: bool, inbox: &Inbox) -> bool {
        let looked_at = &mut self.looked_at[usize::from(is_lending)];
        let is_due = now - *looked_at >= REST_PER_EVENT * inbox.waiting().len().saturating_sub(FEW_EVENTS) as u32;
        *looked_at = if is_due { now } else { *looked_at };
        is_due
    }

    /// Has a bout if any message that is not lent is too old.
    pub fn look(
        &mut self,
        now: Instant,
        is_lending: bool,
        inbox: &mut Inbox,
        authors: &dyn Authors,
        counters: &mut SubscriberCounters,
    ) {
        let (mut start, mut end, mut is_late) = (usize::MAX, 0, inbox.lent > 0);
        for (index, entries) in inbox.unread_from(inbox.lent_chunks()) {
            for entry in entries {
                let (age, limit) = age_and_limit(now, entry, authors).unwrap_or_default();
                is_late = is_late || age > limit / 4;
                start = if age > limit || is_notice(entry) { start.min(index) } else { start };
                if age > limit {
                    end = index + 1;
                    break;
                }
            }
        }
        self.is_slow_since.take_if(|_| !is_late);
        if end == 0 {
            return;
        }
        let slow_for = self.is_slow_since.map_or(Duration::ZERO, |since| now - since);
        self.is_slow_since = self.is_slow_since.or(is_lending.then_some(now));
        let (position, mut sieve) = (inbox.position(), Sieve::new(authors, counters));
        for chunk in inbox.take_out(start..if slow_for.is_zero() { end } else { usize::MAX }) {
            sieve.add(chunk, |entry, _, earlier| {
                let (age, limit) = age_and_limit(now, entry, authors)?;
                let margin = if earlier == Some(Cause::TooOld) { slow_for.min(limit / 2) } else { Duration::ZERO };
                (age > limit - margin).then_some(Cause::TooOld)
            });
        }
        if !slow_for.is_zero() {
            put_notices_back(&mut sieve.chunks, authors);
            for chunk in &sieve.chunks {
                chunk
                    .entries
                    .iter()
                    .filter(|it| is_notice(it))
                    .for_each(|it| inbox.postpone(position, chunk.number_of(it), it, authors));
            }
        }
        inbox.put_back(start, sieve);
    }
}

/// Of a message that has a `max_age`.
#[inline]
pub fn age_and_limit(now: Instant, entry: &Entry, authors: &dyn Authors) -> Option<(Duration, Duration)> {
    let ((topic, stamp, _), names) = (entry.event.as_message()?, authors.of(entry.author));
    let limit = names.max_age(topic, stamp);
    (limit < Duration::MAX).then(|| (names.age(now, stamp), limit))
}

fn is_notice(entry: &Entry) -> bool {
    matches!(entry.event, QueuedEvent::Loss { cause: Cause::TooOld, .. })
}

/// Moves each notice back to the next event of its stream, or to news of an epoch. So that none waits for ever, the
/// oldest goes after each message that has had none of its own.
fn put_notices_back(chunks: &mut [Chunk], authors: &dyn Authors) {
    let (mut held, mut places, mut count) = (BTreeMap::<usize, Entry>::new(), FxHashMap::default(), 0);
    let last = chunks.iter().rposition(|chunk| !chunk.entries.is_empty());
    for (index, chunk) in chunks.iter_mut().enumerate() {
        let mut offset = 0;
        for entry in std::mem::take(&mut chunk.entries) {
            offset = entry.offset;
            let moved = |notice: Entry| Entry { offset, ..notice };
            let Some(sequence) = Sequence::of(&entry, authors) else {
                chunk.entries.extend(std::mem::take(&mut held).into_values().map(moved).chain([entry]));
                continue;
            };
            let own = places.remove(&sequence).and_then(|place| held.remove(&place));
            if is_notice(&entry) {
                chunk.entries.extend(own.map(moved));
                count += 1;
                places.insert(sequence, count);
                held.insert(count, entry);
            } else if let Some(own) = own {
                chunk.entries.extend([moved(own), entry]);
            } else {
                chunk.entries.extend([entry].into_iter().chain(held.pop_first().map(|(_, oldest)| moved(oldest))));
            }
        }
        if Some(index) == last {
            chunk.entries.extend(std::mem::take(&mut held).into_values().map(|notice| Entry { offset, ..notice }));
        }
    }
}
