//! What a history keeps up with, how fast it is read, and what resuming desks cost a healthy one.
//!
//! `cargo bench -p lineside --bench history -- [RATE] [DESKS] [SECONDS]` publishes 100-byte messages on 100 topics, which one desk
//! then reads from the start. Next the publisher goes on at the same rate on other topics, for a healthy desk, while a crowd
//! reads a tenth of the first topics each. Every host is a network namespace, and the crowd has half of the cores.

use std::io::Write;
use std::process::Stdio;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant, SystemTime};

use hdrhistogram::Histogram;
use lineside::{Config, DurableSubscriber, Event, Publisher, Start, Subscriber};
use lineside_testnet::{Network, Process, mortal};
use nix::sched::{CpuSet, sched_getaffinity, sched_setaffinity};
use nix::unistd::Pid;

const TOPICS: usize = 100;

fn main() {
    let arguments = Vec::from_iter(std::env::args().skip(1).filter(|it| it != "--bench"));
    if let [role, pattern] = &arguments[..]
        && role == "resume"
    {
        return resume(pattern, std::io::read_to_string(std::io::stdin()).unwrap().parse().unwrap());
    }
    let number = |index: usize, usual| arguments.get(index).map_or(usual, |it| it.parse::<u64>().unwrap());
    let (rate, desks, time) = (number(0, 200_000), number(1, 100), Duration::from_secs(number(2, 10)));
    let allowed = sched_getaffinity(Pid::from_raw(0)).unwrap();
    let (cores, mut ours) =
        (Vec::from_iter((0..CpuSet::count()).filter(|&it| allowed.is_set(it).unwrap())), CpuSet::new());
    cores[..cores.len().div_ceil(2)].iter().for_each(|&it| ours.set(it).unwrap());
    sched_setaffinity(Pid::from_raw(0), &ours).unwrap();
    let theirs = Vec::from_iter(cores[cores.len() / 2..].iter().map(usize::to_string));
    if std::env::var("CROWD").is_ok_and(|it| it == "apart") {
        // SAFETY: there is no other thread yet.
        unsafe { std::env::set_var("READER_CORES", theirs.join(",")) };
    }
    let (network, folder) = (Network::with_hosts(3).unwrap(), tempfile::tempdir().unwrap());
    network.turn_offloads_on().unwrap();
    let config = Config { history_dir: Some(folder.path().into()), history_bytes: 8 << 30, ..settings() };
    // A fork would hold up the publisher, so the desks are started first, and wait to be told how much to read.
    let start_desk = |pattern: &str| {
        let mut command = mortal("taskset");
        command.args(["-c", &theirs.join(",")]).arg(std::env::current_exe().unwrap()).args(["resume", pattern]);
        network.host(2).spawn(command.stdin(Stdio::piped()).stdout(Stdio::piped())).unwrap()
    };
    let (mut lone, mut crowd) =
        (start_desk("t.>"), Vec::from_iter((0..desks).map(|it| start_desk(&format!("t.{}.*", it % 10)))));
    let tell = |desk: &mut Process, count: u64| write!(desk.stdin.take().unwrap(), "{count}").unwrap();
    let publisher = network.host(0).run(|| Publisher::open(&config, "bench").unwrap());
    let (began_at, is_over, phase, sent) =
        (Instant::now(), AtomicBool::new(false), AtomicU64::new(0), AtomicU64::new(0));
    std::thread::scope(|scope| {
        scope.spawn(|| publish(&publisher, rate, (began_at, time), &sent, &is_over));
        let healthy = scope.spawn(|| network.host(1).run(|| measure(began_at, &phase, &is_over)));
        let mut most_waiting = 0;
        while began_at.elapsed() < time + Duration::from_millis(200) {
            most_waiting = most_waiting.max(publisher.sync_history(Duration::ZERO).unwrap().waiting);
            std::thread::sleep(Duration::from_millis(100));
        }
        let progress = publisher.sync_history(Duration::ZERO).unwrap();
        println!("{rate} msg/s: {progress:?}; at most {most_waiting} waited for the disk");
        tell(&mut lone, sent.load(Relaxed));
        print!("one desk: {}", std::io::read_to_string(lone.stdout.take().unwrap()).unwrap());
        phase.store(1, Relaxed);
        std::thread::sleep(time);
        let before = waits();
        phase.store(2, Relaxed);
        let (count, resumed_at) = (sent.load(Relaxed) / TOPICS as u64 * 10, Instant::now());
        crowd.iter_mut().for_each(|it| tell(it, count));
        let whole = crowd.iter_mut().filter_map(|it| it.wait().ok()).filter(|it| it.success()).count();
        println!("{whole} of {desks} desks had {count} messages each, with no loss, in {:.1?}", resumed_at.elapsed());
        let after = waits();
        println!("run-queue ms/switches: {:?}", Vec::from_iter(after.iter().map(|(k, v)| { let b = before.get(k).copied().unwrap_or_default(); format!("{} {}/{}", k.1, (v.0 - b.0) / 1_000_000, v.1 - b.1) })));
        is_over.store(true, Relaxed);
        for (name, delays) in ["alone", "while they resumed"].iter().zip(&healthy.join().unwrap()[1..]) {
            let [p50, p99, p999] = [0.5, 0.99, 0.999].map(|it| delays.value_at_quantile(it));
            println!("healthy desk {name}: p50 {p50} us, p99 {p99} us, p99.9 {p999} us, max {} us", delays.max());
        }
    });
}

