//! The publisher's state.

use std::time::Duration;

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha12Rng;

use super::arrears::Arrears;
use super::audience::Audience;
use super::catch_up::CatchUp;
use super::live::Lanes;
use super::mapping::{Map, TreePace};
use super::max_rate::MaxRate;
use super::member::Member;
use super::presence::{
    Announcer, Catalog, Digest, Forwarder, HeartbeatTimer, Newcomers, Opening, RateLimiter, Replies, RequestPace,
    StatusCache, Witness,
};
use super::quiet_start::QuietStart;
use super::reading::Reading;
use super::receipts::Receipts;
use super::scheduler::Scheduler;
use super::snapshots::Snapshots;
use super::unicast::{Copies, Roster};
use super::watchdog::Watchdog;
use super::window::Window;
use crate::other_formats::OtherFormats;
use crate::rate::Rate;
use crate::roll_call::RollCall;
use crate::scope::Scope;
use crate::time::ms;
use crate::{Epoch, Error, Instant, Membership, PublisherCounters, Settings, topic};

/// A publisher of another wire format is named until it has been unheard for so long. Desks then wait a window.
const FOREIGNER_LASTS: Duration = ms(1000);

/// The sending side of the protocol, for one epoch of one publisher.
#[derive(Debug)]
pub struct Publisher {
    pub(super) settings: Settings,
    pub(super) scope: Scope,
    pub(super) name: String,
    pub(super) epoch: Epoch,
    pub(super) born_at: Instant,
    /// Whatever was published before this has been added to the window.
    pub(super) collected_until: Instant,
    /// In a replay: nothing seems to have been published since.
    pub(super) stalled_at: Option<Instant>,
    pub(super) is_deaf: bool,
    pub(super) is_publishing_together: bool,
    pub(super) watchdog: Option<Watchdog>,
    /// Present in a member of a feed.
    pub(super) member: Option<Box<Member>>,
    pub(super) tap: Option<Box<dyn super::Tap>>,
    pub(super) life: Life,
    /// The latest time that it was told while it was open.
    pub(super) open_until: Instant,
    /// Present from the application's call to close, which the driver may act on later.
    pub(super) closed_at: Option<Instant>,
    pub(super) quiet_start: Option<QuietStart>,
    pub(super) tree_pace: Option<TreePace>,
    pub(super) catalog: Catalog,
    pub(super) announcer: Announcer,
    pub(super) window: Window,
    pub(super) snapshots: Snapshots,
    pub(super) map: Map,
    pub(super) lanes: Lanes,
    /// Of messages. The streams' rates are those at which they are sent.
    pub(super) published: Rate,
    pub(super) heartbeat_timer: HeartbeatTimer,
    pub(super) digest: Digest,
    pub(super) forwarder: Forwarder,
    pub(super) audience: Audience,
    pub(super) receipts: Receipts,
    pub(super) status: StatusCache,
    pub(super) rate_limiter: RateLimiter,
    pub(super) request_pace: RequestPace,
    pub(super) replies: Replies,
    pub(super) catch_up: CatchUp,
    pub(super) roster: Roster,
    pub(super) copies: Copies,
    pub(super) scheduler: Scheduler,
    pub(super) arrears: Arrears,
    pub(super) reading: Reading,
    /// Whether every listener was sent copies, at the last heartbeat.
    pub(super) is_all_unicast: bool,
    /// One of its two LANs has ceased to reach any desk.
    pub(super) has_lost_a_lan: bool,
    pub(super) max_rate: MaxRate,
    pub(super) roll_call: RollCall,
    /// Which host the next Inquiry is told of. Publishers begin at different ones.
    pub(super) naming_turn: u64,
    pub(super) witness: Witness,
    pub(super) newcomers: Newcomers,
    pub(super) opening: Opening,
    pub(super) other_formats: OtherFormats,
    pub(super) reminders: Vec<Membership>,
    pub(super) disagrees_until: Instant,
    pub(super) twin_heard_until: Option<Instant>,
    pub(super) counters: PublisherCounters,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Life {
    Open,
    /// Closed, with messages still to send.
    Draining,
    /// Everything is sent, and it stays only to repair.
    Lingering {
        until: Instant,
    },
}

impl Publisher {
    /// Begins a new epoch. The seed must differ from that of every other life of every process.
    pub fn new(settings: Settings, name: &str, seed: [u8; 32], now: Instant) -> Result<Self, Error> {
        settings.validate()?;
        topic::check_name(name)?;
        let mut rng = ChaCha12Rng::from_seed(seed);
        let epoch = Epoch(rng.random());
        let (quiet_start, mut lanes) = (QuietStart::begin(now, epoch, &settings), Lanes::new(now, epoch, &settings));
        if quiet_start.is_some() {
            // Heartbeats count only the messages that have been offered to the lanes.
            lanes.open_at(now);
        }
        Ok(Self {
            scope: Scope::new(&settings.scope)?,
            name: name.to_owned(),
            epoch,
            born_at: now,
            collected_until: Instant::NEVER,
            stalled_at: None,
            is_deaf: false,
            is_publishing_together: false,
            watchdog: None,
            member: None,
            tap: None,
            life: Life::Open,
            open_until: now,
            closed_at: None,
            catalog: Catalog::new(now),
            announcer: Announcer::new(now, epoch),
            window: Window::new(now, &settings),
            snapshots: Snapshots::default(),
            map: Map::new(now, name, &settings),
            lanes,
            published: Rate::default(),
            heartbeat_timer: HeartbeatTimer::new(now, quiet_start.is_some(), &mut rng),
            tree_pace: quiet_start.is_some().then(|| TreePace::new(now, epoch)),
            quiet_start,
            digest: Digest::default(),
            forwarder: Forwarder::new(epoch, settings.ttl),
            audience: Audience::new(rng.random()),
            receipts: Receipts::default(),
            status: StatusCache::new(),
            rate_limiter: RateLimiter::new(),
            request_pace: RequestPace::default(),
            replies: Replies::new(),
            catch_up: CatchUp::new(now, epoch, &settings),
            roster: Roster::new(&settings),
            copies: Copies::new(settings.unicast_budget),
            scheduler: Scheduler::new(settings.window),
            arrears: Arrears::default(),
            reading: Reading::new(),
            is_all_unicast: true,
            has_lost_a_lan: false,
            max_rate: MaxRate::new(settings.max_rate),
            roll_call: RollCall::default(),
            witness: Witness::new(now, epoch, rng.random()),
            newcomers: Newcomers::default(),
            opening: Opening::new(now, epoch),
            other_formats: OtherFormats::new(&settings, FOREIGNER_LASTS),
            reminders: Vec::new(),
            disagrees_until: now,
            naming_turn: epoch.0,
            twin_heard_until: None,
            counters: PublisherCounters::default(),
            settings,
        })
    }

