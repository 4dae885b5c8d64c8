//! Two networks with a router between them.

use std::io;
use std::net::Ipv4Addr;

use crate::Namespace;

/// Two hosts, each on a network of its own, and the router that joins them.
///
/// The kernel routes unicast. Many kernels are built without multicast routing, so nftables stands in for it: it
/// carries every group across, unless a packet's time to live is 1. Unlike a real router, it neither looks at who has
/// joined nor counts the time down.
#[derive(Debug)]
pub struct Routed {
    /// Each has one interface, `eth0`, and its default route through the router.
    pub hosts: [Namespace; 2],
    /// Its interfaces are `to0` and `to1`.
    pub router: Namespace,
}

impl Routed {
    /// The addresses of the hosts. The router is `.1` on each network.
    pub const ADDRESSES: [Ipv4Addr; 2] = [Ipv4Addr::new(10, 202, 0, 2), Ipv4Addr::new(10, 202, 1, 2)];

    /// Builds it.
    pub fn new() -> io::Result<Self> {
        let routed = Self { hosts: [Namespace::new()?, Namespace::new()?], router: Namespace::new()? };
        let wire = "gso_max_segs 1";
        let mut rules = "add table netdev routing\n".to_owned();
        for (side, host) in routed.hosts.iter().enumerate() {
            let plug = format!("link add to{side} up {wire} type veth peer name eth0 {wire} netns {}", host.path());
            routed.router.batch("ip", &format!("{plug}\naddress add 10.202.{side}.1/24 dev to{side}\n"))?;
            let address = format!("address add {}/24 dev eth0", Self::ADDRESSES[side]);
            host.batch("ip", &format!("{address}\nlink set eth0 up\nroute add default via 10.202.{side}.1\n"))?;
            let (chain, other) = (format!("netdev routing from{side}"), 1 - side);
            rules += &format!("add chain {chain} {{ type filter hook ingress device to{side} priority 0; }}\n");
            rules += &format!("add rule {chain} ip daddr 224.0.1.0-239.255.255.255 ip ttl > 1 fwd to to{other}\n");
        }
        routed.router.tool("nft", &["-f", "-"], &rules)?;
        routed.router.shell("echo 1 > /proc/sys/net/ipv4/ip_forward")?;
        for host in &routed.hosts {
            host.shell(
                "for _ in $(seq 600); do ip link show eth0 | grep -q 'state UP' && exit; sleep 0.05; done; false",
            )?;
        }
        Ok(routed)
    }
}
