//! Does a multicast router's work for the subscribers that have none.
//!
//! It sees finished datagrams only, so lanes, parity and fetches know nothing of it. The `roster` says who gets
//! `copies`, by the `prices` of their lanes.

mod copies;
mod prices;
mod roster;
mod shares;

pub(super) use self::copies::Copies;
pub(super) use self::roster::Roster;
