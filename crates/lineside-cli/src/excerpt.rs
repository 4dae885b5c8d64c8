//! The part of a recording or an archive that `replay` is asked for: between two times, and of some topics.

use std::collections::HashSet;
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, ensure};
use lineside::Event;
use lineside_proto::topic;
use lineside_recording::TopicFilter;
use lineside_recording::archive::{self, Archive};
use lineside_recording::recording::{Hole, Recorded, Recording};

use crate::wall_time::When;

const DAY: Duration = Duration::from_secs(24 * 3600);
const LOOK_AHEAD: Duration = Duration::from_secs(1);

/// What the operator has asked for.
pub struct Wanted<'a> {
    pub from: Option<When>,
    pub until: Option<When>,
    pub patterns: &'a [String],
    /// Whether it is read several times, and must be the same each time.
    pub is_restaged: bool,
}

pub struct Excerpt {
    source: Source,
    patterns: Vec<String>,
    /// A pipe can be opened only once.
    first: std::cell::Cell<Option<Recording>>,
    /// By the cues' clock.
    pub from: Option<Duration>,
    pub until: Duration,
    /// The wall clock at the cues' zero, if a time by that clock was given or this is an archive.
    origin: Option<SystemTime>,
    /// The time asked for, and the beginning, if that is later.
    pub begins_late: Option<(SystemTime, SystemTime)>,
}

enum Source {
    /// With the number of bytes to read.
    File(PathBuf, u64),
    Archive(archive::Reader),
}

/// Whether the recorder was behind at the end of an excerpt. Messages of that time, or their notice, may then lie after it.
pub struct Lateness {
    until: Duration,
    behind: HashSet<String>,
    is_deaf: bool,
    /// The time of the first line after the end.
    first_after: Option<Duration>,
    was_behind: bool,
}

impl Excerpt {
    pub fn find(path: &Path, wanted: &Wanted<'_>) -> Result<Self> {
        wanted.patterns.iter().try_for_each(|it| topic::check_pattern(it))?;
        let metadata = path.metadata().with_context(|| format!("cannot open {}", path.display()))?;
        let mut lost_from = None;
        let (source, first, origin, beginning, [from, until]) = if metadata.is_dir() {
            let path = &only_log_in(path)?;
            let archive = Archive::open(path).with_context(|| format!("cannot read {}", path.display()))?;
            let (beginning, times) = (archive.beginning(), wanted.times(archive.beginning(), archive.end())?);
            lost_from = archive.has_lost_its_beginning().then_some(Hole::UNKNOWN);
            let reader = archive.read(times[0], times[1], wanted.is_restaged)?;
            (
                Source::Archive(reader.clone()),
                Recording::of_archive(reader.clone()),
                Some(reader.origin()),
                beginning,
                times,
            )
        } else {
            ensure!(
                metadata.is_file() || (wanted.from.is_none() && !wanted.is_restaged),
                "{} is not a regular file, and --from and --onto read a recording more than once; save it to a file first",
                path.display()
            );
            let length_bytes = if wanted.is_restaged { metadata.len() } else { u64::MAX };
            let first = Recording::open(path, length_bytes)?;
            let is_by_wall = [wanted.from, wanted.until].iter().flatten().any(|it| !matches!(it, When::Length(_)));
            let started = is_by_wall.then(|| humantime::parse_rfc3339(&first.header.started)).transpose();
            let origin = started.context("the recording does not say when it started")?;
            let beginning = origin.unwrap_or(SystemTime::UNIX_EPOCH);
            let times = wanted.times(beginning, beginning + DAY / 2)?;
            (Source::File(path.to_owned(), length_bytes), first, origin, beginning, times)
        };
        let recorded = &first.header.patterns;
        for pattern in wanted.patterns {
            ensure!(
                recorded.iter().any(|it| topic::overlap(it, pattern)),
                "no topic of `{pattern}` was recorded, but only {recorded:?}"
            );
        }
        let cue = |time: SystemTime| time.duration_since(origin.unwrap_or(beginning)).unwrap_or_default();
        ensure!(until.is_none_or(|it| it >= beginning), "it begins at {}, after --until", show(beginning));
        ensure!(origin.is_none() || until.is_none_or(|it| Some(it) >= from), "--until is before --from");
        Ok(Self {
            source,
            patterns: wanted.patterns.to_vec(),
            first: Some(first).into(),
            from: from.map(cue),
            until: until.map_or(Duration::MAX, cue),
            origin,
            begins_late: from.or(lost_from).filter(|&it| it < beginning).zip(Some(beginning)),
        })
    }

