//! The keys on which the publishers of one topic differ.
//!
//! What a desk gives for such a key, and whether that is live, depends on who changed it when. Values do not show that.

use std::collections::{BTreeMap, HashMap};
use std::time::Duration;

use anyhow::Result;

use super::script::Part;
use super::step::Step;
use crate::state_output::{StateLine, Stream};

/// A publisher's name, a topic, a key and its new value.
pub type Change = (String, String, String, Option<Vec<u8>>);

/// Each takes a round to play. Those beyond can sway only which value is given as disputed.
const MOST_CHANGES: usize = 16;

/// A publisher's name, the value that it gave a key, and when.
type Word = (String, Option<Vec<u8>>, Duration);

/// For each topic that more than one name keeps at some time, the changes of each key since they last agreed on it.
#[derive(Default)]
pub struct Contests(BTreeMap<String, BTreeMap<String, Vec<Word>>>);

impl Contests {
    pub fn among(parts: &[Part]) -> Self {
        let mut first_keepers = HashMap::new();
        let kept = parts.iter().flat_map(|part| part.first_sums.keys().map(|topic| (topic, &part.name)));
        let shared = kept.filter(|&(topic, name)| *first_keepers.entry(topic).or_insert(name) != name);
        Self(shared.map(|it| (it.0.clone(), BTreeMap::new())).collect())
    }

    pub fn is_shared(&self, topic: &str) -> bool {
        self.0.contains_key(topic)
    }

    /// For a change of a shared topic, returns the step that keeps it in order at any speed.
    pub fn note(&mut self, at: Duration, line: &StateLine) -> Result<Option<Step>> {
        let Some(Stream { publisher, topic, .. }) = line.stream() else { return Ok(None) };
        let Some(keys) = self.0.get_mut(topic) else { return Ok(None) };
        let (key, value) = match line {
            StateLine::Put { key, value, .. } => (key, Some(value.bytes()?)),
            StateLine::Delete { key, .. } => (key, None),
            _ => return Ok(None),
        };
        let words = keys.entry(key.clone()).or_default();
        let gap = words.iter().rfind(|it| it.0 != *publisher).map_or(Duration::ZERO, |it| at.saturating_sub(it.2));
        let step = Step::KeepOrder { place: (topic.clone(), key.clone()), publisher: publisher.clone(), gap };
        words.push((publisher.clone(), value, at));
        let most = if agree(words) { 0 } else { MOST_CHANGES };
        if most == 0 && matches!(line, StateLine::Delete { .. }) {
            keys.remove(key);
            return Ok(Some(step));
        }
        while words.len() > most
            && let Some(at) = (0..words.len()).find(|&at| later_of(words, at).any(|it| it.1.is_some()))
        {
            words.remove(at);
        }
        Ok(Some(step))
    }

    /// The changes that bring desks to the same view of each such key, in rounds with one change of a key at most.
    /// `keeps` says whether a name still has a topic.
    pub fn rounds(&self, keeps: impl Fn(&str, &str) -> bool) -> Vec<Vec<Change>> {
        let mut rounds = Vec::<Vec<_>>::new();
        for (topic, keys) in &self.0 {
            for (key, words) in keys {
                let words = Vec::from_iter(words.iter().filter(|it| keeps(&it.0, topic)).cloned());
                if !agree(&words) {
                    rounds.resize(rounds.len().max(words.len()), Vec::new());
                    for (round, (name, value, _)) in rounds.iter_mut().zip(words) {
                        round.push((name, topic.clone(), key.clone(), value));
                    }
                }
            }
        }
        rounds
    }
}

/// Whether each publisher's last word is the same.
fn agree(words: &[Word]) -> bool {
    (0..words.len()).all(|at| words[at].1 == words[words.len() - 1].1 || later_of(words, at).next().is_some())
}

/// What the publisher of this word has said since.
fn later_of(words: &[Word], at: usize) -> impl Iterator<Item = &Word> {
    words[at + 1..].iter().filter(move |it| it.0 == words[at].0)
}
