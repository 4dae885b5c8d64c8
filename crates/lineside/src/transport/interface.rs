//! Choosing the network interface that carries the bus.

use std::cell::RefCell;
use std::collections::HashMap;
use std::io;
use std::net::{Ipv4Addr, SocketAddrV4};
use std::thread::JoinHandle;

use lineside_proto::Group;
use nix::net::if_::InterfaceFlags;
use socket2::{Domain, Socket, Type};

use crate::error::Doing;
use crate::peers::{self, LookUp};
use crate::sys::Uninherited;
use crate::sys::netlink::{self, Address};
use crate::{Config, Error, Peer, Result, sys};

/// From this version of Linux on, listing the addresses takes no lock. Up to so many are then simply listed each second.
const LISTS_WITHOUT_LOCK: Option<(u32, u32)> = Some((6, 9));
const MOST_POLLED: usize = 16;

/// Listing more addresses than this would hold up messages for a fraction of a millisecond or more, so a thread does it.
const MOST_LISTED_IN_PLACE: usize = 256;

/// A network interface with an IPv4 address.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Interface {
    /// Its name, such as `eth0`.
    pub name: String,
    /// The kernel's number for it.
    pub index: u32,
    /// Its address.
    pub address: Ipv4Addr,
}

impl Interface {
    /// The first interface that `config` names. If it names none: the one that the routing table gives for the first
    /// of its peers that has an address or for the bus, or else the only one there is, or else the loopback interface.
    pub fn find(config: &Config) -> Result<Self> {
        Ok(Self::of(&Host::open()?.first_choice(&config.lans()[0], Peer::look_up)?.0))
    }

    /// Whether multicast from `sender` that arrives here would pass the kernel's reverse path filter.
    pub fn admits(&self, sender: Ipv4Addr) -> bool {
        netlink::try_way_in(sender, self.index).is_ok()
    }

    pub(super) fn of(address: &Address) -> Self {
        Self { name: address.device.clone(), index: address.index, address: address.ip }
    }
}

/// The host's addresses, kept up to date.
pub(super) struct Host {
    socket: Uninherited<Socket>,
    /// Whether that is told of changes, as it is where a listing is long or can wait for the rest of the machine. Every join
    /// goes through every such socket, in any namespace and under one lock, so a thousand of them make joins three times as slow.
    is_watching: bool,
    addresses: Vec<Address>,
    is_stale: bool,
    /// The thread that is making a long listing.
    listing: Option<JoinHandle<io::Result<Vec<Address>>>>,
    /// Those of each interface that has been asked about since the last refresh. It may have thousands of addresses.
    flags: RefCell<HashMap<u32, InterfaceFlags>>,
}

/// Where a process that started now would put the bus, if `interface` is not set.
pub(super) enum Choice {
    /// The routing table says so.
    Routed(Address),
    /// There is no route, and one network.
    Sole(Address),
    /// There is no route, and this is one of several networks.
    Ambiguous(Address),
    NoNetwork,
}

impl Host {
    pub(super) fn open() -> Result<Self> {
        let socket = Uninherited::new(netlink::open(socket2::Type::RAW).doing("list the network interfaces")?);
        let addresses = netlink::addresses().doing("list the network interfaces")?;
        let (listing, flags) = Default::default();
        let mut host = Self { socket, is_watching: false, addresses, is_stale: false, listing, flags };
        if host.start_watching_if_needed().doing("list the network interfaces")? {
            (host.addresses, host.is_stale) = (netlink::addresses().doing("list the network interfaces")?, false);
        }
        Ok(host)
    }

    /// Says whether it has started now, and so may have missed a change.
    fn start_watching_if_needed(&mut self) -> io::Result<bool> {
        let may_poll = || sys::kernel_version() >= LISTS_WITHOUT_LOCK && self.addresses.len() <= MOST_POLLED;
        if self.is_watching || may_poll() {
            return Ok(false);
        }
        (self.socket, self.is_watching, self.is_stale) = (netlink::watch_addresses()?, true, true);
        Ok(true)
    }

