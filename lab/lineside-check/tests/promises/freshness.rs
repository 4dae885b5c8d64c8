//! Ages, `Behind` and `Current`.

use lineside_check::Breach::*;
use lineside_workload::{MILLISECOND, nanos};

use crate::bus::{Bus, Event};
use crate::{DESK_CUT, assert_breaches};

/// Its desk polls every 10 ms, and its publishers are never late.
fn attentive() -> Bus {
    let mut bus = Bus::with(&[]);
    bus.events.extend((0..1200).map(|poll| (poll * 10 * MILLISECOND, Event::Poll)));
    bus.publishers.iter_mut().for_each(|life| life.published(nanos(12.0), nanos(12.0), nanos(12.0)));
    bus
}

fn warn(bus: &mut Bus, from_s: f64, until_s: f64) {
    for topic in 0..8 {
        bus.add(from_s, Event::Told { topic, is_behind: true });
        bus.events.push((nanos(until_s), Event::Told { topic, is_behind: false }));
    }
}

#[test]
fn a_stall_must_be_told_in_time_and_for_as_long_as_it_lasts() {
    assert_breaches(&attentive(), &[]);
    for (from_s, until_s, breaches) in [(4.25, 6.0, &[][..]), (4.4, 6.0, &[Stale]), (4.25, 5.9, &[Stale])] {
        let mut bus = attentive();
        bus.stall(4.0, 6.0);
        warn(&mut bus, from_s, until_s);
        assert_breaches(&bus, breaches);
    }
}

#[test]
fn behind_on_the_wildcard_excuses_no_topic_that_the_desk_has_had() {
    for (own_from_s, breaches) in [(Some(4.25), &[][..]), (Some(5.0), &[Stale]), (None, &[Stale])] {
        let mut bus = attentive();
        bus.stall(4.0, 6.0);
        bus.add(4.25, Event::ToldOfAll { is_behind: true });
        own_from_s.into_iter().for_each(|from_s| warn(&mut bus, from_s, 6.0));
        bus.events.push((nanos(6.0), Event::ToldOfAll { is_behind: false }));
        assert_breaches(&bus, breaches);
    }
}

#[test]
fn behind_on_the_wildcard_may_hand_over_to_new_topics_but_not_be_late_or_leave_a_gap() {
    for (from_s, until_s, breaches) in [(4.25, 5.0, &[][..]), (4.7, 5.0, &[Stale]), (4.25, 4.9, &[Stale])] {
        let mut bus = attentive();
        bus.events.retain(|(at, event)| *at >= nanos(4.0) || matches!(event, Event::NewEpoch { .. } | Event::Poll));
        (0..8).for_each(|topic| bus.add(3.999, Event::Subscribe(topic)));
        bus.stall(4.0, 6.0);
        bus.add(from_s, Event::ToldOfAll { is_behind: true });
        warn(&mut bus, 5.0, 6.0);
        bus.events.push((nanos(until_s), Event::ToldOfAll { is_behind: false }));
        assert_breaches(&bus, breaches);
    }
}

#[test]
fn a_stall_that_ends_in_a_loss_notice_or_never_ends_must_be_told_in_time() {
    let mut bus = attentive();
    bus.withhold(0, 4.1, 13.0);
    bus.events.retain(|(at, event)| *at < nanos(5.0) || !matches!(event, Event::Poll));
    assert_breaches(&bus, &[Unsettled, Stale]);

    let mut bus = attentive();
    let lost = bus.withhold(0, 4.0, 6.2);
    let (first, last) = (lost[0].seq, Some(lost[lost.len() - 1].seq));
    bus.add(6.2, Event::Loss { stream: 0, epoch: lost[0].epoch, first, last });
    assert_breaches(&bus, &[EarlyNotice, Stale]);
}

#[test]
fn a_topic_taken_up_again_is_stale_for_lacking_what_either_subscription_is_owed_and_not_for_the_time_between() {
    for (lacks_from_s, renewed_s, is_stale) in [(4.0, 12.05, false), (3.0, 12.05, true), (4.0, 11.0, true)] {
        let mut bus = attentive();
        bus.withhold(0, lacks_from_s, 12.0);
        bus.stall(0.0, 12.1);
        warn(&mut bus, 0.1, 12.1);
        bus.add(4.0, Event::Unsubscribe(0));
        bus.add(renewed_s, Event::Subscribe(0));
        bus.add(renewed_s + 0.01, Event::Told { topic: 0, is_behind: true });
        bus.add(13.0, Event::Poll);
        let report = bus.report();
        assert_eq!(report.violations_by_kind.contains_key(&Stale), is_stale, "{report}");
    }
}

#[test]
fn a_message_is_not_stale_for_having_been_published_late() {
    let mut bus = attentive();
    bus.stall(4.0, 6.0);
    for life in &mut bus.publishers {
        life.published(nanos(3.9), nanos(6.0), nanos(6.0));
    }
    assert_breaches(&bus, &[]);
}

#[test]
fn an_age_must_not_be_too_young() {
    let mut bus = attentive();
    bus.stall(4.0, 4.2);
    assert_breaches(&bus, &[]);
    bus.oldest_age = 100 * MILLISECOND;
    assert_breaches(&bus, &[TooYoung]);
}

#[test]
fn behind_must_have_a_cause_and_take_turns_with_current() {
    for (until_s, breaches) in [(4.5, &[][..]), (6.0, &[FalseAlarm])] {
        let mut bus = attentive();
        warn(&mut bus, 4.0, until_s);
        assert_breaches(&bus, breaches);
    }
    let mut bus = attentive();
    bus.add(4.0, Event::Told { topic: 0, is_behind: false });
    assert_breaches(&bus, &[FalseAlarm]);
}

#[test]
fn a_loss_explains_only_an_alarm_of_its_own_time() {
    for (until_s, breaches) in [(4.2, &[][..]), (9.0, &[FalseAlarm])] {
        let mut bus = attentive();
        bus.lose(2.0, 2.1, 4.2);
        warn(&mut bus, 2.2, until_s);
        assert_breaches(&bus, breaches);
    }
}

#[test]
fn silent_must_have_a_cause() {
    for (faults, breaches) in [(&[DESK_CUT][..], &[][..]), (&[], &[FalseAlarm])] {
        let mut bus = Bus::with(faults);
        bus.add(3.4, Event::Silent);
        assert_breaches(&bus, breaches);
    }
}
