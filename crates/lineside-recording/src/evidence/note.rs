//! The lines that a writer adds to what it was handed. A replay does not print them.

use std::time::Duration;

use lineside_proto::Loss;
use serde::{Deserialize, Serialize};

/// Why messages may be late or missing.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Cause {
    /// A topic was `Behind`.
    Behind,
    /// `>` was `Behind`, for a publisher that may have had topics of this pattern.
    Unnamed,
    /// The state of a publisher's topic was stale or out of date.
    Stale,
    /// A watch lacked some of its state.
    Incomplete,
    /// No publisher was heard.
    Deaf,
    /// The recorder or the application was not taking events.
    Paused,
    /// One of `peers` had not answered.
    UnansweredPeer,
    /// A notice of loss.
    Lost,
    /// A publisher had been unheard for over a window, and had no successor.
    Unheard,
    OtherKey,
    /// The host was off the network, and no known publisher lived through that time.
    CutOff,
}

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
#[serde(tag = "event", rename_all = "snake_case")]
pub enum Note {
    /// A doubt began `ago_us` before this line. If it has no length, it stands.
    Doubt {
        cause: Cause,
        /// Tells apart the doubts that stand for one cause.
        #[serde(default, skip_serializing_if = "String::is_empty")]
        subject: String,
        /// The patterns within which it lies.
        topics: Vec<String>,
        /// Whether messages may be missing for good, and not only late.
        is_loss: bool,
        ago_us: u64,
        #[serde(default, skip_serializing_if = "Option::is_none")]
        length_us: Option<u64>,
    },
    DoubtEnded {
        cause: Cause,
        #[serde(default, skip_serializing_if = "String::is_empty")]
        subject: String,
    },
    /// The next notice of loss concerns only these patterns.
    LossTopics { topics: Vec<String> },
    /// A desk subscribed with a rewind `ago_us` before this line. `earlier` has those of its patterns that overlap the new one.
    Rewind { pattern: String, earlier: Vec<String>, ago_us: u64 },
    /// A subscription or a watch has ended, and these patterns remain.
    Unsubscribed { remaining: Vec<String> },
    /// From here on, the wall clock is so far ahead of the time at which a file started plus `at_us`.
    Clock { ahead_us: i64 },
}

impl Note {
    pub const EVENTS: [&str; 6] = ["doubt", "doubt_ended", "loss_topics", "rewind", "unsubscribed", "clock"];

    /// A doubt about one pattern, which began so long ago and stands.
    pub fn standing(cause: Cause, pattern: &str, ago: Duration) -> Self {
        let is_loss = matches!(cause, Cause::Lost | Cause::Unheard | Cause::OtherKey | Cause::CutOff);
        let (subject, topics) = (pattern.to_owned(), vec![pattern.to_owned()]);
        Self::Doubt { cause, subject, topics, is_loss, ago_us: ago.as_micros() as u64, length_us: None }
    }

    /// A doubt about all topics, which began so long ago and has just ended.
    pub fn past(cause: Cause, ago: Duration) -> Self {
        Self::standing(cause, Loss::UNNAMED, ago).ended_before(Duration::ZERO)
    }

    /// The same doubt, if it ended so long ago.
    pub(super) fn ended_before(mut self, ago: Duration) -> Self {
        if let Self::Doubt { ago_us, length_us, .. } = &mut self {
            *length_us = Some(ago_us.saturating_sub(ago.as_micros() as u64));
        }
        self
    }

    pub fn ended(cause: Cause, pattern: &str) -> Self {
        Self::DoubtEnded { cause, subject: pattern.to_owned() }
    }
}
