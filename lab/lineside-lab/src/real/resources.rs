//! What the kernel says a process holds.

use std::time::Duration;
use std::{fs, io};

/// The counter in which a worker reports [`time_waiting_for_a_cpu`].
pub const CPU_WAIT_COUNTER: &str = "lab_cpu_wait_ms";

/// How long this thread has been ready to run while something else had the CPU, if the kernel keeps count.
pub fn time_waiting_for_a_cpu() -> Option<Duration> {
    let statistics = fs::read_to_string("/proc/thread-self/schedstat").ok()?;
    statistics.split_whitespace().nth(1)?.parse().ok().map(Duration::from_nanos)
}

#[derive(Clone, Copy, Debug)]
pub struct Resources {
    pub resident_bytes: u64,
    /// Since `exec`. (`getrusage` would count the parent's memory before it.)
    pub peak_bytes: u64,
    pub descriptors: u64,
}

impl Resources {
    pub fn of(pid: u32) -> io::Result<Self> {
        let status = fs::read_to_string(format!("/proc/{pid}/status"))?;
        let bytes = |key: &str| {
            let kib = status.lines().find_map(|line| line.strip_prefix(key)?.trim().strip_suffix(" kB")?.parse().ok());
            kib.map(|kib: u64| kib * 1024).ok_or_else(|| io::Error::other(format!("process {pid} has no {key}")))
        };
        let descriptors = fs::read_dir(format!("/proc/{pid}/fd"))?.count() as u64;
        Ok(Self { resident_bytes: bytes("VmRSS:")?, peak_bytes: bytes("VmHWM:")?, descriptors })
    }
}
