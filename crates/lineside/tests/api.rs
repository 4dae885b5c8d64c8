//! The public API, end to end, on private networks.

use std::os::fd::AsFd;
use std::thread;
use std::time::{Duration, Instant};

use lineside::{Config, Error, Event, MAX_MESSAGE_BYTES, ProtocolError, Publisher, Seq, Subscriber};
use lineside_testnet::{Direction, Link, Namespace, Network, Rate};
use nix::poll::{PollFd, PollFlags, PollTimeout, poll};

const PATIENCE: Duration = Duration::from_secs(60);

/// The window is long enough that a busy machine loses nothing, and too long to wait out at each close.
fn config() -> Config {
    Config { window: PATIENCE, close_linger: Some(Duration::from_millis(500)), ..Config::default() }
}

/// Runs a test on host 1 of two, with a publisher on host 0.
fn on_two_hosts(loss: f64, test: impl FnOnce(Publisher, Subscriber) + Send) {
    let network = Network::with_hosts(2).unwrap();
    network.set_loss(Link::Host(1), Direction::Down, loss).unwrap();
    let publisher = network.host(0).run(|| Publisher::open(&config(), "feed")).unwrap();
    network.host(1).run(|| test(publisher, Subscriber::open(&config()).unwrap()));
}

fn message_of(event: Event<'_>) -> Option<(String, Vec<u8>)> {
    match event {
        Event::Message(message) => Some((message.topic.to_owned(), message.payload.to_vec())),
        Event::Loss(loss) => panic!("{loss:?}"),
        _ => None,
    }
}

fn collect(subscriber: &mut Subscriber, count: usize) -> Vec<(String, Vec<u8>)> {
    let (started, mut messages) = (Instant::now(), Vec::new());
    while messages.len() < count {
        assert!(started.elapsed() < PATIENCE, "only {} of {count} messages came", messages.len());
        messages.extend(subscriber.poll_at_most(7, Duration::from_secs(1)).unwrap().filter_map(message_of));
    }
    messages
}

/// On a busy machine the first message can come late, after a `Behind`.
fn take_one_and_be_current(subscriber: &mut Subscriber) {
    let (started, mut has_message, mut behind) = (Instant::now(), false, 0);
    while !has_message || behind > 0 {
        assert!(started.elapsed() < PATIENCE, "it never became current");
        for event in subscriber.poll(Duration::from_secs(1)).unwrap() {
            match event {
                Event::Behind(_) => behind += 1,
                Event::Current(_) => behind -= 1,
                _ => has_message |= message_of(event).is_some(),
            }
        }
    }
}

#[test]
fn messages_of_every_size_arrive_whole_and_in_order_despite_loss() {
    on_two_hosts(0.05, |publisher, mut subscriber| {
        subscriber.subscribe("track.>").unwrap();
        let topic = publisher.declare("track.north").unwrap();
        let sizes = (0..3000).step_by(7).chain([MAX_MESSAGE_BYTES, 0, 65_536]);
        let sent: Vec<Vec<u8>> = sizes.map(|size| (0..size).map(|n| (n * 31 + size) as u8).collect()).collect();
        for payload in &sent {
            publisher.publish(topic, payload).unwrap();
        }
        assert!(collect(&mut subscriber, sent.len()).into_iter().map(|(_, payload)| payload).eq(sent));
    });
}

#[test]
fn a_retired_topic_ends_after_its_last_message_and_its_name_can_be_declared_again() {
    on_two_hosts(0.05, |publisher, mut subscriber| {
        subscriber.subscribe("train.>").unwrap();
        let (mut expected, mut seen, started) = (Vec::new(), Vec::new(), Instant::now());
        for _ in 0..100 {
            let topic = publisher.declare("train.1A01").unwrap();
            expected.extend([(topic, Some(publisher.publish(topic, b"arrived").unwrap())), (topic, None)]);
            publisher.retire(topic).unwrap();
            assert!(matches!(publisher.publish(topic, b""), Err(Error::Protocol(ProtocolError::TopicRetired { .. }))));
        }
        while seen.len() < expected.len() && started.elapsed() < PATIENCE {
            seen.extend(subscriber.poll(Duration::from_secs(1)).unwrap().filter_map(|event| match event {
                Event::Message(it) => Some((it.topic_id, Some(it.seq))),
                Event::Retired(it) => Some((it.topic_id, None)),
                _ => None,
            }));
        }
        assert_eq!(seen, expected);
    });
}

