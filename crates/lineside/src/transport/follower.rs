//! Deciding where a running process belongs, as addresses and routes come and go.
//!
//! Until it has heard another host, a process belongs where a fresh start would put it. But a default route that goes to a VPN,
//! or from one network to another, says nothing of where the bus is. The network that it does not choose is a *rival*, on which
//! it listens too. The network on which it first hears another host is its *home*,
//! which it follows from one address or interface to the next, and prefers to any route.

use std::net::Ipv4Addr;
use std::time::Duration;

use lineside_proto::Instant;

use super::Interface;
use super::interface::{Choice, Host};
use crate::peers::LookUp;
use crate::sys::netlink::Address;
use crate::{Config, Result, log};

/// Renewing a lease or restarting an interface takes less, and must not send a process to another network.
const WAIT_FOR_HOME: Duration = Duration::from_secs(5);

/// More than a host is given new addresses between two reviews.
const MOST_SENDERS: usize = 8;

/// In reviews. A desk reports about once in each.
const IN_USE_FOR: u8 = 3;

pub(super) struct Follower {
    config: Config,
    host: Host,
    current: Address,
    /// Where it belongs, if that is somewhere else.
    destination: Option<Address>,
    home: Option<Address>,
    rival: Option<Address>,
    /// The interface that it is on because a route has led there.
    routed_to: Option<u32>,
    /// For how many more reviews the network counts as in use, if only by this host.
    in_use_for: u8,
    /// Whether anything has come from another address since the last review.
    hears_others: bool,
    /// The other host that it heard there.
    first_heard: Option<Ipv4Addr>,
    /// Heard since the last review, while it has no home. Any may be an address that this host has just been given.
    senders: Vec<Ipv4Addr>,
    /// It has left its rival since the last review, so those may have been heard on either network.
    has_just_moved: bool,
    home_lost_at: Option<Instant>,
    /// Since when the host has been without the current address.
    lost_at: Option<Instant>,
    /// The address of the first of `peers` that has one.
    peer: Option<Ipv4Addr>,
    /// The addresses that the host had beside ours. None of them becomes the bus's just by being the last.
    passed_over: Vec<Ipv4Addr>,
    /// What it last warned of.
    trouble: Option<String>,
}

impl Follower {
    pub(super) fn start(config: &Config, look_up: LookUp) -> Result<Self> {
        let host = Host::open()?;
        let (current, peer) = host.first_choice(config, look_up)?;
        let is_routed = config.interface.is_none() && matches!(host.choose(config, None), Choice::Routed(_));
        Ok(Self {
            config: config.clone(),
            passed_over: host.addresses().iter().map(|it| it.ip).collect(),
            peer: peer.or_else(|| crate::peers::first_numeric(&config.peers)),
            destination: None,
            home: None,
            rival: None,
            routed_to: is_routed.then_some(current.index),
            in_use_for: 0,
            hears_others: false,
            senders: Vec::new(),
            has_just_moved: false,
            first_heard: None,
            home_lost_at: None,
            lost_at: None,
            trouble: None,
            host,
            current,
        })
    }

    pub(super) fn interface(&self) -> Interface {
        Interface::of(&self.current)
    }

    pub(super) fn destination(&self) -> Option<Interface> {
        self.destination.as_ref().map(Interface::of)
    }

    /// Sooner than this the address may return, and all that was published meanwhile be repaired.
    pub(super) fn is_stranded(&self, now: Instant) -> bool {
        self.lost_at.is_some_and(|at| now - at >= self.config.window)
    }

    pub(super) fn lacks_address(&self) -> bool {
        self.lost_at.is_some()
    }

    pub(super) fn prefix_len(&self) -> u8 {
        self.current.prefix_len
    }

    pub(super) fn hears_others(&self) -> bool {
        self.hears_others
    }

    /// The bus answers by the routes, and not where it was first heard.
    pub(super) fn forget_home(&mut self) {
        (self.home, self.home_lost_at) = (None, None);
    }

