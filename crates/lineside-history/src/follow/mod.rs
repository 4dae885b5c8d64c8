//! The subscriber's side: a [`Follower`] stands between a live subscriber and the application.
//!
//! The live subscriber rewinds to the time of the bookmark, and so answers for publishers that keep no history, by messages
//! or by notices. For each name that does, a `track` sends a `visit` to read that history up to the present, and then
//! joins the live events to it. The `book` has what has been handed over, and the `teller` lets nothing through twice.

mod book;
mod forgetting;
mod itinerary;
mod outbox;
mod parcel;
mod peers;
mod reading;
mod refusals;
mod teller;
mod tending;
mod track;
mod unkept;
mod visit;

use std::collections::VecDeque;
use std::time::Duration;

use lineside_proto::{Cause, Epoch, Event, Handover, Instant, Loss, Reading, Seq, Source, topic};
use rustc_hash::{FxHashMap, FxHashSet};

use self::book::{Author, Birth, OVERLAP};
pub use self::book::{BadBookmark, Bookmark, Clocks};
use self::forgetting::SILENT_KEPT_FOR;
use self::outbox::{Outbox, Stale};
use self::parcel::Parcel;
pub use self::peers::Peer;
use self::teller::loss_of_unnamed;
use self::tending::GRACE;
use self::track::{Track, pass, source_of};
pub use self::visit::{Dialler, Plan, Step, Visit};
use crate::format::Time;
use crate::patterns::Patterns;

/// How often it must be [tended](Follower::tend).
pub const TEND_EVERY: Duration = Duration::from_millis(25);

/// A subscriber that hears nobody may be cut off, and after that it hears one publisher before the others.
const ALL_HEARD_WITHIN: Duration = Duration::from_millis(500);
const FORGET_EVERY: Duration = Duration::from_secs(1);
const MAX_STRAYS: usize = 4096;
const LONGEST_STRAY: Duration = Duration::from_secs(30);

/// A track that has work gives way to the next after so many steps.
const STEPS_IN_A_TURN: u32 = 64;

/// The bounds of a follower's tables. Beyond each there is a notice or another visit, and never a repeat.
#[derive(Debug, Clone, Copy)]
pub struct Limits {
    /// For the live events of all names that wait for their histories.
    pub held_bytes: usize,
    /// Names in the bookmark.
    pub authors: usize,
    /// Epochs of one name that have been read to their end, and as many that have only been heard.
    pub lives: usize,
    /// Topics of one epoch. Only retired ones are dropped.
    pub cursors: usize,
}

impl Default for Limits {
    fn default() -> Self {
        Self { held_bytes: 64 << 20, authors: 4096, lives: 16, cursors: 1 << 18 }
    }
}

/// What a follower asks of the process that it is in.
pub trait Surroundings {
    /// Begins a [`Visit`] with this plan. It is given up when the errand is dropped.
    fn start(&mut self, plan: Plan) -> Box<dyn Errand>;
    /// The answer of the live subscriber's [`histories_with`](lineside_proto::Subscriber::histories_with).
    fn histories_with(&self, pattern: &str) -> Vec<(String, bool)>;
    /// The answer of its [`is_published`](lineside_proto::Subscriber::is_published).
    fn is_published(&self, topic: &str) -> bool;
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
    selection: &'a Patterns,
    opened_at: Instant,
    taken_until: Instant,
    has_settled: bool,
    has_heard_all: bool,
    is_live_behind: bool,
    is_rewind_in_doubt: bool,
    origin: Instant,
    origin_by_wall: Option<Time>,
}

/// Gives one sequence of events from a bookmark on, and the bookmark after any of them.
pub struct Follower {
    /// Without its authors, which the tracks have.
    book: Bookmark,
    /// The book's patterns, in a form that is quick to match.
    selection: Patterns,
    tracks: Vec<Track>,
    /// A name has two if it has been both a plain publisher's and a feed's.
    by_name: FxHashMap<String, Vec<usize>>,
    /// The track whose turn it is.
    turn: usize,
    steps_in_turn: u32,
    peers: Vec<Peer>,
    /// Whether the live subscriber has been asked for its events since those were listed.
    has_polled_since_peers: bool,
    polled_at: Instant,
    /// It has been given every live event that waited at this time.
    taken_until: Instant,
    inbox: VecDeque<Parcel>,
    /// Live notices for epochs that were only heard of. Some history may turn out to have those.
    strays: VecDeque<Parcel>,
    has_asked_of_strays: bool,
    live_stale: Stale,
    /// Topics that the live subscriber has called current while it lacked names, and of which the application has had nothing.
    /// It may only have found an earlier topic of that name to be retired, so they stay behind with `>`.
    unproven: FxHashSet<String>,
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
    is_live_behind: bool,
    /// Its length has come from the wall clock.
    is_rewind_in_doubt: bool,
    is_clock_short: bool,
    forgot_at: Instant,
    limits: Limits,
}

