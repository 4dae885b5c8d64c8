//! What a subscriber has handed to its application, publisher by publisher. A bookmark is a copy of it.

use std::collections::BTreeMap;
use std::fmt;
use std::str::FromStr;
use std::time::Duration;

use lineside_proto::{Instant, topic};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use super::refusals::Refusals;
use crate::format::Time;

const VERSION: u32 = 1;
/// Rises when fields are added that an earlier release can do without.
const REVISION: u32 = 1;

/// The live subscription of one who resumes reaches this much further back than it must, since clocks err.
const MARGIN: Duration = Duration::from_secs(1);
/// The same, if the time away is known only by the wall clock.
const WALL_CLOCK_MARGIN: Duration = Duration::from_secs(8);
/// What has ended is remembered for this long, so that neither margin repeats it.
pub(super) const OVERLAP: Duration = Duration::from_secs(10);

/// A host's clocks at one moment.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Clocks {
    /// The same for all processes whose `monotonic` is the same clock.
    pub boot: Option<u64>,
    /// What the follower is told as the time.
    #[serde(with = "nanos")]
    pub monotonic: Instant,
    /// The wall clock.
    pub wall: Time,
}

/// A subscriber's place in everything that it subscribes to. It is one line of text, which every later release can read.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Bookmark {
    pub(super) lineside_bookmark: u32,
    #[serde(default)]
    pub(super) revision: u32,
    pub(super) bus: String,
    pub(super) patterns: Vec<String>,
    /// The other times here are on this monotonic clock.
    pub(super) taken: Clocks,
    /// Nothing older than this is owed.
    #[serde(with = "nanos")]
    pub(super) origin: Instant,
    /// The same by the wall clock, as that was before the first reboot. A clock that loses time in one makes `origin` too late.
    #[serde(default)]
    pub(super) origin_by_wall: Option<Time>,
    /// The live subscription had handed over, or named, all that was published before this.
    #[serde(with = "nanos")]
    pub(super) live_until: Instant,
    /// The epochs with no history that it was hearing then. That says nothing of any other.
    #[serde(default)]
    pub(super) heard: Vec<u64>,
    /// Of all the epochs that it was hearing then. Their uptimes show whether a wall clock has lost time.
    #[serde(default)]
    pub(super) births: Vec<Birth>,
    /// Those times have been carried across a reboot.
    #[serde(default)]
    pub(super) is_by_wall_clock: bool,
    /// Feeds' topics are numbered here, since members number them differently. Two feeds may have one run, so they share these.
    pub(super) next_id: u32,
    pub(super) authors: Vec<Author>,
}

#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub(super) struct Birth {
    pub epoch: u64,
    #[serde(with = "nanos")]
    pub by: Instant,
}

/// Why a bookmark cannot be used.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[error("{0}")]
pub struct BadBookmark(pub(super) String);

/// A publisher's name, or a feed's.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub(super) struct Author {
    pub name: String,
    pub is_feed: bool,
    /// When it was last heard.
    #[serde(with = "nanos")]
    pub heard_at: Instant,
    /// By its own clock, the latest birth among the lives whose history has been read.
    pub latest_birth: Option<Time>,
    /// The names of a feed's members that have been known to keep a history, the latest last.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub members: Vec<String>,
    /// For how long each of those has been unheard while another was heard.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub absences: BTreeMap<String, Duration>,
    /// In the order in which they were met.
    pub lives: Vec<Life>,
    /// The message that was handed over last.
    #[serde(default)]
    pub latest: Option<Latest>,
    /// Epochs that have been dropped from those, and were not seen to close. The latest is last.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub forgotten: Vec<u64>,
    #[serde(default, skip_serializing_if = "Refusals::is_empty")]
    pub refusals: Refusals,
}

/// The life of a message, and when it was published.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub(super) struct Latest {
    pub epoch: u64,
    #[serde(with = "nanos")]
    pub at: Instant,
}

