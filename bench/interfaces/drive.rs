//! The load, through Rust: `drive pub COUNT SIZE RATE DIGIT` or `drive sub COUNT SIZE`.
//!
//! Message n of the topic `t.DIGIT` is SIZE copies of the letter n mod 26. A subscriber checks every
//! byte, and exits with 0 once it has COUNT messages.
//!
//! With `DRIVE=state` the messages are puts to a few keys, and a watcher takes them. With `DRIVE=members` two members
//! of one feed each publish them all. With `DRIVE=topics` they are spread unevenly over 300 topics, each with a
//! subscription of its own, and `DRIVE=durable` is the same with a history and a durable subscriber.
//! With `DRIVE=backlog` that subscriber is away until all have been published, and then reads them from the history.
//! With `DRIVE=requests` the subscriber's end sends them as requests, at a RATE of its own, and the publisher echoes them.

use std::process::exit;
use std::time::{Duration, Instant};

use lineside::{Answer, Caller, Config, DurableSubscriber, Event, Publisher, Role, Start, Subscriber, Update, Watcher};

const TOPICS: usize = 300;
const PATIENCE: Duration = Duration::from_millis(20);

type Outcome = Result<(), Box<dyn std::error::Error>>;

fn main() -> Outcome {
    let (args, kind): (Vec<String>, _) = (std::env::args().collect(), std::env::var("DRIVE").unwrap_or_default());
    let (count, size): (usize, usize) = (args[2].parse()?, args[3].parse()?);
    let payloads: Vec<_> = (b'a'..=b'z').map(|letter| vec![letter; size]).collect();
    match (args[1].as_str(), kind.as_str()) {
        ("pub", kind) => publish(kind, &args[5], (count, args[4].parse()?), &payloads),
        (_, "state") => watch(count, &payloads),
        (_, kind @ ("topics" | "durable" | "backlog")) => follow_topics(kind, (count, args[4].parse()?), &payloads),
        (_, "requests") => call((count, args[4].parse()?), &payloads),
        _ => subscribe(count, &payloads),
    }
}

/// Calls `send` once a millisecond, with the numbers that are due.
fn pace((count, rate): (usize, f64), mut send: impl FnMut(std::ops::Range<usize>) -> Outcome) -> Outcome {
    let (mut done, began) = (0, Instant::now());
    while done < count {
        let due = count.min((began.elapsed().as_secs_f64() * rate) as usize);
        send(std::mem::replace(&mut done, due)..due)?;
        std::thread::sleep(Duration::from_millis(1));
    }
    Ok(())
}

fn publish(kind: &str, digit: &str, load: (usize, f64), payloads: &[Vec<u8>]) -> Outcome {
    let (mut config, name, topic) = (Config::load()?, format!("p{digit}"), format!("t.{digit}"));
    config.history_dir = matches!(kind, "durable" | "backlog").then(|| kind.into());
    if kind == "members" {
        let open = |member| {
            let publisher = Publisher::open_as(&config, &name, Role::member(member, 1, Duration::from_secs(1)))?;
            publisher.declare(&topic).map(|topic| (publisher, topic))
        };
        let members = [open("a")?, open("b")?];
        return pace(load, |due| {
            for (member, topic) in &members {
                due.clone().try_for_each(|n| member.numbered(n as u64 + 1).publish(*topic, &payloads[n % 26]))?;
                member.alive()?;
            }
            Ok(())
        });
    }
    let publisher = Publisher::open(&config, &name)?;
    if kind == "state" {
        let (topic, keys) = (publisher.declare_state(&topic)?, Vec::from_iter((0..100).map(|key| format!("k{key}"))));
        publisher.mark_complete();
        let put = |n: usize| publisher.put(topic, &keys[n % keys.len()], &payloads[n % 26]).map(drop);
        return pace(load, |mut due| Ok(due.try_for_each(put)?));
    }
    if kind == "requests" {
        let server = publisher.serve(&topic)?;
        loop {
            server.receive(PATIENCE)?.iter().try_for_each(|request| request.reply(request.payload()))?;
        }
    }
    if matches!(kind, "topics" | "durable" | "backlog") {
        let topics =
            (0..TOPICS).map(|n| publisher.declare(&format!("t.{n}.position"))).collect::<Result<Vec<_>, _>>()?;
        let mut sent = [0; TOPICS];
        let mut send = |n: usize| {
            let index = ((n * 7919 % 1009) as f64 / 1009.0).powi(3) * TOPICS as f64;
            sent[index as usize] += 1;
            publisher.publish(topics[index as usize], &payloads[sent[index as usize] % 26]).map(drop)
        };
        pace(load, |mut due| Ok(due.try_for_each(&mut send)?))?;
        // A history is served only while its publisher runs.
        std::thread::sleep(Duration::from_secs(60));
        return Ok(());
    }
    let topic = publisher.declare(&topic)?;
    pace(load, |mut due| Ok(due.try_for_each(|n| publisher.publish(topic, &payloads[n % 26]).map(drop))?))
}

