//! Two members of one feed, as real processes at a full desk's load, that fail in every way in turn. It needs root.
//!
//! `members [MESSAGES_PER_SECOND]` prints what a subscriber and a live map saw in each fault, and fails on a wrong result.
//! With `AWAIT_SPARE=hang,cut` in the environment it causes only the faults named, each once the spare is back.
//! With `SKEW_MS=40` the second member reads its source so much later than the first.

use std::collections::BTreeSet;
use std::io::Write;
use std::process::{Child, Command, Stdio};
use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread::{scope, sleep};
use std::time::{Duration, Instant, SystemTime};

use lineside::{Config, Event, LiveMap, Publisher, Role, Subscriber};
use lineside_testnet::{Link, Network};

const TOPICS: u64 = 300;
const WITHIN: Duration = Duration::from_millis(500);
const MS: Duration = Duration::from_millis(1);

/// What came in one fault. Delays are from the source, in microseconds.
#[derive(Debug, Default)]
struct Seen {
    messages: u64,
    worst_message_us: u64,
    oldest_value_us: u64,
    spares_lost: u64,
    spares_back: u64,
    wrong: BTreeSet<String>,
}

fn now_us() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap().as_micros() as u64
}

/// The source's events are its messages, with a change of the clock before the first of each millisecond.
fn number_of(index: u64, rate: u64) -> u64 {
    index + index / (rate / 1000)
}

fn index_of(number: u64, rate: u64) -> u64 {
    number - number / (rate / 1000 + 1)
}

/// The source is the wall clock. Each line of input hangs or wakes the application, and the end of input closes it.
fn be_member(name: &str, rate: u64) {
    static IS_HUNG: AtomicBool = AtomicBool::new(false);
    let input = std::thread::spawn(|| std::io::stdin().lines().for_each(|_| _ = IS_HUNG.fetch_not(Relaxed)));
    let config = Config { close_linger: Some(WITHIN), ..Config::default() };
    let publisher = Publisher::open_as(&config, "feed", Role::member(name, 1, WITHIN)).unwrap();
    let topics = Vec::from_iter((0..TOPICS).map(|n| publisher.declare(&format!("train.{n}")).unwrap()));
    let skew_ms = std::env::var("SKEW_MS").ok().filter(|_| name == "m1").map_or(0, |it| it.parse::<u64>().unwrap());
    let (clock, due) =
        (publisher.declare_state("clock").unwrap(), || (now_us() / 100 - skew_ms * 10) * (rate / 10_000));
    let mut next = due();
    let mut millis = next / (rate / 1000);
    publisher.numbered(number_of(next, rate) - 1).put(clock, "ms", &millis.to_le_bytes()).unwrap();
    publisher.mark_complete();
    while !input.is_finished() {
        sleep(MS / 4);
        let (woke_at, mut has_backlog) = (now_us(), due() - next > rate / 2);
        while next < due() && !IS_HUNG.load(Relaxed) {
            let topic = topics[(next % TOPICS) as usize];
            publisher.numbered(number_of(next, rate)).publish(topic, &[next as u8; 240]).unwrap();
            next += 1;
            if has_backlog && due() - next < rate / 100 {
                has_backlog = false;
                println!("  {name} published its backlog in {} ms", (now_us() - woke_at) / 1000);
            }
            if next / (rate / 1000) > millis {
                millis += 1;
                publisher.numbered(number_of(next, rate) - 1).put(clock, "ms", &millis.to_le_bytes()).unwrap();
            }
            if next.is_multiple_of(rate / 100) && due() - next < rate / 100 {
                publisher.alive().unwrap();
            }
        }
    }
}

