//! The changes of state that a recorder's subscriber has, and its watcher does not give.
//!
//! A watcher gets what came before it was in step only as a sum, and nothing of a life that it does not follow.
//! A change is known by its number and content, since numbers can begin again. It is written as often as it was sent.

use std::collections::{BTreeMap, HashMap};
use std::hash::{BuildHasher, Hash, RandomState};

use anyhow::Result;
use lineside_proto::{Epoch, Message, TopicKind};

use crate::state_output::StateLine;

/// A change that comes after so many others have been counted may be written twice.
const LEAST_REMEMBERED: usize = 400_000;

#[derive(Default)]
pub struct PassedOver {
    /// By the digest of the publisher and the topic.
    in_step: HashMap<u64, Followed>,
    arrived: Vec<Arrival>,
    /// How often each change has been written, and how often it has been sent.
    counts: Counts,
    hasher: RandomState,
}

struct Followed {
    epoch: Epoch,
    reached: u64,
    /// The changes that the watcher has yet to give, unless it falls out of step first.
    ahead: BTreeMap<u64, Vec<Arrival>>,
}

struct Arrival {
    line: StateLine,
    seq: u64,
    epoch: Epoch,
}

impl PassedOver {
    pub fn note_change(&mut self, message: Message<'_>) {
        let line = StateLine::early(&message).filter(|_| message.kind == TopicKind::State);
        self.arrived.extend(line.map(|line| Arrival { line, seq: message.seq.0, epoch: message.source.epoch }));
    }

    pub fn note_update(&mut self, line: &StateLine) -> Result<()> {
        let Some(stream) = line.stream() else { return Ok(()) };
        let (place, epoch) = (self.place_of(line), stream.epoch()?);
        let ended = match *line {
            StateLine::Put { seq: Some(seq), .. } | StateLine::Delete { seq: Some(seq), .. } => {
                *self.counts.of(self.digest_of(line)) += 1;
                if let Some(followed) = self.in_step.get_mut(&place) {
                    followed.reached = seq;
                    self.arrived.extend(followed.ahead.extract_if(..=seq, |_, _| true).flat_map(|it| it.1));
                }
                None
            }
            StateLine::InStep { seq, .. } => {
                self.in_step.insert(place, Followed { epoch, reached: seq, ahead: BTreeMap::new() })
            }
            StateLine::OutOfDate { .. } | StateLine::Removed(_) => self.in_step.remove(&place),
            _ => None,
        };
        if let Some(ended) = ended {
            self.arrived.splice(..0, ended.ahead.into_values().flatten());
        }
        Ok(())
    }

    /// The last change that the watcher has given of this line's stream.
    pub fn reached(&self, line: &StateLine) -> u64 {
        self.in_step.get(&self.place_of(line)).map_or(0, |it| it.reached)
    }

    /// To be called after the watcher's updates, which may have some of them after all.
    pub fn take(&mut self) -> Vec<StateLine> {
        let mut lines = Vec::new();
        for arrival in std::mem::take(&mut self.arrived) {
            let followed = self.in_step.get_mut(&self.place_of(&arrival.line));
            match followed.filter(|it| arrival.seq > it.reached && arrival.epoch == it.epoch) {
                Some(followed) => followed.ahead.entry(arrival.seq).or_default().push(arrival),
                None => lines.extend(self.is_unwritten(&arrival).then_some(arrival.line)),
            }
        }
        lines
    }

    fn is_unwritten(&mut self, arrival: &Arrival) -> bool {
        let change = self.digest_of(&arrival.line);
        let sent = self.counts.of(self.hasher.hash_one(("sent", change)));
        *sent += 1;
        let (sent, written) = (*sent, self.counts.of(change));
        std::mem::replace(written, sent.max(*written)) < sent
    }

    fn place_of(&self, line: &StateLine) -> u64 {
        self.digest_with(line, ())
    }

