//! A feed whose members all close cleanly and start again, while a desk is cut off or paused.

use std::ops::RangeInclusive;
use std::time::Duration;

use lineside_proto::{Epoch, Event};
use lineside_seeds::for_each_seed;
use lineside_state::Pace;

use super::changeovers::start_loading;
use super::seeds;
use crate::bus::Bus;

/// A topic, a number and a text.
type Message = (String, u64, String);

struct Story {
    bus: Bus,
    desk: usize,
    members: Vec<usize>,
    epochs: Vec<(Epoch, Vec<Message>)>,
}

impl Story {
    fn run(&mut self, millis: u64) {
        for _ in 0..millis {
            self.bus.run(1);
            let now = self.bus.now();
            self.members.iter().for_each(|&it| self.bus.feed(it).publisher.note_alive(now));
            if !self.bus.nodes[self.desk].is_paused {
                self.read();
            }
        }
    }

    fn read(&mut self) {
        let (now, subscriber) = (self.bus.now(), &mut self.bus.desk(self.desk).subscriber);
        subscriber.check_freshness(now);
        let mut count = 0;
        for event in subscriber.events(now) {
            count += 1;
            match event {
                Event::NewEpoch(it) if it.publisher == "feed" => self.epochs.push((it.epoch, Vec::new())),
                Event::Message(it) => {
                    let (epoch, messages) = self.epochs.last_mut().unwrap();
                    assert_eq!(it.source.epoch, *epoch);
                    messages.push((it.topic.into(), it.seq.0, String::from_utf8_lossy(it.payload).into()));
                }
                Event::Loss(it) => panic!("a loss notice came within the window: {it:?}"),
                _ => {}
            }
        }
        subscriber.consume_events(count);
    }

    fn publish(&mut self, (topic, number, text): &Message) {
        for &member in &self.members {
            let (now, publisher) = (self.bus.now(), &mut self.bus.feed(member).publisher);
            let topic = publisher.declare(now, topic).unwrap();
            publisher.publish_numbered(now, now, topic, *number, text.as_bytes()).unwrap();
        }
    }
}

/// The seed says whether the desk is cut off or paused, and whether from before the first run, within it or after it.
fn assert_each_run_is_an_epoch(seed: u64, runs: &[Vec<Message>]) {
    let mut bus = Bus { is_checked: false, settings: Default::default(), ..Bus::new(seed) };
    bus.start_feed("bystander");
    let (desk, now) = (bus.start_desk(Pace::Every), bus.now());
    bus.desk(desk).leave_unread();
    bus.desk(desk).subscriber.subscribe(now, "t.>", Duration::ZERO).unwrap();
    let mut it = Story { bus, desk, members: Vec::new(), epochs: Vec::new() };
    let go_on = |it: &mut Story, stage: u64, millis: u64| {
        let phase = it.bus.dice.u64(..50);
        it.run(millis + phase);
        let node = &mut it.bus.nodes[desk];
        *(if seed.is_multiple_of(2) { &mut node.is_cut } else { &mut node.is_paused }) |= seed % 3 == stage;
    };
    go_on(&mut it, 0, 1000);
    for (index, messages) in runs.iter().enumerate() {
        for name in ["feed/a", "feed/b"] {
            let (member, now) = (start_loading(&mut it.bus, name, index as u64 + 1), it.bus.now());
            it.bus.feed(member).publisher.resume_after(now, 0).unwrap();
            it.members.push(member);
            let phase = it.bus.dice.u64(..50);
            it.run(phase);
        }
        it.run(300);
        messages.iter().for_each(|message| it.publish(message));
        go_on(&mut it, 1, 300);
        if index + 1 < runs.len() {
            for member in it.members.drain(..) {
                let now = it.bus.now();
                it.bus.feed(member).publisher.finish(now).unwrap();
                it.bus.close(member);
            }
        }
        go_on(&mut it, 2, 600);
    }
    it.bus.heal(desk);
    it.run(1500);
    it.epochs.iter_mut().for_each(|it| it.1.sort_by(|a, b| a.0.cmp(&b.0)));
    let counts = Vec::from_iter(it.epochs.iter().map(|it| it.1.len()));
    let (got, published) = (it.epochs.iter().flat_map(|it| &it.1), runs.concat());
    for message in got.clone() {
        let [got, published] =
            [got.clone().filter(|&it| it == message).count(), published.iter().filter(|&it| it == message).count()];
        assert!(got <= published, "a message came too often: {message:?}");
    }
    assert!(got.count() == published.len(), "messages are missing: the epochs have {counts:?}");
    assert!(it.epochs.iter().map(|it| &it.1).eq(runs), "messages are in the wrong epoch: the epochs have {counts:?}");
}

fn messages(topic: &str, numbers: RangeInclusive<u64>, text: &str) -> Vec<Message> {
    numbers.map(|number| (topic.into(), number, format!("{text} {number}"))).collect()
}

#[test]
fn runs_that_are_alike_all_come_to_a_desk_that_was_away() {
    for_each_seed(seeds(0..120), |seed| {
        assert_each_run_is_an_epoch(seed, &vec![messages("t.x", 1..=12, "timetable"); 3])
    });
}

#[test]
fn a_later_runs_own_topic_comes_in_its_own_epoch() {
    for_each_seed(seeds(0..120).flat_map(|seed| [(seed, 2), (seed, 3)]), |(seed, count)| {
        let runs =
            ["1", "2", "3"].map(|it| [messages(&format!("t.{it}"), 1..=5, it), messages("t.x", 6..=15, it)].concat());
        assert_each_run_is_an_epoch(seed, &runs[..count]);
    });
}
