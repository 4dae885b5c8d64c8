//! Rivals to parity sent ahead, chosen with `LINESIDE_TRIAL`: nothing is sent until a NAK asks, and all is multicast.

use std::ops::RangeInclusive;
use std::sync::LazyLock;

#[derive(Debug, Clone, Copy)]
pub(super) enum OnDemand {
    /// `plain`: the packet itself.
    Plain,
    /// `block=N`: a mix of the aligned block of N packets that it is in, as far as that has been sent.
    Block(u64),
    /// `sliding=N`: a mix of the latest N packets.
    Sliding(u64),
}

pub(super) static TRIAL: LazyLock<Option<OnDemand>> = LazyLock::new(|| {
    let trial = std::env::var("LINESIDE_TRIAL").ok()?;
    match trial.split_once('=') {
        Some(("block", packets)) => packets.parse().ok().map(OnDemand::Block),
        Some(("sliding", packets)) => packets.parse().ok().map(OnDemand::Sliding),
        _ => (trial == "plain").then_some(OnDemand::Plain),
    }
});

impl OnDemand {
    /// The packets to mix in answer to a NAK for this one, or `None` to resend it.
    pub fn mixed(self, number: u64, newest: u64) -> Option<RangeInclusive<u64>> {
        let mixed = match self {
            Self::Plain => return None,
            Self::Block(packets) => (number - 1) / packets * packets + 1..=number.next_multiple_of(packets).min(newest),
            Self::Sliding(packets) => newest.saturating_sub(packets) + 1..=newest,
        };
        mixed.contains(&number).then_some(mixed)
    }
}
