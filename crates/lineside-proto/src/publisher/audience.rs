//! Who is listening, as far as their reports say. This is soft state: it tunes speed, and no promise rests on it.

use std::collections::BTreeMap;
use std::hash::Hasher;
use std::net::SocketAddrV4;
use std::time::Duration;

use siphasher::sip::SipHasher13;

use crate::Instant;
use crate::time::ms;
use crate::wire::{Hello, Tag};

/// Subscribers beyond this many are served like any other, but not counted.
const MAX_LISTENERS: usize = 8192;

/// Reports come each second, so this forgives two lost ones.
const FORGET_AFTER: Duration = ms(3500);

#[derive(Debug)]
pub(super) struct Audience {
    token_key: [u8; 16],
    listeners: BTreeMap<SocketAddrV4, Instant>,
}

impl Audience {
    pub fn new(token_key: [u8; 16]) -> Self {
        Self { token_key, listeners: BTreeMap::new() }
    }

    /// A secret that is only ever sent to this address, so a forged request cannot aim traffic at a bystander.
    pub fn token_for(&self, peer: SocketAddrV4) -> Tag {
        let mut hasher = SipHasher13::new_with_key(&self.token_key);
        hasher.write_u64(u64::from(peer.ip().to_bits()) << 16 | u64::from(peer.port()));
        Tag(hasher.finish())
    }

    pub fn take_report(&mut self, now: Instant, peer: SocketAddrV4, hello: &Hello<'_>) {
        if hello.lanes.clone().next().is_some() && (self.size() < MAX_LISTENERS || self.listeners.contains_key(&peer)) {
            self.listeners.insert(peer, now);
        }
    }

    pub fn size(&self) -> usize {
        self.listeners.len()
    }

    pub fn forget_the_silent(&mut self, now: Instant) {
        self.listeners.retain(|_, heard_at| now - *heard_at < FORGET_AFTER);
    }
}
