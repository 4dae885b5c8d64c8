//! Threads that share out a slice, tens of thousands of times a second.
//!
//! Each thread starts on the same part of the slice every time, so a desk stays in one core's cache, and steals from
//! the others when it runs out. Nobody waits for a thread, only for an item that was taken: a helper that the
//! operating system has put aside costs nothing unless it was in the middle of one.

use std::any::Any;
use std::panic::{self, AssertUnwindSafe};
use std::sync::atomic::Ordering::{AcqRel, Acquire, Relaxed, Release};
use std::sync::atomic::{AtomicBool, AtomicPtr, AtomicU64, AtomicUsize};
use std::sync::{Arc, Mutex, PoisonError};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use crossbeam_utils::{Backoff, CachePadded};

/// A helper that has had no work for this long stops spinning, and naps between looks.
const PATIENCE: Duration = Duration::from_millis(2);
const NAP: Duration = Duration::from_micros(200);

/// Called with the worker's number and an item's index.
type Job<'a> = &'a (dyn Fn(usize, usize) + Sync);

pub(crate) struct Crew {
    shared: Arc<Shared>,
    helpers: Vec<JoinHandle<()>>,
}

#[derive(Default)]
struct Shared {
    /// Each worker's untaken items: the first index in the high half, the end in the low half.
    shares: Vec<CachePadded<AtomicU64>>,
    /// Points to a [`Job`], which is alive while `unfinished` is above zero.
    job: AtomicPtr<()>,
    unfinished: CachePadded<AtomicUsize>,
    round: CachePadded<AtomicU64>,
    dismissed: AtomicBool,
    panic: Mutex<Option<Box<dyn Any + Send>>>,
}

impl Crew {
    /// The caller is worker 0, so this starts one thread fewer than `workers`.
    pub fn new(workers: usize) -> Self {
        let shares = (0..workers.max(1)).map(|_| CachePadded::default()).collect();
        let shared = Arc::new(Shared { shares, ..Shared::default() });
        let helpers = (1..workers).map(|worker| {
            let shared = shared.clone();
            thread::spawn(move || shared.help(worker))
        });
        Self { helpers: helpers.collect(), shared }
    }

    pub fn workers(&self) -> usize {
        self.shared.shares.len()
    }

    /// Calls `work` once for each item, with the number of the worker that does it.
    pub fn for_each<T: Send>(&mut self, items: &mut [T], work: impl Fn(usize, &mut T) + Sync) {
        if self.helpers.is_empty() || items.len() < 2 {
            return items.iter_mut().for_each(|item| work(0, item));
        }
        let count = u32::try_from(items.len()).expect("an index fits in half a share");
        let first = AtomicPtr::new(items.as_mut_ptr());
        // SAFETY: `run` passes each index below `count` exactly once, and only while `items` is borrowed here.
        self.run(count, &|worker, index| work(worker, unsafe { &mut *first.load(Relaxed).add(index) }));
    }

    fn run(&mut self, count: u32, job: Job<'_>) {
        let shared = &*self.shared;
        shared.job.store((&raw const job).cast_mut().cast(), Relaxed);
        shared.unfinished.store(count as usize, Relaxed);
        let edge = |worker: usize| (worker as u64 * u64::from(count)).div_ceil(shared.shares.len() as u64);
        for (worker, share) in shared.shares.iter().enumerate() {
            share.store(edge(worker) << 32 | edge(worker + 1), Release);
        }
        shared.round.fetch_add(1, Release);
        shared.work(0);
        let backoff = Backoff::new();
        while shared.unfinished.load(Acquire) > 0 {
            backoff.snooze();
        }
        let panic = shared.panic.lock().unwrap_or_else(PoisonError::into_inner).take();
        if let Some(panic) = panic {
            panic::resume_unwind(panic);
        }
    }
}

impl Drop for Crew {
    fn drop(&mut self) {
        self.shared.dismissed.store(true, Relaxed);
        for helper in self.helpers.drain(..) {
            // A job's panic has been passed on by `run` already.
            let _ = helper.join();
        }
    }
}

impl Shared {
    fn help(&self, worker: usize) {
        let mut seen = 0;
        loop {
            let (backoff, idle_since) = (Backoff::new(), Instant::now());
            while self.round.load(Acquire) == seen {
                if self.dismissed.load(Relaxed) {
                    return;
                } else if backoff.is_completed() && idle_since.elapsed() > PATIENCE {
                    thread::sleep(NAP);
                } else {
                    backoff.snooze();
                }
            }
            seen = self.round.load(Acquire);
            self.work(worker);
        }
    }

    fn work(&self, worker: usize) {
        let mut finished = 0;
        for owner in (worker..self.shares.len()).chain(0..worker) {
            while let Some(index) = take(&self.shares[owner], owner == worker) {
                // SAFETY: the item just taken is unfinished, so `run` has stored its job and cannot return yet.
                let job = unsafe { *self.job.load(Relaxed).cast::<Job<'_>>() };
                if let Err(panic) = panic::catch_unwind(AssertUnwindSafe(|| job(worker, index))) {
                    *self.panic.lock().unwrap_or_else(PoisonError::into_inner) = Some(panic);
                }
                finished += 1;
            }
        }
        if finished > 0 {
            self.unfinished.fetch_sub(finished, Release);
        }
    }
}

/// The owner takes from the front and thieves from the back, so the same few items are the ones that move.
fn take(share: &AtomicU64, is_owner: bool) -> Option<usize> {
    let bounds = |share: u64| ((share >> 32) as usize, share as u32 as usize);
    let shrink = |share| {
        let (first, end) = bounds(share);
        (first < end).then(|| if is_owner { share + (1 << 32) } else { share - 1 })
    };
    let (first, end) = bounds(share.fetch_update(AcqRel, Acquire, shrink).ok()?);
    Some(if is_owner { first } else { end - 1 })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_item_is_worked_on_once_a_round() {
        let mut crew = Crew::new(4);
        let mut visits = [0; 40];
        for round in 0..4000 {
            crew.for_each(&mut visits[..=round % 40], |_, visits| *visits += 1);
        }
        assert_eq!(visits, std::array::from_fn(|index| 100 * (40 - index)));
    }

    #[test]
    #[should_panic = "item 7"]
    fn a_panic_reaches_the_caller() {
        let mut items: Vec<usize> = (0..9).collect();
        Crew::new(3).for_each(&mut items, |_, item| assert!(*item != 7, "item {item}"));
    }
}
