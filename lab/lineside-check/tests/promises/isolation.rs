//! Isolation, the start of a load and the wait behind a narrow link are each measured, and fail a run that requires them.

use lineside_check::{Report, Verdict};
use lineside_workload::{MILLISECOND, Nanos, Workload, nanos};

use crate::bus::{Bus, Event};

/// Desk 1 is impaired from 3.75 s to 8 s. Desk 0, which the tests meddle with, is healthy.
const NEIGHBOUR_PAUSED: &str = "{ kind = 'pause', on = 'desk', pick = [1, 1], at_s = 4, for_s = 1 }";
/// The bare load is a fifth of it.
const NARROW_UPLINK: &str = "{ kind = 'link', on = 'racks', pick = [1, 1], gbit = 0.05 }";

fn bus(feed: &str, faults: &[&str], require: &str) -> Bus {
    let text = format!(
        "duration_s = 12\nwarmup_s = 1\nwindow_s = 2\nfault = [{}]\nrequire = {{ {require} }}\n\
         feed = [{{ name = 'feed', publishers = 2, racks = [0, 0], topics = 8, {feed} }}]\n\
         desks = [{{ name = 'desk', count = 2, racks = [1, 1], topics = 8 }}]",
        faults.join(", ")
    );
    Bus::on(&Workload::parse(&text).unwrap())
}

/// Makes desk 0's messages later by so much between two times, in their order.
fn delayed(mut bus: Bus, from_s: f64, until_s: f64, by: Nanos) -> Bus {
    for (at, _) in bus.events.iter_mut().filter(|(_, event)| matches!(event, Event::Message(_))) {
        if *at >= nanos(from_s) {
            *at = (*at + by).min((*at).max(nanos(until_s) + by));
        }
    }
    bus
}

/// How many desks were apart, sharing, with no usual, and over.
fn counts(report: &Report) -> [usize; 4] {
    let it = report.isolation.as_ref().unwrap();
    [it.desks_apart, it.desks_sharing, it.desks_with_no_usual, it.desks_over]
}

#[test]
fn a_desk_apart_may_be_2_ms_later_while_another_fails_and_afterwards() {
    let later = |from_s, us: Nanos| {
        delayed(bus("rate = 5000", &[NEIGHBOUR_PAUSED], "isolation = true"), from_s, from_s + 0.1, us * 1000).report()
    };
    for from_s in [5.0, 10.0] {
        let (within, over) = (later(from_s, 1900), later(from_s, 2100));
        assert_eq!((counts(&within), within.verdict()), ([2, 0, 0, 0], Verdict::Passed), "{within}");
        assert_eq!((counts(&over), over.verdict()), ([2, 0, 0, 1], Verdict::Failed), "{over}");
        assert!(over.to_string().contains("FAILED: isolation was broken at 1 desks; desk-0"), "{over}");
    }
}

#[test]
fn a_desk_apart_may_have_twice_its_usual_tail_latency_if_that_tail_is_long() {
    let over = |ms: Nanos| {
        let bus = delayed(bus("rate = 5000", &[NEIGHBOUR_PAUSED], ""), 2.0, 2.1, 10 * MILLISECOND);
        let report = delayed(bus, 5.0, 5.1, ms * MILLISECOND).report();
        assert!(report.passed(), "isolation was not required: {report}");
        counts(&report)[3]
    };
    assert_eq!([over(19), over(21)], [0, 1]);
}

#[test]
fn with_few_calm_messages_the_slowest_stands_for_the_usual_tail() {
    let over = |ms: Nanos| {
        let mut bus = bus("rate = 3000", &[NEIGHBOUR_PAUSED], "");
        *bus.message_after(2.0).0 += MILLISECOND / 2;
        counts(&delayed(bus, 5.0, 5.1, ms * MILLISECOND / 10).report())
    };
    assert_eq!([over(24), over(26)], [[2, 0, 0, 0], [2, 0, 0, 1]]);
}

#[test]
fn one_stall_no_longer_than_the_slowest_in_calm_is_chance_unless_the_neighbours_are_over_together() {
    let over = |stall_ms: Nanos, for_s: f64| {
        let mut bus = bus("rate = 5000", &[NEIGHBOUR_PAUSED], "");
        // One stream stalls in calm, which is too few messages to set the usual tail.
        let from = *bus.message_after(3.0).0;
        for (at, event) in bus.events.iter_mut().filter(|(at, _)| *at >= from) {
            if matches!(event, Event::Message(message) if message.stream == 0) {
                *at = (*at).max(from + 9 * MILLISECOND);
            }
        }
        counts(&delayed(bus, 10.0, 10.0 + for_s, stall_ms * MILLISECOND).report())[3]
    };
    assert_eq!([over(6, 0.002), over(12, 0.002), over(6, 0.1)], [0, 1, 1]);
}

