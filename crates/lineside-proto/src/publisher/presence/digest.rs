//! Keeps quiet topics current when there are so many streams that heartbeats take several beats to list them all.
//!
//! After each beat it lists only the streams that have moved lately. Its size follows how many are busy.

use std::time::Duration;

use crate::time::ms;
use crate::wire::{self, Body, List, Move};
use crate::{Epoch, StreamId};

/// A subscriber that has missed fewer than five digests can go on from the next.
const LOOKS_BACK: Duration = ms(300);

/// As many as heartbeats have. If more streams move than these can list, digests too take several beats.
const PAGES_PER_BEAT: u8 = 16;

#[derive(Debug, Default)]
pub struct Digest {
    /// Of each stream: its newest message at the last look, and the uptime at which that was first seen.
    seen: Vec<(u64, Duration)>,
    next_stream: usize,
    pages_left: u8,
}

impl Digest {
    /// A beat has ended, and was not enough to list every stream.
    pub fn begin(&mut self) {
        self.pages_left = PAGES_PER_BEAT;
    }

    pub fn is_due(&self) -> bool {
        self.pages_left > 0
    }

    /// `newest` is as in a heartbeat, and counts every message published before `sent_until`. Returns the length.
    pub fn write_page(
        &mut self,
        epoch: Epoch,
        (uptime, sent_until): (Duration, Duration),
        stream_count: usize,
        newest: impl Fn(StreamId) -> u64,
        buffer: &mut [u8],
    ) -> usize {
        self.seen.resize(stream_count, (0, Duration::ZERO));
        let (since, first_stream) = (uptime.saturating_sub(LOOKS_BACK), StreamId(self.next_stream as u32));
        let page = wire::Digest { since, until: sent_until, first_stream, moves: List::default() };
        let mut writer = Body::Digest(page).start(epoch, buffer);
        let mut still = 0;
        for (index, seen) in self.seen.iter_mut().enumerate().skip(self.next_stream) {
            let newest = newest(StreamId(index as u32));
            if newest != seen.0 {
                *seen = (newest, uptime);
            }
            // The last is always listed, since a page says nothing beyond its list.
            if seen.1 <= since && index + 1 < stream_count {
                still += 1;
            } else if writer.try_put(&Move { still: std::mem::take(&mut still), newest }) {
                self.next_stream = (index + 1) % stream_count;
            } else {
                break;
            }
        }
        self.pages_left = if self.next_stream == 0 { 0 } else { self.pages_left - 1 };
        writer.finish()
    }
}
