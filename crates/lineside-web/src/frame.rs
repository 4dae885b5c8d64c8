//! What a browser is sent, as JSON.

use base64::prelude::{BASE64_STANDARD, Engine};
use lineside::Entry;
use serde::Serialize;
use serde_json::value::RawValue;

#[derive(Serialize)]
pub struct Frame<'a> {
    /// When all this was true, by the hub's clock.
    pub at_ms: u64,
    /// Only in a connection's first frame: when its request came, by the same clock.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub opened_ms: Option<u64>,
    /// Only there too: which clock that is.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub clock: Option<u32>,
    /// It replaces every entry that the browser has.
    pub is_whole: bool,
    #[serde(flatten)]
    pub standing: &'a Standing,
    pub entries: Vec<Row<'a>>,
    /// Topics and keys.
    pub deleted: Vec<[&'a str; 2]>,
    pub events: &'a [Box<RawValue>],
}

/// The answer to `/time`.
#[derive(Serialize)]
pub struct Reading {
    pub clock: u32,
    pub now_ms: u64,
}

/// How far the picture can be trusted.
#[derive(Default, Serialize)]
pub struct Standing {
    /// No topic of state is missing or out of step.
    pub is_complete: bool,
    /// A publisher is heard, and no topic is behind.
    pub is_fresh: bool,
    pub waiting_for: Vec<String>,
}

#[derive(Serialize)]
pub struct Row<'a> {
    pub topic: &'a str,
    pub key: &'a str,
    #[serde(flatten)]
    pub cell: &'a Cell,
}

#[derive(Debug, PartialEq, Serialize)]
pub struct Cell {
    pub publisher: String,
    #[serde(flatten)]
    pub value: Value,
    pub is_live: bool,
}

#[derive(Debug, PartialEq, Serialize)]
pub enum Value {
    #[serde(rename = "value")]
    Text(String),
    #[serde(rename = "value_base64")]
    Binary(String),
}

impl From<Entry<'_>> for Cell {
    fn from(entry: Entry<'_>) -> Self {
        let value = match str::from_utf8(entry.value) {
            Ok(text) => Value::Text(text.to_owned()),
            Err(_) => Value::Binary(BASE64_STANDARD.encode(entry.value)),
        };
        Self { publisher: entry.publisher.to_owned(), value, is_live: entry.is_live }
    }
}

impl Frame<'_> {
    pub fn to_json(&self) -> String {
        serde_json::to_string(self).expect("it has only strings for keys")
    }
}
