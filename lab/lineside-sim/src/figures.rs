//! The figures of one run in one line, by which two builds are compared.

use lineside_check::Report;
use lineside_workload::Plan;

/// The report's main figures, as `name=value` with spaces between.
pub fn figures(plan: &Plan, report: &Report) -> String {
    let figure = |value: Option<f64>| value.map_or("inf".to_owned(), |value| format!("{value:.2}"));
    // The report's own freeze also counts a desk with a fault, from a window and 2 s after it.
    let is_spared = |process| !plan.faults_of(process).any(|it| plan.impairment_by(it).is_some() && it.span.from > 0);
    let bystanders = plan.processes().zip(&report.processes).filter(|(process, _)| is_spared(*process));
    let freezes = bystanders.flat_map(|(_, it)| [&it.latency, &it.narrow]).flatten().filter(|it| it.healthy_pairs > 0);
    let bystander_ms = freezes.map(|it| it.freeze_ms.unwrap_or(f64::INFINITY)).fold(0.0, f64::max);
    let last = report.faults.last();
    let rules = report.instabilities().iter().map(|failure| format!("{:?}", failure.rule));
    format!(
        "passed={} violations={} nofault={} lost={} notices={} needless={} bystander={bystander_ms:.0} p999={} \
         catchup={} par={} wire={} naks={} shared={} rules={}",
        u8::from(report.passed()),
        report.violations,
        report.lost_with_no_fault,
        report.owed_lost,
        report.notices,
        u8::from(report.needless_loss.is_some()),
        figure(report.worst_p999_ms),
        figure(last.map_or(Some(0.0), |fault| fault.catch_up_s)),
        figure(last.map_or(Some(0.0), |fault| fault.par_s)),
        figure(report.desk_wire_ratio),
        report.max_naks_per_s.unwrap_or_default(),
        figure(report.naks_per_shared_loss.or(Some(0.0))),
        Vec::from_iter(rules).join(","),
    )
}
