//! Events as text or JSON.

use std::io::{self, Write};

use base64::prelude::{BASE64_STANDARD, Engine};
use lineside_proto::{Cause, Deafness, Event, Loss, Source};
use serde::Serialize;

use crate::message_json;
use crate::span;
use crate::state_output::StateLine;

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
        if let (Self::Text | Self::Json, Event::Message(message)) = (self, event)
            && let Some(change) = StateLine::of_message(&message)
        {
            return change.write(matches!(self, Self::Json), out);
        }
        match (self, event) {
            (Self::Json, Event::Message(message)) => message_json::write(out, None, &message)?,
            (Self::Json, _) => serde_json::to_writer(&mut *out, &Json::of(event))?,
            (Self::Raw, Event::Message(message)) => out.write_all(message.payload)?,
            (Self::Text, Event::Message(message)) => match str::from_utf8(message.payload) {
                Ok(text) if is_plain_ascii(text) || !text.contains(char::is_control) => {
                    [message.topic, " ", text].iter().try_for_each(|part| out.write_all(part.as_bytes()))?;
                }
                _ => write!(out, "{} {}", message.topic, message.payload.escape_ascii())?,
            },
            (_, notice) => {
                // Keeps the order on a terminal.
                out.flush()?;
                crate::say(describe(notice));
                return Ok(());
            }
        }
        out.write_all(b"\n")
    }
}

/// With no early exit, so that the compiler tests many bytes at once.
fn is_plain_ascii(text: &str) -> bool {
    text.bytes().fold(true, |all, byte| all & (b' '..=b'~').contains(&byte))
}

fn describe(event: Event<'_>) -> String {
    let what = match event {
        Event::Message(message) => format!("sent {} {}", message.stream, message.seq.0),
        Event::Loss(loss) => {
            let (stream, first) = (loss.stream, loss.first.0);
            let why = match loss.cause {
                Cause::Expired => "they left the window, or the history",
                Cause::PublisherGone if loss.last.is_none() => "the publisher is gone, or cannot be reached",
                Cause::PublisherGone => "the publisher is gone",
                Cause::NoMember => "no member of the feed has them",
                Cause::Overtaken => "later ones came first",
                Cause::Refused => "publishers_file refuses them",
                Cause::TooOld => "they could not come within max_age",
                Cause::Unsubscribed => "the topic was dropped while it was behind",
                Cause::Overdue => "they are over a window late",
                Cause::Overloaded => "this subscriber cannot catch up",
                _ => "they cannot be repaired",
            };
            let which = loss.topic.map_or(String::new(), |topic| format!("those of {topic} among "));
            match loss.last {
                Some(last) => format!("LOST {which}messages {first} to {} of {stream}: {why}", last.0),
                None if stream == Loss::UNNAMED => format!("may have LOST messages of topics not known here: {why}"),
                None => format!("may have LOST messages of {stream} from {first} on: {why}"),
            }
        }
        Event::NewEpoch(_) => "is live".to_owned(),
        Event::Silent(_) => "has gone silent".to_owned(),
        Event::SpareLost(_) => "is not live, so its feed has LOST A SPARE".to_owned(),
        Event::SpareBack(_) => "is a live member of its feed again".to_owned(),
        Event::Disagreement(it) => format!("DISAGREES with another member about message {} of {}", it.seq.0, it.topic),
        Event::Refused(it) => format!("at {} is REFUSED: it may not publish {}", it.host, it.topic),
        Event::Retired(it) => format!("has retired {}", it.topic),
        Event::Back(_) => "is back".to_owned(),
        Event::Closed(_) => "has closed".to_owned(),
        Event::NameConflict(_) => "shares its name with another live process".to_owned(),
        Event::Unicast(_) => "sends copies by unicast, since its multicast does not arrive".to_owned(),
        Event::OverBudget(_) => {
            "sends NOTHING: its multicast does not arrive, and its unicast_budget is spent".to_owned()
        }
        Event::OtherFormat(_) => "speaks ANOTHER WIRE FORMAT, so nothing of it is delivered".to_owned(),
        Event::Multicast(_) => "is heard by multicast again".to_owned(),
        Event::Behind(it) if it.topic == Loss::UNNAMED => {
            "any topic may be BEHIND: some names may be missing".to_owned()
        }
        Event::Behind(it) => format!("{} is BEHIND, by {}", it.topic, span(it.lag)),
        Event::Current(it) if it.topic == Loss::UNNAMED => "no names are missing".to_owned(),
        Event::Current(it) => format!("{} is current", it.topic),
        Event::PathDown(path, fault) => format!("has its PATH DOWN on {}: {fault}", path.interface),
        Event::PathUp(path) => format!("has its path up again on {}", path.interface),
        Event::Deaf(why) => why.to_string(),
        Event::Hearing => "a publisher is heard".to_owned(),
        Event::Blackout(length) => {
            format!(
                "nobody was heard for {}, or somebody never answered: a publisher that came and went in that time would have been missed",
                span(length)
            )
        }
        other => format!("{other:?}"),
    };
    match kind_and_source(event) {
        (_, Some(source)) => format!("# {} (epoch {}) {what}", source.publisher, source.epoch),
        (_, None) => format!("# {what}"),
    }
}

