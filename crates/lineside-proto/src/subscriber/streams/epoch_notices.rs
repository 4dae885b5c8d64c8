//! Tells the application how one epoch is doing: each change once, and before the messages that follow from it.

use super::chunk::QueuedEvent;
use super::ended_silences::Silence;
use super::inbox::Inbox;
use crate::Cause;
use crate::wire::Service;

#[derive(Debug, Clone, Copy)]
pub struct EpochNotices {
    pub slot: usize,
    /// Whether another epoch of its name has been alive at the same time.
    pub has_twin: bool,
    /// Whether its messages have been named in notices, with no announcement, because a later epoch had begun.
    pub has_missed_its_turn: bool,
    /// Whether the open notice for its unnamed topics stands.
    pub has_told_of_unnamed: bool,
    told_of_epoch: bool,
    told_of_twin: bool,
    told_of_close: bool,
    told_of_silence: bool,
    /// The number of its `Silent` in the inbox, for as long as no open notice has followed that.
    silence: Option<u64>,
    /// The number after that of its last notice that keeps its place.
    news_end: u64,
    told_of_service: Service,
}

impl EpochNotices {
    pub fn new(slot: usize) -> Self {
        Self {
            slot,
            has_twin: false,
            has_missed_its_turn: false,
            has_told_of_unnamed: false,
            told_of_epoch: false,
            told_of_twin: false,
            told_of_close: false,
            told_of_silence: false,
            silence: None,
            news_end: 0,
            told_of_service: Service::Multicast,
        }
    }

    pub fn resume(&mut self, former: &Self) {
        *self = Self { slot: self.slot, has_told_of_unnamed: true, silence: None, ..*former };
    }

    pub fn is_announced(&self) -> bool {
        self.told_of_epoch
    }

    pub fn has_told_of_silence(&self) -> bool {
        self.told_of_silence
    }

    pub fn is_untold(&self) -> bool {
        !self.told_of_epoch && !self.has_missed_its_turn
    }

    /// It needs no announcement, which would seem to replace any living epoch of its name. Says whether it is news.
    pub fn tell_of_unnamed(&mut self, inbox: &mut Inbox) -> bool {
        let is_news = !std::mem::replace(&mut self.has_told_of_unnamed, true);
        if is_news {
            self.push(QueuedEvent::LossOfUnnamed(Cause::PublisherGone), inbox);
        }
        is_news
    }

    /// The application hears only of publishers that have, or have had, a topic that it wants.
    pub fn tell(&mut self, is_wanted: bool, is_silent: bool, service: Service, inbox: &mut Inbox) {
        if !self.told_of_epoch {
            if !is_wanted {
                return;
            }
            self.told_of_epoch = true;
            self.push(QueuedEvent::NewEpoch, inbox);
        }
        if self.has_twin && !self.told_of_twin {
            self.told_of_twin = true;
            self.push(QueuedEvent::NameConflict, inbox);
        }
        if std::mem::replace(&mut self.told_of_service, service) != service {
            self.push(QueuedEvent::Served(service), inbox);
        }
        if std::mem::replace(&mut self.told_of_silence, is_silent) == is_silent {
            return;
        }
        if is_silent {
            self.silence = Some(inbox.end());
            inbox.push(self.slot, QueuedEvent::Silent);
        } else if let Some(silent) = self.silence.take() {
            inbox.ended_silences.add(Silence { follows: self.news_end, silent, back: inbox.end() });
            inbox.push(self.slot, QueuedEvent::Back);
        } else {
            self.push(QueuedEvent::Back, inbox);
        }
    }

    fn push(&mut self, event: QueuedEvent, inbox: &mut Inbox) {
        inbox.push(self.slot, event);
        self.news_end = inbox.end();
    }

    /// Its streams are given open notices, which only `Back` can lift.
    pub fn note_open_notices(&mut self) {
        self.silence = None;
    }

    /// The last that is said of an epoch that has been announced.
    pub fn tell_of_close(&mut self, inbox: &mut Inbox) {
        if self.told_of_epoch && !std::mem::replace(&mut self.told_of_close, true) {
            inbox.push(self.slot, QueuedEvent::Closed);
        }
    }
}
