//! The oldest event that waits on each topic. That is the queue's share of a topic's lag, and says whether its name is in use.
//!
//! Nothing here goes through all topics. The events of one form a *line*, which is looked at only when it can have changed:
//! a young line when it is its epoch's oldest, and one that is too old when the application has read its old events.

use std::cmp::Reverse;
use std::collections::{BTreeSet, BinaryHeap, VecDeque};
use std::ops::{Range, RangeInclusive};
use std::time::Duration;

use rustc_hash::FxHashMap;

use super::authors::{Author, Authors};
use super::chunk::{Entry, QueuedEvent, Scope, UNDATED};
use super::subscriptions::Subscriptions;
use crate::subscriber::freshness::{Monitor, Notices, Pin};
use crate::wire::Stamp;
use crate::{Instant, StreamId, TopicId};

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Subject {
    Topic(TopicId),
    /// Its loss notices concern all its topics.
    SharedStream(StreamId),
}

/// Runs of events, each with the number of its last and the date of its oldest. Both ascend.
#[derive(Debug, Default)]
struct Runs(VecDeque<(u64, Stamp)>);

#[derive(Debug, Default)]
struct Line {
    runs: Runs,
    /// Its date in the heap of young lines, if it is there.
    young_by: Option<Stamp>,
    /// Tells its place in a heap from those that it has left.
    ticket: u64,
    pins: Vec<Pin>,
    /// A message before this number may lie inside a run. From there on, each ends one.
    hides_until: u64,
}

/// What waits of one epoch.
#[derive(Debug, Default)]
struct Backlog {
    lines: FxHashMap<Subject, Line>,
    all: Runs,
    young: BinaryHeap<Reverse<(Stamp, u64, Subject)>>,
    pins: usize,
}

#[derive(Debug, Default)]
pub struct Heads {
    backlogs: FxHashMap<Author, Backlog>,
    have_young: BTreeSet<Author>,
    /// The lines that are too old or undated, by the number of the last event that is.
    old: BinaryHeap<Reverse<(u64, u64, Author, Subject)>>,
    tickets: u64,
}

/// What a [review](Heads::review) needs of the desk.
pub struct Screen<'a> {
    pub now: Instant,
    pub authors: &'a dyn Authors,
    pub subscriptions: &'a Subscriptions,
    pub monitor: &'a mut Monitor,
    pub behind_notices: &'a mut u64,
}

/// In every call, the events before `position` have been read.
impl Heads {
    pub fn note(&mut self, position: u64, number: u64, author: Author, event: &QueuedEvent) {
        for (subject, date) in subjects(event) {
            let backlog = self.backlogs.entry(author).or_default();
            backlog.all.0.pop_back_if(|last| last.1 == date);
            backlog.all.add(position, number, date);
            let line = backlog.lines.entry(subject).or_default();
            if line.runs.0.iter().rev().take_while(|run| run.1 > date).any(|run| run.1 != UNDATED) {
                line.hides_until = number;
            }
            line.runs.add(position, number, date);
            if line.runs.0.len() == 1 && line.pins.is_empty() && line.young_by.is_none_or(|by| date < by) {
                self.tickets += 1;
                (line.ticket, line.young_by) = (self.tickets, Some(date).filter(|&it| it != UNDATED));
                if date == UNDATED {
                    self.old.push(Reverse((number, line.ticket, author, subject)));
                } else {
                    backlog.young.push(Reverse((date, line.ticket, subject)));
                    self.have_young.insert(author);
                }
            }
        }
    }

    /// One notice stands for a topic's messages with these numbers.
    pub fn merge(&mut self, author: Author, topic: TopicId, numbers: RangeInclusive<u64>) {
        self.line_mut(author, Subject::Topic(topic)).into_iter().for_each(|line| line.runs.merge(numbers.clone()));
    }

    /// An event has been moved back to this number.
    pub fn postpone(&mut self, position: u64, number: u64, entry: &Entry, authors: &dyn Authors) {
        let author = entry.author;
        // A notice that was made of a stream's messages is still in the lines of their topics.
        let topics = match entry.event {
            QueuedEvent::Loss { scope: Scope::SharedStream(id), .. } => authors.of(author).topics_of(id),
            _ => Vec::new(),
        };
        for subject in subjects(&entry.event).map(|it| it.0).chain(topics.into_iter().map(Subject::Topic)) {
            if let Some(line) = self.line_mut(author, subject) {
                line.runs.merge(position..=number);
                line.hides_until = line.hides_until.max(number);
            }
        }
        self.backlogs.get_mut(&author).into_iter().for_each(|backlog| backlog.all.merge(position..=number));
    }

    /// A topic's messages from this number on have been withdrawn. A run may still stand for a notice.
    pub fn undate_from(&mut self, author: Author, topic: TopicId, number: u64) {
        if let Some(line) = self.line_mut(author, Subject::Topic(topic)) {
            line.runs.0.iter_mut().rev().take_while(|run| run.0 >= number).for_each(|run| run.1 = UNDATED);
        }
    }

