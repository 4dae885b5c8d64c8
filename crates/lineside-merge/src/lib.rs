//! Merges the members of a feed by position in their source.
//!
//! A feed's source is one log, and every event in it has a [`Position`]. A *member* is a publisher that reads the log
//! and publishes it. Members state only facts about the log: "this topic has this event, and none since that position".
//! A fact stays true however late or often it arrives, and whoever sent it. So a subscriber needs one cursor for each
//! topic, and no clock ever decides where an event belongs.
//!
//! - A member keeps a [`Ledger`], which checks the application's numbers and writes the [`Pledge`] for its heartbeats.
//! - A subscriber keeps a [`Merge`] for each feed, which turns all members' records and pledges into [`Event`]s.
//!
//! Time is an argument: a `Duration` since any fixed moment at a subscriber, and the uptime at a member.

#![forbid(unsafe_code)]

mod event;
mod ledger;
mod merge;
mod pledge;
mod position;
mod table;

pub use event::{Basis, Cause, Event, Kind, MemberId, Record, Sink, Subject, SubscriptionId};
pub use ledger::{Ledger, LedgerError};
pub use merge::{Config, LimitReached, Merge, NotTaken, Rights};
pub use pledge::{Lease, Located, MAX_SPANS, Pledge, Span};
pub use position::Position;
pub use table::TopicKey;
