//! Noticing that the kernel's table of neighbours is full.
//!
//! Each host on the subnet that is sent to takes an entry, and so does each group. All network namespaces share 1,024
//! on stock settings. Beyond that the groups' entries are evicted first, so it is the multicast that stops.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::thread::JoinHandle;
use std::time::Duration;

use crate::sys::{self, netlink};

const LOOK_INTERVAL: Duration = Duration::from_secs(1);

/// The machine's ARP table.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct NeighbourTable {
    /// The most entries that it may have, not counting those that are permanent or that another program keeps:
    /// `net.ipv4.neigh.default.gc_thresh3`.
    pub limit: u32,
    /// How many entries it has had no room for, since the machine started.
    pub overflows: u64,
}

impl NeighbourTable {
    /// Asks the kernel, which can wait while the machine's network is being changed.
    pub fn read() -> io::Result<Self> {
        netlink::neighbour_table().map(|(limit, overflows)| Self { limit, overflows })
    }

    /// How many hosts of this network namespace count against the limit. It waits as [`read`](Self::read) does.
    pub fn counted_hosts() -> io::Result<u32> {
        Ok(netlink::neighbours()?.iter().filter(|it| !it.is_exempt).count() as u32)
    }

    /// The command that gives it four times the room.
    pub fn cure(&self) -> String {
        let (setting, limit) = ("net.ipv4.neigh.default.gc_thresh", u64::from(self.limit));
        format!("sysctl -w {setting}2={} {setting}3={}", 2 * limit, 4 * limit)
    }
}

/// Other faults give a send the same errors, so it asks the kernel whether the table is overflowing meanwhile.
#[derive(Default)]
pub(super) struct NeighbourWatch {
    overflows: Arc<AtomicU64>,
    is_suspected: bool,
    /// The table is read on a thread, which ends when it stops overflowing.
    inquiry: Option<JoinHandle<()>>,
}

impl NeighbourWatch {
    pub(super) fn note_refused(&mut self, error: &io::Error) {
        // Older kernels give the second.
        self.is_suspected |= matches!(error.raw_os_error(), Some(libc::ENOBUFS | libc::EINVAL));
    }

    /// Called about once a second.
    pub(super) fn tend(&mut self) {
        if std::mem::take(&mut self.is_suspected) && self.inquiry.as_ref().is_none_or(JoinHandle::is_finished) {
            let overflows = Arc::clone(&self.overflows);
            let readings = std::iter::from_fn(|| NeighbourTable::read().ok());
            let inquire = move || count_overflows(readings, LOOK_INTERVAL, &overflows, crate::log::warn);
            self.inquiry = sys::spawn_without_signals("lineside-arp", inquire).ok();
        }
    }

    pub(super) fn overflows(&self) -> u64 {
        self.overflows.load(Relaxed)
    }
}

/// Ends when the table has stopped overflowing, or the count has no other holder.
fn count_overflows(
    mut readings: impl Iterator<Item = NeighbourTable>,
    interval: Duration,
    count: &Arc<AtomicU64>,
    warn: impl FnOnce(String),
) {
    let (Some(mut before), mut warn) = (readings.next(), Some(warn)) else { return };
    while Arc::strong_count(count) > 1 {
        std::thread::sleep(interval);
        let Some(table) = readings.next().filter(|it| it.overflows > before.overflows) else { return };
        count.fetch_add(table.overflows - before.overflows, Relaxed);
        if let Some(warn) = warn.take() {
            warn(format!(
                "the kernel's neighbour table is full at {} entries, which stops multicast and answers to desks; cure: {}",
                table.limit,
                table.cure()
            ));
        }
        before = table;
    }
}

#[cfg(test)]
mod tests {
    use lineside_testnet::Namespace;

    use super::*;

    /// The count, and the warning.
    fn inquire(overflows: &[u64]) -> (u64, Option<String>) {
        let (count, mut warning) = (Arc::<AtomicU64>::default(), None);
        let readings = overflows.iter().map(|&overflows| NeighbourTable { limit: 1024, overflows });
        count_overflows(readings, Duration::ZERO, &Arc::clone(&count), |line| warning = Some(line));
        (count.load(Relaxed), warning)
    }

    #[test]
    fn a_table_that_overflows_while_sends_fail_is_counted_and_named() {
        let (count, warning) = inquire(&[500, 530, 570, 570, 900]);
        assert_eq!(count, 70);
        assert!(warning.unwrap().contains("gc_thresh3=4096"));
    }

    #[test]
    fn a_table_that_overflowed_only_in_the_past_is_not_blamed() {
        assert_eq!(inquire(&[500, 500]), (0, None));
    }

    #[test]
    fn the_table_can_be_read_from_any_network_namespace() {
        assert!(Namespace::new().unwrap().run(NeighbourTable::read).unwrap().limit > 0);
    }

    #[test]
    fn entries_that_are_permanent_or_kept_by_another_program_are_not_counted() {
        let host = Namespace::new().unwrap();
        host.shell("ip link add eth0 up type veth peer name far; ip link set far up").unwrap();
        let kinds = ["nud permanent", "extern_learn nud reachable", "extern_learn nud stale", "nud reachable"];
        for (number, kind) in (1..).zip(kinds) {
            host.shell(&format!("ip neighbour add 192.0.2.{number} lladdr 2:0:0:0:0:{number} dev eth0 {kind}"))
                .unwrap();
        }
        assert_eq!(host.run(NeighbourTable::counted_hosts).unwrap(), 1);
    }
}
