//! What this host's own settings say. Nothing here sends a packet.

use std::collections::BTreeSet;
use std::fs;

use bytesize::ByteSize;
use lineside::transport::{Group, Interface, Multicast, Transport};
use lineside::{Config, Error};
use nix::errno::Errno;
use nix::net::if_::InterfaceFlags;

use super::{Check, Finding, largest_packet};

/// The kernel's work grows with the square of the groups joined, and all changes to the host's network wait for it.
const MOST_JOINS: u16 = 2048;

/// The interface to go on with, unless it is of no use.
pub fn interface(config: &Config) -> (Finding, Option<Interface>) {
    let check = Check("interface");
    let interface = match Interface::find(config) {
        Ok(interface) => interface,
        Err(Error::NoInterface { problem, available }) => {
            return (check.failure(problem, format!("set `interface` to one of: {}", available.join(", "))), None);
        }
        Err(error) => return (check.failure(error, "see whether `ip address` works here"), None),
    };
    let Interface { name, address, .. } = &interface;
    let flags = networks().find(|(other, _)| other == name).map_or(InterfaceFlags::empty(), |(_, flags)| flags);
    let finding = if !flags.contains(InterfaceFlags::IFF_UP) {
        return (check.failure(format!("{name} is down"), format!("ip link set {name} up")), None);
    } else if !flags.contains(InterfaceFlags::IFF_RUNNING) {
        return (check.failure(format!("{name} has no link"), "check the cable and the switch's port"), None);
    } else if address.is_loopback() && config.interface.is_none() {
        check.warning("there is no network, so the bus stays on this host", "connect it, or set `interface` to `lo`")
    } else if !flags.intersects(InterfaceFlags::IFF_MULTICAST | InterfaceFlags::IFF_LOOPBACK) {
        let (problem, cure) = (format!("{name} has multicast turned off"), format!("ip link set {name} multicast on"));
        if config.peers.is_empty() { check.failure(problem, cure) } else { check.warning(problem, cure) }
    } else {
        check.ok(format!("{name} ({address}) is up"))
    };
    (finding, Some(interface))
}

pub fn route(config: &Config, interface: &Interface) -> Finding {
    let (check, name) = (Check("route"), &interface.name);
    let others = networks().filter(|(other, flags)| other != name && !flags.contains(InterfaceFlags::IFF_LOOPBACK));
    let others = Vec::from_iter(others.map(|(other, _)| other).collect::<BTreeSet<_>>()).join(", ");
    let has_own_route = routes().any(|route| route.interface == *name && route.is_for_multicast);
    match &config.interface {
        Some(_) => check.ok("the interface is named, so multicast needs no route"),
        None if others.is_empty() || has_own_route => check.ok(format!("multicast goes out on {name}")),
        None => check.warning(
            format!("the bus is on {name} only because the default route is, and this host also has {others}"),
            "set `interface` to the one that leads to the bus",
        ),
    }
}

/// The kernel drops a packet unless the route back to its sender is on this interface (1), or exists at all (2).
pub fn reverse_path_filter(interface: &Interface) -> Finding {
    let (check, name) = (Check("rp_filter"), &interface.name);
    let mode = ["all", name].into_iter().filter_map(|scope| sysctl(&format!("ipv4/conf/{scope}/rp_filter"))).max();
    let passes = |route: Route| route.is_default && (mode == Some(2) || route.interface == *name);
    match mode {
        None | Some(0) => check.ok("off"),
        Some(_) if interface.address.is_loopback() || routes().any(passes) => check.ok("on, and senders pass it"),
        Some(_) => check.warning(
            format!("on, so multicast from any network with no route through {name} is dropped"),
            format!("sysctl -w net/ipv4/conf/all/rp_filter=0 net/ipv4/conf/{name}/rp_filter=0"),
        ),
    }
}

