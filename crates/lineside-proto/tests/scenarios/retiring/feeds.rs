//! How the merge of a feed's members meets subscriptions, runs and the inbox.

use lineside_proto::wire::Body;
use lineside_proto::{Event, Settings};

use super::members::{feed, publish, start_in_run, start_member};
use super::{start_desk, take_events, told};
use crate::harness::{Bus, Datagram, NOW, Node, ms};

/// As [`told`], with the feed's own news and every warning.
fn story(bus: &mut Bus, desk: Node) -> Vec<String> {
    let mut story = Vec::new();
    take_events(bus, desk, |event| match event {
        Event::Message(it) => story.push(format!("{} {}:{}", it.topic, it.source.epoch.0, it.seq)),
        Event::Loss(it) => {
            let last = it.last.map(|last| last.to_string()).unwrap_or_default();
            story.push(format!("{} {}:{}..{last} {:?}", it.stream, it.source.epoch.0, it.first, it.cause));
        }
        Event::NewEpoch(it) if it.publisher == "feed" => story.push(format!("run {}", it.epoch.0)),
        Event::Closed(it) if it.publisher == "feed" => story.push(format!("closed {}", it.epoch.0)),
        Event::Behind(it) => story.push(format!("behind {}", it.topic)),
        Event::SpareLost(it) => story.push(format!("lost {}", it.publisher)),
        Event::SpareBack(it) => story.push(format!("back {}", it.publisher)),
        Event::Disagreement(it) => story.push(format!("{} differs on {} {}", it.source.publisher, it.topic, it.seq)),

        _ => {}
    });
    story
}

fn finish(bus: &mut Bus, member: Node) {
    let (publisher, now) = bus.publisher(member);
    publisher.finish(now).unwrap();
    bus.close(member);
}

fn messages(topic: &str, numbers: impl IntoIterator<Item = u64>) -> Vec<String> {
    numbers.into_iter().map(|number| format!("{topic} {number}")).collect()
}

#[test]
fn the_death_of_either_member_delays_no_message() {
    for victim in 0..2 {
        let (mut bus, members, desk) = feed();
        let mut rest = Vec::new();
        for number in 2..1000 {
            if number == 500 {
                bus.crash(members[victim]);
            }
            let living = members.into_iter().filter(|&it| number < 500 || it != members[victim]);
            living.for_each(|member| publish(&mut bus, member, "t", &[number], false));
            bus.run(ms(10));
            let mut story = story(&mut bus, desk);
            assert_eq!(story.extract_if(.., |it| *it == format!("t 1:{number}")).count(), 1, "{number}: {story:?}");
            rest.extend(story);
        }
        bus.run(ms(30_000));
        rest.extend(story(&mut bus, desk));
        assert_eq!(rest, [format!("lost feed/{}", ["a", "b"][victim])]);
    }
}

#[test]
fn a_new_topic_needs_no_question_to_its_members() {
    let (mut bus, members, desk) = feed();
    let questions = bus.net.record(|it| matches!(it.body(), Body::Locate(_)));
    members.into_iter().for_each(|member| publish(&mut bus, member, "u", &[2], false));
    bus.run(ms(100));
    assert_eq!((told(&mut bus, desk), questions.borrow().len()), (messages("u", [2]), 0));
}

#[test]
fn a_rewind_into_one_members_gap_is_served_by_the_other() {
    let mut bus = Bus::new();
    let [a, b] = ["feed/a", "feed/b"].map(|name| start_member(&mut bus, name));
    for number in 1..=30 {
        bus.run(ms(100));
        let readers = [a, b].into_iter().filter(|&it| it == b || !(11..=25).contains(&number));
        readers.for_each(|member| publish(&mut bus, member, "t", &[number], false));
    }
    let desk = start_desk(&mut bus, "other");
    bus.subscribe(desk, "t", ms(1550));
    bus.run(ms(1000));
    assert_eq!(told(&mut bus, desk), messages("t", 15..=30));
}

#[test]
fn runs_that_wait_together_in_the_inbox_keep_their_own_epochs() {
    let (mut bus, mut members, desk) = feed();
    for run in 2..=3 {
        members.into_iter().for_each(|member| publish(&mut bus, member, "t", &[2], false));
        members.into_iter().for_each(|member| finish(&mut bus, member));
        bus.run(ms(100));
        members = ["feed/a", "feed/b"].map(|name| start_in_run(&mut bus, name, run, 0));
        members.into_iter().for_each(|member| publish(&mut bus, member, "t", &[1], false));
        bus.run(ms(500));
    }
    let mut story = story(&mut bus, desk);
    story.retain(|it| !it.starts_with("behind"));
    assert_eq!(story, ["t 1:2", "closed 1", "run 2", "t 2:1", "t 2:2", "closed 2", "run 3", "t 3:1"]);
}

