//! The rule that a bus goes back to normal: its packets and its tail after trouble, against those before.

use lineside_workload::{Nanos, START, Span, seconds};

use super::offer::Offer;
use super::terms::Terms;
use crate::desk::interval_length;
use crate::histogram::Histogram;
use crate::judge::audit::Audit;
use crate::judge::world::World;
use crate::record::Run;
use crate::usage::TICK;

/// Packets and p99.9 may be this much higher. The messages that are published and wanted may differ by as much.
const TOLERANCE: f64 = 1.1;
/// Or p99.9 may be this much later.
const TOLERANCE_MS: f64 = 0.3;
/// With fewer, a p99.9 rests on under ten pairs.
const FEWEST_PAIRS: u64 = 10_000;
/// With fewer, one large message can double the count.
const FEWEST_PACKETS: u64 = 1_000;

/// A time in which nothing should be the matter.
#[derive(Default)]
struct Calm {
    length_s: f64,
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
    let mut pass_over = |what: &str, why: &str| unjudged.push(format!("{what}, since {why}"));
    let times = terms.calm_times().unwrap_or_else(|why| {
        pass_over("being back to normal", why);
        None
    })?;
    if times[1].until > terms.plan.duration {
        pass_over("being back to normal", "the feeds stop too soon");
        return None;
    }
    let offered =
        times.map(|span| Offer::during(span, world, audits).messages as f64 / seconds(span.until - span.from));
    let load = if offered == [0.0; 2] { 1.0 } else { offered[1] / offered[0] };
    if !(1.0 / TOLERANCE..=TOLERANCE).contains(&load) {
        pass_over("being back to normal", "the load is not what it was");
        return None;
    }

    let calm = |span| Calm::of(terms, audits, run, span);
    let [before, after] = times.map(calm);
    let length = interval_length(terms.plan);
    let intervals = times.map(|span| {
        (span.from..span.until)
            .step_by(length as usize)
            .map(|from| calm(Span { from, until: from + length }))
            .collect::<Vec<_>>()
    });
    // Gives the figure before and after, and in words the range of its intervals, which shows if an excess lasts.
    let compare = |figure: fn(&Calm) -> f64, digits: usize| {
        let [[low_before, high_before], [low_after, high_after]] = intervals.each_ref().map(|intervals| {
            intervals.iter().map(figure).fold([f64::INFINITY, 0.0], |[low, high], own| [own.min(low), own.max(high)])
        });
        let [was, is] = [&before, &after].map(figure);
        let ranges = format!(
            "{low_after:.digits$} to {high_after:.digits$} against {low_before:.digits$} to {high_before:.digits$}"
        );
        (was, is, format!("{is:.digits$} against {was:.digits$} (by interval, {ranges})"))
    };

    let mut failures = Vec::new();
    let (was, is, words) = compare(|calm| calm.packets as f64 / calm.length_s, 0);
    if before.packets.max(after.packets) < FEWEST_PACKETS {
        pass_over("packets being back to normal", "there are too few");
    } else if is > TOLERANCE * was * load.max(1.0) {
        failures.push(format!("packets a second were {words}"));
    }
    let (was, is, words) = compare(|calm| calm.latencies.quantile_ms(0.999).unwrap_or(f64::INFINITY), 2);
    if before.latencies.pairs() < FEWEST_PAIRS {
        pass_over("p99.9 being back to normal", "there are too few deliveries");
    } else if is > (TOLERANCE * was).max(was + TOLERANCE_MS) {
        failures.push(format!("p99.9 in ms was {words}"));
    }
    (!failures.is_empty()).then(|| format!("from {:.1} s, {}", seconds(times[1].from), failures.join(", and ")))
}

impl Calm {
    fn of(terms: &Terms, audits: &[Audit], run: &Run, span: Span) -> Calm {
        let place =
            |length: Nanos| (((span.from - START) / length) as usize, ((span.until - span.from) / length) as usize);
        let mut calm = Calm { length_s: seconds(span.until - span.from), ..Calm::default() };
        let (first, count) = place(interval_length(terms.plan));
        for audit in audits.iter().filter(|audit| can_be_normal(terms, audit.record.subscriber)) {
            audit.record.timing.intervals.iter().skip(first).take(count).for_each(|own| calm.latencies.merge(own));
        }
        let (first, count) = place(TICK);
        let ticks = run.usage.iter().flat_map(|usage| usage.ticks.iter().skip(first).take(count));
        calm.packets = ticks.flat_map(|tick| tick.sent).map(|flow| flow.packets).sum();
        calm
    }
}

/// Whether a desk's paths have room once any overload is over.
fn can_be_normal(terms: &Terms, desk: usize) -> bool {
    (0..terms.plan.publishers.len()).all(|publisher| terms.physics.ends_with_room_between(publisher, desk))
}
