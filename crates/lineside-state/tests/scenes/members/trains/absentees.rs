//! Stories in which a member that the desk no longer hears, or never has, publishes what no other does.

use super::cases::{MESSAGES, tell};
use super::railway::Railway;

impl Railway {
    /// Member 0 is cut off, and given up by all, before some desks begin.
    fn open_desks_without_a_member(&mut self) {
        self.cut(0);
        self.run(3000);
        self.open_desks();
        self.run(1000);
    }
}

/// The last member may never have heard the dead one.
fn replay_after_a_close(has_heard: bool) {
    tell(2, |it| {
        it.kill(0);
        if !has_heard {
            it.restart(1);
        }
        it.run(3000);
        it.open_desks();
        it.run(1000);
        it.advance(5);
        it.close(1);
        it.run(700);
        it.start(0, usize::MAX);
    });
}

#[test]
fn a_desk_that_never_heard_a_dead_member_is_not_given_its_replay_after_the_other_has_closed() {
    replay_after_a_close(true);
}

#[test]
fn a_replay_comes_once_though_nobody_ever_heard_its_member() {
    replay_after_a_close(false);
}

#[test]
fn a_desk_that_never_heard_a_cut_off_spare_is_warned_though_the_feed_never_starts_again() {
    let mut it = Railway::with_members(0, 2);
    it.open_desks_without_a_member();
    it.advance(2);
    it.close(1);
    let train = it.advance(2);
    it.run(8000);
    assert_eq!(it.notice_from(1, MESSAGES, (train, 3)), Some(true));
}

#[test]
fn a_rewind_names_what_it_asks_for_and_no_more_though_its_member_started_late() {
    let mut it = Railway::with_members(0, 0);
    it.unsubscribe();
    let train = it.make(MESSAGES, 100);
    it.start(0, 0);
    it.run(1000);
    it.advance(5);
    it.subscribe(0);
    it.run(100);
    it.advance(1);
    it.subscribe(1000);
    it.run(500);
    assert_eq!(it.notice_from(0, MESSAGES, (train, 101)), Some(false), "{:?}", it.take_troubles());
}

#[test]
fn a_desk_that_never_heard_a_cut_off_member_is_warned_when_the_other_hangs_and_closes() {
    tell(2, |it| {
        it.open_desks_without_a_member();
        it.advance(2);
        it.member(1).is_hung = true;
        it.make("m.new", 1);
        it.advance(2);
        it.run(1000);
        it.close(1);
        it.run(500);
        it.kill(0);
        it.start(0, 0);
    });
}

#[test]
fn a_spare_that_died_before_a_desk_began_brings_no_notice_at_a_clean_close() {
    for seed in 0..4 {
        let mut it = Railway::with_members(seed, 2);
        it.kill(0);
        it.run(6000);
        it.open_desks();
        it.run(1500);
        let train = it.advance(5);
        it.run(1000);
        it.take_troubles();
        it.begin_next_run(true);
        it.run(6000);
        it.readers[1].unsubscribe(&mut it.bus, &it.source);
        it.run(500);
        it.assert_delivered(train, 1..=5);
        assert_eq!(it.readers[1].troubles, [""; 0]);
    }
}

#[test]
fn a_desk_that_never_heard_a_cut_off_member_is_warned_when_the_feed_goes_on_after_a_clean_close() {
    for (wait, next) in [(100, 1), (700, 0), (700, 2), (8000, 0), (8000, 1)] {
        tell(2, |it| {
            it.open_desks_without_a_member();
            it.advance(2);
            it.close(1);
            it.take_troubles();
            it.run(wait);
            let (new, train) = (it.make("m.new", 1), it.advance(2));
            it.kill(0);
            it.start(next, 0);
            it.run(1000);
            let notices = [it.notice_from(1, "m.new", (new, 1)), it.notice_from(1, ">", (new, 1))];
            let is_named = notices != [None; 2] && it.notice_from(1, MESSAGES, (train, 3)).is_some();
            assert!(is_named, "{wait} {next}: {:?}", it.readers[1].troubles);
        });
    }
}

#[test]
fn a_subscription_that_begins_after_the_last_member_was_given_up_gets_a_notice_when_another_starts() {
    tell(1, |it| {
        it.unsubscribe();
        it.advance(2);
        it.cut(0);
        it.run(3000);
        it.subscribe(0);
        (0..5).for_each(|_| _ = it.advance(2));
        it.start(1, 0);
        (0..5).for_each(|_| _ = it.advance(2));
    });
}

#[test]
fn a_subscription_that_ends_while_only_an_unheard_member_is_level_gets_a_notice() {
    for wait in [0, 3000] {
        tell(2, |it| {
            it.cut(0);
            it.run(wait);
            it.advance(2);
            it.member(1).is_hung = true;
            it.advance(2);
            it.run(1000);
            it.unsubscribe();
            it.run(3000);
            it.heal(1);
        });
    }
}

#[test]
fn a_rewind_to_the_last_moments_of_a_dead_member_gets_a_notice() {
    tell(1, |it| {
        it.advance(2);
        it.unsubscribe();
        it.cut(0);
        it.advance(2);
        it.kill(0);
        it.end(MESSAGES);
        it.start(0, 0);
        it.run(600);
        it.subscribe(1000);
    });
}

#[test]
fn a_time_that_only_a_hung_member_could_fill_gets_a_notice_when_it_is_no_longer_awaited() {
    tell(2, |it| {
        it.member(1).is_hung = true;
        it.advance(2);
        it.run(3000);
        it.close(0);
        it.advance(2);
        it.arrive();
        it.start(0, 0);
        it.run(1000);
        it.heal(1);
        it.cut(1);
    });
}

#[test]
fn a_feed_is_not_current_after_a_cut_until_a_member_that_began_in_it_would_be_known() {
    tell(1, |it| {
        it.advance(2);
        it.cut_desks_off(true);
        it.close(0);
        it.start(1, 0);
        it.make("m.new", 1);
        it.run(1000);
        it.pause(1);
        it.cut_desks_off(false);
        it.run(300);
        it.heal(1);
    });
}

#[test]
fn a_rewind_to_a_train_that_ended_unwanted_is_behind_if_its_member_has_died() {
    tell(1, |it| {
        it.advance(2);
        it.unsubscribe();
        it.advance(2);
        it.arrive();
        it.run(200);
        it.kill(0);
        it.subscribe(1000);
        it.run(3000);
        it.start(0, 0);
    });
}

#[test]
fn a_member_that_wakes_over_a_window_after_a_subscription_is_still_asked_where_that_begins() {
    tell(2, |it| {
        it.unsubscribe();
        it.member(1).is_hung = true;
        it.run(1000);
        it.make(MESSAGES, 3);
        it.run(1);
        it.pause(0);
        it.run(1000);
        it.subscribe(0);
        it.run(3000);
        it.heal(0);
    });
}

#[test]
fn a_desk_that_meets_a_feed_long_after_it_subscribed_has_its_open_notice_at_once() {
    let mut it = Railway::new(0);
    it.open_desks();
    it.cut_desks_off(true);
    it.start(0, 0);
    it.advance(3);
    it.run(5000);
    it.advance(1);
    it.cut_desks_off(false);
    it.run(4000);
    it.assert_all_is_well();
}
