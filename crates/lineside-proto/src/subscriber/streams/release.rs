//! Whether the driver should go on reading while the application works through what a repair has let out of the hold.
//!
//! Otherwise the socket overflows meanwhile, and the next repair lets out as much again. An application that is busy, but
//! quicker than its feed, would never get over one hole. So what it takes makes room for as much that is new.

/// Less is worked off before a socket is full.
const LEAST_BYTES: usize = 32 << 10;

#[derive(Debug, Default)]
pub struct Release {
    /// What was held when it began, or 0. No more may wait, so an application that is too slow still stops the reading.
    ceiling_bytes: usize,
}

impl Release {
    /// Events have left the hold, which had so much.
    #[inline]
    pub fn begin(&mut self, held_bytes: usize) {
        if self.ceiling_bytes == 0 && held_bytes >= LEAST_BYTES {
            self.ceiling_bytes = held_bytes;
        }
    }

    /// The application has taken everything.
    pub fn end(&mut self) {
        self.ceiling_bytes = 0;
    }

    pub fn is_on(&self) -> bool {
        self.ceiling_bytes > 0
    }

    pub fn has_room(&self, held_and_waiting_bytes: usize) -> bool {
        held_and_waiting_bytes < self.ceiling_bytes
    }
}
