//! The serving end: the application's calls, and the life of a request. `datagrams` has what comes and goes.

mod datagrams;
mod fairness;
mod sessions;

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddrV4;
use std::time::Duration;

use lineside_proto::topic::{self, MAX_TOPIC_BYTES};
use lineside_proto::wire::Tag;
use lineside_proto::{Epoch, Error, Group, Instant, Settings};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha12Rng;
use siphasher::sip::SipHasher13;

use self::datagrams::Notice;
use self::fairness::{Place, Shares, Turns};
use self::sessions::Sessions;
use crate::pieces::{Incoming, Outgoing, split_request};
pub use crate::wire::Ticket;
use crate::wire::{Fate, Standing};
use crate::{FRESH_FOR, LONGEST_USUAL_ROUND_TRIP, MAX_REQUEST_BYTES, check_size, ms, offers_group, piece_room};

/// For requests and replies together.
const ROOM_BYTES: usize = 64 << 20;
/// What a request costs besides its body.
const ENTRY_BYTES: usize = 1024;
/// Short answers that wait to be sent. Callers ask again for any beyond their host's share of these.
const MAX_NOTICES: usize = 4096;
/// A caller that waits for anything asks many times a second.
const SESSION_LIFE: Duration = ms(10_000);
const SWEEP_INTERVAL: Duration = ms(1000);
const LEAST_BYTES_PER_SECOND: usize = 128 << 10;
/// Replies of several pieces rank behind all short ones of their host.
const LONG_REPLY_RANK: u64 = 1 << 62;

/// The publisher that a server belongs to.
#[derive(Debug, Clone)]
pub struct Identity {
    /// Its name on the bus.
    pub name: String,
    /// Its epoch.
    pub epoch: Epoch,
    /// Its run, if it is a member of a feed.
    pub run: Option<u64>,
}

/// A request, as the application is handed it.
#[derive(Debug)]
pub struct Delivery {
    /// What to reply to.
    pub ticket: Ticket,
    /// Where it came from.
    pub caller: SocketAddrV4,
    /// Its caller is still waiting until at least this time, unless it has died or given up.
    pub deadline: Instant,
    body: Vec<u8>,
}

impl Delivery {
    /// Its topic.
    pub fn topic(&self) -> &str {
        split_request(&self.body).unwrap_or_default().0
    }

    /// Its payload.
    pub fn payload(&self) -> &[u8] {
        split_request(&self.body).unwrap_or_default().1
    }
}

/// What a server has done so far.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
#[non_exhaustive]
pub struct ServerCounters {
    /// Requests that the application has been handed.
    pub delivered: u64,
    /// Requests that were refused for lack of room.
    pub busy: u64,
    /// Requests whose deadlines came before the application took them.
    pub expired: u64,
    /// Callers that it has heard in the last ten seconds.
    pub callers: u64,
}

/// A request that takes up room. Once handed over, it does so until its caller is done, uses the slot again or stops asking.
#[derive(Debug)]
struct Held {
    place: Place,
    charged_bytes: usize,
    /// The latest of the caller's, which answers echo.
    stamp: Tag,
    /// When that came. Its session has been heard as lately, and so outlives it.
    asked_at: Instant,
    deadline: Instant,
    stage: Stage,
}

#[derive(Debug)]
enum Stage {
    Arriving(Incoming),
    Queued(Vec<u8>),
    Taken,
    Replied { reply: Outgoing, sent_at: Duration },
}

/// Takes requests for some patterns, on a socket of its own. It is driven as `lineside_proto`'s state machines are.
#[derive(Debug)]
pub struct Server {
    id: Epoch,
    bus: Tag,
    group: Group,
    identity: Identity,
    patterns: String,
    piece_room: usize,
    bytes_per_second: usize,
    born_at: Instant,
    alive_until: Instant,
    is_closed: bool,
    rng: ChaCha12Rng,
    tokens: SipHasher13,
    sessions: Sessions,
    held: BTreeMap<Ticket, Held>,
    room: Shares,
    timers: BTreeSet<(Instant, Ticket)>,
    /// The last rank given to a request or a short answer.
    arrivals: u64,
    queued: Turns<Ticket>,
    replying: Turns<Ticket>,
    notices: Turns<(SocketAddrV4, Notice)>,
    room_for_notices: Shares,
    /// When it last sent an answer after which a caller may send it a request.
    answered_at: Option<Instant>,
    is_replys_turn: bool,
    /// When all that has been sent will have been paid for, at `bytes_per_second`.
    paid_for_at: Instant,
    offer_at: Instant,
    sweep_at: Instant,
    counters: ServerCounters,
}