/// Opening the sockets is what checks the MTU.
pub fn sockets(config: &Config, interface: &Interface) -> Finding {
    let (name, needed) = (&interface.name, largest_packet(config));
    match Multicast::open(config) {
        Err(Error::BadSetting { .. }) if !config.peers.is_empty() && Multicast::open_for_subscriber(config).is_ok() => {
            Check("mtu").ok(format!("packets of {needed} bytes do not fit {name}, so publishers will split them"))
        }
        Ok(_) => Check("mtu").ok(format!("packets of {needed} bytes fit {name}")),
        Err(Error::BadSetting { problem, .. }) => Check("mtu").failure(
            format!("max_datagram is {}, but {problem}", config.max_datagram),
            format!("ip link set {name} mtu {needed}"),
        ),
        Err(error) => Check("sockets").failure(
            error,
            format!("see what holds the port (ss -uanp sport = {}), or set `port`", config.addresses().port),
        ),
    }
}

/// Judged by the limit rather than by trying, since root may exceed it and the desks may not.
pub fn buffers(config: &Config) -> Finding {
    let (check, wanted) = (Check("buffers"), config.socket_buffer_bytes as u64);
    let Some(limit) = ["core/rmem_max", "core/wmem_max"].into_iter().filter_map(sysctl).min() else {
        return check.skipped("the limit is not visible from this container", "run this on the host");
    };
    let detail = format!("an ordinary user gets {} of the {} asked for", ByteSize(limit.min(wanted)), ByteSize(wanted));
    if limit >= wanted / 4 {
        return check.ok(detail);
    }
    let cure = format!("sysctl -w net.core.rmem_max={wanted} net.core.wmem_max={wanted}");
    check.warning(format!("{detail}, so a short stall will overflow it"), cure)
}

/// Joins every group and every shadow, since a desk that catches up can be in both. It uses the loopback interface: on
/// the real one that would summon the whole bus's traffic.
pub fn groups(config: &Config) -> Finding {
    let check = Check("groups");
    let Ok(mut transport) = Multicast::open(&Config { interface: Some("lo".to_owned()), ..config.clone() }) else {
        return check.skipped("the loopback interface is down", "ip link set lo up");
    };
    let all = config.last_group().0 + 1;
    let tried = all.min(MOST_JOINS);
    let Some((held, error)) = (0..tried).find_map(|n| transport.join(Group(n)).err().map(|error| (n, error))) else {
        if tried < all {
            let detail = format!("one process can join {tried} of {all}, and to try more would hold up this host");
            return check.skipped(detail, "see that `ulimit -n` leaves a desk one file for every 20 that it joins");
        }
        return check.ok(format!("one process can join all {all}, half of them for catching up"));
    };
    let cure = match error.raw_os_error().map(Errno::from_raw) {
        Some(Errno::EMFILE) => "raise the limit on open files: ulimit -n 4096, or LimitNOFILE=4096 in the unit",
        _ => "sysctl -w net.ipv4.igmp_max_memberships=20 net.ipv4.igmp_max_msf=10 net.core.optmem_max=131072",
    };
    check.failure(format!("one process can join only {held} of {all}: {error}"), cure)
}

fn sysctl(name: &str) -> Option<u64> {
    fs::read_to_string(format!("/proc/sys/net/{name}")).ok()?.trim().parse().ok()
}

/// The interfaces that have an IPv4 address.
fn networks() -> impl Iterator<Item = (String, InterfaceFlags)> {
    let all = nix::ifaddrs::getifaddrs().into_iter().flatten();
    all.filter(|it| it.address.is_some_and(|it| it.as_sockaddr_in().is_some())).map(|it| (it.interface_name, it.flags))
}

struct Route {
    interface: String,
    is_default: bool,
    is_for_multicast: bool,
}

fn routes() -> impl Iterator<Item = Route> {
    let table = fs::read_to_string("/proc/net/route").unwrap_or_default();
    let routes = table.lines().filter_map(|line| {
        let [interface, destination, ..] = line.split('\t').collect::<Vec<_>>()[..] else { return None };
        let destination = std::net::Ipv4Addr::from(u32::from_str_radix(destination, 16).ok()?.to_ne_bytes());
        let (is_default, is_for_multicast) = (destination.is_unspecified(), destination.is_multicast());
        Some(Route { interface: interface.to_owned(), is_default, is_for_multicast })
    });
    routes.collect::<Vec<_>>().into_iter()
}