#[test]
fn a_finished_feed_is_never_behind_and_a_replay_of_it_repeats_nothing() {
    let (mut bus, members, desk) = feed();
    members.into_iter().for_each(|member| finish(&mut bus, member));
    bus.run(ms(120_000));
    assert_eq!(story(&mut bus, desk), ["closed 1"]);
    let replay = start_member(&mut bus, "feed/c");
    publish(&mut bus, replay, "t", &[1], false);
    finish(&mut bus, replay);
    bus.run(ms(1000));
    assert_eq!(story(&mut bus, desk), [""; 0]);
}

#[test]
fn the_end_of_a_run_that_nobody_finished_and_a_skipped_run_are_both_named() {
    let (mut bus, members, desk) = feed();
    members.into_iter().for_each(|member| bus.crash(member));
    bus.run(ms(11_000));
    assert_eq!(messages_and_notices(&mut bus, desk), ["> 1:2.. PublisherGone", "t 1:2.. PublisherGone"]);
    let member = start_in_run(&mut bus, "feed/a", 3, 0);
    publish(&mut bus, member, "t", &[1], false);
    bus.run(ms(1000));
    let story = story(&mut bus, desk);
    let expected = ["> 2:1.. PublisherGone", "closed 1", "run 3", "t 3:1"];
    assert_eq!(
        Vec::from_iter(story.iter().filter(|it| !it.starts_with("behind") && !it.starts_with("lost"))),
        expected
    );
}

#[test]
fn a_feed_whose_members_have_all_gone_gets_open_notices_after_a_window() {
    let (mut bus, members, desk) = feed();
    members.into_iter().for_each(|member| bus.close(member));
    bus.run(ms(9000));
    assert_eq!(told(&mut bus, desk), ["closed", "closed"]);
    bus.run(ms(60_000));
    assert_eq!(told(&mut bus, desk), ["> 2.. PublisherGone", "t 2.. PublisherGone"]);
}

#[test]
fn unsubscribing_takes_back_waiting_messages_and_a_rewind_brings_them_again() {
    let mut bus = Bus::new();
    let (member, desk) = (start_member(&mut bus, "feed/a"), start_desk(&mut bus, "other"));
    let id = bus.subscribe(desk, "t", NOW);
    publish(&mut bus, member, "t", &[1], false);
    bus.run(ms(500));
    assert_eq!(told(&mut bus, desk), ["t 1"]);
    publish(&mut bus, member, "t", &[2, 3], false);
    bus.run(ms(500));
    bus.unsubscribe(desk, id);
    publish(&mut bus, member, "t", &[4], false);
    bus.run(ms(500));
    assert_eq!(told(&mut bus, desk), ["t 2.. Unsubscribed"]);
    bus.subscribe(desk, "t", ms(1100));
    bus.run(ms(500));
    assert_eq!(told(&mut bus, desk), messages("t", 2..=4));
}

#[test]
fn a_member_that_lingers_serves_a_rewind_after_its_close() {
    let (mut bus, members, desk) = feed();
    let late = start_desk(&mut bus, "other");
    bus.run(ms(500));
    members.into_iter().for_each(|member| publish(&mut bus, member, "t", &[2, 3], false));
    members.into_iter().for_each(|member| bus.close(member));
    bus.run(ms(300));
    bus.subscribe(late, "t", ms(400));
    bus.run(ms(500));
    for desk in [desk, late] {
        assert_eq!(Vec::from_iter(told(&mut bus, desk).into_iter().filter(|it| it != "closed")), messages("t", 2..=3));
    }
}

#[test]
fn records_that_find_the_merge_full_are_fetched_again_once_the_gap_is_filled() {
    let mut bus = Bus::new();
    bus.settings = Settings { held_bytes: 4 << 20, ..Settings::default() };
    let ([a, b], desk) = (["feed/a", "feed/b"].map(|name| start_member(&mut bus, name)), start_desk(&mut bus, ">"));
    bus.run(ms(500));
    // Only `a` has number 1, and only `b` has the 20,000 that follow.
    for thousand in 0..20 {
        publish(&mut bus, b, "t", &Vec::from_iter(2 + thousand * 1000..1002 + thousand * 1000), false);
        bus.run(ms(50));
    }
    assert_eq!(told(&mut bus, desk), [""; 0]);
    publish(&mut bus, a, "t", &[1], false);
    let mut all = Vec::new();
    for _ in 0..500 {
        bus.run(ms(10));
        all.extend(told(&mut bus, desk));
    }
    assert!(all == messages("t", 1..=20_001), "{} events, ending with {:?}", all.len(), all.last());
}

