//! How many bytes lie between two messages of a stream, without reading them. Messages can change in size at any time,
//! so a mean over the stream's life will not do.

use std::collections::VecDeque;
use std::ops::Range;

use super::search::count_leading;

/// Answers err by about this much at most.
const BYTES_BETWEEN_MARKS: u64 = 64 << 10;

/// A message's number, and the bytes of all before it.
type Mark = (u64, u64);

#[derive(Debug, Default)]
pub(super) struct Sizes {
    total: u64,
    /// The same at the last mark.
    marked: u64,
    /// Ascending. Between two, messages are taken to be of one size.
    marks: VecDeque<Mark>,
}

impl Sizes {
    /// Of all the payloads that the stream has ever had.
    pub fn total(&self) -> u64 {
        self.total
    }

    /// So many bytes have been added, which end before message `next`.
    #[inline(always)]
    pub fn add(&mut self, bytes: u64, next: u64) {
        self.total += bytes;
        if self.total - self.marked >= BYTES_BETWEEN_MARKS {
            self.marks.push_back((next, self.total));
            self.marked = self.total;
        }
    }

    pub fn forget_before(&mut self, seq: u64) {
        self.marks.drain(..count_leading(&self.marks, |mark| mark.0 < seq).saturating_sub(1));
    }

    /// The payloads of these messages, in a stream that ends before message `next`.
    pub fn of(&self, seqs: Range<u64>, next: u64) -> f64 {
        self.before(seqs.end, next) - self.before(seqs.start, next)
    }

    fn before(&self, seq: u64, next: u64) -> f64 {
        let place = count_leading(&self.marks, |mark| mark.0 <= seq);
        let from = place.checked_sub(1).map_or((1, 0), |before| self.marks[before]);
        let until = self.marks.get(place).copied().unwrap_or((next, self.total));
        let part = seq.min(next).saturating_sub(from.0) as f64 / (until.0 - from.0).max(1) as f64;
        from.1 as f64 + (until.1 - from.1) as f64 * part
    }
}
