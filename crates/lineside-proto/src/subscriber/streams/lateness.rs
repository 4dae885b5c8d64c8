//! How much older than its window a publisher's repairable messages may be, for having been sent late.

use std::collections::VecDeque;
use std::time::Duration;

use crate::settings::HEARTBEAT_INTERVAL;
use crate::wire::Heartbeat;

/// Beyond so many, the last one stands for those that follow.
const MOST_PEAKS: usize = 64;

/// The waits that heartbeats have told of, descending, each with the uptime until which it matters.
#[derive(Debug, Default)]
pub struct Lateness(VecDeque<(Duration, Duration)>);

impl Lateness {
    pub fn hear(&mut self, beat: &Heartbeat<'_>) {
        while self.0.pop_front_if(|(_, until)| *until < beat.uptime).is_some() {}
        // What is unsent has all of its window to come. The other wait is that of the messages at the window's edge.
        self.note(beat.sent_late_by.unwrap_or_default(), beat.uptime);
        self.note(beat.unsent_for, beat.uptime.saturating_add(beat.window));
    }

    /// As of the last heartbeat.
    pub fn most(&self) -> Duration {
        self.0.front().map_or(Duration::ZERO, |&(wait, _)| wait)
    }

    fn note(&mut self, wait: Duration, until: Duration) {
        if wait > HEARTBEAT_INTERVAL && !self.0.iter().any(|it| it.0 >= wait && it.1 >= until) {
            self.0.retain(|it| it.0 > wait || it.1 > until);
            self.0.insert(self.0.partition_point(|it| it.0 > wait), (wait, until));
            if self.0.len() > MOST_PEAKS {
                self.0[MOST_PEAKS - 1].1 = self.0[MOST_PEAKS].1;
                self.0.pop_back();
            }
        }
    }
}
