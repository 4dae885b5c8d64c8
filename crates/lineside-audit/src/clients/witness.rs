//! Tells time that the machine took from time that the bus wasted.
//!
//! The kernel counts how long each thread was ready to run and had no processor. A thread that sleeps, blocks or
//! spins in the bus adds nothing to that count, and so is not excused.

use std::collections::HashMap;
use std::ffi::OsString;
use std::fs;

use anyhow::{Context, Result};

use crate::record::{Clock, MS, Micros};

const TICK: Micros = 20 * MS;
const NEGLIGIBLE: Micros = 2 * MS;

/// A reading fails if a thread ends during it. A partial one will not do: a thread left out would be excused its whole past.
const FIRST_READINGS: usize = 1000;

pub(crate) struct Witness {
    clock: Clock,
    looked_at: Micros,
    waited: HashMap<OsString, Micros>,
}

impl Witness {
    pub fn new(clock: Clock) -> Result<Self> {
        let waited = (0..FIRST_READINGS).find_map(|_| waits()).context("cannot read the scheduler's statistics")?;
        Ok(Self { clock, looked_at: clock.now(), waited })
    }

    /// Sleeps for a moment, and says from when until when this process was held up meanwhile.
    pub fn watch(&mut self) -> Option<(Micros, Micros)> {
        let due = self.looked_at + TICK;
        self.clock.sleep_until(due);
        let waited = waits().unwrap_or_else(|| self.waited.clone());
        let now = self.clock.now();
        let longest_wait = waited.iter().map(|(thread, total)| total - self.waited.get(thread).unwrap_or(&0)).max();
        // Oversleeping shows what the kernel cannot count, such as a hypervisor's pauses.
        let lost = longest_wait.unwrap_or(0).max(now - due);
        (self.looked_at, self.waited) = (now, waited);
        (lost > NEGLIGIBLE).then_some((now - lost, now))
    }
}

/// How long each thread has waited for a processor in all.
fn waits() -> Option<HashMap<OsString, Micros>> {
    let threads = fs::read_dir("/proc/self/task").ok()?;
    threads
        .map(|thread| {
            let thread = thread.ok()?;
            let statistics = fs::read_to_string(thread.path().join("schedstat")).ok()?;
            Some((thread.file_name(), statistics.split(' ').nth(1)?.parse::<Micros>().ok()? / 1_000))
        })
        .collect()
}

#[cfg(test)]
mod tests {
    use std::thread;

    use super::*;

    #[test]
    fn it_starts_while_other_threads_end() {
        for _ in 0..500 {
            thread::scope(|scope| {
                (0..4).for_each(|_| _ = scope.spawn(thread::yield_now));
                Witness::new(Clock::start()).unwrap();
            });
        }
    }
}
