//! When the background thread wakes.
//!
//! Under load the thread keeps its own time, so that `publish` makes no system call. After a lull, the first message
//! sets an alarm. An application that flushes does its own sending, and the thread then keeps out of its way.

use std::time::Duration;

use lineside_proto::Instant;

use crate::clock::Alarm;

/// While messages keep coming, the background thread works in rounds at least this far apart. A wake-up costs as much as
/// several packets, and the higher the load, the more packets share each one.
pub(super) const ROUND: Duration = Duration::from_micros(100);

/// And at most this far apart. Messages in the intake are not yet known to the protocol's timers.
const BUSY_PATIENCE: Duration = Duration::from_micros(200);

const MAX_ROUNDS_EARNED: u32 = 7;

/// How long the first message after a lull waits for the rest of its burst.
const HAND_OVER: Duration = Duration::from_micros(20);

/// How long messages wait for an application that has been flushing to do so again.
const FLUSH_PATIENCE: Duration = Duration::from_millis(1);

pub(super) struct Rhythm {
    /// While this is in the past, the thread is awake or about to be.
    wake_at: Instant,
    alarm_is_set: bool,
    expects_flush: bool,
    /// Each message earns one round, so a lone one causes no extra wake-up and a steady flow bridges its pauses.
    rounds_earned: u32,
    /// How long the protocol lets messages gather, since their packets would wait for a turn anyway.
    pub(super) messages_may_wait: Duration,
}

/// How the background thread is to sleep.
pub(super) struct Sleep {
    pub(super) until: Instant,
    /// False if the sleep is so short that datagrams can wait for its end.
    pub(super) listens: bool,
    /// Messages keep coming, so the thread's own wake-ups are part of the machine's load.
    pub(super) is_busy: bool,
}

impl Rhythm {
    pub(super) fn new(now: Instant) -> Self {
        Self {
            wake_at: now,
            alarm_is_set: false,
            expects_flush: false,
            rounds_earned: 0,
            messages_may_wait: Duration::ZERO,
        }
    }

    #[inline]
    pub(super) fn published(&mut self, now: Instant, alarm: &Alarm) {
        self.rounds_earned = MAX_ROUNDS_EARNED.min(self.rounds_earned + 1);
        if self.wake_at > now + self.patience() {
            self.wake_by(now + if self.expects_flush { FLUSH_PATIENCE } else { HAND_OVER }, alarm);
        }
    }

    pub(super) fn flushed(&mut self) {
        self.expects_flush = true;
    }

    /// Whether the background thread should take messages that have waited since `since`, or leave them to a flush.
    pub(super) fn is_overdue(&mut self, now: Instant, since: Instant) -> bool {
        self.expects_flush &= now - since < FLUSH_PATIENCE;
        !self.expects_flush
    }

    pub(super) fn wake_by(&mut self, at: Instant, alarm: &Alarm) {
        if at < self.wake_at {
            (self.wake_at, self.alarm_is_set) = (at, true);
            alarm.set(at);
        }
    }

    /// Plans the sleep after a round that began at `began`, when the protocol next needs attention at `due`.
    pub(super) fn plan(
        &mut self,
        began: Instant,
        due: Instant,
        waiting_since: Option<Instant>,
        alarm: &Alarm,
    ) -> Sleep {
        self.rounds_earned = self.rounds_earned.saturating_sub(1);
        let is_busy = self.rounds_earned > 0;
        let next_messages = waiting_since.or(is_busy.then_some(began));
        self.wake_at = next_messages.map_or(due, |since| due.min(since + self.patience()));
        if std::mem::take(&mut self.alarm_is_set) {
            alarm.clear();
        }
        Sleep { until: self.wake_at, listens: !is_busy || self.patience() > BUSY_PATIENCE, is_busy }
    }

    #[inline]
    fn patience(&self) -> Duration {
        if self.expects_flush { FLUSH_PATIENCE } else { BUSY_PATIENCE.max(self.messages_may_wait) }
    }
}
