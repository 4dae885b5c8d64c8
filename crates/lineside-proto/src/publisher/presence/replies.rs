//! Answers to all requests but NAKs and fetches, waiting for a moment when no live data does.

use std::collections::VecDeque;
use std::net::SocketAddrV4;
use std::time::Duration;

use super::Catalog;
use crate::budget::Budget;
use crate::publisher::window::Window;
use crate::time::ms;
use crate::wire::{
    self, Body, Figures, Filler, List, ListenerState, Locate, Located, Rest, Snapshot, SnapshotOffer, Start, Status,
    Tag, Welcome,
};
use crate::{Epoch, Group, Instant, Purpose, Transmit};

/// Enough for several thousand subscribers that all find a restarted publisher at once.
const MAX_WAITING: usize = 4096;
/// By then its desk has asked again, and would soon refuse a welcome as stale. A longer queue would hold only such repeats.
const LONGEST_WAIT: Duration = ms(500);
/// A desk can follow nothing until it has had some answers, and believes those however late. To ask again may cost it seconds.
const LONGEST_WAIT_TO_BEGIN: Duration = ms(5000);
const REPLIES_PER_SECOND: u32 = 100_000;
const PAGES_PER_LOOKUP: u8 = 16;

/// When so many desks ask for names between two heartbeats, their answers may keep our own link's queue full. The next
/// heartbeat is then followed by a few pages for all, and a pause before it makes room for them, however long that queue is.
const CROWD: usize = 16;
const PAGES_FOR_ALL: u8 = 3;
const HUSH: Duration = ms(10);

#[derive(Debug)]
pub enum Reply {
    Welcome(Welcome),
    /// To an asker that has no token yet.
    FirstWelcome(Welcome),
    /// A whole datagram.
    Written(Vec<u8>),
    /// A whole datagram: a member's answer to a locate about numbers.
    Numbers(Vec<u8>),
    Filler {
        is_full: bool,
    },
    Catalog {
        next_topic: u32,
        pages_sent: u8,
    },
    Located {
        nonce: Tag,
        uptime: Duration,
        starts: Vec<Start>,
    },
    Status {
        nonce: Tag,
        figures: Box<Figures>,
        listeners: Vec<ListenerState>,
    },
    Roster {
        nonce: Tag,
        is_partial: bool,
        listeners: Vec<ListenerState>,
    },
    Snapshots(Vec<Snapshot>),
}

impl Reply {
    /// Where each stream stood at the uptime that is asked about, if the asker has all the names that it had by then.
    pub fn located(now: Instant, born_at: Instant, locate: &Locate<'_>, catalog: &Catalog, window: &Window) -> Self {
        let known = (locate.streams.clone())
            .filter(|since| catalog.was_known_before(since.stream, locate.topics, born_at + since.uptime));
        let starts = known.map(|since| Start {
            stream: since.stream,
            seq: window.start_for(now, since.stream, born_at + since.uptime, since.rewind),
        });
        Self::Located { nonce: locate.nonce, uptime: now - born_at, starts: starts.collect() }
    }

    fn supersedes(&self, earlier: &Self) -> bool {
        match (self, earlier) {
            (Self::Welcome(new), Self::Welcome(old)) | (Self::FirstWelcome(new), Self::FirstWelcome(old)) => {
                new.nonce == old.nonce
            }
            (Self::Catalog { next_topic: new, .. }, Self::Catalog { next_topic: old, .. }) => new == old,
            (Self::Located { starts: new, .. }, Self::Located { starts: old, .. }) => {
                new.iter().map(|it| it.stream).eq(old.iter().map(|it| it.stream))
            }
            (Self::Snapshots(new), Self::Snapshots(old)) => new == old,
            _ => false,
        }
    }

    fn longest_wait(&self) -> Duration {
        match self {
            Self::FirstWelcome(_) | Self::Catalog { .. } | Self::Located { .. } | Self::Numbers(_) => {
                LONGEST_WAIT_TO_BEGIN
            }
            _ => LONGEST_WAIT,
        }
    }

    /// Leaves out the starts that do not fit in so many bytes.
    pub fn within(mut self, bytes: usize) -> Self {
        if let Self::Located { starts, .. } = &mut self {
            let mut room = vec![0; bytes];
            let mut writer = wire::Writer::new(&mut room);
            starts.retain(|start| writer.try_put(start));
        }
        self
    }
}

#[derive(Debug)]
pub struct Replies {
    waiting: VecDeque<(Instant, SocketAddrV4, Reply)>,
    budget: Budget,
    /// Since the last heartbeat: up to a crowd of those that have asked for names, and the first name that any lacked.
    askers: Vec<SocketAddrV4>,
    first_lacked: u32,
    beat_at: Instant,
    is_hushed: bool,
    /// The next name for all, and how many pages are left.
    for_all: (u32, u8),
}

impl Replies {
    pub fn new() -> Self {
        Self {
            waiting: VecDeque::new(),
            budget: Budget::new(REPLIES_PER_SECOND, MAX_WAITING as u32),
            askers: Vec::new(),
            first_lacked: u32::MAX,
            beat_at: Instant::default(),
            is_hushed: false,
            for_all: (0, 0),
        }
    }

    /// Answers a repeated request only once, in the turn of the first. Says whether there was room.
    pub fn push(&mut self, now: Instant, peer: SocketAddrV4, reply: Reply) -> bool {
        let earlier = self.waiting.iter_mut().find(|(_, to, it)| *to == peer && reply.supersedes(it));
        let Some(earlier) = earlier else { return self.append(now, peer, reply) };
        *earlier = (now, peer, reply);
        true
    }

