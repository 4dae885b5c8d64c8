//! The hosts that a subscriber asks for publishers, and their addresses, which may change while it runs.

use std::fmt;
use std::net::{Ipv4Addr, SocketAddr, SocketAddrV4, ToSocketAddrs};
use std::str::FromStr;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::mpsc::{self, RecvTimeoutError};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use serde::{Serialize, Serializer};

use crate::error::Doing;
use crate::{Config, Ports, Result, sys};

/// A publisher that restarts in a new pod has a new address.
const LOOK_UP_EVERY: Duration = Duration::from_secs(2);

/// A host with publishers, written like `feed1`, `192.0.2.7:15000` or `feed1:15000-15003`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Peer {
    host: String,
    ports: Option<Ports>,
}

impl Peer {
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

/// Looks the peers up again and again, on a thread of its own, since a name service can take seconds to fail.
pub(crate) struct Resolver {
    news: Arc<Mutex<Option<Vec<SocketAddrV4>>>>,
    has_tried_all: Arc<AtomicBool>,
    /// Dropping it ends the thread.
    _running: mpsc::Sender<()>,
}

impl Resolver {
    /// There is none without peers.
    pub(crate) fn start(config: &Config) -> Result<Option<Self>> {
        if config.peers.is_empty() {
            return Ok(None);
        }
        let (news, (running, stopped)) = (Arc::<Mutex<_>>::default(), mpsc::channel());
        let (peers, usual_ports, theirs) = (config.peers.clone(), config.publisher_ports(), Arc::clone(&news));
        let has_tried_all = Arc::<AtomicBool>::default();
        let tried = Arc::clone(&has_tried_all);
        let resolve = move || {
            let mut known = vec![Known::default(); peers.len()];
            loop {
                for (index, peer) in peers.iter().enumerate() {
                    if known[index].renew(peer, peer.ports.unwrap_or(usual_ports)) {
                        let all = known.iter().flat_map(|it| &it.addresses).copied().collect();
                        _ = theirs.lock().map(|mut news| *news = Some(all));
                    }
                }
                tried.store(true, Ordering::Release);
                if stopped.recv_timeout(LOOK_UP_EVERY) != Err(RecvTimeoutError::Timeout) {
                    return;
                }
            }
        };
        sys::spawn_without_signals("lineside-peers", resolve).doing("start a thread")?;
        Ok(Some(Self { news, has_tried_all, _running: running }))
    }

    /// Whether each peer has been looked up once. Ask before taking the news, which then has all that was found.
    pub(crate) fn has_tried_all(&self) -> bool {
        self.has_tried_all.load(Ordering::Acquire)
    }

    /// Every address at which a publisher may be, if that has changed.
    pub(crate) fn take_news(&self) -> Option<Vec<SocketAddrV4>> {
        self.news.try_lock().ok()?.take()
    }
}

#[derive(Clone, Default)]
struct Known {
    addresses: Vec<SocketAddrV4>,
    is_failing: bool,
}

impl Known {
    /// Says whether the addresses have changed. A name that fails keeps those that it had.
    fn renew(&mut self, peer: &Peer, ports: Ports) -> bool {
        let found = peer.look_up().and_then(|hosts| match hosts.is_empty() {
            true => Err(std::io::Error::other("it has no IPv4 address")),
            false => Ok(hosts),
        });
        let was_failing = std::mem::replace(&mut self.is_failing, found.is_err());
        match found {
            Ok(mut hosts) => {
                hosts.sort_unstable();
                let at_each_port = |&host| ports.iter().map(move |port| SocketAddrV4::new(host, port));
                let addresses = Vec::from_iter(hosts.iter().flat_map(at_each_port));
                std::mem::replace(&mut self.addresses, addresses) != self.addresses
            }
            Err(_) if was_failing => false,
            Err(error) => {
                crate::log::warn(format!("cannot find the peer `{}`: {error}; will keep trying", peer.host));
                false
            }
        }
    }
}
