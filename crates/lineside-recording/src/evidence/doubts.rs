//! Follows the doubts that stand, line by line. A writer keeps them for each segment's opening, and the judge for its verdict.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use lineside_history::format::Time;
use lineside_proto::{Event, Loss, topic};

use super::{Cause, Note};
use crate::recording::{Header, Item, Recorded};
use crate::state_output::{self, StateLine, Stream};
use crate::timeline::nanos;

const ALL: &str = Loss::UNNAMED;

/// Beyond so many late doubts, the two nearest in time become one, about all topics.
const MAX_LATE: usize = 256;

/// Only so many of the latest rewinds are kept.
const MAX_REWINDS: usize = 64;

/// A time in which messages may have been late or lost.
#[derive(Debug, Clone)]
pub struct Doubt {
    pub cause: Cause,
    /// The patterns within which it lies.
    pub topics: Vec<String>,
    /// Messages may be missing for good. Otherwise they come by its end, so it spoils only a period that ends within it.
    pub is_loss: bool,
    pub from: Time,
    /// `Time::MAX` while it stands.
    pub until: Time,
    /// It reaches back before the segment in which it was found.
    is_late: bool,
}

/// A desk's subscription that began in the past. Until it was made, the desk lacked nothing of the topics that it added.
struct Rewind {
    at: Time,
    pattern: String,
    /// The patterns that the desk had already.
    earlier: Vec<String>,
}

#[derive(Default)]
pub struct Doubts {
    /// The writer's `behind_after`. A message that is no later than this casts no doubt.
    tolerance: Time,
    is_audit: bool,
    has_notes: bool,
    /// By cause, and then by subject.
    standing: BTreeMap<Cause, BTreeMap<String, Doubt>>,
    /// Those that have ended since the last call of `take_ended`.
    ended: Vec<Doubt>,
    /// For a writer: the late ones that have ended, in order of their beginnings. Every opening has them, so that the last
    /// segment of a run has all that was found out afterwards about any earlier one.
    late: Vec<Doubt>,
    segment_began_at: Time,
    /// For the next notice of loss.
    loss_topics: Option<Vec<String>>,
    /// The streams of state whose epochs have ended. Whether a recorder has all of those, its subscriber's notices say.
    final_streams: BTreeSet<String>,
    rewinds: Vec<Rewind>,
}

impl Doubt {
    pub(super) fn new(cause: Cause, topics: Vec<String>, is_loss: bool, from: Time, until: Time) -> Self {
        Self { cause, topics, is_loss, from, until, is_late: false }
    }

    fn note(&self, subject: &str, now: Time) -> Note {
        Note::Doubt {
            cause: self.cause,
            subject: subject.to_owned(),
            topics: self.topics.clone(),
            is_loss: self.is_loss,
            ago_us: now.saturating_sub(self.from).div_ceil(1000),
            length_us: (self.until < Time::MAX).then(|| self.until.saturating_sub(self.from).div_ceil(1000)),
        }
    }
}

impl Doubts {
    pub fn new(header: &Header) -> Self {
        let mut doubts = Self::default();
        doubts.note_header(header);
        doubts
    }

    pub(super) fn note_header(&mut self, header: &Header) {
        (self.tolerance, self.is_audit) = (nanos(header.tolerance()), header.is_audit());
        self.has_notes = header.has_notes();
    }

    /// Goes on in another run, whose clock shows `now`.
    pub(crate) fn begin_run(&mut self, header: &Header, now: Time) {
        let (standing, final_streams) = (std::mem::take(&mut self.standing), std::mem::take(&mut self.final_streams));
        *self = Self { standing, final_streams, ..Self::new(header) };
        self.standing.values_mut().flat_map(BTreeMap::values_mut).for_each(|it| (it.from, it.is_late) = (now, false));
    }

    pub(super) fn standing(&self) -> impl Iterator<Item = &Doubt> {
        self.standing.values().flat_map(BTreeMap::values)
    }

