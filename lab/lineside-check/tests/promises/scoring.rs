//! The figures of a report, against sums done the slow way.

use lineside_check::{Comparison, CpuCosts, Flow, HostTraffic, Purpose, Run, Usage, Verdict, judge};
use lineside_workload::{DeskGroup, MARGIN, Process, SECOND, nanos};

use crate::bus::{Bus, Event};
use crate::{CHURN, DESK_CUT, PUBLISHER_CRASH, epoch_of};

#[test]
fn owed_and_healthy_pairs_are_those_that_the_format_defines() {
    let bus = Bus::holding(4, &[CHURN, DESK_CUT, PUBLISHER_CRASH]);
    let (plan, mut owed, mut healthy) = (&bus.plan, 0, 0);
    for subscriber in 0..2 {
        let (interest, impaired) = (plan.interest(subscriber), plan.impairment(Process::Subscriber(subscriber)));
        for publisher in 0..2 {
            let lives = plan.lives(Process::Publisher(publisher));
            for message in plan.schedule(publisher, 0, 0).filter(|m| lives.iter().any(|life| life.contains(m.at))) {
                let held = |at| interest.topics_at(at).contains(&plan.streams[message.stream].topic);
                if held(message.at - MARGIN) && held(message.at + MARGIN) {
                    let theirs = plan.impairment(Process::Publisher(publisher));
                    owed += 1;
                    healthy += u64::from(!impaired.contains(message.at) && !theirs.contains(message.at));
                }
            }
        }
    }
    let report = bus.report();
    assert!(healthy > 1_000 && owed > healthy);
    assert_eq!((report.owed_pairs, report.healthy_pairs), (owed, healthy));
}

#[test]
fn the_warm_up_counts_for_the_freeze_but_not_for_percentiles() {
    let mut bus = Bus::with(&[]);
    bus.stall(0.1, 0.9);
    let report = bus.report();
    assert!(report.freeze_ms.unwrap() > 700.0);
    assert_eq!(report.worst_p999_ms, Some(0.2));
}

#[test]
fn a_lost_pair_is_infinite_and_makes_its_desk_the_worst() {
    let mut bus = Bus::with(&[]);
    let lost = bus.lose(4.0, 4.5, 6.6);
    let report = bus.report();
    assert_eq!((report.healthy_lost, report.freeze_ms, report.worst_p999_ms), (lost, None, None));
    assert_eq!(report.worst_subscriber.as_ref().unwrap().name, "desk-0");
    assert!(report.to_json().contains("\"freeze_ms\": null") && report.to_string().contains("infinite"));
}

#[test]
fn a_healthy_desk_may_lose_only_on_an_overfull_path() {
    let mut bus = Bus::with(&[]);
    let lost = bus.lose(4.0, 4.5, 6.6);
    // A desk takes 400 messages a second.
    let with_core_at = |fullness: f64| {
        let cpu_costs = CpuCosts { receive_ns: 0.0, send_ns: 0.0, message_ns: fullness * 1e9 / 400.0 };
        judge(&bus.plan, &Run { cpu_costs, ..bus.run() })
    };
    let (roomy, overfull) = (with_core_at(0.99), with_core_at(1.01));
    assert_eq!((roomy.healthy_lost_with_room, roomy.kept_promises(), roomy.passed()), (lost, true, false));
    assert!(roomy.to_string().contains("FAILED: healthy desks lost"));
    assert_eq!((overfull.healthy_lost, overfull.passed(), overfull.feasible), (lost, true, false));

    // Another desk's path is no excuse.
    let mut workload = bus.plan.workload.clone();
    workload.desks[0].count = 1;
    workload.desks.push(DeskGroup { name: "light".to_owned(), topics: 4, ..workload.desks[0].clone() });
    workload.desks[1].always = vec!["feed.north.".to_owned()];
    workload.desks.swap(0, 1);
    let mut bus = Bus::on(&workload);
    bus.lose(4.0, 4.5, 6.6);
    let cpu_costs = CpuCosts { receive_ns: 0.0, send_ns: 0.0, message_ns: 1e9 / 400.0 };
    let report = judge(&bus.plan, &Run { cpu_costs, ..bus.run() });
    assert!(report.fullest > 0.99 && report.kept_promises() && !report.passed(), "{report}");
}

