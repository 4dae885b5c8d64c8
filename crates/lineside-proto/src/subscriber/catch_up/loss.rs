//! Tells loss that is congestion from what the path loses by chance or by nature.
//!
//! A full queue both delays and loses, so more loss is taken for usual only without a queue.

use std::time::Duration;

use super::baseline::{Baseline, Estimate, FAULTY_LOSS, Sample};
use super::signs::Signs;
use crate::Instant;
use crate::tuning::{
    CUT, EMPTY_QUEUE, EXCESS_LOSSES, HEAVY_LOSS, HOPELESS_LOSS, LIMIT_LASTS, LOSS_MARGIN, STANDING_QUEUE, STEP,
    USUAL_AFTER,
};

/// More than one, since gaps show before their packets come.
const GAPS_EXCUSED: f64 = 1.5;

/// Unicast repair goes on until loss is heavy, so what is nearer to that than this may be its doing.
const MOST_CHANCE_LOSS: f64 = HEAVY_LOSS * 0.75;

/// So many desks, who ask seldom, take `LIMIT_LASTS` to slow down.
const LARGE_CROWD: f64 = 100.0;

/// So many losses more than a heavy rate explains are no chance.
const HEAVY_PROOF: f64 = 12.0;

/// Loss is a mean over at least so many packets.
const USUAL_PACKETS: f64 = 200.0;

/// What catching up has put on the path in a step.
#[derive(Debug, Clone, Copy)]
pub(super) struct Load {
    pub speed: f64,
    pub is_slight: bool,
    pub is_policed: bool,
}

#[derive(Debug, Default)]
pub(super) struct Finding {
    /// Loss is beyond chance.
    pub is_lossy: bool,
    /// Heavy loss has just turned out to be the path's own.
    pub is_natural: bool,
}

#[derive(Debug)]
pub struct Loss {
    /// Packets in this step, from all feeds, live or not.
    sent: f64,
    lost: f64,
    /// So many of the next gaps are excused, since as many have lately filled themselves.
    overtaken: f64,
    lost_at: Instant,
    recent_loss: f64,
    usual_loss: f64,
    /// What that was at the last two marks, and when the next is due. Loss on its way to being heavy was never usual.
    former_loss: ([f64; 2], Instant),
    /// When loss was last not heavy, or could have been of our own making.
    heavy_since: Instant,
    /// The packets sent and lost since all that could be done without has had time to stop.
    bare: (f64, f64),
    hopeless_since: Instant,
    /// A cumulative sum of the losses that chance does not explain (Page's test).
    excess_losses: f64,
    /// The same, of those beyond heavy loss.
    heavy_losses: f64,
    baseline: Baseline,
    /// The greatest speed that has been cut for light loss since it began to fetch.
    lossy_from: f64,
}

impl Loss {
    pub(super) fn new() -> Self {
        Self {
            sent: 0.0,
            lost: 0.0,
            overtaken: 0.0,
            lost_at: Instant::default(),
            recent_loss: LOSS_MARGIN,
            usual_loss: LOSS_MARGIN,
            former_loss: ([LOSS_MARGIN; 2], Instant::default()),
            heavy_since: Instant::default(),
            bare: (0.0, 0.0),
            hopeless_since: Instant::NEVER,
            excess_losses: 0.0,
            heavy_losses: 0.0,
            baseline: Baseline::default(),
            lossy_from: 0.0,
        }
    }

    pub fn recent(&self) -> f64 {
        self.recent_loss
    }

    pub fn usual(&self) -> f64 {
        self.usual_loss
    }

    pub fn is_usual(&self) -> bool {
        self.recent_loss < self.usual_loss + LOSS_MARGIN
    }

    /// Whether far more is lost than is healthy, or than the path is known to lose by nature. A policer gives no other sign.
    pub fn is_heavy(&self) -> bool {
        self.recent_loss > HEAVY_LOSS.max(self.usual_loss * 1.25 + LOSS_MARGIN * 2.0)
    }

    /// Whether that is so beyond chance. On a path that loses a tenth, the mean often passes for heavy.
    pub fn is_proven_heavy(&self) -> bool {
        self.is_heavy() && self.heavy_losses >= HEAVY_PROOF
    }

    /// Whether loss has stayed heavy with no queue, and with nothing sent that could be done without.
    pub fn is_heavy_by_nature(&self) -> bool {
        self.usual_loss > HEAVY_LOSS
    }

