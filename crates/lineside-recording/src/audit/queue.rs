//! What has been handed over and waits to be logged. It is bounded, and adding to it never waits.

use lineside_proto::{Event, Instant, TopicKind};
use lineside_state::WatchId;

use super::fingerprint;
use crate::state_output::StateLine;

/// With so much waiting, messages are left out. Notices and updates have as much again, since later segments need their sum.
const ROOM_FOR_MESSAGES: usize = 64 << 20;

/// It is worth emptying with so much, and keeps a few times that much memory.
const RIPE_BYTES: usize = 1 << 20;

#[derive(Default)]
pub struct Queue {
    entries: Vec<(Instant, Entry<'static>)>,
    /// The events' names and payloads, one after another, and the length of each.
    text: String,
    payloads: Vec<u8>,
    lengths: Vec<u32>,
    bytes: usize,
    /// How many entries came before the first that was left out.
    pub(super) whole_entries: Option<usize>,
    /// What was left out was not only messages.
    pub(super) lacks_notices: bool,
}

pub(super) enum Entry<'a> {
    Event(Event<'a>),
    /// With the watch that was told, if it is of a topic.
    Update(StateLine, Option<WatchId>),
    Call(Call),
}

/// A call of the application's that changes what it is handed.
pub enum Call {
    Watch(WatchId, String),
    Unwatch(WatchId),
    /// A subscription with a rewind, and the earlier patterns that overlap its own.
    Rewind(String, Vec<String>),
    /// A subscription has ended, and these patterns remain.
    Unsubscribe(Vec<String>),
}

impl Queue {
    #[inline]
    pub fn add_event(&mut self, now: Instant, event: Event<'_>) {
        if !self.has_room(matches!(event, Event::Message(_))) {
            return;
        }
        let before = (self.text.len(), self.payloads.len());
        match event {
            Event::Message(it) if it.kind == TopicKind::Plain => self.payloads.extend(fingerprint(it.payload)),
            Event::Message(it) => self.payloads.extend(it.payload),
            _ => {}
        }
        self.lengths.push((self.payloads.len() - before.1) as u32);
        let shell = event.map_text(&[], |text| {
            self.text.push_str(text);
            self.lengths.push(text.len() as u32);
            ""
        });
        self.add(now, Entry::Event(shell), self.text.len() - before.0 + self.payloads.len() - before.1);
    }

    pub fn add_update(&mut self, now: Instant, line: StateLine, watch: Option<WatchId>) {
        if self.has_room(false) {
            let bytes = line.heap_bytes();
            self.add(now, Entry::Update(line, watch), bytes);
        }
    }

    pub fn add_call(&mut self, now: Instant, call: Call) {
        if self.has_room(false) {
            let bytes_of =
                |patterns: &[String]| patterns.iter().map(|it| size_of::<String>() + it.len()).sum::<usize>();
            let bytes = match &call {
                Call::Watch(_, pattern) => pattern.len(),
                Call::Unwatch(_) => 0,
                Call::Rewind(pattern, earlier) => pattern.len() + bytes_of(earlier),
                Call::Unsubscribe(remaining) => bytes_of(remaining),
            };
            self.add(now, Entry::Call(call), bytes);
        }
    }

    /// Whether it should be emptied before its usual time.
    #[inline]
    pub fn is_ripe(&self) -> bool {
        self.bytes >= RIPE_BYTES
    }

    /// Hands over each entry, and is then as new.
    pub(super) fn drain(&mut self, mut take: impl FnMut(Instant, Entry<'_>)) {
        let (mut text, mut payloads) = (self.text.as_str(), self.payloads.as_slice());
        let mut lengths = self.lengths.iter().map(|&it| it as usize);
        for (at, mut entry) in self.entries.drain(..) {
            if let Entry::Event(shell) = entry {
                let payload = payloads.split_off(..lengths.next().unwrap_or(0)).unwrap_or_default();
                entry = Entry::Event(shell.map_text(payload, |_| {
                    let name;
                    (name, text) = text.split_at(lengths.next().unwrap_or(0));
                    name
                }));
            }
            take(at, entry);
        }
        if self.bytes > 8 * RIPE_BYTES {
            *self = Self::default();
        }
        self.text.clear();
        self.payloads.clear();
        self.lengths.clear();
        (self.bytes, self.whole_entries, self.lacks_notices) = (0, None, false);
    }

    #[inline]
    fn has_room(&mut self, is_message: bool) -> bool {
        let has_room = self.bytes < ROOM_FOR_MESSAGES * if is_message { 1 } else { 2 };
        if !has_room {
            self.whole_entries.get_or_insert(self.entries.len());
            self.lacks_notices |= !is_message;
        }
        has_room
    }

    #[inline]
    fn add(&mut self, now: Instant, entry: Entry<'static>, other_bytes: usize) {
        self.entries.push((now, entry));
        self.bytes += size_of::<(Instant, Entry<'_>, [u32; 4])>() + other_bytes;
    }
}
