//! How many events to lend at once. No notice can reach an application in the middle of a batch, so batches must be short.
//!
//! The time from one poll to the next is a *round*. Part of it is work on the messages, and part is *overhead*, such as
//! drawing a frame, which a smaller batch does not shorten. Two rounds of different sizes tell them apart. If frames are
//! uneven, or not in every round, it takes two *spans* of rounds.

use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use lineside_proto::Instant;

use crate::clock;

/// About how long an application with no overhead should take over a batch.
const BATCH_TIME: Duration = Duration::from_millis(10);

/// An application that suddenly takes a millisecond for each has finished these before any is too old.
const MOST_EVENTS: usize = 256;

/// Until the application's speed is known.
const FIRST_EVENTS: usize = 16;

/// Notices at the front of a batch are not counted, up to both of each topic of a large bus.
pub(crate) const MOST_NOTICES: usize = 4096;

/// Behind more than these, messages could grow old within a batch that is handed over whole.
pub(crate) const FEW_NOTICES: usize = 16;

/// When rounds of much the same size have left events waiting for so long, or so often, the next has another size.
/// That is two messages after one, but an application that is slow over each has by then been told that it is behind.
const ALIKE_TIME: Duration = Duration::from_millis(320);
const ALIKE_ROUNDS: u32 = 8;

const SPAN_ROUNDS: u32 = 8;

/// Rounds that have taken so long make a span though they are only two or four, or a window would pass in learning.
const SPAN_TIME: Duration = Duration::from_millis(450);

/// Its own and the next. More are a habit.
const ODD_ROUNDS_OF_A_PAUSE: f32 = 2.0;

#[derive(Clone, Copy, Default)]
struct Round {
    messages: usize,
    took: Duration,
}

impl Round {
    /// What a round of no messages would take, if these two differ enough to show it.
    fn overhead(self, other: Self) -> Option<Duration> {
        let (small, large) = if self.messages < other.messages { (self, other) } else { (other, self) };
        (small.messages > 0 && 2 * large.messages >= 3 * small.messages).then(|| {
            let (few, many) = (small.messages as u32, large.messages as u32);
            let overhead = (small.took * many).saturating_sub(large.took * few) / (many - few);
            // One of the two may have had a pause in it.
            overhead.min(2 * small.took.min(large.took))
        })
    }

    /// Whether no one overhead and one time for each message come near to explaining both.
    fn is_at_odds_with(self, other: Self) -> bool {
        let (small, large) = if self.messages < other.messages { (self, other) } else { (other, self) };
        let (few, many) = (small.messages as u32, large.messages as u32);
        2 * small.took > 3 * large.took || 2 * large.took * few > 3 * small.took * many
    }

    /// How many messages these two show to take no longer than the overhead, if the times err by up to an eighth.
    fn room(self, other: Self) -> Option<usize> {
        let overhead = self.overhead(other)?.min(self.took).min(other.took);
        let times = overhead.div_duration_f32(self.took.abs_diff(other.took) + overhead / 8);
        let more = (self.messages.abs_diff(other.messages) as f32 * times) as usize;
        // With shorter rounds, doubling is quick enough, and less of a risk.
        (overhead >= ALIKE_TIME).then_some(self.messages.min(other.messages) + more)
    }
}

/// The mean overhead of uneven rounds, which no two of them show.
#[derive(Default)]
struct Spans {
    overhead: Duration,
    previous: Round,
    /// How many rounds have lately been at odds with the one before.
    odd_rounds: f32,
    /// The sums of this span so far, and of the last if it left events waiting throughout.
    sum: Round,
    last: Round,
    rounds: u32,
    has_run_out: bool,
    /// The size of this span's batches, if it is to differ from the last.
    trial: Option<usize>,
}

