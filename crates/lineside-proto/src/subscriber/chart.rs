//! What heartbeats say about each of a publisher's streams: where it is sent and how busy it is.

use std::time::Duration;

use crate::time::ms;
use crate::wire::{Route, StreamState};
use crate::{Group, StreamId};

/// Rates are averaged over about this long.
const RATE_MEMORY: Duration = ms(1000);

#[derive(Debug, Clone, Copy)]
struct Entry {
    route: Route,
    newest: u64,
    uptime: Duration,
    messages_per_second: f64,
    /// The publisher had closed when it said `newest`.
    is_final: bool,
}

#[derive(Debug, Default)]
pub(super) struct Chart {
    /// One for each stream in the directory, empty until a heartbeat has listed it.
    entries: Vec<Option<Entry>>,
}

impl Chart {
    pub fn add_stream(&mut self) {
        self.entries.push(None);
    }

    /// Says whether the stream's route is new.
    pub fn update(&mut self, stream: StreamId, state: &StreamState, uptime: Duration, is_final: bool) -> bool {
        let fresh = Entry { route: state.route, newest: state.newest, uptime, messages_per_second: 0.0, is_final };
        let entry = &mut self.entries[stream.index()];
        let old = *entry;
        let messages_per_second = old.map_or(0.0, |old| {
            let (memory, elapsed) = (RATE_MEMORY.as_secs_f64(), uptime.saturating_sub(old.uptime).as_secs_f64());
            (old.messages_per_second * memory + state.newest.saturating_sub(old.newest) as f64) / (memory + elapsed)
        });
        *entry = Some(Entry { messages_per_second, ..fresh });
        old.is_none_or(|old| old.route != state.route)
    }

    pub fn is_final(&self, stream: StreamId) -> bool {
        self.entries[stream.index()].is_some_and(|entry| entry.is_final)
    }

    pub fn messages_per_second(&self, stream: StreamId) -> f64 {
        self.entries[stream.index()].map_or(0.0, |entry| entry.messages_per_second)
    }

    /// The lanes that carry these streams.
    pub fn lanes_for(&self, wanted: impl Iterator<Item = StreamId>) -> Vec<Group> {
        wanted.filter_map(|stream| Some(self.entries[stream.index()]?.route.branch)).collect()
    }
}
