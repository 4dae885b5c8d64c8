//! Makes the kernel report a group that other processes on the host hold too, without privileges and without their help.
//!
//! It reports only changes in what the whole host wants. So these make a change and take it back before the report has
//! left, a tick later, and the report then states what was wanted all along. Both need IGMPv3.

use std::io;
use std::net::Ipv4Addr;

use socket2::{InterfaceIndexOrAddress, Socket};

use super::Interface;
use crate::sys;

/// The longest filter on stock settings, and so the most sockets on one host that can be outvoted.
const LONGEST_FILTER: usize = 10;

/// How many sockets on the host hold a group.
pub(super) fn holders_of(group: Ipv4Addr, interface: &Interface) -> Option<u32> {
    let table = std::fs::read_to_string("/proc/thread-self/net/igmp").ok()?;
    let (heading, address) = (format!("{}\t", interface.index), format!("{:08X}", u32::from_ne_bytes(group.octets())));
    let rows = table.lines().skip_while(|line| !line.starts_with(&heading)).skip(1);
    let mut rows = rows.take_while(|line| line.starts_with('\t'));
    rows.find_map(|line| line.trim_start().strip_prefix(&address))?.split_whitespace().next()?.parse().ok()
}

/// For a group that is held for named sources. Asking for every source changes the host's filter mode, and so does
/// closing the socket, which is reported with the whole list.
pub(super) fn restate_sources(spare: Socket, group: Ipv4Addr, interface: &Interface) -> io::Result<()> {
    spare.join_multicast_v4_n(&group, &InterfaceIndexOrAddress::Index(interface.index))
}

/// For a group that `holder` and others hold for any source. Linux takes a source as blocked when it is listed in
/// filters as often as there are holders, so one filter can block it by repeating it. Its release is reported.
pub(super) fn allow_source(
    holder: &Socket,
    group: Ipv4Addr,
    source: Ipv4Addr,
    interface: &Interface,
) -> io::Result<()> {
    // While the first filter is being set the kernel counts one holder more, so three also does for two.
    for times in 3..=LONGEST_FILTER {
        if sys::exclude_sources(holder, group, interface, &[source; LONGEST_FILTER][..times]).is_err() {
            break;
        }
    }
    sys::exclude_sources(holder, group, interface, &[])
}

#[cfg(test)]
mod tests {
    use lineside_testnet::Namespace;

    use super::*;
    use crate::Config;
    use crate::transport::{Group, Multicast, Transport};

    #[test]
    fn the_holders_of_a_group_are_counted() {
        Namespace::new().unwrap().run(|| {
            let config = Config { interface: Some("lo".into()), ..Config::default() };
            let mut hosts = [(); 2].map(|()| Multicast::open(&config).unwrap());
            let interface = hosts[0].interface().clone();
            let holders = || holders_of(config.addresses().address(Group(7)), &interface);
            assert_eq!(holders(), None);
            for (before, host) in (0..).zip(&mut hosts) {
                host.join(Group(7)).unwrap();
                assert_eq!(holders(), Some(before + 1));
            }
        });
    }
}
