//! How many fresh messages may be handed over at once, to a caller into whose array no `Behind` can be put afterwards.
//!
//! The time from a batch to the next poll is the application's *frame*, which no batch can shorten, and its work on the
//! events. The limit keeps that work short. Only a batch of one event can show that the frame has grown, since any other
//! may have had slow events in it.

use std::time::Duration;

use lineside_proto::Instant;

/// A few quick events say little of many. With no frames, more rounds cost nothing, so batches only double.
const MOST_GROWTH: f64 = 8.0;
const SHORTEST_FRAME: Duration = Duration::from_millis(1);

/// A batch's work may take one part in so many of `behind_after`, or half a frame if that is more.
const WORK_ONE_IN: u32 = 8;

const MOST_DOUBTS: u8 = 8;

pub(super) struct Stride {
    pub(super) behind_after: Duration,
    limit: usize,
    /// The batch that set the limit.
    proof: Round,
    last: Round,
    frame: Duration,
    /// How many more batches have one event, to time the frame. Two polls may share one.
    timings: u8,
    /// For how many batches running no two in a row have taken about a frame.
    doubts: u8,
    /// About how many events lie between two slow batches, and how many have followed the last.
    spacing: (usize, usize),
    /// The length of the batch that the application has, and since when.
    batch: Option<(usize, Instant)>,
}

#[derive(Clone, Copy, Default)]
struct Round {
    events: usize,
    took: Duration,
}

impl Stride {
    pub(super) fn new(behind_after: Duration) -> Self {
        let (proof, last, frame) = Default::default();
        Self { behind_after, limit: 1, proof, last, frame, timings: 1, doubts: 0, spacing: (8, 0), batch: None }
    }

    pub(super) fn limit(&self) -> usize {
        if self.timings > 0 {
            1
        } else if self.frame < SHORTEST_FRAME {
            // A lucky batch proves nothing, so most must be quick. With three polls or more to a frame, they are.
            self.limit.saturating_mul(4).min((self.spacing.0 / 2).max(self.spacing.1 / 4)).max(2)
        } else {
            self.limit
        }
    }

    #[inline]
    pub(super) fn note_batch(&mut self, now: Instant, events: usize) {
        self.batch = Some((events, now));
    }

    /// The application polls again.
    pub(super) fn note_return(&mut self, now: Instant) {
        let Some((events, since)) = self.batch.take() else { return };
        let round = Round { events, took: now - since };
        let last = std::mem::replace(&mut self.last, round);
        let (usual, since) = (self.spacing.0, self.spacing.1.saturating_add(events));
        let is_slow = round.took > self.allowance() / 4;
        self.spacing = if is_slow { (since.min(usual + usual / 2 + 1), 0) } else { (usual, since) };
        if self.timings > 0 && events == 1 {
            self.frame = round.took;
            self.timings = if round.took < SHORTEST_FRAME { self.timings - 1 } else { 0 };
            self.proof = if self.proof.events == 0 { round } else { self.proof };
            return self.limit = self.limit_after(self.proof);
        }
        let longer = round.took.max(last.took);
        self.frame =
            if (events, last.events) == (1, 1) { self.frame.max(round.took.min(last.took)) } else { self.frame };
        self.frame = self.frame.min(longer);
        let (work, limit) = (round.took - self.frame.min(round.took), self.limit_after(round));
        let is_telling = events >= self.proof.events.min(self.limit) || round.took > 2 * self.proof.took;
        let is_better = limit > self.limit && (events > 1 || self.proof.events <= 1);
        if is_better || (is_telling && work > self.allowance()) {
            (self.limit, self.proof) = (limit, round);
        }
        self.doubts = if longer - self.frame > self.allowance() / 4 { self.doubts + 1 } else { 0 };
        if self.doubts == MOST_DOUBTS {
            (self.timings, self.doubts) = (2, 0);
        }
    }

    fn allowance(&self) -> Duration {
        (self.behind_after / WORK_ONE_IN).max(self.frame / 2)
    }