#[test]
fn two_thousand_topics_work_on_stock_settings() {
    on_two_hosts(0.0, |publisher, mut subscriber| {
        let mut names: Vec<_> = (0..2000).map(|n| format!("signal.{n}")).collect();
        for name in &names {
            subscriber.subscribe(name).unwrap();
            publisher.publish(publisher.declare(name).unwrap(), b"clear").unwrap();
        }
        let mut heard: Vec<_> = collect(&mut subscriber, 2000).into_iter().map(|(topic, _)| topic).collect();
        heard.sort();
        names.sort();
        assert_eq!(heard, names);
    });
}

#[test]
fn threads_may_share_a_publisher() {
    on_two_hosts(0.01, |publisher, mut subscriber| {
        subscriber.subscribe("shared").unwrap();
        let topic = publisher.declare("shared").unwrap();
        let publish = |thread: u8, n: u8| {
            let seq = publisher.publish(topic, &[thread, n]).unwrap();
            if n.is_multiple_of(16) {
                publisher.flush();
            }
            (seq, vec![thread, n])
        };
        let mut sent: Vec<_> = thread::scope(|scope| {
            let threads = [0, 1, 2, 3].map(|id| scope.spawn(move || Vec::from_iter((0..250).map(|n| publish(id, n)))));
            threads.into_iter().flat_map(|thread| thread.join().unwrap()).collect()
        });
        sent.sort();
        assert!(collect(&mut subscriber, 1000).into_iter().map(|it| it.1).eq(sent.into_iter().map(|it| it.1)));
    });
}

#[test]
fn the_descriptor_alone_drives_discovery_repair_and_leftover_events() {
    on_two_hosts(0.1, |publisher, mut subscriber| {
        subscriber.subscribe("points").unwrap();
        let topic = publisher.declare("points").unwrap();
        for n in 0..200 {
            publisher.publish(topic, &[n; 500]).unwrap();
        }
        let (started, mut firsts) = (Instant::now(), Vec::new());
        while firsts.len() < 200 {
            assert!(started.elapsed() < PATIENCE);
            let mut watched = [PollFd::new(subscriber.as_fd(), PollFlags::POLLIN)];
            assert_eq!(poll(&mut watched, PollTimeout::try_from(PATIENCE).unwrap()), Ok(1));
            let events = subscriber.poll_at_most(1, Duration::ZERO).unwrap();
            firsts.extend(events.filter_map(message_of).map(|(_, payload)| payload[0]));
        }
        assert!(firsts.into_iter().eq(0..200));
    });
}

#[test]
fn buses_stay_apart_even_on_the_same_groups_and_port() {
    Namespace::new().unwrap().run(|| {
        let addresses = config().addresses();
        let (first_group, port) = (Some(addresses.first_group), Some(addresses.port));
        let other = Config { bus: "other".into(), first_group, port, ..config() };
        let mut buses = [config(), other].map(|config| {
            let mut subscriber = Subscriber::open(&config).unwrap();
            subscriber.subscribe(">").unwrap();
            (Publisher::open(&config, "feed").unwrap(), subscriber, config.bus)
        });
        for (publisher, _, bus) in buses.iter().cycle().take(200) {
            publisher.publish(publisher.declare("topic").unwrap(), bus.as_bytes()).unwrap();
        }
        for (_, subscriber, bus) in &mut buses {
            assert!(collect(subscriber, 100).iter().all(|(_, payload)| payload == bus.as_bytes()));
        }
    });
}

