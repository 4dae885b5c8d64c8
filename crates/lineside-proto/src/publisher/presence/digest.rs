//! Says how far each stream has got, when there are too many for every heartbeat to list them all.
//!
//! After each beat it lists only the streams that have moved lately. Its size follows how many are busy.

use std::time::Duration;

use crate::publisher::live::Playhead;
use crate::publisher::window::Window;
use crate::stream_set::StreamSet;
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
    /// Those that have had a message lately, or have one waiting to be sent.
    stirred: StreamSet,
    next_stream: usize,
    pages_left: u8,
}

impl Digest {
    #[inline]
    pub fn note_message(&mut self, stream: StreamId) {
        self.stirred.insert(stream);
    }

    /// A beat has ended.
    pub fn begin(&mut self) {
        self.pages_left = PAGES_PER_BEAT;
    }

    pub fn is_due(&self) -> bool {
        self.pages_left > 0
    }

    /// The playhead has passed every message published before `sent_until`. Returns the length.
    pub fn write_page(
        &mut self,
        (epoch, forgotten): (Epoch, u32),
        (uptime, sent_until): (Duration, Duration),
        window: &Window,
        playhead: &Playhead,
        buffer: &mut [u8],
    ) -> usize {
        self.seen.resize(window.stream_count(), (0, Duration::ZERO));
        let (since, first_stream) = (uptime.saturating_sub(LOOKS_BACK), StreamId(self.next_stream as u32));
        let page = wire::Digest { since, until: sent_until, forgotten, first_stream, moves: List::default() };
        let mut writer = Body::Digest(page).start(epoch, buffer);
        // The last is always listed, since a page says nothing beyond its list.
        let (last, mut calmed) = (StreamId(window.stream_count() as u32 - 1), Vec::new());
        // So is the furthest that one step can reach from the first.
        let stops = [last, last.min(StreamId(u16::MAX.into()))];
        stops.into_iter().for_each(|stream| self.stirred.insert(stream));
        for stream in self.stirred.iter().skip_while(|&stream| stream < first_stream) {
            let (seen, newest) = (&mut self.seen[stream.index()], playhead.newest_sent(stream, window));
            if newest != seen.0 {
                *seen = (newest, uptime);
            }
            if seen.1 <= since && !stops.contains(&stream) {
                calmed.extend((newest == window.newest(stream)).then_some(stream));
            } else if writer.try_put(&Move { still: (stream.index() - self.next_stream) as u16, newest }) {
                self.next_stream = (stream.index() + 1) % window.stream_count();
            } else {
                break;
            }
        }
        calmed.into_iter().for_each(|stream| _ = self.stirred.remove(stream));
        self.pages_left = if self.next_stream == 0 { 0 } else { self.pages_left - 1 };
        writer.finish()
    }
}