    /// Says whether there was room. If not, the subscriber asks again.
    pub fn append(&mut self, now: Instant, peer: SocketAddrV4, reply: Reply) -> bool {
        let has_room = self.waiting.len() < MAX_WAITING;
        if has_room {
            self.waiting.push_back((now, peer, reply));
        }
        has_room
    }

    pub fn push_names(&mut self, now: Instant, peer: SocketAddrV4, first_topic: u32) -> bool {
        if self.askers.len() < CROWD && !self.askers.contains(&peer) {
            self.askers.push(peer);
        }
        self.first_lacked = self.first_lacked.min(first_topic);
        self.push(now, peer, Reply::Catalog { next_topic: first_topic, pages_sent: 0 })
    }

    pub fn note_heartbeat(&mut self, now: Instant, topics: u32) {
        if self.askers.len() == CROWD && self.first_lacked < topics {
            self.for_all = (self.first_lacked, PAGES_FOR_ALL);
        }
        self.askers.clear();
        (self.first_lacked, self.beat_at, self.is_hushed) = (u32::MAX, now, false);
    }

    /// For how long the next has waited.
    pub fn longest_wait(&self, now: Instant) -> Duration {
        self.waiting.front().map_or(Duration::ZERO, |(since, ..)| now - *since)
    }

    /// Whether the next is for the control group.
    pub fn has_names_for_all(&self) -> bool {
        self.for_all.1 > 0
    }

    pub fn deadline(&self) -> Instant {
        let has_any = self.has_names_for_all() || !(self.waiting.is_empty() || self.is_hushed);
        if has_any { self.budget.ready_at() } else { Instant::NEVER }
    }

    pub fn poll_transmit(
        &mut self,
        now: Instant,
        next_beat_at: Instant,
        epoch: Epoch,
        catalog: &Catalog,
        buffer: &mut [u8],
    ) -> Option<Transmit> {
        if let (next_topic, pages @ 1..) = &mut self.for_all {
            let len = catalog.write_page(epoch, next_topic, false, wire::base_of(buffer));
            *pages = if *next_topic < catalog.topic_count() { *pages - 1 } else { 0 };
            return Some(Transmit::multicast(Group::CONTROL, len, Purpose::Control));
        }
        // Between heartbeats that are hurried, a pause would leave no time to answer.
        self.is_hushed = self.askers.len() == CROWD && now >= (next_beat_at - HUSH).max(self.beat_at + HUSH);
        while self.waiting.pop_front_if(|(since, _, reply)| now - *since > reply.longest_wait()).is_some() {}
        let (since, peer, reply) = self.waiting.pop_front_if(|_| !self.is_hushed && self.budget.try_spend(now))?;
        let buffer = if matches!(reply, Reply::Filler { is_full: true }) { buffer } else { wire::base_of(buffer) };
        let len = match reply {
            Reply::Written(datagram) | Reply::Numbers(datagram) => {
                buffer[..datagram.len()].copy_from_slice(&datagram);
                datagram.len()
            }
            Reply::Filler { is_full } => {
                buffer.fill(0);
                Body::Filler(Filler { is_full, padding: Rest(&[]) }).start(epoch, buffer).finish();
                buffer.len()
            }
            Reply::FirstWelcome(welcome) if now - since > LONGEST_WAIT => {
                let waited = Welcome::least_wait(welcome.waited.unwrap_or_default() + (now - since));
                let welcome = Welcome { uptime: welcome.uptime + (now - since), waited, ..welcome };
                Body::Welcome(welcome).start(epoch, buffer).finish()
            }
            Reply::Welcome(welcome) | Reply::FirstWelcome(welcome) => {
                Body::Welcome(welcome).start(epoch, buffer).finish()
            }
            Reply::Located { nonce, uptime, starts } => {
                let located = Located::new(nonce, uptime);
                let mut writer = Body::Located(located).start(epoch, buffer);
                _ = starts.iter().all(|start| writer.try_put(start));
                writer.finish()
            }
            Reply::Snapshots(snapshots) => {
                let mut writer = Body::SnapshotOffer(SnapshotOffer { snapshots: List::default() }).start(epoch, buffer);
                _ = snapshots.iter().all(|snapshot| writer.try_put(snapshot));
                writer.finish()
            }
            Reply::Status { nonce, figures, listeners } => {
                let status = Status { nonce, figures: *figures, listeners: List::default() };
                let mut writer = Body::Status(status).start(epoch, buffer);
                _ = listeners.iter().all(|listener| writer.try_put(listener));
                writer.finish()
            }
            Reply::Roster { nonce, is_partial, listeners } => {
                let roster = wire::Roster { nonce, is_partial, listeners: List::default() };
                let mut writer = Body::Roster(roster).start(epoch, buffer);
                _ = listeners.iter().all(|listener| writer.try_put(listener));
                writer.finish()
            }
            Reply::Catalog { mut next_topic, pages_sent } => {
                let more = pages_sent + 1 < PAGES_PER_LOOKUP;
                let len = catalog.write_page(epoch, &mut next_topic, more, buffer);
                if more && next_topic < catalog.topic_count() {
                    self.waiting.push_back((now, peer, Reply::Catalog { next_topic, pages_sent: pages_sent + 1 }));
                }
                len
            }
        };
        Some(Transmit::unicast(peer, len, Purpose::Control))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_full_queue_refuses_new_askers_and_still_takes_a_repeat() {
        let mut replies = Replies::new();
        let mut ask = |port| replies.push_names(Instant::default(), SocketAddrV4::new([192, 0, 2, 1].into(), port), 0);
        assert_eq!((0..5000).filter(|&port| ask(port)).count(), MAX_WAITING);
        assert!(ask(7));
        assert_eq!(replies.waiting.len(), MAX_WAITING);
    }
}