#[test]
fn an_oversized_message_and_a_full_window_are_errors() {
    Namespace::new().unwrap().run(|| {
        let publisher = Publisher::open(&Config { window_bytes: 8 << 20, ..config() }, "feed").unwrap();
        let topic = publisher.declare("plan").unwrap();
        let too_large = publisher.publish(topic, &vec![0; MAX_MESSAGE_BYTES + 1]);
        assert!(matches!(too_large, Err(Error::Protocol(ProtocolError::MessageTooLarge { .. }))));
        let outcomes: Vec<_> = (0..9).map(|_| publisher.publish(topic, &vec![0; MAX_MESSAGE_BYTES])).collect();
        assert!(matches!(outcomes[0], Ok(Seq(1))));
        assert!(matches!(outcomes[8], Err(Error::Protocol(ProtocolError::WindowFull { .. }))));
    });
}

#[test]
fn two_subscribers_on_a_host_that_the_switch_has_forgotten_make_it_remember() {
    let network = Network::with_hosts(2).unwrap();
    let publisher = network.host(0).run(|| Publisher::open(&config(), "feed")).unwrap();
    let topic = publisher.declare("signal").unwrap();
    let mut subscribers = [(); 2].map(|()| network.host(1).run(|| Subscriber::open(&config()).unwrap()));
    subscribers.iter_mut().for_each(|subscriber| _ = subscriber.subscribe("signal").unwrap());
    let mut all_hear = |payload: &[u8]| {
        publisher.publish(topic, payload).unwrap();
        let (started, mut heard) = (Instant::now(), 0);
        while heard < subscribers.len() {
            assert!(started.elapsed() < PATIENCE / 2, "only {heard} heard");
            for subscriber in &mut subscribers {
                heard += subscriber.poll(Duration::from_millis(5)).unwrap().filter_map(message_of).count();
            }
        }
    };
    all_hear(b"before");
    // The kernel repeats a join's report within a second.
    thread::sleep(Duration::from_secs(2));
    all_hear(b"still");
    let forget = r#"bridge mdb show | awk '$4 ~ /^host/ && $6 ~ /^239/ { print "mdb del", $1, $2, $3, $4, $5, $6 }' | bridge -batch -"#;
    network.switches().shell(forget).unwrap();
    all_hear(b"after");
}

#[test]
fn an_application_that_dawdles_sees_true_ages_and_is_told_before_its_next_message() {
    const DAWDLE: Duration = Duration::from_millis(300);
    on_two_hosts(0.0, |publisher, mut subscriber| {
        subscriber.subscribe("a").unwrap();
        assert_eq!(subscriber.freshness("a"), None);
        let topic = publisher.declare("a").unwrap();
        publisher.publish(topic, b"").unwrap();
        take_one_and_be_current(&mut subscriber);

        let began = Instant::now();
        (0..2000).for_each(|_| _ = publisher.publish(topic, b"").unwrap());
        let (mut has_dawdled, mut is_behind, mut taken) = (false, false, 0);
        while taken < 2000 || is_behind {
            assert!(began.elapsed() < PATIENCE);
            for event in subscriber.poll(Duration::from_secs(1)).unwrap() {
                match event {
                    Event::Behind(_) | Event::Current(_) => is_behind = matches!(event, Event::Behind(_)),
                    Event::Message(message) if has_dawdled => {
                        assert!(message.age >= DAWDLE && is_behind, "{message:?}");
                        taken += 1;
                    }
                    Event::Message(_) => {
                        thread::sleep(DAWDLE);
                        (has_dawdled, taken) = (true, 1);
                    }
                    _ => {}
                }
            }
            assert!(!has_dawdled || taken == 2000 || subscriber.freshness("a").unwrap().is_behind);
        }
    });
}

const SLOWLY: Duration = Duration::from_millis(40);

/// Leaves 200 messages on their way to a subscriber whose application has been quick so far.
fn with_a_backlog(test: impl FnOnce(Subscriber) + Send) {
    on_two_hosts(0.0, |publisher, mut subscriber| {
        subscriber.subscribe("a").unwrap();
        let topic = publisher.declare("a").unwrap();
        publisher.publish(topic, b"").unwrap();
        take_one_and_be_current(&mut subscriber);
        (0..200).for_each(|n| _ = publisher.publish(topic, &[n]).unwrap());
        test(subscriber);
    });
}

