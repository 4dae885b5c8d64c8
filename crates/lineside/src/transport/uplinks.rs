//! The ways out of a bridge of several ports. The bridge takes every datagram, and keeps its carrier while any port has one.
//!
//! Its uplinks are its cards, or its veths if it has no card. Any other port is a guest's, whose troubles are its own. So
//! may one of several uplinks be, and that counts only while it may have been the way to every desk.

use std::collections::BTreeSet;
use std::net::Ipv4Addr;

use crate::sys::netlink::{Port, PortKind};

/// So many are asked about before each batch. A host of containers may have hundreds, and the rest wait for a reading.
const CLOSELY_WATCHED: usize = 4;

#[derive(Default)]
pub(super) struct Uplinks {
    all: Vec<Uplink>,
    /// The other hosts that have desks.
    pub(super) desks: Vec<Ipv4Addr>,
}

struct Uplink {
    port: Port,
    has_left: bool,
    outage: Option<Outage>,
}

#[derive(Default)]
struct Outage {
    /// The hosts that had desks as it began, and have not been heard since.
    unheard: BTreeSet<Ipv4Addr>,
    is_a_desk_heard: bool,
}

impl Uplinks {
    /// Takes in all the bridge's ports. Says whether the queue of a sure uplink has dropped anything since the last reading.
    pub(super) fn take_reading(&mut self, mut ports: Vec<Port>, is_running: impl Fn(u32) -> bool) -> bool {
        // A veth goes with its container, but a card that has left the bridge is missed.
        let is_present = |uplink: &Uplink| ports.iter().any(|it| it.index == uplink.port.index);
        self.all.iter_mut().for_each(|it| it.has_left = !is_present(it));
        let has_card = ports.iter().any(|it| it.kind == PortKind::Card);
        self.all.retain(|it| !it.has_left || (it.port.kind == PortKind::Card && !has_card));
        let kinds = ports.iter().chain(self.all.iter().map(|it| &it.port)).map(|it| it.kind);
        let kind = kinds.fold(PortKind::Patch, PortKind::max);
        ports.retain(|it| it.kind == kind);
        self.all.retain(|it| it.port.kind == kind);
        let (are_sure, mut has_dropped) = (kind == PortKind::Card || ports.len() == 1, false);
        for port in ports {
            match self.all.iter_mut().find(|it| it.port.index == port.index) {
                Some(known) => has_dropped |= port.drops > std::mem::replace(&mut known.port, port).drops,
                None => self.all.push(Uplink { port, has_left: false, outage: Some(Outage::default()) }),
            }
        }
        self.all.iter_mut().for_each(|it| it.follow(&is_running, &self.desks));
        are_sure && has_dropped
    }

    pub(super) fn follow_carriers(&mut self, is_running: impl Fn(u32) -> bool) {
        self.all.iter_mut().take(CLOSELY_WATCHED).for_each(|it| it.follow(&is_running, &self.desks));
    }

    /// Another host has sent a request.
    pub(super) fn hear(&mut self, host: Ipv4Addr) {
        for outage in self.all.iter_mut().filter_map(|it| it.outage.as_mut()) {
            outage.unheard.remove(&host);
            outage.is_a_desk_heard = outage.is_a_desk_heard || self.desks.contains(&host);
        }
    }

    /// One that carries nothing, and may be the only way to the desks.
    pub(super) fn lost(&self) -> Option<&Port> {
        let is_missed = |it: &Outage| match self.all.iter().any(|other| other.outage.is_none()) {
            true => !it.is_a_desk_heard && !it.unheard.is_empty(),
            false => !it.is_a_desk_heard || !it.unheard.is_empty(),
        };
        self.all.iter().find(|it| it.outage.as_ref().is_some_and(is_missed)).map(|it| &it.port)
    }
}

impl Uplink {
    fn follow(&mut self, is_running: impl Fn(u32) -> bool, desks: &[Ipv4Addr]) {
        if !self.has_left && is_running(self.port.index) {
            self.outage = None;
        } else {
            self.outage
                .get_or_insert_with(|| Outage { unheard: desks.iter().copied().collect(), is_a_desk_heard: false });
        }
    }
}

