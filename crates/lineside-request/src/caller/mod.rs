//! The calling end: the application's calls, and the life of a call. `datagrams` has what comes and goes.

mod contact;
mod datagrams;
mod directory;
mod search;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::net::{Ipv4Addr, SocketAddrV4};
use std::sync::Arc;
use std::time::Duration;

use lineside_proto::wire::Tag;
use lineside_proto::{Epoch, Error, Instant, Rights, Settings, topic};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha12Rng;
use slab::Slab;

use self::directory::{Choice, Directory};
use self::search::Search;
use crate::pieces::{Incoming, Outgoing, request_body, split_request};
use crate::wire::{PieceSet, Ticket};
use crate::{Answer, MAX_CALLS, Reason, check_size, ms, piece_room};

/// A new caller listens for this long before it chooses a server, so that it knows of rivals and of all members.
const FIRST_LISTENING: Duration = ms(250);
/// The next request in a slot says that the last is done. So `Done` waits for this long, and a busy caller sends none.
const DONE_DELAY: Duration = ms(50);
const TIDY_INTERVAL: Duration = ms(1000);

/// Tells one call of a caller from its others.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct CallId(u64);

/// Where a datagram came from, and when.
#[derive(Debug, Clone, Copy)]
pub struct Arrival {
    /// The address by which its sender is known.
    pub from: SocketAddrV4,
    /// Where that sender has really been heard from, on each of two LANs or twice on one.
    pub hosts: [Ipv4Addr; 2],
    /// When it reached this host, which is long before it is read if the process has been paused.
    pub at: Instant,
}

impl Arrival {
    /// From a sender on one LAN.
    pub fn new(from: SocketAddrV4, at: Instant) -> Self {
        Self { from, hosts: [*from.ip(); 2], at }
    }
}

#[derive(Debug)]
struct Call {
    id: CallId,
    request: Outgoing,
    began_at: Instant,
    deadline: Instant,
    /// Its entry in the timers.
    due_at: Instant,
    /// What to say if its time runs out with no attempt.
    reason: Reason,
    /// The one server that may have it. Only that server's refusal clears this.
    attempt: Option<Attempt>,
}

#[derive(Debug)]
struct Attempt {
    server: Epoch,
    ticket: Ticket,
    /// By the server's clock.
    deadline: Duration,
    began_at: Instant,
    /// The stamp on the last piece that was sent.
    sent_stamp: Tag,
    /// The latest stamp that has been echoed, so that each is measured once.
    echoed: Tag,
    wants_poll: bool,
    reply: Incoming,
}

/// Sends requests, and finds out what came of each. It is driven as `lineside_proto`'s state machines are, on a socket
/// that has joined [`offers_group`](crate::offers_group).
#[derive(Debug)]
pub struct Caller {
    id: Tag,
    bus: Tag,
    piece_room: usize,
    born_at: Instant,
    directory: Directory,
    search: Search,
    /// Each call's key is its slot.
    calls: Slab<Call>,
    timers: BTreeSet<(Instant, usize)>,
    /// The calls that have something to send.
    sending: VecDeque<usize>,
    /// By server and slot: what to say is done, and when.
    done: BTreeMap<(Epoch, u8), (Ticket, Instant)>,
    done_at: Instant,
    answers: VecDeque<(CallId, Answer)>,
    /// The last number given to a call or an attempt.
    last_number: u64,
    last_stamp: Tag,
    tidy_at: Instant,
}

impl Caller {
    /// The seed gives the id by which servers tell it from other callers.
    pub fn new(settings: &Settings, seed: [u8; 32], now: Instant) -> Self {
        Self {
            id: Tag(ChaCha12Rng::from_seed(seed).random()),
            bus: Tag(settings.bus_tag()),
            piece_room: piece_room(settings),
            born_at: now,
            directory: Directory::default(),
            search: Search::default(),
            calls: Slab::new(),
            timers: BTreeSet::new(),
            sending: VecDeque::new(),
            done: BTreeMap::new(),
            done_at: Instant::NEVER,
            answers: VecDeque::new(),
            last_number: 0,
            last_stamp: Tag(0),
            tidy_at: now,
        }
    }

    /// Looks for servers at these addresses too.
    pub fn set_peers(&mut self, addresses: Vec<SocketAddrV4>) {
        self.search.set_addresses(addresses);
    }

    /// From now on, only a server that may publish a topic is sent requests for it.
    pub fn set_rights(&mut self, now: Instant, rights: Arc<Rights>) {
        self.directory.rights = Some(rights);
        self.review_waiting(now);
    }

    /// Begins a call. Its answer comes from [`poll_answer`](Self::poll_answer), by the deadline.
    pub fn call(&mut self, now: Instant, name: &str, payload: &[u8], deadline: Instant) -> Result<CallId, Error> {
        topic::check_topic(name)?;
        check_size(payload)?;
        self.last_number += 1;
        let id = CallId(self.last_number);
        if self.calls.len() == MAX_CALLS {
            self.answers.push_back((id, Answer::NotDelivered(Reason::Busy)));
            return Ok(id);
        }
        let request = Outgoing::new(request_body(name, payload), self.piece_room);
        let reason = Reason::NoServer;
        let slot = self.calls.insert(Call { id, request, began_at: now, deadline, due_at: now, reason, attempt: None });
        self.attend(now, slot);
        Ok(id)
    }

    /// Gives up a call, which then has no answer. Its server is asked not to hand it over, but may do so until its deadline.
    pub fn cancel(&mut self, now: Instant, id: CallId) {
        if let Some((slot, _)) = self.calls.iter().find(|(_, call)| call.id == id) {
            self.remove(now, slot);
        }
    }

