//! Each rule of stability fires just beyond its bound, and not within it.

use lineside_check::Rule::*;
use lineside_check::{CpuCosts, Hold, Physics, Purpose, Report, Rule, Run, Usage, judge_stability, verdict_time_s};
use lineside_workload::{MILLISECOND, Nanos, Process, Span, Workload, nanos};

use crate::bus::{Bus, Event, Message};

/// It leaves next to no backlog, so par is 0.3 s. With four round trips, desk 0 must be current by 4.9 s.
const CUT: &str = "kind = 'link', on = 'desk', pick = [0, 0], loss = 1, at_s = 3, for_s = 1";

fn bus(feed: &str, topics: usize, faults: &[&str]) -> Bus {
    let faults: Vec<String> = faults.iter().map(|fault| format!("{{ {fault} }}")).collect();
    let text = format!(
        "duration_s = 14\nwarmup_s = 1\nwindow_s = 3\nfault = [{}]\n\
         feed = [{{ name = 'feed', publishers = 2, racks = [0, 0], topics = 8, {feed} }}]\n\
         desks = [{{ name = 'desk', count = 2, racks = [1, 1], topics = {topics} }}]",
        faults.join(", ")
    );
    Bus::on(&Workload::parse(&text).unwrap())
}

fn light(faults: &[&str]) -> Bus {
    bus("rate = 400", 8, faults)
}

fn stalled(mut bus: Bus, from_s: f64, until_s: f64) -> Bus {
    bus.stall(from_s, until_s);
    bus
}

fn report(bus: &Bus) -> Report {
    judge_stability(&bus.plan, &bus.run(), Hold::Default)
}

#[track_caller]
fn assert_broken(report: &Report, expected: &[Rule]) {
    let broken: Vec<Rule> = report.instabilities().iter().map(|failure| failure.rule).collect();
    assert_eq!(broken, expected, "{report}");
    assert_eq!(report.passed(), expected.is_empty(), "{report}");
    assert_eq!(report.to_string().contains("FAILED"), !expected.is_empty(), "{report}");
}

fn is_unjudged(report: &Report, why: &str) -> bool {
    report.stability.as_ref().unwrap().unjudged.iter().any(|note| note.contains(why))
}

#[test]
fn only_what_had_under_a_second_left_may_be_lost() {
    // The cut ends at 6 s, when a message from 4 s has a second left.
    let losing_until = |until_s| {
        let mut bus = light(&["kind = 'link', on = 'desk', pick = [0, 0], loss = 1, at_s = 3, for_s = 3"]);
        bus.lose(3.0, until_s, until_s + 3.0);
        report(&bus).instabilities().iter().any(|failure| failure.rule == NothingSavableLost)
    };
    assert_eq!([losing_until(4.0), losing_until(4.2)], [false, true]);
}

#[test]
fn a_crash_excuses_only_what_was_not_yet_due() {
    let crashing_at = |at_s: f64| {
        let mut bus = light(&[CUT, &format!("kind = 'crash', on = 'feed', pick = [0, 0], at_s = {at_s}, for_s = 0.1")]);
        let first = bus.withhold(0, 3.0, at_s)[0].seq;
        for (_, event) in &mut bus.events {
            if let Event::Loss { stream: 0, first: noticed, .. } = event {
                *noticed = first;
            }
        }
        report(&bus)
    };
    assert_broken(&crashing_at(4.5), &[]);
    assert_broken(&crashing_at(5.5), &[NothingSavableLost, CurrentInTime]);
}

#[test]
fn a_kill_that_comes_late_excuses_what_went_before_it_and_nothing_of_the_next_life() {
    let crashing_at = |at_s: f64| {
        let for_s = 5.0 - at_s;
        light(&[&format!("kind = 'crash', on = 'feed', pick = [0, 0], at_s = {at_s}, for_s = {for_s}")])
    };
    let is_savable = |bus: &Bus| {
        let mut run = bus.run();
        run.publishers[0].ended = None;
        let report = judge_stability(&crashing_at(4.5).plan, &run, Hold::Default);
        report.instabilities().iter().any(|failure| failure.rule == NothingSavableLost)
    };
    let mut bus = crashing_at(4.75);
    *bus.notice().0 = bus.withhold(0, 4.5, 4.75)[0].seq;
    assert!(!is_savable(&bus));
    bus.lose(5.1, 5.3, 8.1);
    assert!(is_savable(&bus));
}

