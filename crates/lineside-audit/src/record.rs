//! The evidence: what each client did and saw, and what was done to it.

use std::fs::File;
use std::io::{self, BufWriter, Write};
use std::path::Path;
use std::time::Duration;

use nix::time::{ClockId, clock_gettime};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

/// A length of time, or a time since the run began.
pub type Micros = i64;
/// A millisecond.
pub const MS: Micros = 1_000;
/// A second.
pub const SECOND: Micros = 1_000_000;
/// The window that the promises name, which the clients get by default.
pub const WINDOW: Micros = 10 * SECOND;

/// The machine's monotonic clock, which all its processes share.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Clock {
    origin: Micros,
}

impl Clock {
    /// A clock that reads 0 now.
    pub fn start() -> Self {
        Self { origin: Self { origin: 0 }.now() }
    }

    /// The time since the start.
    pub fn now(self) -> Micros {
        let time = clock_gettime(ClockId::CLOCK_MONOTONIC).expect("Linux has a monotonic clock");
        Duration::from(time).as_micros() as Micros - self.origin
    }

    /// Returns at once if that time has passed.
    pub fn sleep_until(self, time: Micros) {
        std::thread::sleep(duration(time - self.now()));
    }
}

/// Zero for a negative length.
pub fn duration(length: Micros) -> Duration {
    Duration::from_micros(length.max(0) as u64)
}

/// One line of a client's record.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Line<'a> {
    /// When it was so.
    pub at: Micros,
    /// What was so.
    #[serde(borrow)]
    pub fact: Fact<'a>,
}

/// A call, its result, or an event. The fields are the public API's.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[allow(missing_docs)]
pub enum Fact<'a> {
    Opened(Source<'a>),
    Declared {
        stream: &'a str,
        topic: &'a str,
    },
    /// On disk before `publish` is called, so that a crash cannot leave a message that nobody recorded.
    Offered {
        stream: &'a str,
        topic: &'a str,
        digest: u64,
        bytes: usize,
    },
    Accepted {
        seq: u64,
    },
    RefusedAsFull,
    Closing,

    Subscribing {
        pattern: &'a str,
        rewind: Micros,
    },
    Subscribed,
    Unsubscribed {
        pattern: &'a str,
    },
    Message {
        source: Source<'a>,
        stream: &'a str,
        topic: &'a str,
        seq: u64,
        digest: u64,
        /// As of a moment no earlier than the line's own.
        age: Option<Micros>,
    },
    Loss {
        source: Source<'a>,
        stream: &'a str,
        first: u64,
        last: Option<u64>,
        is_expired: bool,
    },
    /// A notice of what a rewind asked for too late to have it in order.
    Overtaken {
        source: Source<'a>,
        stream: &'a str,
        first: u64,
        last: u64,
    },
    Told(News, Source<'a>),

    /// One of the process's threads could have run since then, and was not let.
    Starved {
        since: Micros,
    },
    Counter {
        name: &'a str,
        value: u64,
    },
    Finished,
    /// A feed's `has_twin` has become true.
    HasTwin,

    /// The events that follow came from a poll that was called now.
    Polled,
    Behind {
        topic: &'a str,
    },
    Current {
        topic: &'a str,
    },
    Deaf {
        is_other_key: bool,
    },
    Hearing,
    /// What `freshness` answered, when asked no earlier than the line's time.
    Asked {
        topic: &'a str,
        lag: Option<Micros>,
        is_behind: bool,
    },
    /// The application has been at work on one message since then.
    Worked {
        since: Micros,
    },

    /// The next offer changes this key. Its digest is the entry's, or 0 for a delete.
    Changing {
        key: &'a str,
    },
    /// On disk before `mark_complete` is called.
    Completing,
    /// Names have spaces between them.
    Watching {
        may_skip: bool,
        expected: &'a str,
    },
    Updated {
        source: Source<'a>,
        topic: &'a str,
        step: Step<'a>,
    },
    Synced {
        publishers: &'a str,
    },
    /// A poll that was called no earlier than this has had all its updates written down.
    Drawn {
        since: Micros,
    },
    /// The digests of a topic's entries that a lookup called live, joined by exclusive or.
    LookedUp {
        since: Micros,
        topic: &'a str,
        sum: u64,
    },
    Blackout {
        length: Micros,
    },
}

/// An update to one stream of keyed state.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[allow(missing_docs)]
pub enum Step<'a> {
    /// A put, or a delete if the digest is 0.
    Change {
        key: &'a str,
        digest: u64,
        seq: Option<u64>,
    },
    InStep {
        seq: u64,
    },
    OutOfDate {
        is_loss: bool,
    },
    Removed,
    Stale,
    Fresh,
}

/// Stands for a key and its value together.
pub fn entry_digest(key: &str, value: &[u8]) -> u64 {
    xxh3_64_with_seed(value, xxh3_64(key.as_bytes()))
}

/// One life of a publisher.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[allow(missing_docs)]
pub struct Source<'a> {
    pub publisher: &'a str,
    pub epoch: u64,
}

/// The events that are about a whole epoch.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[allow(missing_docs)]
pub enum News {
    NewEpoch,
    Silent,
    Back,
    Closed,
    NameConflict,
    Unicast,
    Multicast,
}

/// Writes a record, for all of a process's threads.
pub struct Recorder(Mutex<BufWriter<File>>);

impl Recorder {
    /// An empty record.
    pub fn create(path: &Path) -> io::Result<Self> {
        Ok(Self(Mutex::new(BufWriter::with_capacity(1 << 16, File::create(path)?))))
    }