/// The desk went on knowing that member's topic by its first number, whose names it had dropped. Telling of a
/// disagreement then panicked. The merge now asserts that every such number has a name.
#[test]
fn a_forged_name_for_a_members_second_topic_of_a_stream_does_not_crash_a_desk() {
    let mut bus = Bus::new();
    let ([a, b], desk) = (["feed/a", "feed/b"].map(|it| start_member(&mut bus, it)), start_desk(&mut bus, "first"));
    [a, b].into_iter().for_each(|member| publish(&mut bus, member, "first", &[1], false));
    bus.run(ms(500));
    let is_catalog = move |it: &Datagram| (it.from, it.to) == (b, desk) && matches!(it.body(), Body::Catalog(_));
    let pages = bus.net.record(is_catalog);
    bus.net.lose(is_catalog);
    for member in [a, b] {
        publish(&mut bus, member, "first", &[2], true);
        publish(&mut bus, member, "first", &[4], false);
    }
    bus.run(ms(200));
    bus.net.heal();
    for mut page in pages.take() {
        let mut bytes = page.bytes.to_vec();
        let place = bytes.windows(5).rposition(|it| it == b"first");
        place.into_iter().for_each(|at| bytes[at..at + 5].copy_from_slice(b"other"));
        page.bytes = bytes.into();
        bus.net.inject(bus.now(), page);
    }
    bus.run(ms(40_000));
    [a, b].into_iter().for_each(|member| publish(&mut bus, member, "first", &[5], false));
    bus.run(ms(2000));
    let story = story(&mut bus, desk);
    assert!(story.contains(&"first 1:5".to_owned()), "{story:?}");
}

#[test]
fn a_copy_that_differs_is_told_in_its_members_name() {
    let (mut bus, [a, b], desk) = feed();
    publish(&mut bus, a, "t", &[2], false);
    bus.run(ms(20));
    let (publisher, now) = bus.publisher(b);
    let topic = publisher.declare(now, "t").unwrap();
    publisher.publish_numbered(now, now, topic, 2, b"another").unwrap();
    bus.run(ms(100));
    assert_eq!(story(&mut bus, desk), ["t 1:2", "feed/b differs on t 2"]);
}

#[test]
fn a_backlog_keeps_its_topic_behind_until_the_application_has_read_it() {
    let (mut bus, [a, b], desk) = feed();
    bus.run(ms(100));
    told(&mut bus, desk);
    bus.crash(b);
    let (publisher, now) = bus.publisher(a);
    publisher.note_source_gone(now).unwrap();
    bus.run(ms(2000));
    let warnings = story(&mut bus, desk);
    assert!(warnings.contains(&"behind t".to_owned()), "{warnings:?}");
    publish(&mut bus, a, "t", &[2, 3], false);
    let (publisher, now) = bus.publisher(a);
    publisher.note_alive(now);
    bus.run(ms(150));
    let is_behind = |bus: &mut Bus| {
        let (subscriber, now) = bus.subscriber(desk);
        subscriber.freshness(now, "t").unwrap().is_behind
    };
    assert!(is_behind(&mut bus));
    assert_eq!(told(&mut bus, desk), messages("t", 2..=3));
    bus.run(ms(30));
    assert!(!is_behind(&mut bus));
}

#[test]
fn two_feeds_in_the_same_run_give_their_topics_different_numbers() {
    let mut bus = Bus::new();
    let (members, desk) = (["one/a", "two/a"].map(|name| start_member(&mut bus, name)), start_desk(&mut bus, ">"));
    members.into_iter().zip(["t", "u"]).for_each(|(member, topic)| publish(&mut bus, member, topic, &[1], false));
    bus.run(ms(500));
    let mut ids = Vec::new();
    take_events(&mut bus, desk, |event| {
        ids.extend(if let Event::Message(it) = event { Some(it.topic_id) } else { None })
    });
    assert!(ids.len() == 2 && ids[0] != ids[1], "{ids:?}");
}

#[test]
fn a_member_that_was_born_while_the_desks_clock_stood_still_is_followed_from_its_start() {
    // If the only older publisher had been unheard since before, nothing hints at the freeze until that is back.
    for is_hinted in [true, false] {
        let mut bus = Bus::new();
        let (bystander, desk) = (bus.start_publisher("bystander"), start_desk(&mut bus, "other"));
        bus.run(ms(1000));
        bus.pause(bystander);
        bus.run(ms(if is_hinted { 0 } else { 300 }));
        bus.subscribe(desk, "t", NOW);
        bus.net.cut(desk);
        bus.pause(desk);
        bus.set_drift(desk, -999_999);
        let member = start_member(&mut bus, "feed/a");
        for number in 1..=20 {
            bus.run(ms(100));
            publish(&mut bus, member, "t", &[number], false);
        }

        bus.set_drift(desk, 0);
        bus.net.heal();
        bus.resume(desk);
        bus.run(ms(200));
        if !is_hinted {
            bus.resume(bystander);
        }
        bus.run(ms(3000));
        let mut told = told(&mut bus, desk);
        told.retain(|it| it.starts_with("t "));
        assert_eq!(
            told,
            if is_hinted { messages("t", 1..=20) } else { vec!["t 20".into(), "t 1..19 Overtaken".into()] }
        );
    }
}

