//! When the background thread wakes.
//!
//! Under load the thread keeps its own time, so that `publish` makes no system call. After a lull, the first message
//! sets an alarm. An application that flushes does its own sending, and the thread then keeps out of its way: while
//! flushes keep coming, each puts the alarm off, which costs far less than a wake-up.

use std::time::Duration;

use lineside_proto::{self as proto, Instant};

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

/// An application that flushes this often runs the protocol's timers too. When it stops, one is late by [`FLUSH_PATIENCE`].
const PROMPT_FLUSHES: Duration = Duration::from_micros(250);

/// One that flushes this often still runs the timers that are not urgent. When it stops, they are late by up to twice this.
const REGULAR_FLUSHES: Duration = Duration::from_millis(2);

/// However often the application flushes, the thread does its housekeeping this often.
const LONGEST_LEFT_TO_FLUSHES: Duration = Duration::from_millis(5);

pub(super) struct Rhythm {
    /// While this is in the past, the thread is awake or about to be.
    wake_at: Instant,
    alarm_at: Option<Instant>,
    expects_flush: bool,
    /// When the last flush ended, and about the longest that the latest have been apart.
    flushed_at: Instant,
    flush_gap: Duration,
    /// Each message earns one round, so a lone one causes no extra wake-up and a steady flow bridges its pauses.
    rounds_earned: u32,
    /// How long the protocol lets messages gather, since their packets would wait for a turn anyway.
    pub(super) messages_may_wait: Duration,
}

/// When there is next something to do.
#[derive(Clone, Copy)]
pub(super) struct Due {
    /// What a flush would do as well.
    pub(super) sending: SendingDue,
    /// What only the background thread does.
    pub(super) other: Instant,
}

/// When the protocol next has something to send, and something that should not wait for a flush.
#[derive(Clone, Copy)]
pub(super) struct SendingDue {
    any: Instant,
    urgent: Instant,
}

impl SendingDue {
    pub(super) fn of(protocol: &proto::Publisher, earliest: Instant) -> Self {
        Self { any: protocol.next_deadline().max(earliest), urgent: protocol.urgent_deadline().max(earliest) }
    }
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
            alarm_at: None,
            expects_flush: false,
            flushed_at: Instant::default(),
            flush_gap: Duration::ZERO,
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

    pub(super) fn begin_flush(&mut self) {
        self.expects_flush = true;
    }

    /// The protocol next has something to send at `due`, and other threads' messages may be waiting.
    pub(super) fn end_flush(&mut self, now: Instant, due: SendingDue, waiting_since: Option<Instant>, alarm: &Alarm) {
        let gap = (now - std::mem::replace(&mut self.flushed_at, now)).min(2 * REGULAR_FLUSHES);
        self.flush_gap = gap.max(self.flush_gap - self.flush_gap / 8);
        match self.unless_flushed(now, due, waiting_since) {
            Some(at) if self.wake_at < now + self.flush_gap * 3 / 2 => self.set_alarm(at, alarm),
            at => self.wake_by(at.unwrap_or(due.any.max(now + ROUND)), alarm),
        }
    }

    /// If the next flush is likely to make a wake-up needless: when to wake, should it not come.
    fn unless_flushed(&self, now: Instant, due: SendingDue, waiting_since: Option<Instant>) -> Option<Instant> {
        let flushed_by = self.flushed_at + FLUSH_PATIENCE.max(2 * self.flush_gap);
        let latest = waiting_since.map_or(flushed_by, |since| flushed_by.min(since + FLUSH_PATIENCE));
        let at = if self.flush_gap <= PROMPT_FLUSHES { latest } else { latest.min(due.urgent.max(now + ROUND)) };
        (self.expects_flush && self.flush_gap <= REGULAR_FLUSHES && now < due.urgent.min(latest)).then_some(at)
    }

    /// Whether the background thread should take messages that have waited since `since`, or leave them to a flush.
    pub(super) fn is_overdue(&mut self, now: Instant, since: Instant) -> bool {
        self.expects_flush &= now - since < FLUSH_PATIENCE;
        !self.expects_flush
    }

    pub(super) fn wake_by(&mut self, at: Instant, alarm: &Alarm) {
        if at < self.wake_at {
            self.set_alarm(at, alarm);
        }
    }