impl Follower {
    /// Also gives the time to which the live subscriber must rewind.
    pub fn new(mut book: Bookmark, now: Clocks, behind_after: Duration, limits: Limits) -> (Self, Instant) {
        let (rewind_to, now) = (book.bring_to(now), now.monotonic);
        let tracks = book.authors.drain(..).map(|author| Track::new(now, author, true)).collect();
        let mut out = Outbox::default();
        (out.now, out.behind_after, out.next_id) = (now, behind_after, book.next_id);
        let (by_name, peers, inbox, strays, live_stale, current) = Default::default();
        let (opened_at, forgot_at, turn) = (now, now, 0);
        let mut follower = Self {
            accounted_for: book.heard.iter().copied().collect(),
            is_rewind_in_doubt: book.is_by_wall_clock,
            selection: Patterns::new(&book.patterns),
            book,
            tracks,
            by_name,
            turn,
            peers,
            inbox,
            strays,
            live_stale,
            unproven: FxHashSet::default(),
            out,
            current,
            opened_at,
            has_polled_since_peers: false,
            polled_at: now,
            taken_until: Instant::default(),
            has_asked_of_strays: false,
            has_settled: false,
            is_live_behind: false,
            is_clock_short: false,
            hearing_since: None,
            rewound_to: rewind_to,
            forgot_at,
            limits,
            steps_in_turn: 0,
        };
        follower.index();
        follower.tracks.iter_mut().for_each(|it| it.begin_stale(follower.book.live_until, &mut follower.out));
        (follower, rewind_to)
    }

    /// Whether every event that it has been given has been handed over, or is being held back. Only then may it be tended, or be
    /// given the next live event. The notices that overtake others may be given to it at any time.
    pub fn is_hungry(&self) -> bool {
        self.inbox.is_empty() && self.out.events.is_empty()
    }

    /// Takes an event of the live subscriber. Says whether it must be [told its peers](Self::set_peers) before it goes on.
    #[inline]
    pub fn take_live(&mut self, now: Instant, event: Event<'_>) -> bool {
        if let Event::Behind(it) = event {
            // No event that waits has changed the book, so this may go first.
            self.out.now = now;
            if self.live_stale.add(it.topic, it.lag, &mut self.out) {
                self.out.events.rotate_right(1);
            }
            self.unproven.remove(it.topic);
            // It undoes a `Current` that has yet to be looked at.
            let is_undone = |parcel: &Parcel| matches!(parcel.event(now), Event::Current(old) if old.topic == it.topic);
            self.inbox.retain(|it| !is_undone(it));
            return false;
        }
        let track = source_of(&event).map(|it| self.track_of(it));
        if let (Event::Message(message), Some(Some(track)), true) = (&event, track, self.is_hungry())
            && self.out.held_bytes <= self.limits.held_bytes
            && self.tracks[track].is_flowing(message.source.epoch.0, self.is_rewind_in_doubt)
        {
            // It need not wait, so it is copied only once.
            self.out.now = now;
            if pass(&mut self.tracks[track].teller(message.source.epoch.0, &mut self.out), event) {
                return false;
            }
        }
        self.inbox.push_back(self.out.spares.pack(now, event));
        track == Some(None)
    }

    /// Deals with the live events that it has been given, until one is to be handed over. Says whether it is hungry again.
    #[inline]
    pub fn digest(&mut self, now: Instant, around: &mut dyn Surroundings) -> bool {
        self.out.now = now;
        while self.out.events.is_empty()
            && let Some(parcel) = self.inbox.pop_front()
        {
            self.route(parcel, around);
        }
        self.is_hungry()
    }

    /// Lowers or raises the bound on the live events that it holds back.
    pub fn set_held_bytes(&mut self, bytes: usize) {
        self.limits.held_bytes = bytes;
    }

