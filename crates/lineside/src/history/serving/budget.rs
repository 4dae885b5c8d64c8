//! What the readers of all the histories in a process may take, as shares of the process's own limits.

use std::time::Duration;

use nix::sys::resource::{Resource, getrlimit};

use crate::sys;

const MAX_READERS: usize = 512;
const MAX_STRANGERS: usize = 256;
const MAX_CORES: usize = 4;
const MAX_THREADS: usize = 8;
const MAX_BYTES: usize = 64 << 20;
/// As long as Linux waits for a SCSI command.
const DISK_HANGS_AFTER: Duration = Duration::from_secs(30);

/// glibc sets aside this much address space for each thread.
const ARENA_BYTES: usize = 64 << 20;

#[derive(Debug, Clone, Copy)]
pub(super) struct Budget {
    /// Connections that have shown the key. Each takes one descriptor.
    pub readers: usize,
    /// Connections that have yet to.
    pub strangers: usize,
    /// Turns that run at once. If all could, one that lost its core while it held a lock, the allocator's or the
    /// store's, would keep the publisher waiting until every other had run.
    pub cores: usize,
    /// Those, and the turns that wait for a slow disk. Each has one file open.
    pub threads: usize,
    /// No turn begins while readers hold more memory than this.
    pub bytes: usize,
    /// A disk that has not answered a read in this time has failed, and nobody is kept waiting for it.
    pub disk_hangs_after: Duration,
}

impl Budget {
    pub fn of_this_process() -> Self {
        let descriptors = getrlimit(Resource::RLIMIT_NOFILE).map_or(1024, |it| it.0.try_into().unwrap_or(usize::MAX));
        let free_bytes = sys::memory_limits().iter().map(sys::MemoryLimit::free_bytes).min().unwrap_or(usize::MAX);
        Self {
            readers: (descriptors / 4).clamp(1, MAX_READERS),
            strangers: (descriptors / 8).min(MAX_STRANGERS),
            cores: std::thread::available_parallelism().map_or(1, |it| (it.get() / 2).clamp(1, MAX_CORES)),
            threads: sys::spare_address_bytes().map_or(MAX_THREADS, |it| (it / 4 / ARENA_BYTES).clamp(2, MAX_THREADS)),
            bytes: (free_bytes / 16).clamp(1 << 20, MAX_BYTES),
            disk_hangs_after: DISK_HANGS_AFTER,
        }
    }
}
