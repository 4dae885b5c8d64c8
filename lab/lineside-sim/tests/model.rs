//! The simulator does what the workload format says, and does it the same way every time.

use std::sync::Arc;
use std::time::Duration;

use lineside_check::{Report, judge};
use lineside_proto::Purpose;
use lineside_sim::{Charges, Limit, Limits, Options, Outcome, simulate, swarm};
use lineside_workload::{Plan, Process, Scale, Workload};

fn plan(text: &str) -> Arc<Plan> {
    Arc::new(Plan::new(&Workload::parse(text).unwrap(), Scale::default()))
}

/// Two publishers in one rack, and desks in that rack and two others.
fn centre(rate: u32, rest: &str) -> Arc<Plan> {
    plan(&format!(
        "duration_s = 0.5\nwarmup_s = 0\nwindow_s = 2\n\
         feed = [{{ name = 'f', publishers = 2, racks = [0, 0], topics = 16, rate = {rate} }}]\n\
         desks = [{{ name = 'd', count = 12, racks = [0, 2], subscribers = 2, topics = 8 }}]\n{rest}"
    ))
}

fn run(plan: &Arc<Plan>, options: Options) -> Outcome {
    simulate(plan, &options, |_| {}).unwrap()
}

const LOSS: &str = "[[fault]]\nkind = 'link'\non = 'desks'\ndir = 'both'\nloss = 0.02\n";

#[test]
fn the_report_depends_on_the_seed_and_not_on_the_threads() {
    let report = |plan: &Arc<Plan>, threads| {
        let outcome = run(plan, Options { threads, ..Options::default() });
        format!("{}{}", outcome.costs, judge(plan, &outcome.run).to_json())
    };
    let busy = centre(200_000, LOSS);
    assert!(report(&busy, 1) == report(&busy, 3));
    for seed in 0..20 {
        let plan = plan(&swarm::scenario(seed));
        assert!(report(&plan, 1) == report(&plan, 2), "seed {seed}");
    }
    assert!(report(&centre(1000, LOSS), 1) != report(&centre(1000, &format!("seed = 2\n{LOSS}")), 1));
}

#[test]
fn the_report_is_the_same_whether_or_not_desks_share_what_they_keep() {
    // Parity goes only to desks that have seen a full link, so the uplink is narrow for long enough to show as one.
    for (rate, size) in [(200_000, "[16, 400]"), (20_000, "[1000, 9000]")] {
        let plan = plan(&format!(
            "duration_s = 0.5\nwarmup_s = 0\n\
             feed = [{{ name = 'f', publishers = 2, racks = [0, 0], topics = 8, rate = {rate}, size = {size} }}]\n\
             desks = [{{ name = 'd', count = 6, racks = [1, 1], topics = 8 }}]\n{LOSS}\
             [[fault]]\nkind = 'link'\non = 'desks'\nloss = 1\nat_s = 0.1\nfor_s = 0.2\n\
             [[fault]]\nkind = 'link'\non = 'racks'\npick = [1, 1]\ngbit = 0.2\nat_s = 0.02\nfor_s = 0.07"
        ));
        let report = |unshared_bytes, threads| {
            let options = Options { unshared_bytes, threads, held_bytes: Some(64 << 10), ..Options::default() };
            let outcome = run(&plan, options);
            assert!(outcome.costs.desks.counters["records_unheld"] > 0, "the holds never filled");
            assert!(outcome.costs.desks.counters["packets_decoded"] > 0, "the rings were never read");
            format!("{}{}", outcome.costs, judge(&plan, &outcome.run).to_json())
        };
        assert!(report(usize::MAX, 1) == report(0, 2), "sizes {size}");
    }
}

#[test]
fn a_message_crosses_two_links_within_a_rack_and_four_between_racks() {
    let median_ms = |rack: usize, delay_us: u32| {
        let plan = plan(&format!(
            "duration_s = 2\nwarmup_s = 0\nnetwork = {{ delay_us = {delay_us} }}\n\
             feed = [{{ name = 'f', publishers = 1, racks = [0, 0], topics = 8, rate = 50 }}]\n\
             desks = [{{ name = 'd', count = 1, racks = [{rack}, {rack}], topics = 8 }}]"
        ));
        judge(&plan, &run(&plan, Options::default()).run).p50_ms.unwrap()
    };
    let links = |rack| (median_ms(rack, 1025) - median_ms(rack, 25)).round();
    assert_eq!((links(0), links(1)), (2.0, 4.0));
}

