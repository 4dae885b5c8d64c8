//! Callers that each have their own sockets and threads, one server, and a desk that follows the server's publisher.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use lineside::{Answer, Caller, Config, Event, Publisher, Subscriber};
use lineside_calls::check::payload;
use lineside_testnet::{Direction, Link, Network, Rate};
use nix::sched::{CpuSet, sched_getaffinity, sched_setaffinity};
use nix::unistd::Pid;

use crate::roles::now;

const CALLERS_HOSTS: usize = 8;
const SERVER: usize = CALLERS_HOSTS;
const DESK: usize = SERVER + 1;
const LIVE_INTERVAL: Duration = Duration::from_millis(1);

#[derive(clap::Args)]
pub struct Arguments {
    #[arg(long, default_value_t = 200)]
    callers: u32,
    /// Requests a second in all. Each is timed from when it was due. With 0 they go as fast as they can
    #[arg(long, default_value_t = 20_000)]
    rate: u32,
    /// How many each caller sends at once
    #[arg(long, default_value_t = 1)]
    burst: u32,
    /// The size of a request
    #[arg(long, default_value_t = 100)]
    bytes: usize,
    /// The size of a reply [default: the same]
    #[arg(long)]
    reply_bytes: Option<usize>,
    /// The share of packets that is lost, each way
    #[arg(long, default_value_t = 0.0)]
    loss: f64,
    /// The speed of the server's link, in Mbit/s
    #[arg(long)]
    link: Option<u64>,
    #[arg(long, default_value_t = 5)]
    seconds: u64,
}

/// What one caller saw: the times of its replies, and how many answers were not delivered or unknown.
type Tally = (Vec<Duration>, [u64; 2]);

pub fn run(arguments: &Arguments) -> Result<()> {
    let (network, config) = (Network::with_hosts(DESK + 1)?, Config::load()?);
    let config = Config { close_linger: Some(Duration::ZERO), ..config };
    let ways = (0..CALLERS_HOSTS).flat_map(|host| [Direction::Up, Direction::Down].map(|it| (Link::Host(host), it)));
    network.set_losses(&Vec::from_iter(ways.map(|(link, way)| (link, way, arguments.loss))))?;
    if let Some(bits_per_s) = arguments.link.map(|it| it * 1_000_000) {
        network.set_rate(Link::Host(SERVER), Direction::Up, Some(Rate { bits_per_s, buffer_bytes: 1 << 20 }))?;
    }
    let [servers_cores, callers_cores] = divide_cores()?;
    keep_to(&servers_cores)?;
    let publisher = network.host(SERVER).run(|| Publisher::open(&config, "box"))?;
    let server = network.host(SERVER).run(|| publisher.serve("route.north"))?;
    keep_to(&callers_cores)?;
    let mut desk = network.host(DESK).run(|| Subscriber::open(&config))?;
    desk.subscribe("signal")?;
    let open = |n: u32| network.host(n as usize % CALLERS_HOSTS).run(|| Caller::open(&config));
    let callers = (0..arguments.callers).map(open).collect::<lineside::Result<Vec<_>>>()?;
    let start = Instant::now() + Duration::from_secs(2);
    let (end, is_over) = (start + Duration::from_secs(arguments.seconds), AtomicBool::new(false));
    let (tallies, mut ages) = thread::scope(|scope| -> Result<_> {
        scope.spawn(|| -> Result<()> {
            keep_to(&servers_cores)?;
            while !is_over.load(Relaxed) {
                if let Some(request) = server.receive(Duration::from_millis(100))? {
                    request.reply(&reply_to(request.payload(), arguments))?;
                }
            }
            Ok(())
        });
        scope.spawn(|| -> Result<()> {
            keep_to(&servers_cores)?;
            let signal = publisher.declare("signal")?;
            while !is_over.load(Relaxed) {
                publisher.publish(signal, &now().to_le_bytes())?;
                thread::sleep(LIVE_INTERVAL);
            }
            Ok(())
        });
        let ages = scope.spawn(|| follow(&mut desk, start, end));
        let threads = (0..).zip(&callers).map(|(n, it)| scope.spawn(move || call(it, n, arguments, start, end)));
        let tallies = Vec::from_iter(Vec::from_iter(threads).into_iter().map(|it| it.join().expect("it has panicked")));
        let ages = ages.join().expect("it has panicked");
        is_over.store(true, Relaxed);
        Ok((tallies.into_iter().collect::<Result<Vec<_>>>()?, ages?))
    })?;
    let [refused, unknown] = [0, 1].map(|kind| tallies.iter().map(|it| it.1[kind]).sum::<u64>());
    let mut times = Vec::from_iter(tallies.into_iter().flat_map(|it| it.0));
    let rate = times.len() as u64 / arguments.seconds;
    println!("{rate} replies/s: {}; {refused} not delivered, {unknown} unknown", percentiles(&mut times));
    println!("live messages: {}", percentiles(&mut ages));
    Ok(())
}

