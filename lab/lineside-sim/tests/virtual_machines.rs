//! Crowds on shared virtual machines, where every hop waits for a core and each packet is dear.

mod rules;

use std::sync::Arc;

use lineside_check::Report;
use lineside_proto::Purpose;
use lineside_seeds::for_each_seed;
use lineside_sim::{Conditions, Costs, simulate};
use lineside_workload::{Plan, Scale, Workload};

/// Runs a workload in which nothing may be lost.
fn run(text: &str, conditions: Conditions) -> (Report, Costs) {
    let plan = Arc::new(Plan::new(&Workload::parse(text).unwrap(), Scale::default()));
    let outcome = simulate(&plan, &conditions.options(), |_| {}).unwrap();
    let report = outcome.report(&plan);
    rules::assert_no_loss(&report);
    (report, outcome.costs)
}

/// Desks took the stalls for a full link, and needed 0.9 s. They repeated a NAK before its answer could have come.
#[test]
fn a_rack_on_a_path_that_keeps_stalling_asks_once_and_catches_up_quickly() {
    let text = r#"
        duration_s = 4
        warmup_s = 1
        network = { delay_us = 300 }
        feed = [{ name = "position", publishers = 1, racks = [0, 0], topics = 16, rate = 2000 }]
        desks = [{ name = "dispatch", count = 120, racks = [1, 3], topics = 8 }]
        fault = [
            { kind = "link", on = "desks", dir = "both", loss = 0.01, stall = 0.2, stall_ms = 3 },
            { kind = "link", on = "racks", dir = "both", stall = 0.3, stall_ms = 4 },
            { kind = "link", on = "racks", dir = "both", stall = 0.1, stall_ms = 30 },
            { kind = "link", on = "racks", pick = [1, 1], loss = 1, at_s = 2, for_s = 0.6 },
        ]
    "#;
    let (report, costs) = run(text, Conditions::default());
    assert!(report.faults.last().unwrap().catch_up_s.is_some_and(|seconds| seconds < 0.65), "{report}");
    let naks = costs.desks.outgoing.of(Purpose::Nak).packets as f64;
    assert!(naks < costs.desks.incoming.total().packets as f64 * 0.014, "{costs}");
}

/// NAKs and their answers would take 1.1 of its core. A quick machine could bear three times as many.
#[test]
fn a_slow_publisher_sends_parity_before_naks_fill_its_core() {
    let text = r#"
        duration_s = 1.5
        warmup_s = 0.5
        network = { delay_us = 300 }
        feed = [{ name = "position", publishers = 1, racks = [0, 0], topics = 8, rate = 8000 }]
        desks = [{ name = "dispatch", count = 400, racks = [1, 10], topics = 8 }]
        fault = [{ kind = "link", on = "desks", dir = "both", loss = 0.035 }]
    "#;
    let (report, costs) = run(text, Conditions { packet_cost: 8.0, wake_us: 20.0, ..Conditions::default() });
    assert!(report.freeze_ms.is_some_and(|freeze_ms| freeze_ms < 130.0), "{report}");
    let sent = |purpose| costs.publishers.outgoing.of(purpose).packets;
    assert!((1..sent(Purpose::Data) / 4).contains(&sent(Purpose::Parity)), "{costs}");
}

/// Two desks lose each packet on average, so resending took twice as many packets as the data.
#[test]
fn where_answers_are_slow_a_crowds_losses_are_mended_by_parity() {
    let text = r#"
        duration_s = 3
        warmup_s = 1
        network = { delay_us = 1000 }
        feed = [{ name = "position", publishers = 1, racks = [0, 0], topics = 8, rate = 6000 }]
        desks = [{ name = "dispatch", count = 200, racks = [1, 5], topics = 8 }]
        fault = [
            { kind = "link", on = "desks", dir = "both", loss = 0.01, stall = 0.2, stall_ms = 3 },
            { kind = "link", on = "racks", dir = "both", stall = 0.3, stall_ms = 8 },
        ]
    "#;
    let (report, costs) = run(text, Conditions::default());
    let [data, parity, repairs] =
        [Purpose::Data, Purpose::Parity, Purpose::Repair].map(|it| costs.publishers.outgoing.of(it).packets);
    assert!(parity < data / 8 && repairs < data * 2 / 3, "{costs}");
    assert!(report.p999_ms.is_some_and(|ms| ms < 60.0), "{report}");
}

