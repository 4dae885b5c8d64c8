//! Breaks a bus in each way that the promises forbid and sees the checker fire, and in each way they allow and sees it not.

mod bus;
mod choices;
mod freshness;
mod isolation;
mod lans;
mod retirements;
mod scoring;
mod stability;
mod state;

use bus::{Bus, Event, Message, epoch_of};
use lineside_check::Breach::*;
use lineside_check::{Breach, Violation, is_settled, judge};
use lineside_workload::{MILLISECOND, SECOND, nanos};

const PUBLISHER_CRASH: &str = "kind = 'crash', on = 'feed', pick = [0, 0], at_s = 5, for_s = 1";
const DESK_CUT: &str = "kind = 'link', on = 'desk', pick = [0, 0], loss = 1, at_s = 3, for_s = 5";
const CHURN: &str = "kind = 'resubscribe', on = 'desk', topics = 2, at_s = 1, repeat = 10, every_s = 1";

#[track_caller]
fn assert_breaches(bus: &Bus, expected: &[Breach]) {
    let report = bus.report();
    assert_eq!(report.violations_by_kind.keys().copied().collect::<Vec<_>>(), expected, "{report}");
    assert_eq!(report.kept_promises(), expected.is_empty(), "{report}");
    assert_eq!(report.passed(), expected.is_empty() && report.freeze_ms.is_some_and(|ms| ms < 250.0), "{report}");
}

#[test]
fn a_faultless_bus_passes() {
    assert_breaches(&Bus::with(&[]), &[]);
    assert_breaches(&Bus::with(&[PUBLISHER_CRASH]), &[]);
    assert_breaches(&Bus::holding(4, &[CHURN]), &[]);
}

#[test]
fn a_garbled_renumbered_or_mislabelled_message() {
    let spoilers: [fn(&mut Message); 4] = [|m| m.garbled = true, |m| m.seq += 1, |m| m.stream = 1, |m| m.stream = 4];
    for spoil in spoilers {
        let mut bus = Bus::with(&[]);
        spoil(bus.message_after(4.0).1);
        assert_breaches(&bus, &[Content, SilentGap]);
    }
}

#[test]
fn messages_on_a_topic_not_held() {
    let mut bus = Bus::with(&[]);
    bus.add(6.0, Event::Unsubscribe(0));
    assert_breaches(&bus, &[Unwanted]);
}

#[test]
fn a_duplicate() {
    let mut bus = Bus::with(&[]);
    let again = *bus.message_after(4.0).1;
    bus.add(7.0, Event::Message(again));
    assert_breaches(&bus, &[Duplicate]);
}

#[test]
fn a_duplicate_across_subscriptions() {
    let mut bus = Bus::with(&[]);
    let (&mut at, &mut again) = bus.message_after(4.0);
    bus.events.extend([Event::Unsubscribe(0), Event::Subscribe(0)].map(|event| (at, event)));
    assert_breaches(&bus, &[]);
    bus.events.push((at, Event::Message(again)));
    assert_breaches(&bus, &[Duplicate]);
}

#[test]
fn a_message_out_of_order() {
    let mut bus = Bus::with(&[]);
    *bus.message_after(4.0).0 += SECOND;
    assert_breaches(&bus, &[Order, SilentGap]);
}

#[test]
fn a_silent_gap_at_the_head_in_the_middle_or_at_the_tail() {
    for (from_s, until_s, breach) in
        [(0.0, 0.1, SilentGap), (6.0, 6.1, SilentGap), (11.9, 12.0, Unsettled), (0.0, 12.0, Unsettled)]
    {
        let mut bus = Bus::with(&[]);
        let lost = bus.withhold(0, from_s, until_s).len() as u64;
        assert_breaches(&bus, &[breach]);
        assert_eq!(bus.report().healthy_lost, lost);
    }
}

#[test]
fn impairment_does_not_excuse_a_silent_gap() {
    let mut bus = Bus::with(&[DESK_CUT]);
    bus.withhold(0, 4.0, 5.0);
    assert_breaches(&bus, &[SilentGap]);
}

