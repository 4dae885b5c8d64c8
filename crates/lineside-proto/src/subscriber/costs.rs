//! Tests that a desk's work for an event or a call does not grow with its topics or its queue. They count steps, not time.

use std::net::SocketAddrV4;
use std::time::Duration;

use super::loan::Loan;
use super::parts::Subscriber;
use super::remote_epoch::RemoteEpoch;
use crate::time::{ms, us};
use crate::{Destination, Event, Instant, Publisher, Settings, TopicId};

const TOPICS: u32 = 2000;

/// A feed of 50,000 messages a second, and a desk whose application is away.
struct Pair {
    publisher: Publisher,
    desk: Subscriber,
    now: Instant,
    published: u32,
}

impl Pair {
    fn new() -> Self {
        let now = Instant::default();
        let mut publisher = Publisher::new(Settings::default(), "feed", [1; 32], now).unwrap();
        (0..TOPICS).for_each(|n| _ = publisher.declare(now, &format!("t.{n}")).unwrap());
        Self { publisher, desk: Subscriber::new(Settings::default(), [2; 32], now).unwrap(), now, published: 0 }
    }

    fn run(&mut self, millis: u32) {
        let (address, buffer) = (SocketAddrV4::new([192, 0, 2, 1].into(), 1000), &mut [0; 1472]);
        for _ in 0..millis {
            self.now += ms(1);
            for _ in 0..50 {
                self.published += 1;
                self.publisher.publish(self.now, TopicId(self.published % TOPICS), b"message").unwrap();
            }
            while let Some(sent) = self.publisher.poll_transmit(self.now, buffer) {
                self.desk.handle_datagram(self.now, address, &buffer[..sent.len]);
            }
            self.desk.note_drained(self.now);
            while let Some(sent) = self.desk.poll_transmit(self.now, buffer) {
                self.publisher.handle_datagram(self.now, address, &buffer[..sent.len]);
            }
        }
    }

    fn feed(&self) -> &RemoteEpoch {
        self.desk.feeds[0].as_ref().unwrap()
    }
}

#[test]
fn reading_a_backlog_of_many_topics_needs_no_survey_of_them_for_each_event() {
    let (mut pair, mut loan) = (Pair::new(), Loan::default());
    pair.desk.subscribe(pair.now, ">", Duration::ZERO).unwrap();
    pair.run(1000);
    let before = pair.feed().survey.streams_seen;
    for _ in 0..5000 {
        pair.now += us(5);
        pair.desk.check_freshness(pair.now);
        pair.desk.lend(pair.now, 1, &mut loan);
        pair.desk.consume_events(1);
        pair.desk.end_loan(pair.now, &mut loan, 0);
        pair.desk.refresh(pair.now);
    }
    let seen = pair.feed().survey.streams_seen - before;
    assert!(seen < 50_000, "it looked at {seen} streams for 5,000 events");
}

#[test]
fn unsubscribing_looks_only_at_the_young_end_of_a_backlog() {
    let mut pair = Pair::new();
    let ids = Vec::from_iter((0..TOPICS).map(|n| pair.desk.subscribe(pair.now, &format!("t.{n}"), ms(0)).unwrap()));
    pair.run(3000);
    let follow_ups = pair.feed().follow_ups;
    ids[..100].iter().for_each(|&id| assert!(pair.desk.unsubscribe(pair.now, id)));
    let seen = pair.desk.desk.inbox.events_passed.get() / 100;
    assert!((1..15_000).contains(&seen), "each call looked at {seen} of 150,000 events");
    assert_eq!(pair.feed().follow_ups, follow_ups, "a call went through the streams");
}

