//! How lossy the path from one publisher is. It counts gaps, not packets: one outage is one event.

/// About how many packets the quick estimate remembers.
const QUICK_PACKETS: f32 = 64.0;

/// A desk is struggling with gaps before this share of its packets, if that is also well above what others see.
const STRUGGLING: f32 = 0.12;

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

    /// A struggling desk does not NAK. Repairs would deepen its congestion and cost every other desk: it fetches.
    pub fn is_struggling(&self) -> bool {
        self.quick > STRUGGLING.max(2.5 * self.typical_ppm as f32 / 1e6)
    }

    /// Whether loss has risen so far above the last report that the publisher should hear now.
    pub fn has_news(&self) -> bool {
        self.gaps >= 4.0 && self.gaps > 4.0 * self.reported * self.packets
    }

    /// Gaps for each million packets. Older counts fade with each report, but slowly if they are all there is.
    pub fn report(&mut self) -> u32 {
        self.reported = self.gaps / self.packets.max(1.0);
        let kept = if self.packets > 200.0 { 0.5 } else { 1.0 };
        (self.packets, self.gaps) = (self.packets * kept, self.gaps * kept);
        (self.reported * 1e6) as u32
    }
}
