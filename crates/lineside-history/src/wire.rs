//! What a subscriber asks of a publisher's history, and the answers.

use std::io;

use serde::{Deserialize, Serialize};

use crate::format::{Block, Follows, Place, Time, Topic};

/// One connection, as the subscriber sees it. A call blocks for as long as the publisher shows that it is working.
/// Once one has failed, so does every later one.
pub trait Connection: Send {
    /// Sends a request.
    fn ask(&mut self, request: &Request) -> io::Result<()>;
    /// Takes the next reply.
    fn reply(&mut self) -> io::Result<Reply>;
}

/// A connection begins with `Hello`.
#[derive(Debug, Clone, Serialize, Deserialize)]
#[allow(missing_docs)]
pub enum Request {
    /// The answer is a greeting. With `changed_after` that has only the present life, and its topics that have moved since.
    Hello { patterns: Vec<String>, changed_after: Option<u64> },
    /// The answer is a position up to which all events are older than this time.
    Locate { epoch: u64, time: Time },
    /// The answer is blocks with no hole between them, and then `Stop`.
    Read { epoch: u64, after: u64, through: u64 },
}

/// See [`Request`].
#[derive(Debug, Clone, Serialize, Deserialize)]
#[allow(missing_docs)]
pub enum Reply {
    Greeting(Greeting),
    Position(u64),
    Block(Block),
    /// If it has stopped at a hole, the position after which it has more.
    Stop(Option<u64>),
    /// It has no room for another reader.
    Busy,
}

/// A history, as of one moment. That is after any message that the subscriber had received before it asked.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Greeting {
    /// The epoch of the process that answers.
    pub process: u64,
    /// Its clock.
    pub now: Time,
    /// Oldest first. The last is that of the process.
    pub lives: Vec<LifeSummary>,
    /// The epochs of the processes that wrote them.
    pub processes: Vec<u64>,
    /// The latest event of each wanted topic of that life, by topic id.
    pub topics: Vec<TopicSummary>,
    /// Topics whose latest event is no later than this position may be missing from those.
    pub topics_after: u64,
}

/// An epoch, or a member's run.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
#[allow(missing_docs)]
pub struct LifeSummary {
    pub epoch: u64,
    pub born_at: Time,
    pub follows: Follows,
    /// The last place that is known.
    pub through: Place,
    /// Whether it is known to have ended there.
    pub is_final: bool,
}

/// A topic, with its latest event.
#[derive(Debug, Clone, Serialize, Deserialize)]
#[allow(missing_docs)]
pub struct TopicSummary {
    pub topic: Topic,
    pub position: u64,
    pub is_retired: bool,
}