#[test]
fn a_new_subscription_is_owed_everything_after_its_call() {
    for (missed_until_s, breaches) in [(5.0, &[][..]), (5.1, &[SilentGap]), (5.4, &[SilentGap])] {
        let mut bus = Bus::with(&[]);
        bus.withhold(0, 3.75, missed_until_s);
        bus.add(4.0, Event::Unsubscribe(0));
        bus.add(5.0, Event::Subscribe(0));
        assert_breaches(&bus, breaches);
    }
}

#[test]
fn a_topic_dropped_before_it_was_settled_needs_a_notice_that_names_all_it_lacks() {
    for faults in [&[][..], &[DESK_CUT]] {
        for (skipped, breaches) in [(None, &[Unsettled][..]), (Some(1), &[Unsettled]), (Some(0), &[])] {
            let mut bus = Bus::with(faults);
            let Message { epoch, seq, .. } = bus.withhold(0, 3.0, 12.0)[0];
            skipped.into_iter().for_each(|it| bus.add(4.0, Event::Dropped { stream: 0, epoch, first: seq + it }));
            bus.add(4.0, Event::Unsubscribe(0));
            assert_breaches(&bus, breaches);
        }
    }
}

#[test]
fn the_notice_for_a_dropped_topic_excuses_nothing_else() {
    let mut bus = Bus::with(&[]);
    bus.add(4.0, Event::Dropped { stream: 0, epoch: epoch_of(0, 0), first: 1 });
    assert_breaches(&bus, &[WrongRange]);

    let mut bus = Bus::with(&[]);
    let Message { epoch, seq, .. } = bus.withhold(0, 3.0, 5.5)[0];
    bus.add(4.0, Event::Dropped { stream: 0, epoch, first: seq });
    bus.add(4.0, Event::Unsubscribe(0));
    bus.add(5.0, Event::Subscribe(0));
    assert_breaches(&bus, &[SilentGap]);
}

#[test]
fn what_a_dropped_topic_was_owed_counts_though_it_comes_after_the_topic_is_taken_up_again() {
    for (is_withheld, breaches) in [(false, &[][..]), (true, &[Unsettled])] {
        let mut bus = Bus::with(&[]);
        if is_withheld {
            bus.withhold(0, 0.0, 1.5);
        }
        bus.stall(-1.0, 3.0);
        bus.add(2.0, Event::Unsubscribe(0));
        bus.add(2.5, Event::Subscribe(0));
        assert_breaches(&bus, breaches);
    }
}

#[test]
fn a_stream_may_pass_over_the_time_between_two_subscriptions_and_nothing_else() {
    let gaps = [(2.0, 2.5, &[][..]), (1.0, 2.5, &[SilentGap]), (2.0, 2.95, &[SilentGap]), (2.55, 2.65, &[SilentGap])];
    for (from_s, until_s, breaches) in gaps {
        let mut bus = Bus::with(&[]);
        bus.withhold(0, from_s, until_s);
        bus.stall(-1.0, 3.0);
        bus.add(2.0, Event::Unsubscribe(0));
        bus.add(2.5, Event::Subscribe(0));
        assert_breaches(&bus, breaches);
    }
}

#[test]
fn a_publishers_pause_across_a_break_excuses_no_gap_from_before_the_pause() {
    for (from_s, breaches) in [(1.5, &[][..]), (0.5, &[SilentGap])] {
        let mut bus = Bus::with(&["kind = 'pause', on = 'feed', at_s = 1.5, for_s = 0.8"]);
        bus.withhold(0, from_s, 2.5);
        bus.stall(-1.0, 3.0);
        bus.add(2.0, Event::Unsubscribe(0));
        bus.add(2.5, Event::Subscribe(0));
        assert_breaches(&bus, breaches);
    }
}

#[test]
fn a_notice_may_reach_back_into_an_earlier_subscription_but_not_into_the_time_between() {
    for (lost_from_s, breaches) in [(3.7, &[][..]), (4.051, &[WrongRange])] {
        let mut bus = Bus::with(&[]);
        bus.lose(lost_from_s, 4.5, 4.51 + lineside_workload::seconds(bus.plan.window));
        bus.add(4.05, Event::Unsubscribe(0));
        bus.add(4.5, Event::Subscribe(0));
        assert_breaches(&bus, breaches);
    }
}

