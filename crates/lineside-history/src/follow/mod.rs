//! The subscriber's side: a [`Follower`] stands between a live subscriber and the application.
//!
//! The live subscriber rewinds to the time of the bookmark, and so answers for publishers that keep no history, by messages
//! or by notices. For each name that does, a `track` sends a `visit` to read that history up to the present, and then
//! joins the live events to it. The `book` has what has been handed over, and the `teller` lets nothing through twice.

mod book;
mod itinerary;
mod outbox;
mod parcel;
mod reading;
mod teller;
mod tending;
mod track;
mod visit;

use std::collections::VecDeque;
use std::net::{Ipv4Addr, SocketAddrV4};
use std::time::Duration;

use lineside_proto::{Acquaintance, Cause, Epoch, Event, Instant, Loss, Seq, Source, member, topic};
use rustc_hash::{FxHashMap, FxHashSet};

use self::book::{Author, Birth, OVERLAP};
pub use self::book::{BadBookmark, Bookmark, Clocks};
use self::outbox::{Outbox, Stale};
use self::parcel::Parcel;
use self::tending::GRACE;
use self::track::{Track, source_of};
pub use self::visit::{Dialler, Plan, Step, Visit};
use crate::format::Time;

/// How often it must be [tended](Follower::tend).
pub const TEND_EVERY: Duration = Duration::from_millis(25);

/// A subscriber that hears nobody may be cut off, and after that it hears one publisher before the others.
const ALL_HEARD_WITHIN: Duration = Duration::from_millis(500);
const FORGET_EVERY: Duration = Duration::from_secs(1);
/// A publisher with no history may only be cut off, and come back with messages that have been handed over.
const SILENT_KEPT_FOR: Duration = Duration::from_secs(3600);
const MAX_AUTHORS: usize = 4096;
const MAX_STRAYS: usize = 4096;
const LONGEST_STRAY: Duration = Duration::from_secs(30);

/// An epoch that the live subscriber knows of. See [`Acquaintance`].
#[derive(Debug, Clone, PartialEq, Eq)]
#[allow(missing_docs)]
pub struct Peer {
    pub name: String,
    pub epoch: u64,
    pub run: Option<u64>,
    pub keeps_history: bool,
    pub addresses: Option<[SocketAddrV4; 2]>,
    pub hosts: Option<[Ipv4Addr; 2]>,
    pub born_by: Instant,
    pub is_heard: bool,
    pub is_of_concern: bool,
    pub feed_told_through: Option<(u64, u64)>,
}

/// What a follower asks of the process that it is in.
pub trait Surroundings {
    /// Begins a [`Visit`] with this plan. It is given up when the errand is dropped.
    fn start(&mut self, plan: Plan) -> Box<dyn Errand>;
    /// Whether the list of publishers lets this one publish a topic.
    fn permits(&self, peer: &Peer, topic: &str) -> bool;
}

/// A visit that is under way.
pub trait Errand: Send {
    /// Its next step, if that is ready.
    fn poll(&mut self) -> Option<Step>;
}

/// What a track is lent.
struct Context<'a> {
    out: &'a mut Outbox,
    around: &'a mut dyn Surroundings,
    peers: &'a [Peer],
    patterns: &'a [String],
    opened_at: Instant,
    has_settled: bool,
    has_heard_all: bool,
    origin: Instant,
    origin_by_wall: Option<Time>,
    most_held_bytes: usize,
}

