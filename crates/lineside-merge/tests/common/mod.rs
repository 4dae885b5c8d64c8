//! A merge that is driven by hand.

#![allow(dead_code, reason = "each test program uses a part of this")]

use std::time::Duration;

use lineside_merge::{
    Cause, Config, Event, Kind, Lease, Located, MemberId, Merge, Pledge, Position, Record, Rights, Sink, Span, Subject,
    SubscriptionId, TopicKey,
};

pub const A: MemberId = MemberId(1);
pub const B: MemberId = MemberId(2);
pub const SUBSCRIPTION: SubscriptionId = SubscriptionId(1);

pub fn ms(millis: u64) -> Duration {
    Duration::from_millis(millis)
}

pub fn config() -> Config {
    Config {
        matches: |pattern, name| name.starts_with(pattern),
        window: ms(10_000),
        patience: ms(200),
        behind_after: ms(250),
        max_skew: ms(250),
        owed_until: Duration::MAX,
        max_held_bytes: 1 << 20,
        max_topics: 100_000,
        max_unlisted: 4096,
        max_members: 2,
        compared_events: 1 << 14,
        max_history: 4096,
        max_spans: 4096,
    }
}

/// A merge of members A and B, with a subscription to everything from the start of run 1.
pub fn started(config: Config, sink: &mut impl Sink) -> Merge {
    let mut merge = Merge::new(config);
    [A, B].into_iter().for_each(|member| merge.join(member, 1, Rights::WholeFeed).unwrap());
    merge.subscribe(ms(0), SUBSCRIPTION, "", ms(0), None);
    merge.answer(ms(0), A, SUBSCRIPTION, Some(Located { through: 0, was_level: true }), &mut |_: Event<'_>| {});
    merge.review(ms(0), sink);
    [A, B].into_iter().for_each(|member| merge.restart_catalog(member));
    merge
}

/// Declares and places a topic for both members.
pub fn follow(merge: &mut Merge, name: &str, sink: &mut impl Sink) -> TopicKey {
    [A, B].map(|member| {
        let key = merge.declare(member, name, Kind::Messages, sink).unwrap().unwrap();
        assert!(merge.place(member, key, 0, 0));
        key
    })[0]
}

pub fn record(after: u64, number: u64, payload: &[u8]) -> Record<'_> {
    Record { after, number, payload: Some(payload), published_at: ms(0) }
}

/// From a member that has read everything up to this number, and has just said that it is level.
pub fn pledge(uptime: Duration, through: u64) -> Pledge {
    let lease = Some(Lease { level_at: uptime, until: uptime + ms(500) });
    Pledge { uptime, spans: [Span { after: 0, through }].into_iter().collect(), lease, ..Pledge::default() }
}

/// What a merge has given.
#[derive(Default)]
pub struct Seen {
    /// Each number, with the first byte of its payload.
    pub delivered: Vec<(u64, u8)>,
    pub disputed: Vec<(MemberId, u64)>,
    /// Each with its `after`, and its `through` unless it is open.
    pub notices: Vec<(Subject, u64, Option<u64>, Cause)>,
    pub dropped: usize,
}

impl Sink for Seen {
    fn push(&mut self, event: Event<'_>) {
        match event {
            Event::Delivered { position, payload, .. } => self.delivered.push((position.number, payload.unwrap()[0])),
            Event::Disagreement { member, position, .. } => self.disputed.push((member, position.number)),
            Event::Loss { subject, after, through, cause } => {
                self.notices.push((subject, after.number, Some(through.number), cause));
            }
            Event::OpenLoss { subject, after, cause } => self.notices.push((subject, after.number, None, cause)),
            Event::Dropped(_) => self.dropped += 1,
            _ => {}
        }
    }

    fn unread_after(&self, _: TopicKey) -> Option<Position> {
        None
    }

    fn withdraw(&mut self, _: TopicKey) {}
}
