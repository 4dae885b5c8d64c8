//! One machine of a test network.

use std::fmt::Write;
use std::io;
use std::net::Ipv4Addr;
use std::ops::Deref;

use crate::Namespace;

/// What every host calls its interfaces, on the first LAN and on any second.
pub const INTERFACES: [&str; 2] = ["eth0", "eth1"];

/// A namespace with the kernel's stock settings, and its interface: `eth0`, or `eth1` on a second LAN.
#[derive(Debug)]
pub struct Host {
    namespace: Namespace,
    address: Ipv4Addr,
    pub(crate) rack: usize,
    pub(crate) device: &'static str,
    /// Known ahead, because a thousand hosts all broadcasting ARP requests at once would be the heaviest load of a run.
    neighbours: Vec<Ipv4Addr>,
}

impl Host {
    /// The address of its interface.
    pub fn address(&self) -> Ipv4Addr {
        self.address
    }

    /// Takes its interface down, or brings it up with its routes as a network manager would.
    pub fn set_interface_up(&self, up: bool) -> io::Result<()> {
        self.batch("ip", &if up { self.bring_up() } else { format!("link set {} down\n", self.device) })
    }

    pub(crate) fn new(index: usize, rack: usize, neighbours: impl Iterator<Item = usize>) -> io::Result<Self> {
        let neighbours = neighbours.filter(|&other| other != index).map(address_of).collect();
        Ok(Self { neighbours, ..Self::at(address_of(index), rack)? })
    }

    pub(crate) fn at(address: Ipv4Addr, rack: usize) -> io::Result<Self> {
        Ok(Self { namespace: Namespace::empty()?, address, rack, device: INTERFACES[0], neighbours: Vec::new() })
    }

    /// The same machine, as a second LAN sees it.
    pub(crate) fn on_second_lan(&self) -> Self {
        let moved = |address: &Ipv4Addr| Ipv4Addr::from_bits(address.to_bits() + (1 << 16));
        let (address, neighbours) = (moved(&self.address), self.neighbours.iter().map(moved).collect());
        Self { namespace: self.namespace.clone(), address, rack: self.rack, device: INTERFACES[1], neighbours }
    }

    /// Makes `eth0`, whose other end is `port`.
    pub(crate) fn plug_into(&self, switch: &Namespace, port: &str) -> io::Result<()> {
        let (wire, mac, host) = ("gso_max_segs 1", mac_of(self.address), self.path());
        switch.batch(
            "ip",
            &format!("link add {port} up {wire} type veth peer name eth0 address {mac} {wire} netns {host}\n"),
        )
    }

    pub(crate) fn configure(&self) -> io::Result<()> {
        self.batch(
            "ip",
            &format!("link set lo up\naddress add {}/16 dev {}\n{}", self.address, self.device, self.bring_up()),
        )
    }

    fn bring_up(&self) -> String {
        let (device, metric) = (self.device, u8::from(self.device != INTERFACES[0]));
        let mut lines = format!("link set {device} up\nroute replace default dev {device} metric {metric}\n");
        for &neighbour in &self.neighbours {
            let _ = writeln!(lines, "neighbour replace {neighbour} lladdr {} dev {device}", mac_of(neighbour));
        }
        lines
    }
}

impl Deref for Host {
    type Target = Namespace;

    fn deref(&self) -> &Namespace {
        &self.namespace
    }
}

/// Of the host with this index in a network's plan.
pub fn address_of(index: usize) -> Ipv4Addr {
    Ipv4Addr::new(10, 201, (index / 250) as u8, (index % 250 + 1) as u8)
}

pub(crate) fn mac_of(address: Ipv4Addr) -> String {
    let [a, b, c, d] = address.octets();
    format!("02:00:{a:02x}:{b:02x}:{c:02x}:{d:02x}")
}
