//! The run's time, which all processes of a machine share.

use std::thread;
use std::time::Duration;

use lineside_workload::Nanos;
use nix::time::{ClockId, clock_gettime};

/// From telling the workers the time to the feeds' start. The workers start a second before the feeds.
const LEAD: Duration = Duration::from_millis(1300);

/// Tells the time as a workload does: feeds start at 0.
#[derive(Clone, Copy, Debug)]
pub struct RunClock {
    /// What `CLOCK_MONOTONIC` reads at time 0.
    pub origin_ns: i64,
}

impl RunClock {
    /// A clock whose time 0 is just far enough away for the workers to hear of it and start.
    pub fn starting_soon() -> Self {
        Self { origin_ns: monotonic_ns() + LEAD.as_nanos() as i64 }
    }

    pub fn now(self) -> Nanos {
        monotonic_ns() - self.origin_ns
    }

    /// Zero if `time` has passed.
    pub fn until(self, time: Nanos) -> Duration {
        Duration::from_nanos(time.saturating_sub(self.now()).max(0) as u64)
    }

    pub fn sleep_until(self, time: Nanos) {
        thread::sleep(self.until(time));
    }
}

fn monotonic_ns() -> i64 {
    let now = clock_gettime(ClockId::CLOCK_MONOTONIC).expect("Linux has a monotonic clock");
    Duration::from(now).as_nanos() as i64
}
