//! The ways out of a bridge of several ports. The bridge takes every datagram, and keeps its carrier while any port has one.
//!
//! Its uplinks are its cards, or its veths if it has no card. Any other port is a guest's, whose troubles are its own.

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
    is_running: bool,
    /// Present from the loss of its carrier until some host has been heard, and all of these, which had desks then.
    unheard: Option<BTreeSet<Ipv4Addr>>,
}

impl Uplinks {
    /// Takes in all the bridge's ports. Says whether the queue of an uplink has dropped anything since the last reading.
    pub(super) fn take_reading(&mut self, mut ports: Vec<Port>, is_running: impl Fn(&str) -> bool) -> bool {
        let has_card = ports.iter().chain(self.all.iter().map(|it| &it.port)).any(|it| it.kind == PortKind::Card);
        ports.retain(|it| it.kind == if has_card { PortKind::Card } else { PortKind::Veth });
        let (mut has_dropped, mut gone) = (false, std::mem::take(&mut self.all));
        let is_none_running = !ports.iter().any(|it| is_running(&it.name));
        for port in ports {
            let known = gone.iter().position(|it| it.port.index == port.index).map(|place| gone.remove(place));
            has_dropped |= known.as_ref().is_some_and(|it| port.drops > it.port.drops);
            self.all.push(match known {
                Some(known) => Uplink { port, has_left: false, ..known },
                // One that has never had a carrier is a spare, unless there is no other.
                None => Uplink { port, has_left: false, is_running: is_none_running, unheard: None },
            });
        }
        self.all.iter_mut().for_each(|it| it.note(is_running(&it.port.name), &self.desks));
        // A veth goes with its container, but a card that has left the bridge is missed.
        for mut card in gone.into_iter().filter(|it| it.port.kind == PortKind::Card) {
            card.note(false, &self.desks);
            card.has_left = true;
            self.all.extend(card.unheard.is_some().then_some(card));
        }
        has_dropped
    }

    pub(super) fn follow_carriers(&mut self, is_running: impl Fn(&str) -> bool) {
        for uplink in self.all.iter_mut().take(CLOSELY_WATCHED).filter(|it| !it.has_left) {
            uplink.note(is_running(&uplink.port.name), &self.desks);
        }
    }

    /// Another host has sent a request.
    pub(super) fn hear(&mut self, host: Ipv4Addr) {
        for uplink in &mut self.all {
            uplink.unheard.take_if(|hosts| {
                hosts.remove(&host);
                hosts.is_empty()
            });
        }
    }

    /// One that carries nothing, and may be the only way to some desk.
    pub(super) fn lost(&self) -> Option<&Port> {
        self.all.iter().find(|it| it.unheard.is_some()).map(|it| &it.port)
    }
}

impl Uplink {
    fn note(&mut self, is_running: bool, desks: &[Ipv4Addr]) {
        if std::mem::replace(&mut self.is_running, is_running) != is_running {
            self.unheard = (!is_running).then(|| desks.iter().copied().collect());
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
    fn a_guest_that_stops_is_no_lost_uplink() {
        for (kinds, is_lost) in [([Card, Veth], false), ([Veth, Tap], false), ([Veth, Card], true), ([Veth; 2], true)] {
            let mut uplinks = running(&kinds);
            uplinks.follow_carriers(|name| name == "0");
            assert_eq!(uplinks.lost().is_some(), is_lost);
            uplinks.take_reading(ports(&kinds[..1]), |_| true);
            uplinks.follow_carriers(|_| true);
            assert_eq!(uplinks.lost().is_some(), kinds[1] == Card);
        }
    }

    #[test]
    fn an_uplink_is_not_missed_once_every_desk_has_been_heard_without_it() {
        let mut uplinks = running(&[Card; 2]);
        uplinks.desks = [1, 2].map(|host| Ipv4Addr::new(192, 0, 2, host)).into();
        uplinks.follow_carriers(|name| name == "0");
        for host in uplinks.desks.clone() {
            assert!(uplinks.lost().is_some());
            uplinks.hear(host);
        }
        assert!(uplinks.lost().is_none());
    }

    #[test]
    fn a_card_that_never_had_a_carrier_is_missed_only_if_no_other_has_one() {
        for (first, is_lost) in [(Card, false), (Tap, true)] {
            let mut uplinks = Uplinks::default();
            uplinks.take_reading(ports(&[first, Card]), |name| name == "0");
            assert_eq!(uplinks.lost().is_some(), is_lost);
        }
    }
}
