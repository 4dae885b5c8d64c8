//! Events as text or JSON.

use std::io::{self, Write};

use base64::prelude::{BASE64_STANDARD, Engine};
use lineside::{Cause, Event, Source};
use serde::Serialize;

#[derive(Clone, Copy)]
pub enum Format {
    /// A message's topic and text on one line, with anything that could upset a terminal escaped.
    Text,
    /// A message's bytes and a newline.
    Raw,
    Json,
}

impl Format {
    /// Notices go to standard error, except in JSON.
    pub fn write(self, event: Event<'_>, out: &mut impl Write) -> io::Result<()> {
        match (self, event) {
            (Self::Json, _) => serde_json::to_writer(&mut *out, &Json::of(event))?,
            (Self::Raw, Event::Message(message)) => out.write_all(message.payload)?,
            (Self::Text, Event::Message(message)) => match str::from_utf8(message.payload) {
                Ok(text) if !text.contains(char::is_control) => write!(out, "{} {text}", message.topic)?,
                _ => write!(out, "{} {}", message.topic, message.payload.escape_ascii())?,
            },
            (_, notice) => {
                // Keeps the order on a terminal.
                out.flush()?;
                return io::stderr().write_all(describe(notice).as_bytes());
            }
        }
        out.write_all(b"\n")
    }
}

fn describe(event: Event<'_>) -> String {
    let what = match event {
        Event::Message(message) => format!("sent {} {}", message.stream, message.seq.0),
        Event::Loss(loss) => {
            let (stream, first) = (loss.stream, loss.first.0);
            let why = match loss.cause {
                Cause::Expired => "they left the window",
                Cause::PublisherGone => "the publisher is gone",
            };
            match loss.last {
                Some(last) => format!("LOST messages {first} to {} of {stream}: {why}", last.0),
                None => format!("may have LOST messages of {stream} from {first} on: {why}"),
            }
        }
        Event::NewEpoch(_) => "is live".to_owned(),
        Event::Silent(_) => "has gone silent".to_owned(),
        Event::Back(_) => "is back".to_owned(),
        Event::Closed(_) => "has closed".to_owned(),
        Event::NameConflict(_) => "shares its name with another live process".to_owned(),
    };
    let (_, source) = kind_and_source(event);
    format!("# {} (epoch {}) {what}\n", source.publisher, source.epoch)
}

fn kind_and_source(event: Event<'_>) -> (&'static str, Source<'_>) {
    match event {
        Event::Message(message) => ("message", message.source),
        Event::Loss(loss) => ("loss", loss.source),
        Event::NewEpoch(source) => ("new_epoch", source),
        Event::Silent(source) => ("silent", source),
        Event::Back(source) => ("back", source),
        Event::Closed(source) => ("closed", source),
        Event::NameConflict(source) => ("name_conflict", source),
    }
}

#[derive(Serialize)]
pub struct Json<'a> {
    event: &'static str,
    publisher: &'a str,
    /// In hexadecimal, since many JSON readers round 64-bit numbers.
    epoch: String,
    #[serde(flatten)]
    details: Option<Details<'a>>,
}

#[derive(Serialize)]
#[serde(untagged)]
enum Details<'a> {
    Text { topic: &'a str, stream: &'a str, seq: u64, payload: &'a str },
    Binary { topic: &'a str, stream: &'a str, seq: u64, payload_base64: String },
    Loss { stream: &'a str, first: u64, last: Option<u64>, cause: &'static str },
}

impl<'a> Json<'a> {
    pub fn of(event: Event<'a>) -> Self {
        let details = match event {
            Event::Message(message) => {
                let (topic, stream, seq) = (message.topic, message.stream, message.seq.0);
                Some(match str::from_utf8(message.payload) {
                    Ok(payload) => Details::Text { topic, stream, seq, payload },
                    Err(_) => {
                        Details::Binary { topic, stream, seq, payload_base64: BASE64_STANDARD.encode(message.payload) }
                    }
                })
            }
            Event::Loss(loss) => Some(Details::Loss {
                stream: loss.stream,
                first: loss.first.0,
                last: loss.last.map(|last| last.0),
                cause: match loss.cause {
                    Cause::Expired => "expired",
                    Cause::PublisherGone => "publisher_gone",
                },
            }),
            _ => None,
        };
        let (event, source) = kind_and_source(event);
        Self { event, publisher: source.publisher, epoch: source.epoch.to_string(), details }
    }
}

#[cfg(test)]
mod tests {
    use lineside::{Epoch, Loss, Message, Seq, TopicId};

    use super::*;

    const SOURCE: Source<'_> = Source { publisher: "north", epoch: Epoch(0xab) };

    fn message(payload: &[u8]) -> Event<'_> {
        Event::Message(Message {
            source: SOURCE,
            topic: "a.b",
            topic_id: TopicId(0),
            stream: "a",
            seq: Seq(7),
            payload,
        })
    }

    fn written(format: Format, event: Event<'_>) -> String {
        let mut out = Vec::new();
        format.write(event, &mut out).unwrap();
        String::from_utf8(out).unwrap()
    }

    #[test]
    fn a_message_cannot_control_the_terminal() {
        assert_eq!(written(Format::Text, message("grün".as_bytes())), "a.b grün\n");
        assert_eq!(written(Format::Text, message(b"\x1b[2J\n")), "a.b \\x1b[2J\\n\n");
    }

    #[test]
    fn json_keeps_binary_payloads_and_open_ended_losses() {
        let head = r#""publisher":"north","epoch":"00000000000000ab""#;
        assert_eq!(
            written(Format::Json, message(b"\xff")).trim_end(),
            format!(r#"{{"event":"message",{head},"topic":"a.b","stream":"a","seq":7,"payload_base64":"/w=="}}"#)
        );
        let loss = Loss { source: SOURCE, stream: "a", first: Seq(8), last: None, cause: Cause::PublisherGone };
        assert_eq!(
            written(Format::Json, Event::Loss(loss)).trim_end(),
            format!(r#"{{"event":"loss",{head},"stream":"a","first":8,"last":null,"cause":"publisher_gone"}}"#)
        );
    }
}
