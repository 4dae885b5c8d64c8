//! `lineside stat`

use std::fmt::Write;
use std::process::ExitCode;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use lineside::counter_page::{self, Reading};
use serde_json::{Map, json};

use crate::prometheus::Metrics;
use crate::role_options::default_name_of;
use crate::table::{Table, short, show, span};

/// A live process writes its counters at least once a second, even on a silent bus.
const STALLED_AFTER: Duration = Duration::from_millis(2500);

#[derive(clap::Args)]
#[command(
    after_help = "It reads shared memory, so it works on a process that hangs, and sends nothing. It sees your own \
processes, on every bus; as root, everyone's.

A subscriber is BEHIND if its application has been told so of any topic, and LAG is that of its stalest topic.
A watcher is INCOMPLETE while it lacks some state. A publisher is STALE while it owes a sign of life, LOADING until it \
marks its state complete, and a TWIN while another process has its name.
OVERFLOW is packets that reached this host and were dropped because the process did not read them in time.
NETWORK is the rest of the packets found missing: those that never arrived.

Examples:
  lineside stat
  lineside stat 4711
  lineside stat --prometheus > lineside.tmp && mv lineside.tmp /var/lib/prometheus/node-exporter/lineside.prom"
)]
pub struct Arguments {
    /// Show every counter of these processes, with its meaning [default: one line for each process on this host]
    pid: Vec<u32>,
    /// Print one line of JSON for each publisher and subscriber
    #[arg(long)]
    json: bool,
    /// Print in Prometheus's text format
    #[arg(long, conflicts_with = "json")]
    prometheus: bool,
}

pub fn run(arguments: Arguments) -> Result<ExitCode> {
    let readings = match &arguments.pid[..] {
        [] => counter_page::read(&counter_page::processes().context("cannot list the processes")?),
        pids => counter_page::read(pids),
    };
    for pid in &arguments.pid {
        let is_found = readings.iter().any(|reading| reading.pid == *pid);
        ensure!(is_found, "process {pid} is not on any bus, or is another user's and you are not root");
    }
    show(match arguments {
        Arguments { json: true, .. } => readings.iter().map(as_json).collect(),
        Arguments { prometheus: true, .. } => as_metrics(&readings).to_string(),
        _ if readings.is_empty() => "No process of yours on this host is on a bus. Root sees everyone's.\n".to_owned(),
        _ if arguments.pid.is_empty() => summary(&readings),
        _ => readings.iter().map(in_full).collect::<Vec<_>>().join("\n"),
    })?;
    Ok(ExitCode::SUCCESS)
}

fn role(reading: &Reading) -> &'static str {
    if reading.publisher.is_some() { "publisher" } else { "subscriber" }
}

/// A publisher's name, or a subscriber's program's.
fn name(reading: &Reading) -> String {
    let program = || {
        String::from_utf8_lossy(&std::fs::read(format!("/proc/{}/comm", reading.pid)).unwrap_or_default()).into_owned()
    };
    reading.publisher.clone().unwrap_or_else(|| program().replace(char::is_control, ""))
}

fn state(reading: &Reading) -> String {
    const LAN_FAULTS: [&str; 4] =
        ["lan_a_paths_down", "lan_b_paths_down", "lan_a_interface_down", "lan_b_interface_down"];
    let away = reading.age + Duration::from_millis(reading.get("unread_ms"));
    match (reading.get("deaf"), reading.get("topics_behind")) {
        _ if away >= STALLED_AFTER => format!("STALLED {}", span(away)),
        _ if reading.get("twin") > 0 => "TWIN".to_owned(),
        _ if reading.get("lapsed") > 0 => "STALE".to_owned(),
        _ if reading.get("loading") > 0 => "LOADING".to_owned(),
        (1, _) => "DEAF".to_owned(),
        (2.., _) => "OTHER KEY".to_owned(),
        (0, 1..) => "BEHIND".to_owned(),
        (0, 0) if reading.get("unheard_hosts") > 0 => "PARTLY DEAF".to_owned(),
        (0, 0) if reading.get("incomplete_watches") > 0 => "INCOMPLETE".to_owned(),
        (0, 0) if reading.get("without_multicast") + reading.get("silent_lanes") > 0 => "DETOURED".to_owned(),
        (0, 0) if LAN_FAULTS.iter().any(|name| reading.get(name) > 0) => "NO SPARE".to_owned(),
        (0, 0) => "running".to_owned(),
    }
}