/// The events that say nothing of any one message, as JSON names them.
pub const NOTICES: [&str; 21] = [
    "new_epoch",
    "silent",
    "back",
    "closed",
    "name_conflict",
    "unicast",
    "over_budget",
    "multicast",
    "other_format",
    "path_down",
    "path_up",
    "spare_lost",
    "spare_back",
    "disagreement",
    "refused",
    "behind",
    "current",
    "deaf",
    "hearing",
    "blackout",
    "other",
];

fn kind_and_source(event: Event<'_>) -> (&'static str, Option<Source<'_>>) {
    match event {
        Event::Message(message) => ("message", Some(message.source)),
        Event::Loss(loss) => ("loss", Some(loss.source)),
        Event::NewEpoch(source) => ("new_epoch", Some(source)),
        Event::Silent(source) => ("silent", Some(source)),
        Event::Back(source) => ("back", Some(source)),
        Event::Closed(source) => ("closed", Some(source)),
        Event::NameConflict(source) => ("name_conflict", Some(source)),
        Event::Unicast(source) => ("unicast", Some(source)),
        Event::OverBudget(source) => ("over_budget", Some(source)),
        Event::Multicast(source) => ("multicast", Some(source)),
        Event::OtherFormat(source) => ("other_format", Some(source)),
        Event::PathDown(path, _) => ("path_down", Some(path.source)),
        Event::PathUp(path) => ("path_up", Some(path.source)),
        Event::SpareLost(source) => ("spare_lost", Some(source)),
        Event::SpareBack(source) => ("spare_back", Some(source)),
        Event::Disagreement(it) => ("disagreement", Some(it.source)),
        Event::Refused(it) => ("refused", Some(it.source)),
        Event::Retired(it) => ("retired", Some(it.source)),
        Event::Behind(_) => ("behind", None),
        Event::Current(_) => ("current", None),
        Event::Deaf(_) => ("deaf", None),
        Event::Hearing => ("hearing", None),
        Event::Blackout(_) => ("blackout", None),
        _ => ("other", None),
    }
}

#[derive(Serialize)]
pub struct Json<'a> {
    event: &'static str,
    #[serde(skip_serializing_if = "Option::is_none")]
    publisher: Option<&'a str>,
    /// In hexadecimal, since many JSON readers round 64-bit numbers.
    #[serde(skip_serializing_if = "Option::is_none")]
    epoch: Option<String>,
    #[serde(flatten)]
    details: Option<Details<'a>>,
}

#[derive(Serialize)]
#[serde(untagged)]
enum Details<'a> {
    Text {
        topic: &'a str,
        stream: &'a str,
        seq: u64,
        age_us: u64,
        payload: &'a str,
    },
    Binary {
        topic: &'a str,
        stream: &'a str,
        seq: u64,
        age_us: u64,
        payload_base64: String,
    },
    Loss {
        stream: &'a str,
        #[serde(skip_serializing_if = "Option::is_none")]
        topic: Option<&'a str>,
        first: u64,
        last: Option<u64>,
        cause: &'static str,
    },
    Behind {
        topic: &'a str,
        lag_us: u64,
    },
    Topic {
        topic: &'a str,
    },
    Numbered {
        topic: &'a str,
        seq: u64,
    },
    Refused {
        host: &'a str,
        topic: &'a str,
    },
    Deaf {
        cause: &'static str,
    },
    Path {
        interface: &'a str,
        #[serde(skip_serializing_if = "Option::is_none")]
        cause: Option<&'static str>,
    },
    Blackout {
        length_us: u64,
    },
}

