//! What an audit log costs the application's thread, and the disk, for each message.
//!
//! `cargo bench -p lineside --bench audit`, as root of a user namespace. A backlog builds up and is then taken, at 250,000
//! messages a second in all. Only the taking is timed.

use std::time::{Duration, Instant};

use lineside::{Config, Event, Publisher, Subscriber};
use lineside_testnet::Namespace;

const BACKLOG: usize = 5000;
const ROUND: Duration = Duration::from_millis(20);
const ROUNDS: usize = 150;

/// The median nanoseconds, and the bytes on disk.
fn cost_of_a_message(topics: usize, is_logged: bool) -> (f64, f64) {
    let folder = tempfile::TempDir::new().unwrap();
    let audit_dir = is_logged.then(|| folder.path().to_owned());
    let config =
        Config { interface: Some("lo".into()), close_linger: Some(Duration::ZERO), audit_dir, ..Config::default() };
    let mut desk = Subscriber::open(&config).unwrap();
    desk.subscribe(">").unwrap();
    let publisher = Publisher::open(&config, "interlocking").unwrap();
    let topics = Vec::from_iter((0..topics).map(|n| publisher.declare(&format!("signal.north.{n}")).unwrap()));
    let batch = Vec::from_iter((0..BACKLOG).map(|n| (topics[n % topics.len()], &[7; 100][..])));
    let (mut times, mut total) = (Vec::new(), 0);
    for _ in 0..ROUNDS {
        publisher.publish_batch(&batch).unwrap();
        std::thread::sleep(ROUND);
        let (events, began) = (desk.poll(ROUND).unwrap(), Instant::now());
        let count = events.filter(|it| matches!(std::hint::black_box(it), Event::Message(_))).count();
        times.push(began.elapsed().as_nanos() as f64 / count.max(1) as f64);
        total += count;
    }
    drop(desk);
    times.sort_by(f64::total_cmp);
    let files = folder.path().read_dir().unwrap().flat_map(|log| log.unwrap().path().read_dir().unwrap());
    let bytes: u64 = files.map(|it| it.unwrap().metadata().unwrap().len()).sum();
    (times[ROUNDS / 2], bytes as f64 / total as f64)
}

fn main() {
    for topics in [20, 2000] {
        for is_logged in [false, true].repeat(3) {
            let (nanos, bytes) = Namespace::new().unwrap().run(|| cost_of_a_message(topics, is_logged));
            println!("{topics} topics, logged {is_logged}: {nanos:.1} ns and {bytes:.1} bytes a message");
        }
    }
}
