//! A subscriber that writes down every event and draws no conclusions.

use anyhow::{Result, ensure};
use lineside::{Cause, Config, Deafness, Event, Subscriber, SubscriptionId};
use rand::Rng;
use rand::seq::IndexedRandom;
use xxhash_rust::xxh3::xxh3_64;

use super::client::{Client, POLL_TIMEOUT};
use super::role::Desk;
use crate::record::{Fact, MS, Micros, News, SECOND, Source, duration};

const QUESTIONS_EVERY: Micros = 10 * MS;

pub(super) fn run(client: &mut Client, config: &Config, desk: &Desk) -> Result<()> {
    let mut subscriber = Subscriber::open(config)?;
    for pattern in &desk.patterns {
        subscribe(client, &mut subscriber, pattern, desk.rewind)?;
    }
    let mut passing: Option<(&str, SubscriptionId)> = None;
    let mut change_due = client.clock.now() + SECOND;
    let mut question_due = 0;
    while client.is_running() {
        let polled = client.clock.now();
        client.handle(polled, subscriber.poll(duration(POLL_TIMEOUT))?.filter_map(fact_of), desk.labour);
        let now = client.clock.now();
        if now >= question_due {
            question_due = now + QUESTIONS_EVERY;
            for topic in &desk.watched {
                let answer = subscriber.freshness(topic);
                let lag = answer.as_ref().map(|answer| answer.lag.as_micros() as Micros);
                let is_behind = answer.is_some_and(|answer| answer.is_behind);
                client.recorder.note(now, Fact::Asked { topic, lag, is_behind });
            }
        }
        client.note_counters_if_due(|| subscriber.counters().entries().map(|counter| (counter.name, counter.value)));
        if now < change_due {
            continue;
        }
        change_due = now + client.random.random_range(10 * MS..4 * SECOND);
        if let Some((pattern, id)) = passing.take() {
            ensure!(subscriber.unsubscribe(id)?, "the subscription to {pattern} was forgotten");
            client.note(Fact::Unsubscribed { pattern });
        } else if let Some(pattern) = desk.passing_patterns.choose(&mut client.random) {
            passing = Some((pattern, subscribe(client, &mut subscriber, pattern, 0)?));
        }
    }
    Ok(())
}

fn subscribe(client: &Client, subscriber: &mut Subscriber, pattern: &str, rewind: Micros) -> Result<SubscriptionId> {
    client.note(Fact::Subscribing { pattern, rewind });
    let id = match rewind {
        0 => subscriber.subscribe(pattern)?,
        _ => subscriber.subscribe_from(pattern, duration(rewind))?,
    };
    client.note(Fact::Subscribed);
    Ok(id)
}

fn fact_of(event: Event<'_>) -> Option<Fact<'_>> {
    fn source(source: lineside::Source<'_>) -> Source<'_> {
        Source { publisher: source.publisher, epoch: source.epoch.0 }
    }
    Some(match event {
        Event::Message(message) => Fact::Message {
            source: source(message.source),
            stream: message.stream,
            topic: message.topic,
            seq: message.seq.0,
            digest: xxh3_64(message.payload),
            age: Some(message.age.as_micros() as Micros),
        },
        Event::Loss(loss) if loss.cause == Cause::Overtaken => Fact::Overtaken {
            source: source(loss.source),
            stream: loss.stream,
            first: loss.first.0,
            last: loss.last.map_or(u64::MAX, |last| last.0),
        },
        Event::Loss(loss) => Fact::Loss {
            source: source(loss.source),
            stream: loss.stream,
            first: loss.first.0,
            last: loss.last.map(|last| last.0),
            is_expired: loss.cause == Cause::Expired,
        },
        Event::NewEpoch(of) => Fact::Told(News::NewEpoch, source(of)),
        Event::Silent(of) => Fact::Told(News::Silent, source(of)),
        Event::Back(of) => Fact::Told(News::Back, source(of)),
        Event::Closed(of) => Fact::Told(News::Closed, source(of)),
        Event::NameConflict(of) => Fact::Told(News::NameConflict, source(of)),
        Event::Unicast(of) => Fact::Told(News::Unicast, source(of)),
        Event::Multicast(of) => Fact::Told(News::Multicast, source(of)),
        Event::Behind(behind) => Fact::Behind { topic: behind.topic },
        Event::Current(current) => Fact::Current { topic: current.topic },
        Event::Deaf(cause) => Fact::Deaf { is_other_key: cause == Deafness::OtherKey },
        Event::Hearing => Fact::Hearing,
        Event::Blackout(length) => Fact::Blackout { length: length.as_micros() as Micros },
        _ => return None,
    })
}
