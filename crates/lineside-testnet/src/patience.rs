//! Waits that end, so that a test fails rather than hangs.

use std::iter;
use std::sync::mpsc::Receiver;
use std::time::{Duration, Instant};

/// How long a test waits for something that must happen.
pub const PATIENCE: Duration = Duration::from_secs(40);

/// What a channel brings until [`PATIENCE`] runs out. A timeout for each item would let heartbeats keep a search going.
pub fn arrivals<T>(channel: &Receiver<T>) -> impl Iterator<Item = T> {
    let give_up = Instant::now() + PATIENCE;
    iter::from_fn(move || channel.recv_timeout(give_up.checked_duration_since(Instant::now())?).ok())
}
