//! The ration from which all requests to one publisher come, so that a way back that is full gets fewer and not more.
//!
//! Only hellos are always answered, so they are the probes. One that has queued spaces requests by twice its wait, which
//! holds a deep queue at half a request for each desk. More lost in a row than chance explains multiply the spacing, which
//! does the same for a shallow queue or a policer. Each prompt answer narrows it again, and slowly if trouble has recurred.
//!
//! A cut also leaves hellos unanswered, and there a ration only delays recovery. So a bus that is too small to fill any line
//! with its requests has next to none.

use std::time::Duration;

use crate::Instant;
use crate::settings::HEARTBEAT_INTERVAL;
use crate::time::ms;
use crate::tuning::{TRIES_IN_WINDOW, WIDEST_SPACING};

/// Any less is no ration at all.
const LEAST_SPACING: Duration = ms(10);

const BACKOFF: u32 = 4;

/// What a prompt answer leaves of the spacing after one trouble, and after another within the time. Each more leaves less.
const KEPT: [f64; 2] = [0.125, 0.9];
const RECURS_WITHIN: Duration = ms(5000);

/// Lost hellos begin a ration if they are less likely than the first, and widen one if less likely than the second.
const UNLIKELY: [f64; 2] = [0.0005, 0.08];
const LEAST_LOSS: f64 = 0.01;

/// The first hellos are repeated before a distant publisher could have answered, so for this long none counts as lost.
const UNKNOWN_TRIP: Duration = ms(100);

/// A shorter wait may be the publisher's, or jitter.
const SHORTEST_QUEUE: Duration = ms(15);

/// Two hellos that take the same time to within this have waited in no queue.
const LEVEL: Duration = Duration::from_micros(300);

/// Any line carries so many requests a second, which is about 250 kbit/s.
const ALWAYS_CARRIED: u32 = 200;

/// The requests of so long may go at once.
const BURST: Duration = ms(100);

/// While trouble lasts one request in so many is a probe, but the time between them stays within the second.
const PROBES_ONE_IN: u32 = 4;
const PROBE_INTERVALS: [Duration; 2] = [ms(200), ms(3000)];

/// Two clocks are assumed to drift apart by less than one part in this many.
const DRIFT: i128 = 2000;

/// Hellos that have had no answer yet.
#[derive(Debug, Clone, Copy)]
struct Probe {
    began_at: Instant,
    spacing_before: Duration,
    /// They show that the publisher has been running meanwhile.
    heartbeats: u32,
    /// That those since the last backoff would all have been lost on a path with room.
    chance: f64,
    /// The last of them went during an outage that has been counted already.
    is_excused: bool,
}

#[derive(Debug, Default)]
pub struct WayBack {
    spacing: Duration,
    widest: Duration,
    /// When the requests so far will have been paid for.
    paid_at: Instant,
    probe: Option<Probe>,
    probed_at: Instant,
    /// The publisher's clock at a hello's arrival less ours at its sending, in nanoseconds: at best, and when that was known.
    base: Option<(i128, Instant)>,
    queue: Duration,
    /// How late the publisher or its packets can be without any queue. Hellos are allowed as much.
    disorder: Duration,
    /// What the next prompt answer leaves of the spacing.
    kept: f64,
    was_prompt: bool,
    troubled_at: Option<Instant>,
}

impl WayBack {
    pub fn is_rationed(&self) -> bool {
        !self.spacing.is_zero()
    }

    /// Whether there has been more than one sign of that.
    pub fn is_full(&self) -> bool {
        self.spacing > LEAST_SPACING * BACKOFF
    }

    pub fn spacing(&self) -> Duration {
        self.spacing
    }

    /// How long the last hello that was answered had waited on its way.
    pub fn queue(&self) -> Duration {
        self.queue.min(self.spacing)
    }

    /// The soonest that a hello should be sent only to try the path.
    pub fn next_probe_at(&self) -> Instant {
        self.probed_at + self.probe_interval()
    }

