//! A private network with a host for each signal box and one for the desk, and the things that can be done to them.

use std::process::Command;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, bail};
use lineside_testnet::{Link, Network, Process};
use serde_json::{Value, json};

use crate::desk::Desk;
use crate::layout::BOXES;

const DESK_HOST: usize = BOXES.len();

/// So that there are trains everywhere from the first moment.
const HEAD_START: Duration = Duration::from_secs(120);

pub struct Stage {
    network: Network,
    opened: SystemTime,
    boxes: [Option<Process>; BOXES.len()],
    desk: Desk,
    is_cut: bool,
}

impl Stage {
    pub fn build() -> Result<Self> {
        let (network, opened) = (Network::with_hosts(DESK_HOST + 1)?, SystemTime::now() - HEAD_START);
        let mut boxes = [const { None }; BOXES.len()];
        for (host, process) in boxes.iter_mut().enumerate() {
            *process = Some(start_box(&network, host, opened)?);
        }
        let desk = network.host(DESK_HOST).run(Desk::open)?;
        Ok(Self { network, opened, boxes, desk, is_cut: false })
    }

    /// Does what one of the page's buttons says.
    pub fn obey(&mut self, order: &str) -> Result<()> {
        let host_of = |name| BOXES.iter().position(|it| *it == name).context("there is no such signal box");
        match order.split_once('/').unwrap_or((order, "")) {
            // Dropping a process sends it SIGKILL.
            ("kill", name) => self.boxes[host_of(name)?] = None,
            ("start", name) => {
                let host = host_of(name)?;
                self.boxes[host] = None;
                self.boxes[host] = Some(start_box(&self.network, host, self.opened)?);
            }
            ("cut", "") => {
                self.network.cut(Link::Host(DESK_HOST))?;
                self.is_cut = true;
            }
            ("mend", "") => {
                self.network.heal(Link::Host(DESK_HOST))?;
                self.is_cut = false;
            }
            ("new-desk", "") => self.desk = self.network.host(DESK_HOST).run(Desk::open)?,
            _ => bail!("there is no such order"),
        }
        Ok(())
    }

    /// The desk is told nothing of the faults. They are here only to label the buttons.
    pub fn report(&self) -> Result<Value> {
        let signal_box = |(name, process): (_, &Option<_>)| json!({ "name": name, "is_running": process.is_some() });
        let boxes = Vec::from_iter(BOXES.iter().zip(&self.boxes).map(signal_box));
        Ok(json!({ "desk": self.desk.picture()?, "boxes": boxes, "is_cut": self.is_cut }))
    }
}

fn start_box(network: &Network, host: usize, opened: SystemTime) -> Result<Process> {
    let mut command = Command::new(std::env::current_exe()?);
    command.args(["--signal-box", BOXES[host], "--opened", &humantime::format_rfc3339_millis(opened).to_string()]);
    Ok(network.host(host).spawn(&mut command)?)
}
