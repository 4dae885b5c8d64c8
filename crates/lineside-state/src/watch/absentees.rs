//! When to stop waiting for the successor of a publisher that had closed before any watch of it began.
//!
//! Its name may never come back, and a watch that began once it had gone would not know of it at all.

use lineside_proto::{Instant, Subscriber};
use rustc_hash::{FxHashMap, FxHashSet};

use super::parts::{Absentee, Watches};

impl Watches {
    /// Forgets each such publisher a window after it has stopped lingering, unless a watch expects it.
    pub(super) fn forget_absentees(&mut self, now: Instant, subscriber: &Subscriber) {
        let listened = subscriber.listened();
        let until = Some(listened.saturating_add(self.longest_wait));
        for life in subscriber.state_sources().filter(|it| it.is_closed() && it.feed().is_none()).map(|it| it.source())
        {
            if !self.roster.has_forgotten(life.epoch) {
                self.absentees.entry(life.epoch).or_insert_with(|| Absentee { name: life.publisher.into(), until });
            }
        }
        if self.absentees.is_empty() {
            return;
        }
        // By name, when all its lives had closed, and whether they have all left.
        let mut ends = FxHashMap::default();
        for from in subscriber.state_sources() {
            let end = ends.entry(from.source().publisher).or_insert((Instant::default(), true));
            *end = (end.0.max(from.closed_by(now).unwrap_or(Instant::NEVER)), end.1 && from.has_left(now));
        }
        let mut absentees = std::mem::take(&mut self.absentees);
        let is_waiting = absentees.values().any(|it| it.until.is_some());
        let watched_since = if is_waiting { self.watched_since() } else { FxHashMap::default() };
        for absentee in absentees.values_mut().filter(|it| it.until.is_some()) {
            let name = absentee.name.as_str();
            let (closed_by, has_left) = ends.get(name).copied().unwrap_or((Instant::default(), true));
            if watched_since.get(name).is_some_and(|&since| since <= closed_by) {
                absentee.until = None;
            } else if !has_left {
                absentee.until = until;
            }
        }
        let known = FxHashSet::from_iter(subscriber.state_sources().map(|it| it.source().epoch));
        absentees.retain(|epoch, it| match it.until {
            Some(until) if until <= listened => {
                self.forgetting.push(it.name.to_string());
                self.has_news = true;
                false
            }
            until => until.is_some() || known.contains(epoch),
        });
        self.absentees = absentees;
    }

    /// By publisher, when the oldest watch that needs it began. One that expects it has always needed it.
    fn watched_since(&self) -> FxHashMap<&str, Instant> {
        let viewed = self.table.streams.iter().flat_map(|(_, stream)| {
            stream.views.iter().map(|view| (stream.publisher.as_str(), self.watches[&view.watch].began_at))
        });
        let named = self.watches.values().flat_map(|watch| {
            let unnamed = watch.unnamed.iter().map(|name| (name.as_str(), watch.began_at));
            unnamed.chain(watch.expected.iter().map(|name| (name.as_str(), Instant::default())))
        });
        let mut oldest = FxHashMap::default();
        for (name, began_at) in viewed.chain(named) {
            let since = oldest.entry(name).or_insert(began_at);
            *since = began_at.min(*since);
        }
        oldest
    }
}