#[test]
fn a_healthy_desk_that_freezes_is_no_pass() {
    for (stall_s, verdict) in [(0.2, Verdict::Passed), (0.3, Verdict::Late)] {
        let mut bus = Bus::with(&[]);
        bus.stall(4.0, 4.0 + stall_s);
        let report = bus.report();
        assert_eq!((report.kept_promises(), report.verdict()), (true, verdict), "{report}");
        assert_eq!(report.to_string().contains("every promise kept"), verdict == Verdict::Passed, "{report}");
    }
}

#[test]
fn a_tunnel_excuses_only_its_first_second_and_the_recovery_from_it() {
    for (mtu, at_s, is_healthy) in [(1280, 3.5, false), (1280, 8.0, true), (1279, 8.0, false)] {
        let mut bus = Bus::with(&[&format!("kind = 'link', on = 'desk', mtu = {mtu}, at_s = 3")]);
        bus.lose(at_s, at_s + 0.5, at_s + 2.6);
        assert_eq!(bus.report().healthy_lost_with_room > 0, is_healthy, "{mtu} at {at_s}");
    }
}

#[test]
fn a_lack_of_multicast_excuses_only_its_beginning_if_desks_and_publishers_have_met() {
    let drops = "kind = 'link', on = 'desk', drops = 'multicast'";
    for (fault, from_s, at_s, is_healthy) in [
        (drops, 3.0, 3.5, false),
        (drops, 3.0, 8.0, true),
        (drops, -0.9, 8.0, false),
        ("kind = 'forget', on = 'racks'", 3.0, 8.0, true),
    ] {
        let mut bus = Bus::with(&[&format!("{fault}, at_s = {from_s}")]);
        bus.lose(at_s, at_s + 0.5, at_s + 2.6);
        let report = bus.report();
        assert_eq!(report.healthy_lost_with_room > 0, is_healthy, "{fault} from {from_s}, at {at_s}");
        assert_eq!(report.verdict(), Verdict::Failed, "there was time to fetch it: {report}");
    }
}

#[test]
fn a_desk_that_loses_what_it_had_time_to_fetch_is_no_pass() {
    let mut bus = Bus::with(&["kind = 'link', on = 'desk', pick = [0, 0], loss = 1, at_s = 3, for_s = 0.1"]);
    bus.lose(3.0, 3.1, 5.2);
    assert!(!bus.report().passed(), "the loss is excused");
}

#[test]
fn a_desk_on_a_slow_port_that_is_never_told_what_it_missed_is_no_pass() {
    let mut bus = Bus::with(&["kind = 'link', on = 'desk', pick = [0, 0], gbit = 1, at_s = 3"]);
    bus.withhold(0, 4.0, 12.0);
    assert!(!bus.report().passed(), "the silent gap is excused");
}

#[test]
fn a_desk_that_is_cut_off_for_good_and_gets_no_open_notice_is_no_pass() {
    let mut bus = Bus::with(&["kind = 'link', on = 'desk', pick = [0, 0], loss = 1, at_s = 4"]);
    let first = bus.withhold(0, 4.0, 12.0)[0];
    assert_eq!(bus.report().verdict(), Verdict::Failed);
    bus.add(6.1, Event::Loss { stream: 0, epoch: first.epoch, first: first.seq, last: None });
    assert!(bus.report().passed(), "{}", bus.report());
}

#[test]
fn a_port_that_is_narrow_for_good_excuses_a_loss_only_if_the_load_does_not_fit() {
    // The desk takes about 1 Mbit/s.
    for (gbit, verdict) in [(0.0013, Verdict::Failed), (0.0008, Verdict::Passed)] {
        let mut bus = Bus::with(&[&format!("kind = 'link', on = 'desk', pick = [0, 0], gbit = {gbit}, at_s = 0")]);
        bus.lose(4.0, 4.1, 6.2);
        assert_eq!(bus.report().verdict(), verdict, "at {gbit}");
    }
}

#[test]
fn another_desks_fault_excuses_no_loss_there_if_it_leaves_no_backlog_then() {
    let narrow = "kind = 'link', on = 'desk', pick = [0, 0], gbit = 0.0012, at_s = 0";
    let blink = "kind = 'link', on = 'desk', pick = [0, 0], loss = 1, at_s = 3, for_s = 0.1";
    for (when, is_excused) in [("at_s = 1", false), ("at_s = 9, for_s = 1", false), ("at_s = 3, for_s = 1", true)] {
        let mut bus = Bus::with(&[narrow, blink, &format!("kind = 'pause', on = 'desk', pick = [1, 1], {when}")]);
        bus.lose(3.0, 3.1, 5.2);
        assert_eq!(bus.report().needless_loss.is_none(), is_excused, "{when}");
    }
}

