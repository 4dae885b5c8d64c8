//! All that is needed to see that a message is simply the next of its stream.

use lineside_workload::{Nanos, Stamp};

use super::seen::Delivery;
use super::stopwatch::Class;

/// What the ledger expects of a stream's next messages. The default expects nothing.
#[derive(Clone, Copy, Debug, Default)]
#[repr(align(32))]
pub(super) struct Slot {
    /// The [`label`] they will have.
    pub label: u64,
    pub next: u64,
    /// Those scheduled from here on may be of another class.
    pub until: Nanos,
    pub class: Class,
    pub visit: u32,
}

/// A hash of whose message this claims to be. Comparing the names themselves would chase four pointers.
#[inline]
pub(super) fn label(message: Delivery, stamp: Stamp) -> u64 {
    let stir = |hash: u64, word: u64| (hash.rotate_left(29) ^ word).wrapping_mul(0x9E37_79B9_7F4A_7C15);
    let with_name = |hash: u64, name: &str| {
        let (name, hash) = (name.as_bytes(), stir(hash, name.len() as u64));
        match name.last_chunk() {
            Some(last) => {
                name.as_chunks().0.iter().chain([last]).fold(hash, |hash, word| stir(hash, u64::from_le_bytes(*word)))
            }
            None => name.iter().fold(hash, |hash, &byte| stir(hash, byte.into())),
        }
    };
    with_name(message.epoch, message.publisher) ^ with_name(!u64::from(stamp.life), message.topic).rotate_left(32)
}
