//! How a poll ends: with a signal, with updates left over, or with a backlog that is too large to unpack at once.

use std::os::fd::AsFd;
use std::thread::sleep;
use std::time::{Duration, Instant};

use lineside::{Config, Publisher, TopicId, Update, Watcher};
use lineside_testnet::Namespace;
use nix::sys::epoll::{Epoll, EpollCreateFlags, EpollEvent, EpollFlags};

const PATIENCE: Duration = Duration::from_secs(60);

/// Longer than `behind_after`.
const PAUSE: Duration = Duration::from_millis(300);

fn config() -> Config {
    Config { interface: Some("lo".into()), close_linger: Some(Duration::ZERO), window: PATIENCE, ..Config::default() }
}

#[track_caller]
fn until(mut is_done: impl FnMut() -> bool) {
    let began = Instant::now();
    while !is_done() {
        assert!(began.elapsed() < PATIENCE, "it never happened");
    }
}

fn with_synced_watcher(config: Config, test: impl FnOnce(Publisher, TopicId, Watcher) + Send) {
    Namespace::new().unwrap().run(|| {
        let (publisher, mut watcher) = (Publisher::open(&config, "box").unwrap(), Watcher::open(&config).unwrap());
        let topic = publisher.declare_state("signal").unwrap();
        publisher.mark_complete();
        watcher.watch_expecting("signal", &["box"]).unwrap();
        until(|| watcher.poll(PATIENCE).unwrap().any(|it| matches!(it, Update::Synced { .. })));
        test(publisher, topic, watcher);
    });
}

#[test]
fn a_watchers_batch_is_not_empty_when_stale_falls_due_before_its_first_update() {
    with_synced_watcher(config(), |publisher, topic, mut watcher| {
        publisher.put(topic, "N17", b"danger").unwrap();
        until(|| watcher.poll(PATIENCE).is_ok() && watcher.get("signal", "N17").is_some());
        let mut batch = watcher.poll(Duration::ZERO).unwrap();
        sleep(PAUSE);
        assert!(batch.next().is_some());
    });
}

#[test]
fn each_poll_that_leaves_updates_gives_an_edge_triggered_loop_another_edge() {
    with_synced_watcher(config(), |publisher, topic, mut watcher| {
        publisher.put(topic, "N17", b"danger").unwrap();
        until(|| watcher.poll(PATIENCE).is_ok() && watcher.get("signal", "N17").is_some());
        drop(publisher);
        let epoll = Epoll::new(EpollCreateFlags::empty()).unwrap();
        epoll.add(watcher.as_fd(), EpollEvent::new(EpollFlags::EPOLLIN | EpollFlags::EPOLLET, 0)).unwrap();
        for _ in 0..1000 {
            assert_eq!(epoll.wait(&mut [EpollEvent::empty()], 20_000u16), Ok(1));
            drop(watcher.poll(Duration::ZERO).unwrap());
        }
    });
}

#[test]
fn a_watchers_backlog_is_unpacked_a_part_at_a_time_and_all_of_it_comes() {
    const HELD_BYTES: usize = 32 << 20;
    for (changes, value_bytes) in [(100, 100_000), (20_000, 500)] {
        with_synced_watcher(Config { held_bytes: HELD_BYTES, ..config() }, |publisher, topic, mut watcher| {
            (0..changes).for_each(|_| _ = publisher.put(topic, "N17", &vec![0; value_bytes]).unwrap());
            until(|| watcher.poll(PATIENCE).is_ok() && watcher.counters().messages_delivered >= changes);
            let mut seqs = Vec::new();
            until(|| {
                let before = seqs.len();
                let seq = |it| if let Update::Put { seq, .. } = it { seq.map(|it| it.0) } else { None };
                seqs.extend(watcher.poll(PATIENCE).unwrap().filter_map(seq));
                assert!((seqs.len() - before) * value_bytes < HELD_BYTES / 8);
                seqs.last() == Some(&changes)
            });
            assert!(seqs.into_iter().eq(1..=changes));
        });
    }
}

mod signals {
    use std::io;
    use std::net::SocketAddrV4;
    use std::os::fd::BorrowedFd;
    use std::thread::{self, ThreadId};

    use lineside::Subscriber;
    use lineside::transport::{self, Datagram, Group, Transport};
    use nix::sys::signal::{SigHandler, Signal, raise, signal};

    use super::*;

    /// Signals a thread once, while that is reading the sockets, and so not in a wait that the signal would interrupt.
    struct Signalling(Box<dyn Transport>, Option<ThreadId>);

    impl Signalling {
        fn this_thread() -> Self {
            extern "C" fn ignore(_: i32) {}
            // SAFETY: the handler does nothing.
            unsafe { signal(Signal::SIGUSR1, SigHandler::Handler(ignore)) }.unwrap();
            Self(transport::open_for_subscriber(&config()).unwrap(), Some(thread::current().id()))
        }
    }

    impl AsFd for Signalling {
        fn as_fd(&self) -> BorrowedFd<'_> {
            self.0.as_fd()
        }
    }

    impl Transport for Signalling {
        fn receive(&mut self, deliver: &mut dyn FnMut(SocketAddrV4, &[u8])) -> io::Result<usize> {
            if self.1.take_if(|it| *it == thread::current().id()).is_some() {
                raise(Signal::SIGUSR1)?;
            }
            self.0.receive(deliver)
        }

        fn local_address(&self) -> SocketAddrV4 {
            self.0.local_address()
        }

        fn send(&mut self, batch: &[Datagram<'_>]) {
            self.0.send(batch);
        }

        fn join(&mut self, group: Group) -> io::Result<()> {
            self.0.join(group)
        }

        fn leave(&mut self, group: Group) -> io::Result<()> {
            self.0.leave(group)
        }
    }

    /// A publisher is there, so that no `Deaf` ends the poll.
    fn assert_ends_before_its_timeout(poll: impl FnOnce(Signalling) + Send) {
        Namespace::new().unwrap().run(|| {
            let (_publisher, began) = (Publisher::open(&config(), "box").unwrap(), Instant::now());
            poll(Signalling::this_thread());
            assert!(began.elapsed() < PATIENCE);
        });
    }

    #[test]
    fn a_signal_that_comes_between_two_waits_ends_a_subscribers_poll() {
        assert_ends_before_its_timeout(|sockets| {
            _ = Subscriber::with_transport(&config(), sockets).unwrap().poll(PATIENCE).unwrap();
        });
    }

    #[test]
    fn a_signal_that_comes_between_two_waits_ends_a_watchers_poll() {
        assert_ends_before_its_timeout(|sockets| {
            _ = Watcher::with_transport(&config(), sockets).unwrap().poll(PATIENCE).unwrap();
        });
    }
}
