//! A core for each desk, as the workload format has it, where a machine has enough of them.

use anyhow::Context;
use lineside_workload::{Plan, Process};
use nix::sched::{CpuSet, sched_getaffinity, sched_setaffinity};
use nix::unistd::Pid;

use super::View;

/// The CPU of each subscriber, or none if they are to go where the kernel puts them.
#[derive(Default)]
pub struct Pinning(Vec<CpuSet>);

impl Pinning {
    /// Takes the CPUs away from this thread, and so from the publishers and switches that it is about to start.
    pub fn reserve(plan: &Plan) -> anyhow::Result<Self> {
        let (this_thread, count) = (Pid::from_raw(0), plan.subscribers.len());
        let mut rest = sched_getaffinity(this_thread)?;
        let allowed: Vec<_> = (0..CpuSet::count()).filter(|&cpu| rest.is_set(cpu) == Ok(true)).collect();
        anyhow::ensure!(allowed.len() > count, "{count} desks cannot each have one of {} CPUs", allowed.len());
        let mut own = vec![CpuSet::new(); count];
        for (set, cpu) in own.iter_mut().zip(allowed) {
            set.set(cpu)?;
            rest.unset(cpu)?;
        }
        sched_setaffinity(this_thread, &rest).context("leaving the desks' CPUs")?;
        Ok(Self(own))
    }

    /// Moves every thread of each desk to its CPU, even of one that has just restarted.
    pub fn apply(&self, view: &View) {
        for (index, cpu) in self.0.iter().enumerate() {
            if let Some(&pid) = view.pids.get(&Process::Subscriber(index)) {
                // These fail only for a process or thread that has ended.
                let threads = std::fs::read_dir(format!("/proc/{pid}/task")).into_iter().flatten().flatten();
                for thread in threads.filter_map(|it| it.file_name().to_str()?.parse().ok()) {
                    _ = sched_setaffinity(Pid::from_raw(thread), cpu);
                }
            }
        }
    }
}