/// An epoch, or a feed's run.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub(super) struct Life {
    pub epoch: u64,
    pub keeps_history: bool,
    /// Every wanted event up to this position has been handed over or named.
    pub floor: Option<u64>,
    /// The position before the first hole, until the topics' own numbers have shown what that held.
    pub hole_after: Option<u64>,
    /// It has had its `NewEpoch`.
    pub is_announced: bool,
    /// It has been read to its end. Unless it has closed, that is only the word of a folder, which may be a copy.
    pub is_over: bool,
    #[serde(default)]
    pub has_closed: bool,
    /// When it was last heard, or else was taken to be over.
    #[serde(default, with = "nanos")]
    pub heard_at: Instant,
    /// For the publisher's receipt: whether any of its messages has been given up.
    #[serde(default)]
    pub has_lost: bool,
    /// A time by which it had begun, if it has been heard, and otherwise the beginning of time.
    #[serde(default, with = "nanos")]
    pub born_by: Instant,
    /// A later life of its name has closed, so its topics wait for nobody.
    #[serde(default)]
    pub is_succeeded: bool,
    /// Its scope has no wanted topic. It is in the book only as a link in its folder's chain.
    #[serde(default)]
    pub is_out_of_scope: bool,
    /// A hole has had no open notice, since the topics' own numbers were to show whether it held anything.
    #[serde(default)]
    pub has_quiet_hole: bool,
    /// Open notices stand for all that is after its cursors.
    pub is_in_doubt: bool,
    /// Its history could not be read, so live messages have been handed over without what came before them.
    pub has_skipped: bool,
    /// It has dropped cursors that lay beyond its floor, so it cannot read on from there.
    pub has_forgotten: bool,
    /// In a feed: the highest number of a retirement whose cursor it has dropped. A member may publish that again.
    #[serde(default)]
    pub forgotten_through: u64,
    /// Events beyond the floor come in no order across topics, so each has its own place.
    pub cursors: FxHashMap<String, Cursor>,
    /// Whether live events follow on from what has been handed over.
    #[serde(skip)]
    pub is_joined: bool,
    /// Whether any cursor's stream has another name than its topic.
    #[serde(skip)]
    pub has_shared_streams: bool,
    /// Whether the quiet hole has had its open notice after all.
    #[serde(skip)]
    pub has_told_of_hole: bool,
    /// Whether refusals that found no room have had their notice.
    #[serde(skip)]
    pub has_told_of_refusals: bool,
    /// Whether the list of publishers has made the live subscriber pass over any of its topics, in this run of the desk.
    #[serde(skip)]
    pub has_offended: bool,
    /// For the publisher's receipt: whether this run of the desk has had any of its messages.
    #[serde(skip)]
    pub has_taken: bool,
}

/// The last event of a topic that has been handed over or named.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub(super) struct Cursor {
    pub id: u32,
    pub seq: u64,
    /// Absent if it is named as the topic.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub stream: Option<String>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub retired: Option<Retirement>,
    /// Whether the live subscriber knows the topic, and so names it in its notices.
    #[serde(skip)]
    pub is_live: bool,
    /// The last number that has come from the bookmark or a history, of which the live subscriber knows nothing.
    #[serde(skip)]
    pub read_through: u64,
}

#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub(super) struct Retirement {
    #[serde(with = "nanos")]
    pub at: Instant,
    pub is_below_floor: bool,
}

impl Life {
    /// Whether something of it may be missing, with no notice for that.
    pub fn is_unaccounted(&self) -> bool {
        self.is_unread() && !self.is_in_doubt
    }

    /// Whether its history may have something that is owed, or may lead to an earlier life that has.
    pub fn is_unread(&self) -> bool {
        !(self.is_over || self.is_joined || (self.is_out_of_scope && self.floor.is_some()))
    }

    /// Live events go on without what came before them, which has had its notice.
    pub fn skip_history(&mut self) {
        (self.is_joined, self.has_skipped, self.has_lost) = (true, true, true);
    }

    /// Whether it has a place in the order in which lives are handed over. One that has had only a notice has none.
    pub fn is_begun(&self) -> bool {
        self.floor.is_some() || self.is_announced
    }
}

