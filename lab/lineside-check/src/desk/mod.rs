//! The half of the checking that runs inside a subscriber.
//!
//! A full-size run has billions of deliveries, and nearly each is simply the next of its stream. A [`Slot`] holds
//! what is needed to see that in half a cache line. Anything else goes to the [`Ledger`], which has the rules.

mod ledger;
mod maps;
mod retirements;
mod screen;
mod seen;
mod slot;
mod stopwatch;

use std::collections::BTreeMap;
use std::sync::Arc;

use lineside_workload::{FOREVER, Nanos, Plan, Stamp};

use self::ledger::Ledger;
pub use self::maps::{About, MapChecker, Told};
use self::retirements::Retirements;
use self::screen::Screen;
pub(crate) use self::screen::{LIMIT, LONG_ALARM};
use self::seen::UNNAMED;
pub use self::seen::{Declaration, Delivery, Notice, Progress};
use self::slot::{Slot, label};
use self::stopwatch::Stopwatch;
pub(crate) use self::stopwatch::{CURRENT, interval_length, slice_length};
use crate::record::{PUNCTUAL, SubscriberRecord, Visit};
use crate::violation::Breach;

/// Checks everything that one life of one subscriber is handed. Every `now` is run time on that process's clock.
#[derive(Debug)]
pub struct Checker {
    plan: Arc<Plan>,
    /// By stream.
    slots: Vec<Slot>,
    delivered: u64,
    max_age: Nanos,
    latest_latency: Nanos,
    stopwatch: Stopwatch,
    ledger: Box<Ledger>,
    screen: Screen,
    retirements: Retirements,
    paths: Vec<(Nanos, usize, usize, bool)>,
}

impl Checker {
    /// Begins a life of `plan.subscribers[subscriber]`, with no subscriptions.
    pub fn new(plan: Arc<Plan>, subscriber: usize, now: Nanos) -> Checker {
        Checker {
            slots: vec![Slot::default(); plan.streams.len()],
            delivered: 0,
            max_age: plan.max_age(subscriber).unwrap_or(Nanos::MAX),
            latest_latency: 0,
            stopwatch: Stopwatch::new(&plan, subscriber),
            ledger: Box::new(Ledger::new(Arc::clone(&plan), subscriber, now)),
            screen: Screen::new(&plan),
            retirements: Retirements::new(&plan),
            paths: Vec::new(),
            plan,
        }
    }

    /// The application has subscribed to a topic.
    pub fn subscribed(&mut self, now: Nanos, topic: usize) {
        self.ledger.subscribed(&mut self.slots, now, topic);
        self.screen.subscribed(&self.plan, now, topic);
        self.retirements.hold(&self.plan.topics[topic].name, true);
    }

    /// The application has dropped a topic.
    pub fn unsubscribed(&mut self, now: Nanos, topic: usize) {
        self.ledger.unsubscribed(&mut self.slots, now, topic);
        self.screen.unsubscribed(&self.plan, now, topic);
        self.ledger.end_lag_notices(now, |it| it == Some(topic));
        self.retirements.hold(&self.plan.topics[topic].name, false);
    }

    /// The application has been told of an epoch.
    pub fn new_epoch(&mut self, now: Nanos, publisher: &str, epoch: u64) {
        if let Some(publisher) = self.ledger.new_epoch(now, publisher, epoch) {
            self.screen.new_epoch(now, publisher);
        }
    }

    /// The application has been told that an epoch is silent.
    pub fn silent(&mut self, now: Nanos, publisher: &str, epoch: u64) {
        self.ledger.note(now, publisher, epoch, |record| &mut record.silences);
    }

    /// The application has been told that an epoch is back.
    pub fn back(&mut self, now: Nanos, epoch: u64) {
        self.ledger.note_back(now, epoch);
    }

    /// The application has been told of a spell of this length that no known publisher lived through.
    pub fn blackout(&mut self, now: Nanos, length: Nanos) {
        self.ledger.note_blackout(now, length);
    }