fn waits() -> std::collections::BTreeMap<(String, String), (u64, u64)> {
    let read = |it: std::fs::DirEntry| {
        let (name, stat) = (std::fs::read_to_string(it.path().join("comm")).ok()?, std::fs::read_to_string(it.path().join("schedstat")).ok()?);
        let numbers = Vec::from_iter(stat.split_whitespace().map(|it| it.parse::<u64>().unwrap()));
        (!name.contains("reader") && numbers[2] > 2000).then(|| ((it.file_name().to_string_lossy().into_owned(), name.trim().replace("lineside-", "")), (numbers[1], numbers[2])))
    };
    std::fs::read_dir("/proc/self/task").unwrap().flatten().filter_map(read).collect()
}

fn settings() -> Config {
    Config { close_linger: Some(Duration::from_millis(10)), ..Config::load().unwrap() }
}

/// `sent` counts the messages on the first topics.
fn publish(
    publisher: &Publisher,
    rate: u64,
    (began_at, time): (Instant, Duration),
    sent: &AtomicU64,
    is_over: &AtomicBool,
) {
    let declare = |first| {
        Vec::from_iter((0..TOPICS).map(|it| publisher.declare(&format!("{first}.{}.{}", it % 10, it / 10)).unwrap()))
    };
    let (topics, mut count, mut payload) = (["t", "live"].map(declare), 0, [7; 100]);
    while !is_over.load(Relaxed) {
        let is_early = began_at.elapsed() < time;
        while count < (began_at.elapsed().as_secs_f64() * rate as f64) as u64 {
            payload[..8].copy_from_slice(&(began_at.elapsed().as_micros() as u64).to_le_bytes());
            publisher.publish(topics[usize::from(!is_early)][count as usize % TOPICS], &payload).unwrap();
            count += 1;
        }
        sent.fetch_max(if is_early { count } else { 0 }, Relaxed);
        std::thread::sleep(Duration::from_micros(200));
    }
}

/// The delays in each phase.
fn measure(began_at: Instant, phase: &AtomicU64, is_over: &AtomicBool) -> [Histogram<u64>; 3] {
    let (mut subscriber, mut delays) =
        (Subscriber::open(&settings()).unwrap(), [(); 3].map(|()| Histogram::new(3).unwrap()));
    subscriber.subscribe("live.>").unwrap();
    let (mut worst, mut since) = (Vec::<u64>::new(), None);
    while !is_over.load(Relaxed) {
        for event in subscriber.poll(Duration::from_millis(100)).unwrap() {
            assert!(!matches!(event, Event::Loss(_)), "{event:?}");
            if let Event::Message(message) = event {
                let sent_at = u64::from_le_bytes(*message.payload.first_chunk().unwrap());
                if phase.load(Relaxed) == 2 {
                    let slot = since.get_or_insert_with(Instant::now).elapsed().as_millis() as usize / 250;
                    worst.resize(worst.len().max(slot + 1), 0);
                    worst[slot] = worst[slot].max((began_at.elapsed().as_micros() as u64 - sent_at) / 1000);
                }
                delays[phase.load(Relaxed) as usize].record(began_at.elapsed().as_micros() as u64 - sent_at).unwrap();
            }
        }
    }
    println!("worst ms each 250 ms: {}", Vec::from_iter(worst.iter().map(u64::to_string)).join(" "));
    delays
}

/// Reads so many messages from the beginning, and checks their numbers.
fn resume(pattern: &str, count: u64) {
    let mode = std::env::var("CROWD").unwrap_or_default();
    if mode == "idle" && pattern != "t.>" {
        let (mut it, began) = (Subscriber::open(&settings()).unwrap(), Instant::now());
        it.subscribe(pattern).unwrap();
        while began.elapsed() < Duration::from_secs(3) {
            it.poll(Duration::from_millis(100)).unwrap().for_each(drop);
        }
        return;
    }
    let start = Start::At(SystemTime::now() - Duration::from_secs(3600));
    let (mut subscriber, began_at) = (DurableSubscriber::open(&settings(), &[pattern], start).unwrap(), Instant::now());
    let (mut last, mut had) = ([0; TOPICS], 0);
    while had < count {
        assert!(began_at.elapsed() < Duration::from_secs(120), "only {had} came");
        match subscriber.next(Duration::from_secs(1)).unwrap() {
            Some(Event::Message(message)) => {
                assert_eq!(std::mem::replace(&mut last[message.topic_id.0 as usize], message.seq.0) + 1, message.seq.0);
                had += 1;
            }
            Some(Event::Loss(loss)) => panic!("{loss:?}"),
            _ => {}
        }
    }
    println!(
        "{count} messages in {:.2?}, which is {:.0} a second",
        began_at.elapsed(),
        count as f64 / began_at.elapsed().as_secs_f64()
    );
}
