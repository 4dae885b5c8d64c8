//! One life of one publisher or desk, as a process of its own.
//!
//! It reads its [`Orders`] from standard input and answers with a first [`Status`] line when it is ready. Then it reads
//! the clock's origin, waits for its life to begin, and works until SIGTERM or the end of the run.

mod desk;
mod meter;
mod publisher;

use std::io;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use anyhow::Context;
use lineside::{Config, Counter};
use lineside_workload::{Effect, FOREVER, MILLISECOND, Nanos, Plan, Process, SECOND, Scale, Span, Workload};
use serde::{Deserialize, Serialize};

use self::meter::{Meter, Metered};
use super::delays::Tracer;
use super::records::{self, Record};
use super::{Attachment, RunClock};

#[derive(Serialize, Deserialize)]
pub struct Orders {
    /// The text of the workload file.
    pub workload: String,
    pub scale: Scale,
    pub process: Process,
    /// The first life that this worker may lead. If that is over by the time it starts, it leads a later one.
    pub life: usize,
    pub attachment: Attachment,
    pub directory: PathBuf,
    /// When the run ends at the latest.
    pub end: Nanos,
}

/// Running totals of one life, for live displays. Verdicts come from the records alone.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Status {
    pub published: u64,
    pub delivered: u64,
    pub notices: u64,
    pub violations: u64,
    pub naks_sent: u64,
    pub repairs_sent: u64,
    /// The latency of the latest message.
    pub latency: Nanos,
    /// Publishers that this desk has been told are silent just now.
    pub silent_publishers: usize,
    /// New epochs of publishers that this desk already knew.
    pub restarts_seen: u64,
    /// What the bus says it holds.
    pub bus_bytes: usize,
    /// What the worker's own record of the run holds.
    pub timeline_bytes: usize,
}

const STATUS_EVERY: Nanos = 200 * MILLISECOND;

/// So many desks on one machine fill its cores. Their statuses would be much of that, and are rarer.
const CROWD: usize = 256;
const STATUS_IN_CROWD_EVERY: Nanos = SECOND;

/// A publisher then needs two or three times a desk's CPU, and at a real site it would not queue behind desks. At this
/// niceness a desk has a third of its weight. See journal/a-thousand-desks-on-one-machine.md.
const NICENESS_IN_CROWD: i32 = 5;

/// How long after the end of the run a worker stops without being told.
const OVERTIME: Nanos = 10 * SECOND;

pub fn main() -> anyhow::Result<()> {
    let stop = Arc::new(AtomicBool::new(false));
    signal_hook::flag::register(signal_hook::consts::SIGTERM, stop.clone())?;
    let mut input = io::stdin().lines();
    let orders: Orders = serde_json::from_str(&input.next().context("no orders")??)?;
    let plan = Arc::new(Plan::new(&Workload::parse(&orders.workload)?, orders.scale));
    let is_in_crowd = matches!(orders.attachment, Attachment::Multicast) && plan.subscribers.len() >= CROWD;
    if is_in_crowd && matches!(orders.process, Process::Subscriber(_)) {
        rustix::process::nice(NICENESS_IN_CROWD)?;
    }
    let folder = records::make_folder(&orders.directory, &plan, orders.process)?;
    tell(orders.process, &Status::default())?;

    let clock = RunClock { origin_ns: input.next().context("no starting time")??.parse()? };
    let now = clock.now();
    let mut lives = plan.lives(orders.process).into_iter().enumerate().skip(orders.life);
    let Some((life, span)) = lives.find(|(_, span)| span.until > now) else { return Ok(()) };
    let mut worker = Worker {
        path: records::path(&folder, life),
        meter: Meter::new(orders.process, clock),
        span: Span { from: span.from.max(now), until: span.until },
        status_every: if is_in_crowd { STATUS_IN_CROWD_EVERY } else { STATUS_EVERY },
        next_status: Nanos::MIN,
        next_save: Nanos::MIN,
        orders,
        plan,
        clock,
        life,
        stop,
    };
    while clock.now() < worker.span.from {
        if worker.must_stop(clock.now()) {
            return Ok(());
        }
        clock.sleep_until(worker.span.from.min(clock.now() + STATUS_EVERY));
    }
    match worker.orders.process {
        Process::Publisher(index) => publisher::run(&mut worker, index),
        Process::Subscriber(index) => desk::run(&mut worker, index),
    }
    .with_context(|| worker.plan.name_of(worker.orders.process).to_string())
}