/// The server's host has two cores to itself, as it would not share any with its callers.
fn divide_cores() -> Result<[CpuSet; 2]> {
    let (all, mut sets) = (sched_getaffinity(Pid::from_raw(0))?, [CpuSet::new(); 2]);
    let cores = Vec::from_iter((0..CpuSet::count()).filter(|&it| all.is_set(it) == Ok(true)));
    ensure!(cores.len() >= 4, "it needs four cores");
    cores.iter().enumerate().try_for_each(|(n, &core)| sets[usize::from(n >= 2)].set(core))?;
    Ok(sets)
}

/// For this thread, and those that it starts.
fn keep_to(cores: &CpuSet) -> Result<()> {
    Ok(sched_setaffinity(Pid::from_raw(0), cores)?)
}

fn reply_to(request: &[u8], arguments: &Arguments) -> Vec<u8> {
    let mut reply = request.to_vec();
    reply.resize(arguments.reply_bytes.unwrap_or(request.len()), 0);
    reply
}

fn call(caller: &Caller, number: u32, arguments: &Arguments, start: Instant, end: Instant) -> Result<Tally> {
    let interval = (Duration::from_secs(1) * arguments.callers * arguments.burst).checked_div(arguments.rate);
    let mut due = start + interval.unwrap_or_default() * number / arguments.callers;
    let (mut times, mut others) = Tally::default();
    for id in u64::from(number) << 32.. {
        let request = payload(id, arguments.bytes);
        thread::sleep(due.saturating_duration_since(Instant::now()));
        if Instant::now() >= end {
            break;
        }
        let calls = (0..arguments.burst).map(|_| caller.start("route.north", &request, Duration::from_secs(2)));
        for call in calls.collect::<lineside::Result<Vec<_>>>()? {
            match call.wait() {
                Answer::Reply(reply) => {
                    times.push(due.elapsed());
                    ensure!(reply.payload == reply_to(&request, arguments), "request {id} has the wrong reply");
                }
                Answer::NotDelivered(_) => others[0] += 1,
                Answer::Unknown => others[1] += 1,
            }
        }
        due = interval.map_or_else(Instant::now, |it| due + it);
    }
    Ok((times, others))
}

fn follow(desk: &mut Subscriber, start: Instant, end: Instant) -> Result<Vec<Duration>> {
    let mut ages = Vec::new();
    while Instant::now() < end {
        for event in desk.poll(Duration::from_millis(100))? {
            match event {
                Event::Message(message) if Instant::now() >= start => {
                    ages.push(Duration::from_nanos(now() - u64::from_le_bytes(message.payload.try_into()?)));
                }
                Event::Loss(loss) => anyhow::bail!("the desk has lost messages: {loss:?}"),
                _ => {}
            }
        }
    }
    Ok(ages)
}

fn percentiles(times: &mut [Duration]) -> String {
    times.sort_unstable();
    let at = |share: f64| times.get(((times.len().max(1) - 1) as f64 * share) as usize).copied().unwrap_or_default();
    format!("p50 {:.2?}, p99 {:.2?}, p99.9 {:.2?}, max {:.2?}", at(0.5), at(0.99), at(0.999), at(1.0))
}