    /// For [`note_handover`](lineside_proto::Subscriber::note_handover): what the application has been handed.
    pub fn handover(&self, now: Instant) -> (Handover, impl Iterator<Item = (Epoch, Reading)>) {
        let mut handover = self.out.handover.clone();
        let lag = self.tracks.iter().filter_map(|it| it.lag(now)).max().filter(|_| handover.topics_behind > 0);
        handover.lag = lag.map(|it| it.max(self.out.behind_after));
        let readings = self.peers.iter().filter(|it| it.keeps_history).filter_map(|peer| {
            let mut tracks = self.by_name.get(peer.author())?.iter().map(|&it| &self.tracks[it]);
            Some((Epoch(peer.epoch), tracks.find(|it| peer.is_of(&it.author))?.reading(peer.life())))
        });
        (handover, readings)
    }

    /// Says that the live subscriber is about to be asked for its events.
    #[inline]
    pub fn note_poll(&mut self) {
        self.polled_at = self.out.now;
        if !std::mem::replace(&mut self.has_polled_since_peers, true) {
            for track in self.tracks.iter_mut().filter(|it| it.author.is_feed) {
                let members = self.peers.iter().filter(|it| it.is_of(&track.author));
                track.polled_through = members.filter_map(|it| it.feed_told_through).max();
            }
        }
    }

    /// Says that it has been given every live event that waited then.
    #[inline]
    pub fn note_none_waits(&mut self) {
        self.taken_until = self.polled_at;
        for track in self.tracks.iter_mut().filter(|it| it.polled_through.is_some()) {
            track.live_through = track.polled_through.take();
        }
    }

    /// Takes the epochs that the live subscriber knows of now.
    pub fn set_peers(&mut self, peers: Vec<Peer>) {
        // The wall clock has lost time, so the rewind falls short for every publisher.
        if let Some(short) = peers.iter().find_map(|it| self.book.shortfall(it.epoch, it.born_by, self.rewound_to))
            && !std::mem::replace(&mut self.is_clock_short, true)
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
        (self.peers, self.has_polled_since_peers) = (peers, false);
    }