    /// The application has been told that its path to a publisher, over the first LAN or the second, is down or up.
    pub fn path(&mut self, now: Nanos, publisher: &str, lan: usize, is_down: bool) {
        match self.plan.publishers.iter().position(|it| it.name == publisher) {
            Some(publisher) => self.paths.push((now, publisher, lan, is_down)),
            None => self.ledger.flag(Breach::FalsePathAlarm, now, format_args!("there is no publisher {publisher}")),
        }
    }

    /// The application has a loss notice.
    pub fn loss(&mut self, now: Nanos, notice: Notice) {
        let is_nameless = || {
            notice.publisher.parse::<std::net::SocketAddrV4>().is_ok()
                || notice.publisher == format!("{:016x}", notice.epoch)
        };
        if notice.stream == UNNAMED && is_nameless() {
            self.ledger.note_nameless(now, notice.epoch);
        } else if notice.stream == UNNAMED {
            self.ledger.note(now, notice.publisher, notice.epoch, |record| &mut record.unnamed);
            // It stands for the next topics of the names that have ended, whose first messages had not been handed over.
            let visits = if self.retirements.are_any_due() { self.ledger_record().visits } else { Vec::new() };
            let latest =
                BTreeMap::from_iter(visits.iter().filter(|it| it.epoch == notice.epoch).map(|it| (it.stream, it)));
            for visit in latest.values().filter(|it| it.retired && !it.closed) {
                self.screen.loss(&self.plan, (visit.stream, visit.epoch, visit.next));
            }
        } else {
            self.loss_of_stream(now, notice);
        }
    }

    /// The same, for one with the cause `TooOld`.
    pub fn too_old(&mut self, now: Nanos, notice: Notice) {
        self.loss_of_stream(now, notice).into_iter().for_each(|stream| self.ledger.note_skip(stream, notice));
    }

    /// The same, for one with the cause `Overloaded`.
    pub fn overloaded(&mut self, now: Nanos, notice: Notice) {
        self.loss_of_stream(now, notice).into_iter().for_each(|stream| self.ledger.note_shed(stream, notice));
    }

    /// The same, for one with the cause `Unsubscribed`.
    pub fn dropped(&mut self, now: Nanos, notice: Notice) {
        self.ledger.note_drop(now, notice);
    }

    /// The same, for one with the cause `Overdue`.
    pub fn overdue(&mut self, now: Nanos, notice: Notice) {
        self.ledger.note_lag(now, notice, |topic| self.screen.in_doubt_since(topic));
    }

    fn loss_of_stream(&mut self, now: Nanos, notice: Notice) -> Option<usize> {
        let stream = self.ledger.loss(&mut self.slots, now, notice)?;
        self.retirements.loss(notice);
        self.screen.loss(&self.plan, (stream, notice.epoch, notice.first));
        self.screen.learnt(now, stream, notice.epoch);
        Some(stream)
    }

    /// The application has been told that a publisher is refused.
    pub fn refused(&mut self, now: Nanos, publisher: &str, epoch: u64) {
        self.ledger.note(now, publisher, epoch, |record| &mut record.offences);
    }

    /// The application has been told `Behind` or `Current`, of one topic or of all.
    pub fn freshness(&mut self, now: Nanos, topic: Option<&str>, is_behind: bool) {
        let told = self.screen.told(now, topic, is_behind);
        if !is_behind {
            self.ledger.end_lag_notices(now, |topic| !self.screen.is_behind(topic));
        }
        if let Err(why) = told {
            let (topic, word) = (topic.unwrap_or("every topic"), if is_behind { "behind" } else { "current" });
            self.ledger.flag(Breach::FalseAlarm, now, format_args!("{topic} was called {word}, but {why}"));
        }
    }

    /// A poll that began at this time has had its say about freshness: it was empty, or has come to another kind of event.
    #[inline]
    pub fn polled(&mut self, began: Nanos) {
        self.screen.polled_at = began;
    }

