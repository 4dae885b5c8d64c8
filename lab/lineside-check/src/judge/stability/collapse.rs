//! The rule for load beyond feasible: deliveries may stop growing, but they must not fall.

use lineside_workload::{FOREVER, START, Span, Spans, seconds};

use super::offer::Offer;
use super::terms::Terms;
use crate::desk::interval_length;
use crate::judge::audit::Audit;
use crate::judge::world::World;

/// The share of their best that deliveries must keep.
const KEPT: f64 = 0.9;
/// A steady load varies by chance. One this close to another counts as no lower.
const AS_HIGH: f64 = 0.99;

/// Pairs in one interval.
struct Tally {
    span: Span,
    offered: f64,
    delivered: f64,
}

/// Gives the deepest fall in deliveries, if there was one.
pub(super) fn judge(terms: &Terms, world: &World, audits: &[Audit]) -> Option<String> {
    let (plan, overload) = (terms.plan, terms.physics.overload?.span);
    let length = interval_length(plan);
    // A fault stops deliveries by itself.
    let struck = plan.faults.iter().filter(|fault| plan.impairment_by(fault).is_some());
    let struck = struck.filter(|fault| fault.span.from > 0 || fault.span.until < FOREVER);
    let struck: Spans =
        struck.map(|fault| Span { until: fault.span.until.max(fault.span.from + 1), ..fault.span }).collect();
    let spans = (START..overload.until).step_by(length as usize).map(|from| Span { from, until: from + length });
    let calm = spans.enumerate().filter(|&(_, span)| span.until <= plan.duration && struck.gaps_in(span) == [span]);
    let tallies: Vec<Tally> = calm.map(|(index, span)| Tally::of(world, audits, index, span)).collect();

    let beyond = tallies.iter().enumerate().filter(|(_, tally)| tally.span.until > overload.from);
    let falls = beyond.map(|(index, now)| {
        let lighter = tallies[..index].iter().filter(|earlier| now.offered >= AS_HIGH * earlier.offered);
        // Catching up can deliver more than is offered, and sets no standard.
        (now, lighter.map(|earlier| earlier.delivered.min(earlier.offered)).fold(0.0, f64::max))
    });
    let falls = falls.filter(|(now, best)| now.delivered < KEPT * best);
    let (now, best) = falls.min_by(|a, b| (a.0.delivered / a.1).total_cmp(&(b.0.delivered / b.1)))?;
    let [delivered, best] = [now.delivered, best].map(|pairs| pairs / seconds(length));
    Some(format!(
        "{delivered:.0} deliveries a second from {:.1} s, after {best:.0} under no more load",
        seconds(now.span.from)
    ))
}

impl Tally {
    fn of(world: &World, audits: &[Audit], index: usize, span: Span) -> Tally {
        let delivered =
            audits.iter().filter_map(|audit| audit.record.timing.intervals.get(index)).map(|own| own.pairs());
        Tally {
            span,
            offered: Offer::during(span, world, audits).pairs as f64,
            delivered: delivered.sum::<u64>() as f64,
        }
    }
}
