//! Is a desk told once of each publisher that it refuses, and of no other?

use lineside_workload::{Nanos, SECOND, Spans};

use super::world::World;
use crate::record::SubscriberRecord;
use crate::violation::{Breach, Violations};

const TOLD_WITHIN: Nanos = 2 * SECOND;

/// `impaired` is by publisher, and has the desk's own impairment too.
pub(super) fn check(world: &World, record: &SubscriberRecord, impaired: &[Spans], violations: &mut Violations) {
    let plan = world.plan;
    for (publisher, impaired) in impaired.iter().enumerate() {
        let told = Vec::from_iter(record.offences.iter().filter(|it| it.publisher == publisher).map(|it| it.at));
        let is_refused = plan.refuses(record.subscriber, publisher);
        let due = || {
            let in_sight = world.followed(record, publisher, impaired);
            in_sight.iter().filter(|it| it.until - it.from > TOLD_WITHIN).map(|it| it.from + TOLD_WITHIN).min()
        };
        let (at, why) = match told[..] {
            [at, ..] if !is_refused => (at, "was called an offender, and is none"),
            [_, at, ..] => (at, "was called an offender twice"),
            _ => match is_refused.then(due).flatten().filter(|&due| told.first().is_none_or(|&at| at > due)) {
                Some(due) => (due, "had not been called an offender"),
                None => continue,
            },
        };
        let (desk, name) = (&plan.subscribers[record.subscriber].name, &plan.publishers[publisher].name);
        violations.add(Breach::OffenceMistold, desk, at, format_args!("{name} {why}"));
    }
}
