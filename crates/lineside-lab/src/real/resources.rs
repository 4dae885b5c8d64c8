//! What the kernel says a process holds.

use std::{fs, io};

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
