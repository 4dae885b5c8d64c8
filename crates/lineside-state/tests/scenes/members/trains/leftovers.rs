//! Trains that one member has done with, and a desk has yet to.

use super::cases::{MESSAGES, SEEDS, STATE, tell};
use super::railway::Railway;

/// Member 1 lies that the retirement's number was unused. Nothing shows which member is right.
#[test]
fn a_topic_that_one_member_has_retired_and_another_keeps_raises_an_alarm_and_is_not_live() {
    for (seed, wait) in SEEDS.flat_map(|seed| [(seed, 1500), (seed, 8000)]) {
        let mut it = Railway::with_members(seed, 2);
        it.viewers.drain(..).for_each(|viewer| it.bus.kill(viewer.node));
        it.advance(3);
        it.member(1).leaves_out = Some(it.source.log.len());
        it.end(STATE);
        it.run(wait);
        it.open_desks();
        it.expect_disagreement();
        it.run(1000);
        for _ in 0..300 {
            it.run(10);
            assert!(
                it.viewers.iter().all(|viewer| viewer.panes.values().all(|it| it.keys.is_empty() || !it.is_live()))
            );
            assert!(it.viewers.iter().all(|viewer| it.bus.get(viewer.node, STATE, "k0").is_none_or(|it| !it.1)));
        }
        for viewer in &it.viewers {
            let has_alarm = viewer.troubles.iter().any(|it| it.starts_with(&format!("{STATE} differs")));
            assert!(has_alarm && !viewer.is_sound(&it.bus), "seed {seed} after {wait} ms: {:?}", viewer.troubles);
        }
        it.restart(1);
        it.run(4000);
        it.assert_all_is_well();
    }
}

#[test]
fn a_backlog_that_retires_a_name_and_uses_it_again_brings_the_retirement() {
    for (is_hung, more, wait) in [(true, 2, 700), (true, 0, 5000), (false, 2, 700), (false, 0, 700), (false, 2, 5000)] {
        let mut it = Railway::with_members(1, 1);
        it.advance(5);
        if is_hung {
            it.member(0).is_hung = true
        } else {
            it.kill(0)
        }
        let place = it.source.log.len();
        it.advance(more);
        it.arrive();
        it.advance(3);
        it.run(wait);
        it.readers[0].away_until = it.bus.ms + 1501;
        if is_hung {
            it.heal(0)
        } else {
            _ = it.start(0, it.source.log.len() - place)
        }
        it.run(1500);
        let now = it.bus.now();
        let mut events = it.bus.desk(it.readers[0].node).subscriber.events(now);
        let has_retired = events.any(|it| matches!(it, lineside_proto::Event::Retired(_)));
        it.run(4000);
        it.assert_all_is_well();
        assert!(has_retired, "no retirement came");
    }
}

#[test]
fn a_watch_does_not_wait_for_a_topic_that_was_dropped_between_it_and_an_earlier_watch() {
    tell(2, |it| {
        it.advance(3);
        it.viewers.iter_mut().for_each(|viewer| viewer.watch_again(&mut it.bus, Some(6000)));
        it.arrive();
        it.make("s.next", 1);
        it.run(6000);
    });
}

#[test]
fn a_topic_is_not_current_while_its_last_messages_and_its_retirement_wait_unread() {
    tell(1, |it| {
        it.advance(3);
        it.member(0).is_hung = true;
        it.make(MESSAGES, 300);
        it.arrive();
        it.run(1000);
        it.readers[0].pace = 1;
        it.heal(0);
    });
}

#[test]
fn a_topic_is_not_current_while_the_notice_for_the_end_of_its_last_run_waits_unread() {
    // Whether the topic is behind for a moment as the run changes depends on the phase of the heartbeats.
    for phase in (0..50).step_by(10) {
        tell(1, |it| {
            it.advance(3);
            it.run(phase);
            it.member(0).is_hung = true;
            it.make(MESSAGES, 1);
            it.begin_next_run(true);
            it.start(0, 0);
            (it.readers[0].away_until, it.readers[0].pace) = ((it.bus.ms + 1500).next_multiple_of(10), 1);
        });
    }
}

#[test]
fn a_new_watch_is_told_nothing_of_the_events_that_waited_when_the_last_one_ended() {
    tell(2, |it| {
        it.viewers[0].slow = (u64::MAX, u64::MAX);
        it.advance(5);
        it.viewers[0].watch_again(&mut it.bus, Some(0));
        (it.viewers[0].slow, it.viewers[0].troubles) = Default::default();
        it.run(1);
        assert!(it.viewers[0].panes.is_empty(), "{:?}", it.viewers[0].panes);
        it.advance(4);
    });
}
