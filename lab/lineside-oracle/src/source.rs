//! The true log of a source, and the names and times of a scenario.

use std::collections::BTreeMap;
use std::ops::Range;

use lineside_merge::{Kind, Position};

/// A scenario chooses how long a tick is.
pub type Tick = u64;

/// An index into [`Scale::names`].
pub type Name = usize;

#[derive(Debug, Clone, Copy, Hash)]
pub struct Scale {
    /// Those that begin with `s` keep state. A pattern is a prefix.
    pub names: &'static [&'static str],
    pub window: Tick,
    pub behind_after: Tick,
    /// No current topic may lack an event of this age.
    pub stale_after: Tick,
    /// A new subscription may take this long to become current.
    pub time_to_start: Tick,
}

impl Scale {
    pub fn kind_of(self, name: Name) -> Kind {
        if self.names[name].starts_with('s') { Kind::State } else { Kind::Messages }
    }

    pub fn matching(self, pattern: &str) -> impl Iterator<Item = Name> {
        (0..self.names.len()).filter(move |&name| self.names[name].starts_with(pattern))
    }
}

/// A key and its value, or a retirement.
pub type Body = Option<[u8; 2]>;

/// The values of a state topic's three keys. Zero stands for none.
pub type Keys = [u8; 3];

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

#[derive(Debug)]
pub struct Source {
    pub log: Vec<Entry>,
    /// By name, in order.
    events: Vec<Vec<(Position, Body)>>,
    pictures: Vec<BTreeMap<Position, Keys>>,
}

impl Source {
    pub fn new(scale: Scale) -> Self {
        let count = scale.names.len();
        Self { log: Vec::new(), events: vec![Vec::new(); count], pictures: vec![BTreeMap::new(); count] }
    }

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
            self.events[name].push((position, body));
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

    /// Whether the name had these keys at some position from this one on.
    pub fn had_since(&self, name: Name, keys: Keys, position: Position) -> bool {
        let later = self.pictures[name].range(position..).map(|it| *it.1);
        later.chain([self.picture(name, position)]).any(|it| it == keys)
    }

    pub fn body(&self, name: Name, position: Position) -> Option<Body> {
        Some(self.events[name][self.events[name].binary_search_by_key(&position, |it| it.0).ok()?].1)
    }

    pub fn has_events(&self, name: Name) -> bool {
        !self.events[name].is_empty()
    }

    pub fn between(&self, name: Name, after: Position, through: Position) -> impl Iterator<Item = Position> {
        self.indexes(name, after, through).map(move |index| self.position(name, index))
    }

    /// The indexes, among the name's events, of those in this range.
    pub(crate) fn indexes(&self, name: Name, after: Position, through: Position) -> Range<usize> {
        let count_through = |position| self.events[name].partition_point(|it| it.0 <= position);
        count_through(after)..count_through(through.max(after))
    }

    pub(crate) fn position(&self, name: Name, index: usize) -> Position {
        self.events[name][index].0
    }

    pub fn is_retired(&self, name: Name) -> bool {
        self.events[name].last().is_some_and(|it| it.0.run == self.top().run && it.1.is_none())
    }
}