#[test]
fn a_backlog_keeps_just_the_topics_that_are_left_however_calls_and_reads_take_turns() {
    let (mut pair, mut loan) = (Pair::new(), Loan::default());
    let ids = Vec::from_iter((0..TOPICS).map(|n| pair.desk.subscribe(pair.now, &format!("t.{n}"), ms(0)).unwrap()));
    pair.run(1000);
    fn message(event: Event<'_>) -> Option<(u32, u64)> {
        if let Event::Message(it) = event { Some((it.topic_id.0, it.seq.0)) } else { None }
    }
    let mut left = Vec::from_iter(pair.desk.events(pair.now).filter_map(message));
    assert!(left.len() > 40_000);
    let mut dropped = (0..TOPICS).map(|n| n * 7 % TOPICS).filter(|topic| topic % 20 > 0);
    for round in 0..200 {
        for topic in dropped.by_ref().take(50) {
            pair.desk.unsubscribe(pair.now, ids[topic as usize]);
            left.retain(|it| it.0 != topic);
        }
        assert_eq!(Vec::from_iter(pair.desk.events(pair.now).filter_map(message)), left);
        pair.desk.lend(pair.now, 1 + round % 4 * 300, &mut loan);
        let (mut lent, count) = (loan.events(), loan.events().left());
        let read = Vec::from_iter(std::iter::from_fn(|| lent.next_at(pair.now)).filter_map(message));
        assert_eq!(read, Vec::from_iter(left.drain(..read.len())));
        pair.desk.consume_lent(count);
        pair.desk.end_loan(pair.now, &mut loan, 0);
    }
    assert!(left.is_empty() && pair.desk.desk.inbox.is_empty());
}

#[test]
fn a_quick_application_with_a_max_age_does_not_have_its_queue_rewritten_at_each_poll() {
    let (mut pair, mut loan) = (Pair::new(), Loan::default());
    pair.desk.subscribe_within(pair.now, ">", ms(200)).unwrap();
    pair.run(1000);
    let mut bouts = 0;
    for _ in 0..100 {
        pair.run(1);
        let before = pair.desk.counters().messages_too_old;
        pair.desk.lend(pair.now, 1, &mut loan);
        pair.desk.end_loan(pair.now, &mut loan, 0);
        bouts += usize::from(pair.desk.counters().messages_too_old > before);
    }
    assert!((1..10).contains(&bouts), "{bouts} of 100 polls rewrote a queue of 12,000 events");
}

#[test]
fn one_busy_publisher_does_not_keep_the_quiet_ones_under_review() {
    let (start, buffer) = (Instant::default(), &mut [0; 1472]);
    let address = |index: usize| SocketAddrV4::new([192, 0, 2, index as u8 + 1].into(), 1000);
    let open = |index: u8| Publisher::new(Settings::default(), &format!("feed{index}"), [index; 32], start).unwrap();
    let mut publishers = Vec::from_iter((0..16).map(open));
    let topics = Vec::from_iter(publishers.iter_mut().map(|it| it.declare(start, "t").unwrap()));
    let mut desk = Subscriber::new(Settings::default(), [99; 32], start).unwrap();
    desk.subscribe(start, "t", Duration::ZERO).unwrap();
    let mut reviews_by_end_of = |millis: std::ops::Range<u64>| {
        for now in millis.map(|millis| start + ms(millis)) {
            publishers[0].publish(now, topics[0], &[0; 500]).unwrap();
            for (index, publisher) in publishers.iter_mut().enumerate() {
                while let Some(sent) = publisher.poll_transmit(now, buffer) {
                    desk.handle_datagram(now, address(index), &buffer[..sent.len]);
                }
            }
            desk.note_drained(now);
            while let Some(sent) = desk.poll_transmit(now, buffer) {
                let to = (0..publishers.len()).find(|&index| sent.to == Destination::Peer(address(index))).unwrap();
                publishers[to].handle_datagram(now, address(99), &buffer[..sent.len]);
            }
            desk.consume_events(usize::MAX);
        }
        ["feed0", "feed1"].map(|name| desk.feeds.iter().flatten().find(|it| it.name == name).unwrap().reckonings)
    };
    let (before, after) = (reviews_by_end_of(0..4000), reviews_by_end_of(4000..5000));
    let (busy, quiet) = (after[0] - before[0], after[1] - before[1]);
    assert!(busy >= 40 && (10..=14).contains(&quiet), "{busy} reviews of the busy one, and {quiet} of a quiet one");
}
