//! `lineside doctor`

use std::net::Ipv4Addr;
use std::process::ExitCode;
use std::time::Duration;

use anyhow::{Result, ensure};
use lineside::Config;
use lineside::transport::NeighbourTable;

use crate::doctor::{Finding, Verdict, arp, host, lans, link, neighbours, probe, querier, routes};
use crate::table::show;

#[derive(clap::Args)]
#[command(
    after_help = "It changes nothing. Run it as the user that the desks or publishers run as, with their settings. \
The exit code is 1 if a check fails.

Examples:
  lineside doctor
  sudo lineside doctor --querier
  feed$ lineside doctor --probe 192.0.2.20     desk$ lineside doctor --probe 192.0.2.10"
)]
pub struct Arguments {
    /// Test multicast and unicast both ways with this host, which must run the same command naming this one
    #[arg(long, value_name = "ADDRESS")]
    probe: Option<Ipv4Addr>,
    /// Wait for an IGMP query, which needs root
    #[arg(long)]
    querier: bool,
    /// How long to wait for each [default: 2s for publishers, 60s for the probe's other end, 130s for a query]
    #[arg(long, value_name = "TIME", value_parser = humantime::parse_duration)]
    wait: Option<Duration>,
    /// The speed of the line to this host, if that is less than its port's
    #[arg(long, value_name = "MBIT/S", value_parser = clap::value_parser!(u32).range(1..))]
    link_mbit: Option<u32>,
    /// Print each finding as one line of JSON
    #[arg(long)]
    json: bool,
}

pub fn run(settings: &Config, arguments: Arguments) -> Result<ExitCode> {
    // This is no desk, and must not write in the audit log of one.
    let config = &Config { audit_dir: None, ..settings.clone() };
    let each_lan = config.lans();
    ensure!(each_lan.len() == 1 || arguments.probe.is_none(), "--probe tests one LAN; name it with --interface");
    let mut is_broken = false;
    let mut tell = |finding: Finding| -> Result<bool> {
        show(if arguments.json { format!("{}\n", serde_json::to_string(&finding)?) } else { finding.to_string() })?;
        is_broken |= finding.verdict == Verdict::Failure;
        Ok(finding.verdict != Verdict::Failure)
    };
    if !arguments.json {
        let (addresses, Config { bus, ttl, .. }) = (config.addresses(), config);
        let (first, last) = (addresses.first_group, addresses.address(config.last_group()));
        show(format_args!("Bus `{bus}`: groups {first} to {last}, port {}, ttl {ttl}\n", addresses.port))?;
    }
    for lan in &each_lan {
        if let Some(name) = lan.interface.as_ref().filter(|_| each_lan.len() > 1 && !arguments.json) {
            show(format_args!("On {name}:\n"))?;
        }
        examine(lan, each_lan.len() == 1, &arguments, &mut tell)?;
    }
    host::folders(settings).try_for_each(|finding| tell(finding).map(drop))?;
    if each_lan.len() > 1 {
        lans::compare(config)?.into_iter().try_for_each(|finding| tell(finding).map(drop))?;
    }
    Ok(if is_broken { ExitCode::FAILURE } else { ExitCode::SUCCESS })
}

/// The checks of one LAN. `tell` says whether a finding was short of a failure.
fn examine(
    config: &Config,
    is_only_lan: bool,
    arguments: &Arguments,
    mut tell: impl FnMut(Finding) -> Result<bool>,
) -> Result<()> {
    let patience = |seconds| arguments.wait.unwrap_or(Duration::from_secs(seconds));
    let (finding, interface) = host::interface(config);
    tell(finding)?;
    if let Some(interface) = interface {
        // From here on the choice is made, and need not be warned of again.
        let pinned = &Config { interface: Some(interface.address.to_string()), ..config.clone() };
        tell(routes::way_out(config, &interface))?;
        tell(routes::reverse_path_filter(config, &interface))?;
        tell(host::buffers(config))?;
        if tell(host::sockets(pinned, &interface))? {
            tell(host::groups(config))?;
            host::files(pinned).into_iter().try_for_each(|finding| tell(finding).map(drop))?;
            host::flooded_groups(config).map(&mut tell).transpose()?;
            let table = NeighbourTable::read();
            let traffic = link::Traffic::read(&interface.name);
            let mut findings = match arguments.probe {
                Some(peer) => probe::exchange(pinned, peer, patience(60))?,
                None => neighbours::listen(pinned, is_only_lan, patience(2))?,
            };
            let table = arp::table(table);
            if table.verdict == Verdict::Failure {
                // Nothing that this host sends is sure to leave, so the path has had no fair test.
                findings.retain(|it| matches!(it.check, "key" | "version"));
            }
            findings.insert(0, table);
            findings.push(link::load(&interface.name, traffic, arguments.link_mbit));
            findings.into_iter().try_for_each(|finding| tell(finding).map(drop))?;
        }
        tell(querier::wait_for_query(&interface, arguments.querier.then(|| patience(130))))?;
    }
    Ok(())
}
