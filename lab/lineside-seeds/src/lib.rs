//! Runs a test on many random seeds, and holds a known bug to its known effects.
//!
//! It has no dependencies, so that the tests of any crate can use it.

mod known_bug;

use std::fmt::Debug;
use std::num::NonZero;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::{LazyLock, Mutex};
use std::thread;

pub use known_bug::{KnownBug, count_lost};

/// The number in the variable `SIM_DRAW`, with which `make draws` runs unchanged tests on other random draws.
static OTHER_DRAW: LazyLock<Option<u64>> =
    LazyLock::new(|| std::env::var("SIM_DRAW").ok().map(|draw| draw.parse().expect("SIM_DRAW must be a number")));

/// What a test harness should give its random generator for `seed`. That is `seed` itself, unless `SIM_DRAW` is set.
pub fn drawn(seed: u64) -> u64 {
    // Draws differ in the upper half, so that a range of small seeds in one draw shares none with another draw.
    OTHER_DRAW.map_or(seed, |draw| seed ^ (draw + 1).rotate_left(32))
}

/// Runs `test` on every seed, on all cores, or on as many threads as the variable `SIM_THREADS` says.
///
/// # Panics
/// If it panicked on any seed. The message lists them all.
#[track_caller]
pub fn for_each_seed<T: Copy + Debug + Send>(seeds: impl IntoIterator<Item = T>, test: impl Fn(T) + Sync) {
    let failures = Vec::from_iter(failures(Vec::from_iter(seeds), test).iter().map(Failure::line));
    assert!(failures.is_empty(), "these seeds failed:\n{}", failures.join("\n"));
}

/// A case on which a test panicked.
struct Failure {
    case: String,
    message: String,
}

impl Failure {
    fn line(&self) -> String {
        format!("{}: {}", self.case, self.message.lines().next().unwrap_or_default())
    }
}

/// Runs every case, on all cores, and returns those that panicked in their original order.
fn failures<T: Copy + Debug + Send>(cases: Vec<T>, test: impl Fn(T) + Sync) -> Vec<Failure> {
    let asked = std::env::var("SIM_THREADS").ok().map(|it| it.parse().expect("SIM_THREADS must be a positive number"));
    let threads = asked.or(thread::available_parallelism().ok()).map_or(1, NonZero::get).min(cases.len());
    let (waiting, failures) = (Mutex::new(cases.into_iter().enumerate()), Mutex::new(Vec::new()));
    let next = || waiting.lock().unwrap().next();
    let work = || {
        while let Some((index, case)) = next() {
            let Err(panic) = catch_unwind(AssertUnwindSafe(|| test(case))) else { continue };
            let message = panic.downcast_ref::<String>().map(String::as_str).or(panic.downcast_ref::<&str>().copied());
            let message = message.unwrap_or("a panic with no message");
            let message = message.strip_prefix("assertion `left == right` failed: ").unwrap_or(message).to_owned();
            failures.lock().unwrap().push((index, Failure { case: format!("{case:?}"), message }));
        }
    };
    thread::scope(|scope| (0..threads).for_each(|_| _ = scope.spawn(work)));
    let mut failures = failures.into_inner().unwrap();
    failures.sort_by_key(|(index, _)| *index);
    failures.into_iter().map(|(_, failure)| failure).collect()
}
