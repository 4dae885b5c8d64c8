//! Whether a watch has missed any changes, and been given only their sum.

use std::collections::{HashMap, HashSet};

use anyhow::Result;
use lineside::{Epoch, Source};
use lineside_proto::topic;
use lineside_recording::state_output::{Cause, StateLine};

/// A name that is used again after so many others were removed may pass for one that has missed changes.
const MOST_REMOVED: usize = 1 << 18;

/// A publisher's name, and a topic.
type Place = (String, String);

#[derive(Default)]
pub struct Gaps {
    /// Each pattern, and whether it has had its first state. Every change after that is owed.
    patterns: Vec<(String, bool)>,
    streams: HashMap<Place, Followed>,
    /// A retired name that is soon declared again goes on from its last number.
    removed: HashMap<Place, (Epoch, u64)>,
    pub has_any: bool,
}

#[derive(Default)]
struct Followed {
    reached: Option<(Epoch, u64)>,
    keys: HashSet<String>,
}

impl Gaps {
    pub fn new(patterns: &[String]) -> Self {
        Self { patterns: patterns.iter().map(|it| (it.clone(), false)).collect(), ..Self::default() }
    }

    /// `began_with_a_sum` is the watcher's word on the first state of a life's topic.
    pub fn note(
        &mut self,
        line: &StateLine,
        began_with_a_sum: impl Fn(Source<'_>, &str) -> Option<bool>,
    ) -> Result<()> {
        if let StateLine::Synced { pattern, .. } = line {
            self.patterns.iter_mut().for_each(|it| it.1 |= it.0 == *pattern);
        }
        self.has_any |= matches!(line, StateLine::Unreadable { .. });
        let Some(stream) = line.stream() else { return Ok(()) };
        let (place, epoch) = ((stream.publisher.clone(), stream.topic.clone()), stream.epoch()?);
        match line {
            StateLine::Put { key, seq, .. } | StateLine::Delete { key, seq, .. } => {
                let Followed { reached, keys } = self.streams.entry(place).or_default();
                _ = if matches!(line, StateLine::Put { .. }) { keys.insert(key.clone()) } else { keys.remove(key) };
                *reached = seq.map(|seq| (epoch, seq)).or(*reached);
            }
            &StateLine::InStep { seq, .. } => {
                let retired_at = self.removed.remove(&place).filter(|it| it.0 == epoch).map_or(0, |it| it.1);
                let is_owed =
                    self.patterns.iter().find(|it| topic::matches(&it.0, &stream.topic)).is_some_and(|it| it.1);
                let followed = self.streams.entry(place).or_default();
                // A life's first state surely hides nothing if each of its changes gave a value to a new key.
                let (source, keys) = (Source { publisher: &stream.publisher, epoch }, followed.keys.len() as u64);
                let hides_changes = began_with_a_sum(source, &stream.topic).unwrap_or(seq != keys)
                    && (retired_at == 0 || seq != retired_at + keys);
                self.has_any |= match followed.reached.replace((epoch, seq)) {
                    Some((former, last)) if former == epoch => last < seq,
                    Some(_) => hides_changes,
                    None => hides_changes && is_owed,
                };
            }
            StateLine::OutOfDate { cause: Cause::Loss, .. } => self.has_any = true,
            StateLine::Removed(_) | StateLine::OutOfDate { cause: Cause::Retired, .. } => {
                if self.removed.len() == MOST_REMOVED {
                    self.removed.clear();
                }
                self.removed.extend(self.streams.remove(&place).and_then(|it| it.reached).map(|it| (place, it)));
            }
            _ => {}
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use serde_json::{Value, json};

    use super::*;

    fn has_gap(lines: &[&[Value]]) -> bool {
        let mut gaps = Gaps::new(&["a".to_owned()]);
        for line in lines.concat() {
            let mut whole = json!({"publisher": "box", "epoch": "1", "topic": "a", "pattern": "a", "publishers": []});
            whole.as_object_mut().unwrap().extend(line.as_object().unwrap().clone());
            gaps.note(&serde_json::from_value(whole).unwrap(), |_, _| None).unwrap();
        }
        gaps.has_any
    }

    /// One key, as the sum of so many changes.
    fn state(epoch: &str, changes: u64) -> [Value; 2] {
        [
            json!({"event": "put", "epoch": epoch, "key": "N17", "value": "danger"}),
            json!({"event": "in_step", "epoch": epoch, "seq": changes}),
        ]
    }

    #[test]
    fn a_later_lifes_first_state_is_a_gap_only_if_it_has_more_changes_than_keys() {
        let synced = [json!({"event": "synced"})];
        assert!(!has_gap(&[&state("1", 9), &synced, &state("2", 1)]));
        assert!(has_gap(&[&state("1", 3), &state("2", 3)]));
        assert!(!has_gap(&[&synced, &state("1", 1)]));
        assert!(has_gap(&[&synced, &state("1", 2)]));
    }

    #[test]
    fn a_retired_name_may_go_on_from_its_last_number_or_begin_again() {
        let (synced, removed) = ([json!({"event": "synced"})], [json!({"event": "removed"})]);
        let after = |changes| has_gap(&[&state("1", 9), &synced, &removed, &state("1", changes)]);
        assert_eq!([1, 2, 10, 11].map(after), [false, true, false, true]);
    }
}
