//! A watcher's watches, which may overlap. Each publisher's topic is logged from one of them at a time.

use std::collections::BTreeMap;

use lineside_state::WatchId;

use crate::picture::Picture;
use crate::state_output::{StateLine, Stream};

#[derive(Default)]
pub(super) struct Watches {
    watches: Vec<Watch>,
    /// By topic and publisher: the watch that it is logged from.
    logged_from: BTreeMap<(String, String), (WatchId, Stream)>,
}

struct Watch {
    id: WatchId,
    pattern: String,
    /// What it has been told of the topics that are logged from another. It may be ahead of that, or behind.
    unlogged: Picture,
}

impl Watches {
    pub fn add(&mut self, id: WatchId, pattern: String) {
        self.watches.push(Watch { id, pattern, unlogged: Picture::default() });
    }

    pub fn patterns(&self) -> Vec<String> {
        self.watches.iter().map(|it| it.pattern.clone()).collect()
    }

    /// Takes what a watch was told, and logs it unless another speaks for its topic.
    pub fn note(&mut self, id: WatchId, line: StateLine, mut log: impl FnMut(&StateLine)) {
        let Some((stream, watch)) = line.stream().zip(self.watches.iter_mut().find(|it| it.id == id)) else {
            return log(&line);
        };
        let (place, is_removed) = (stream.place(), matches!(line, StateLine::Removed(_)));
        match self.logged_from.get(&place) {
            Some(it) if it.0 != id => return watch.unlogged.apply(&line),
            Some(_) => {}
            // The other has been told of this end already.
            None if is_removed && watch.unlogged.has(stream) => return watch.unlogged.apply(&line),
            None => {
                watch.unlogged.take(stream).iter().for_each(&mut log);
                self.logged_from.insert(place.clone(), (id, stream.clone()));
            }
        }
        if is_removed {
            self.logged_from.remove(&place);
        }
        log(&line);
    }

    /// Ends a watch. Gives the lines that turn the log's picture into what the others have been told.
    pub fn remove(&mut self, id: WatchId, logged: &Picture) -> Vec<StateLine> {
        let Some(ended) = self.watches.extract_if(.., |it| it.id == id).next() else { return Vec::new() };
        let mut lines = Vec::new();
        for (place, (_, stream)) in Vec::from_iter(self.logged_from.extract_if(.., |_, it| it.0 == id)) {
            let heir = self.watches.iter_mut().find(|it| it.unlogged.has(&stream));
            let (heir, theirs) = heir.map(|it| (it.id, it.unlogged.take(&stream))).unzip();
            if theirs.as_ref() != Some(&logged.lines_of(&stream)) {
                lines.push(StateLine::Removed(stream.clone()));
                lines.extend(theirs.into_iter().flatten());
            }
            self.logged_from.extend(heir.map(|heir| (place, (heir, stream))));
        }
        if logged.is_synced(&ended.pattern) && !self.patterns().contains(&ended.pattern) {
            lines.push(StateLine::Unsynced { pattern: ended.pattern });
        }
        lines
    }
}
