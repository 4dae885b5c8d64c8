//! The kernel's table of neighbours, which a publisher with a thousand desks on its subnet fills.

use lineside::observer::Sighting;
use lineside::transport::NeighbourTable;

use super::{Check, Finding};

const CHECK: Check = Check("arp");
/// Linux's default for `gc_thresh3`.
const STOCK_LIMIT: u32 = 1024;

/// Compares the table with a reading from before the other checks.
pub fn table(before: std::io::Result<NeighbourTable>) -> Finding {
    match before.and_then(|before| Ok((before, NeighbourTable::read()?, NeighbourTable::counted_hosts()?))) {
        Ok((before, now, hosts)) => judge(before, now, hosts),
        Err(error) => CHECK.skipped(format!("cannot read the neighbour table: {error}"), "ip -s ntable show"),
    }
}

/// Only its own host can tell how many of a publisher's desks are neighbours, and what room there is for them.
pub fn large_audience(publisher: &Sighting) -> Option<Finding> {
    let desks = publisher.figures?.listeners;
    is_near(desks, STOCK_LIMIT).then(|| {
        let detail = format!("{} has {desks} desks, and a stock neighbour table holds {STOCK_LIMIT}", publisher.name);
        CHECK.skipped(detail, format!("run `lineside doctor` at {}", publisher.address.ip()))
    })
}

fn judge(before: NeighbourTable, now: NeighbourTable, hosts: u32) -> Finding {
    let limit = now.limit;
    if now.overflows > before.overflows {
        let detail =
            format!("the neighbour table is overflowing its {limit} entries, which stops multicast from this host");
        CHECK.failure(detail, now.cure())
    } else if is_near(hosts, limit) {
        let detail =
            format!("the neighbour table has {hosts} hosts of {limit}, and multicast from here stops when it is full");
        CHECK.warning(detail, now.cure())
    } else {
        CHECK.ok(format!("the neighbour table has {hosts} hosts, and room for {limit}"))
    }
}

/// Groups and the machine's other network namespaces take entries too, and are not listed.
fn is_near(hosts: u32, limit: u32) -> bool {
    hosts >= limit / 4 * 3
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::doctor::Verdict;

    /// The real table belongs to the whole machine, so a test may not fill it.
    fn verdict(hosts: u32, limit: u32, new_overflows: u64) -> Verdict {
        let [before, now] = [50, 50 + new_overflows].map(|overflows| NeighbourTable { limit, overflows });
        judge(before, now, hosts).verdict
    }

    #[test]
    fn a_table_is_warned_of_when_nearly_full_and_fails_while_it_overflows() {
        assert!(verdict(700, 1024, 0) == Verdict::Ok);
        assert!(verdict(900, 1024, 0) == Verdict::Warning);
        assert!(verdict(10, 1024, 1) == Verdict::Failure);
    }

    #[test]
    fn a_raised_limit_leaves_room() {
        assert!(verdict(1100, 4096, 0) == Verdict::Ok);
    }
}
