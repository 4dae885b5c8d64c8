//! A subscriber that holds its patterns for life, with no rewind, and writes down every event.

use anyhow::Result;

use super::handles::Subscriber;
use crate::clients::client::{Client, POLL_TIMEOUT};
use crate::clients::role::Desk;
use crate::record::Fact;

pub(in crate::clients) fn run(client: &mut Client, settings: &[(String, String)], desk: &Desk) -> Result<()> {
    let mut subscriber = Subscriber::open(settings)?;
    for pattern in &desk.patterns {
        client.note(Fact::Subscribing { pattern, rewind: 0 });
        subscriber.subscribe(pattern)?;
        client.note(Fact::Subscribed);
    }
    while client.is_running() {
        let polled = client.clock.now();
        client.handle(polled, subscriber.poll(POLL_TIMEOUT)?, desk.labour);
        client.note_counters_if_due(|| subscriber.counters());
    }
    Ok(())
}
