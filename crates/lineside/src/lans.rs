//! What a [`Link`](crate::link::Link) does about peers on two LANs, besides carrying their datagrams.

use std::collections::BTreeMap;
use std::net::Ipv4Addr;
use std::time::Duration;

use lineside_proto::lans::Lans;
use lineside_proto::{Group, Instant, Membership};

use crate::{Config, log};

/// While some of a LAN's paths are down, more are logged this seldom.
const LOG_INTERVAL: Duration = Duration::from_secs(10);

/// The protocol names a source by one address, and its host sends from one on each LAN.
#[derive(Default)]
pub(crate) struct SourceJoins(BTreeMap<(Group, Ipv4Addr), Vec<Ipv4Addr>>);

impl SourceJoins {
    pub(crate) fn expand(&mut self, change: Membership, lans: &Lans) -> Vec<Membership> {
        match change {
            Membership::JoinSource(group, host) => {
                let addresses = self.0.entry((group, host)).or_insert_with(|| lans.addresses_of(host));
                addresses.iter().map(|&it| Membership::JoinSource(group, it)).collect()
            }
            Membership::LeaveSource(group, host) => {
                let mut addresses = self.0.remove(&(group, host)).unwrap_or_default();
                let others = self.0.range((group, Ipv4Addr::UNSPECIFIED)..=(group, Ipv4Addr::BROADCAST));
                addresses.retain(|it| !others.clone().any(|(_, held)| held.contains(it)));
                addresses.into_iter().map(|it| Membership::LeaveSource(group, it)).collect()
            }
            Membership::Remind(group, Some(host)) => {
                lans.addresses_of(host).into_iter().map(|it| Membership::Remind(group, Some(it))).collect()
            }
            _ => vec![change],
        }
    }

    /// The joins for addresses that hosts have gained since they were named.
    pub(crate) fn catch_up(&mut self, lans: &Lans) -> Vec<Membership> {
        let (mut known, mut joins) = (BTreeMap::new(), Vec::new());
        for (&(group, host), held) in &mut self.0 {
            for &address in &*known.entry(host).or_insert_with(|| lans.addresses_of(host)) {
                if !held.contains(&address) {
                    held.push(address);
                    joins.push(Membership::JoinSource(group, address));
                }
            }
        }
        joins
    }
}

/// Logs when a LAN's paths go down and come back.
pub(crate) struct PathLog {
    interfaces: Vec<String>,
    /// For each LAN with a warning that stands: when that was, and how many paths have been down ever since.
    warned: [Option<(Instant, u16)>; 2],
}

impl PathLog {
    pub(crate) fn new(config: &Config) -> Self {
        Self { interfaces: config.interfaces.clone(), warned: [None; 2] }
    }

    pub(crate) fn update(&mut self, now: Instant, lans: &Lans) {
        for ((interface, warned), summary) in self.interfaces.iter().zip(&mut self.warned).zip(lans.summary()) {
            let down = summary.peers_down;
            match (summary.example, &mut *warned) {
                (None, None) => {}
                (None, Some(_)) => {
                    *warned = None;
                    log::info(format!("no path on {interface} is down any more"));
                }
                (Some(_), Some((at, told))) if down <= *told || now - *at < LOG_INTERVAL => *told = down.min(*told),
                (Some(host), _) => {
                    *warned = Some((now, down));
                    let others = if down > 1 { format!(" and {} more", down - 1) } else { String::new() };
                    log::warn(format!(
                        "the path on {interface} to {host}{others} is down, lossy or late, so the other LAN has no spare; \
                         try `lineside doctor`"
                    ));
                }
            }
        }
    }
}
