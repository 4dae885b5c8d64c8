//! How lossy the path from one publisher is, for operators. It counts gaps, not packets: one outage is one event.

/// Older counts fade with each report, unless they are of fewer packets than this.
const ENOUGH_PACKETS: f32 = 200.0;

#[derive(Debug, Default)]
pub struct LossMeter {
    packets: f32,
    gaps: f32,
}

impl LossMeter {
    #[inline]
    pub fn count(&mut self, follows_gap: bool) {
        self.packets += 1.0;
        self.gaps += f32::from(u8::from(follows_gap));
    }

    /// Gaps for each million packets.
    pub fn report(&mut self) -> u32 {
        let kept = if self.packets > ENOUGH_PACKETS { 0.5 } else { 1.0 };
        (self.packets, self.gaps) = (self.packets * kept, self.gaps * kept);
        (self.gaps / self.packets.max(1.0) * 1e6) as u32
    }
}
