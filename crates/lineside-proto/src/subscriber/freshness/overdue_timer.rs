//! Says when a lag of over a window is due for its open notice.

use std::time::Duration;

use crate::Instant;
use crate::time::ms;

/// A lag is looked into once it is this much over the window. While heartbeats come, exact notices keep it under that.
const OVERDUE_AFTER: Duration = ms(250);

/// A desk that has just woken, or just met a publisher, then gets this long to learn where it stands.
const TIME_TO_LEARN: Duration = ms(250);

#[derive(Debug, Default, Clone, Copy)]
pub struct OverdueTimer {
    since: Option<Instant>,
}

impl OverdueTimer {
    /// Takes in the worst lag that has had no notice, and says whether that is due.
    pub fn is_due(&mut self, now: Instant, lag: Duration, window: Duration) -> bool {
        let is_too_long = lag > window.saturating_add(OVERDUE_AFTER);
        self.since = is_too_long.then(|| self.since.unwrap_or(now));
        self.since.is_some_and(|since| now - since >= TIME_TO_LEARN) && Self::is_overdue(lag, window)
    }

    pub fn is_overdue(lag: Duration, window: Duration) -> bool {
        lag > window.saturating_add(OVERDUE_AFTER + TIME_TO_LEARN)
    }
}