#[test]
fn a_notice_comes_after_the_window_and_within_a_second_of_it() {
    for (noticed_s, breaches) in [(6.1, &[EarlyNotice][..]), (6.5, &[]), (7.2, &[Late])] {
        let mut bus = Bus::with(&[]);
        bus.lose(4.0, 4.3, noticed_s);
        assert_breaches(&bus, breaches);
    }
}

#[test]
fn a_late_notice_is_late_by_itself() {
    let mut bus = Bus::with(&[]);
    bus.lose(11.5, 12.0, 15.0);
    bus.events.retain(|(at, event)| *at < 15 * SECOND || matches!(event, Event::Loss { .. }));
    bus.events.extend(
        Bus::with(&[])
            .events
            .iter()
            .filter(|(at, e)| *at >= nanos(11.5) && matches!(e, Event::Message(m) if m.stream > 0)),
    );
    assert_breaches(&bus, &[Late]);
}

#[test]
fn a_delivery_is_due_by_the_end_of_the_impairment() {
    for (faults, until_s, breaches) in
        [(&[][..], 8.0, &[Late][..]), (&[DESK_CUT], 11.9, &[]), (&[DESK_CUT], 12.1, &[Late])]
    {
        let mut bus = Bus::with(faults);
        bus.stall(3.0, until_s);
        assert_breaches(&bus, breaches);
    }
}

#[test]
fn a_notice_that_names_the_wrong_range() {
    type Spoiler = fn(&mut u64, &mut Option<u64>);
    let cases: [(Spoiler, &[Breach]); 5] = [
        (|first, _| *first += 1, &[SilentGap]),
        (|first, _| *first -= 1, &[SilentGap, WrongRange]),
        (|_, last| *last = last.map(|last| last - 1), &[SilentGap]),
        (|_, last| *last = last.map(|last| last + 1), &[Order]),
        (|_, last| *last = Some(1_000_000), &[Order, WrongRange]),
    ];
    for (spoil, breaches) in cases {
        let mut bus = Bus::with(&[]);
        bus.lose(4.0, 4.3, 6.6);
        let (first, last) = bus.notice();
        spoil(first, last);
        assert_breaches(&bus, breaches);
    }
}

#[test]
fn a_notice_may_name_what_was_scheduled_before_the_subscription_only_if_it_was_published_later() {
    for (published_at, breaches) in [(4 * SECOND, &[WrongRange][..]), (5 * SECOND, &[])] {
        let mut bus = Bus::with(&[]);
        let history = bus.withhold(0, 0.0, 5.0);
        bus.publishers[0].published(history[0].sent.at, published_at, published_at);
        bus.events.retain(|(_, event)| !matches!(event, Event::Subscribe(0)));
        bus.stall(5.0, 7.5);
        bus.add(5.0, Event::Subscribe(0));
        bus.add(7.5, Event::Loss { stream: 0, epoch: epoch_of(0, 0), first: 1, last: Some(history.len() as u64) });
        assert_breaches(&bus, breaches);
    }
}

#[test]
fn a_dropped_topic_is_owed_what_was_scheduled_in_time_only_if_it_was_published_in_time() {
    for (published_at, breaches) in [(4 * SECOND, &[Unsettled][..]), (5 * SECOND, &[])] {
        let mut bus = Bus::with(&[]);
        let tail = bus.withhold(0, 3.0, 99.0);
        bus.publishers[0].published(tail[0].sent.at, published_at, published_at);
        // A longer stall that follows at once excuses nothing that was published before it.
        bus.publishers[0].published(published_at - 1, 9 * SECOND, 9 * SECOND);
        bus.add(5.0, Event::Unsubscribe(0));
        assert_breaches(&bus, breaches);
    }
}

