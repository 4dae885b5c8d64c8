//! Holds what a desk was told against what was published and retired. It knows nothing of the protocol.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::time::Duration;

use lineside_proto::{Cause, Epoch, Event, Loss, TopicId, topic};

use crate::harness::ms;

pub const WINDOW: Duration = ms(2000);

/// A subscription may begin this early.
const SLOWEST_PACKET: Duration = ms(110);

pub struct Topic {
    pub name: String,
    pub stream: String,
    /// With when each was published.
    pub messages: BTreeMap<u64, Duration>,
    pub retired_at: Option<Duration>,
}

#[derive(Default)]
pub struct Ledger {
    pub topics: BTreeMap<(Epoch, TopicId), Topic>,
    /// Oldest first, and all of one name.
    pub lives: Vec<Epoch>,
}

pub fn payload(topic: TopicId, seq: u64) -> Vec<u8> {
    format!("{topic:?} {seq}").repeat(if (u64::from(topic.0) + seq).is_multiple_of(23) { 200 } else { 5 }).into_bytes()
}

pub struct Subscription {
    pub pattern: &'static str,
    pub owed: RangeInclusive<Duration>,
    /// From its call to its end.
    pub held: RangeInclusive<Duration>,
    pub rewind: Duration,
    pub max_age: Duration,
}

struct Notice {
    seqs: RangeInclusive<u64>,
    cause: Cause,
    at: Duration,
    /// The topic of the stream's next event.
    before: Option<TopicId>,
}

#[derive(Default)]
pub struct Account {
    pub subscriptions: Vec<Subscription>,
    /// Whether its only subscription is to everything, for good.
    pub is_steady: bool,
    delivered: BTreeMap<(Epoch, TopicId), BTreeSet<u64>>,
    retired: BTreeSet<(Epoch, TopicId)>,
    /// By the stream's name.
    notices: BTreeMap<(Epoch, String), Vec<Notice>>,
    last_published_at: BTreeMap<(Epoch, String), (Duration, u64)>,
    /// By the topic's name.
    on_screen: BTreeMap<(Epoch, String), TopicId>,
    behind: BTreeSet<String>,
    life: usize,
}

impl Account {
    pub fn take(&mut self, now: Duration, event: Event<'_>, ledger: &Ledger) {
        let (source, id, name) = match event {
            Event::Message(it) => (it.source, it.topic_id, it.topic),
            Event::Retired(it) => (it.source, it.topic_id, it.topic),
            Event::Loss(it) => {
                let seqs = it.first.0..=it.last.map_or(u64::MAX, |last| last.0);
                assert!(it.first.0 > 0 && !seqs.is_empty(), "{event:?}");
                let notices = self.notices.entry((it.source.epoch, it.stream.to_owned())).or_default();
                return notices.push(Notice { seqs, cause: it.cause, at: now, before: None });
            }
            Event::Behind(it) => return self.behind.extend([it.topic.to_owned()]),
            Event::Current(it) => {
                self.behind.remove(it.topic);
                return;
            }
            _ => return,
        };
        let (key, topic) = ((source.epoch, id), &ledger.topics[&(source.epoch, id)]);
        assert!(topic.name == name && !self.retired.contains(&key), "{name} {id:?} is misnamed, or follows its end");
        let notices = self.notices.get_mut(&(source.epoch, topic.stream.clone())).into_iter().flatten();
        notices.for_each(|it| _ = it.before.get_or_insert(id));
        let earlier = self.on_screen.insert((source.epoch, name.to_owned()), id).filter(|&it| it != id);
        assert!(
            !self.is_steady || earlier.is_none_or(|it| it < id && self.retired.contains(&(source.epoch, it))),
            "{name} {id:?} is mixed with {earlier:?}"
        );
        let Event::Message(message) = event else {
            assert!(topic.retired_at.is_some(), "{name} was never retired");
            return self.retired.extend([key]);
        };
        let (seq, published_at) = (message.seq.0, topic.messages[&message.seq.0]);
        assert!(message.stream == topic.stream && message.payload == payload(id, seq), "{name} {seq} is another's");
        let before = self.last_published_at.insert((source.epoch, topic.stream.clone()), (published_at, seq));
        assert!(before < Some((published_at, seq)), "{name} {seq} is out of order");
        self.delivered.entry(key).or_default().insert(seq);
        let life = ledger.lives.iter().position(|&it| it == source.epoch).unwrap();
        assert!(life >= std::mem::replace(&mut self.life, life), "{name} {seq} is of an earlier epoch");
        let is_warned = self.behind.contains(name) || self.behind.contains(Loss::UNNAMED);
        let selecting = || self.subscriptions.iter().filter(|it| topic::matches(it.pattern, name));
        let is_shown = selecting().any(|it| it.held.contains(&Duration::MAX));
        assert!(is_warned || !is_shown || now - published_at <= ms(260), "{name} {seq} passes for live at {now:?}");
        let may_get = |it: &&Subscription| {
            it.held.start().saturating_sub(it.rewind + SLOWEST_PACKET) <= published_at && published_at <= *it.held.end()
        };
        let max_age = selecting().filter(may_get).map(|it| it.max_age).max().unwrap_or(Duration::MAX);
        assert!(now - published_at <= max_age, "{name} {seq} is over its max_age at {now:?}");
    }

