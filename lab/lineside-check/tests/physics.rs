//! The bounds, against figures worked out by hand and by an independent model.

use std::path::Path;

use lineside_check::{CpuCosts, Physics};
use lineside_workload::{Plan, Scale, Workload, seconds};

fn of_file(name: &str, scale: Scale, cpu: CpuCosts) -> Physics {
    let path = Path::new(env!("CARGO_MANIFEST_DIR")).join(format!("../../workloads/{name}.toml"));
    Physics::new(&Plan::new(&Workload::load(&path).unwrap(), scale), cpu)
}

/// Two publishers in rack 0, and four desks in rack 1 that want everything. With the feed's defaults a message is one
/// packet of 1,538 bytes on the wire, and a desk's port is a quarter full. Nothing else comes near.
fn of_small(feed: &str, desks: &str, faults: &[&str]) -> Physics {
    let faults: Vec<String> = faults.iter().map(|fault| format!("{{ {fault} }}")).collect();
    let text = format!(
        "duration_s = 20\nregions = ['all']\nfault = [{}]\n\
         [network]\nhost_gbit = 0.049216\nsocket_kib = 287.5\n\
         [[feed]]\nname = 'feed'\npublishers = 2\nracks = [0, 0]\ntopics = 8\nrate = 1000\nsize = [1472, 1472]\n{feed}\n\
         [[desks]]\nname = 'desk'\ncount = 4\nracks = [1, 1]\n{desks}",
        faults.join(", ")
    );
    Physics::new(&Plan::new(&Workload::parse(&text).unwrap(), Scale::default()), CpuCosts::default())
}

#[track_caller]
fn assert_near(found: f64, expected: f64) {
    assert!((found - expected).abs() <= 0.006 + 0.004 * expected, "{found} is not {expected}");
}

/// The last fault's T(1) and T(1.5).
#[track_caller]
fn assert_times(faults: &[&str], bound_s: f64, padded_s: f64) {
    let last = of_small("", "", faults).faults.pop().unwrap();
    assert_near(last.bound_s.unwrap(), bound_s);
    assert_near(last.par_s.unwrap(), 1.3 * padded_s + 0.3);
}

const CUT: &str = "kind = 'link', on = 'desk', pick = [0, 0], loss = 1, at_s = 2, for_s = 3";

#[test]
fn the_workloads_have_the_bounds_of_the_independent_model() {
    for (name, fullest, bound_s, par_s) in [
        ("half-away", 0.28, 0.55, 1.53),
        ("core-outage", 0.28, 1.17, 3.135),
        ("rack-away", 0.28, 3.38, 8.41),
        ("deep-queue", 0.24, 1.93, 4.78),
        ("rough/gigabit", 0.44, 1.52, 5.10),
        ("rough/all-pause", 0.28, 0.10, 0.54),
        ("rough/core-blink", 0.28, 0.04, 0.39),
        ("rough/hiccups", 0.28, 0.08, 0.49),
    ] {
        let physics = of_file(name, Scale::default(), CpuCosts::default());
        assert!(physics.feasible && physics.overload.is_none(), "{name}");
        assert_near(physics.fullest, fullest);
        assert_near(physics.faults[0].bound_s.unwrap(), bound_s);
        assert_near(physics.faults[0].par_s.unwrap(), par_s);
    }
    let behind_a_narrow_link = of_file("narrow-site", Scale::default(), CpuCosts::default()).faults[1];
    assert_near(behind_a_narrow_link.bound_s.unwrap(), 0.14);
    assert!((behind_a_narrow_link.par_s.unwrap() - 0.7).abs() < 0.05);
}

#[test]
fn fullness_follows_the_costs_the_scale_and_the_network() {
    let doubled = CpuCosts { receive_ns: 4000.0, send_ns: 6000.0, ..CpuCosts::default() };
    assert_near(of_file("peak", Scale::default(), doubled).fullest, 0.49);
    assert_near(of_file("peak", Scale { rate_div: 4, ..Scale::default() }, CpuCosts::default()).fullest, 0.07);
    let cheap = of_file("rough/cheap-network", Scale::default(), CpuCosts::default());
    assert_near(cheap.fullest, 0.60);
    assert_eq!((cheap.fullest_resource.as_str(), cheap.feasible), ("the uplink into rack 28", false));
}

#[test]
fn a_cut_owes_what_was_scheduled_in_it_up_to_a_window() {
    assert_times(&[CUT], 1.0, 1.8);
    assert_times(&["kind = 'link', on = 'desk', loss = 1, at_s = 2, for_s = 15"], 10.0 / 3.0, 6.0);
    assert_times(&["kind = 'link', on = 'racks', pick = [0, 0], dir = 'up', loss = 1, at_s = 2, for_s = 3"], 1.0, 1.8);
}

#[test]
fn a_cut_of_the_way_back_counts_for_par_alone() {
    assert_times(&["kind = 'link', on = 'desk', dir = 'up', loss = 1, at_s = 2, for_s = 3"], 0.0, 1.8);
}