#[test]
fn a_notice_of_history_needs_an_impairment() {
    for (faults, breaches) in [(&[][..], &[WrongRange][..]), (&[DESK_CUT], &[])] {
        let mut bus = Bus::with(faults);
        let history = bus.withhold(0, 0.0, 5.0);
        bus.events.retain(|(_, event)| !matches!(event, Event::Subscribe(0)));
        bus.stall(5.0, 7.5);
        bus.add(5.0, Event::Subscribe(0));
        bus.add(7.5, Event::Loss { stream: 0, epoch: epoch_of(0, 0), first: 1, last: Some(history.len() as u64) });
        assert_breaches(&bus, breaches);
    }
}

#[test]
fn an_open_notice_while_the_publisher_lives() {
    let mut bus = Bus::with(&[]);
    let first = bus.withhold(0, 11.0, 12.0)[0].seq;
    bus.add(13.9, Event::Loss { stream: 0, epoch: epoch_of(0, 0), first, last: None });
    assert_breaches(&bus, &[EarlyNotice]);
}

#[test]
fn an_open_notice_after_a_window_unheard_is_no_breach_and_settles_nothing() {
    let noticed_at = |at_s| {
        let mut bus = Bus::with(&[DESK_CUT]);
        let first = bus.withhold(0, 3.0, 12.0)[0].seq;
        let mut bus = Bus::with(&[DESK_CUT]);
        bus.stall(3.0, 8.0);
        bus.add(at_s, Event::Loss { stream: 0, epoch: epoch_of(0, 0), first, last: None });
        bus
    };
    assert_breaches(&noticed_at(5.5), &[]);
    assert_breaches(&noticed_at(4.0), &[EarlyNotice, Resumed]);
    let mut bus = noticed_at(5.5);
    bus.withhold(0, 3.0, 12.0);
    assert_breaches(&bus, &[Unsettled]);
}

#[test]
fn disorder_after_an_early_open_notice_is_told_from_resumption() {
    let first = Bus::with(&[]).withhold(0, 3.0, 12.0)[0].seq;
    let resumed = || {
        let mut bus = Bus::with(&[DESK_CUT]);
        bus.stall(3.0, 8.0);
        bus.add(4.0, Event::Loss { stream: 0, epoch: epoch_of(0, 0), first, last: None });
        bus
    };
    assert_breaches(&resumed(), &[EarlyNotice, Resumed]);

    let mut bus = resumed();
    let (&mut at, &mut again) = bus.message_after(9.0);
    bus.events.push((at, Event::Message(again)));
    assert_breaches(&bus, &[Order, EarlyNotice, Resumed]);

    let mut bus = resumed();
    *bus.message_after(9.0).0 += SECOND;
    assert_breaches(&bus, &[Order, SilentGap, EarlyNotice, Resumed]);
}

#[test]
fn the_report_shows_an_example_of_every_kind_of_breach() {
    let mut report = Bus::with(&[]).report();
    let kinds = [Unsettled, EarlyNotice, Late, WrongRange, Resumed, Order];
    let example = |breach| Violation { breach, process: "desk".into(), at_s: 1.0, detail: String::new() };
    report.examples = kinds.into_iter().flat_map(|breach| [breach; 3]).map(example).collect();
    let text = report.to_string();
    assert!(kinds.iter().all(|breach| text.contains(&format!("{breach:?} at desk"))), "{text}");
}

/// The desk is still impaired, but it has had its publishers' heartbeats all along, or for long enough.
#[test]
fn an_open_notice_needs_a_fault_that_could_hide_the_publisher() {
    let slow = "kind = 'slow', on = 'desk', pick = [0, 0], msgs_per_s = 10, at_s = 3, for_s = 5";
    for (fault, at_s) in [(slow, 5.5), (DESK_CUT, 11.0)] {
        let first = Bus::with(&[fault]).withhold(0, 3.0, 12.0)[0].seq;
        let mut bus = Bus::with(&[fault]);
        bus.stall(3.0, at_s + 0.5);
        bus.add(at_s, Event::Loss { stream: 0, epoch: epoch_of(0, 0), first, last: None });
        assert_breaches(&bus, &[EarlyNotice, Resumed]);
    }
}