impl Spans {
    fn add(&mut self, round: Round, left_some: bool) {
        let is_odd = round.is_at_odds_with(std::mem::replace(&mut self.previous, round));
        self.odd_rounds = (self.odd_rounds + f32::from(is_odd)).min(3.0 * ODD_ROUNDS_OF_A_PAUSE);
        self.sum = Round { messages: self.sum.messages + round.messages, took: self.sum.took + round.took };
        (self.rounds, self.has_run_out) = (self.rounds + 1, self.has_run_out || !left_some);
        if self.rounds < SPAN_ROUNDS && !(matches!(self.rounds, 2 | 4) && self.sum.took > SPAN_TIME) {
            return;
        }
        let Self { overhead, odd_rounds, sum, last, rounds, has_run_out, .. } = std::mem::take(self);
        let times = SPAN_ROUNDS / rounds;
        let sum = Round { messages: sum.messages * times as usize, took: sum.took * times };
        (self.previous, self.odd_rounds) = (round, odd_rounds * (1.0 - 0.25 / times as f32));
        self.last = if has_run_out { Round::default() } else { sum };
        if odd_rounds > ODD_ROUNDS_OF_A_PAUSE {
            let shown = self.last.overhead(last).map(|it| it / SPAN_ROUNDS);
            self.overhead = shown.map_or(overhead, |it| (overhead + it) / 2).min(2 * sum.took / SPAN_ROUNDS);
            let mean = sum.messages as f32 / SPAN_ROUNDS as f32;
            let other_size = if 1.5 * mean <= 2.0 { 2 } else { (mean as usize / 2).max(1) };
            self.trial = (shown.is_none() && !has_run_out).then_some(other_size);
        }
    }
}

pub(crate) struct Portion {
    events: usize,
    /// So many notices have a batch to themselves.
    alone_from: usize,
    overhead: Duration,
    /// The longest that the application has lately waited to begin on a batch, and the longest that it has waited twice.
    /// Both wear off as it runs without waiting.
    lead_in: Duration,
    usual_lead_in: Duration,
    lent_at: Instant,
    returned_at: Instant,
    left_some: bool,
    /// Two messages are being tried. They show nothing if the batch ends after the first.
    tries_two: bool,
    last: Round,
    alike_for: Duration,
    spans: Spans,
}

impl Portion {
    pub(crate) fn new(alone_from: usize) -> Self {
        let (overhead, lead_in, usual_lead_in, lent_at, returned_at, last, alike_for) = Default::default();
        Self {
            events: FIRST_EVENTS,
            alone_from,
            overhead,
            lead_in,
            usual_lead_in,
            lent_at,
            returned_at,
            left_some: false,
            tries_two: false,
            last,
            alike_for,
            spans: Spans::default(),
        }
    }

    /// The most that a batch may have.
    pub(crate) fn events(&self) -> usize {
        self.events
    }

    /// The least that it should have, if so many have arrived.
    pub(crate) fn wanted(&self) -> usize {
        self.events.min(2 + self.arrivals())
    }

    /// The most messages that a desk could be sent during its overhead, at 3 million a second.
    fn arrivals(&self) -> usize {
        3 * (self.overhead + self.usual_lead_in).as_micros() as usize
    }

    /// About how long the application should work on a batch. One with an overhead may spend as long again.
    pub(crate) fn time(&self) -> Duration {
        BATCH_TIME + self.overhead + self.usual_lead_in
    }

    /// Says how many to lend of the waiting events, each given as whether it is a message. There may be more behind those.
    pub(crate) fn lend(&mut self, now: Instant, waiting: impl ExactSizeIterator<Item = bool>, has_more: bool) -> usize {
        let (count, notices) = (waiting.len(), waiting.take(MOST_NOTICES).take_while(|is_message| !is_message).count());
        // A long frame would age the messages more than the notices do.
        let alone_from = if self.time() < 6 * BATCH_TIME { self.alone_from } else { MOST_NOTICES };
        let most = notices + if notices < alone_from { self.events } else { 0 };
        (self.lent_at, self.left_some) = (now, has_more || count > most);
        self.tries_two = self.alike_for >= ALIKE_TIME && self.events == 2 && notices == 0;
        count.min(most)
    }

    /// How much of the wait before the first event is the application's habit, as on waiting for a display, and no pause.
    fn excuse(&self, taken: &Taken) -> Duration {
        (taken.begun_at() - self.lent_at).min(2 * self.lead_in)
    }

    /// Whether a batch that was due back at this time must end.
    pub(crate) fn is_past(&self, now: Instant, due_at: Instant, taken: &Taken) -> bool {
        now > due_at && now > due_at + self.excuse(taken) && !self.tries_two
    }

    /// Whether the application has had its batch for much longer than was meant.
    pub(crate) fn is_overdue(&self, now: Instant, taken: &Taken) -> bool {
        self.is_past(now, self.lent_at + self.time() + BATCH_TIME, taken)
    }

    /// For a portion whose events feed another's.
    pub(crate) fn keep_up_with(&mut self, other: &Self) {
        (self.events, self.overhead) = (self.events.max(other.events), other.overhead + other.usual_lead_in);
    }

