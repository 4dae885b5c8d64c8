//! Choosing the network interface that carries the bus.

use std::net::{IpAddr, Ipv4Addr, UdpSocket};

use lineside_proto::Group;
use nix::net::if_::{InterfaceFlags, if_nametoindex};

use crate::error::Doing;
use crate::{Config, Error, Peer, Result, peers};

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
    /// The interface that `config` names. If it names none: the one that the routing table gives for the first
    /// of its peers that has an address or for the bus, or else the only one there is, or else the loopback interface.
    pub fn find(config: &Config) -> Result<Self> {
        let candidates = candidates()?;
        let chosen = match &config.interface {
            Some(wanted) => named(&candidates, wanted),
            None => routed_source(config, &candidates)
                .map_or_else(|| sole(&candidates), |it| named(&candidates, &it.to_string())),
        };
        let chosen = chosen.map_err(|problem| Error::NoInterface {
            problem,
            available: candidates.iter().map(|it| format!("{} ({})", it.name, it.address)).collect(),
        })?;
        if config.interface.is_none() && chosen.address.is_loopback() {
            tracing::warn!(
                "there is no network, so the bus stays on this host; set `interface` to `lo` if you mean it"
            );
        }
        let index = if_nametoindex(chosen.name.as_str()).doing("look up the interface")?;
        Ok(Self { name: chosen.name.clone(), index, address: chosen.address })
    }

    /// Another address of this interface, if the host no longer has ours.
    pub(super) fn new_address(&self) -> Option<Ipv4Addr> {
        // Listing addresses can wait for a lock that the whole machine shares, and this cannot.
        if UdpSocket::bind((self.address, 0)).and_then(|probe| probe.connect((self.address, 9))).is_ok() {
            return None;
        }
        let all = candidates().ok().filter(|all| all.iter().all(|it| it.address != self.address))?;
        all.iter().find(|it| it.name == self.name).map(|it| it.address)
    }
}

struct Candidate {
    name: String,
    address: Ipv4Addr,
    flags: InterfaceFlags,
}

fn candidates() -> Result<Vec<Candidate>> {
    let all = nix::ifaddrs::getifaddrs().doing("list the network interfaces")?;
    let with_ipv4 = all.filter_map(|it| {
        Some(Candidate { address: it.address?.as_sockaddr_in()?.ip(), name: it.interface_name, flags: it.flags })
    });
    Ok(with_ipv4.collect())
}

/// Connecting a UDP socket sends nothing, but makes the kernel choose a route.
fn routed_source(config: &Config, candidates: &[Candidate]) -> Option<IpAddr> {
    let probe = UdpSocket::bind((Ipv4Addr::UNSPECIFIED, 0)).ok()?;
    let group = config.addresses().socket_address(Group::CONTROL);
    let mut networks = candidates.iter().map(|it| it.address).filter(|it| !it.is_loopback());
    if let (Some(only), None, false) = (networks.next(), networks.next(), config.peers.is_empty()) {
        // That spares a wait for the name service.
        return Some(only.into());
    }
    let peer = peers::first_address(&config.peers, Peer::look_up);
    peer.and_then(|peer| probe.connect((peer, group.port())).ok()).or_else(|| probe.connect(group).ok())?;
    Some(probe.local_addr().ok()?.ip()).filter(|source| !source.is_unspecified())
}

fn named<'a>(candidates: &'a [Candidate], wanted: &str) -> Result<&'a Candidate, String> {
    let found = candidates.iter().find(|it| it.name == wanted || wanted.parse() == Ok(it.address));
    found.ok_or_else(|| format!("there is no interface `{wanted}` with an IPv4 address"))
}

fn sole(candidates: &[Candidate]) -> Result<&Candidate, String> {
    let mut networks = candidates.iter().filter(|it| {
        it.flags.contains(InterfaceFlags::IFF_MULTICAST) && !it.flags.contains(InterfaceFlags::IFF_LOOPBACK)
    });
    match networks.next() {
        Some(first) if networks.all(|other| other.name == first.name) => Ok(first),
        Some(_) => Err("there are several interfaces, and no route for multicast".to_owned()),
        None => named(candidates, "lo"),
    }
}
