//! Either of two LANs may fail in any way, and no screen shows it.

use std::sync::{Arc, LazyLock};

use lineside_check::{Report, judge};
use lineside_sim::{Options, simulate};
use lineside_workload::{Plan, Scale, Workload};

const MOST_ADDED_MS: f64 = 5.0;

struct Outcome {
    report: Report,
    naks: u64,
    /// What the two LANs lost between them, as the desks count it.
    lost: u64,
}

/// The checker also holds the bus to telling of a dead LAN within a second.
fn run(lans: usize, faults: &str) -> Outcome {
    let text = format!(
        "duration_s = 8\nwarmup_s = 4\nnetwork = {{ lans = {lans} }}\nfault = [{faults}]
         feed = [{{ name = 'feed', publishers = 4, racks = [0, 0], topics = 32, rate = 40_000, zipf = 0.8 }}]
         desks = [{{ name = 'desk', count = 12, racks = [1, 2], topics = 16 }}]"
    );
    let plan = Arc::new(Plan::new(&Workload::parse(&text).unwrap(), Scale::default()));
    let run = simulate(&plan, &Options::default(), |_| {}).unwrap().run;
    let report = judge(&plan, &run);
    assert!(report.passed() && report.healthy_lost == 0, "{faults}\n{report}");
    let total = |name| run.usage.iter().filter_map(|it| it.counters.get(name)).sum();
    Outcome { report, naks: total("naks_sent"), lost: total("lans_lost") }
}

/// After the warm-up, since a load begins more slowly than any fault here may make it.
fn longest_ms(report: &Report) -> f64 {
    report.tail.last().unwrap()[1]
}

static CALM: LazyLock<Outcome> = LazyLock::new(|| run(2, ""));

fn is_unseen_on_either_lan(fault: &str) {
    for lan in ["a", "b"] {
        let Outcome { report, naks, lost } = run(2, &format!("{{ lan = '{lan}', at_s = 4.5, {fault} }}"));
        let added_ms = longest_ms(&report) - longest_ms(&CALM.report);
        assert!(report.healthy_pairs == CALM.report.healthy_pairs && added_ms <= MOST_ADDED_MS, "{lan}: {report}");
        assert!(report.worst_p999_ms.unwrap() < CALM.report.worst_p999_ms.unwrap() + 0.5, "{lan}: {report}");
        assert!(naks <= CALM.naks + 100 + lost / 100, "{lan}: {naks} NAKs, though the other LAN had all {lost}");
    }
}

#[test]
fn a_lan_that_dies_and_returns_is_unseen() {
    is_unseen_on_either_lan("kind = 'link', on = 'racks', dir = 'both', loss = 1, for_s = 2");
}

#[test]
fn a_lan_that_flaps_is_unseen() {
    is_unseen_on_either_lan(
        "kind = 'link', on = 'racks', dir = 'both', loss = 1, for_s = 0.1, repeat = 12, every_s = 0.23",
    );
}

#[test]
fn a_lan_that_loses_either_direction_is_unseen() {
    is_unseen_on_either_lan("kind = 'link', on = 'desks', loss = 1, for_s = 2");
    is_unseen_on_either_lan("kind = 'link', on = 'desks', dir = 'up', loss = 1, for_s = 2");
}

#[test]
fn a_lan_that_loses_30_percent_is_unseen() {
    is_unseen_on_either_lan("kind = 'link', on = 'desks', dir = 'both', loss = 0.3, for_s = 2");
}

#[test]
fn a_lan_that_loses_only_multicast_is_unseen() {
    is_unseen_on_either_lan("kind = 'link', on = 'racks', drops = 'multicast', for_s = 2");
}

#[test]
fn a_lan_that_lags_by_20_ms_is_unseen() {
    is_unseen_on_either_lan("kind = 'link', on = 'publishers', dir = 'both', delay_us = 20_000, for_s = 2");
}

#[test]
fn a_lan_that_crawls_behind_a_long_queue_is_unseen() {
    is_unseen_on_either_lan("kind = 'link', on = 'desks', gbit = 0.002, for_s = 3");
}

#[test]
fn loss_of_1_percent_on_each_lan_leaves_the_tail_as_with_none() {
    let lossy = run(2, "{ kind = 'link', on = 'desks', dir = 'both', loss = 0.01 }").report;
    assert!(lossy.worst_p999_ms.unwrap() < 1.1 * CALM.report.worst_p999_ms.unwrap(), "{lossy}\n{}", CALM.report);
}

#[test]
fn a_second_lan_adds_no_delay() {
    let alone = run(1, "").report;
    assert!(CALM.report.worst_p999_ms.unwrap() < 1.1 * alone.worst_p999_ms.unwrap(), "{alone}\n{}", CALM.report);
}

#[test]
fn repair_catch_up_and_restarts_work_over_the_lan_that_is_left() {
    for lan in ["a", "b"] {
        let faults = format!(
            "{{ kind = 'pause', on = 'desks', pick = [0, 3], at_s = 1, for_s = 1 }},
             {{ kind = 'link', lan = '{lan}', on = 'racks', dir = 'both', loss = 1 }},
             {{ kind = 'link', on = 'desks', dir = 'both', loss = 0.02 }},
             {{ kind = 'crash', on = 'feed', pick = [0, 0], at_s = 3, for_s = 0.2 }},
             {{ kind = 'crash', on = 'desks', pick = [5, 5], at_s = 2, for_s = 0.2 }}"
        );
        let report = run(2, &faults).report;
        assert!(report.faults[0].lost_from_survivors == 0 && report.faults[0].catch_up_s.is_some(), "{report}");
    }
}
