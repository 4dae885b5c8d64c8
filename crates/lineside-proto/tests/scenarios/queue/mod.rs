//! Events that wait for a slow application, while the desk's tables and subscriptions change.

mod ages;
mod lag;
mod many_topics;
mod tables;
mod withdrawals;

use std::collections::HashSet;
use std::time::Duration;

use lineside_proto::{Cause, Event, Loan};

use crate::harness::{Bus, Node};

#[derive(Debug)]
struct Got {
    topic: String,
    seq: u64,
    age: Duration,
    was_warned: bool,
}

#[derive(Debug)]
struct Lost {
    publisher: String,
    stream: String,
    first: u64,
    last: Option<u64>,
    cause: Cause,
}

/// An application that borrows its events, as the library does.
struct Reader {
    desk: Node,
    loan: Loan,
    got: Vec<Got>,
    lost: Vec<Lost>,
    behind: HashSet<String>,
}

impl Reader {
    fn of(bus: &mut Bus, desk: Node) -> Self {
        bus.set_away(desk, true);
        Self { desk, loan: Loan::default(), got: Vec::new(), lost: Vec::new(), behind: HashSet::new() }
    }

    /// Takes the notices that overtake, and up to so many other events.
    fn poll(&mut self, bus: &mut Bus, most: usize) {
        let (subscriber, now) = bus.subscriber(self.desk);
        subscriber.check_freshness(now);
        subscriber.lend(now, most, &mut self.loan);
        let mut lent = self.loan.events();
        let count = lent.left();
        while let Some(event) = subscriber.take_notice(now, &mut lent).or_else(|| lent.next_at(now)) {
            match event {
                Event::Message(it) => {
                    let was_warned = self.behind.contains(it.topic);
                    self.got.push(Got { topic: it.topic.to_owned(), seq: it.seq.0, age: it.age, was_warned });
                }
                Event::Loss(it) => self.lost.push(Lost {
                    publisher: it.source.publisher.to_owned(),
                    stream: it.stream.to_owned(),
                    first: it.first.0,
                    last: it.last.map(|last| last.0),
                    cause: it.cause,
                }),
                Event::Behind(it) => _ = self.behind.insert(it.topic.to_owned()),
                Event::Current(it) => assert!(self.behind.remove(it.topic)),
                _ => {}
            }
        }
        subscriber.consume_lent(count);
        subscriber.end_loan(now, &mut self.loan, 0);
    }

    fn poll_all(&mut self, bus: &mut Bus) {
        self.poll(bus, usize::MAX);
    }

    fn oldest(&self, topic: &str) -> Duration {
        self.got.iter().filter(|it| it.topic == topic).map(|it| it.age).max().unwrap_or_default()
    }

    /// How many messages the closed notices with this cause have named.
    fn named(&self, stream: &str, cause: Cause) -> u64 {
        let notices = self.lost.iter().filter(|it| it.stream == stream && it.cause == cause);
        notices.filter_map(|it| Some(it.last? + 1 - it.first)).sum()
    }

    /// Each message of a topic that is its own stream was delivered or named, and none was both or twice.
    #[track_caller]
    fn assert_told_of_all(&self, bus: &Bus, feed: Node, topic: &str) {
        let named = self.lost.iter().filter(|it| it.stream == topic).filter_map(|it| Some(it.first..=it.last?));
        let got = self.got.iter().filter(|it| it.topic == topic).map(|it| it.seq);
        let mut told = Vec::from_iter(named.flatten().chain(got));
        told.sort_unstable();
        assert!(told.into_iter().eq(bus.published(feed, topic)), "{topic}");
    }
}

/// Lets the application take up to so many events, unseen.
fn skip_events(bus: &mut Bus, desk: Node, count: usize) {
    bus.subscriber(desk).0.consume_events(count);
}
