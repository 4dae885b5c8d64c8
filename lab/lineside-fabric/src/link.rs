//! One direction of one of a workload's links, as far as its faults change it.
//!
//! A link without a fault takes no time and never fills: the fabric's own delays are already longer than a real
//! link's. Chance comes from hashing the packet's name, not from a generator, so that every switch with hosts in
//! a rack sees that rack's uplink lose the same packets.

use lineside_workload::{self as workload, Effect, Nanos, Plan, Span, Target, nanos};
use xxhash_rust::xxh3::xxh3_64_with_seed;
use zerocopy::IntoBytes;

use crate::packet::{Packet, Recipient};

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Direction {
    Down,
    Up,
}

/// What a link does with a packet.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Fate {
    Arrives { at: Nanos, twice: bool },
    Lost,
    QueueFull,
}

pub(crate) struct Link {
    faults: Vec<Fault>,
    gbit: f64,
    buffer_kib: f64,
    delay_us: f64,
    /// When the queue will be empty.
    free_at: Nanos,
}

struct Fault {
    span: Span,
    effect: workload::Link,
    seed: u64,
    /// The present or next outage, if loss comes in bursts.
    outage: Span,
}

/// A uniform draw from (0, 1) that depends only on its arguments.
fn chance(seed: u64, about: [u64; 2]) -> f64 {
    ((xxh3_64_with_seed(about.as_bytes(), seed) >> 12) as f64 + 0.5) / (1u64 << 52) as f64
}

impl Link {
    pub(crate) fn new(plan: &Plan, target: Target, direction: Direction) -> Self {
        let mut found: Vec<_> = plan.faults.iter().enumerate().filter(|(_, fault)| fault.target == target).collect();
        found.sort_by_key(|(_, fault)| fault.entry);
        let faults = found.into_iter().filter_map(|(index, fault)| {
            let Effect::Link(effect) = fault.effect else { return None };
            let applies = if direction == Direction::Down { effect.down } else { effect.up };
            let seed = xxh3_64_with_seed([index as u64, direction as u64].as_bytes(), plan.seed);
            let outage = Span { from: fault.span.from, until: fault.span.from };
            applies.then_some(Fault { span: fault.span, effect, seed, outage })
        });
        let network = &plan.network;
        let (gbit, buffer_kib) = match target {
            Target::Rack(_) => (network.uplink_gbit, network.uplink_buffer_kib()),
            _ => (network.host_gbit, network.buffer_kib),
        };
        Self { faults: faults.collect(), gbit, buffer_kib, delay_us: network.delay_us, free_at: Nanos::MIN }
    }

    pub(crate) fn cross(&mut self, now: Nanos, packet: &Packet<'_>) -> Fate {
        let Some(left_queue) = self.enqueue(now, packet.wire_bytes()) else { return Fate::QueueFull };
        let name = xxh3_64_with_seed(packet.label.from.as_bytes(), packet.label.serial.into());
        let (mut wire_us, mut held, mut twice) = (0.0, 0, false);
        for fault in self.faults.iter_mut().filter(|fault| fault.span.contains(left_queue)) {
            let (effect, seed) = (fault.effect, fault.seed);
            let happens = |what, probability| probability > 0.0 && chance(seed, [name, what]) < probability;
            let is_stopped = effect.stops(packet.payload.len(), matches!(packet.label.to, Recipient::Group(_)));
            if is_stopped || if effect.burst_ms > 0.0 { fault.is_out(left_queue) } else { happens(0, effect.loss) } {
                return Fate::Lost;
            }
            twice |= happens(1, effect.duplicate);
            if happens(2, effect.reorder) {
                held += nanos(effect.reorder_ms / 1e3 * chance(seed, [name, 3]));
            }
            wire_us = effect.delay_us.map_or(wire_us, |delay_us| (delay_us - self.delay_us).max(0.0));
        }
        Fate::Arrives { at: left_queue + (wire_us * 1e3) as Nanos + held, twice }
    }

    /// When a packet leaves the queue, if there is room for it.
    fn enqueue(&mut self, now: Nanos, bytes: usize) -> Option<Nanos> {
        let active = || self.faults.iter().filter(|fault| fault.span.contains(now)).map(|fault| &fault.effect);
        let gbit = active().filter_map(|effect| effect.gbit).next_back();
        let buffer_kib = active().filter_map(|effect| effect.buffer_kib).next_back();
        let starts = self.free_at.max(now);
        if gbit.is_none() && buffer_kib.is_none() {
            return Some(starts);
        }
        let bytes_per_ns = gbit.unwrap_or(self.gbit) / 8.0;
        if (starts - now) as f64 * bytes_per_ns + bytes as f64 > buffer_kib.unwrap_or(self.buffer_kib) * 1024.0 {
            return None;
        }
        self.free_at = starts + (bytes as f64 / bytes_per_ns) as Nanos;
        Some(self.free_at)
    }
}

