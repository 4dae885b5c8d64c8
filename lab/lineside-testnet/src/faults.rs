//! What can go wrong on a link: loss (nftables) and a slow port (tbf).

use std::collections::BTreeMap;
use std::fmt::Write;
use std::io;

use crate::{Direction, Link, Namespace, Network};

/// A port's speed and the queue in front of it, which drops at the tail.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Rate {
    /// Counting Ethernet's framing.
    pub bits_per_s: u64,
    /// The size of the queue.
    pub buffer_bytes: u64,
}

/// Preamble, checksum and the gap between frames.
pub(crate) const FRAMING_BYTES: u32 = 24;

impl Network {
    /// Loses each packet with this probability, in place of whatever that direction lost before.
    ///
    /// IGMP and ARP always pass, so the switches never forget a member.
    pub fn set_loss(&self, link: Link, direction: Direction, probability: f64) -> io::Result<()> {
        self.set_losses(&[(link, direction, probability)])
    }

    /// [`set_loss`](Self::set_loss) for many links at once, which is far quicker than one by one.
    pub fn set_losses(&self, losses: &[(Link, Direction, f64)]) -> io::Result<()> {
        // Without real root, netlink takes only about 200 KiB in one transaction.
        losses.chunks(100).try_for_each(|losses| {
            let rules = losses.iter().map(|&(link, direction, probability)| {
                let condition = match (probability * 1e6).round() as u32 {
                    0 => None,
                    1_000_000.. => Some(String::new()),
                    millionths => Some(format!("numgen random mod 1000000 < {millionths}")),
                };
                drop_rule(link, direction, chain(link, direction), condition.as_deref())
            });
            self.nft(&rules.collect::<String>())
        })
    }

    /// Loses each packet that any host sends with this probability. With 1 the LAN is dead, though every carrier stays.
    pub fn set_loss_everywhere(&self, probability: f64) -> io::Result<()> {
        self.set_losses(&Vec::from_iter((0..self.hosts.len()).map(|it| (Link::Host(it), Direction::Up, probability))))
    }

    /// Loses everything, both ways.
    pub fn cut(&self, link: Link) -> io::Result<()> {
        self.set_losses(&[(link, Direction::Down, 1.0), (link, Direction::Up, 1.0)])
    }

    /// Loses nothing, either way.
    pub fn heal(&self, link: Link) -> io::Result<()> {
        self.set_losses(&[(link, Direction::Down, 0.0), (link, Direction::Up, 0.0)])
    }

    /// Loses the UDP packets that match an nftables expression, such as `udp length > 200`, in place of whatever that
    /// direction lost before.
    pub fn drop_matching(&self, link: Link, direction: Direction, expression: &str) -> io::Result<()> {
        self.nft(&drop_rule(link, direction, chain(link, direction), Some(expression)))
    }

    /// Besides any loss, stops IP packets longer than `mtu`, and multicast unless it `passes_multicast`.
    pub fn set_filter(
        &self,
        link: Link,
        direction: Direction,
        mtu: Option<usize>,
        passes_multicast: bool,
    ) -> io::Result<()> {
        let conditions = [
            ("long", mtu.map(|mtu| format!("ip length > {mtu}"))),
            ("multicast", (!passes_multicast).then(|| "ip daddr 224.0.0.0/4".to_owned())),
        ];
        let name = |what| format!("{}-{what}", chain(link, direction));
        self.nft(
            &conditions.map(|(what, condition)| drop_rule(link, direction, name(what), condition.as_deref())).concat(),
        )
    }

    /// How many packets have been lost on purpose here so far.
    pub fn dropped(&self, link: Link, direction: Direction) -> io::Result<u64> {
        Ok(self.drop_counters()?.get(&chain(link, direction)).copied().unwrap_or(0))
    }

    /// Limits one direction of a link, or lifts a limit that was set.
    pub fn set_rate(&self, link: Link, direction: Direction, rate: Option<Rate>) -> io::Result<()> {
        let (namespace, device) = match (link, direction) {
            (_, Direction::Down) => (&self.switches, link.port()),
            (Link::Host(index), Direction::Up) => (&*self.hosts[index], self.hosts[index].device.to_owned()),
            (Link::Rack(rack), Direction::Up) => (&self.switches, format!("from-rack{rack}")),
        };
        let line = match rate {
            None => format!("qdisc delete dev {device} root\n"),
            Some(Rate { bits_per_s, buffer_bytes }) => {
                // The bucket must hold a jumbo frame, and what arrives while a timer is late.
                let bucket_bytes = (bits_per_s / 8 / 1000).max(10_000);
                format!(
                    "qdisc replace dev {device} root tbf rate {bits_per_s}bit burst {bucket_bytes} \
                     limit {buffer_bytes} overhead {FRAMING_BYTES}\n"
                )
            }
        };
        namespace.batch("tc", &line)
    }

    /// Packets lost on purpose, by [`chain`].
    pub(crate) fn drop_counters(&self) -> io::Result<BTreeMap<String, u64>> {
        let listing = self.switches.tool("nft", &["list", "counters"], "")?;
        let words: Vec<&str> = listing.split_whitespace().collect();
        let counters = words.windows(5).filter_map(|words| match words {
            ["counter", name, "{", "packets", count] => Some((name.to_string(), count.parse().ok()?)),
            _ => None,
        });
        Ok(counters.collect())
    }

    fn nft(&self, rules: &str) -> io::Result<()> {
        nft(&self.switches, rules)
    }
}

pub(crate) fn nft(switches: &Namespace, rules: &str) -> io::Result<()> {
    switches.tool("nft", &["-f", "-"], &format!("add table netdev wire\n{rules}")).map(drop)
}

/// The name of the chain, and of the counter, for one direction of a link.
pub(crate) fn chain(link: Link, direction: Direction) -> String {
    format!("{}-{direction:?}", link.port())
}

/// Both directions are filtered at the link's upper end, so one namespace holds every rule and no sender sees an error.
pub(crate) fn drop_rule(link: Link, direction: Direction, name: String, condition: Option<&str>) -> String {
    let port = link.port();
    let hook = match direction {
        Direction::Down => "egress",
        Direction::Up => "ingress",
    };
    let mut lines = format!(
        "add counter netdev wire {name}\n\
         add chain netdev wire {name} {{ type filter hook {hook} device \"{port}\" priority 0; }}\n\
         flush chain netdev wire {name}\n"
    );
    if let Some(condition) = condition {
        let _ = writeln!(
            lines,
            "add rule netdev wire {name} meta protocol ip ip protocol != igmp {condition} counter name \"{name}\" drop"
        );
    }
    lines
}