/// Gives one sequence of events from a bookmark on, and the bookmark after any of them.
pub struct Follower {
    /// Without its authors, which the tracks have.
    book: Bookmark,
    tracks: Vec<Track>,
    /// A name has two if it has been both a plain publisher's and a feed's.
    by_name: FxHashMap<String, Vec<usize>>,
    /// The track whose turn it is.
    turn: usize,
    peers: Vec<Peer>,
    /// Whether it has been given every live event that came before those were listed.
    has_events_of_peers: bool,
    inbox: VecDeque<Parcel>,
    /// Live notices for epochs that were only heard of. Some history may turn out to have those.
    strays: VecDeque<Parcel>,
    has_asked_of_strays: bool,
    live_stale: Stale,
    out: Outbox,
    current: Parcel,
    opened_at: Instant,
    /// Whether the live subscriber has had time to say for itself which topics are behind.
    has_settled: bool,
    /// Since when some publisher has been heard throughout.
    hearing_since: Option<Instant>,
    rewound_to: Instant,
    /// Of the epochs with no history that began before that: those that the bookmark had heard, or that have had a notice.
    accounted_for: FxHashSet<u64>,
    has_found_clock_short: bool,
    forgot_at: Instant,
    most_held_bytes: usize,
}

impl From<Acquaintance<'_>> for Peer {
    fn from(it: Acquaintance<'_>) -> Self {
        let Acquaintance { source, run, keeps_history, addresses, hosts, born_by, is_heard, is_of_concern, .. } = it;
        let (name, epoch) = (source.publisher.to_owned(), source.epoch.0);
        Self {
            name,
            epoch,
            run,
            keeps_history,
            addresses,
            hosts,
            born_by,
            is_heard,
            is_of_concern,
            feed_told_through: it.feed_told_through,
        }
    }
}

impl Peer {
    /// The name that its events bear.
    fn author(&self) -> &str {
        self.run.and(member::feed_of(&self.name)).unwrap_or(&self.name)
    }

    /// The epoch that its events bear.
    fn life(&self) -> u64 {
        self.run.unwrap_or(self.epoch)
    }

    fn is_of(&self, author: &Author) -> bool {
        self.run.is_some() == author.is_feed && self.author() == author.name
    }

    fn may_owe_live(&self) -> bool {
        !self.keeps_history && self.is_heard && self.is_of_concern
    }

    fn can_be_visited(&self) -> bool {
        self.keeps_history && self.is_heard && self.is_of_concern
    }
}

impl Follower {
    /// Also gives the time to which the live subscriber must rewind. Each name holds back at most `most_held_bytes` of
    /// live events.
    pub fn new(mut book: Bookmark, now: Clocks, behind_after: Duration, most_held_bytes: usize) -> (Self, Instant) {
        let (rewind_to, now) = (book.bring_to(now), now.monotonic);
        let tracks = book.authors.drain(..).map(|author| Track::new(now, author, true)).collect();
        let mut out = Outbox::default();
        (out.now, out.behind_after, out.next_id) = (now, behind_after, book.next_id);
        let (by_name, peers, inbox, strays, live_stale, current) = Default::default();
        let (opened_at, forgot_at, turn) = (now, now, 0);
        let mut follower = Self {
            accounted_for: book.heard.iter().copied().collect(),
            book,
            tracks,
            by_name,
            turn,
            peers,
            inbox,
            strays,
            live_stale,
            out,
            current,
            opened_at,
            has_events_of_peers: false,
            has_asked_of_strays: false,
            has_settled: false,
            has_found_clock_short: false,
            hearing_since: None,
            rewound_to: rewind_to,
            forgot_at,
            most_held_bytes,
        };
        follower.index();
        follower.tracks.iter_mut().for_each(|it| it.begin_stale(follower.book.live_until, &mut follower.out));
        (follower, rewind_to)
    }

    /// Whether every event that it has been given has been handed over, or is being held back. Only then may it be given more,
    /// or be tended.
    pub fn is_hungry(&self) -> bool {
        self.inbox.is_empty() && self.out.events.is_empty()
    }

    /// Takes an event of the live subscriber. Says whether it must be [told its peers](Self::set_peers) before it goes on.
    #[inline]
    pub fn take_live(&mut self, now: Instant, event: Event<'_>) -> bool {
        self.inbox.push_back(self.out.spares.pack(now, event));
        source_of(&event).is_some_and(|it| self.track_of(it).is_none())
    }