    /// Whether a host is on the current subnet.
    pub(super) fn is_near(&self, host: Ipv4Addr) -> bool {
        is_on_subnet(host, &self.current)
    }

    pub(super) fn note_arrival(&mut self) {
        if let Some(destination) = self.destination.take() {
            (self.current, self.has_just_moved) = (destination, self.rival.is_some());
        }
    }

    pub(super) fn first_heard(&self) -> Option<Ipv4Addr> {
        self.first_heard
    }

    /// A desk has heard a publisher here, or a publisher has had a request. Its own multicast comes back wherever it is.
    #[inline]
    pub(super) fn note_use(&mut self) {
        self.in_use_for = IN_USE_FOR;
    }

    /// Processes of this host prove nothing, since they may have made the same mistake.
    #[inline]
    pub(super) fn hear(&mut self, from: Ipv4Addr) {
        self.hears_others |= from != self.current.ip;
        let has_room = self.home.is_none() && self.senders.len() < MOST_SENDERS;
        if has_room && from != self.current.ip && !self.senders.contains(&from) && self.is_another_host(from) {
            self.senders.push(from);
        }
    }

    pub(super) fn config(&self) -> &Config {
        &self.config
    }

    pub(super) fn rival(&self) -> Option<Interface> {
        self.rival.as_ref().map(Interface::of)
    }

    /// A publisher that has started on this host since the route moved is better than none.
    pub(super) fn hear_on_rival(&mut self, from: Ipv4Addr) {
        if !self.has(from) && self.home.is_none() {
            (self.home, self.first_heard) = (self.rival.take(), Some(from));
        } else if self.in_use_for == 0 {
            self.routed_to = None;
        }
    }

    fn is_another_host(&self, address: Ipv4Addr) -> bool {
        !self.current.ip.is_loopback() && !address.is_loopback() && !self.has(address)
    }

    pub(super) fn set_peer(&mut self, peer: Ipv4Addr) {
        self.peer = Some(peer);
    }

    /// Looks at the host, and sets the destination. It must be called in the bus's network namespace.
    pub(super) fn review(&mut self, now: Instant) {
        self.host.refresh();
        self.hears_others = false;
        if std::mem::take(&mut self.has_just_moved) {
            self.senders.clear();
        }
        if let Some(host) = std::mem::take(&mut self.senders).into_iter().find(|&it| self.is_another_host(it)) {
            (self.home, self.first_heard) = (Some(self.current.clone()), Some(host));
        }
        let (place, mut trouble) = match &self.config.interface {
            Some(wanted) => {
                let named = self.host.named(&self.config, wanted, Some(&self.current));
                (named.or_else(|| self.successor(&self.current)), None)
            }
            None => self.find_place(now),
        };
        self.lost_at = self.lost_at.or(Some(now)).filter(|_| !self.has(self.current.ip));
        if self.lost_at.is_none() {
            self.passed_over = self.host.addresses().iter().map(|it| it.ip).collect();
        } else if place.is_none() {
            let Address { ip, device, .. } = &self.current;
            trouble = Some(format!("{device} has lost {ip}, so the bus is out of reach; waiting for its network"));
        }
        let is_open = |it: &Address| self.home.is_none() && place.as_ref().is_some_and(|place| place.index != it.index);
        self.rival = self.rival.as_ref().and_then(|it| self.successor(it)).filter(is_open);
        self.in_use_for = self.in_use_for.saturating_sub(1);
        self.destination = place.filter(|it| Interface::of(it) != self.interface());
        if std::mem::replace(&mut self.trouble, trouble) != self.trouble {
            self.trouble.clone().into_iter().for_each(log::warn);
        }
    }

