//! What heartbeats and digests say of an epoch's streams.

use std::ops::Range;
use std::time::Duration;

use super::interests::is_owed_nothing_by;
use super::table::Streams;
use crate::subscriber::streams::{Clocks, Interest, Sink, Stream};
use crate::wire::{Digest, Heartbeat};
use crate::{Cause, StreamId};

impl Streams {
    /// The backstop: wakes the resting streams among these that have work to do. There should be none.
    fn wake_oversleepers(&mut self, indices: Range<usize>) {
        for id in indices.map(|index| StreamId(index as u32)) {
            if self.resting.contains(id) && !self.streams[id.index()].has_had_all(self.listings.of(id).1) {
                debug_assert!(false, "{id:?} rests with work to do");
                self.wake(id);
            }
        }
    }

    /// How much older the news of some streams is than that of others, because their pages were lost.
    pub fn unlisted_for(&self) -> Duration {
        let times = || self.listings.runs().map(|(_, until)| until);
        times().max().unwrap_or_default() - times().min().unwrap_or_default()
    }

    /// Takes in any heartbeat, since one that is late still tells the truth about its own time.
    pub fn hear_list(&mut self, beat: &Heartbeat<'_>) {
        let (until, first) = (beat.uptime.saturating_sub(beat.unsent_for), beat.first_stream.index());
        let mut end = first;
        for (id, state) in (beat.first_stream.0..self.streams.len() as u32).map(StreamId).zip(beat.streams.clone()) {
            let is_news = self.hear_of(id, until, state.newest);
            if is_news && self.awake.contains(id) && self.streams[id.index()].next().seq <= state.newest {
                self.listings.note_lack(beat.uptime, id, state.newest);
            }
            end += 1;
        }
        self.wake_oversleepers(first..end);
        self.listings.vouch(first..end, Duration::ZERO, until);
    }

    /// Whether lanes must be chosen, or some stream has a hole or an errand.
    pub fn has_work(&self) -> bool {
        self.needs_tuning || self.errands.iter().next().is_some() || self.have_holes()
    }

    /// Takes in a digest that belongs to the beat of this uptime, or to a later one.
    /// Says whether that leaves something unknown that only the whole list can tell.
    pub fn hear_digest(&mut self, digest: &Digest<'_>, beat_uptime: Duration, knows_all_names: bool) -> bool {
        if !self.has_forgotten(digest.forgotten) {
            return false;
        }
        let is_any_stale = self.listings.runs().any(|(_, until)| until < digest.since);
        let mut end = digest.first_stream.index();
        for listed in digest.moves.clone() {
            end += usize::from(listed.still) + 1;
            if end > self.streams.len() {
                break;
            }
            let id = StreamId(end as u32 - 1);
            // Its own listing is then newer than its run's.
            if is_any_stale {
                let stream = self.wake(id);
                if stream.interest() == Interest::None {
                    stream.progress.note_claim(digest.until, listed.newest, stream.next().seq);
                }
            }
            let is_news = self.hear_of(id, digest.until, listed.newest);
            // Most streams are not wanted. Those catch up with their listings when they are taken up.
            if !self.awake.contains(id) {
                if is_news && knows_all_names {
                    self.listings.pass_over(id);
                }
                continue;
            }
            // Even if it is no news, since it may have been listed while its epoch was taken for dead.
            let stream = &mut self.streams[id.index()];
            stream.learn_of(listed.newest);
            if is_news {
                self.routes.note_use(id, self.listings.of(id).0..digest.until);
                if stream.has_hole() {
                    self.listings.note_lack(digest.until.max(digest.since).max(beat_uptime), id, listed.newest);
                }
            }
        }
        self.listings.vouch(digest.first_stream.index()..end, digest.since, digest.until);
        let may_expire = |(_, it): (_, &Stream)| {
            it.has_hole() && it.progress.reached(it.next().seq) + self.directory.window / 2 < digest.until
        };
        is_any_stale
            || self.routes.lacks_a_wanted_route()
            || (end >= self.streams.len() && self.awake().any(may_expire))
    }