/// It is slow over a few messages at random, which is no guide to the next.
fn assert_behind_comes_before_each_old_message(limit: usize, is_whole: bool) {
    with_a_backlog(|mut subscriber| {
        let (began, mut payloads, mut is_behind) = (Instant::now(), Vec::new(), false);
        while payloads.len() < 200 {
            assert!(began.elapsed() < PATIENCE);
            let take = |event| match event {
                Event::Behind(_) | Event::Current(_) => is_behind = matches!(event, Event::Behind(_)),
                Event::Message(message) => {
                    assert!(is_behind || message.age <= Config::default().behind_after, "{message:?}");
                    thread::sleep(SLOWLY * (message.payload[0] % 13 == 3).into());
                    payloads.push(message.payload[0]);
                }
                _ => {}
            };
            let batch = subscriber.poll_at_most(limit, Duration::from_secs(1)).unwrap();
            if is_whole { batch.all_at_once().for_each(take) } else { batch.for_each(take) }
        }
        assert!(payloads.into_iter().eq(0..200));
    });
}

#[test]
fn behind_is_put_into_a_batch_before_the_first_message_that_is_too_old() {
    assert_behind_comes_before_each_old_message(usize::MAX, false);
}

/// As C's `lineside_next` does.
#[test]
fn an_application_that_takes_one_event_at_a_time_is_told_behind_in_time() {
    assert_behind_comes_before_each_old_message(1, true);
}

/// As C's `lineside_poll` does. It is as slow over every message, and they come singly until a burst.
#[test]
fn a_slow_application_that_takes_batches_whole_is_told_behind_during_a_burst() {
    on_two_hosts(0.0, |publisher, mut subscriber| {
        subscriber.subscribe("a").unwrap();
        let (topic, began, mut is_behind) = (publisher.declare("a").unwrap(), Instant::now(), false);
        for mut left in [1, 1, 1, 50].repeat(10) {
            (0..left).for_each(|_| _ = publisher.publish(topic, b"").unwrap());
            while left > 0 {
                assert!(began.elapsed() < 2 * PATIENCE);
                let events = Vec::from_iter(subscriber.poll(Duration::from_secs(1)).unwrap().all_at_once());
                let polled_at = Instant::now();
                for event in events {
                    match event {
                        Event::Behind(_) | Event::Current(_) => is_behind = matches!(event, Event::Behind(_)),
                        Event::Message(message) => {
                            let age = message.age + polled_at.elapsed();
                            assert!(is_behind || age < Duration::from_secs(1), "one was {age:?} old with no Behind");
                            thread::sleep(SLOWLY);
                            left -= 1;
                        }
                        _ => {}
                    }
                }
            }
        }
    });
}

/// Being quick over earlier batches says nothing of the next.
#[test]
fn a_batch_taken_whole_has_a_message_that_could_grow_too_old_only_as_its_first_event() {
    for max_age in [None, Some(PATIENCE)] {
        on_two_hosts(0.0, |publisher, mut subscriber| {
            match max_age {
                Some(max_age) => subscriber.subscribe_within("a", max_age).unwrap(),
                None => subscriber.subscribe("a").unwrap(),
            };
            let (topic, began, mut left) = (publisher.declare("a").unwrap(), Instant::now(), 1000);
            (0..left).for_each(|_| _ = publisher.publish(topic, b"").unwrap());
            while left > 0 {
                assert!(began.elapsed() < PATIENCE);
                for (place, event) in subscriber.poll(PATIENCE).unwrap().all_at_once().enumerate() {
                    let Event::Message(message) = event else { continue };
                    assert!(place == 0 || (max_age.is_none() && message.age >= config().behind_after));
                    left -= 1;
                    thread::sleep(10 * SLOWLY * (left == 500).into());
                }
            }
        });
    }
}

