//! Which of a publisher's desks each LAN reaches.

use std::net::{Ipv4Addr, SocketAddrV4};

use super::Lans;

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

impl Lans {
    /// A desk's word that a LAN loses datagrams counts against it only if this process has lately sent them all there.
    pub fn note_sent_all(&mut self, has_sent_all: [bool; 2]) {
        self.has_sent_all = has_sent_all;
    }

    /// What each LAN is to those of these peers that are on other hosts. One that is on a single LAN may have its
    /// requests routed by the other, so `subnet_of` says which it is on, where its address shows that.
    pub fn reach(
        &self,
        peers: impl Iterator<Item = SocketAddrV4>,
        subnet_of: impl Fn(Ipv4Addr) -> Option<usize>,
    ) -> [Reach; 2] {
        let mut reach = [Reach::Nobody; 2];
        let is_local =
            |name: &SocketAddrV4| self.label.is_some_and(|own| own.addresses.iter().any(|it| it.ip() == name.ip()));
        let desks = Vec::from_iter(peers.filter(|it| !is_local(it)).filter_map(|name| self.peers.get_key_value(&name)));
        let on_both = || desks.iter().map(|it| it.1).filter(|it| it.claims.is_some());
        let failed_for = [0, 1].map(|lan| on_both().map(|it| it.cut_off_for[lan]).filter(|&it| it > 0).min());
        for &(name, peer) in &desks {
            if let Some(lan) = peer.claims.is_none().then(|| subnet_of(*name.ip())).flatten() {
                reach[lan] = Reach::Only;
                continue;
            }
            let is_on = |lan: usize| peer.is_reached_by(lan, self.has_sent_all);
            // A desk that has been quiet since before a LAN failed for another may be paused, and shows nothing of that LAN.
            let is_unproven = |lan: usize| failed_for[lan].is_some_and(|reviews| peer.quiet_for > reviews + 1);
            for lan in (0..2).filter(|&lan| is_on(lan) && !(is_on(1 - lan) && is_unproven(lan))) {
                reach[lan] = reach[lan].max(if is_on(1 - lan) { Reach::Shared } else { Reach::Sole });
            }
        }
        reach
    }
}
