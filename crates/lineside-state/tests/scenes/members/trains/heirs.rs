//! Stories in which one member takes over from others, or goes over trains that they have brought.

use super::cases::{MESSAGES, STATE, tell, tell_without_state};
use super::railway::Railway;
use super::source::Start;

#[test]
fn a_member_that_goes_over_its_source_after_one_has_died_and_the_other_closed_repeats_nothing() {
    for wait in [700, 4000] {
        tell(2, |it| {
            let train = it.advance(5);
            it.kill(0);
            it.run(wait);
            it.close(1);
            it.advance(2);
            it.start(0, usize::MAX);
            it.run(1000);
            it.assert_delivered(train, 1..=7);
        });
    }
}

#[test]
fn a_late_retirement_does_not_end_the_next_train_whose_numbers_ran_on() {
    tell(1, |it| {
        it.advance(3);
        it.pause(0);
        it.arrive();
        it.advance(10);
        it.run(3000);
        it.start(1, 0);
        (0..5).for_each(|_| _ = it.advance(2));
        it.kill(1);
        it.heal(0);
        (0..5).for_each(|_| _ = it.advance(2));
    });
}

#[test]
fn an_earlier_train_in_a_backlog_does_not_prolong_the_one_that_is_ending() {
    tell(1, |it| {
        it.make(MESSAGES, 20);
        it.end(MESSAGES);
        it.run(5000);
        it.open_desks();
        it.run(1000);
        it.make(MESSAGES, 5);
        it.run(500);
        it.start(1, 9).step_ms = 50;
        it.run(200);
        it.end(MESSAGES);
    });
}

#[test]
fn a_removed_train_does_not_come_back_when_only_a_hung_member_is_left() {
    tell(2, |it| {
        it.advance(3);
        it.member(0).is_hung = true;
        it.advance(3);
        it.close(1);
        it.arrive();
        it.run(3000);
        it.start(1, 0);
        it.run(1000);
        it.pause(1);
        it.run(1000);
        assert!(it.viewers.iter().all(|it| it.panes.is_empty()));
        (0..2).for_each(|index| it.heal(index));
    });
}

#[test]
fn a_member_that_was_given_up_gets_an_open_notice_when_its_stand_in_closes() {
    tell(2, |it| {
        let train = it.advance(3);
        it.cut(0);
        it.run(4000);
        it.close(1);
        it.advance(3);
        it.kill(0);
        it.start(1, 0);
        it.run(1000);
        assert!(it.notice_from(0, MESSAGES, (train, 4)).is_some());
    });
}

#[test]
fn a_train_that_begins_as_a_member_starts_is_neither_stale_nor_unsynced() {
    tell(1, |it| {
        it.member(0).lag_ms = 120;
        it.make("s.first", 1);
        it.run(500);
        it.take_troubles();
        it.make(STATE, 0);
        it.start(1, 0);
        it.run(1000);
        assert_eq!(it.take_troubles(), [""; 0]);
    });
}

#[test]
fn a_subscriptions_first_message_comes_though_the_quicker_member_has_missed_it() {
    tell_without_state(2, |it| {
        let train = it.advance(5);
        it.open_desks();
        it.run(1000);
        it.make(MESSAGES, 2);
        (it.member(0).lag_ms, it.member(1).place) = (20, it.source.log.len() - 1);
        it.run(500);
        it.assert_delivered(train, 6..=7);
    });
}

#[test]
fn a_renewed_subscription_does_not_wait_for_a_member_that_died_before_it() {
    tell(2, |it| {
        let train = it.advance(2);
        it.unsubscribe();
        it.run(500);
        it.restart(0);
        it.advance(2);
        it.kill(1);
        it.run(500);
        it.subscribe(0);
        it.run(200);
        it.advance(1);
        it.assert_delivered(train, [1, 2, 5]);
    });
}

#[test]
fn a_spares_long_cut_brings_no_loss_on_a_topic_that_was_dropped_meanwhile() {
    tell(2, |it| {
        it.advance(2);
        it.cut(1);
        (0..3).for_each(|_| _ = it.advance(2));
        it.unsubscribe();
        // The spare may be ahead of the other, so the call itself names whatever follows the last number.
        let next = it.source.truth.top().number + 1;
        let parting = [MESSAGES, ">"].map(|topic| format!("{topic} {next}..None Unsubscribed at {}", it.bus.ms));
        assert_eq!(std::mem::take(&mut it.readers[0].troubles), parting);
        (0..20).for_each(|_| _ = it.advance(2));
        it.heal(1);
        it.run(3000);
        assert_eq!(it.readers[0].troubles, [""; 0]);
    });
}

