//! What a whole machine's CPUs were used for, by the kernel's own accounts.

use std::collections::BTreeMap;
use std::time::Instant;

use procfs::process::{Process, StatFlags};
use procfs::{CurrentSI, KernelStats};
use serde::{Deserialize, Serialize};

/// How a machine spent a period. All but the run queues are shares of its CPUs, and add up to about 1.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Load {
    /// Publishers and desks in user mode: the bus, and the lab's load and checker.
    pub bus: f64,
    /// The kernel, working for them.
    pub kernel: f64,
    /// The fabric's switch, with the kernel's work for it.
    pub fabric: f64,
    /// All other programs. Where machines are joined by tunnels in user space, this is the tunnel.
    pub other_programs: f64,
    /// The kernel's own threads, and interrupts on idle CPUs.
    pub interrupts: f64,
    /// Idle while a disk was awaited.
    pub disk: f64,
    /// Wanted, but given to another virtual machine.
    pub stolen: f64,
    pub idle: f64,
    /// The time that the mean publisher's or desk's threads were ready to run but had no CPU, as a share of the period.
    pub bus_run_queue: f64,
    /// The same for the switch.
    pub fabric_run_queue: f64,
}

impl Load {
    pub fn busy(&self) -> f64 {
        self.bus + self.kernel + self.fabric + self.other_programs + self.interrupts
    }
}

/// The kernel's running totals, in seconds.
pub struct Totals {
    at: Instant,
    cpus: usize,
    idle: f64,
    disk: f64,
    stolen: f64,
    /// By process ID.
    programs: BTreeMap<i32, Program>,
}

#[derive(Clone, Copy, PartialEq)]
enum Kind {
    Worker,
    Switch,
    Other,
}

#[derive(Clone, Copy)]
struct Program {
    kind: Kind,
    user: f64,
    system: f64,
    run_queue: f64,
}

impl Totals {
    /// The caller is the process that has the switch, and its children are the workers.
    pub fn read() -> anyhow::Result<Self> {
        let KernelStats { total, cpu_time, .. } = KernelStats::current()?;
        let at = Instant::now();
        // A process may end while we look.
        let programs = procfs::process::all_processes()?.flatten().filter_map(|it| Some((it.pid, program(&it)?)));
        Ok(Self {
            at,
            cpus: cpu_time.len(),
            idle: seconds(total.idle),
            disk: seconds(total.iowait.unwrap_or(0)),
            stolen: seconds(total.steal.unwrap_or(0)),
            programs: programs.collect(),
        })
    }

    /// A process that has ended meanwhile is counted with the interrupts.
    pub fn since(&self, earlier: &Self) -> Load {
        let period = (self.at - earlier.at).as_secs_f64();
        let capacity = period * self.cpus as f64;
        let of_kind = |kind| self.programs.iter().filter(move |(_, program)| program.kind == kind);
        let used = |kind, part: fn(&Program) -> f64| {
            let grown = |(id, program)| (part(program) - earlier.programs.get(id).map_or(0.0, part)).max(0.0);
            of_kind(kind).map(grown).fold(0.0, |sum, part| sum + part)
        };
        let run_queue = |kind| used(kind, |it| it.run_queue) / period / of_kind(kind).count().max(1) as f64;
        let load = Load {
            bus: used(Kind::Worker, |it| it.user) / capacity,
            kernel: used(Kind::Worker, |it| it.system) / capacity,
            fabric: used(Kind::Switch, |it| it.user + it.system) / capacity,
            other_programs: used(Kind::Other, |it| it.user + it.system) / capacity,
            interrupts: 0.0,
            disk: (self.disk - earlier.disk).max(0.0) / capacity,
            stolen: (self.stolen - earlier.stolen) / capacity,
            idle: (self.idle - earlier.idle) / capacity,
            bus_run_queue: run_queue(Kind::Worker),
            fabric_run_queue: run_queue(Kind::Switch),
        };
        Load { interrupts: (1.0 - load.busy() - load.disk - load.stolen - load.idle).max(0.0), ..load }
    }
}

/// `None` for the kernel's own threads.
fn program(process: &Process) -> Option<Program> {
    let stat = process.stat().ok().filter(|stat| stat.flags & StatFlags::PF_KTHREAD.bits() == 0)?;
    let kind = match std::process::id() as i32 {
        own if own == stat.pid => Kind::Switch,
        own if own == stat.ppid => Kind::Worker,
        _ => Kind::Other,
    };
    let threads = process.tasks().ok().filter(|_| kind != Kind::Other).into_iter().flatten().flatten();
    let run_queue_ns: u64 = threads.filter_map(|thread| Some(thread.schedstat().ok()?.run_delay)).sum();
    Some(Program { kind, user: seconds(stat.utime), system: seconds(stat.stime), run_queue: run_queue_ns as f64 / 1e9 })
}

fn seconds(ticks: u64) -> f64 {
    ticks as f64 / procfs::ticks_per_second() as f64
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[test]
    fn each_kind_of_program_gets_its_own_share() {
        let program = |kind, user, system, run_queue| Program { kind, user, system, run_queue };
        let at = Instant::now();
        let programs = [(1, program(Kind::Other, 50.0, 50.0, 0.0)), (2, program(Kind::Worker, 1.0, 1.0, 1.0))].into();
        let earlier = Totals { at, cpus: 10, idle: 7.0, disk: 7.0, stolen: 7.0, programs };
        let programs = [
            (1, program(Kind::Other, 52.0, 55.0, 0.0)),
            (2, program(Kind::Worker, 6.0, 3.0, 2.0)),
            (3, program(Kind::Worker, 5.0, 2.0, 2.0)),
            (4, program(Kind::Switch, 1.0, 5.0, 0.5)),
        ];
        let at = at + Duration::from_secs(10);
        let later = Totals { at, cpus: 10, idle: 67.0, disk: 8.0, stolen: 16.0, programs: programs.into() };
        let it = later.since(&earlier);
        let percent = |share: f64| (share * 100.0).round() as u32;
        let shares = [it.bus, it.kernel, it.fabric, it.other_programs, it.interrupts, it.disk, it.stolen, it.idle];
        assert_eq!(shares.map(percent), [10, 4, 6, 7, 3, 1, 9, 60]);
        assert_eq!([it.bus_run_queue, it.fabric_run_queue].map(percent), [15, 5]);
    }
}
