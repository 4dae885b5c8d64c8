//! How long a thread's polls may wait for repairs beyond their timeouts: in all, no longer than it has been out of any poll.
//!
//! To one subscriber, another's wait on the same thread looks like a sleep. They would keep each other waiting for good.

use std::cell::Cell;
use std::time::Duration;

use lineside_proto::Instant;

const MOST: Duration = Duration::from_secs(1);

thread_local! {
    static SAVED: Cell<Duration> = const { Cell::new(Duration::ZERO) };
    static LEFT_AT: Cell<Instant> = const { Cell::new(Instant::from_nanos(0)) };
}

pub(crate) fn begin_poll(now: Instant) {
    SAVED.set((SAVED.get() + (now - LEFT_AT.replace(now))).min(MOST));
}

pub(crate) fn left() -> Duration {
    SAVED.get()
}

pub(crate) fn end_poll(now: Instant, has_stayed: bool) {
    let took = now - LEFT_AT.replace(now);
    if has_stayed {
        SAVED.set(SAVED.get().saturating_sub(took));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Six subscribers take turns, and each would wait for 50 ms. Returns how long the last of so many rounds did.
    fn waits_with_sleeps_of(sleep: Duration, rounds: u32) -> Duration {
        let mut now = LEFT_AT.get();
        let round = |_| {
            now += sleep;
            let began_at = now;
            for _ in 0..6 {
                begin_poll(now);
                now += left().min(Duration::from_millis(50));
                end_poll(now, true);
            }
            now - began_at
        };
        (0..rounds).map(round).fold(Duration::ZERO, |_, last| last)
    }

    #[test]
    fn subscribers_that_share_a_thread_wait_only_while_it_really_sleeps() {
        assert_eq!(waits_with_sleeps_of(Duration::from_millis(500), 10), Duration::from_millis(300));
        assert_eq!(waits_with_sleeps_of(Duration::from_millis(2), 5), Duration::from_millis(2));
    }
}
