//! The ports at which publishers can be found without multicast.

use std::fmt;
use std::io;
use std::net::SocketAddrV4;
use std::ops::RangeInclusive;
use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{SocketAddr, UnixDatagram};
use std::str::FromStr;

use serde::{Serialize, Serializer};

use crate::sys::Uninherited;

/// The default ranges lie below the buses' multicast ports, so that one bus's publishers cannot take another's.
const FIRST_DEFAULT: u16 = 12_000;
const DEFAULT_RANGES: u64 = 500;
const DEFAULT_COUNT: u16 = 16;

/// Subscribers knock at every one.
const MAX_COUNT: u16 = 256;

/// One UDP port, or a range written like `15000-15015`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Ports {
    first: u16,
    last: u16,
}

impl Ports {
    /// The range that a bus's name picks.
    pub fn of_bus(name: &str) -> Self {
        let range = (xxhash_rust::xxh3::xxh3_64(name.as_bytes()) >> 32) % DEFAULT_RANGES;
        let first = FIRST_DEFAULT + range as u16 * DEFAULT_COUNT;
        Self { first, last: first + DEFAULT_COUNT - 1 }
    }

    /// Each of them, ascending.
    pub fn iter(self) -> RangeInclusive<u16> {
        self.first..=self.last
    }
}

impl FromStr for Ports {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let (first, last) = text.split_once('-').unwrap_or((text, text));
        match (first.parse(), last.parse()) {
            (Ok(first @ 1..), Ok(last)) if first <= last && last - first < MAX_COUNT => Ok(Self { first, last }),
            _ => Err(format!("give a port, or a range of at most {MAX_COUNT} such as 15000-15015")),
        }
    }
}

impl fmt::Display for Ports {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        if self.first == self.last { write!(f, "{}", self.first) } else { write!(f, "{}-{}", self.first, self.last) }
    }
}

impl Serialize for Ports {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_str(self)
    }
}

/// While this is held, a publisher that finds no port free can see that this one soon will be.
pub(crate) fn show_leaving(address: SocketAddrV4) -> io::Result<Uninherited<UnixDatagram>> {
    UnixDatagram::bind_addr(&sign_for(address)?).map(Uninherited::new)
}

pub(crate) fn is_leaving(address: SocketAddrV4) -> bool {
    sign_for(address).and_then(|sign| UnixDatagram::unbound()?.connect_addr(&sign)).is_ok()
}

/// Like the port, such a name belongs to the network namespace, is seen by every user, and ends with its process.
fn sign_for(address: SocketAddrV4) -> io::Result<SocketAddr> {
    SocketAddr::from_abstract_name(format!("lineside-leaving-{address}"))
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Firewall rules depend on these.
    #[test]
    fn the_default_bus_never_moves() {
        assert_eq!(Ports::of_bus("lineside").to_string(), "13456-13471");
    }
}
