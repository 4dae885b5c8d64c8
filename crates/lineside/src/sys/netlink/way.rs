//! Whether the queue that holds a publisher's multicast is on the way to every desk.
//!
//! A device that copies packets, such as a bridge or a VXLAN, gives the socket's own packet to one receiver and clones to
//! the rest. Only that one is reported and charged to the socket, so beyond such a device both describe one receiver's
//! way. Devices count as not copying only if they are listed here.

use std::collections::BTreeSet;
use std::io;

use super::links::{Link, queues};
use super::neighbours::remotes_of;
use super::way_out;

/// These send each packet once, by a queue of their own or by one route. A network card has no kind.
const PLAIN: [&str; 17] = [
    "",
    "veth",
    "tun",
    "dummy",
    "ifb",
    "dsa",
    "ipoib",
    "wireguard",
    "geneve",
    "gre",
    "gretap",
    "ip6gre",
    "ip6gretap",
    "ipip",
    "sit",
    "vti",
    "xfrm",
];

/// These hand each packet to the one interface that they rest on.
const STACKED: [&str; 6] = ["vlan", "macvlan", "macvtap", "ipvlan", "ipvtap", "macsec"];

/// Queueing disciplines that cannot be told to treat one destination worse than another.
const IMPARTIAL: [&str; 15] = [
    "noqueue",
    "pfifo",
    "bfifo",
    "pfifo_fast",
    "pfifo_head_drop",
    "codel",
    "fq",
    "fq_codel",
    "cake",
    "sfq",
    "tbf",
    "netem",
    "mq",
    "ingress",
    "clsact",
];

/// From linux/if_link.h and linux/if_bonding.h.
const IFLA_VXLAN_LINK: u16 = 3;
const IFLA_BOND_MODE: u16 = 1;
const BOND_MODE_BROADCAST: u8 = 3;

/// Linux stacks no more devices than this. It ends the walk of a tunnel that is routed through itself.
const MOST_DEVICES: u8 = 8;

/// What an interface's multicast passes on its way out of the host.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) enum Way {
    /// Nothing copies it, so any queue that holds it is on the way to all other hosts.
    #[default]
    Single,
    /// The same, but the only port of its bridge may be a guest's.
    ToGuest,
    /// The queue of the last of so many devices is on the way to all other hosts. Any other place may be on the way to one.
    Shared { devices: u8 },
    /// No queue is known to be on the way to all.
    Forked,
}

/// This waits for a lock that the whole machine shares.
pub(crate) fn way_of(index: u32) -> io::Result<Way> {
    let (mut link, mut is_copied, mut is_port) = (Link::at(index)?, false, false);
    for devices in 1..=MOST_DEVICES {
        if is_copied && !is_impartial(&link)? {
            break;
        }
        // A bond passes packets to one of its cards, which is one more device.
        let is_bond = link.kind == "bond" && link.settings().field(IFLA_BOND_MODE, 0) != Some([BOND_MODE_BROADCAST]);
        let next = match link.kind.as_str() {
            "veth" | "tun" if is_port && !is_copied => return Ok(Way::ToGuest),
            kind if (PLAIN.contains(&kind) || is_bond) && !is_copied => return Ok(Way::Single),
            kind if PLAIN.contains(&kind) || is_bond => {
                return Ok(Way::Shared { devices: devices + u8::from(is_bond) });
            }
            // The other namespace cannot be asked. If it has a card there and nothing more, packets will pass one device more.
            kind if STACKED.contains(&kind) && link.leads_to_another_namespace() => {
                return Ok(Way::Shared { devices: devices + 1 });
            }
            kind if STACKED.contains(&kind) => link.lower(),
            "bridge" => match &link.ports()?[..] {
                [port] => Some(port.header.index),
                _ => None,
            },
            "vxlan" if !link.leads_to_another_namespace() => underlay_of(&link)?,
            _ => None,
        };
        let Some(next) = next else { break };
        (is_copied, is_port) = (is_copied || link.kind == "vxlan", link.kind == "bridge");
        link = Link::at(next)?;
    }
    Ok(Way::Forked)
}

