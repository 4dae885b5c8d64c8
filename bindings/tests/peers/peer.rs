//! The program that the tests drive, which is written once in each language.
//!
//! `peer publish NAME` prints its epoch, and publishes each line of its input, given in hexadecimal, on `yard.up` and
//! `yard.down` in turn. `peer subscribe` prints `ready`, and then a line for each event.

use std::error::Error;
use std::time::Duration;
use std::{env, io};

use lineside::{Cause, Config, Event, Loss, Message, Publisher, Source, Subscriber};

fn main() -> Result<(), Box<dyn Error>> {
    match env::args().nth(2) {
        Some(name) => publish(&name),
        None => subscribe(),
    }
}

fn publish(name: &str) -> Result<(), Box<dyn Error>> {
    let publisher = Publisher::open(&Config::load()?, name)?;
    let topics = publisher.declare_stream("yard", &["yard.up", "yard.down"])?;
    println!("{}", publisher.epoch());
    for (line, &topic) in io::stdin().lines().zip(topics.iter().cycle()) {
        publisher.publish(topic, &hex::decode(line?)?)?;
    }
    Ok(())
}

fn subscribe() -> Result<(), Box<dyn Error>> {
    let mut subscriber = Subscriber::open(&Config::load()?)?;
    subscriber.subscribe("yard.*")?;
    println!("ready");
    loop {
        for (Source { publisher, epoch }, what) in subscriber.poll(Duration::MAX)?.filter_map(describe) {
            println!("{publisher} {epoch:?} {what}");
        }
    }
}

fn describe(event: Event<'_>) -> Option<(Source<'_>, String)> {
    Some(match event {
        Event::Message(Message { source, stream, seq, topic, payload, .. }) => {
            (source, format!("message {stream} {} {topic} {}", seq.0, hex::encode(payload)))
        }
        Event::Loss(Loss { source, stream, first, last, cause, .. }) => {
            let last = last.map_or("open".to_owned(), |last| last.0.to_string());
            let cause = if cause == Cause::Expired { "expired" } else { "publisher_gone" };
            (source, format!("loss {stream} {} {last} {cause}", first.0))
        }
        Event::NewEpoch(source) => (source, "NewEpoch".to_owned()),
        Event::Silent(source) => (source, "Silent".to_owned()),
        Event::Back(source) => (source, "Back".to_owned()),
        Event::Closed(source) => (source, "Closed".to_owned()),
        Event::NameConflict(source) => (source, "NameConflict".to_owned()),
        _ => return None,
    })
}