#[test]
fn a_notice_for_unnamed_topics_is_of_a_life_that_is_over_or_hidden() {
    for (faults, at_s, epoch, breaches) in [
        (&[PUBLISHER_CRASH][..], 6.0, epoch_of(0, 0), &[][..]),
        (&[PUBLISHER_CRASH], 4.9, epoch_of(0, 0), &[EarlyNotice]),
        (&[DESK_CUT], 5.5, epoch_of(0, 0), &[]),
        (&[DESK_CUT], 4.0, epoch_of(0, 0), &[EarlyNotice]),
        (&[], 4.0, 77, &[WrongRange]),
    ] {
        let mut bus = Bus::with(faults);
        bus.add(at_s, Event::Unnamed { epoch });
        assert_breaches(&bus, breaches);
    }
}

#[test]
fn a_notice_for_an_epoch_that_never_was() {
    let mut bus = Bus::with(&[]);
    bus.add(5.0, Event::Loss { stream: 0, epoch: 77, first: 1, last: None });
    assert_breaches(&bus, &[WrongRange]);
}

#[test]
fn what_dies_with_a_publisher_needs_an_open_notice() {
    let mut bus = Bus::with(&[PUBLISHER_CRASH]);
    let lost = bus.withhold(0, 4.8, 5.0);
    *bus.notice().0 = lost[0].seq;
    assert_breaches(&bus, &[]);
    assert_eq!((bus.report().faults[0].impaired_lost, bus.report().healthy_lost), (lost.len() as u64, 0));

    bus.events.retain(|(_, event)| !matches!(event, Event::Loss { .. }));
    assert_breaches(&bus, &[Unsettled]);
}

#[test]
fn a_spell_with_no_publisher_needs_a_blackout_and_no_other_spell_may_have_one() {
    let mut bus = Bus::with(&["kind = 'crash', on = 'feed', at_s = 5, for_s = 1"]);
    assert!(format!("{:?}", bus.report()).contains("no blackout was told"));
    bus.add(6.3, Event::Blackout(SECOND));
    assert_eq!(format!("{:?}", bus.report()).matches("no blackout was told").count(), 1, "the other desk has none");

    let mut bus = Bus::with(&[]);
    bus.add(6.3, Event::Blackout(SECOND));
    assert_breaches(&bus, &[FalseAlarm]);
}

#[test]
fn a_straggler_of_a_dead_epoch() {
    let mut bus = Bus::with(&[PUBLISHER_CRASH]);
    let stragglers = bus.withhold(0, 4.8, 5.0);
    bus.events.retain(|(_, event)| !matches!(event, Event::Loss { .. }));
    bus.events.extend(stragglers.into_iter().map(|message| (7 * SECOND, Event::Message(message))));
    assert_breaches(&bus, &[Unsettled, MixedEpochs]);
}

#[test]
fn an_old_message_passed_off_as_the_new_epochs() {
    let mut bus = Bus::with(&[PUBLISHER_CRASH]);
    let seq = bus.message_after(8.0).1.seq;
    let old = bus.events.iter().find_map(|&(_, event)| match event {
        Event::Message(message) if (message.stream, message.seq) == (0, seq) => Some(message),
        _ => None,
    });
    *bus.message_after(8.0).1 = Message { epoch: epoch_of(0, 1), ..old.unwrap() };
    assert_breaches(&bus, &[SilentGap, MixedEpochs]);
}

#[test]
fn an_epoch_that_was_not_announced() {
    let mut bus = Bus::with(&[PUBLISHER_CRASH]);
    bus.events.retain(|(_, event)| !matches!(event, Event::NewEpoch { epoch, .. } if *epoch == epoch_of(0, 1)));
    assert_breaches(&bus, &[UnannouncedEpoch]);
}

