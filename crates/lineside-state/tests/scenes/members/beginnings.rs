//! What a desk is owed from before the first number that it gets of a feed's topic.

use std::ops::RangeInclusive;
use std::time::Duration;

use lineside_proto::{Cause, Event};

use super::changeovers::start_subscriber;
use crate::bus::Bus;

const TRAIN: &str = "train.1A01";

struct Story {
    bus: Bus,
    desk: usize,
    /// The members that have their source.
    level: Vec<usize>,
    run: u64,
    /// The last number that the source has given.
    through: u64,
    messages: Vec<String>,
    losses: Vec<(u64, Option<u64>, Cause)>,
}

impl Story {
    fn with_two_members() -> (Self, [usize; 2]) {
        let mut bus = Bus::with_defaults(1);
        let desk = start_subscriber(&mut bus);
        let mut story =
            Self { bus, desk, level: Vec::new(), run: 1, through: 0, messages: Vec::new(), losses: Vec::new() };
        let members = ["feed/a", "feed/b"].map(|name| story.start(name));
        story.run(1000);
        (story, members)
    }

    fn start(&mut self, name: &str) -> usize {
        let member = self.bus.start_feed(name);
        let (now, publisher) = (self.bus.now(), &mut self.bus.feed(member).publisher);
        publisher.join_feed(self.run, Duration::from_millis(500)).unwrap();
        publisher.resume_after(now, self.through).unwrap();
        self.level.push(member);
        member
    }

    fn close(&mut self, member: usize) {
        let now = self.bus.now();
        self.level.retain(|&it| it != member);
        self.bus.feed(member).publisher.note_closing(now);
        self.bus.close(member);
    }

    fn subscribe(&mut self, pattern: &str, rewind_ms: u64) {
        let now = self.bus.now();
        self.bus.desk(self.desk).subscriber.subscribe(now, pattern, Duration::from_millis(rewind_ms)).unwrap();
        self.run(1000);
    }

    fn publish(&mut self, members: &[usize], run: &str, numbers: RangeInclusive<u64>) {
        for &member in members {
            let (now, publisher) = (self.bus.now(), &mut self.bus.feed(member).publisher);
            let topic = publisher.declare(now, TRAIN).unwrap();
            for (number, text) in numbers.clone().zip(texts(run, numbers.clone())) {
                publisher.publish_numbered(now, now, topic, number, text.as_bytes()).unwrap();
            }
        }
        self.through = *numbers.end();
        self.run(500);
    }

    fn retire(&mut self, members: &[usize]) {
        for &member in members {
            let (now, publisher) = (self.bus.now(), &mut self.bus.feed(member).publisher);
            let topic = publisher.declare(now, TRAIN).unwrap();
            publisher.retire_numbered(now, topic, self.through + 1).unwrap();
        }
        self.through += 1;
        self.run(2000);
    }

    /// Only `b` has the `missed` numbers, and it stays cut off. Both have the two that follow.
    fn miss_in_a_cut(&mut self, [a, b]: [usize; 2], missed: RangeInclusive<u64>) {
        let (now, next) = (self.bus.now(), missed.end() + 1);
        self.level.retain(|&it| it != a);
        self.bus.feed(a).publisher.note_source_gone(now).unwrap();
        self.bus.nodes[b].is_cut = true;
        self.publish(&[b], "new", missed);
        self.level.push(a);
        self.run(500);
        self.publish(&[a, b], "new", next..=next + 1);
        self.subscribe("weather", 0);
    }

    fn run(&mut self, millis: u64) {
        for _ in 0..millis / 10 {
            let now = self.bus.now();
            self.level.iter().for_each(|&it| self.bus.feed(it).publisher.note_alive(now));
            self.bus.run(10);
            let (now, subscriber) = (self.bus.now(), &mut self.bus.desk(self.desk).subscriber);
            for event in subscriber.events(now) {
                match event {
                    Event::Message(it) => self.messages.push(String::from_utf8_lossy(it.payload).into()),
                    Event::Loss(it) if it.stream == TRAIN || (it.stream == ">" && it.source.epoch.0 < self.run) => {
                        self.losses.push((it.first.0, it.last.map(|it| it.0), it.cause))
                    }
                    _ => {}
                }
            }
            subscriber.consume_events(usize::MAX);
        }
    }