    fn digest_of(&self, line: &StateLine) -> u64 {
        match line {
            StateLine::Put { key, seq, value, .. } => self.digest_with(line, (*seq, key, Some(value))),
            StateLine::Early { key, seq, value: Some(value), .. } => {
                self.digest_with(line, (Some(*seq), key, Some(value)))
            }
            StateLine::Delete { key, seq, .. } => self.digest_with(line, (*seq, key)),
            StateLine::Early { key, seq, value: None, .. } => self.digest_with(line, (Some(*seq), key)),
            _ => unreachable!("it is a change"),
        }
    }

    fn digest_with(&self, line: &StateLine, more: impl Hash) -> u64 {
        self.hasher.hash_one((line.stream().map(|it| (&it.publisher, &it.topic)), more))
    }
}

/// Counts by digest. Those that have gone unused for longest are forgotten.
#[derive(Default)]
struct Counts {
    recent: HashMap<u64, u32>,
    older: HashMap<u64, u32>,
}

impl Counts {
    fn of(&mut self, digest: u64) -> &mut u32 {
        if self.recent.len() == LEAST_REMEMBERED {
            std::mem::swap(&mut self.recent, &mut self.older);
            self.recent.clear();
        }
        self.recent.entry(digest).or_insert_with(|| self.older.get(&digest).copied().unwrap_or(0))
    }
}

#[cfg(test)]
mod tests {
    use lineside_proto::{Seq, Source};
    use lineside_state::Change;

    use super::*;

    /// The numbers and values that are written once the subscriber has had these in a run of a feed.
    fn written(passed_over: &mut PassedOver, run: u64, changes: &[(u64, &str)]) -> Vec<String> {
        for &(number, value) in changes {
            let mut payload = Vec::new();
            Change { key: "N17", value: Some(value.as_bytes()) }.write(&mut payload);
            let mut message =
                Message::new(Source { publisher: "box", epoch: Epoch(run) }, "a", "a", Seq(number), &payload);
            message.kind = TopicKind::State;
            passed_over.note_change(message);
        }
        let lines = passed_over.take().into_iter().map(|it| serde_json::to_value(it).unwrap());
        lines.map(|it| format!("{} {} {}", it["publisher"], it["seq"], it["value"]).replace('"', "")).collect()
    }

    fn update(passed_over: &mut PassedOver, fields: &str) {
        let line = format!(r#"{{"publisher":"box","epoch":"9","topic":"a",{fields}}}"#);
        passed_over.note_update(&serde_json::from_str(&line).unwrap()).unwrap();
    }

    #[test]
    fn each_change_of_a_feed_that_the_watcher_does_not_give_is_written_once() {
        let it = &mut PassedOver::default();
        assert_eq!(written(it, 9, &[(1, "clear"), (2, "danger")]), ["box 1 clear", "box 2 danger"]);
        update(it, r#""event":"in_step","seq":3"#);
        assert_eq!(written(it, 9, &[(3, "x"), (4, "y"), (5, "z")]), ["box 3 x"]);
        update(it, r#""event":"put","seq":4,"key":"N17","value":"y""#);
        update(it, r#""event":"out_of_date","cause":"loss""#);
        assert_eq!(written(it, 9, &[]), ["box 5 z"]);
    }

    #[test]
    fn nothing_is_kept_of_a_topic_that_has_ended() {
        for end in [r#""event":"out_of_date","cause":"retired""#, r#""event":"removed""#] {
            let it = &mut PassedOver::default();
            update(it, r#""event":"in_step","seq":3"#);
            update(it, end);
            update(it, r#""event":"delete","key":"N17""#);
            assert!(it.in_step.is_empty());
        }
    }

    #[test]
    fn a_feed_that_begins_again_with_the_same_changes_has_them_written_again() {
        let it = &mut PassedOver::default();
        for run in 1..=2 {
            assert_eq!(written(it, run, &[(1, "clear")]), ["box 1 clear"]);
        }
    }
}