#[test]
fn an_epoch_may_pass_unseen_only_while_a_desk_cannot_hear() {
    let twice = "kind = 'crash', on = 'feed', pick = [0, 0], at_s = 4, for_s = 1, repeat = 2, every_s = 2";
    // After this one it is impaired for all of that life, but hears it.
    let earlier_cut = "kind = 'link', on = 'desk', pick = [0, 0], loss = 1, at_s = 3, for_s = 1.5";
    for (faults, breaches) in
        [(&[twice, DESK_CUT][..], &[][..]), (&[twice], &[Unsettled]), (&[twice, earlier_cut], &[Unsettled])]
    {
        let mut bus = Bus::with(faults);
        bus.events.retain(|&(_, event)| match event {
            Event::NewEpoch { epoch, .. } | Event::Loss { epoch, .. } | Event::Message(Message { epoch, .. }) => {
                epoch != epoch_of(0, 1)
            }
            _ => true,
        });
        assert_breaches(&bus, breaches);
    }
}

#[test]
fn a_publisher_that_opened_late_is_named_but_excuses_nothing() {
    let mut bus = Bus::with(&[DESK_CUT]);
    bus.withhold(0, 0.0, 12.0);
    assert_eq!(bus.report().caveats, [""; 0]);
    bus.publishers[0].opened = nanos(3.5);
    let [caveat] = &bus.report().caveats[..] else { panic!("{}", bus.report()) };
    assert!(caveat.ends_with("feed-0 at 3.50 s, not -1.00 s"), "{caveat}");
    assert_breaches(&bus, &[Unsettled]);
}

#[test]
fn a_publish_that_waits_is_excused_only_by_a_pause() {
    let cut = "kind = 'link', on = 'feed', loss = 1, at_s = 4, for_s = 1";
    let pause = "kind = 'pause', on = 'feed', at_s = 4, for_s = 1";
    for (fault, breaches) in [(cut, &[PublishWaited][..]), (pause, &[])] {
        let mut bus = Bus::with(&[fault]);
        bus.publishers[0].published(nanos(3.99), nanos(3.99), 5 * SECOND);
        assert_breaches(&bus, breaches);
    }
}

#[test]
fn the_error_of_a_clock_is_allowed_for() {
    let mut bus = Bus::with(&[]);
    bus.lose(4.0, 4.3, 6.2);
    assert_breaches(&bus, &[EarlyNotice]);
    bus.clock_error = 100 * MILLISECOND;
    assert_breaches(&bus, &[]);
}

#[test]
fn a_killed_publisher_needs_no_last_word_nor_any_record() {
    let mut bus = Bus::with(&[PUBLISHER_CRASH]);
    let whole = bus.report();
    bus.publishers[0].ended = None;
    let mut run = bus.run();
    run.subscribers = Bus::with(&[PUBLISHER_CRASH]).run().subscribers;
    run.publishers.remove(1);
    let pieced = judge(&bus.plan, &run);
    assert!(pieced.passed(), "{pieced}");
    assert_eq!((pieced.owed_pairs, pieced.caveats.len()), (whole.owed_pairs, 1));
}

#[test]
fn a_missing_or_short_record_is_named() {
    let bus = Bus::with(&[]);
    let mut run = bus.run();
    run.subscribers = vec![bus.record(6 * SECOND)];
    let report = judge(&bus.plan, &run);
    assert_eq!(report.missing, ["desk-0 after 6.0 s", "1 of 1 lives of desk-1"]);
    assert!(report.violations == 0 && !report.passed());
}

#[test]
fn a_killed_desk_answers_for_what_fell_due_in_its_life() {
    for (from_s, breaches) in [(7.0, 0), (4.0, 1)] {
        let mut bus = Bus::with(&["kind = 'crash', on = 'desk', pick = [0, 0], at_s = 8, for_s = 5"]);
        bus.withhold(0, from_s, 12.0);
        let mut run = bus.run();
        run.subscribers[0] = bus.record(nanos(7.9));
        let report = judge(&bus.plan, &run);
        assert_eq!((report.violations, report.missing.len()), (breaches, 0), "{report}");
    }
}

#[test]
fn a_run_may_end_only_once_everything_is_settled() {
    let mut bus = Bus::with(&[]);
    bus.stall(11.9, 12.5);
    let settled = |at_s| is_settled(&bus.plan, &bus.publishers, &bus.record(nanos(at_s)));
    assert_eq!([settled(6.0), settled(12.4), settled(12.5)], [false, false, true]);
}