    /// This life's epoch.
    pub fn epoch(&self) -> Epoch {
        self.epoch
    }

    /// Whether another live process has been heard using this publisher's name.
    pub fn has_twin(&self) -> bool {
        self.twin_heard_until.is_some()
    }

    /// Whether its driver refuses every message, since the host has lost the publisher's address.
    pub fn note_displaced(&mut self, is_displaced: bool) {
        self.counters.displaced = is_displaced.into();
    }

    /// Its driver has refused so many messages in all, for want of memory.
    pub fn note_memory_full(&mut self, messages: u64) {
        self.counters.memory_full = messages;
    }

    /// What it has done so far. Gauges are as of the last heartbeat.
    pub fn counters(&self) -> &PublisherCounters {
        &self.counters
    }

    /// What its desks have reported so far. Until it has closed, those that follow it and have lost nothing are unheard.
    pub fn receipt(&self) -> crate::Receipt {
        self.receipts.receipt(self.counters.messages_published, self.catalog.used_topics(|it| self.window.newest(it)))
    }

    /// The memory that messages occupy.
    pub fn memory_bytes(&self) -> usize {
        self.window.bytes() + self.window.snapshot_bytes()
    }

    /// The most memory that it will take besides, as the lanes send what is waiting and keep copies.
    pub fn bytes_to_come(&self) -> usize {
        self.unsent_bytes().min(self.lanes.room_to_grow())
    }
}
