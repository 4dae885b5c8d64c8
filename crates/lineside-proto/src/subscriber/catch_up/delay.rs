//! Tells a queue on the path from one publisher from the path's own length.

use std::time::Duration;

use super::controller::Controller;
use super::jitter::{Jitter, Spread};
use super::overflow::Overflow;
use super::queues::LASTING_READINGS;
use super::send_stalls::SendStalls;
use crate::Instant;
use crate::tuning::{EMPTY_QUEUE, HEAVY_LOSS, HOPELESS_LOSS, LIMIT_LASTS, STANDING_QUEUE, STEP, USUAL_AFTER};

/// Two clocks are assumed to drift apart by less than one part in this many.
const DRIFT: i64 = 2000;

/// After a jump, so many more packets over so long must take the same time to show a new route.
const LEVEL_PACKETS: u8 = 3;
const LEVEL_FOR: Duration = Duration::from_millis(8);

/// A smaller rise and fall may be a short queue that is full.
const LEAST_SWING: Duration = Duration::from_millis(32);

/// A delay that is the same for so many steps is the length of the path.
const FLAT_STEPS: u8 = 4;

/// The quickest of fewer packets than this may only have been long, on a slow link.
const FEWEST_SAMPLES: f64 = 4.0;

/// A route changes in one jump, and is level after it. A queue that has jumped goes on to drain or to grow.
#[derive(Debug)]
struct Route {
    /// Our clock less the publisher's, in nanoseconds: on the route that it last jumped to, and in the last packet.
    length: i64,
    last: i64,
    /// The most by which a packet has taken longer than the one before, since this was last cleared.
    jump: i64,
    /// While packets have taken the same time since a jump: that time, when the first was sent, and how many.
    level: Option<(i64, Duration, u8)>,
}

impl Route {
    /// Returns its length, as far as jumps have shown it.
    #[inline]
    fn hear(&mut self, delay: i64, sent_at: Duration) -> i64 {
        self.jump = self.jump.max(delay.saturating_sub(self.last));
        if delay.abs_diff(std::mem::replace(&mut self.last, delay)) > STANDING_QUEUE.as_nanos() as u64 / 2 {
            self.level = Some((delay, sent_at, 0));
        }
        self.length = self.length.min(delay);
        if let Some((level, since, packets)) = self.level.take()
            && delay.abs_diff(level) < EMPTY_QUEUE.as_nanos() as u64 / 2
        {
            if packets >= LEVEL_PACKETS && sent_at >= since + LEVEL_FOR {
                self.length = delay.min(level);
            } else {
                self.level = Some((level, since, packets.saturating_add(1)));
            }
        }
        self.length
    }
}

/// How long one publisher's packets take, beyond the least that they ever have.
#[derive(Debug)]
pub struct Delay {
    /// Our clock less the publisher's, in nanoseconds: at best, and at best in this step.
    base: i64,
    least: i64,
    /// The same, at worst in this step.
    most: i64,
    jitter: Jitter,
    pub stalls: SendStalls,
    /// Packets wait for a link that the bus could fill, or that a crowd's catch-up has. Any delay may then be of the bus's making.
    pub is_full_link: bool,
    overflow: Overflow,
    is_overflowing: bool,
    pub delay: Duration,
    route: Route,
    /// A long queue has gone so fast that the link must now be mostly idle, since this was last cleared.
    pub has_widened: bool,
    /// The greatest delay since the path was last empty.
    peak: Duration,
    /// How much of it packets that overtake each other would explain.
    pub disorder: Duration,
    /// The sum of this step's waits and their number, and the mean of the last step's.
    waits: (f64, f64),
    pub mean_wait: Duration,
    /// How much of that is put down to the path's length.
    usual: Duration,
    /// A delay that has hardly changed since this time.
    level: (Duration, Instant),
    /// For how many steps it has not changed at all.
    flat_steps: u8,
    measured_at: Instant,
    /// When it last had no queue.
    low_at: Instant,
    /// For how many readings a queue has stood, and until when the last that lasted is remembered.
    queued_readings: u8,
    queue_lasts_until: Instant,
    /// Since next to nothing has been fetched: from when that shows, and the least delay and the greatest after it.
    swing: (Instant, Duration, Duration),
    /// The height of a delay that has come and gone by itself. It is of others' making, and there is no use in yielding to it.
    foreign: Duration,
}

