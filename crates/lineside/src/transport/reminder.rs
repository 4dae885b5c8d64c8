//! Makes the kernel report a group that other processes on the host hold too, without privileges and without their help.
//!
//! It reports only changes in what the whole host wants. So these make a change and take it back before the report has
//! left, a tick later, and the report then states what was wanted all along. Both need IGMPv3.

use std::collections::BTreeMap;
use std::io;
use std::net::Ipv4Addr;
use std::time::Duration;

use lineside_proto::Instant;
use socket2::{InterfaceIndexOrAddress, Socket};

use super::Interface;
use crate::sys;

/// The longest filter on stock settings, and so the most sockets on one host that can be outvoted.
const LONGEST_FILTER: usize = 10;

/// Enough for several reminders, and for the kernel's repeats of them.
const NAMED_FOR: Duration = Duration::from_secs(3);
/// By default hosts answer a query within 10 s, and a switch keeps what they said for 260 (RFC 3376, section 8).
const ALL_HAVE_ANSWERED: Duration = Duration::from_secs(11);
const SWITCH_REMEMBERS_FOR: Duration = Duration::from_secs(260);

/// Keeps reports that name a source from causing the need for more.
///
/// A Linux bridge cuts a source off from a port that named it, when that port next answers a query, until all other ports
/// that named it have answered too. Hosts that named it again at once would have that outage at every query.
#[derive(Default)]
pub(super) struct Namings(BTreeMap<(Ipv4Addr, Ipv4Addr), Naming>);

enum Naming {
    Since(Instant),
    WithheldSince(Instant),
}

impl Namings {
    /// Whether a reminder of this group may name this source now.
    pub(super) fn allow(&mut self, now: Instant, group: Ipv4Addr, source: Ipv4Addr) -> bool {
        self.0.retain(|_, naming| match *naming {
            Naming::Since(at) => now - at < SWITCH_REMEMBERS_FOR,
            Naming::WithheldSince(at) => now - at < ALL_HAVE_ANSWERED,
        });
        let naming = self.0.entry((group, source)).or_insert(Naming::Since(now));
        if matches!(*naming, Naming::Since(at) if now - at >= NAMED_FOR) {
            *naming = Naming::WithheldSince(now);
        }
        matches!(naming, Naming::Since(_))
    }
}

/// How many sockets on the host hold a group.
pub(super) fn holders_of(group: Ipv4Addr, interface: &Interface) -> Option<u32> {
    let table = std::fs::read("/proc/thread-self/net/igmp").ok()?;
    let table = String::from_utf8_lossy(&table);
    let (heading, address) = (format!("{}\t", interface.index), format!("{:08X}", u32::from_ne_bytes(group.octets())));
    let rows = table.lines().skip_while(|line| !line.starts_with(&heading)).skip(1);
    let mut rows = rows.take_while(|line| line.starts_with('\t'));
    rows.find_map(|line| line.trim_start().strip_prefix(&address))?.split_whitespace().next()?.parse().ok()
}

/// For a group that is held for named sources. Asking for every source changes the host's filter mode, and so does
/// closing the socket, which is reported with the whole list.
pub(super) fn restate_sources(
    spare: sys::Uninherited<Socket>,
    group: Ipv4Addr,
    interface: &Interface,
) -> io::Result<()> {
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

    #[test]
    fn a_source_that_is_missed_again_after_it_was_named_is_not_named_until_all_hosts_have_answered_a_query() {
        let (mut namings, [group, source]) = (Namings::default(), [[239, 0, 0, 1], [192, 0, 2, 1]].map(Ipv4Addr::from));
        let mut allow = |second| namings.allow(Instant::default() + Duration::from_secs(second), group, source);
        assert_eq!([0, 2, 125, 135, 136, 500].map(&mut allow), [true, true, false, false, true, true]);
    }
}
