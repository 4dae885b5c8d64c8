//! Decides whether a period is complete.

use std::collections::HashMap;
use std::time::Duration;

use lineside_history::format::Time;
use lineside_proto::{Epoch, topic};

use super::{Cause, Doubt, Doubts, Note};
use crate::recording::{End, Header, Item, Recorded};
use crate::state_output::StateLine;

/// A verdict lists no more doubts than this.
const MAX_DOUBTS: usize = 16;

/// Why a replay may not be exactly what was published, or handed to a desk, in its period.
#[derive(Debug, Clone)]
pub enum Flaw {
    /// The period has a hole or a notice of loss, which the replay has shown.
    Shown,
    Doubt(Doubt),
    /// The recorder was behind when the period began, so that has messages from before it.
    BeginsBehind,
    /// A desk was given only the sum of some changes of state.
    SkippedChanges,
    StoppedBehind,
    /// An earlier release has said that it was cut off, but not when.
    CutOff,
    /// It has no last line, and its writer is not adding to it.
    CutShort,
    /// The last segments of the period's run are gone, with whatever the recorder later found out about that time.
    LostEnd,
    /// See [`Header::is_partial`].
    Partial,
    /// This pattern selects topics that were not recorded.
    Unrecorded(String),
    /// The writer's wall clock was stepped, so that the times asked for name no one period.
    AmbiguousTime,
}

#[derive(Debug, Default)]
pub struct Verdict {
    /// The period is complete if there are none.
    pub flaws: Vec<Flaw>,
    /// How far the recording has been shown to reach, by its cues.
    pub reached: Duration,
}

/// Takes every line from the start of the period's segment. After the period it takes those that may cast doubt back on it.
pub(crate) struct Judge {
    header: Header,
    patterns: Vec<String>,
    from: Time,
    /// Whether the operator has left out what came before that.
    is_from_middle: bool,
    /// `Time::MAX` if it goes on to the end.
    until: Time,
    doubts: Doubts,
    flaws: Vec<Flaw>,
    /// The last line of the period's run, and its time.
    end: Option<(Time, End)>,
    /// For an audit log: the last change of each stream of state, by publisher and topic.
    changes: HashMap<(String, String), (Epoch, u64)>,
}

impl Judge {
    /// The lines begin at `origin`.
    pub fn new(header: &Header, patterns: &[String], origin: Time, (from, until): (Option<Time>, Time)) -> Self {
        let (doubts, (flaws, end, changes)) = (Doubts::new(header), Default::default());
        let (header, patterns, from) = (header.clone(), patterns.to_vec(), from.unwrap_or(origin));
        Self { header, patterns, from, is_from_middle: from > origin, until, doubts, flaws, end, changes }
    }

    /// The lines that follow are of a segment with this header. An archive's runs may be of different releases and settings.
    pub fn note_header(&mut self, header: &Header) {
        self.header = header.clone();
        self.doubts.note_header(header);
    }

    /// `is_wanted` says whether the line may concern a topic that was asked for.
    #[inline]
    pub fn note(&mut self, now: Time, item: Item<'_>, is_wanted: bool) {
        let is_inside = (self.from..=self.until).contains(&now);
        if let Some((topic, age)) = item.age().filter(|_| is_wanted) {
            let from = self.doubts.missing_from(now, topic, age);
            if (from..now).contains(&self.until) && self.flaws.len() < MAX_DOUBTS {
                self.weigh(Doubt::new(Cause::Behind, vec![topic.to_owned()], false, from, now));
            }
            if is_inside && self.is_from_middle && from < self.from && !self.header.is_audit() {
                self.add(Flaw::BeginsBehind);
            }
        }
        if let Item::Recorded(recorded) = item {
            if is_wanted && is_inside && recorded.is_loss() {
                self.add(Flaw::Shown);
            }
            if let Recorded::State(line) = recorded
                && (self.header.is_audit() && self.skips_changes(line))
                && (is_wanted && is_inside)
            {
                self.add(Flaw::SkippedChanges);
            }
        }
        self.doubts.note(now, item);
        self.doubts.take_ended().into_iter().for_each(|it| self.weigh(it));
    }