/// As a screen in C may.
#[test]
fn an_application_that_takes_one_whole_batch_a_frame_gets_all_that_has_had_its_behind_in_one() {
    with_a_backlog(|mut subscriber| {
        let began = Instant::now();
        while subscriber.poll_at_most(0, PATIENCE).is_ok() && subscriber.counters().messages_delivered < 201 {
            assert!(began.elapsed() < PATIENCE);
        }
        thread::sleep(10 * SLOWLY);
        assert_eq!(subscriber.poll(Duration::ZERO).unwrap().all_at_once().filter_map(message_of).count(), 200);
    });
}

/// Each frame cost it a batch, and each batch had shrunk to one message.
#[test]
fn an_application_that_draws_after_each_batch_gets_many_messages_for_each_frame() {
    const MESSAGES: usize = 20_000;
    on_two_hosts(0.0, |publisher, mut subscriber| {
        subscriber.subscribe("a").unwrap();
        let topic = publisher.declare("a").unwrap();
        publisher.publish(topic, b"").unwrap();
        collect(&mut subscriber, 1);
        let (mut taken, mut frames) = (0, 0);
        while taken < MESSAGES {
            assert!(frames < 300, "{taken} messages in {frames} frames");
            (0..500 * usize::from(frames < MESSAGES / 500))
                .for_each(|_| _ = publisher.publish(topic, &[0; 200]).unwrap());
            let messages = subscriber.poll(Duration::from_secs(1)).unwrap().filter_map(message_of).count();
            (taken, frames) = (taken + messages, frames + usize::from(messages > 0));
            thread::sleep(Duration::from_millis(16));
        }
    });
}

/// Each batch was overdue after its first event.
#[test]
fn an_application_that_waits_for_its_display_before_reading_a_batch_gets_many_messages_a_frame() {
    wait_in_each_batch(false);
}

/// As on beginning a transaction.
#[test]
fn an_application_that_waits_after_the_first_event_of_each_batch_gets_many_messages_a_frame() {
    wait_in_each_batch(true);
}

fn wait_in_each_batch(peeks: bool) {
    on_two_hosts(0.0, |publisher, mut subscriber| {
        subscriber.subscribe("a").unwrap();
        let topic = publisher.declare("a").unwrap();
        (0..2000).for_each(|_| _ = publisher.publish(topic, b"").unwrap());
        let (mut taken, mut frames) = (0, 0);
        while taken < 2000 {
            assert!(frames < 200, "{taken} messages in {frames} frames");
            let mut batch = subscriber.poll(Duration::from_secs(1)).unwrap().peekable();
            _ = peeks && batch.peek().is_some();
            thread::sleep(Duration::from_millis(60));
            let messages = batch.filter_map(message_of).count();
            (taken, frames) = (taken + messages, frames + usize::from(messages > 0));
        }
    });
}

/// As the bindings do.
#[test]
fn a_batch_that_is_read_in_separate_calls_has_behind_put_in_and_each_message_once() {
    with_a_backlog(|mut subscriber| {
        let (mut payloads, mut is_behind) = (Vec::new(), false);
        while payloads.len() < 200 {
            let mut take = |event: Event<'_>| match event {
                Event::Behind(_) | Event::Current(_) => is_behind = matches!(event, Event::Behind(_)),
                Event::Message(message) => {
                    assert!(is_behind || payloads.is_empty(), "{message:?}");
                    thread::sleep(10 * SLOWLY * payloads.is_empty().into());
                    payloads.push(message.payload[0]);
                }
                _ => {}
            };
            subscriber.go_on(1, PATIENCE, |mut batch| batch.next().map(&mut take)).unwrap().unwrap();
        }
        assert!(payloads.into_iter().eq(0..200));
    });
}

/// As `break` and `?` do.
#[test]
fn leaving_a_batch_early_loses_nothing() {
    on_two_hosts(0.0, |publisher, mut desk| {
        desk.subscribe("signal").unwrap();
        let topic = publisher.declare("signal").unwrap();
        (0..100).for_each(|_| _ = publisher.publish(topic, b"").unwrap());
        let (started, mut seen) = (Instant::now(), Vec::new());
        while seen.last() != Some(&100) && started.elapsed() < PATIENCE / 4 {
            let number = |event: Event<'_>| if let Event::Message(it) = event { Some(it.seq.0) } else { None };
            let mut batch = desk.poll(Duration::from_millis(100)).unwrap();
            let first = if seen.len() % 2 == 0 { batch.find_map(number) } else { batch.all_at_once().find_map(number) };
            seen.extend(first);
        }
        assert_eq!(seen, Vec::from_iter(1..=100));
    });
}

