//! Paths that hide from a desk what it needs to know: that they are full, that they are not, or what has expired.

use std::sync::Arc;

use lineside_check::Report;
use lineside_sim::{Options, simulate};
use lineside_workload::{Plan, Scale, Workload};

fn run(seed: u64, text: &str) -> Report {
    let plan = Arc::new(Plan::new(&Workload { seed, ..Workload::parse(text).unwrap() }, Scale::default()));
    simulate(&plan, &Options::default(), |_| {}).unwrap().report(&plan)
}

/// A policer shows no queue, and with many publishers the others' lanes keep the port full.
#[test]
fn loss_notices_are_on_time_at_a_port_that_carries_a_fifth_of_its_feeds_or_less() {
    for (publishers, port) in [(1, "policer_gbit = 0.0011"), (8, "gbit = 0.00055, buffer_kib = 60")] {
        let text = format!(
            r#"
            duration_s = 14
            window_s = 3
            feed = [{{ name = "position", publishers = {publishers}, racks = [0, 0], topics = 64, rate = 5000, zipf = 1.2 }}]
            desks = [
                {{ name = "hopeless", count = 2, racks = [1, 1], topics = 64 }},
                {{ name = "rest", count = 2, racks = [1, 1], topics = 4 }},
            ]
            fault = [{{ kind = "link", on = "desks", loss = 0.01 }}, {{ kind = "link", on = "hopeless", {port}, at_s = 2 }}]
            "#
        );
        let report = run(1, &text);
        assert!(report.kept_promises() && report.notices > 0, "{port}: {report}");
    }
}

/// Each longer spell looks like a queue on the way back, for which NAKs would be rationed.
#[test]
fn a_route_that_flaps_freezes_no_desk_for_half_a_second() {
    let text = r#"
        duration_s = 10
        feed = [{ name = "position", publishers = 2, racks = [0, 0], topics = 32, rate = 3000 }]
        desks = [
            { name = "site", count = 60, racks = [1, 1], topics = 12, interest = "uniform" },
            { name = "centre", count = 6, racks = [2, 2], topics = 12, interest = "uniform" },
        ]
        fault = [
            { kind = "link", on = "desks", dir = "both", loss = 0.02 },
            { kind = "link", on = "racks", pick = [1, 1], dir = "both", delay_us = 25000, at_s = 2, for_s = 0.7, repeat = 5, every_s = 1.5 },
        ]
    "#;
    let report = run(1, text);
    assert!(report.kept_promises() && report.freeze_ms.is_some_and(|ms| ms < 500.0), "{report}");
}

/// The jitter keeps packets in order, so it looks like a queue both ways, though no link is a hundredth full.
#[test]
fn desks_on_an_idle_path_with_jitter_and_short_outages_freeze_for_under_three_seconds() {
    let text = r#"
        duration_s = 20
        network = { jitter_us = 60000 }
        feed = [{ name = "position", publishers = 4, racks = [0, 0], topics = 32, rate = 8000 }]
        desks = [{ name = "dispatch", count = 4, racks = [1, 1], topics = 16 }]
        fault = [
            { kind = "link", on = "desks", dir = "both", loss = 0.01 },
            { kind = "link", on = "racks", pick = [1, 1], loss = 0.05, burst_ms = 60, at_s = 0 },
        ]
    "#;
    for seed in 1..=4 {
        let report = run(seed, text);
        assert!(report.kept_promises(), "{report}");
        assert!(report.freeze_ms.is_some_and(|freeze_ms| freeze_ms < 3000.0), "a desk froze: {report}");
    }
}
