//! How many fresh messages may be handed over at once, to a caller into whose array no `Behind` can be put afterwards.
//!
//! A burst comes in batches that double. So however slow the application is, each takes it about as long as all before
//! it did, and `Behind` is late by no more than that. A steady feed soon comes whole at every poll.

use std::time::Duration;

use lineside_proto::Instant;

const FIRST_BATCH: usize = 8;

pub(super) struct Stride {
    pub(super) behind_after: Duration,
    /// Two batches, by length and time. Each counts for `behind_after`.
    largest: (usize, Instant),
    latest: (usize, Instant),
}

impl Stride {
    pub(super) fn new(behind_after: Duration) -> Self {
        Self { behind_after, largest: Default::default(), latest: Default::default() }
    }

    pub(super) fn limit(&mut self, now: Instant) -> usize {
        let recent = [self.largest, self.latest].into_iter().filter(|&(_, at)| now - at < self.behind_after);
        self.largest = recent.max().unwrap_or_default();
        FIRST_BATCH.max(2 * self.largest.0)
    }

    #[inline]
    pub(super) fn note_batch(&mut self, now: Instant, events: usize) {
        self.latest = (events, now);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The batches of an application that polls every 50 ms, while so many messages come between its polls.
    fn batches(arrivals: &[usize]) -> Vec<usize> {
        let (mut stride, mut now, mut waiting) = (Stride::new(Duration::from_millis(250)), Instant::default(), 0);
        Vec::from_iter(arrivals.iter().map(|arrived| {
            now += Duration::from_millis(50);
            let batch = stride.limit(now).min(waiting + arrived);
            stride.note_batch(now, batch);
            waiting = waiting + arrived - batch;
            batch
        }))
    }

    #[test]
    fn each_burst_after_a_lull_comes_in_batches_that_double() {
        let burst = [100, 0, 0, 0, 0, 0, 0, 0, 0];
        assert_eq!(batches(&burst.repeat(2)), [8, 16, 32, 44, 0, 0, 0, 0, 0].repeat(2));
    }

    #[test]
    fn a_steady_feed_soon_comes_whole_at_every_poll() {
        let arrivals = [1000, 1200, 700].repeat(30);
        assert_eq!(batches(&arrivals)[12..], arrivals[12..]);
    }
}