#[test]
fn a_desk_pays_for_each_packet_and_message() {
    let plan = plan(
        "duration_s = 1\nwarmup_s = 0\n\
         feed = [{ name = 'f', publishers = 1, racks = [0, 0], topics = 8, rate = 20000 }]\n\
         desks = [{ name = 'd', count = 1, racks = [1, 1], topics = 8 }]",
    );
    let Outcome { run, costs, .. } = run(&plan, Options::default());
    // Not the link's count: until a leave takes effect, it carries packets that the kernel drops for nothing.
    let (received, sent) = (costs.desks.counters["packets_received"], costs.desks.counters["packets_sent"]);
    let expected_us = 2.0 * received as f64 + 3.0 * sent as f64 + 0.1 * judge(&plan, &run).healthy_pairs as f64;
    let desk = run.usage.iter().find(|usage| usage.process == Process::Subscriber(0)).unwrap();
    assert!((desk.cpu_s * 1e6 - expected_us).abs() < 0.01, "{expected_us} µs\n{costs}");
}

#[test]
fn a_desk_that_cannot_keep_up_overflows_its_socket() {
    let plan = centre(20_000, "network = { socket_kib = 64 }");
    let overflows = |receive_ns| {
        let charges = Charges { receive_ns, ..Charges::default() };
        run(&plan, Options { charges, ..Options::default() }).costs.desks.counters["socket_overflows"]
    };
    assert_eq!(overflows(2_000.0), 0);
    assert!(overflows(1_000_000.0) > 0);
}

#[test]
fn waking_delays_a_lone_message_at_both_ends_and_costs_a_busy_desk_little() {
    let waking = |wake_ns| Options { charges: Charges { wake_ns, ..Charges::default() }, ..Options::default() };
    let quiet = centre(20, "");
    let median_ms = |wake_ns| run(&quiet, waking(wake_ns)).report(&quiet).p50_ms.unwrap();
    assert!(median_ms(500_000.0) - median_ms(0.0) > 0.5);
    // Paid for each packet, this would take several cores, and the desks would end the run far behind.
    let report = busy_and_slow_to_wake();
    assert!(report.passed() && report.owed_lost == 0 && report.freeze_ms.unwrap() < 250.0, "{report}");
}

#[test]
fn a_heavy_new_load_is_never_ten_milliseconds_late_at_a_desk_that_is_slow_to_wake() {
    let report = busy_and_slow_to_wake();
    assert!(report.freeze_ms.unwrap() < 10.0, "it was held back: {report}");
}

fn busy_and_slow_to_wake() -> Report {
    let (busy, charges) = (centre(100_000, ""), Charges { wake_ns: 500_000.0, ..Charges::default() });
    run(&busy, Options { charges, ..Options::default() }).report(&busy)
}

#[test]
fn a_kernel_fits_fewer_packets_in_a_socket() {
    let pause = "network = { socket_kib = 512 }\n[[fault]]\nkind = 'pause'\non = 'desks'\nat_s = 0.1\nfor_s = 0.2";
    let plan = centre(3000, pause);
    let overflows = |kernel_sockets| {
        run(&plan, Options { kernel_sockets, ..Options::default() }).costs.desks.counters["socket_overflows"]
    };
    assert_eq!(overflows(false), 0);
    assert!(overflows(true) > 0);
}

#[test]
fn a_run_stops_at_a_limit_and_fails_without_blaming_the_bus() {
    let plan = centre(200_000, LOSS);
    let none = Limits::default();
    for (limits, limit) in [
        (Limits { memory_bytes: Some(1 << 20), ..none }, Limit::Memory(1 << 20)),
        (Limits { wall: Some(Duration::ZERO), ..none }, Limit::Wall(Duration::ZERO)),
        (Limits { packets: Some(50_000), ..none }, Limit::Packets(50_000)),
    ] {
        let outcome = run(&plan, Options { limits, ..Options::default() });
        let report = outcome.report(&plan);
        assert_eq!(outcome.stopped_by, Some(limit));
        assert!(report.ended_s < report.duration_s && report.delivered > 0 && report.violations == 0, "{report}");
        let text = report.to_string();
        assert!(!report.passed() && text.contains("FAILED") && text.contains(&limit.to_string()), "{report}");
    }
}

#[test]
fn only_loss_brings_naks_and_only_a_publishers_own_loss_is_shared() {
    let outcome = |fault| run(&centre(20_000, fault), Options::default());
    let naks = |outcome: &Outcome| outcome.costs.publishers.incoming.of(Purpose::Nak).packets;
    assert_eq!(naks(&outcome("")), 0);
    let independent = outcome(LOSS);
    assert!(naks(&independent) > 0 && independent.run.naks_per_shared_loss.is_empty());
    let shared = outcome(&LOSS.replace("desks", "publishers"));
    assert!(shared.run.naks_per_shared_loss.iter().any(|&naks| naks > 0));
}
