//! Asks one publisher for the names that it has declared and we lack. A lookup of many names, or of none, has it list all its streams once.

use std::time::Duration;

use super::{Contact, Retry};
use crate::Instant;
use crate::wire::{Catalog, Lookup, Tag};

/// Every desk hears the list that one has asked for, so none need ask often.
const LIST_AGAIN_AFTER: Duration = Duration::from_millis(200);

#[derive(Debug)]
pub struct NameLookup {
    /// The most topics that any heartbeat has spoken of.
    pub declared: u32,
    /// The first name that is worth asking for.
    first_topic: u32,
    request: Retry,
    list_due_at: Instant,
    next_list_at: Instant,
}

impl NameLookup {
    pub const IDLE: Self = Self {
        declared: 0,
        first_topic: 0,
        request: Retry::IDLE,
        list_due_at: Instant::NEVER,
        next_list_at: Instant::from_nanos(0),
    };

    pub fn deadline(&self) -> Instant {
        self.request.due_at().min(self.list_due_at)
    }

    /// Asks although it may lack no name.
    pub fn ask_for_list(&mut self, now: Instant) {
        if self.deadline() == Instant::NEVER && now >= self.next_list_at {
            self.list_due_at = now;
        }
    }

    pub fn is_waiting(&self) -> bool {
        self.request.is_waiting()
    }

    /// New names are also multicast unasked.
    pub fn is_answered_by(&self, page: &Catalog<'_>) -> bool {
        self.is_waiting() && page.first_topic <= self.first_topic
    }

    /// Asks by `at` for the names from this one on, or with none stops asking.
    pub fn ask_from(&mut self, first_topic: Option<u32>, at: Instant) {
        let Some(first_topic) = first_topic else { return self.request = Retry::IDLE };
        self.first_topic = first_topic;
        self.request.request_by(at);
    }

    /// The wait for an answer was reckoned by a round trip that has proved too long.
    pub fn ask_again(&mut self, now: Instant) {
        self.request.repeat_now(now);
    }

    /// The page had names that were new. If it says that more follow, they are waited for as if asked for.
    pub fn note_page(&mut self, now: Instant, page: &Catalog<'_>, answer_time: Duration) {
        self.request = Retry::IDLE;
        if page.more {
            self.request.sent(now, answer_time);
        }
    }

    pub fn poll(&mut self, now: Instant, token: Tag, contact: &Contact) -> Option<Lookup> {
        (now >= self.deadline()).then(|| {
            self.list_due_at = Instant::NEVER;
            self.next_list_at = now + LIST_AGAIN_AFTER.max(contact.spacing());
            if now < self.request.due_at() {
                return Lookup { token, first_topic: u32::MAX };
            }
            self.request.sent_in_haste(now, contact.answer_time());
            contact.space(now, &mut self.request);
            Lookup { token, first_topic: self.first_topic }
        })
    }
}
