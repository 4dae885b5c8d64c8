//! A bus on paper. It works out what a faultless bus would hand each subscriber, for a test to spoil.

use std::sync::Arc;

use lineside_check::*;
use lineside_workload::*;

/// How long every message takes, unless something stands in its way.
pub const TRANSIT: Nanos = 200_000;

/// Two publishers with four topics each, and two desks that hold all eight. The window is 2 s.
const WORKLOAD: &str = r#"
duration_s = 12
warmup_s = 1
window_s = 2
feed = [{ name = "feed", publishers = 2, racks = [0, 0], topics = 8, rate = 400 }]
"#;

#[derive(Clone, Copy, Debug)]
pub enum Event {
    Subscribe(usize),
    Unsubscribe(usize),
    NewEpoch {
        publisher: usize,
        epoch: u64,
    },
    Message(Message),
    Loss {
        stream: usize,
        epoch: u64,
        first: u64,
        last: Option<u64>,
    },
    /// The notice for a topic that was dropped.
    Dropped {
        stream: usize,
        epoch: u64,
        first: u64,
    },
    /// The notice for stream 0, in its first epoch, when it lags by over a window from this message on.
    Overdue(u64),
    /// The same for `>`.
    OverdueUnnamed,
    Blackout(Nanos),
    /// The first topic of stream 0, in its first epoch, ends after this message.
    Retired(u64),
    /// These three are of publisher 0.
    Refused,
    Unnamed {
        epoch: u64,
    },
    Silent,
    Back,
    /// Of publisher 0, on the first LAN.
    Path {
        is_down: bool,
    },
    Poll,
    Told {
        topic: usize,
        is_behind: bool,
    },
    ToldOfAll {
        is_behind: bool,
    },
}

/// A message as published, and what the bus says about it.
#[derive(Clone, Copy, Debug)]
pub struct Message {
    pub sent: Scheduled,
    pub stream: usize,
    pub epoch: u64,
    pub seq: u64,
    pub garbled: bool,
}

#[derive(Clone)]
pub struct Bus {
    /// What the other desk is told, beyond the messages and epochs.
    pub neighbours_notices: Vec<(Nanos, Event)>,
    pub plan: Arc<Plan>,
    pub publishers: Vec<PublisherRecord>,
    /// What happens at desk 0, which is the one that tests meddle with. Events of one instant keep their order.
    pub events: Vec<(Nanos, Event)>,
    pub clock_error: Nanos,
    /// No message is said to be older than this.
    pub oldest_age: Nanos,
    pub are_losses_too_old: bool,
    /// Notices from then on have the cause `Overloaded`.
    pub overloaded_from: Nanos,
}

pub fn epoch_of(publisher: usize, life: u16) -> u64 {
    1_000 * (publisher as u64 + 1) - u64::from(life)
}

impl Bus {
    /// Faults are the insides of inline tables. The bus crashes publishers as they say, and ignores the other kinds.
    pub fn with(faults: &[&str]) -> Bus {
        Bus::holding(8, faults)
    }

    pub fn holding(topics: usize, faults: &[&str]) -> Bus {
        let faults: Vec<String> = faults.iter().map(|fault| format!("{{ {fault} }}")).collect();
        let desks = format!("desks = [{{ name = 'desk', count = 2, racks = [1, 1], topics = {topics} }}]");
        let workload = Workload::parse(&format!("{WORKLOAD}{desks}\nfault = [{}]", faults.join(", "))).unwrap();
        Bus::on(&workload)
    }

    /// The workload must have two subscribers.
    pub fn on(workload: &Workload) -> Bus {
        let plan = Arc::new(Plan::new(workload, Scale::default()));
        let mut publishers = Vec::new();
        for publisher in 0..plan.publishers.len() {
            for (life, span) in (0..).zip(plan.lives(Process::Publisher(publisher))) {
                let mut record = PublisherRecord::new(publisher, life, epoch_of(publisher, life), span.from);
                record.ended = Some(span.until).filter(|&until| until < FOREVER);
                publishers.push(record);
            }
        }
        let mut bus = Bus {
            plan,
            publishers,
            events: Vec::new(),
            neighbours_notices: Vec::new(),
            clock_error: 0,
            oldest_age: FOREVER,
            are_losses_too_old: false,
            overloaded_from: FOREVER,
        };
        bus.events = bus.faultless(0);
        bus
    }

