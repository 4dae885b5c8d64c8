//! Catch-up through a path that cannot carry it at the speed that every desk would like.

use std::sync::Arc;

use lineside_check::judge;
use lineside_sim::{Options, simulate};
use lineside_workload::{Plan, Scale, Workload};

/// The publisher's link has room for its feed fifteen times over, but not once for each of 150 desks. Served one by
/// one they filled that link for good, and took with them the ten desks that had never been cut off.
#[test]
fn a_crowd_behind_one_bottleneck_catches_up_and_harms_nobody() {
    let text = r#"
        duration_s = 6
        window_s = 3
        network = { host_gbit = 0.5, buffer_kib = 16384, delay_us = 400, jitter_us = 400 }
        feed = [{ name = "position", publishers = 1, racks = [0, 0], topics = 48, rate = 15000, zipf = 0.8 }]
        desks = [
            { name = "near", count = 100, racks = [1, 3], topics = 36 },
            { name = "far", count = 50, racks = [4, 5], topics = 12 },
            { name = "other", count = 10, racks = [6, 6], topics = 24 },
        ]
        fault = [
            { kind = "link", on = "desks", dir = "both", loss = 0.01 },
            { kind = "link", on = "racks", pick = [1, 5], dir = "both", loss = 1, at_s = 2, for_s = 0.7 },
        ]
    "#;
    let plan = Arc::new(Plan::new(&Workload::parse(text).unwrap(), Scale::default()));
    let report = judge(&plan, &simulate(&plan, &Options::default(), |_| {}).unwrap().run);
    assert!(report.passed() && report.owed_lost == 0, "{report}");
    assert!(report.freeze_ms.is_some_and(|freeze_ms| freeze_ms < 250.0), "{report}");
}
