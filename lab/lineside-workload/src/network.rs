//! The links and switches that a workload runs on.

use crate::table::{Error, MOST, Table, count, not_negative, positive};

const IP_AND_UDP_BYTES: usize = 28;

/// The `[network]` table.
#[derive(Clone, Copy, Debug, PartialEq)]
#[expect(missing_docs, reason = "the format documents each key")]
pub struct Network {
    pub host_gbit: f64,
    pub uplink_gbit: f64,
    pub delay_us: f64,
    pub jitter_us: f64,
    pub buffer_kib: f64,
    pub mtu: usize,
    pub max_groups: usize,
    pub join_ms: f64,
    pub socket_kib: f64,
    pub classes: usize,
    pub lans: usize,
}

impl Default for Network {
    fn default() -> Self {
        Network {
            host_gbit: 10.0,
            uplink_gbit: 40.0,
            delay_us: 25.0,
            jitter_us: 20.0,
            buffer_kib: 512.0,
            mtu: 1500,
            max_groups: 1024,
            join_ms: 10.0,
            socket_kib: 4096.0,
            classes: 1,
            lans: 1,
        }
    }
}

impl Network {
    /// What UDP, IP and Ethernet add to a datagram on a link.
    pub const WIRE_OVERHEAD_BYTES: usize = 66;

    /// The largest UDP payload that fits the MTU.
    pub fn max_datagram(&self) -> usize {
        self.mtu - IP_AND_UDP_BYTES
    }

    /// The depth of each queue on a rack's uplink.
    pub fn uplink_buffer_kib(&self) -> f64 {
        4.0 * self.buffer_kib
    }

    /// `max_groups`, as far as a bus can number them.
    pub fn group_budget(&self) -> u16 {
        self.max_groups.try_into().unwrap_or(u16::MAX)
    }

    pub(crate) fn read(table: &Table) -> Result<Network, Error> {
        #[rustfmt::skip]
        table.allow(&[
            "host_gbit", "uplink_gbit", "delay_us", "jitter_us", "buffer_kib", "mtu", "max_groups", "join_ms",
            "socket_kib", "classes", "lans",
        ])?;
        let usual = Network::default();
        Ok(Network {
            host_gbit: table.or("host_gbit", usual.host_gbit, positive)?,
            uplink_gbit: table.or("uplink_gbit", usual.uplink_gbit, positive)?,
            delay_us: table.or("delay_us", usual.delay_us, not_negative)?,
            jitter_us: table.or("jitter_us", usual.jitter_us, not_negative)?,
            buffer_kib: table.or("buffer_kib", usual.buffer_kib, positive)?,
            mtu: table.or("mtu", usual.mtu, count(68..=65_535))?,
            max_groups: table.or("max_groups", usual.max_groups, count(0..=MOST))?,
            join_ms: table.or("join_ms", usual.join_ms, not_negative)?,
            socket_kib: table.or("socket_kib", usual.socket_kib, positive)?,
            classes: table.or("classes", usual.classes, count(1..=2))?,
            lans: table.or("lans", usual.lans, count(1..=2))?,
        })
    }
}