    /// Also says what stands in the way of a sure answer.
    fn find_place(&mut self, now: Instant) -> (Option<Address>, Option<String>) {
        if let Some(home) = &self.home {
            let place = self.successor(home).or_else(|| self.on_subnet_of(home));
            self.home_lost_at = self.home_lost_at.or(Some(now)).filter(|_| place.is_none());
            if self.home_lost_at.is_none_or(|at| now - at < WAIT_FOR_HOME) {
                return (place, None);
            }
        }
        let is_adrift = self.current.ip.is_loopback();
        let nearby = self.successor(&self.current).or_else(|| self.on_subnet_of(&self.current));
        let could_stay = |place: &Address| {
            self.peer.is_none()
                && !is_adrift
                && nearby.as_ref().is_some_and(|it| !it.is_link_local && it.index != place.index)
        };
        let was_routed = self.home.is_none() && self.routed_to == Some(self.current.index);
        match self.host.choose(&self.config, self.peer) {
            Choice::Routed(place)
                if could_stay(&place)
                    && self.host.has_default_route(&place)
                    && (was_routed || self.host.is_tunnel(&place)) =>
            {
                let (ours, other) = (&self.current.device, &place.device);
                let trouble = format!(
                    "the default route now leads through {other}; this process stays on {ours} until it hears the bus \
                     there, but one that starts now will not; set `interface`"
                );
                self.rival = Some(place);
                (nearby, Some(trouble))
            }
            Choice::Routed(place) => {
                if could_stay(&place) {
                    self.rival = nearby;
                }
                self.routed_to = Some(place.index);
                (Some(place), None)
            }
            Choice::Sole(place) if is_adrift || !self.passed_over.contains(&place.ip) && nearby.is_none() => {
                (Some(place), None)
            }
            Choice::Ambiguous(guess) => {
                let place = if is_adrift { Some(guess) } else { nearby };
                let device = &place.as_ref().unwrap_or(&self.current).device;
                let trouble = format!(
                    "nobody is heard on {device}, and this host now has several networks and no route for multicast; \
                     set `interface`"
                );
                (place, Some(trouble))
            }
            Choice::Sole(_) | Choice::NoNetwork => (nearby, None),
        }
    }

    /// The same address wherever it is, or else another on the same interface. A link-local one gives way to any such.
    fn successor(&self, old: &Address) -> Option<Address> {
        let on_device = self.host.addresses().iter().filter(|it| it.index == old.index || it.device == old.device);
        let same = self.host.holder(&self.config, old.ip, Some(&self.current));
        match same {
            Some(same) if !same.is_link_local => Some(same),
            _ => self.host.best(on_device.chain(&same), Some(&self.current)),
        }
    }

    fn on_subnet_of(&self, old: &Address) -> Option<Address> {
        self.host.best(
            self.host.addresses().iter().filter(|it| is_on_subnet(it.ip, old) && !it.is_link_local),
            Some(&self.current),
        )
    }

    fn has(&self, ip: Ipv4Addr) -> bool {
        self.host.addresses().iter().any(|it| it.ip == ip)
    }
}

fn is_on_subnet(host: Ipv4Addr, of: &Address) -> bool {
    (host.to_bits() ^ of.ip.to_bits()).leading_zeros() >= of.prefix_len.into()
}

#[cfg(test)]
mod tests {
    use lineside_testnet::Namespace;

    use super::*;

    #[test]
    fn a_host_that_is_heard_as_a_process_leaves_its_network_does_not_make_the_next_one_home() {
        let add = |name, address| {
            format!("ip link add {name} up type veth peer name to-{name}; ip address add {address}/24 dev {name}")
        };
        for is_read_late in [false, true] {
            let (host, far, now) = (Namespace::new().unwrap(), Ipv4Addr::new(10, 9, 0, 1), Instant::default());
            host.shell(&add("bus", "10.201.0.2")).unwrap();
            let mut follower = host.run(|| Follower::start(&Config::default(), |_| unreachable!())).unwrap();
            host.shell(&format!("{}; ip route add default via 10.50.0.1", add("office", "10.50.0.2"))).unwrap();
            host.run(|| {
                follower.review(now);
                if is_read_late {
                    follower.note_arrival();
                }
                follower.hear(far);
                follower.note_arrival();
                assert_eq!(follower.interface().name, "office");
                follower.review(now);
                follower.hear_on_rival(far);
                follower.review(now);
            });
            assert_eq!(follower.destination().map(|it| it.name).as_deref(), Some("bus"));
        }
    }
}