#[test]
fn a_topic_dropped_in_a_fault_need_not_be_saved() {
    let mut bus = bus("rate = 400", 4, &[CUT, "kind = 'resubscribe', on = 'desk', topics = 4, at_s = 3.9"]);
    let Message { stream, epoch, seq, .. } = bus.withhold(bus.plan.interest(0).first[0], 3.0, 4.0)[0];
    bus.add(3.91, Event::Dropped { stream, epoch, first: seq });
    let report = report(&bus);
    assert!(report.owed_lost > 0);
    assert_broken(&report, &[]);
}

#[test]
fn a_desk_is_current_within_three_times_par() {
    let current_at = |at_s| report(&stalled(light(&[CUT]), 3.0, at_s));
    let within_par = |at_s| current_at(at_s).stability.map(|stability| (stability.faults_within_par, stability.faults));
    assert_broken(&current_at(4.88), &[]);
    assert_broken(&current_at(4.95), &[CurrentInTime]);
    assert_eq!([within_par(4.29), within_par(4.32)], [Some((1, 1)), Some((0, 1))]);
    assert!(current_at(4.95).to_json().contains("\"rule\": \"current_in_time\""));
}

#[test]
fn a_publisher_s_fault_is_held_to_par_too() {
    let pause = "kind = 'pause', on = 'feed', at_s = 3, for_s = 1";
    assert_broken(&report(&stalled(light(&[pause]), 3.0, 4.88)), &[]);
    assert_broken(&report(&stalled(light(&[pause]), 3.0, 4.95)), &[CurrentInTime]);
}

#[test]
fn par_gains_four_round_trips_and_triples_with_a_small_hold() {
    let far = "kind = 'link', on = 'desk', pick = [0, 0], dir = 'both', delay_us = 10_000";
    assert_broken(&report(&stalled(light(&[CUT, far]), 3.0, 5.1)), &[]);
    assert_broken(&report(&stalled(light(&[CUT, far]), 3.0, 5.2)), &[CurrentInTime]);

    let with_small_hold = |until_s| {
        let bus = stalled(light(&["kind = 'pause', on = 'desk', at_s = 3, for_s = 1"]), 3.5, until_s);
        judge_stability(&bus.plan, &bus.run(), Hold::Small)
    };
    assert_broken(&with_small_hold(6.65), &[]);
    assert_broken(&with_small_hold(6.8), &[CurrentInTime]);
}

#[test]
fn faults_in_quick_succession_are_judged_from_the_last() {
    let every = |every_s| report(&stalled(light(&[&format!("{CUT}, repeat = 2, every_s = {every_s}")]), 3.0, 6.0));
    assert_broken(&every(1.5), &[]);
    assert_broken(&every(2.5), &[CurrentInTime]);
}

#[test]
fn a_fault_that_runs_into_another_is_within_par_if_both_are_over_in_time() {
    let next = "kind = 'pause', on = 'desk', pick = [0, 0], at_s = 4.1, for_s = 1";
    let within_par = |at_s| report(&stalled(light(&[CUT, next]), 3.0, at_s)).stability.unwrap().faults_within_par;
    assert_eq!([within_par(5.35), within_par(5.45)], [2, 0]);
}

#[test]
fn catching_up_only_after_the_feeds_stop_is_a_failure() {
    let late_cut = "kind = 'link', on = 'desk', loss = 1, at_s = 13, for_s = 0.9";
    let report = report(&stalled(light(&[late_cut]), 13.0, 14.1));
    assert_broken(&report, &[CurrentInTime]);
    assert!(is_unjudged(&report, "should run for 22.0 s"), "{report}");
    assert_eq!(report.stability.unwrap().faults_within_par, 0);
}

#[test]
fn the_feeds_run_until_the_bus_has_had_to_be_normal_for_two_seconds() {
    let needed_s = |faults: &[&str], hold| {
        let plan = light(faults).plan;
        verdict_time_s(&plan, &Physics::new(&plan, CpuCosts::default()), hold)
    };
    assert_eq!(
        [needed_s(&[], Hold::Default), needed_s(&[CUT], Hold::Default), needed_s(&[CUT], Hold::Small)],
        [3.0, 12.0, 14.0]
    );
}

/// Holds up by `delay` what desk 0 gets between two times.
fn delayed(mut bus: Bus, from_s: f64, until_s: f64, delay: Nanos) -> Bus {
    let span = Span { from: nanos(from_s), until: nanos(until_s) };
    bus.events.iter_mut().filter(|(at, _)| span.contains(*at)).for_each(|(at, _)| *at += delay);
    bus
}