impl<'a> Json<'a> {
    pub fn of(event: Event<'a>) -> Self {
        let details = match event {
            Event::Message(message) => {
                let (topic, stream, seq, age_us) =
                    (message.topic, message.stream, message.seq.0, message.age.as_micros() as u64);
                Some(match str::from_utf8(message.payload) {
                    Ok(payload) => Details::Text { topic, stream, seq, age_us, payload },
                    Err(_) => Details::Binary {
                        topic,
                        stream,
                        seq,
                        age_us,
                        payload_base64: BASE64_STANDARD.encode(message.payload),
                    },
                })
            }
            Event::Loss(loss) => Some(Details::Loss {
                stream: loss.stream,
                topic: loss.topic,
                first: loss.first.0,
                last: loss.last.map(|last| last.0),
                cause: match loss.cause {
                    Cause::Expired => "expired",
                    Cause::PublisherGone => "publisher_gone",
                    Cause::Overtaken => "overtaken",
                    Cause::NoMember => "no_member",
                    Cause::Refused => "refused",
                    Cause::TooOld => "too_old",
                    Cause::Unsubscribed => "unsubscribed",
                    Cause::Overdue => "overdue",
                    Cause::Overloaded => "overloaded",
                    _ => "other",
                },
            }),
            Event::Behind(it) => Some(Details::Behind { topic: it.topic, lag_us: it.lag.as_micros() as u64 }),
            Event::Disagreement(it) => Some(Details::Numbered { topic: it.topic, seq: it.seq.0 }),
            Event::Refused(it) => Some(Details::Refused { host: it.host, topic: it.topic }),
            Event::Current(it) => Some(Details::Topic { topic: it.topic }),
            Event::Retired(it) if it.seq.0 > 0 => Some(Details::Numbered { topic: it.topic, seq: it.seq.0 }),
            Event::Retired(it) => Some(Details::Topic { topic: it.topic }),
            Event::Blackout(length) => Some(Details::Blackout { length_us: length.as_micros() as u64 }),
            Event::PathDown(path, fault) => {
                Some(Details::Path { interface: path.interface, cause: Some(fault.name()) })
            }
            Event::PathUp(path) => Some(Details::Path { interface: path.interface, cause: None }),
            Event::Deaf(Deafness::OtherKey) => Some(Details::Deaf { cause: "other_key" }),
            Event::Deaf(_) => Some(Details::Deaf { cause: "no_publisher" }),
            _ => None,
        };
        let (event, source) = kind_and_source(event);
        Self { event, publisher: source.map(|it| it.publisher), epoch: source.map(|it| it.epoch.to_string()), details }
    }
}

#[cfg(test)]
mod tests {
    use lineside_proto::{Epoch, Message, Seq};

    use super::*;

    const SOURCE: Source<'_> = Source { publisher: "north", epoch: Epoch(0xab) };

    fn message(payload: &[u8]) -> Event<'_> {
        Event::Message(Message::new(SOURCE, "a.b", "a", Seq(7), payload))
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
            format!(
                r#"{{"event":"message",{head},"topic":"a.b","stream":"a","seq":7,"age_us":0,"payload_base64":"/w=="}}"#
            )
        );
        let loss = Loss::new(SOURCE, "a", Seq(8), None, Cause::PublisherGone);
        assert_eq!(
            written(Format::Json, Event::Loss(loss)).trim_end(),
            format!(r#"{{"event":"loss",{head},"stream":"a","first":8,"last":null,"cause":"publisher_gone"}}"#)
        );
    }

    #[test]
    fn the_description_of_a_loss_of_one_topic_names_the_topic() {
        let mut loss = Loss::new(SOURCE, "a", Seq(2), Some(Seq(8)), Cause::Overtaken);
        loss.topic = Some("a.b");
        assert!(describe(Event::Loss(loss)).contains("LOST those of a.b among messages 2 to 8 of a:"));
    }
}
