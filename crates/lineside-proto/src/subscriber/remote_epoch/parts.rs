//! The parts that deal with one epoch, and what can be read from them.

use std::net::{Ipv4Addr, SocketAddrV4};
use std::time::Duration;

use compact_str::CompactString;
use xxhash_rust::xxh3::xxh3_128;

use super::repeats::Repeats;
use crate::subscriber::catch_up::CatchUp;
use crate::subscriber::desk::Desk;
use crate::subscriber::live::{Backoff, Calm, Lanes, LossMeter, Vote};
use crate::subscriber::mapping::SilentLanes;
use crate::subscriber::path::Path;
use crate::subscriber::presence::{
    Contact, Directory, EarlyNames, Elders, EndsRead, Liveness, NameLookup, RequestTimeout, Retry, Standing,
};
use crate::subscriber::streams::{EdgeForecast, EpochNotices, Locator, SnapshotRequests, Stalls, Streams, Survey};
use crate::wire::{Heartbeat, StateSummary, Tag, Width};
use crate::{Epoch, Instant, Source};

/// Those of about 200 ms.
pub(super) const CLOCK_HELLOS: u32 = 6;

#[derive(Debug)]
pub(in crate::subscriber) struct RemoteEpoch {
    pub epoch: Epoch,
    pub name: CompactString,
    pub name_hash: u128,
    pub standing: Standing,
    /// It has a subscribed topic that it may not publish.
    pub offends: bool,
    /// Another epoch of its name has a wanted topic that this one may not publish.
    pub is_outranked: bool,
    pub found_at: Instant,
    /// Since when its heartbeats have come with hardly a break.
    pub steady_since: Instant,
    pub answered_at: Instant,
    pub(super) subscribed_at: Instant,
    /// The same, of the subscriptions that could be owed something of it.
    pub(super) joined_at: Instant,
    /// When a rewind first reached it after its close.
    pub(super) put_off_since: Option<Instant>,
    /// Present while it waits to hear whether our own clock has stood still since this time.
    pub may_follow_freeze: Option<Instant>,
    pub elders: Elders,
    /// The uptime by which it had published its last message, once it has closed. It may still be sending that.
    pub closed_at: Option<Duration>,
    /// Once it has been unheard for a window, when to look again for streams that need an open notice.
    pub(super) leaves_open_at: Instant,
    /// How old its first heartbeat was, by its own date.
    pub apparent_age: Duration,
    /// Its birth by its own wall clock, once a heartbeat has given that.
    pub born_on: Option<Duration>,
    pub boot: Option<crate::wire::Boot>,
    /// It has moved to an address that lacks a right which it had.
    pub is_estranged: bool,
    /// The birth of the latest life of its name that closed and left without answering.
    pub name_taken_at: Instant,
    /// Present while it waits for the end of the members that had its name, or of the plain publisher that had its feed's.
    pub awaited_changeover_at: Option<Instant>,
    /// The subscriber had not been reading when its first heartbeat came.
    pub was_found_late: bool,
    /// Until it answers: whether the list denies it all that is wanted, and for which hosts and how many subscriptions.
    pub(super) forecast: Option<(bool, [Ipv4Addr; 2], u64)>,
    pub ended_at: Instant,
    /// Once it is over, subscriptions from then on have been told nothing of it.
    pub(super) untold_since: Instant,
    /// Present while rewinds that came after its end wait for their notices.
    pub(super) forgoes_at: Option<Instant>,
    /// Present while it has missed its turn, and waits to be named exactly.
    pub(super) listed_by: Option<Instant>,
    pub contact: Contact,
    pub liveness: Liveness,
    pub survey: Survey,
    pub path: Path,
    pub(super) bus: Tag,
    pub state: Option<StateSummary>,
    pub state_topics: u32,
    /// How many other publishers of state it hears, if the desk looks for all of those.
    pub keepers: u16,
    pub snapshots: SnapshotRequests,
    pub ends_read: EndsRead,
    /// Something has come during its silence, so it is worth a hello.
    pub(super) has_stirred: bool,
    /// A heartbeat's later pages, and changes of subscriptions, are followed up together, since that goes through every stream.
    pub(super) needs_follow_up: bool,
    #[cfg(test)]
    pub follow_ups: usize,
    #[cfg(test)]
    pub reckonings: usize,
    #[cfg(test)]
    pub reviews: usize,
    /// Whether we want something of it, and it is in a hurry.
    pub is_hurried: bool,
    /// Messages known to exist that have not arrived, as of the last step.
    pub backlog: u64,
    pub(super) message_bytes: f64,
    pub(super) notices: EpochNotices,
    pub(super) early_names: EarlyNames,
    pub(super) streams: Streams,
    pub(super) stalls: Stalls,
    pub(super) repeats: Repeats,
    pub(super) lanes: Lanes,
    pub silent_lanes: SilentLanes,
    pub(super) is_routed: bool,
    pub(super) is_merged: bool,
    /// Its last heartbeat waited in a long queue before it reached the socket.
    pub(super) came_late: bool,
    /// Its lanes are at their cheapest price.
    pub(super) is_cheapest: bool,
    /// The publisher is sending the backlog of a stop.
    pub(super) is_making_up: bool,
    /// By its last heartbeat, it hears no desk's fetches.
    pub(super) is_deaf: bool,
    pub(super) vote: Vote,
    /// What this publisher was last told.
    pub(super) width: Width,
    pub has_other_groups: bool,
    pub(super) tuned_at: Instant,
    pub(super) shadows: Lanes,
    pub(super) backoff: Backoff,
    /// The latest uptime seen by multicast.
    pub(super) multicast_echo: Duration,
    pub(super) calm: Calm,
    /// By the publisher's uptime.
    pub(super) last_gap_at: Duration,
    pub(super) silent_until: Duration,
    pub(super) loss: LossMeter,
    pub(super) catch_up: CatchUp,
    pub(super) fetch_ahead: Retry,
    pub(super) is_fetch_ahead_due: bool,
    pub(super) request_timeout: RequestTimeout,
    pub(super) lookup: NameLookup,
    pub(super) locator: Locator,
    pub(super) edge_forecast: EdgeForecast,
    pub(super) forecast_due_at: Instant,
    /// The desk's ration has had no room for one of its repeats, and the next try is then.
    pub(super) repeats_from: Instant,
    pub(super) fetched_at: Instant,
    pub(super) wake_at: Instant,
}

