//! Telling a full socket buffer from the socket filter, whose drops the kernel adds to the same count.
//!
//! The count is sampled each second, and whenever a read comes back full. What it gained is put down to overflow only if
//! the buffer was about full then. So a process that keeps up shows none, whatever its neighbours join. One that does
//! overflow is also charged with what its filter dropped meanwhile.

use socket2::Socket;

use super::BATCH;
use crate::sys;

/// The most that a datagram can have occupied.
const DATAGRAM_BYTES: usize = 4096;

/// A small buffer is always about to fill.
const LEAST_SPARE_BYTES: u32 = 256 << 10;

#[derive(Default)]
pub(super) struct Overflow {
    pub(super) drops: u64,
    sampled: u32,
    /// Of the last full batch. The kernel counts a train that it drops as one packet.
    datagrams: usize,
    packets: usize,
    /// As of the last sample.
    pub(super) is_filling: bool,
}

impl Overflow {
    /// The next sample is of a new socket.
    pub(super) fn start_again(&mut self) {
        self.sampled = 0;
    }

    /// A batch of so many datagrams, in so many packets, has not emptied the socket.
    pub(super) fn note_full_batch(&mut self, socket: &Socket, datagrams: usize, packets: usize) {
        (self.datagrams, self.packets) = (datagrams, packets);
        self.sample(socket);
    }

    pub(super) fn sample(&mut self, socket: &Socket) {
        let Ok(buffer) = sys::receive_buffer(socket) else { return };
        // The kernel frees a busy buffer a quarter at a time.
        self.is_filling = buffer.queued_bytes.saturating_add(LEAST_SPARE_BYTES) > buffer.capacity_bytes / 8;
        let batch_bytes = self.datagrams.max(BATCH) * DATAGRAM_BYTES;
        if buffer.queued_bytes as usize + batch_bytes >= buffer.capacity_bytes as usize / 4 * 3 {
            let packets = u64::from(buffer.drops.wrapping_sub(self.sampled));
            self.drops += packets * self.datagrams.max(1) as u64 / self.packets.max(1) as u64;
        }
        self.sampled = buffer.drops;
    }
}