/// An application that has not polled since the counters were written is that much further behind.
fn lag(reading: &Reading) -> Duration {
    Duration::from_millis(reading.get("lag_ms")) + reading.age.saturating_sub(counter_page::UPDATE_INTERVAL)
}

fn summary(readings: &[Reading]) -> String {
    let (publishers, subscribers): (Vec<_>, Vec<_>) = readings.iter().partition(|it| it.publisher.is_some());
    let row = |reading: &Reading, figures: &[u64]| {
        let who = [name(reading), reading.pid.to_string(), reading.bus.clone(), reading.address.to_string()];
        who.into_iter().chain([state(reading)]).chain(figures.iter().map(|&it| short(it as f64))).collect()
    };
    let publishers = publishers.iter().map(|it| {
        let messages = [it.get("messages_published"), it.get("window_full").saturating_add(it.get("memory_full"))];
        let names = ["window_bytes", "subscribers", "naks_received", "repairs_sent", "catch_up_sent"];
        row(it, &[&messages[..], &names.map(|name| it.get(name))].concat())
    });
    let subscribers = subscribers.iter().map(|it| {
        let overflow = it.get("socket_overflow_drops");
        let network = it.get("packets_missed").saturating_sub(overflow);
        let [delivered, backlog, lost, notices] =
            ["messages_delivered", "backlog_messages", "messages_lost", "loss_notices"].map(|name| it.get(name));
        let mut cells: Vec<_> = row(it, &[delivered, backlog, lost, notices, network, overflow]);
        cells.insert(5, span(lag(it)));
        cells
    });
    #[rustfmt::skip]
    let tables = [
        Table {
            heading: &["PUBLISHER", "PID", "BUS", "ADDRESS", "STATE",
                       "MESSAGES", "REFUSED", "WINDOW B", "DESKS", "NAKS", "REPAIRS", "CATCH-UP"],
            name_columns: 5,
            rows: publishers.collect(),
        },
        Table {
            heading: &["SUBSCRIBER", "PID", "BUS", "ADDRESS", "STATE",
                       "LAG", "MESSAGES", "BACKLOG", "LOST", "NOTICES", "NETWORK", "OVERFLOW"],
            name_columns: 5,
            rows: subscribers.collect(),
        },
    ];
    tables.iter().filter(|table| !table.rows.is_empty()).map(Table::to_string).collect::<Vec<_>>().join("\n")
}

fn in_full(reading: &Reading) -> String {
    let Reading { pid, bus, address, values, .. } = reading;
    let mut text =
        format!("{} {}, pid {pid}, at {address} on {bus}: {}\n", role(reading), name(reading), state(reading));
    let width = values.iter().map(|it| it.name.len()).max().unwrap_or(0);
    for it in values {
        let _ = writeln!(text, "  {:<width$} {:>14}  {}", it.name, it.value, it.help);
    }
    text
}

fn as_json(reading: &Reading) -> String {
    let counters: Map<_, _> = reading.values.iter().map(|it| (it.name.clone(), it.value.into())).collect();
    let line = json!({
        "pid": reading.pid,
        "uid": reading.uid,
        "role": role(reading),
        "name": name(reading),
        "bus": reading.bus,
        "address": reading.address,
        "age_s": reading.age.as_secs_f64(),
        "counters": counters,
    });
    format!("{line}\n")
}

fn as_metrics(readings: &[Reading]) -> Metrics {
    let mut metrics = Metrics::default();
    for reading in readings {
        let (role, name, address) = (role(reading), name(reading), reading.address.to_string());
        let uid = reading.uid.to_string();
        let mut labels = vec![("bus", reading.bus.as_str()), ("name", &name), ("address", &address), ("uid", &uid)];
        labels.extend(reading.desk_name.as_deref().map(|name| ("desk_name", name)));
        let is_one_off = default_name_of(reading.pid).is_ok_and(|it| reading.publisher == Some(it));
        labels.extend(is_one_off.then_some(("one_off", "true")));
        let help = "Time since the process last wrote its counters.";
        metrics.add(&format!("{role}_idle_seconds"), help, true, &labels, reading.age.as_secs_f64());
        for it in &reading.values {
            metrics.add(&format!("{role}_{}", it.name), &it.help, it.is_gauge, &labels, it.value);
        }
    }
    metrics
}
