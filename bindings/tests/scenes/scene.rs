//! Rust's part in `tests/scenes.rs`, which describes it.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::time::Duration;

use lineside::{Config, Event, Publisher, Result, Seq, Subscriber, Update, Watcher};

const FOR_EVER: Duration = Duration::MAX;

fn main() -> Result<()> {
    let (config, must_stop) = (Config::load()?, Arc::<AtomicBool>::default());
    signal_hook::flag::register(signal_hook::consts::SIGTERM, Arc::clone(&must_stop)).unwrap();
    match std::env::args().nth(1).unwrap().as_str() {
        "feed" => feed(Publisher::open(&config, "feed")?)?,
        "watcher" => watch(Watcher::open(&config)?, &must_stop)?,
        role => subscribe(Subscriber::open(&config)?, role == "max_age", &must_stop)?,
    }
    println!("closed");
    Ok(())
}

fn feed(publisher: Publisher) -> Result<()> {
    let topic = publisher.declare("scene")?;
    let publish = || (0..250).for_each(|_| _ = publisher.publish(topic, b"-").unwrap());
    std::thread::scope(|scope| (0..4).for_each(|_| _ = scope.spawn(publish)));
    publisher.close().map(drop)
}

fn subscribe(mut subscriber: Subscriber, has_max_age: bool, must_stop: &AtomicBool) -> Result<()> {
    match has_max_age {
        true => subscriber.subscribe_within("scene", Duration::from_millis(500))?,
        false => subscriber.subscribe("scene")?,
    };
    println!("ready");
    while !must_stop.load(SeqCst) {
        for event in subscriber.poll(FOR_EVER)? {
            match event {
                Event::Message(it) => take(it.seq, it.payload),
                Event::Loss(it) => println!("loss {} {}", it.first.0, it.last.unwrap().0),
                Event::Behind(it) if it.topic == "scene" => println!("grey"),
                Event::Current(it) if it.topic == "scene" => println!("live"),
                _ => {}
            }
        }
    }
    Ok(())
}

fn watch(mut watcher: Watcher, must_stop: &AtomicBool) -> Result<()> {
    watcher.watch_expecting("scene", &["feed"])?;
    while !must_stop.load(SeqCst) {
        for update in watcher.poll(FOR_EVER)? {
            match update {
                Update::Put { seq, value, .. } => take(seq.unwrap(), value),
                Update::Synced { .. } => println!("ready"),
                Update::Stale { .. } => println!("grey"),
                Update::Fresh { .. } => println!("live"),
                _ => {}
            }
        }
    }
    Ok(())
}

fn take(seq: Seq, bytes: &[u8]) {
    println!("item {} {}", seq.0, bytes.len());
    if bytes[0] == b'p' {
        std::io::stdin().read_line(&mut String::new()).unwrap();
    }
}
