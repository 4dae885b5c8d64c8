//! Telling a full socket buffer from the socket filter, whose drops the kernel adds to the same count.
//!
//! The count is sampled each second, and whenever a read comes back full. What it gained is put down to overflow only if
//! the buffer was about full then. So a process that keeps up shows none, whatever its neighbours join. One that does
//! overflow is also charged with what its filter dropped meanwhile.

use socket2::Socket;

use super::BATCH;
use crate::sys;

/// The most that the batch just read can have occupied.
const BATCH_BYTES: u32 = BATCH as u32 * 4096;

#[derive(Default)]
pub(super) struct Overflow {
    pub(super) drops: u64,
    sampled: u32,
}

impl Overflow {
    /// The next sample is of a new socket.
    pub(super) fn start_again(&mut self) {
        self.sampled = 0;
    }

    pub(super) fn sample(&mut self, socket: &Socket) {
        let Ok(buffer) = sys::receive_buffer(socket) else { return };
        // The kernel frees a busy buffer a quarter at a time.
        if buffer.queued_bytes.saturating_add(BATCH_BYTES) >= buffer.capacity_bytes / 4 * 3 {
            self.drops += u64::from(buffer.drops.wrapping_sub(self.sampled));
        }
        self.sampled = buffer.drops;
    }
}
