//! A publisher that a new desk has known only by a forwarded heartbeat.

use std::net::SocketAddrV4;

use crate::Epoch;

#[derive(Debug)]
pub struct Awaited {
    pub epoch: Epoch,
    /// Its address and its carrier's slot, until it has been knocked at. That waits for the carrier to answer.
    pub lead: Option<(SocketAddrV4, usize)>,
}
