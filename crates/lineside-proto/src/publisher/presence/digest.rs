//! Says how far each stream has got, in the beats that do not list them all.
//!
//! It names only the streams that have moved lately, so its size follows how many are busy.

use std::time::Duration;

use crate::StreamId;
use crate::publisher::live::Playhead;
use crate::publisher::window::Window;
use crate::settings::SHORT_LIST;
use crate::stream_set::StreamSet;
use crate::time::ms;
use crate::wire::{self, List, Move, Writer};

/// With a long list, a subscriber that has missed fewer than five digests can go on from the next. With a short one they
/// look back for a whole window, so that a subscriber that has lost many packets has no list to ask for.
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
    /// The length of the moves in the last page, if that had them all.
    pub whole_len: Option<usize>,
}

impl Digest {
    #[inline]
    pub fn note_message(&mut self, stream: StreamId) {
        self.stirred.insert(stream);
    }

    /// Its pages are due.
    pub fn begin(&mut self) {
        self.pages_left = PAGES_PER_BEAT;
    }

    pub fn is_due(&self) -> bool {
        self.pages_left > 0
    }

    /// The playhead has passed every message published before `sent_until`. The moves go in the buffer.
    pub fn next_page<'a>(
        &mut self,
        (forgotten, kept_for): (u32, Duration),
        (uptime, sent_until): (Duration, Duration),
        window: &Window,
        playhead: &Playhead,
        buffer: &'a mut [u8],
    ) -> wire::Digest<'a> {
        self.seen.resize(window.stream_count(), (0, Duration::ZERO));
        let looks_back = if window.stream_count() <= SHORT_LIST { kept_for.max(LOOKS_BACK) } else { LOOKS_BACK };
        let (since, first_stream) = (uptime.saturating_sub(looks_back), StreamId(self.next_stream as u32));
        let mut writer = Writer::new(buffer);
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
        let len = writer.finish();
        self.whole_len = (first_stream.0 == 0 && self.next_stream == 0).then_some(len);
        wire::Digest { since, until: sent_until, forgotten, first_stream, moves: List::new(&buffer[..len]) }
    }
}