#[test]
fn a_fault_at_the_end_excuses_no_silence_that_began_long_before() {
    let port = "kind = 'link', on = 'desk', pick = [0, 0], gbit = 1, at_s = 0";
    for (from_s, verdict) in [(4.0, Verdict::Failed), (11.8, Verdict::Passed)] {
        let mut bus = Bus::with(&[port, "kind = 'pause', on = 'desk', pick = [0, 0], at_s = 11.9, for_s = 1.5"]);
        bus.withhold(0, from_s, 12.0);
        assert_eq!(bus.report().verdict(), verdict, "from {from_s}");
    }
}

#[test]
fn a_fault_at_the_end_excuses_no_late_notice_of_an_earlier_loss() {
    for (at_s, verdict) in [(5.2, Verdict::Passed), (8.0, Verdict::Failed)] {
        let mut bus = Bus::with(&[
            "kind = 'link', on = 'desk', pick = [0, 0], loss = 1, at_s = 2, for_s = 1.5",
            "kind = 'pause', on = 'desk', pick = [0, 0], at_s = 11.9, for_s = 1.5",
        ]);
        bus.lose(2.0, 2.1, at_s);
        assert_eq!(bus.report().verdict(), verdict, "at {at_s}");
    }
}

#[test]
fn what_an_open_notice_named_in_time_may_be_named_again_only_just_after_back() {
    let port = "kind = 'link', on = 'desk', pick = [0, 0], gbit = 0.00001, buffer_kib = 1, at_s = 0";
    for (open_s, back_s, is_late) in
        [(6.5, Some(9.5), false), (9.0, Some(9.5), true), (6.5, Some(8.5), true), (6.5, None, true)]
    {
        let mut bus = Bus::with(&[port]);
        bus.withhold(0, 7.5, 12.0);
        let lost = bus.withhold(0, 4.0, 7.5);
        let (first, last) = (lost[0].seq, lost.last().map(|it| it.seq));
        bus.add(10.0, Event::Loss { stream: 0, epoch: epoch_of(0, 0), first, last });
        bus.add(open_s, Event::Loss { stream: 0, epoch: epoch_of(0, 0), first, last: None });
        back_s.into_iter().for_each(|at_s| bus.add(at_s, Event::Back));
        let was_late = bus.report().violations_by_kind.contains_key(&lineside_check::Breach::Late);
        assert_eq!(was_late, is_late, "{open_s} and {back_s:?}");
    }
}

#[test]
fn a_port_that_is_narrow_for_good_puts_off_a_notice_only_by_its_queue() {
    for (at_s, is_late) in [(7.9, false), (8.1, true)] {
        let port = "kind = 'link', on = 'desk', pick = [0, 0], gbit = 0.0008, buffer_kib = 100, at_s = 0";
        let mut bus = Bus::with(&[port]);
        bus.lose(4.0, 4.1, at_s);
        assert_eq!(bus.report().violations_by_kind.contains_key(&lineside_check::Breach::Late), is_late, "at {at_s}");
    }
}

#[test]
fn an_application_that_is_slow_for_good_excuses_silence_only_while_it_has_work() {
    for (busy_until_s, verdict) in [(12.5, Verdict::Failed), (15.9, Verdict::Passed)] {
        let mut bus = Bus::with(&["kind = 'slow', on = 'desk', pick = [0, 0], msgs_per_s = 300, at_s = 1"]);
        bus.withhold(0, 4.0, 12.0);
        bus.stall(11.5, busy_until_s);
        assert_eq!(bus.report().verdict(), verdict, "until {busy_until_s}");
    }
}

#[test]
fn a_crash_excuses_no_loss_after_another_fault() {
    let mut bus = Bus::with(&[PUBLISHER_CRASH, "kind = 'pause', on = 'desk', pick = [0, 0], at_s = 1, for_s = 0.1"]);
    bus.lose(1.0, 1.1, 3.2);
    assert!(bus.report().needless_loss.is_some());
}

