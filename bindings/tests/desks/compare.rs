//! One desk of `peak.toml` in Rust, Java and Python, side by side, each losing 1% of its packets: `make bench-bindings`.
//!
//! The arguments are a factor for the rates, the seconds to measure, and the desks to run beside `rust` (by default all).
//! All 40 publishers run, but send only the desk's 300 topics: unwanted packets would cost every language the same, and
//! so flatter the slower ones. CPU is the whole process's, the JVM's compiler and collector included, after ten seconds
//! of warming up.

use std::process::Command;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};
use std::{env, thread};

use lineside::{Config, Publisher};
use lineside_interop::{Program, in_repository, java, python};
use lineside_testnet::{Direction, HostPlan, Link, Network};
use lineside_workload::{Plan, Scale, Workload};
use nix::sched::{CpuSet, sched_getaffinity, sched_setaffinity};
use nix::time::ClockId;
use nix::unistd::Pid;

const WARM_UP: Duration = Duration::from_secs(10);
const FEED_HOSTS: usize = 4;
const TICK: Duration = Duration::from_micros(100);

static PUBLISHED: AtomicU64 = AtomicU64::new(0);

struct Reading {
    at: Instant,
    cpu: Duration,
    messages: f64,
    losses: f64,
    published: f64,
}

fn main() {
    let mut numbers = env::args().skip(1).filter_map(|argument| argument.parse::<f64>().ok());
    let (factor, measured) = (numbers.next().unwrap_or(1.0), Duration::from_secs_f64(numbers.next().unwrap_or(10.0)));
    let duration = WARM_UP + measured + Duration::from_secs(2);
    let peak = std::fs::read_to_string(in_repository("workloads/peak.toml")).unwrap();
    let longer = format!("duration_s = {}", (duration.as_secs_f64() * factor).ceil());
    let plan = Plan::new(&Workload::parse(&peak.replace("duration_s = 20", &longer)).unwrap(), Scale::default());
    let topics = plan.interest(0).topics_at(0);

    let script = |way| {
        let mut command = python("bindings/tests/desks/desk.py");
        command.arg(way);
        command
    };
    let mut borrowing = java("Desk");
    borrowing.env("JAVA_TOOL_OPTIONS", "-Dborrow=true");
    let mut desks = vec![
        ("rust", Command::new(env!("CARGO_BIN_EXE_rust-desk"))),
        // Its difference from the first shows the noise.
        ("rust-again", Command::new(env!("CARGO_BIN_EXE_rust-desk"))),
        ("java", java("Desk")),
        ("java-borrowed", borrowing),
        ("python-batches", script("batches")),
        ("python-iterator", script("iterator")),
        ("python-asyncio", script("asyncio")),
    ];
    let chosen: Vec<_> = env::args().filter(|argument| desks.iter().any(|(name, _)| name == argument)).collect();
    desks.retain(|(name, _)| *name == "rust" || chosen.is_empty() || chosen.iter().any(|it| it == name));
    // Every desk has a rack, and so a CPU, to copy its packets, as a switch would.
    let racks = (0..FEED_HOSTS).map(|_| 0).chain(1..=desks.len());
    let hosts = racks.map(|rack| HostPlan { rack, leaf: rack > 0 }).collect();
    let network = Network::build(&lineside_testnet::Plan { hosts, ..Default::default() }).unwrap();
    network.spread_racks_over_cpus().unwrap();
    let other_cpus = cpus_but_last(1 + desks.len());
    let start = |((name, mut command), host): ((_, Command), _)| {
        network.set_loss(Link::Host(host), Direction::Down, 0.01).unwrap();
        let desk = Program::start(network.host(host), command.args(topics.iter().map(|&it| &plan.topics[it].name)));
        sched_setaffinity(Pid::from_raw(desk.process.id() as i32), &other_cpus).unwrap();
        assert_eq!(desk.next_line(), "ready");
        (name, desk)
    };
    let desks: Vec<_> = desks.into_iter().zip(FEED_HOSTS..).map(start).collect();

    let began = Instant::now();
    thread::scope(|scope| {
        for host in 0..FEED_HOSTS {
            let (network, plan, topics) = (&network, &plan, &topics);
            scope.spawn(move || network.host(host).run(|| feed(plan, host, topics, factor, duration)));
        }
        let watch = |(name, desk)| {
            scope.spawn(move || (name, read_at(&desk, began + WARM_UP), read_at(&desk, began + WARM_UP + measured)))
        };
        let watchers: Vec<_> = desks.into_iter().map(watch).collect();
        println!("| rates × {factor} | msg/s | cores | ns a message | × Rust | messages behind at the end | losses |");
        println!("|---|---|---|---|---|---|---|");
        let mut rust_ns = None;
        for (name, first, last) in watchers.into_iter().map(|watcher| watcher.join().unwrap()) {
            let (seconds, cpu_s) = ((last.at - first.at).as_secs_f64(), (last.cpu - first.cpu).as_secs_f64());
            let messages = last.messages - first.messages;
            let (rate, cores, ns) = (messages / seconds, cpu_s / seconds, cpu_s / messages * 1e9);
            let ratio = ns / *rust_ns.get_or_insert(ns);
            let behind = last.published - last.messages;
            println!("| {name} | {rate:.0} | {cores:.3} | {ns:.0} | {ratio:.2} | {behind} | {} |", last.losses);
        }
    });
}

