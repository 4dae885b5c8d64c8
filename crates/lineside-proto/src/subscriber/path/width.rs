//! Whether the narrowest link before the desk could carry the whole bus. If so, merged lanes can overflow none on its path.
//!
//! No packet follows another sooner than that link can carry it, and on a busy link some follow at once, whoever shares
//! it (Keshav's packet pair). Jitter or a shaper makes a link seem quicker, so a desk that has had a queue wants surer
//! proof.

use std::time::Duration;

use super::bottleneck::Bottleneck;
use super::clumps::Clumps;
use super::pairs::{
    AMPLE, BARE, FILLING, GAP_ERROR, IDLE, PACKETS, QUICKEST, QUICKEST_MEASURED, SHORTEST_BYTES, STEPS_OF_PROOF, WIDE,
    WIDE_IF_SHARED,
};
use crate::Instant;
use crate::time::{Nanos, ms};
use crate::tuning::STANDING_QUEUE;
use crate::wire::{FRAMING_BYTES, Width};

/// A queue is no chance after so many steps, and is remembered so long.
const STEPS_OF_QUEUE: u8 = 2;
const REMEMBERED_FOR: Duration = ms(60_000);

/// What a step showed. Like all speeds here, these are in bytes a second.
#[derive(Debug, Clone, Copy)]
pub struct Traffic {
    /// The messages of every publisher, wanted or not.
    pub bus: f64,
    pub is_queued: bool,
    /// Some lanes are merged, and heartbeats reach the socket late. Even a desk that polls seldom can tell that.
    pub is_late: bool,
    /// Otherwise any delay or loss may be the desk's own.
    pub is_all_read: bool,
}

#[derive(Debug, Default)]
pub struct WidthMeter {
    came_at: Instant,
    packets: u16,
    /// Ascending: of these packets, and of those before.
    quickest: [f64; QUICKEST],
    earlier: [f64; QUICKEST],
    wide_steps: u8,
    queued_steps: u8,
    /// It has had a queue, so only a speed that is certain and would explain one will do.
    wary_until: Instant,
    /// That queue was mostly of what others get.
    is_shared: bool,
    step_bytes: usize,
    /// The mean of a few steps.
    arriving: f64,
    width: Width,
    pub bottleneck: Bottleneck,
    clumps: Clumps,
}

impl WidthMeter {
    pub fn get(&self) -> Width {
        self.width
    }

    #[inline]
    pub fn note_datagram(&mut self, came_at: Instant, bytes: usize) {
        let bytes = bytes + FRAMING_BYTES;
        self.step_bytes += bytes;
        self.bottleneck.note_datagram(came_at, bytes);
        self.clumps.note_datagram(came_at);
        // Two sockets are not read in the order of arrival.
        if came_at < self.came_at {
            return;
        }
        let gap = (came_at.since(std::mem::replace(&mut self.came_at, came_at)) + Nanos::of(GAP_ERROR)).get();
        if bytes < SHORTEST_BYTES {
            return;
        }
        let speed = bytes as f64 / gap.as_secs_f64();
        if speed > self.quickest[0] {
            self.quickest[0] = speed;
            self.quickest.sort_by(f64::total_cmp);
        }
        self.packets = (self.packets + 1) % PACKETS;
        if self.packets == 0 {
            self.earlier = std::mem::take(&mut self.quickest);
        }
    }

    /// The last datagram had waited this long on its way.
    #[inline]
    pub fn note_wait(&mut self, wait: Duration) {
        self.clumps.note_wait(wait);
        if wait > STANDING_QUEUE / 2 {
            self.bottleneck.note_wait();
        }
    }

    /// Whether packets keep waiting in stalls, and none are seen to wait for a link.
    pub fn only_stalls(&self, now: Instant) -> bool {
        self.clumps.are_habitual(now) && self.bottleneck.room().is_none() && self.width != Width::Filled
    }

    /// A datagram has come in a train with the last. When it really came is not known, so it is no sample.
    #[inline]
    pub fn note_follower(&mut self, bytes: usize) {
        self.step_bytes += bytes + FRAMING_BYTES;
        self.clumps.note_datagram(self.came_at);
        self.bottleneck.note_follower(bytes + FRAMING_BYTES);
    }

    /// Ends a step.
    pub fn review(&mut self, now: Instant, elapsed: Duration, traffic: Traffic) {
        let Traffic { bus, is_queued, is_late, is_all_read } = traffic;
        let windows = [self.quickest, self.earlier];
        let speed = self.quickest[0].max(self.earlier[0]);
        let arrived = std::mem::take(&mut self.step_bytes) as f64 / elapsed.as_secs_f64();
        self.arriving += (arrived - self.arriving) / 3.0;
        self.bottleneck.note_bus(bus);
        self.clumps.review(elapsed);
        self.queued_steps = self.queued_steps.saturating_add(1) * u8::from((is_queued && is_all_read) || is_late);
        if self.queued_steps >= STEPS_OF_QUEUE {
            self.wary_until = now + REMEMBERED_FOR;
            // Once lanes have merged, it gets all that the others do.
            self.is_shared =
                (self.is_shared && self.width == Width::Enough) || arrived.max(self.arriving) < speed * FILLING;
        }
        let wide = if self.is_shared && now < self.wary_until { WIDE_IF_SHARED } else { WIDE };
        let needed = bus * if self.width == Width::Enough { (wide + BARE) / 2.0 } else { wide };
        let is_certain = windows.into_iter().any(|it| least_speed(it) > needed && it[0] < bus * AMPLE);
        let is_wide = bus > IDLE && (is_certain || (now >= self.wary_until && speed > needed));
        self.wide_steps = self.wide_steps.saturating_add(1) * u8::from(is_wide);
        let filling = speed * if self.width == Width::Filled { FILLING / 1.5 } else { FILLING };
        self.width = if self.wide_steps >= STEPS_OF_PROOF {
            Width::Enough
        } else if !is_wide && (1.0..QUICKEST_MEASURED).contains(&speed) && self.arriving > filling {
            Width::Filled
        } else {
            Width::Unproven
        };
    }
}

/// A link gives the quickest pairs one speed. Jitter spreads them out, and raises even the least by more than that spread.
fn least_speed(quickest: [f64; QUICKEST]) -> f64 {
    quickest[0] * (quickest[0] / quickest[QUICKEST - 2].max(1.0)).powi(3)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::time::us;
    use crate::tuning::STEP;

    const CALM: Traffic = Traffic { bus: 1e6, is_queued: false, is_late: false, is_all_read: true };

    /// For a second, each step brings twelve packets of 1,000 bytes this far apart.
    fn width_after(meter: &mut WidthMeter, gap: Duration, traffic: Traffic) -> Width {
        let start = meter.came_at + STEP;
        for now in (0..40).map(|step| start + STEP * step) {
            (0..12).for_each(|packet| meter.note_datagram(now + gap * packet, 1000 - FRAMING_BYTES));
            meter.review(now + STEP, STEP, traffic);
        }
        meter.get()
    }

    #[test]
    fn pairs_show_whether_the_bus_would_fit() {
        let meter = &mut WidthMeter::default();
        let widths = [2000, 500, 2000].map(|gap| width_after(meter, us(gap), CALM));
        assert_eq!(widths, [Width::Filled, Width::Enough, Width::Filled]);
    }
}