    /// `lag` is the age of the oldest message that the live subscriber may still owe.
    pub fn tend(&mut self, now: Instant, lag: Duration, around: &mut dyn Surroundings) {
        (self.out.now, self.is_live_behind) = (now, lag >= self.out.behind_after);
        let mut settled = Vec::from_iter(self.unproven.iter().filter(|it| !self.is_unproven(it)).cloned());
        settled.sort_unstable();
        settled.iter().for_each(|topic| self.take_current(topic, around));
        let keepers = self.peers.iter().filter(|it| it.can_be_visited());
        for (name, is_feed) in Vec::from_iter(keepers.map(|it| (it.author().to_owned(), it.run.is_some()))) {
            self.track_named(&name, is_feed);
        }
        let is_past_grace = now - self.opened_at >= GRACE;
        // A feed's history may trail the member from which live events come.
        let holds_back = |it: &Track| (it.author.is_feed && it.is_catching_up()) || !it.unkept.is_empty();
        let is_level = self.strays.is_empty() && !self.tracks.iter().any(holds_back);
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
            for track in &mut self.tracks {
                // So may the history of a name that has not been visited, since it is out of scope.
                let is_unvisited = || self.peers.iter().any(|it| it.is_of(&track.author) && it.can_be_visited());
                track.is_due |=
                    if track.seen.is_empty() { track.visit.is_none() && is_unvisited() } else { track.author.is_feed };
            }
        }
        let (tracks, mut context) = self.lend(around);
        tracks.iter_mut().for_each(|it| it.tend(&mut context));
        let is_settled = is_past_grace && !self.tracks.iter().any(Track::is_catching_up);
        let is_crowded = self.strays.len() > MAX_STRAYS;
        while let Some(stray) = self.strays.pop_front_if(|it| is_settled || is_crowded || now - it.at >= LONGEST_STRAY)
        {
            let epoch = source_of(&stray.shell).map_or(0, |it| it.epoch.0);
            // A witness's monotonic clock counts for more than the wall clock by which a folder dates a life.
            let is_seen = |it: &Track| it.seen.contains(&epoch) && !it.long_over.contains(&epoch);
            let has_read = |it: &Track| is_seen(it) || it.life(epoch).is_some_and(|it| it.is_over);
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
        loop {
            if let Some(next) = self.out.pop() {
                self.out.spares.give_back(std::mem::replace(&mut self.current, next));
                return true;
            }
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
            self.steps_in_turn = if has_worked { (self.steps_in_turn + 1) % STEPS_IN_A_TURN } else { 0 };
            self.turn = if self.steps_in_turn > 0 { turn } else { (turn + 1) % self.tracks.len() };
        }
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
                Event::Current(it) => self.take_current(it.topic, around),
                Event::Refused(it) => self.out.push_offence(it, true),
                _ => return self.out.events.push_back(parcel),
            }
            return self.out.spares.give_back(parcel);
        };
        // A refused publisher has no place in its name's order. A plain subscriber would have its notices too.
        let is_refused = |it: &Peer| it.is_refused() && it.epoch == source.epoch.0;
        if self.track_of(source).is_none() && self.peers.iter().any(is_refused) {
            return self.out.events.extend(matches!(event, Event::Loss(_)).then_some(parcel));
        }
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
        if self.out.held_bytes > self.limits.held_bytes
            && let Some(largest) = self.tracks.iter_mut().max_by_key(|it| it.held_bytes)
        {
            largest.drop_held(&mut self.out);
        }
    }

    /// The live subscriber leaves a topic's past to its publisher's history, so the topic stays behind until that has been read.
    fn take_current(&mut self, topic: &str, around: &dyn Surroundings) {
        if self.is_unproven(topic) {
            self.unproven.insert(topic.to_owned());
            return;
        }
        self.unproven.remove(topic);
        let mut histories = around.histories_with(topic);
        // The live subscriber has forgotten the topic, so it may be in any history.
        if histories.is_empty() && !around.is_published(topic) {
            histories = around.histories_with(Loss::UNNAMED);
        }
        for (name, is_feed) in histories {
            let track = self.track_named(&name, is_feed);
            let track = &mut self.tracks[track];
            let is_owed = track.is_catching_up() || !track.author.lives.iter().any(|it| it.is_joined);
            // A name that is down and has had its notice would keep the topic behind for good.
            if is_owed && (track.stuck.is_none() || track.is_catching_up()) {
                track.stale.add(topic, self.out.behind_after, &mut self.out);
            }
        }
        self.live_stale.remove(topic, &mut self.out);
    }

    fn is_unproven(&self, topic: &str) -> bool {
        let mut lives = self.tracks.iter().flat_map(|it| &it.author.lives);
        topic != Loss::UNNAMED && self.live_stale.has(Loss::UNNAMED) && !lives.any(|it| it.cursors.contains_key(topic))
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
        let Self { opened_at, taken_until, has_settled, is_live_behind, is_rewind_in_doubt, .. } = *self;
        let (out, peers, origin, origin_by_wall) = (&mut self.out, &self.peers[..], *origin, *origin_by_wall);
        (
            &mut self.tracks,
            Context {
                out,
                around,
                peers,
                patterns,
                selection: &self.selection,
                opened_at,
                taken_until,
                has_settled,
                has_heard_all,
                is_live_behind,
                is_rewind_in_doubt,
                origin,
                origin_by_wall,
            },
        )
    }

    /// A name that keeps a history is kept while there is room, since that history would otherwise be read again.
    fn forget(&mut self, now: Instant, level_at: Instant, is_past_grace: bool) {
        let (rewound_to, count) = (self.rewound_to, self.tracks.len());
        self.forgot_at = now;
        self.tracks.iter_mut().for_each(|it| it.forget(&self.peers, level_at, rewound_to, self.limits, &mut self.out));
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
        if self.tracks.len() > self.limits.authors {
            self.tracks.sort_by_key(|it| (!has_history(it), std::cmp::Reverse(it.author.heard_at)));
            gone.extend(self.tracks.drain(self.limits.authors..));
        }
        for mut track in gone {
            track.stale.clear(&mut self.out);
            track.unfed.clear(&mut self.out);
            track.drop_held(&mut self.out);
            if let Some(epoch) = track.author.lives.last().map(|it| it.epoch).filter(|_| has_history(&track)) {
                // If it comes back, only what is new is owed. So it is for any other name that has yet to be met.
                self.out.push(Event::Loss(loss_of_unnamed(&track.author.name, epoch)));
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
