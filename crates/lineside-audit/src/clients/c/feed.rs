//! A publisher that keeps to its schedule: after a stop it publishes at once all that fell due.

use anyhow::Result;
use rand::seq::IndexedRandom;
use rand::{Rng, RngCore};
use xxhash_rust::xxh3::xxh3_64;

use super::handles::Publisher;
use crate::clients::client::Client;
use crate::record::{Fact, MS, Micros, SECOND, Source};

const NAME: &str = "steady";
/// A fortieth of the control centre's 2,000.
const TOPICS: usize = 50;
const TICK: Micros = MS;

pub(in crate::clients) fn run(client: &mut Client, settings: &[(String, String)], messages_per_s: i64) -> Result<()> {
    let publisher = Publisher::open(settings, NAME)?;
    client.note(Fact::Opened(Source { publisher: NAME, epoch: publisher.epoch()? }));
    let mut topics = Vec::new();
    for topic in (0..TOPICS).map(|number| format!("{NAME}.{number}")) {
        client.note(Fact::Declared { stream: &topic, topic: &topic });
        client.recorder.flush();
        topics.push((publisher.declare(&topic)?, topic));
    }

    let mut published_until = client.clock.now();
    while client.is_running() {
        let now = client.clock.now();
        while published_until < now {
            published_until += SECOND / messages_per_s;
            let (id, topic) = topics.choose(&mut client.random).expect("topics have been declared");
            let mut payload = vec![0; client.random.random_range(80..=400)];
            client.random.fill_bytes(&mut payload);
            client.note(Fact::Offered { stream: topic, topic, digest: xxh3_64(&payload), bytes: payload.len() });
            client.recorder.flush();
            client.note(publisher.publish(*id, &payload)?);
        }
        client.note_counters_if_due(|| publisher.counters());
        client.clock.sleep_until(now + TICK);
    }
    client.note(Fact::Closing);
    client.recorder.flush();
    publisher.close();
    Ok(())
}
