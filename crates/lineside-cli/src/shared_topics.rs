//! What `watch` and `replay` add to lines of text where several publishers keep one topic.

use std::collections::{HashMap, HashSet};
use std::io::{self, Write};

use lineside_recording::state_output::{StateLine, harmless};

/// The publishers of each topic.
#[derive(Default)]
pub struct Keepers(HashMap<String, HashSet<String>>);

impl Keepers {
    /// As [`StateLine::write`]. But a key may outlive one publisher's delete, so on a shared topic that says whose it is.
    pub fn write(&mut self, line: &StateLine, as_json: bool, out: &mut impl Write) -> io::Result<()> {
        match line {
            StateLine::InStep { stream, .. } => {
                _ = self.0.entry(stream.topic.clone()).or_default().insert(stream.publisher.clone())
            }
            StateLine::Removed(stream)
                if self.0.get_mut(&stream.topic).is_some_and(|it| it.remove(&stream.publisher) && it.is_empty()) =>
            {
                self.0.remove(&stream.topic);
            }
            StateLine::Delete { stream, key, .. }
                if !as_json && self.0.get(&stream.topic).is_some_and(|it| it.len() > 1) =>
            {
                return writeln!(out, "{} {} deleted by {}", stream.topic, harmless(key.as_bytes()), stream.publisher);
            }
            _ => {}
        }
        line.write(as_json, out)
    }
}

/// The topics whose publishers have been said to disagree. A line of text does not say whose value it is.
#[derive(Default)]
pub struct Disputes(HashSet<String>);

impl Disputes {
    pub fn report(
        &mut self,
        lines: &[StateLine],
        is_disputed: impl Fn(&str, &str) -> bool,
        first_disputed_key: impl Fn(&str) -> Option<String>,
    ) {
        for line in lines {
            let (stream, changed) = match line {
                StateLine::Put { stream, key, .. } | StateLine::Delete { stream, key, .. } => (stream, Some(key)),
                // Only live values are in dispute, so one can begin with no change.
                StateLine::Fresh(stream) | StateLine::InStep { stream, .. } => (stream, None),
                _ => continue,
            };
            let disputed = match changed {
                _ if self.0.contains(&stream.topic) => None,
                Some(key) => is_disputed(&stream.topic, key).then(|| key.to_string()),
                None => first_disputed_key(&stream.topic),
            };
            if let Some(key) = disputed {
                crate::say(format_args!(
                    "# publishers of {} DISAGREE, first about {key:?}; choose with --expect",
                    stream.topic
                ));
                self.0.insert(stream.topic.clone());
            }
        }
    }
}
