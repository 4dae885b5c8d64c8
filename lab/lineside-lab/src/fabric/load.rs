//! How busy a whole machine is, with everything that runs on it.

use std::fs;

use anyhow::Context;
use serde::{Deserialize, Serialize};

/// The kernel's running totals, in ticks, over all CPUs.
#[derive(Clone, Copy)]
pub struct Ticks {
    all: u64,
    idle: u64,
    stolen: u64,
}

/// Shares of a machine's CPUs.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Load {
    pub busy: f64,
    /// Wanted, but given to another virtual machine.
    pub stolen: f64,
}

impl Ticks {
    pub fn read() -> anyhow::Result<Self> {
        let text = fs::read_to_string("/proc/stat")?;
        let fields: Vec<u64> = text.split_whitespace().skip(1).map_while(|field| field.parse().ok()).collect();
        let totals @ [_, _, _, idle, waiting, _, _, stolen] = *fields.first_chunk().context("reading /proc/stat")?;
        Ok(Self { all: totals.iter().sum(), idle: idle + waiting, stolen })
    }

    pub fn since(self, earlier: Self) -> Load {
        let share = |now: u64, then: u64| now.saturating_sub(then) as f64 / (self.all - earlier.all).max(1) as f64;
        let stolen = share(self.stolen, earlier.stolen);
        Load { busy: 1.0 - share(self.idle, earlier.idle) - stolen, stolen }
    }
}
