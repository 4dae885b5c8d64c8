//! `lineside-lab demo`: a small control centre on a private network, shown live.

use std::collections::BTreeMap;
use std::fmt::Write;
use std::io::{IsTerminal, stdout};
use std::path::PathBuf;
use std::process::ExitCode;
use std::sync::Arc;

use lineside_check::judge;
use lineside_workload::{Effect, Nanos, Plan, Process, SECOND, Scale, Target, Workload, seconds};

use crate::multicast;
use crate::options::Output;
use crate::real::View;
use crate::real::worker::Status;

#[derive(clap::Args)]
pub struct Arguments {
    /// Where to write the report
    #[arg(long, value_name = "FILE", default_value = "lineside-demo.html")]
    html: PathBuf,
}

pub fn main(Arguments { html }: Arguments) -> anyhow::Result<ExitCode> {
    let mut workload = Workload::parse(include_str!("demo.toml"))?;
    workload.name = "demo".to_owned();
    let plan = Arc::new(Plan::new(&workload, Scale::default()));
    println!(
        "{} publishers and {} desks, each a process on a host of its own, on a private multicast network.\n\
         Every desk's link loses 1% of its packets, both ways. One publisher will be killed and one desk paused.\n",
        plan.publishers.len(),
        plan.subscribers.len(),
    );
    let mut screen = Screen { plan: &plan, next: 5 * SECOND, lines_to_replace: 0, states: BTreeMap::new() };
    let (plan, run) = multicast::run(&plan, None, 0, &mut |view| screen.show(view))?;
    Output { json: None, html: Some(html) }.conclude(&judge(&plan, &run))
}

struct Screen<'a> {
    plan: &'a Plan,
    next: Nanos,
    lines_to_replace: usize,
    states: BTreeMap<Process, &'static str>,
}

impl Screen<'_> {
    /// On a terminal the table is redrawn in place, below a growing list of what has happened.
    fn show(&mut self, view: &View) {
        let mut text = "\x1b[A\x1b[K".repeat(std::mem::take(&mut self.lines_to_replace));
        for &process in view.statuses.keys() {
            let state = self.state(process, view.now);
            let news = match (self.states.insert(process, state).unwrap_or("live"), state) {
                ("live", "paused") => "is paused (SIGSTOP); nobody else should notice",
                ("paused", "live") => "resumes, and catches up",
                ("live", "dead") => "is killed (SIGKILL); desks are told that it is silent",
                ("dead", "live") => "restarts in a new epoch; desks are told where the old one ended",
                _ => continue,
            };
            let _ = writeln!(text, "{:4.1} s  {} {news}", seconds(view.now), self.plan.name_of(process));
        }
        if stdout().is_terminal() {
            let table = self.table(view);
            self.lines_to_replace = table.lines().count();
            text += &table;
        } else if view.now >= self.next {
            self.next += 6 * SECOND;
            text += &self.table(view);
        }
        print!("{text}");
    }

    fn table(&self, view: &View) -> String {
        let mut table = format!("\n{:4.1} of {} s\n", seconds(view.now).max(0.0), seconds(self.plan.duration));
        for (&process, status) in view.statuses {
            let (name, state) = (self.plan.name_of(process), self.states[&process]);
            let _ = writeln!(table, "  {name:<11} {state:<7} {}", describe(process, status));
        }
        table + "\n"
    }

    fn state(&self, process: Process, now: Nanos) -> &'static str {
        let mut faults = self.plan.faults.iter().filter(|fault| fault.target == Target::Process(process));
        match faults.find(|fault| fault.span.contains(now)).map(|fault| &fault.effect) {
            Some(Effect::Pause) => "paused",
            Some(Effect::Crash) => "dead",
            _ => "live",
        }
    }
}

fn describe(process: Process, status: &Status) -> String {
    let Status { published, repairs_sent, delivered, naks_sent, notices, .. } = status;
    if let Process::Publisher(_) = process {
        return format!("{published:>6} sent {repairs_sent:>5} repairs");
    }
    let latency_ms = seconds(status.latency) * 1e3;
    let feeds = match (status.silent_publishers, status.restarts_seen) {
        (1.., _) => "feed silent",
        (_, 1..) => "new epoch",
        _ => "",
    };
    format!("{delivered:>6} got  {naks_sent:>5} NAKs {latency_ms:>7.1} ms {notices:>3} notices  {feeds}")
}
