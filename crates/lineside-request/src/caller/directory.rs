//! The servers that a caller knows of, and the rule for which of them is asked.

use std::cmp::Reverse;
use std::collections::{BTreeMap, VecDeque};
use std::net::SocketAddrV4;
use std::sync::Arc;
use std::time::Duration;

use lineside_proto::wire::Tag;
use lineside_proto::{Epoch, Instant, Rights, member, topic};

use super::contact::{Contact, RoundTrip};
use crate::wire::{Frame, Standing};
use crate::{Reason, ms};

const MAX_SERVERS: usize = 1024;
/// A server that has been asked, and not heard for so long, is forgotten.
const FORGET_AFTER: Duration = ms(10_000);
/// A server that does not answer holds up a call that another could take for this long, and a round trip.
const RIVAL_PATIENCE: Duration = ms(50);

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
}

impl Directory {
    /// Takes in an offer, and says whether it had news.
    pub fn hear_offer(&mut self, now: Instant, from: SocketAddrV4, id: Epoch, offer: Frame<'_>) -> bool {
        let Frame::Offer { uptime, standing, epoch, run, name, patterns, .. } = offer else { return false };
        if let Some(contact) = self.contacts.get_mut(&id) {
            let before = (contact.address, contact.standing);
            if uptime > contact.stood_at {
                (contact.address, contact.heard_at) = (from, now);
                contact.note_standing(uptime, standing);
            }
            return before != (contact.address, contact.standing);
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
            address: from,
            standing,
            stood_at: uptime,
            heard_at: now,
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
            let is_mute = it.asked_at.is_some_and(|(first, last)| last - first >= RIVAL_PATIENCE / 2);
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
        let (mut look_at, mut last_asked_at, mut ready) = (Instant::NEVER, None, Vec::new());
        let (mut has_permitted, mut has_forbidden) = (false, false);
        for (&id, contact) in &mut self.contacts {
            if contact.standing == Standing::Closed || !contact.patterns.split(' ').any(|it| topic::matches(it, name)) {
                continue;
            }
            if self.rights.as_ref().is_some_and(|it| !it.permit(&contact.name, *contact.address.ip(), name)) {
                has_forbidden = true;
                continue;
            }
            has_permitted = true;
            look_at = look_at.min(Self::want(&mut self.hellos, now, id, contact));
            if !contact.is_fresh(now) {
                last_asked_at = last_asked_at.max(contact.asked_at.map(|it| it.0));
            } else if contact.standing == Standing::Open {
                ready.push((id, &*contact));
            }
        }
        let reason = if has_forbidden && !has_permitted { Reason::Forbidden } else { Reason::NoServer };
        ready.sort_unstable_by_key(|(_, it)| (Reverse(it.run), &it.name));
        let Some(&(id, first)) = ready.first() else { return Choice::Wait(look_at, reason) };
        if !are_one_feed(&ready) {
            // One of them may have died since its last answer, and the other be its successor.
            let lives = || ready.iter().filter_map(|(_, it)| it.lived);
            let since = lives().map(|it| it.0).fold(called_at, Instant::max);
            let are_all_alive = lives().all(|it| it.1 >= since);
            return if are_all_alive { Choice::Refuse(Reason::Ambiguous) } else { Choice::Wait(look_at, reason) };
        }
        match last_asked_at.map(|at| at + RIVAL_PATIENCE + first.round_trip.timeout()) {
            Some(until) if now < until => Choice::Wait(look_at.min(until), reason),
            _ if first.session == 0 => Choice::Refuse(Reason::Busy),
            _ => Choice::Ask(id),
        }
    }
}

/// Whether there is only one, or all are different members of one feed.
fn are_one_feed(ready: &[(Epoch, &Contact)]) -> bool {
    ready.iter().enumerate().all(|(index, (_, one))| {
        ready[..index].iter().all(|(_, other)| {
            one.run.min(other.run) > 0
                && one.name != other.name
                && member::feed_of(&one.name) == member::feed_of(&other.name)
        })
    })
}