#[test]
fn a_topic_that_is_subscribed_to_in_a_cut_is_never_called_current_in_it() {
    for (is_renewed, before_cut) in [(true, 0), (false, 100)] {
        let mut bus = Bus::new();
        let (member, desk) = (start_member(&mut bus, "feed/a"), start_desk(&mut bus, "other"));
        let earlier = is_renewed.then(|| bus.subscribe(desk, "t", NOW));
        publish(&mut bus, member, "t", &[1], false);
        bus.run(ms(1000));
        if let Some(earlier) = earlier {
            bus.net.cut(desk);
            bus.run(ms(1000));
            told(&mut bus, desk);
            bus.unsubscribe(desk, earlier);
        }
        bus.subscribe(desk, "t", NOW);
        bus.run(ms(before_cut));
        bus.net.cut(desk);
        let mut signs = Vec::new();
        for _ in 0..300 {
            bus.run(ms(100));
            take_events(&mut bus, desk, |event| match event {
                Event::Behind(it) if it.topic == "t" => signs.push("behind"),
                Event::Current(it) if it.topic == "t" => signs.push("current"),
                _ => {}
            });
        }
        assert_eq!(signs, ["behind"], "{is_renewed}");
    }
}

#[test]
fn a_rewind_names_nothing_that_an_earlier_subscription_was_given() {
    let mut bus = Bus::new();
    let (member, desk) = (start_member(&mut bus, "feed/a"), start_desk(&mut bus, "other"));
    let mut all = Vec::new();
    let mut go_on = |bus: &mut Bus, numbers: &[u64]| {
        bus.run(ms(300));
        publish(bus, member, "t", numbers, false);
        bus.run(ms(200));
        all.extend(told(bus, desk));
    };
    go_on(&mut bus, &[1, 2]);
    let first = bus.subscribe(desk, "t", NOW);
    go_on(&mut bus, &[3, 4]);
    bus.unsubscribe(desk, first);
    go_on(&mut bus, &[5, 6]);
    bus.subscribe(desk, "t", NOW);
    go_on(&mut bus, &[7]);
    bus.subscribe(desk, "t", ms(1900));
    go_on(&mut bus, &[8]);
    assert_eq!(all, ["t 3", "t 4", "t 7", "t 1..2 Overtaken", "t 5..6 Overtaken", "t 8"]);
}

#[test]
fn a_member_that_lingers_after_its_run_does_not_disagree_with_the_next() {
    let (mut bus, [a, b], desk) = feed();
    let (publisher, now) = bus.publisher(a);
    publisher.finish(now).unwrap();
    finish(&mut bus, b);
    let next = start_in_run(&mut bus, "feed/b", 2, 0);
    publish(&mut bus, next, "t", &[1], false);
    for _ in 0..20 {
        let (publisher, now) = bus.publisher(a);
        publisher.note_alive(now);
        bus.run(ms(100));
    }
    let story = story(&mut bus, desk);
    assert!(story.contains(&"t 2:1".to_owned()) && !story.iter().any(|it| it.contains("differs")), "{story:?}");
}

#[test]
fn a_gap_after_both_members_crash_is_filled_by_the_one_that_replays_it() {
    let (mut bus, members, desk) = feed();
    members.into_iter().for_each(|member| bus.crash(member));
    bus.run(ms(3000));
    let present = start_in_run(&mut bus, "feed/a", 1, 4);
    publish(&mut bus, present, "t", &[5], false);
    bus.run(ms(100));
    let replay = start_in_run(&mut bus, "feed/b", 1, 1);
    bus.run(ms(1000));
    publish(&mut bus, replay, "u", &[2], true);
    publish(&mut bus, replay, "t", &[4, 5], false);
    bus.run(ms(500));
    assert_eq!(told(&mut bus, desk), ["u 2", "u retired", "t 4", "t 5"]);
}

#[test]
fn a_member_that_begins_its_numbers_again_in_the_same_run_raises_an_alarm() {
    let (mut bus, members, desk) = feed();
    members.into_iter().for_each(|member| bus.crash(member));
    let member = start_member(&mut bus, "feed/c");
    let (publisher, now) = bus.publisher(member);
    let topic = publisher.declare(now, "t").unwrap();
    publisher.publish_numbered(now, now, topic, 1, b"another").unwrap();
    bus.run(ms(200));
    assert_eq!(story(&mut bus, desk), ["feed/c differs on t 1"]);
}