    pub(super) fn take_ended(&mut self) -> Vec<Doubt> {
        std::mem::take(&mut self.ended)
    }

    /// From when something that is so old at `now` has been missing for longer than the tolerance.
    #[inline]
    pub(super) fn overdue_from(&self, now: Time, age: Duration) -> Time {
        now.saturating_sub(nanos(age).saturating_sub(self.tolerance))
    }

    /// The same for one topic, which was not missing before it was wanted.
    #[inline]
    pub(super) fn missing_from(&self, now: Time, name: &str, age: Duration) -> Time {
        let from = self.overdue_from(now, age);
        let has_added =
            |it: &Rewind| topic::matches(&it.pattern, name) && !it.earlier.iter().any(|it| topic::overlap(it, name));
        self.rewinds.iter().rev().take_while(|it| it.at > from).find(|it| has_added(it)).map_or(from, |it| it.at)
    }

    /// For a writer: takes each line.
    #[inline]
    pub(crate) fn keep_up(&mut self, now: Time, item: Item<'_>) {
        if let Some((topic, age)) = item.age() {
            // The judge sees for itself the messages that are late within their own segment.
            let from = self.missing_from(now, topic, age);
            if from < self.segment_began_at.min(now) {
                self.note_overdue(topic, from, now);
            }
        }
        if !matches!(item, Item::Recorded(Recorded::Event(Event::Message(_)))) {
            self.note(now, item);
            self.take_ended().into_iter().filter(|it| it.is_late).for_each(|it| self.add_late(it));
        }
    }

    /// For a writer: the notes that open a segment. Its other opening lines add the rest. Nothing before `oldest` is kept.
    pub(crate) fn begin_segment(&mut self, now: Time, oldest: Time) -> Vec<Note> {
        self.segment_began_at = now;
        self.late.retain(|it| it.until >= oldest);
        let standing = self.standing.values().flatten().filter(|(subject, it)| {
            it.is_loss || it.is_late || *subject == ALL || !matches!(it.cause, Cause::Behind | Cause::Stale)
        });
        let loss_topics = self.loss_topics.clone().map(|topics| Note::LossTopics { topics });
        let late = self.late.iter().map(|it| it.note("", now));
        let rewinds = self.rewinds.iter().map(|Rewind { at, pattern, earlier }| Note::Rewind {
            pattern: pattern.clone(),
            earlier: earlier.clone(),
            ago_us: now.saturating_sub(*at).div_ceil(1000),
        });
        rewinds.chain(late).chain(standing.map(|(subject, it)| it.note(subject, now))).chain(loss_topics).collect()
    }

    pub(super) fn note(&mut self, now: Time, item: Item<'_>) {
        match item {
            Item::Recorded(Recorded::Event(event)) => self.note_event(now, event),
            Item::Recorded(Recorded::State(line)) => self.note_update(now, line),
            Item::Note(note) => self.take_note(now, note),
        }
    }

    fn note_event(&mut self, now: Time, event: Event<'_>) {
        match event {
            Event::Behind(it) => {
                // A note may just have said that others give the topics that `>` stands for.
                let topics = if self.get(Cause::Behind, it.topic).is_some() { &[][..] } else { &[it.topic] };
                self.open(Cause::Behind, it.topic, topics, false, self.missing_from(now, it.topic, it.lag));
            }
            Event::Current(it) => self.end(Cause::Behind, it.topic, now),
            // `>` is behind until that publisher has been unheard for a window.
            Event::OtherFormat(_) => self.open(Cause::Behind, ALL, &[ALL], true, now),
            Event::Deaf(_) => self.open(Cause::Deaf, ALL, &[ALL], false, now),
            Event::Hearing => self.end(Cause::Deaf, ALL, now),
            Event::Loss(loss) => self.note_loss(now, loss),
            _ => {}
        }
    }

