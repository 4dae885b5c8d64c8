//! One life of a subscribing application.

use std::collections::{BTreeMap, VecDeque};
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use lineside_check::{Checker, Declaration, Delivery, Notice, SubscriberRecord};
use lineside_proto::{
    Cause, Event, Grant, Instant, Loss, Membership, Message, Received, Rights, STANDBY_AFTER, Settings, Sockets,
    Source, Subscriber, SubscriptionId, TopicId, TopicKind,
};
use lineside_workload::{Change, FOREVER, Nanos, Plan, Topic};

use super::cpu::Cpu;
use super::io::{BATCH, Io};
use super::watching::Watching;

/// A slow application takes this much work at a time, and the protocol has a turn between, as on the library's thread.
const PORTION: Nanos = STANDBY_AFTER.as_nanos() as Nanos;

pub(super) const INTERFACES: [&str; 2] = ["a", "b"];

pub(super) struct Desk {
    pub subscriber: Subscriber,
    checker: Checker,
    max_age: Option<Duration>,
    /// Present if any feed keeps state.
    watching: Option<Box<Watching>>,
    plan: Arc<Plan>,
    /// By topic.
    subscriptions: BTreeMap<usize, SubscriptionId>,
    changes: VecDeque<Change>,
    /// Until when a slow application is at work on what it has taken.
    busy_until: Nanos,
}

impl Desk {
    pub fn start(plan: &Arc<Plan>, index: usize, settings: Settings, seed: [u8; 32], cpu: &Cpu) -> Self {
        let interest = plan.interest(index);
        let first = Change { at: cpu.now, dropped: Vec::new(), added: interest.topics_at(cpu.now) };
        let later = interest.changes.into_iter().filter(|change| change.at > cpu.now);
        let mut subscriber = Subscriber::new(settings, seed, cpu.instant()).expect("the settings were validated");
        if let names @ Some(_) = plan.allowed_by(index) {
            let mut rights = Rights::default();
            rights.add(">", Grant { names, addresses: None }).expect("a workload's names are valid");
            subscriber.set_rights(cpu.instant(), Arc::new(rights));
        }
        Self {
            subscriber,
            max_age: plan.max_age(index).map(|it| Duration::from_nanos(it as u64)),
            checker: Checker::new(plan.clone(), index, cpu.now),
            watching: plan.has_state().then(|| Box::new(Watching::new(plan, index, cpu.now))),
            plan: plan.clone(),
            subscriptions: BTreeMap::new(),
            changes: std::iter::once(first).chain(later).collect(),
            busy_until: cpu.now,
        }
    }

    pub fn record(&self, now: Nanos) -> SubscriberRecord {
        let mut record = self.checker.record(now);
        self.watching.iter().for_each(|watching| watching.checker.add_to(&mut record));
        record
    }

    /// One turn of the loop. Returns when the next is due, if no packet comes first.
    #[inline]
    pub fn turn(&mut self, io: &mut Io<'_>, time_per_message: Nanos) -> Nanos {
        while let Some(change) = self.changes.pop_front_if(|change| change.at <= io.cpu.now) {
            self.resubscribe(&change, io.cpu);
        }
        let Ok(()) = self.subscriber.take_turn(&mut Turn { io, sent: 0 });
        if io.cpu.now >= self.busy_until {
            self.deliver(io, time_per_message);
        }
        let deadline = io.cpu.wake_for(self.subscriber.next_turn());
        if io.cpu.now < self.busy_until || self.subscriber.events(io.cpu.instant()).len() > 0 {
            return deadline.min(self.busy_until.max(io.cpu.now));
        }
        let deadline = self.watching.as_ref().map_or(deadline, |watching| watching.deadline(io.cpu).min(deadline));
        self.changes.front().map_or(deadline, |change| change.at.min(deadline))
    }

