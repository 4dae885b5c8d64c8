//! The servers that a caller knows of, and the rule for which of them is asked.

use std::cmp::Reverse;
use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use lineside_proto::wire::Tag;
use lineside_proto::{Epoch, Instant, Rights, member, topic};

use super::Arrival;
use super::contact::{Contact, RoundTrip, Silence};
use crate::wire::{Frame, Standing};
use crate::{LONGEST_USUAL_ROUND_TRIP, Reason, ms};

const MAX_SERVERS: usize = 1024;
/// A server that has been asked, and not heard for so long, is forgotten.
const FORGET_AFTER: Duration = ms(10_000);
/// A server that does not answer holds up a call that another could take for this long, and a round trip.
const LEAST_PATIENCE: Duration = ms(50);
/// A server counts as there until this much of hearing others has brought nothing from it. That is three offers.
const GONE_AFTER: Duration = ms(350);
/// A caller that has heard no server for this long, and a round trip, may have been cut off or paused.
const DEAF_AFTER: Duration = ms(150);

pub(super) enum Choice {
    Ask(Epoch),
    Refuse(Reason),
    /// Look again by that time, or when something is heard. The reason is for a call whose time runs out.
    Wait(Instant, Reason),
}

#[derive(Debug, Default)]
pub(super) struct Directory {
    pub contacts: BTreeMap<Epoch, Contact>,
    pub rights: Option<Arc<Rights>>,
    /// The servers that are due a hello.
    pub hellos: VecDeque<Epoch>,
    /// The start and the end of the latest spell in which servers were heard without a break.
    hearing: (Instant, Instant),
}

impl Directory {
    /// Something has come from a server.
    pub fn note_hearing(&mut self, arrived_at: Instant, id: Epoch) {
        let round_trip = self.contacts.get(&id).map_or(Duration::ZERO, |it| it.round_trip.timeout());
        let (since, last) = self.hearing;
        self.hearing =
            (if arrived_at - last > DEAF_AFTER + round_trip { arrived_at } else { since }, last.max(arrived_at));
    }

    /// Takes in an offer, and says whether it had news.
    pub fn hear_offer(&mut self, arrival: Arrival, id: Epoch, offer: Frame<'_>) -> bool {
        let Frame::Offer { uptime, standing, epoch, run, name, patterns, .. } = offer else { return false };
        if let Some(contact) = self.contacts.get_mut(&id) {
            let before = (contact.address, contact.hosts, contact.standing);
            if uptime > contact.stood_at {
                (contact.address, contact.hosts, contact.heard_at) = (arrival.from, arrival.hosts, arrival.at);
                contact.note_standing(uptime, standing);
            }
            return before != (contact.address, contact.hosts, contact.standing);
        }
        let is_valid = topic::check_name(name).is_ok()
            && patterns.len() <= topic::MAX_TOPIC_BYTES
            && patterns.split(' ').all(|it| topic::check_pattern(it).is_ok());
        if !is_valid {
            return false;
        }
        if self.contacts.len() >= MAX_SERVERS {
            // Those that have answered are kept in preference to those that have only been heard of.
            let stalest = self.contacts.iter().min_by_key(|(_, it)| (it.clock.is_some(), it.heard_at));
            stalest.map(|it| *it.0).into_iter().for_each(|id| _ = self.contacts.remove(&id));
        }
        let contact = Contact {
            name: name.into(),
            epoch: Epoch(epoch.0),
            run: run.0,
            patterns: patterns.to_owned(),
            address: arrival.from,
            hosts: arrival.hosts,
            standing,
            stood_at: uptime,
            heard_at: arrival.at,
            answered_at: Instant::default(),
            silence: Silence::default(),
            token: Tag(0),
            token_at: Tag(0),
            session: 0,
            clock: None,
            asked_at: None,
            lived: None,
            round_trip: RoundTrip::default(),
        };
        self.contacts.insert(id, contact);
        true
    }

    /// One that has not been asked stays, since a caller with `peers` hears nothing unasked.
    pub fn forget_the_dead(&mut self, now: Instant, is_in_use: impl Fn(Epoch) -> bool) {
        self.contacts.retain(|&id, it| {
            let is_mute = it.asked_at.is_some_and(|(first, last)| last - first >= LEAST_PATIENCE / 2);
            now - it.heard_at < FORGET_AFTER || !(is_mute || it.standing == Standing::Closed) || is_in_use(id)
        });
    }