    /// The frame is timed with one event in it. If it is all work after all, twice `behind_after` is at stake.
    fn limit_after(&self, Round { events, took }: Round) -> usize {
        let growth = if self.frame < SHORTEST_FRAME { 2.0 } else { MOST_GROWTH };
        let growth = growth.min(self.behind_after.saturating_mul(2).div_duration_f64(took));
        let quicker_by = self.allowance().div_duration_f64(took.saturating_sub(self.frame));
        let in_time = if events > 1 { 1.0 + (events - 1) as f64 * quicker_by } else { f64::INFINITY };
        let in_time = if quicker_by > 1.25 { in_time.ceil() } else { in_time };
        (in_time.min(events as f64 * growth) as usize).max(2)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn stride() -> Stride {
        Stride::new(Duration::from_millis(250))
    }

    /// The batches in which a burst comes, given the milliseconds that a batch of each length takes.
    fn batches(stride: &mut Stride, mut burst: usize, mut millis: impl FnMut(usize) -> usize) -> Vec<usize> {
        Vec::from_iter(std::iter::from_fn(|| {
            let (batch, now) = (Some(stride.limit().min(burst)).filter(|&it| it > 0)?, Instant::default());
            stride.note_batch(now, batch);
            stride.note_return(now + Duration::from_millis(millis(batch) as u64));
            burst -= batch;
            Some(batch)
        }))
    }

    #[test]
    fn a_screen_gets_its_second_burst_whole_though_single_messages_came_between() {
        let mut stride = stride();
        assert_eq!(batches(&mut stride, 1000, |_| 50), [1, 8, 64, 512, 415]);
        [50, 30, 90].into_iter().for_each(|frame_ms| _ = batches(&mut stride, 1, |_| frame_ms));
        assert_eq!(batches(&mut stride, 4000, |_| 50), [4000]);
    }

    #[test]
    fn a_slow_application_gets_what_it_can_take_in_an_eighth_of_behind_after() {
        assert_eq!(batches(&mut stride(), 25, |events| 10 * events), [1, 8, 4, 4, 4, 4]);
    }

    #[test]
    fn an_unevenly_slow_application_never_has_much_work_in_one_batch() {
        // Where nearly every short batch has a slow event, only a longer one can show that those are no frames.
        for (one_in, bound_ms) in [(2, 500), (3, 500), (5, 500), (10, 60), (20, 60), (100, 60)] {
            let (mut done, mut most_ms) = (0, 0);
            batches(&mut stride(), 30_000, |events| {
                let millis = 30 * ((done + events) / one_in - done / one_in);
                (done, most_ms) = (done + events, most_ms.max(millis));
                millis
            });
            assert!(most_ms <= bound_ms, "{most_ms} ms, with one slow event in {one_in}");
        }
    }

    #[test]
    fn an_application_that_is_slow_at_random_seldom_has_much_work_in_one_batch() {
        let (mut dice, mut long) = (1u64, 0);
        let mut is_slow = || {
            dice = dice.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1);
            (dice >> 33).is_multiple_of(20)
        };
        let all = batches(&mut stride(), 300_000, |events| {
            let millis = 30 * (0..events).filter(|_| is_slow()).count();
            long += usize::from(millis > 90);
            millis
        });
        assert!(long * 100 < all.len(), "{long} of {}", all.len());
    }

    #[test]
    fn an_application_that_turns_slow_over_one_message_gets_short_batches_again() {
        let mut stride = stride();
        batches(&mut stride, 1000, |_| 16);
        batches(&mut stride, 1, |_| 56);
        assert_eq!(batches(&mut stride, 10, |events| 16 + 40 * events), [8, 2]);
    }

    #[test]
    fn an_application_that_turns_slow_within_a_batch_has_no_second_long_one() {
        let mut stride = stride();
        batches(&mut stride, 1000, |_| 16);
        assert_eq!(batches(&mut stride, 500, |events| 16 + 40 * events), [500]);
        assert!(batches(&mut stride, 500, |events| 16 + 40 * events).iter().all(|&it| it <= 2));
    }

    #[test]
    fn a_screen_soon_gets_long_batches_whatever_it_did_before_and_however_often_it_polls() {
        for (event_ms, frame_ms) in [0, 30].into_iter().flat_map(|it| [(it, 16), (it, 50), (it, 100)]) {
            for polls_per_frame in [1, 2, 3, 10] {
                let (mut stride, mut polls) = (stride(), 0);
                batches(&mut stride, 100, |events| event_ms * events);
                batches(&mut stride, 20_000, |_| {
                    polls += 1;
                    usize::from(polls % polls_per_frame == 0) * frame_ms
                });
                let frames = polls / polls_per_frame;
                assert!(
                    frames <= 25,
                    "{frames} frames of {frame_ms} ms and {polls_per_frame} polls, after {event_ms} ms"
                );
            }
        }
    }
}
