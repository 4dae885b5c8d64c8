//! A desk whose port carries a fifth of its feeds loses most of them, and must be told so in time.

use std::sync::Arc;

use lineside_sim::{Options, simulate};
use lineside_workload::{Plan, Scale, Workload};

#[test]
fn a_desk_whose_lanes_crowd_out_the_heartbeats_has_its_loss_notices_on_time() {
    let text = r#"
        duration_s = 30
        feed = [{ name = "position", publishers = 4, racks = [0, 0], topics = 64, rate = 5000, zipf = 1.2 }]
        desks = [
            { name = "hopeless", count = 1, racks = [1, 1], topics = 64 },
            { name = "rest", count = 3, racks = [1, 1], topics = 16 },
        ]
        fault = [{ kind = "link", on = "hopeless", gbit = 0.002, buffer_kib = QUEUE, at_s = 2 }]
    "#;
    for (seed, queue_kib) in [(11, "64"), (12, "384")] {
        let workload = Workload { seed, ..Workload::parse(&text.replace("QUEUE", queue_kib)).unwrap() };
        let plan = Arc::new(Plan::new(&workload, Scale::default()));
        let report = simulate(&plan, &Options::default(), |_| {}).unwrap().report(&plan);
        assert!(report.kept_promises() && report.owed_lost > 50_000, "{queue_kib} KiB: {report}");
    }
}

/// The backlog is published in one instant, and then paced. Its first message must not wait for the window of its last.
#[test]
fn the_backlog_of_a_publishers_pause_has_its_loss_notices_a_window_after_it_was_sent() {
    let text = r#"
        duration_s = 15
        feed = [{ name = "position", publishers = 1, racks = [0, 0], topics = 16, rate = 2000 }]
        desks = [
            { name = "hopeless", count = 1, racks = [1, 1], topics = 16 },
            { name = "site", count = 3, racks = [2, 2], topics = 16 },
        ]
        fault = [
            { kind = "link", on = "hopeless", gbit = 0.002, buffer_kib = 16, at_s = 1 },
            { kind = "link", on = "racks", pick = [2, 2], gbit = 0.007, buffer_kib = 64 },
            { kind = "pause", on = "publishers", at_s = 3, for_s = 0.75 },
        ]
    "#;
    for seed in 21..=24 {
        let workload = Workload { seed, ..Workload::parse(text).unwrap() };
        let plan = Arc::new(Plan::new(&workload, Scale::default()));
        let report = simulate(&plan, &Options::default(), |_| {}).unwrap().report(&plan);
        assert!(report.kept_promises() && report.owed_lost > 10_000, "seed {seed}: {report}");
    }
}
