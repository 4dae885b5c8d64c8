//! Draws the signals once a second, and is current each time, however fast they change.

use std::time::Duration;

use lineside::{Config, LiveMap};

fn main() -> lineside::Result<()> {
    let map = LiveMap::open(&Config::load()?)?;
    let signals = map.watch_expecting("signal.>", &["interlocking"])?;
    while !map.wait_until_complete(signals, Duration::from_secs(5)) {
        eprintln!("waiting: {:?}", map.status(signals));
    }
    loop {
        for record in map.entries("signal.>") {
            let mark = if record.is_live { "" } else { " (stale)" };
            println!("{}: {}{mark}", record.key, record.value.escape_ascii());
        }
        std::thread::sleep(Duration::from_secs(1));
    }
}
