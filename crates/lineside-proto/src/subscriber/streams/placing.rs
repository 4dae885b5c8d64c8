//! The streams of a feed's member. They begin where the merge needs them to, and not at a time.
//!
//! Such a stream has no rewinds, bounds or endings, since the merge judges each record by its number.

use std::time::Duration;

use super::merge::MemberStreams;
use super::{Interest, Sink, Streams};
use crate::StreamId;
use crate::subscriber::presence::Directory;

impl Streams {
    /// Makes a member's stream go on from this message, be that ahead of it or behind.
    pub fn place(&mut self, id: StreamId, seq: u64, sink: &mut Sink<'_>) {
        let listing = self.listings.of(id);
        self.with_stream(id, sink, |stream, outlet| stream.place(seq, listing, outlet));
    }
}

impl MemberStreams for Streams {
    fn directory(&self) -> &Directory {
        &self.directory
    }

    fn has_names(&self, items: u32) -> bool {
        !self.name_scan.may_lack_wanted(self.directory.topic_count(), items)
    }

    #[inline]
    fn read_until(&self, id: StreamId) -> Option<Duration> {
        let stream = Some(&self.streams[id.index()]).filter(|it| it.interest() == Interest::Following)?;
        let ((listed_at, newest), next) = (self.listings.of(id), stream.next().seq);
        Some(stream.progress.reached(next).max(if next > newest { listed_at } else { Duration::ZERO }))
    }

    fn untouched(&self, id: StreamId) -> Option<(u64, bool)> {
        let (stream, first) =
            (&self.streams[id.index()], self.directory.base_of(*self.directory.topics_of(id).front()?) + 1);
        (stream.next().seq <= first && self.has_forgotten(0)).then_some((first, !stream.born_after.is_zero()))
    }
}