/// A publisher of the peak at a twentieth of its rate, in part. Its lanes have about 150 messages a second each.
fn thin_lanes(desks: u32, loss: &str) -> (Report, Costs) {
    let text = format!(
        r#"
        duration_s = 4
        warmup_s = 1
        network = {{ delay_us = 1200, max_groups = 10 }}
        feed = [{{ name = "position", publishers = 1, racks = [0, 0], topics = 16, rate = 1200, zipf = 0.8 }}]
        desks = [{{ name = "dispatch", count = {desks}, racks = [1, 7], topics = 5, interest = "uniform" }}]
        fault = [
            {{ kind = "link", on = "desks", dir = "both", stall = 0.2, stall_ms = 3 }},
            {{ kind = "link", on = "racks", dir = "both", stall = 0.3, stall_ms = 4 }},
            {{ kind = "link", on = "racks", dir = "both", stall = 0.03, stall_ms = 30 }},
            {{ kind = "link", {loss} }},
        ]
        "#
    );
    run(&text, Conditions::default())
}

/// Resends took twice as many packets as the data, and a probe followed nearly every packet.
#[test]
fn on_thin_lanes_a_crowds_repair_takes_less_than_half_as_much_as_the_data() {
    for desks in [400, 800] {
        let (report, costs) = thin_lanes(desks, r#"on = "desks", dir = "both", loss = 0.01"#);
        let [data, parity, repairs, probes] = [Purpose::Data, Purpose::Parity, Purpose::Repair, Purpose::Probe]
            .map(|it| costs.publishers.outgoing.of(it));
        assert!(parity.bytes + repairs.bytes + probes.bytes < data.bytes / 2, "{desks} desks: {costs}");
        assert!(costs.desks.outgoing.of(Purpose::Nak).packets < data.packets * 2 / 3, "{desks} desks: {costs}");
        assert!(report.p99_ms.is_some_and(|ms| ms < 45.0), "{desks} desks: {report}");
    }
}

#[test]
fn no_parity_is_sent_for_few_desks_or_no_loss_or_a_loss_that_all_share() {
    for (desks, loss) in [
        (13, r#"on = "desks", dir = "both", loss = 0.01"#),
        (200, r#"on = "desks", loss = 0"#),
        (200, r#"on = "publishers", dir = "up", loss = 0.01"#),
    ] {
        let (_, costs) = thin_lanes(desks, loss);
        assert_eq!(costs.publishers.outgoing.of(Purpose::Parity).packets, 0, "{desks} desks, {loss}: {costs}");
    }
}

/// Three ports have a twelfth to spare in congestion mode, which is what parity for the crowd would take.
#[test]
fn parity_for_a_crowd_does_not_fill_the_narrow_ports_of_a_few() {
    let text = r#"
        duration_s = 6
        network = { delay_us = 700, max_groups = 4 }
        feed = [{ name = "position", publishers = 1, racks = [0, 0], topics = 8, rate = 8000 }]
        desks = [
            { name = "dispatch", count = 60, racks = [1, 2], topics = 8 },
            { name = "narrow", count = 3, racks = [3, 3], topics = 8 },
        ]
        fault = [
            { kind = "link", on = "dispatch", dir = "both", loss = 0.02 },
            { kind = "link", on = "narrow", gbit = 0.0185 },
        ]
    "#;
    let (report, costs) = run(text, Conditions::default());
    assert_eq!(costs.desks.counters["behind_notices"], 0, "{report}");
    assert_eq!(costs.publishers.outgoing.of(Purpose::Parity).packets, 0, "{costs}");
}

/// Its NAKs would come at 70,000 a second, which is just within the hard limit.
#[test]
fn a_busy_publisher_on_a_quick_network_sends_parity_in_place_of_most_resends() {
    let text = r#"
        duration_s = 0.5
        warmup_s = 0.3
        network = { max_groups = 8 }
        feed = [{ name = "position", publishers = 1, racks = [0, 0], topics = 8, rate = 16000, size = [1000, 1200] }]
        desks = [{ name = "dispatch", count = 440, racks = [1, 11], topics = 8 }]
        fault = [{ kind = "link", on = "desks", dir = "both", loss = 0.01 }]
    "#;
    let (report, costs) = run(text, Conditions::default());
    let sent = |purpose| costs.publishers.outgoing.of(purpose).packets;
    assert!(sent(Purpose::Parity) + sent(Purpose::Repair) < sent(Purpose::Data) / 2, "{costs}");
    assert!(report.p999_ms.is_some_and(|ms| ms < 5.0), "{report}");
}

/// Twelve desks want a sixth more than their cores can read, so they leave some lanes. They used to fetch the whole feed,
/// and took the wait in their own sockets for the path's. The uplink has room for half a feed more.
#[test]
fn overloaded_desks_do_not_fill_the_uplink_that_they_share_with_healthy_ones() {
    for_each_seed(1..3, |seed| {
        let text = format!(
            r#"
            seed = {seed}
            duration_s = 14
            window_s = 5
            network = {{ delay_us = 300, socket_kib = 1024 }}
            feed = [{{ name = "position", publishers = 4, racks = [0, 0], topics = 200, rate = 25000 }}]
            desks = [
                {{ name = "overloaded", count = 12, racks = [1, 1], topics = 200 }},
                {{ name = "healthy", count = 6, racks = [1, 1], topics = 20 }},
            ]
            fault = [
                {{ kind = "link", on = "desks", dir = "both", loss = 0.01, stall = 0.9, stall_ms = 2 }},
                {{ kind = "link", on = "racks", pick = [1, 1], gbit = 0.095, buffer_kib = 580, steal = 0.055, steal_ms = 6 }},
                {{ kind = "link", on = "racks", pick = [1, 1], steal = 0.035, steal_ms = 30 }},
                {{ kind = "link", on = "racks", pick = [1, 1], steal = 0.01, steal_ms = 160 }},
            ]
            "#
        );
        let plan = Arc::new(Plan::new(&Workload::parse(&text).unwrap(), Scale::default()));
        let options = Conditions { packet_cost: 85.0, ..Conditions::default() }.options();
        let report = simulate(&plan, &options, |_| {}).unwrap().report(&plan);
        rules::assert_promises(&report);
        let desks = |group| report.processes.iter().filter(move |it| it.name.starts_with(group));
        assert!(desks("overloaded").all(|it| it.cores > Some(0.8)), "they were not overloaded: {report}");
        let healthy = Vec::from_iter(desks("healthy").flat_map(|it| &it.narrow).map(|it| (it.healthy_lost, it.p99_ms)));
        assert!(
            healthy.len() == 6 && healthy.iter().all(|it| it.0 == 0),
            "{}: {healthy:?}: {report}",
            rules::HEALTHY_LOSS
        );
        assert!(healthy.iter().all(|it| it.1.is_some_and(|ms| ms < 5000.0)), "they were a window late: {healthy:?}");
        assert!(
            healthy.iter().all(|it| it.1.is_some_and(|ms| ms < 1200.0)),
            "{}: {healthy:?}: {report}",
            rules::FREEZE
        );
    });
}

/// The relay carries twice the feed on average, and its queue holds 300 ms of it. Desks fetched whatever a stall had kept
/// waiting, so their chance losses were sent uncoded. That took half a feed or more, and left them 6 to 9 s late.
#[test]
fn a_crowd_behind_a_starved_relay_is_mended_by_its_lanes() {
    for seed in 2..=4 {
        let text = format!(
            r#"
            seed = {seed}
            duration_s = 14
            network = {{ delay_us = 300 }}
            feed = [{{ name = "position", publishers = 1, racks = [0, 0], topics = 8, rate = 1000 }}]
            desks = [{{ name = "dispatch", count = 400, racks = [1, 10], topics = 4 }}]
            fault = [
                {{ kind = "link", on = "desks", loss = 0.01 }},
                {{ kind = "link", on = "racks", pick = [0, 0], dir = "both", gbit = 0.00875, buffer_kib = 80 }},
                {{ kind = "link", on = "racks", pick = [0, 0], dir = "both", steal = 0.2, steal_ms = 15, at_s = 2 }},
                {{ kind = "link", on = "racks", pick = [0, 0], dir = "both", steal = 0.35, steal_ms = 120, at_s = 2 }},
            ]
            "#
        );
        let plan = Arc::new(Plan::new(&Workload::parse(&text).unwrap(), Scale::default()));
        let outcome = simulate(&plan, &Conditions::default().options(), |_| {}).unwrap();
        let (report, costs) = (outcome.report(&plan), outcome.costs);
        // The stalls go on to the end, so some messages are always late when the feed stops. All must come.
        rules::assert_passed(&report);
        let all = &report.narrow.as_ref().unwrap().all;
        assert!(all.healthy_lost == 0 && all.p99_ms.is_some_and(|ms| ms < 3500.0), "{report}");
        let [data, catch_up] = [Purpose::Data, Purpose::CatchUp].map(|it| costs.publishers.outgoing.of(it).bytes);
        assert!(catch_up < data / 3, "{costs}");
    }
}