    /// Says whether the message is news.
    #[inline]
    fn hear_of(&mut self, id: StreamId, until: Duration, newest: u64) -> bool {
        if self.resting.contains(id) && newest > self.listings.of(id).1 {
            self.wake(id);
        }
        if self.awake.contains(id) {
            let (stream, (earlier, before)) = (&mut self.streams[id.index()], self.listings.of(id));
            stream.progress.note_claim(earlier, before, stream.next().seq);
            stream.progress.note_claim(until, newest, stream.next().seq);
        }
        let messages = self.listings.note(id, newest);
        self.routes.count(id, messages, self.awake.contains(id));
        messages > 0
    }

    /// Takes in a heartbeat's list, and gives up on whatever has left the window. It may have overtaken so long a
    /// queue of unread replays.
    pub fn learn_states(
        &mut self,
        beat: &Heartbeat<'_>,
        unread_for: Duration,
        clocks: Clocks<'_>,
        sink: &mut Sink<'_>,
    ) {
        self.directory.window = beat.window;
        let outlet = &mut sink.outlet(&self.directory, self.slot);
        let knows_all_names = beat.topics <= self.directory.topic_count();
        // Names come only after a welcome. Any heartbeat before that could be a recording.
        if knows_all_names && !self.streams.is_empty() {
            self.had_all_names_at = Some(beat.uptime);
        }
        if !knows_all_names && beat.digest.is_none() {
            self.routes.foresee(beat);
        }
        let kept_for = beat.window.saturating_add(beat.sent_late_by.unwrap_or_default());
        let edge = beat.uptime.saturating_sub(kept_for.max(beat.unsent_for));
        let may_lack_retirements = beat.turnover.is_some()
            && self.name_scan.may_lack_wanted(self.directory.topic_count(), beat.topics)
            && edge > self.had_all_names_at.unwrap_or_default().max(self.turnover.last_retired_at);
        let may_give_up = !self.turnover.awaits_retirements(may_lack_retirements, beat.uptime, clocks.contact);
        let listed = (0..).map(StreamId).zip(&mut self.streams).skip(beat.first_stream.index());
        for ((id, stream), state) in listed.zip(beat.streams.clone()) {
            self.needs_tuning |= self.routes.update(id, &state, beat.uptime, beat.leaving_in.is_some());
            stream.learn_of(state.newest);
            stream.note_listing(beat.uptime, state.newest);
            if knows_all_names && is_owed_nothing_by(stream, beat.uptime, clocks.contact) {
                stream.pass_over(state.newest);
            }
            let oldest = (state.newest + 1).saturating_sub(state.repairable);
            // The merge of a feed's members puts its own notices in their places.
            if may_give_up || self.is_member {
                stream.learn_of_window(oldest, edge, unread_for, outlet);
            }
            let settled = stream.progress.settled(stream.next().seq);
            stream.bounds.review(settled, beat.window, clocks);
        }
        self.expire_lacked(edge.saturating_sub(unread_for), sink);
        self.routes.add_up(beat);
    }

    /// Takes in only how far the streams had got, and says whether that is news.
    pub fn learn_of_past(&mut self, beat: &Heartbeat<'_>) -> bool {
        let listed = self.streams.iter_mut().skip(beat.first_stream.index()).zip(beat.streams.clone());
        let moved = listed.filter(|(stream, state)| state.newest >= stream.unheard_of());
        moved.map(|(stream, state)| stream.learn_of(state.newest)).count() > 0
    }

    /// No heartbeat says what has left the window, so gives up on whatever was certainly published before this uptime.
    pub fn expire_before(&mut self, edge: Duration, sink: &mut Sink<'_>) {
        let outlet = &mut sink.outlet(&self.directory, self.slot);
        self.awake.iter().for_each(|id| self.streams[id.index()].expire_before(edge, outlet));
        self.expire_lacked(edge, sink);
    }

    fn expire_lacked(&mut self, edge: Duration, sink: &mut Sink<'_>) {
        let outlet = &mut sink.outlet(&self.directory, self.slot);
        while let Some((id, newest)) = self.listings.take_lack_before(edge) {
            self.streams[id.index()].settle_before(newest + 1, Cause::Expired, outlet);
        }
    }
}
