//! Two private LANs with a host for each signal box and one for the desk, and the things that can be done to them.

use std::process::Command;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, bail};
use lineside_testnet::{Direction, Link, Network, Process};
use serde_json::{Value, json};

use crate::desk::Desk;
use crate::layout::BOXES;

const DESK_HOST: usize = BOXES.len();

/// So that there are trains everywhere from the first moment.
const HEAD_START: Duration = Duration::from_secs(120);

pub struct Stage {
    lans: [Network; 2],
    opened: SystemTime,
    boxes: [Option<Process>; BOXES.len()],
    desk: Desk,
    is_cut: bool,
    is_lan_cut: [bool; 2],
}

impl Stage {
    pub fn build() -> Result<Self> {
        let (network, opened) = (Network::with_hosts(DESK_HOST + 1)?, SystemTime::now() - HEAD_START);
        let second = network.second_lan()?;
        let mut boxes = [const { None }; BOXES.len()];
        for (host, process) in boxes.iter_mut().enumerate() {
            *process = Some(start_box(&network, host, opened)?);
        }
        let desk = network.host(DESK_HOST).run(Desk::open)?;
        Ok(Self { lans: [network, second], opened, boxes, desk, is_cut: false, is_lan_cut: [false; 2] })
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
                self.boxes[host] = Some(start_box(&self.lans[0], host, self.opened)?);
            }
            (verb @ ("cut" | "mend"), what @ ("" | "a" | "b")) => {
                let [a, b] = &mut self.is_lan_cut;
                *match what {
                    "a" => a,
                    "b" => b,
                    _ => &mut self.is_cut,
                } = verb == "cut";
                self.rewire()?;
            }
            ("new-desk", "") => self.desk = self.lans[0].host(DESK_HOST).run(Desk::open)?,
            _ => bail!("there is no such order"),
        }
        Ok(())
    }

    fn rewire(&self) -> Result<()> {
        for (lan, is_lan_cut) in self.lans.iter().zip(self.is_lan_cut) {
            let loss = |host| f64::from(is_lan_cut || (self.is_cut && host == DESK_HOST));
            let ways = |host| [Direction::Down, Direction::Up].map(|way| (Link::Host(host), way, loss(host)));
            lan.set_losses(&Vec::from_iter((0..=DESK_HOST).flat_map(ways)))?;
        }
        Ok(())
    }

    /// The desk is told nothing of the faults. They are here only to label the buttons.
    pub fn report(&self) -> Result<Value> {
        let signal_box = |(name, process): (_, &Option<_>)| json!({ "name": name, "is_running": process.is_some() });
        let boxes = Vec::from_iter(BOXES.iter().zip(&self.boxes).map(signal_box));
        Ok(
            json!({ "desk": self.desk.picture()?, "boxes": boxes, "is_cut": self.is_cut, "is_lan_cut": self.is_lan_cut }),
        )
    }
}

fn start_box(network: &Network, host: usize, opened: SystemTime) -> Result<Process> {
    let mut command = Command::new(std::env::current_exe()?);
    command.args(["--signal-box", BOXES[host], "--opened", &humantime::format_rfc3339_millis(opened).to_string()]);
    Ok(network.host(host).spawn(&mut command)?)
}
