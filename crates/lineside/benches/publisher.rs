//! The busiest publisher of `peak.toml` on kernel multicast: the cost of a `publish` call, CPU and memory.
//!
//! `cargo bench -p lineside --bench publisher -- SCENARIO SECONDS`, as root, prints one line of JSON. Three desks, each
//! losing 1% of its packets, take every topic. The scenarios:
//!
//! - `steady`: the application only publishes, and the background thread sends.
//! - `flushing`: it also flushes after each tick.
//! - `troubled`: as `steady`, but one desk keeps pausing for 3 s, and another loses 20%.
//! - `putting`: as `steady`, but each message is a put on one of 100 keys of its topic. A new watcher starts twice a second.
//! - `idle`: nothing is published.

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::{Duration, Instant};
use std::{env, fs, thread};

use hdrhistogram::Histogram;
use lineside::{Config, Event, Publisher, Subscriber, Watcher};
use lineside_testnet::{Direction, HostPlan, Link, Network};
use lineside_workload::{Plan, SECOND, Scale, Workload};
use nix::time::ClockId;

const PEAK: &str = include_str!("../../../workloads/peak.toml");
const DESKS: usize = 3;
const TICK: Duration = Duration::from_micros(100);

#[derive(Default)]
struct Desks {
    must_stop: AtomicBool,
    messages: AtomicU64,
    notices: AtomicU64,
    cpu_us: AtomicU64,
}

fn main() {
    let mut arguments = env::args().skip(1).filter(|argument| argument != "--bench");
    let scenario = arguments.next().unwrap_or("steady".to_owned());
    let seconds: u64 = arguments.next().map_or(20, |seconds| seconds.parse().expect("a number of seconds"));
    assert!(["steady", "flushing", "troubled", "putting", "idle"].contains(&scenario.as_str()), "unknown scenario");

    // Every host has a rack, and so a CPU, to copy its packets, as a switch would.
    let hosts = (0..=DESKS).map(|rack| HostPlan { rack, leaf: rack > 0 }).collect();
    let network = Network::build(&lineside_testnet::Plan { hosts, ..Default::default() }).unwrap();
    network.spread_racks_over_cpus().unwrap();
    let (desks, is_troubled) = (Desks::default(), scenario == "troubled");
    let (started, cpu_before) = (Instant::now(), cpu(ClockId::CLOCK_PROCESS_CPUTIME_ID));
    let mut figures = thread::scope(|scope| {
        for host in 1..=DESKS {
            let loss = if is_troubled && host == 2 { 0.2 } else { 0.01 };
            network.set_loss(Link::Host(host), Direction::Down, loss).unwrap();
            let (network, desks) = (&network, &desks);
            scope.spawn(move || network.host(host).run(|| listen(desks, is_troubled && host == 1)));
        }
        if scenario == "putting" {
            scope.spawn(|| network.host(1).run(|| watch_again_and_again(&desks)));
        }
        let figures = network.host(0).run(|| publish(&scenario, seconds));
        desks.must_stop.store(true, Ordering::Relaxed);
        figures
    });
    let desks_cpu_s = desks.cpu_us.into_inner() as f64 / 1e6;
    let rest_cpu_s = (cpu(ClockId::CLOCK_PROCESS_CPUTIME_ID) - cpu_before).as_secs_f64() - desks_cpu_s;
    figures["publisher_cores"] = (rest_cpu_s / seconds as f64).into();
    figures["desk_cores"] = (desks_cpu_s / DESKS as f64 / started.elapsed().as_secs_f64()).into();
    figures["delivered_per_desk"] = (desks.messages.into_inner() / DESKS as u64).into();
    figures["loss_notices"] = desks.notices.into_inner().into();
    println!("{figures}");
}