impl RemoteEpoch {
    pub fn new(
        now: Instant,
        slot: usize,
        epoch: Epoch,
        beat: &Heartbeat<'_>,
        address: SocketAddrV4,
        desk: &mut Desk,
    ) -> Self {
        Self {
            epoch,
            name: beat.name.into(),
            name_hash: xxh3_128(beat.name.as_bytes()),
            standing: Standing::Pending,
            offends: false,
            is_outranked: false,
            found_at: now,
            steady_since: now,
            answered_at: now,
            subscribed_at: Instant::default(),
            joined_at: Instant::default(),
            put_off_since: None,
            may_follow_freeze: None,
            elders: Elders::new(now),
            closed_at: None,
            leaves_open_at: now,
            apparent_age: Duration::ZERO,
            born_on: None,
            boot: None,
            is_estranged: false,
            name_taken_at: Instant::default(),
            awaited_changeover_at: None,
            was_found_late: false,
            forecast: None,
            ended_at: Instant::NEVER,
            untold_since: Instant::NEVER,
            forgoes_at: None,
            listed_by: None,
            contact: Contact::new(now, desk.came_at, address, beat.uptime, &mut desk.rng),
            liveness: Liveness::new(desk.came_at),
            survey: Survey::default(),
            path: Path::default(),
            bus: beat.bus,
            state: None,
            state_topics: 0,
            keepers: 0,
            snapshots: SnapshotRequests::new(),
            ends_read: EndsRead::default(),
            has_stirred: false,
            needs_follow_up: false,
            #[cfg(test)]
            follow_ups: 0,
            #[cfg(test)]
            reckonings: 0,
            #[cfg(test)]
            reviews: 0,
            is_hurried: false,
            backlog: 0,
            message_bytes: 0.0,
            notices: EpochNotices::new(slot),
            early_names: EarlyNames::default(),
            streams: Streams::new(slot),
            stalls: Stalls::default(),
            edge_forecast: EdgeForecast::default(),
            forecast_due_at: Instant::NEVER,
            repeats: Repeats::default(),
            lanes: Lanes::new(*address.ip()),
            silent_lanes: SilentLanes::default(),
            is_routed: beat.is_routed(),
            is_merged: false,
            came_late: false,
            is_cheapest: false,
            is_making_up: false,
            is_deaf: false,
            vote: Vote::default(),
            width: Width::default(),
            has_other_groups: beat.groups != desk.groups.limit(),
            tuned_at: now,
            shadows: Lanes::new(*address.ip()),
            backoff: Backoff::default(),
            multicast_echo: Duration::ZERO,
            calm: Calm::new(now),
            last_gap_at: Duration::ZERO,
            silent_until: Duration::ZERO,
            loss: LossMeter::default(),
            catch_up: CatchUp::new(now),
            fetch_ahead: Retry::at(now),
            is_fetch_ahead_due: false,
            request_timeout: RequestTimeout::default(),
            lookup: NameLookup::IDLE,
            locator: Locator::new(&mut desk.rng),
            repeats_from: now,
            fetched_at: now,
            wake_at: now,
        }
    }

    #[inline]
    pub fn source(&self) -> Source<'_> {
        Source { publisher: &self.name, epoch: self.epoch }
    }

    #[inline]
    pub fn directory(&self) -> &Directory {
        &self.streams.directory
    }

    pub fn streams(&self) -> &Streams {
        &self.streams
    }

    pub fn may_lack_wanted_names(&self) -> bool {
        self.streams.name_scan.may_lack_wanted(self.directory().topic_count(), self.lookup.declared)
    }

    pub fn is_over(&self) -> bool {
        matches!(self.standing, Standing::Superseded | Standing::Closed)
    }

    pub fn lingers(&self, now: Instant) -> bool {
        self.liveness.leaves_at().is_some_and(|at| now <= at)
    }

    pub fn is_announced(&self) -> bool {
        self.notices.is_announced()
    }

    pub fn deadline(&self) -> Instant {
        self.wake_at.min(self.forecast_due_at)
    }

    /// About how many desks follow it. One that has not answered may be forged, and has none.
    pub fn proven_audience(&self) -> u16 {
        self.contact.token().map_or(0, |_| self.catch_up.audience)
    }

    pub(super) fn lacks_names(&self) -> bool {
        self.directory().topic_count() < self.lookup.declared
    }

    /// Whether its topics may have moved on without us.
    pub fn is_stale(&self) -> bool {
        self.liveness.is_silent() || self.request_timeout.has_expired()
    }
}
