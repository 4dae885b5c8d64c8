//! The library's thread reads on while the application is away.

use std::os::fd::AsFd;
use std::thread::sleep;
use std::time::{Duration, Instant};

use lineside::{Cause, Config, Error, Event, LiveMap, Publisher, Subscriber, Update, Watcher};
use lineside_testnet::Namespace;
use nix::poll::{PollFd, PollFlags, PollTimeout, poll};
use nix::sys::wait::{WaitStatus, waitpid};
use nix::unistd::{ForkResult, fork};

const PATIENCE: Duration = Duration::from_secs(60);

fn config() -> Config {
    let (interface, close_linger) = (Some("lo".into()), Some(Duration::ZERO));
    Config { interface, close_linger, socket_buffer_bytes: 65_536, window: PATIENCE, ..Config::default() }
}

/// The subscriber has had message 1 of topic "a".
fn with_pair(config: Config, test: impl FnOnce(&dyn Fn(u64), Subscriber) + Send) {
    Namespace::new().unwrap().run(|| {
        let (publisher, mut desk) = (Publisher::open(&config, "feed").unwrap(), Subscriber::open(&config).unwrap());
        desk.subscribe(">").unwrap();
        let topic = publisher.declare("a").unwrap();
        let publish = |count| (0..count).for_each(|_| _ = publisher.publish(topic, &[7; 500]).unwrap());
        publish(1);
        until(|| desk.poll(PATIENCE).unwrap().any(|event| matches!(event, Event::Message(_))));
        test(&publish, desk);
    });
}

fn until(mut is_done: impl FnMut() -> bool) {
    let began = Instant::now();
    while !is_done() {
        assert!(began.elapsed() < PATIENCE, "it never happened");
        sleep(Duration::from_millis(5));
    }
}

/// Takes no event.
fn until_received(desk: &mut Subscriber, messages: u64) {
    until(|| desk.poll_at_most(0, Duration::ZERO).is_ok() && desk.counters().messages_delivered >= messages);
}

/// It makes no poll. The first packet alone takes a mebibyte, for those that parity may need.
fn let_the_thread_read(publish: &dyn Fn(u64), desk: &Subscriber) {
    publish(6000);
    until(|| desk.memory_bytes() > 6000 * 500);
}

fn seq(event: Event<'_>) -> Option<u64> {
    if let Event::Message(message) = event { Some(message.seq.0) } else { None }
}

#[test]
fn one_poll_gives_all_that_waits_though_it_is_far_more_than_the_socket_holds() {
    with_pair(config(), |publish, mut desk| {
        publish(10_000);
        until(|| desk.memory_bytes() > 10_000 * 500);
        until_received(&mut desk, 10_001);
        assert!(desk.poll(Duration::ZERO).unwrap().filter_map(seq).eq(2..=10_001));
        until(|| desk.poll(Duration::ZERO).is_ok() && desk.memory_bytes() < 10_000 * 250);
    });
}

#[test]
fn events_that_are_not_read_stay_queued() {
    with_pair(config(), |publish, mut desk| {
        publish(3);
        until_received(&mut desk, 4);
        sleep(Duration::from_millis(300));
        _ = desk.poll(Duration::ZERO).unwrap();
        _ = desk.poll(Duration::ZERO).unwrap().all_at_once();
        let events = Vec::from_iter(desk.poll(Duration::ZERO).unwrap());
        assert!(matches!(events[0], Event::Behind(_)), "{events:?}");
        assert!(events.into_iter().filter_map(seq).eq(2..=4));
    });
}

#[test]
fn a_batch_that_has_been_read_for_a_second_ends_and_the_next_has_the_rest() {
    with_pair(config(), |publish, mut desk| {
        publish(3);
        until_received(&mut desk, 4);
        let slowly = desk.poll(Duration::ZERO).unwrap().filter_map(seq).inspect(|_| sleep(Duration::from_secs(1)));
        assert!(slowly.eq([2]));
        assert!(desk.poll(Duration::ZERO).unwrap().filter_map(seq).eq(3..=4));
    });
}

#[test]
fn lent_events_stay_valid_while_the_thread_reads_on() {
    with_pair(config(), |publish, mut desk| {
        publish(100);
        until_received(&mut desk, 101);
        let lent = Vec::from_iter(desk.poll(Duration::ZERO).unwrap());
        let other = Publisher::open(&config(), "other").unwrap();
        (0..2000).for_each(|n| _ = other.publish(other.declare(&format!("b.{n}")).unwrap(), &[9; 500]).unwrap());
        sleep(Duration::from_millis(500));
        let is_intact = |event: &&Event<'_>| matches!(event, Event::Message(it) if (it.source.publisher, it.topic, it.payload) == ("feed", "a", &[7; 500]));
        assert_eq!(lent.iter().filter(is_intact).count(), 100);
        until_received(&mut desk, 2101);
    });
}

#[test]
fn the_descriptor_is_readable_for_what_the_thread_has_read() {
    with_pair(config(), |publish, mut desk| {
        _ = desk.as_fd();
        desk.poll(Duration::ZERO).unwrap().for_each(drop);
        let_the_thread_read(publish, &desk);
        for _ in 0..20 {
            sleep(Duration::from_millis(7));
            assert_eq!(poll(&mut [PollFd::new(desk.as_fd(), PollFlags::POLLIN)], PollTimeout::ZERO), Ok(1));
        }
    });
}