    /// Lists the addresses again, unless a watch shows that they have not changed. A long listing ends in a later call.
    pub(super) fn refresh(&mut self) {
        self.flags.get_mut().clear();
        _ = self.start_watching_if_needed();
        if let Some(listing) = self.listing.take_if(|it| it.is_finished()) {
            self.take_listing(listing.join().unwrap_or_else(|_| Err(io::ErrorKind::Other.into())));
        }
        self.is_stale |= !self.is_watching || netlink::has_news(&self.socket);
        if self.listing.is_none() && std::mem::take(&mut self.is_stale) {
            if self.addresses.len() > MOST_LISTED_IN_PLACE {
                self.listing = sys::spawn_without_signals("lineside-list", netlink::addresses).ok();
            }
            if self.listing.is_none() {
                self.take_listing(netlink::addresses());
            }
        }
    }

    fn take_listing(&mut self, listing: io::Result<Vec<Address>>) {
        match listing {
            Ok(addresses) => self.addresses = addresses,
            Err(_) => self.is_stale = true,
        }
    }

    pub(super) fn addresses(&self) -> &[Address] {
        &self.addresses
    }

    /// Also returns the address of the peer that it went by.
    pub(super) fn first_choice(&self, config: &Config, look_up: LookUp) -> Result<(Address, Option<Ipv4Addr>)> {
        // With one network, that spares a wait for the name service.
        let needs_peer = config.interface.is_none() && self.networks().count() > 1;
        let peer = needs_peer.then(|| peers::first_address(&config.peers, look_up)).flatten();
        let absent = |wanted: &str| format!("there is no interface `{wanted}` with an IPv4 address");
        let chosen = match &config.interface {
            Some(wanted) => self.named(config, wanted, None).ok_or_else(|| absent(wanted)),
            None => match self.choose(config, peer) {
                Choice::Routed(address) | Choice::Sole(address) => Ok(address),
                Choice::Ambiguous(_) => Err("there are several interfaces, and no route for multicast".to_owned()),
                Choice::NoNetwork => {
                    tracing::warn!(
                        "there is no network, so the bus stays on this host until there is one; \
                         set `interface` to `lo` if you mean it"
                    );
                    self.named(config, "lo", None).ok_or_else(|| absent("lo"))
                }
            },
        };
        let available = || self.addresses.iter().map(|it| format!("{} ({})", it.label, it.ip)).collect();
        Ok((chosen.map_err(|problem| Error::NoInterface { problem, available: available() })?, peer))
    }

    pub(super) fn choose(&self, config: &Config, peer: Option<Ipv4Addr>) -> Choice {
        if let Some(address) = peer.and_then(|peer| self.towards(peer)).or_else(|| self.towards(bus_address(config))) {
            return Choice::Routed(address);
        }
        let has_multicast = |it: &Address| self.flags(it).contains(InterfaceFlags::IFF_MULTICAST);
        let mut networks = Vec::from_iter(self.networks().filter(|it| has_multicast(it)));
        if networks.is_empty() && !config.peers.is_empty() {
            networks.extend(self.networks());
        }
        match self.best(networks.iter().copied(), None) {
            Some(best) if networks.iter().all(|it| it.index == best.index) => Choice::Sole(best),
            Some(best) => Choice::Ambiguous(best),
            None => Choice::NoNetwork,
        }
    }

    /// By an address, a label or a device's name. Of equals, it takes `current`.
    pub(super) fn named(&self, config: &Config, wanted: &str, current: Option<&Address>) -> Option<Address> {
        if let Ok(ip) = wanted.parse() {
            return self.holder(config, ip, current);
        }
        let best_by =
            |name: fn(&Address) -> &str| self.best(self.addresses.iter().filter(|it| name(it) == wanted), current);
        let (by_label, by_device) = (best_by(|it| &it.label), best_by(|it| &it.device));
        by_label.into_iter().chain(by_device).min_by_key(|it| it.is_link_local)
    }

    /// Where an address is to be used, if the host has it. It may be on several interfaces, or only on `lo` for all.
    pub(super) fn holder(&self, config: &Config, ip: Ipv4Addr, current: Option<&Address>) -> Option<Address> {
        let holders = || self.addresses.iter().filter(|it| it.ip == ip);
        let best = self.best(holders(), current)?;
        if ip.is_loopback() || (holders().count() == 1 && !self.is_off_the_wire(&best)) {
            return Some(best);
        }
        let routed = self.towards(bus_address(config)).filter(|it| it.ip == ip);
        // A service's address on `lo` stays with its interface while the route is away.
        let kept = current.filter(|it| it.ip == ip && self.is_off_the_wire(&best) && !self.flags(it).is_empty());
        routed.or(kept.cloned()).or(Some(best))
    }

