//! What a watching application sees.

use std::time::Duration;

use lineside_proto::{Deafness, Epoch, PathFault, Seq, SubscriptionId};

/// Names a watch.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct WatchId(pub u64);

impl WatchId {
    pub(super) fn subscription(self) -> SubscriptionId {
        SubscriptionId(self.0)
    }
}

/// Which watch an update is for, and which stream it is about. A stream's keys outlive its publisher's restarts, so an
/// application files them under `publisher` and `topic`, and not under `epoch`.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Origin<'a> {
    /// Watches that overlap are each told everything.
    pub watch: WatchId,
    /// The publisher's name.
    pub publisher: &'a str,
    /// The life of it that the values are from.
    pub epoch: Epoch,
    /// The topic's name.
    pub topic: &'a str,
}

/// The next thing to do to a picture of the state. Later versions may add kinds, which an application can skip.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
#[non_exhaustive]
#[allow(missing_docs, reason = "each variant explains its fields")]
pub enum Update<'a> {
    /// A key has this value. `seq` is the change's number. It has none if it is one step of several to a whole state.
    Put { origin: Origin<'a>, key: &'a str, value: &'a [u8], seq: Option<Seq> },
    /// A key is gone. `seq` is as for a put.
    Delete { origin: Origin<'a>, key: &'a str, seq: Option<Seq> },
    /// The updates so far add up to exactly what the publisher had after change `seq`, and each numbered one keeps it so.
    InStep { origin: Origin<'a>, seq: Seq },
    /// Changes have been missed. The keys keep their last values, until the differences are told and then `InStep`.
    OutOfDate { origin: Origin<'a>, cause: Lapse },
    /// The stream is no more, and its keys have been deleted: its publisher retired it, came back without it, or was forgotten.
    Removed { origin: Origin<'a> },
    /// The stream cannot be shown to be within `behind_after` of the present. This and `Fresh` overtake the rest.
    Stale { origin: Origin<'a> },
    /// It can again. Every stream begins so.
    Fresh { origin: Origin<'a> },
    /// Every stream of the watch is in step, and these are all its publishers, by name. It is told again if they change.
    Synced { watch: WatchId, publishers: &'a [String] },
    /// That no longer holds.
    Unsynced { watch: WatchId },
    /// A publisher that the watch may need speaks another wire format, so none of its keys can be had.
    Unreadable { watch: WatchId, publisher: &'a str },
    /// A member of one of the watch's feeds has died, closed, hung or lost its source, or cannot be heard. Another is live.
    MemberLost { watch: WatchId, member: &'a str },
    /// A member of that name is live again.
    MemberBack { watch: WatchId, member: &'a str },
    /// After the change numbered `seq`, this member's keys were not another's. It is told once a second at most for a topic.
    MemberDiffers { watch: WatchId, member: &'a str, topic: &'a str, seq: Seq },
    /// `publishers_file` does not let this publisher, on this host, publish a topic that some watch selects. It is told once.
    Offender { watch: WatchId, publisher: &'a str, host: &'a str, topic: &'a str },
    /// One of two LANs no longer joins this desk and a publisher well. Nothing is lost while the other does.
    LanDown { watch: WatchId, publisher: &'a str, interface: &'a str, fault: PathFault },
    /// That path works again.
    LanUp { watch: WatchId, publisher: &'a str, interface: &'a str },
}

impl Update<'_> {
    /// For bindings: which watch it is for.
    #[doc(hidden)]
    pub fn watch(&self) -> WatchId {
        use Update::*;
        match *self {
            Put { origin, .. } | Delete { origin, .. } | InStep { origin, .. } | OutOfDate { origin, .. } => {
                origin.watch
            }
            Removed { origin } | Stale { origin } | Fresh { origin } => origin.watch,
            Synced { watch, .. } | Unsynced { watch } | Unreadable { watch, .. } | Offender { watch, .. } => watch,
            MemberLost { watch, .. } | MemberBack { watch, .. } | MemberDiffers { watch, .. } => watch,
            LanDown { watch, .. } | LanUp { watch, .. } => watch,
        }
    }
}

/// Why a stream is out of date.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
#[non_exhaustive]
pub enum Lapse {
    /// Some changes left the publisher's window before they could be fetched, or the desk had no room for them.
    Loss,
    /// The publisher has closed or been unheard for a window, or another life has taken its name.
    EpochEnded,
    /// The publisher has retired the topic. Nothing has been missed: its keys are deleted next, and then it is `Removed`.
    Retired,
}

/// What the subscriber has said of times in which it heard no publisher.
#[derive(Debug, Clone, Copy, Default)]
pub struct Hearing {
    /// Why it hears none now.
    pub deafness: Option<Deafness>,
    /// How many such times could have hidden a whole life.
    pub blackouts: u64,
}

/// Which changes an application is told of.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Pace {
    /// All, in order.
    Every,
    /// When it asks, the latest value of each key that has changed since it last did.
    Latest,
}

/// How far a watch can be trusted at this moment.
#[derive(Debug, Clone, PartialEq, Eq)]
#[non_exhaustive]
pub struct Status {
    /// As between `Synced` and `Unsynced`.
    pub is_complete: bool,
    /// No stream of it lags by `behind_after` or more, nor does the list of its topics. If it expects nobody, some
    /// publisher has been heard.
    pub is_fresh: bool,
    /// The greatest lag of those, but for streams whose publishers have ended.
    pub lag: Duration,
    /// Those whose streams are all in step, and who are heard and have not closed.
    pub publishers: Vec<String>,
    /// Those that are expected or have a stream here, and are not among the others. A watch that expects nobody also
    /// waits for each of the `peers` from which no publisher has answered, such as `peer:feed1`.
    pub waiting_for: Vec<String>,
}

impl Status {
    /// In `waiting_for`, this comes before the name of one of the `peers` from which no publisher has answered.
    pub const PEER_PREFIX: &str = "peer:";
}

/// One publisher's value for a key.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
#[non_exhaustive]
pub struct Entry<'a> {
    /// Whose it is.
    pub publisher: &'a str,
    /// Its topic.
    pub topic: &'a str,
    /// Its key.
    pub key: &'a str,
    /// The last value known.
    pub value: &'a [u8],
    /// Its stream is in step and fresh, and it is not disputed.
    pub is_live: bool,
    /// Another publisher of the topic has another value for the key, or has deleted it, and is live or spoke later. On a
    /// feed's topic, a live member's keys are not the same as these.
    pub is_disputed: bool,
}

/// A delete that a snapshot has shown. No update tells of it, unless the desk had the key from that publisher.
#[derive(Debug, Clone)]
pub struct EarlierDelete {
    /// The name of the publisher that deleted it.
    pub publisher: String,
    /// That publisher's epoch.
    pub epoch: Epoch,
    /// The key.
    pub key: String,
    /// How long ago that was.
    pub age: std::time::Duration,
}