#[test]
fn a_desk_that_shares_a_full_link_with_the_one_that_fails_may_have_250_ms() {
    let later = |faults: &[&str], ms: Nanos| {
        counts(&delayed(bus("rate = 5000", faults, ""), 5.0, 5.1, ms * MILLISECOND).report())
    };
    assert_eq!(later(&[NEIGHBOUR_PAUSED, NARROW_UPLINK], 245), [0, 2, 0, 0]);
    assert_eq!(later(&[NEIGHBOUR_PAUSED, NARROW_UPLINK], 255), [0, 2, 0, 1]);
    let way_back = "{ kind = 'link', on = 'racks', pick = [0, 0], dir = 'down', gbit = 0.001 }";
    assert_eq!(later(&[NEIGHBOUR_PAUSED, way_back], 245), [0, 2, 0, 0]);
    // Desk 0's own narrow port is not shared with desk 1.
    let own_port = "{ kind = 'link', on = 'desk', pick = [0, 0], gbit = 0.05 }";
    assert_eq!(later(&[NEIGHBOUR_PAUSED, own_port], 3), [2, 0, 0, 1]);
}

#[test]
fn a_desk_with_nothing_to_compare_with_is_held_to_250_ms() {
    let longer_route = "{ kind = 'link', on = 'racks', pick = [1, 1], delay_us = 3000, at_s = 4 }";
    let worlds = [
        ("rate = 400", &[NEIGHBOUR_PAUSED][..]),
        ("rate = 5000, profile = [[4, 1], [4, 2]]", &[NEIGHBOUR_PAUSED]),
        ("rate = 5000", &[NEIGHBOUR_PAUSED, longer_route]),
    ];
    for (feed, faults) in worlds {
        let later = |ms: Nanos| counts(&delayed(bus(feed, faults, ""), 5.0, 5.1, ms * MILLISECOND).report());
        assert_eq!([later(245), later(260)], [[0, 0, 2, 0], [0, 0, 2, 1]], "{feed}");
    }
}

#[test]
fn a_requirement_with_nothing_to_judge_fails() {
    let report = bus("rate = 400", &[], "isolation = true, narrow_freeze_ms = 250").report();
    assert_eq!((report.unmet.len(), report.verdict()), (2, Verdict::Failed), "{report}");
}

#[test]
fn the_first_half_second_of_each_new_load_has_a_freeze_of_its_own() {
    let frozen_at = |at_s: f64| {
        let feed = "rate = 5000, profile = [[3, 1], [3, 0], [6, 0], [6, 1]]";
        let bus = bus(feed, &[], "start_freeze_ms = 120, later_freeze_ms = 50, worst_p999_ms = 101");
        delayed(bus, at_s, at_s + 0.01, 100 * MILLISECOND).report()
    };
    for at_s in [0.3, 6.3] {
        let report = frozen_at(at_s);
        assert_eq!((report.start_freeze_ms, report.later_freeze_ms), (Some(100.2), Some(0.2)));
        assert!(report.passed(), "{report}");
    }
    let report = frozen_at(0.6);
    assert_eq!((report.start_freeze_ms, report.later_freeze_ms), (Some(0.2), Some(100.2)));
    assert_eq!(report.unmet, ["later_freeze_ms was 100.200, not 50"]);
    assert!(report.worst_p999_ms.unwrap() < 0.21 && report.worst_p999_with_start_ms.unwrap() > 98.0, "{report}");
}

#[test]
fn desks_behind_a_link_that_is_narrow_throughout_are_timed_apart_but_for_their_own_troubles() {
    let swamped = "{ kind = 'link', on = 'racks', pick = [1, 1], other_gbit = 50, at_s = 4, for_s = 1 }";
    for narrow in ["gbit = 0.05", "policer_gbit = 0.05", "other_gbit = 39.95"] {
        let narrow = NARROW_UPLINK.replace("gbit = 0.05", narrow);
        let mut bus = bus("rate = 5000", &[&narrow, swamped], "narrow_freeze_ms = 250");
        bus.stall(4.0, 5.0);
        let report = delayed(bus, 9.0, 9.1, 300 * MILLISECOND).report();
        assert_eq!((report.healthy_pairs, report.narrow.as_ref().unwrap().desks), (0, 2));
        assert_eq!(report.unmet, ["narrow_freeze_ms was 300.200, not 250"]);
    }
}

#[test]
fn a_loss_behind_a_narrow_link_is_infinite_unless_the_link_is_too_full() {
    let losing = |narrow: &str| {
        let mut bus = bus("rate = 5000", &[narrow], "");
        (bus.lose(3.0, 3.5, 5.5), bus.report().narrow.unwrap())
    };
    let (lost, narrow) = losing(NARROW_UPLINK);
    assert_eq!((narrow.all.healthy_lost, narrow.all.freeze_ms), (lost, None));
    for too_narrow in ["gbit = 0.015", "policer_gbit = 0.015", "other_gbit = 39.985"] {
        let (_, narrow) = losing(&NARROW_UPLINK.replace("gbit = 0.05", too_narrow));
        assert_eq!((narrow.desks, narrow.desks_too_full, narrow.all.healthy_lost), (0, 2, 0));
    }
}
