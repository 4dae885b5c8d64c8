//! A publisher of keyed state. Each life loads other values, and has a topic that the others lack.

use anyhow::Result;
use lineside::{Config, Publisher, TopicId};
use rand::seq::IndexedRandom;
use rand::{Rng, RngCore};

use super::client::Client;
use super::feed::WATERMARK;
use super::role::Keeper;
use crate::record::{Fact, MS, Micros, SECOND, Source, entry_digest};

const TICK: Micros = 3 * MS;
/// What a keeper that was paused still makes up for, in one burst.
const LONGEST_BURST: Micros = 200 * MS;
/// Loading is slow enough for desks to meet a life that is not yet complete.
const LONGEST_LOAD: Micros = 600 * MS;
const LATE_TOPIC_EVERY: Micros = 7 * SECOND;

struct Topic {
    id: TopicId,
    name: String,
    keys: u32,
}

pub(super) fn run(client: &mut Client, config: &Config, keeper: &Keeper) -> Result<()> {
    let publisher = Publisher::open(config, &keeper.name)?;
    let epoch = publisher.epoch().0;
    client.note(Fact::Opened(Source { publisher: &keeper.name, epoch }));
    let mut busy = Vec::new();
    for (name, keys) in [("large", 5_000), ("middling", 300), ("tiny", 2), (&format!("life-{epoch}"), 20)] {
        busy.push(declare(client, &publisher, keeper, name, keys)?);
    }
    let still = declare(client, &publisher, keeper, "still", 50)?;
    declare(client, &publisher, keeper, "empty", 0)?;
    let breath = client.random.random_range(0..LONGEST_LOAD) / (busy.len() as Micros + 1);
    for topic in busy.iter().chain([&still]) {
        client.clock.sleep_until(client.clock.now() + breath);
        (0..topic.keys).try_for_each(|_| change(client, &publisher, topic))?;
    }
    client.note(Fact::Completing);
    client.recorder.flush();
    publisher.mark_complete();

    let mut changed_until = client.clock.now();
    let mut late_topic_due = changed_until + SECOND;
    while client.is_running() {
        let now = client.clock.now();
        if now >= late_topic_due {
            late_topic_due = now + LATE_TOPIC_EVERY;
            busy.push(declare(client, &publisher, keeper, &format!("late-{}", busy.len()), 100)?);
        }
        changed_until = changed_until.max(now - LONGEST_BURST);
        while changed_until < now {
            changed_until += SECOND / keeper.changes_per_s;
            let topic = busy.choose(&mut client.random).expect("topics have been declared");
            change(client, &publisher, topic)?;
        }
        client.note_counters_if_due(|| publisher.counters().entries().map(|counter| (counter.name, counter.value)));
        client.clock.sleep_until(now + TICK);
    }
    client.note(Fact::Closing);
    client.recorder.flush();
    drop(publisher);
    Ok(())
}

fn declare(client: &Client, publisher: &Publisher, keeper: &Keeper, name: &str, keys: u32) -> Result<Topic> {
    let name = format!("{}.{name}", keeper.name);
    client.note(Fact::Declared { stream: &name, topic: &name });
    client.recorder.flush();
    Ok(Topic { id: publisher.declare_state(&name)?, name, keys })
}

fn change(client: &mut Client, publisher: &Publisher, topic: &Topic) -> Result<()> {
    let key = &client.random.random_range(0..topic.keys).to_string();
    let bytes = match client.random.random_range(0..1_000) {
        0..150 => None,
        150..160 => Some(0),
        160..162 => Some(client.random.random_range(1_300..10_000)),
        _ => Some(client.random.random_range(80..=400)),
    };
    let value = bytes.map(|bytes| {
        let mut value = vec![0; bytes];
        client.random.fill_bytes(&mut value);
        value.iter_mut().zip(WATERMARK.bytes()).for_each(|(byte, mark)| *byte = mark);
        value
    });
    let digest = value.as_ref().map_or(0, |value| entry_digest(key, value));
    client.note(Fact::Changing { key });
    client.note(Fact::Offered { stream: &topic.name, topic: &topic.name, digest, bytes: bytes.unwrap_or(0) });
    client.recorder.flush();
    let seq = match &value {
        Some(value) => publisher.put(topic.id, key, value)?,
        None => publisher.delete(topic.id, key)?,
    };
    client.note(Fact::Accepted { seq: seq.0 });
    Ok(())
}
