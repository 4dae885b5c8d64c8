//! A desk that does as little as it can: it subscribes to its arguments, and reads each message's topic and last byte.
//! After every 100,000 messages it prints how many messages and losses it has seen. It is written in each language.

use std::time::Duration;

use lineside::{Config, Event, Subscriber};

fn main() -> lineside::Result<()> {
    let mut subscriber = Subscriber::open(&Config::load()?)?;
    for topic in std::env::args().skip(1) {
        subscriber.subscribe(&topic)?;
    }
    println!("ready");
    let (mut messages, mut losses, mut sum) = (0_u64, 0, 0);
    loop {
        for event in subscriber.poll(Duration::MAX)? {
            losses += u64::from(matches!(event, Event::Loss(_)));
            if let Event::Message(message) = event {
                sum += message.topic.len() + usize::from(message.payload[message.payload.len() - 1]);
                messages += 1;
                if messages.is_multiple_of(100_000) {
                    println!("{messages} {losses} {sum}");
                }
            }
        }
    }
}