impl Author {
    /// In a feed: the latest run of which the application has been told. No earlier one may follow that.
    pub fn last_run(&self) -> Option<u64> {
        self.lives.iter().filter(|it| self.is_feed && it.is_announced).map(|it| it.epoch).max()
    }

    /// Fills in what revision 0 did not keep. That also let a refused member end its feed's run, and dropped the cursors of
    /// an epoch that a copy of its folder had called over.
    fn upgrade(&mut self) {
        let (first_run, last_run) = (self.lives.iter().map(|it| it.epoch).min(), self.last_run());
        let (is_feed, count) = (self.is_feed, self.lives.len());
        // Nothing has come of these runs, and their floors may be a refused member's.
        self.lives.retain(|it| !is_feed || Some(it.epoch) <= last_run.or(first_run));
        let may_be_spoilt = !is_feed || self.lives.len() < count;
        for life in &mut self.lives {
            life.heard_at = self.heard_at;
            life.has_closed = life.is_over && !(may_be_spoilt && life.keeps_history);
            life.has_forgotten |= life.is_over && !is_feed;
        }
        // If a life was still to be read, that time may be its own, and says nothing of the backlog before it.
        let is_in_backlog = self.lives.iter().any(|it| !it.is_announced && !it.is_over);
        let latest = self.lives.iter().rfind(|it| it.is_announced && !is_in_backlog);
        self.latest = latest.map(|it| Latest { epoch: it.epoch, at: self.heard_at });
    }
}

impl Bookmark {
    /// The place of one who has had nothing yet, and is owed everything from this long ago.
    pub fn new(bus: &str, patterns: Vec<String>, now: Clocks, ago: Duration) -> Self {
        let (bus, origin) = (bus.to_owned(), now.monotonic - ago);
        Self {
            lineside_bookmark: VERSION,
            revision: REVISION,
            bus,
            patterns,
            taken: now,
            origin,
            origin_by_wall: None,
            live_until: origin,
            heard: Vec::new(),
            births: Vec::new(),
            is_by_wall_clock: false,
            next_id: 0,
            authors: Vec::new(),
        }
    }

    /// What it is a place in.
    pub fn patterns(&self) -> &[String] {
        &self.patterns
    }

    /// Fails unless it is for this bus, and these patterns in any order.
    pub fn check(&self, bus: &str, patterns: &[String]) -> Result<(), BadBookmark> {
        let has_all = |one: &[String], other: &[String]| other.iter().all(|it| one.contains(it));
        if self.bus != bus {
            Err(BadBookmark(format!("the bookmark is for the bus {:?}, and not {bus:?}", self.bus)))
        } else if !has_all(&self.patterns, patterns) || !has_all(patterns, &self.patterns) {
            let own = &self.patterns;
            Err(BadBookmark(format!(
                "the bookmark is for {own:?}; subscribe to just those, and keep another for the rest"
            )))
        } else {
            Ok(())
        }
    }

    /// Moves its times to the present clock, and gives the time from which the live subscription must begin.
    pub(super) fn bring_to(&mut self, now: Clocks) -> Instant {
        if std::mem::replace(&mut self.revision, REVISION) == 0 {
            self.authors.iter_mut().for_each(Author::upgrade);
        }
        let then = std::mem::replace(&mut self.taken, now);
        if then.boot.is_none() || then.boot != now.boot || then.monotonic > now.monotonic {
            self.carry_across_reboot(then, now);
        }
        self.origin.max(self.live_until - if self.is_by_wall_clock { WALL_CLOCK_MARGIN } else { MARGIN })
    }

    /// By how much the time away was taken too short, if this epoch's birth shows that a rewind to this time misses something.
    pub(super) fn shortfall(&self, epoch: u64, born_by: Instant, rewound_to: Instant) -> Option<Duration> {
        let short = self.births.iter().filter(|_| self.is_by_wall_clock).find(|it| it.epoch == epoch)?.by - born_by;
        (short > self.live_until - MARGIN - rewound_to).then_some(short)
    }

