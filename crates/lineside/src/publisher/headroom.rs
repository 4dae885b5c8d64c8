//! Stops the window from growing before the process runs out of memory, which would take the window with it.
//!
//! The application and other publishers draw on the same limit, so what is left is read again as the window grows.

use std::time::Duration;

use lineside_proto::Instant;

use crate::sys::{self, MemoryLimit};

/// A window of this size is never refused, so most publishers never read a limit.
const ALWAYS_ALLOWED_BYTES: usize = 8 << 20;

/// An eighth of the limit stays free, within these bounds. The least covers what `publish` may accept between two looks.
const MARGIN_BYTES: (usize, usize) = (32 << 20, 256 << 20);

const LOOK_INTERVAL_WHEN_FULL: Duration = Duration::from_secs(1);

pub(super) struct Headroom {
    allowed_bytes: usize,
    /// The limit that was in the way at the last look, and when that was.
    reached: Option<(&'static str, Instant)>,
}

impl Headroom {
    pub(super) fn new() -> Self {
        Self { allowed_bytes: ALWAYS_ALLOWED_BYTES, reached: None }
    }

    /// The limit that forbids a window of this size to grow, if any. Lanes keep copies of what they send, so what is
    /// unsent will need as much memory again.
    pub(super) fn limit_reached(
        &mut self,
        now: Instant,
        window_bytes: usize,
        unsent_bytes: usize,
    ) -> Option<&'static str> {
        if window_bytes < self.allowed_bytes {
            return None;
        }
        if self.reached.is_none_or(|(_, at)| now - at >= LOOK_INTERVAL_WHEN_FULL) {
            let (spare, limit) = spare_memory();
            let spare = spare.saturating_sub(unsent_bytes.min(MARGIN_BYTES.1));
            // What the window frees may stay with the allocator, so it can always have again what it has had.
            self.allowed_bytes = if spare > 0 { window_bytes + spare / 4 } else { self.allowed_bytes };
            self.reached = (spare == 0).then_some((limit, now));
        }
        self.reached.map(|(limit, _)| limit)
    }
}

/// How much more the process can take and still keep its margin, and the limit which says so.
fn spare_memory() -> (usize, &'static str) {
    let spare = |it: MemoryLimit| {
        let margin = (it.bytes / 8).clamp(MARGIN_BYTES.0, MARGIN_BYTES.1);
        (it.bytes.saturating_sub(it.used_bytes + margin), it.set_by)
    };
    sys::memory_limits().map(spare).into_iter().min().expect("there are limits")
}