    /// The likeliest to carry a bus. Of equals, it takes `current`, or else the first.
    pub(super) fn best<'a>(
        &self,
        all: impl Iterator<Item = &'a Address>,
        current: Option<&Address>,
    ) -> Option<Address> {
        let faults = |it: &&Address| {
            let is_down = !self.flags(it).contains(InterfaceFlags::IFF_RUNNING);
            let is_other = current.is_none_or(|current| (current.ip, current.index) != (it.ip, it.index));
            (self.is_off_the_wire(it), is_down, it.is_link_local, is_other)
        };
        all.min_by_key(faults).cloned()
    }

    pub(super) fn is_tunnel(&self, address: &Address) -> bool {
        self.flags(address).contains(InterfaceFlags::IFF_POINTOPOINT)
    }

    pub(super) fn has_default_route(&self, address: &Address) -> bool {
        /// Only a default route leads there (RFC 5737).
        const FAR_AWAY: Ipv4Addr = Ipv4Addr::new(203, 0, 113, 1);
        self.towards(FAR_AWAY).is_some_and(|it| it.index == address.index)
    }

    /// The address and the interface that the routing table gives for a destination.
    fn towards(&self, to: Ipv4Addr) -> Option<Address> {
        // Connecting sends nothing, but makes the kernel choose a route.
        let probe = Socket::new(Domain::IPV4, Type::DGRAM, None).ok()?;
        probe.connect(&SocketAddrV4::new(to, 9).into()).ok()?;
        let source = *probe.local_addr().ok()?.as_socket_ipv4()?.ip();
        let holders = || self.addresses.iter().filter(|it| it.ip == source);
        let best = self.best(holders(), None)?;
        let on_the_way = netlink::way_out(to, sys::bound_interface(&probe)).ok().and_then(|index| {
            let borrowed = || Some(Address { index, device: sys::interface_name(&probe, index).ok()?, ..best.clone() });
            let holder = holders().find(|it| it.index == index).cloned();
            holder.or_else(|| self.is_off_the_wire(&best).then(borrowed)?)
        });
        on_the_way.filter(|it| !self.is_loopback(it)).or(Some(best))
    }

    fn networks(&self) -> impl Iterator<Item = &Address> {
        self.addresses.iter().filter(|it| !self.is_loopback(it))
    }

    fn is_loopback(&self, address: &Address) -> bool {
        self.flags(address).contains(InterfaceFlags::IFF_LOOPBACK)
    }

    /// On `lo` or on a dummy interface, where hosts keep the addresses of services.
    fn is_off_the_wire(&self, address: &Address) -> bool {
        let flags = self.flags(address);
        let is_wire = flags.intersects(InterfaceFlags::IFF_MULTICAST | InterfaceFlags::IFF_POINTOPOINT);
        flags.contains(InterfaceFlags::IFF_LOOPBACK) || (flags.contains(InterfaceFlags::IFF_NOARP) && !is_wire)
    }

    fn flags(&self, address: &Address) -> InterfaceFlags {
        let ask = || sys::interface_flags(&self.socket, address.index).unwrap_or(InterfaceFlags::empty());
        *self.flags.borrow_mut().entry(address.index).or_insert_with(ask)
    }
}

fn bus_address(config: &Config) -> Ipv4Addr {
    config.addresses().address(Group::CONTROL)
}

#[cfg(test)]
mod tests {
    use std::time::Instant;

    use lineside_testnet::{Namespace, PATIENCE};

    use super::*;

    #[test]
    fn a_host_that_gains_many_addresses_has_them_listed_by_another_thread_and_only_when_they_change() {
        let namespace = Namespace::new().unwrap();
        let mut host = namespace.run(Host::open).unwrap();
        let add = |net| format!("for n in $(seq 250); do echo address add 10.9.{net}.$n/32 dev lo; done | ip -batch -");
        namespace.shell(&[add(0), add(1)].join("\n")).unwrap();
        let settle = |host: &mut Host, count| {
            let began = Instant::now();
            while host.addresses().len() != count || host.listing.is_some() || !host.is_watching {
                assert!(began.elapsed() < PATIENCE, "it has {} addresses", host.addresses().len());
                namespace.run(|| host.refresh());
            }
        };
        settle(&mut host, 501);
        namespace.shell("ip address add 10.9.2.1/32 dev lo").unwrap();
        namespace.run(|| host.refresh());
        assert_eq!(host.addresses().len(), 501, "the caller waited for the listing");
        settle(&mut host, 502);
    }
}
