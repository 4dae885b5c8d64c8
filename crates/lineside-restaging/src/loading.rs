//! When a recorded life's state is complete. No line says so, and a recorder gets its topics one by one.
//!
//! It is complete once the recorder has every topic that it had loaded. Desks would take any sooner for the whole.

use std::cell::LazyCell;
use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::time::Duration;

use lineside_proto::topic;
use lineside_recording::recording::Cue;

use super::script::{unrecorded_siblings, unrecorded_topic};

/// A recorder may never be complete, for want of another publisher. A topic that comes later than this is then a new one.
const LONGEST_FETCH: Duration = Duration::from_secs(10);

/// Lines that one review of the watcher brings about are no further apart than this.
const AT_ONCE: Duration = Duration::from_millis(250);

/// Of the topics that are made up for what a stranger may have kept. Those that stand for most recorded ones come first.
const MOST_SIBLINGS: usize = 4096;

#[derive(Default)]
pub struct Loading {
    /// The first line which shows that its original had finished loading.
    finished: Option<Cue>,
    /// The line of the last topic that it had loaded, and of any later one that it may have.
    last_line: u64,
    straggler: Option<Cue>,
    /// Every pattern has been complete with it.
    is_whole: bool,
    /// Topics that it may have loaded, and that the recorder does not have.
    pub missing: HashSet<String>,
    /// Those that surely began later.
    new: HashSet<String>,
}

/// When the recorder had all the state of each of its patterns.
#[derive(Default)]
pub struct Completeness {
    pub patterns: Vec<String>,
    /// Of each that has ever been complete, since when it is not.
    unsynced_since: BTreeMap<String, Option<Cue>>,
    /// The spells without it that have lasted and ended, by their lines.
    gaps: Vec<(String, Cue, u64)>,
    /// The lines that tell of a publisher whose topics it never knew.
    strangers: Vec<Cue>,
}

impl Loading {
    pub fn finished_at(&self) -> Option<u64> {
        self.finished.map(|it| it.line)
    }

    pub fn note_finished(&mut self, cue: Cue) {
        self.finished.get_or_insert(cue);
    }

    pub fn note_first_change(&mut self, cue: Cue, topic: &str) {
        self.new.extend(self.finished.filter(|it| cue.at > it.at + AT_ONCE).map(|_| topic.to_owned()));
    }

    /// A line names a topic that has not been in step.
    pub fn note_named(&mut self, cue: Cue, topic: &str, completeness: &Completeness) {
        if self.may_have_loaded(topic, completeness) && self.finished.is_none_or(|it| cue.at <= it.at + LONGEST_FETCH) {
            self.missing.insert(topic.to_owned());
        }
    }

    /// A topic's first picture is the sum of so many changes. Says whether it is one that had been loaded.
    pub fn note_first_picture(&mut self, cue: Cue, topic: &str, sum: u64, completeness: &Completeness) -> bool {
        self.missing.remove(topic);
        let finished = *self.finished.get_or_insert(cue);
        if !self.may_have_loaded(topic, completeness) {
            return false;
        }
        let is_loaded = cue.at <= finished.at + if sum > 0 { LONGEST_FETCH } else { Duration::ZERO };
        if is_loaded {
            self.last_line = cue.line;
        } else if sum > 0 {
            self.straggler = Some(cue);
        }
        is_loaded
    }

    /// A pattern is complete with this life.
    pub fn note_synced(&mut self, cue: Cue, pattern: &str, completeness: &Completeness) {
        self.is_whole |= completeness.is_whole();
        self.missing.retain(|topic| !topic::matches(pattern, topic));
        if let Some(awaited) = self.straggler.take().filter(|it| cue.at <= it.at + AT_ONCE) {
            self.last_line = awaited.line;
        }
    }

    pub fn complete_at(&self) -> Option<u64> {
        self.finished.filter(|_| self.missing.is_empty()).map(|it| it.line.max(self.last_line))
    }

    fn may_have_loaded(&self, topic: &str, completeness: &Completeness) -> bool {
        !self.is_whole
            && !self.new.contains(topic)
            && self.finished.is_none_or(|it| completeness.until(topic) < it.line)
    }
}

impl Completeness {
    /// One from before any state is written late, with the first.
    pub fn note_synced(&mut self, cue: Cue, pattern: &str, is_on_time: bool) {
        let since = self.unsynced_since.insert(pattern.to_owned(), None).unwrap_or(is_on_time.then(Cue::default));
        self.gaps.extend(since.filter(|it| cue.at > it.at + AT_ONCE).map(|it| (pattern.to_owned(), it, cue.line)));
    }

    pub fn note_unsynced(&mut self, cue: Cue, pattern: &str) {
        self.unsynced_since.insert(pattern.to_owned(), Some(cue));
    }

    pub fn note_stranger(&mut self, cue: Cue) {
        self.strangers.push(cue);
    }

    pub fn is_whole(&self) -> bool {
        self.patterns.iter().all(|it| matches!(self.unsynced_since.get(it), Some(None)))
    }

    /// The last line at which the recorder lacked no topic of this name.
    pub fn until(&self, topic: &str) -> u64 {
        let patterns = self.unsynced_since.iter().filter(|it| topic::matches(it.0, topic));
        patterns.map(|it| it.1.map_or(u64::MAX, |since| since.line)).max().unwrap_or(0)
    }

    /// For [`Script::lacking`](super::script::Script::lacking). `kept` are the recorded topics of state.
    pub fn lasting_gaps(&self, kept: &BTreeSet<&String>) -> BTreeMap<u64, Vec<(String, bool)>> {
        let mut turns = BTreeMap::<_, Vec<_>>::new();
        for (pattern, number) in self.patterns.iter().zip(0..) {
            // A stranger keeps every watch with a wildcard from being complete, and not only one as wide as this.
            let siblings = LazyCell::new(|| most_common_siblings(pattern, number, kept));
            let ended = self.gaps.iter().filter(|it| it.0 == *pattern).map(|it| (it.1, Some(it.2)));
            let standing = self.unsynced_since.get(pattern).copied().unwrap_or((!kept.is_empty()).then(Cue::default));
            for (since, end) in ended.chain(standing.map(|it| (it, None))) {
                let stranger = self.strangers.get(self.strangers.partition_point(|it| it.at + AT_ONCE < since.at));
                let lacks_any = stranger.is_some_and(|it| end.is_none_or(|end| it.line < end));
                let siblings = if lacks_any { siblings.clone() } else { Vec::new() };
                for topic in unrecorded_topic(pattern, number).into_iter().chain(siblings) {
                    turns.entry(since.line).or_default().push((topic.clone(), true));
                    end.into_iter().for_each(|line| turns.entry(line).or_default().push((topic.clone(), false)));
                }
            }
        }
        turns
    }
}

fn most_common_siblings(pattern: &str, number: u64, kept: &BTreeSet<&String>) -> Vec<String> {
    let mut counts = BTreeMap::<_, usize>::new();
    let selected = kept.iter().filter(|it| topic::matches(pattern, it));
    selected.flat_map(|it| unrecorded_siblings(it, number)).for_each(|it| *counts.entry(it).or_default() += 1);
    let mut siblings = Vec::from_iter(counts);
    siblings.sort_by_key(|it| Reverse(it.1));
    siblings.into_iter().take(MOST_SIBLINGS).map(|it| it.0).collect()
}
