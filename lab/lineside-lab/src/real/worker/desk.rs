//! A desk: holds its topics, and shows the checker every event that the bus hands over.

use std::collections::{BTreeMap, HashMap};
use std::io::Write;
use std::time::Duration;

use lineside::{Cause, Event, Loss, Subscriber, SubscriptionId};
use lineside_check::{Checker, Delivery, Notice};
use lineside_testnet::INTERFACES;
use lineside_workload::{Effect, FOREVER, MILLISECOND, Nanos, Plan, Process, SECOND, Span, Target};

use super::{Status, Worker};
use crate::real::delays::Tracer;
use crate::real::records::{self, Record};
use crate::real::{Attachment, RunClock, census};

/// How often a desk looks whether it knows all of its topics' publishers yet.
const LOOK_EVERY: Nanos = 10 * MILLISECOND;

pub fn run(worker: &mut Worker, index: usize) -> anyhow::Result<()> {
    let (plan, clock) = (worker.plan.clone(), worker.clock);
    let is_traced = matches!(worker.orders.attachment, Attachment::Fabric { .. });
    let tracer = is_traced.then(|| Tracer::new(&plan, clock));
    let (mut config, transport) = worker.connect(tracer.as_ref())?;
    let list = plan.allowed_by(index).map(|names| write_list(&names)).transpose()?;
    config.publishers_file = list.as_ref().map(|file| file.path().to_owned());
    let born = clock.now();
    let mut desk = Desk {
        plan: &plan,
        clock,
        bus: Subscriber::with_transport(&config, transport)?,
        checker: Checker::new(plan.clone(), index, born),
        subscriptions: HashMap::new(),
        max_age: plan.max_age(index).map(|it| Duration::from_nanos(it as u64)),
        publishers: Publishers::default(),
        tracer,
    };
    let interest = plan.interest(index);
    desk.change_topics(&[], &interest.topics_at(born))?;
    desk.tracer.iter_mut().for_each(|tracer| tracer.delays.opened = clock.now());
    let mut unknown_topics = if is_traced { interest.topics_at(born) } else { Vec::new() };
    let mut next_look = born;
    let mut changes = interest.changes.iter().filter(|change| change.at > born).peekable();
    let slow_spells = slow_spells(&plan, index);

    loop {
        let now = clock.now();
        let stopping = worker.must_stop(now);
        if stopping || worker.save_is_due(now) {
            let socket_counters = desk.bus.socket_counters();
            let counters = desk.bus.counters().entries().chain(socket_counters.entries());
            worker.save(now, Record::Subscriber(Box::new(desk.checker.record(now))), counters)?;
        }
        if stopping {
            return desk.tracer.map_or(Ok(()), |tracer| records::save_delays(&worker.path, &tracer.delays));
        }
        if now >= next_look {
            next_look = if desk.has_joined(now, &mut unknown_topics) { FOREVER } else { now + LOOK_EVERY };
        }
        if worker.status_is_due(now) {
            worker.report(now, desk.status())?;
        }
        while let Some(change) = changes.next_if(|change| change.at <= now) {
            desk.change_topics(&change.dropped, &change.added)?;
        }
        let wake_at = changes.peek().map_or(FOREVER, |change| change.at).min(worker.next_status).min(next_look);
        match slow_spells.iter().rfind(|(span, _)| span.contains(now)) {
            None => drop(desk.take_events(usize::MAX, wake_at)?),
            Some(&(span, each)) => {
                // Sleeping is too coarse to do for each message, so take about a millisecond's worth at a time.
                let taken = desk.take_events((MILLISECOND / each).max(1) as usize, wake_at)?;
                clock.sleep_until((clock.now() + taken as Nanos * each).min(span.until));
            }
        }
    }
}

fn write_list(names: &[String]) -> anyhow::Result<tempfile::NamedTempFile> {
    let mut file = tempfile::NamedTempFile::new()?;
    write!(file, "rules = [{{ pattern = '>', names = {names:?} }}]")?;
    Ok(file)
}

/// When the application is slow, and how long it then spends on each message.
fn slow_spells(plan: &Plan, index: usize) -> Vec<(Span, Nanos)> {
    let own = plan.faults.iter().filter(|fault| fault.target == Target::Process(Process::Subscriber(index)));
    let spells = own.filter_map(|fault| match fault.effect {
        Effect::Slow { msgs_per_s } => Some((fault.span, ((SECOND as f64 / msgs_per_s) as Nanos).max(1))),
        _ => None,
    });
    spells.collect()
}

struct Desk<'a> {
    plan: &'a Plan,
    clock: RunClock,
    bus: Subscriber,
    checker: Checker,
    max_age: Option<Duration>,
    /// By topic number.
    subscriptions: HashMap<usize, SubscriptionId>,
    publishers: Publishers,
    tracer: Option<Tracer>,
}

/// What a screen would show about each feed.
#[derive(Default)]
struct Publishers {
    is_silent: BTreeMap<String, bool>,
    restarts: u64,
}

