//! How lossy the path from one publisher is. It counts gaps, not packets: one outage is one event.

/// About how many packets the quick estimate remembers.
const QUICK_PACKETS: f32 = 64.0;

/// A desk is struggling with gaps before this share of its packets, if that is also well above what others see.
const STRUGGLING: f32 = 0.12;

/// A path is taken to have had this before it was measured: 1% loss. Unneeded parity on a quiet lane costs next to
/// nothing, and a busy one soon shows the truth.
const PRIOR_GAPS: f32 = 0.02;
const PRIOR_PACKETS: f32 = 2.0;

#[derive(Debug, Default)]
pub(super) struct LossMeter {
    quick: f32,
    packets: f32,
    gaps: f32,
    reported: f32,
    /// What the publisher says its typical subscriber loses.
    pub typical_ppm: u32,
}

impl LossMeter {
    #[inline]
    pub fn count(&mut self, follows_gap: bool) {
        let gap = f32::from(u8::from(follows_gap));
        // The floor keeps a long clean run out of the subnormal numbers, which are slow.
        self.quick = (self.quick + (gap - self.quick) / QUICK_PACKETS).max(1e-9);
        self.packets += 1.0;
        self.gaps += gap;
    }

    /// A struggling desk hardly NAKs. Repairs would deepen its congestion and cost every other desk: it fetches.
    pub fn is_struggling(&self) -> bool {
        self.quick > STRUGGLING.max(2.5 * self.typical_ppm as f32 / 1e6)
    }

    /// Whether loss is so far from the last report that the publisher should hear now.
    pub fn has_news(&self) -> bool {
        let has_risen = self.gaps >= 4.0 && self.estimate() > 4.0 * self.reported;
        has_risen || (self.gaps + 4.0 < self.reported * self.packets / 2.0)
    }

    /// Gaps for each million packets. Older counts fade with each report, but slowly if they are all there is.
    pub fn report(&mut self) -> u32 {
        self.reported = self.estimate();
        let kept = if self.packets > 200.0 { 0.5 } else { 1.0 };
        (self.packets, self.gaps) = (self.packets * kept, self.gaps * kept);
        (self.reported * 1e6) as u32
    }

    fn estimate(&self) -> f32 {
        (self.gaps + PRIOR_GAPS) / (self.packets + PRIOR_PACKETS)
    }
}
