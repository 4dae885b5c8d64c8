//! When a subscriber asks the kernel to join datagrams into trains (UDP GRO).
//!
//! That halves the cost of a busy lane. But the kernel then holds each group's datagrams back for a moment, so groups
//! overtake each other, and reading takes up to a megabyte a buffer. So a desk asks only once it has seen that it would gain.
//! It never stops asking, since a train that was waiting then would be read as one datagram.

use std::net::SocketAddrV4;
use std::time::Duration;

use lineside_proto::Instant;

use crate::Config;
use crate::sys::Train;

/// It is worth it if so many datagrams in a sample could have joined the one before.
const SAMPLE: Duration = Duration::from_millis(50);
const LEAST_FOLLOWERS: u32 = 500;

/// The buffers for trains would be too much beside a smaller `held_bytes`.
const LEAST_HELD_BYTES: usize = 64 << 20;

#[derive(Default)]
pub(super) enum Coalescing {
    #[default]
    Never,
    NotYet {
        sample_began: Instant,
        followers: u32,
        /// The sender and length of the last datagram.
        last: Option<(SocketAddrV4, usize)>,
    },
    On,
}

impl Coalescing {
    pub(super) fn for_subscriber(config: &Config) -> Self {
        match config.held_bytes >= LEAST_HELD_BYTES {
            true => Self::NotYet { sample_began: Instant::default(), followers: 0, last: None },
            false => Self::Never,
        }
    }

    #[inline]
    pub(super) fn note(&mut self, now: Instant, train: &Train<'_>) {
        let Self::NotYet { sample_began, followers, last } = self else { return };
        if now - *sample_began >= SAMPLE {
            (*sample_began, *followers) = (now, 0);
        }
        let this = (train.from, train.datagram_bytes);
        *followers += u32::from(last.replace(this) == Some(this));
    }

    pub(super) fn is_due(&self) -> bool {
        matches!(self, Self::NotYet { followers: LEAST_FOLLOWERS.., .. })
    }
}
