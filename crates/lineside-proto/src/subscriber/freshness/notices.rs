//! What the application has yet to be told about freshness, or a life that it never met. It waits behind no message.

use std::collections::{BTreeMap, VecDeque, btree_map, vec_deque};
use std::iter::Chain;
use std::sync::Arc;
use std::time::Duration;

use compact_str::CompactString;
use rustc_hash::{FxHashMap, FxHashSet};

use crate::{Behind, Current, Deafness, Epoch, Event, Instant, Loss, Offence, Path, PathFault, Source};

pub type NoticeIter<'a> = Chain<btree_map::Values<'a, i64, Notice>, vec_deque::Iter<'a, Notice>>;

/// There may be one for every topic, so no change goes through them all.
#[derive(Debug, Default)]
pub struct Notices {
    /// By their places.
    row: BTreeMap<i64, Notice>,
    /// The notices of missed lives that come last. A `Behind` goes ahead of them.
    last_losses: VecDeque<Notice>,
    /// Of each topic's notices, ascending.
    places: FxHashMap<Arc<str>, Vec<i64>>,
    missed: FxHashSet<Epoch>,
    warnings: usize,
}

impl Notices {
    pub fn len(&self) -> usize {
        self.row.len() + self.last_losses.len()
    }

    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    pub fn iter(&self) -> NoticeIter<'_> {
        self.row.values().chain(&self.last_losses)
    }

    pub fn has_missed(&self, epoch: Epoch) -> bool {
        self.missed.contains(&epoch)
    }

    /// Whether a `Behind` waits.
    pub fn has_warning(&self) -> bool {
        self.warnings > 0
    }

    /// The topics of which any waits.
    pub fn topics(&self) -> impl Iterator<Item = &Arc<str>> {
        self.places.keys()
    }

    /// A change that is undone before the application has heard of it is no news. So few notices of a topic wait,
    /// however long the application is away.
    pub fn push_back(&mut self, notice: Notice) {
        let last = notice.topic().and_then(|topic| self.places.get(topic)?.last().copied());
        if let Some(place) = last.filter(|place| notice.undoes(&self.row[place])) {
            self.remove(place);
            return;
        }
        // The `Current` that ends a warning from before a drop is out of date, but that warning may have been cleared.
        if let Notice::Behind { topic, lag, at, .. } = &notice
            && let Some(place) = last.filter(|place| matches!(self.row[place], Notice::Current { .. }))
        {
            self.remove(place);
            return self.push_back(Notice::Behind { topic: topic.clone(), lag: *lag, at: *at, was_dropped: true });
        }
        match notice {
            Notice::Missed { epoch, .. } => {
                self.missed.insert(epoch);
                return self.last_losses.push_back(notice);
            }
            // An application may draw after any number of events, so a warning waits behind no other kind of news.
            Notice::Behind { .. } if last.is_none() && self.row.len() > self.warnings => {
                return self.push_front(notice);
            }
            Notice::Behind { .. } => {}
            _ => std::mem::take(&mut self.last_losses).into_iter().for_each(|loss| self.insert(self.end(), loss)),
        }
        self.insert(self.end(), notice);
    }

    pub fn push_front(&mut self, notice: Notice) {
        self.insert(self.row.first_key_value().map_or(0, |(first, _)| first - 1), notice);
    }

    pub fn pop_front(&mut self) -> Option<Notice> {
        let notice = match self.row.first_key_value() {
            Some((&first, _)) => self.remove(first),
            None => self.last_losses.pop_front(),
        };
        if let Some(Notice::Missed { epoch, .. }) = &notice {
            self.missed.remove(epoch);
        }
        notice
    }

    /// Withdraws a topic's notices, and returns the first.
    pub fn withdraw(&mut self, topic: &str) -> Option<Notice> {
        self.places.remove(topic)?.into_iter().rev().fold(None, |_, place| self.remove(place))
    }

    fn end(&self) -> i64 {
        self.row.last_key_value().map_or(0, |(last, _)| last + 1)
    }

    fn insert(&mut self, place: i64, notice: Notice) {
        if let Some(topic) = notice.topic() {
            let places = self.places.entry(topic.clone()).or_default();
            places.insert(places.partition_point(|&it| it < place), place);
        } else if let Notice::Missed { epoch, .. } = notice {
            self.missed.insert(epoch);
        }
        self.warnings += usize::from(matches!(notice, Notice::Behind { .. }));
        self.row.insert(place, notice);
    }

    fn remove(&mut self, place: i64) -> Option<Notice> {
        let notice = self.row.remove(&place)?;
        self.warnings -= usize::from(matches!(notice, Notice::Behind { .. }));
        if let Some((topic, mut places)) = notice.topic().and_then(|topic| self.places.remove_entry(topic)) {
            places.retain(|&it| it != place);
            self.places.extend((!places.is_empty()).then_some((topic, places)));
        }
        Some(notice)
    }
}

