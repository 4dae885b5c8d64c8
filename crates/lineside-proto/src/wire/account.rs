//! What a member's heartbeat says of how much of its source it has read.

use std::time::Duration;

use lineside_merge::{Lease, MAX_SPANS, Pledge, Position, Span};

use super::{Field, Malformed, Reader, Wide, Writer, layout};

layout! {
    /// It counts only records that were published before the heartbeat's `uptime` less its `unsent_for`. So a stream that
    /// has been read as far as that time has been read as far as the last span's end.
    #[derive(Copy)]
    pub struct Account {
        /// The run that all its numbers are in. It is the same throughout an epoch.
        pub run: u64 as Wide,
        /// The ranges that it has read without a break.
        pub spans: Spans,
        /// The highest number on any topic that has left its catalog.
        pub forgotten: u64 as Wide,
        /// The uptime at which the application last said that it was level with its source, unless that has gone since.
        pub level_at: Option<Duration>,
        /// When it first said so, if that was within the last second.
        pub first_level: Option<Level>,
        /// It has loaded all its keyed state.
        pub has_whole_state: bool,
        /// It is leaving, and its spans are final.
        pub is_closed: bool,
    }
}

layout! {
    /// A moment at which a member was level with its source.
    #[derive(Copy)]
    pub struct Level {
        /// Its uptime then.
        pub uptime: Duration,
        /// The last number that it had read.
        pub through: u64 as Wide,
    }
}

impl Account {
    /// A ledger's pledge, less `expired`, and the two times that a heartbeat has elsewhere.
    pub fn new(run: u64, pledge: &Pledge) -> Self {
        let &Pledge { forgotten, lease, has_whole_state, is_closed, .. } = pledge;
        let (spans, level_at) = (Spans::new(&pledge.spans), lease.map(|it| it.level_at));
        let first_level = pledge.first_level.map(|(uptime, through)| Level { uptime, through });
        Self { run, spans, forgotten, level_at, first_level, has_whole_state, is_closed }
    }

    pub(super) fn to_pledge(self, uptime: Duration, alive_until: Duration) -> Pledge {
        let Self { forgotten, has_whole_state, is_closed, .. } = self;
        // Desks learn what has left the window by placing a stream again. This errs on the safe side.
        let expired = Position::END;
        let lease = self.level_at.map(|level_at| Lease { level_at, until: alive_until });
        let first_level = self.first_level.map(|it| (it.uptime, it.through));
        Pledge {
            uptime,
            spans: self.spans.as_slice().into(),
            expired,
            forgotten,
            lease,
            first_level,
            has_whole_state,
            is_closed,
        }
    }
}

/// Up to [`MAX_SPANS`] spans, in ascending order.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Spans {
    count: usize,
    all: [Span; MAX_SPANS],
}

impl Spans {
    /// Keeps the latest, if there are too many.
    pub fn new(spans: &[Span]) -> Self {
        let latest = &spans[spans.len().saturating_sub(MAX_SPANS)..];
        let mut all = [Span { after: 0, through: 0 }; MAX_SPANS];
        all[..latest.len()].copy_from_slice(latest);
        Self { count: latest.len(), all }
    }

    /// Oldest first.
    pub fn as_slice(&self) -> &[Span] {
        &self.all[..self.count]
    }

    /// Says whether there was one to spare. The last is always kept.
    pub(super) fn shed_oldest(&mut self) -> bool {
        let can_shed = self.count > 1;
        if can_shed {
            *self = Self::new(&self.as_slice()[1..]);
        }
        can_shed
    }
}

/// Their count, and then each end of each as its distance from the end before.
impl Field<'_> for Spans {
    fn read(reader: &mut Reader<'_>) -> Result<Self, Malformed> {
        let mut spans = Self { count: reader.get::<u16>()?.into(), ..Self::new(&[]) };
        let mut end = 0_u64;
        let mut next_end = || {
            end = end.checked_add(reader.get::<Wide>()?.0).ok_or(Malformed::Invalid("span beyond the end of a run"))?;
            Ok(end)
        };
        for span in spans.all.get_mut(..spans.count).ok_or(Malformed::Invalid("too many spans"))? {
            *span = Span { after: next_end()?, through: next_end()? };
        }
        Ok(spans)
    }

    fn write(&self, writer: &mut Writer<'_>) {
        writer.put(&(self.count as u64));
        let mut previous = 0;
        for end in self.as_slice().iter().flat_map(|span| [span.after, span.through]) {
            writer.put(&Wide(end.wrapping_sub(std::mem::replace(&mut previous, end))));
        }
    }
}