fn publish(scenario: &str, seconds: u64) -> serde_json::Value {
    let workload = Workload::parse(&PEAK.replace("duration_s = 20", &format!("duration_s = {seconds}"))).unwrap();
    let plan = Plan::new(&workload, Scale { desk_div: 1000, ..Scale::default() });
    let first_moments = |index| plan.schedule(index, 0, 0).take_while(|message| message.at < SECOND / 50).count();
    let busiest = (0..plan.publishers.len()).max_by_key(|&index| first_moments(index)).unwrap();

    let publisher = Publisher::open(&Config::default(), "busiest").unwrap();
    let names = plan.publishers[busiest].streams.iter().map(|&stream| &plan.topics[plan.streams[stream].topic].name);
    let is_putting = scenario == "putting";
    let topics = names.map(|name| if is_putting { publisher.declare_state(name) } else { publisher.declare(name) });
    let (topics, keys) =
        (topics.collect::<Result<Vec<_>, _>>().unwrap(), Vec::from_iter((0..100).map(|n| format!("key-{n}"))));
    if is_putting {
        publisher.mark_complete();
    }
    let mut schedule = plan.schedule(busiest, 0, 0);
    let mut call_ns = Histogram::<u64>::new_with_max(SECOND as u64, 2).unwrap();
    let (mut payload, mut bytes, mut resident_mib) = (Vec::new(), 0, Vec::new());
    thread::sleep(Duration::from_millis(500));

    let started = Instant::now();
    for second in 1..=seconds {
        if scenario == "idle" {
            thread::sleep(Duration::from_secs(1));
        }
        while started.elapsed().as_secs() < second {
            let now = started.elapsed().as_nanos() as i64;
            while let Some(message) = schedule.pop_due(now) {
                message.write_payload(&mut payload);
                let (topic, key, began) =
                    (topics[message.slot], &keys[message.at as usize % keys.len()], Instant::now());
                if is_putting { publisher.put(topic, key, &payload) } else { publisher.publish(topic, &payload) }
                    .unwrap();
                call_ns.saturating_record(began.elapsed().as_nanos() as u64);
                bytes += payload.len() as u64;
            }
            if scenario == "flushing" {
                publisher.flush();
            }
            thread::sleep(TICK);
        }
        if second.is_multiple_of(seconds.div_ceil(20)) {
            resident_mib.push(resident_bytes() >> 20);
        }
    }
    let sockets = publisher.socket_counters();
    serde_json::json!({
        "scenario": scenario,
        "seconds": seconds,
        "published": call_ns.len(),
        "call_ns": { "p50": call_ns.value_at_quantile(0.5), "p99": call_ns.value_at_quantile(0.99),
                     "p999": call_ns.value_at_quantile(0.999), "max": call_ns.max() },
        "window_payload_mib": (bytes * Config::default().window.as_secs() / seconds) >> 20,
        "resident_mib": resident_mib,
        "snapshot_messages": publisher.counters().snapshot_messages,
        "packets_per_s": sockets.datagrams_sent / seconds,
        "send_calls_per_s": sockets.send_calls / seconds,
    })
}

fn listen(desks: &Desks, pauses: bool) {
    let mut subscriber = Subscriber::open(&Config::default()).unwrap();
    subscriber.subscribe(">").unwrap();
    let (mut woke_at, mut messages, mut notices) = (Instant::now(), 0, 0);
    while !desks.must_stop.load(Ordering::Relaxed) {
        for event in subscriber.poll(Duration::from_millis(100)).unwrap() {
            messages += u64::from(matches!(event, Event::Message(_)));
            notices += u64::from(matches!(event, Event::Loss(_)));
        }
        if pauses && woke_at.elapsed() > Duration::from_secs(4) {
            thread::sleep(Duration::from_secs(3));
            woke_at = Instant::now();
        }
    }
    desks.messages.fetch_add(messages, Ordering::Relaxed);
    desks.notices.fetch_add(notices, Ordering::Relaxed);
    desks.cpu_us.fetch_add(cpu(ClockId::CLOCK_THREAD_CPUTIME_ID).as_micros() as u64, Ordering::Relaxed);
}

fn watch_again_and_again(desks: &Desks) {
    while !desks.must_stop.load(Ordering::Relaxed) {
        let (mut watcher, began) = (Watcher::open(&Config::default()).unwrap(), Instant::now());
        watcher.watch(">").unwrap();
        while began.elapsed() < Duration::from_millis(500) {
            _ = watcher.poll(Duration::from_millis(100)).unwrap();
        }
    }
    desks.cpu_us.fetch_add(cpu(ClockId::CLOCK_THREAD_CPUTIME_ID).as_micros() as u64, Ordering::Relaxed);
}

fn cpu(clock: ClockId) -> Duration {
    clock.now().unwrap().into()
}

/// Of the whole process, so the desks' memory counts against the publisher.
fn resident_bytes() -> u64 {
    let pages = fs::read_to_string("/proc/self/statm").unwrap().split(' ').nth(1).unwrap().parse::<u64>();
    pages.unwrap() * 4096
}