#[test]
fn a_clean_close_does_not_cut_the_window_short_for_a_desk_that_is_fetching() {
    const BURST: u64 = 50_000;
    let (network, config) = (Network::with_hosts(2).unwrap(), Config::default());
    let port = Rate { bits_per_s: 100_000_000, buffer_bytes: 1 << 20 };
    network.set_rate(Link::Host(1), Direction::Down, Some(port)).unwrap();
    let publisher = network.host(0).run(|| Publisher::open(&config, "timetable")).unwrap();
    let topic = publisher.declare("timetable").unwrap();
    network.host(1).run(|| {
        let mut desk = Subscriber::open(&config).unwrap();
        desk.subscribe("timetable").unwrap();
        let started = Instant::now();
        while !desk.poll(Duration::from_millis(100)).unwrap().any(|event| matches!(event, Event::NewEpoch(_))) {
            assert!(started.elapsed() < PATIENCE);
        }
        let closing = thread::spawn(move || (0..BURST).for_each(|_| _ = publisher.publish(topic, &[0; 400]).unwrap()));
        let (mut delivered, mut is_closed) = (0, false);
        while !is_closed && started.elapsed() < PATIENCE {
            for event in desk.poll(Duration::from_millis(100)).unwrap() {
                delivered += u64::from(matches!(event, Event::Message(_)));
                is_closed |= matches!(event, Event::Closed(_));
            }
        }
        assert_eq!(delivered, BURST, "after {:?}", started.elapsed());
        closing.join().unwrap();
    });
}

#[test]
fn a_publisher_that_comes_and_goes_between_two_polls_is_not_missed_without_a_word() {
    for close_linger in [None, Some(Duration::from_millis(1))] {
        on_two_hosts(0.0, |steady, mut desk| {
            desk.subscribe("signal.*.017").unwrap();
            steady.publish(steady.declare("signal.south.017").unwrap(), b"clear").unwrap();
            collect(&mut desk, 1);

            let publisher = Publisher::open(&Config { close_linger, ..Config::default() }, "signals-north").unwrap();
            publisher.publish(publisher.declare("signal.north.017").unwrap(), b"danger").unwrap();
            let closing = thread::spawn(|| publisher.close());
            thread::sleep(Duration::from_secs(1));
            let started = Instant::now();
            let is_word = |event: Event<'_>| matches!(event, Event::Message(_) | Event::Loss(_));
            while !desk.poll(Duration::from_millis(100)).unwrap().any(is_word) {
                assert!(started.elapsed() < PATIENCE, "nothing is said, with a linger of {close_linger:?}");
            }
            closing.join().unwrap().unwrap();
        });
    }
}

/// As a loop in Python or Java does.
#[test]
fn a_topic_that_is_subscribed_to_again_within_a_batch_is_behind_before_its_next_old_message() {
    on_two_hosts(0.0, |publisher, mut subscriber| {
        let subscription = subscriber.subscribe("a").unwrap();
        let (topic, began) = (publisher.declare("a").unwrap(), Instant::now());
        (0..1000).for_each(|_| _ = publisher.publish(topic, b"").unwrap());
        while subscriber.waiting() < 1000 {
            assert!(began.elapsed() < PATIENCE);
            thread::sleep(Duration::from_millis(10));
        }
        thread::sleep(2 * config().behind_after);
        drop(subscriber.poll(Duration::ZERO).unwrap());
        subscriber.unsubscribe_after_batch(subscription).unwrap();
        subscriber.rest().find(|event| matches!(event, Event::Message(_)));
        subscriber.subscribe("a").unwrap();
        let is_warned = subscriber.rest().find_map(|event| match event {
            Event::Behind(it) if it.topic == "a" => Some(true),
            Event::Message(_) => Some(false),
            _ => None,
        });
        assert_ne!(is_warned, Some(false));
    });
}
