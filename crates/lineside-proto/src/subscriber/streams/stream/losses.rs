//! Gives up on messages of a stream, and names them.

use std::time::Duration;

use super::cursor::{Interest, Stream};
use crate::subscriber::streams::sink::Outlet;
use crate::wire::Stamp;
use crate::{Cause, Instant, Position};

impl Stream {
    /// By a heartbeat, the window begins with message `oldest`, and none that follows is older than this uptime.
    ///
    /// Replays that were sent before it may lie unread for so long in another socket. What they can bring is given up
    /// only when a later record comes, or that time has passed.
    pub fn learn_of_window(&mut self, oldest: u64, uptime: Duration, unread_for: Duration, outlet: &mut Outlet<'_>) {
        self.oldest = oldest;
        self.skips.expire_before(self.rewind.as_ref().map_or(oldest, |rewind| rewind.within.start));
        if !unread_for.is_zero() && self.next.seq < oldest && self.stop == u64::MAX {
            return self.expire_before(uptime.saturating_sub(unread_for), outlet);
        }
        self.settle_before(oldest, Cause::Expired, outlet);
        if self.interest == Interest::Following {
            self.progress.note_expiry(uptime);
        }
    }

    /// Gives up on whatever is missing before message `seq`, and delivers what did arrive, with notices in between.
    pub fn settle_before(&mut self, seq: u64, cause: Cause, outlet: &mut Outlet<'_>) {
        let seq = seq.min(self.stop);
        if self.next.seq < seq {
            self.deliver_deferred(seq, outlet);
        }
        while self.interest == Interest::Following && self.next.seq < seq && !self.has_finished(outlet) {
            self.abandon_assembly(outlet.hold);
            // A start can err early. What is known to precede the subscription goes without a word, but only before
            // the first notice: the application counts on every number from there.
            if let Some(unowed) = self.bounds.floor().and_then(|floor| self.held.last_before(floor))
                && unowed >= self.next.seq
            {
                self.skip_to(unowed + 1);
            } else {
                let resume = self.held.first_message_from(self.next.seq + 1).map_or(seq, |first| first.min(seq));
                let resume = self.next_ending().map_or(resume, |it| resume.min(it.last.max(self.next.seq) + 1));
                self.bounds.remove_floor();
                self.report_loss(self.next.seq, Some(resume - 1), cause, outlet);
                if cause == Cause::Expired {
                    self.expired = self.expired.saturating_add(resume.saturating_sub(self.next.seq));
                }
                self.next = Position::start_of(resume);
            }
            self.pass_endings(outlet);
            self.deliver_held(seq, outlet);
        }
    }

    /// Gives up one hole after another before message `until`, while the earliest uptime at which it can have been
    /// published fails the test. Says whether it has given up one that nothing has followed.
    pub fn give_up_holes_while(
        &mut self,
        is_too_old: impl Fn(Duration) -> bool,
        until: u64,
        outlet: &mut Outlet<'_>,
    ) -> bool {
        while self.lacks_a_message()
            && self.next.seq < until
            && is_too_old(self.progress.owed_from(self.next.seq).uptime())
            && !self.has_finished(outlet)
        {
            let end = self.held.first_message_from(self.next.seq + 1).unwrap_or(self.known.seq).min(until);
            self.settle_before(end, Cause::TooOld, outlet);
            if self.next == Position::start_of(end) {
                return true;
            }
        }
        false
    }

    /// Gives up on all that is known to be missing, because the publisher has been silent for a whole window.
    pub fn expire(&mut self, heard_at: Instant, outlet: &mut Outlet<'_>) {
        // A subscription made since it was last heard is owed none of that.
        let predates_silence = matches!(self.interest, Interest::Locating(join) if join.since <= heard_at);
        if !self.held.is_empty() || (predates_silence && self.known.seq > self.owed_from) {
            self.start_at(self.owed_from, outlet);
        }
        self.settle_before(self.known.seq, Cause::Expired, outlet);
    }

