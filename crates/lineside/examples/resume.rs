//! Prints every change to the timetable. Each run goes on from the bookmark that the last one saved.

use std::time::Duration;

use lineside::{Config, DurableSubscriber, Event, Start};

fn main() -> lineside::Result<()> {
    let mut desk = DurableSubscriber::open_with_file(&Config::load()?, &["timetable.>"], "desk.bookmark", Start::Now)?;
    loop {
        match desk.next(Duration::from_secs(1))? {
            Some(Event::Message(message)) => println!("{}: {}", message.topic, message.payload.escape_ascii()),
            Some(notice) => eprintln!("{notice:?}"),
            None => continue,
        }
        desk.save()?; // This waits for the disk, so a busy desk should save only a few times a second.
    }
}
