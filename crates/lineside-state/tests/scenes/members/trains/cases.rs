//! The stories in which a feed has gone wrong. The desks' judges run throughout each.

use lineside_state::Pace;

use super::railway::Railway;
use super::source::picture;

pub const MESSAGES: &str = "m.1A01";
pub const STATE: &str = "s.1A01";

/// Which member is heard first differs from one seed to the next.
pub fn tell(members: usize, story: impl Fn(&mut Railway)) {
    SEEDS.for_each(|seed| tell_on(Railway::with_members(seed, members), &story));
}

/// For a story in which a member misses part of its source.
pub fn tell_without_state(members: usize, story: impl Fn(&mut Railway)) {
    SEEDS.for_each(|seed| tell_on(Railway::without_state(seed, members), &story));
}

/// The seeds on which each story is told.
pub const SEEDS: std::ops::Range<u64> = 0..4;

fn tell_on(mut railway: Railway, story: impl Fn(&mut Railway)) {
    story(&mut railway);
    railway.run(4000);
    railway.assert_all_is_well();
}

impl Railway {
    /// Makes so many numbers of a train of each kind, and returns the one of messages.
    pub fn advance(&mut self, count: u64) -> usize {
        if self.has_state {
            self.make(STATE, count);
        }
        let train = self.make(MESSAGES, count);
        self.run(200);
        train
    }

    pub fn arrive(&mut self) {
        [STATE, MESSAGES].into_iter().for_each(|name| self.end(name));
        self.run(200);
    }

    pub fn restart(&mut self, index: usize) {
        self.kill(index);
        self.start(index, 0);
        self.run(1000);
    }

    pub fn cut_desks_off(&mut self, is_cut: bool) {
        self.desks().into_iter().for_each(|node| self.bus.nodes[node].is_cut = is_cut);
    }

    /// Whether a reader has had a notice that begins with this number of a train, and whether that is open.
    pub fn notice_from(&self, reader: usize, topic: &str, (train, number): (usize, usize)) -> Option<bool> {
        self.readers[reader].notice_from(&self.source, topic, self.source.trains[train].positions[number])
    }

    #[track_caller]
    pub fn assert_delivered(&self, train: usize, numbers: impl IntoIterator<Item = u64>) {
        let delivered = self.readers.last().unwrap().delivered.iter().filter(|it| it.0 == train).map(|it| it.1);
        assert_eq!(Vec::from_iter(delivered), Vec::from_iter(numbers));
    }
}

#[test]
fn a_new_desk_never_shows_a_hung_members_old_picture_as_live() {
    tell(2, |it| {
        it.advance(5);
        it.member(1).is_hung = true;
        it.advance(5);
        for _ in 0..6 {
            it.run(513);
            it.open_desks();
        }
    });
}

#[test]
fn a_dead_members_picture_is_not_live_when_another_starts_with_a_later_one() {
    tell(1, |it| {
        it.advance(5);
        it.kill(0);
        it.advance(4);
        it.run(1000);
        it.start(1, 0);
    });
}

#[test]
fn a_slow_watcher_is_told_stale_while_a_retirement_or_a_restart_waits_in_its_queue() {
    for restarts in [false, true] {
        tell(1, |it| {
            it.advance(3);
            it.viewers[0].slow = (it.bus.ms + 3000, 10);
            it.make("s.busy", 250);
            it.run(50);
            if restarts {
                it.kill(0);
                it.advance(3);
                it.start(0, 0);
            } else {
                it.arrive();
            }
        });
    }
}

#[test]
fn a_member_that_goes_over_an_earlier_train_of_the_name_leaves_the_running_one_alone() {
    tell(2, |it| {
        it.advance(3);
        it.arrive();
        it.advance(2);
        it.kill(1);
        it.run(1000);
        it.take_troubles();
        it.start_loading(1, usize::MAX, false).step_ms = 100;
        it.run(3000);
        it.kill(1);
        it.advance(1);
        assert_eq!(it.take_troubles(), [""; 0]);
    });
}