impl Extend<Notice> for Notices {
    fn extend<T: IntoIterator<Item = Notice>>(&mut self, notices: T) {
        notices.into_iter().for_each(|notice| self.push_back(notice));
    }
}

#[derive(Debug, Clone)]
pub enum Notice {
    Behind {
        topic: Arc<str>,
        lag: Duration,
        /// When the lag was that. The application has taken no event since, or it would have taken this one.
        at: Instant,
        /// The application may still show a warning from before it dropped the topic.
        was_dropped: bool,
    },
    Current {
        topic: Arc<str>,
        /// It ends a warning from before the topic was dropped, which the application may have cleared by itself.
        was_dropped: bool,
    },
    Deaf(Deafness),
    Hearing,
    Blackout(Duration),
    OtherFormat {
        publisher: CompactString,
        epoch: Epoch,
    },
    Path {
        publisher: CompactString,
        epoch: Epoch,
        interface: CompactString,
        fault: Option<PathFault>,
    },
    Refused {
        epoch: Epoch,
        /// Of the publisher, its host and the topic.
        names: Box<[CompactString; 3]>,
    },
    Missed {
        publisher: CompactString,
        epoch: Epoch,
    },
}

impl Notice {
    pub fn topic(&self) -> Option<&Arc<str>> {
        match self {
            Self::Behind { topic, .. } | Self::Current { topic, .. } => Some(topic),
            Self::Deaf(_)
            | Self::Hearing
            | Self::Blackout(_)
            | Self::Missed { .. }
            | Self::Refused { .. }
            | Self::OtherFormat { .. }
            | Self::Path { .. } => None,
        }
    }

    /// After a drop it is not known whether the application shows a warning, so it must hear of the first change.
    fn undoes(&self, earlier: &Self) -> bool {
        matches!(
            (earlier, self),
            (Self::Behind { was_dropped: false, .. }, Self::Current { was_dropped: false, .. })
                | (Self::Current { was_dropped: false, .. }, Self::Behind { .. })
        )
    }

    pub fn as_event(&self, now: Instant) -> Event<'_> {
        match self {
            Self::Behind { topic, lag, at, .. } => Event::Behind(Behind::new(topic, lag.saturating_add(now - *at))),
            Self::Current { topic, .. } => Event::Current(Current::new(topic)),
            Self::Deaf(why) => Event::Deaf(*why),
            Self::Hearing => Event::Hearing,
            Self::Blackout(length) => Event::Blackout(*length),
            Self::OtherFormat { publisher, epoch } => Event::OtherFormat(Source { publisher, epoch: *epoch }),
            Self::Path { publisher, epoch, interface, fault } => {
                let path = Path { source: Source { publisher, epoch: *epoch }, interface };
                fault.map_or(Event::PathUp(path), |fault| Event::PathDown(path, fault))
            }
            Self::Refused { epoch, names } => {
                let [publisher, host, topic] = &**names;
                Event::Refused(Offence::new(Source { publisher, epoch: *epoch }, host, topic))
            }
            Self::Missed { publisher, epoch } => Event::Loss(Loss::of_unnamed(Source { publisher, epoch: *epoch })),
        }
    }
}
