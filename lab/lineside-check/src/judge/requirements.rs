//! Holds a report to its workload's `[require]` table.

use lineside_workload::Requirements;

use crate::report::Report;

/// Each requirement that was missed. One that the run gave nothing to judge by is missed too.
pub(super) fn unmet(required: Requirements, report: &Report) -> Vec<String> {
    let narrow_freeze_ms = report.narrow.as_ref().and_then(|narrow| narrow.all.freeze_ms);
    let bounds = [
        ("worst_p999_ms", required.worst_p999_ms, report.worst_p999_ms),
        ("start_freeze_ms", required.start_freeze_ms, report.start_freeze_ms),
        ("later_freeze_ms", required.later_freeze_ms, report.later_freeze_ms),
        ("narrow_freeze_ms", required.narrow_freeze_ms, narrow_freeze_ms),
    ];
    let over = bounds.into_iter().filter_map(|(key, bound_ms, found_ms)| match (bound_ms?, found_ms) {
        (bound_ms, Some(found_ms)) => (found_ms > bound_ms).then(|| format!("{key} was {found_ms:.3}, not {bound_ms}")),
        (_, None) => Some(format!("{key} was infinite, or had no messages")),
    });
    let isolation = match &report.isolation {
        _ if !required.isolation => None,
        Some(isolation) => (!isolation.is_kept()).then(|| format!("isolation was {isolation}")),
        None => Some("isolation had no desk to judge".to_owned()),
    };
    over.chain(isolation).collect()
}