    pub fn probe_interval(&self) -> Duration {
        let one_in = if self.was_prompt { 1 } else { PROBES_ONE_IN };
        (self.spacing * one_in).clamp(PROBE_INTERVALS[0], PROBE_INTERVALS[1])
    }

    /// Whether there is room for a request that could be done without.
    pub fn has_room(&self, now: Instant) -> bool {
        !self.is_rationed() || self.paid_at <= now
    }

    pub fn charge(&mut self, now: Instant) {
        self.paid_at = (self.paid_at.max(now - BURST) + self.spacing).min(now + self.spacing * 2);
    }

    /// The path from the publisher loses this share, and the way back is allowed as much by nature.
    pub fn note_hello(&mut self, now: Instant, loss: f64) {
        let first =
            Probe { began_at: now, spacing_before: self.spacing, heartbeats: 0, chance: 1.0, is_excused: false };
        let loss = if self.queue > SHORTEST_QUEUE { 0.0 } else { loss };
        let in_flight = if self.base.is_some() { self.disorder * 2 } else { UNKNOWN_TRIP.max(self.disorder * 2) };
        let again = |it: Probe| match now - it.began_at > in_flight && !it.is_excused {
            true => Probe { chance: it.chance * loss.clamp(LEAST_LOSS, 0.5) * 2.0, ..it },
            false => Probe { is_excused: false, ..it },
        };
        (self.probe, self.probed_at) = (Some(self.probe.map_or(first, again)), now);
    }

    /// All publishers together have about so many `listeners`.
    pub fn hear_heartbeat(&mut self, listeners: u32, window: Duration) {
        let widest = Duration::from_secs(1) * listeners / ALWAYS_CARRIED;
        self.widest = widest.min(window / TRIES_IN_WINDOW).min(WIDEST_SPACING);
        self.probe.iter_mut().for_each(|it| it.heartbeats = it.heartbeats.saturating_add(1));
        self.back_off();
    }

    /// If reordering or the publisher's lateness has just set in, it was that which kept the last hellos.
    pub fn allow_for(&mut self, disorder: Duration) {
        if disorder > (std::mem::replace(&mut self.disorder, disorder) * 5 / 4).max(self.spacing / 2) {
            self.spacing = Duration::ZERO;
            self.probe.iter_mut().for_each(|it| it.chance = 1.0);
        }
    }

    /// The publisher was not running, or hears nobody, so the hellos that it has yet to answer say nothing of the path.
    pub fn note_stop(&mut self) {
        self.spacing = self.probe.take().map_or(self.spacing, |it| it.spacing_before);
    }

    /// The route from the publisher has grown longer, so what kept the last hellos is likely to have been no queue either.
    pub fn note_longer_route(&mut self) {
        *self = Self { widest: self.widest, disorder: self.disorder, probed_at: self.probed_at, ..Self::default() };
    }

    /// The next prompt answer ends the ration.
    pub fn forgive(&mut self) {
        (self.probe, self.kept) = (None, 0.0);
    }

    /// It takes a sign of the publisher each time, so that an outage or a pause counts once.
    fn back_off(&mut self) {
        let unlikely = UNLIKELY[usize::from(self.is_rationed())];
        if let Some(probe) = self.probe.as_mut().filter(|it| it.chance < unlikely) {
            (probe.chance, self.spacing) = (1.0, (self.spacing * BACKOFF).max(LEAST_SPACING));
            probe.is_excused = probe.heartbeats == 1;
        }
        self.space_by(self.spacing);
    }

    fn space_by(&mut self, spacing: Duration) {
        self.spacing = Some(spacing.min(self.widest)).filter(|&it| it >= LEAST_SPACING).unwrap_or_default();
    }

