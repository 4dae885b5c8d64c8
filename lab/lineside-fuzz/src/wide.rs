//! What the wide rig has besides: keyed state, and packets that only a rare bus sends.

use lineside_proto::wire::{BASE_DATAGRAM, Body, Digest, List, Move, Packet};
use lineside_proto::{Event, Instant, Subscriber};
use lineside_state::{Pace, WatchId, Watches};

/// Too long for the first desk's path, which passes `BASE_DATAGRAM`.
pub const LONG_DATAGRAM: usize = 1400;

pub const STATE_TOPICS: [&str; 3] = ["s.1", "s.2", "s.3"];
/// Less than the publisher may have.
const WATCHED_BYTES: usize = 1 << 15;
const PATTERNS: [&str; 2] = ["s.>", "s.1"];

pub struct Watcher {
    watches: Watches,
    watch: WatchId,
    pace: Pace,
}

impl Watcher {
    pub fn new(now: Instant, subscriber: &mut Subscriber, pace: Pace) -> Self {
        let mut watches = Watches::with_cap(pace, WATCHED_BYTES);
        Self { watch: watches.watch(now, subscriber, PATTERNS[0], &[]).unwrap(), watches, pace }
    }

    pub fn watch_again(&mut self, now: Instant, subscriber: &mut Subscriber, choice: u8) {
        if choice & 2 == 2 {
            self.watches.forget("feed");
        }
        self.watches.unwatch(now, subscriber, self.watch);
        self.watch = self.watches.watch(now, subscriber, PATTERNS[usize::from(choice & 1)], &["feed"]).unwrap();
    }

    /// Says whether the event is of state, and so not for the witness.
    pub fn takes(&mut self, now: Instant, subscriber: &Subscriber, event: Event<'_>) -> bool {
        self.watches.handle_event(now, subscriber, event);
        match event {
            Event::Message(it) => it.stream.starts_with('s'),
            Event::Loss(it) => it.stream.starts_with('s'),
            _ => false,
        }
    }

    pub fn tend(&mut self, now: Instant, subscriber: &mut Subscriber) {
        self.watches.tend(now, subscriber);
        self.watches.check_freshness(now, subscriber);
        if self.pace == Pace::Latest {
            self.watches.gather(now, subscriber);
        }
        self.watches.consume_updates(self.watches.updates().count());
        _ = (self.watches.status(now, subscriber, self.watch), self.watches.get(now, subscriber, "s.1", "0"));
    }
}

/// The digest that would follow this heartbeat, if its publisher had the thousands of streams that it takes to send one.
pub fn digest_after(datagram: &[u8]) -> Option<Vec<u8>> {
    let Packet { epoch, body: Body::Heartbeat(beat) } = Packet::parse(datagram).ok()? else { return None };
    let page = Digest {
        since: beat.uptime / 2,
        until: beat.uptime,
        forgotten: 0,
        first_stream: beat.first_stream,
        moves: List::default(),
    };
    let mut bytes = vec![0; BASE_DATAGRAM];
    let mut writer = Body::Digest(page).start(epoch, &mut bytes);
    beat.streams.for_each(|state| writer.put(&Move { still: 0, newest: state.newest }));
    let len = writer.finish();
    bytes.truncate(len);
    Some(bytes)
}
