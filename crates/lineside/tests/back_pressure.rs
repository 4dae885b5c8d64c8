//! A publisher that is given more than it can send.

use std::pin::pin;
use std::sync::Arc;
use std::task::{Context, Poll, Wake, Waker};
use std::thread::{self, Thread};
use std::time::{Duration, Instant};

use lineside::{Config, Error, Event, Publisher, Subscriber};
use lineside_testnet::Namespace;

const MESSAGE: &[u8] = &[0; 100_000];

fn config(max_rate: Option<usize>) -> Config {
    let (window, close_linger) = (Duration::from_secs(60), Some(Duration::from_millis(100)));
    Config { interface: Some("lo".into()), max_rate, window, close_linger, ..Config::default() }
}

#[test]
fn calls_that_may_not_wait_are_busy_at_four_mebibytes_and_use_no_number() {
    Namespace::new().unwrap().run(|| {
        let publisher = Publisher::open(&config(Some(50_000)), "bulk").unwrap();
        let (file, state) = (publisher.declare("file").unwrap(), publisher.declare_state("state").unwrap());
        // Neither a look at the counters nor a flush, which both empty the intake, makes room.
        let accepted = (0..1000).take_while(|_| {
            publisher.counters();
            publisher.flush();
            publisher.try_publish(file, MESSAGE).is_ok()
        });
        let accepted = accepted.count() as u64;
        assert!((42..100).contains(&accepted), "{accepted}");
        let mut puts = (0..100).map(|_| publisher.try_put(state, "key", MESSAGE));
        let put = puts.position(|it| matches!(it, Err(Error::Busy))).unwrap() as u64;
        assert_eq!(publisher.counters().messages_published, accepted + put);
        publisher.stage_crash();
    });
}

#[test]
fn a_tight_loop_is_held_to_max_rate_and_loses_nothing() {
    Namespace::new().unwrap().run(|| {
        let mut desk = Subscriber::open(&config(None)).unwrap();
        desk.subscribe("file").unwrap();
        let publisher = Publisher::open(&config(Some(10_000_000)), "bulk").unwrap();
        let (file, started) = (publisher.declare("file").unwrap(), Instant::now());
        thread::scope(|scope| {
            let feed = scope.spawn(|| {
                (0..200).for_each(|_| _ = publisher.publish(file, MESSAGE).unwrap());
                started.elapsed()
            });
            let mut next = 1;
            while next <= 200 {
                assert!(started.elapsed() < Duration::from_secs(60), "only {next} came");
                for event in desk.poll(Duration::from_millis(100)).unwrap() {
                    match event {
                        Event::Message(message) => {
                            assert_eq!(message.seq.0, std::mem::replace(&mut next, message.seq.0 + 1))
                        }
                        Event::Loss(loss) => panic!("{loss:?}"),
                        _ => {}
                    }
                }
            }
            assert!(started.elapsed() >= Duration::from_secs(2), "20 MB came in {:?}", started.elapsed());
            assert!(feed.join().unwrap() >= Duration::from_millis(500), "publish never waited");
        });
    });
}

struct Unpark(Thread);

impl Wake for Unpark {
    fn wake(self: Arc<Self>) {
        self.0.unpark();
    }
}

#[test]
fn a_close_in_the_background_is_pending_while_it_lingers_and_then_wakes_its_task() {
    Namespace::new().unwrap().run(|| {
        let (linger, patience) = (Duration::from_secs(3), Duration::from_secs(60));
        let publisher = Publisher::open(&Config { close_linger: Some(linger), ..config(None) }, "box").unwrap();
        let (started, waker) = (Instant::now(), Waker::from(Arc::new(Unpark(thread::current()))));
        let mut closing = pin!(publisher.close_in_background());
        let mut poll = || closing.as_mut().poll(&mut Context::from_waker(&waker));
        assert!(poll().is_pending());
        let outcome = loop {
            thread::park_timeout(patience);
            if let Poll::Ready(outcome) = poll() {
                break outcome;
            }
        };
        assert!(outcome.is_ok() && (linger..patience).contains(&started.elapsed()), "{outcome:?}");
    });
}
