//! Lets the thin publishers of a large bus leave out heartbeats, with no more false alarms than before.
//!
//! At 100 ms, two lost heartbeats in a row would put a publisher's topics behind, and at 150 ms one would. So each of
//! these heartbeats is repeated, in brief, in some of the next that other publishers send. They all hear each other, and
//! so know which have yet to be forwarded. A publisher leaves beats out only while it hears that done for its own.

use std::collections::VecDeque;
use std::net::SocketAddrV4;
use std::time::Duration;

use crate::time::ms;
use crate::wire::{Digest, Forwarded, Heartbeat, List, Move, Tag, Writer};
use crate::{Epoch, Instant};

/// A publisher leaves out beats only while so many others forward its heartbeats.
const CARRIERS: usize = 2;

/// A heartbeat is forwarded so many times if one beat may be left out after it, and if two may. Either way a desk has
/// four chances of news before its topics are behind.
const COPIES: [u8; 2] = [2, 3];

/// A heartbeat and its copies are at least this far apart, so that one burst of loss does not take them all.
const COPIES_APART: Duration = ms(15);

/// A copy is of no more use after this.
const FORWARDED_WITHIN: Duration = ms(100);

/// A publisher whose digest has longer moves than this does not ask for them to be forwarded.
pub const LONGEST_MOVES: usize = 300;

/// The most that a forwarded heartbeat takes, and that all those in one heartbeat do.
const LONGEST_ITEM: usize = LONGEST_MOVES + 70;
pub const MOST_BYTES: usize = CARRIERS * LONGEST_ITEM;

/// Beyond so many, the oldest are not forwarded.
const MOST_WAITING: usize = 256;

/// A carrier counts for so long, which is three of its beats.
const GONE_AFTER: Duration = ms(320);

/// Another publisher's latest heartbeat.
#[derive(Debug)]
struct Waiting {
    epoch: Epoch,
    uptime: Duration,
    ttl: u16,
    came_at: Instant,
    copies_left: u8,
    /// When it, or the latest copy, came.
    sent_at: Instant,
    item: Vec<u8>,
}

#[derive(Debug)]
pub struct Forwarder {
    epoch: Epoch,
    ttl: u16,
    /// Oldest first.
    waiting: VecDeque<Waiting>,
    /// Those that last forwarded one of our heartbeats, with the time, latest first.
    carriers: Vec<(Epoch, Instant)>,
    /// The uptime of our latest heartbeat, and how often it has been forwarded.
    own: (Duration, u8),
}

impl Forwarder {
    pub fn new(epoch: Epoch, ttl: u8) -> Self {
        Self { epoch, ttl: ttl.into(), waiting: VecDeque::new(), carriers: Vec::new(), own: Default::default() }
    }

    /// Takes in a heartbeat of another publisher that has answered. A copy counts only if it reaches as far as the original.
    pub fn hear(&mut self, came_at: Instant, (from, epoch): (SocketAddrV4, Epoch), beat: &Heartbeat<'_>) {
        for copy in beat.forwarded.clone() {
            if copy.epoch.0 == self.epoch.0 && beat.ttl >= self.ttl {
                self.carriers.retain(|it| it.0 != epoch);
                self.carriers.insert(0, (epoch, came_at));
                self.carriers.truncate(CARRIERS);
                // The wire rounds times down.
                self.own.1 = self.own.1.saturating_add((copy.uptime + ms(1) > self.own.0).into());
            }
            let is_copied = |it: &&mut Waiting| (it.epoch.0, it.uptime) == (copy.epoch.0, copy.uptime);
            self.waiting.iter_mut().filter(is_copied).filter(|it| beat.ttl >= it.ttl).for_each(|it| it.count(came_at));
        }
        if self.waiting.iter().any(|it| it.epoch == epoch && it.uptime >= beat.uptime) {
            return;
        }
        self.waiting.retain(|it| it.epoch != epoch && came_at - it.came_at < FORWARDED_WITHIN);
        if let Some(item) = encode(from, epoch, beat) {
            let (uptime, ttl, copies_left) = (beat.uptime, beat.ttl, COPIES[usize::from(beat.skips_two_beats)]);
            self.waiting.drain(..self.waiting.len().saturating_sub(MOST_WAITING - 1));
            self.waiting.push_back(Waiting { epoch, uptime, ttl, came_at, copies_left, sent_at: came_at, item });
        }
    }