fn be_desk((mut subscriber, map): (Subscriber, LiveMap), rate: u64, seen: &Mutex<Seen>, is_over: impl Fn() -> bool) {
    subscriber.subscribe("train.>").unwrap();
    let (watch, mut last, mut shown) = (map.watch_expecting("clock", &["feed"]).unwrap(), [0; TOPICS as usize], 0);
    while !is_over() {
        let events = subscriber.poll(MS).unwrap();
        let (now, mut seen) = (now_us(), seen.lock().unwrap());
        for event in events {
            match event {
                Event::Message(it) => {
                    let (index, topic) = (index_of(it.seq.0, rate), it.topic["train.".len()..].parse::<u64>().unwrap());
                    let before = std::mem::replace(&mut last[topic as usize], index);
                    let is_next = index % TOPICS == topic && (before == 0 || before + TOPICS == index);
                    if !is_next || it.payload != [index as u8; 240] {
                        seen.wrong.insert("order or content".into());
                    }
                    seen.messages += 1;
                    seen.worst_message_us =
                        seen.worst_message_us.max(now.saturating_sub(index / (rate / 10_000) * 100));
                }
                Event::SpareLost(_) => seen.spares_lost += 1,
                Event::SpareBack(_) => seen.spares_back += 1,
                Event::Loss(it) => _ = seen.wrong.insert(format!("loss {:?}", it.cause)),
                Event::Behind(_) => _ = seen.wrong.insert("behind".into()),
                Event::Disagreement(_) => _ = seen.wrong.insert("disagreement".into()),
                _ => {}
            }
        }
        let Some(record) = map.get("clock", "ms") else { continue };
        let millis = u64::from_le_bytes(record.value.try_into().unwrap());
        seen.oldest_value_us = seen.oldest_value_us.max(now.saturating_sub(millis * 1000));
        let is_sound = map.status(watch).is_some_and(|it| it.is_complete && it.is_fresh) && record.is_live;
        seen.wrong.extend((!is_sound).then(|| "stale".into()));
        seen.wrong.extend((std::mem::replace(&mut shown, millis) > millis).then(|| "went back".into()));
    }
}

/// Says whether all was right.
fn cause_faults(network: &Network, rate: u64, seen: &Mutex<Seen>) -> bool {
    let start = |host: usize| {
        let mut command = Command::new(std::env::current_exe().unwrap());
        command.args([rate.to_string(), format!("m{host}")]).stdin(Stdio::piped());
        network.host(host).run(|| command.spawn()).unwrap()
    };
    let signal =
        |child: &Child, name| _ = Command::new("kill").args([name, &*child.id().to_string()]).status().unwrap();
    let (mut members, mut is_right) = ([start(0), start(1)], true);
    sleep(4 * WITHIN);
    println!("start: {:?}", std::mem::take(&mut *seen.lock().unwrap()));
    let awaited = std::env::var("AWAIT_SPARE").ok();
    for fault in awaited.as_deref().unwrap_or("none,kill,hang,stall,cut,close").split(',') {
        for (host, member) in members.iter_mut().enumerate() {
            for is_cure in [false, true] {
                match (fault, is_cure) {
                    ("kill", false) => member.kill().unwrap(),
                    ("close", false) => member.stdin = None,
                    ("kill" | "close", true) => _ = std::mem::replace(member, start(host)).wait(),
                    ("hang", _) => writeln!(member.stdin.as_ref().unwrap()).unwrap(),
                    ("stall", _) => signal(member, if is_cure { "-CONT" } else { "-STOP" }),
                    ("cut", false) => network.cut(Link::Host(host)).unwrap(),
                    ("cut", true) => network.heal(Link::Host(host)).unwrap(),
                    _ => {}
                }
                sleep(if is_cure { 4 * WITHIN } else { 2 * WITHIN });
            }
            let (cured_at, lacks_spare) = (Instant::now() - 4 * WITHIN, |it: &Seen| it.spares_back < it.spares_lost);
            while awaited.is_some() && lacks_spare(&seen.lock().unwrap()) && cured_at.elapsed() < 40 * WITHIN {
                sleep(MS);
            }
            let seen = std::mem::take(&mut *seen.lock().unwrap());
            println!("{fault} {host}, until {:.1?} after: {seen:?}", cured_at.elapsed());
            is_right &= seen.wrong.is_empty() && seen.messages > 0 && (seen.spares_lost > 0) == (fault != "none");
        }
    }
    members.iter_mut().for_each(|member| _ = (member.kill(), member.wait()));
    is_right
}

fn main() {
    let mut arguments = std::env::args().skip(1).filter(|it| !it.starts_with('-'));
    let rate = arguments.next().map_or(450_000, |it| it.parse().expect("a multiple of 10,000"));
    if let Some(name) = arguments.next() {
        return be_member(&name, rate);
    }
    let (network, config, seen) = (Network::with_hosts(4).unwrap(), Config::default(), Mutex::default());
    let subscriber = network.host(2).run(|| Subscriber::open(&config)).unwrap();
    let map = network.host(3).run(|| LiveMap::open(&config)).unwrap();
    scope(|scope| {
        let faults = scope.spawn(|| cause_faults(&network, rate, &seen));
        network.host(2).run(|| be_desk((subscriber, map), rate, &seen, || faults.is_finished()));
        assert!(faults.join().unwrap(), "a desk saw more than a lost spare");
    });
}
