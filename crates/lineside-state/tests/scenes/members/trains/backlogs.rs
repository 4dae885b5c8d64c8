//! Stories in which members' backlogs have whole trains, or other trains of the running one's name.

use super::cases::{MESSAGES, tell};

#[test]
fn two_members_that_wake_with_the_same_train_do_not_each_stand_in_for_the_other() {
    tell(2, |it| {
        it.advance(2);
        (0..2).for_each(|index| it.pause(index));
        it.run(3000);
        it.open_desks();
        it.run(500);
        it.advance(3);
        it.arrive();
        (0..2).for_each(|index| it.heal(index));
    });
}

#[test]
fn a_member_that_wakes_and_retires_an_earlier_train_does_not_end_the_running_one() {
    tell(1, |it| {
        it.advance(2);
        it.arrive();
        it.pause(0);
        it.advance(0);
        it.arrive();
        it.run(3000);
        it.advance(5);
        it.start(1, 0);
        it.advance(2);
        it.cut(1);
        it.run(3000);
        it.heal(0);
        it.run(500);
        it.heal(1);
    });
}

#[test]
fn an_earlier_and_longer_train_in_a_backlog_does_not_go_on_where_the_running_one_stopped() {
    tell(2, |it| {
        it.member(0).is_hung = true;
        it.make(MESSAGES, 100);
        it.end(MESSAGES);
        it.run(5000);
        it.advance(3);
        it.open_desks();
        (0..5).for_each(|_| _ = it.advance(2));
        it.member(0).step_ms = 70;
        it.heal(0);
        it.run(1300);
        it.kill(1);
        it.run(1000);
        it.member(0).step_ms = 0;
    });
}

#[test]
fn an_earlier_train_in_the_backlog_of_a_desks_first_member_does_not_end_the_running_one() {
    tell(0, |it| {
        it.make(MESSAGES, 160);
        it.make("m.other", 200);
        it.end(MESSAGES);
        it.make(MESSAGES, 265);
        it.run(1000);
        it.start(0, usize::MAX).step_ms = 1;
        it.start(1, 0);
        for _ in 0..100 {
            it.make(MESSAGES, 1);
            it.run(10);
        }
    });
}

#[test]
fn members_that_begin_a_run_from_different_places_bring_its_trains_in_order() {
    tell(1, |it| {
        it.close(0);
        for count in [3, 1] {
            it.make(MESSAGES, count);
            it.end(MESSAGES);
            it.run(300);
        }
        it.start(1, 3).step_ms = 1;
        it.run(10);
        it.start(0, usize::MAX);
    });
}

#[test]
fn a_train_that_began_in_a_members_cut_comes_whole_though_others_have_started_since() {
    tell(1, |it| {
        it.advance(1);
        it.cut(0);
        it.arrive();
        it.advance(10);
        it.run(700);
        it.start(1, 0);
        (0..4).for_each(|_| _ = it.advance(2));
        it.heal(0);
    });
}

#[test]
fn a_train_that_passed_for_its_namesake_by_its_next_number_gets_a_notice_when_that_shows() {
    tell(1, |it| {
        it.advance(2);
        it.pause(0);
        it.arrive();
        it.advance(2);
        it.run(700);
        it.start(1, 0);
        it.advance(1);
        it.heal(0);
        it.advance(2);
    });
}

#[test]
fn a_subscription_that_was_renewed_with_no_break_is_owed_a_backlog_from_before_that() {
    tell(1, |it| {
        it.advance(2);
        it.cut_desks_off(true);
        it.make("m.short", 2);
        it.end("m.short");
        it.run(1500);
        it.subscribe(0);
        it.run(700);
        it.cut_desks_off(false);
    });
}

#[test]
fn messages_that_expire_before_their_train_is_known_are_named_as_its_own() {
    for cut_ms in (2100..2400).step_by(50) {
        tell(1, |it| {
            it.advance(5);
            it.cut_desks_off(true);
            it.end(MESSAGES);
            it.make(MESSAGES, 1);
            it.end(MESSAGES);
            it.run(cut_ms);
            it.cut_desks_off(false);
        });
    }
}
