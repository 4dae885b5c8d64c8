//! Tells an old recording from a life that crashed before it could answer, on a bus with a key.
//!
//! Nothing in such a life's datagrams depends on what the subscriber chose, so only their date can differ. A wrong clock
//! or a deep queue must not cost a loss notice. So a date counts as old only beside every clock that is known to be
//! running, and only if the subscriber was not there to miss that life. See journal/recordings-and-slow-clocks.md.

use std::time::Duration;

use crate::wire::Heartbeat;
use crate::{Instant, Settings};

/// Clocks that nobody keeps in step may differ by this much.
const TOLERANCE: Duration = Duration::from_secs(60);

#[derive(Debug)]
pub struct Dates {
    /// When the subscriber began, by both of its clocks. Absent with no key, where anyone could write any date.
    began: Option<(Instant, Duration)>,
    /// The most by which the clock of a publisher that has answered is behind ours. Until one has, ours may be the wrong one.
    worst_skew: Option<Duration>,
}

impl Dates {
    pub fn new(now: Instant, settings: &Settings) -> Self {
        Self { began: settings.is_keyed.then(|| (now, settings.wall_time(now))), worst_skew: None }
    }

    /// How long before `came_after` a heartbeat says that it was sent.
    pub fn apparent_age(&self, came_after: Instant, beat: &Heartbeat<'_>) -> Duration {
        let Some((began_at, began_on)) = self.began else { return Duration::ZERO };
        let sent_on = beat.born_on.0.unwrap_or_default().saturating_add(beat.uptime);
        began_on.saturating_add(came_after - began_at).saturating_sub(sent_on)
    }

    /// A life whose first heartbeat seemed so old has answered.
    pub fn note_answer(&mut self, apparent_age: Duration) {
        self.worst_skew = self.worst_skew.max(Some(apparent_age));
    }

    /// Whether a life whose first heartbeat seemed so old, and whose last came at this time, is owed no notice.
    pub fn is_recording(&self, apparent_age: Duration, came_at: Instant, was_followed: bool) -> bool {
        self.worst_skew.is_some_and(|skew| apparent_age.saturating_sub(skew) > TOLERANCE)
            && self.is_old(apparent_age, came_at, was_followed)
    }

    /// The same, for an age that is not in doubt.
    pub fn is_old(&self, age: Duration, came_at: Instant, was_followed: bool) -> bool {
        age > TOLERANCE && (was_followed || self.began.is_some_and(|(began_at, _)| age > came_at - began_at))
    }
}
