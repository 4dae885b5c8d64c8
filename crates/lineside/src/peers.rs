//! The hosts that a subscriber asks for publishers, and their addresses, which may change while it runs.

use std::fmt;
use std::net::{Ipv4Addr, SocketAddr, SocketAddrV4, ToSocketAddrs};
use std::str::FromStr;
use std::sync::Arc;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::Duration;

use lineside_proto::ListedPeer;
use serde::{Serialize, Serializer};

use crate::error::Doing;
use crate::sync::Mutex;
use crate::{Config, Ports, Result, sys};

/// A publisher that restarts in a new pod has a new address.
pub(crate) const LOOK_UP_EVERY: Duration = Duration::from_secs(2);

/// Names beyond so many share a thread.
const MOST_THREADS: usize = 16;

/// A host with publishers, written like `feed1`, `192.0.2.7:15000` or `feed1:15000-15003`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Peer {
    host: String,
    ports: Option<Ports>,
}

impl Peer {
    fn address(&self) -> Option<Ipv4Addr> {
        self.host.parse().ok()
    }

    /// Each host among its addresses must answer for itself.
    fn listed(&self, addresses: &[SocketAddrV4], own: Ipv4Addr) -> Vec<ListedPeer> {
        // Debian gives a host's own name a loopback address, where its publishers do not listen.
        let is_own = |it: &SocketAddrV4| !is_far(it.ip()) && self.address().is_none() && !own.is_unspecified();
        let addresses = addresses.iter().map(|it| if is_own(it) { SocketAddrV4::new(own, it.port()) } else { *it });
        match ListedPeer::by_host(&Vec::from_iter(addresses)) {
            hosts if hosts.len() > 1 => {
                hosts.into_iter().map(|it| ListedPeer { name: format!("{self}@{}", it.name), ..it }).collect()
            }
            mut hosts => {
                let mut addresses = hosts.pop().map_or(vec![], |it| it.addresses);
                // A loopback address means this host, whose publishers may be on the loopback interface or on the bus's.
                if self.address().is_some_and(|it| !is_far(&it)) && is_far(&own) && !own.is_unspecified() {
                    addresses.extend(Vec::from_iter(addresses.iter().map(|it| SocketAddrV4::new(own, it.port()))));
                }
                vec![ListedPeer { name: self.to_string(), addresses }]
            }
        }
    }

    /// All the IPv4 addresses of the host. This waits for the name service.
    pub fn look_up(&self) -> std::io::Result<Vec<Ipv4Addr>> {
        let found = (self.host.as_str(), 0).to_socket_addrs()?;
        Ok(found.filter_map(|it| if let SocketAddr::V4(it) = it { Some(*it.ip()) } else { None }).collect())
    }
}

impl FromStr for Peer {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let (host, ports) = text.split_once(':').map_or((text, None), |(host, ports)| (host, Some(ports)));
        if host.is_empty() || host.parse().is_ok_and(|it: Ipv4Addr| it.is_multicast() || it.is_unspecified()) {
            return Err("each must begin with the name or IPv4 address of a publisher's host".to_owned());
        }
        // The resolver would read `10.9.0.010` in octal, and `10.9.1` as 10.9.0.1. No name ends in a number (RFC 1123).
        let last = host.trim_end_matches('.').rsplit('.').next().unwrap_or(host).to_ascii_lowercase();
        let (digits, radix) = last.strip_prefix("0x").map_or((last.as_str(), 10), |digits| (digits, 16));
        if digits.chars().all(|it| it.is_digit(radix)) && host.parse::<Ipv4Addr>().is_err() {
            return Err("an IPv4 address is four decimal numbers up to 255, with no leading zeros".to_owned());
        }
        Ok(Self { host: host.to_owned(), ports: ports.map(str::parse).transpose()? })
    }
}

impl fmt::Display for Peer {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.host)?;
        self.ports.map_or(Ok(()), |ports| write!(f, ":{ports}"))
    }
}

impl Serialize for Peer {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_str(self)
    }
}

/// Looks the peers' names up again and again, on threads of their own, since a name service can take seconds to fail.
pub(crate) struct Resolver {
    peers: Vec<Peer>,
    found: Arc<Mutex<Found>>,
    /// Dropping them ends the threads.
    _running: Vec<mpsc::Sender<()>>,
}

