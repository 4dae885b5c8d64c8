//! The program that the tests drive, which is written once in each language.
//!
//! `peer publish NAME` prints its epoch, and publishes each line of its input, given in hexadecimal, on `yard.up` and
//! `yard.down` in turn. `peer subscribe` prints `ready`, and then a line for each event. With
//! `PEER_DELAY_MS` set it takes that long over a message, and adds the age that the message then has to its line.
//! With `PEER_REWINDS` set it first takes only `yard.up`, in silence, and rewinds at the first message that is not empty.

use std::error::Error;
use std::time::Duration;
use std::{env, io, thread};

use lineside::{Behind, Cause, Config, Current, Deafness, Event, Loss, Message, Moment, Publisher, Source, Subscriber};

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
    publisher.close()?;
    Ok(())
}

fn subscribe() -> Result<(), Box<dyn Error>> {
    let mut subscriber = Subscriber::open(&Config::load()?)?;
    let rewinds = env::var_os("PEER_REWINDS").is_some();
    subscriber.subscribe(if rewinds { "yard.up" } else { "yard.*" })?;
    println!("ready");
    if rewinds {
        while !subscriber.poll(Duration::MAX)?.any(|it| matches!(it, Event::Message(it) if !it.payload.is_empty())) {}
        subscriber.subscribe_from("yard.down", Duration::from_secs(300))?;
    }
    let delay = env::var("PEER_DELAY_MS").ok().map(|ms| ms.parse().map(Duration::from_millis)).transpose()?;
    loop {
        let mut batch = subscriber.poll(Duration::MAX)?;
        while let (now, Some(event)) = (Moment::now(), batch.next()) {
            match (event, delay) {
                (Event::Message(message), Some(delay)) => {
                    thread::sleep(delay);
                    println!("{} {}", describe(event), now.earlier_by(message.age).elapsed().as_millis());
                }
                _ => println!("{}", describe(event)),
            }
        }
    }
}

fn describe(event: Event<'_>) -> String {
    let about = |Source { publisher, epoch }, what: &str| format!("{publisher} {epoch:?} {what}");
    match event {
        Event::Message(Message { source, stream, seq, topic, payload, .. }) => {
            about(source, &format!("message {stream} {} {topic} {}", seq.0, hex::encode(payload)))
        }
        Event::Loss(Loss { source, stream, topic, first, last, cause, .. }) => {
            let last = last.map_or("open".to_owned(), |last| last.0.to_string());
            let cause = match cause {
                Cause::Expired => "expired",
                Cause::Overtaken => "overtaken",
                _ => "publisher_gone",
            };
            let topic = topic.map_or(String::new(), |topic| format!(" {topic}"));
            about(source, &format!("loss {stream} {} {last} {cause}{topic}", first.0))
        }
        Event::NewEpoch(source) => about(source, "NewEpoch"),
        Event::Silent(source) => about(source, "Silent"),
        Event::Back(source) => about(source, "Back"),
        Event::Closed(source) => about(source, "Closed"),
        Event::NameConflict(source) => about(source, "NameConflict"),
        Event::OtherFormat(source) => about(source, "OtherFormat"),
        Event::Unicast(source) => about(source, "Unicast"),
        Event::OverBudget(source) => about(source, "OverBudget"),
        Event::Multicast(source) => about(source, "Multicast"),
        Event::Behind(Behind { topic, lag, .. }) => format!("- Behind {topic} {}", lag.as_millis()),
        Event::Current(Current { topic, .. }) => format!("- Current {topic}"),
        Event::Deaf(Deafness::OtherKey) => "- Deaf other_key".to_owned(),
        Event::Deaf(Deafness::NoPublisher) => "- Deaf no_publisher".to_owned(),
        Event::Blackout(length) => format!("- Blackout {}", length.as_millis()),
        Event::PathDown(path, fault) => about(path.source, &format!("PathDown {} {}", path.interface, fault.name())),
        Event::PathUp(path) => about(path.source, &format!("PathUp {}", path.interface)),
        other => format!("- {other:?}"),
    }
}
