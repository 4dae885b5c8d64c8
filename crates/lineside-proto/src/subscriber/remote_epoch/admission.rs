//! What the list of who may publish what has decided about an epoch.

use super::concern::Concern;

#[derive(Debug, Default)]
pub(in crate::subscriber) struct Admission {
    /// It has a subscribed topic that it may not publish.
    pub offends: bool,
    /// Another epoch of its name has a wanted topic that this one may not publish.
    pub is_outranked: bool,
    /// It has moved to an address that lacks a right which it had.
    pub is_estranged: bool,
    pub(super) concern: Concern,
}
