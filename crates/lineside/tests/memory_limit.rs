//! Subscribers under a limit on their process's memory. The limit is the whole process's, so this file has one test.

use std::thread::sleep;
use std::time::{Duration, Instant};

use lineside::{Config, Event, Publisher, Subscriber};
use lineside_testnet::Namespace;
use nix::sys::resource::{Resource, setrlimit};

const LIMIT_BYTES: usize = 600 << 20;
const MESSAGES: u64 = 5000;
const PATIENCE: Duration = Duration::from_secs(120);

/// Together they are sent half of the limit.
#[test]
fn six_subscribers_that_are_left_unread_share_a_quarter_of_the_limit_and_lose_nothing() {
    setrlimit(Resource::RLIMIT_DATA, LIMIT_BYTES as u64, LIMIT_BYTES as u64).unwrap();
    Namespace::new().unwrap().run(|| {
        let (interface, close_linger, max_rate) = (Some("lo".into()), Some(Duration::ZERO), Some(20_000_000));
        let config = Config { interface, close_linger, max_rate, window: 2 * PATIENCE, ..Config::default() };
        let mut desks = Vec::from_iter((0..6).map(|_| Subscriber::open(&config).unwrap()));
        desks.iter_mut().for_each(|desk| _ = desk.subscribe("a").unwrap());
        let publisher = Publisher::open(&config, "feed").unwrap();
        let (topic, began) = (publisher.declare("a").unwrap(), Instant::now());
        (0..MESSAGES).for_each(|_| _ = publisher.publish(topic, &[7; 10_000]).unwrap());
        sleep(Duration::from_secs(1));
        let held_bytes: usize = desks.iter().map(Subscriber::memory_bytes).sum();
        assert!(held_bytes < LIMIT_BYTES / 3, "they hold {held_bytes} bytes");
        let mut counts = [0; 6];
        while counts != [MESSAGES; 6] {
            assert!(began.elapsed() < PATIENCE, "only {counts:?} came");
            for (desk, count) in desks.iter_mut().zip(&mut counts) {
                let events = desk.poll(Duration::from_millis(1)).unwrap();
                *count += events.filter(|it| matches!(it, Event::Message(_))).count() as u64;
            }
        }
    });
}