    pub fn open(&self) -> Result<Recording> {
        let mut recording = match (self.first.take(), &self.source) {
            (Some(first), _) => first,
            (_, Source::File(path, length_bytes)) => Recording::open(path, *length_bytes)?,
            (_, Source::Archive(reader)) => Recording::of_archive(reader.clone()),
        };
        recording.filter = TopicFilter::new(self.patterns.clone());
        Ok(recording)
    }

    /// Present if it is of a desk's audit log.
    pub fn audit_log(&self) -> Option<&archive::Reader> {
        match &self.source {
            Source::Archive(reader) if reader.header().is_audit() => Some(reader),
            _ => None,
        }
    }

    /// The wall clock at a cue, if the operator goes by that.
    pub fn wall_time(&self, at: Duration) -> Option<SystemTime> {
        self.origin?.checked_add(at)
    }
}

impl Wanted<'_> {
    /// A length counts from the beginning. A time of day is the last such before `latest`, or for the end, the first after the start.
    fn times(&self, beginning: SystemTime, latest: SystemTime) -> Result<[Option<SystemTime>; 2]> {
        let resolve = |when, latest| match when {
            When::Length(length) => Ok(beginning + length.min(DAY * 365 * 200)),
            other => other.before(latest),
        };
        let from = self.from.map(|it| resolve(it, latest)).transpose()?;
        let until = self.until.map(|it| resolve(it, from.map_or(latest, |from| from + DAY - Duration::from_secs(1))));
        Ok([from, until.transpose()?])
    }
}

impl Lateness {
    pub fn new(until: Duration) -> Self {
        Self { until, behind: HashSet::new(), is_deaf: false, first_after: None, was_behind: false }
    }

    /// Takes each line, and says whether any more could matter.
    #[inline]
    pub fn note(&mut self, at: Duration, recorded: Recorded<'_>) -> bool {
        match recorded {
            // A recorder that was stopped can say so only afterwards.
            Recorded::Event(Event::Behind(it)) if at > self.until => {
                self.was_behind |= at.saturating_sub(it.lag) < self.until
            }
            _ if at > self.until => {}
            Recorded::Event(Event::Behind(it)) => _ = self.behind.insert(it.topic.to_owned()),
            Recorded::Event(Event::Current(it)) => _ = self.behind.remove(it.topic),
            Recorded::Event(event @ (Event::Deaf(_) | Event::Hearing)) => self.is_deaf = event != Event::Hearing,
            _ => {}
        }
        at <= self.until || at < *self.first_after.get_or_insert(at) + LOOK_AHEAD
    }

    pub fn has_passed_the_end(&self) -> bool {
        self.first_after.is_some()
    }

    pub fn was_behind(&self) -> bool {
        self.was_behind || self.is_deaf || !self.behind.is_empty()
    }
}

/// The folder itself, unless it is an `audit_dir`, which has a folder for each log.
fn only_log_in(folder: &Path) -> Result<PathBuf> {
    let is_log = |it: &PathBuf| Archive::find(it).is_ok_and(|it| it.is_some_and(|it| it.header.is_audit()));
    let entries = folder.read_dir().into_iter().flatten().flatten();
    let mut logs = Vec::from_iter(
        entries.filter(|it| it.file_type().is_ok_and(|it| it.is_dir())).map(|it| it.path()).filter(is_log),
    );
    if logs.is_empty() || !matches!(Archive::find(folder), Ok(None)) {
        return Ok(folder.to_owned());
    }
    logs.sort();
    ensure!(logs.len() == 1, "it has several audit logs, so give one of {logs:?}");
    Ok(logs.remove(0))
}

/// In this host's zone, with the offset.
pub fn show(time: SystemTime) -> String {
    let zoned = jiff::Zoned::try_from(time);
    zoned.map_or_else(|_| format!("{time:?}"), |it| it.strftime("%Y-%m-%dT%H:%M:%S%.3f%:z").to_string())
}
