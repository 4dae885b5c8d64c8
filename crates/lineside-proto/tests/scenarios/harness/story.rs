//! What was published, what each subscriber was told, and the rules that hold between the two in every test.

use std::collections::{HashMap, HashSet};
use std::ops::RangeInclusive;
use std::time::Duration;

use lineside_proto::{Cause, Epoch, Event, Loss};

use super::network::Node;
use super::screen::Screen;

/// An event, or a run of messages. The node is the publisher's life.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Told {
    Got(Node, RangeInclusive<u64>),
    Expired(Node, RangeInclusive<u64>),
    /// Lost with its publisher.
    Gone(Node, RangeInclusive<u64>),
    /// The open notice: anything from this message on may be lost.
    GoneFrom(Node, u64),
    /// Asked for by a rewind, after later ones were told.
    Overtaken(Node, RangeInclusive<u64>),
    TooOld(Node, RangeInclusive<u64>),
    Refused(Node, RangeInclusive<u64>),
    RefusedFrom(Node, u64),
    /// The open notice for a topic that was dropped while it was behind.
    DroppedAt(Node, u64),
    /// The open notice for a stream that lags by over a window.
    OverdueFrom(Node, u64),
    NewEpoch(Node),
    Silent(Node),
    Back(Node),
    Closed(Node),
    NameConflict(Node),
    Unicast(Node),
    OverBudget(Node),
    Multicast(Node),
}

/// Counts the expired messages of an account towards a known bug's ceiling.
pub fn count_expired(account: &[Told]) {
    for told in account {
        if let Told::Expired(_, numbers) = told {
            lineside_seeds::count_lost(numbers.end() - numbers.start() + 1);
        }
    }
}

struct Published {
    topic: String,
    bytes: usize,
    at: Duration,
}

#[derive(Default)]
pub struct Ledger {
    pub now: Duration,
    lives: HashMap<Epoch, Node>,
    /// For the topics that are not streams of their own.
    stream_names: HashMap<(Node, String), String>,
    streams: HashMap<(Node, String), Vec<Published>>,
}

impl Ledger {
    pub fn add_epoch(&mut self, epoch: Epoch, node: Node) {
        self.lives.insert(epoch, node);
    }

    pub fn declare(&mut self, node: Node, stream: &str, topic: &str) {
        self.stream_names.insert((node, topic.to_owned()), stream.to_owned());
    }

    pub fn newest(&self, node: Node, stream: &str) -> u64 {
        self.streams.get(&(node, stream.to_owned())).map_or(0, |messages| messages.len() as u64)
    }

    pub fn next_payload(&self, node: Node, topic: &str, bytes: usize) -> Vec<u8> {
        payload(node, topic, self.newest(node, &self.stream_of(node, topic)) + 1, bytes)
    }

    /// Returns the number that the message should have had.
    pub fn record(&mut self, node: Node, topic: &str, bytes: usize) -> u64 {
        let messages = self.streams.entry((node, self.stream_of(node, topic))).or_default();
        messages.push(Published { topic: topic.to_owned(), bytes, at: self.now });
        messages.len() as u64
    }

    fn stream_of(&self, node: Node, topic: &str) -> String {
        self.stream_names.get(&(node, topic.to_owned())).map_or(topic, String::as_str).to_owned()
    }
}

/// Differs between lives, topics, messages and the pieces of one message.
pub fn payload(node: Node, topic: &str, seq: u64, bytes: usize) -> Vec<u8> {
    let key = topic.bytes().fold(seq << 16 | node.0 as u64, |key, byte| key.wrapping_mul(257) ^ u64::from(byte));
    (0..bytes as u64).map(|at| ((key ^ at << 24).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 56) as u8).collect()
}

#[derive(Default)]
pub struct Story {
    pub worst_latency: Duration,
    /// The same for each stream.
    pub worst_latencies: HashMap<(Node, String), Duration>,
    pub screen: Screen,
    /// Each with its publisher, and its stream if it has one.
    events: Vec<(Node, Option<String>, Told)>,
    /// The last message that each stream has delivered or reported lost.
    settled: HashMap<(Node, String), u64>,
    /// The epochs that have been announced and have not closed.
    open: HashSet<Node>,
    closed: HashSet<Node>,
    /// Those that had closed when a rewind was asked for.
    rewound: HashSet<Node>,
}

impl Story {
    pub fn note_rewind(&mut self) {
        self.rewound.clone_from(&self.closed);
    }

