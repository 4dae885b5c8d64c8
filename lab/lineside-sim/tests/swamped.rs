//! Desks that are sent more than their cores can read. Unless a test says otherwise, they have a stock socket buffer.

use std::sync::Arc;

use lineside_check::{Breach, Report, judge};
use lineside_sim::{Charges, Moment, Options, simulate};
use lineside_workload::{Plan, SECOND, Scale, Workload};

/// A desk can then take 106,000 messages a second.
const RECEIVE_NS: f64 = 40_000.0;

fn judged(run: (u64, f64), text: &str, progress: impl FnMut(Moment)) -> Report {
    judged_with_socket(416, run, text, progress)
}

fn judged_with_socket(kib: u32, (seed, receive_ns): (u64, f64), text: &str, progress: impl FnMut(Moment)) -> Report {
    let text = format!("seed = {seed}\nnetwork = {{ socket_kib = {kib} }}\n{text}");
    let plan = Arc::new(Plan::new(&Workload::parse(&text).unwrap(), Scale::default()));
    let charges = Charges { receive_ns, ..Charges::default() };
    let options = Options { charges, kernel_sockets: true, ..Options::default() };
    judge(&plan, &simulate(&plan, &options, progress).unwrap().run)
}

#[test]
fn a_desk_that_is_offered_twice_what_it_can_take_delivers_nine_tenths_of_that() {
    let text = r#"
        duration_s = 4
        feed = [{ name = "position", publishers = 4, racks = [0, 0], topics = 200, rate = 200000 }]
        desks = [{ name = "desk", count = 1, racks = [1, 1], topics = 200 }]
    "#;
    for seed in 1..=3 {
        let mut counts = Vec::new();
        let report = judged((seed, RECEIVE_NS), text, |moment| counts.push((moment.at, moment.delivered())));
        let [first, last] = [1, 4].map(|second| counts.iter().find(|it| it.0 >= second * SECOND).unwrap().1);
        assert!((last - first) / 3 > 96_000, "it delivered {} a second", (last - first) / 3);
        assert!(report.kept_promises() && report.notices == 0, "{report}");
    }
}

#[test]
fn desks_that_were_swamped_together_go_back_to_their_lanes() {
    let text = r#"
        duration_s = 8
        warmup_s = 6
        feed = [{ name = "position", publishers = 4, racks = [0, 0], topics = 200, rate = 200000, profile = [[1, 1], [1, 0.25]] }]
        desks = [{ name = "desk", count = 4, racks = [1, 1], topics = 200 }]
    "#;
    for seed in 1..=3 {
        let report = judged((seed, RECEIVE_NS), text, drop);
        assert!(report.kept_promises() && report.notices == 0, "{report}");
        assert!(report.p999_ms.is_some_and(|ms| ms < 60.0), "{report}");
    }
}

/// Their sockets used to overflow all over the feed. The repairs then took more of their cores than the feed did.
#[test]
fn desks_that_are_overloaded_for_half_a_second_are_sent_next_to_nothing_twice() {
    let text = r#"
        duration_s = 4
        warmup_s = 2
        feed = [{ name = "position", publishers = 4, racks = [0, 0], topics = 200, rate = 200000, profile = [[0.5, 1], [0.5, 0.25]] }]
        desks = [{ name = "desk", count = 4, racks = [1, 1], topics = 200 }]
    "#;
    for seed in 1..=3 {
        let report = judged_with_socket(4096, (seed, RECEIVE_NS), text, drop);
        assert!(report.kept_promises() && report.notices == 0, "{report}");
        assert!(report.publisher_wire_ratio.is_some_and(|ratio| ratio < 1.25), "{report}");
        assert!(report.p999_ms.is_some_and(|ms| ms < 60.0), "{report}");
    }
}