    /// Whether a message of a topic may wait that ends none of its [runs](Self::runs).
    pub fn hides_messages(&self, position: u64, author: Author, topic: TopicId) -> bool {
        let line = self.backlogs.get(&author).and_then(|it| it.lines.get(&Subject::Topic(topic)));
        line.is_some_and(|it| it.hides_until > position)
    }

    /// A message has been moved from the last of these numbers to the first.
    pub fn promote(&mut self, entry: &Entry, numbers: RangeInclusive<u64>) {
        for (subject, _) in subjects(&entry.event) {
            let Some(line) = self.backlogs.get_mut(&entry.author).and_then(|it| it.lines.get_mut(&subject)) else {
                return;
            };
            let moved = line.runs.ending_among(&numbers);
            line.runs.0.range_mut(moved).for_each(|run| run.0 = *numbers.start());
            if line.young_by.is_none() {
                self.tickets += 1;
                line.ticket = self.tickets;
                self.old.push(Reverse((0, line.ticket, entry.author, subject)));
            }
        }
    }

    /// The date of the oldest event that waits on a subject.
    pub fn oldest(&self, position: u64, author: Author, subject: Subject) -> Option<Stamp> {
        self.backlogs.get(&author)?.lines.get(&subject)?.runs.oldest(position)
    }

    /// The same, on any subject.
    pub fn oldest_of_all(&self, position: u64, author: Author) -> Option<Stamp> {
        self.backlogs.get(&author)?.all.oldest(position)
    }

    /// The number after an author's last event.
    pub fn end_of(&self, author: Author) -> Option<u64> {
        Some(self.backlogs.get(&author)?.all.0.back()?.0 + 1)
    }

    /// A topic's runs.
    pub fn runs(&self, author: Author, topic: TopicId) -> impl DoubleEndedIterator<Item = (u64, Stamp)> {
        let line = self.backlogs.get(&author).and_then(|it| it.lines.get(&Subject::Topic(topic)));
        line.into_iter().flat_map(|line| &line.runs.0).copied()
    }

    /// Pins the topics whose events are too old, and takes out the pins of those that have been read. Returns the
    /// age of the oldest event that is not too old.
    pub fn review(&mut self, position: u64, screen: &mut Screen<'_>, notices: &mut Notices) -> Option<Duration> {
        while let Some(&Reverse((number, ticket, author, subject))) = self.old.peek()
            && number < position
        {
            self.old.pop();
            self.place(position, (author, subject, ticket), screen, notices);
        }
        self.old.shrink_to(spare_room(self.old.len(), self.old.capacity()));
        let mut authors = std::mem::take(&mut self.have_young);
        let mut oldest = None;
        authors.retain(|&author| {
            let age = self.review_young(position, author, screen, notices);
            oldest = oldest.max(age);
            age.is_some()
        });
        self.have_young = authors;
        oldest
    }

    /// The age of the oldest event of the epochs that have a topic pinned.
    pub fn worst_lag(&self, position: u64, now: Instant, authors: &dyn Authors) -> Option<Duration> {
        let pinned = self.backlogs.iter().filter(|(_, backlog)| backlog.pins > 0);
        pinned.filter_map(|(&author, it)| it.all.oldest(position).map(|date| authors.of(author).age(now, date))).max()
    }

    fn review_young(
        &mut self,
        position: u64,
        author: Author,
        screen: &mut Screen<'_>,
        notices: &mut Notices,
    ) -> Option<Duration> {
        loop {
            let backlog = self.backlogs.get_mut(&author)?;
            let &Reverse((date, ticket, subject)) = backlog.young.peek()?;
            if backlog
                .lines
                .get(&subject)
                .is_some_and(|it| it.ticket == ticket && it.runs.oldest(position) == Some(date))
                && let age = screen.authors.of(author).age(screen.now, date)
                && !screen.monitor.is_too_much(age)
            {
                return Some(age);
            }
            backlog.young.pop();
            self.place(position, (author, subject, ticket), screen, notices);
        }
    }

    /// Puts a line that has been taken out of a heap into the right one, or drops it if it has been read.
    fn place(
        &mut self,
        position: u64,
        (author, subject, ticket): (Author, Subject, u64),
        screen: &mut Screen<'_>,
        notices: &mut Notices,
    ) {
        let Some(backlog) = self.backlogs.get_mut(&author) else { return };
        let Some(line) = backlog.lines.get_mut(&subject).filter(|line| line.ticket == ticket) else { return };
        line.runs.drop_read(position);
        let age = |date| screen.authors.of(author).age(screen.now, date);
        let old_runs = line.runs.0.partition_point(|run| run.1 != UNDATED && screen.monitor.is_too_much(age(run.1)));
        backlog.pins -= line.pins.len();
        if old_runs == 0 {
            line.pins.drain(..).for_each(|pin| screen.monitor.unpin(pin));
        } else if line.pins.is_empty() {
            line.pins = screen.warn(author, subject, line.runs.0[0].1, notices);
        }
        backlog.pins += line.pins.len();
        line.young_by = line.runs.oldest(position).filter(|_| old_runs == 0);
        if let Some(date) = line.young_by {
            backlog.young.push(Reverse((date, ticket, subject)));
            self.have_young.insert(author);
        } else if let Some(&(number, _)) = line.runs.0.get(old_runs.saturating_sub(1)) {
            self.old.push(Reverse((number, ticket, author, subject)));
        } else if backlog.lines.len() > 1 {
            backlog.lines.remove(&subject);
            backlog.lines.shrink_to(spare_room(backlog.lines.len(), backlog.lines.capacity()));
            backlog.young.shrink_to(spare_room(backlog.young.len(), backlog.young.capacity()));
        } else {
            self.backlogs.remove(&author);
        }
    }

