//! The load, through Rust: `drive pub COUNT SIZE RATE DIGIT` or `drive sub COUNT SIZE`.
//!
//! Message n of the topic `t.DIGIT` is SIZE copies of the letter n mod 26. A subscriber checks every
//! byte, and exits with 0 once it has COUNT messages.
//!
//! With `DRIVE=state` the messages are puts to a few keys, and a watcher takes them. With `DRIVE=members` two members
//! of one feed each publish them all.

use std::process::exit;
use std::time::{Duration, Instant};

use lineside::{Config, Event, Publisher, Role, Subscriber, Update, Watcher};

type Outcome = Result<(), Box<dyn std::error::Error>>;

fn main() -> Outcome {
    let (args, kind): (Vec<String>, _) = (std::env::args().collect(), std::env::var("DRIVE").unwrap_or_default());
    let (count, size): (usize, usize) = (args[2].parse()?, args[3].parse()?);
    let payloads: Vec<_> = (b'a'..=b'z').map(|letter| vec![letter; size]).collect();
    match (args[1].as_str(), kind.as_str()) {
        ("pub", kind) => publish(kind, &args[5], (count, args[4].parse()?), &payloads),
        (_, "state") => watch(count, &payloads),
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
    let (config, name, topic) = (Config::load()?, format!("p{digit}"), format!("t.{digit}"));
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
    let topic = publisher.declare(&topic)?;
    pace(load, |mut due| Ok(due.try_for_each(|n| publisher.publish(topic, &payloads[n % 26]).map(drop))?))
}

fn subscribe(count: usize, payloads: &[Vec<u8>]) -> Outcome {
    let mut subscriber = Subscriber::open(&Config::load()?)?;
    subscriber.subscribe("t.*")?;
    let (mut done, mut next_by_digit) = (0, [0; 10]);
    while done < count {
        for event in subscriber.poll(Duration::from_millis(20))? {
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

fn watch(count: usize, payloads: &[Vec<u8>]) -> Outcome {
    let mut watcher = Watcher::open(&Config::load()?)?;
    watcher.watch("t.*")?;
    let mut done = 0;
    while done < count {
        for update in watcher.poll(Duration::from_millis(20))? {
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