/// With a deep socket, replays used to wait in it until a heartbeat had called them lost, and the desk delivered a third.
#[test]
fn a_desk_that_is_a_whole_window_behind_delivers_most_of_what_it_reads() {
    let text = r#"
        duration_s = 9
        window_s = 2
        feed = [{ name = "position", publishers = 4, racks = [0, 0], topics = 200, rate = 200000 }]
        desks = [{ name = "desk", count = 1, racks = [1, 1], topics = 200 }]
    "#;
    for seed in 1..=3 {
        let mut counts = Vec::new();
        let note = |moment: Moment| counts.push((moment.at, moment.delivered()));
        let report = judged_with_socket(4096, (seed, RECEIVE_NS), text, note);
        let [first, last] = [6, 9].map(|second| counts.iter().find(|it| it.0 >= second * SECOND).unwrap().1);
        assert!((last - first) / 3 > 80_000, "it delivered {} a second", (last - first) / 3);
        assert!(report.kept_promises(), "{report}");
    }
}

/// It has a fifth of a core, in slices, and so can take 21,000 messages a second. Heartbeats come through the other socket.
/// They used to name the replays that waited as lost, and to have them sent again.
#[test]
fn a_desk_that_is_a_whole_window_behind_reads_next_to_nothing_in_vain() {
    let text = r#"
        duration_s = 12
        window_s = 3
        feed = [{ name = "position", publishers = 2, racks = [0, 0], topics = 24, rate = 50000 }]
        desks = [{ name = "desk", count = 1, racks = [1, 1], topics = 24 }]
        fault = [{ kind = "pause", on = "desks", at_s = 0.1, for_s = 0.032, repeat = 300, every_s = 0.04 }]
    "#;
    for seed in 1..=3 {
        let mut counts = Vec::new();
        let note = |moment: Moment| counts.push((moment.at, moment.delivered()));
        let report = judged_with_socket(4096, (seed, RECEIVE_NS), text, note);
        let [first, last] = [8, 11].map(|second| counts.iter().find(|it| it.0 >= second * SECOND).unwrap().1);
        assert!((last - first) / 3 > 19_000, "it delivered {} a second", (last - first) / 3);
        assert!(report.kept_promises(), "{report}");
    }
}

/// Its socket overflows during the pause. Its own queue used to delay the fetch for that, and then to slow it to a crawl.
#[test]
fn a_busy_desk_fills_the_gap_of_a_pause_though_it_has_a_queue_of_its_own() {
    let text = r#"
        duration_s = 4
        feed = [{ name = "position", publishers = 2, racks = [0, 0], topics = 200, rate = 40000 }]
        desks = [{ name = "desk", count = 1, racks = [1, 1], topics = 200 }]
        fault = [{ kind = "link", on = "desks", loss = 0.01 }, { kind = "pause", on = "desks", at_s = 1, for_s = 0.6 }]
    "#;
    for seed in 1..=4 {
        let mut counts = Vec::new();
        let note = |moment: Moment| counts.push((moment.at, moment.delivered()));
        let report = judged_with_socket(4096, (seed, RECEIVE_NS * 2.0), text, note);
        assert!(report.kept_promises() && report.notices == 0, "{report}");
        let delivered = counts.iter().find(|it| it.0 >= 3 * SECOND).unwrap().1;
        assert!(delivered > 85_000, "it had delivered {delivered} of 120,000 after 3 s");
    }
}

/// The overload lasts for three windows, so the desk falls a whole window behind. Then the feed slows to a quarter.
#[test]
fn a_desk_that_is_overloaded_for_longer_than_the_window_names_what_it_cannot_take_and_recovers() {
    let text = r#"
        duration_s = 12
        window_s = 2
        warmup_s = 11
        feed = [{ name = "position", publishers = 4, racks = [0, 0], topics = 200, rate = 200000, profile = [[6, 1], [6, 0.25]] }]
        desks = [{ name = "desk", count = 1, racks = [1, 1], topics = 200 }]
    "#;
    for seed in 1..=3 {
        let mut counts = Vec::new();
        let report = judged((seed, RECEIVE_NS), text, |moment| counts.push((moment.at, moment.delivered())));
        let delivered = counts.iter().find(|it| it.0 >= 6 * SECOND).unwrap().1;
        assert!(delivered / 6 > 96_000, "it delivered {} a second", delivered / 6);
        assert!(report.kept_promises() && report.notices > 0, "{report}");
        assert!(report.p999_ms.is_some_and(|ms| ms < 60.0), "{report}");
    }
}

