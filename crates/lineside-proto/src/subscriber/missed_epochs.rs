//! Notices for the epochs that only other publishers have heard, and for spells in which nobody heard any.

use std::net::Ipv4Addr;
use std::time::Duration;

use compact_str::ToCompactString;

use super::freshness::Notice;
use super::parts::{Subscriber, is_found};
use super::presence::{Cuts, Lifetime, Lived, Rumour, SILENT_AFTER, Standing};
use super::remote_epoch::RemoteEpoch;
use crate::scope::Scope;
use crate::settings::HEARTBEAT_INTERVAL;
use crate::time::ms;
use crate::wire::{self, Ends, Heartbeat, LastEnd};
use crate::{Epoch, Instant, Source, topic};

/// A heartbeat that is older than this does not show that the life it names is still there.
const OLD_SIGHTING: Duration = ms(1000);

impl Subscriber {
    /// What publishers that were met late have shown.
    pub fn cuts(&self) -> Cuts {
        self.blackouts.cuts
    }

    /// Whether some publisher hears more publishers of state than the desk does, or it is too early to take the bus for empty.
    pub fn may_miss_a_keeper(&self) -> bool {
        let has_named_all = |it: &RemoteEpoch| it.life.standing == Standing::Current && !it.may_lack_wanted_names();
        self.lacks_keepers(has_named_all).unwrap_or(self.listened < SILENT_AFTER)
    }

    /// The same, though every life counts that has gone so lately that the others may still count it. Absent if nobody is heard.
    pub fn misses_a_keeper(&self, now: Instant) -> Option<bool> {
        self.lacks_keepers(|it| now - it.contact.heard_at() < it.liveness.window() || !it.is_over())
    }

    /// `is_known` says which of the silent ones count.
    fn lacks_keepers(&self, is_known: impl Fn(&RemoteEpoch) -> bool) -> Option<bool> {
        let heard = self.feeds.iter().flatten().filter(|it| !it.liveness.is_silent());
        let keepers =
            heard.map(|it| usize::from(it.discovery.keepers) + usize::from(it.discovery.state_topics > 0)).max()?;
        let known = self.feeds.iter().flatten().filter(|it| !it.liveness.is_silent() || is_known(it));
        Some(keepers > known.filter(|it| it.discovery.state_topics > 0).count())
    }

    /// Takes in what a heartbeat says of other lives. It counts only if its sender has answered and it is not an old one.
    pub(super) fn hear_of_others(&mut self, now: Instant, slot: usize, beat: &Heartbeat<'_>, is_copy: bool) {
        if let Some(feed) = self.feeds[slot].as_mut().filter(|_| !(is_copy && self.peers.are_given())) {
            feed.discovery.keepers = beat.keepers.unwrap_or(0);
        }
        let Some(feed) = self.feeds[slot].as_ref().filter(|feed| feed.contact.token().is_some()) else { return };
        // One that has a publisher only through its `peers` may have no way to that publisher's neighbours.
        let may_seek = |host: Ipv4Addr| {
            let is_remote = is_copy && !feed.path.reception.has_had_multicast();
            !(is_remote && self.peers.lead_to(feed.contact.proven_addresses()))
                || self.peers.covers(host)
                || self.peers.has_known(host)
        };
        let is_new = beat.uptime + OLD_SIGHTING > feed.contact.uptime_at(now);
        if let Some(life) = beat.sighting.filter(|life| is_new && may_seek(*life.address.ip())) {
            let epoch = Epoch(life.epoch.0);
            let is_known = self.knows_of(epoch);
            let may_be_wanted =
                || Scope::from_wire(beat.sighting_scope).overlaps_any(self.desk.subscriptions.patterns());
            // A publisher that wakes from a pause reads old heartbeats, and cannot tell those of a stranger from new ones.
            if !is_found(epoch, &self.slots, &self.feeds, (&self.forgotten, &self.desk.merger))
                && (life.has_answered || !is_known)
                && (self.peers.is_short(*life.address.ip()) || may_be_wanted())
            {
                // One that may have died before we began is looked for, but is owed no notice yet. Nor is one of no concern.
                let due_by = beat.uptime.saturating_sub(life.unheard_for) + HEARTBEAT_INTERVAL * 2;
                let has_answered =
                    life.has_answered && due_by >= feed.contact.uptime_at(self.desk.started_at) && may_be_wanted();
                let life = wire::Sighting { has_answered, ..life };
                self.hearsay.hear_of(now, (life, is_known), beat.window, self.desk.counters.publishers as usize);
            }
        }
        beat.last_end.into_iter().for_each(|last| self.hear_of_end(now, slot, last));
        if let Some(feed) = self.feeds[slot].as_mut().filter(|feed| !feed.life.ends_read.is_behind()) {
            feed.life.ends_read.all_read_at = Some(feed.contact.time_of(beat.uptime));
        }
    }

