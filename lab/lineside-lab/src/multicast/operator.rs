//! Somebody on call: a command of the user's, on a host that the workload knows nothing of.

use std::io;
use std::process::{Command, Stdio};

use lineside_testnet::{Network, Process};
use lineside_workload::Plan;

/// Starts `command` on the network's last host. It is killed when the result is dropped.
pub fn start(command: &str, plan: &Plan, network: &Network) -> io::Result<Process> {
    let hosts = plan.hosts.iter().enumerate().map(|(n, host)| format!("{} {}\n", network.host(n).address(), host.name));
    // The first process of a PID namespace takes the rest with it, however the shell has arranged them.
    let mut shell = Command::new("unshare");
    shell.args(["--pid", "--kill-child", "sh", "-c", command]).stdin(Stdio::null());
    shell.env("HOSTS", hosts.collect::<String>());
    shell.env("LINESIDE_GROUPS", plan.network.group_budget().to_string());
    shell.env("LINESIDE_MAX_DATAGRAM", plan.network.max_datagram().to_string());
    network.host(plan.hosts.len()).spawn(&mut shell)
}