/// It has lost at the window's edge for a whole window by the 7th second, and the overload ends at the 10th.
#[test]
fn a_desk_that_was_overloaded_for_long_is_current_within_two_seconds_of_the_end() {
    let text = r#"
        duration_s = 14
        window_s = 2
        warmup_s = 12
        feed = [{ name = "position", publishers = 4, racks = [0, 0], topics = 200, rate = 200000, profile = [[10, 1], [10, 0.25]] }]
        desks = [{ name = "desk", count = 1, racks = [1, 1], topics = 200 }]
    "#;
    for (seed, socket_kib) in [(1, 416), (2, 4096)] {
        let mut counts = Vec::new();
        let note = |moment: Moment| counts.push((moment.at, moment.delivered()));
        let report = judged_with_socket(socket_kib, (seed, RECEIVE_NS), text, note);
        let [first, last] = [7, 10].map(|second| counts.iter().find(|it| it.0 >= second * SECOND).unwrap().1);
        assert!((last - first) / 3 > 90_000, "it delivered {} a second", (last - first) / 3);
        assert!(report.kept_promises(), "{report}");
        assert!(report.p999_ms.is_some_and(|ms| ms < 60.0), "it was not current: {report}");
    }
}

/// Each tick is spread over 100 ms, and takes 120 to read.
fn assert_ticks_freeze_for_under(seed: u64, limit_ms: f64) {
    let text = r#"
        duration_s = 7
        feed = [{ name = "position", publishers = 2, racks = [0, 0], topics = 96, rate = 60000, tick_ms = 1000, duty = 0.001 }]
        desks = [{ name = "desk", count = 3, racks = [1, 1], topics = 96 }]
    "#;
    let report = judged((seed, 8000.0), text, drop);
    assert!(report.kept_promises(), "{report}");
    assert!(report.freeze_ms.is_some_and(|ms| ms < limit_ms), "a tick froze a desk: {report}");
}

#[test]
fn what_a_tick_spilt_from_a_stock_buffer_is_fetched_about_as_fast_as_it_was_read() {
    (1..=3).for_each(|seed| assert_ticks_freeze_for_under(seed, 400.0));
}

#[test]
fn ticks_that_overflow_a_stock_buffer_freeze_no_desk() {
    (1..=3).for_each(|seed| assert_ticks_freeze_for_under(seed, 250.0));
}

/// Forty publishers' heartbeats alone are more than these can read, for the whole run. That may only cost them time.
#[test]
fn desks_that_never_empty_their_sockets_have_every_gap_named_in_the_end() {
    for (seed, socket_kib) in (1..=3).flat_map(|seed| [(seed, 416), (seed, 4096)]) {
        let text = format!(
            r#"
            seed = {seed}
            duration_s = 10
            window_s = 2
            network = {{ socket_kib = {socket_kib} }}
            feed = [{{ name = "position", publishers = 40, racks = [0, 0], topics = 80, rate = 80 }}]
            desks = [{{ name = "desk", count = 4, racks = [1, 1], topics = 80 }}]
            "#
        );
        let mut plan = Plan::new(&Workload::parse(&text).unwrap(), Scale::default());
        plan.end += 60 * SECOND;
        let charges = Charges { receive_ns: 2e6, send_ns: 3e6, ..Charges::default() };
        let (plan, options) = (Arc::new(plan), Options { charges, kernel_sockets: true, ..Options::default() });
        let run = simulate(&plan, &options, drop).unwrap().run;
        let report = judge(&plan, &run);
        assert!(report.notices > 0 && report.examples.iter().all(|it| it.breach == Breach::Late), "{report}");
    }
}
