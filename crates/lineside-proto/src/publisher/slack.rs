//! How long a desk's oldest missing message has left in the window, and whether holding the desk back is using that up.

use std::time::Duration;

/// A desk is out of danger when it lags by less than this part of the window.
const CURRENT: u32 = 16;

#[derive(Debug, Clone, Copy, Default)]
pub(super) struct Slack {
    most: Duration,
    is_running_out: bool,
}

impl Slack {
    /// An old backlog alone is no alarm, since it may be shrinking. One that has lost most of the time it had is.
    pub fn note(&mut self, lag: Duration, window: Duration) {
        let left = window.saturating_sub(lag);
        self.most = self.most.max(left);
        self.is_running_out = left < self.most / 3 || (self.is_running_out && lag > window / CURRENT);
    }

    pub fn is_running_out(self) -> bool {
        self.is_running_out
    }
}
