//! The publisher's side.
//!
//! The [`Tap`] only copies each call to a buffer. The `packer` makes blocks of that, which wait on
//! the `shelf` until the [`Writer`] has synced them. A [`Session`] reads from the disk and the shelf alike. No lock is
//! held across any I/O, so a disk that hangs holds up only the writer and the readers.

mod bad_sectors;
mod packer;
mod session;
mod shelf;
#[cfg(test)]
mod tests;
mod writer;

use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use lineside_proto::{Accepted, Tap};

pub use self::session::Session;
use self::shelf::Shelf;
pub use self::writer::{Contents, MAX_SEGMENTS, Writer};
use crate::Disk;
use crate::format::Time;

/// If the thread that packs has had no core for so much, the publisher's own thread does that work.
const MAX_UNPACKED_BYTES: usize = 16 << 20;

/// Which life it is, and how much of it is kept.
#[derive(Debug, Clone)]
pub struct Options {
    /// The epoch of its process.
    pub epoch: u64,
    /// Present if it is a member of a feed.
    pub run: Option<u64>,
    /// The wall clock at its birth.
    pub born_at: Time,
    /// Segments go once all their events are this old, in [running time](crate::retention).
    pub keep_for: Duration,
    /// The oldest also go while they take more than this together.
    pub keep_bytes: u64,
    /// The most that waits in memory for the disk. Beyond it the oldest is dropped.
    pub waiting_bytes: usize,
}

/// How far a publisher's history has got. A plain publisher's positions count the messages, changes and retirements of
/// its epoch, from 1. A member's are its numbers.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
#[non_exhaustive]
pub struct Progress {
    /// The position of the last that was published.
    pub published: u64,
    /// Everything that this epoch has published up to this position survives a loss of power. It never passes one that
    /// was dropped.
    pub on_disk: u64,
    /// How many positions are waiting for the disk.
    pub waiting: u64,
    /// How many have been dropped from the history, because the disk was too slow or full for too long.
    pub dropped: u64,
}

/// What a history's threads share.
pub struct Store {
    disk: Arc<dyn Disk>,
    options: Options,
    /// It follows the last time in the folder, even if the wall clock has been set back.
    born_at: Time,
    unpacked: Mutex<Vec<u8>>,
    shelf: Mutex<Shelf>,
}

impl Store {
    /// For the publisher.
    pub fn tap(self: &Arc<Self>) -> Box<dyn Tap> {
        Box::new(StoreTap(Arc::clone(self)))
    }

    /// Makes blocks of all that has been published, and says how far that has got. Call it every few milliseconds.
    pub fn pack(&self) -> Progress {
        self.packed().progress()
    }

    /// Whether a member has finished its run, and that has yet to reach the disk.
    pub fn is_finish_waiting(&self) -> bool {
        self.packed().is_finish_waiting()
    }

    /// The publisher has closed, and accepts no more.
    pub fn close(&self, uptime: Duration) {
        self.packed().packer.close(self.time_at(uptime));
    }

    fn time_at(&self, uptime: Duration) -> Time {
        self.born_at.saturating_add(uptime.as_nanos() as u64)
    }

    fn packed(&self) -> MutexGuard<'_, Shelf> {
        let mut shelf = lock(&self.shelf);
        std::mem::swap(&mut *lock(&self.unpacked), &mut shelf.unpacked);
        shelf.pack();
        shelf
    }
}

struct StoreTap(Arc<Store>);

impl Tap for StoreTap {
    #[inline]
    fn note(&mut self, uptime: Duration, accepted: Accepted<'_>) {
        let mut unpacked = lock(&self.0.unpacked);
        packer::copy(self.0.time_at(uptime), accepted, &mut unpacked);
        if unpacked.len() > MAX_UNPACKED_BYTES {
            drop(unpacked);
            self.0.pack();
        }
    }
}

impl std::fmt::Debug for StoreTap {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str("history")
    }
}

/// A reader that has panicked must not stop the publisher.
fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}