#[test]
fn an_overdue_notice_excuses_lateness_only_if_it_is_on_time_and_names_the_first_late_message() {
    for (at_s, skipped, breaches) in
        [(5.5, 0, &[][..]), (6.2, 0, &[Late]), (4.5, 0, &[Late, EarlyNotice]), (5.5, 1, &[Late])]
    {
        let mut bus = Bus::with(&[]);
        let first = bus.message_after(3.0).1.seq;
        bus.withhold(0, 3.0, 12.0);
        bus.add(3.2, Event::Poll);
        bus.add(3.25, Event::Told { topic: 0, is_behind: true });
        bus.add(at_s, Event::Poll);
        bus.add(at_s + 0.001, Event::Overdue(first + skipped));
        let last = bus.plan.timetable(0).count_before(nanos(12.0))
            - bus.plan.timetable(0).count_before(bus.publishers[0].from);
        bus.add(
            lineside_workload::seconds(bus.plan.end),
            Event::Loss { stream: 0, epoch: epoch_of(0, 0), first, last: Some(last) },
        );
        assert_breaches(&bus, breaches);
    }
}

#[test]
fn an_overdue_notice_does_not_excuse_a_stream_that_stays_stuck_with_no_trouble() {
    let mut bus = Bus::with(&[]);
    let first = bus.withhold(0, 3.0, 12.0)[0].seq;
    bus.add(3.2, Event::Poll);
    bus.add(3.25, Event::Told { topic: 0, is_behind: true });
    bus.add(5.5, Event::Overdue(first));
    assert_breaches(&bus, &[Unsettled]);
}

#[test]
fn an_overdue_notice_lapses_once_its_stream_is_within_the_window_again() {
    for is_told_again in [true, false] {
        let mut bus = Bus::with(&[]);
        bus.add(0.9, Event::Poll);
        bus.add(1.0, Event::Told { topic: 0, is_behind: true });
        for (from_s, is_told) in [(1.0, true), (7.0, is_told_again)] {
            let first = bus.message_after(from_s).1.seq;
            let late = bus.withhold(0, from_s, from_s + 4.0);
            bus.events.splice(..0, late.into_iter().map(|it| (nanos(from_s + 4.0), Event::Message(it))));
            if is_told {
                bus.add(from_s + 2.5, Event::Overdue(first));
            }
        }
        let report = bus.report();
        assert_eq!(report.violations_by_kind.contains_key(&Late), !is_told_again, "{report}");
    }
}

#[test]
fn short_outages_excuse_only_a_short_backlog_when_a_topic_is_dropped() {
    for (from_s, is_lost) in [(3.5, false), (2.0, true)] {
        let mut bus = Bus::with(&["kind = 'link', on = 'desk', loss = 0.01, burst_ms = 100"]);
        let Message { epoch, seq, .. } = bus.withhold(0, from_s, 12.0)[0];
        bus.add(4.0, Event::Dropped { stream: 0, epoch, first: seq });
        bus.add(4.0, Event::Unsubscribe(0));
        assert_eq!(bus.report().healthy_lost > 0, is_lost, "{}", bus.report());
    }
}

#[test]
fn an_overdue_notice_for_the_wildcard_gives_way_to_the_streams_own() {
    for has_its_own in [true, false] {
        let mut bus = Bus::with(&[]);
        let late = bus.withhold(0, 0.0, 9.0);
        let comes_at = |it: &Message| nanos(if it.seq == 1 { 3.0 } else { 9.0 });
        bus.events.splice(..0, late.into_iter().map(|it| (comes_at(&it), Event::Message(it))));
        bus.add(0.1, Event::ToldOfAll { is_behind: true });
        bus.add(2.5, Event::OverdueUnnamed);
        if has_its_own {
            bus.add(3.5, Event::Overdue(2));
        }
        let report = bus.report();
        assert_eq!(report.violations_by_kind.contains_key(&Late), !has_its_own, "{report}");
    }
}
