//! Recovery must not feed overload, and must not take from live data the thread that it needs.

mod rules;

use std::sync::Arc;

use lineside_check::Report;
use lineside_sim::{Charges, Options, simulate};
use lineside_workload::{Plan, Scale, Workload};

fn judged(text: &str, charges: Charges) -> Report {
    let plan = Arc::new(Plan::new(&Workload::parse(text).unwrap(), Scale::default()));
    simulate(&plan, &Options { charges, ..Options::default() }, |_| {}).unwrap().report(&plan)
}

/// The group called `rest` has no fault, so it is late only if the publisher is, and then `publish` would wait.
#[track_caller]
fn assert_rest_freeze_below(report: &Report, limit_ms: f64) {
    rules::assert_promises(report);
    let rest = report.desk_groups.iter().find(|it| it.name == "rest").expect("there is such a group");
    assert!(rest.healthy_lost == 0 && rest.freeze_ms.is_some_and(|ms| ms < limit_ms), "{}: {report}", rules::FREEZE);
}

/// The feed takes two thirds of the publisher's core. It used to pass for a file, and fall 2.7 s behind.
#[test]
fn desks_back_from_cuts_do_not_hold_up_a_busy_publisher() {
    let text = r#"
        duration_s = 16
        feed = [{ name = "position", publishers = 1, racks = [0, 0], topics = 8, rate = 20000, zipf = 0 }]
        desks = [
            { name = "cut", count = 16, racks = [1, 1], topics = 2, interest = "uniform" },
            { name = "rest", count = 4, racks = [1, 1], topics = 8 },
        ]
        fault = [
            { kind = "link", on = "desks", loss = 0.01 },
            { kind = "link", on = "cut", dir = "both", loss = 1, at_s = 2, for_s = 4, stagger_s = 3 },
        ]
    "#;
    assert_rest_freeze_below(&judged(text, Charges { send_ns: 1.4e5, receive_ns: 1e5, ..Charges::default() }), 1000.0);
}

/// The NAKs of the lossy desks would take several cores. The feed used to fall 4 s behind.
#[test]
fn lossy_desks_do_not_hold_up_a_publisher_that_reads_slowly() {
    let text = r#"
        duration_s = 8
        feed = [{ name = "position", publishers = 1, racks = [0, 0], topics = 8, rate = 30000, zipf = 0 }]
        desks = [
            { name = "lossy", count = 24, racks = [1, 1], topics = 2, interest = "uniform" },
            { name = "rest", count = 8, racks = [2, 2], topics = 2, interest = "uniform" },
        ]
        fault = [{ kind = "link", on = "lossy", loss = 0.15, at_s = 2, for_s = 5 }]
    "#;
    let report = judged(text, Charges { nak_ns: 6e5, ..Charges::default() });
    assert_rest_freeze_below(&report, 500.0);
    rules::assert_no_loss(&report);
}

/// NAKs would take two thirds of the publisher's core. They are far below any fixed rate, and are not read late.
#[test]
fn a_publisher_goes_over_to_parity_by_what_naks_cost_it() {
    let text = r#"
        duration_s = 3
        feed = [{ name = "position", publishers = 1, racks = [0, 0], topics = 8, rate = 20000, zipf = 0 }]
        desks = [{ name = "rest", count = 40, racks = [1, 1], topics = 8 }]
        fault = [{ kind = "link", on = "desks", loss = 0.02 }]
    "#;
    let report = judged(text, Charges { nak_ns: 1.3e5, ..Charges::default() });
    rules::assert_no_loss(&report);
    assert!(report.publishers.cores_max.is_some_and(|cores| cores < 0.5), "NAKs took its core: {report}");
}