#[test]
fn a_paused_desk_keeps_a_socketful_and_a_paused_publisher_owes_its_own_share() {
    assert_times(&["kind = 'pause', on = 'desk', at_s = 2, for_s = 3.2"], 1.0, 1.8);
    assert_times(&["kind = 'pause', on = 'feed', pick = [0, 0], at_s = 2, for_s = 3"], 0.5, 0.9);
}

#[test]
fn a_pause_of_a_desk_that_has_dropped_every_topic_changes_nothing_before_it() {
    let drop = "kind = 'resubscribe', on = 'desk', pick = [0, 0], topics = 8, at_s = 14";
    let pause = "kind = 'pause', on = 'desk', pick = [0, 0], at_s = 15, for_s = 1";
    assert_times(&[drop, pause, CUT], 1.0, 1.8);
}

#[test]
fn a_narrowed_resource_owes_what_it_could_not_carry() {
    assert_times(&["kind = 'link', on = 'desk', gbit = 0.006152, at_s = 2, for_s = 6"], 1.0, 1.8);
    assert_times(&["kind = 'link', on = 'desk', loss = 0.875, at_s = 2, for_s = 6"], 1.0, 1.8);
    assert_times(&["kind = 'link', on = 'desk', gbit = 0.02, at_s = 2, for_s = 6"], 0.0, 0.0);
    // 9,000 messages are left, at 2.1 µs each.
    assert_times(&["kind = 'slow', on = 'desk', msgs_per_s = 100, at_s = 2, for_s = 10"], 0.019, 0.028);
}

#[test]
fn staggered_targets_are_timed_from_their_own_ends_and_close_repeats_add_up() {
    assert_times(&["kind = 'link', on = 'desk', loss = 1, at_s = 2, for_s = 3, stagger_s = 8"], 1.0, 1.8);
    assert_times(&[&format!("{CUT}, repeat = 2, every_s = 6")], 1.0, 1.8);
    assert_times(&[&format!("{CUT}, repeat = 2, every_s = 3.5")], 5.0, 6.6);
    assert_times(&[CUT, "kind = 'link', on = 'desk', loss = 1, at_s = 5.5, for_s = 3"], 1.5, 3.1);
}

#[test]
fn a_crash_owes_nothing_and_another_end_in_trouble_is_not_waited_for() {
    assert_times(&["kind = 'crash', on = 'feed', at_s = 2, for_s = 3"], 0.0, 0.0);
    let pause = "kind = 'pause', on = 'feed', pick = [0, 0], at_s = 2, for_s = 1.5";
    assert_times(&[CUT, pause], 0.25, 0.45);
    assert_times(&["kind = 'link', on = 'desk', pick = [0, 0], gbit = 0.001", pause], 0.25, 0.45);
    assert_times(&["kind = 'link', on = 'desk', pick = [0, 0], loss = 1", pause], 0.25, 0.45);
}

#[test]
fn a_fault_is_feasible_while_its_backlog_clears_well_within_the_window() {
    let after = |for_s| {
        let cut = format!("kind = 'link', on = 'desk', loss = 1, at_s = 2, for_s = {for_s}");
        of_small("profile = [[0, 2]]", "", &[&cut]).feasible
    };
    assert_eq!([after(2.6), after(2.7)], [true, false]);
}

#[test]
fn fullness_follows_profiles_long_ticks_eras_and_resubscription() {
    let ramp = of_small("profile = [[2, 1], [6, 3], [10, 1]]", "", &[]);
    assert_near(ramp.fullest, 0.75);
    let overload = ramp.overload.unwrap().span;
    assert!(
        !ramp.feasible && (seconds(overload.from) - 4.8).abs() < 0.07 && (seconds(overload.until) - 7.2).abs() < 0.07
    );
    assert!(of_small("profile = [[2, 1], [6, 3]]", "", &[]).overload.is_none());

    assert_near(of_small("tick_ms = 20\nduty = 0.1", "", &[]).fullest, 0.25);
    assert_near(of_small("tick_ms = 100\nduty = 0.1", "", &[]).fullest, 0.5);
    assert_near(of_small("tick_ms = 1000\nduty = 0.8", "", &[]).fullest, 0.3125);

    // One topic has nearly everything, and no desk holds it at first. Until one does, a port carries next to nothing.
    let (skewed, one) = ("zipf = 12", "topics = 1\ninterest = 'uniform'");
    assert!(of_small(skewed, one, &[]).fullest < 0.01);
    assert_near(of_small("zipf = 12\nreshuffle_s = 1", one, &[]).fullest, 0.25);
    let churn = "kind = 'resubscribe', on = 'desk', topics = 1, at_s = 1, repeat = 18, every_s = 1";
    assert_near(of_small(skewed, one, &[churn]).fullest, 0.25);
}