    /// After an open notice, a topic's messages may be missing for as long as it stays behind.
    fn note_loss(&mut self, now: Time, loss: Loss<'_>) {
        let known = self.loss_topics.take();
        if loss.last.is_some() || loss.cause == lineside_proto::Cause::Unsubscribed {
            return;
        }
        let behind = self.standing.entry(Cause::Behind).or_default();
        if loss.stream == ALL && self.has_notes && !self.is_audit {
            // `>` may stay behind for another publisher. The recorder says for how long this one's topics stay in doubt.
            let (from, topics) = (behind.get(ALL).map_or(now, |it| it.from), known.unwrap_or(vec![ALL.to_owned()]));
            return self.add_ended(Doubt::new(Cause::Behind, topics, true, from, now));
        }
        let named = [loss.topic.unwrap_or(loss.stream).to_owned()];
        let subjects = known.as_deref().unwrap_or(&named);
        let mut has_found = false;
        for subject in subjects {
            behind.get_mut(subject).into_iter().for_each(|it| (it.is_loss, has_found) = (true, true));
        }
        if !has_found && known.is_none() && loss.topic.is_none() && loss.stream != ALL {
            // The stream's topics have other names.
            behind.values_mut().for_each(|it| it.is_loss = true);
        }
    }

    fn note_update(&mut self, now: Time, line: &StateLine) {
        use state_output::Cause::{EpochEnded, Loss, Retired};
        let subject = |it: &Stream| format!("{} {}", it.topic, it.publisher);
        // A desk's screen stays stale after its publisher has ended, but a recorder lacks nothing then.
        match line {
            StateLine::Stale(it) if !self.final_streams.contains(&subject(it)) => {
                self.open(Cause::Stale, &subject(it), &[&it.topic], false, now);
            }
            StateLine::Fresh(it) if self.get(Cause::Stale, &subject(it)).is_some_and(|it| !it.is_loss) => {
                self.end(Cause::Stale, &subject(it), now);
            }
            StateLine::OutOfDate { stream, cause: Loss } => {
                self.open(Cause::Stale, &subject(stream), &[&stream.topic], true, now);
            }
            StateLine::OutOfDate { stream, cause } if *cause == Retired || !self.is_audit => {
                self.end(Cause::Stale, &subject(stream), now);
                self.final_streams.extend((*cause == EpochEnded).then(|| subject(stream)));
            }
            StateLine::InStep { stream, .. } => {
                self.final_streams.remove(&subject(stream));
                if self.get(Cause::Stale, &subject(stream)).is_some_and(|it| it.is_loss) {
                    self.end(Cause::Stale, &subject(stream), now);
                }
            }
            StateLine::Removed(it) => {
                self.final_streams.remove(&subject(it));
                self.end(Cause::Stale, &subject(it), now);
            }
            // An older log has the same line for the end of a watch.
            StateLine::Unsynced { pattern } if self.is_audit && self.has_notes => {
                self.open(Cause::Incomplete, pattern, &[pattern], false, now);
            }
            StateLine::Unreadable { pattern, .. } if self.is_audit => {
                self.open(Cause::Incomplete, pattern, &[pattern], true, now);
            }
            StateLine::Synced { pattern, .. } if self.is_audit => self.end(Cause::Incomplete, pattern, now),
            _ => {}
        }
    }