#[cfg(test)]
mod tests {
    use PortKind::*;

    use super::*;

    fn ports(kinds: &[PortKind]) -> Vec<Port> {
        let port = |(index, &kind): (u32, _)| Port { index, name: index.to_string(), kind, drops: 0 };
        (0..).zip(kinds).map(port).collect()
    }

    fn running(kinds: &[PortKind]) -> Uplinks {
        let mut uplinks = Uplinks::default();
        uplinks.take_reading(ports(kinds), |_| true);
        uplinks
    }

    #[test]
    fn a_guest_or_a_spare_that_stops_is_no_lost_uplink() {
        for kinds in [[Card, Veth], [Veth, Tap], [Veth, Card], [Patch, Veth], [Veth; 2], [Card; 2]] {
            let mut uplinks = running(&kinds);
            uplinks.follow_carriers(|index| index == 0);
            assert_eq!(uplinks.lost().is_some(), kinds[1] > kinds[0]);
            uplinks.take_reading(ports(&kinds[..1]), |_| true);
            uplinks.follow_carriers(|_| true);
            assert_eq!(uplinks.lost().is_some(), kinds == [Veth, Card]);
        }
    }

    #[test]
    fn an_only_uplink_is_missed_until_every_desk_is_heard_and_one_of_several_until_any_is() {
        for (kinds, needed) in [([Veth, Card], 2), ([Card; 2], 1), ([Veth; 2], 1)] {
            let mut uplinks = running(&kinds);
            uplinks.desks = [1, 2].map(|host| Ipv4Addr::new(192, 0, 2, host)).into();
            uplinks.follow_carriers(|index| index == 0);
            for host in uplinks.desks.clone().into_iter().take(needed) {
                assert!(uplinks.lost().is_some());
                uplinks.hear(host);
            }
            assert!(uplinks.lost().is_none());
        }
    }

    #[test]
    fn drops_do_not_count_at_a_port_that_may_be_a_slow_guests() {
        for (kinds, do_count) in [([Card; 2], true), ([Patch, Veth], true), ([Veth; 2], false), ([Card, Veth], false)] {
            let mut reading = ports(&kinds);
            reading[1].drops = 1;
            assert_eq!(running(&kinds).take_reading(reading, |_| true), do_count);
        }
    }

    #[test]
    fn a_card_that_never_had_a_carrier_is_missed_only_if_no_other_has_one() {
        for (first, is_lost) in [(Card, false), (Tap, true)] {
            let mut uplinks = Uplinks::default();
            uplinks.take_reading(ports(&[first, Card]), |index| index == 0);
            assert_eq!(uplinks.lost().is_some(), is_lost);
        }
    }

    /// Both desks are still counted, but only one sends requests after the cut.
    #[test]
    #[should_panic(expected = "no uplink is missed")]
    fn one_of_several_uplinks_is_missed_while_a_desk_is_unheard_though_another_is_heard() {
        let mut uplinks = running(&[Card; 2]);
        uplinks.desks = [1, 2].map(|host| Ipv4Addr::new(192, 0, 2, host)).into();
        uplinks.follow_carriers(|index| index == 0);
        assert!(uplinks.lost().is_some());
        for _ in 0..20 {
            uplinks.hear(uplinks.desks[0]);
            uplinks.take_reading(ports(&[Card; 2]), |index| index == 0);
        }
        assert!(uplinks.lost().is_some(), "no uplink is missed");
    }

    /// The other veth has no carrier, so this one is the way to the desk.
    #[test]
    #[should_panic(expected = "the drops do not count")]
    fn drops_count_at_the_one_of_several_veths_that_leads_to_a_desk() {
        let (mut uplinks, mut reading) = (Uplinks::default(), ports(&[Veth; 2]));
        uplinks.take_reading(ports(&[Veth; 2]), |index| index == 0);
        uplinks.desks = vec![Ipv4Addr::new(192, 0, 2, 1)];
        uplinks.hear(uplinks.desks[0]);
        reading[0].drops = 1000;
        assert!(uplinks.take_reading(reading, |index| index == 0), "the drops do not count");
    }
}
