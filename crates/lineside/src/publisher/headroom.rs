//! Stops publishers from growing before their process runs out of memory, which would take their windows with it.
//!
//! All the publishers of a process draw on one allowance. Each claims what it holds, and what it will need for all that
//! it has accepted. The application draws on the same limits, so they are read again whenever the claims have grown by a step.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use lineside_proto::Instant;

use crate::sys::{self, MemoryLimit};
use crate::{Error, Result};

/// The publishers of a process may always have equal shares of this, so that a flood on one does not stop a thin feed.
const ALWAYS_ALLOWED_BYTES: usize = 8 << 20;

/// An eighth of the limit stays free, within these bounds.
const MARGIN_BYTES: (usize, usize) = (32 << 20, 256 << 20);

/// Claims are made in these units, so that most messages never touch the pool.
const GRAIN_BYTES: usize = 128 << 10;

/// A message is copied to the tray, the window and a lane. A put goes to the state and a snapshot as well.
const COPIES_OF_A_MESSAGE: usize = 3;
const COPIES_OF_A_PUT: usize = 5;

const LOOK_INTERVAL: Duration = Duration::from_millis(100);

static PROCESS: Pool = Pool::new(sys::memory_limits);

/// It has no lock, which a fork could leave held. A race costs a look, or a step of the margin.
struct Pool {
    read_limits: fn() -> Vec<MemoryLimit>,
    publishers: AtomicUsize,
    held_bytes: AtomicUsize,
    /// What is held, and what is still to come.
    claimed_bytes: AtomicUsize,
    /// Claims may reach this without another look.
    allowed_bytes: AtomicUsize,
    /// What is freed may stay with the allocator, and count as used. So publishers can have again what they have held.
    most_held_bytes: AtomicUsize,
}

/// What a look at the limits found.
#[derive(Clone, Copy)]
struct Look {
    at: Instant,
    /// The most that claims may reach, and the limit which says so.
    ceiling_bytes: usize,
    limit: &'static str,
}

impl Pool {
    const fn new(read_limits: fn() -> Vec<MemoryLimit>) -> Self {
        Self {
            read_limits,
            publishers: AtomicUsize::new(0),
            held_bytes: AtomicUsize::new(0),
            claimed_bytes: AtomicUsize::new(0),
            allowed_bytes: AtomicUsize::new(0),
            most_held_bytes: AtomicUsize::new(0),
        }
    }

    fn look(&self, at: Instant) -> Look {
        let (held, claimed) = (self.held_bytes.load(Relaxed), self.claimed_bytes.load(Relaxed));
        let each = (self.read_limits)().into_iter().map(|it| {
            let (margin, free) = (margin_of(it.bytes), it.free_bytes());
            // With half of the margin gone, the allocator has shown that it has nothing put by.
            let had = if free > margin / 2 { self.most_held_bytes.load(Relaxed) } else { 0 };
            (held.saturating_add(free).saturating_sub(margin).max(had), margin / 4, it.set_by)
        });
        let (ceiling_bytes, step, limit) = each.min().expect("the host's RAM is always a limit");
        self.allowed_bytes.store(ceiling_bytes.min(claimed + step), Relaxed);
        Look { at, ceiling_bytes, limit }
    }
}

fn margin_of(limit_bytes: usize) -> usize {
    (limit_bytes / 8).clamp(MARGIN_BYTES.0, MARGIN_BYTES.1)
}

/// A publisher's memory.
#[derive(Clone, Copy, Default)]
pub(super) struct Usage {
    pub(super) window_bytes: usize,
    /// With its snapshots.
    pub(super) state_bytes: usize,
    /// What it will take besides, to send and serve what is in those.
    pub(super) bytes_to_come: usize,
}

/// One publisher's part of the allowance.
pub(super) struct Headroom {
    pool: &'static Pool,
    usage: Usage,
    /// For the messages that `usage` does not count yet.
    accepted_bytes: usize,
    /// Its parts of the pool's sums.
    held_bytes: usize,
    claimed_bytes: usize,
    /// How much of its claim is for messages that it has yet to be given.
    unspent_bytes: usize,
    last_look: Option<Look>,
}

impl Headroom {
    pub(super) fn new() -> Self {
        Self::of(&PROCESS)
    }

