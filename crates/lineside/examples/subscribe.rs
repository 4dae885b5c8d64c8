//! Prints the aspects of every signal 017, and every notice about their publishers.

use lineside::{Config, Event, Subscriber};

fn main() -> lineside::Result<()> {
    let mut subscriber = Subscriber::open(&Config::load()?)?;
    subscriber.subscribe("signal.*.017")?;
    loop {
        for event in subscriber.poll(std::time::Duration::from_secs(1))? {
            match event {
                Event::Message(message) => println!("{}: {}", message.topic, message.payload.escape_ascii()),
                notice => eprintln!("{notice:?}"),
            }
        }
    }
}