impl Delay {
    pub fn new(now: Instant) -> Self {
        Self {
            base: i64::MAX,
            least: i64::MAX,
            most: i64::MIN,
            jitter: Jitter::default(),
            stalls: SendStalls::default(),
            is_full_link: false,
            overflow: Overflow::default(),
            is_overflowing: false,
            delay: Duration::ZERO,
            route: Route { length: i64::MIN, last: i64::MAX, jump: 0, level: None },
            has_widened: false,
            peak: Duration::ZERO,
            disorder: Duration::ZERO,
            waits: (0.0, 0.0),
            mean_wait: Duration::ZERO,
            usual: Duration::ZERO,
            level: (Duration::ZERO, now),
            flat_steps: 0,
            measured_at: now,
            low_at: now,
            queued_readings: 0,
            queue_lasts_until: now,
            swing: (now, Duration::MAX, Duration::ZERO),
            foreign: Duration::ZERO,
        }
    }

    /// Says how long the packet has waited on its way.
    #[inline(always)]
    pub fn hear(&mut self, arrived_at: Instant, sent_at: Duration, overtaken_by: Duration) -> Duration {
        let stamp = i64::try_from(sent_at.as_nanos()).unwrap_or(i64::MAX);
        let delay = (arrived_at.as_nanos() as i64).saturating_sub(stamp);
        self.stalls.hear(arrived_at, sent_at);
        let unqueued = self.base.saturating_add(self.usual.as_nanos() as i64);
        let delay = delay.saturating_sub(self.stalls.allowance().as_nanos() as i64).max(delay.min(unqueued));
        self.least = self.least.min(delay);
        // Queues keep their order, so one that was overtaken has waited somewhere else.
        if overtaken_by < STANDING_QUEUE {
            self.most = self.most.max(delay);
            let wait = delay.saturating_sub(self.route.hear(delay, sent_at).max(self.base)).max(0);
            self.waits = (self.waits.0 + wait as f64, self.waits.1 + 1.0);
            return Duration::from_nanos(wait as u64);
        }
        Duration::ZERO
    }

    /// A packet has come, after so many were missed.
    #[inline]
    pub fn count(&mut self, missed: u64) {
        self.overflow.count(missed);
    }

    /// How much longer the route is than it has been at its shortest.
    pub fn detour(&self) -> Duration {
        self.usual
    }

    /// How late packets may be with no queue that would yield to anything.
    pub fn jitter(&self) -> Duration {
        if self.is_full_link || self.is_overflowing { Duration::ZERO } else { self.jitter.get() }
    }

    pub fn queue(&self) -> Duration {
        self.delay.saturating_sub((self.usual.max(self.foreign) + self.disorder).max(self.jitter()))
    }

    /// What has been taken for a longer route may be a full queue. To excuse its loss as well would leave no sign of it.
    pub fn possible_queue(&self) -> Duration {
        self.delay.saturating_sub((self.foreign + self.disorder).max(self.jitter()))
    }

    /// Whether a queue has lately stood for longer than stalls explain.
    pub fn has_lasting_queue(&self, now: Instant) -> bool {
        now < self.queue_lasts_until
    }

    pub fn is_recent(&self, now: Instant) -> bool {
        now - self.measured_at < STEP * 2
    }