#[test]
fn a_gap_waits_as_long_as_the_subscription_that_was_owed_it_allows() {
    tell_without_state(2, |it| {
        let train = it.advance(1);
        it.cut(1);
        it.make(MESSAGES, 2);
        it.member(0).place += 1;
        it.run(700);
        it.readers[0].subscribe(&mut it.bus, &it.source, 0, Some(200));
        it.run(500);
        it.heal(1);
        it.run(500);
        it.assert_delivered(train, 1..=3);
    });
}

/// With a second member, on a host of its own, that reads nothing of the source.
fn with_a_stray() -> (Railway, usize) {
    let mut it = Railway::with_members(1, 1);
    let (stray, now) = (it.bus.start_member("feed/stray", 1, 60_000), it.bus.now());
    it.bus.nodes[stray].host = 7;
    let publisher = &mut it.bus.feed(stray).publisher;
    publisher.resume_after(now, 0).unwrap();
    publisher.note_alive(now);
    it.expect_disagreement();
    it.run(500);
    (it, stray)
}

#[test]
fn a_member_does_not_keep_a_topic_current_that_it_may_not_publish() {
    let mut it = Railway::with_members(1, 1);
    crate::rights::allow(&mut it.bus, it.readers[0].node, MESSAGES, &[0]);
    it.make(MESSAGES, 1);
    it.run(700);
    let start = Start { place: it.source.log.len(), has_state: true, declares_nothing: true, ..Start::default() };
    let stray = it.start_so(1, start).node;
    it.bus.nodes[stray].host = 7;
    it.make("m.open", 1);
    it.run(1000);
    it.kill(0);
    it.run(1000);
    assert!(it.readers[0].is_behind(MESSAGES));
}

#[test]
fn a_topic_that_a_stray_has_retired_is_back_once_that_is_refused() {
    tell(2, |it| {
        it.kill(1);
        let stray = it.start(1, 0).node;
        it.bus.nodes[stray].host = 7;
        it.run(1000);
        it.advance(2);
        let viewers = std::mem::take(&mut it.viewers);
        viewers.iter().for_each(|viewer| it.bus.kill(viewer.node));
        let desk = it.bus.start_desk(lineside_state::Pace::Latest);
        it.bus.watch(desk, "s.>", &["feed"]);
        it.run(1000);
        let number = it.source.log.len() as u64 + 1;
        let (now, topic, feed) = (it.bus.now(), it.bus.declare(stray, STATE), it.bus.feed(stray));
        feed.keeper.retire_numbered(now, &mut feed.publisher, topic, number).unwrap();
        it.member(1).is_hung = true;
        it.expect_disagreement();
        it.run(1000);
        crate::rights::allow(&mut it.bus, desk, ">", &[0]);
        it.advance(1);
        it.run(1000);
        assert_eq!(it.bus.get(desk, STATE, "k0"), Some(("0.3".to_owned(), true)));
    });
}

#[test]
fn a_busy_topic_comes_again_once_a_member_with_a_far_higher_number_is_refused() {
    let (mut it, stray) = with_a_stray();
    let train = it.advance(2);
    let (now, desk, publisher) = (it.bus.now(), it.readers[0].node, &mut it.bus.feed(stray).publisher);
    let topic = publisher.declare(now, MESSAGES).unwrap();
    publisher.publish_numbered(now, now, topic, 100_000, b"").unwrap();
    it.readers[0].away_until = u64::MAX;
    (0..20).for_each(|_| _ = it.advance(1));
    it.bus.desk(desk).subscriber.consume_events(usize::MAX);
    crate::rights::allow(&mut it.bus, desk, ">", &[0]);
    (0..5).for_each(|_| _ = it.advance(1));
    let (now, last) = (it.bus.now(), it.source.trains[train].positions.last().unwrap().number);
    let mut events = it.bus.desk(desk).subscriber.events(now);
    assert!(events.any(|it| matches!(it, lineside_proto::Event::Message(it) if it.seq.0 == last)));
}

