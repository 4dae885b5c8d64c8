//! The rules for two LANs.

use lineside_check::Breach::*;
use lineside_workload::Workload;

use crate::assert_breaches;
use crate::bus::{Bus, Event};

const CUT: &str = "{ kind = 'link', lan = 'a', on = 'desk', pick = [0, 0], loss = 1, at_s = 3, for_s = 2 }";

fn workload(faults: &str) -> Result<Workload, lineside_workload::Error> {
    Workload::parse(&format!(
        "duration_s = 12\nwindow_s = 2\nnetwork = {{ lans = 2 }}\nfault = [{faults}]
         feed = [{{ name = 'feed', publishers = 1, racks = [0, 0], topics = 8, rate = 400 }}]
         desks = [{{ name = 'desk', count = 2, racks = [1, 1], topics = 8 }}]"
    ))
}

/// The desk is told that the first LAN is down and up in turn, at these times.
fn told(faults: &str, times_s: &[f64]) -> Bus {
    let mut bus = Bus::on(&workload(faults).unwrap());
    times_s.iter().enumerate().for_each(|(index, &at_s)| bus.add(at_s, Event::Path { is_down: index % 2 == 0 }));
    bus
}

#[test]
fn a_dead_lan_must_be_told_of_within_a_second_and_until_it_returns() {
    assert_breaches(&told(CUT, &[3.9, 5.9]), &[]);
    for times_s in [&[][..], &[4.1, 5.9], &[3.5, 4.5]] {
        assert_breaches(&told(CUT, times_s), &[PathUntold]);
    }
}

#[test]
fn a_path_must_not_be_called_down_without_cause_or_on_the_wrong_lan_or_for_good() {
    assert_breaches(&told("", &[3.0, 3.5]), &[FalsePathAlarm]);
    assert_breaches(&told(CUT, &[3.5]), &[FalsePathAlarm]);
    assert_breaches(&told(&CUT.replace("'a'", "'b'"), &[3.5, 5.5]), &[PathUntold, FalsePathAlarm]);
}

#[test]
fn a_fault_of_one_lan_excuses_no_freeze_and_no_loss() {
    let mut bus = told(&CUT.replace("loss = 1", "loss = 0.5"), &[]);
    let lost = bus.lose(3.0, 3.2, 5.3);
    let report = bus.report();
    assert!(!report.passed() && report.healthy_lost == lost, "{report}");
}

#[test]
fn a_workload_may_not_strike_each_lan_by_itself_at_one_time() {
    let other = CUT.replace("'a'", "'b'");
    assert!(workload(&format!("{CUT}, {other}")).unwrap_err().to_string().contains("leave `lan` out"));
    assert!(workload(&format!("{CUT}, {}", other.replace("at_s = 3", "at_s = 5"))).is_ok());
}
