//! The file that `record` writes and `replay` reads: JSON lines, so that `jq` and `grep` can read it too.
//!
//! The first line is a [`Header`]. Each of the rest is an event as `sub --json` prints it, or an update as
//! `watch --json` does, with `at_us`, the microseconds from the start to its delivery. The last is the event `end`,
//! which says whether the recorder was `behind`. A file without one was cut short. The event `member` says that an epoch
//! which an earlier line has named is a member of a feed. A [`Note`] says what else the recorder knew.

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::fs::File;
use std::io::{self, BufReader, Read, Write};
use std::path::Path;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, bail, ensure};
use base64::prelude::{BASE64_STANDARD, Engine};
use lineside_history::format::Time;
use lineside_proto::{
    Behind, Cause, Current, Deafness, Disagreement, Epoch, Event, Loss, Message, PathFault, Retired, Seq, Source,
};
use serde::{Deserialize, Serialize};

use crate::TopicFilter;
use crate::archive;
use crate::event_output::Json;
use crate::evidence::{Judge, Note};
use crate::lines::Lines;
use crate::message_json;
use crate::sink::Sink;
use crate::state_output::{self, StateLine};
use crate::timeline::{nanos, time_of};

pub const FORMAT: &str = "lineside-recording-1";

/// The largest message takes less, though each of its bytes is escaped in six.
const MAX_LINE_BYTES: usize = 8 * lineside_proto::MAX_MESSAGE_BYTES;

/// The default `behind_after` of the releases that did not record theirs.
const OLD_TOLERANCE: Duration = Duration::from_millis(250);

/// A line that is further ahead of this host's clock does not show that its recorder is running.
const MOST_SKEW: Duration = Duration::from_secs(1);

#[derive(Clone, Serialize, Deserialize)]
pub struct Header {
    pub format: String,
    pub bus: String,
    pub patterns: Vec<String>,
    /// On the wall clock, in RFC 3339.
    pub started: String,
    /// The writer's `behind_after`. It is absent if that was 51845137 or an earlier release, which wrote no notes.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    behind_after_us: Option<u64>,
    /// For an audit log: it has left out notices or updates, so its segments no longer open with all that stood.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_partial: bool,
}

impl Header {
    pub fn new(format: &str, bus: &str, patterns: Vec<String>, started: SystemTime, behind_after: Duration) -> Self {
        let started = humantime::format_rfc3339_micros(started.max(SystemTime::UNIX_EPOCH)).to_string();
        let behind_after_us = Some(nanos(behind_after) / 1000);
        Self { format: format.to_owned(), bus: bus.to_owned(), patterns, started, behind_after_us, is_partial: false }
    }

    pub(crate) fn started(&self) -> Option<SystemTime> {
        humantime::parse_rfc3339(&self.started).ok()
    }

    pub(crate) fn has_notes(&self) -> bool {
        self.behind_after_us.is_some()
    }

    /// How late a message may have been recorded, with no doubt about the time in between.
    pub(crate) fn tolerance(&self) -> Duration {
        self.behind_after_us.map_or(OLD_TOLERANCE, Duration::from_micros)
    }

    /// Whether the two can share a folder.
    pub(crate) fn is_like(&self, other: &Self) -> bool {
        let has_all = |one: &Self, other: &Self| other.patterns.iter().all(|it| one.patterns.contains(it));
        (&self.format, &self.bus) == (&other.format, &other.bus) && has_all(self, other) && has_all(other, self)
    }

    pub fn is_audit(&self) -> bool {
        self.format == crate::audit::FORMAT
    }
}

