//! A subscriber to everything, which writes down every event.

use anyhow::Result;

use super::handles::Subscriber;
use crate::clients::{Client, POLL_TIMEOUT};
use crate::record::Fact;

const PATTERN: &str = "steady.>";

pub(in crate::clients) fn run(client: &mut Client, settings: &[(String, String)]) -> Result<()> {
    let mut subscriber = Subscriber::open(settings)?;
    client.note(Fact::Subscribing { pattern: PATTERN, rewind: 0 });
    subscriber.subscribe(PATTERN)?;
    client.note(Fact::Subscribed);
    while client.is_running() {
        let facts = subscriber.poll(POLL_TIMEOUT)?;
        let now = client.clock.now();
        facts.for_each(|fact| client.recorder.note(now, fact));
        client.note_counters_if_due(|| subscriber.counters());
    }
    Ok(())
}