/// Whether an interface is a bridge, or rests on one as a VLAN may. Even with one port, that can gain others.
pub(crate) fn rests_on_bridge(index: u32) -> io::Result<bool> {
    let link = Link::at(index)?;
    match link.lower().filter(|_| STACKED.contains(&link.kind.as_str())) {
        Some(lower) => rests_on_bridge(lower),
        None => Ok(link.kind == "bridge"),
    }
}

/// The interface by which a VXLAN reaches its far ends, if that is the same for all.
fn underlay_of(tunnel: &Link) -> io::Result<Option<u32>> {
    let bound_to = tunnel.settings().number(IFLA_VXLAN_LINK).filter(|&index| index != 0);
    let remotes = remotes_of(tunnel.header.index)?.into_iter();
    let mut ways =
        BTreeSet::from_iter(remotes.map(|(host, via)| via.or(bound_to).or_else(|| way_out(host?, None).ok())));
    Ok(ways.pop_first().filter(|_| ways.is_empty()).flatten())
}

fn is_impartial(link: &Link) -> io::Result<bool> {
    let kinds = queues(|header, attributes| {
        (header.index as u32 == link.header.index).then(|| attributes.text(libc::TCA_KIND))
    });
    Ok(kinds?.iter().all(|kind| IMPARTIAL.contains(&kind.as_str())))
}

#[cfg(test)]
mod tests {
    use lineside_testnet::Namespace;
    use nix::net::if_::if_nametoindex;

    use super::*;

    const CARDS: &str = "for n in 0 1; do ip link add eth$n up type veth peer name to$n; ip link set to$n up; \
                         ip address add 10.$n.0.1/24 dev eth$n; done";
    const BRIDGE: &str = "ip link add bus up type bridge";

    fn way_after(commands: &[&str]) -> Way {
        let host = Namespace::new().unwrap();
        host.shell(&format!("{CARDS}\n{}", commands.join("\n"))).unwrap();
        host.run(|| way_of(if_nametoindex("bus").unwrap())).unwrap()
    }

    fn overlay(name: &str, options: &str, remotes: [&str; 2]) -> String {
        let entries = remotes.map(|it| format!("bridge fdb append 00:00:00:00:00:00 dev {name} dst {it}")).join("\n");
        format!("ip link add {name} up type vxlan id 7 dstport 4789 {options}\n{entries}")
    }

    #[test]
    fn a_bridge_forks_the_way_if_it_has_several_ports() {
        assert_eq!(way_after(&["ip link add bus link eth0 type macvlan"]), Way::Single);
        assert_eq!(way_after(&[BRIDGE, "ip link set eth0 master bus"]), Way::ToGuest);
        assert_eq!(way_after(&[BRIDGE, "ip link set eth0 master bus", "ip link set eth1 master bus"]), Way::Forked);
    }

    #[test]
    fn the_card_under_an_overlay_is_shared_if_it_leads_to_every_remote() {
        let remotes = ["10.0.0.2", "10.0.0.3"];
        assert_eq!(way_after(&[&overlay("bus", "dev eth0", remotes)]), Way::Shared { devices: 2 });
        assert_eq!(way_after(&[&overlay("bus", "", remotes)]), Way::Shared { devices: 2 });
        let bridged = way_after(&[&overlay("vx", "", remotes), BRIDGE, "ip link set vx master bus"]);
        assert_eq!(bridged, Way::Shared { devices: 3 });
    }

    #[test]
    fn an_overlay_forks_the_way_if_its_remotes_may_have_different_queues() {
        assert_eq!(way_after(&[&overlay("bus", "", ["10.0.0.2", "10.1.0.2"])]), Way::Forked);
        assert_eq!(way_after(&[&overlay("bus", "dev eth0", ["10.0.0.2", "10.1.0.2 via eth1"])]), Way::Forked);
        let classes = "tc qdisc add dev eth0 root htb";
        assert_eq!(way_after(&[&overlay("bus", "dev eth0", ["10.0.0.2", "10.0.0.3"]), classes]), Way::Forked);
    }
}