#[test]
fn gaps_are_named_once_for_all_subscriptions() {
    let (mut bus, members, desk) = feed();
    ["u.>", "v.>"].into_iter().for_each(|pattern| _ = bus.subscribe(desk, pattern, NOW));
    bus.run(ms(500));
    members.into_iter().for_each(|member| publish(&mut bus, member, "t", &[3, 5], false));
    bus.run(ms(1000));
    let mut told = told(&mut bus, desk);
    told.retain(|it| it.starts_with('>'));
    assert_eq!(told, ["> 2..2 NoMember", "> 4..4 NoMember"]);
}

#[test]
fn a_members_earlier_life_is_not_announced_after_its_successor_and_still_serves() {
    let mut bus = Bus::new();
    let (elder, desk) = (start_member(&mut bus, "feed/a"), start_desk(&mut bus, ">"));
    bus.net.cut(elder);
    bus.run(ms(100));
    publish(&mut bus, elder, "t", &[1], false);
    bus.close(elder);
    bus.run(ms(100));
    let successor = start_in_run(&mut bus, "feed/a", 1, 1);
    publish(&mut bus, successor, "t", &[2], false);
    bus.run(ms(100));
    bus.net.heal();
    bus.run(ms(1000));
    let (mut lives, mut numbers) = (Vec::new(), Vec::new());
    take_events(&mut bus, desk, |event| match event {
        Event::NewEpoch(it) if it.publisher == "feed/a" => lives.push(it.epoch),
        Event::Message(it) => numbers.push(it.seq.0),
        _ => {}
    });
    assert_eq!((lives, numbers), (vec![bus.publisher(successor).0.epoch()], vec![1, 2]));
}

#[test]
fn unsubscribing_takes_back_every_waiting_message_though_their_dates_are_out_of_order() {
    let mut bus = Bus::new();
    let ([a, b], desk) = (["feed/a", "feed/b"].map(|name| start_member(&mut bus, name)), start_desk(&mut bus, "other"));
    let id = bus.subscribe(desk, "t", NOW);
    bus.run(ms(500));
    // Number 3 is published before the only copy of number 2.
    publish(&mut bus, a, "t", &[1, 3], false);
    bus.run(ms(100));
    publish(&mut bus, b, "t", &[1, 2], false);
    bus.run(ms(400));
    bus.unsubscribe(desk, id);
    bus.subscribe(desk, "t", ms(600));
    bus.run(ms(500));
    assert_eq!(told(&mut bus, desk), ["t 1.. Unsubscribed", "t 1", "t 2", "t 3"]);
}

#[test]
fn a_topic_stays_behind_in_a_cut_when_one_subscription_replaces_another() {
    let mut bus = Bus::new();
    let (member, desk) = (start_member(&mut bus, "feed/a"), start_desk(&mut bus, "other"));
    publish(&mut bus, member, "t", &[1], false);
    bus.run(ms(1000));
    bus.net.cut(desk);
    let older = bus.subscribe(desk, "t", NOW);
    bus.run(ms(1000));
    assert!(story(&mut bus, desk).contains(&"behind t".to_owned()));
    bus.subscribe(desk, "t", NOW);
    bus.unsubscribe(desk, older);
    bus.run(ms(100));
    take_events(&mut bus, desk, |event| assert!(!matches!(event, Event::Current(it) if it.topic == "t")));
}

#[test]
fn a_topic_that_is_behind_when_its_run_is_finished_stays_so_until_its_backlog_has_been_read() {
    let (mut bus, [a, b], desk) = feed();
    bus.crash(b);
    let (publisher, now) = bus.publisher(a);
    publisher.note_source_gone(now).unwrap();
    bus.run(ms(1000));
    told(&mut bus, desk);
    publish(&mut bus, a, "t", &[2], false);
    finish(&mut bus, a);
    bus.run(ms(150));
    let behind = |bus: &mut Bus| bus.subscriber(desk).0.counters().topics_behind;
    assert_eq!(behind(&mut bus), 2);
    assert!(story(&mut bus, desk).contains(&"closed 1".to_owned()));
    bus.run(ms(30));
    assert_eq!(behind(&mut bus), 0);
}