fn subscribe(count: usize, payloads: &[Vec<u8>]) -> Outcome {
    let mut subscriber = Subscriber::open(&Config::load()?)?;
    subscriber.subscribe("t.*")?;
    let (mut done, mut next_by_digit) = (0, [0; 10]);
    while done < count {
        for event in subscriber.poll(PATIENCE)? {
            match event {
                Event::Message(message) => {
                    let next = &mut next_by_digit[usize::from(message.topic.as_bytes()[2] - b'0')];
                    assert!(message.payload == payloads[*next % 26], "message {next} is wrong");
                    *next += 1;
                    done += 1;
                }
                Event::Loss { .. } => return Err(format!("a loss after {done} messages").into()),
                _ => {}
            }
        }
    }
    exit(0)
}

fn follow_topics(kind: &str, (count, rate): (usize, f64), payloads: &[Vec<u8>]) -> Outcome {
    let (config, patterns) = (Config::load()?, Vec::from_iter((0..TOPICS).map(|n| format!("t.{n}.*"))));
    let (mut done, mut last) = (0, [0; TOPICS]);
    let mut check = |event: Event<'_>| {
        assert!(!matches!(event, Event::Loss(_)), "a loss after {done} messages");
        if let Event::Message(message) = event {
            let seq = &mut last[message.topic[2..].split('.').next().and_then(|it| it.parse().ok()).unwrap_or(TOPICS)];
            (*seq, done) = (*seq + 1, done + 1);
            assert!(
                message.seq.0 == *seq && message.payload == payloads[*seq as usize % 26],
                "message {done} is wrong"
            );
        }
        if done == count {
            exit(0)
        }
    };
    if kind != "topics" {
        let patterns = Vec::from_iter(patterns.iter().map(String::as_str));
        let open = || DurableSubscriber::open_with_file(&config, &patterns, format!("{kind}.bookmark"), Start::Now);
        if kind == "backlog" {
            drop(open()?);
            std::thread::sleep(Duration::from_secs_f64(count as f64 / rate + 2.0));
        }
        let (mut desk, mut saved_at) = (open()?, Instant::now());
        loop {
            for _ in 0..100 {
                desk.next(PATIENCE)?.into_iter().for_each(&mut check);
            }
            if saved_at.elapsed() > Duration::from_millis(200) {
                desk.save()?;
                saved_at = Instant::now();
            }
        }
    }
    let mut subscriber = Subscriber::open(&config)?;
    patterns.iter().try_for_each(|it| subscriber.subscribe(it).map(drop))?;
    loop {
        subscriber.poll(PATIENCE)?.for_each(&mut check);
    }
}

fn call(load: (usize, f64), payloads: &[Vec<u8>]) -> Outcome {
    let (caller, timeout) = (Caller::open(&Config::load()?)?, Duration::from_secs(5));
    while !matches!(caller.request("t.0", b"", timeout)?, Answer::Reply(_)) {
        std::thread::sleep(PATIENCE);
    }
    pace(load, |due| {
        for numbers in Vec::from_iter(due).chunks(32) {
            let start = |&n: &usize| caller.start("t.0", &payloads[n % 26], timeout).map(|call| (n, call));
            for (n, call) in numbers.iter().map(start).collect::<Result<Vec<_>, _>>()? {
                match call.wait() {
                    Answer::Reply(reply) => assert!(reply.payload == payloads[n % 26], "reply {n} is wrong"),
                    other => return Err(format!("{other:?} after {n} replies").into()),
                }
            }
        }
        Ok(())
    })?;
    exit(0)
}

fn watch(count: usize, payloads: &[Vec<u8>]) -> Outcome {
    let mut watcher = Watcher::open(&Config::load()?)?;
    watcher.watch("t.*")?;
    let mut done = 0;
    while done < count {
        for update in watcher.poll(PATIENCE)? {
            match update {
                Update::Put { value, seq: Some(seq), .. } => {
                    assert!(seq.0 as usize == done + 1 && value == payloads[done % 26], "change {done} is wrong");
                    done += 1;
                }
                Update::InStep { seq, .. } => done = seq.0 as usize,
                Update::OutOfDate { .. } if done < count => return Err(format!("a lapse after {done} changes").into()),
                _ => {}
            }
        }
    }
    exit(0)
}
