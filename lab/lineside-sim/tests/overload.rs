//! Recovery must not feed overload, and must not take from live data the thread that it needs.

mod rules;

use std::ops::Range;
use std::sync::Arc;

use lineside_check::Report;
use lineside_sim::{Charges, Conditions, Options, Slowdown, simulate};
use lineside_workload::{Nanos, Plan, SECOND, Scale, Span, Workload};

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

/// Each packet costs `packet_cost` times what it usually does, and the desks of the group `crowd` are slowed as well.
fn judged_with_slow_crowd(text: &str, packet_cost: f64, (seconds, factor): (Range<Nanos>, f64)) -> Report {
    let plan = Arc::new(Plan::new(&Workload::parse(text).unwrap(), Scale::default()));
    let span = Span { from: seconds.start * SECOND, until: seconds.end * SECOND };
    let slowdown = Some(Slowdown { group: "crowd", span, factor });
    let options = Conditions { packet_cost, ..Conditions::default() }.options();
    simulate(&plan, &Options { slowdown, kernel_sockets: true, ..options }, |_| {}).unwrap().report(&plan)
}

/// The longest freeze of any desk in a group behind a narrow link, in ms. It is infinite if one has lost a message.
fn freeze_of(report: &Report, group: &str) -> f64 {
    let desks = report.processes.iter().filter(|it| it.name.starts_with(group));
    let freezes = desks.map(|it| it.narrow.as_ref().and_then(|it| it.freeze_ms).unwrap_or(f64::INFINITY));
    freezes.max_by(f64::total_cmp).expect("there is such a group")
}

/// The uplink carries twice the feeds. The desks read ahead, and need not leave their lanes.
#[test]
fn a_rack_that_was_overloaded_for_three_seconds_soon_catches_up() {
    let text = r#"
        duration_s = 15
        network = { socket_kib = 4096 }
        feed = [{ name = "position", publishers = 2, racks = [0, 0], topics = 16, rate = 8000, zipf = 0 }]
        desks = [{ name = "crowd", count = 12, racks = [1, 1], topics = 16 }]
        fault = [
            { kind = "link", on = "desks", loss = 0.01 },
            { kind = "link", on = "racks", pick = [1, 1], gbit = 0.035, buffer_kib = 213 },
        ]
    "#;
    let report = judged_with_slow_crowd(text, 50.0, (2..5, 12.0));
    rules::assert_no_loss(&report);
    assert!(freeze_of(&report, "crowd") < 6000.0, "they stayed behind: {report}");
}

/// The desks must leave their lanes, and the uplink has only half a feed to spare. They used to stay off them, and to fetch
/// less than the feeds.
#[test]
fn a_rack_that_has_left_its_lanes_behind_a_tight_link_goes_back_and_loses_nothing() {
    lineside_seeds::for_each_seed(1..3, |seed| {
        let text = format!(
            r#"
            seed = {seed}
            duration_s = 15
            network = {{ socket_kib = 4096 }}
            feed = [{{ name = "position", publishers = 2, racks = [0, 0], topics = 16, rate = 8000, zipf = 0 }}]
            desks = [{{ name = "crowd", count = 12, racks = [1, 1], topics = 16 }}]
            fault = [
                {{ kind = "link", on = "desks", loss = 0.01 }},
                {{ kind = "link", on = "racks", pick = [1, 1], gbit = 0.027, buffer_kib = 213 }},
            ]
            "#
        );
        rules::assert_no_loss(&judged_with_slow_crowd(&text, 50.0, (2..5, 30.0)));
    });
}

/// The slow desks need a third more than their cores for 14 s, and the uplink carries one and a half times the feeds.
#[test]
fn slow_desks_do_not_freeze_the_healthy_desks_of_their_rack() {
    let text = r#"
        duration_s = 20
        network = { socket_kib = 512 }
        feed = [{ name = "position", publishers = 2, racks = [0, 0], topics = 16, rate = 10000, zipf = 0 }]
        desks = [
            { name = "crowd", count = 12, racks = [1, 1], topics = 16 },
            { name = "healthy", count = 6, racks = [1, 1], topics = 8, interest = "uniform" },
        ]
        fault = [
            { kind = "link", on = "desks", loss = 0.01 },
            { kind = "link", on = "racks", pick = [1, 1], gbit = 0.0327, buffer_kib = 200 },
        ]
    "#;
    let report = judged_with_slow_crowd(text, 30.0, (2..16, 9.0));
    rules::assert_promises(&report);
    assert!(freeze_of(&report, "healthy") < 500.0, "{}: {report}", rules::FREEZE);
}

/// The crowd needs two thirds of the feeds beside their lanes and repairs, and the uplink carries twice the feeds.
#[test]
fn repairs_leave_a_crowd_that_is_back_from_a_cut_the_room_that_it_needs() {
    let text = r#"
        duration_s = 20
        feed = [{ name = "position", publishers = 4, racks = [0, 0], topics = 32, rate = 4000, zipf = 0 }]
        desks = [
            { name = "crowd", count = 32, racks = [1, 1], topics = 16, interest = "uniform" },
            { name = "healthy", count = 8, racks = [1, 1], topics = 16, interest = "uniform" },
        ]
        fault = [
            { kind = "link", on = "desks", loss = 0.01 },
            { kind = "link", on = "racks", pick = [1, 1], gbit = 0.01746, buffer_kib = 107 },
            { kind = "link", on = "crowd", dir = "both", loss = 1, at_s = 2, for_s = 6.6 },
        ]
    "#;
    let report = judged(text, Charges::default());
    rules::assert_no_loss(&report);
    assert!(freeze_of(&report, "healthy") < 1000.0, "{}: {report}", rules::FREEZE);
}
