//! How much a bus was asked to do in some span of a run.

use lineside_workload::Span;

use crate::judge::audit::Audit;
use crate::judge::world::World;

/// What was scheduled in a span, by publishers that were alive, on topics that desks held in the middle of it.
#[derive(Default)]
pub(super) struct Offer {
    pub(super) messages: u64,
    /// The same, counted for each desk that wanted them.
    pub(super) pairs: u64,
}

impl Offer {
    pub(super) fn during(span: Span, world: &World, audits: &[Audit]) -> Offer {
        let (plan, middle) = (world.plan, span.from.midpoint(span.until));
        let mut holders = vec![0; plan.topics.len()];
        for audit in audits {
            let held = audit.record.holdings.iter().filter(|holding| audit.held(holding).contains(middle));
            held.for_each(|holding| holders[holding.topic] += 1);
        }
        let mut offer = Offer::default();
        for (index, stream) in plan.streams.iter().enumerate().filter(|(_, stream)| holders[stream.topic] > 0) {
            let spans = world.lives[stream.publisher].iter().map(|life| life.span.overlap(span));
            for Span { from, until } in spans.filter(|span| !span.is_empty()) {
                let messages = plan.timetable(index).count_before(until) - plan.timetable(index).count_before(from);
                offer.messages += messages;
                offer.pairs += messages * holders[stream.topic];
            }
        }
        offer
    }
}
