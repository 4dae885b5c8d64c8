//! The ways out of a bridge of several ports. The bridge takes every datagram, and keeps its carrier while any port has one.
//!
//! Its uplinks are its cards, or its veths if it has no card. Any other port is a guest's, whose troubles are its own. So
//! may one of several veths be, and that counts only while it may have been the way to every desk.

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
    /// The hosts that had desks as it began, and have not been heard since, nor found behind another port.
    unheard: BTreeSet<Ipv4Addr>,
    is_a_desk_heard: bool,
    /// Those that the port was known to lead to. If one of them is heard, another port has taken its place.
    led_to: BTreeSet<Ipv4Addr>,
    is_replaced: bool,
}

impl Uplinks {
    /// Takes in all the bridge's ports. Says whether the queue of a sure uplink has dropped anything since the last reading.
    pub(super) fn take_reading(&mut self, mut ports: Vec<Port>, is_running: impl Fn(&str) -> bool) -> bool {
        // A veth goes with its container, but a card that has left the bridge is missed.
        let is_present = |uplink: &Uplink| ports.iter().any(|it| it.index == uplink.port.index);
        self.all.iter_mut().for_each(|it| it.has_left = !is_present(it));
        let has_card = ports.iter().any(|it| it.kind == PortKind::Card);
        self.all.retain(|it| !it.has_left || (it.port.kind == PortKind::Card && !has_card));
        let kinds = ports.iter().chain(self.all.iter().map(|it| &it.port)).map(|it| it.kind);
        let kind = kinds.fold(PortKind::Patch, PortKind::max);
        // The last reading is the one that knows what was behind a port that has stopped since.
        self.all.iter_mut().for_each(|it| it.follow(&is_running, &self.desks));
        for uplink in &mut self.all {
            let is_elsewhere = |host| ports.iter().any(|it| it.index != uplink.port.index && it.hosts.contains(&host));
            uplink.outage.iter_mut().for_each(|it| it.unheard.retain(|&host| !is_elsewhere(host)));
        }
        ports.retain(|it| it.kind == kind);
        self.all.retain(|it| it.port.kind == kind);
        let (are_sure, mut droppers) = (kind == PortKind::Card || ports.len() == 1, Vec::new());
        for port in ports {
            match self.all.iter_mut().find(|it| it.port.index == port.index) {
                Some(known) => {
                    droppers.extend((port.drops > known.port.drops).then_some(port.index));
                    known.port = port;
                }
                None => {
                    let mut new = Uplink { port, has_left: false, outage: Some(Outage::default()) };
                    new.follow(&is_running, &self.desks);
                    self.all.push(new);
                }
            }
        }
        self.all.iter().any(|it| droppers.contains(&it.port.index) && (are_sure || self.leads_to_every_desk(&it.port)))
    }

    fn leads_to_every_desk(&self, port: &Port) -> bool {
        let is_alone = || self.all.iter().all(|it| it.outage.is_none() == (it.port.index == port.index));
        !self.desks.is_empty() && (self.desks.iter().all(|it| port.hosts.contains(it)) || is_alone())
    }

    pub(super) fn follow_carriers(&mut self, is_running: impl Fn(&str) -> bool) {
        self.all.iter_mut().take(CLOSELY_WATCHED).for_each(|it| it.follow(&is_running, &self.desks));
    }

    /// Another host has sent a request.
    pub(super) fn hear(&mut self, host: Ipv4Addr) {
        for outage in self.all.iter_mut().filter_map(|it| it.outage.as_mut()) {
            outage.unheard.remove(&host);
            outage.is_a_desk_heard = outage.is_a_desk_heard || self.desks.contains(&host);
            outage.is_replaced |= outage.led_to.contains(&host);
        }
    }

    /// One that carries nothing, and may be the only way to some desk.
    pub(super) fn lost(&self) -> Option<&Port> {
        let is_missed = |it: &&Uplink| it.outage.as_ref().is_some_and(|it| !it.is_replaced && !it.unheard.is_empty());
        let mut cards = self.all.iter().take_while(|it| it.port.kind == PortKind::Card);
        cards.find(is_missed).map(|it| &it.port).or_else(|| self.lost_to_all())
    }

    /// One that carries nothing, while no other is known to reach a desk.
    pub(super) fn lost_to_all(&self) -> Option<&Port> {
        let is_missed = |it: &Outage| match self.all.iter().any(|other| other.outage.is_none()) {
            true => !it.is_a_desk_heard && !it.unheard.is_empty(),
            false => !it.is_a_desk_heard || !it.unheard.is_empty(),
        };
        self.all.iter().find(|it| it.outage.as_ref().is_some_and(is_missed)).map(|it| &it.port)
    }
}

