//! What every client has, whatever its part.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use rand_chacha::ChaCha8Rng;

use super::role::Labour;
use crate::record::{Clock, Fact, MS, Micros, Recorder};

const COUNTERS_EVERY: Micros = 200 * MS;
pub(super) const POLL_TIMEOUT: Micros = 20 * MS;

pub(super) struct Client {
    pub clock: Clock,
    pub recorder: Arc<Recorder>,
    pub random: ChaCha8Rng,
    pub is_stopping: Arc<AtomicBool>,
    pub counters_due: Micros,
}

impl Client {
    pub fn is_running(&self) -> bool {
        !self.is_stopping.load(Ordering::Relaxed)
    }

    pub fn note(&self, fact: Fact<'_>) {
        self.recorder.note(self.clock.now(), fact);
    }

    /// Writes down the events of a poll that was called at `polled`, and works on them as the application would.
    pub fn handle<'a>(&self, polled: Micros, facts: impl Iterator<Item = Fact<'a>>, labour: Option<Labour>) {
        let mut now = self.clock.now();
        for (number, fact) in facts.enumerate() {
            if number == 0 {
                self.recorder.note(polled, Fact::Polled);
            }
            self.recorder.note(now, fact);
            if let (Fact::Message { .. }, Some(Labour { from, until, per_message })) = (fact, labour)
                && (from..until).contains(&now)
            {
                self.clock.sleep_until(until.min(now + per_message));
                let since = std::mem::replace(&mut now, self.clock.now());
                self.recorder.note(now, Fact::Worked { since });
            }
        }
    }

    pub fn note_counters_if_due<I: IntoIterator<Item = (&'static str, u64)>>(&mut self, counters: impl FnOnce() -> I) {
        let now = self.clock.now();
        if now >= self.counters_due {
            self.counters_due = now + COUNTERS_EVERY;
            for (name, value) in counters() {
                self.recorder.note(now, Fact::Counter { name, value });
            }
        }
    }
}
