//! A publisher's first seconds on a large bus, when it tells all its desks at once what each would otherwise ask.
//!
//! Forty publishers that start beside a thousand desks would each be asked for a welcome, names and starting points a
//! thousand times. Instead their heartbeats quote each other, so a desk that one has answered has proof of the rest.

use std::collections::BTreeMap;
use std::ops::Bound;
use std::time::Duration;

use crate::settings::{CROWD, MANY_PUBLISHERS, OPENING, UNREPORTED_FOR, is_crowd};
use crate::time::ms;
use crate::wire::{self, Heartbeat, Hello, List, Quote, Tag, Welcome, Writer};
use crate::{Epoch, Instant};

/// A desk that has greeted two of forty publishers then has proof of nearly all after three beats.
const QUOTES: usize = 12;

/// The room for them. Each has a tag and two times.
const QUOTE_BYTES: usize = QUOTES * (8 + 2 * 9);

/// Any heartbeat may be forged. Desks greet a publisher whose quotes are of no use to them.
const MAX_HEARD: usize = 256;

/// An epoch that has been unheard for longer is left out, since a desk that has just started cannot use it.
const QUOTED_FOR: Duration = ms(500);

/// The names go again once so many desks that lack them have said hello, since a desk greets only a few publishers
/// and each of those stands for many that wait. Every desk must read them, so the time between doubles from the second.
const NAMELESS_DESKS: u8 = 2;
const NAMES_APART: Duration = ms(100);

/// On hosts that are short of CPU, a crowd takes about so many times as long to join its lanes as a request has waited
/// for the publisher, and is waited for until the second at most. See journal/the-start-of-a-thousand-desks.md.
const JOINS_TAKE_DELAYS: u32 = 30;
const LONGEST_WAIT_FOR_JOINS: Duration = ms(3000);

#[derive(Debug)]
pub struct Opening {
    born_at: Instant,
    is_open: bool,
    has_crowd: bool,
    quiet_until: Duration,
    /// For each other epoch, a time of ours by which it had stated an uptime.
    heard: BTreeMap<Epoch, (Instant, Duration)>,
    last_quoted: Epoch,
    /// Those of the heartbeat that is being written.
    quotes: Vec<u8>,
    /// Whether its heartbeats have told desks that they need not greet it.
    has_waived_hellos: bool,
    is_audience_large: bool,
    /// How many have said their first hello since the names last went, and when that was.
    nameless_desks: u8,
    named_at: Instant,
    /// The longest that requests have waited.
    request_delay: Duration,
}

impl Opening {
    pub fn new(now: Instant, epoch: Epoch) -> Self {
        Self {
            born_at: now,
            is_open: false,
            has_crowd: false,
            quiet_until: Duration::ZERO,
            heard: BTreeMap::new(),
            last_quoted: epoch,
            quotes: Vec::new(),
            has_waived_hellos: false,
            is_audience_large: false,
            nameless_desks: 0,
            named_at: now,
            request_delay: Duration::ZERO,
        }
    }

    /// Takes in another publisher's heartbeat, which has `waited` in our socket.
    pub fn overhear(&mut self, now: Instant, waited: Duration, epoch: Epoch, beat: &Heartbeat<'_>, publishers: usize) {
        if now - self.born_at >= OPENING {
            return;
        }
        self.is_audience_large |= beat.opening.is_some_and(|it| it.has_crowd)
            || (publishers >= MANY_PUBLISHERS && is_crowd(beat.audience, publishers));
        if self.heard.len() < MAX_HEARD || self.heard.contains_key(&epoch) {
            let came_by = now - Welcome::least_wait(waited).unwrap_or_default();
            let latest = self.heard.entry(epoch).or_insert((came_by, beat.uptime));
            if beat.uptime > latest.1 {
                *latest = (came_by, beat.uptime);
            }
        }
    }

    /// Takes in a hello, and says whether its welcome should tell of a crowd. `desks` are those that have lately been new.
    pub fn hear_hello(&mut self, now: Instant, hello: &Hello<'_>, mut desks: impl Iterator) -> bool {
        if now - self.born_at >= OPENING || hello.token != Tag::default() {
            return false;
        }
        self.nameless_desks = self.nameless_desks.saturating_add(1);
        self.is_audience_large = self.is_audience_large || desks.nth(CROWD.into()).is_some();
        self.is_audience_large
    }

    /// Once for each beat. `quiet_until` is given for as long as nothing has been published.
    pub fn review(&mut self, now: Instant, is_allowed: bool, publishers: usize, quiet_until: Option<Duration>) {
        let is_young = now - self.born_at < OPENING;
        self.is_open = is_young && is_allowed && publishers >= MANY_PUBLISHERS;
        self.has_crowd = self.is_open && self.is_audience_large;
        self.has_waived_hellos |= self.has_crowd;
        self.quiet_until = quiet_until.unwrap_or(self.quiet_until);
        self.heard.retain(|_, (came_by, _)| is_young && now - *came_by < QUOTED_FOR);
    }

    /// Once for each beat, with the time for which requests now wait. Says whether many desks have probably yet to join its lanes.
    pub fn awaits_joins(&mut self, now: Instant, request_delay: Duration) -> bool {
        self.request_delay = self.request_delay.max(request_delay);
        self.has_crowd && now - self.born_at < (self.request_delay * JOINS_TAKE_DELAYS).min(LONGEST_WAIT_FOR_JOINS)
    }

    /// Whether to multicast the names again.
    pub fn are_names_due(&self, now: Instant) -> bool {
        self.will_name() && now - self.named_at >= NAMES_APART.max(self.named_at - self.born_at)
    }

    /// Whether desks may follow it that have yet to send their first report.
    pub fn may_have_unreported_desks(&self, now: Instant) -> bool {
        self.has_waived_hellos && now - self.born_at < OPENING + UNREPORTED_FOR
    }

    fn will_name(&self) -> bool {
        self.has_crowd && self.nameless_desks >= NAMELESS_DESKS
    }

    /// All the names were last multicast then.
    pub fn note_names(&mut self, named_at: Instant) {
        if named_at > self.named_at {
            (self.nameless_desks, self.named_at) = (0, named_at);
        }
    }

    /// Whether any lane may have listeners that have yet to report.
    pub fn may_have_unseen_listeners(&self, now: Instant) -> bool {
        self.has_waived_hellos && now - self.born_at < OPENING + UNREPORTED_FOR * 2
    }

    pub fn to_wire(&self) -> Option<wire::Opening> {
        let (has_crowd, quiet_until, will_name) = (self.has_crowd, self.quiet_until, self.will_name());
        self.is_open.then_some(wire::Opening { has_crowd, quiet_until, will_name })
    }

    pub fn quotes(&self) -> List<'_, Quote> {
        List::new(&self.quotes)
    }

    /// Moves on to the next few epochs, for a heartbeat of this moment.
    pub fn quote_next(&mut self, now: Instant) {
        self.quotes.resize(if self.has_crowd { QUOTE_BYTES } else { 0 }, 0);
        let later = self.heard.range((Bound::Excluded(self.last_quoted), Bound::Unbounded));
        let in_turn = later.chain(self.heard.range(..=self.last_quoted));
        let mut writer = Writer::new(&mut self.quotes);
        for (&epoch, &(came_by, uptime)) in in_turn.take(if self.has_crowd { QUOTES } else { 0 }) {
            writer.put(&Quote { epoch: Tag(epoch.0), uptime, ago: now - came_by });
            self.last_quoted = epoch;
        }
        let len = writer.finish();
        self.quotes.truncate(len);
    }
}