    /// Checks an event, and adds it.
    pub fn take(&mut self, event: Event<'_>, ledger: &Ledger) {
        let (source, stream, told): (_, _, &dyn Fn(Node) -> Told) = match event {
            Event::Message(it) => (it.source, Some(it.stream), &move |node| Told::Got(node, it.seq.0..=it.seq.0)),
            Event::Loss(it) => (it.source, Some(it.stream), &move |node| match (it.last, it.cause) {
                (Some(last), Cause::Expired) => Told::Expired(node, it.first.0..=last.0),
                (Some(last), Cause::PublisherGone) => Told::Gone(node, it.first.0..=last.0),
                (Some(last), Cause::Overtaken) => Told::Overtaken(node, it.first.0..=last.0),
                (Some(last), Cause::TooOld) => Told::TooOld(node, it.first.0..=last.0),
                (Some(last), Cause::Refused) => Told::Refused(node, it.first.0..=last.0),
                (None, Cause::Refused) => Told::RefusedFrom(node, it.first.0),
                (None, Cause::Unsubscribed) => Told::DroppedAt(node, it.first.0),
                (None, Cause::Overdue) => Told::OverdueFrom(node, it.first.0),
                (None, Cause::PublisherGone) => Told::GoneFrom(node, it.first.0),
                _ => panic!("only a publisher's death or refusal leaves a range open"),
            }),
            Event::NewEpoch(source) => (source, None, &Told::NewEpoch),
            Event::Silent(source) => (source, None, &Told::Silent),
            Event::Back(source) => (source, None, &Told::Back),
            Event::Closed(source) => (source, None, &Told::Closed),
            Event::NameConflict(source) => (source, None, &Told::NameConflict),
            Event::Unicast(source) => (source, None, &Told::Unicast),
            Event::OverBudget(source) => (source, None, &Told::OverBudget),
            Event::Multicast(source) => (source, None, &Told::Multicast),
            _ => return self.screen.take(event),
        };
        // A feed with members has its run as its epoch, and no story of its own.
        if source.epoch == Epoch(1) {
            return;
        }
        let node = ledger.lives[&source.epoch];
        let (told, stream) = (told(node), stream.map(str::to_owned));
        let is_in_place = match told {
            Told::NewEpoch(_) => self.open.insert(node) && !self.closed.contains(&node),
            Told::Closed(_) => self.open.remove(&node) && self.closed.insert(node),
            // A life that is never announced can still have its losses named, and so can one that a rewind comes too late for.
            Told::Gone(..) | Told::GoneFrom(..) | Told::DroppedAt(..) | Told::OverdueFrom(..) => {
                !self.closed.contains(&node) || self.rewound.contains(&node)
            }
            Told::Overtaken(..) => self.open.contains(&node) || self.rewound.contains(&node),
            _ => self.open.contains(&node),
        };
        assert!(is_in_place, "{told:?} comes outside its epoch's one NewEpoch and Closed");

        if let (
            Event::Loss(Loss { topic: Some(topic), cause, .. }),
            Told::Overtaken(_, range) | Told::Refused(_, range),
        ) = (event, &told)
        {
            // It is written down as the messages that it names.
            let published = &ledger.streams[&(node, stream.clone().unwrap())];
            let named = range.clone().filter(|&seq| published[seq as usize - 1].topic == topic);
            let told = if cause == Cause::Refused { Told::Refused } else { Told::Overtaken };
            return self.events.extend(named.map(|seq| (node, stream.clone(), told(node, seq..=seq))));
        }
        if let (
            Told::Got(_, range)
            | Told::Expired(_, range)
            | Told::Gone(_, range)
            | Told::TooOld(_, range)
            | Told::Refused(_, range),
            Some(stream),
        ) = (&told, &stream)
        {
            let key = (node, stream.clone());
            let last = ledger.streams[&key].get(*range.end() as usize - 1).expect("it was published");
            let settled = self.settled.insert(key, *range.end()).unwrap_or(0);
            assert!(settled < *range.start() && !range.is_empty(), "{told:?} of {stream} comes after {settled}");
            if let Event::Message(it) = event {
                assert!(it.topic == last.topic && it.payload == payload(node, it.topic, it.seq.0, last.bytes));
                self.screen.see_message(it.topic, it.age, ledger.now - last.at);
                self.worst_latency = self.worst_latency.max(ledger.now - last.at);
                let worst = self.worst_latencies.entry((node, stream.clone())).or_default();
                *worst = (ledger.now - last.at).max(*worst);
            }
        }
        self.events.push((node, stream, told));
    }

    /// The events that are chosen by publisher and stream, with ranges joined where one continues another.
    pub fn about(&self, is_chosen: impl Fn(Node, Option<&str>) -> bool) -> Vec<Told> {
        let mut runs: Vec<(&Option<String>, Told)> = Vec::new();
        for (_, stream, told) in self.events.iter().filter(|(node, stream, _)| is_chosen(*node, stream.as_deref())) {
            match (runs.last_mut().filter(|(last, _)| *last == stream).map(|(_, run)| run), told) {
                (Some(Told::Got(a, run)), Told::Got(b, more))
                | (Some(Told::Expired(a, run)), Told::Expired(b, more))
                | (Some(Told::Gone(a, run)), Told::Gone(b, more))
                | (Some(Told::TooOld(a, run)), Told::TooOld(b, more))
                    if a == b && run.end() + 1 == *more.start() =>
                {
                    *run = *run.start()..=*more.end();
                }
                _ => runs.push((stream, told.clone())),
            }
        }
        runs.into_iter().map(|(_, told)| told).collect()
    }
}
