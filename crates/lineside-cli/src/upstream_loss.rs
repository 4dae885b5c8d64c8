//! Tells desks that messages were lost before they reached a plain publisher.
//!
//! Nobody knows how many there were, or on which topics. That is just what desks are told when an epoch ends without a close:
//! an open `Loss` for each of its streams, and for the topics that it may have had. So the publisher ends its epoch in that way,
//! and begins another.

use std::thread::sleep;
use std::time::{Duration, Instant};

use lineside::{Publisher, Result};

/// How long desks get to fetch an epoch's last messages, since its window ends with it.
const TIME_FOR_REPAIR: Duration = Duration::from_millis(500);

/// A desk orders the epochs of one name by its own clock, which errs by a round trip.
const BETWEEN_EPOCHS: Duration = Duration::from_millis(25);

/// However many losses there are, an epoch lasts this long, so that the waits for repair cannot choke the input.
const SHORTEST_EPOCH: Duration = Duration::from_secs(2);

#[derive(Default)]
pub struct UpstreamLoss {
    pub is_untold: bool,
    told_at: Option<Instant>,
}

impl UpstreamLoss {
    pub fn is_due(&self) -> bool {
        self.is_untold && self.told_at.is_none_or(|at| at.elapsed() >= SHORTEST_EPOCH)
    }

    /// Ends the publisher's epoch. It waits up to `patience` for its messages to leave the host, and again for its history.
    pub fn tell(&mut self, publisher: Publisher, patience: Duration) -> Result<()> {
        let began = Instant::now();
        while !publisher.has_sent_all()? && began.elapsed() < patience {
            sleep(Duration::from_millis(5));
        }
        sleep(TIME_FOR_REPAIR);
        // It fails only if no history is kept. Whatever the disk lacks is covered by the same notice.
        _ = publisher.sync_history(patience);
        publisher.stage_crash();
        sleep(BETWEEN_EPOCHS);
        *self = Self { is_untold: false, told_at: Some(Instant::now()) };
        Ok(())
    }
}
