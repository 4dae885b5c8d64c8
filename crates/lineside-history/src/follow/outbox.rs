//! The events that are about to be handed over, and which topics the application has been told are behind.

use std::collections::VecDeque;
use std::time::Duration;

use lineside_proto::{Behind, Current, Event, Handover, Instant, Message, Offence};
use rustc_hash::{FxHashMap, FxHashSet};

use super::parcel::{Parcel, Spares};

/// Names may be forged. Beyond this, offenders may be told of again.
const MAX_OFFENDERS: usize = 4096;

#[derive(Debug, Default)]
pub(super) struct Outbox {
    pub now: Instant,
    pub behind_after: Duration,
    pub events: VecDeque<Parcel>,
    pub spares: Spares,
    /// For the next topic of a feed.
    pub next_id: u32,
    /// What the live events take that all tracks hold back.
    pub held_bytes: usize,
    pub handover: Handover,
    /// How many parties say that each topic is behind. It is current once none does.
    behind: FxHashMap<String, u32>,
    /// The topics whose `Behind` has been handed over, and no `Current` since.
    shown_behind: FxHashSet<String>,
    /// By name and host: whether only a history has shown it to offend so far.
    offenders: FxHashMap<(String, String), bool>,
}

/// The topics that one party says are behind: the live subscriber, or the reader of one history.
#[derive(Debug, Default)]
pub(super) struct Stale {
    topics: FxHashSet<String>,
    /// Each further topic of the party's is to be added before its first message.
    pub is_for_all: bool,
}

impl Outbox {
    pub fn push(&mut self, event: Event<'_>) {
        let parcel = self.spares.pack(self.now, event);
        self.events.push_back(parcel);
    }

    /// The same, compiled for messages alone.
    #[inline(always)]
    pub fn push_message(&mut self, message: Message<'_>) {
        let parcel = self.spares.pack(self.now, Event::Message(message));
        self.events.push_back(parcel);
    }

    /// The next event for the application. A `Behind` or `Current` that has become needless or untrue is passed over.
    #[inline]
    pub fn pop(&mut self) -> Option<Parcel> {
        while let Some(parcel) = self.events.pop_front() {
            let is_news = match parcel.shell {
                Event::Behind(_) | Event::Current(_) => self.show(parcel.event(self.now)),
                _ => true,
            };
            if is_news {
                self.handover.count(&parcel.shell, parcel.payload_bytes());
                return Some(parcel);
            }
            self.spares.give_back(parcel);
        }
        None
    }

    fn show(&mut self, event: Event<'_>) -> bool {
        let is_news = match event {
            Event::Behind(it) => self.shown_behind.insert(it.topic.to_owned()),
            Event::Current(it) => !self.behind.contains_key(it.topic) && self.shown_behind.remove(it.topic),
            _ => true,
        };
        self.handover.topics_behind = self.shown_behind.len();
        is_news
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

    /// Tells of an offender once, whether it shows first in its history or live.
    pub fn push_offence(&mut self, offence: Offence<'_>, is_live: bool) {
        if self.offenders.len() >= MAX_OFFENDERS {
            self.offenders.clear();
        }
        let key = (offence.source.publisher.to_owned(), offence.host.to_owned());
        // The live subscriber tells of one again only if the list has let it in meanwhile.
        let is_news = self.offenders.get(&key).is_none_or(|&is_from_history| is_live && !is_from_history);
        if is_news || is_live {
            self.offenders.insert(key, !is_live);
        }
        if is_news {
            self.push(Event::Refused(offence));
        }
    }

    pub fn is_any_behind(&self) -> bool {
        !self.behind.is_empty()
    }

    pub fn topics_behind(&self) -> impl Iterator<Item = &str> {
        self.behind.keys().map(String::as_str)
    }
}

impl Stale {
    pub fn is_empty(&self) -> bool {
        self.topics.is_empty()
    }

    pub fn has(&self, topic: &str) -> bool {
        self.topics.contains(topic)
    }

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

    pub fn retain(&mut self, is_kept: impl Fn(&str) -> bool, out: &mut Outbox) {
        // `>` stands for any topic, so it goes last.
        let mut topics = Vec::from_iter(self.topics.iter().filter(|it| !is_kept(it)).cloned());
        topics.sort_unstable_by(|one, other| (one == ">", one).cmp(&(other == ">", other)));
        topics.iter().for_each(|topic| self.remove(topic, out));
    }

    pub fn clear(&mut self, out: &mut Outbox) {
        self.is_for_all = false;
        self.retain(|_| false, out);
    }
}