    fn carry_across_reboot(&mut self, then: Clocks, now: Clocks) {
        self.is_by_wall_clock = true;
        self.origin_by_wall.get_or_insert(then.wall.saturating_sub((then.monotonic - self.origin).as_nanos() as u64));
        let away = Duration::from_nanos(now.wall.saturating_sub(then.wall));
        let shift = |at: &mut Instant| *at = now.monotonic - away - (then.monotonic - *at);
        [&mut self.origin, &mut self.live_until].into_iter().for_each(shift);
        self.births.iter_mut().for_each(|it| shift(&mut it.by));
        for author in &mut self.authors {
            shift(&mut author.heard_at);
            author.latest.iter_mut().for_each(|it| shift(&mut it.at));
            author.lives.iter_mut().for_each(|it| shift(&mut it.heard_at));
            author.lives.iter_mut().filter(|it| it.born_by > Instant::default()).for_each(|it| shift(&mut it.born_by));
            let cursors = author.lives.iter_mut().flat_map(|it| it.cursors.values_mut());
            cursors.filter_map(|it| it.retired.as_mut()).for_each(|it| shift(&mut it.at));
        }
        // A wall clock that has been set back says nothing of the time away.
        if now.wall < then.wall {
            (self.origin, self.live_until) = Default::default();
        }
    }

    /// Its names go into events, and its numbers into sums.
    fn is_sound(&self) -> bool {
        let is_sound = |(name, cursor): (&String, &Cursor)| {
            cursor.stream.iter().chain([name]).all(|it| topic::check_topic(it).is_ok())
        };
        let has_sound_lives = |author: &Author| author.lives.iter().all(|it| it.cursors.iter().all(is_sound));
        let refusals = self.authors.iter().flat_map(|it| &it.refusals.0);
        let mut refused = refusals.flat_map(|(topic, ranges)| ranges.iter().map(|it| &it.stream).chain([topic]));
        self.patterns.iter().all(|it| topic::check_pattern(it).is_ok())
            && self.authors.iter().all(|it| it.refusals.0.values().all(|it| !it.is_empty()))
            && refused.all(|it| topic::check_topic(it).is_ok())
            && self.authors.iter().all(|it| topic::check_name(&it.name).is_ok() && has_sound_lives(it))
    }
}

impl fmt::Display for Bookmark {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let json = serde_json::to_string(self).map_err(|_| fmt::Error)?;
        write!(f, "{json} {:016x}", xxhash_rust::xxh3::xxh3_64(json.as_bytes()))
    }
}

impl FromStr for Bookmark {
    type Err = BadBookmark;

    fn from_str(text: &str) -> Result<Self, BadBookmark> {
        #[derive(Deserialize)]
        struct Version {
            lineside_bookmark: u32,
        }
        let bad = |why: &str| BadBookmark(format!("this is no bookmark, or it is damaged: {why}"));
        let (json, sum) = text.trim().rsplit_once(' ').ok_or_else(|| bad("it has no checksum"))?;
        if u64::from_str_radix(sum, 16) != Ok(xxhash_rust::xxh3::xxh3_64(json.as_bytes())) {
            return Err(bad("its checksum is wrong"));
        }
        if serde_json::from_str::<Version>(json).is_ok_and(|it| it.lineside_bookmark > VERSION) {
            return Err(BadBookmark("a later release wrote this bookmark; use that release".to_owned()));
        }
        serde_json::from_str(json).ok().filter(Self::is_sound).ok_or_else(|| bad("its fields are wrong"))
    }
}

mod nanos {
    use lineside_proto::Instant;
    use serde::{Deserialize, Deserializer, Serializer};

    pub fn serialize<S: Serializer>(at: &Instant, to: S) -> Result<S::Ok, S::Error> {
        to.serialize_u64(at.as_nanos())
    }

    pub fn deserialize<'a, D: Deserializer<'a>>(from: D) -> Result<Instant, D::Error> {
        u64::deserialize(from).map(Instant::from_nanos)
    }
}
