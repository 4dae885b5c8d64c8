//! How old a message may be, for each of one epoch's topics. A copy is cheap, so a loan has its own.

use std::sync::Arc;
use std::time::Duration;

use rustc_hash::FxHashMap;

use crate::TopicId;

#[derive(Debug, Clone, Default)]
pub struct MaxAges(Option<Arc<FxHashMap<TopicId, Duration>>>);

impl MaxAges {
    /// Whether no topic has ever had a limit.
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.0.is_none()
    }

    /// It is the longest of durations if there is no limit.
    #[inline]
    pub fn of(&self, topic: TopicId) -> Duration {
        self.0.as_ref().and_then(|ages| ages.get(&topic).copied()).unwrap_or(Duration::MAX)
    }

    pub fn set(&mut self, topic: TopicId, max_age: Duration) {
        if self.of(topic) != max_age {
            let ages = Arc::make_mut(self.0.get_or_insert_default());
            _ = if max_age == Duration::MAX { ages.remove(&topic) } else { ages.insert(topic, max_age) };
        }
    }
}