    fn faultless(&self, subscriber: usize) -> Vec<(Nanos, Event)> {
        let interest = self.plan.interest(subscriber);
        let mut events: Vec<_> = interest.first.iter().map(|&topic| (START, Event::Subscribe(topic))).collect();
        for change in &interest.changes {
            events.extend(change.dropped.iter().map(|&topic| (change.at, Event::Unsubscribe(topic))));
            events.extend(change.added.iter().map(|&topic| (change.at, Event::Subscribe(topic))));
        }
        let holds = |stream: usize, at| interest.topics_at(at).contains(&self.plan.streams[stream].topic);
        let mut last_seqs = vec![None; self.plan.streams.len()];
        for &PublisherRecord { publisher, life, epoch, from, ended, .. } in &self.publishers {
            for &stream in &self.plan.publishers[publisher].streams {
                if let Some((epoch, seq)) = last_seqs[stream].take().filter(|_| holds(stream, from)) {
                    events.push((from, Event::Loss { stream, epoch, first: seq + 1, last: None }));
                }
            }
            events.push((from, Event::NewEpoch { publisher, epoch }));
            for sent in self.plan.schedule(publisher, life, from).take_while(|sent| sent.at < ended.unwrap_or(FOREVER))
            {
                let Scheduled { at, stream, seq, .. } = sent;
                last_seqs[stream] = Some((epoch, seq));
                if holds(stream, at + TRANSIT) {
                    events.push((at + TRANSIT, Event::Message(Message { sent, stream, epoch, seq, garbled: false })));
                }
            }
        }
        events.sort_by_key(|&(at, _)| at);
        events
    }

    /// The first message of stream 0 that was scheduled at or after a time.
    pub fn message_after(&mut self, at_s: f64) -> (&mut Nanos, &mut Message) {
        let wanted = |(at, event): &'_ mut (Nanos, Event)| matches!(event, Event::Message(message) if message.stream == 0 && *at >= nanos(at_s) + TRANSIT);
        match self.events.iter_mut().find_map(|event| wanted(event).then_some(event)) {
            Some((at, Event::Message(message))) => (at, message),
            _ => panic!("no message after {at_s} s"),
        }
    }

    /// Removes the messages of a stream that were scheduled between two times, and gives them.
    pub fn withhold(&mut self, stream: usize, from_s: f64, until_s: f64) -> Vec<Message> {
        let (span, mut taken) = (Span { from: nanos(from_s), until: nanos(until_s) }, Vec::new());
        self.events.retain(|(_, event)| match event {
            Event::Message(message) if message.stream == stream && span.contains(message.sent.at) => {
                taken.push(*message);
                false
            }
            _ => true,
        });
        assert!(!taken.is_empty());
        taken
    }

    /// Nothing but its own subscribing and polling happens at the desk between two times: it all comes at the second.
    pub fn stall(&mut self, from_s: f64, until_s: f64) {
        for (at, event) in &mut self.events {
            if (nanos(from_s)..nanos(until_s)).contains(at)
                && !matches!(event, Event::Subscribe(_) | Event::Unsubscribe(_) | Event::Poll)
            {
                *at = nanos(until_s);
            }
        }
    }

    /// Adds an event, before any others of that instant.
    pub fn add(&mut self, at_s: f64, event: Event) {
        self.events.insert(0, (nanos(at_s), event));
    }

    /// Stream 0 loses what was scheduled between two times, and stalls until the notice. Gives how many that is.
    pub fn lose(&mut self, from_s: f64, until_s: f64, noticed_s: f64) -> u64 {
        let lost = self.withhold(0, from_s, until_s);
        self.stall(from_s, noticed_s);
        let (first, last) = (lost[0], lost[lost.len() - 1]);
        let earlier = |&(_, event): &(Nanos, Event)| matches!(event, Event::Message(m) if m.stream == 0 && m.sent.at < first.sent.at);
        let place = self.events.iter().rposition(earlier).map_or(0, |index| index + 1);
        let notice = Event::Loss { stream: 0, epoch: first.epoch, first: first.seq, last: Some(last.seq) };
        self.events.insert(place, (nanos(noticed_s), notice));
        lost.len() as u64
    }

