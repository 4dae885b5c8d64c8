//! The part of a file, an archive or an audit log that a replay is asked for: between two times, and of some topics.

use std::cell::Cell;
use std::collections::{HashMap, HashSet};
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, ensure};
use lineside_history::format::Time;
use lineside_proto::{Event, topic};

use crate::TopicFilter;
use crate::archive::{self, Archive};
use crate::evidence::{Flaw, Judge, Note, Verdict, is_still_wanted};
use crate::recording::{Cue, Hole, Item, Recorded, Recording};
use crate::timeline::{Span, Timeline, nanos, time_of, wall_time};

/// With no date, a time in a file is the last such before this long after its start, and so the nearest to that.
const HALF_A_DAY: Duration = Duration::from_secs(12 * 3600);

/// One end of a period.
#[derive(Debug, Clone, Copy)]
pub enum Bound {
    /// From the beginning of the recording.
    Length(Duration),
    /// By the writer's wall clock.
    Wall(SystemTime),
}

/// What the operator has asked for.
pub struct Wanted<'a> {
    /// Gives the two ends, from the wall clock at the beginning and the latest time that a time of day may mean.
    pub period: &'a dyn Fn(SystemTime, SystemTime) -> Result<[Option<Bound>; 2]>,
    pub patterns: &'a [String],
    /// Whether it is read several times, and must be the same each time.
    pub is_restaged: bool,
}

pub struct Excerpt {
    source: Source,
    patterns: Vec<String>,
    /// A pipe can be opened only once.
    first: Cell<Option<Recording>>,
    timeline: Timeline,
    /// By the timeline: the zero of the cues, and the period.
    origin: Time,
    period: (Option<Time>, Time),
    /// Whether the operator goes by the wall clock. A length of a file is only a place in it, and may lie beyond its end.
    is_timed: bool,
    is_ambiguous: bool,
}

enum Source {
    /// With the number of bytes to read.
    File(PathBuf, u64),
    Pipe,
    Archive(archive::Reader),
}

impl Excerpt {
    pub fn find(path: &Path, wanted: &Wanted<'_>) -> Result<Self> {
        wanted.patterns.iter().try_for_each(|it| topic::check_pattern(it))?;
        let metadata = path.metadata().with_context(|| format!("cannot open {}", path.display()))?;
        let excerpt = match metadata.is_dir() {
            true => Self::in_archive(&only_log_in(path)?, wanted)?,
            false => Self::in_file(path, &metadata, wanted)?,
        };
        let first = excerpt.open()?;
        let recorded = &first.header.patterns;
        for pattern in wanted.patterns {
            ensure!(
                recorded.iter().any(|it| topic::overlap(it, pattern)),
                "no topic of `{pattern}` was recorded, but only {recorded:?}"
            );
        }
        excerpt.first.set(Some(first));
        Ok(excerpt)
    }

    fn in_archive(path: &Path, wanted: &Wanted<'_>) -> Result<Self> {
        let unreadable = || format!("cannot read {}", path.display());
        let locate = |it: &Archive| {
            locate(&it.timeline, (wanted.period)(it.timeline.wall_at(it.beginning()), it.ended_at())?, true)
        };
        let mut archive = Archive::open(path).with_context(unreadable)?;
        if locate(&archive)?.0.1 >= archive.end() {
            archive = archive.await_growth().with_context(unreadable)?;
        }
        let ((period, is_ambiguous), timeline) = (locate(&archive)?, archive.timeline.clone());
        let reader = archive.read_between(period.0, period.1, wanted.is_restaged);
        let (origin, source, patterns) = (reader.origin(), Source::Archive(reader), wanted.patterns.to_vec());
        Ok(Self { source, patterns, first: None.into(), timeline, origin, period, is_timed: true, is_ambiguous })
    }