#[test]
fn messages_come_again_once_a_member_with_a_far_higher_number_is_refused() {
    let (mut it, stray) = with_a_stray();
    let train = it.advance(2);
    let (now, desk, publisher) = (it.bus.now(), it.readers[0].node, &mut it.bus.feed(stray).publisher);
    let topic = publisher.declare(now, MESSAGES).unwrap();
    publisher.publish_numbered(now, now, topic, 100_000, b"").unwrap();
    it.readers[0].away_until = u64::MAX;
    it.run(1000);
    crate::rights::allow(&mut it.bus, desk, ">", &[0]);
    it.run(300);
    it.bus.desk(desk).subscriber.consume_events(usize::MAX);
    it.readers[0].away_until = 0;
    it.advance(2);
    it.assert_delivered(train, 1..=4);
}

#[test]
fn members_that_succeed_a_plain_publisher_remove_a_topic_that_they_lack() {
    for closes in [false, true] {
        let mut it = Railway::new(1);
        let plain = it.bus.start_feed("feed");
        it.make(STATE, 1);
        it.bus.put(plain, STATE, "k1", "0.1");
        it.bus.complete(plain);
        it.open_desks();
        it.run(1000);
        if closes {
            it.bus.close(plain)
        } else {
            it.bus.kill(plain)
        }
        it.end(STATE);
        it.make("s.next", 1);
        it.start(0, 0);
        it.run(4000);
        it.assert_all_is_well();
    }
}

#[test]
fn a_plain_publisher_that_is_briefly_unheard_beside_a_member_keeps_its_topic() {
    let mut it = Railway::new(1);
    let plain = it.bus.start_feed("feed");
    it.bus.put(plain, "other", "k", "v");
    it.bus.complete(plain);
    let desk = it.bus.start_desk(lineside_state::Pace::Latest);
    it.bus.watch(desk, "other", &["feed"]);
    it.run(1000);
    it.make(STATE, 1);
    it.start(0, 0);
    it.run(1500);
    it.bus.kill(plain);
    it.run(900);
    assert_eq!(it.bus.get(desk, "other", "k"), Some(("v".to_owned(), false)));
}

#[test]
fn a_whole_train_in_a_lone_members_backlog_comes_though_its_name_was_used_before() {
    for wait in [1000, 15_000] {
        tell(1, |it| {
            it.advance(3);
            it.arrive();
            it.run(wait);
            it.kill(0);
            let train = it.make(MESSAGES, 5);
            it.end(MESSAGES);
            it.run(1000);
            it.start(0, 7);
            it.run(1500);
            it.assert_delivered(train, 1..=5);
        });
    }
}

#[test]
fn a_run_that_begins_like_the_last_comes_whole_though_a_spare_had_died() {
    let mut it = Railway::with_members(1, 2);
    let first = it.make(MESSAGES, 50);
    it.run(500);
    it.kill(1);
    it.run(5000);
    it.begin_next_run(true);
    it.run(1000);
    let (member, desk) = (it.start(0, 0).node, it.readers[0].node);
    (it.readers[0].away_until, it.members[0]) = (u64::MAX, None);
    for number in 1..=5_u64 {
        let (now, publisher) = (it.bus.now(), &mut it.bus.feed(member).publisher);
        let text = if number <= 2 { format!("{first}.{number}") } else { "other".into() };
        let topic = publisher.declare(now, MESSAGES).unwrap();
        publisher.publish_numbered(now, now, topic, number, text.as_bytes()).unwrap();
        it.run(150);
    }
    let now = it.bus.now();
    let events = it.bus.desk(desk).subscriber.events(now);
    let numbers =
        events.filter_map(|it| if let lineside_proto::Event::Message(it) = it { Some(it.seq.0) } else { None });
    assert_eq!(Vec::from_iter(numbers), [1, 2, 3, 4, 5]);
}

#[test]
fn a_train_that_ends_in_a_lone_members_backlog_is_retired() {
    for closes in [false, true] {
        tell(1, |it| {
            let train = it.advance(5);
            if closes {
                it.close(0)
            } else {
                it.kill(0)
            }
            it.make(MESSAGES, if closes { 0 } else { 4 });
            it.end(MESSAGES);
            it.run(700);
            it.readers[0].away_until = it.bus.ms + 1501;
            it.start(0, if closes { 1 } else { 4 });
            it.run(1500);
            let now = it.bus.now();
            let mut events = it.bus.desk(it.readers[0].node).subscriber.events(now);
            assert!(events.any(|it| matches!(it, lineside_proto::Event::Retired(_))), "closes: {closes}");
            it.run(10);
            it.assert_delivered(train, (1..=5).chain((7..=9).filter(|_| !closes)));
        });
    }
}