#[test]
fn a_new_subscription_is_not_current_for_a_moment_while_no_member_vouches() {
    let mut bus = Bus::new();
    let (member, desk) = (start_member(&mut bus, "feed/a"), start_desk(&mut bus, "other"));
    publish(&mut bus, member, "t", &[1], false);
    let (publisher, now) = bus.publisher(member);
    publisher.note_source_gone(now).unwrap();
    bus.run(ms(1000));
    bus.subscribe(desk, "t", NOW);
    for _ in 0..500 {
        bus.run(ms(1));
        take_events(&mut bus, desk, |event| assert!(!matches!(event, Event::Current(it) if it.topic == "t")));
    }
}

/// The story without its warnings and its news of spares.
fn messages_and_notices(bus: &mut Bus, desk: Node) -> Vec<String> {
    let mut story = story(bus, desk);
    story.retain(|it| ["behind", "lost", "back", "run"].iter().all(|word| !it.starts_with(word)));
    story
}

/// Two members that have published number 1 of topic "t", and a desk that has no subscription to it.
fn feed_that_is_not_wanted() -> (Bus, [Node; 2], Node) {
    let mut bus = Bus::new();
    let (members, desk) = (["feed/a", "feed/b"].map(|it| start_member(&mut bus, it)), start_desk(&mut bus, "other"));
    members.into_iter().for_each(|member| publish(&mut bus, member, "t", &[1], false));
    bus.run(ms(1000));
    (bus, members, desk)
}

#[test]
fn unsubscribing_names_what_a_cut_off_member_may_have_published_ahead_of_the_other() {
    for cut_for in [0, 15_000] {
        let (mut bus, [a, b], desk) = feed_that_is_not_wanted();
        let id = bus.subscribe(desk, "t", NOW);
        bus.run(ms(500));
        bus.net.cut(a);
        bus.run(ms(cut_for));
        publish(&mut bus, a, "t", &[2], false);
        bus.run(ms(240));
        bus.net.cut(desk);
        publish(&mut bus, b, "t", &[2], false);
        bus.run(ms(60));
        bus.unsubscribe(desk, id);
        assert_eq!(messages_and_notices(&mut bus, desk), ["t 1:2.. Unsubscribed"], "{cut_for}");
    }
}

#[test]
fn a_brief_subscription_that_took_over_a_backlog_names_it_as_it_ends() {
    let (mut bus, members, desk) = feed_that_is_not_wanted();
    let first = bus.subscribe(desk, "t", NOW);
    bus.run(ms(500));
    bus.net.cut(desk);
    members.into_iter().for_each(|member| publish(&mut bus, member, "t", &[2], false));
    bus.run(ms(1000));
    let second = bus.subscribe(desk, "t", NOW);
    bus.unsubscribe(desk, first);
    bus.run(ms(10));
    bus.unsubscribe(desk, second);
    let story = messages_and_notices(&mut bus, desk);
    assert!(story.iter().any(|it| it.ends_with("Unsubscribed")), "{story:?}");
}

#[test]
fn a_subscription_that_only_a_young_member_answers_gets_nothing_older_from_one_that_returns() {
    let (mut bus, [a, b], desk) = feed_that_is_not_wanted();
    bus.crash(a);
    bus.net.cut(b);
    publish(&mut bus, b, "t", &[2, 3], false);
    bus.run(ms(3000));
    bus.subscribe(desk, "t", NOW);
    bus.run(ms(100));
    publish(&mut bus, b, "t", &[4], false);
    let a = start_in_run(&mut bus, "feed/a", 1, 4);
    publish(&mut bus, a, "t", &[5], false);
    bus.run(ms(1000));
    bus.net.heal();
    bus.run(ms(1000));
    assert_eq!(messages_and_notices(&mut bus, desk), ["t 1:4", "t 1:5"]);
}

#[test]
fn a_gap_waits_for_a_member_that_has_been_cut_off_for_over_a_window() {
    let (mut bus, [a, b], desk) = feed();
    bus.net.cut(b);
    bus.run(ms(15_000));
    publish(&mut bus, b, "t", &[2, 3], false);
    publish(&mut bus, a, "t", &[3], false);
    bus.run(ms(3000));
    bus.net.heal();
    bus.run(ms(1000));
    assert_eq!(messages_and_notices(&mut bus, desk), ["t 1:2.. Overdue", "> 1:2.. Overdue", "t 1:2", "t 1:3"]);
}

#[test]
fn a_rewind_into_a_closed_run_names_nothing_that_was_delivered() {
    let (mut bus, members, desk) = feed_that_is_not_wanted();
    bus.subscribe(desk, "u", NOW);
    let id = bus.subscribe(desk, "t", NOW);
    bus.run(ms(500));
    members.into_iter().for_each(|member| publish(&mut bus, member, "t", &[2], false));
    bus.run(ms(500));
    assert_eq!(messages_and_notices(&mut bus, desk), ["t 1:2"]);
    bus.unsubscribe(desk, id);
    members.into_iter().for_each(|member| publish(&mut bus, member, "t", &[3], false));
    members.into_iter().for_each(|member| finish(&mut bus, member));
    bus.run(ms(500));
    bus.subscribe(desk, "t", ms(1200));
    bus.run(ms(500));
    assert_eq!(messages_and_notices(&mut bus, desk), ["closed 1", "t 1:3.. Overtaken"]);
}

