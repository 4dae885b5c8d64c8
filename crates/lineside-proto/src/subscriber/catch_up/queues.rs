//! Which of its feeds' queues a desk yields to. Among dozens of publishers, one is always late for reasons of its own.

use std::time::Duration;

use crate::tuning::STANDING_QUEUE;

/// A queue that stands in so many readings running is real, though it may be on one publisher's own uplink.
pub(super) const LASTING_READINGS: u8 = 4;

/// The queue on the path of a feed that is being fetched from.
#[derive(Debug, Clone, Copy, Default)]
pub struct Queue {
    length: Duration,
    /// The delay that it was reckoned from.
    reading: Duration,
    readings: u8,
}

impl Queue {
    /// A thin feed repeats one reading for several steps, which is no new evidence.
    pub fn followed_by(self, length: Duration, reading: Duration) -> Self {
        let readings = self.readings.saturating_add((reading != self.reading).into());
        Self { length, reading, readings: if length > STANDING_QUEUE { readings } else { 0 } }
    }

    /// The longest that has lasted, or that half of them have.
    pub fn of_desk(queues: impl Iterator<Item = Self>) -> Duration {
        let mut queues = Vec::from_iter(queues);
        queues.sort_unstable_by_key(|it| it.length);
        let longer = &queues[queues.len() / 2..];
        let lasting = longer.iter().rfind(|it| it.readings >= LASTING_READINGS);
        lasting.or(longer.first()).map_or(Duration::ZERO, |it| it.length)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::time::ms;

    #[test]
    fn one_feeds_queue_among_several_counts_only_once_it_has_lasted() {
        let beside_two = |readings: &[u64]| {
            let queue =
                readings.iter().fold(Queue::default(), |queue, &millis| queue.followed_by(ms(millis), ms(millis)));
            Queue::of_desk([queue, Queue::default(), Queue::default()].into_iter())
        };
        assert_eq!(beside_two(&[10, 11, 12, 13]), ms(13));
        assert_eq!(beside_two(&[10, 11, 0, 12, 13]), Duration::ZERO);
        assert_eq!(beside_two(&[10, 10, 10, 10]), Duration::ZERO);
    }
}