#[test]
fn a_hung_member_does_not_vouch_that_there_is_no_train() {
    tell(2, |it| {
        it.make("m.first", 1);
        it.member(1).is_hung = true;
        it.run(1000);
        it.cut(0);
        it.advance(1);
        it.run(1500);
        assert!(!it.viewers[0].is_sound(&it.bus) && it.readers[0].is_behind(">"));
        it.heal(0);
    });
}

#[test]
fn a_picture_does_not_go_back_when_the_leader_closes_while_another_member_loads() {
    tell(1, |it| {
        it.advance(9);
        it.start_loading(1, 14, false).is_hung = true;
        it.run(500);
        it.close(0);
        it.run(500);
        it.members[1].as_mut().unwrap().complete(&mut it.bus);
        it.run(500);
        it.heal(1);
    });
}

#[test]
fn a_name_that_restarted_members_use_again_brings_each_message_once() {
    for (length, wait) in [(5000, 0), (20, 25_000)] {
        tell(2, |it| {
            it.advance(length);
            it.run(500);
            it.arrive();
            (0..2).for_each(|index| it.restart(index));
            it.make("m.other", 1);
            it.run(wait);
            let train = (0..8).map(|_| it.advance(5)).max().unwrap();
            it.assert_delivered(train, 1..=40);
            assert_eq!(it.readers[0].epochs, 1);
        });
    }
}

#[test]
fn a_desk_that_met_a_hung_member_gets_the_next_train_of_the_name_once() {
    tell(2, |it| {
        it.advance(1);
        it.member(1).is_hung = true;
        it.arrive();
        it.open_desks();
        it.run(1000);
        it.heal(1);
        it.run(5000);
        let train = (0..4).map(|_| it.advance(5)).max().unwrap();
        it.assert_delivered(train, 1..=20);
    });
}

#[test]
fn numbers_that_begin_again_at_once_come_whole_in_a_new_epoch() {
    for closes in [false, true] {
        tell(2, |it| {
            it.make(MESSAGES, 5000);
            it.run(500);
            it.begin_next_run(closes);
            it.run(5);
            it.start(0, 0);
            let train = it.make(MESSAGES, 20);
            it.run(700);
            it.start(1, 0);
            it.run(700);
            it.make(MESSAGES, 20);
            it.run(500);
            it.assert_delivered(train, 1..=40);
            assert_eq!(it.readers[0].epochs, 2);
        });
    }
}

#[test]
fn state_begins_its_numbers_again_though_one_members_close_is_heard_late() {
    tell(2, |it| {
        it.advance(100);
        let late = it.member(1).node;
        it.cut(1);
        it.begin_next_run(true);
        it.advance(3);
        it.start(0, 0);
        it.run(1000);
        it.bus.heal(late);
    });
}

#[test]
fn a_loss_after_a_renewed_subscription_names_the_numbers_that_were_lost() {
    tell(2, |it| {
        let train = it.advance(10);
        it.unsubscribe();
        it.run(500);
        it.advance(100);
        it.readers[0].subscribe(&mut it.bus, &it.source, 0, Some(300));
        it.run(500);
        it.cut_desks_off(true);
        it.advance(20);
        it.run(1000);
        it.cut_desks_off(false);
        it.run(500);
        it.advance(10);
        assert_eq!(it.notice_from(0, MESSAGES, (train, 11)), None);
    });
}

#[test]
fn numbers_that_only_a_cut_off_member_has_come_after_a_renewed_subscription() {
    tell(1, |it| {
        let train = it.advance(20);
        it.unsubscribe();
        it.run(500);
        it.subscribe(0);
        it.run(500);
        it.cut(0);
        it.advance(10);
        it.start(1, 0);
        it.run(400);
        it.advance(10);
        it.heal(0);
        it.run(500);
        it.assert_delivered(train, 1..=40);
    });
}

#[test]
fn a_rewind_after_a_restart_brings_what_only_the_older_member_has() {
    tell(2, |it| {
        let train = it.advance(10);
        it.unsubscribe();
        it.run(300);
        it.advance(10);
        let index = it.bus.dice.usize(..2);
        it.restart(index);
        it.advance(10);
        it.readers[0].subscribe(&mut it.bus, &it.source, 1600, None);
        it.run(500);
        it.assert_delivered(train, 1..=30);
    });
}

