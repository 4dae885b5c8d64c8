//! Chunks that are no longer needed, until they are reused or freed.
//!
//! The kernel takes a fifth of a second to take back a gigabyte, and the sockets would overflow meanwhile. So a backlog's
//! memory is freed a little at a time.

use super::chunk::Chunk;

/// So much may be freed at once, and each review allows so much more.
const BURST_BYTES: usize = 16 << 20;
const BYTES_PER_REVIEW: usize = 2 << 20;

#[derive(Debug, Default)]
pub struct Spent {
    chunks: Vec<Chunk>,
    bytes: usize,
    /// What has been freed, and not yet allowed for by a review.
    freed_bytes: usize,
}

impl Spent {
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn add(&mut self, mut chunk: Chunk) {
        chunk.let_go_of_read_buffers();
        if self.freed_bytes < BURST_BYTES {
            self.freed_bytes += chunk.room_bytes();
        } else if chunk.room_bytes() > 0 {
            self.bytes += chunk.room_bytes();
            self.chunks.push(chunk);
        }
    }

    /// No chunk is made while there is one here, so these never add to the inbox's peak.
    pub fn take(&mut self) -> Option<Chunk> {
        self.chunks.pop().inspect(|chunk| self.bytes -= chunk.room_bytes())
    }

    pub fn review(&mut self) {
        self.freed_bytes = self.freed_bytes.saturating_sub(BYTES_PER_REVIEW);
        while self.freed_bytes < BURST_BYTES {
            let Some(chunk) = self.take() else { return self.chunks.shrink_to_fit() };
            self.freed_bytes += chunk.room_bytes();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn after_adding(mebibytes: usize) -> Spent {
        let mut spent = Spent::default();
        (0..mebibytes).for_each(|_| spent.add(Chunk { payloads: Vec::with_capacity(1 << 20), ..Chunk::default() }));
        spent
    }

    #[test]
    fn a_small_backlog_is_freed_at_once() {
        assert_eq!(after_adding(16).bytes(), 0);
    }

    #[test]
    fn a_large_backlog_is_freed_a_little_at_each_review_until_none_is_left() {
        let mut spent = after_adding(116);
        for reviews in 0..50 {
            assert_eq!(spent.bytes(), (100 - 2 * reviews) << 20);
            spent.review();
        }
        assert!(spent.bytes() == 0 && spent.take().is_none());
    }
}
