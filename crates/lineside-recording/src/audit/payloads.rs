//! Finds the payloads of an audit log's messages in what a recorder wrote, a bounded number at a time.

use std::collections::HashMap;
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, ensure};
use lineside_history::format::Time;
use lineside_proto::{Epoch, Event, Message, Seq, TopicKind};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use super::{Fingerprint, fingerprint};
use crate::TopicFilter;
use crate::archive::{self, Archive};
use crate::recording::{Recorded, Recording};
use crate::timeline::{nanos, time_of};

/// About so much memory is taken by the payloads that are looked for at once, with so much for each besides its bytes.
const MOST_BYTES: usize = 64 << 20;
const ENTRY_BYTES: usize = 128;

/// How far from the time of its publication a message is looked for. The wider search allows for a recorder that was behind,
/// and for two clocks that disagree.
const MARGINS: [Duration; 2] = [Duration::from_secs(1), Duration::from_secs(120)];

pub struct Payloads {
    /// An archive or a recording's file.
    source: PathBuf,
    log: archive::Reader,
    patterns: Vec<String>,
    until: Duration,
    /// Of all the log's messages from the last search's first, and before this time.
    found: HashMap<Key, Option<Box<[u8]>>>,
    found_before: Duration,
}

#[derive(PartialEq, Eq, Hash)]
struct Key {
    /// A hash of the publisher's name and the topic.
    names: u64,
    epoch: Epoch,
    seq: Seq,
    fingerprint: Fingerprint,
}

impl Payloads {
    /// For the messages of these patterns, up to this time by the cues of `log`.
    pub fn new(source: &Path, log: archive::Reader, patterns: &[String], until: Duration) -> Result<Self> {
        let (found, found_before) = Default::default();
        let payloads = Self { source: source.to_owned(), log, patterns: patterns.to_vec(), until, found, found_before };
        let (header, bus) = (payloads.open_source(None)?.0.header, &payloads.log.header().bus);
        ensure!(!header.is_audit(), "{} is an audit log; give what `lineside record` wrote", source.display());
        ensure!(header.bus == *bus, "the desk was on the bus {bus:?}, and the recorder on {:?}", header.bus);
        Ok(payloads)
    }

    /// Takes the log's plain messages in their order.
    pub fn find(&mut self, at: Duration, message: &Message<'_>) -> Result<Option<&[u8]>> {
        if at >= self.found_before {
            self.search_from(at)?;
        }
        Ok(Key::of_logged(message).and_then(|key| self.found.get(&key)?.as_deref()))
    }

    fn search_from(&mut self, from: Duration) -> Result<()> {
        let Some((earliest, latest)) = self.list_wanted(from)? else { return Ok(()) };
        let mut missing = self.found.len();
        for margin in MARGINS {
            let period = [earliest.checked_sub(margin).unwrap_or(SystemTime::UNIX_EPOCH), latest + margin];
            let (mut recording, end) = self.open_source(Some(period))?;
            recording.each(|cue, recorded| {
                if let Recorded::Event(Event::Message(it)) = recorded
                    && let Some(place @ None) = self.found.get_mut(&Key::new(&it, fingerprint(it.payload)))
                {
                    (*place, missing) = (Some(it.payload.into()), missing - 1);
                }
                Ok(missing > 0 && end.is_none_or(|it| cue.at <= it))
            })?;
            if missing == 0 || end.is_none() {
                break;
            }
        }
        Ok(())
    }

    /// Says when the first and the last of them were published.
    fn list_wanted(&mut self, from: Duration) -> Result<Option<(SystemTime, SystemTime)>> {
        let origin = self.log.origin();
        let reader = self.log.skipped_to(origin.saturating_add(nanos(from)));
        let (later_origin, mut log) = (reader.origin(), Recording::of_archive(reader));
        let (mut bytes, mut last, mut span) = (0, from, None);
        (log.filter, self.found_before) = (TopicFilter::new(self.patterns.clone()), Duration::MAX);
        self.found.clear();
        log.each(|cue, recorded| {
            let time = later_origin.saturating_add(nanos(cue.at));
            let at = Duration::from_nanos(time.saturating_sub(origin));
            if at > self.until || (bytes > MOST_BYTES && at > last) {
                self.found_before = at;
                return Ok(false);
            }
            if let Recorded::Event(Event::Message(it)) = recorded
                && let Some(key) = Key::of_logged(&it).filter(|_| at >= from)
            {
                let published = self.log.archive.timeline.wall_at(time).checked_sub(it.age);
                let published = published.unwrap_or(SystemTime::UNIX_EPOCH);
                let (earliest, latest) = span.unwrap_or((published, published));
                span = Some((earliest.min(published), latest.max(published)));
                (bytes, last) = (bytes + ENTRY_BYTES + payload_bytes(&it), at);
                self.found.insert(key, None);
            }
            Ok(true)
        })?;
        Ok(span)
    }

    /// With the cue at which the period ends. A file has none, and is read whole.
    fn open_source(&self, period: Option<[SystemTime; 2]>) -> Result<(Recording, Option<Duration>)> {
        if !self.source.is_dir() {
            ensure!(self.source.is_file(), "{} is no file or folder", self.source.display());
            return Ok((Recording::open(&self.source, u64::MAX)?, None));
        }
        let archive = Archive::open(&self.source).with_context(|| format!("cannot read {}", self.source.display()))?;
        let [from, until] = [0, 1].map(|end| period.map(|it| time_of(it[end])));
        let period = archive.timeline.locate(from, until);
        let reader = archive.read_between(period.from, Time::MAX, false);
        let end = period.until.map(|it| Duration::from_nanos(it.saturating_sub(reader.origin())));
        Ok((Recording::of_archive(reader), end))
    }
}

/// The length that a logged plain message's payload had.
pub fn payload_bytes(logged: &Message<'_>) -> usize {
    logged.payload.iter().take(3).rev().fold(0, |sum, &byte| sum << 8 | usize::from(byte))
}

impl Key {
    fn new(message: &Message<'_>, fingerprint: Fingerprint) -> Self {
        let names = xxh3_64_with_seed(message.topic.as_bytes(), xxh3_64(message.source.publisher.as_bytes()));
        Self { names, epoch: message.source.epoch, seq: message.seq, fingerprint }
    }

    fn of_logged(message: &Message<'_>) -> Option<Self> {
        Some(Self::new(message, message.payload.try_into().ok().filter(|_| message.kind == TopicKind::Plain)?))
    }
}