    pub fn has_had_losses(&self) -> bool {
        !self.notices.is_empty()
    }

    /// At the end, when the bus has been calm for a while.
    pub fn check(&self, ledger: &Ledger) {
        assert!(!self.is_steady || self.behind.is_empty(), "{:?} stay behind", self.behind);
        for (&(epoch, id), topic) in &ledger.topics {
            let is_alive = Some(&epoch) == ledger.lives.last();
            // An open notice for a silence is withdrawn when its publisher is back.
            let notices = |stream: &str| {
                let all = self.notices.get(&(epoch, stream.to_owned())).into_iter().flatten();
                all.filter(move |it| !is_alive || it.cause != Cause::PublisherGone)
            };
            let is_seen = self.retired.contains(&(epoch, id)) || self.delivered.contains_key(&(epoch, id));
            let is_unnamed =
                |at| !(is_seen && self.is_steady) && notices(Loss::UNNAMED).any(|it| it.at > at || !is_alive);
            let is_owed = |at| {
                self.subscriptions.iter().any(|it| it.owed.contains(&at) && topic::matches(it.pattern, &topic.name))
            };
            let is_its_own = |it: &&Notice| {
                !self.is_steady || topic.stream != topic.name || it.before.is_none_or(|it| it <= id) || !is_seen
            };
            for (seq, &at) in topic.messages.iter().filter(|it| is_owed(*it.1)) {
                let is_patient = |it: &Subscription| {
                    it.max_age == Duration::MAX
                        && it.held.contains(&at)
                        && it.owed.contains(&at)
                        && topic::matches(it.pattern, &topic.name)
                };
                let is_told = self.delivered.get(&(epoch, id)).is_some_and(|it| it.contains(seq))
                    || notices(&topic.stream)
                        .filter(is_its_own)
                        .filter(|it| it.cause != Cause::TooOld || !self.subscriptions.iter().any(is_patient))
                        .any(|it| it.seqs.contains(seq) && (it.at > at || !is_alive));
                assert!(is_told || is_unnamed(at), "a silent gap: {} {id:?} {seq} of {at:?}", topic.name);
            }
            let mut lasting = self.subscriptions.iter().filter(|it| it.owed.contains(&Duration::MAX));
            let is_shown = |at: &Duration| {
                is_alive && lasting.any(|it| it.owed.contains(at) && topic::matches(it.pattern, &topic.name))
            };
            if let Some(at) = topic.retired_at.filter(is_shown) {
                assert!(
                    self.retired.contains(&(epoch, id)) || is_unnamed(at),
                    "{} {id:?} ended unseen at {at:?}",
                    topic.name
                );
            }
        }
        for ((epoch, stream), notices) in &self.notices {
            let topics = ledger.topics.iter().filter(|(key, it)| key.0 == *epoch && it.stream == *stream);
            for notice in notices.iter().filter(|it| *it.seqs.end() < u64::MAX) {
                let least_age = if notice.cause == Cause::Expired { WINDOW - ms(5) } else { Duration::ZERO };
                let mut published = topics.clone().filter_map(|(_, it)| it.messages.get(notice.seqs.end()));
                let (seqs, at) = (&notice.seqs, notice.at);
                assert!(published.any(|&it| it + least_age <= at), "{stream} {seqs:?} is early or made up at {at:?}");
            }
        }
    }
}
