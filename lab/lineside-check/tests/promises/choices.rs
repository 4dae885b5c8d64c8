//! The rules for what a desk chooses to go without: publishers that it refuses, and messages over its `max_age`.

use lineside_check::Breach::*;
use lineside_workload::{FOREVER, Workload, nanos};

use crate::assert_breaches;
use crate::bus::{Bus, Event};

/// Only the first desk makes the choice.
fn choosing(choice: &str) -> Bus {
    choosing_of_feed("", choice)
}

fn choosing_of_feed(fields: &str, choice: &str) -> Bus {
    let text = format!(
        "duration_s = 12\nwindow_s = 2
         feed = [{{ name = 'feed', {fields} publishers = 2, racks = [0, 0], topics = 8, rate = 400 }}]
         desks = [{{ name = 'desk', count = 1, racks = [1, 1], topics = 8, {choice} }},
                  {{ name = 'other', count = 1, racks = [1, 1], topics = 8 }}]"
    );
    Bus::on(&Workload::parse(&text).unwrap())
}

fn without_the_offenders_messages(told_at_s: &[f64]) -> Bus {
    let mut bus = choosing("refuses = ['feed-0']");
    (0..4).for_each(|stream| _ = bus.withhold(stream, -1.0, 99.0));
    told_at_s.iter().for_each(|&at_s| bus.add(at_s, Event::Refused));
    bus
}

#[test]
fn a_refused_publishers_message_must_not_be_delivered() {
    assert_breaches(&without_the_offenders_messages(&[0.1]), &[]);
    let mut bus = choosing("refuses = ['feed-0']");
    bus.add(0.1, Event::Refused);
    assert_breaches(&bus, &[NotAllowed]);
}

#[test]
fn an_offender_must_be_told_of_once_and_in_time_and_nobody_else_may_be() {
    for times_s in [&[][..], &[5.0], &[0.1, 0.2]] {
        assert_breaches(&without_the_offenders_messages(times_s), &[OffenceMistold]);
    }
    let mut bus = choosing("refuses = []");
    bus.add(0.1, Event::Refused);
    assert_breaches(&bus, &[OffenceMistold]);
}

#[test]
fn a_message_must_not_be_older_than_max_age() {
    for (until_s, breaches) in [(3.09, &[][..]), (3.2, &[OverAge])] {
        let mut bus = choosing("max_age_ms = 100");
        bus.stall(3.0, until_s);
        bus.add(until_s, Event::Poll);
        assert_breaches(&bus, breaches);
    }
}

#[test]
fn messages_may_be_given_up_as_too_old_only_by_a_desk_with_a_max_age_that_the_first_may_be_over() {
    for (choice, breaches) in
        [("max_age_ms = 500", &[][..]), ("max_age_ms = 900", &[NotTooOld]), ("refuses = []", &[NotTooOld])]
    {
        let mut bus = choosing(choice);
        bus.lose(3.0, 3.5, 3.6);
        bus.are_losses_too_old = true;
        assert_breaches(&bus, breaches);
    }
}

/// The first desk gives up the changes that were made to a map in the 100 ms from 3 s.
fn skipping_a_backlog(conflates: bool, noticed_s: f64) -> Bus {
    let mut bus = choosing_of_feed("keys = 40,", &format!("conflate = {conflates}"));
    bus.lose(3.0, 3.1, noticed_s);
    bus.are_losses_too_old = true;
    bus
}

#[test]
fn a_maps_backlog_may_be_given_up_only_by_a_desk_that_conflates_and_only_once_it_is_stale() {
    assert_breaches(&skipping_a_backlog(true, 3.3), &[]);
    assert_breaches(&skipping_a_backlog(true, 3.15), &[NotTooOld]);
    assert_breaches(&skipping_a_backlog(false, 3.3), &[NotTooOld]);
}

#[test]
fn the_notice_of_a_maps_backlog_must_come_in_time_and_name_only_what_was_published() {
    // Nothing else is held up, so only the notice can be late.
    for (noticed_s, breaches) in [(12.5, &[][..]), (14.5, &[Late])] {
        let mut bus = choosing_of_feed("keys = 40,", "conflate = true");
        let lost = bus.withhold(0, 11.0, 99.0);
        let (first, last) = (lost[0], lost.last().map(|it| it.seq));
        bus.add(noticed_s, Event::Loss { stream: 0, epoch: first.epoch, first: first.seq, last });
        bus.are_losses_too_old = true;
        assert_breaches(&bus, breaches);
        *bus.notice().1 = last.map(|seq| seq + 1000);
        assert_breaches(&bus, &[WrongRange]);
    }
}

#[test]
fn a_backlog_may_be_given_up_only_after_a_whole_window_of_notices() {
    let cases = [(2, false, true, true), (6, false, true, false), (2, false, false, false), (2, true, true, false)];
    for (first_s, were_too_old, is_overloaded, is_allowed) in cases {
        let mut bus = choosing("refuses = []");
        bus.are_losses_too_old = were_too_old;
        let expired = (first_s..7).map(f64::from).map(|second| (second, second + 1.0, second + 3.0));
        for (from_s, until_s, noticed_s) in expired.chain([(7.0, 9.4, 9.5)]) {
            let lost = bus.withhold(0, from_s, until_s);
            let (first, last) = (lost[0], lost.last().map(|it| it.seq));
            bus.add(noticed_s, Event::Loss { stream: 0, epoch: first.epoch, first: first.seq, last });
        }
        bus.withhold(0, 9.4, 99.0);
        bus.overloaded_from = if is_overloaded { nanos(9.5) } else { FOREVER };
        assert_eq!(!bus.report().violations_by_kind.contains_key(&EarlyNotice), is_allowed, "{}", bus.report());
    }
}

#[test]
fn one_publishers_losses_do_not_let_a_desk_give_up_anothers_backlog() {
    let mut bus = choosing("refuses = []");
    let streams = [0, 1].map(|publisher| bus.plan.publishers[publisher].streams[0]);
    let expired = (2..7).map(f64::from).map(|second| (streams[0], second, second + 1.0, second + 3.0));
    for (stream, from_s, until_s, noticed_s) in expired.chain([(streams[1], 7.0, 8.4, 8.5)]) {
        let lost = bus.withhold(stream, from_s, until_s);
        let (first, last) = (lost[0], lost.last().map(|it| it.seq));
        bus.add(noticed_s, Event::Loss { stream, epoch: first.epoch, first: first.seq, last });
    }
    bus.withhold(streams[0], 7.0, 99.0);
    bus.withhold(streams[1], 8.4, 99.0);
    bus.overloaded_from = nanos(8.5);
    assert_eq!(bus.report().violations_by_kind.get(&EarlyNotice), Some(&1), "{}", bus.report());
}