    fn hear_of_end(&mut self, now: Instant, slot: usize, last: LastEnd<'_>) {
        let (epoch, state_topics) = (Epoch(last.epoch.0), last.state.map_or(0, |it| it.topics));
        let is_known = self.untold_since(epoch).is_none() && !self.has_unheard_state(epoch, state_topics);
        let Some(feed) = &mut self.feeds[slot] else { return };
        // An end may be told again with a later date, which concerns the subscriptions that were made after its notice.
        let is_known =
            is_known && self.hearsay.named_at(epoch).is_none_or(|at| feed.contact.uptime_at(at) >= last.gone_by);
        let was_owed =
            || self.desk.subscriptions.spans().any(|(join, _)| join.uptime_at_witness(&feed.contact) <= last.gone_by);
        let is_settled = is_known || (feed.life.ends_read.is_unread(last) && !was_owed());
        if feed.life.ends_read.hear(now, last, is_settled, feed.contact.long_stagger()) {
            self.hearsay.note_end(epoch);
        } else if !is_settled && feed.life.ends_read.is_behind() {
            let since = feed.life.ends_read.all_read_at.unwrap_or(feed.contact.born_after());
            feed.life.ends_read.keep(now, last, since);
        }
    }

    /// Gives the open notice for each life that a publisher has seen end, and that no feed of ours accounts for.
    pub(super) fn tell_of_ends(&mut self, now: Instant, slot: usize, ends: &Ends<'_>) {
        let asker = self.feeds[slot].as_mut().filter(|feed| feed.contact.token() == Some(ends.token));
        if !asker.is_some_and(|feed| feed.life.ends_read.accept(ends)) {
            return;
        }
        for end in ends.lives.clone().filter(|end| topic::check_name(end.name).is_ok()) {
            let epoch = Epoch(end.epoch.0);
            if self.is_awaited(epoch) {
                continue;
            }
            self.hearsay.note_end(epoch);
            let (witness, subscriptions) = (self.feeds[slot].as_ref(), &self.desk.subscriptions);
            let was_owed = |since| witness.is_some_and(|it| it.was_owed(&end, since, subscriptions));
            if end.is_member && self.desk.merger.judges_feed_of(end.name) {
                if let Some(witness) = witness.filter(|_| was_owed(Instant::default())) {
                    let born_by = witness.contact.time_of(end.gone_by.saturating_sub(end.lived));
                    self.desk.note_ended_member(now, end.name, born_by);
                }
                continue;
            }
            if let Some(witness) = witness
                && (self.has_unheard_state(epoch, end.state_topics) && was_owed(Instant::default()))
            {
                let born_by = witness.contact.time_of(end.gone_by.saturating_sub(end.lived));
                self.desk.unnamed_state.add(Source { publisher: end.name, epoch }, Lived::BornBy(born_by));
            }
            // A life that is no longer in the table has told nothing to the rewinds that have been made since its end.
            let ended_at =
                witness.filter(|_| !self.slots.contains_key(&epoch)).map(|it| it.contact.time_of(end.gone_by));
            let rewound_since = ended_at.map(|at| self.hearsay.named_at(epoch).unwrap_or(at));
            if self.untold_since(epoch).or(rewound_since).is_some_and(was_owed) {
                self.hearsay.note_named(now, epoch);
                self.desk.tell_of_missed(Source { publisher: end.name, epoch });
            }
        }
    }

    /// Gives the same notice for each life whose witnesses have gone too. Its name may not be known.
    pub(super) fn tell_of_lapsed(&mut self, now: Instant) {
        let mut lapsed = self.hearsay.lapsed(now);
        let gone = self.dormancy.active_mut(&mut self.feeds).map(|it| it.1).filter(|feed| feed.is_past_asking(now));
        lapsed.extend(gone.filter_map(|feed| feed.life.ends_read.take_unread()));
        for Rumour { epoch, name, state_topics, heard_of_at, missed_at } in lapsed {
            let was_wanted = self.desk.subscriptions.spans().any(|(_, ended_at)| ended_at.unwrap_or(now) >= missed_at);
            if !was_wanted || self.is_awaited(epoch) {
                continue;
            }
            if self.has_unheard_state(epoch, state_topics) {
                self.desk.unnamed_state.add(Source { publisher: &name, epoch }, Lived::HeardOfAt(heard_of_at));
            }
            if !self.knows_of(epoch) {
                let feed = self.slots.get(&epoch).and_then(|&slot| self.feeds[slot].as_ref());
                let publisher = feed.map_or(name.as_str(), |feed| &feed.name);
                self.hearsay.tell(epoch);
                self.desk.tell_of_missed(Source { publisher, epoch });
            }
        }
    }