impl Uplink {
    fn follow(&mut self, is_running: impl Fn(&str) -> bool, desks: &[Ipv4Addr]) {
        if !self.has_left && is_running(&self.port.name) {
            self.outage = None;
        } else {
            self.outage.get_or_insert_with(|| Outage {
                unheard: desks.iter().copied().collect(),
                led_to: self.port.hosts.clone(),
                ..Outage::default()
            });
        }
    }
}

#[cfg(test)]
mod tests {
    use PortKind::*;

    use super::*;

    fn ports(kinds: &[PortKind]) -> Vec<Port> {
        let port =
            |(index, &kind): (u32, _)| Port { index, name: index.to_string(), kind, drops: 0, hosts: BTreeSet::new() };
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
            uplinks.follow_carriers(|name| name == "0");
            assert_eq!(uplinks.lost().is_some(), kinds[1] > kinds[0]);
            uplinks.take_reading(ports(&kinds[..1]), |_| true);
            uplinks.follow_carriers(|_| true);
            assert_eq!(uplinks.lost().is_some(), kinds == [Veth, Card]);
        }
    }

    #[test]
    fn a_card_is_missed_until_every_desk_is_heard_and_one_of_several_veths_until_any_is() {
        for (kinds, needed) in [([Veth, Card], 2), ([Card; 2], 2), ([Veth; 2], 1)] {
            let mut uplinks = running(&kinds);
            uplinks.desks = [1, 2].map(|host| Ipv4Addr::new(192, 0, 2, host)).into();
            uplinks.follow_carriers(|name| name == "0");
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
            uplinks.take_reading(ports(&[first, Card]), |name| name == "0");
            assert_eq!(uplinks.lost().is_some(), is_lost);
        }
    }

    /// Both desks are still counted, but only one sends requests after the cut.
    #[test]
    fn one_of_several_uplinks_is_missed_while_a_desk_is_unheard_though_another_is_heard() {
        let mut uplinks = running(&[Card; 2]);
        uplinks.desks = [1, 2].map(|host| Ipv4Addr::new(192, 0, 2, host)).into();
        uplinks.follow_carriers(|name| name == "0");
        assert!(uplinks.lost().is_some());
        for _ in 0..20 {
            uplinks.hear(uplinks.desks[0]);
            uplinks.take_reading(ports(&[Card; 2]), |name| name == "0");
        }
        assert!(uplinks.lost().is_some(), "no uplink is missed");
    }

    /// Two running ports, and two desks behind the ports of these numbers.
    fn with_desks_behind(kind: PortKind, places: [usize; 2]) -> (Uplinks, Vec<Port>) {
        let (mut uplinks, mut reading) = (running(&[kind; 2]), ports(&[kind; 2]));
        uplinks.desks = [1, 2].map(|host| Ipv4Addr::new(192, 0, 2, host)).into();
        uplinks.desks.iter().zip(places).for_each(|(&desk, place)| _ = reading[place].hosts.insert(desk));
        uplinks.take_reading(reading.clone(), |_| true);
        (uplinks, reading)
    }

    /// The second desk has crashed, or is cut off.
    #[test]
    fn a_card_is_not_missed_if_it_led_to_no_desk_or_another_has_taken_its_place() {
        for (places, is_missed) in [([0, 0], false), ([1, 1], false), ([0, 1], true)] {
            let (mut uplinks, mut reading) = with_desks_behind(Card, places);
            reading[1].hosts.clear();
            uplinks.take_reading(reading, |name| name == "0");
            uplinks.hear(uplinks.desks[0]);
            assert_eq!((uplinks.lost().is_some(), uplinks.lost_to_all().is_some()), (is_missed, false));
        }
    }

    #[test]
    fn drops_at_one_of_several_running_veths_count_only_if_it_leads_to_every_desk() {
        for (places, do_count) in [([0, 0], false), ([0, 1], false), ([1, 1], true)] {
            let (mut uplinks, mut reading) = with_desks_behind(Veth, places);
            reading[1].drops = 1;
            assert_eq!(uplinks.take_reading(reading, |_| true), do_count);
        }
    }

    /// The other veth has no carrier, so this one is the way to the desk.
    #[test]
    fn drops_count_at_the_one_of_several_veths_that_leads_to_a_desk() {
        let (mut uplinks, mut reading) = (Uplinks::default(), ports(&[Veth; 2]));
        uplinks.take_reading(ports(&[Veth; 2]), |name| name == "0");
        uplinks.desks = vec![Ipv4Addr::new(192, 0, 2, 1)];
        uplinks.hear(uplinks.desks[0]);
        reading[0].drops = 1000;
        assert!(uplinks.take_reading(reading, |name| name == "0"), "the drops do not count");
    }
}
