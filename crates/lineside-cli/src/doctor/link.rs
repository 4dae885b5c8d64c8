//! How full this host's link is, by the kernel's count of what passes while the bus is listened to.

use std::fs;
use std::time::{Duration, Instant};

use super::{Check, Finding};
use crate::table::short;

/// A shorter count could be of one burst, or of the lull between two.
const LEAST_TIME: Duration = Duration::from_secs(1);

/// Beyond this share, a backlog takes over twice as long to fetch as it took to build up.
const ROOMY: f64 = 2.0 / 3.0;

/// An interface's counters at one moment.
pub struct Traffic {
    at: Instant,
    bytes_in: u64,
    bytes_out: u64,
}

impl Traffic {
    pub fn read(interface: &str) -> Option<Self> {
        let table = fs::read("/proc/net/dev").ok()?;
        let table = String::from_utf8_lossy(&table);
        let row = table.lines().find_map(|line| line.trim_start().strip_prefix(interface)?.strip_prefix(':'))?;
        let column = |index| row.split_whitespace().nth(index)?.parse().ok();
        Some(Self { at: Instant::now(), bytes_in: column(0)?, bytes_out: column(8)? })
    }
}

/// Judges what has passed since `before`. The port's own speed counts unless `mbit` gives that of a narrower line.
pub fn load(interface: &str, before: Option<Traffic>, mbit: Option<u32>) -> Finding {
    let check = Check("link");
    let Some((before, after)) = before.zip(Traffic::read(interface)) else {
        return check.skipped(format!("the counters of {interface} are not visible here"), "run this on the host");
    };
    let time = after.at - before.at;
    if time < LEAST_TIME {
        return check.skipped("its load was not measured for long enough", "give a --wait of a second or more");
    }
    let rate = |from: u64, to: u64| 8.0 * to.saturating_sub(from) as f64 / time.as_secs_f64();
    let (bits_in, bits_out) = (rate(before.bytes_in, after.bytes_in), rate(before.bytes_out, after.bytes_out));
    let carried = format!("{interface} carries {}bit/s in and {}bit/s out", short(bits_in), short(bits_out));
    let Some(mbit) = mbit.or_else(|| port_mbit(interface)) else {
        return check.skipped(format!("{carried}, and does not state its speed"), "give that with --link-mbit");
    };
    let share = bits_in.max(bits_out) / (f64::from(mbit) * 1e6);
    let detail = format!("{carried}: {:.0}% of {mbit} Mbit/s", 100.0 * share);
    if share <= ROOMY {
        return check.ok(detail);
    }
    check.warning(format!("{detail}, which leaves little room to catch up"), "widen the link, or carry fewer topics")
}

/// A virtual interface says -1.
fn port_mbit(interface: &str) -> Option<u32> {
    let speed = fs::read_to_string(format!("/sys/class/net/{interface}/speed")).ok()?;
    speed.trim().parse().ok().filter(|&mbit| mbit > 0)
}
