//! The default `held_bytes`. A process's subscribers may all be left unread at once, so they share a quarter of its memory.
//!
//! The shares are equal, so that one which is left unread takes nothing from one that is read. But a share that shrinks
//! frees nothing until its events are read or expire, so until then a newcomer has only what is left.
//!
//! Its watchers' keys share a tenth. They count once, but are held again in a join, as updates and by the application.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use crate::config::DEFAULT_HELD_BYTES;
use crate::sys::{self, PerProcess};

const LEAST_BYTES: usize = 1 << 20;

static PROCESS: PerProcess<Pool> = PerProcess::unmade();
static KEYS: PerProcess<Pool> = PerProcess::unmade();

#[derive(Default)]
struct Pool {
    sharers: AtomicUsize,
    held_bytes: AtomicUsize,
}

pub(crate) struct Allowance {
    pool: &'static Pool,
    whole_bytes: usize,
    /// Rounded down, so that a subscriber that keeps up never writes to the pool.
    held_bytes: usize,
}

impl Allowance {
    pub(super) fn new() -> Self {
        Self::of(PROCESS.get(), sys::memory_limit().bytes / 4)
    }

    pub(crate) fn for_keys(limit_bytes: usize) -> Self {
        Self::of(KEYS.get(), limit_bytes / 10)
    }

    fn of(pool: &'static Pool, whole_bytes: usize) -> Self {
        pool.sharers.fetch_add(1, Relaxed);
        Self { pool, whole_bytes, held_bytes: 0 }
    }

    pub(crate) fn note_held(&mut self, bytes: usize) {
        let before = std::mem::replace(&mut self.held_bytes, bytes - bytes % LEAST_BYTES);
        if before != self.held_bytes {
            self.pool.held_bytes.fetch_add(self.held_bytes.wrapping_sub(before), Relaxed);
        }
    }

    /// It changes as other subscribers open, fill and close.
    pub(super) fn bytes(&self) -> usize {
        (self.whole_bytes / self.pool.sharers.load(Relaxed)).min(self.left()).clamp(LEAST_BYTES, DEFAULT_HELD_BYTES)
    }

    /// What the others do not hold.
    pub(crate) fn left(&self) -> usize {
        self.whole_bytes.saturating_sub(self.pool.held_bytes.load(Relaxed) - self.held_bytes)
    }
}

impl Drop for Allowance {
    fn drop(&mut self) {
        self.note_held(0);
        self.pool.sharers.fetch_sub(1, Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use nix::sys::wait::{WaitStatus, waitpid};
    use nix::unistd::{ForkResult, fork};

    use super::*;

    #[test]
    #[allow(unsafe_code)]
    fn the_child_of_a_fork_does_not_share_with_its_parents_subscribers() {
        let _parents = Allowance::new();
        // SAFETY: the child takes no lock that another thread may have held, but for the allocator's, which `fork` resets.
        match unsafe { fork() }.unwrap() {
            // SAFETY: it ends the child, and runs none of the parent's handlers.
            ForkResult::Child => unsafe { libc::_exit(Allowance::new().pool.sharers.load(Relaxed) as i32) },
            ForkResult::Parent { child } => assert_eq!(waitpid(child, None), Ok(WaitStatus::Exited(child, 1))),
        }
    }

    #[test]
    fn subscribers_that_open_in_turn_and_fill_keep_to_the_whole_and_get_equal_shares_once_read() {
        static POOL: PerProcess<Pool> = PerProcess::unmade();
        const WHOLE_BYTES: usize = 600 << 20;
        let mut all = Vec::from_iter((0..6).map(|_| {
            let mut allowance = Allowance::of(POOL.get(), WHOLE_BYTES);
            allowance.note_held(allowance.bytes());
            allowance
        }));
        assert_eq!(all.iter().map(|it| it.held_bytes).sum::<usize>(), WHOLE_BYTES + 5 * LEAST_BYTES);
        all[0].note_held(0);
        assert!(all.iter().all(|it| it.bytes() == WHOLE_BYTES / 6));
        all.truncate(1);
        assert_eq!(all[0].bytes(), WHOLE_BYTES);
    }
}