    /// The application has a message.
    #[inline]
    pub fn message(&mut self, now: Nanos, message: Delivery) {
        self.delivered += 1;
        let stamp = Stamp::verify(message.payload, message.seq).filter(|stamp| stamp.stream < self.slots.len());
        let Some(stamp) = stamp else {
            return self.ledger.refuse(Breach::Content, now, message, "is not what was published under that number");
        };
        let slot = &mut self.slots[stamp.stream];
        let class = if slot.next == message.seq && stamp.at < slot.until && slot.label == label(message, stamp) {
            slot.next += 1;
            slot.class
        } else if let Some(class) = self.ledger.message(&mut self.slots, now, message, stamp) {
            self.screen.learnt(now, stamp.stream, message.epoch);
            class
        } else {
            return;
        };
        self.ledger.delivered(now, stamp, message.epoch);
        if (now - message.age).max(self.screen.polled_at - LIMIT) > stamp.at + PUNCTUAL {
            self.screen.doubt(&self.plan, now, (stamp.stream, message.epoch, message.seq), stamp.at, message.age);
        }
        let age_at_poll = || message.age - now.saturating_sub(self.screen.polled_at);
        if message.age > self.max_age && age_at_poll() > self.max_age && !self.plan.keeps_state(stamp.stream) {
            self.ledger.refuse(Breach::OverAge, now, message, "is older than max_age");
        }
        self.latest_latency = self.stopwatch.delivered(&self.plan, now, stamp, class);
    }

    /// The message with this number, which the application has just had, was of this topic.
    #[inline]
    pub fn topic_of_message(&mut self, now: Nanos, topic: Declaration, seq: u64) {
        if let Err(refusal) = self.retirements.message(topic, seq) {
            self.flag_topic(now, topic, refusal);
        }
    }

    /// The application has been told `Retired`.
    pub fn retired(&mut self, now: Nanos, topic: Declaration) {
        if let Err(refusal) = self.retirements.retired(topic) {
            self.flag_topic(now, topic, refusal);
        }
        if let Some(stream) = self.ledger.retired(&mut self.slots, topic) {
            self.screen.retired(stream, topic.epoch);
        }
    }

    #[cold]
    fn flag_topic(
        &mut self,
        now: Nanos,
        Declaration { publisher, topic, id, .. }: Declaration,
        (breach, why): (Breach, &str),
    ) {
        self.ledger.flag(breach, now, format_args!("topic {id}, {topic} from {publisher}, {why}"));
    }

    /// The memory that its histograms of each part of the run take, which grows with time.
    pub fn timeline_bytes(&self) -> usize {
        self.stopwatch.timeline_bytes()
    }

    /// Totals so far.
    pub fn progress(&self) -> Progress {
        Progress { delivered: self.delivered, latest_latency: self.latest_latency, ..self.ledger.progress() }
    }

    /// The life so far. A process that may be killed should save one several times a second.
    pub fn record(&self, now: Nanos) -> SubscriberRecord {
        let record = self.ledger_record();
        let is_open = |visit: &&Visit| !visit.closed && record.holdings[visit.holding].span.until == FOREVER;
        let awaited = record.visits.iter().filter(is_open).map(|visit| (visit.stream, visit.epoch, visit.next));
        SubscriberRecord {
            until: now,
            delivered: self.delivered,
            timing: self.stopwatch.timing(),
            claims: self.screen.claims(&self.plan, awaited),
            long_alarms: self.screen.long_alarms(now),
            paths: self.paths.clone(),
            ..record
        }
    }

    fn ledger_record(&self) -> SubscriberRecord {
        let mut record = self.ledger.record(&self.slots);
        for visit in &mut record.visits {
            let topic = &self.plan.topics[self.plan.streams[visit.stream].topic].name;
            visit.retired = self.retirements.has_ended_with(topic, visit.epoch, visit.next - 1);
        }
        record
    }
}
