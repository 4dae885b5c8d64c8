//! What an application tells its checker, and what it is told back.

use lineside_workload::Nanos;
use serde::{Deserialize, Serialize};

/// The stream of a notice that stands for topics whose names never came.
pub(super) const UNNAMED: &str = ">";

/// A message, as the application got it.
#[derive(Clone, Copy, Debug)]
pub struct Delivery<'a> {
    /// The publisher's name.
    pub publisher: &'a str,
    /// Its epoch.
    pub epoch: u64,
    /// The topic's name.
    pub topic: &'a str,
    /// The message's number in its stream.
    pub seq: u64,
    /// Its bytes.
    pub payload: &'a [u8],
    /// How old the bus said that it was.
    pub age: Nanos,
}

/// One declaration of a topic's name, as the application was told it.
#[derive(Clone, Copy, Debug)]
pub struct Declaration<'a> {
    /// The publisher's name.
    pub publisher: &'a str,
    /// Its epoch.
    pub epoch: u64,
    /// The topic's name.
    pub topic: &'a str,
    /// A later declaration in the epoch has a higher one.
    pub id: u32,
}

/// A loss notice, as the application got it.
#[derive(Clone, Copy, Debug)]
pub struct Notice<'a> {
    /// The publisher's name.
    pub publisher: &'a str,
    /// Its epoch.
    pub epoch: u64,
    /// The stream's name, which is its topic's.
    pub stream: &'a str,
    /// The first number lost.
    pub first: u64,
    /// The last, or None for all the rest of the epoch.
    pub last: Option<u64>,
}

/// Running totals, for a live display.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Progress {
    /// Messages.
    pub delivered: u64,
    /// Loss notices.
    pub notices: u64,
    /// Violations that the subscriber could see for itself.
    pub violations: u64,
    /// That of the last message.
    pub latest_latency: Nanos,
}
