//! A virtual link hands packets to whichever CPU sent them, so under load they can overtake each other, as on no real link.

use std::io;

use nix::sched::{CpuSet, sched_getcpu, sched_setaffinity};
use nix::unistd::Pid;

/// Keeps this thread, and those that it starts from now on, on its present CPU. What they send then arrives in order.
pub fn stay_on_one_cpu() -> io::Result<()> {
    let mut cpus = CpuSet::new();
    cpus.set(sched_getcpu()?)?;
    Ok(sched_setaffinity(Pid::from_raw(0), &cpus)?)
}
