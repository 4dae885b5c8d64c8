//! How each of two LANs is doing. While one works nothing else shows that the other is dead. `top` shows these too.

use std::time::Duration;

use anyhow::Result;
use lineside::observer::{Observer, PathState};
use lineside::transport::LanCounters;
use lineside::{Config, PathFault, counter_page};
use serde::Serialize;

use super::{Check, Finding, paths, some_of};

/// Any path that is dead has been found so by then.
const TIME_TO_JUDGE: Duration = Duration::from_millis(1500);

/// One LAN, as this host finds it over some time.
#[derive(Serialize)]
pub struct Lan {
    pub interface: String,
    /// The shares of the publishers' heartbeats and answers that it lost, and that it brought late.
    pub loss: f64,
    pub late: f64,
    /// The publishers to or from which it is dead, lossy or late.
    pub paths_down: u64,
}

impl Lan {
    /// There are none on one LAN.
    pub fn all_between(config: &Config, before: [LanCounters; 2], now: [LanCounters; 2]) -> Vec<Self> {
        let of = |(interface, (before, now)): (String, (LanCounters, LanCounters))| {
            let share = |count: u64| count as f64 / (now.expected - before.expected).max(1) as f64;
            let (loss, late) = (share(now.lost - before.lost), share(now.late - before.late));
            Self { interface, loss, late, paths_down: now.paths_down }
        };
        names(config).into_iter().zip(before.into_iter().zip(now)).map(of).collect()
    }
}

impl std::fmt::Display for Lan {
    fn fmt(&self, out: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(out, "{} {:.1}% lost, {:.1}% late", self.interface, 100.0 * self.loss, 100.0 * self.late)
    }
}

fn names(config: &Config) -> Vec<String> {
    if config.lans().len() == 2 { config.interfaces.clone() } else { Vec::new() }
}

/// Compares the two. Why it cannot listen, the checks of each LAN have said.
pub fn compare(config: &Config) -> Result<Vec<Finding>> {
    let Ok(mut observer) = Observer::open(config) else { return Ok(Vec::new()) };
    observer.watch(TIME_TO_JUDGE)?;
    let (check, mut findings) = (Check("lans"), findings(config, &observer));
    if findings.is_empty() {
        findings.extend(of_local_desks(config));
    }
    findings.extend(paths::unheard_hosts(&observer));
    let lans = Lan::all_between(config, Default::default(), observer.socket_counters().lans);
    let figures = Vec::from_iter(lans.iter().map(Lan::to_string)).join("; ");
    findings.push(if observer.paths().next().is_none() {
        check.skipped("no publisher with two interfaces was heard", "start one, and run this again")
    } else if lans.iter().any(|it| it.loss > 0.0 || it.paths_down > 0) {
        check.warning(figures, "see the errors and drops of that LAN's ports")
    } else {
        check.ok(figures)
    });
    Ok(findings)
}

/// An observer joins only the control group. This host's desks know whether the groups that carry messages come too.
fn of_local_desks(config: &Config) -> Option<Finding> {
    let network_of = |pid: u32| std::fs::read_link(format!("/proc/{pid}/ns/net")).ok();
    let mut pids = counter_page::processes().ok()?;
    pids.retain(|&pid| network_of(pid) == network_of(std::process::id()));
    let readings = counter_page::read(&pids);
    let desks = readings.iter().filter(|it| it.bus == config.bus && it.publisher.is_none() && it.age < TIME_TO_JUDGE);
    let lacking = desks.filter(|it| it.get("lan_a_paths_down") + it.get("lan_b_paths_down") > 0).map(|it| it.pid);
    let cure =
        "its log names the LAN: see whether a switch's table is full there, or a filter drops some of the groups";
    let detail = |who| format!("heartbeats come on both LANs, but process {who} on this host has no spare");
    some_of(lacking, false).map(|who| Check("lans").failure(detail(who), cure))
}

/// Only what is wrong.
pub fn findings(config: &Config, observer: &Observer) -> Vec<Finding> {
    let (check, names, mut findings) = (Check("lans"), names(config), Vec::new());
    let live = || observer.publishers().filter(|it| !it.is_silent && !it.is_closed);
    let name = |path: PathState| Some(live().find(|it| it.address == path.peer)?.name.clone());
    for (lan, interface) in names.iter().enumerate() {
        let paths = || observer.paths().filter(move |it| it.lan == lan);
        let with = |fault| some_of(paths().filter(|it| it.fault == Some(fault)).filter_map(name), false);
        let reports = || paths().filter_map(|it| it.report);
        let has_others = |least| reports().any(|it| it.peers_down > least + u16::from(it.fault.is_some()));
        let hosts = some_of(reports().filter_map(|it| it.example), reports().any(|it| it.peers_down > 1));
        let details = [
            with(PathFault::Inbound).map(|who| format!("{interface} loses what is sent by {who}")),
            with(PathFault::Outbound).map(|who| format!("{interface} loses what this host sends to {who}")),
            with(PathFault::Lag).map(|who| format!("{interface} is over 10 ms slower than the other LAN, to {who}")),
            hosts
                .filter(|_| has_others(0))
                .map(|who| format!("publishers find the LAN of {interface} dead, lossy or late from {who}")),
        ];
        let cure = "those have no spare: check the cables and ports, the IGMP querier, and `interfaces` at both ends";
        findings.extend(details.into_iter().flatten().map(|detail| check.failure(detail, cure)));
    }
    let on_one = live().filter(|it| !names.is_empty() && !observer.is_on_two_lans(it.address)).map(|it| &it.name);
    let warning = |who| check.warning(format!("only one LAN is used by {who}"), "set `interfaces` there");
    findings.extend(some_of(on_one, false).map(warning));
    findings
}