    /// Says that it has been given every live event that waited when it was last told its peers.
    #[inline]
    pub fn note_none_waits(&mut self) {
        if !std::mem::replace(&mut self.has_events_of_peers, true) {
            for track in self.tracks.iter_mut().filter(|it| it.author.is_feed) {
                let members = self.peers.iter().filter(|it| it.is_of(&track.author));
                track.live_through = members.filter_map(|it| it.feed_told_through).max();
            }
        }
    }

    /// Takes the epochs that the live subscriber knows of now.
    pub fn set_peers(&mut self, peers: Vec<Peer>) {
        // The wall clock has lost time, so the rewind falls short for every publisher.
        if let Some(short) = peers.iter().find_map(|it| self.book.shortfall(it.epoch, it.born_by, self.rewound_to))
            && !std::mem::replace(&mut self.has_found_clock_short, true)
        {
            self.accounted_for.clear();
            self.out.push(Event::Blackout(short));
        }
        // The rewind does not reach what one with no history published while an earlier run of this desk could not hear it.
        let is_resumed = self.rewound_to > self.book.origin || self.book.is_by_wall_clock;
        for peer in peers.iter().filter(|it| is_resumed && it.may_owe_live() && it.born_by < self.rewound_to) {
            if self.accounted_for.insert(peer.epoch) {
                let source = Source { publisher: peer.author(), epoch: Epoch(peer.life()) };
                let loss = Loss::new(source, Loss::UNNAMED, Seq(1), None, Cause::Expired);
                match self.track_of(source) {
                    // The topics in the bookmark need notices of their own.
                    Some(track) => self.tracks[track].teller(peer.life(), &mut self.out).pass_on(loss),
                    None => self.out.push(Event::Loss(loss)),
                }
            }
        }
        (self.peers, self.has_events_of_peers) = (peers, false);
    }

    /// `lag` is the age of the oldest message that the live subscriber may still owe.
    pub fn tend(&mut self, now: Instant, lag: Duration, around: &mut dyn Surroundings) {
        self.out.now = now;
        let keepers = self.peers.iter().filter(|it| it.can_be_visited());
        for (name, is_feed) in Vec::from_iter(keepers.map(|it| (it.author().to_owned(), it.run.is_some()))) {
            self.track_named(&name, is_feed);
        }
        let is_past_grace = now - self.opened_at >= GRACE;
        // A feed's history may trail the member from which live events come.
        let is_level = self.strays.is_empty() && !self.tracks.iter().any(|it| it.author.is_feed && it.is_catching_up());
        self.hearing_since = self.peers.iter().any(|it| it.is_heard).then(|| self.hearing_since.unwrap_or(now));
        let level_at = self.hearing_since.filter(|_| self.is_hungry()).map(|_| now - lag);
        self.has_settled |= is_past_grace || level_at >= Some(self.opened_at);
        if let Some(at) = level_at.filter(|&at| is_level && self.has_heard_all() && at > self.book.live_until) {
            (self.book.live_until, self.book.is_by_wall_clock) = (at, false);
            let heard = self.peers.iter().filter(|it| it.is_heard && it.is_of_concern);
            self.book.births = heard.map(|it| Birth { epoch: it.epoch, by: it.born_by }).collect();
            self.book.heard = self.peers.iter().filter(|it| it.may_owe_live()).map(|it| it.epoch).collect();
        }
        // A feed's first visit may have met only some members, and the others' histories may have the strays.
        if !self.strays.is_empty() && self.has_heard_all() && !std::mem::replace(&mut self.has_asked_of_strays, true) {
            let feeds = self.tracks.iter_mut().filter(|it| it.author.is_feed && !it.seen.is_empty());
            feeds.for_each(|it| it.is_due = true);
        }
        let (tracks, mut context) = self.lend(around);
        tracks.iter_mut().for_each(|it| it.tend(&mut context));
        let is_settled = is_past_grace && !self.tracks.iter().any(Track::is_catching_up);
        let is_crowded = self.strays.len() > MAX_STRAYS;
        while let Some(stray) = self.strays.pop_front_if(|it| is_settled || is_crowded || now - it.at >= LONGEST_STRAY)
        {
            let epoch = source_of(&stray.shell).map_or(0, |it| it.epoch.0);
            let has_read = |it: &Track| it.seen.contains(&epoch) || it.life(epoch).is_some_and(|it| it.is_over);
            if !self.tracks.iter().any(has_read) {
                self.out.events.push_back(stray);
            }
        }
        if now - self.forgot_at >= FORGET_EVERY {
            self.forget(now, self.book.live_until.min(now - lag), is_past_grace);
        }
    }

