//! How lossy the path from one publisher is. It counts gaps, not packets: one outage is one event.

/// A path is taken to have had this before it was measured: 1% loss. Unneeded parity on a quiet lane costs next to
/// nothing, and a busy one soon shows the truth.
const PRIOR_GAPS: f32 = 0.02;
const PRIOR_PACKETS: f32 = 2.0;

/// The guess is withdrawn after so many packets. While desks keep joining, their guesses would keep parity on for all.
const ENOUGH_PACKETS: f32 = 128.0;

#[derive(Debug, Default)]
pub struct LossMeter {
    packets: f32,
    gaps: f32,
    reported: f32,
    is_measured: bool,
}

impl LossMeter {
    #[inline]
    pub fn count(&mut self, follows_gap: bool) {
        self.packets += 1.0;
        self.gaps += f32::from(u8::from(follows_gap));
    }

    /// Whether loss is so far from the last report that the publisher should hear now.
    pub fn has_news(&self) -> bool {
        let has_risen = self.gaps >= 4.0 && self.estimate() > 4.0 * self.reported;
        let was_guess = !self.is_measured && self.packets >= ENOUGH_PACKETS;
        was_guess || has_risen || (self.gaps + 4.0 < self.reported * self.packets / 2.0)
    }

    /// Gaps for each million packets. Older counts fade with each report, but slowly if they are all there is.
    pub fn report(&mut self) -> u32 {
        self.reported = self.estimate();
        self.is_measured |= self.packets >= ENOUGH_PACKETS;
        let kept = if self.packets > 200.0 { 0.5 } else { 1.0 };
        (self.packets, self.gaps) = (self.packets * kept, self.gaps * kept);
        (self.reported * 1e6) as u32
    }

    fn estimate(&self) -> f32 {
        (self.gaps + PRIOR_GAPS) / (self.packets + PRIOR_PACKETS)
    }
}
