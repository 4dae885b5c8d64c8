//! The subscriber's state, and ways to go through its feeds.

use std::ops::Range;
use std::time::Duration;

use rand::SeedableRng;
use rand_chacha::ChaCha12Rng;
use rustc_hash::FxHashMap;

use super::catch_up::Controller;
use super::desk::Desk;
use super::dormancy::Dormancy;
use super::freshness::{Hearing, Monitor, Orphans};
use super::guard::Guard;
use super::live::Ring;
use super::mapping::{Groups, Standby};
use super::names::{Departed, Epochs};
use super::path::WidthMeter;
use super::presence::{Awaited, Blackouts, Hearsay, Hush, Ration, Reading, UnnamedState};
use super::remote_epoch::RemoteEpoch;
use super::rests::Rests;
use super::streams::{Forgotten, Hold, Inbox, Merger, Promotion, Subscriptions, TooOld};
use crate::other_formats::OtherFormats;
use crate::peers::Peers;
use crate::roll_call::RollCall;
use crate::timers::Timers;
use crate::wire::{self, Tag};
use crate::{DeskName, Epoch, Error, Instant, Settings, SubscriberCounters};

/// Topic names known at once, over all publishers. Those that do not fit are counted, and `name_scan` reads them.
const MAX_KNOWN_TOPICS: usize = 1 << 18;

/// The receiving side of the protocol.
///
/// Drive it by [`take_turn`](Self::take_turn), which bounds the events that wait.
#[derive(Debug)]
pub struct Subscriber {
    pub(super) max_request: usize,
    pub(super) bus_tag: u64,
    pub(super) is_keyed: bool,
    pub(super) peers: Peers,
    /// Since when a new publisher could have gone unnoticed, for want of both multicast and peers.
    pub(super) blind_since: Option<Instant>,
    /// While publishers are heard that the table of feeds has no room for.
    pub(super) turned_away: Option<Range<Instant>>,
    pub(super) feeds: Vec<Option<RemoteEpoch>>,
    pub(super) slots: FxHashMap<Epoch, usize>,
    pub(super) dormancy: Dormancy,
    pub(super) rests: Rests,
    /// Whether two epochs of one name were in play when names were last settled.
    pub(super) has_rivals: bool,
    /// Whether some epoch's first hello is being held back, and whether anything has happened that could release one.
    pub(super) holds_hellos: bool,
    pub(super) may_greet: bool,
    pub(super) data_heard_at: Instant,
    pub(super) forgotten: Forgotten,
    pub(super) orphans: Orphans,
    pub(super) timers: Timers,
    pub(super) reviewed_at: Instant,
    pub(super) beat_heard_at: Instant,
    pub(super) reading: Reading,
    pub(super) listened: Duration,
    pub(super) monitor: Monitor,
    pub(super) promotion: Promotion,
    pub(super) hearing: Hearing,
    pub(super) other_formats: OtherFormats,
    pub(super) roll_call: RollCall,
    pub(super) standby: Standby,
    pub(super) hearsay: Hearsay,
    pub(super) hush: Hush,
    pub(super) awaited: Vec<Awaited>,
    pub(super) blackouts: Blackouts,
    pub(super) is_hurried: bool,
    pub(super) usual_round: Duration,
    /// Events may wait for this long, or for their publishers' windows if those are longer.
    pub(super) window: Duration,
    /// Of updates that a watcher has made of events, and that wait in their place.
    pub(super) outside_bytes: usize,
    /// Whether events have been taken since the last survey.
    pub(super) has_moved_on: bool,
    /// When the oldest events will have waited for too long.
    pub(super) overdue_at: Instant,
    pub(super) too_old: TooOld,
    pub(super) departed: Departed,
    /// Room for the records of the datagram in hand.
    pub(super) decoded: Vec<wire::Decoded>,
    pub(super) desk: Desk,
}

