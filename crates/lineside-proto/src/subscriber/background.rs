//! Tells congestion, which slowing down cures, from loss that the network has anyway.
//!
//! That one desk slowed down in vain proves nothing while others fill the same link. So loss is excused only if it
//! lasts when the pace is gentle, as everyone's is by then.

/// Always excused, and always allowed on top of what is usual.
const SLIGHT: f64 = 0.02;

/// A network that loses more than this is treated as congested, whoever is to blame.
const MOST_EXCUSED: f64 = 0.55;

/// About how many packets the usual loss is averaged over.
const MEMORY_PACKETS: f64 = 1000.0;

#[derive(Debug, Clone, Copy, Default)]
pub(super) struct Sample {
    pub sent: f64,
    lost: f64,
}

impl Sample {
    pub fn add(&mut self, sent: u32, received: u32) {
        self.sent += f64::from(sent);
        self.lost += f64::from(sent.saturating_sub(received));
    }

    pub fn loss(self) -> f64 {
        self.lost / self.sent.max(1.0)
    }
}

#[derive(Debug)]
pub(super) struct Background {
    usual: f64,
    /// The usual loss cannot creep above this, or a full queue would come to look usual.
    excused: f64,
    /// The loss at the last step, if that was taken for congestion.
    blamed: Option<f64>,
}

impl Background {
    pub fn new() -> Self {
        Self { usual: 0.0, excused: SLIGHT, blamed: None }
    }

    /// If the sample shows congestion, returns the share of packets that the congestion let through.
    pub fn judge(&mut self, sample: Sample, is_gentle: bool) -> Option<f64> {
        let loss = sample.loss();
        let chance = 2.0 * ((self.usual + SLIGHT) * (1.0 - self.usual) / sample.sent).sqrt();
        let was_in_vain = self.blamed.take().is_some_and(|before| loss > before * 0.7);
        if is_gentle && was_in_vain && loss > self.usual {
            (self.usual, self.excused) = (loss.min(MOST_EXCUSED), MOST_EXCUSED);
        } else if loss < self.usual - 2.0 * chance {
            self.usual = loss.midpoint(self.usual);
        } else {
            self.usual += (loss - self.usual) * sample.sent / (sample.sent + MEMORY_PACKETS);
        }
        self.excused = self.excused.min(self.usual * 1.5).max(SLIGHT);
        self.usual = self.usual.min(self.excused);
        self.blamed = (loss > self.usual + SLIGHT + chance).then_some(loss);
        self.blamed.map(|loss| (1.0 - loss) / (1.0 - self.usual))
    }
}
