//! Run it with no argument to keep a signal's aspect, and with `watch` to follow it, whichever starts first.

use std::time::Duration;

use lineside::{Config, Publisher, Update, Watcher};

fn main() -> lineside::Result<()> {
    let config = Config::load()?;
    if std::env::args().len() == 1 {
        let publisher = Publisher::open(&config, "interlocking")?;
        let north = publisher.declare_state("signal.north")?;
        publisher.put(north, "N17", b"danger")?;
        publisher.mark_complete();
        // The state lives as long as its publisher does.
        std::thread::sleep(Duration::from_secs(60));
        return Ok(());
    }
    let mut watcher = Watcher::open(&config)?;
    watcher.watch_expecting("signal.>", &["interlocking"])?;
    loop {
        for update in watcher.poll(Duration::from_secs(1))? {
            match update {
                Update::Put { origin, key, value, .. } => println!("{} {key}: {}", origin.topic, value.escape_ascii()),
                other => eprintln!("{other:?}"),
            }
        }
    }
}