impl Subscriber {
    /// A subscriber with no subscriptions. The seed must differ from that of every other life of every process.
    pub fn new(settings: Settings, seed: [u8; 32], now: Instant) -> Result<Self, Error> {
        settings.validate()?;
        Ok(Self {
            max_request: settings.max_datagram.min(wire::BASE_DATAGRAM),
            bus_tag: settings.bus_tag(),
            is_keyed: settings.is_keyed,
            peers: Peers::new(Tag(settings.bus_tag())),
            blind_since: None,
            turned_away: None,
            feeds: Vec::new(),
            slots: FxHashMap::default(),
            dormancy: Dormancy::default(),
            rests: Rests::default(),
            has_rivals: false,
            holds_hellos: false,
            may_greet: false,
            data_heard_at: now,
            forgotten: Forgotten::default(),
            orphans: Orphans::default(),
            timers: Timers::default(),
            reviewed_at: now,
            beat_heard_at: now,
            reading: Reading::new(now),
            listened: Duration::ZERO,
            promotion: Promotion::default(),
            monitor: Monitor::new(now, settings.behind_after),
            hearing: Hearing::default(),
            other_formats: OtherFormats::new(&settings, settings.window),
            roll_call: RollCall::default(),
            standby: Standby::new(now),
            hearsay: Hearsay::default(),
            hush: Hush::new(now),
            awaited: Vec::new(),
            blackouts: Blackouts::new(now),
            is_hurried: false,
            usual_round: Duration::ZERO,
            window: settings.window,
            outside_bytes: 0,
            has_moved_on: false,
            overdue_at: Instant::NEVER,
            too_old: TooOld::default(),
            decoded: Vec::new(),
            departed: Departed::default(),
            desk: Desk {
                name: settings.desk_name.as_deref().and_then(DeskName::new),
                release: settings.release,
                started_at: now,
                freeze: None,
                hears_again_at: None,
                subscriptions: Subscriptions::new(settings.window),
                guard: Guard::default(),
                has_watcher: false,
                reads_histories: false,
                handover: None,
                behind_by: None,
                incomplete_since: None,
                unnamed_state: UnnamedState::default(),
                told_since_subscribing: Default::default(),
                inbox: Inbox::default(),
                merger: Merger::new(settings.behind_after),
                hold: Hold::new(settings.held_bytes),
                ring: Ring::default(),
                groups: Groups::new(&settings),
                controller: Controller::new(),
                makes_room_until: Instant::default(),
                came_at: now,
                place: Default::default(),
                unfollowed_trails: Vec::new(),
                width: WidthMeter::default(),
                swamp: Default::default(),
                unread: Default::default(),
                ration: Ration::default(),
                rest: Duration::ZERO,
                has_two_lans: false,
                naps: false,
                hears_heartbeats: false,
                idle_wait: Duration::ZERO,
                topic_room: MAX_KNOWN_TOPICS,
                rng: ChaCha12Rng::from_seed(seed),
                counters: SubscriberCounters::default(),
            },
        })
    }

    /// Lets the hold, and the ring of recent packets, each take about `own_bytes` and keep the rest in `spill`. They
    /// are charged for it all the same, so the subscriber does exactly what it would have done. Call it before any datagram.
    pub fn spill_beyond(&mut self, own_bytes: usize, spill: std::sync::Arc<dyn crate::Spill>) {
        self.desk.ring = Ring::spilling(own_bytes, spill.clone());
        self.desk.hold.spill = Some((own_bytes, spill));
    }

    /// What it has seen so far. Gauges are up to 100 ms old.
    pub fn counters(&self) -> &SubscriberCounters {
        &self.desk.counters
    }

    /// The memory that messages occupy.
    pub fn memory_bytes(&self) -> usize {
        self.desk.hold.bytes() + self.desk.inbox.bytes() + self.desk.ring.bytes()
    }

    /// All but the members of feeds that another member keeps up.
    pub(super) fn needed_feeds(&self) -> impl Iterator<Item = &RemoteEpoch> {
        self.feeds.iter().flatten().filter(|it| !(it.survey.is_merged && self.desk.merger.stands_in_for(&it.name)))
    }

    pub(super) fn epochs(&self) -> Epochs<'_> {
        Epochs { feeds: &self.feeds, merger: &self.desk.merger, departed: &self.departed }
    }

    pub(super) fn active_feeds(&self) -> impl Iterator<Item = &RemoteEpoch> + Clone {
        self.dormancy.active(&self.feeds)
    }

    pub(super) fn is_pinned(&self, slot: usize) -> bool {
        self.feeds[slot].as_ref().is_some_and(|feed| feed.survey.is_pinned())
    }

    /// Something may have changed for a publisher that is long dead, so the next survey looks at all of those.
    pub(super) fn unpin(&mut self) {
        self.dormancy.wake_all();
        self.feeds.iter_mut().flatten().for_each(|feed| feed.survey.unpin());
    }

    pub(super) fn each_feed(&mut self, mut act: impl FnMut(&mut RemoteEpoch, &mut Desk)) {
        self.dormancy.wake_all();
        self.rests.end_all();
        for (slot, feed) in self.feeds.iter_mut().enumerate() {
            if let Some(feed) = feed {
                act(feed, &mut self.desk);
                self.timers.set(slot, feed.deadline());
            }
        }
    }
}

/// Whether a life that publishers name needs no looking for.
pub(super) fn is_found(
    epoch: Epoch,
    slots: &FxHashMap<Epoch, usize>,
    feeds: &[Option<RemoteEpoch>],
    (forgotten, merger): (&Forgotten, &Merger),
) -> bool {
    let is_spare = |it: &RemoteEpoch| it.survey.is_merged && !it.liveness.is_silent() && merger.stands_in_for(&it.name);
    match slots.get(&epoch) {
        Some(&slot) => {
            feeds[slot].as_ref().is_some_and(|feed| feed.is_found() || feed.is_of_no_concern() || is_spare(feed))
        }
        None => forgotten.get(epoch).is_some_and(|remains| remains.is_closed),
    }
}
