//! Prints the signals from a tokio task.

use std::time::Duration;

use lineside::{Config, Event, Subscriber};
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<(), Box<dyn std::error::Error>> {
    let mut subscriber = Subscriber::open(&Config::load()?)?;
    subscriber.subscribe("signal.>")?;
    // SAFETY: a subscriber keeps one descriptor open for all its life.
    let mut subscriber = unsafe { AsyncFd::register_with_interest(subscriber, Interest::READABLE) }?;
    loop {
        let mut ready = subscriber.readable_mut().await?;
        let batch = ready.get_inner_mut().poll_at_most(1024, Duration::ZERO)?;
        if batch.is_empty() {
            // Readiness is edge-triggered, so it is cleared only when nothing is left.
            ready.clear_ready();
            continue;
        }
        for event in batch {
            match event {
                Event::Message(message) => println!("{}: {}", message.topic, message.payload.escape_ascii()),
                notice => eprintln!("{notice:?}"),
            }
        }
        // On a busy bus it is always ready, and other tasks need their turns.
        tokio::task::yield_now().await;
    }
}