    /// A subscription has begun that may select this subject. The next review judges it afresh.
    pub fn reconsider(&mut self, author: Author, subject: Subject, monitor: &mut Monitor) {
        let Some(backlog) = self.backlogs.get_mut(&author) else { return };
        let Some(line) = backlog.lines.get_mut(&subject).filter(|line| line.young_by.is_none()) else { return };
        backlog.pins -= line.pins.len();
        line.pins.drain(..).for_each(|pin| monitor.unpin(pin));
        self.tickets += 1;
        (line.ticket, line.young_by) = (self.tickets, Some(Stamp(0)));
        backlog.young.push(Reverse((Stamp(0), line.ticket, subject)));
        self.have_young.insert(author);
    }

    fn line_mut(&mut self, author: Author, subject: Subject) -> Option<&mut Line> {
        self.backlogs.get_mut(&author)?.lines.get_mut(&subject)
    }
}

impl Screen<'_> {
    /// A topic that has been dropped is on no screen, whatever of it still waits.
    fn warn(&mut self, author: Author, subject: Subject, date: Stamp, notices: &mut Notices) -> Vec<Pin> {
        let names = self.authors.of(author);
        let topics = match subject {
            Subject::Topic(topic) => vec![topic],
            Subject::SharedStream(stream) => names.topics_of(stream),
        };
        let mut pins = Vec::with_capacity(topics.len());
        let shown = topics.into_iter().filter_map(|topic| names.shown_as(topic));
        for name in shown.filter(|name| self.subscriptions.join_point(name).is_some()) {
            let (pin, is_news) = self.monitor.pin(name, names.age(self.now, date), notices);
            *self.behind_notices += u64::from(is_news);
            pins.push(pin);
        }
        pins
    }
}

impl Runs {
    fn add(&mut self, position: u64, number: u64, date: Stamp) {
        self.drop_read(position);
        while self.0.pop_back_if(|last| last.1 > date).is_some() {}
        self.0.push_back((number, date));
    }

    fn drop_read(&mut self, position: u64) {
        if self.0.front().is_some_and(|run| run.0 < position) {
            self.0.drain(..self.0.partition_point(|run| run.0 < position));
            self.0.shrink_to(spare_room(self.0.len(), self.0.capacity()));
        }
    }

    fn oldest(&self, position: u64) -> Option<Stamp> {
        Some(self.0.get(self.0.partition_point(|run| run.0 < position))?.1).filter(|&date| date != UNDATED)
    }

    fn ending_among(&self, numbers: &RangeInclusive<u64>) -> Range<usize> {
        self.0.partition_point(|run| run.0 < *numbers.start())..self.0.partition_point(|run| run.0 <= *numbers.end())
    }

    /// Makes one run, with the last of these numbers, of those that end among them.
    fn merge(&mut self, numbers: RangeInclusive<u64>) {
        let Range { start: first, end } = self.ending_among(&numbers);
        if first < end {
            self.0[first].0 = *numbers.end();
            self.0.drain(first + 1..end);
        }
    }
}

/// What an event leaves in doubt while it waits, and from when.
fn subjects(event: &QueuedEvent) -> impl Iterator<Item = (Subject, Stamp)> + use<> {
    let of_topic = match *event {
        QueuedEvent::Message { topic, stamp, .. }
        | QueuedEvent::Retired { topic, stamp, .. }
        | QueuedEvent::Loss { topic, since: stamp, .. } => Some((Subject::Topic(topic), stamp)),
        QueuedEvent::Step { topic, .. } | QueuedEvent::Disagreement { topic: Some(topic), .. } => {
            Some((Subject::Topic(topic), UNDATED))
        }
        _ => None,
    };
    let of_stream = match *event {
        QueuedEvent::Loss { scope: Scope::SharedStream(id), since, .. } => Some((Subject::SharedStream(id), since)),
        _ => None,
    };
    of_topic.into_iter().chain(of_stream)
}

/// The capacity to shrink to, so that a backlog's room is given back at little cost.
fn spare_room(len: usize, capacity: usize) -> usize {
    if capacity > 8 * (len + 1) { 2 * (len + 1) } else { capacity }
}
