//! Does a multicast router's work for the subscribers that have none, or whose path takes only short datagrams.
//!
//! It sees finished datagrams only, so lanes, parity and fetches know nothing of it. The `roster` says who gets
//! `copies`, by the `prices` of their lanes, and the `splitter` cuts up what would not pass.

mod copies;
mod fillers;
mod prices;
mod roster;
mod splitter;

pub(super) use self::copies::Copies;
pub(super) use self::fillers::Fillers;
pub(super) use self::roster::Roster;
pub(super) use self::splitter::Splitter;