    fn in_file(path: &Path, metadata: &std::fs::Metadata, wanted: &Wanted<'_>) -> Result<Self> {
        let length_bytes = if wanted.is_restaged && metadata.is_file() { metadata.len() } else { u64::MAX };
        let mut first = Recording::open(path, length_bytes)?;
        first.piped_at = (!metadata.is_file()).then(|| time_of(SystemTime::now()));
        let origin = first.origin();
        let bounds = (wanted.period)(wall_time(origin), wall_time(origin) + HALF_A_DAY)?;
        ensure!(
            metadata.is_file() || (bounds[0].is_none() && !wanted.is_restaged),
            "{} is not a regular file, and --from and --onto read a recording more than once; save it to a file first",
            path.display()
        );
        let is_timed = bounds.iter().flatten().any(|it| matches!(it, Bound::Wall(_)));
        ensure!(!is_timed || first.header.started().is_some(), "the recording does not say when it started");
        let mut timeline =
            Timeline { spans: vec![Span { run: 0, from: origin, until: Time::MAX, wall: origin, ahead_us: 0 }] };
        if is_timed && metadata.is_file() && first.header.has_notes() {
            for (at, ahead_us) in Recording::open(path, length_bytes)?.clock_steps()? {
                let last = timeline.spans.last_mut().expect("it began with one");
                let from = origin.saturating_add(nanos(at)).max(last.from);
                last.until = from;
                let wall = from.saturating_add_signed(ahead_us.saturating_mul(1000));
                timeline.spans.push(Span { run: 0, from, until: Time::MAX, wall, ahead_us });
            }
        }
        let (period, is_ambiguous) = locate(&timeline, bounds, is_timed)?;
        let source = if metadata.is_file() { Source::File(path.to_owned(), length_bytes) } else { Source::Pipe };
        let (patterns, first) = (wanted.patterns.to_vec(), Some(first).into());
        Ok(Self { source, patterns, first, timeline, origin, period, is_timed, is_ambiguous })
    }

    /// Its lines from the start of the file or segment in which it begins, and some way past its end.
    pub fn open(&self) -> Result<Recording> {
        let mut recording = match (self.first.take(), &self.source) {
            (Some(first), _) => first,
            (_, Source::File(path, length_bytes)) => Recording::open(path, *length_bytes)?,
            (_, Source::Archive(reader)) => Recording::of_archive(reader.clone()),
            (_, Source::Pipe) => anyhow::bail!("a pipe can be read only once"),
        };
        recording.filter = TopicFilter::new(self.patterns.clone());
        Ok(recording)
    }

    /// By the cues' clock.
    pub fn from(&self) -> Option<Duration> {
        self.period.0.map(|it| self.cue(it))
    }

    pub fn until(&self) -> Duration {
        if self.period.1 == Time::MAX { Duration::MAX } else { self.cue(self.period.1) }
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
        self.is_timed.then(|| self.timeline.wall_at(self.origin.saturating_add(nanos(at))))
    }

    /// A time in a [`Flaw`], in the way in which the operator gives times.
    pub fn show(&self, time: Time) -> String {
        if self.is_timed { crate::show(self.timeline.wall_at(time)) } else { format!("{:.1?}", self.cue(time)) }
    }

    fn cue(&self, time: Time) -> Duration {
        Duration::from_nanos(time.saturating_sub(self.origin))
    }

    /// The hole between the time asked for and the beginning, if that is later.
    pub fn first_hole(&self) -> Option<Hole> {
        let beginning = self.timeline.spans[0].from;
        let is_lost = matches!(&self.source, Source::Archive(it) if it.archive.has_lost_its_beginning());
        let from = match self.period.0 {
            Some(from) => (from < beginning).then(|| self.timeline.wall_at(from)),
            None => is_lost.then_some(Hole::UNKNOWN),
        };
        from.map(|from| Hole { from, until: self.timeline.wall_at(beginning) })
    }