#[test]
fn an_application_that_stays_too_slow_has_each_message_delivered_or_named_once() {
    with_pair(Config { window: Duration::from_millis(500), ..config() }, |publish, mut desk| {
        let (began, mut next, mut lost) = (Instant::now(), 2, 0);
        while lost < 5000 {
            assert!(began.elapsed() < PATIENCE, "its queue grows without end");
            publish(10);
            for event in desk.poll(Duration::from_millis(10)).unwrap() {
                let (first, last) = match event {
                    Event::Message(it) => (it.seq.0, it.seq.0),
                    Event::Loss(it) if it.cause == Cause::Expired => (it.first.0, it.last.unwrap().0),
                    _ => continue,
                };
                assert_eq!(first, next);
                (next, lost) = (last + 1, lost + last - first);
                publish(10);
                sleep(Duration::from_millis(1));
            }
        }
    });
}

#[test]
fn a_watcher_that_has_slept_is_given_every_change_and_stale_before_the_old_ones() {
    Namespace::new().unwrap().run(|| {
        let (publisher, mut watcher) = (Publisher::open(&config(), "box").unwrap(), Watcher::open(&config()).unwrap());
        let topic = publisher.declare_state("signal").unwrap();
        publisher.mark_complete();
        watcher.watch_expecting("signal", &["box"]).unwrap();
        until(|| watcher.poll(PATIENCE).unwrap().any(|update| matches!(update, Update::Synced { .. })));
        (0..5000).for_each(|n| _ = publisher.put(topic, &n.to_string(), &[0; 500]).unwrap());
        sleep(Duration::from_secs(1));
        let (mut changes, mut is_stale) = (0, false);
        until(|| {
            for update in watcher.poll(Duration::ZERO).unwrap() {
                match update {
                    Update::Stale { .. } | Update::Fresh { .. } => is_stale = matches!(update, Update::Stale { .. }),
                    Update::Put { key, .. } => {
                        assert!(is_stale && key == changes.to_string(), "{update:?}");
                        changes += 1;
                    }
                    _ => {}
                }
            }
            changes == 5000 && !is_stale
        });
    });
}

#[test]
fn a_forked_child_gets_an_error_and_leaves_its_parent_undisturbed() {
    with_pair(config(), |publish, mut desk| {
        // SAFETY: the child takes no lock that another thread may have held, but for the allocator's, which `fork` resets.
        match unsafe { fork() }.unwrap() {
            ForkResult::Child => {
                let has_failed = matches!(desk.poll(PATIENCE), Err(Error::Forked))
                    && matches!(desk.subscribe("b"), Err(Error::Forked))
                    && desk.freshness("a").is_none();
                drop(desk);
                // SAFETY: it ends the child, and runs none of the parent's handlers.
                unsafe { libc::_exit(i32::from(!has_failed)) }
            }
            ForkResult::Parent { child } => assert_eq!(waitpid(child, None), Ok(WaitStatus::Exited(child, 0))),
        }
        let_the_thread_read(publish, &desk);
    });
}

#[test]
fn a_live_map_in_a_forked_child_fails_at_once_and_can_be_dropped() {
    Namespace::new().unwrap().run(|| {
        let map = LiveMap::open(&config()).unwrap();
        let (watch, began) = (map.watch(">").unwrap(), Instant::now());
        // SAFETY: as above.
        match unsafe { fork() }.unwrap() {
            ForkResult::Child => {
                let has_failed = std::panic::catch_unwind(std::panic::AssertUnwindSafe(move || {
                    map.changes(PATIENCE);
                    map.status(watch).is_none() && matches!(map.watch("b"), Err(Error::Forked))
                }));
                // SAFETY: as above.
                unsafe { libc::_exit(i32::from(!has_failed.unwrap_or(false))) }
            }
            ForkResult::Parent { child } => assert_eq!(waitpid(child, None), Ok(WaitStatus::Exited(child, 0))),
        }
        assert!(began.elapsed() < PATIENCE, "the child waited for changes");
    });
}

#[test]
fn a_forked_worker_keeps_none_of_its_parents_groups_or_ports() {
    let host = Namespace::new().unwrap();
    let (reader, writer) = std::io::pipe().unwrap();
    let worker = host.run(|| {
        let (_publisher, mut desk) =
            (Publisher::open(&config(), "feed").unwrap(), Subscriber::open(&config()).unwrap());
        desk.subscribe(">").unwrap();
        until(|| host.shell("ip maddress").unwrap().contains(" 239."));
        // SAFETY: the child only waits for the pipe to close, and ends.
        match unsafe { fork() }.unwrap() {
            // SAFETY: it owns its copy of the descriptor, and runs none of the parent's handlers.
            ForkResult::Child => unsafe {
                libc::close(std::os::fd::AsRawFd::as_raw_fd(&writer));
                _ = poll(&mut [PollFd::new(reader.as_fd(), PollFlags::POLLIN)], PollTimeout::NONE);
                libc::_exit(0)
            },
            ForkResult::Parent { child } => child,
        }
    });
    until(|| !host.shell("ip maddress").unwrap().contains(" 239.") && host.shell("ss -uanH").unwrap().is_empty());
    drop(writer);
    assert_eq!(waitpid(worker, None), Ok(WaitStatus::Exited(worker, 0)));
}
