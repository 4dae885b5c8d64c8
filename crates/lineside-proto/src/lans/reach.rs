//! Which of a publisher's desks each LAN reaches.

use std::net::{Ipv4Addr, SocketAddrV4};

use super::peer::Peer;

/// What one of a publisher's two LANs is to its desks.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Reach {
    /// No desk is heard on it.
    #[default]
    Nobody,
    /// Each that is, is heard on the other too.
    Shared,
    /// Some desk has no other way at present.
    Sole,
    /// Some desk is on no other LAN.
    Only,
}

/// What each LAN is to these desks. `subnet_of` says which LAN an address is on, where the address shows that.
pub(super) fn of_desks(
    desks: &[(&SocketAddrV4, &Peer)],
    has_sent_all: [bool; 2],
    subnet_of: impl Fn(Ipv4Addr) -> Option<usize>,
) -> [Reach; 2] {
    let mut reach = [Reach::Nobody; 2];
    let on_both = || desks.iter().map(|it| it.1).filter(|it| it.claims.is_some());
    let failed_for = [0, 1].map(|lan| on_both().map(|it| it.cut_off_for[lan]).filter(|&it| it > 0).min());
    for &(name, peer) in desks {
        if let Some(lan) = peer.claims.is_none().then(|| subnet_of(*name.ip())).flatten() {
            reach[lan] = Reach::Only;
            continue;
        }
        let is_on = |lan: usize| peer.is_reached_by(lan, has_sent_all);
        // A desk that has been quiet since before a LAN failed for another may be paused, and shows nothing of that LAN.
        let is_unproven = |lan: usize| failed_for[lan].is_some_and(|reviews| peer.quiet_for > reviews + 1);
        for lan in (0..2).filter(|&lan| is_on(lan) && !(is_on(1 - lan) && is_unproven(lan))) {
            reach[lan] = reach[lan].max(if is_on(1 - lan) { Reach::Shared } else { Reach::Sole });
        }
    }
    reach
}
