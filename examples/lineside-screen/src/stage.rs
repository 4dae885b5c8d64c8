//! Two private LANs with two hosts for each signal box and one for the desk, and the things that can be done to them.

use std::process::Command;
use std::time::{Duration, SystemTime};

use anyhow::{Result, bail};
use lineside_testnet::{Direction, Link, Network, Process};
use lineside_web::Hub;
use serde_json::{Value, json};

use crate::desk::Desk;
use crate::layout::BOXES;

/// The first hosts have each box's first member, and the next its second.
const MEMBERS: [&str; 2] = ["a", "b"];
const DESK_HOST: usize = BOXES.len() * MEMBERS.len();

/// So that there are trains everywhere from the first moment.
const HEAD_START: Duration = Duration::from_secs(120);

pub struct Stage {
    lans: [Network; 2],
    opened: SystemTime,
    /// By host.
    members: [Option<Process>; DESK_HOST],
    pub hub: Hub,
    desk: Option<Desk>,
    is_cut: bool,
    is_lan_cut: [bool; 2],
}

impl Stage {
    pub fn build() -> Result<Self> {
        let (network, opened) = (Network::with_hosts(DESK_HOST + 1)?, SystemTime::now() - HEAD_START);
        let second = network.second_lan()?;
        let mut members = [const { None }; DESK_HOST];
        for (host, process) in members.iter_mut().enumerate() {
            *process = Some(start_member(&network, host, opened)?);
        }
        let hub = Hub::default();
        let desk = Some(network.host(DESK_HOST).run(|| Desk::open(&hub))?);
        Ok(Self { lans: [network, second], opened, members, hub, desk, is_cut: false, is_lan_cut: [false; 2] })
    }

    /// Does what one of the page's buttons says.
    pub fn obey(&mut self, order: &str) -> Result<()> {
        match order.split_once('/').unwrap_or((order, "")) {
            // Both members of one box, or one member of each.
            (verb @ ("kill" | "start"), name) if BOXES.contains(&name) || MEMBERS.contains(&name) => {
                for host in hosts_of(name) {
                    // Dropping a process sends it SIGKILL.
                    if verb == "kill" {
                        self.members[host] = None;
                    } else if self.members[host].is_none() {
                        self.members[host] = Some(start_member(&self.lans[0], host, self.opened)?);
                    }
                }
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
            ("new-desk", "") => {
                self.desk.take();
                self.desk = Some(self.lans[0].host(DESK_HOST).run(|| Desk::open(&self.hub))?);
            }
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
    pub fn report(&self) -> Value {
        let standing =
            |name| json!({ "name": name, "is_running": hosts_of(name).any(|it| self.members[it].is_some()) });
        json!({
            "boxes": BOXES.map(standing),
            "members": MEMBERS.map(standing),
            "is_cut": self.is_cut,
            "is_lan_cut": self.is_lan_cut,
        })
    }
}

/// The box and the member.
fn names_at(host: usize) -> [&'static str; 2] {
    [BOXES[host % BOXES.len()], MEMBERS[host / BOXES.len()]]
}

fn hosts_of(name: &str) -> impl Iterator<Item = usize> {
    (0..DESK_HOST).filter(move |&host| names_at(host).contains(&name))
}

fn start_member(network: &Network, host: usize, opened: SystemTime) -> Result<Process> {
    let mut command = Command::new(std::env::current_exe()?);
    command.args(["--signal-box", &names_at(host).join("/")]);
    command.args(["--opened", &humantime::format_rfc3339_millis(opened).to_string()]);
    Ok(network.host(host).spawn(&mut command)?)
}