#[test]
fn the_tail_goes_back_to_what_it_was() {
    let busy = bus("rate = 3000", 8, &[CUT]);
    let after = |usual: Nanos, more: Nanos| report(&delayed(delayed(busy.clone(), 0.0, 15.0, usual), 4.0, 15.0, more));
    assert_broken(&after(0, 250_000), &[]);
    assert_broken(&after(0, 350_000), &[BackToNormal]);
    assert_broken(&after(20 * MILLISECOND, 1_500_000), &[]);
    assert_broken(&after(20 * MILLISECOND, 2_500_000), &[BackToNormal]);
    assert!(is_unjudged(&report(&light(&[CUT])), "too few deliveries"));
}

#[test]
fn packets_go_back_to_what_they_were() {
    let sending = |bus: &Bus, after: u64| {
        let mut usage = Usage::new(Process::Publisher(0));
        (0..140).for_each(|tick| {
            usage.sent(tick * 100 * MILLISECOND, Purpose::Data, if tick < 30 { 100 } else { after }, 0)
        });
        judge_stability(&bus.plan, &Run { usage: vec![usage], ..bus.run() }, Hold::Default)
    };
    let steady = bus("rate = 3000", 8, &[CUT]);
    assert_broken(&sending(&steady, 109), &[]);
    assert_broken(&sending(&steady, 114), &[BackToNormal]);

    let busier = sending(&bus("rate = 400, profile = [[5, 1], [6, 2]]", 8, &[CUT]), 200);
    assert_broken(&busier, &[]);
    assert!(is_unjudged(&busier, "the load is not what it was"));
}

#[test]
fn a_passing_excess_counts_however_few_the_packets() {
    let bus = delayed(bus("rate = 3000", 8, &[CUT]), 10.6, 10.9, MILLISECOND);
    let sending = |packets_per_tick| {
        let mut usage = Usage::new(Process::Publisher(0));
        (0..140).for_each(|tick| usage.sent(tick * 100 * MILLISECOND, Purpose::Data, packets_per_tick, 0));
        judge_stability(&bus.plan, &Run { usage: vec![usage], ..bus.run() }, Hold::Default)
    };
    assert_broken(&sending(4_999), &[BackToNormal]);
    assert_broken(&sending(5_000), &[BackToNormal]);
}

#[test]
fn more_load_may_not_bring_fewer_deliveries() {
    // A desk's core is 0.4 full, and then 1.2.
    let ramp = bus("rate = 2000, profile = [[2, 1], [4, 3], [7, 3], [7, 1]]", 8, &[]);
    let cpu_costs = CpuCosts { receive_ns: 0.0, send_ns: 0.0, message_ns: 200_000.0 };
    let taking = |time_per_message: fn(Nanos) -> Nanos| {
        let (mut bus, mut free_at) = (ramp.clone(), Nanos::MIN);
        for (at, _) in bus.events.iter_mut().filter(|(_, event)| matches!(event, Event::Message(_))) {
            *at = free_at.max(*at);
            free_at = *at + time_per_message(*at);
        }
        judge_stability(&bus.plan, &Run { cpu_costs, ..bus.run() }, Hold::Default)
    };
    assert_broken(&taking(|_| 200_000), &[]);
    assert_broken(&taking(|at| if (nanos(5.0)..nanos(6.0)).contains(&at) { 300_000 } else { 200_000 }), &[NoCollapse]);
}

#[test]
fn a_healthy_desk_has_bounds_on_its_tail_and_its_freeze() {
    let all_taking = |faults: &[&str], ms| report(&delayed(light(faults), 0.0, 15.0, ms * MILLISECOND));
    assert_broken(&all_taking(&[], 98), &[]);
    assert_broken(&all_taking(&[], 104), &[HealthyTail]);
    assert_broken(&report(&stalled(light(&[]), 0.5, 0.745)), &[]);
    assert_broken(&report(&stalled(light(&[]), 0.5, 0.77)), &[HealthyFreeze]);

    // Each of these adds 20 ms to desk 0's path, or to desk 1's alone.
    for more in ["dir = 'both', delay_us = 10_000", "buffer_kib = 24_926", "loss = 0.01, burst_ms = 20"] {
        let on = |desk| format!("kind = 'link', on = 'desk', pick = [{desk}, {desk}], {more}");
        assert_broken(&all_taking(&[&on(0)], 118), &[]);
        assert_broken(&all_taking(&[&on(0)], 124), &[HealthyTail]);
        assert_broken(&all_taking(&[&on(1)], 118), &[HealthyTail]);
    }
}
