//! How long a desk's oldest missing message has left in the window, and whether holding the desk back is using that up.

use std::time::Duration;

use crate::Instant;
use crate::time::ms;

/// A desk is out of danger when it lags by less than this part of the window.
const CURRENT: u32 = 16;

/// A real queue can take a few seconds to master. After that even a narrow link wins back a little.
const TRIAL: Duration = ms(4000);
const LEAST_GAIN: Duration = ms(300);

#[derive(Debug, Clone, Copy, Default)]
pub(super) struct Slack {
    most: Duration,
    /// When the desk fell behind or last gained ground, and its lag then.
    gained: Option<(Instant, Duration)>,
    is_running_out: bool,
}

impl Slack {
    /// An old backlog alone is no alarm, since it may be shrinking. One that stays, or has lost most of its time, is.
    pub fn note(&mut self, now: Instant, lag: Duration, window: Duration) {
        let left = window.saturating_sub(lag);
        self.most = self.most.max(left);
        if lag <= window / CURRENT {
            (self.gained, self.is_running_out) = (None, false);
            return;
        }
        self.gained.take_if(|(_, then)| lag + LEAST_GAIN <= *then);
        let (gained_at, _) = *self.gained.get_or_insert((now, lag));
        self.is_running_out |= left < self.most / 3 || now - gained_at > TRIAL;
    }

    pub fn is_running_out(self) -> bool {
        self.is_running_out
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The first of these fetches, each a time and a lag in milliseconds, at which the slack is running out.
    fn alarm(window: u64, fetches: impl IntoIterator<Item = (u64, u64)>) -> Option<u64> {
        let mut slack = Slack::default();
        fetches.into_iter().find_map(|(time, lag)| {
            slack.note(Instant::default() + ms(time), ms(lag), ms(window));
            slack.is_running_out().then_some(time)
        })
    }

    #[test]
    fn only_a_backlog_that_grows_or_stays_is_an_alarm() {
        let every_tenth = |lag: fn(u64) -> u64| (0..8000).step_by(100).map(move |time| (time, lag(time)));
        assert_eq!(alarm(3000, every_tenth(|time| time)), Some(2100));
        assert_eq!(alarm(10_000, every_tenth(|_| 3000)), Some(4100));
        assert_eq!(alarm(10_000, every_tenth(|time| 9000 - time / 10)), None);
        assert_eq!(alarm(10_000, every_tenth(|_| 50)), None);
        assert_eq!(alarm(10_000, [(0, 10), (4500, 4500)]), None, "it was cut off");
    }
}