    /// Whether the last cut was for light loss with no waiting, which may yet turn out to be the path's own.
    pub fn is_in_doubt(&self) -> bool {
        self.lossy_from > 0.0
    }

    /// Whether it goes on losing more than cheaper lanes could cure.
    pub fn is_hopeless(&self, now: Instant) -> bool {
        now - self.hopeless_since > USUAL_AFTER * 2 || self.is_heavy_by_nature()
    }

    /// A packet has come, perhaps after a gap. One outage is one event, however many packets it took.
    #[inline]
    pub fn count(&mut self, missed: u64) {
        let lost = missed.min(2) as f64;
        (self.sent, self.lost) = (self.sent + 1.0 + lost, self.lost + lost);
    }

    /// A packet that had left a gap has come after all.
    pub fn count_overtaken(&mut self) {
        self.overtaken += GAPS_EXCUSED;
        self.recent_loss = (self.recent_loss - 1.0 / USUAL_PACKETS).max(self.usual_loss.min(self.recent_loss));
        self.excess_losses = (self.excess_losses - 1.0).max(0.0);
    }

    /// Ends a step.
    pub(super) fn review(&mut self, now: Instant, signs: &Signs, load: Load) -> Finding {
        let haste = signs.haste.max(1.0);
        let (sent, lost) = (std::mem::take(&mut self.sent), std::mem::take(&mut self.lost));
        if signs.is_reordered {
            (self.recent_loss, self.excess_losses) = (self.recent_loss.min(self.usual_loss), 0.0);
            return Finding::default();
        }
        let memory = USUAL_PACKETS.max(sent * USUAL_AFTER.div_duration_f64(STEP));
        let excused = lost.min(self.overtaken);
        self.overtaken = (self.overtaken - excused) * (1.0 - sent / memory);
        let lost = lost - excused;
        if lost > 0.0 {
            self.lost_at = now;
        } else if (now - self.lost_at).mul_f64(haste) > USUAL_AFTER * 2 {
            // Evidence must fade on a feed that has gone quiet, or nothing would come to disprove it.
            self.recent_loss = self.recent_loss.min((self.recent_loss * CUT).max(self.usual_loss));
            self.excess_losses = (self.excess_losses - 1.0).max(0.0);
        }
        self.measure_baseline(now, Sample { sent, lost, speed: load.speed }, signs, load.is_policed);
        self.heavy_losses =
            (self.heavy_losses + lost - sent * (HEAVY_LOSS + LOSS_MARGIN)).clamp(0.0, HEAVY_PROOF * 2.0);
        let explained = sent * (self.usual_loss + self.loss_margin());
        let proof = self.proof_of_loss();
        let was_proven = self.excess_losses >= proof;
        // One step proves nothing, since it may have held an outage.
        let excess = (lost - explained).min(proof * 0.6);
        self.excess_losses = (self.excess_losses + excess).clamp(0.0, proof);
        // Loss that is known to be no chance is believed sooner. The step that completes the proof is no fair sample of it.
        let is_sure = was_proven && self.excess_losses >= proof && lost > sent * HOPELESS_LOSS;
        self.recent_loss += (lost - self.recent_loss * sent) / if is_sure { memory / 4.0 } else { memory };
        self.hopeless_since =
            if self.recent_loss < HOPELESS_LOSS { Instant::NEVER } else { self.hopeless_since.min(now) };
        // What is fetched cannot cause more loss than its own share of the path.
        let is_bare = (load.is_slight || load.speed * (1.0 - self.recent_loss.min(HOPELESS_LOSS)) < self.recent_loss)
            && signs.any_queue <= STANDING_QUEUE;
        if !self.is_heavy() || signs.any_queue > STANDING_QUEUE {
            self.heavy_since = now;
        }
        // The others may be behind the same policer, and must all have had time to give way.
        let for_others = LIMIT_LASTS.mul_f64((f64::from(signs.askers) / LARGE_CROWD).min(1.0) / haste);
        let heavy_for = (now - self.heavy_since).mul_f64(haste).saturating_sub(for_others);
        self.bare =
            if is_bare && heavy_for > USUAL_AFTER / 2 { (self.bare.0 + sent, self.bare.1 + lost) } else { (0.0, 0.0) };
        let is_natural = heavy_for > USUAL_AFTER && self.bare.0 >= USUAL_PACKETS / 4.0;
        if is_natural {
            self.recent_loss = self.bare.1 / self.bare.0;
            (self.usual_loss, self.former_loss.0) = (self.recent_loss, [self.recent_loss; 2]);
        } else if self.is_heavy() {
            self.usual_loss = self.usual_loss.min(self.former_loss.0[0]);
        } else if load.is_slight
            && (is_bare || (signs.queue <= STANDING_QUEUE && signs.is_fetching && signs.mean_wait < EMPTY_QUEUE))
        {
            let most = self.usual_loss.max(if load.is_policed { MOST_CHANCE_LOSS / 2.0 } else { MOST_CHANCE_LOSS });
            self.usual_loss = (self.usual_loss + (lost - self.usual_loss * sent) / memory).min(most);
        }
        self.usual_loss = self.usual_loss.min(self.recent_loss + LOSS_MARGIN);
        if now >= self.former_loss.1 {
            self.former_loss = ([self.former_loss.0[1], self.usual_loss], now + USUAL_AFTER.div_f64(haste));
        }
        Finding { is_lossy: self.excess_losses >= if self.is_heavy() { proof / 2.0 } else { proof }, is_natural }
    }

