//! What a caller knows of one server: its offer, its session, its clock and the round trip.

use std::net::{Ipv4Addr, SocketAddrV4};
use std::sync::Arc;
use std::time::Duration;

use lineside_proto::wire::Tag;
use lineside_proto::{Epoch, Instant};

use crate::wire::Standing;
use crate::{FRESH_FOR, ms};

/// Polls and hellos are repeated no sooner than the first, and at least as often as the second unless the way is longer.
const REPEAT_INTERVALS: (Duration, Duration) = (ms(1), ms(100));
const FIRST_ROUND_TRIP: Duration = ms(1);
const LONGEST_ROUND_TRIP: Duration = ms(500);

#[derive(Debug)]
pub(super) struct Contact {
    pub name: Arc<str>,
    pub epoch: Epoch,
    /// A member's, or 0.
    pub run: u64,
    pub patterns: String,
    pub address: SocketAddrV4,
    /// Those that its latest offer was heard from, by which a list judges it.
    pub hosts: [Ipv4Addr; 2],
    pub standing: Standing,
    /// The uptime at which it had that address and standing.
    pub stood_at: Duration,
    /// When anything, and an answer, last reached this host.
    pub heard_at: Instant,
    pub answered_at: Instant,
    pub silence: Silence,
    pub token: Tag,
    /// Hellos with later stamps than this have had that token.
    pub token_at: Tag,
    /// It is 0 if the server had no room.
    pub session: u64,
    /// The latest uptime in an answer, and when that was read.
    pub clock: Option<(Duration, Instant)>,
    /// When the first and the last of a run of unanswered hellos were sent.
    pub asked_at: Option<(Instant, Instant)>,
    /// It was alive before the first of these, when it first answered, and after the second, when it was sent what it last answered.
    pub lived: Option<(Instant, Instant)>,
    pub round_trip: RoundTrip,
}

impl Contact {
    pub fn note_standing(&mut self, uptime: Duration, standing: Standing) {
        if uptime >= self.stood_at && self.standing != Standing::Closed {
            (self.standing, self.stood_at) = (standing, uptime);
        }
    }

    /// Takes in the times of an answer. Deadlines go by `now`, since the time of arrival is only an estimate.
    pub fn note_answer(&mut self, now: Instant, arrived_at: Instant, stamp: Tag, uptime: Duration) {
        let (first, last) = self.lived.unwrap_or((now, Instant::default()));
        self.lived = Some((first, last.max(Instant::from_nanos(stamp.0))));
        if self.clock.is_none_or(|(latest, _)| uptime > latest) {
            (self.clock, self.answered_at, self.asked_at) = (Some((uptime, now)), arrived_at, None);
            self.heard_at = self.heard_at.max(arrived_at);
        }
    }

    pub fn is_fresh(&self, now: Instant) -> bool {
        self.clock.is_some() && now - self.answered_at < FRESH_FOR
    }

    /// When a hello is next due, for a server that is wanted. One is sent before it goes stale, so that calls need not wait.
    pub fn hello_at(&self) -> Instant {
        match (self.asked_at, self.clock) {
            (Some((first, last)), _) => last + self.round_trip.patience(last - first),
            (None, Some(_)) => self.answered_at + FRESH_FOR / 2,
            (None, None) => Instant::default(),
        }
    }

    /// After a break in the asking, a server that did not answer gets a new chance to.
    pub fn note_hello(&mut self, now: Instant) {
        let unbroken = self.asked_at.filter(|_| now - self.hello_at() < REPEAT_INTERVALS.1);
        self.asked_at = Some((unbroken.map_or(now, |it| it.0), now));
    }

    /// An uptime that the server will have reached by `deadline`.
    ///
    /// Its clock had passed the uptime in its answer when that came, however long the answer took. Linux lets a time
    /// service slew a clock by a tenth, so since then it has run at least four fifths as fast as ours.
    pub fn uptime_by(&self, deadline: Instant) -> Duration {
        self.clock.map_or(Duration::ZERO, |(uptime, at)| uptime + (deadline - at) / 5 * 4)
    }
}

/// For how long a server has been unheard while others were heard. A caller with no multicast hears servers only during its
/// calls, so that is added up over several.
#[derive(Debug, Default)]
pub(super) struct Silence {
    /// The server was last heard at this time.
    after: Instant,
    earlier_spells: Duration,
    last_spell: (Instant, Instant),
}

impl Silence {
    /// Takes in the latest spell in which others were heard.
    pub fn note(&mut self, heard_at: Instant, (since, until): (Instant, Instant)) {
        let since = since.max(heard_at);
        if heard_at != self.after {
            *self = Self { after: heard_at, ..Self::default() };
        } else if since != self.last_spell.0 {
            self.earlier_spells += self.last_spell.1 - self.last_spell.0;
        }
        self.last_spell = (since, until);
    }

    /// When it will add up to this, if the spell goes on.
    pub fn reaches(&self, length: Duration) -> Instant {
        self.last_spell.0 + length.saturating_sub(self.earlier_spells)
    }
}

/// The estimate of RFC 6298.
#[derive(Debug, Default)]
pub(super) struct RoundTrip(Option<(Duration, Duration)>);

impl RoundTrip {
    pub fn note(&mut self, now: Instant, stamp: Tag) {
        let sample = (now - Instant::from_nanos(stamp.0)).min(LONGEST_ROUND_TRIP);
        self.0 = Some(match self.0 {
            None => (sample, sample / 2),
            Some((mean, spread)) => ((mean * 7 + sample) / 8, (spread * 3 + mean.abs_diff(sample)) / 4),
        });
    }

    pub fn timeout(&self) -> Duration {
        self.0.map_or(FIRST_ROUND_TRIP, |(mean, spread)| mean + spread * 4).max(REPEAT_INTERVALS.0)
    }

    /// How long to leave before asking again, when the asking has gone on for so long.
    pub fn patience(&self, so_far: Duration) -> Duration {
        self.timeout().max(so_far.min(REPEAT_INTERVALS.1))
    }
}
