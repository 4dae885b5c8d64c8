//! Tests that a desk's work for an event or a call does not grow with its topics or its queue. They count steps, not time.

use std::net::SocketAddrV4;
use std::time::Duration;

use super::loan::Loan;
use super::parts::Subscriber;
use super::remote_epoch::RemoteEpoch;
use crate::time::{ms, us};
use crate::{Instant, Publisher, Settings, TopicId};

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
