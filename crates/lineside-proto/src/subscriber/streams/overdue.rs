//! Gives an open notice to each stream that cannot be shown to be within a window of the present, whatever the cause.
//!
//! Exact notices wait for the publisher's word, which a deep queue, a starved process or an unanswered request can hold up
//! for any time. This one needs only the desk's own clock. It gives nothing up, so no repair that is on its way is wasted.

use std::time::Duration;

use super::set::is_owed_nothing_by;
use super::{Clocks, Sink, Streams};
use crate::subscriber::freshness::OverdueTimer;
use crate::{Instant, StreamId};

impl Streams {
    /// The regular look at lags. A stream has one notice until it is back within the window. `sent_until` is the uptime by
    /// which the epoch had published its last message.
    pub fn name_overdue(
        &mut self,
        now: Instant,
        (window, sent_until): (Duration, Duration),
        clocks: Clocks<'_>,
        sink: &mut Sink<'_>,
    ) {
        let lag_of = |id| self.waited_for(now, id, sent_until, clocks);
        let recovered = Vec::from_iter(self.overdue.iter().filter(|&id| lag_of(id) <= window));
        let stale_runs = self.resting_runs().filter(|&(_, until)| clocks.proven.age(now, until) > window);
        let suspects = self.awake().map(|it| it.0).chain(stale_runs.flat_map(|(run, _)| self.resting_in(run)));
        let lags = suspects.filter(|&id| !self.overdue.contains(id)).map(|id| (id, lag_of(id)));
        let late = Vec::from_iter(lags.filter(|&(_, lag)| lag > window));
        recovered.into_iter().for_each(|id| _ = self.overdue.remove(id));
        if self.overdue_timer.is_due(now, late.iter().map(|it| it.1).max().unwrap_or_default(), window) {
            for (id, _) in late.into_iter().filter(|it| OverdueTimer::is_overdue(it.1, window)) {
                self.overdue.insert(id);
                self.with_stream(id, sink, |stream, outlet| stream.name_overdue(outlet));
            }
        }
    }

    /// For how long a subscription may have been waiting for a stream's next message. A rewind counts from its call.
    fn waited_for(&self, now: Instant, id: StreamId, sent_until: Duration, clocks: Clocks<'_>) -> Duration {
        let stream = &self.streams[id.index()];
        if stream.bounds.ending_count() == self.directory.wanted_topics(id)
            || is_owed_nothing_by(stream, sent_until, clocks.contact)
        {
            return Duration::ZERO;
        }
        stream.waited_for(now, self.rested_until(id).unwrap_or_default(), clocks.proven)
    }
}