#[test]
fn a_rewind_names_the_messages_of_a_train_that_has_been_retired() {
    tell(2, |it| {
        it.advance(50);
        it.open_desks();
        it.run(500);
        it.arrive();
        it.readers[1].subscribe(&mut it.bus, &it.source, 1500, None);
    });
}

#[test]
fn a_rewind_names_no_number_that_a_slower_member_has_brought() {
    tell(2, |it| {
        it.member(1).lag_ms = 100;
        for step in 0..150 {
            it.make(MESSAGES, 1);
            it.run(10);
            match step {
                50..56 => it.open_desks(),
                120 => {
                    it.readers[1..].iter_mut().for_each(|reader| reader.subscribe(&mut it.bus, &it.source, 1500, None))
                }
                _ => {}
            }
        }
    });
}

#[test]
fn a_train_whose_first_or_last_messages_only_a_cut_off_member_had_gets_a_notice() {
    for loses_tail in [false, true] {
        tell(1, |it| {
            let train = it.advance(if loses_tail { 10 } else { 0 });
            it.cut(0);
            it.advance(10);
            it.start(1, 0);
            it.run(500);
            if loses_tail {
                it.arrive()
            } else {
                _ = it.advance(10)
            }
            it.run(2200);
            it.heal(0);
            it.run(500);
            assert!(it.notice_from(0, MESSAGES, (train, if loses_tail { 11 } else { 1 })).is_some());
        });
    }
}

#[test]
fn a_younger_member_does_not_stand_in_for_a_train_that_it_never_had() {
    tell(1, |it| {
        it.cut(0);
        it.advance(20);
        it.arrive();
        it.kill(0);
        it.start(1, 0);
    });
}

#[test]
fn a_new_member_does_not_make_a_topic_current_that_lacks_a_cut_off_members_message() {
    tell(1, |it| {
        it.advance(1);
        it.cut(0);
        it.advance(1);
        it.start(1, 0);
        it.run(1200);
        assert!(it.readers[0].is_behind(MESSAGES));
        it.heal(0);
    });
}

#[test]
fn a_train_that_only_a_hung_or_closed_member_still_has_is_removed() {
    for hangs in [false, true] {
        tell(2, |it| {
            it.advance(3);
            if hangs {
                it.member(1).is_hung = true;
                it.arrive();
                it.run(5000);
                it.open_desks();
            } else {
                it.close(1);
                it.run(3000);
                it.kill(0);
                it.arrive();
                it.start(0, 0);
            }
        });
    }
}

#[test]
fn a_retirement_that_is_heard_late_spares_a_member_that_began_with_the_next_train() {
    tell(1, |it| {
        it.advance(3);
        it.cut(0);
        it.arrive();
        it.advance(4);
        it.start(1, 0);
        it.run(1000);
        it.heal(0);
        it.run(5000);
        it.kill(0);
        it.advance(1);
    });
}

#[test]
fn a_member_that_restarts_with_no_keys_empties_the_picture() {
    tell(1, |it| {
        it.make(STATE, 3);
        it.run(200);
        it.kill(0);
        it.end(STATE);
        it.make(STATE, 0);
        it.start(0, 0);
    });
}

#[test]
fn a_plain_publisher_takes_over_the_keys_of_a_feed_whose_members_have_closed() {
    let mut it = Railway::with_members(1, 1);
    it.advance(3);
    it.close(0);
    it.run(3000);
    let (train, successor) = (it.make(STATE, 0), it.bus.start_feed("feed"));
    picture(train, 3).iter().for_each(|(key, value)| it.bus.put(successor, STATE, key, value));
    it.bus.complete(successor);
    it.run(1000);
    it.assert_all_is_well();
}

#[test]
fn a_members_backlog_does_not_hold_up_a_new_desk() {
    tell(1, |it| {
        let train = it.advance(1000);
        it.start(1, 1000).step_ms = 3;
        it.run(500);
        it.open_desks();
        it.run(1000);
        it.advance(1);
        it.assert_delivered(train, [1001]);
    });
}

#[test]
fn a_gap_does_not_wait_for_a_level_member_that_has_no_more_to_publish() {
    tell_without_state(2, |it| {
        let train = it.advance(5);
        it.make(MESSAGES, 2);
        (0..2).for_each(|index| it.member(index).place += 1 + index);
        it.run(600);
        it.assert_delivered(train, [1, 2, 3, 4, 5, 7]);
    });
}

