//! Follows the bus, and makes the frames.

use std::time::{Duration, Instant};

use lineside::{Change, Config, Event, Result, Subscriber, WatchId, Watcher};
use serde_json::value::RawValue;

use crate::Hub;
use crate::frame::Standing;
use crate::picture::Doubts;

const FRAME_INTERVAL: Duration = Duration::from_millis(50);

/// How long it waits for state before it looks for messages again.
const TURN: Duration = Duration::from_millis(5);

/// A frame takes no more events once it has this many bytes of them. The rest wait, and their topics fall behind.
const EVENT_BYTES: usize = 1 << 20;

/// What browsers are shown.
pub struct Selection<'a> {
    /// The topics.
    pub patterns: &'a [&'a str],
    /// As for [`Watcher::watch_expecting`]. With `write_event` it may also name feeds of plain messages, which must be live.
    pub expected: &'a [&'a str],
    /// Writes a plain message or a notice as JSON. Without it, browsers get only keyed state.
    pub write_event: Option<fn(Event<'_>) -> Box<RawValue>>,
}

/// A hub's source of frames.
pub struct Desk {
    hub: Hub,
    watcher: Watcher,
    watches: Vec<WatchId>,
    expected: Vec<String>,
    doubts: Doubts,
    messages: Option<Messages>,
}

struct Messages {
    subscriber: Subscriber,
    write: fn(Event<'_>) -> Box<RawValue>,
    behind_after: Duration,
    events: Vec<Box<RawValue>>,
    bytes: usize,
}

impl Desk {
    /// Joins the bus, and takes the place of any desk that the hub has had.
    pub fn open(config: &Config, selection: &Selection<'_>, hub: &Hub) -> Result<Self> {
        let mut watcher = Watcher::open(config)?;
        let watches = selection.patterns.iter().map(|it| watcher.watch_expecting(it, selection.expected));
        let watches = watches.collect::<Result<_>>()?;
        let messages =
            selection.write_event.map(|write| Messages::open(config, selection.patterns, write)).transpose()?;
        hub.clear();
        let expected = selection.expected.iter().map(|&it| it.to_owned()).collect();
        Ok(Self { hub: hub.clone(), watcher, watches, expected, doubts: Doubts::default(), messages })
    }

    /// Follows the bus for a twentieth of a second, and sends a frame unless it is in the middle of a backlog. Pages turn grey unless it is called again at once.
    pub fn send_frame(&mut self) -> Result<()> {
        let began = Instant::now();
        if let Some(messages) = &self.messages {
            self.watcher.excuse_message_feeds(&messages.subscriber, &self.expected);
        }
        while let Some(left) = FRAME_INTERVAL.checked_sub(began.elapsed()) {
            self.watcher.poll(left.min(TURN))?.for_each(|update| self.doubts.note(update));
            self.messages.as_mut().map(Messages::gather).transpose()?;
        }
        // Lookups may be ahead of the updates, and a frame must show one moment.
        self.watcher.take_unjudged(usize::MAX).for_each(|update| self.doubts.note(update));
        if self.watcher.has_unread() {
            return Ok(());
        }
        let events = self.messages.as_mut().map(Messages::take).unwrap_or_default();
        let at_ms = self.hub.now_ms();
        let are_messages_current = self.messages.as_ref().is_none_or(|it| it.are_current(&self.expected));
        let standing = standing(&self.watcher, &self.watches, are_messages_current);
        if let Some(lookups) = self.watcher.lookups() {
            self.hub.send(at_ms, standing, &events, |picture| picture.settle(&mut self.doubts, &lookups));
        }
        Ok(())
    }
}

fn standing(watcher: &Watcher, watches: &[WatchId], are_messages_current: bool) -> Standing {
    let statuses = Vec::from_iter(watches.iter().filter_map(|&it| watcher.status(it)));
    let is_hearing = watcher.hearing().1.deafness.is_none();
    let mut waiting_for = Vec::from_iter(statuses.iter().flat_map(|it| it.waiting_for.clone()));
    waiting_for.sort();
    waiting_for.dedup();
    Standing {
        is_complete: statuses.iter().all(|it| it.is_complete),
        is_fresh: is_hearing && statuses.iter().all(|it| it.is_fresh) && are_messages_current,
        waiting_for,
    }
}

impl Messages {
    fn open(config: &Config, patterns: &[&str], write: fn(Event<'_>) -> Box<RawValue>) -> Result<Self> {
        let mut subscriber = Subscriber::open(config)?;
        patterns.iter().try_for_each(|pattern| subscriber.subscribe(pattern).map(drop))?;
        Ok(Self { subscriber, write, behind_after: config.behind_after, events: Vec::new(), bytes: 0 })
    }

    fn gather(&mut self) -> Result<()> {
        let mut batch = self.subscriber.poll(Duration::ZERO)?;
        while self.bytes < EVENT_BYTES
            && let Some(event) = batch.next()
        {
            if !matches!(event, Event::Message(message) if Change::of(&message).is_some()) {
                let json = (self.write)(event);
                self.bytes += json.get().len();
                self.events.push(json);
            }
        }
        Ok(())
    }

    fn take(&mut self) -> Vec<Box<RawValue>> {
        self.bytes = 0;
        std::mem::take(&mut self.events)
    }

    fn are_current(&self, expected: &[String]) -> bool {
        self.subscriber.lag_expecting(expected).is_none_or(|lag| lag < self.behind_after)
    }
}
