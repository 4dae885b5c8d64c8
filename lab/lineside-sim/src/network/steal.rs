//! The queue of a link whose work is done by a program that keeps losing its processor, as a virtual machine's tunnel does.
//!
//! It sends nothing meanwhile, and no faster than usual afterwards. So it is narrower than it seems, its delay swings
//! widely long before it is full, and it overflows in long runs.

use std::collections::VecDeque;

use fastrand::Rng;
use lineside_workload::{Link, Nanos, Span};

use super::link::is_in_spell;

/// What one fault takes.
struct Thief {
    lasts: Span,
    share_and_ms: (f64, f64),
    /// The current or next time for which the link stops.
    spell: Span,
}

pub(super) struct StolenQueue {
    thieves: Vec<Thief>,
    rng: Rng,
    /// When each packet leaves and its time on the wire, and the sum of those.
    packets: VecDeque<(Nanos, Nanos)>,
    length: Nanos,
}

impl StolenQueue {
    /// There is none unless one of the faults steals time.
    pub fn new<'a>(faults: impl Iterator<Item = (Span, &'a Link)>, rng: Rng) -> Option<Self> {
        let thieves = Vec::from_iter(faults.filter(|(_, link)| link.steal > 0.0).map(|(lasts, link)| Thief {
            lasts,
            share_and_ms: (link.steal, link.steal_ms),
            spell: Span { from: lasts.from, until: lasts.from },
        }));
        (!thieves.is_empty()).then(|| Self { thieves, rng, packets: VecDeque::new(), length: 0 })
    }

    /// When a packet that takes `length` on the wire leaves, unless the queue would then take over `depth` to send.
    pub fn enqueue(&mut self, now: Nanos, length: Nanos, depth: Nanos) -> Option<Nanos> {
        while let Some((_, sent)) = self.packets.pop_front_if(|(sent_at, _)| *sent_at <= now) {
            self.length -= sent;
        }
        if self.length + length > depth {
            return None;
        }
        let mut begins_at = self.packets.back().map_or(now, |last| last.0);
        while let Some(ends_at) = self.end_of_stop(begins_at) {
            begins_at = ends_at;
        }
        self.length += length;
        self.packets.push_back((begins_at + length, length));
        Some(begins_at + length)
    }

    fn end_of_stop(&mut self, at: Nanos) -> Option<Nanos> {
        let mut active = self.thieves.iter_mut().filter(|it| it.lasts.contains(at));
        active.find_map(|it| is_in_spell(&mut it.spell, at, it.share_and_ms, &mut self.rng).then_some(it.spell.until))
    }
}
