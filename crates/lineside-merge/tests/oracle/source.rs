//! The true log of a source, and the names and times that all scenarios use.

use std::collections::BTreeMap;
use std::ops::Bound::{Excluded, Included, Unbounded};
use std::time::Duration;

use lineside_merge::{Config, Kind, Position};

/// Time passes in ticks of 40 ms.
pub type Tick = u64;

pub const WINDOW: Tick = 30;
pub const PATIENCE: Tick = 8;
pub const BEHIND_AFTER: Tick = 6;
pub const SKEW: Tick = 3;
pub const LEASE: Tick = 8;
/// No current topic may lack an event of this age.
pub const STALE_AFTER: Tick = LEASE + SKEW;

pub fn time(tick: Tick) -> Duration {
    Duration::from_millis(40 * tick)
}

/// An index into [`NAMES`].
pub type Name = usize;

/// Those that begin with `s` keep state. A pattern is a prefix.
pub const NAMES: [&str; 5] = ["m.a", "m.b", "m.c", "s.a", "s.b"];

pub fn kind_of(name: Name) -> Kind {
    if NAMES[name].starts_with('s') { Kind::State } else { Kind::Messages }
}

pub fn matching(pattern: &str) -> impl Iterator<Item = Name> {
    (0..NAMES.len()).filter(move |&name| NAMES[name].starts_with(pattern))
}

pub fn config() -> Config {
    Config {
        matches: |pattern, name| name.starts_with(pattern),
        window: time(WINDOW),
        patience: time(PATIENCE),
        behind_after: time(BEHIND_AFTER),
        max_skew: time(SKEW),
        owed_until: Duration::MAX,
        max_held_bytes: 1 << 20,
        max_topics: NAMES.len(),
        max_members: 256,
        compared_events: 64,
    }
}

/// A key and its value, or a retirement. All plain messages are alike, so that their contents cannot help the merge.
pub type Body = Option<[u8; 2]>;

pub const MESSAGE: Body = Some([0, 1]);

/// The values of a state topic's two keys. Zero stands for none.
pub type Keys = [u8; 2];

pub fn apply(keys: &mut Keys, body: Body) {
    match body {
        Some([key, value]) => keys[usize::from(key)] = value,
        None => *keys = Keys::default(),
    }
}

/// One with no event is the start or end of a run, or a number that the source did not use.
#[derive(Debug, Clone, Copy)]
pub struct Entry {
    pub position: Position,
    pub at: Tick,
    pub event: Option<(Name, Body)>,
}

#[derive(Debug, Default)]
pub struct Source {
    pub log: Vec<Entry>,
    events: [BTreeMap<Position, Body>; NAMES.len()],
    pictures: [BTreeMap<Position, Keys>; NAMES.len()],
}

impl Source {
    pub fn top(&self) -> Position {
        self.log.last().map_or(Position::ORIGIN, |entry| entry.position)
    }

    /// The last position that the source had reached by this time.
    pub fn top_at(&self, tick: Tick) -> Position {
        let later = self.log.partition_point(|entry| entry.at <= tick);
        later.checked_sub(1).map_or(Position::ORIGIN, |index| self.log[index].position)
    }

    pub fn add(&mut self, position: Position, at: Tick, event: Option<(Name, Body)>) {
        assert!(position > self.top());
        self.log.push(Entry { position, at, event });
        if let Some((name, body)) = event {
            self.events[name].insert(position, body);
            let mut keys = self.picture(name, position);
            apply(&mut keys, body);
            self.pictures[name].insert(position, keys);
        }
    }

    /// A run may begin with keys that no event has put.
    pub fn load(&mut self, name: Name, keys: Keys) {
        let top = self.top();
        self.pictures[name].insert(top, keys);
    }

    pub fn picture(&self, name: Name, position: Position) -> Keys {
        self.pictures[name].range(..=position).next_back().map_or(Keys::default(), |it| *it.1)
    }

    pub fn body(&self, name: Name, position: Position) -> Option<Body> {
        self.events[name].get(&position).copied()
    }

    pub fn between(&self, name: Name, after: Position, through: Position) -> impl Iterator<Item = Position> {
        self.events[name].range((Excluded(after), Included(through.max(after)))).map(|it| *it.0)
    }

    pub fn is_retired(&self, name: Name) -> bool {
        self.events[name]
            .range((Excluded(Position::start_of(self.top().run)), Unbounded))
            .next_back()
            .is_some_and(|it| it.1.is_none())
    }
}
