//! Reads all the listeners of one publisher, a page at a time.

use std::time::Duration;

use crate::Instant;
use crate::time::ms;
use crate::wire::{self, ListenerState, RosterRequest, Tag};

const ASK_AGAIN_AFTER: Duration = ms(100);

/// A true publisher lists fewer. Beyond this the list counts as partial.
const MOST_LISTENERS: usize = 16_384;

/// A publisher's listeners, in order of address.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Roster {
    /// Those that have been read so far.
    pub listeners: Vec<ListenerState>,
    /// Whether the last page has been read.
    pub is_read: bool,
    /// Whether the publisher may have others, which it cannot list.
    pub is_partial: bool,
    ask_at: Instant,
}

impl Roster {
    /// Each page has a nonce of its own, so that a late answer cannot pass for the next.
    fn page_nonce(&self, nonce: Tag) -> Tag {
        Tag(nonce.0.wrapping_add(self.listeners.len() as u64))
    }

    pub(super) fn deadline(&self) -> Instant {
        if self.is_read { Instant::NEVER } else { self.ask_at }
    }

    pub(super) fn ask(&mut self, now: Instant, token: Tag, nonce: Tag) -> Option<RosterRequest> {
        (now >= self.deadline()).then(|| {
            self.ask_at = now + ASK_AGAIN_AFTER;
            RosterRequest { token, nonce: self.page_nonce(nonce), after: self.listeners.last().map(|it| it.address) }
        })
    }

    pub(super) fn take(&mut self, now: Instant, nonce: Tag, page: wire::Roster<'_>) {
        if self.is_read || page.nonce != self.page_nonce(nonce) {
            return;
        }
        let before = self.listeners.len();
        self.listeners.extend(page.listeners);
        let is_too_long = self.listeners.len() > MOST_LISTENERS;
        self.is_partial |= page.is_partial || is_too_long;
        (self.is_read, self.ask_at) = (self.listeners.len() == before || is_too_long, now);
    }
}