/// What one line holds.
#[derive(Clone, Copy)]
pub(crate) enum Item<'a> {
    Recorded(Recorded<'a>),
    Note(&'a Note),
}

impl<'a> Item<'a> {
    /// For a message or a single change of state: its topic, and how old it was when it was recorded.
    #[inline]
    pub fn age(self) -> Option<(&'a str, Duration)> {
        match self {
            Self::Recorded(Recorded::Event(Event::Message(it))) => Some((it.topic, it.age)),
            Self::Recorded(Recorded::State(
                StateLine::Put { stream, seq: Some(_), age_us: Some(age), .. }
                | StateLine::Delete { stream, seq: Some(_), age_us: Some(age), .. },
            )) => Some((&stream.topic, Duration::from_micros(*age))),
            _ => None,
        }
    }
}

/// What a subscriber or a watcher was handed.
#[derive(Clone, Copy)]
pub enum Recorded<'a> {
    Event(Event<'a>),
    State(&'a StateLine),
}

impl<'a> Recorded<'a> {
    /// Whether it says that something was, or may have been, missed for good.
    pub fn is_loss(self) -> bool {
        matches!(
            self,
            Self::Event(Event::Loss(_) | Event::OtherFormat(_))
                | Self::State(StateLine::OutOfDate { cause: state_output::Cause::Loss, .. })
        )
    }

    /// The life that it is of, if it is a change of state, a message or the end of a topic, or tells of a life's coming or going.
    pub fn source(self) -> Option<Source<'a>> {
        match self {
            Self::Event(Event::Message(message)) => Some(message.source),
            Self::Event(Event::Loss(loss)) => Some(loss.source),
            Self::Event(Event::Retired(retired)) => Some(retired.source),
            Self::Event(
                Event::NewEpoch(it) | Event::Closed(it) | Event::Silent(it) | Event::Back(it) | Event::NameConflict(it),
            ) => Some(it),
            Self::Event(_) => None,
            Self::State(line) => {
                line.stream().and_then(|it| Some(Source { publisher: &it.publisher, epoch: it.epoch().ok()? }))
            }
        }
    }
}

/// Where a line is in its recording. Many may have one time.
#[derive(Clone, Copy, Default)]
pub struct Cue {
    pub at: Duration,
    pub line: u64,
    /// Present if the line is the [notice](Hole::notice) of one.
    pub hole: Option<Hole>,
}

/// A time of which an archive has nothing: its recorder was not running, or that part is damaged or has been deleted.
#[derive(Clone, Copy)]
pub struct Hole {
    pub from: SystemTime,
    pub until: SystemTime,
}

impl Hole {
    /// For an end of one that nothing records.
    pub const UNKNOWN: SystemTime = SystemTime::UNIX_EPOCH;

    /// What stands for it among the lines.
    pub fn notice() -> Recorded<'static> {
        let source = Source { publisher: "archive", epoch: Epoch(0) };
        Recorded::Event(Event::Loss(Loss::new(source, Loss::UNNAMED, Seq(1), None, Cause::Expired)))
    }
}

#[derive(Serialize)]
struct Timed<T> {
    at_us: u128,
    #[serde(flatten)]
    what: T,
}

pub fn write(out: &mut impl Write, at: Duration, recorded: Recorded<'_>) -> io::Result<()> {
    let at_us = at.as_micros();
    match recorded {
        Recorded::Event(Event::Message(it)) => message_json::write(out, Some(at_us as u64), &it)?,
        Recorded::Event(event) => serde_json::to_writer(&mut *out, &Timed { at_us, what: Json::of(event) })?,
        Recorded::State(what) => serde_json::to_writer(&mut *out, &Timed { at_us, what })?,
    }
    out.write_all(b"\n")
}

pub fn write_note(out: &mut impl Write, at: Duration, note: &Note) -> io::Result<()> {
    serde_json::to_writer(&mut *out, &Timed { at_us: at.as_micros(), what: note })?;
    out.write_all(b"\n")
}

