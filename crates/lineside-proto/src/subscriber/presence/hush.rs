//! Times when the desk may have been cut off, so that lives may have begun and ended unheard.
//!
//! A *hush* is one in which some publisher's host was unheard, since the others may be on our side of a cut. A short one may
//! be chance, and counts only if at most one other host was heard, which may be the desk's own.

use std::net::Ipv4Addr;
use std::time::Duration;

use super::END_COUNTED_WITHIN;
use super::liveness::SILENT_AFTER;
use crate::Instant;
use crate::time::ms;

/// Four heartbeats. A life that began in a shorter one is heard before it can be behind.
const SHORTEST: Duration = ms(200);

/// A new desk may take so much longer to hear its first publisher.
const SETTING_OUT: Duration = ms(300);

/// A publisher, as far as it matters here.
#[derive(Debug, Clone, Copy)]
pub struct Voice {
    pub host: Ipv4Addr,
    /// It has answered, and may have a wanted topic.
    pub is_needed: bool,
    pub found_at: Instant,
    /// When its latest heartbeat was sent, or else when it was born.
    pub heard_until: Instant,
}

#[derive(Debug)]
pub struct Hush {
    /// The host that was heard last, and when that was sent.
    latest: (Ipv4Addr, Instant),
    /// The same time for any other host.
    others_until: Instant,
    /// When the last hush began and ended, until the publishers have told of all that it hid.
    unaccounted: Option<(Instant, Instant)>,
}

impl Hush {
    pub fn new(now: Instant) -> Self {
        let start = now + SETTING_OUT;
        Self { latest: (Ipv4Addr::UNSPECIFIED, start), others_until: start, unaccounted: None }
    }

    /// It goes by when a heartbeat was sent, since one that has waited in the socket was not missed.
    pub fn hear(&mut self, voice: Voice, sent_at: Instant) {
        if let Some(from) = self.lasts_since(voice, sent_at) {
            let (first, last) = self.unaccounted.unwrap_or((from, sent_at));
            self.unaccounted = Some((first.min(from), last.max(sent_at)));
        }
        // One that is only just found must not hide the hush from those that lived through it.
        if sent_at - voice.found_at > SHORTEST && sent_at > self.latest.1 {
            let (host, at) = std::mem::replace(&mut self.latest, (voice.host, sent_at));
            self.others_until = if host == voice.host { self.others_until } else { at };
        }
    }

    /// When a hush began, if this publisher has been in one until then.
    pub fn lasts_since(&self, voice: Voice, until: Instant) -> Option<Instant> {
        let is_long = self.is_apart(voice) && until - voice.heard_until > SILENT_AFTER;
        is_long.then_some(voice.heard_until).or_else(|| self.lasts_for_most_since(voice, until))
    }

    /// The same, for as long as at most one other host was heard.
    fn lasts_for_most_since(&self, voice: Voice, until: Instant) -> Option<Instant> {
        let since = voice.heard_until.max(if self.is_apart(voice) { self.others_until } else { self.latest.1 });
        (until - since > SHORTEST).then_some(since)
    }

    /// One that may be a recording shows nothing of its host. One of no concern must not make its host one.
    fn is_apart(&self, voice: Voice) -> bool {
        voice.is_needed && voice.host != self.latest.0
    }

    /// When the last one began, if the publishers may have more to tell of it.
    pub fn unaccounted_since(&self) -> Option<Instant> {
        self.unaccounted.map(|it| it.0)
    }

    /// Each witness has a time after which it was born, and one since which it has had ends that are unread.
    pub fn review(&mut self, read_until: Instant, mut unread: impl Iterator<Item = (Instant, Instant)>) {
        self.unaccounted.take_if(|&mut (_, until)| {
            let counted_by = until + END_COUNTED_WITHIN;
            read_until > counted_by && !unread.any(|(born_after, since)| born_after < until && since < counted_by)
        });
    }
}
