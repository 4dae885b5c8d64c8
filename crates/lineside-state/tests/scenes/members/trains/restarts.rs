//! Stories in which a member that has restarted, or been without its source, seems to speak for more than it can.

use lineside_proto::Event;

use super::cases::{MESSAGES, tell, tell_without_state};
use super::railway::Railway;

#[test]
fn a_replay_that_lacks_the_last_number_is_not_delivered_and_leaves_the_topic_current() {
    tell(1, |it| {
        let train = it.make(MESSAGES, 5);
        it.run(500);
        it.kill(0);
        it.run(1000);
        it.readers[0].expects_disagreement = true;
        it.start(0, usize::MAX).leaves_out = Some(5);
        it.run(4000);
        assert!(!it.readers[0].is_behind(MESSAGES));
        it.make(MESSAGES, 2);
        it.run(200);
        it.assert_delivered(train, 1..=7);
        assert!(it.readers[0].troubles.iter().any(|it| it.starts_with("m.1A01 6 differs")));
    });
}

#[test]
fn a_run_that_begins_after_a_rolling_restart_comes_whole_in_a_new_epoch() {
    tell(2, |it| {
        it.make(MESSAGES, 10);
        it.run(500);
        it.source.start_afresh(it.bus.ms);
        it.make(MESSAGES, 0);
        (0..2).for_each(|index| it.restart(index));
        let train = it.make(MESSAGES, 5);
        it.run(1000);
        it.assert_delivered(train, 1..=5);
    });
}

#[test]
fn a_member_does_not_stand_in_for_the_time_in_which_it_had_no_source() {
    tell_without_state(2, |it| {
        it.make(MESSAGES, 5);
        it.run(500);
        let (now, node) = (it.bus.now(), it.member(1).node);
        it.member(1).is_hung = true;
        it.bus.feed(node).publisher.note_source_gone(now).unwrap();
        it.run(500);
        it.cut(0);
        it.make(MESSAGES, 3);
        it.run(200);
        it.kill(0);
        it.run(800);
        it.member(1).place = it.source.log.len();
        it.heal(1);
    });
}

/// While the desks are cut off a train begins, one member restarts, and the train has so many more numbers and ends.
fn restart_within_a_train_in_a_cut(more: u64) {
    for seed in 0..4 {
        let mut it = Railway::new(seed);
        it.bus.settings = Default::default();
        (0..2).for_each(|index| _ = it.start(index, 0));
        it.open_desks();
        it.run(1000);
        it.cut_desks_off(true);
        let train = it.make(MESSAGES, 20);
        it.run(1000 + 7 * seed);
        it.kill(1);
        it.start(1, 0);
        it.run(100);
        it.make(MESSAGES, more);
        it.run(if more == 0 { 600 } else { 1 });
        it.end(MESSAGES);
        it.run(1500 + 11 * seed);
        it.cut_desks_off(false);
        // The restarted one is read first.
        it.cut(0);
        it.run(200);
        it.heal(0);
        it.run(1000);
        it.assert_delivered(train, 1..=20 + more);
    }
}

#[test]
fn a_train_in_a_cut_comes_whole_though_a_restarted_member_has_only_its_last_message() {
    restart_within_a_train_in_a_cut(1);
}

#[test]
fn a_train_in_a_cut_comes_whole_though_a_restarted_member_has_only_its_end() {
    restart_within_a_train_in_a_cut(0);
}

#[test]
fn a_restarted_member_does_not_make_a_topic_current_that_is_being_fetched_after_a_long_cut() {
    tell(2, |it| {
        it.cut_desks_off(true);
        it.run(2000);
        let train = it.make(MESSAGES, 3000);
        it.run(100);
        it.kill(1);
        it.start(1, 0);
        it.run(500);
        it.cut_desks_off(false);
        it.bus.nodes[it.readers[0].node].bytes_per_ms = Some(100);
        it.run(150);
        while !it.readers[0].delivered.contains(&(train, 3000)) && it.bus.ms < 5000 {
            assert!(it.readers[0].is_behind(MESSAGES), "current at {}", it.bus.ms);
            it.run(1);
        }
    });
}

#[test]
fn a_feed_does_not_stand_in_for_a_plain_publisher_whose_name_is_like_a_members() {
    let mut it = Railway::with_members(1, 1);
    it.cut_desks_off(true);
    let plain = it.bus.start_feed("feed/alarms");
    it.run(500);
    it.bus.kill(plain);
    it.run(500);
    it.cut_desks_off(false);
    it.readers[0].away_until = u64::MAX;
    it.run(1500);
    let now = it.bus.now();
    let mut events = it.bus.desk(it.readers[0].node).subscriber.events(now);
    assert!(events.any(|it| matches!(it, Event::Loss(it) if it.source.publisher == "feed/alarms")));
}
