//! A publisher with busy, rare, late and joint topics, whose busiest ones keep changing.

use anyhow::Result;
use lineside::{Config, Error, ProtocolError, Publisher, TopicId};
use rand::seq::IndexedRandom;
use rand::{Rng, RngCore};
use xxhash_rust::xxh3::xxh3_64;

use super::client::Client;
use super::role::Feed;
use crate::record::{Fact, MS, Micros, SECOND, Source};

/// Topics are named `publisher.family.number`. Those of the last family form one stream.
pub(crate) const FAMILIES: [&str; 4] = ["a", "b", "c", "joint"];
/// Begins every payload that has room for it, so that it can be looked for on the wire.
pub(crate) const WATERMARK: &str = "in plain sight";

const TOPICS_IN_FAMILY: usize = 8;
const TICK: Micros = 3 * MS;
const HOT_TOPIC_MOVES_EVERY: Micros = 5 * SECOND;
const LATE_TOPIC_EVERY: Micros = 1_500 * MS;
/// What a feed that was paused still makes up for, in one burst.
const LONGEST_BURST: Micros = 200 * MS;

struct Topic {
    id: TopicId,
    name: String,
    stream: String,
}

pub(super) fn run(client: &mut Client, config: &Config, feed: &Feed) -> Result<()> {
    let publisher = Publisher::open(config, &feed.name)?;
    client.note(Fact::Opened(Source { publisher: &feed.name, epoch: publisher.epoch().0 }));
    let mut busy = Vec::new();
    for family in FAMILIES {
        let names: Vec<_> = (0..TOPICS_IN_FAMILY).map(|number| format!("{}.{family}.{number}", feed.name)).collect();
        if family == "joint" {
            busy.extend(declare(client, &publisher, &format!("{}.joint", feed.name), &names)?);
        } else {
            for name in names {
                busy.extend(declare(client, &publisher, &name, std::slice::from_ref(&name))?);
            }
        }
    }

    let mut rare = Vec::new();
    let mut published_until = client.clock.now();
    let mut late_topic_due = published_until;
    let mut has_twin = false;
    while client.is_running() {
        let now = client.clock.now();
        if now >= late_topic_due {
            late_topic_due = now + LATE_TOPIC_EVERY;
            let name = format!("{}.rare.{}", feed.name, rare.len());
            rare.extend(declare(client, &publisher, &name, std::slice::from_ref(&name))?);
            publish(client, &publisher, feed, &rare[rare.len() - 1])?;
        }
        let hot = &busy[(now / HOT_TOPIC_MOVES_EVERY) as usize * 11 % busy.len()];
        published_until = published_until.max(now - LONGEST_BURST);
        while published_until < now {
            published_until += SECOND / feed.messages_per_s;
            let topic = match client.random.random_range(0..1_000) {
                0 => rare.choose(&mut client.random),
                1..400 => Some(hot),
                _ => busy.choose(&mut client.random),
            };
            publish(client, &publisher, feed, topic.expect("topics have been declared"))?;
        }
        if client.random.random_ratio(1, 20) {
            publisher.flush();
        }
        if !has_twin && publisher.has_twin() {
            has_twin = true;
            client.note(Fact::HasTwin);
        }
        client.note_counters_if_due(|| publisher.counters().entries().map(|counter| (counter.name, counter.value)));
        client.clock.sleep_until(now + TICK);
    }
    client.note(Fact::Closing);
    client.recorder.flush();
    drop(publisher);
    Ok(())
}

fn declare(client: &Client, publisher: &Publisher, stream: &str, names: &[String]) -> Result<Vec<Topic>> {
    names.iter().for_each(|topic| client.note(Fact::Declared { stream, topic }));
    client.recorder.flush();
    let ids = match names {
        [name] => vec![publisher.declare(name)?],
        _ => publisher.declare_stream(stream, &names.iter().map(String::as_str).collect::<Vec<_>>())?,
    };
    Ok(ids.into_iter().zip(names).map(|(id, name)| Topic { id, name: name.clone(), stream: stream.into() }).collect())
}

fn publish(client: &mut Client, publisher: &Publisher, feed: &Feed, topic: &Topic) -> Result<()> {
    let bytes = match client.random.random_range(0..200_000) {
        0 => feed.largest_bytes,
        1..200 => client.random.random_range(1_300..10_000),
        200..400 => client.random.random_range(0..3),
        _ => client.random.random_range(80..=400),
    };
    let mut payload = vec![0; bytes];
    client.random.fill_bytes(&mut payload);
    if let Some(start) = payload.get_mut(..WATERMARK.len()).filter(|_| feed.has_watermarks) {
        start.copy_from_slice(WATERMARK.as_bytes());
    }
    client.note(Fact::Offered { stream: &topic.stream, topic: &topic.name, digest: xxh3_64(&payload), bytes });
    client.recorder.flush();
    match publisher.publish(topic.id, &payload) {
        Ok(seq) => client.note(Fact::Accepted { seq: seq.0 }),
        Err(Error::Protocol(ProtocolError::WindowFull { .. })) => client.note(Fact::RefusedAsFull),
        Err(error) => return Err(error.into()),
    }
    Ok(())
}