    /// Ends a step, and says whether the path has been found to be longer. A full queue is level too, but loses packets.
    ///
    /// A desk that is behind in its own sockets learns nothing. It would later tolerate as long a queue on the path.
    pub fn review(&mut self, now: Instant, controller: &Controller) -> bool {
        let is_telling = controller.loss.is_usual() && !controller.is_behind;
        let (before, is_slight) = (self.delay, controller.is_slight() && is_telling);
        self.base = self.base.saturating_add(STEP.as_nanos() as i64 / DRIFT).min(self.least);
        if self.least == i64::MAX || (self.waits.1 < FEWEST_SAMPLES && now - self.measured_at < USUAL_AFTER) {
            return false;
        }
        // The route may have changed at any time in an outage.
        let elapsed = now - std::mem::replace(&mut self.measured_at, now);
        self.low_at += elapsed.saturating_sub(STEP * 2);
        self.delay =
            Duration::from_nanos(std::mem::replace(&mut self.least, i64::MAX).saturating_sub(self.base) as u64);
        // A reading may catch a long queue half gone. Had it drained at the link's speed, its loss would be forgotten.
        let was_swamped = (before > STANDING_QUEUE && controller.loss.recent() > HEAVY_LOSS)
            || (self.peak > USUAL_AFTER && controller.loss.recent() > HOPELESS_LOSS);
        self.peak = if self.delay < EMPTY_QUEUE { Duration::ZERO } else { self.peak.max(self.delay) };
        self.has_widened |= self.delay < STANDING_QUEUE && (was_swamped || before > (elapsed * 2).min(USUAL_AFTER));
        let is_full = self.overflow.review(now, self.delay, controller.loss.usual());
        if is_full {
            // What has been put down to the route or to jitter was this queue.
            (self.route.length, self.usual, self.jitter) = (self.base, Duration::ZERO, Jitter::default());
        }
        if controller.is_behind {
            self.route.length = self.route.length.min(self.base.saturating_add(self.usual.as_nanos() as i64));
        }
        let detour = Duration::from_nanos(self.route.length.saturating_sub(self.base).max(0) as u64);
        let has_jumped = detour.min(self.delay) > self.usual + STANDING_QUEUE;
        self.usual = self.usual.max(detour).min(self.delay);
        let (sum, packets) = std::mem::take(&mut self.waits);
        if packets > 0.0 {
            self.mean_wait = Duration::from_nanos((sum / packets) as u64)
                .saturating_sub(self.usual.saturating_sub(detour) + self.disorder);
        }
        if !is_slight || self.delay.abs_diff(self.level.0) > STANDING_QUEUE + self.delay / 16 {
            self.level = (self.delay, now);
        }
        // Whoever began a queue, one that overflows must be yielded to. On a tight link even slight fetching makes it swing.
        self.is_overflowing = is_full || controller.loss.is_heavy();
        if self.is_overflowing {
            self.foreign = Duration::ZERO;
        }
        self.measure_jitter(now, controller);
        // Loss that the lanes mend by themselves is no sign that the bus overflows the queue.
        let light_loss = if controller.is_fetching() { HEAVY_LOSS / 2.0 } else { HEAVY_LOSS };
        let is_others_doing = is_slight || (controller.is_slight() && controller.loss.recent() < light_loss);
        self.watch_for_swing(now, is_others_doing && !controller.has_just_stopped() && !controller.is_behind);
        // A queue that nobody holds at its limit wanders by many packets in a step.
        let is_flat = self.delay.abs_diff(before) < EMPTY_QUEUE / 2 && is_telling;
        self.flat_steps = self.flat_steps.saturating_add(1) * u8::from(is_flat);
        if self.queue() <= STANDING_QUEUE {
            self.low_at = now;
        }
        let is_queued = self.delay > self.usual + STANDING_QUEUE * 2;
        self.queued_readings = self.queued_readings.saturating_add(1) * u8::from(is_queued);
        if self.queued_readings >= LASTING_READINGS {
            self.queue_lasts_until = now + USUAL_AFTER * 2;
        }
        // A route changes in one jump. What has grown by degrees is a queue, which is level too once it is full.
        let was_jump = |level_for: Duration| now - self.low_at <= level_for + self.queue() + STEP * 4;
        let level_for = now - self.level.1;
        let is_longer = self.queue() > STANDING_QUEUE
            && !is_full
            && ((self.flat_steps >= FLAT_STEPS && was_jump(STEP * self.flat_steps.into()))
                || level_for >= if was_jump(level_for) { USUAL_AFTER } else { LIMIT_LASTS });
        if is_longer {
            (self.usual, self.mean_wait) = (self.delay, Duration::ZERO);
        }
        is_longer || has_jumped
    }