    /// Gives up on what was published before this uptime, as the last heartbeat or a record that is held shows.
    /// A snapshot outlives the window, and expires whole.
    pub fn expire_before(&mut self, edge: Duration, outlet: &mut Outlet<'_>) {
        if self.interest == Interest::Following && self.next < self.known && self.stop == u64::MAX {
            let claimed = self.progress.newest_before(edge).map(|newest| newest + 1);
            let held = self.held.last_run_before(Stamp::at(edge));
            self.settle_before(claimed.max(held).unwrap_or_default(), Cause::Expired, outlet);
        }
    }

    /// Settles everything, because the epoch is over. Unless its end is known exactly, the last notice is open.
    pub fn end(&mut self, is_exact: bool, outlet: &mut Outlet<'_>) {
        let interest = self.interest;
        self.start_at(self.owed_from, outlet);
        if self.interest == Interest::Following {
            self.settle_before(self.known.seq, Cause::PublisherGone, outlet);
            self.abandon_assembly(outlet.hold);
            self.drop_held(outlet.hold);
            if !is_exact {
                self.leave_open(outlet);
            }
        }
        // If the epoch was only cut off, it can still say where the subscription began.
        self.interest = interest;
    }

    /// Gives the open notice, unless that stands already.
    pub fn leave_open(&mut self, outlet: &mut Outlet<'_>) {
        self.deliver_deferred(u64::MAX, outlet);
        if self.interest == Interest::None || self.has_finished(outlet) {
            return;
        }
        if self.interest != Interest::Following {
            self.skip_to(self.owed_from);
        }
        let here = std::num::NonZeroU64::MIN.saturating_add(self.next.seq);
        if self.left_open_at.replace(here) != Some(here) {
            self.report_loss(self.next.seq, None, Cause::PublisherGone, outlet);
        }
    }

    /// Gives the open notice for a stream that lags by over a window.
    pub fn name_overdue(&mut self, outlet: &mut Outlet<'_>) {
        outlet.overdue(self.subject(None), self.first_untold());
    }

    /// No message before this is both owed and untold.
    pub fn first_untold(&self) -> u64 {
        let next = if self.interest == Interest::Following { self.next.seq } else { self.next.seq.max(self.owed_from) };
        self.first_of_rewind().map_or(next, |first| first.min(next))
    }

    pub fn withdraw_open_notice(&mut self) {
        self.left_open_at = None;
    }

    /// Names all that is left, even what has arrived. Unless its end is known exactly, the notice is open.
    pub fn forgo(&mut self, is_exact: bool, outlet: &mut Outlet<'_>) {
        self.deliver_deferred(u64::MAX, outlet);
        // A retirement says where its topic ends, whatever became of the publisher.
        let endings = self.endings.as_ref().filter(|_| outlet.wants_only_retired(self.id));
        let last_retired = endings.and_then(|it| it.last_of_any(|it| outlet.is_wanted(it.topic)));
        match last_retired.or(is_exact.then(|| self.known.seq - 1)) {
            None => self.report_loss(self.next.seq, None, Cause::PublisherGone, outlet),
            Some(last) if self.next.seq <= last => {
                self.report_loss(self.next.seq, Some(last), Cause::PublisherGone, outlet);
                self.next = Position::start_of(last + 1);
            }
            Some(_) => {}
        }
    }

    /// Names all that a rewind may reach and that is untold, if it reaches back to the epoch's last message.
    pub fn forgo_rewind(&mut self, closed_at: Duration, is_exact: bool, outlet: &mut Outlet<'_>) {
        if let Some(rewind) = self.rewind.take_if(|rewind| rewind.start.uptime() <= closed_at) {
            self.go_back(rewind.earliest(), &rewind, outlet);
            self.skip_to(rewind.earliest());
            self.forgo(is_exact, outlet);
        }
    }

    pub(super) fn report_loss(&mut self, first: u64, last: Option<u64>, cause: Cause, outlet: &mut Outlet<'_>) {
        self.keep(last.map_or(first, |last| last + 1));
        self.skips.close_runs();
        outlet.loss(self.subject(None), (first, last), cause, last.map_or(0, |last| last + 1 - first));
    }
}
