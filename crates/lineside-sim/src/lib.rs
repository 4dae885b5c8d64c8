//! A deterministic discrete-event simulation of a workload, running the real publisher and subscriber.
//!
//! [`simulate`] gives the same result for the same plan, on any number of threads. The network is in `network`, what
//! runs on it in `host` and `process`, and the order in which it all runs in `layout`, `zone` and `world`.
//! [`swarm`] makes up small workloads to look for broken promises.

mod conditions;
mod costs;
mod crew;
mod host;
mod layout;
mod limits;
mod network;
mod process;
pub mod swarm;
mod time;
mod timeline;
mod world;
mod zone;

use std::sync::Arc;
use std::time::Duration;

use lineside_check::{Breach, Hold, Report, Run};
use lineside_proto::Settings;
use lineside_workload::{Nanos, Plan, seconds};

pub use crate::conditions::Conditions;
pub use crate::costs::{Costs, Side, Traffic};
pub use crate::limits::{Limit, Limits, default_memory_cap, peak_memory_bytes};
pub use crate::process::Charges;
pub use crate::timeline::Moment;
use crate::world::World;

/// How to run a simulation.
#[derive(Clone, Copy, Debug)]
pub struct Options {
    /// How many threads to use. It changes nothing but the time taken.
    pub threads: usize,
    /// What each process pays for its work.
    pub charges: Charges,
    /// Replaces the bus's default for [`Settings::held_bytes`], which small workloads would never reach.
    pub held_bytes: Option<usize>,
    /// Desks share one copy of what their holds and rings keep beyond this. It changes only the memory and time taken.
    pub unshared_bytes: usize,
    /// A sleeping process's timers fire only at multiples of this, as a real one's are late. With 0 they are exact.
    pub timer_tick: Nanos,
    /// A packet takes as much of a socket's buffer as Linux would allocate for it, and not just its own length.
    pub kernel_sockets: bool,
    /// When to give up.
    pub limits: Limits,
}

impl Default for Options {
    fn default() -> Self {
        Self {
            threads: 1,
            charges: Charges::default(),
            held_bytes: None,
            unshared_bytes: 2 << 20,
            timer_tick: 0,
            kernel_sockets: false,
            limits: Limits::default(),
        }
    }
}

/// What a simulation leaves behind.
pub struct Outcome {
    /// What every application saw, for [`lineside_check::judge`].
    pub run: Run,
    /// What it cost.
    pub costs: Costs,
    /// The limit that cut it short, if one did.
    pub stopped_by: Option<Limit>,
}

impl Outcome {
    /// Judges the run. One that was cut short fails, for want of its end.
    pub fn report(&self, plan: &Plan) -> Report {
        self.admit_limit(lineside_check::judge(plan, &self.run))
    }

    /// The same, with the tests of stability.
    pub fn stability_report(&self, plan: &Plan, hold: Hold) -> Report {
        self.admit_limit(lineside_check::judge_stability(plan, &self.run, hold))
    }

    fn admit_limit(&self, mut report: Report) -> Report {
        if let Some(limit) = self.stopped_by {
            report.gave_up = true;
            let ended_s = seconds(self.run.ended);
            report.missing = vec![format!("everything after {ended_s:.1} s, when the simulation reached {limit}")];
            // What was still on its way might yet have been settled in time.
            report.violations -= report.violations_by_kind.remove(&Breach::Unsettled).unwrap_or(0);
            report.examples.retain(|example| example.breach != Breach::Unsettled);
        }
        report
    }
}

/// Runs `plan`, now and then telling `progress` how far it has come.
///
/// # Errors
/// If the bus cannot work with the plan's window, MTU or number of groups.
pub fn simulate(
    plan: &Arc<Plan>,
    options: &Options,
    progress: impl FnMut(Moment),
) -> Result<Outcome, lineside_proto::Error> {
    settings(plan, options).validate()?;
    let mut outcome = World::new(plan, options).run(progress);
    outcome.run.cpu_costs = options.charges.into();
    outcome.run.notes.push(format!("Each process has one core, charged {}.", options.charges));
    if options.timer_tick > 0 {
        outcome.run.notes.push(format!("Timers fire at multiples of {} µs.", options.timer_tick as f64 / 1e3));
    }
    if options.kernel_sockets {
        outcome.run.notes.push("Socket buffers are counted as Linux counts them.".to_owned());
    }
    Ok(outcome)
}

/// All that a workload may tell the bus.
fn settings(plan: &Plan, options: &Options) -> Settings {
    let defaults = Settings::default();
    Settings {
        window: Duration::from_nanos(plan.window as u64),
        groups: plan.network.group_budget(),
        max_datagram: plan.network.max_datagram(),
        held_bytes: options.held_bytes.unwrap_or(defaults.held_bytes),
        ..defaults
    }
}

/// A generator of its own for each user of chance, so that no draw depends on the order in which hosts run.
fn chance(seed: u64, user: &str, place: [usize; 2]) -> fastrand::Rng {
    let parts = user.bytes().map(u64::from).chain(place.map(|part| part as u64));
    fastrand::Rng::with_seed(parts.fold(seed, |state, part| fastrand::Rng::with_seed(state).u64(..) ^ part)).fork()
}
