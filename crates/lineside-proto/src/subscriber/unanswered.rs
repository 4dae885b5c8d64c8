//! Lives that never answer. Each is a publisher that has crashed, closed or is very slow, or else a recording.

use std::net::Ipv4Addr;
use std::time::Duration;

use super::feed_table::HALF_FULL;
use super::parts::Subscriber;
use super::remote_epoch::RemoteEpoch;
use crate::Instant;
use crate::tuning::STEP;
use crate::wire::Boot;

/// An epoch that its host's boot clock dates this far back may still be alive, behind a long queue.
const RECORDING_AFTER: Duration = Duration::from_secs(60);

impl Subscriber {
    /// Gives what such a life is owed by now, and says whether it has gone.
    pub(super) fn settle_unanswered(&mut self, now: Instant, slot: usize) -> bool {
        let Some(feed) = &self.feeds[slot] else { return false };
        let (is_silent, is_old) = (feed.liveness.is_silent(), now - feed.life.found_at > feed.liveness.window());
        if (is_silent || is_old) && self.is_proven_recording(feed) {
            return is_silent;
        }
        let has_gone = is_silent && !self.awaits_first_answer(now, feed);
        if has_gone {
            self.give_up_unanswered(now, slot);
        } else if let Some(feed) = self.feeds[slot].as_mut().filter(|_| is_old) {
            feed.name_overdue_unnamed(now, &mut self.desk);
        }
        has_gone
    }

    /// A publisher that receives nothing sends the same bytes as a recording, and its wall clock may be wrong. So only its
    /// host's boot clock counts as proof, and only under a key, since otherwise anyone could write any date.
    fn is_proven_recording(&self, feed: &RemoteEpoch) -> bool {
        let came_at = feed.liveness.beat_came_at;
        // A life that has answered from the same host has tied that host's boot clock to ours.
        let age_beside = |known: &RemoteEpoch| {
            let (ours, theirs) = feed
                .life
                .boot
                .zip(known.life.boot)
                .filter(|it| it.0.id == it.1.id && has_answered_from(known, host_of(feed)))?;
            let present = theirs.born_after.saturating_add(known.contact.uptime_at(came_at));
            Some(present.saturating_sub(ours.born_after.saturating_add(feed.liveness.beat_uptime)))
        };
        // If the desk was running at that date and never followed the epoch, the notice is true even of a recording.
        let was_not_missed = |age| self.forgotten.get(feed.epoch).is_some() || age > came_at - self.desk.started_at;
        let age = self.feeds.iter().flatten().filter_map(age_beside).min();
        self.is_keyed && age.is_some_and(|age| age > RECORDING_AFTER && was_not_missed(age))
    }

    /// Whether one that is silent may only have paused. If its name has been taken since, it has crashed.
    fn awaits_first_answer(&self, now: Instant, feed: &RemoteEpoch) -> bool {
        let is_successor = |it: &RemoteEpoch| {
            it.name_hash == feed.name_hash
                && it.contact.token().is_some()
                && it.liveness.open_until(&it.contact) > feed.liveness.beat_came_at
        };
        feed.may_have_paused_unasked(now)
            && self.slots.len() <= HALF_FULL
            && !self.hearsay.is_told(feed.epoch)
            && !self.active_feeds().any(is_successor)
    }

    /// A life has gone without answering. It may have been real, so it gets the open notice. If it closed before it
    /// could be asked, it has replaced those that it is known to have followed.
    fn give_up_unanswered(&mut self, now: Instant, slot: usize) {
        let Some(feed) = &mut self.feeds[slot] else { return };
        if !self.hearsay.is_told(feed.epoch) {
            feed.give_up_unnamed(now, &mut self.desk);
            if feed.has_told_of_unnamed() || feed.is_of_no_concern() {
                self.hearsay.tell(feed.epoch);
            }
        }
        if feed.liveness.has_closed() && feed.has_ended_unasked() {
            let (name_hash, host, birth) = (feed.name_hash, host_of(feed), (feed.life.born_on, feed.life.boot));
            let born_at = feed.liveness.beat_came_at - feed.liveness.beat_uptime;
            // A recording seems to be born as it is played. Its date gives it away, but only beside one from the same
            // clock: a successor's lies between the elder's last heartbeat and the birth that our own clock shows.
            let is_earlier = |it: &RemoteEpoch| {
                let possible = it.liveness.beat_uptime..=born_at - it.contact.born_after() + STEP;
                has_answered_from(it, host) && birth_after(it, birth).is_some_and(|gap| possible.contains(&gap))
            };
            for elder in self.feeds.iter_mut().flatten().filter(|it| it.name_hash == name_hash && is_earlier(it)) {
                elder.life.name_taken_at = elder.life.name_taken_at.max(born_at);
            }
        }
    }
}

fn host_of(feed: &RemoteEpoch) -> Ipv4Addr {
    *feed.contact.heard_from(feed.contact.address)[0].ip()
}

fn has_answered_from(feed: &RemoteEpoch, host: Ipv4Addr) -> bool {
    feed.contact.proven_addresses().any(|at| *at.ip() == host)
}

/// How long after an elder of its host a life was born. Wall clocks can be set back, so they count only for want of the other.
fn birth_after(elder: &RemoteEpoch, (born_on, boot): (Option<Duration>, Option<Boot>)) -> Option<Duration> {
    match elder.life.boot.zip(boot) {
        Some((elder, boot)) => boot.born_after.checked_sub(elder.born_after).filter(|_| boot.id == elder.id),
        None => born_on?.checked_sub(elder.life.born_on?),
    }
}