impl Desk<'_> {
    fn change_topics(&mut self, dropped: &[usize], added: &[usize]) -> anyhow::Result<()> {
        for topic in dropped {
            self.bus
                .unsubscribe(self.subscriptions.remove(topic).expect("the plan drops only topics that are held"))?;
            self.checker.unsubscribed(self.clock.now(), *topic);
        }
        for &topic in added {
            let name = &self.plan.topics[topic].name;
            let subscription = match self.max_age {
                Some(max_age) => self.bus.subscribe_within(name, max_age)?,
                None => self.bus.subscribe(name)?,
            };
            self.subscriptions.insert(topic, subscription);
            self.checker.subscribed(self.clock.now(), topic);
        }
        Ok(())
    }

    /// Strikes off the topics for which the bus now knows a publisher, and says whether that was the last of them.
    fn has_joined(&mut self, now: Nanos, unknown: &mut Vec<usize>) -> bool {
        let is_known = |topic: &mut usize| {
            !self.subscriptions.contains_key(topic) || self.bus.freshness(&self.plan.topics[*topic].name).is_some()
        };
        while unknown.pop_if(is_known).is_some() {}
        if let Some(tracer) = self.tracer.as_mut().filter(|_| unknown.is_empty()) {
            tracer.delays.joined = Some(now);
        }
        unknown.is_empty()
    }

    /// Returns how many there were.
    fn take_events(&mut self, limit: usize, give_up_at: Nanos) -> anyhow::Result<usize> {
        let began = self.clock.now();
        let batch = self.bus.poll_at_most(limit, self.clock.until(give_up_at))?;
        let (mut now, mut count) = (self.clock.now(), 0);
        for event in batch {
            // Its age is as of a moment between these two readings, and the process may be stopped between them.
            let before = std::mem::replace(&mut now, self.clock.now());
            count += 1;
            if !event.overtakes() {
                self.checker.polled(began);
            }
            match event {
                Event::Behind(it) => {
                    census::add(now, census::BEHIND, 1);
                    self.checker.freshness(now, named(it.topic), true);
                }
                Event::Blackout(length) => self.checker.blackout(now, length.as_nanos() as Nanos),
                Event::Current(it) => self.checker.freshness(now, named(it.topic), false),
                Event::Message(message) => {
                    let (publisher, epoch) = (message.source.publisher, message.source.epoch.0);
                    let (topic, seq, payload) = (message.topic, message.seq.0, message.payload);
                    let age = message.age.as_nanos() as Nanos + (now - before);
                    census::add(now, census::MESSAGES, 1);
                    census::add(now, census::OLD_MESSAGES, u64::from(age > 250 * MILLISECOND));
                    self.checker.message(now, Delivery { publisher, epoch, topic, seq, payload, age });
                    if let Some(tracer) = &mut self.tracer {
                        tracer.delivered(now, self.checker.progress().latest_latency, seq, payload);
                    }
                }
                Event::Loss(loss) => {
                    let (publisher, epoch) = (loss.source.publisher, loss.source.epoch.0);
                    let (stream, first, last) = (loss.stream, loss.first.0, loss.last.map(|seq| seq.0));
                    let tell = match loss.cause {
                        Cause::TooOld => Checker::too_old,
                        Cause::Unsubscribed => Checker::dropped,
                        Cause::Overdue => Checker::overdue,
                        Cause::Overloaded => Checker::overloaded,
                        _ => Checker::loss,
                    };
                    tell(&mut self.checker, now, Notice { publisher, epoch, stream, first, last });
                }
                Event::NewEpoch(source) => {
                    self.checker.new_epoch(now, source.publisher, source.epoch.0);
                    let was_known = self.publishers.is_silent.insert(source.publisher.to_owned(), false).is_some();
                    self.publishers.restarts += u64::from(was_known);
                }
                Event::Silent(source) => {
                    self.checker.silent(now, source.publisher, source.epoch.0);
                    self.publishers.is_silent.insert(source.publisher.to_owned(), true);
                }
                Event::Refused(it) => self.checker.refused(now, it.source.publisher, it.source.epoch.0),
                Event::Back(source) => _ = self.publishers.is_silent.insert(source.publisher.to_owned(), false),
                Event::PathDown(path, _) | Event::PathUp(path) => {
                    let (lan, is_down) =
                        (usize::from(path.interface == INTERFACES[1]), matches!(event, Event::PathDown(..)));
                    self.checker.path(now, path.source.publisher, lan, is_down);
                }
                _ => {}
            }
        }
        if count == 0 {
            self.checker.polled(began);
        }
        Ok(count)
    }

    fn status(&self) -> Status {
        let progress = self.checker.progress();
        Status {
            delivered: progress.delivered,
            notices: progress.notices,
            violations: progress.violations,
            latency: progress.latest_latency,
            silent_publishers: self.publishers.is_silent.values().filter(|&&silent| silent).count(),
            restarts_seen: self.publishers.restarts,
            bus_bytes: self.bus.memory_bytes(),
            timeline_bytes: self.checker.timeline_bytes(),
            ..Status::default()
        }
    }
}

fn named(topic: &str) -> Option<&str> {
    (topic != Loss::UNNAMED).then_some(topic)
}