/// The racks have the last CPUs. A desk that ran on one of them would be charged for the switch's work.
fn cpus_but_last(racks: usize) -> CpuSet {
    let mut cpus = sched_getaffinity(Pid::from_raw(0)).unwrap();
    let allowed: Vec<_> = (0..CpuSet::count()).filter(|&cpu| cpus.is_set(cpu) == Ok(true)).collect();
    allowed[1..].iter().rev().take(racks).for_each(|&cpu| cpus.unset(cpu).unwrap());
    cpus
}

/// Runs one host's share of the publishers.
fn feed(plan: &Plan, host: usize, wanted: &[usize], factor: f64, duration: Duration) {
    let open = |index: usize| {
        let publisher = Publisher::open(&Config::default(), &plan.publishers[index].name).unwrap();
        let declare =
            |topic: usize| wanted.contains(&topic).then(|| publisher.declare(&plan.topics[topic].name).unwrap());
        let topics: Vec<_> = plan.publishers[index].streams.iter().map(|&it| declare(plan.streams[it].topic)).collect();
        (publisher, topics, plan.schedule(index, 0, 0))
    };
    let mut publishers: Vec<_> = (host..plan.publishers.len()).step_by(FEED_HOSTS).map(open).collect();
    let (began, mut payload) = (Instant::now(), Vec::new());
    while began.elapsed() < duration {
        let now = began.elapsed().mul_f64(factor).as_nanos() as i64;
        let mut published = 0;
        for (publisher, topics, schedule) in &mut publishers {
            while let Some(message) = schedule.pop_due(now) {
                if let Some(topic) = topics[message.slot] {
                    message.write_payload(&mut payload);
                    publisher.publish(topic, &payload).unwrap();
                    published += 1;
                }
            }
        }
        PUBLISHED.fetch_add(published, Relaxed);
        thread::sleep(TICK);
    }
}

/// The desk's first count after `when`, with the CPU that it had used by then.
fn read_at(desk: &Program, when: Instant) -> Reading {
    let line = desk.first_line(|_| Instant::now() >= when);
    let cpu = ClockId::pid_cpu_clock_id(Pid::from_raw(desk.process.id() as i32)).unwrap().now().unwrap().into();
    let mut counts = line.split(' ').map(|count| count.parse().unwrap());
    let (messages, losses) = (counts.next().unwrap(), counts.next().unwrap());
    Reading { at: Instant::now(), cpu, messages, losses, published: PUBLISHED.load(Relaxed) as f64 }
}
