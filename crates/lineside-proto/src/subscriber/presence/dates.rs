//! Guesses whether a life that never answered was an old recording, on a bus with a key.
//!
//! Nothing in such a life's datagrams depends on what the subscriber chose, so only their date can differ. A clock may be
//! wrong, so the guess never costs a loss notice. It only keeps watches from waiting for a publisher that is long gone.

use std::time::Duration;

use crate::wire::Heartbeat;
use crate::{Instant, Settings};

/// Clocks that nobody keeps in step may differ by this much.
const TOLERANCE: Duration = Duration::from_secs(60);

#[derive(Debug)]
pub struct Dates {
    /// When the subscriber began, by both of its clocks. Absent with no key, where anyone could write any date.
    began: Option<(Instant, Duration)>,
    /// The most by which the clock of a publisher that has answered is behind ours.
    worst_skew: Duration,
}

impl Dates {
    pub fn new(now: Instant, settings: &Settings) -> Self {
        Self { began: settings.is_keyed.then(|| (now, settings.wall_time(now))), worst_skew: Duration::ZERO }
    }

    /// How long before `came_after` a heartbeat says that it was sent.
    pub fn apparent_age(&self, came_after: Instant, beat: &Heartbeat<'_>) -> Duration {
        let Some((began_at, began_on)) = self.began else { return Duration::ZERO };
        let sent_on = beat.born_on.0.unwrap_or_default().saturating_add(beat.uptime);
        began_on.saturating_add(came_after - began_at).saturating_sub(sent_on)
    }

    /// A life whose first heartbeat seemed so old has answered.
    pub fn note_answer(&mut self, apparent_age: Duration) {
        self.worst_skew = self.worst_skew.max(apparent_age);
    }

    pub fn is_recording(&self, apparent_age: Duration) -> bool {
        apparent_age.saturating_sub(self.worst_skew) > TOLERANCE
    }
}
