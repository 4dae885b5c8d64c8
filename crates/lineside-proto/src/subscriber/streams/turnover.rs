//! The retired topics of one epoch, on their way out: first they are forgotten, and then their names are dropped.

use std::cmp::Reverse;
use std::collections::{BinaryHeap, VecDeque};
use std::time::Duration;

use super::Inbox;
use crate::TopicId;
use crate::subscriber::presence::Contact;

/// Beyond two round trips, expired messages wait this long for the retirements that may lie among them.
const RETIREMENTS_WITHIN: Duration = Duration::from_millis(400);

#[derive(Debug, Default)]
pub struct Turnover {
    /// The publisher has retired some topic.
    pub has_begun: bool,
    /// The publisher has forgotten the topics that so many items of its catalog retire.
    pub forgotten: u32,
    /// The uptime at which the application was last told that topics had come and gone unseen.
    pub gap_told_at: Option<Duration>,
    /// No topic whose name has been forgotten, or was never known, had a message after this uptime.
    pub forgotten_until: Option<Duration>,
    /// The uptime of the last retirement in the catalog so far. Any topic that follows it there is younger.
    pub last_retired_at: Duration,
    /// The uptime since which expired messages have been waiting for items of the catalog.
    awaited_since: Option<Duration>,
    /// Those that are not forgotten here, each with the count of items up to its retirement.
    retired: VecDeque<(u32, TopicId)>,
    /// Those that are, each with a position that the inbox must reach before its names can go.
    mentioned: BinaryHeap<Reverse<(u64, TopicId)>>,
}

impl Turnover {
    pub fn note_retired(&mut self, items: u32, topic: TopicId) {
        self.retired.push_back((items, topic));
    }

    /// Says whether to put off the notices for expired messages, at a heartbeat with this uptime. One that spanned an
    /// unknown retirement would come before `Retired`, and yet name the messages of the next topic of that name.
    pub fn awaits_retirements(&mut self, may_be_unknown: bool, uptime: Duration, contact: &Contact) -> bool {
        self.awaited_since = may_be_unknown.then(|| self.awaited_since.unwrap_or(uptime));
        self.awaited_since.is_some_and(|since| uptime < since + RETIREMENTS_WITHIN + contact.round_trip() * 2)
    }

    /// Whether one is remembered here that the first so many items retire.
    pub fn remembers_any_of(&self, items: u32) -> bool {
        self.retired.front().is_some_and(|it| it.0 <= items)
    }

    /// The next to forget.
    pub fn take_due(&mut self) -> Option<TopicId> {
        self.retired.pop_front_if(|it| it.0 <= self.forgotten).map(|it| it.1)
    }

    pub fn note_forgotten(&mut self, topic: TopicId) {
        self.mentioned.push(Reverse((0, topic)));
    }

    /// The next whose names no waiting event of this slot needs.
    pub fn take_unmentioned(&mut self, slot: usize, inbox: &mut Inbox) -> Option<TopicId> {
        loop {
            let &Reverse((_, topic)) = self.mentioned.peek().filter(|first| first.0.0 <= inbox.position())?;
            self.mentioned.pop();
            let Some(number) = inbox.last_mention(slot, topic) else { return Some(topic) };
            self.mentioned.push(Reverse((number + 1, topic)));
        }
    }

    /// An uptime after which no topic that is forgotten by now has had a message.
    pub fn retired_by(&self, contact: &Contact, window: Duration) -> Duration {
        contact.uptime().saturating_sub(window)
    }
}