    /// Takes for usual what the path loses as a large debt begins.
    fn measure_baseline(&mut self, now: Instant, sample: Sample, signs: &Signs, is_policed: bool) {
        let has_waits = signs.any_queue > STANDING_QUEUE || signs.mean_wait >= EMPTY_QUEUE;
        if self.is_half_proven() {
            self.baseline.note_excess(now, sample.speed, has_waits);
        }
        if !signs.has_large_debt {
            self.baseline.restart();
        } else if !has_waits
            && !is_policed
            && let Some(Estimate { mean, deviation }) = self.baseline.measure(now, sample, self.usual_loss)
        {
            let most = if mean - deviation > MOST_CHANCE_LOSS { FAULTY_LOSS } else { MOST_CHANCE_LOSS };
            self.usual_loss = (mean + deviation).min(most).max(self.usual_loss);
            self.recent_loss = mean.min(self.usual_loss);
            (self.former_loss.0, self.excess_losses) = ([self.usual_loss; 2], 0.0);
        }
    }

    /// At the most that is put down to chance it reaches to heavy loss. Anything between could never be learnt.
    fn loss_margin(&self) -> f64 {
        let margins = 1.0 + (self.usual_loss / MOST_CHANCE_LOSS).powi(4).min(1.0);
        self.usual_loss * (1.0 - self.usual_loss) / 4.0 + LOSS_MARGIN * margins
    }

    /// So many excess losses are no chance. The more a path loses by nature, the more that varies.
    fn proof_of_loss(&self) -> f64 {
        EXCESS_LOSSES * (self.usual_loss * (1.0 - self.usual_loss) / (self.usual_loss / 4.0 + LOSS_MARGIN)).max(1.0)
    }

    /// Whether the present debt was already losing packets at a low speed.
    pub(super) fn began_lossy(&self) -> bool {
        self.baseline.is_lossy()
    }

    /// In this step so far.
    pub(super) fn packets(&self) -> f64 {
        self.sent
    }

    pub(super) fn excess(&self) -> f64 {
        self.excess_losses
    }

    pub(super) fn is_half_proven(&self) -> bool {
        self.excess_losses >= self.proof_of_loss() / 2.0
    }

    pub(super) fn is_well_within_usual(&self) -> bool {
        self.recent_loss < self.usual_loss + LOSS_MARGIN / 2.0
    }

    /// The link that it was measured on has become wider.
    pub(super) fn forget(&mut self) {
        (self.recent_loss, self.excess_losses) = (self.usual_loss, 0.0);
    }

    /// The next cut needs proof of its own.
    pub(super) fn note_cut(&mut self) {
        self.excess_losses = 0.0;
    }

    pub(super) fn end_fetching(&mut self) {
        self.lossy_from = 0.0;
    }

    pub(super) fn put_down_to_chance(&mut self) {
        (self.usual_loss, self.excess_losses) = (self.usual_loss.max(self.recent_loss.min(MOST_CHANCE_LOSS)), 0.0);
    }

    /// This speed is about to be cut. Light loss that a far lower speed has not cured, with no waiting, is the path's own.
    pub(super) fn doubt(&mut self, speed: f64, mean_wait: Duration, runs_in_fits: bool) {
        let is_light = self.recent_loss < HEAVY_LOSS && mean_wait < EMPTY_QUEUE;
        if is_light && (runs_in_fits || speed < self.lossy_from * CUT.powf(2.5)) {
            self.put_down_to_chance();
        }
        self.lossy_from = if is_light { self.lossy_from.max(speed) } else { 0.0 };
    }
}
