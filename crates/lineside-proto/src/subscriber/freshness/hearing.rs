//! Says when a subscriber hears no publisher at all, which from inside looks just like a bus with nothing to say.

use std::time::Duration;

use super::Notice;
use crate::Deafness;
use crate::time::ms;

/// Ten heartbeats, which leaves a distant publisher time to answer as well.
pub const DEAF_AFTER: Duration = ms(500);

#[derive(Debug, Default)]
pub struct Hearing {
    alone_for: Duration,
    hears_publisher: bool,
    has_met_other_key: bool,
    told: Option<Deafness>,
}

impl Hearing {
    pub fn deafness(&self) -> Option<Deafness> {
        self.told
    }

    pub fn hears_only_other_keys(&self) -> bool {
        self.has_met_other_key && !self.hears_publisher
    }

    pub fn note_other_key(&mut self) {
        self.has_met_other_key = true;
    }

    /// We have read everything that came in a further `listened`. Of the publishers that are not yet silent, the one
    /// heard last has been `unheard` for so long, which counts if it is never heard again.
    pub fn review(&mut self, unheard: Option<Duration>, listened: Duration) -> Option<Notice> {
        if let Some(alone_for) = unheard {
            let hearing = Self { alone_for, hears_publisher: true, ..Self::default() };
            return std::mem::replace(self, hearing).told.map(|_| Notice::Hearing);
        }
        self.hears_publisher = false;
        self.alone_for += listened;
        let why = if self.has_met_other_key { Deafness::OtherKey } else { Deafness::NoPublisher };
        (self.alone_for >= DEAF_AFTER && self.told.replace(why) != Some(why)).then_some(Notice::Deaf(why))
    }
}
