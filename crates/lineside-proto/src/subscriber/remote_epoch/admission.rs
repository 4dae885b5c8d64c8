//! What the list of who may publish what has decided about an epoch.

use std::net::Ipv4Addr;
use std::sync::Arc;

use crate::Rights;
use crate::rights::Entitlement;
use crate::scope::Scope;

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

/// What narrows the topics that an epoch could have.
#[derive(Debug, Default)]
pub(super) struct Concern {
    pub scope: Scope,
    /// The desk's list, and the addresses by which that judges the epoch.
    pub rights: Option<(Arc<Rights>, [Ipv4Addr; 2])>,
    /// Whether any subscription, past or present, could select a topic of the epoch. It is `None` until worked out.
    pub is_wanted: Option<bool>,
    /// At a desk that has a list and reads histories.
    pub entitlement: Option<Entitlement>,
}

impl Concern {
    pub fn is_narrowed(&self) -> bool {
        self.scope.is_stated() || self.rights.is_some()
    }
}
