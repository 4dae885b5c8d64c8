//! What the list of who may publish what has decided about an epoch.

use std::net::Ipv4Addr;

#[derive(Debug, Default)]
pub(in crate::subscriber) struct Admission {
    /// It has a subscribed topic that it may not publish.
    pub offends: bool,
    /// Another epoch of its name has a wanted topic that this one may not publish.
    pub is_outranked: bool,
    /// It has moved to an address that lacks a right which it had.
    pub is_estranged: bool,
    /// Until it answers: whether the list denies it all that is wanted, and for which hosts and how many subscriptions.
    pub(super) forecast: Option<(bool, [Ipv4Addr; 2], u64)>,
}
