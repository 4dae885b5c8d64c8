//! The lines of `pub --input jsonl`: what `sub --json` writes, or a bridge from another system.

use std::borrow::Cow;

use anyhow::{Context, Result, bail};
use base64::prelude::{BASE64_STANDARD, Engine};
use lineside_recording::event_output::NOTICES;
use serde::Deserialize;

use crate::role_options::Sign;

/// JSON may take six characters for a byte, and a line has other fields.
pub const LONGEST_LINE: usize = 6 * lineside::MAX_MESSAGE_BYTES + 4096;

#[derive(Debug, PartialEq)]
pub enum Item<'a> {
    Message {
        topic: Option<Cow<'a, str>>,
        number: Option<u64>,
        payload: Vec<u8>,
    },
    Retirement {
        topic: Cow<'a, str>,
        number: Option<u64>,
    },
    Sign(Sign),
    /// Whoever wrote the line did not get every message.
    Loss,
    /// Any other notice of `sub`.
    Notice,
}

#[derive(Deserialize)]
#[serde(expecting = "an object with a topic and a payload")]
struct Fields<'a> {
    event: Option<String>,
    #[serde(borrow)]
    topic: Option<Cow<'a, str>>,
    number: Option<u64>,
    payload: Option<String>,
    #[serde(borrow)]
    payload_base64: Option<Cow<'a, str>>,
}

pub fn parse(line: &[u8]) -> Result<Item<'_>> {
    if lineside_seal::is_blank(line) {
        return Ok(Item::Sign(Sign::Alive));
    }
    let Fields { event, topic, number, payload, payload_base64 } = serde_json::from_slice(line)?;
    let payload = match (payload, payload_base64) {
        (Some(_), Some(_)) => bail!("it has both `payload` and `payload_base64`"),
        (Some(text), None) => Some(text.into_bytes()),
        (None, encoded) => {
            encoded.map(|it| BASE64_STANDARD.decode(&*it)).transpose().context("`payload_base64` is not base64")?
        }
    };
    Ok(match (event.as_deref().unwrap_or("message"), payload) {
        ("message", Some(payload)) => Item::Message { topic, number, payload },
        ("message", None) => bail!("it has neither `payload` nor `payload_base64`"),
        (event, Some(_)) => bail!("it has a payload, but its event is {event:?} and not \"message\""),
        ("put" | "delete", _) => bail!("it is a change of keyed state, which `pub` cannot publish"),
        ("retired", _) => Item::Retirement { topic: topic.context("it has no `topic`")?, number },
        ("source_gone", _) => Item::Sign(Sign::Gone),
        ("skip", _) => Item::Sign(Sign::SkipTo(number.context("it has no `number`")?)),
        ("end", _) => Item::Sign(Sign::End),
        ("loss", _) => Item::Loss,
        (event, _) if NOTICES.contains(&event) => Item::Notice,
        (event, _) => bail!("its event, {event:?}, is not one that `pub` knows, and it has no payload"),
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_line_that_could_hide_a_message_is_refused() {
        for line in [
            r#"{"topic":"a"}"#,
            r#"{"topic":"a","data":"x"}"#,
            r#"{"topic":"a","payload":{"x":1}}"#,
            r#"{"topic":"a","payload":"x","payload_base64":"eA=="}"#,
            r#"{"topic":"a","payload_base64":"x!"}"#,
            r#"{"event":"mesage","topic":"a","payload":"x"}"#,
            r#"{"event":"departure","train":"1A01"}"#,
            r#"{"event":"retire","topic":"a"}"#,
            r#"{"event":"put","topic":"a","key":"k","value":"x"}"#,
            r#"{"topic":"a","payload":"x"} {"topic":"a","payload":"y"}"#,
            r#"{"topic":"a","payload":"x"#,
            r#"{"topic":"a","payload":"x","number":-1}"#,
        ] {
            assert!(parse(line.as_bytes()).is_err(), "{line}");
        }
    }
}
