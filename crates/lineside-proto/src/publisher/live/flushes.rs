//! What a flush does besides ending drafts.
//!
//! A flush says that a burst is over. Unless flushes come in quick succession, its early probes therefore follow its data at
//! once. A loss then shows sooner, and the driver need not wake for them, which would cost as much as ten packets.

use super::lane::PROBE_SOON;
use crate::Instant;

#[derive(Debug, Default, Clone, Copy, PartialEq, Eq)]
enum Stage {
    /// The lanes keep their own time.
    #[default]
    None,
    /// A flush has left no draft and no open block. Its packets go, and then the probes that they still need.
    Sending,
    /// Those have gone, so any timer of a lane is for a later probe.
    Sent,
}

#[derive(Debug, Default)]
pub(super) struct Flushes {
    stage: Stage,
    latest_at: Instant,
}

impl Flushes {
    /// The application has flushed, and every draft that this ends is now a packet.
    pub fn note_flush(&mut self, now: Instant, has_urgent_timers: bool) {
        let is_alone = now - std::mem::replace(&mut self.latest_at, now) > PROBE_SOON;
        self.stage = if is_alone && !has_urgent_timers { Stage::Sending } else { Stage::None };
    }

    /// A lane has begun a draft or a block, or somebody waits for its probe.
    #[inline]
    pub fn note_urgent_timer(&mut self) {
        self.stage = Stage::None;
    }

    /// The lanes have nothing more to send for now.
    pub fn note_idle(&mut self) {
        if self.is_sending() {
            self.stage = Stage::Sent;
        }
    }

    #[inline]
    pub fn is_sending(&self) -> bool {
        self.stage == Stage::Sending
    }

    pub fn have_left_only_late_probes(&self) -> bool {
        self.stage == Stage::Sent
    }
}