    pub(super) fn tell_of_blackouts(&mut self, now: Instant, read_until: Instant) {
        let lives = self.dormancy.active(&self.feeds).filter_map(lifetime);
        let unproven = self.active_feeds().filter(|it| it.contact.token().is_none() && !it.liveness.is_silent());
        let unproven_birth = unproven.map(|it| it.contact.born_by()).min().unwrap_or(Instant::NEVER);
        while let Some((from, until)) = self.blackouts.next(read_until, unproven_birth, lives.clone()) {
            let mut spans = self.desk.subscriptions.spans();
            if spans.any(|(join, ended_at)| join.since < until && ended_at.is_none_or(|at| at > from)) {
                self.desk.inbox.notices.push_back(Notice::Blackout(until - from));
            }
        }
        // A witness that has yet to be asked may go first, and its life then shows nothing.
        if !self.blackouts.has_rewind() || self.lag_of_rewinds(now).is_some() {
            return;
        }
        let feeds = self.feeds.iter().flatten();
        let lives = feeds.clone().filter_map(|it| lifetime_as_witness(now, it));
        while let Some((from, until)) = self.blackouts.next_rewound(read_until, unproven_birth, lives.clone()) {
            self.desk.inbox.notices.push_back(Notice::Blackout(until - from));
            let witnesses = feeds.clone().filter(|it| it.contact.born_by() < until);
            for (epoch, _) in witnesses.filter_map(|it| untold_end(now, it)).filter(|it| it.1 > from) {
                let known = self.slots.get(&epoch).and_then(|&slot| self.feeds[slot].as_ref());
                let name = known.map_or_else(|| epoch.to_compact_string(), |it| it.name.clone());
                self.desk.tell_of_missed(Source { publisher: &name, epoch });
            }
        }
    }

    /// Whether a rewind reaches a time in which no known publisher was running, so that it may lack a whole epoch.
    pub fn has_short_rewind(&self, now: Instant) -> bool {
        self.blackouts.has_short_rewind(self.feeds.iter().flatten().filter_map(|it| lifetime_as_witness(now, it)))
    }

    /// Whether a life has been heard here and has yet to answer. It then gets its notice by the desk's own deadline, since
    /// a witness takes a pause of a second for an end.
    fn is_awaited(&self, epoch: Epoch) -> bool {
        let feed = self.slots.get(&epoch).and_then(|&slot| self.feeds[slot].as_ref());
        feed.is_some_and(|it| it.contact.token().is_none()) && !self.is_besieged()
    }

    /// Whether it is news to a watcher that a life ended with so many topics of state.
    fn has_unheard_state(&self, epoch: Epoch, state_topics: u32) -> bool {
        let heard = || match self.slots.get(&epoch).and_then(|&slot| self.feeds[slot].as_ref()) {
            // One that was heard to close has been heard to the end, whatever it had before the desk began.
            Some(feed) if feed.contact.token().is_some() && feed.liveness.has_closed() => u32::MAX,
            Some(feed) if feed.contact.token().is_some() => feed.discovery.most_state_topics,
            _ => self.forgotten.get(epoch).map_or(0, |_| u32::MAX),
        };
        self.desk.has_watcher && state_topics > heard() && !self.desk.unnamed_state.has(epoch)
    }

    /// The time from which subscriptions have been told nothing of a life, if there is one.
    fn untold_since(&self, epoch: Epoch) -> Option<Instant> {
        if !self.knows_of(epoch) {
            return Some(Instant::default());
        }
        let feed = self.feeds[*self.slots.get(&epoch)?].as_ref().filter(|_| !self.hearsay.is_told(epoch))?;
        feed.given_up_before_a_subscription()
    }

    /// Whether a life has ever answered, or has had its notice without.
    fn knows_of(&self, epoch: Epoch) -> bool {
        let feed = self.slots.get(&epoch).and_then(|&slot| self.feeds[slot].as_ref());
        feed.is_some_and(|feed| feed.contact.token().is_some() || feed.is_of_no_concern())
            || self.forgotten.get(epoch).is_some()
            || self.hearsay.is_told(epoch)
    }
}

/// Absent if it has not answered.
fn lifetime(feed: &RemoteEpoch) -> Option<Lifetime> {
    let (born_by, alive_until) = (feed.contact.born_by(), feed.contact.alive_until());
    feed.contact.token().map(|_| Lifetime { born_by, alive_until, answered_at: feed.life.answered_at })
}

/// The last epoch that a publisher saw end, and when, if it can no longer be asked for the ends that a rewind needs.
fn untold_end(now: Instant, witness: &RemoteEpoch) -> Option<(Epoch, Instant)> {
    let (epoch, gone_by) = witness.life.ends_read.last_if_unread().filter(|_| witness.is_past_asking(now))?;
    Some((epoch, witness.contact.time_of(gone_by)))
}

/// The part of its life in which no epoch can have ended untold.
fn lifetime_as_witness(now: Instant, feed: &RemoteEpoch) -> Option<Lifetime> {
    let life = lifetime(feed)?;
    Some(Lifetime { born_by: untold_end(now, feed).map_or(life.born_by, |it| it.1.max(life.born_by)), ..life })
}