    /// Whether a message that lies after the period, and is so old, casts no doubt on it.
    pub fn is_prompt(&self, now: Time, age: Duration) -> bool {
        self.doubts.overdue_from(now, age) > self.until
    }

    /// For the archives of 51845137, in which only a long block shows that.
    pub fn note_pause(&mut self, from: Time, until: Time) {
        self.note(until, Item::Note(&Note::past(Cause::Paused, Duration::from_nanos(until - from))), true);
    }

    pub fn note_end(&mut self, now: Time, end: End) {
        self.end = Some((now, end));
    }

    /// The lines that follow do not go on from those so far, which ended at `last`. They begin with an opening.
    pub fn note_break(&mut self, last: Time) {
        let doubts = std::mem::replace(&mut self.doubts, Doubts::new(&self.header));
        let until = if last > self.until { Time::MAX } else { last };
        doubts
            .standing()
            .for_each(|it| self.weigh(Doubt::new(it.cause, it.topics.clone(), it.is_loss, it.from, until)));
        self.changes.clear();
        self.end = None;
    }

    /// Only the first flaw of each kind is kept.
    pub fn add(&mut self, flaw: Flaw) {
        let is_like = |other: &Flaw| match (other, &flaw) {
            (Flaw::Doubt(one), Flaw::Doubt(other)) => (one.cause, &one.topics) == (other.cause, &other.topics),
            _ => std::mem::discriminant(other) == std::mem::discriminant(&flaw),
        };
        if !self.flaws.iter().any(is_like) && (self.flaws.len() < MAX_DOUBTS || !matches!(flaw, Flaw::Doubt(_))) {
            self.flaws.push(flaw);
        }
    }

    /// The recording has been read up to `reached`. `is_growing` says that its writer has been seen to go on.
    pub fn finish(mut self, reached: Time, is_growing: bool) -> Vec<Flaw> {
        let last = self.end.filter(|it| it.0 <= self.until).map(|it| it.1);
        let is_cut_off = self.end.is_some_and(|it| it.1.was_cut_off) && !self.header.has_notes();
        let flaws = [
            (last.is_some_and(|it| it.is_behind), Flaw::StoppedBehind),
            (is_cut_off, Flaw::CutOff),
            (self.end.is_none() && reached <= self.until && !is_growing, Flaw::CutShort),
        ];
        flaws.into_iter().filter(|it| it.0).for_each(|it| self.add(it.1));
        // A writer that has stopped in good order has said whether it lacked anything then.
        self.until = self.until.min(reached);
        let doubts = std::mem::take(&mut self.doubts);
        doubts.standing().filter(|it| it.is_loss || last.is_none()).for_each(|it| self.weigh(it.clone()));
        self.flaws
    }

    fn weigh(&mut self, doubt: Doubt) {
        let is_near =
            doubt.from <= self.until && if doubt.is_loss { doubt.until >= self.from } else { doubt.until > self.until };
        let is_wanted =
            |it: &String| self.patterns.is_empty() || self.patterns.iter().any(|pattern| topic::overlap(pattern, it));
        if is_near && doubt.topics.iter().any(is_wanted) {
            self.add(Flaw::Doubt(doubt));
        }
    }

    /// Whether a stream comes into step beyond its last change of the same epoch.
    fn skips_changes(&mut self, line: &StateLine) -> bool {
        let Some((stream, epoch)) = line.stream().and_then(|it| Some((it, it.epoch().ok()?))) else { return false };
        let place = (stream.publisher.clone(), stream.topic.clone());
        match *line {
            StateLine::Put { seq: Some(seq), .. } | StateLine::Delete { seq: Some(seq), .. } => {
                self.changes.insert(place, (epoch, seq));
            }
            StateLine::InStep { seq, .. } => {
                return self.changes.insert(place, (epoch, seq)).is_some_and(|it| it.0 == epoch && it.1 < seq);
            }
            StateLine::Removed(_) | StateLine::OutOfDate { cause: crate::state_output::Cause::Retired, .. } => {
                self.changes.remove(&place);
            }
            _ => {}
        }
        false
    }
}