impl Fault {
    fn is_out(&mut self, now: Nanos) -> bool {
        let (loss, burst_s) = (self.effect.loss, self.effect.burst_ms / 1e3);
        while loss > 0.0 && self.outage.until <= now {
            let gap_s = -chance(self.seed, [self.outage.until as u64, 4]).ln() * burst_s * (1.0 - loss) / loss;
            let from = self.outage.until.saturating_add(nanos(gap_s));
            self.outage = Span { from, until: from.saturating_add(nanos(burst_s).max(1)) };
        }
        self.outage.contains(now)
    }
}

#[cfg(test)]
mod tests {
    use std::net::SocketAddrV4;

    use lineside_workload::{MILLISECOND, Scale, Workload};

    use super::*;
    use crate::packet::{Endpoint, Label, Reach, host_address};

    const PACKETS: usize = 100_000;
    const APART: Nanos = 100_000;

    /// What a rack's uplink with this fault does to 10 s of packets of 1,000 bytes: 80 Mbit/s.
    fn fates(fault: &str, direction: Direction) -> Vec<Fate> {
        let text = format!(
            "duration_s = 20\nfeed = [{{ name = 'f', publishers = 1, racks = [0, 0], topics = 8, rate = 8 }}]\n\
             desks = [{{ name = 'd', count = 1, racks = [1, 1], topics = 8 }}]\n\
             fault = [{{ kind = 'link', on = 'racks', {fault} }}]"
        );
        let plan = Plan::new(&Workload::parse(&text).unwrap(), Scale::default());
        let mut link = Link::new(&plan, Target::Rack(1), direction);
        let from = Endpoint::from_address(SocketAddrV4::new(host_address(0), 1)).unwrap();
        let cross = |serial: u32| {
            let label = Label { from, to: Recipient::Group(1), reach: Reach::Everywhere, serial, sent_us: None };
            link.cross(Nanos::from(serial) * APART, &Packet { label, payload: &[0; 934] })
        };
        (0..PACKETS as u32).map(cross).collect()
    }

    fn share(fates: &[Fate], is_counted: impl Fn(&Fate) -> bool) -> f64 {
        fates.iter().filter(|fate| is_counted(fate)).count() as f64 / fates.len() as f64
    }

    fn delays(fates: &[Fate]) -> impl Iterator<Item = Nanos> {
        (0..).zip(fates).filter_map(|(nth, fate)| match fate {
            Fate::Arrives { at, .. } => Some(at - nth * APART),
            _ => None,
        })
    }

    #[test]
    fn loss_has_the_rate_and_the_direction_asked_for() {
        assert!((0.009..0.011).contains(&share(&fates("loss = 0.01", Direction::Down), |&fate| fate == Fate::Lost)));
        assert_eq!(share(&fates("loss = 0.01", Direction::Up), |&fate| fate == Fate::Lost), 0.0);
    }

    #[test]
    fn bursts_lose_everything_for_their_length() {
        let fates = fates("loss = 0.1, burst_ms = 2", Direction::Down);
        assert!((0.08..0.12).contains(&share(&fates, |&fate| fate == Fate::Lost)));
        let runs = fates.split(|&fate| fate != Fate::Lost).map(<[Fate]>::len).filter(|&len| len > 0);
        assert_eq!(runs.min(), Some(20));
    }

    #[test]
    fn a_slow_link_passes_its_speed_after_its_buffer_s_delay() {
        let fates = fates("gbit = 0.02, buffer_kib = 100", Direction::Down);
        assert!((0.74..0.76).contains(&share(&fates, |&fate| fate == Fate::QueueFull)));
        assert_eq!(delays(&fates).max().unwrap() / MILLISECOND, 40);
    }

    #[test]
    fn packets_are_delayed_held_back_and_doubled() {
        let fates = fates("delay_us = 5025, reorder = 0.1, reorder_ms = 3, duplicate = 0.2", Direction::Down);
        assert_eq!(delays(&fates).min(), Some(5 * MILLISECOND));
        assert_eq!(delays(&fates).max().unwrap() / MILLISECOND, 7);
        assert!((9_000..11_000).contains(&delays(&fates).filter(|&delay| delay > 5 * MILLISECOND).count()));
        assert!((0.19..0.21).contains(&share(&fates, |fate| matches!(fate, Fate::Arrives { twice: true, .. }))));
    }
}