    fn of(pool: &'static Pool) -> Self {
        pool.publishers.fetch_add(1, Relaxed);
        let (usage, accepted_bytes, held_bytes, claimed_bytes, unspent_bytes, last_look) = Default::default();
        Self { pool, usage, accepted_bytes, held_bytes, claimed_bytes, unspent_bytes, last_look }
    }

    /// Claims all that a message of so many bytes can come to, or names the limit that forbids it.
    #[inline]
    pub(super) fn admit(&mut self, bytes: usize, is_put: bool, clock: impl FnOnce() -> Instant) -> Result<()> {
        let bytes = bytes * if is_put { COPIES_OF_A_PUT } else { COPIES_OF_A_MESSAGE };
        if bytes > self.unspent_bytes {
            self.claim_more(bytes, is_put, clock())?;
        }
        self.unspent_bytes -= bytes;
        self.accepted_bytes += bytes;
        Ok(())
    }

    #[cold]
    fn claim_more(&mut self, bytes: usize, is_put: bool, now: Instant) -> Result<()> {
        // A delete is how a state that is too large gets smaller.
        let own_bytes = self.usage.window_bytes + self.accepted_bytes + if is_put { self.usage.state_bytes } else { 0 };
        let is_thin = own_bytes < ALWAYS_ALLOWED_BYTES / self.pool.publishers.load(Relaxed);
        let wanted_bytes = self.pool.claimed_bytes.load(Relaxed) + bytes;
        if !is_thin && wanted_bytes > self.pool.allowed_bytes.load(Relaxed) {
            self.last_look.take_if(|it| wanted_bytes <= it.ceiling_bytes);
            let Look { ceiling_bytes, limit, .. } = self.recent_look(now);
            if wanted_bytes > ceiling_bytes {
                return Err(Error::MemoryLimit {
                    window_bytes: self.usage.window_bytes + self.usage.state_bytes,
                    limit,
                });
            }
        }
        self.unspent_bytes = bytes + GRAIN_BYTES;
        self.tell_pool();
        Ok(())
    }

    /// `tray_bytes` have been accepted besides.
    pub(super) fn note_usage(&mut self, usage: Usage, tray_bytes: usize) {
        (self.usage, self.accepted_bytes) = (usage, tray_bytes * COPIES_OF_A_PUT);
        self.tell_pool();
    }

    /// How much more the publishers of the process could claim.
    pub(super) fn spare_bytes(&mut self, now: Instant) -> usize {
        self.recent_look(now).ceiling_bytes.saturating_sub(self.pool.claimed_bytes.load(Relaxed))
    }

    fn recent_look(&mut self, now: Instant) -> Look {
        self.last_look.take_if(|it| now - it.at >= LOOK_INTERVAL);
        *self.last_look.get_or_insert_with(|| self.pool.look(now))
    }

    fn tell_pool(&mut self) {
        let (held_before, held_bytes) = (self.held_bytes, self.usage.window_bytes + self.usage.state_bytes);
        let claimed_bytes = held_bytes + self.usage.bytes_to_come + self.accepted_bytes + self.unspent_bytes;
        let update = |part: &mut usize, sum: &AtomicUsize, bytes: usize| {
            let before = std::mem::replace(part, bytes.next_multiple_of(GRAIN_BYTES));
            if *part != before {
                sum.fetch_add(part.wrapping_sub(before), Relaxed);
            }
            before.saturating_sub(*part)
        };
        let unclaimed = update(&mut self.claimed_bytes, &self.pool.claimed_bytes, claimed_bytes);
        // The last look no longer vouches for these. A claim that has ended may have been spent on copies, which are not
        // counted as held, and the application may take what has been freed.
        if let freed @ 1.. = update(&mut self.held_bytes, &self.pool.held_bytes, held_bytes).max(unclaimed) {
            self.pool.allowed_bytes.update(Relaxed, Relaxed, |it| it.saturating_sub(freed));
        }
        if self.held_bytes > held_before {
            self.pool.most_held_bytes.fetch_max(self.pool.held_bytes.load(Relaxed), Relaxed);
        }
    }
}

