//! Lets the thin publishers of a large bus leave out every other heartbeat, with no more false alarms than before.
//!
//! At 100 ms, two lost heartbeats in a row would put a publisher's topics behind. So the publishers form a ring, in the
//! order of their epochs, and each puts the latest digests of the next two in its own heartbeats. A publisher leaves beats
//! out only while it hears two others do that for it.

use std::net::SocketAddrV4;
use std::time::Duration;

use crate::time::ms;
use crate::wire::{Forwarded, Heartbeat, Tag, Writer};
use crate::{Epoch, Instant};

/// So many others forward each publisher's heartbeats.
const CARRIERS: usize = 2;

/// A publisher whose digest has longer moves than this does not ask for them to be forwarded.
pub const LONGEST_MOVES: usize = 300;

/// The most that a forwarded heartbeat takes.
const LONGEST_ITEM: usize = LONGEST_MOVES + 70;
pub const MOST_BYTES: usize = CARRIERS * LONGEST_ITEM;

/// A place in the ring is free when its holder has been unheard for so long, which is three of its beats.
const GONE_AFTER: Duration = ms(320);

#[derive(Debug)]
struct Follower {
    epoch: Epoch,
    heard_at: Instant,
    uptime: Duration,
    /// Its latest heartbeat, encoded, until that has been forwarded.
    item: Vec<u8>,
}

#[derive(Debug)]
pub struct Forwarder {
    epoch: Epoch,
    /// The publishers that come next in the ring, nearest first.
    followers: Vec<Follower>,
    /// Those that last forwarded one of our heartbeats, with the time, latest first.
    carriers: Vec<(Epoch, Instant)>,
}

impl Forwarder {
    pub fn new(epoch: Epoch) -> Self {
        Self { epoch, followers: Vec::new(), carriers: Vec::new() }
    }

    /// Takes in a heartbeat of another publisher that has answered. It `reaches_as_far` if its `ttl` is no lower than ours.
    pub fn hear(
        &mut self,
        now: Instant,
        (from, epoch): (SocketAddrV4, Epoch),
        beat: &Heartbeat<'_>,
        reaches_as_far: bool,
    ) {
        if reaches_as_far && beat.forwarded.clone().any(|it| it.epoch.0 == self.epoch.0) {
            self.carriers.retain(|it| it.0 != epoch);
            self.carriers.insert(0, (epoch, now));
            self.carriers.truncate(CARRIERS);
        }
        self.followers.retain(|it| now - it.heard_at < GONE_AFTER);
        let distance = |other: Epoch| other.0.wrapping_sub(self.epoch.0);
        let place = self.followers.partition_point(|it| distance(it.epoch) < distance(epoch));
        if place == CARRIERS {
            return;
        }
        if self.followers.get(place).is_none_or(|it| it.epoch != epoch) {
            self.followers.insert(place, Follower { epoch, heard_at: now, uptime: Duration::ZERO, item: Vec::new() });
            self.followers.truncate(CARRIERS);
        }
        let follower = &mut self.followers[place];
        if beat.uptime > follower.uptime {
            (follower.heard_at, follower.uptime) = (now, beat.uptime);
            encode(from, epoch, beat).into_iter().for_each(|item| follower.item = item);
        }
    }

    /// Whether enough others are forwarding our heartbeats.
    pub fn is_carried(&self, now: Instant) -> bool {
        self.carriers.get(CARRIERS - 1).is_some_and(|it| now - it.1 < GONE_AFTER)
    }

    /// Takes the heartbeats that wait to be forwarded, and returns them as the bytes of a list.
    pub fn take<'a>(&mut self, buffer: &'a mut [u8; MOST_BYTES]) -> &'a [u8] {
        let mut writer = Writer::new(buffer);
        self.followers.iter_mut().for_each(|it| writer.put_bytes(&std::mem::take(&mut it.item)));
        let len = writer.finish();
        &buffer[..len]
    }
}

/// Absent unless the heartbeat asks to be forwarded, and has a digest that fits.
fn encode(address: SocketAddrV4, epoch: Epoch, beat: &Heartbeat<'_>) -> Option<Vec<u8>> {
    let digest = beat.digest.as_ref().filter(|_| beat.skips_beats && !beat.has_closed())?;
    let (digest_bytes, item) = (&mut [0; LONGEST_ITEM], &mut [0; LONGEST_ITEM]);
    let mut writer = Writer::new(digest_bytes);
    let len = writer.try_put(digest).then(|| writer.finish())?;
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
