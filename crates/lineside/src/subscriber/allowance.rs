//! The default `held_bytes`. A process's subscribers may all be left unread at once, so they share a quarter of its memory.
//!
//! The shares are equal, so that one which is left unread takes nothing from one that is read. But a share that shrinks
//! frees nothing until its events are read or expire, so until then a newcomer has only what is left.
//!
//! Its watchers' keys share a tenth. They count once, but are held again in a join, as updates and by the application.
//!
//! Other processes draw on a cgroup's limit and on the host's RAM too, so those are read again as a subscriber fills. It
//! holds no more than half of what they have free. That is the dynamic threshold by which switches share a buffer: any
//! number of subscribers end with equal parts, and leave some free, without knowing of each other.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use lineside_proto::Instant;

use crate::clock;
use crate::config::DEFAULT_HELD_BYTES;
use crate::sys::{self, MemoryLimit, PerProcess};

const LEAST_BYTES: usize = 1 << 20;

/// A sixteenth of a shared limit, up to this, does not count as free. That is at most half of what publishers leave.
const MOST_MARGIN_BYTES: usize = 128 << 20;

/// Shared limits are read again after this long, or when a sixteenth of what they allowed has been taken.
const LOOK_INTERVAL: Duration = Duration::from_secs(1);

/// A key may take so many times its size, in a join, as an update and at the application.
const COPIES_OF_A_KEY: usize = 5;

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
    read_limits: fn() -> Vec<MemoryLimit>,
    look: Look,
    /// While it holds less, as a subscriber does that keeps up, it does not look again.
    looks_from_bytes: usize,
}

/// What the limits that other processes share had free, and how much this allowance held then.
struct Look {
    at: Instant,
    held_bytes: usize,
    free_bytes: usize,
}

impl Look {
    fn take(limits: Vec<MemoryLimit>, held_bytes: usize) -> Self {
        let free = |it: &MemoryLimit| it.free_bytes().saturating_sub((it.bytes / 16).min(MOST_MARGIN_BYTES));
        let free_bytes = limits.iter().filter(|it| it.is_shared).map(free).min().unwrap_or(usize::MAX);
        Self { at: clock::now(), held_bytes, free_bytes }
    }

    /// At this, what is held is half of what is then free.
    fn threshold_bytes(&self) -> usize {
        self.held_bytes.saturating_add(self.free_bytes) / 3
    }
}

impl Allowance {
    pub(super) fn new() -> Self {
        Self::of(PROCESS.get(), sys::memory_limit().bytes / 4, sys::memory_limits)
    }

    pub(crate) fn for_keys(limit_bytes: usize) -> Self {
        let mut keys = Self::of(KEYS.get(), limit_bytes / 10, sys::memory_limits);
        // A state that did not fit is not held at all, and must be tried again when there is room.
        keys.looks_from_bytes = 0;
        keys
    }

    fn of(pool: &'static Pool, whole_bytes: usize, read_limits: fn() -> Vec<MemoryLimit>) -> Self {
        pool.sharers.fetch_add(1, Relaxed);
        Self {
            pool,
            whole_bytes,
            held_bytes: 0,
            read_limits,
            look: Look::take(read_limits(), 0),
            looks_from_bytes: LEAST_BYTES / 2,
        }
    }

    pub(crate) fn note_held(&mut self, bytes: usize) {
        if bytes >= self.looks_from_bytes {
            let step = (self.look.threshold_bytes() / 16).max(LEAST_BYTES / 2);
            if bytes.abs_diff(self.look.held_bytes) >= step || clock::now() - self.look.at >= LOOK_INTERVAL {
                self.look = Look::take((self.read_limits)(), bytes);
            }
        }
        let before = std::mem::replace(&mut self.held_bytes, bytes - bytes % LEAST_BYTES);
        if before != self.held_bytes {
            self.pool.held_bytes.fetch_add(self.held_bytes.wrapping_sub(before), Relaxed);
        }
    }

    /// It changes as other subscribers open, fill and close.
    pub(super) fn bytes(&self) -> usize {
        let share = (self.whole_bytes / self.pool.sharers.load(Relaxed)).min(self.left_by_others());
        share.min(self.look.threshold_bytes()).clamp(LEAST_BYTES, DEFAULT_HELD_BYTES)
    }

    /// For keys, which cannot be fetched later as a backlog can. So they may take what is free, and keep what they have.
    pub(crate) fn left(&self) -> usize {
        self.left_by_others().min(self.look.held_bytes.saturating_add(self.look.free_bytes / COPIES_OF_A_KEY))
    }

    fn left_by_others(&self) -> usize {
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
    use std::cell::Cell;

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
            let mut allowance = Allowance::of(POOL.get(), WHOLE_BYTES, Vec::new);
            allowance.note_held(allowance.bytes());
            allowance
        }));
        assert_eq!(all.iter().map(|it| it.held_bytes).sum::<usize>(), WHOLE_BYTES + 5 * LEAST_BYTES);
        all[0].note_held(0);
        assert!(all.iter().all(|it| it.bytes() == WHOLE_BYTES / 6));
        all.truncate(1);
        assert_eq!(all[0].bytes(), WHOLE_BYTES);
    }

    /// Each allowance has a pool of its own, as a process has.
    #[test]
    fn processes_that_fill_together_or_in_turn_stay_within_a_limit_that_they_share() {
        const LIMIT_BYTES: usize = 400 << 20;
        const GRAIN_BYTES: usize = 64 << 10;
        thread_local!(static USED_BYTES: Cell<usize> = const { Cell::new(0) });
        let limits =
            || vec![MemoryLimit { bytes: LIMIT_BYTES, used_bytes: USED_BYTES.get(), set_by: "", is_shared: true }];
        for (count, grains_in_a_turn) in [(1, 1), (6, 1), (40, 1), (6, usize::MAX)] {
            USED_BYTES.set(0);
            let new = |_| (Allowance::of(Box::leak(Box::default()), LIMIT_BYTES / 4, limits), 0);
            let mut all = Vec::from_iter((0..count).map(new));
            for _ in 0..LIMIT_BYTES / GRAIN_BYTES {
                for (allowance, held) in &mut all {
                    for _ in 0..grains_in_a_turn {
                        allowance.note_held(*held);
                        if *held >= allowance.bytes() {
                            break;
                        }
                        *held += GRAIN_BYTES;
                        USED_BYTES.set(USED_BYTES.get() + GRAIN_BYTES);
                    }
                }
            }
            let used_bytes = USED_BYTES.get();
            assert!((LIMIT_BYTES / 4..LIMIT_BYTES * 19 / 20).contains(&used_bytes), "{count} took {used_bytes}");
        }
    }
}