    #[inline]
    fn deliver(&mut self, io: &mut Io<'_>, time_per_message: Nanos) {
        let (began, mut delivered) = (io.cpu.now, 0);
        let is_spared = self.watching.as_ref().is_some_and(|watching| watching.conflates());
        self.subscriber.check_freshness(io.cpu.instant());
        let mut events = self.subscriber.events(io.cpu.instant());
        // A watcher takes in all that waits, and its application then works through the updates.
        let (mut work, most_work) = (0, if self.watching.is_some() { FOREVER } else { PORTION });
        while io.may_go_on() && work + (io.cpu.now - began) < most_work {
            events.set_time(io.cpu.instant());
            let event = events.next();
            if !event.as_ref().is_some_and(Event::overtakes) {
                self.checker.polled(began);
            }
            let Some(event) = event else { break };
            delivered += 1;
            if let Some(watching) = &mut self.watching {
                watching.watches.handle_event(io.cpu.instant(), &self.subscriber, event);
            }
            match event {
                Event::Behind(it) => self.checker.freshness(io.cpu.now, named(it.topic), true),
                Event::Blackout(length) => self.checker.blackout(io.cpu.now, length.as_nanos() as Nanos),
                Event::Current(it) => self.checker.freshness(io.cpu.now, named(it.topic), false),
                Event::Message(message) if message.kind == TopicKind::Snapshots => io.cpu.charge(io.cpu.message),
                Event::Message(message) => {
                    io.cpu.charge(io.cpu.message);
                    let (publisher, epoch) = (message.source.publisher, message.source.epoch.0);
                    let (topic, seq, payload) = (message.topic, message.seq.0, scheduled_payload(&message));
                    let age = message.age.as_nanos() as Nanos;
                    self.checker.message(io.cpu.now, Delivery { publisher, epoch, topic, seq, payload, age });
                    self.checker.topic_of_message(io.cpu.now, topic_of(message.source, topic, message.topic_id), seq);
                    work += if is_spared { 0 } else { time_per_message };
                }
                Event::Loss(loss) => {
                    let (publisher, epoch) = (loss.source.publisher, loss.source.epoch.0);
                    let (first, last) = (loss.first.0, loss.last.map(|last| last.0));
                    let tell = match loss.cause {
                        Cause::TooOld => Checker::too_old,
                        Cause::Unsubscribed => Checker::dropped,
                        Cause::Overdue => Checker::overdue,
                        Cause::Overloaded => Checker::overloaded,
                        _ => Checker::loss,
                    };
                    tell(&mut self.checker, io.cpu.now, Notice { publisher, epoch, stream: loss.stream, first, last });
                }
                Event::Retired(it) => self.checker.retired(io.cpu.now, topic_of(it.source, it.topic, it.topic_id)),
                Event::NewEpoch(source) => self.checker.new_epoch(io.cpu.now, source.publisher, source.epoch.0),
                Event::Refused(it) => self.checker.refused(io.cpu.now, it.source.publisher, it.source.epoch.0),
                Event::Silent(source) => self.checker.silent(io.cpu.now, source.publisher, source.epoch.0),
                Event::Back(source) => self.checker.back(io.cpu.now, source.epoch.0),
                Event::PathDown(path, _) | Event::PathUp(path) => {
                    let (lan, is_down) =
                        (usize::from(path.interface == INTERFACES[1]), matches!(event, Event::PathDown(..)));
                    self.checker.path(io.cpu.now, path.source.publisher, lan, is_down);
                }
                _ => {}
            }
        }
        if delivered > 0 {
            self.subscriber.consume_events(delivered);
        }
        if let Some(watching) = &mut self.watching {
            watching.tend(began, &mut self.subscriber, io, time_per_message);
        }
        // It is slow only for as long as its fault lasts. What held up the end of its last work is not lost to it.
        self.busy_until = (self.busy_until.max(began - PORTION) + work).min(io.interrupt);
    }

    fn resubscribe(&mut self, change: &Change, cpu: &Cpu) {
        for topic in &change.dropped {
            match (self.subscriptions.remove(topic), &mut self.watching) {
                (Some(subscription), _) => _ = self.subscriber.unsubscribe(cpu.instant(), subscription),
                (None, Some(watching)) => watching.unwatch(*topic, &mut self.subscriber, cpu),
                (None, None) => panic!("a desk drops only topics that it holds"),
            }
            self.checker.unsubscribed(cpu.now, *topic);
        }
        for &topic in &change.added {
            let Topic { name, feed, .. } = &self.plan.topics[topic];
            if let Some(watching) = self.watching.as_mut().filter(|_| self.plan.workload.feeds[*feed].keys > 0) {
                watching.watch(topic, &mut self.subscriber, cpu);
            } else {
                let subscription = match self.max_age {
                    Some(max_age) => self.subscriber.subscribe_within(cpu.instant(), name, max_age),
                    None => self.subscriber.subscribe(cpu.instant(), name, Duration::ZERO),
                };
                self.subscriptions.insert(topic, subscription.expect("a workload's topic names are valid"));
            }
            self.checker.subscribed(cpu.now, topic);
        }
    }
}

struct Turn<'a, 'b> {
    io: &'a mut Io<'b>,
    sent: usize,
}

impl Sockets for Turn<'_, '_> {
    type Error = Infallible;

    /// A message is charged when the application takes it, so copying a backlog holds up nothing here.
    const DELIVERED_FROM_HOLD_BYTES: usize = usize::MAX;

    fn now(&self) -> Instant {
        self.io.cpu.instant()
    }

    #[inline]
    fn receive(&mut self, subscriber: &mut Subscriber) -> Result<Received, Infallible> {
        let looked_at = self.now();
        let drained_at = self.io.receive(subscriber, |_| {}).then_some(looked_at);
        Ok(Received { drained_at, overflowed: self.io.sockets.take_overflow() })
    }

    #[inline]
    fn transmit(&mut self, subscriber: &mut Subscriber) -> bool {
        self.sent += 1;
        self.io.may_go_on() && self.io.transmit(subscriber) && self.sent < BATCH
    }

    fn change(&mut self, membership: Membership) {
        self.io.change_membership(membership);
    }

    fn shares_memberships(&self) -> bool {
        false
    }
}

/// A change has it after its key, and so does a delete, which is how the checker knows that one.
#[inline]
fn scheduled_payload<'a>(message: &Message<'a>) -> &'a [u8] {
    lineside_state::Change::of(message).map_or(message.payload, |change| &message.payload[2 + change.key.len()..])
}

#[inline]
fn topic_of<'a>(source: Source<'a>, topic: &'a str, id: TopicId) -> Declaration<'a> {
    Declaration { publisher: source.publisher, epoch: source.epoch.0, topic, id: id.0 }
}

fn named(topic: &str) -> Option<&str> {
    (topic != Loss::UNNAMED).then_some(topic)
}