    /// Sends a hello to a server if one is due, and returns when the next will be.
    pub fn want(hellos: &mut VecDeque<Epoch>, now: Instant, id: Epoch, contact: &mut Contact) -> Instant {
        if now >= contact.hello_at() {
            contact.note_hello(now);
            if !hellos.contains(&id) {
                hellos.push_back(id);
            }
        }
        contact.hello_at()
    }

    /// Asks every server of the topic whether it is there, and chooses among those that are.
    pub fn choose(&mut self, now: Instant, name: &str, called_at: Instant) -> Choice {
        let (mut look_at, mut answering, mut silent) = (Instant::NEVER, Vec::new(), Vec::new());
        let mut has_forbidden = false;
        for (&id, contact) in &mut self.contacts {
            if contact.standing == Standing::Closed || !contact.patterns.split(' ').any(|it| topic::matches(it, name)) {
                continue;
            }
            let is_permitted =
                |it: &Arc<Rights>| contact.hosts.iter().any(|&host| it.permit(&contact.name, host, name));
            if !self.rights.as_ref().is_none_or(is_permitted) {
                has_forbidden = true;
                continue;
            }
            look_at = look_at.min(Self::want(&mut self.hellos, now, id, contact));
            contact.silence.note(contact.heard_at, self.hearing);
            if contact.is_fresh(now) { answering.push((id, &*contact)) } else { silent.push(&*contact) }
        }
        let has_permitted = !(answering.is_empty() && silent.is_empty());
        let reason = if has_forbidden && !has_permitted { Reason::Forbidden } else { Reason::NoServer };
        let open = answering.iter().filter(|(_, it)| it.standing == Standing::Open);
        let Some(&(id, first)) = open.min_by_key(|(_, it)| (Reverse(it.run), &it.name)) else {
            return Choice::Wait(look_at, reason);
        };
        if !are_one_feed(&answering) {
            // One of them may have died since its last answer, and the other be its successor.
            let lives = || answering.iter().filter_map(|(_, it)| it.lived);
            let since = lives().map(|it| it.0).fold(called_at, Instant::max);
            let are_all_alive = lives().all(|it| it.1 >= since);
            return if are_all_alive { Choice::Refuse(Reason::Ambiguous) } else { Choice::Wait(look_at, reason) };
        }
        let has_live_rival = silent.iter().any(|it| !are_fellows(it, first) && it.heard_at > called_at);
        match silent.iter().map(|it| passed_over_at(it, first)).max() {
            Some(until) if now < until => {
                Choice::Wait(look_at.min(until), if has_live_rival { Reason::Ambiguous } else { reason })
            }
            _ if first.session == 0 => Choice::Refuse(Reason::Busy),
            _ => Choice::Ask(id),
        }
    }
}

/// When a call may go to `chosen` although `silent` has not answered. A fellow member need only have had time to answer. A
/// rival would make the topic ambiguous, so it must also have been unheard, while others were heard, for long enough to be gone.
fn passed_over_at(silent: &Contact, chosen: &Contact) -> Instant {
    let asked_at = silent.asked_at.map_or_else(Instant::default, |it| it.0);
    let unanswered_at = asked_at + LEAST_PATIENCE + chosen.round_trip.timeout().max(silent.round_trip.timeout());
    let gone_at = silent.silence.reaches(GONE_AFTER);
    unanswered_at.max(match are_fellows(silent, chosen) {
        false => gone_at,
        true if silent.lived.is_none() => gone_at.min(asked_at + LEAST_PATIENCE + LONGEST_USUAL_ROUND_TRIP),
        true => unanswered_at,
    })
}

/// Whether there is only one, or all are different members of one feed.
fn are_one_feed(servers: &[(Epoch, &Contact)]) -> bool {
    servers.iter().enumerate().all(|(index, one)| servers[..index].iter().all(|other| are_fellows(one.1, other.1)))
}

fn are_fellows(one: &Contact, other: &Contact) -> bool {
    one.run.min(other.run) > 0 && one.name != other.name && member::feed_of(&one.name) == member::feed_of(&other.name)
}