impl Server {
    /// The patterns have a space between them. A member is lapsed until [`set_alive_until`](Self::set_alive_until).
    pub fn new(
        settings: &Settings,
        identity: Identity,
        patterns: &str,
        seed: [u8; 32],
        now: Instant,
    ) -> Result<Self, Error> {
        topic::check_name(&identity.name)?;
        patterns.split(' ').try_for_each(topic::check_pattern)?;
        if patterns.len() > MAX_TOPIC_BYTES {
            let reason = "a server's patterns must have at most 200 bytes in all";
            return Err(Error::BadTopic { topic: patterns.to_owned(), reason });
        }
        let mut rng = ChaCha12Rng::from_seed(seed);
        // `max_rate` is meant to leave a tenth of the link.
        let spare = settings.max_rate.map_or(usize::MAX, |rate| rate / 10);
        Ok(Self {
            id: Epoch(rng.random()),
            bus: Tag(settings.bus_tag()),
            group: offers_group(settings),
            alive_until: if identity.run.is_some() { now } else { Instant::NEVER },
            identity,
            patterns: patterns.to_owned(),
            piece_room: piece_room(settings),
            bytes_per_second: settings.unicast_budget.min(spare).max(LEAST_BYTES_PER_SECOND),
            born_at: now,
            is_closed: false,
            tokens: SipHasher13::new_with_key(&rng.random()),
            rng,
            sessions: Sessions::new(),
            held: BTreeMap::new(),
            room: Shares::new(ROOM_BYTES),
            timers: BTreeSet::new(),
            arrivals: 0,
            queued: Turns::new(),
            replying: Turns::new(),
            notices: Turns::new(),
            room_for_notices: Shares::new(MAX_NOTICES),
            answered_at: None,
            is_replys_turn: false,
            paid_for_at: now,
            offer_at: now,
            sweep_at: now + SWEEP_INTERVAL,
            counters: ServerCounters::default(),
        })
    }

    /// For a member: it is level with its source until this time, and takes no request from then on.
    pub fn set_alive_until(&mut self, time: Instant) {
        self.alive_until = time;
    }

    /// Whether [`take`](Self::take) may have something.
    pub fn has_requests(&self) -> bool {
        !self.queued.entries.is_empty()
    }

    /// Hands over the next request. `now` must have been read just before.
    pub fn take(&mut self, now: Instant) -> Option<Delivery> {
        self.run_timers(now);
        let (_, ticket) = self.queued.next_turn()?;
        let (held, session) = (self.held.get_mut(&ticket)?, self.sessions.get(ticket.session)?);
        let Stage::Queued(body) = std::mem::replace(&mut held.stage, Stage::Taken) else {
            unreachable!("a request leaves the queue when it leaves that stage")
        };
        let deadline = held.deadline;
        self.queued.entries.remove(&held.place);
        self.timers.remove(&(deadline, ticket));
        self.counters.delivered += 1;
        Some(Delivery { ticket, caller: session.address, deadline, body })
    }

    /// Sends the reply, unless the request has had one or its caller has gone.
    pub fn reply(&mut self, ticket: Ticket, payload: &[u8]) -> Result<(), Error> {
        check_size(payload)?;
        if let Some(held @ Held { stage: Stage::Taken, .. }) = self.held.get_mut(&ticket) {
            let (reply, unused) = (Outgoing::new(payload.to_vec(), self.piece_room), MAX_REQUEST_BYTES - payload.len());
            self.room.give_back(held.place.0, unused);
            held.charged_bytes -= unused;
            held.place.1 += if reply.is_one_piece() { 0 } else { LONG_REPLY_RANK };
            held.stage = Stage::Replied { reply, sent_at: Duration::ZERO };
            self.replying.entries.insert(held.place, ticket);
        }
        Ok(())
    }