    /// Gives up every call, and has servers told at once of all that is done.
    pub fn close(&mut self, now: Instant) {
        Vec::from_iter(self.calls.iter().map(|it| it.0)).into_iter().for_each(|slot| _ = self.remove(now, slot));
        self.done.values_mut().for_each(|it| it.1 = now);
        self.done_at = now;
    }

    /// The next call to have ended.
    pub fn poll_answer(&mut self) -> Option<(CallId, Answer)> {
        self.answers.pop_front()
    }

    /// Since when the oldest call that has no server has waited. While there is none, offers need not be read promptly.
    pub fn searching_since(&self) -> Option<Instant> {
        self.calls.iter().filter(|(_, call)| call.attempt.is_none()).map(|(_, call)| call.began_at).min()
    }

    /// When to call [`poll_transmit`](Self::poll_transmit) again.
    pub fn next_deadline(&self) -> Instant {
        if !self.sending.is_empty() || !self.directory.hellos.is_empty() {
            return Instant::default();
        }
        self.timers.first().map_or(Instant::NEVER, |it| it.0).min(self.done_at).min(self.search.deadline())
    }

    fn run_timers(&mut self, now: Instant) {
        while let Some(&(_, slot)) = self.timers.first().filter(|(at, _)| *at <= now) {
            self.attend(now, slot);
        }
        if now >= self.tidy_at {
            self.tidy_at = now + TIDY_INTERVAL;
            let mut attempts =
                Vec::from_iter(self.calls.iter().filter_map(|(_, it)| Some(it.attempt.as_ref()?.server)));
            attempts.dedup();
            self.directory.forget_the_dead(now, |server| attempts.contains(&server));
        }
    }

    /// Something has been learnt of a server.
    fn review_waiting(&mut self, now: Instant) {
        let waiting = self.calls.iter().filter(|(_, call)| call.attempt.is_none());
        let mut waiting = Vec::from_iter(waiting.map(|(slot, call)| (call.id, slot)));
        waiting.sort_unstable();
        waiting.into_iter().for_each(|(_, slot)| self.attend(now, slot));
    }

    /// Ends a call, polls for it or finds it a server, and sets its timer to a later time.
    fn attend(&mut self, now: Instant, slot: usize) {
        let call = &mut self.calls[slot];
        if now >= call.deadline {
            let answer = if call.attempt.is_some() { Answer::Unknown } else { Answer::NotDelivered(call.reason) };
            return self.finish(now, slot, answer);
        }
        if call.attempt.is_some() {
            return self.poll(now, slot);
        }
        let (name, _) = split_request(call.request.body()).unwrap_or_default();
        // A short timeout cuts the listening short.
        let halfway = call.began_at + (call.deadline - call.began_at) / 2;
        let listening_ends = halfway.min(self.born_at + FIRST_LISTENING + self.search.round_time());
        let look_at = match self.directory.choose(now, name, call.began_at) {
            Choice::Wait(until, reason) => {
                call.reason = reason;
                until
            }
            _ if now < listening_ends => listening_ends,
            Choice::Refuse(reason) => return self.finish(now, slot, Answer::NotDelivered(reason)),
            Choice::Ask(server) => return self.begin_attempt(now, slot, server),
        };
        let round_at = self.search.want(now, Some(now - call.began_at));
        self.set_timer(slot, look_at.min(round_at));
    }

    fn begin_attempt(&mut self, now: Instant, slot: usize, server: Epoch) {
        let (call, contact) = (&mut self.calls[slot], &self.directory.contacts[&server]);
        self.last_number += 1;
        let ticket = Ticket { session: contact.session, slot: slot as u8, number: self.last_number };
        call.request.send_all_but(PieceSet::default());
        call.attempt = Some(Attempt {
            server,
            ticket,
            deadline: contact.uptime_by(call.deadline),
            began_at: now,
            sent_stamp: Tag(0),
            echoed: Tag(0),
            wants_poll: false,
            reply: Incoming::default(),
        });
        self.done.remove(&(server, ticket.slot));
        self.search.want(now, None);
        self.set_timer(slot, now + contact.round_trip.timeout());
        self.send_soon(slot);
    }

    fn poll(&mut self, now: Instant, slot: usize) {
        let Some(attempt) = &mut self.calls[slot].attempt else { return };
        attempt.wants_poll = true;
        self.put_off_poll(now, slot);
        self.send_soon(slot);
    }

    fn put_off_poll(&mut self, now: Instant, slot: usize) {
        let Some(attempt) = &self.calls[slot].attempt else { return };
        let contact = self.directory.contacts.get(&attempt.server);
        self.set_timer(slot, contact.map_or(Instant::NEVER, |it| now + it.round_trip.patience(now - attempt.began_at)));
    }

    fn send_soon(&mut self, slot: usize) {
        if !self.sending.contains(&slot) {
            self.sending.push_back(slot);
        }
    }

    fn set_timer(&mut self, slot: usize, at: Instant) {
        let call = &mut self.calls[slot];
        self.timers.remove(&(call.due_at, slot));
        call.due_at = at.min(call.deadline);
        self.timers.insert((call.due_at, slot));
    }

    fn finish(&mut self, now: Instant, slot: usize, answer: Answer) {
        let id = self.remove(now, slot);
        self.answers.push_back((id, answer));
    }

    fn remove(&mut self, now: Instant, slot: usize) -> CallId {
        let call = self.calls.remove(slot);
        self.timers.remove(&(call.due_at, slot));
        self.sending.retain(|&it| it != slot);
        if let Some(Attempt { server, ticket, reply, .. }) = call.attempt {
            // With no sign of a reply, it may yet stop a handover.
            let at = if reply.received == PieceSet::default() { now } else { now + DONE_DELAY };
            self.done.insert((server, ticket.slot), (ticket, at));
            self.done_at = self.done_at.min(at);
        }
        call.id
    }
}
