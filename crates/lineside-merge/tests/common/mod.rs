//! A merge that is driven by hand.

use std::time::Duration;

use lineside_merge::{
    Config, Kind, Lease, Located, MemberId, Merge, Pledge, Position, Record, Rights, Sink, Span, SubscriptionId,
    TopicKey,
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
        max_held_bytes: 1 << 20,
        max_topics: 100_000,
        max_members: 2,
        compared_events: 1 << 14,
    }
}

/// A merge of members A and B, with a subscription to everything from the start of run 1.
pub fn started(config: Config, sink: &mut impl Sink) -> Merge {
    let mut merge = Merge::new(config);
    [A, B].into_iter().for_each(|member| merge.join(member, 1, Rights::WholeFeed).unwrap());
    merge.subscribe(ms(0), SUBSCRIPTION, "", ms(0), None);
    merge.answer(ms(0), A, SUBSCRIPTION, Some(Located { position: Position::start_of(1), was_level: true }));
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
