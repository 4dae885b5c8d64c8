//! Choosing the network interface that carries the bus.

use std::net::{IpAddr, Ipv4Addr, UdpSocket};
use std::sync::mpsc::{self, RecvTimeoutError};
use std::sync::{Arc, OnceLock};

use lineside_proto::Group;
use nix::net::if_::{InterfaceFlags, if_nametoindex};

use crate::error::Doing;
use crate::peers::{self, LOOK_UP_EVERY, LookUp};
use crate::{Config, Error, Peer, Result, sys};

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
        Ok(Self::choose(config, Peer::look_up)?.0)
    }

    /// Also says whether that is a guess among several networks, because no peer could be found.
    pub(super) fn choose(config: &Config, look_up: LookUp) -> Result<(Self, bool)> {
        let (candidates, mut is_guess) = (candidates()?, false);
        let chosen = match &config.interface {
            Some(wanted) => named(&candidates, wanted),
            None => {
                let to_peers = source_for_peers(config, &candidates, look_up);
                is_guess = to_peers.is_none() && !config.peers.is_empty() && networks(&candidates).count() > 1;
                let source = to_peers.or_else(|| source_for(config.addresses().address(Group::CONTROL), config));
                source.map_or_else(|| sole(&candidates), |it| named(&candidates, &it.to_string()))
            }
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
        Ok((Self { name: chosen.name.clone(), index, address: chosen.address }, is_guess))
    }

    fn towards_peers(config: &Config, look_up: LookUp) -> Option<Self> {
        let source = source_for(peers::first_address(&config.peers, look_up)?, config)?;
        Self::find(&Config { interface: Some(source.to_string()), ..config.clone() }).ok()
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

/// Chooses again when a peer has an address, on a thread of its own, since a name service can take seconds to fail.
pub(super) struct SecondChoice {
    chosen: Arc<OnceLock<Interface>>,
    /// Dropping it ends the thread.
    _running: mpsc::Sender<()>,
}

impl SecondChoice {
    pub(super) fn start(config: &Config, look_up: LookUp) -> Result<Self> {
        let (config, chosen, (running, stopped)) = (config.clone(), Arc::new(OnceLock::new()), mpsc::channel());
        let result = Arc::clone(&chosen);
        let choose = move || {
            while stopped.recv_timeout(LOOK_UP_EVERY) == Err(RecvTimeoutError::Timeout) {
                if let Some(interface) = Interface::towards_peers(&config, look_up) {
                    _ = result.set(interface);
                    break;
                }
            }
        };
        sys::spawn_without_signals("lineside-peers", choose).doing("start a thread")?;
        Ok(Self { chosen, _running: running })
    }

    pub(super) fn get(&self) -> Option<&Interface> {
        self.chosen.get()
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

fn networks(candidates: &[Candidate]) -> impl Iterator<Item = Ipv4Addr> {
    candidates.iter().map(|it| it.address).filter(|it| !it.is_loopback())
}

fn source_for_peers(config: &Config, candidates: &[Candidate], look_up: LookUp) -> Option<IpAddr> {
    if networks(candidates).count() == 1 && !config.peers.is_empty() {
        // That spares a wait for the name service.
        return networks(candidates).next().map(IpAddr::from);
    }
    source_for(peers::first_address(&config.peers, look_up)?, config)
}

/// Connecting a UDP socket sends nothing, but makes the kernel choose a route.
fn source_for(host: Ipv4Addr, config: &Config) -> Option<IpAddr> {
    let probe = UdpSocket::bind((Ipv4Addr::UNSPECIFIED, 0)).ok()?;
    probe.connect((host, config.addresses().port)).ok()?;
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
