//! How old a message may be, for each of one epoch's topics. That is up to the subscriptions that it was published for,
//! so a limit holds from a stamp on. No limit is the longest of durations.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use rustc_hash::FxHashMap;

use crate::TopicId;
use crate::wire::Stamp;

const TOPICS_PER_PAGE: u32 = 256;

/// Beyond so many, a topic's two oldest limits are joined, and the shorter holds.
const MOST_CHANGES: usize = 1024;

/// A copy is cheap, so a loan has its own. A change then copies one page.
#[derive(Debug, Clone, Default)]
pub struct MaxAges(Option<Arc<FxHashMap<u32, Page>>>);

type Page = Arc<FxHashMap<TopicId, Limits>>;

#[derive(Debug, Clone)]
struct Limits {
    /// Each with the stamp at which it ends, ascending.
    earlier: Vec<(Stamp, Duration)>,
    latest: Duration,
}

impl MaxAges {
    /// Whether no topic has ever had a limit.
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.0.is_none()
    }

    /// For a message with this stamp.
    #[inline(always)]
    pub fn at(&self, topic: TopicId, stamp: Stamp) -> Duration {
        if self.is_empty() { Duration::MAX } else { self.look_up(topic, stamp) }
    }

    fn look_up(&self, topic: TopicId, stamp: Stamp) -> Duration {
        self.limits(topic).and_then(|limits| limits.since(stamp).next()).unwrap_or(Duration::MAX)
    }

    /// The longest for any message from this stamp on.
    pub fn longest_since(&self, topic: TopicId, stamp: Stamp) -> Duration {
        self.limits(topic).and_then(|limits| limits.since(stamp).max()).unwrap_or(Duration::MAX)
    }

    /// Replaces the limits from this stamp on.
    pub fn set_from(&mut self, topic: TopicId, from: Stamp, max_age: Duration) {
        if max_age == Duration::MAX && self.limits(topic).is_none() {
            return;
        }
        let none = Limits { earlier: Vec::new(), latest: Duration::MAX };
        let page = Arc::make_mut(self.0.get_or_insert_default()).entry(topic.0 / TOPICS_PER_PAGE).or_default();
        let Limits { earlier, latest } = Arc::make_mut(page).entry(topic).or_insert(none);
        let kept = earlier.partition_point(|&(end, _)| end < from);
        let before = earlier.get(kept).map_or(*latest, |&(_, limit)| limit);
        earlier.truncate(kept);
        earlier.extend((from > Stamp(0) && before != max_age).then_some((from, before)));
        *latest = max_age;
        if earlier.len() > MOST_CHANGES {
            let (_, oldest) = earlier.remove(0);
            earlier[0].1 = earlier[0].1.min(oldest);
        }
    }

    /// The same, by subscriptions that each have a limit for a span. Where several overlap, the most patient counts.
    pub fn set_by_spans(&mut self, topic: TopicId, from: Stamp, spans: &[(Range<Stamp>, Duration)]) {
        let mut edges = Vec::from_iter(spans.iter().flat_map(|(span, _)| [span.start, span.end]));
        edges.sort_unstable();
        let mut first = Some(from);
        for edge in edges {
            if let Some(max_age) = spans.iter().filter(|(span, _)| span.contains(&edge)).map(|it| it.1).max() {
                self.set_from(topic, first.take().map_or(edge, |from| from.min(edge)), max_age);
            }
        }
    }

    pub fn remove(&mut self, topic: TopicId) {
        if self.limits(topic).is_some() {
            let (pages, number) = (Arc::make_mut(self.0.get_or_insert_default()), topic.0 / TOPICS_PER_PAGE);
            let page = Arc::make_mut(pages.entry(number).or_default());
            if page.remove(&topic).is_some() && page.is_empty() {
                pages.remove(&number);
            }
        }
    }

    #[inline]
    fn limits(&self, topic: TopicId) -> Option<&Limits> {
        self.0.as_ref()?.get(&(topic.0 / TOPICS_PER_PAGE))?.get(&topic)
    }
}

impl Limits {
    /// The one that holds at this stamp, and those that follow.
    #[inline]
    fn since(&self, stamp: Stamp) -> impl Iterator<Item = Duration> {
        let later = &self.earlier[self.earlier.partition_point(|&(end, _)| end <= stamp)..];
        later.iter().map(|&(_, limit)| limit).chain([self.latest])
    }
}