    fn set_alarm(&mut self, at: Instant, alarm: &Alarm) {
        self.wake_at = at;
        if self.alarm_at.replace(at) != Some(at) {
            alarm.set(at);
        }
    }

    /// Plans the sleep after a round that began at `began`.
    pub(super) fn plan(&mut self, began: Instant, due: Due, waiting_since: Option<Instant>, alarm: &Alarm) -> Sleep {
        self.rounds_earned = self.rounds_earned.saturating_sub(1);
        let is_busy = self.rounds_earned > 0;
        if let Some(at) = self.unless_flushed(began, due.sending, waiting_since).filter(|&at| at < due.other) {
            self.set_alarm(at, alarm);
            return Sleep { until: due.other.min(began + LONGEST_LEFT_TO_FLUSHES), listens: true, is_busy };
        }
        let due = due.sending.any.min(due.other);
        let next_messages = waiting_since.or(is_busy.then_some(began));
        self.wake_at = next_messages.map_or(due, |since| due.min(since + self.patience()));
        if self.alarm_at.take().is_some() {
            alarm.clear();
        }
        Sleep { until: self.wake_at, listens: !is_busy || self.patience() > BUSY_PATIENCE, is_busy }
    }

    #[inline]
    fn patience(&self) -> Duration {
        if self.expects_flush { FLUSH_PATIENCE } else { BUSY_PATIENCE.max(self.messages_may_wait) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The application publishes and flushes so many times, so many microseconds apart, and each flush leaves a timer that is
    /// due after `timer_us`, and may be urgent. Returns how often the thread woke meanwhile, and how long after the last flush it next does.
    fn wake_ups(flushes: u64, gap_us: u64, timer_us: u64, is_urgent: bool) -> (usize, Duration) {
        let (alarm, at) =
            (Alarm::new().unwrap(), |micros| Instant::from_nanos(1 << 60) + Duration::from_micros(micros));
        let (mut rhythm, mut until, mut count) = (Rhythm::new(at(0)), at(0), 0);
        let timer = |any| SendingDue { any, urgent: if is_urgent { any } else { Instant::NEVER } };
        let mut due = Due { sending: timer(Instant::NEVER), other: Instant::NEVER };
        for micros in (1..=flushes).map(|flush| flush * gap_us) {
            while let woke_at = until.min(rhythm.wake_at)
                && woke_at < at(micros)
            {
                due.sending = if due.sending.any <= woke_at { timer(Instant::NEVER) } else { due.sending };
                (until, count) = (rhythm.plan(woke_at, due, None, &alarm).until, count + 1);
            }
            rhythm.published(at(micros), &alarm);
            rhythm.begin_flush();
            due.sending = timer(at(micros + timer_us));
            rhythm.end_flush(at(micros), due.sending, None, &alarm);
        }
        (count, until.min(rhythm.wake_at) - at(flushes * gap_us))
    }

    #[test]
    fn regular_flushes_spare_the_thread_its_wake_ups_but_it_takes_over_when_they_stop() {
        for (gap_us, timer_us) in [(100, 250), (500, 4000)] {
            let (count, wait) = wake_ups(1_000_000 / gap_us, gap_us, timer_us, true);
            assert!(count < 220 && wait <= FLUSH_PATIENCE, "{count} wake-ups, then {wait:?}");
        }
    }

    #[test]
    fn a_timer_that_is_not_urgent_is_left_to_flushes_that_come_every_millisecond_or_two() {
        for gap_us in [500, 1000, 2000] {
            let (count, wait) = wake_ups(1_000_000 / gap_us, gap_us, 250, false);
            assert!(count < 260 && wait <= Duration::from_micros(2 * gap_us), "{count} wake-ups, then {wait:?}");
        }
        assert!(wake_ups(200, 5000, 250, false).1 <= Duration::from_micros(250));
    }

    #[test]
    fn a_timer_is_not_left_to_a_flush_that_would_come_much_later() {
        for gap_us in [500, 5000] {
            let (count, wait) = wake_ups(1000, gap_us, 250, true);
            assert!(count >= 1000 && wait <= Duration::from_micros(250), "{count} wake-ups, then {wait:?}");
        }
    }
}