    /// The hello of `sent_at` was answered at this uptime.
    pub fn hear_welcome(&mut self, now: Instant, sent_at: Instant, uptime: Duration) {
        self.back_off();
        let Some(probe) = self.probe.take() else { return };
        let offset = uptime.as_nanos() as i128 - i128::from(sent_at.as_nanos());
        let base = self.base.map_or(offset, |(base, at)| base + (now - at).as_nanos() as i128 / DRIFT);
        let wait = Duration::from_nanos((offset - base).clamp(0, (now - sent_at).as_nanos() as i128) as u64);
        let was_lost = sent_at > probe.began_at;
        // A longer route is level, and so is a queue that is full. But that loses packets.
        let wait = if wait.abs_diff(self.queue) < LEVEL && !was_lost { Duration::ZERO } else { wait };
        self.base = Some((offset - wait.as_nanos() as i128, now));
        self.queue = wait.saturating_sub(self.disorder).min(HEARTBEAT_INTERVAL * probe.heartbeats.saturating_add(1));
        let has_queued = self.queue > SHORTEST_QUEUE;
        let for_loss = if was_lost { self.spacing } else { probe.spacing_before.mul_f64(self.kept) };
        self.space_by(if has_queued { for_loss.max(self.queue * 2) } else { for_loss });
        self.was_prompt = !was_lost && !has_queued;
        if self.is_rationed() && !self.was_prompt {
            let has_recurred = self.troubled_at.replace(now).is_some_and(|at| probe.began_at - at < RECURS_WITHIN);
            self.kept = KEPT[usize::from(has_recurred)];
        } else {
            self.kept *= KEPT[1];
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    struct Line {
        way_back: WayBack,
        now: Instant,
        listeners: u32,
    }

    impl Line {
        fn new(listeners: u32) -> Self {
            let mut line = Self { way_back: WayBack::default(), now: Instant::default(), listeners };
            line.answer_after(ms(1));
            line
        }

        fn beat(&mut self) {
            self.now += HEARTBEAT_INTERVAL;
            self.way_back.hear_heartbeat(self.listeners, ms(10_000));
        }

        fn answer_after(&mut self, wait: Duration) -> Duration {
            let sent_at = self.now;
            self.way_back.note_hello(sent_at, 0.0);
            while self.now < sent_at + wait {
                self.beat();
            }
            self.way_back.hear_welcome(self.now, sent_at, sent_at + wait - Instant::default());
            self.way_back.spacing()
        }

        fn lose(&mut self, hellos: usize, usual_loss: f64) -> Duration {
            for _ in 0..hellos {
                self.way_back.note_hello(self.now, usual_loss);
                self.beat();
            }
            self.way_back.spacing()
        }
    }

    #[test]
    fn a_queue_spaces_requests_by_twice_its_wait_until_it_has_gone() {
        let mut line = Line::new(1000);
        assert!((ms(590)..=ms(600)).contains(&line.answer_after(ms(301))));
        assert!((0..3).any(|_| line.answer_after(ms(1)).is_zero()));
    }

    #[test]
    fn the_last_hello_of_a_cut_does_not_count_against_the_path_again() {
        let mut line = Line::new(1000);
        for _ in 0..5 {
            line.now += ms(100);
            line.way_back.note_hello(line.now, 0.0);
        }
        line.beat();
        assert_eq!(line.answer_after(ms(1)), LEAST_SPACING);
    }

    #[test]
    fn a_longer_route_is_soon_no_queue() {
        let mut line = Line::new(1000);
        assert!((0..4).any(|_| line.answer_after(ms(101)).is_zero()));
    }

    #[test]
    fn lost_hellos_widen_the_spacing_only_beyond_chance_and_on_a_bus_that_could_fill_a_line() {
        assert_eq!(Line::new(1000).lose(10, 0.01), WIDEST_SPACING);
        assert_eq!(Line::new(1000).lose(10, 0.3), Duration::ZERO);
        assert_eq!(Line::new(1).lose(10, 0.01), Duration::ZERO);
    }
}