#[test]
fn a_gap_waits_for_the_backlog_of_a_member_that_has_just_woken() {
    tell_without_state(2, |it| {
        let train = it.advance(5);
        it.pause(1);
        it.make(MESSAGES, 10);
        it.member(0).place += 5;
        it.run(1000);
        it.heal(1);
        it.member(1).is_hung = true;
        it.run(100);
        it.heal(1);
        it.run(100);
        it.assert_delivered(train, 1..=15);
    });
}

#[test]
fn a_member_that_can_only_send_holds_up_no_new_desk() {
    tell(2, |it| {
        it.advance(3);
        let node = it.member(1).node;
        it.bus.nodes[node].is_deaf = true;
        it.run(1000);
        it.open_desks();
    });
}

#[test]
fn a_retirement_before_the_first_message_begins_no_second_epoch() {
    tell(2, |it| {
        it.advance(0);
        it.arrive();
        it.make("m.other", 1);
        it.run(500);
        assert_eq!(it.readers[0].epochs, 1);
    });
}

#[test]
fn a_watch_is_told_that_a_member_is_back_though_no_train_runs() {
    tell(2, |it| {
        it.advance(1);
        it.member(1).is_hung = true;
        it.run(1000);
        it.arrive();
        it.heal(1);
        it.run(1000);
        assert!(it.viewers.iter().all(|it| it.alarms == ["feed/1 lost", "feed/1 back"]));
    });
}

#[test]
fn a_member_that_wakes_after_the_other_has_closed_repeats_nothing() {
    tell(2, |it| {
        it.advance(5);
        it.pause(1);
        it.advance(5);
        it.run(3000);
        it.close(0);
        it.advance(5);
        it.heal(1);
    });
}

#[test]
fn a_member_that_starts_in_a_cut_from_before_the_desk_began_repeats_nothing() {
    tell(1, |it| {
        it.advance(100);
        it.open_desks();
        it.run(500);
        it.make(MESSAGES, 100);
        it.run(200);
        it.cut(0);
        it.run(700);
        it.start(1, 110);
        it.run(700);
        it.heal(0);
        it.advance(10);
    });
}

#[test]
fn a_refused_members_messages_that_waited_behind_a_gap_are_not_delivered() {
    let mut it = Railway::without_state(1, 1);
    let (train, stray) = (it.advance(5), it.start(1, 0).node);
    it.bus.nodes[stray].host = 7;
    it.run(500);
    it.advance(1);
    it.pause(0);
    it.make(MESSAGES, 4);
    it.member(1).place += 2;
    it.run(200);
    crate::rights::allow(&mut it.bus, it.readers[0].node, ">", &[0]);
    it.run(4000);
    it.assert_delivered(train, 1..=6);
}

/// What a desk holds is measured by how often it mentions a train when it is printed.
#[test]
fn a_desk_holds_no_more_as_trains_keep_ending_though_its_updates_are_never_all_read() {
    let mut it = Railway::new(1);
    it.start(0, 0);
    let node = it.bus.start_desk(Pace::Every);
    it.bus.desk(node).leave_unread();
    it.bus.watch(node, "s.>", &[]);
    let mut sizes = Vec::new();
    for train in 0..1500 {
        it.make(&format!("s.{train}"), 1);
        it.run(30);
        it.end(&format!("s.{train}"));
        let (now, desk) = (it.bus.now(), it.bus.desk(node));
        desk.watches.take_events(now, &mut desk.subscriber, usize::MAX);
        desk.watches.check_freshness(now, &desk.subscriber);
        desk.watches.consume_updates(desk.watches.updates().len().saturating_sub(1));
        if train % 500 == 499 {
            let subscriber = format!("{:#?}", desk.subscriber);
            sizes.push([subscriber, format!("{:#?}", desk.watches)].map(|it| it.matches("\"s.").count()));
        }
    }
    assert!((0..2).all(|part| sizes[2][part] <= sizes[0][part] * 5 / 4 + 10), "{sizes:?}");
}