    /// The range of the first notice.
    pub fn notice(&mut self) -> (&mut u64, &mut Option<u64>) {
        let ranges = self.events.iter_mut().find_map(|(_, event)| match event {
            Event::Loss { first, last, .. } => Some((first, last)),
            _ => None,
        });
        ranges.unwrap()
    }

    /// Desk 0's record at some time.
    pub fn record(&self, until: Nanos) -> SubscriberRecord {
        self.play(0, self.events.clone(), until)
    }

    pub fn run(&self) -> Run {
        let neighbours = [self.faultless(1), self.neighbours_notices.clone()].concat();
        let subscribers = vec![self.record(self.plan.end), self.play(1, neighbours, self.plan.end)];
        Run { ended: self.plan.end, subscribers, publishers: self.publishers.clone(), ..Run::default() }
    }

    pub fn report(&self) -> Report {
        judge(&self.plan, &Run::from_bytes(&self.run().to_bytes()).unwrap())
    }

    fn play(&self, subscriber: usize, mut events: Vec<(Nanos, Event)>, until: Nanos) -> SubscriberRecord {
        let plan = &self.plan;
        let names = |stream: usize| {
            (&plan.publishers[plan.streams[stream].publisher].name, &plan.topics[plan.streams[stream].topic].name)
        };
        let (mut checker, mut payload) = (Checker::new(Arc::clone(plan), subscriber, START), Vec::new());
        events.sort_by_key(|&(at, _)| at);
        for (now, event) in events.into_iter().take_while(|&(at, _)| at <= until) {
            match event {
                Event::Subscribe(topic) => checker.subscribed(now, topic),
                Event::Unsubscribe(topic) => checker.unsubscribed(now, topic),
                Event::NewEpoch { publisher, epoch } => checker.new_epoch(now, &plan.publishers[publisher].name, epoch),
                Event::Message(Message { sent, stream, epoch, seq, garbled }) => {
                    let (publisher, topic) = names(stream);
                    sent.write_payload(&mut payload);
                    payload[sent.size - 1] ^= u8::from(garbled);
                    let age = (now - sent.at).min(self.oldest_age);
                    checker.message(now, Delivery { publisher, epoch, topic, seq, payload: &payload, age });
                }
                Event::Unnamed { epoch } => {
                    checker.loss(now, Notice { publisher: names(0).0, epoch, stream: ">", first: 1, last: None });
                }
                Event::Retired(last) => {
                    let topic = Declaration { publisher: names(0).0, epoch: epoch_of(0, 0), topic: names(0).1, id: 0 };
                    checker.topic_of_message(now, topic, last);
                    checker.retired(now, topic);
                }
                Event::Overdue(first) => {
                    let (publisher, stream) = names(0);
                    checker.overdue(now, Notice { publisher, epoch: epoch_of(0, 0), stream, first, last: None });
                }
                Event::OverdueUnnamed => {
                    let (publisher, epoch) = (names(0).0, epoch_of(0, 0));
                    checker.overdue(now, Notice { publisher, epoch, stream: ">", first: 1, last: None });
                }
                Event::Refused => checker.refused(now, names(0).0, epoch_of(0, 0)),
                Event::Back => checker.back(now, epoch_of(0, 0)),
                Event::Silent => checker.silent(now, names(0).0, epoch_of(0, 0)),
                Event::Blackout(length) => checker.blackout(now, length),
                Event::Path { is_down } => checker.path(now, names(0).0, 0, is_down),
                Event::Poll => checker.polled(now),
                Event::Told { topic, is_behind } => checker.freshness(now, Some(&plan.topics[topic].name), is_behind),
                Event::ToldOfAll { is_behind } => checker.freshness(now, None, is_behind),
                Event::Dropped { stream, epoch, first } => {
                    let (publisher, stream) = names(stream);
                    checker.dropped(now, Notice { publisher, epoch, stream, first, last: None });
                }
                Event::Loss { stream, epoch, first, last } => {
                    let (publisher, stream) = names(stream);
                    let tell = if self.are_losses_too_old { Checker::too_old } else { Checker::loss };
                    let tell = if now >= self.overloaded_from { Checker::overloaded } else { tell };
                    tell(&mut checker, now, Notice { publisher, epoch, stream, first, last });
                }
            }
        }
        let mut record = checker.record(until);
        record.allow_for_clock_error(self.clock_error);
        record
    }
}