    /// The application is back for more, after these events. Notices are quickly dealt with, so those at the front show
    /// nothing of its speed, and one quick batch shows little.
    pub(crate) fn note_return(&mut self, now: Instant, taken: &Taken, mut events: impl ExactSizeIterator<Item = bool>) {
        let wait = taken.begun_at() - self.lent_at;
        let (took, ran) = ((now - self.lent_at).saturating_sub(wait), (now - self.returned_at).saturating_sub(wait));
        self.usual_lead_in = self.usual_lead_in.saturating_sub(ran).max(wait.min(self.lead_in));
        (self.lead_in, self.returned_at) = (self.lead_in.saturating_sub(ran).max(wait), now);
        let messages = if events.any(|is_message| is_message) { 1 + events.len() } else { 0 };
        if messages == 0 {
            return;
        }
        let round = Round { messages, took };
        let (overhead, room) = (round.overhead(self.last), round.room(self.last));
        // An application that has had everything may have slept since, and that is no overhead.
        self.last = if self.left_some { round } else { Round::default() };
        let is_alike = overhead.is_none() && self.left_some;
        self.alike_for =
            if is_alike { self.alike_for + round.took.max(ALIKE_TIME / ALIKE_ROUNDS) } else { Duration::ZERO };
        // One that keeps up is never compared, but a round that is much shorter shows that its overhead has gone.
        let overhead = overhead.or(Some(round.took).filter(|&took| 2 * took < self.overhead));
        self.spans.add(round, self.left_some);
        self.overhead = overhead.map_or(self.overhead, |it| (self.overhead + it) / 2).max(self.spans.overhead);

        // A quick round is judged by its work, and a slow one as a whole, since its overhead may have been twice the usual.
        let by_work = self.time().div_duration_f32(round.took.saturating_sub(self.overhead));
        let affordable = by_work.max((self.time() + 2 * self.overhead).div_duration_f32(round.took)) * messages as f32;
        // A frame that follows the last few messages says nothing against many.
        let is_frame = !self.left_some && round.took < self.spans.overhead * SPAN_ROUNDS;
        let least = room.unwrap_or(0).max(if is_frame { self.events } else { 0 });
        let events = (affordable.round() as usize).min(2 * self.events).max(least);
        self.events = events.clamp(1, MOST_EVENTS + self.arrivals());
        if self.alike_for >= ALIKE_TIME {
            self.events = if messages == 1 { 2 } else { self.events.min(messages / 2) };
        }
        self.events = self.spans.trial.map_or(self.events, |size| size.min(self.events.max(2)));
    }
}

/// How far the application has read in what it was lent. It is atomic so that a batch can go to another thread.
#[derive(Default)]
pub(crate) struct Taken {
    count: AtomicUsize,
    begun_at: AtomicU64,
    is_ended: bool,
}

impl Taken {
    #[inline]
    pub(crate) fn reach(&self, count: usize) {
        let before = self.count();
        if before == 0 {
            self.begun_at.store(clock::now().as_nanos(), Relaxed);
        }
        self.count.store(before.max(count), Relaxed);
    }

    /// The rest is not read after all.
    pub(crate) fn end_at(&mut self, count: usize) {
        (*self.count.get_mut(), self.is_ended) = (count, true);
    }

    fn begun_at(&self) -> Instant {
        Instant::from_nanos(self.begun_at.load(Relaxed))
    }

    /// Counts these items as they are read, after so many others.
    pub(crate) fn counting<I: ExactSizeIterator>(
        &self,
        before: usize,
        items: I,
    ) -> impl ExactSizeIterator<Item = I::Item> {
        items.enumerate().map(move |(index, item)| {
            self.reach(before + index + 1);
            item
        })
    }

    #[inline]
    pub(crate) fn count(&self) -> usize {
        self.count.load(Relaxed)
    }

