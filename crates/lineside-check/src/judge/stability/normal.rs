//! The rule that a bus goes back to normal: its packets and its tail after trouble, against those before.

use lineside_workload::{Nanos, START, Span, seconds};

use super::terms::Terms;
use crate::desk::interval_length;
use crate::histogram::Histogram;
use crate::judge::World;
use crate::judge::audit::Audit;
use crate::record::Run;
use crate::usage::TICK;

/// Packets and p99.9 may be this much higher. The messages published may differ by as much.
const TOLERANCE: f64 = 1.1;
/// Or p99.9 may be this much later.
const TOLERANCE_MS: f64 = 0.3;
/// With fewer, a p99.9 rests on under ten pairs.
const FEWEST_PAIRS: u64 = 10_000;
/// With fewer, chance alone moves a count by a good part of the tolerance.
const FEWEST_PACKETS: u64 = 1_000;

/// A time in which nothing should be the matter.
struct Calm {
    from_s: f64,
    length_s: f64,
    published: u64,
    packets: u64,
    latencies: Histogram,
}

/// Gives what was not back to normal, and notes what could not be compared.
pub(super) fn judge(
    terms: &Terms,
    world: &World,
    audits: &[Audit],
    run: &Run,
    unjudged: &mut Vec<String>,
) -> Option<String> {
    let mut pass_over = |what: &str, why: &str| unjudged.push(format!("{what} back to normal, since {why}"));
    let times = terms.calm_times().unwrap_or_else(|why| {
        pass_over("being", why);
        None
    })?;
    if times[1].until > terms.plan.duration {
        pass_over("being", "the feeds stop too soon");
        return None;
    }
    let [before, after] = times.map(|span| Calm::of(terms, world, audits, run, span));
    let load = (after.published as f64 / after.length_s) / (before.published as f64 / before.length_s);
    if !(1.0 / TOLERANCE..=TOLERANCE).contains(&load) && before.published + after.published > 0 {
        pass_over("being", "the load is not what it was");
        return None;
    }

    let mut failures = Vec::new();
    let [packets_before, packets_after] = [&before, &after].map(|calm| calm.packets as f64 / calm.length_s);
    if before.packets.max(after.packets) < FEWEST_PACKETS {
        pass_over("packets being", "there are too few");
    } else if packets_after > TOLERANCE * packets_before * load.max(1.0) {
        failures.push(format!("{packets_after:.0} packets a second against {packets_before:.0}"));
    }
    let [tail_before, tail_after] =
        [&before, &after].map(|calm| calm.latencies.quantile_ms(0.999).unwrap_or(f64::INFINITY));
    if before.latencies.pairs() < FEWEST_PAIRS {
        pass_over("p99.9 being", "there are too few deliveries");
    } else if tail_after > (TOLERANCE * tail_before).max(tail_before + TOLERANCE_MS) {
        failures.push(format!("a p99.9 of {tail_after:.2} ms against {tail_before:.2}"));
    }
    (!failures.is_empty()).then(|| format!("from {:.1} s there was {}", after.from_s, failures.join(", and ")))
}

impl Calm {
    fn of(terms: &Terms, world: &World, audits: &[Audit], run: &Run, span: Span) -> Calm {
        let plan = terms.plan;
        let place =
            |length: Nanos| (((span.from - START) / length) as usize, ((span.until - span.from) / length) as usize);
        let mut latencies = Histogram::default();
        let (first, count) = place(interval_length(plan));
        for audit in audits.iter().filter(|audit| can_be_normal(terms, audit.record.subscriber)) {
            audit.record.timing.intervals.iter().skip(first).take(count).for_each(|own| latencies.merge(own));
        }
        let (first, count) = place(TICK);
        let ticks = run.usage.iter().flat_map(|usage| usage.ticks.iter().skip(first).take(count));
        Calm {
            from_s: seconds(span.from),
            length_s: seconds(span.until - span.from),
            published: (0..plan.streams.len()).map(|stream| world.published(stream, span)).sum(),
            packets: ticks.flat_map(|tick| tick.sent).map(|flow| flow.packets).sum(),
            latencies,
        }
    }
}

/// Whether a desk's paths have room once any overload is over.
fn can_be_normal(terms: &Terms, desk: usize) -> bool {
    (0..terms.plan.publishers.len()).all(|publisher| terms.physics.ends_with_room_between(publisher, desk))
}