/// What publishers and desks have in common.
struct Worker {
    orders: Orders,
    plan: Arc<Plan>,
    clock: RunClock,
    life: usize,
    span: Span,
    path: PathBuf,
    meter: Meter,
    stop: Arc<AtomicBool>,
    status_every: Nanos,
    next_status: Nanos,
    next_save: Nanos,
}

impl Worker {
    /// The bus is told the window, the network's limits and any peers that it needs, and nothing else about the workload.
    fn connect(&self, tracer: Option<&Tracer>) -> anyhow::Result<(Config, Metered)> {
        let network = &self.plan.network;
        let mut config = Config {
            window: Duration::from_nanos(self.plan.window as u64),
            groups: network.group_budget(),
            max_datagram: network.max_datagram().min(Config::default().max_datagram),
            socket_buffer_bytes: (network.socket_kib * 1024.0) as usize,
            ..Config::load()?
        };
        if network.lans > 1 {
            config.set("interfaces", &lineside_testnet::INTERFACES.join(","))?;
        }
        if matches!(self.orders.process, Process::Subscriber(index) if self.plan.needs_peers(index)) {
            let hosts = self.plan.publishers.iter().map(|it| lineside_testnet::address_of(it.host).to_string());
            config.set("peers", &Vec::from_iter(hosts).join(","))?;
        }
        let transport = self.orders.attachment.open(
            &config,
            self.plan.host_of(self.orders.process),
            self.orders.process,
            tracer,
        )?;
        Ok((config, self.meter.wrap(transport)))
    }

    fn must_stop(&self, now: Nanos) -> bool {
        self.stop.load(Ordering::Relaxed) || now > self.orders.end + OVERTIME
    }

    fn status_is_due(&self, now: Nanos) -> bool {
        now >= self.next_status
    }

    fn report(&mut self, now: Nanos, status: Status) -> anyhow::Result<()> {
        self.next_status = now + self.status_every;
        let (naks_sent, repairs_sent) = self.meter.naks_and_repairs_sent();
        let timeline_bytes = status.timeline_bytes + self.meter.timeline_bytes();
        tell(self.orders.process, &Status { naks_sent, repairs_sent, timeline_bytes, ..status })
    }

    fn save_is_due(&self, now: Nanos) -> bool {
        now >= self.next_save
    }

    /// Saving takes time from the work being measured, so it is frequent only when death or the end is near.
    fn save(&mut self, now: Nanos, record: Record, counters: impl Iterator<Item = Counter>) -> anyhow::Result<()> {
        // A pause may last until a crash, and then the record from before it is the last.
        let faults = self.plan.faults_of(self.orders.process).filter(|fault| fault.span.until > now);
        let stops = faults.filter(|fault| matches!(fault.effect, Effect::Pause | Effect::Crash));
        let next_stop = stops.map(|fault| fault.span.from).min().filter(|_| self.span.until < FOREVER);
        let danger_begins = next_stop.map_or(FOREVER, |stop| stop - 2 * SECOND);
        self.next_save = danger_begins.max(now + STATUS_EVERY).min(self.plan.duration.max(now + self.status_every));
        records::save(&self.path, &record, &self.meter.usage(counters)?)
    }
}

/// All workers share one pipe. A line this short, written at once, is never interleaved with another.
/// It is dropped if the pipe is full.
fn tell(process: Process, status: &Status) -> anyhow::Result<()> {
    let mut line = serde_json::to_vec(&(process, status))?;
    line.push(b'\n');
    match rustix::io::write(io::stdout(), &line) {
        Ok(_) | Err(rustix::io::Errno::AGAIN) => Ok(()),
        Err(error) => Err(error.into()),
    }
}
