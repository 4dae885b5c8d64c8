//! What a simulation may use of the real machine. A bus that collapses queues without end, and so would the simulator.

use std::fmt;
use std::fs;
use std::time::{Duration, Instant};

/// Asking the kernel costs as much as a few rounds, and memory grows by little in this many packets.
const PACKETS_BETWEEN_LOOKS: u64 = 100_000;

/// When a simulation gives up. By default it never does.
#[derive(Clone, Copy, Debug, Default)]
pub struct Limits {
    /// The resident memory of the whole process.
    pub memory_bytes: Option<u64>,
    /// Real time.
    pub wall: Option<Duration>,
    /// Packets sent and received by all hosts. Unlike the others, it stops a run at the same point every time.
    pub packets: Option<u64>,
}

/// The limit that a simulation reached.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Limit {
    /// [`Limits::memory_bytes`].
    Memory(u64),
    /// [`Limits::wall`].
    Wall(Duration),
    /// [`Limits::packets`].
    Packets(u64),
}

pub(crate) struct Watchdog {
    limits: Limits,
    began: Instant,
    packets: u64,
    next_look: u64,
    pub reached: Option<Limit>,
}

impl Watchdog {
    pub fn new(limits: Limits) -> Self {
        Self { limits, began: Instant::now(), packets: 0, next_look: PACKETS_BETWEEN_LOOKS, reached: None }
    }

    #[inline]
    pub fn count(&mut self, packets: usize) {
        self.packets += packets as u64;
        if self.packets >= self.next_look && self.reached.is_none() {
            self.next_look = self.packets + PACKETS_BETWEEN_LOOKS;
            self.reached = self.look();
        }
    }

    /// Under a memory cap, hands freed memory back to the kernel. glibc keeps it for the thread that allocated it, so
    /// the records and their judging would otherwise come on top of all that the run used.
    pub fn release_freed_memory(&self) {
        #[cfg(target_env = "gnu")]
        if self.limits.memory_bytes.is_some() {
            // SAFETY: it takes the allocator's locks, and touches only memory that is free.
            unsafe { libc::malloc_trim(0) };
        }
    }

    fn look(&self) -> Option<Limit> {
        let Limits { memory_bytes, wall, packets } = self.limits;
        let is_over = |cap: &u64| kib_field("/proc/self/status", "VmRSS:").is_some_and(|bytes| bytes > *cap);
        (packets.filter(|&most| self.packets > most).map(Limit::Packets))
            .or(memory_bytes.filter(is_over).map(Limit::Memory))
            .or(wall.filter(|&most| self.began.elapsed() > most).map(Limit::Wall))
    }
}

/// Four fifths of the memory that is free now, or of a container's limit. The rest is for judging the run.
pub fn default_memory_cap() -> Option<u64> {
    let container = ["/sys/fs/cgroup/memory.max", "/sys/fs/cgroup/memory/memory.limit_in_bytes"]
        .into_iter()
        .filter_map(|path| fs::read_to_string(path).ok()?.trim().parse().ok());
    container.chain(kib_field("/proc/meminfo", "MemAvailable:")).min().map(|bytes| bytes / 5 * 4)
}

/// The most memory that this process has held.
pub fn peak_memory_bytes() -> Option<u64> {
    kib_field("/proc/self/status", "VmHWM:")
}

fn kib_field(path: &str, key: &str) -> Option<u64> {
    let text = fs::read_to_string(path).ok()?;
    let kib: u64 = text.lines().find_map(|line| line.strip_prefix(key)?.trim().strip_suffix(" kB")?.parse().ok())?;
    Some(kib * 1024)
}

impl fmt::Display for Limit {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match *self {
            Self::Memory(bytes) => write!(f, "its memory cap of {:.1} GiB", bytes as f64 / f64::from(1 << 30)),
            Self::Wall(wall) => write!(f, "its time limit of {} s", wall.as_secs()),
            Self::Packets(packets) => write!(f, "its limit of {packets} packets"),
        }
    }
}
