//! The events that are about to be handed over, and which topics the application has been told are behind.

use std::collections::VecDeque;
use std::time::Duration;

use lineside_proto::{Behind, Current, Event, Instant};
use rustc_hash::{FxHashMap, FxHashSet};

use super::parcel::{Parcel, Spares};

#[derive(Debug, Default)]
pub(super) struct Outbox {
    pub now: Instant,
    pub behind_after: Duration,
    pub events: VecDeque<Parcel>,
    pub spares: Spares,
    /// For the next topic of a feed.
    pub next_id: u32,
    /// How many parties say that each topic is behind. It is current once none does.
    behind: FxHashMap<String, u32>,
}

/// The topics that one party says are behind: the live subscriber, or the reader of one history.
#[derive(Debug, Default)]
pub(super) struct Stale {
    topics: FxHashSet<String>,
    /// Each further topic of the party's is to be added before its first message.
    pub is_for_all: bool,
}

impl Outbox {
    #[inline]
    pub fn push(&mut self, event: Event<'_>) {
        let parcel = self.spares.pack(self.now, event);
        self.events.push_back(parcel);
    }

    /// Gives a parcel back to the caller, unless it has been dealt with.
    #[inline]
    pub fn unless(&mut self, is_dealt_with: bool, parcel: Parcel) -> Option<Parcel> {
        if !is_dealt_with {
            return Some(parcel);
        }
        self.spares.give_back(parcel);
        None
    }

    pub fn is_any_behind(&self) -> bool {
        !self.behind.is_empty()
    }

    pub fn topics_behind(&self) -> impl Iterator<Item = &str> {
        self.behind.keys().map(String::as_str)
    }
}

impl Stale {
    /// Says whether the application has to be told.
    #[inline]
    pub fn add(&mut self, topic: &str, lag: Duration, out: &mut Outbox) -> bool {
        if self.topics.contains(topic) {
            return false;
        }
        self.topics.insert(topic.to_owned());
        let parties = out.behind.entry(topic.to_owned()).or_default();
        *parties += 1;
        let is_news = *parties == 1;
        if is_news {
            out.push(Event::Behind(Behind::new(topic, lag)));
        }
        is_news
    }

    pub fn remove(&mut self, topic: &str, out: &mut Outbox) {
        if self.topics.remove(topic)
            && let Some(parties) = out.behind.get_mut(topic)
        {
            *parties -= 1;
            if *parties == 0 {
                out.behind.remove(topic);
                out.push(Event::Current(Current::new(topic)));
            }
        }
    }

    pub fn clear(&mut self, out: &mut Outbox) {
        self.is_for_all = false;
        // `>` stands for any topic, so it goes last.
        let mut topics = Vec::from_iter(self.topics.iter().cloned());
        topics.sort_unstable_by(|one, other| (one == ">", one).cmp(&(other == ">", other)));
        topics.iter().for_each(|topic| self.remove(topic, out));
    }
}
