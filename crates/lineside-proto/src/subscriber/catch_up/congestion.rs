//! Whether the path from one publisher is congested, judged from all its packets, live or leased.
//!
//! Delay is taken when a packet is read, so a full socket or a slow application counts like a full link. Desks behind
//! one link see the same packets, so they give way together, and nobody has to find out who shares what.

use std::time::Duration;

use crate::Instant;
use crate::time::ms;
use crate::tuning::{EXCESS_LOSSES, FRUITLESS_CUTS, HEALTHY_LOSS, LOSS_MARGIN, STANDING_QUEUE, STEP};

/// Two clocks are assumed to drift apart by less than one part in this many.
const DRIFT: i64 = 2000;

/// A queue is growing or draining if it changes by more than this in a step.
const LEVEL: Duration = ms(1);

/// About how many packets the two averages of loss remember.
const RECENT_PACKETS: f32 = 64.0;
const USUAL_PACKETS: f32 = 1024.0;

/// What a step showed.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Signal {
    Clear,
    /// Nothing new: the last cut has yet to show, a queue is already draining, or some loss may be chance.
    Unsure,
    Queued,
    Lossy,
}

/// Multicast and unicast come through different sockets, and either may be the one that is full.
#[derive(Debug, Clone, Copy)]
pub enum Socket {
    Multicast,
    Unicast,
}

#[derive(Debug)]
pub struct Congestion {
    /// Our clock less the publisher's, in nanoseconds: when the path is empty, and at best in this step.
    base: i64,
    least: [i64; 2],
    /// The latest uptime seen at each socket.
    echoes: [Duration; 2],
    /// Packets sent before this uptime say nothing about the last cut.
    cut_shows_at: Duration,
    reviewed_at: Instant,
    delay: Duration,
    /// A cumulative sum of the losses that chance does not explain (Page's test).
    excess_losses: f32,
    recent_loss: f32,
    usual_loss: f32,
    may_learn_loss: bool,
    cuts: u8,
    delay_at_first_cut: Duration,
}

impl Congestion {
    pub fn new(now: Instant) -> Self {
        Self {
            base: i64::MAX,
            least: [i64::MAX; 2],
            echoes: [Duration::ZERO; 2],
            cut_shows_at: Duration::ZERO,
            reviewed_at: now,
            delay: Duration::ZERO,
            excess_losses: 0.0,
            recent_loss: 0.0,
            usual_loss: HEALTHY_LOSS / 2.0,
            may_learn_loss: true,
            cuts: 0,
            delay_at_first_cut: Duration::ZERO,
        }
    }

    pub fn echo(&self, socket: Socket) -> Duration {
        self.echoes[socket as usize]
    }

    /// How much longer packets take than the path should.
    pub fn delay(&self) -> Duration {
        self.delay
    }

    /// How many steps have lately shown congestion.
    pub fn cuts(&self) -> u8 {
        self.cuts
    }

    /// Whether giving way has had its chance.
    pub fn is_persistent(&self) -> bool {
        self.cuts >= FRUITLESS_CUTS
    }

    /// Whether the delay is about what it was when congestion began. A queue would have grown, drained or overflowed.
    pub fn is_level(&self) -> bool {
        self.delay.abs_diff(self.delay_at_first_cut) < LEVEL + self.delay / 16
    }

    #[inline]
    pub fn hear(&mut self, now: Instant, sent_at: Duration, socket: Socket) {
        let echo = &mut self.echoes[socket as usize];
        *echo = sent_at.max(*echo);
        if sent_at >= self.cut_shows_at {
            let least = &mut self.least[socket as usize];
            *least = offset(now, sent_at).min(*least);
        }
    }

    /// Counts a numbered packet, and whether a gap came before it. An outage is one gap, however long it was.
    #[inline]
    pub fn count(&mut self, sent_at: Duration, follows_gap: bool) {
        if sent_at < self.cut_shows_at {
            return;
        }
        let lost = f32::from(u8::from(follows_gap));
        self.excess_losses = (self.excess_losses + lost - (2.0 * self.usual_loss + LOSS_MARGIN)).max(0.0);
        // The floors keep a long clean run out of the subnormal numbers, which are slow.
        self.recent_loss = (self.recent_loss + (lost - self.recent_loss) / RECENT_PACKETS).max(1e-9);
        let learnt = (self.usual_loss + (lost - self.usual_loss) / USUAL_PACKETS).max(1e-9);
        if self.may_learn_loss || self.usual_loss > HEALTHY_LOSS {
            self.usual_loss = learnt.min(self.usual_loss.max(HEALTHY_LOSS));
        }
    }

    /// Ends a step. Loss is not learnt while leased traffic comes, or each probe for room would make more of it usual.
    pub fn review(&mut self, now: Instant, round_trip: Duration, has_leased_traffic: bool) -> Signal {
        let elapsed = now - std::mem::replace(&mut self.reviewed_at, now);
        self.may_learn_loss = !has_leased_traffic && self.cuts == 0;
        self.base = self.base.saturating_add(nanos(elapsed) / DRIFT);
        let least = std::mem::replace(&mut self.least, [i64::MAX; 2]).into_iter().filter(|&least| least < i64::MAX);
        self.base = least.clone().fold(self.base, i64::min);
        let Some(slowest) = least.max() else { return Signal::Unsure };
        let delay = Duration::from_nanos(slowest.abs_diff(self.base));
        let is_draining = delay + LEVEL + delay / 16 < std::mem::replace(&mut self.delay, delay);
        let signal = match delay > STANDING_QUEUE {
            _ if self.excess_losses >= EXCESS_LOSSES => Signal::Lossy,
            true if !is_draining => Signal::Queued,
            false if self.excess_losses < EXCESS_LOSSES / 3.0 => Signal::Clear,
            _ => Signal::Unsure,
        };
        match signal {
            Signal::Clear => self.cuts = self.cuts.min(FRUITLESS_CUTS) / 2,
            Signal::Unsure => {}
            Signal::Queued | Signal::Lossy => {
                self.delay_at_first_cut = if self.cuts == 0 { delay } else { self.delay_at_first_cut };
                (self.cuts, self.excess_losses) = (self.cuts.saturating_add(1), self.excess_losses.min(EXCESS_LOSSES / 2.0));
                let uptime =
                    Duration::from_nanos(nanos(now - Instant::default()).saturating_sub(self.base).max(0) as u64);
                self.cut_shows_at = uptime + round_trip + STEP / 5;
            }
        }
        signal
    }

    /// Starts counting cuts afresh, since something else has given way and must have its chance too.
    pub fn start_over(&mut self) {
        self.cuts = 0;
    }

    /// Takes the present delay, or loss, for the nature of the path.
    pub fn accept(&mut self, signal: Signal) {
        self.cuts = 0;
        if signal == Signal::Lossy {
            self.usual_loss = self.usual_loss.max(self.recent_loss);
        } else {
            self.base = self.base.saturating_add(nanos(std::mem::take(&mut self.delay)));
        }
    }
}

fn nanos(duration: Duration) -> i64 {
    i64::try_from(duration.as_nanos()).unwrap_or(i64::MAX)
}

#[inline]
fn offset(now: Instant, sent_at: Duration) -> i64 {
    (now.as_nanos() as i64).saturating_sub(nanos(sent_at))
}