#[test]
fn a_topic_that_the_next_run_lacks_stays_behind_until_the_end_of_its_own_has_been_read() {
    let (mut bus, members, desk) = feed();
    members.into_iter().for_each(|member| bus.crash(member));
    bus.run(ms(11_000));
    story(&mut bus, desk);
    start_in_run(&mut bus, "feed/a", 2, 0);
    bus.run(ms(12_000));
    let behind = |bus: &mut Bus| bus.subscriber(desk).0.counters().topics_behind;
    assert_eq!(behind(&mut bus), 2);
    assert!(story(&mut bus, desk).contains(&"closed 1".to_owned()));
    bus.run(ms(30));
    assert_eq!(behind(&mut bus), 0);
}

#[test]
fn a_subscription_that_has_yet_to_start_is_behind_once_its_feeds_run_is_announced() {
    let (mut bus, members, desk) = feed_that_is_not_wanted();
    bus.subscribe(desk, "t", NOW);
    bus.run(ms(500));
    members.into_iter().for_each(|member| finish(&mut bus, member));
    bus.run(ms(15_000));
    bus.subscribe(desk, "u", NOW);
    bus.run(ms(2000));
    story(&mut bus, desk);
    let member = start_in_run(&mut bus, "feed/a", 2, 0);
    publish(&mut bus, member, "t", &[1], false);
    publish(&mut bus, member, "u", &[2], false);
    let mut all = Vec::new();
    while !all.contains(&"run 2".to_owned()) {
        assert!(bus.now() < ms(20_000), "{all:?}");
        bus.run(ms(1));
        all.extend(story(&mut bus, desk));
    }
    assert!(["u 2:2", "behind u"].iter().any(|it| all.contains(&it.to_string())), "{all:?}");
    bus.run(ms(1000));
    all.extend(story(&mut bus, desk));
    all.retain(|it| !it.starts_with("behind") && it != "lost feed/b");
    assert_eq!(all, ["run 2", "t 2:1", "u 2:2"]);
}

#[test]
fn a_later_subscription_does_not_make_an_earlier_one_that_has_yet_to_start_pass_for_current() {
    let (mut bus, [a, b], desk) = feed_that_is_not_wanted();
    let first = bus.subscribe(desk, "t", NOW);
    bus.run(ms(500));
    bus.crash(b);
    // No heartbeat announces this message, so the desk remembers the topic throughout the cut.
    bus.net.lose(|it| !it.carries_messages());
    publish(&mut bus, a, "t", &[2], false);
    bus.run(ms(20));
    assert_eq!(messages_and_notices(&mut bus, desk), ["t 1:2"]);
    bus.unsubscribe(desk, first);
    bus.net.cut(desk);
    bus.run(ms(8000));
    bus.subscribe(desk, "t", NOW);
    bus.run(ms(100));
    publish(&mut bus, a, "t", &[3], false);
    bus.run(ms(2100));
    assert!(story(&mut bus, desk).contains(&"behind t".to_owned()));
    // From here on it hears everything but messages.
    bus.net.heal();
    bus.net.lose(|it| it.carries_messages());
    for _ in 0..300 {
        let brief = bus.subscribe(desk, "t", NOW);
        bus.unsubscribe(desk, brief);
        bus.run(ms(1));
        take_events(&mut bus, desk, |event| assert!(!matches!(event, Event::Current(it) if it.topic == "t")));
    }
}

#[test]
fn a_gap_still_waits_for_such_a_member_when_it_is_heard_before_its_heartbeats_are() {
    let (mut bus, [a, b], desk) = feed();
    bus.net.cut(b);
    bus.run(ms(15_000));
    publish(&mut bus, b, "t", &[2, 3], false);
    publish(&mut bus, a, "t", &[3], false);
    bus.run(ms(3000));
    bus.net.heal();
    bus.net.lose(move |it| it.from == b && matches!(it.body(), Body::Heartbeat(_) | Body::Greeting(_)));
    for number in 4..=60 {
        publish(&mut bus, b, "t", &[number], false);
        bus.run(ms(100));
    }
    bus.net.heal();
    bus.run(ms(1000));
    let story = messages_and_notices(&mut bus, desk);
    assert_eq!(story[..2], ["t 1:2.. Overdue", "> 1:2.. Overdue"]);
    assert_eq!(story[2..], Vec::from_iter((2..=60).map(|number| format!("t 1:{number}"))));
}