pub fn write_member(out: &mut impl Write, at: Duration, Source { publisher, epoch }: Source<'_>) -> io::Result<()> {
    let publisher = serde_json::to_string(publisher)?;
    writeln!(out, r#"{{"at_us":{},"event":"member","publisher":{publisher},"epoch":"{epoch}"}}"#, at.as_micros())
}

pub fn write_end(out: &mut impl Write, at: Duration, is_behind: bool, was_cut_off: bool) -> io::Result<()> {
    let cut = if was_cut_off { r#","cut_off":true"# } else { "" };
    writeln!(out, r#"{{"at_us":{},"event":"end","behind":{is_behind}{cut}}}"#, at.as_micros())
}

/// What a writer's last line says.
#[derive(Clone, Copy)]
pub(crate) struct End {
    pub is_behind: bool,
    /// At some time its host was off the network while it heard no publisher, or some publishers were left out.
    pub was_cut_off: bool,
}

/// What one reading has shown.
pub(crate) struct Reading {
    /// The latest time that the recording has been shown to reach.
    pub reached: Time,
    /// The hole at which a replay onto a bus ends.
    pub last_hole: Option<Hole>,
    /// The visitor has stopped it.
    pub is_sated: bool,
    pub has_clock_steps: bool,
}

/// A recording, open at its next event.
pub struct Recording {
    pub header: Header,
    /// The members of feeds among the lines that have been read, each with its first epoch.
    pub members: BTreeMap<String, Epoch>,
    pub filter: TopicFilter,
    /// For a pipe, which may follow a recorder for ever: when it was opened, by the wall clock.
    pub(crate) piped_at: Option<Time>,
    input: Input,
}

enum Input {
    Lines(Lines<BufReader<Box<dyn Read>>>),
    Archive(archive::Reader),
}

/// What a line has turned out to be.
pub(crate) enum Parsed<T> {
    /// An event, an update or a note, and what its visitor said.
    Visited(T),
    Member(String, Epoch),
    End(Duration, End),
}

impl Recording {
    /// Only so many bytes are read, since the file may still be growing.
    pub fn open(path: &Path, length_bytes: u64) -> Result<Self> {
        let file = File::open(path).with_context(|| format!("cannot open {}", path.display()))?;
        let recording =
            Self::read(file.take(length_bytes)).with_context(|| format!("cannot read {}", path.display()))?;
        recording.with_context(|| format!("{} was not written by `lineside record`", path.display()))
    }

    /// Returns `None` unless it begins as a recording does.
    pub fn read(input: impl Read + 'static) -> Result<Option<Self>> {
        let mut lines = Lines::new(BufReader::new(Box::new(input) as Box<dyn Read>), MAX_LINE_BYTES);
        while let Some(line) = lines.next()? {
            if !lineside_seal::is_blank(line.bytes) {
                let header = serde_json::from_slice::<Header>(line.bytes).ok();
                return Ok(header
                    .filter(|it| it.format == FORMAT)
                    .map(|header| Self::new(header, Input::Lines(lines))));
            }
        }
        Ok(None)
    }

    pub fn of_archive(reader: archive::Reader) -> Self {
        Self::new(reader.header().clone(), Input::Archive(reader))
    }

    fn new(header: Header, input: Input) -> Self {
        Self { header, members: BTreeMap::new(), filter: TopicFilter::default(), piped_at: None, input }
    }

    /// The time from which its cues count.
    pub(crate) fn origin(&self) -> Time {
        match &self.input {
            Input::Lines(_) => self.header.started().map_or(0, time_of),
            Input::Archive(reader) => reader.origin(),
        }
    }

    /// Hands over each event and update, for as long as `visit` returns true.
    pub fn each(&mut self, mut visit: impl FnMut(Cue, Recorded<'_>) -> Result<bool>) -> Result<()> {
        let mut visit = |cue, item: Item<'_>| if let Item::Recorded(it) = item { visit(cue, it) } else { Ok(true) };
        self.each_item(None, &mut visit).map(drop)
    }

    /// The same with the notes. A judge comes with the end of its period, and later lines are for it alone.
    pub(crate) fn each_item(
        &mut self,
        judge: Option<(&mut Judge, Time)>,
        visit: &mut dyn FnMut(Cue, Item<'_>) -> Result<bool>,
    ) -> Result<Reading> {
        let (origin, (judge, until)) = (self.origin(), judge.unzip());
        let (Self { members, filter, piped_at, input, .. }, until) = (self, until.unwrap_or(Time::MAX));
        let mut sink = Sink { origin, until, members, filter, judge, last_hole: None, is_sated: false, visit };
        let (reached, has_clock_steps) = match input {
            Input::Lines(lines) => read_lines(lines, *piped_at, &mut sink)?,
            Input::Archive(reader) => (reader.each(&mut sink)?, false),
        };
        Ok(Reading { reached, last_hole: sink.last_hole, is_sated: sink.is_sated, has_clock_steps })
    }

    /// For a file: when its recorder's wall clock was stepped, and how far ahead that then was.
    pub(crate) fn clock_steps(mut self) -> Result<Vec<(Duration, i64)>> {
        let (Input::Lines(lines), mut steps) = (&mut self.input, Vec::new()) else { return Ok(Vec::new()) };
        while let Some(text) = lines.next()?.filter(|it| it.has_newline) {
            if message_json::times(text.bytes).is_none() {
                _ = parse(text.bytes, &mut Vec::new(), |at, item| {
                    steps.extend(if let Item::Note(Note::Clock { ahead_us }) = item {
                        Some((at, *ahead_us))
                    } else {
                        None
                    });
                });
            }
        }
        Ok(steps)
    }
}

/// Says how far the file reaches, and whether it has a step of the wall clock.
fn read_lines(
    lines: &mut Lines<impl io::BufRead>,
    piped_at: Option<Time>,
    sink: &mut Sink<'_>,
) -> Result<(Time, bool)> {
    let (origin, mut reached, mut has_clock_steps, mut payload) = (sink.origin, sink.origin, false, Vec::new());
    let time = |at| origin.saturating_add(nanos(at));
    let is_live = |time| piped_at.is_some_and(|it| time >= it && time <= time_of(SystemTime::now() + MOST_SKEW));
    while let Some(text) = lines.next()? {
        let is_past = reached > sink.until;
        let times = is_past.then(|| message_json::times(text.bytes)).flatten();
        // It has read all that the recorder's file had when the replay began.
        if is_past && is_live(times.map_or(reached, |it| time(it.0))) {
            break;
        }
        // All the rest of the file is read for what it says of the period, and most of it says nothing.
        if let Some((judge, (at, age))) = sink.judge.as_ref().zip(times)
            && judge.is_prompt(time(at), age)
        {
            continue;
        }
        let parsed = parse(text.bytes, &mut payload, |at, item| {
            has_clock_steps |= matches!(item, Item::Note(Note::Clock { .. }));
            reached = reached.max(time(at));
            sink.give(time(at), text.number, item)
        });
        match parsed {
            Err(_) if lineside_seal::is_blank(text.bytes) || (is_past && text.has_newline) => {}
            // A part of a last line is what a recorder leaves when it is killed.
            Err(_) if !text.has_newline && serde_json::from_slice::<Line<'_>>(text.bytes).is_err() => break,
            Err(error) => return Err(error.context(format!("line {} of the recording is damaged", text.number))),
            Ok(Parsed::Visited(goes_on)) => {
                if !goes_on? {
                    break;
                }
            }
            Ok(Parsed::Member(name, epoch)) => _ = sink.members.entry(name).or_insert(epoch),
            Ok(Parsed::End(at, end)) => {
                sink.judge.iter_mut().for_each(|it| it.note_end(time(at), end));
                // What happened between two recordings is in neither, so they cannot be played as one.
                while let Some(more) = lines.next()?.filter(|_| !is_past) {
                    ensure!(
                        lineside_seal::is_blank(more.bytes),
                        "line {} follows the end of the recording; play each recording by itself",
                        more.number
                    );
                }
                return Ok((reached.max(time(at)), has_clock_steps));
            }
        }
    }
    Ok((reached, has_clock_steps))
}

/// `payload` is room for a message's bytes.
pub(crate) fn parse<T>(
    text: &[u8],
    payload: &mut Vec<u8>,
    visit: impl FnOnce(Duration, Item<'_>) -> T,
) -> Result<Parsed<T>> {
    let line = serde_json::from_slice::<Line<'_>>(text)?;
    let at = Duration::from_micros(line.at_us);
    Ok(match line.event {
        "end" => Parsed::End(at, End { is_behind: line.behind, was_cut_off: line.cut_off }),
        "member" => Parsed::Member(line.publisher.to_string(), line.epoch()?),
        _ => Parsed::Visited(line.visit(text, payload, |item| visit(at, item))?),
    })
}

#[derive(Deserialize)]
struct Line<'a> {
    at_us: u64,
    event: &'a str,
    #[serde(default, borrow)]
    publisher: Cow<'a, str>,
    #[serde(default)]
    epoch: &'a str,
    #[serde(default, borrow)]
    topic: Cow<'a, str>,
    #[serde(default, borrow)]
    stream: Cow<'a, str>,
    #[serde(default, borrow)]
    payload: Cow<'a, str>,
    payload_base64: Option<&'a str>,
    #[serde(default, borrow)]
    interface: Cow<'a, str>,
    #[serde(default)]
    host: &'a str,
    #[serde(default, alias = "first")]
    seq: Option<u64>,
    #[serde(default, alias = "lag_us", alias = "length_us")]
    age_us: u64,
    last: Option<u64>,
    cause: Option<&'a str>,
    #[serde(default)]
    behind: bool,
    #[serde(default)]
    cut_off: bool,
}

impl Line<'_> {
    fn visit<T>(&self, text: &[u8], payload: &mut Vec<u8>, visit: impl FnOnce(Item<'_>) -> T) -> Result<T> {
        Ok(if StateLine::EVENTS.contains(&self.event) {
            visit(Item::Recorded(Recorded::State(&serde_json::from_slice(text)?)))
        } else if Note::EVENTS.contains(&self.event) {
            visit(Item::Note(&serde_json::from_slice(text)?))
        } else {
            visit(Item::Recorded(Recorded::Event(self.event(payload)?)))
        })
    }

    fn epoch(&self) -> Result<Epoch> {
        Ok(Epoch(u64::from_str_radix(self.epoch, 16)?))
    }

    fn event<'a>(&'a self, decoded: &'a mut Vec<u8>) -> Result<Event<'a>> {
        let age = Duration::from_micros(self.age_us);
        Ok(match (self.event, self.cause) {
            ("behind", _) => Event::Behind(Behind::new(&self.topic, age)),
            ("current", _) => Event::Current(Current::new(&self.topic)),
            ("deaf", Some("other_key")) => Event::Deaf(Deafness::OtherKey),
            ("deaf", _) => Event::Deaf(Deafness::NoPublisher),
            ("blackout", _) => Event::Blackout(age),
            ("hearing", _) => Event::Hearing,
            _ => self.event_of_publisher(age, decoded)?,
        })
    }

    fn event_of_publisher<'a>(&'a self, age: Duration, decoded: &'a mut Vec<u8>) -> Result<Event<'a>> {
        let source = Source { publisher: &self.publisher, epoch: self.epoch()? };
        let (stream, seq) = (&*self.stream, Seq(self.seq.unwrap_or(0)));
        ensure!(seq.0 > 0 || !matches!(self.event, "message" | "loss"), "it has no message number");
        let path = lineside_proto::Path { source, interface: &self.interface };
        let loss = |cause| {
            let mut loss = Loss::new(source, stream, seq, self.last.map(Seq), cause);
            loss.topic = Some(&*self.topic).filter(|topic| !topic.is_empty());
            Event::Loss(loss)
        };
        Ok(match (self.event, self.cause) {
            ("message", _) => {
                decoded.clear();
                match self.payload_base64 {
                    Some(text) => BASE64_STANDARD.decode_vec(text, decoded)?,
                    None => decoded.extend(self.payload.as_bytes()),
                }
                let mut message = Message::new(source, &self.topic, stream, seq, decoded);
                message.age = age;
                Event::Message(message)
            }
            ("loss", Some("expired")) => loss(Cause::Expired),
            ("loss", Some("publisher_gone")) => loss(Cause::PublisherGone),
            ("loss", Some("overtaken")) => loss(Cause::Overtaken),
            ("loss", Some("no_member")) => loss(Cause::NoMember),
            ("loss", Some("refused")) => loss(Cause::Refused),
            ("loss", Some("too_old")) => loss(Cause::TooOld),
            ("loss", Some("unsubscribed")) => loss(Cause::Unsubscribed),
            ("loss", Some("overdue")) => loss(Cause::Overdue),
            ("loss", Some("overloaded")) => loss(Cause::Overloaded),
            ("refused", _) => Event::Refused(lineside_proto::Offence::new(source, self.host, &self.topic)),
            ("spare_lost", _) => Event::SpareLost(source),
            ("spare_back", _) => Event::SpareBack(source),
            ("disagreement", _) => Event::Disagreement(Disagreement::new(source, &self.topic, seq)),
            ("retired", _) => {
                let mut retired = Retired::new(source, &self.topic);
                retired.seq = seq;
                Event::Retired(retired)
            }
            ("new_epoch", _) => Event::NewEpoch(source),
            ("silent", _) => Event::Silent(source),
            ("back", _) => Event::Back(source),
            ("closed", _) => Event::Closed(source),
            ("name_conflict", _) => Event::NameConflict(source),
            ("other_format", _) => Event::OtherFormat(source),
            ("unicast", _) => Event::Unicast(source),
            ("over_budget", _) => Event::OverBudget(source),
            ("multicast", _) => Event::Multicast(source),
            ("path_down", Some("inbound")) => Event::PathDown(path, PathFault::Inbound),
            ("path_down", Some("outbound")) => Event::PathDown(path, PathFault::Outbound),
            ("path_down", Some("lag")) => Event::PathDown(path, PathFault::Lag),
            ("path_up", _) => Event::PathUp(path),
            (unknown, _) => bail!("unknown event `{unknown}`"),
        })
    }
}
