//! Looking at a bus from any host on it, as `lineside ls` and `lineside top` do.

use std::io::ErrorKind;
use std::net::{Ipv4Addr, SocketAddrV4};
use std::time::Duration;

pub use lineside_proto::OtherFormat;
use lineside_proto::lans::Role;
pub use lineside_proto::lans::{PathState, Report, Tally};
pub use lineside_proto::observer::{Roster, Sighting, Strangers, Topic};
pub use lineside_proto::wire::{Figures, ListenerState};
use lineside_proto::{self as proto, Group};

use crate::error::Doing;
use crate::link::Link;
use crate::peers::Resolver;
use crate::transport::{self, Transport};
use crate::{Config, Result, SocketCounters, clock};

/// Peers may be found meanwhile.
const LONGEST_WAIT: Duration = Duration::from_millis(50);

/// Learns who publishes what, and which subscribers are in trouble. It receives no messages, and costs no subscriber
/// anything.
pub struct Observer {
    protocol: proto::observer::Observer,
    link: Link,
    resolver: Option<Resolver>,
}

impl Observer {
    /// Joins the bus's control group.
    pub fn open(config: &Config) -> Result<Self> {
        Self::with_transport(config, transport::open_for_subscriber(config)?)
    }

    /// Like [`open`](Self::open), on a bus that runs over something other than the kernel's multicast.
    pub fn with_transport(config: &Config, transport: impl Into<Box<dyn Transport>>) -> Result<Self> {
        let (mut link, settings) = Link::new(config, Role::Observer, transport.into())?;
        link.transport.join(Group::CONTROL).doing("join the bus's control group")?;
        if config.sources.is_empty() {
            // Beacons only help to say why heartbeats are missing.
            _ = link.transport.join(Group::BEACON);
        }
        link.transport.settle();
        let mut protocol = proto::observer::Observer::new(&settings, clock::seed()?)?;
        protocol.set_publisher_ports(config.publisher_ports().iter());
        Ok(Self { protocol, link, resolver: Resolver::start(config)? })
    }

    /// Listens and asks for this long, or until a signal arrives. Nothing is learnt between calls.
    pub fn watch(&mut self, time: Duration) -> Result<()> {
        let start = clock::now();
        let mut now = start;
        while now - start < time {
            let own = *self.link.transport.local_address().ip();
            if let Some(peers) = self.resolver.as_ref().and_then(|it| it.take_news(own)) {
                self.protocol.list_peers(peers);
            }
            let patience = (time - (now - start))
                .min(self.protocol.next_deadline().min(self.link.lans.next_deadline()) - now)
                .min(LONGEST_WAIT);
            match self.link.transport.wait(patience) {
                Err(error) if error.kind() == ErrorKind::Interrupted => break,
                outcome => outcome.doing("wait for datagrams")?,
            }
            self.link
                .receive(|now, _, from, bytes| self.protocol.handle_datagram(now, from, bytes))
                .doing("receive")?;
            self.protocol.note_addresses(&self.link.lans);
            now = clock::now();
            while !self.link.is_full() && self.link.queue(|slot| self.protocol.poll_transmit(now, slot)).is_some() {}
            self.link.send();
            for reminder in self.protocol.reminders(now) {
                _ = self.link.change_soon(reminder);
            }
            self.link.supervise(now);
            self.link.tend(now);
        }
        Ok(())
    }

    /// Has [`watch`](Self::watch) read the [`roster`](Sighting::roster) of each publisher that has been heard so far.
    pub fn read_rosters(&mut self) {
        self.protocol.read_rosters();
    }

    /// Every publisher heard in the last minute.
    pub fn publishers(&self) -> impl Iterator<Item = &Sighting> {
        self.protocol.publishers()
    }

    /// On two LANs, the path over each to every publisher that is on two as well.
    pub fn paths(&self) -> impl Iterator<Item = PathState> {
        self.link.lans.paths()
    }

    /// Whether the publisher at this address has two `interfaces`.
    pub fn is_on_two_lans(&self, publisher: SocketAddrV4) -> bool {
        self.link.lans.is_on_two(publisher)
    }

    /// The hosts whose multicast reaches some publisher, and not this one.
    pub fn unheard_hosts(&self) -> impl Iterator<Item = Ipv4Addr> {
        self.protocol.unheard_hosts(clock::now())
    }

    /// The hosts whose beacons come, which go to all hosts, and not their heartbeats, which go to the bus's groups.
    pub fn filtered_hosts(&self) -> impl Iterator<Item = Ipv4Addr> {
        self.protocol.filtered_hosts(clock::now())
    }

    /// Watches on, for up to 3 s, while a host among its `peers` has not answered, or a beacon is new.
    pub fn resolve_doubts(&mut self) -> Result<()> {
        for _ in 0..30 {
            let awaits_a_peer = self.protocol.unanswered_peers().next().is_some();
            if awaits_a_peer || self.protocol.doubts_a_peer(clock::now()) || self.protocol.doubts_a_beacon(clock::now())
            {
                self.watch(Duration::from_millis(100))?;
            }
        }
        Ok(())
    }

    /// The hosts among its `peers` where others hear a publisher, and it hears none.
    pub fn unreached_peers(&self) -> impl Iterator<Item = Ipv4Addr> {
        self.protocol.unreached_peers(clock::now())
    }

    /// Whether it has no room for more topics and streams, so that some may be missing from its sightings.
    pub fn is_full(&self) -> bool {
        self.protocol.is_full()
    }

    /// The names in `peers` that have had no address so far.
    pub fn unfound_peers(&self) -> Vec<String> {
        self.resolver.iter().flat_map(Resolver::unfound).collect()
    }

    /// The `peers` from which no publisher has answered, whether or not they have an address.
    #[doc(hidden)]
    pub fn left_out_peers(&self) -> Vec<String> {
        self.protocol.unanswered_peers().map(str::to_owned).collect()
    }

    /// The publishers of another wire format that are being heard. Nothing more can be learnt of them.
    pub fn other_formats(&self) -> impl Iterator<Item = &OtherFormat> {
        self.protocol.other_formats()
    }

    /// What else has been heard on the bus's addresses.
    pub fn strangers(&self) -> Strangers {
        self.protocol.strangers()
    }

    /// What the sockets have done so far.
    pub fn socket_counters(&self) -> SocketCounters {
        self.link.counters()
    }
}
