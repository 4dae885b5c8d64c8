//! Other people's packets on a link. They come in bursts at random times, and never back off.

use fastrand::Rng;
use lineside_workload::{Bursts, FOREVER, Nanos, Span};

/// A full Ethernet frame, with its preamble and gap.
const PACKET_BYTES: u32 = 1538;

pub(super) struct OtherTraffic {
    sources: Vec<Source>,
    rng: Rng,
}

struct Source {
    next_burst: Nanos,
    until: Nanos,
    burst_bytes: u32,
    mean_gap_ns: f64,
}

impl OtherTraffic {
    pub fn new(sources: impl Iterator<Item = (Span, Bursts)>, mut rng: Rng) -> Self {
        let source = |(span, bursts): (Span, Bursts)| {
            let burst_bytes = (bursts.burst_kib * 1024.0) as u32;
            let mean_gap_ns = f64::from(burst_bytes) * 8.0 / bursts.gbit;
            let mut source = Source { next_burst: span.from, until: span.until, burst_bytes, mean_gap_ns };
            source.draw_next(&mut rng);
            source
        };
        Self { sources: sources.map(source).collect(), rng }
    }

    /// The earliest burst that has come by `now` and has not been taken: its time, and the wire bytes of each packet.
    #[inline]
    pub fn take_burst(&mut self, now: Nanos) -> Option<(Nanos, impl Iterator<Item = u32> + use<>)> {
        let source =
            self.sources.iter_mut().min_by_key(|source| source.next_burst).filter(|it| it.next_burst <= now)?;
        let (at, bytes) = (source.next_burst, source.burst_bytes);
        source.draw_next(&mut self.rng);
        Some((at, (0..bytes).step_by(PACKET_BYTES as usize).map(move |sent| (bytes - sent).min(PACKET_BYTES))))
    }
}

impl Source {
    fn draw_next(&mut self, rng: &mut Rng) {
        let gap = (-(1.0 - rng.f64()).ln() * self.mean_gap_ns).round() as Nanos;
        self.next_burst = Some(self.next_burst + gap).filter(|&at| at < self.until).unwrap_or(FOREVER);
    }
}
