//! The rules for `Retired`. The feed retires each topic after every second message.

use std::sync::Arc;

use lineside_check::{Breach, Checker, Declaration, Notice};
use lineside_workload::{Plan, Scale, Workload, nanos, seconds};

use self::Told::*;
use crate::bus::{Bus, Event, epoch_of};
use crate::{PUBLISHER_CRASH, assert_breaches};

#[derive(Debug, Clone, Copy)]
enum Told {
    /// The topic's id, and the message's number.
    Message(u32, u64),
    Lost(u64),
    Retired(u32),
}

fn violations(story: &[Told]) -> u64 {
    let text = "duration_s = 12
        feed = [{ name = 'feed', publishers = 1, racks = [0, 0], topics = 8, rate = 10, retire_every = 2 }]
        desks = [{ name = 'desk', count = 1, racks = [1, 1], topics = 8 }]";
    let plan = Arc::new(Plan::new(&Workload::parse(text).unwrap(), Scale::default()));
    let (publisher, epoch, topic) = (plan.publishers[0].name.as_str(), 1, plan.topics[0].name.as_str());
    let mut checker = Checker::new(plan.clone(), 0, 0);
    checker.subscribed(0, 0);
    for &told in story {
        match told {
            Message(id, seq) => checker.topic_of_message(0, Declaration { publisher, epoch, topic, id }, seq),
            Lost(first) => checker.loss(0, Notice { publisher, epoch, stream: topic, first, last: Some(first) }),
            Retired(id) => checker.retired(0, Declaration { publisher, epoch, topic, id }),
        }
    }
    checker.progress().violations
}

#[test]
fn a_retirement_may_follow_its_topics_last_message_or_a_notice_of_that() {
    assert_eq!(violations(&[Message(0, 1), Message(0, 2), Retired(0), Message(9, 3), Lost(4), Retired(9)]), 0);
}

#[test]
fn a_retirement_must_come_once_and_between_the_messages_of_two_topics() {
    let stories: [&[Told]; 6] = [
        &[Message(0, 2), Message(9, 3)],
        &[Message(0, 1), Retired(0)],
        &[Retired(0), Retired(0)],
        &[Retired(0), Message(0, 2)],
        &[Message(9, 4), Retired(0)],
        &[Message(0, 2), Message(0, 3)],
    ];
    stories.into_iter().for_each(|story| assert_eq!(violations(story), 1, "{story:?}"));
}

#[test]
fn a_notice_for_unnamed_topics_settles_only_what_follows_a_retirement_that_was_told() {
    let text = format!(
        "duration_s = 12
        window_s = 2
        feed = [{{ name = 'feed', publishers = 2, racks = [0, 0], topics = 8, rate = 400, retire_every = 100 }}]
        desks = [{{ name = 'desk', count = 2, racks = [1, 1], topics = 8 }}]
        fault = [{{ {PUBLISHER_CRASH} }}]"
    );
    for (last, is_end_told, noticed_s, breaches) in [
        (200, true, Some(6.0), &[][..]),
        (200, false, Some(6.0), &[Breach::Unsettled]),
        (199, true, Some(6.0), &[Breach::Unsettled, Breach::MisplacedRetirement]),
        (200, true, Some(11.0), &[Breach::Unsettled]),
        (200, true, None, &[Breach::Unsettled]),
    ] {
        let (mut bus, epoch) = (Bus::on(&Workload::parse(&text).unwrap()), epoch_of(0, 0));
        let ended_s = seconds(bus.plan.timetable(0).time_of(last) - 1);
        assert_eq!(bus.withhold(0, ended_s, 5.0)[0].seq, last + 1);
        bus.events.retain(|(_, event)| !matches!(event, Event::Loss { stream: 0, .. }));
        if is_end_told {
            bus.add(5.0, Event::Retired(last));
        }
        noticed_s.into_iter().for_each(|at_s| bus.add(at_s, Event::Unnamed { epoch }));
        assert_breaches(&bus, breaches);
        if breaches.is_empty() {
            // Until the notice, the topic must not pass for current.
            bus.publishers[0].published(nanos(4.99), nanos(4.99), nanos(4.99));
            bus.add(4.9, Event::Poll);
            bus.add(7.0, Event::Poll);
            assert_breaches(&bus, &[Breach::Stale]);
        }
    }
}