struct Found {
    /// Of each peer, in ascending order.
    addresses: Vec<Vec<SocketAddrV4>>,
    /// This host's address when the news was last taken. It is `None` if they have changed since.
    told_at: Option<Ipv4Addr>,
}

impl Resolver {
    /// There is none without peers.
    pub(crate) fn start(config: &Config) -> Result<Option<Self>> {
        Self::looking_up(config, Peer::look_up)
    }

    fn looking_up(config: &Config, look_up: LookUp) -> Result<Option<Self>> {
        let found = Arc::new(Mutex::new(Found { addresses: vec![Vec::new(); config.peers.len()], told_at: None }));
        let entries = config.peers.iter().enumerate().map(|(index, peer)| {
            let ports = peer.ports.unwrap_or(config.publisher_ports());
            Entry { index, peer: peer.clone(), ports, look_up, is_failing: false }
        });
        let (numeric, named): (Vec<_>, Vec<_>) = entries.partition(|it| it.peer.address().is_some());
        numeric.into_iter().for_each(|mut entry| entry.renew(&found));
        let mut running = Vec::new();
        for first in 0..named.len().min(MOST_THREADS) {
            let mut entries = Vec::from_iter(named[first..].iter().step_by(MOST_THREADS).cloned());
            let (found, (sender, stopped)) = (Arc::clone(&found), mpsc::channel());
            let resolve = move || {
                loop {
                    entries.iter_mut().for_each(|entry| entry.renew(&found));
                    if stopped.recv_timeout(LOOK_UP_EVERY) != Err(RecvTimeoutError::Timeout) {
                        return;
                    }
                }
            };
            sys::spawn_without_signals("lineside-peers", resolve).doing("start a thread")?;
            running.push(sender);
        }
        Ok((!config.peers.is_empty()).then_some(Self { peers: config.peers.clone(), found, _running: running }))
    }

    /// The names that have never had an address.
    pub(crate) fn unfound(&self) -> Vec<String> {
        let found = self.found.lock();
        let unfound = self.peers.iter().zip(&found.addresses).filter(|it| it.1.is_empty());
        unfound.map(|it| it.0.host.clone()).collect()
    }

    /// Every host at which a publisher may be, and every name that has no address, if that has changed.
    pub(crate) fn take_news(&self, own: Ipv4Addr) -> Option<Vec<ListedPeer>> {
        let Found { addresses, told_at } = &mut *self.found.lock();
        let listed = self.peers.iter().zip(addresses).flat_map(|(peer, addresses)| peer.listed(addresses, own));
        (told_at.replace(own) != Some(own)).then(|| listed.collect())
    }
}

/// The address of the first of these peers that has one. Names are looked up side by side.
pub(crate) fn first_address(peers: &[Peer], look_up: LookUp) -> Option<Ipv4Addr> {
    let answers = Vec::from_iter(leading_names(peers).map(|peer| {
        let (peer, (sender, answer)) = (peer.clone(), mpsc::channel());
        _ = sys::spawn_without_signals("lineside-peers", move || _ = sender.send(look_up(&peer)));
        answer
    }));
    answers.iter().flat_map(mpsc::Receiver::recv).flatten().flatten().find(is_far).or_else(|| first_numeric(peers))
}

/// The peers whose names come before the first address.
pub(crate) fn leading_names(peers: &[Peer]) -> impl Iterator<Item = &Peer> {
    let leading = peers.iter().take_while(|peer| !peer.address().is_some_and(|it| is_far(&it)));
    leading.filter(|peer| peer.address().is_none()).take(MOST_THREADS)
}

pub(crate) fn first_numeric(peers: &[Peer]) -> Option<Ipv4Addr> {
    peers.iter().filter_map(Peer::address).find(is_far)
}

/// A publisher may share the setting, and find itself there under a name that means the loopback interface.
fn is_far(host: &Ipv4Addr) -> bool {
    !host.is_loopback()
}

pub(crate) type LookUp = fn(&Peer) -> std::io::Result<Vec<Ipv4Addr>>;

#[derive(Clone)]
struct Entry {
    index: usize,
    peer: Peer,
    ports: Ports,
    look_up: LookUp,
    is_failing: bool,
}