    /// Tells the caller that no reply will come, unless there has been one.
    pub fn abandon(&mut self, ticket: Ticket) {
        if let Some(Held { stage: Stage::Taken, .. }) = self.held.get(&ticket) {
            self.end(ticket, Fate::Unanswered);
        }
    }

    /// Refuses all that has not been handed over, from now on.
    pub fn close(&mut self, now: Instant) {
        if !std::mem::replace(&mut self.is_closed, true) {
            self.offer_at = now;
            self.run_timers(now);
        }
    }

    /// Whether it has been closed.
    pub fn is_closed(&self) -> bool {
        self.is_closed
    }

    /// Whether no caller is owed anything, as far as it knows, and none may still send a request. That would end as unknown
    /// if it were not there to refuse it.
    pub fn is_idle(&self, now: Instant) -> bool {
        let may_be_asked = self.answered_at.is_some_and(|at| now - at < FRESH_FOR + LONGEST_USUAL_ROUND_TRIP);
        self.held.is_empty() && self.notices.entries.is_empty() && !may_be_asked
    }

    /// What it has done so far.
    pub fn counters(&self) -> ServerCounters {
        ServerCounters { callers: self.sessions.len() as u64, ..self.counters }
    }

    fn standing(&self, now: Instant) -> Standing {
        match self.is_closed {
            true => Standing::Closed,
            false if now >= self.alive_until => Standing::Lapsed,
            false => Standing::Open,
        }
    }

    /// What becomes of every request for now, unless it is open.
    fn refusal(&self, now: Instant) -> Option<Fate> {
        match self.standing(now) {
            Standing::Open => None,
            Standing::Lapsed => Some(Fate::Lapsed),
            Standing::Closed => Some(Fate::Closed),
        }
    }

    fn run_timers(&mut self, now: Instant) {
        while let Some(&(_, ticket)) = self.timers.first().filter(|(at, _)| *at <= now) {
            self.end(ticket, Fate::Expired);
        }
        while let Some((fate, &ticket)) = self.refusal(now).zip(self.queued.entries.values().next()) {
            self.end(ticket, fate);
        }
    }

    fn sweep(&mut self, now: Instant) {
        if now >= self.sweep_at {
            // Time for which this process was stopped does not count against callers.
            let was_stopped = now - self.sweep_at > SWEEP_INTERVAL;
            self.sweep_at = now + SWEEP_INTERVAL;
            if !was_stopped {
                let forsaken = self.held.iter().filter(|(_, it)| it.asked_at < now - SESSION_LIFE);
                Vec::from_iter(forsaken.map(|it| *it.0)).into_iter().for_each(|it| _ = self.release(it, None));
                self.sessions.forget_before(now - SESSION_LIFE);
            }
        }
    }

    /// Lets go of a request, and tells its caller.
    fn end(&mut self, ticket: Ticket, fate: Fate) {
        if let Some(stamp) = self.release(ticket, Some(fate)) {
            self.tell_status(ticket, stamp);
        }
    }

    /// Lets go of a request, and returns its stamp. `fate` counts only if the application was never handed it.
    fn release(&mut self, ticket: Ticket, fate: Option<Fate>) -> Option<Tag> {
        let held = self.held.remove(&ticket)?;
        self.room.give_back(held.place.0, held.charged_bytes);
        self.timers.remove(&(held.deadline, ticket));
        self.queued.entries.remove(&held.place);
        self.replying.entries.remove(&held.place);
        let fate = match held.stage {
            Stage::Arriving(_) | Stage::Queued(_) => fate.unwrap_or(Fate::Expired),
            Stage::Taken | Stage::Replied { .. } => Fate::Unanswered,
        };
        self.settle(ticket, fate);
        Some(held.stamp)
    }

    fn settle(&mut self, ticket: Ticket, fate: Fate) {
        self.counters.busy += u64::from(fate == Fate::Busy);
        self.counters.expired += u64::from(fate == Fate::Expired);
        if let Some(session) = self.sessions.get(ticket.session) {
            session.slot(ticket.slot).fate = fate;
        }
    }
}