    /// The lanes have changed their price, so a queue that has come, or will go, is the bus's own.
    pub fn note_new_price(&mut self, now: Instant) {
        self.foreign = Duration::ZERO;
        self.watch_for_swing(now, false);
    }

    fn measure_jitter(&mut self, now: Instant, controller: &Controller) {
        let (most, jump) = (std::mem::replace(&mut self.most, i64::MIN), std::mem::take(&mut self.route.jump));
        let [most, jump] =
            [most.saturating_sub(self.base), jump].map(|nanos| Duration::from_nanos(nanos.max(0) as u64));
        if !controller.has_just_stopped() && !controller.is_behind {
            let (least, was_idle) = (self.delay, controller.is_slight());
            self.jitter.review(now, Spread { least, most: most.max(least), sudden: self.usual + jump, was_idle });
        }
    }

    fn watch_for_swing(&mut self, now: Instant, is_slight: bool) {
        self.foreign = self.foreign.mul_f64(1.0 - STEP.div_duration_f64(LIMIT_LASTS * 8));
        let (from, low, high) = &mut self.swing;
        if !is_slight {
            self.swing = (now + USUAL_AFTER / 2 + self.delay, Duration::MAX, Duration::ZERO);
        } else if *high > low.saturating_add(LEAST_SWING) && self.delay + (*high - *low) * 2 / 5 < *high {
            self.foreign = self.foreign.max(*high + *high / 4);
            (*low, *high) = (self.delay, self.delay);
        } else if now >= *from {
            (*low, *high) = if self.delay < *low { (self.delay, self.delay) } else { (*low, self.delay.max(*high)) };
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::time::ms;

    #[test]
    fn packets_that_waited_for_a_paused_desk_do_not_hide_the_next_queue() {
        let (mut now, mut controller) = (Instant::default() + ms(10_000), Controller::new());
        let mut delay = Delay::new(now);
        for step in 0..40 {
            let (length, late) = if step == 20 { (ms(3000), ms(3000)) } else { (STEP, ms(step.max(30) - 30)) };
            now += length;
            (0..10).for_each(|_| _ = delay.hear(now, now - late - Instant::default(), Duration::ZERO));
            controller.note_step(now, length);
            delay.review(now, &controller);
        }
        assert!(delay.queue() > STANDING_QUEUE);
    }

    /// The queue that is believed after 4 s in which packets take about 190 ms, and every `lossy_every`th step loses a third.
    fn queue_behind_a_long_delay(lossy_every: u64) -> Duration {
        let (mut now, controller) = (Instant::default(), Controller::new());
        let mut delay = Delay::new(now);
        for step in 0..180 {
            let late = ms(if step < 20 { 1 } else { 175 + step % 4 * 8 });
            for packet in 0..20 {
                delay.hear(now + late, now - Instant::default(), Duration::ZERO);
                delay.count(if step >= 20 && step % lossy_every == 0 && packet == 0 { 10 } else { 0 });
            }
            now += STEP;
            delay.review(now, &controller);
        }
        delay.queue()
    }

    #[test]
    fn a_long_delay_that_keeps_losing_bursts_is_a_queue_and_one_with_rare_outages_is_not() {
        assert!(queue_behind_a_long_delay(2) > ms(150));
        assert_eq!(queue_behind_a_long_delay(20), Duration::ZERO);
    }

    #[test]
    fn a_delay_that_stays_the_same_is_a_longer_route_and_one_that_grows_is_a_queue() {
        for (growth, is_queue) in [(0, false), (1, true)] {
            let (mut now, controller) = (Instant::default(), Controller::new());
            let mut delay = Delay::new(now);
            for step in 0..20 {
                let (sent_at, late) = (now - Instant::default(), ms(if step < 10 { 1 } else { 31 + growth * step }));
                (0..10).for_each(|_| _ = delay.hear(now + late, sent_at, Duration::ZERO));
                now += STEP;
                delay.review(now, &controller);
            }
            assert_eq!(delay.queue() > STANDING_QUEUE, is_queue);
        }
    }
}
