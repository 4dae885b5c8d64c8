//! How many fresh messages may be handed over at once, to a caller into whose array no `Behind` can be put afterwards.
//!
//! The time from a batch to the next poll is the most that its events can have cost. The limit is as many as would take
//! eight of the application's frames at that cost, and twice `behind_after` at most. A smaller batch that takes as long
//! proves nothing, since the time may be a frame's.

use std::time::Duration;

use lineside_proto::Instant;

const FIRST_BATCH: usize = 8;
/// A few quick events say little of many.
const MOST_GROWTH: u32 = 8;
const SHORTEST_FRAME: Duration = Duration::from_millis(1);

pub(super) struct Stride {
    pub(super) behind_after: Duration,
    limit: usize,
    /// What the batch that set the limit took.
    took: Duration,
    /// The least that batches have lately taken. Each counts for as long as the one before, as two polls may share a frame.
    frame: Duration,
    last_took: Duration,
    /// The length of the batch that the application has, and since when.
    batch: Option<(usize, Instant)>,
}

impl Stride {
    pub(super) fn new(behind_after: Duration) -> Self {
        let took = Duration::ZERO;
        Self { behind_after, limit: FIRST_BATCH, took, frame: behind_after, last_took: took, batch: None }
    }

    pub(super) fn limit(&self) -> usize {
        self.limit
    }

    #[inline]
    pub(super) fn note_batch(&mut self, now: Instant, events: usize) {
        self.batch = Some((events, now));
    }

    /// The application polls again.
    pub(super) fn note_return(&mut self, now: Instant) {
        let Some((events, since)) = self.batch.take() else { return };
        let took = now - since;
        let longer = took.max(std::mem::replace(&mut self.last_took, took));
        self.frame = longer.min(self.frame.saturating_add(self.frame / 4)).max(SHORTEST_FRAME);
        let budget = (MOST_GROWTH * self.frame).min(self.behind_after.saturating_mul(2));
        let growth = budget.div_duration_f64(took).min(MOST_GROWTH.into());
        let limit = FIRST_BATCH.max((events as f64 * growth) as usize);
        if limit > self.limit || took > 2 * self.took {
            (self.limit, self.took) = (limit, took);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn stride() -> Stride {
        Stride::new(Duration::from_millis(250))
    }

    /// The batches in which a burst comes, if the application takes so long over each batch and each event.
    fn batches(stride: &mut Stride, mut burst: usize, frame_ms: usize, event_ms: usize) -> Vec<usize> {
        Vec::from_iter(std::iter::from_fn(|| {
            let (batch, now) = (Some(stride.limit().min(burst)).filter(|&it| it > 0)?, Instant::default());
            stride.note_batch(now, batch);
            stride.note_return(now + Duration::from_millis((frame_ms + batch * event_ms) as u64));
            burst -= batch;
            Some(batch)
        }))
    }

    #[test]
    fn a_screen_gets_its_second_burst_whole_though_single_messages_came_between() {
        let mut stride = stride();
        assert_eq!(batches(&mut stride, 1000, 50, 0), [8, 64, 512, 416]);
        [50, 30, 90].into_iter().for_each(|frame_ms| _ = batches(&mut stride, 1, frame_ms, 0));
        assert_eq!(batches(&mut stride, 4000, 50, 0), [4000]);
    }

    #[test]
    fn a_slow_application_gets_what_it_can_take_in_twice_behind_after() {
        assert_eq!(batches(&mut stride(), 50, 0, 40), [8, 12, 12, 12, 6]);
    }

    #[test]
    fn an_application_with_no_frames_gets_short_batches_once_some_messages_are_slow() {
        let mut stride = stride();
        batches(&mut stride, 8, 0, 0);
        assert_eq!(batches(&mut stride, 80, 0, 2), [64, 8, 8]);
    }

    #[test]
    fn an_application_that_turns_slow_over_one_message_gets_short_batches_again() {
        let mut stride = stride();
        batches(&mut stride, 1000, 16, 0);
        batches(&mut stride, 1, 16, 40);
        assert_eq!(batches(&mut stride, 19, 16, 40), [8, 8, 3]);
    }
}
