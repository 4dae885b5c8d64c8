//! The swarms draw what they say they do, and give a verdict on it.

use lineside_sim::swarm::{Class, Demands, Failure, Size, World, large, narrow, stability_trial, trial_of};
use lineside_workload::Workload;

#[test]
fn any_twenty_large_seeds_have_each_class_in_its_share() {
    let classes: Vec<Class> = (1234..1254).map(Class::of).collect();
    let count = |has: fn(&Class) -> bool| classes.iter().filter(|class| has(class)).count();
    assert_eq!([count(|it| it.is_full), count(|it| it.has_crowd), count(|it| it.has_ramp)], [10, 10, 4]);
    assert_eq!(count(|it| it.is_full && it.has_crowd && it.has_ramp), 1);
}

#[test]
fn a_large_world_is_feasible_and_of_its_class() {
    // One of each kind, among those that are quick to draw.
    for seed in [0, 5, 10, 31, 9, 14] {
        let (world, class) = (large(seed), Class::of(seed));
        let plan = world.plan();
        let size = Size::of(&plan);
        assert!((300..=1500).contains(&size.subscribers) && size.rate >= 5e5, "{world}");
        assert_eq!(size.most_struck * 4 >= size.subscribers, class.has_crowd, "{world}");
        assert_eq!(world.physics(&plan).overload.is_some(), class.has_ramp, "{world}");

        let lines = world.text.lines().filter(|line| !line.starts_with("profile"));
        let level = World { text: lines.flat_map(|line| [line, "\n"]).collect(), ..world };
        let physics = level.physics(&level.plan());
        assert!(physics.feasible && !physics.faults.is_empty(), "{level}");
        assert_eq!(physics.fullest > 0.45, class.is_full, "{level}");
    }
}

#[test]
fn a_world_is_the_same_each_time_and_prints_as_a_workload_with_its_flags() {
    let world = large(10);
    let printed = world.to_string();
    assert_eq!(printed, large(10).to_string());
    assert!(printed.starts_with(&format!("# lineside-lab sim THIS_FILE --stability{}\n", world.conditions)));
    assert_eq!(Workload::parse(&printed).unwrap().seed, 10);
}

#[test]
fn a_narrow_world_is_fullest_at_a_link() {
    for seed in 0..40 {
        let world = narrow(seed);
        let physics = world.physics(&world.plan());
        assert!(physics.fullest >= 0.14 && !physics.fullest_resource.contains("core"), "{world}");
        assert!(if seed % 5 == 4 { physics.overload.is_some() } else { physics.feasible }, "{world}");
    }
}

const CALM: &str = "duration_s = 3\nwarmup_s = 0\n\
                    feed = [{ name = 'f', publishers = 1, racks = [0, 0], topics = 8, rate = 100 }]\n\
                    desks = [{ name = 'd', count = 1, racks = [0, 0], topics = 8 }]\n";

#[test]
fn feeds_run_on_until_the_verdict_only_if_stability_is_demanded() {
    let text = format!("{CALM}fault = [{{ kind = 'pause', on = 'desks', at_s = 2, for_s = 0.5 }}]");
    let report = |demands| trial_of(&text, demands).unwrap_or_else(|failure| panic!("{failure}"));
    let (promises, stability) = (report(Demands::Promises), report(Demands::Stability));
    assert!(promises.stability.is_none() && promises.duration_s == 3.0);
    assert!(stability.stability.is_some() && stability.duration_s > 2.5 + 5.0);
}

/// No bus is quick whose processes take 300 ms to wake.
#[test]
fn a_world_whose_desks_are_always_late_is_unstable() {
    let mut world = World { text: CALM.to_owned(), conditions: Default::default() };
    assert!(stability_trial(&world).is_ok());
    world.conditions.wake_us = 300_000.0;
    assert!(matches!(stability_trial(&world), Err(Failure::Unstable(..))));
}
