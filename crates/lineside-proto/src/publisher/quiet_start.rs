//! How long a new routed publisher keeps to its heartbeats.
//!
//! In sparse mode each new pair of a sender and a group takes a router's processor, and so does each of its packets
//! until its tree stands. Publishers often start together, and whatever one sends then queues ahead of the first
//! heartbeats of the rest. So at first a publisher beats slowly and has no lanes, and desks fetch what it publishes.
//! Those that started together then open their lanes in turn. Each is probed first, so that its messages find a tree,
//! and stays shut for a while longer if most desks say that the probes do not come.
//! One that begins with a single lane needs no turn to itself, and probes that lane for as long as heartbeats' trees take.

use std::collections::BTreeSet;
use std::time::Duration;

use crate::time::ms;
use crate::{Epoch, Instant, Settings};

/// Publishers born closer than this have started together. It takes no longer to hear them all.
const TOGETHER: Duration = ms(1000);

/// Any more share their turns.
const MOST_PEERS: usize = 64;

/// When lanes open: this long after the start, and later for the trees of each peer's heartbeats, and of the lanes of
/// each whose turn comes first.
#[derive(Debug)]
struct Turns {
    alone: Duration,
    heartbeat_trees: Duration,
    lane_trees: Duration,
}

/// While fetching is cheap, routers are given all the time that they could want. Then only what slow ones need.
const LEISURELY: Turns = Turns { alone: TOGETHER, heartbeat_trees: ms(100), lane_trees: ms(500) };
const BRISK: Turns = Turns { alone: PROBES_AHEAD, heartbeat_trees: ms(75), lane_trees: ms(110) };
const SINGLE_LANE: Turns = Turns { alone: PROBES_AHEAD, heartbeat_trees: ms(85), lane_trees: ms(8) };

/// Routers may be slower still. While desks have not heard its probes it waits on, up to this long for each peer.
const SLOWEST_TREES: Duration = ms(400);

/// Enough for the turns of forty. A short window is no reason for less, since a message's begins only when it is sent.
const LONGEST_WAIT: Duration = ms(7500);

/// From a lane's probe to its messages: so long, and so much more for each peer, whose probes may be in the way.
const PROBES_AHEAD: Duration = ms(90);
const AHEAD_PER_PEER: Duration = ms(10);

/// Fetching is no longer cheap if copies for all listeners come to more than this at once, and as much again each second.
const CHEAP_BYTES: u64 = 64 << 10;

/// Routers that are building a crowd's trees are asked to carry no more fetched bytes in a second, for all of it together.
const CROWDS_BYTES: u64 = 4 << 20;

/// Far desks are heard from late, and so many must be reckoned with: by a crowd that spares its routers, and against the budget.
const FEWEST_LISTENERS: usize = 4;
const LIKELY_LISTENERS: usize = 100;

#[derive(Debug)]
pub(super) struct QuietStart {
    epoch: Epoch,
    born_at: Instant,
    /// A busy feed waits no longer, and not at all where there are no registers.
    longest_wait: Duration,
    unicast_budget: u64,
    /// The epochs that started with ours. The lower go first.
    peers: BTreeSet<u64>,
    pub is_busy: bool,
    /// Most listeners have yet to hear its probes.
    pub awaits_trees: bool,
    lanes: usize,
    probed_at: Option<Instant>,
}

impl QuietStart {
    pub fn begin(now: Instant, epoch: Epoch, settings: &Settings) -> Option<Self> {
        settings.is_routed().then(|| Self {
            epoch,
            born_at: now,
            longest_wait: if settings.is_source_specific {
                Duration::ZERO
            } else {
                LONGEST_WAIT.max(settings.window * 3 / 4)
            },
            unicast_budget: settings.unicast_budget as u64,
            peers: BTreeSet::new(),
            is_busy: false,
            awaits_trees: false,
            lanes: usize::MAX,
            probed_at: None,
        })
    }

    /// Takes in another publisher's heartbeat, and says whether that is a new peer.
    pub fn overhear(&mut self, now: Instant, epoch: Epoch, uptime: Duration, has_answered: bool) -> bool {
        let age = now - self.born_at;
        let is_peer = uptime.abs_diff(age) < TOGETHER && (has_answered || age < TOGETHER);
        is_peer && self.peers.len() < MOST_PEERS && self.peers.insert(epoch.0)
    }

    /// A peer that has not answered in time is a recording, or has died, and builds no trees.
    pub fn review_peers(&mut self, now: Instant, has_answered: impl Fn(Epoch) -> bool) {
        self.peers.retain(|&peer| now - self.born_at < TOGETHER || has_answered(Epoch(peer)));
    }

    /// Takes in what has been published so far. Says whether it is more than desks could fetch, and had better wait.
    pub fn weigh(&mut self, now: Instant, bytes: u64, listeners: usize) -> bool {
        let age = now - self.born_at;
        let likely = listeners.max(self.crowd().min(FEWEST_LISTENERS));
        self.is_busy |= bytes * likely as u64 > CHEAP_BYTES * (1 + age.as_secs());
        let copies_for = |desks: usize| (bytes as f64 * desks as f64 / (age + PROBES_AHEAD).as_secs_f64()) as u64;
        let is_too_much = copies_for(listeners.max(LIKELY_LISTENERS)) > self.unicast_budget
            || copies_for(likely * self.peers.len()) > CROWDS_BYTES;
        self.is_busy && is_too_much && !self.is_over(now)
    }

    /// How many have started together, with this one.
    pub fn crowd(&self) -> usize {
        self.peers.len() + 1
    }

    /// A feed that outgrows the lanes that it has probed begins again.
    pub fn set_lanes(&mut self, lanes: usize) {
        if std::mem::replace(&mut self.lanes, lanes) < lanes {
            self.probed_at = None;
        }
    }

    /// Whether it is time to choose the lanes, and probe them.
    pub fn may_probe(&self, now: Instant) -> bool {
        let is_early = self.lanes == 1 && now - self.born_at >= TOGETHER;
        self.probed_at.is_some() || is_early || now + self.probes_ahead() >= self.turn()
    }

    pub fn note_probed(&mut self, now: Instant) {
        self.probed_at.get_or_insert(now);
    }

    pub fn is_over(&self, now: Instant) -> bool {
        let age = now - self.born_at;
        let is_time = |at| now >= at + self.probes_ahead() && (self.lanes > 1 || now >= self.turn());
        let may_await = age < self.longest_wait.min(SLOWEST_TREES * self.peers.len() as u32);
        (self.is_busy && age >= self.longest_wait)
            || (self.probed_at.is_some_and(is_time) && !(self.awaits_trees && may_await))
    }

    fn probes_ahead(&self) -> Duration {
        PROBES_AHEAD + AHEAD_PER_PEER * self.peers.len() as u32
    }

    /// That of the last of the crowd, if it is like this one.
    pub fn last_turn(&self) -> Instant {
        self.turn_after(self.peers.len())
    }

    fn turn(&self) -> Instant {
        self.turn_after(self.peers.range(..self.epoch.0).count())
    }

    fn turn_after(&self, others: usize) -> Instant {
        let turns = match self.is_busy {
            _ if self.lanes == 1 => SINGLE_LANE,
            true => BRISK,
            false => LEISURELY,
        };
        self.born_at + turns.alone + turns.heartbeat_trees * self.peers.len() as u32 + turns.lane_trees * others as u32
    }
}
