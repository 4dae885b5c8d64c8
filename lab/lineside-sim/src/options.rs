//! How a simulation is run, and what its bus is told.

use std::time::Duration;

use lineside_proto::Settings;
use lineside_workload::{Nanos, Plan, Span};

use crate::charges::Charges;
use crate::limits::Limits;

/// How to run a simulation.
#[derive(Clone, Copy, Debug)]
pub struct Options {
    /// How many threads to use. It changes nothing but the time taken.
    pub threads: usize,
    /// What each process pays for its work.
    pub charges: Charges,
    /// Replaces the bus's default for [`Settings::held_bytes`], which small workloads would never reach.
    pub held_bytes: Option<usize>,
    /// Above 1, publishers behave as if they were routed, though no router is simulated.
    pub ttl: u8,
    /// Desks share one copy of what their holds and rings keep beyond this. It changes only the memory and time taken.
    pub unshared_bytes: usize,
    /// A sleeping process's timers fire only at multiples of this, as a real one's are late. With 0 they are exact.
    pub timer_tick: Nanos,
    /// A packet takes as much of a socket's buffer as Linux would allocate for it, and not just its own length.
    pub kernel_sockets: bool,
    /// A host's port passes so much of its queue at once, as a token-bucket shaper does.
    pub bucket_bytes: u32,
    /// Makes some processes' work dearer for a while. No fault says so, so the checker takes them for healthy.
    pub slowdown: Option<Slowdown>,
    /// When to give up.
    pub limits: Limits,
}

/// A spell in which some processes have only a part of a core each.
#[derive(Clone, Copy, Debug)]
pub struct Slowdown {
    /// The name of their feed or group of desks.
    pub group: &'static str,
    /// When it lasts.
    pub span: Span,
    /// Their work takes so many times as long.
    pub factor: f64,
}

impl Default for Options {
    fn default() -> Self {
        Self {
            threads: 1,
            charges: Charges::default(),
            held_bytes: None,
            ttl: 1,
            unshared_bytes: 2 << 20,
            // Late timers show faults that exact ones hide, such as a pacer whose burst is shorter than a real sleep.
            // That gain was not measured. Off so that figures stay comparable with those recorded. Set it when a real
            // run fails and its simulation does not. See journal/simulator.md.
            timer_tick: 0,
            // With this a socket overflows as soon as a real one does. The gain in accuracy was not measured. Off so
            // that figures stay comparable with those recorded. Turn it on to study paused or busy desks. See
            // journal/simulator.md.
            kernel_sockets: false,
            bucket_bytes: 0,
            slowdown: None,
            limits: Limits::default(),
        }
    }
}

/// All that a workload may tell the bus.
pub(crate) fn settings(plan: &Plan, options: &Options) -> Settings {
    let defaults = Settings::default();
    Settings {
        window: Duration::from_nanos(plan.window as u64),
        groups: plan.network.group_budget(),
        max_datagram: plan.network.max_datagram().min(defaults.max_datagram),
        held_bytes: options.held_bytes.unwrap_or(defaults.held_bytes),
        ttl: options.ttl,
        ..defaults
    }
}