#[test]
fn the_next_run_waits_for_a_member_that_was_only_cut_off_and_has_read_further() {
    let (mut bus, [a, b], desk) = feed();
    bus.net.cut(b);
    bus.run(ms(11_000));
    publish(&mut bus, a, "t", &[2], false);
    bus.run(ms(100));
    bus.crash(a);
    publish(&mut bus, b, "t", &[2, 3], false);
    finish(&mut bus, b);
    let next = start_in_run(&mut bus, "feed/a", 2, 0);
    publish(&mut bus, next, "t", &[1], false);
    bus.run(ms(3000));
    bus.net.heal();
    bus.run(ms(1000));
    let mut story = messages_and_notices(&mut bus, desk);
    story.retain(|it| !it.starts_with('>'));
    assert_eq!(story, ["t 1:2", "t 1:3.. Overdue", "t 1:3", "closed 1", "t 2:1"]);
}

#[test]
fn a_rewind_into_a_closed_run_names_a_known_topic_and_none_of_its_delivered_messages() {
    let (mut bus, members, desk) = feed_that_is_not_wanted();
    bus.subscribe(desk, "t", NOW);
    bus.run(ms(100));
    members.into_iter().for_each(|member| publish(&mut bus, member, "t", &[2], false));
    members.into_iter().for_each(|member| finish(&mut bus, member));
    bus.run(ms(500));
    bus.subscribe(desk, "*", ms(5000));
    bus.run(ms(500));
    assert_eq!(messages_and_notices(&mut bus, desk), ["t 1:2", "closed 1", "t 1:1..1 Overtaken", "> 1:1.. Overtaken"]);
}

#[test]
fn subscriptions_that_fall_a_window_behind_together_share_one_notice_from_the_earliest() {
    let (mut bus, members, desk) = feed_that_is_not_wanted();
    for number in 2..=4 {
        members.into_iter().for_each(|member| publish(&mut bus, member, "t", &[number], false));
        bus.run(ms(1000));
    }
    members.into_iter().for_each(|member| bus.crash(member));
    bus.run(ms(1000));
    [0, 1500, 2500].into_iter().for_each(|rewind| _ = bus.subscribe(desk, "u", ms(rewind)));
    bus.run(ms(11_000));
    assert_eq!(messages_and_notices(&mut bus, desk), ["> 1:5.. PublisherGone", "> 1:4.. PublisherGone"]);
}

#[test]
fn a_member_that_was_cut_off_corrects_the_start_that_a_hung_one_has_given() {
    let (mut bus, [a, b], desk) = feed_that_is_not_wanted();
    bus.net.cut(b);
    publish(&mut bus, b, "t", &[2], false);
    bus.run(ms(1000));
    bus.subscribe(desk, "t", NOW);
    bus.run(ms(100));
    bus.net.heal();
    bus.run(ms(500));
    publish(&mut bus, a, "t", &[2], false);
    [a, b].into_iter().for_each(|member| publish(&mut bus, member, "t", &[3], false));
    bus.run(ms(100));
    assert_eq!(told(&mut bus, desk), messages("t", [3]));
}

#[test]
fn a_subscription_that_is_replaced_before_its_feed_is_met_has_its_backlog_named() {
    let mut bus = Bus::new();
    let (member, desk) = (start_member(&mut bus, "feed/a"), start_desk(&mut bus, "other"));
    bus.net.cut(desk);
    let earlier = bus.subscribe(desk, "t", NOW);
    bus.run(ms(100));
    publish(&mut bus, member, "t", &[1], false);
    bus.run(ms(1000));
    bus.subscribe(desk, "t", NOW);
    bus.unsubscribe(desk, earlier);
    bus.net.heal();
    bus.run(ms(500));
    publish(&mut bus, member, "t", &[2], false);
    bus.run(ms(100));
    assert_eq!(messages_and_notices(&mut bus, desk), ["> 1:1.. Unsubscribed", "t 1:2"]);
}

#[test]
fn a_renewed_subscription_has_the_first_message_of_a_topic_whose_name_comes_late() {
    let (mut bus, members, desk) = feed_that_is_not_wanted();
    let earlier = bus.subscribe(desk, "u.>", NOW);
    bus.run(ms(500));
    bus.net.cut(desk);
    members.into_iter().for_each(|member| publish(&mut bus, member, "u.new", &[2], false));
    bus.run(ms(20));
    bus.subscribe(desk, "u.>", NOW);
    bus.unsubscribe(desk, earlier);
    bus.net.heal();
    bus.run(ms(500));
    assert_eq!(told(&mut bus, desk), messages("u.new", [2]));
}
