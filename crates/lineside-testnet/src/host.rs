//! One machine of a test network.

use std::fmt::Write;
use std::io;
use std::net::Ipv4Addr;
use std::ops::Deref;

use crate::Namespace;

/// A namespace with one interface, `eth0`, and the kernel's stock settings.
#[derive(Debug)]
pub struct Host {
    namespace: Namespace,
    address: Ipv4Addr,
    pub(crate) rack: usize,
    /// Known ahead, because a thousand hosts all broadcasting ARP requests at once would be the heaviest load of a run.
    neighbours: Vec<Ipv4Addr>,
}

impl Host {
    /// The address of `eth0`.
    pub fn address(&self) -> Ipv4Addr {
        self.address
    }

    /// Takes `eth0` down, or brings it up with its routes as a network manager would.
    pub fn set_interface_up(&self, up: bool) -> io::Result<()> {
        self.batch("ip", &if up { self.bring_up() } else { "link set eth0 down\n".to_owned() })
    }

    pub(crate) fn new(index: usize, rack: usize, neighbours: impl Iterator<Item = usize>) -> io::Result<Self> {
        let neighbours = neighbours.filter(|&other| other != index).map(address_of).collect();
        Ok(Self { neighbours, ..Self::at(address_of(index), rack)? })
    }

    pub(crate) fn at(address: Ipv4Addr, rack: usize) -> io::Result<Self> {
        Ok(Self { namespace: Namespace::empty()?, address, rack, neighbours: Vec::new() })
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
        self.batch("ip", &format!("link set lo up\naddress add {}/16 dev eth0\n{}", self.address, self.bring_up()))
    }

    fn bring_up(&self) -> String {
        let mut lines = "link set eth0 up\nroute replace default dev eth0\n".to_owned();
        for &neighbour in &self.neighbours {
            let _ = writeln!(lines, "neighbour replace {neighbour} lladdr {} dev eth0", mac_of(neighbour));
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