    /// Moves on to the next [event](Self::event), and says whether there is one.
    #[inline]
    pub fn advance(&mut self, now: Instant, around: &mut dyn Surroundings) -> bool {
        self.out.now = now;
        let mut idle = 0;
        while self.out.events.is_empty() {
            if let Some(parcel) = self.inbox.pop_front() {
                self.route(parcel, around);
                continue;
            }
            if idle >= self.tracks.len() {
                return false;
            }
            let turn = self.turn.min(self.tracks.len() - 1);
            let (tracks, mut context) = self.lend(around);
            let has_worked = tracks[turn].step(&mut context);
            idle = if has_worked { 0 } else { idle + 1 };
            self.turn = if has_worked { turn } else { (turn + 1) % self.tracks.len() };
        }
        let next = self.out.events.pop_front().expect("there is one");
        self.out.spares.give_back(std::mem::replace(&mut self.current, next));
        true
    }

    /// The event that it has moved on to.
    #[inline]
    pub fn event(&self, now: Instant) -> Event<'_> {
        self.current.event(now)
    }

    /// The place just after that event.
    pub fn bookmark(&self, now: Clocks) -> Bookmark {
        let mut book = Bookmark { next_id: self.out.next_id, ..self.book.clone() };
        (book.taken, book.authors) = (now, self.tracks.iter().map(|it| it.author.clone()).collect());
        book
    }

    /// Whether the application has been told that a topic which matches is behind, or that any may be.
    pub fn is_behind(&self, pattern: &str) -> bool {
        self.out.topics_behind().any(|it| it == Loss::UNNAMED || topic::matches(pattern, it))
    }

    /// Whether it has yet to hand over, or to name, something that it knows of.
    pub fn is_catching_up(&self) -> bool {
        !self.is_hungry() || !self.strays.is_empty() || self.tracks.iter().any(|it| it.is_catching_up())
    }

    #[inline]
    fn route(&mut self, parcel: Parcel, around: &mut dyn Surroundings) {
        let event = parcel.event(self.out.now);
        let Some(source) = source_of(&event) else {
            match event {
                Event::Behind(it) => _ = self.live_stale.add(it.topic, it.lag, &mut self.out),
                Event::Current(it) => self.live_stale.remove(it.topic, &mut self.out),
                _ => return self.out.events.push_back(parcel),
            }
            return self.out.spares.give_back(parcel);
        };
        let track = self.track_of(source).or_else(|| {
            let peer = self.peers.iter().find(|it| it.author() == source.publisher && it.life() == source.epoch.0);
            let is_feed = peer.map(|it| it.run.is_some());
            let is_stray = is_feed.is_none() && matches!(event, Event::Loss(it) if it.stream == Loss::UNNAMED);
            // What a member says of itself is no part of its feed's order.
            let is_own = self.peers.iter().any(|it| it.run.is_some() && it.epoch == source.epoch.0);
            (!is_stray && !is_own).then(|| self.track_named(source.publisher, is_feed.unwrap_or(false)))
        });
        let Some(track) = track else {
            let queue = if matches!(event, Event::Loss(_)) { &mut self.strays } else { &mut self.out.events };
            return queue.push_back(parcel);
        };
        let (tracks, mut context) = self.lend(around);
        if let Some(parcel) = tracks[track].take(parcel, &mut context) {
            self.inbox.push_front(parcel);
        }
    }

    #[inline]
    fn track_of(&self, source: Source<'_>) -> Option<usize> {
        let has_life = |&track: &usize| self.tracks[track].life(source.epoch.0).is_some();
        self.by_name.get(source.publisher)?.iter().copied().find(has_life)
    }

    fn track_named(&mut self, name: &str, is_feed: bool) -> usize {
        let is_it = |&track: &usize| self.tracks[track].author.is_feed == is_feed;
        self.by_name.get(name).and_then(|tracks| tracks.iter().copied().find(is_it)).unwrap_or_else(|| {
            let author = Author { name: name.to_owned(), is_feed, heard_at: self.out.now, ..Author::default() };
            self.by_name.entry(name.to_owned()).or_default().push(self.tracks.len());
            self.tracks.push(Track::new(self.out.now, author, false));
            self.tracks.len() - 1
        })
    }

    fn has_heard_all(&self) -> bool {
        self.hearing_since.is_some_and(|at| self.out.now - at >= ALL_HEARD_WITHIN)
    }

    #[inline]
    fn lend<'a>(&'a mut self, around: &'a mut dyn Surroundings) -> (&'a mut [Track], Context<'a>) {
        let has_heard_all = self.has_heard_all();
        let Bookmark { patterns, origin, origin_by_wall, .. } = &self.book;
        let Self { opened_at, has_settled, most_held_bytes, .. } = *self;
        let (out, peers, origin, origin_by_wall) = (&mut self.out, &self.peers[..], *origin, *origin_by_wall);
        (
            &mut self.tracks,
            Context {
                out,
                around,
                peers,
                patterns,
                opened_at,
                has_settled,
                has_heard_all,
                origin,
                origin_by_wall,
                most_held_bytes,
            },
        )
    }

    /// A name that keeps a history is kept while there is room, since that history would otherwise be read again.
    fn forget(&mut self, now: Instant, level_at: Instant, is_past_grace: bool) {
        let (rewound_to, count) = (self.rewound_to, self.tracks.len());
        self.forgot_at = now;
        self.tracks.iter_mut().for_each(|it| it.forget(&self.peers, level_at, rewound_to));
        let has_history = |it: &Track| it.author.is_feed || it.author.lives.iter().any(|it| it.keeps_history);
        let has_gone = |it: &Track| {
            let kept_for = if it.author.lives.iter().all(|it| it.is_over) { OVERLAP } else { SILENT_KEPT_FOR };
            let live_until = if it.is_awaited { rewound_to } else { level_at };
            let is_listed = self.peers.iter().any(|peer| peer.is_of(&it.author) && peer.is_heard);
            is_past_grace
                && !has_history(it)
                && !it.is_busy()
                && !is_listed
                && it.author.heard_at + kept_for < live_until
        };
        let mut gone = Vec::from_iter(self.tracks.extract_if(.., |it| has_gone(it)));
        if self.tracks.len() > MAX_AUTHORS {
            self.tracks.sort_by_key(|it| (!has_history(it), std::cmp::Reverse(it.author.heard_at)));
            gone.extend(self.tracks.drain(MAX_AUTHORS..));
        }
        for mut track in gone {
            track.stale.clear(&mut self.out);
            if let Some(epoch) = track.author.lives.last().map(|it| it.epoch).filter(|_| has_history(&track)) {
                // If it comes back, only what is new is owed. So it is for any other name that has yet to be met.
                track.teller(epoch, &mut self.out).doubt_unnamed();
                self.book.origin = self.book.origin.max(track.author.heard_at);
                self.book.origin_by_wall = None;
            }
        }
        if self.tracks.len() < count {
            self.index();
        }
    }

    fn index(&mut self) {
        self.by_name.clear();
        for (index, track) in self.tracks.iter().enumerate() {
            self.by_name.entry(track.author.name.clone()).or_default().push(index);
        }
    }
}