impl Entry {
    /// A name that fails keeps the addresses that it had.
    fn renew(&mut self, found: &Mutex<Found>) {
        let hosts = (self.look_up)(&self.peer).and_then(|hosts| match hosts.is_empty() {
            true => Err(std::io::Error::other("it has no IPv4 address")),
            false => Ok(hosts),
        });
        if let (false, Err(error)) = (std::mem::replace(&mut self.is_failing, hosts.is_err()), &hosts) {
            crate::log::warn(format!("cannot find the peer `{}`: {error}; will keep trying", self.peer.host));
        }
        let Found { addresses, told_at } = &mut *found.lock();
        let known = &mut addresses[self.index];
        if let Ok(mut hosts) = hosts {
            hosts.sort_unstable();
            let at_each_port = |&host| self.ports.iter().map(move |port| SocketAddrV4::new(host, port));
            if std::mem::replace(known, hosts.iter().flat_map(at_each_port).collect()) != *known {
                *told_at = None;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn peers(text: &str) -> Vec<Peer> {
        text.split(' ').map(|it| it.parse().unwrap()).collect()
    }

    #[test]
    fn an_address_that_the_resolver_would_read_otherwise_is_refused() {
        for text in ["10.9.0.010", "010.9.0.1:5000", "10.9.1", "168361985", "10.9.0.0xA", "10.9.0.256", "10.9.0.1."] {
            assert!(text.parse::<Peer>().is_err_and(|it| it.contains("leading zeros")), "{text}");
        }
        assert_eq!(peers("10.9.0.10 feed010 10.feeds.example 3com 0xford feed1.:5000").len(), 6);
    }

    #[test]
    fn a_name_that_hangs_holds_up_no_other_peer() {
        let look_up: LookUp = |peer| match peer.host.as_str() {
            "hung" => loop {
                std::thread::park();
            },
            "feed" => Ok(vec![Ipv4Addr::new(192, 0, 2, 2)]),
            _ => peer.look_up(),
        };
        let config = Config { peers: peers("hung feed 192.0.2.1"), ..Config::default() };
        let resolver = Resolver::looking_up(&config, look_up).unwrap().unwrap();
        let has_both = |_| {
            std::thread::sleep(Duration::from_millis(10));
            let news = resolver.take_news(Ipv4Addr::LOCALHOST);
            news.is_some_and(|all| all.iter().map(|it| it.addresses.is_empty()).eq([true, false, false]))
        };
        assert!((0..6000).any(has_both));
    }

    #[test]
    fn each_address_of_a_name_is_a_peer_of_its_own_and_loopback_means_this_host() {
        let [own, other] = [1, 2].map(|it| Ipv4Addr::new(192, 0, 2, it));
        let listed = |peer: &str, hosts: &[Ipv4Addr]| {
            let addresses = Vec::from_iter(hosts.iter().map(|&it| SocketAddrV4::new(it, 9)));
            Vec::from_iter(
                peers(peer)[0].listed(&addresses, own).iter().map(|it| format!("{} {:?}", it.name, it.addresses)),
            )
        };
        assert_eq!(listed("feed", &[]), ["feed []"]);
        assert_eq!(listed("feed:9", &[Ipv4Addr::new(127, 0, 1, 1)]), ["feed:9 [192.0.2.1:9]"]);
        assert_eq!(listed("127.0.0.1", &[Ipv4Addr::LOCALHOST]), ["127.0.0.1 [127.0.0.1:9, 192.0.2.1:9]"]);
        assert_eq!(listed("feed", &[own, other]), ["feed@192.0.2.1 [192.0.2.1:9]", "feed@192.0.2.2 [192.0.2.2:9]"]);
    }

    #[test]
    fn the_first_peer_that_has_an_address_chooses_the_interface() {
        let look_up: LookUp = |peer| match peer.host.as_str() {
            "retired" => Err(std::io::Error::other("no such name")),
            "slow" => {
                std::thread::sleep(Duration::from_millis(50));
                Ok(vec![Ipv4Addr::new(192, 0, 2, 2)])
            }
            "quick" => Ok(vec![Ipv4Addr::new(192, 0, 2, 3)]),
            _ => peer.look_up(),
        };
        for (text, host) in [("retired 127.0.0.1 192.0.2.1 quick", 1), ("retired slow quick 192.0.2.1", 2)] {
            assert_eq!(first_address(&peers(text), look_up), Some(Ipv4Addr::new(192, 0, 2, host)), "{text}");
        }
    }
}