#[test]
fn a_backlog_that_only_the_feeds_stop_clears_counts_as_lost() {
    for (from_s, is_lost) in [(11.0, true), (11.8, false)] {
        let mut bus = Bus::with(&["kind = 'link', on = 'desk', pick = [0, 0], gbit = 1, at_s = 3"]);
        bus.stall(from_s, 12.5);
        assert_eq!(bus.report().owed_lost > 0, is_lost);
    }
}

#[test]
fn a_fault_reports_its_losses_and_its_catching_up() {
    let mut bus = Bus::with(&[DESK_CUT]);
    let lost = bus.lose(3.0, 6.5, 8.7);
    let report = bus.report();
    let fault = &report.faults[0];
    assert_eq!((report.violations, report.healthy_lost, report.freeze_ms), (0, 0, Some(0.2)));
    assert_eq!((fault.impaired_lost, fault.lost_from_survivors, fault.lost_after_end), (lost, lost, 0));
    assert_eq!((fault.what.as_str(), fault.catch_up_s), ("cut at desk 0", Some(0.7)));

    let mut bus = Bus::with(&[DESK_CUT]);
    let after_end = bus.withhold(0, 8.0, 12.0).len() as u64;
    let fault = &bus.report().faults[0];
    assert_eq!((fault.lost_after_end, fault.catch_up_s), (after_end, None));
}

#[test]
fn traffic_is_set_against_the_payload() {
    let bus = Bus::with(&["kind = 'pause', on = 'desk', pick = [1, 1], at_s = 3, for_s = 1"]);
    let sizes = bus.events.iter().map(|(_, event)| if let Event::Message(m) = event { m.sent.size as u64 } else { 0 });
    let payload: u64 = sizes.sum();
    let flow = |times| Flow { packets: 1_200, bytes: times * payload };
    let mut run = bus.run();
    run.traffic = [(0, 1), (0, 2), (2, 0), (9, 0)]
        .into_iter()
        .enumerate()
        .map(|(host, (down, up))| HostTraffic { host, down: flow(down), up: flow(up) })
        .collect();
    let mut usage = Usage::new(Process::Publisher(1));
    [(1.0, 40), (4.5, 30), (5.4, 20), (5.5, 10)]
        .into_iter()
        .for_each(|(at_s, naks)| usage.heard_naks(nanos(at_s), naks));
    usage.sent(SECOND, Purpose::Repair, 2, 3_000);
    run.usage = vec![usage.clone(), Usage::new(Process::Subscriber(0))];
    run.usage[1].cpu_s = 6.0;
    run.naks_per_shared_loss = [vec![1; 98], vec![52, 50]].concat();

    let report = judge(&bus.plan, &run);
    assert_eq!((report.desk_wire_ratio, report.publisher_wire_ratio), (Some(2.0), Some(3.0)));
    assert_eq!((report.max_naks_per_s, report.desk_cores_max), (Some(50), Some(0.5)));
    assert_eq!((report.naks_per_shared_loss, report.naks_per_shared_loss_p99), (Some(2.0), Some(50)));
    assert_eq!(report.busiest_desk_link.unwrap().packets_per_s, 100.0);
    assert_eq!(report.publishers.sent[&Purpose::Repair], Flow { packets: 2, bytes: 3_000 });
}

#[test]
fn the_page_stands_alone_and_escapes_what_it_quotes() {
    let bus = Bus::with(&[DESK_CUT]);
    let mut run = bus.run();
    run.notes.push("<script>".to_owned());
    let page = judge(&bus.plan, &run).to_html();
    assert_eq!(page.matches("<svg").count(), 2);
    assert!(page.contains("cut at desk 0") && page.contains("&lt;script&gt;"));
    assert!(!page.contains("src=") && !page.contains("href="));
}

#[test]
fn two_reports_read_back_from_json_are_compared_as_a_ratio() {
    let (quick, mut slow) = (Bus::with(&[]), Bus::with(&[]));
    *slow.message_after(0.5).0 += 100_000;
    let runs = [("quick", quick), ("slow", slow)];
    let read_back = runs.map(|(name, bus)| (name.to_owned(), serde_json::from_str(&bus.report().to_json()).unwrap()));
    let text = Comparison(read_back.into()).to_string();
    let ratios: Vec<&str> = text.lines().nth(3).unwrap().split_whitespace().collect();
    assert_eq!(ratios, ["ratio", "-", "-", "1.00", "1.00", "1.00", "1.50", "-"], "{text}");
}