impl Drop for Headroom {
    fn drop(&mut self) {
        self.unspent_bytes = 0;
        self.note_usage(Usage::default(), 0);
        self.pool.publishers.fetch_sub(1, Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use super::*;

    const LIMIT_BYTES: usize = 512 << 20;
    const MESSAGE_BYTES: usize = 20_000;

    thread_local!(static USED_BYTES: Cell<usize> = const { Cell::new(0) });

    fn pool() -> &'static Pool {
        let limits = || {
            vec![MemoryLimit { bytes: LIMIT_BYTES, used_bytes: USED_BYTES.get(), set_by: "the test", is_shared: false }]
        };
        Box::leak(Box::new(Pool::new(limits)))
    }

    /// Says whether it was accepted. The process grows by `taken_bytes` for it.
    fn publish(headroom: &mut Headroom, second: u64, taken_bytes: usize) -> bool {
        let is_accepted =
            headroom.admit(MESSAGE_BYTES, false, || Instant::default() + Duration::from_secs(second)).is_ok();
        if is_accepted {
            USED_BYTES.set(USED_BYTES.get() + taken_bytes);
            assert!(USED_BYTES.get() < LIMIT_BYTES && headroom.usage.window_bytes < LIMIT_BYTES);
            headroom
                .note_usage(Usage { window_bytes: headroom.usage.window_bytes + MESSAGE_BYTES, ..headroom.usage }, 0);
        }
        is_accepted
    }

    #[test]
    fn forty_publishers_together_stop_at_the_margin_and_a_thin_one_goes_on() {
        let pool = pool();
        let mut all = Vec::from_iter((0..40).map(|_| Headroom::of(pool)));
        while all.iter_mut().all(|it| publish(it, 0, MESSAGE_BYTES)) {}
        assert!((LIMIT_BYTES / 8..LIMIT_BYTES / 6).contains(&(LIMIT_BYTES - USED_BYTES.get())));
        assert!(publish(&mut Headroom::of(pool), 0, MESSAGE_BYTES));
    }

    #[test]
    fn a_publisher_can_have_what_an_earlier_one_left_with_the_allocator() {
        let pool = pool();
        let sizes = [MESSAGE_BYTES, 0].map(|taken_bytes| {
            let mut headroom = Headroom::of(pool);
            while publish(&mut headroom, 0, taken_bytes) && headroom.usage.window_bytes < LIMIT_BYTES * 7 / 8 {}
            headroom.usage.window_bytes
        });
        assert!(sizes[1] >= sizes[0] - (1 << 20), "{sizes:?}");
    }

    #[test]
    fn a_window_cannot_have_again_what_the_application_has_taken_since() {
        let mut headroom = Headroom::of(pool());
        while publish(&mut headroom, 0, MESSAGE_BYTES) {}
        headroom.note_usage(Usage::default(), 0);
        while publish(&mut headroom, 60, MESSAGE_BYTES) {}
        assert!(LIMIT_BYTES - USED_BYTES.get() >= margin_of(LIMIT_BYTES) / 4);
    }

    /// Each burst is accepted before the thread runs. Its copies then stay in the tray and the lanes, where no usage counts them.
    #[test]
    fn claims_that_have_become_copies_are_not_granted_again_without_a_look() {
        let (mut headroom, burst) = (Headroom::of(pool()), (LIMIT_BYTES / 5) / MESSAGE_BYTES);
        for _ in 0..10 {
            let accepted =
                (0..burst).filter(|_| headroom.admit(MESSAGE_BYTES, false, Instant::default).is_ok()).count();
            USED_BYTES.set(USED_BYTES.get() + accepted * MESSAGE_BYTES * COPIES_OF_A_MESSAGE);
            assert!(USED_BYTES.get() < LIMIT_BYTES);
            let window_bytes = headroom.usage.window_bytes + accepted * MESSAGE_BYTES;
            headroom.note_usage(Usage { window_bytes, ..Usage::default() }, 0);
        }
    }

    #[test]
    fn a_state_that_has_taken_all_the_room_can_still_be_deleted() {
        let mut headroom = Headroom::of(pool());
        USED_BYTES.set(LIMIT_BYTES * 7 / 8);
        headroom.note_usage(Usage { state_bytes: USED_BYTES.get(), ..Usage::default() }, 0);
        assert!(headroom.admit(100, true, Instant::default).is_err());
        assert!(headroom.admit(100, false, Instant::default).is_ok());
    }
}
