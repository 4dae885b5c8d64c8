//! What every NAK and fetch says about the path to its sender.

use std::time::Duration;

use super::codec::layout;
use crate::time::ms;

/// More than a sound network gives by chance.
const FELT_PERCENT: u16 = 10;

const DELAY_WORTH_A_PERCENT: Duration = ms(2);

layout! {
    /// A short queue shows that it is full by losing packets, and a long one by delaying them.
    #[derive(Copy, Default)]
    pub struct Strain {
        /// The share lost of what all publishers have lately sent it, beyond what it usually loses. An outage is 100.
        pub lost_percent: u16,
        /// How much longer this publisher's latest heartbeat took than its path should.
        pub delay: Duration,
    }
}

impl Strain {
    /// More delay than this is taken for a queue.
    pub(crate) const QUEUED: Duration = ms(4);

    /// A longer delay is more likely a pause of the subscriber's own, and over.
    pub(crate) const LONGEST_QUEUE: Duration = ms(30);

    /// Loss and delay as one figure, up to 100.
    pub(crate) fn percent(&self) -> u16 {
        self.lost_percent.saturating_add(self.delay.div_duration_f32(DELAY_WORTH_A_PERCENT) as u16).min(100)
    }

    /// What its sender would have felt without the delay.
    pub(crate) fn of_loss_alone(self) -> Self {
        Some(Self { delay: Duration::ZERO, ..self }).filter(Self::is_felt).unwrap_or_default()
    }

    pub(crate) fn is_felt(&self) -> bool {
        self.percent() > FELT_PERCENT
    }

    /// How much later than its round trip an answer should be expected. To ask or answer again meanwhile adds to the queue.
    pub(crate) fn queueing(&self) -> Duration {
        if self.is_queued() { self.delay.min(Self::LONGEST_QUEUE) } else { Duration::ZERO }
    }

    pub(crate) fn is_queued(&self) -> bool {
        self.delay > Self::QUEUED
    }
}