    fn take_note(&mut self, now: Time, note: &Note) {
        match note {
            Note::Doubt { cause, subject, topics, is_loss, ago_us, length_us } => {
                let from = now.saturating_sub(ago_us.saturating_mul(1000));
                match length_us.map(|it| from.saturating_add(it.saturating_mul(1000))) {
                    Some(until) => self.add_ended(Doubt::new(*cause, topics.clone(), *is_loss, from, until)),
                    None => self.open(*cause, subject, topics, *is_loss, from),
                }
            }
            Note::DoubtEnded { cause, subject } => self.end(*cause, subject, now),
            Note::LossTopics { topics } => self.loss_topics = Some(topics.clone()),
            Note::Rewind { pattern, earlier, ago_us } => {
                let at = now.saturating_sub(ago_us.saturating_mul(1000));
                self.rewinds.drain(..self.rewinds.len().saturating_sub(MAX_REWINDS - 1));
                self.rewinds.push(Rewind { at, pattern: pattern.clone(), earlier: earlier.clone() });
            }
            Note::Unsubscribed { remaining } => {
                let is_dropped = |name: &&String| !is_still_wanted(remaining, name);
                let behind = self.standing.get(&Cause::Behind).into_iter().flat_map(BTreeMap::keys).filter(is_dropped);
                let watches = self.standing.get(&Cause::Incomplete).into_iter().flat_map(BTreeMap::keys);
                let watches = watches.filter(|it| !remaining.contains(it)).map(|it| (Cause::Incomplete, it.clone()));
                for (cause, subject) in Vec::from_iter(behind.map(|it| (Cause::Behind, it.clone())).chain(watches)) {
                    self.end(cause, &subject, now);
                }
            }
            Note::Clock { .. } => {}
        }
    }

    fn get(&mut self, cause: Cause, subject: &str) -> Option<&mut Doubt> {
        self.standing.get_mut(&cause)?.get_mut(subject)
    }

    /// Begins a doubt, or widens the one that stands.
    fn open(&mut self, cause: Cause, subject: &str, topics: &[impl AsRef<str>], is_loss: bool, from: Time) {
        let new = || Doubt::new(cause, Vec::new(), is_loss, Time::MAX, Time::MAX);
        let doubt = self.standing.entry(cause).or_default().entry(subject.to_owned()).or_insert_with(new);
        doubt.is_late |= from < doubt.from.min(self.segment_began_at);
        (doubt.from, doubt.is_loss) = (doubt.from.min(from), doubt.is_loss || is_loss);
        for topic in topics.iter().map(AsRef::as_ref) {
            if !doubt.topics.iter().any(|it| it == topic) {
                doubt.topics.push(topic.to_owned());
            }
        }
    }

    fn end(&mut self, cause: Cause, subject: &str, now: Time) {
        let doubt = self.standing.get_mut(&cause).and_then(|it| it.remove(subject));
        self.ended.extend(doubt.map(|it| Doubt { until: now, ..it }));
    }

    fn add_ended(&mut self, doubt: Doubt) {
        self.ended.push(Doubt { is_late: doubt.from < self.segment_began_at, ..doubt });
    }

    #[cold]
    fn note_overdue(&mut self, topic: &str, from: Time, now: Time) {
        if let Some(doubt) = self.get(Cause::Behind, topic) {
            (doubt.is_late, doubt.from) = (doubt.is_late || from < doubt.from, doubt.from.min(from));
        } else if !self.late.iter().any(|it| covers(it, topic, from, self.segment_began_at)) {
            self.add_late(Doubt::new(Cause::Behind, vec![topic.to_owned()], false, from, now));
        }
    }

    fn add_late(&mut self, doubt: Doubt) {
        self.late.insert(self.late.partition_point(|it| it.from <= doubt.from), doubt);
        if self.late.len() > MAX_LATE {
            let gap = |&index: &usize| self.late[index].from.saturating_sub(self.late[index - 1].until);
            let index = (1..self.late.len()).min_by_key(gap).expect("there are several");
            let (second, first) = (self.late.remove(index), &mut self.late[index - 1]);
            (first.until, first.is_loss) = (first.until.max(second.until), first.is_loss || second.is_loss);
            if first.topics != second.topics {
                first.topics = vec![ALL.to_owned()];
            }
        }
    }
}

fn covers(doubt: &Doubt, topic: &str, from: Time, until: Time) -> bool {
    doubt.from <= from && doubt.until >= until && doubt.topics.iter().any(|it| topic::matches(it, topic))
}

/// Whether a topic that is behind, which may be `>`, still matters once only these patterns remain.
pub(crate) fn is_still_wanted(remaining: &[String], name: &str) -> bool {
    remaining.iter().any(|it| topic::overlap(it, name))
}