    /// Hands over the lines of `recording`, which is from [`open`](Self::open), up to the period's end. Gives the verdict,
    /// and the hole in which the period ends. If `visit` returns false, the verdict is only on what it has seen.
    pub fn play(
        &self,
        mut recording: Recording,
        mut visit: impl FnMut(Cue, Recorded<'_>) -> Result<bool>,
    ) -> Result<(Verdict, Option<Hole>)> {
        let (from, until) = self.period;
        let mut judge = Judge::new(&recording.header, &self.patterns, self.origin, self.period);
        let is_recorded = |it: &&String| recording.header.patterns.iter().any(|recorded| covers(recorded, it));
        self.patterns.iter().filter(|it| !is_recorded(it)).for_each(|it| judge.add(Flaw::Unrecorded(it.clone())));
        let read = recording.each_item(Some((&mut judge, until)), &mut |cue, item| match item {
            Item::Recorded(recorded) => visit(cue, recorded),
            Item::Note(_) => Ok(true),
        })?;
        let archive = if let Source::Archive(reader) = &self.source { Some(&reader.archive) } else { None };
        let asked_until = if until == Time::MAX { from.unwrap_or(0) } else { until };
        let hole_until = if self.is_timed && read.reached < asked_until {
            Some(self.timeline.wall_at(asked_until))
        } else {
            (until == Time::MAX && archive.is_some_and(|it| it.has_lost_its_end())).then_some(Hole::UNKNOWN)
        };
        let past_the_end = hole_until.map(|until| Hole { from: self.timeline.wall_at(read.reached), until });
        let last_hole = read.last_hole.or(past_the_end).filter(|_| !read.is_sated);
        if last_hole.or(self.first_hole()).is_some() {
            judge.add(Flaw::Shown);
        }
        // The steps in a pipe are known only now.
        if self.is_ambiguous || (self.is_timed && matches!(self.source, Source::Pipe) && read.has_clock_steps) {
            judge.add(Flaw::AmbiguousTime);
        }
        let goes_on = read.is_sated || read.last_hole.is_some() || archive.is_some_and(|it| it.is_growing);
        Ok((Verdict { flaws: judge.finish(read.reached, goes_on), reached: self.cue(read.reached) }, last_hole))
    }

    /// The lines of the notices that were told before the period, and still held when it began.
    pub fn standing_notices(&self) -> Result<HashSet<u64>> {
        let Some(from) = self.from() else { return Ok(HashSet::new()) };
        let (mut behind, mut silent, mut deaf) = (HashMap::<String, u64>::new(), HashMap::new(), None);
        self.open()?.each_item(None, &mut |cue, item| {
            match item {
                _ if cue.at >= from => return Ok(false),
                Item::Note(Note::Unsubscribed { remaining }) => behind.retain(|it, _| is_still_wanted(remaining, it)),
                Item::Recorded(Recorded::Event(event)) => match event {
                    Event::Behind(it) => _ = behind.insert(it.topic.to_owned(), cue.line),
                    Event::Current(it) => _ = behind.remove(it.topic),
                    Event::Silent(it) => _ = silent.insert(it.publisher.to_owned(), cue.line),
                    Event::Back(it) | Event::Closed(it) | Event::NewEpoch(it) | Event::NameConflict(it) => {
                        silent.remove(it.publisher);
                    }
                    Event::Deaf(_) => deaf = Some(cue.line),
                    Event::Hearing => deaf = None,
                    _ => {}
                },
                _ => {}
            }
            Ok(true)
        })?;
        Ok(behind.into_values().chain(silent.into_values()).chain(deaf).collect())
    }
}

/// The period by the timeline, and whether it is ambiguous.
fn locate(timeline: &Timeline, bounds: [Option<Bound>; 2], is_timed: bool) -> Result<((Option<Time>, Time), bool)> {
    let walls = bounds.map(|it| if let Some(Bound::Wall(time)) = it { Some(time_of(time)) } else { None });
    let lengths = bounds.map(|it| if let Some(Bound::Length(length)) = it { Some(nanos(length)) } else { None });
    let lengths = lengths.map(|it| it.map(|length| timeline.spans[0].from.saturating_add(length)));
    let (earliest, located) = (timeline.earliest_wall(), timeline.locate(walls[0], walls[1]));
    ensure!(
        walls[1].is_none_or(|it| it >= earliest),
        "it begins at {}, after --until",
        crate::show(wall_time(earliest))
    );
    let (from, until) = (located.from.or(lengths[0]), located.until.or(lengths[1]).unwrap_or(Time::MAX));
    let is_in_order = walls[1].is_none_or(|until| Some(until) >= walls[0]) && Some(until) >= from;
    ensure!(is_in_order || !is_timed, "--until is before --from");
    Ok(((from, until), located.is_ambiguous))
}

/// Whether one checked pattern selects every topic that another does.
fn covers(wide: &str, narrow: &str) -> bool {
    topic::matches(wide, narrow) && (wide.ends_with('>') || !narrow.ends_with('>'))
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
