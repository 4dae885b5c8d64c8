//! Publishers that die before a desk has had their answer.

use std::sync::Arc;

use lineside_sim::{Options, simulate};
use lineside_workload::{Plan, Scale, Workload};

#[test]
fn no_screen_is_current_while_a_short_life_heard_through_a_deep_queue_has_not_answered() {
    let text = include_str!("found/short_life_behind_a_deep_queue.toml");
    lineside_seeds::for_each_seed(1..=100, |seed| {
        let plan = Arc::new(Plan::new(&Workload { seed, ..Workload::parse(text).unwrap() }, Scale::default()));
        let report = simulate(&plan, &Options::default(), |_| {}).unwrap().report(&plan);
        assert!(report.kept_promises(), "--seed {seed}: {report}");
    });
}
