//! How fresh a cursor of a merge is. The inbox answers for the events that have left it.

use std::time::Duration;

/// All its times are [`desk_time`](crate::subscriber::streams::name_table::desk_time)s.
#[derive(Debug, Clone, Copy, Default)]
pub(super) struct Lag {
    /// Everything that the source gave before this has been told.
    fresh_at: Duration,
    /// A later such time, which holds once the application has read the inbox's event of this number.
    pending: Option<(u64, Duration)>,
}

impl Lag {
    /// Until the merge says more, it is as old as the time from which it is owed anything.
    pub fn new(owed_from: Duration) -> Self {
        Self { fresh_at: owed_from, pending: None }
    }

    pub fn fresh_at(&self) -> Duration {
        self.fresh_at
    }

    #[inline]
    pub fn at(&self, now: Duration) -> Duration {
        now.saturating_sub(self.fresh_at)
    }

    /// A subscription that has yet to start may be owed what is this old.
    pub fn go_back(&mut self, since: Duration) {
        (self.fresh_at, self.pending) = (self.fresh_at.min(since), None);
    }

    /// Takes the merge's word, if it has one. `unread` is the last waiting event that the application must read first,
    /// and `position` the next that it will read.
    #[inline]
    pub fn update(&mut self, fresh_at: Option<Duration>, unread: Option<u64>, position: u64) {
        if let Some((_, read_to)) = self.pending.take_if(|it| it.0 < position) {
            self.fresh_at = read_to;
        }
        let Some(fresh_at) = fresh_at else { return };
        match unread.filter(|_| fresh_at > self.fresh_at) {
            Some(number) => _ = self.pending.get_or_insert((number, fresh_at)),
            None => (self.fresh_at, self.pending) = (fresh_at, None),
        }
    }
}