    /// Whether enough others are forwarding our heartbeats.
    pub fn is_carried(&self, now: Instant) -> bool {
        self.carriers.get(CARRIERS - 1).is_some_and(|it| now - it.1 < GONE_AFTER)
    }

    /// For a publisher that may leave out two beats, and has left out so many: whether its last heartbeat has been
    /// forwarded often enough for it to leave out this one.
    pub fn is_last_beat_carried(&self, skipped: u8) -> bool {
        self.own.1 >= if skipped == 0 { 1 } else { COPIES[1] }
    }

    /// For our heartbeat of this uptime: takes those that are due to be forwarded, and returns them as the bytes of a list.
    pub fn take<'a>(&mut self, now: Instant, uptime: Duration, buffer: &'a mut [u8]) -> &'a [u8] {
        self.own = (uptime, 0);
        let mut len = 0;
        for it in self.waiting.iter_mut().filter(|it| it.is_due(now)) {
            let Some(place) = buffer.get_mut(len..len + it.item.len()) else { continue };
            place.copy_from_slice(&it.item);
            len += it.item.len();
            it.count(now);
        }
        &buffer[..len]
    }
}

impl Waiting {
    fn is_due(&self, now: Instant) -> bool {
        self.copies_left > 0 && now - self.sent_at >= COPIES_APART && now - self.came_at < FORWARDED_WITHIN
    }

    fn count(&mut self, sent_at: Instant) {
        (self.copies_left, self.sent_at) = (self.copies_left.saturating_sub(1), sent_at);
    }
}

/// Absent unless the heartbeat asks to be forwarded, and its digest fits.
fn encode(address: SocketAddrV4, epoch: Epoch, beat: &Heartbeat<'_>) -> Option<Vec<u8>> {
    if !beat.skips_beats || beat.has_closed() {
        return None;
    }
    let (moves, digest_bytes, item) = (&mut [0; LONGEST_MOVES], &mut [0; LONGEST_ITEM], &mut [0; LONGEST_ITEM]);
    let digest = beat.digest.clone().or_else(|| beat.skips_two_beats.then(|| digest_of_list(beat, moves))?)?;
    let mut writer = Writer::new(digest_bytes);
    let len = writer.try_put(&digest).then(|| writer.finish())?;
    let forwarded = Forwarded {
        epoch: Tag(epoch.0),
        address,
        uptime: beat.uptime,
        topics: beat.topics,
        digest: &digest_bytes[..len],
    };
    let mut writer = Writer::new(item);
    let len = writer.try_put(&forwarded).then(|| writer.finish())?;
    Some(item[..len].to_vec())
}

/// What a list says of how far its streams have got. It passes over none, so it looks back to the epoch's birth.
fn digest_of_list<'a>(beat: &Heartbeat<'_>, moves: &'a mut [u8]) -> Option<Digest<'a>> {
    let mut writer = Writer::new(moves);
    let fits = beat.streams.clone().all(|it| writer.try_put(&Move { still: 0, newest: it.newest }));
    let len = writer.finish();
    (fits && beat.first_stream.index() == 0).then(|| Digest {
        since: Duration::ZERO,
        until: beat.uptime.saturating_sub(beat.unsent_for),
        forgotten: beat.turnover.map_or(0, |it| it.forgotten),
        first_stream: beat.first_stream,
        moves: List::new(&moves[..len]),
    })
}
