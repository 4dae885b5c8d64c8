//! What this host's routing table does to the bus. Nothing here sends a packet.

use std::collections::BTreeSet;
use std::fmt;
use std::net::Ipv4Addr;

use lineside::Config;
use lineside::transport::{Group, Interface};
use nix::net::if_::InterfaceFlags;

use super::host::{networks, sysctl};
use super::{Check, Finding};

/// Stands for the hosts that only the default route leads to (RFC 5737).
const FAR_AWAY: Ipv4Addr = Ipv4Addr::new(203, 0, 113, 1);

pub fn way_out(config: &Config, interface: &Interface) -> Finding {
    let (check, name) = (Check("route"), &interface.name);
    let others = networks().filter(|(other, flags)| other != name && !flags.contains(InterfaceFlags::IFF_LOOPBACK));
    let others = Vec::from_iter(others.map(|(other, _)| other).collect::<BTreeSet<_>>()).join(", ");
    let bus = config.addresses().address(Group::CONTROL);
    let has_own_route = routes().iter().any(|it| it.interface == *name && it.network.is_multicast() && it.covers(bus));
    let cure = "set `interface` to the one that leads to the bus";
    match (&config.interface, config.peers.first()) {
        (Some(_), _) => check.ok("the interface is named, so multicast needs no route"),
        _ if others.is_empty() => check.ok(format!("multicast goes out on {name}")),
        (None, Some(peer)) if peer.look_up().is_ok_and(|all| !all.is_empty()) => {
            check.ok(format!("the route to the first peer, {peer}, puts the bus on {name}"))
        }
        (None, Some(peer)) => check.warning(
            format!("the first peer, {peer}, has no address, so {name} is a guess, and this host also has {others}"),
            cure,
        ),
        _ if has_own_route => check.ok(format!("multicast goes out on {name}")),
        _ => check.warning(
            format!("the bus is on {name} only because the default route is, and this host also has {others}"),
            cure,
        ),
    }
}

/// The kernel drops a packet unless the best route back to its sender is on this interface (1), or exists at all (2).
/// So it is asked about each sender that the settings name, and about one on each network where others could be.
pub fn reverse_path_filter(config: &Config, interface: &Interface) -> Finding {
    let (check, name) = (Check("rp_filter"), &interface.name);
    let mode = ["all", name].into_iter().filter_map(|scope| sysctl(&format!("ipv4/conf/{scope}/rp_filter"))).max();
    if mode == Some(0) {
        return check.ok("off");
    }
    let own = own_addresses();
    let is_dropped = |sender: &Ipv4Addr| !own.contains(sender) && !sender.is_loopback() && !interface.admits(*sender);
    let routes = Vec::from_iter(routes().into_iter().filter(|it| !it.network.is_multicast()));
    let dropped_on = |is_wanted: &dyn Fn(&Route) -> bool| {
        let dropped = |it: &&Route| it.hosts().find(|it| !own.contains(it)).is_some_and(|it| is_dropped(&it));
        BTreeSet::from_iter(routes.iter().filter(|it| is_wanted(it)).filter(dropped).map(Route::to_string))
    };
    let peers = config.peers.iter().flat_map(|it| it.look_up().unwrap_or_default());
    let mut certain = dropped_on(&|it| it.interface == *name && it.is_direct && it.covers(interface.address));
    certain.extend(config.sources.iter().filter(|it| is_dropped(it)).map(Ipv4Addr::to_string));
    let mut possible = dropped_on(&|it| !it.is_direct);
    // A peer may well be on another network, and need no multicast.
    possible.extend(peers.filter(is_dropped).map(|it| it.to_string()));
    possible.extend(is_dropped(&FAR_AWAY).then(|| "distant networks".to_owned()));

    let detail = |senders: BTreeSet<String>| {
        let senders = Vec::from_iter(senders.into_iter().take(8)).join(", ");
        format!("on, and drops multicast from {senders}, since the route back does not leave by {name}")
    };
    let cure = format!("sysctl -w net/ipv4/conf/all/rp_filter=0 net/ipv4/conf/{name}/rp_filter=0");
    if interface.address.is_loopback() || (certain.is_empty() && possible.is_empty()) {
        check.ok("on, and senders pass it")
    } else if certain.is_empty() {
        check.warning(detail(possible), cure)
    } else {
        check.failure(detail(certain), cure)
    }
}

fn own_addresses() -> BTreeSet<Ipv4Addr> {
    let all = nix::ifaddrs::getifaddrs().into_iter().flatten();
    all.filter_map(|it| Some(it.address?.as_sockaddr_in()?.ip())).collect()
}

struct Route {
    interface: String,
    network: Ipv4Addr,
    mask: Ipv4Addr,
    /// It has no gateway.
    is_direct: bool,
}

impl Route {
    fn covers(&self, address: Ipv4Addr) -> bool {
        self.mask.to_bits() != 0 && address & self.mask == self.network
    }

    /// None for a default route.
    fn hosts(&self) -> impl Iterator<Item = Ipv4Addr> {
        let (first, last) = (self.network.to_bits(), (self.network | !self.mask).to_bits());
        let reserved = u32::from(last - first > 1);
        (first + reserved..=last - reserved).map(Ipv4Addr::from_bits).take_while(|&it| self.covers(it))
    }
}

impl fmt::Display for Route {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(out, "{}/{}", self.network, self.mask.to_bits().count_ones())
    }
}

/// Those of the main table.
fn routes() -> Vec<Route> {
    let address = |hex| u32::from_str_radix(hex, 16).ok().map(|it| Ipv4Addr::from(it.to_ne_bytes()));
    let table = std::fs::read("/proc/net/route").unwrap_or_default();
    let table = String::from_utf8_lossy(&table);
    let routes = table.lines().filter_map(|line| {
        let [interface, network, gateway, _, _, _, _, mask, ..] = line.split('\t').collect::<Vec<_>>()[..] else {
            return None;
        };
        let (network, mask, is_direct) = (address(network)?, address(mask)?, address(gateway)?.is_unspecified());
        Some(Route { interface: interface.to_owned(), network, mask, is_direct })
    });
    routes.collect()
}
