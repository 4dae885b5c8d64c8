//! A desk that watches all keyed state, and writes down every update and what its lookups gave.

use std::collections::BTreeMap;

use anyhow::Result;
use lineside::{Config, LiveMap, Update, Watcher};

use super::client::{Client, POLL_TIMEOUT};
use super::role::Watch;
use crate::record::{Fact, MS, Micros, Source, Step, duration, entry_digest};

const LOOK_EVERY: Micros = 200 * MS;

pub(super) fn run(client: &mut Client, config: &Config, watch: &Watch) -> Result<()> {
    let expected: Vec<_> = watch.expected.iter().map(String::as_str).collect();
    client.note(Fact::Watching { may_skip: watch.redraws_every.is_some(), expected: &expected.join(" ") });
    let Some(redraws_every) = watch.redraws_every else {
        let mut watcher = Watcher::open(config)?;
        watcher.watch_expecting(">", &expected)?;
        while client.is_running() {
            let polled = client.clock.now();
            note_updates(client, polled, watcher.poll(duration(POLL_TIMEOUT))?);
        }
        return Ok(());
    };
    let map = LiveMap::open(config)?;
    map.watch_expecting(">", &expected)?;
    let mut look_due = 0;
    while client.is_running() {
        let polled = client.clock.now();
        note_updates(client, polled, map.changes(duration(POLL_TIMEOUT)).iter());
        if polled >= look_due {
            look_due = polled + LOOK_EVERY;
            look(client, &map);
        }
        client.clock.sleep_until(polled + redraws_every);
    }
    Ok(())
}

fn look(client: &Client, map: &LiveMap) {
    let since = client.clock.now();
    let records = map.entries(">");
    let mut sums = BTreeMap::new();
    for record in records.iter().filter(|record| record.is_live) {
        *sums.entry(record.topic.as_str()).or_default() ^= entry_digest(&record.key, &record.value);
    }
    sums.into_iter().for_each(|(topic, sum)| client.note(Fact::LookedUp { since, topic, sum }));
}

fn note_updates<'a>(client: &Client, since: Micros, updates: impl Iterator<Item = Update<'a>>) {
    for update in updates {
        let (origin, step) = match update {
            Update::Put { origin, key, value, seq } => {
                (origin, Step::Change { key, digest: entry_digest(key, value), seq: seq.map(|seq| seq.0) })
            }
            Update::Delete { origin, key, seq } => (origin, Step::Change { key, digest: 0, seq: seq.map(|seq| seq.0) }),
            Update::InStep { origin, seq } => (origin, Step::InStep { seq: seq.0 }),
            Update::OutOfDate { origin, cause } => {
                (origin, Step::OutOfDate { is_loss: cause == lineside::Lapse::Loss })
            }
            Update::Removed { origin } => (origin, Step::Removed),
            Update::Stale { origin } => (origin, Step::Stale),
            Update::Fresh { origin } => (origin, Step::Fresh),
            Update::Synced { publishers, .. } => {
                client.note(Fact::Synced { publishers: &publishers.join(" ") });
                continue;
            }
            _ => continue,
        };
        let source = Source { publisher: origin.publisher, epoch: origin.epoch.0 };
        client.note(Fact::Updated { source, topic: origin.topic, step });
    }
    client.note(Fact::Drawn { since });
}
