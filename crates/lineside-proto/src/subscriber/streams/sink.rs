//! Where streams put what they deliver, and what they cannot deliver yet.

use super::{Hold, Inbox};
use crate::subscriber::presence::Directory;
use crate::wire::Record;
use crate::{StreamId, SubscriberCounters};

/// Lent by the subscriber, for one call.
pub struct Sink<'a> {
    pub inbox: &'a mut Inbox,
    pub hold: &'a mut Hold,
    pub counters: &'a mut SubscriberCounters,
}

/// The same, for the streams of one epoch.
pub struct Outlet<'a> {
    pub inbox: &'a mut Inbox,
    pub hold: &'a mut Hold,
    pub counters: &'a mut SubscriberCounters,
    pub slot: usize,
    directory: &'a Directory,
}

impl Sink<'_> {
    #[inline]
    pub fn outlet<'a>(&'a mut self, directory: &'a Directory, slot: usize) -> Outlet<'a> {
        Outlet { inbox: self.inbox, hold: self.hold, counters: self.counters, slot, directory }
    }
}

impl Outlet<'_> {
    pub fn wanted_topics(&self, stream: StreamId) -> usize {
        self.directory.wanted_topics(stream)
    }

    /// A stream of several topics is followed whole, and only the wanted ones are passed on. Says whether this was.
    #[inline]
    pub fn message(&mut self, record: &Record<'_>, payload: &[u8]) -> bool {
        let is_wanted = self.directory.is_wanted(record.topic);
        if is_wanted {
            self.counters.messages_delivered += 1;
            self.counters.bytes_delivered += payload.len() as u64;
            self.inbox.push_message(self.slot, record, payload);
        }
        is_wanted
    }
}