    /// How many to discard, now that the application is back. One that reads none polls only to keep the bus going.
    pub(crate) fn of(&self, lent: usize) -> usize {
        match self.count() {
            0 if !self.is_ended => lent,
            read => read,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MS: Duration = Duration::from_millis(1);

    fn messages(count: usize) -> impl ExactSizeIterator<Item = bool> {
        std::iter::repeat_n(true, count)
    }

    /// The sizes of the batches of an application that never runs out of events, and takes so long over each round.
    fn sizes(rounds: u32, mut took: impl FnMut(u32, u32) -> Duration) -> Vec<usize> {
        let (mut portion, mut now) = (Portion::new(MOST_NOTICES), Instant::default());
        let round = |number| {
            let size = portion.lend(now, messages(usize::MAX), false);
            now += took(number, size as u32);
            portion.note_return(now, &Taken::default(), messages(size));
            size
        };
        (0..rounds).map(round).collect()
    }

    #[test]
    fn it_shrinks_at_once_and_grows_by_doubling() {
        let micros_each = [1, 1, 1, 1, 1, 20_000, 1, 1];
        let sizes = sizes(8, |round, size| Duration::from_micros(micros_each[round as usize]) * size);
        assert_eq!(sizes, [16, 32, 64, 128, 256, 256, 1, 2]);
    }

    #[test]
    fn an_application_that_draws_once_a_batch_keeps_up_with_a_full_desk_s_load() {
        for frame in [1, 4, 6, 9, 12, 16, 50, 100, 500].map(|ms| MS * ms) {
            // It is quick at first, and then its frames take from a fifth to nine fifths of that.
            for (quick_rounds, jitter) in [(0, 0), (20, 0), (0, 1), (20, 1)] {
                let (mut draw, mut time) = (1u32, Duration::ZERO);
                let sizes = sizes(500, |round, size| {
                    draw = draw.wrapping_mul(1_664_525).wrapping_add(1_013_904_223);
                    let fifths = if jitter == 1 { 1 + (draw >> 16) % 9 } else { 5 };
                    let took = frame * fifths / 5 * u32::from(round >= quick_rounds) + MS / 2000 * size;
                    time += took * u32::from(round >= 60);
                    took
                });
                let rate = sizes[60..].iter().sum::<usize>() as f64 / time.as_secs_f64();
                assert!(rate > 423_000.0, "{rate:.0} a second with frames of {frame:?}, {quick_rounds}, {jitter}");
            }
        }
    }

    /// In milliseconds, and 100 on average.
    fn random_frames() -> Vec<u32> {
        let draws =
            std::iter::successors(Some(1u32), |it| Some(it.wrapping_mul(1_664_525).wrapping_add(1_013_904_223)));
        draws.skip(1).take(997).map(|it| (-100.0 * (f64::from(it) / f64::from(u32::MAX)).ln()) as u32).collect()
    }

    #[test]
    fn so_does_one_whose_frames_are_uneven_or_not_in_every_round() {
        let random = random_frames();
        for frames in [&[50, 0][..], &[0, 16], &[33, 2], &[50, 15], &[100, 5, 5, 5], &[200, 0, 0, 0, 0, 0, 0], &random]
        {
            let took = |round: u32, size| MS * frames[round as usize % frames.len()] + MS / 1000 * size;
            let sizes = sizes(1000, took);
            let time: Duration = (100..1000).map(|round| took(round, sizes[round as usize] as u32)).sum();
            let rate = sizes[100..].iter().sum::<usize>() as f64 / time.as_secs_f64();
            assert!(rate > 250_000.0, "{rate:.0} a second with frames of {:?}", &frames[..2]);
        }
    }

    #[test]
    #[should_panic(expected = "seconds to learn")]
    fn with_random_frames_it_keeps_up_with_a_light_feed_from_the_start() {
        for frames in random_frames().chunks_exact(20) {
            let (got, ms) = (sizes(20, |round, _| MS * frames[round as usize]), frames.iter().sum::<u32>());
            assert!(got.iter().sum::<usize>() >= ms as usize, "it takes seconds to learn them: {got:?}");
        }
    }

    /// Lends what is waiting, of which the application takes so long. Says how much that was.
    fn round(portion: &mut Portion, waiting: &[bool], has_more: bool, took: Duration) -> usize {
        let lent = portion.lend(Instant::default(), waiting.iter().copied(), has_more);
        portion.note_return(Instant::default() + took, &Taken::default(), waiting[..lent].iter().copied());
        lent
    }

    #[test]
    fn one_that_gets_a_message_for_each_frame_does_not_get_a_notice_for_each() {
        let mut portion = Portion::new(MOST_NOTICES);
        round(&mut portion, &[true], false, MS * 100);
        let notices = Vec::from_iter((0..2010).map(|n| n >= 2000));
        assert_eq!(round(&mut portion, &notices, false, MS * 100), 2001);
    }

    #[test]
    fn a_subscriber_s_messages_do_not_wait_in_a_batch_behind_many_notices() {
        let events = Vec::from_iter((0..510).map(|n| n >= 500));
        assert_eq!(round(&mut Portion::new(FEW_NOTICES), &events, false, MS), 500);
        let mut with_frames = Portion::new(FEW_NOTICES);
        (0..20).for_each(|_| _ = round(&mut with_frames, &[true; 1000], false, MS * 200));
        assert_eq!(round(&mut with_frames, &events, false, MS), 510, "unless a batch costs it a long frame");
    }

    /// A watcher does not read while an update waits.
    #[test]
    fn it_tries_two_messages_until_two_are_there() {
        let mut portion = Portion::new(MOST_NOTICES);
        for _ in 0..11 {
            round(&mut portion, &[true], true, MS * 100);
        }
        assert_eq!(portion.wanted(), 2);
    }

    #[test]
    fn one_that_takes_a_batch_a_second_has_caught_up_within_the_window() {
        let sizes = sizes(10, |_, _| MS * 1000);
        assert!(sizes.iter().sum::<usize>() >= 10_000, "a window has passed: {sizes:?}");
    }

    #[test]
    fn its_batches_are_little_more_work_than_its_overhead() {
        for each in [10, 1000, 20_000, 400_000].map(Duration::from_micros) {
            let sizes = sizes(40, |_, size| MS * 1000 + each * size);
            assert!(sizes[1..].iter().all(|&size| each * size as u32 <= MS * 2100), "{each:?}: {sizes:?}");
        }
    }

    #[test]
    fn an_overhead_that_has_gone_is_forgotten() {
        let mut portion = Portion::new(MOST_NOTICES);
        (0..20).for_each(|_| _ = round(&mut portion, &[true; 1000], false, MS * 1000));
        assert!(portion.time() > MS * 500);
        (0..20).for_each(|_| _ = round(&mut portion, &[true], false, MS));
        assert!(portion.time() < MS * 13);
    }

    #[test]
    #[should_panic(expected = "taken for frames")]
    fn nor_are_a_few_slow_messages() {
        let (frames, mut longest) = (random_frames(), Duration::ZERO);
        let mut is_slow = frames.iter().cycle().map(|&ms| ms >= 300);
        sizes(2000, |_, size| {
            let took = MS * 30 * is_slow.by_ref().take(size as usize).filter(|&it| it).count() as u32 + MS / 100;
            longest = longest.max(took);
            took
        });
        assert!(longest < MS * 250, "they are taken for frames, and a batch took {longest:?}");
    }

    #[test]
    fn frames_that_follow_slow_messages_are_not_taken_for_more_of_them() {
        let frames = random_frames();
        let mut is_slow = frames.iter().cycle().map(|&ms| ms >= 300);
        let sizes = sizes(540, |round, size| match round {
            ..500 => MS * 30 * is_slow.by_ref().take(size as usize).filter(|&it| it).count() as u32 + MS / 100,
            _ => MS * 100,
        });
        assert!(sizes[539] > 10_000, "{:?}", &sizes[500..]);
    }

    #[test]
    fn nor_are_frames_that_take_as_long_as_each_message_once_did() {
        let sizes = sizes(110, |round, size| MS * 100 * if round < 80 { size } else { 1 });
        assert!(sizes[109] > 10_000, "{:?}", &sizes[80..]);
    }

    #[test]
    fn one_that_polls_twice_for_each_frame_of_a_second_has_got_going_within_the_window() {
        let sizes = sizes(20, |round, _| if round % 2 == 0 { MS * 1000 } else { MS / 10 });
        assert!(sizes[19] > MOST_EVENTS, "a window has passed: {sizes:?}");
    }

    #[test]
    fn a_pause_is_not_taken_for_overhead() {
        for paused in 20..40 {
            let sizes = sizes(80, |round, size| if round == paused { MS * 5000 } else { MS * 20 * size });
            assert!(sizes[1..].iter().all(|&size| size <= 4), "{sizes:?}");
        }
    }

    #[test]
    fn one_that_is_slow_over_each_message_gets_short_batches_even_if_it_once_drew_frames() {
        for each in [1, 6, 20, 300].map(|ms| MS * ms) {
            let sizes = sizes(100, |round, size| if round < 20 { MS * 16 } else { each * size });
            let most = (BATCH_TIME.div_duration_f32(each) as usize + 1).max(2);
            assert!(sizes[60..].iter().all(|&size| size <= most), "{each:?}: {sizes:?}");
        }
    }
}