    #[track_caller]
    fn assert_is_told(&mut self, run: &str, numbers: RangeInclusive<u64>) {
        self.run(13_000);
        let Self { messages, losses, .. } = self;
        for (number, text) in numbers.clone().zip(texts(run, numbers)) {
            let is_named = losses.iter().any(|it| (it.0..=it.1.unwrap_or(u64::MAX)).contains(&number));
            assert!(is_named || messages.contains(&text), "nothing is told of {text}: {messages:?}, {losses:?}");
        }
    }
}

fn texts(run: &str, numbers: RangeInclusive<u64>) -> Vec<String> {
    numbers.map(|number| format!("{run} {number}")).collect()
}

#[test]
fn a_late_desk_waits_for_the_first_numbers_that_one_member_missed() {
    let (mut story, members) = Story::with_two_members();
    story.publish(&members, "new", 1..=9);
    story.subscribe(TRAIN, 0);
    story.miss_in_a_cut(members, 10..=12);
    story.bus.heal(members[1]);
    story.run(13_000);
    assert_eq!((story.messages, story.losses), (texts("new", 10..=14), vec![]));
}

#[test]
fn a_late_desk_names_the_first_numbers_that_only_a_dead_member_had() {
    let (mut story, members) = Story::with_two_members();
    story.publish(&members, "new", 1..=9);
    story.subscribe(TRAIN, 0);
    story.miss_in_a_cut(members, 10..=12);
    story.level.retain(|&it| it != members[1]);
    story.bus.kill(members[1]);
    story.assert_is_told("new", 10..=14);
}

#[test]
fn a_desk_waits_for_a_reused_names_first_numbers_that_one_member_missed() {
    let (mut story, members) = Story::with_two_members();
    story.subscribe("train.>", 0);
    story.publish(&members, "old", 1..=2);
    story.retire(&members);
    story.miss_in_a_cut(members, 4..=7);
    story.bus.heal(members[1]);
    story.run(13_000);
    assert_eq!((story.messages, story.losses), ([texts("old", 1..=2), texts("new", 4..=9)].concat(), vec![]));
}

#[test]
fn a_rewind_names_the_numbers_that_a_reused_name_has_passed() {
    let (mut story, members) = Story::with_two_members();
    story.publish(&members, "old", 1..=100);
    story.retire(&members);
    story.publish(&members, "new", 102..=121);
    story.subscribe(TRAIN, 0);
    story.publish(&members, "new", 122..=126);
    story.subscribe(TRAIN, 3000);
    story.run(13_000);
    assert_eq!((story.messages, story.losses), (texts("new", 122..=126), vec![(102, Some(121), Cause::Overtaken)]));
}

#[test]
fn a_rewind_tells_of_the_earlier_train_of_a_name() {
    let (mut story, members) = Story::with_two_members();
    story.publish(&members, "old", 1..=7);
    story.retire(&members);
    story.subscribe(TRAIN, 0);
    story.publish(&members, "new", 9..=11);
    story.subscribe("train.>", 9000);
    story.assert_is_told("old", 1..=7);
    assert_eq!((story.messages, story.losses.len()), (texts("new", 9..=11), 1));
}

#[test]
fn a_rewind_tells_of_a_run_that_has_closed() {
    let (mut story, members) = Story::with_two_members();
    story.subscribe("weather", 0);
    story.publish(&members, "old", 1..=5);
    for member in members {
        let now = story.bus.now();
        story.bus.feed(member).publisher.finish(now).unwrap();
        story.close(member);
    }
    (story.run, story.through) = (2, 0);
    story.run(500);
    let successors = ["feed/a", "feed/b"].map(|name| story.start(name));
    story.run(500);
    story.publish(&successors, "new", 1..=3);
    story.subscribe("train.>", 9000);
    story.assert_is_told("old", 1..=5);
}

#[test]
fn a_rewind_after_a_rolling_restart_brings_no_open_notice() {
    let (mut story, mut members) = Story::with_two_members();
    story.subscribe("weather", 0);
    story.publish(&members, "new", 1..=20);
    for (index, name, first) in [(0, "feed/a", 21), (1, "feed/b", 31)] {
        story.close(members[index]);
        story.run(300);
        members[index] = story.start(name);
        story.run(1000);
        story.publish(&members, "new", first..=first + 9);
        story.run(500);
    }
    story.subscribe("train.>", 9000);
    story.assert_is_told("new", 1..=40);
    assert!(story.losses.iter().all(|it| it.1.is_some()), "an open notice with no fault: {:?}", story.losses);
}
