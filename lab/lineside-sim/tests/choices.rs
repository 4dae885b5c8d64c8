//! Desks that refuse a publisher, or set a `max_age`, beside others that take everything.

use std::sync::Arc;

use lineside_check::judge;
use lineside_sim::{Options, simulate};
use lineside_workload::{Plan, Scale, Workload};

/// Returns a counter of each desk that makes the choice, and of each that does not.
fn run(choice: &str, faults: &str, counter: &str) -> [Vec<u64>; 2] {
    let text = format!(
        "duration_s = 10\nfault = [{faults}]
         feed = [{{ name = 'feed', publishers = 4, racks = [0, 0], topics = 32, share = 2, rate = 10_000, zipf = 0.8 }}]
         desks = [{{ name = 'desk', count = 6, racks = [1, 1], topics = 32, {choice} }},
                  {{ name = 'recorder', count = 2, racks = [1, 1], topics = 32 }}]"
    );
    let plan = Arc::new(Plan::new(&Workload::parse(&text).unwrap(), Scale::default()));
    let run = simulate(&plan, &Options::default(), |_| {}).unwrap().run;
    let report = judge(&plan, &run);
    assert!(report.passed() && report.healthy_lost == 0, "{report}");
    let mut counts = Vec::from_iter(run.usage.iter().filter_map(|it| it.counters.get(counter).copied()));
    let others = counts.split_off(6);
    [counts, others]
}

#[test]
fn desks_with_a_max_age_skip_after_cuts_pauses_and_slowness_and_their_neighbours_do_not() {
    let faults = "{ kind = 'link', on = 'racks', pick = [1, 1], loss = 1, at_s = 2, for_s = 2 },
                  { kind = 'pause', on = 'desk', pick = [0, 1], at_s = 6, for_s = 2 },
                  { kind = 'slow', on = 'desk', pick = [2, 3], msgs_per_s = 2000, at_s = 6, for_s = 2 }";
    let [desks, recorders] = run("max_age_ms = 500", faults, "messages_too_old");
    assert!(desks.iter().all(|&it| it > 10_000) && recorders == [0, 0], "{desks:?} {recorders:?}");
}

#[test]
fn a_refused_publisher_that_restarts_is_one_offender_to_the_desks_that_refuse_it() {
    let faults = "{ kind = 'crash', on = 'feed', pick = [1, 1], at_s = 3, for_s = 1 },
                  { kind = 'link', on = 'desk', loss = 0.02, at_s = 0, for_s = 10 }";
    assert_eq!(run("refuses = ['feed-1']", faults, "offenders"), [vec![1; 6], vec![0; 2]]);
}
