//! When each publisher last changed each key. What a desk makes of a key that several publishers have depends on their order,
//! and on deletes, so a segment's opening must have both, as a snapshot does.

use std::collections::{BTreeMap, HashMap};

use lineside_history::format::Time;

use crate::picture::Picture;
use crate::state_output::{StateLine, Value};

/// By topic and publisher.
#[derive(Default)]
pub(super) struct Dates(HashMap<(String, String), Keys>);

#[derive(Default)]
struct Keys {
    put_at: HashMap<String, Time>,
    /// Those that it has deleted and another publisher has. Desks ignore the delete of a key that is not there.
    deleted: BTreeMap<String, Deleted>,
}

struct Deleted {
    value: Value,
    put_at: Option<Time>,
    at: Time,
}

impl Dates {
    /// Takes each line before the picture does.
    pub fn note(&mut self, now: Time, line: &StateLine, picture: &Picture) {
        let date = |age_us: u64| now.saturating_sub(age_us.saturating_mul(1000));
        match line {
            StateLine::Put { stream, key, seq, age_us, .. } => {
                let keys = self.0.entry(stream.place()).or_default();
                keys.deleted.remove(key);
                // A single change has no age if it came at once.
                match (age_us.or(seq.map(|_| 0)).map(date), keys.put_at.get_mut(key)) {
                    (Some(at), Some(known)) => *known = at,
                    (Some(at), None) => _ = keys.put_at.insert(key.clone(), at),
                    (None, _) => _ = keys.put_at.remove(key),
                }
            }
            StateLine::Delete { stream, key, age_us, .. } => {
                let keys = self.0.entry(stream.place()).or_default();
                let (put_at, at) = (keys.put_at.remove(key), date(age_us.unwrap_or(0)));
                if let Some(value) = picture.value(stream, key).filter(|_| picture.has_elsewhere(stream, key)) {
                    keys.deleted.insert(key.clone(), Deleted { value: value.clone(), put_at, at });
                }
            }
            StateLine::DeletedEarlier { stream, key, age_us } if picture.value(stream, key).is_none() => {
                if let Some(value) = picture.value_elsewhere(stream, key).cloned() {
                    let (keys, at) = (self.0.entry(stream.place()).or_default(), date(*age_us));
                    keys.deleted.insert(key.clone(), Deleted { value, put_at: Some(at), at });
                }
            }
            StateLine::Removed(stream) => _ = self.0.remove(&stream.place()),
            _ => {}
        }
    }

    /// The picture's lines, with their ages at `now` and the deletes that still matter.
    pub fn lines(&mut self, now: Time, picture: &Picture) -> Vec<StateLine> {
        let (age_us, mut lines) = (|at: Time| now.saturating_sub(at) / 1000, Vec::new());
        for mut line in picture.clone().into_lines() {
            let keys = line.stream().and_then(|it| self.0.get_mut(&it.place()));
            match (&mut line, keys) {
                (StateLine::Put { key, age_us: age, .. }, Some(keys)) => {
                    *age = keys.put_at.get(key).copied().map(age_us)
                }
                (StateLine::InStep { stream, .. }, Some(keys)) => {
                    keys.deleted.retain(|key, _| picture.has_elsewhere(stream, key));
                    for (key, Deleted { value, put_at, at }) in &keys.deleted {
                        let (stream, key, value) = (|| stream.clone(), || key.clone(), value.clone());
                        let put = StateLine::Put {
                            stream: stream(),
                            key: key(),
                            seq: None,
                            value,
                            age_us: put_at.map(age_us),
                        };
                        let delete =
                            StateLine::Delete { stream: stream(), key: key(), seq: None, age_us: Some(age_us(*at)) };
                        lines.extend([put, delete]);
                    }
                }
                _ => {}
            }
            lines.push(line);
        }
        lines
    }
}