    /// Adds a line. A client that cannot keep its record has no reason to go on.
    pub fn note(&self, at: Micros, fact: Fact<'_>) {
        postcard::to_io(&Line { at, fact }, &mut *self.0.lock()).expect("the record can be written");
    }

    /// Puts what has been noted beyond the reach of SIGKILL.
    pub fn flush(&self) {
        self.0.lock().flush().expect("the record can be written");
    }
}

/// The lines of a record, less a last one that a crash cut short.
pub fn parse(bytes: &[u8]) -> postcard::Result<Vec<Line<'_>>> {
    parse_whole_lines(bytes).map(|(lines, _)| lines)
}

/// The same, with the bytes of an unfinished last line.
pub(crate) fn parse_whole_lines(mut bytes: &[u8]) -> postcard::Result<(Vec<Line<'_>>, &[u8])> {
    let mut lines = Vec::new();
    loop {
        match postcard::take_from_bytes(bytes) {
            Ok((line, rest)) => {
                lines.push(line);
                bytes = rest;
            }
            Err(postcard::Error::DeserializeUnexpectedEnd) => return Ok((lines, bytes)),
            Err(error) => return Err(error),
        }
    }
}

/// Who takes part in a run, and what befalls them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize, clap::ValueEnum)]
pub enum Scene {
    /// A few dozen clients, each with troubles of its own.
    #[default]
    Medley,
    /// Many desks that all miss the same messages, and get them on shadows.
    Crowd,
    /// The same on very few groups, with each harm timed to strike while the crowd is catching up.
    CatchUp,
    /// The crowd on a link with little room to spare.
    TightCrowd,
    /// Applications that cannot keep up, and desks that hear nobody.
    Slow,
    /// Keyed state, and desks that watch it.
    State,
    /// Desks that multicast does not reach.
    Unicast,
    /// A family of short cases: clients of the C API, one narrow link and one fault.
    Narrow,
}

/// The narrow link of [`Scene::Narrow`].
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Bottleneck {
    /// Its rate, where the feed's wire rate is 100.
    pub width_percent: i64,
    /// How long its full queue takes to drain.
    pub queue: Micros,
}

impl Bottleneck {
    /// Twice backlog / spare capacity, and a second, after an outage of this length. `None` if even all the spare
    /// capacity could not clear the backlog before it left the window.
    pub fn time_to_be_current(self, outage: Micros) -> Option<Micros> {
        let least = outage * 100 / (self.width_percent - 100);
        (least.max(outage) < WINDOW).then_some(2 * least + SECOND)
    }
}

/// What the stage did in one run.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Run {
    /// The desks to which packets are played again after their key has been replaced, and when it is retired.
    #[serde(default)]
    pub hear_retired_key: Vec<(String, Micros)>,
    /// The longest that the stage was late in starting a node.
    #[serde(default)]
    pub latest_start: Micros,
    /// Decides what it must have put the bus through.
    #[serde(default)]
    pub scene: Scene,
    /// Whether the bus had a key.
    pub is_keyed: bool,
    /// Every process that was started.
    pub lives: Vec<Life>,
    /// Every fault but those that end a life.
    pub faults: Vec<Fault>,
    /// Those that the bus must find a way round, so that they excuse only their beginning.
    #[serde(default)]
    pub detours: Vec<Fault>,
    /// Datagrams on a tapped cable in which a message could be read.
    pub legible_datagrams: u64,
    /// In a scene that is judged by the width of one link.
    #[serde(default)]
    pub bottleneck: Option<Bottleneck>,
    /// What that link carried, framing included, from when all desks had begun until the feed ended.
    #[serde(default)]
    pub carried_bits_per_s: Option<u64>,
}

/// One process.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Life {
    /// The part that it plays. A restart begins a new life of the same node.
    pub node: String,
    /// The name of its record's file.
    pub record: String,
    /// Whether it publishes or subscribes.
    pub is_feed: bool,
    /// It lacks the key, or is on another bus, so nothing may pass between it and the others.
    pub is_stranger: bool,
    /// Its `window_bytes` if it is a feed, or else its `held_bytes`.
    pub memory_cap: usize,
    /// It was not running before then.
    #[serde(default)]
    pub started: Micros,
    /// It was running until then.
    pub ending: Micros,
    /// It was gone by then.
    pub ended: Micros,
    /// Or else it was asked to close.
    #[serde(default)]
    pub was_killed: bool,
    /// Why, if it ended other than as it was told to.
    pub failure: Option<String>,
}

/// A fault. Making and lifting one takes a while, so each has two times.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Fault {
    /// Whom it struck.
    pub nodes: Vec<String>,
    /// What it did.
    pub harm: Harm,
    /// It was not in force outside these times.
    pub at_most: (Micros, Micros),
    /// It was in force between these.
    pub at_least: (Micros, Micros),
}

/// What a fault does to a node.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Harm {
    /// SIGSTOP.
    Pause,
    /// Its cable carries nothing.
    Cut,
    /// Nothing reaches it.
    Deaf,
    /// Nothing leaves it.
    Mute,
    /// Its interface is down.
    Unplugged,
    /// It loses two packets in five, each way.
    Lossy,
    /// Its port is far slower than its feeds.
    Congested,
    /// Its application takes longer over each message than its feeds leave it.
    Slow,
    /// No multicast reaches it.
    NoMulticast,
    /// No packet of over 1,280 bytes reaches it or leaves it.
    Tunnel,
    /// SIGKILL, and a new life afterwards.
    Kill,
    /// A clean end, and a new life afterwards.
    Close,
    /// Not a fault of the plan: the machine kept the stage from passing on its packets.
    Starved,
}
