//! What this host's own settings say. Nothing here sends a packet.

use std::path::Path;
use std::{fs, io};

use bytesize::ByteSize;
use lineside::transport::{Group, Interface, Multicast, Transport};
use lineside::{Config, Error};
use nix::errno::Errno;
use nix::ifaddrs::InterfaceAddress;
use nix::net::if_::InterfaceFlags;
use nix::unistd::{AccessFlags, eaccess};

use super::{Check, Finding, Verdict, largest_packet};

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
        Err(error) => {
            return (check.failure(error, "see whether `ip address` works here, under the same restrictions"), None);
        }
    };
    let Interface { name, address, .. } = &interface;
    let flags = interfaces().find(|it| it.interface_name == *name).map_or(InterfaceFlags::empty(), |it| it.flags);
    let finding = if !flags.contains(InterfaceFlags::IFF_UP) {
        return (check.failure(format!("{name} is down"), format!("ip link set {name} up")), None);
    } else if !flags.contains(InterfaceFlags::IFF_RUNNING) {
        return (check.failure(format!("{name} has no link"), "check the cable and the switch's port"), None);
    } else if address.is_loopback() && config.interface.is_none() {
        check.warning("there is no network, so the bus stays on this host", "connect it, or set `interface` to `lo`")
    } else if flags.contains(InterfaceFlags::IFF_LOOPBACK) && !address.is_loopback() {
        let cure = "set `interface` to the one that leads to the bus";
        check.warning(format!("{address} is on {name}, so the bus stays on this host"), cure)
    } else if !flags.intersects(InterfaceFlags::IFF_MULTICAST | InterfaceFlags::IFF_LOOPBACK) {
        let (problem, cure) = (format!("{name} has multicast turned off"), format!("ip link set {name} multicast on"));
        if config.peers.is_empty() { check.failure(problem, cure) } else { check.warning(problem, cure) }
    } else if address.is_link_local() {
        let problem = format!("{name} has only {address}, which only hosts with link-local addresses can answer");
        check.warning(problem, "see why DHCP has given it no address")
    } else {
        check.ok(format!("{name} ({address}) is up"))
    };
    (finding, Some(interface))
}

/// Switches flood 224.0.0.0/24, and most tell groups apart only by their low 23 bits (RFC 4541, section 2.1.2).
pub fn flooded_groups(config: &Config) -> Option<Finding> {
    let addresses = config.addresses();
    let groups = (0..=config.last_group().0).map(|group| addresses.address(Group(group)));
    let flooded = Vec::from_iter(groups.filter(|it| it.to_bits() & 0x7f_ff00 == 0));
    let detail =
        format!("many switches send {} to {} to every port, like 224.0.0.0/24", flooded.first()?, flooded.last()?);
    Some(Check("groups").warning(detail, "move `first_group` so that no group is in x.0.0.0/24 or x.128.0.0/24"))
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

/// Opening a subscriber is what reads the files that the settings name.
pub fn files(config: &Config) -> Vec<Finding> {
    let files = [
        ("key", "key_file", &config.key_file, "copy the bus's key file here, readable by this user"),
        (
            "rights",
            "publishers_file",
            &config.publishers_file,
            "mend the file, or `publishers_file`: no desk can start without it",
        ),
    ];
    match lineside::Subscriber::open(config) {
        Ok(_) => Vec::from_iter(files.into_iter().filter_map(|(check, _, path, _)| {
            Some(Check(check).ok(format!("{} can be used", path.as_ref()?.display())))
        })),
        Err(error) => {
            let file = files.into_iter().find(|it| matches!(&error, Error::BadSetting { key, .. } if key == it.1));
            let (check, cure) = file.map_or(("desk", "mend that: no desk can start here"), |it| (it.0, it.3));
            vec![Check(check).failure(error, cure)]
        }
    }
}

/// The folders that the settings name. A history's is only a warning, since this user may run no publisher.
pub fn folders(config: &Config) -> impl Iterator<Item = Finding> {
    let audit = config.audit_dir.as_ref().map(|parent| {
        let (logs, cure) = (config.audit_logs(), "mend the folder, or `audit_dir`: no desk can start without it");
        let mut own = logs.iter().map(|log| folder("audit", log, Verdict::Failure, cure));
        own.find(|it| it.verdict == Verdict::Failure).unwrap_or_else(|| {
            if logs.is_empty() {
                return folder("audit", parent, Verdict::Failure, cure);
            }
            folder("audit", parent, Verdict::Warning, "mend the folder: only programs that have a log there can start")
        })
    });
    let cure = "mend the folder, or `history_dir`: no publisher can start without it";
    audit.into_iter().chain(config.history_dir.as_ref().map(|path| folder("history", path, Verdict::Warning, cure)))
}

fn folder(check: &'static str, path: &Path, verdict: Verdict, cure: &str) -> Finding {
    match check_writable(path) {
        Ok(()) => Check(check).ok(format!("{} can be written", path.display())),
        Err(error) => {
            Finding { verdict, ..Check(check).failure(format!("cannot write in {}: {error}", path.display()), cure) }
        }
    }
}

/// Whether this user could make a folder within this one, which need not exist yet.
fn check_writable(folder: &Path) -> io::Result<()> {
    let folder = std::path::absolute(folder)?;
    let is_absent = |path: &&Path| path.symlink_metadata().is_err_and(|it| it.kind() == io::ErrorKind::NotFound);
    let nearest = folder.ancestors().find(|it| !is_absent(it)).unwrap_or(&folder);
    Ok(eaccess(&nearest.join("."), AccessFlags::W_OK | AccessFlags::X_OK)?)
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

pub(super) fn sysctl(name: &str) -> Option<u64> {
    fs::read_to_string(format!("/proc/sys/net/{name}")).ok()?.trim().parse().ok()
}

/// The interfaces that have an IPv4 address, whatever its label.
pub(super) fn networks() -> impl Iterator<Item = (String, InterfaceFlags)> {
    let with_ipv4 = interfaces().filter(|it| it.address.is_some_and(|it| it.as_sockaddr_in().is_some()));
    with_ipv4.map(|it| (it.interface_name.split(':').next().unwrap_or_default().to_owned(), it.flags))
}

fn interfaces() -> impl Iterator<Item = InterfaceAddress> {
    nix::ifaddrs::getifaddrs().into_iter().flatten()
}
