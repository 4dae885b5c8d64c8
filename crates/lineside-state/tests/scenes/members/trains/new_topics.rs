//! What a complete watch says while a feed's new topic arrives.

use lineside_state::{Pace, Update};

use super::cases::{STATE, tell};
use super::railway::Railway;

/// Runs for a millisecond, and says whether the desk was told that the new topic is in step.
fn comes_into_step(railway: &mut Railway, desk: usize) -> bool {
    railway.run(1);
    let (now, desk) = (railway.bus.now(), railway.bus.desk(desk));
    desk.watches.take_events(now, &mut desk.subscriber, usize::MAX);
    desk.watches.check_freshness(now, &desk.subscriber);
    let is_told = desk.watches.updates().any(|it| matches!(it, Update::InStep { origin, .. } if origin.topic == STATE));
    desk.watches.consume_updates(usize::MAX);
    is_told
}

/// The first member lags, so the desk learns of the topic from a second, which has it only as a snapshot.
#[test]
fn a_watch_of_members_is_not_complete_while_a_new_topic_is_known_and_not_in_step() {
    tell(1, |it| {
        let desk = it.bus.start_desk(Pace::Every);
        it.bus.desk(desk).leave_unread();
        let watch = it.bus.watch(desk, "s.>", &[]);
        (it.member(0).lag_ms, it.bus.jitter_ms) = (120, 10);
        it.make("s.first", 1);
        (0..1500).for_each(|_| assert!(!comes_into_step(it, desk)));
        assert!(it.bus.status(desk, watch).is_complete);
        it.make(STATE, 3);
        it.start(1, 0);
        let (began_at, mut wrong_ms) = (it.bus.ms, 0);
        while !comes_into_step(it, desk) {
            assert!(it.bus.ms < began_at + 1000, "it never came into step");
            let (now, is_complete) = (it.bus.now(), it.bus.status(desk, watch).is_complete);
            wrong_ms += u32::from(is_complete && it.bus.desk(desk).subscriber.freshness(now, STATE).is_some());
        }
        assert!(wrong_ms == 0, "complete without the new topic for {wrong_ms} ms");
    });
}

/// The desks have been shown a topic with no keys, and can fetch none of its changes.
fn miss_the_first_changes(it: &mut Railway) {
    it.advance(1);
    it.desks().into_iter().for_each(|node| it.bus.mute_host(node));
    it.make("s.next", 0);
    it.run(100);
    it.desks().into_iter().for_each(|node| it.bus.nodes[node].is_deaf = true);
    it.make("s.next", 2);
    it.run(60);
    it.desks().into_iter().for_each(|node| it.bus.nodes[node].is_deaf = false);
}

#[test]
fn a_topic_that_is_retired_is_not_removed_ahead_of_its_changes() {
    tell(2, |it| {
        miss_the_first_changes(it);
        it.end("s.next");
        it.run(200);
        it.desks().into_iter().for_each(|node| it.bus.heal(node));
    });
}

#[test]
fn a_topic_is_not_removed_for_want_of_its_name_from_a_member_that_comes_back() {
    tell(2, |it| {
        it.cut(1);
        miss_the_first_changes(it);
        it.run(1000);
        it.heal(1);
        it.run(500);
        it.desks().into_iter().for_each(|node| it.bus.heal(node));
    });
}
