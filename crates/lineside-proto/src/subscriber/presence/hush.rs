//! Times when no publisher at all was heard. The desk may have been cut off, and lives may have begun and ended unheard.

use std::time::Duration;

use super::END_COUNTED_WITHIN;
use crate::Instant;
use crate::time::ms;

/// Four heartbeats. A life that began in a shorter one is heard before it can be behind.
const SHORTEST: Duration = ms(200);

/// A new desk may take so much longer to hear its first publisher.
const SETTING_OUT: Duration = ms(300);

#[derive(Debug)]
pub struct Hush {
    /// When the latest heartbeat of any publisher was sent.
    heard_until: Instant,
    /// When the last hush began and ended, until the publishers have told of all that it hid.
    unaccounted: Option<(Instant, Instant)>,
}

impl Hush {
    pub fn new(now: Instant) -> Self {
        Self { heard_until: now + SETTING_OUT, unaccounted: None }
    }

    /// It goes by when a heartbeat was sent, since one that has waited in the socket was not missed.
    pub fn hear(&mut self, sent_at: Instant) {
        if sent_at - self.heard_until > SHORTEST {
            self.unaccounted = Some((self.unaccounted.map_or(self.heard_until, |it| it.0), sent_at));
        }
        self.heard_until = self.heard_until.max(sent_at);
    }

    /// When the present one began, if there is one.
    pub fn lasts_since(&self, read_until: Instant) -> Option<Instant> {
        (read_until - self.heard_until > SHORTEST).then_some(self.heard_until)
    }

    /// When the last one began, if a publisher that was born by this time may have more to tell of it.
    pub fn witnessed_since(&self, born_by: Instant) -> Option<Instant> {
        self.unaccounted.filter(|&(_, until)| until - born_by > SHORTEST).map(|it| it.0)
    }

    pub fn review(&mut self, read_until: Instant, has_unread_ends: impl FnOnce() -> bool) {
        self.unaccounted.take_if(|it| read_until - it.1 > END_COUNTED_WITHIN && !has_unread_ends());
    }
}
