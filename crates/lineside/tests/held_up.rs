//! A process may be stopped at any instruction, such as between reading one socket and the other, or in a join. A
//! thread may also be stopped for good.

use std::io;
use std::net::{SocketAddrV4, UdpSocket};
use std::os::fd::{AsFd, BorrowedFd};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

use lineside::transport::{Datagram, Group, Multicast, Transport};
use lineside::{Config, Error, Event, Publisher, Seq, Subscriber, Update, Watcher};
use lineside_testnet::{HostPlan, Namespace, Network, Plan};

const PATIENCE: Duration = Duration::from_secs(30);

struct HeldUp {
    sockets: Multicast,
    delay: Duration,
    /// Whether a batch has begun before the delay.
    is_within_batch: bool,
    /// If given, it is set when the control group has been left, and from then on the kernel never gets to another change.
    is_locked_out: Option<Arc<AtomicBool>>,
}

impl HeldUp {
    fn is_stuck(&self) -> bool {
        self.is_locked_out.as_ref().is_some_and(|flag| flag.load(Relaxed))
    }
}

impl AsFd for HeldUp {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.sockets.as_fd()
    }
}

impl Transport for HeldUp {
    fn receive(&mut self, deliver: &mut dyn FnMut(SocketAddrV4, &[u8])) -> io::Result<usize> {
        if self.is_within_batch {
            deliver(self.local_address(), b"anything");
        }
        std::thread::sleep(self.delay);
        self.sockets.receive(deliver)
    }

    fn wait(&mut self, _: Duration) -> io::Result<()> {
        Ok(())
    }

    fn local_address(&self) -> SocketAddrV4 {
        self.sockets.local_address()
    }

    fn send(&mut self, batch: &[Datagram<'_>]) {
        self.sockets.send(batch);
    }

    fn join(&mut self, group: Group) -> io::Result<()> {
        if self.is_stuck() { Ok(()) } else { self.sockets.join(group) }
    }

    fn leave(&mut self, group: Group) -> io::Result<()> {
        if !self.is_stuck() {
            self.sockets.leave(group)?;
            self.is_locked_out.iter().for_each(|flag| flag.store(group == Group::CONTROL, Relaxed));
        }
        Ok(())
    }

    fn settle(&mut self) {
        self.sockets.settle();
    }
}

/// If a welcome seemed to arrive before it was sent, the subscriber would put the publisher's clock too far ahead.
#[test]
fn a_subscriber_that_is_held_up_within_a_batch_does_not_start_late() {
    Namespace::new().unwrap().run(|| {
        let config = Config { interface: Some("lo".into()), ..Config::default() };
        let held_up = |millis, is_within_batch| HeldUp {
            sockets: Multicast::open(&config).unwrap(),
            delay: Duration::from_millis(millis),
            is_within_batch,
            is_locked_out: None,
        };
        let publisher = Publisher::with_transport(&config, "box", held_up(10, false)).unwrap();
        let mut subscriber = Subscriber::with_transport(&config, held_up(50, true)).unwrap();
        let started = Instant::now();
        for name in ["first", "second", "third"] {
            let topic = publisher.declare(name).unwrap();
            subscriber.subscribe(name).unwrap();
            publisher.publish(topic, b"owed").unwrap();
            let first_delivered = loop {
                let found = subscriber.poll(Duration::ZERO).unwrap().find_map(|event| match event {
                    Event::Message(message) if message.topic == name => Some(message.seq),
                    _ => None,
                });
                match found {
                    Some(seq) => break seq,
                    None => publisher.publish(topic, b"later").unwrap(),
                };
                assert!(started.elapsed() < PATIENCE, "nothing came on {name}");
            };
            assert_eq!(first_delivered, Seq(1), "on {name}");
        }
    });
}

/// The rest of the close is put off, as when its thread gets no core, while the heartbeats go on.
#[test]
fn a_close_counts_from_its_call_so_a_successor_that_opens_at_once_is_no_twin() {
    Namespace::new().unwrap().run(|| {
        let config = Config { interface: Some("lo".into()), close_linger: Some(Duration::ZERO), ..Config::default() };
        let mut subscriber = Subscriber::open(&config).unwrap();
        subscriber.subscribe("a").unwrap();
        let open = || Publisher::open(&config, "box").unwrap();
        let old = open();
        old.publish(old.declare("a").unwrap(), b"old").unwrap();
        let (started, mut has_old) = (Instant::now(), false);
        let mut poll = || {
            assert!(started.elapsed() < PATIENCE, "nothing came");
            subscriber.poll(Duration::from_millis(10)).unwrap().fold(false, |has_message, event| {
                assert!(!matches!(event, Event::NameConflict { .. }), "they were taken for twins");
                has_message || matches!(event, Event::Message(_))
            })
        };
        while !has_old {
            has_old = poll();
        }
        let (rest_of_close, new) = (old.begin_close(), open());
        new.publish(new.declare("a").unwrap(), b"new").unwrap();
        (0..50).for_each(|_| _ = poll());
        assert!(!new.has_twin());
        rest_of_close().unwrap();
    });
}

/// It leaves the control group because it hears nobody. It used to miss a publisher that came and went before it was back.
#[test]
fn a_subscriber_that_is_kept_out_of_the_control_group_still_meets_a_new_publisher() {
    let hosts = vec![HostPlan { rack: 0, leaf: false }; 2];
    let network = Network::build(&Plan { hosts, ..Plan::default() }).unwrap();
    let (config, is_locked_out) = (Config::default(), Arc::new(AtomicBool::new(false)));
    let mut subscriber = network.host(0).run(|| {
        let (sockets, is_locked_out) = (Multicast::open(&config).unwrap(), Some(is_locked_out.clone()));
        let held_up = HeldUp { sockets, delay: Duration::from_millis(1), is_within_batch: false, is_locked_out };
        let mut subscriber = Subscriber::with_transport(&config, held_up).unwrap();
        subscriber.subscribe("brief").unwrap();
        subscriber
    });
    let started = Instant::now();
    let mut poll = |what| {
        assert!(started.elapsed() < PATIENCE, "the subscriber never {what}");
        subscriber.poll(Duration::ZERO).unwrap().any(|event| matches!(event, Event::Message(_)))
    };
    while !is_locked_out.load(Relaxed) {
        poll("left");
    }
    let publisher = network.host(1).run(|| Publisher::open(&config, "box").unwrap());
    publisher.publish(publisher.declare("brief").unwrap(), b"owed").unwrap();
    while !poll("got the message") {}
}

/// Sockets whose `send` panics when told to, as a logger that cannot write does.
struct Doomed {
    sockets: Multicast,
    is_time: Arc<AtomicBool>,
}

impl AsFd for Doomed {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.sockets.as_fd()
    }
}

impl Transport for Doomed {
    fn send(&mut self, batch: &[Datagram<'_>]) {
        assert!(!self.is_time.swap(false, Relaxed), "the thread dies here, on purpose");
        self.sockets.send(batch);
    }

    fn receive(&mut self, deliver: &mut dyn FnMut(SocketAddrV4, &[u8])) -> io::Result<usize> {
        self.sockets.receive(deliver)
    }

    fn local_address(&self) -> SocketAddrV4 {
        self.sockets.local_address()
    }

    fn join(&mut self, group: Group) -> io::Result<()> {
        self.sockets.join(group)
    }

    fn leave(&mut self, group: Group) -> io::Result<()> {
        self.sockets.leave(group)
    }
}

#[test]
fn a_publisher_whose_thread_has_died_accepts_no_more_messages() {
    Namespace::new().unwrap().run(|| {
        let config = Config { interface: Some("lo".into()), ..Config::default() };
        let is_time = Arc::new(AtomicBool::new(false));
        let doomed = Doomed { sockets: Multicast::open(&config).unwrap(), is_time: is_time.clone() };
        let publisher = Publisher::with_transport(&config, "box", doomed).unwrap();
        let (topic, state) = (publisher.declare("signal").unwrap(), publisher.declare_state("points").unwrap());
        is_time.store(true, Relaxed);
        let (started, mut accepted) = (Instant::now(), 0);
        while publisher.publish(topic, b"danger").is_ok() {
            accepted += 1;
            assert!(
                started.elapsed() < PATIENCE / 2,
                "{accepted} messages were accepted, and no thread will send them"
            );
            std::thread::sleep(Duration::from_millis(10));
        }
        assert!(matches!(publisher.put(state, "17", b"normal"), Err(Error::CannotSend { .. })));
        assert!(matches!(publisher.close(), Err(Error::CannotSend { .. })));
    });
}

#[test]
fn an_application_that_polls_once_a_second_gets_its_messages() {
    let network = Network::with_hosts(2).unwrap();
    let publisher = network.host(0).run(|| Publisher::open(&closing_at_once(), "feed")).unwrap();
    let topic = publisher.declare("signal").unwrap();
    std::thread::sleep(Duration::from_millis(200));
    network.host(1).run(|| {
        let mut subscriber = Subscriber::open(&Config::default()).unwrap();
        subscriber.subscribe("signal").unwrap();
        let mut told = Vec::new();
        for _ in 0..20 {
            publisher.publish(topic, b"clear").unwrap();
            std::thread::sleep(Duration::from_secs(1));
            for event in subscriber.poll(Duration::ZERO).unwrap() {
                if matches!(event, Event::Message(_)) {
                    return;
                }
                told.push(format!("{event:?}"));
            }
        }
        panic!("no message in 20 s, only {told:?}");
    });
}

/// Its sockets hold a twentieth of each burst, and the rest takes many round trips. A starved round proves nothing.
#[test]
fn an_application_that_sleeps_after_an_empty_batch_has_first_had_what_its_socket_dropped() {
    let network = Network::with_hosts(2).unwrap();
    let publisher = network.host(0).run(|| Publisher::open(&closing_at_once(), "feed")).unwrap();
    let topic = publisher.declare("signal").unwrap();
    network.host(1).run(|| {
        let mut subscriber = Subscriber::open(&Config { socket_buffer_bytes: 65_536, ..Config::default() }).unwrap();
        subscriber.subscribe("signal").unwrap();
        let (began, mut newest) = (Instant::now(), Seq(0));
        while began.elapsed() < PATIENCE {
            let last = (0..2000).map(|_| publisher.publish(topic, &[0; 1000]).unwrap()).max();
            std::thread::sleep(Duration::from_millis(500));
            loop {
                let batch = subscriber.poll(Duration::ZERO).unwrap();
                if batch.is_empty() {
                    break;
                }
                batch.for_each(|event| {
                    if let Event::Message(message) = event {
                        newest = message.seq
                    }
                });
            }
            if Some(newest) == last {
                return;
            }
        }
        panic!("it never had everything when it went to sleep");
    });
}

/// Each read of 64 datagrams brings it more than a second's work, so it must go on reading and asking while events wait.
/// After a cut, live datagrams give no event either, since they wait behind the gap.
#[test]
fn an_empty_batch_means_that_nothing_is_left_to_read() {
    Namespace::new().unwrap().run(|| {
        let config = Config { interface: Some("lo".parse().unwrap()), ..closing_at_once() };
        let sockets = Multicast::open_for_subscriber(&config).unwrap();
        let address = sockets.local_address();
        let mut subscriber = Subscriber::with_transport(&config, sockets).unwrap();
        let stranger = UdpSocket::bind("127.0.0.1:0").unwrap();
        (0..150).for_each(|_| _ = stranger.send_to(b"anything", address).unwrap());
        while subscriber.poll(Duration::ZERO).unwrap().count() > 0 {}
        assert_eq!(subscriber.counters().packets_received, 150);
    });
}

/// Plain messages give a watcher no update, and nor do those of a snapshot until it is whole.
#[test]
fn an_empty_batch_from_a_watcher_means_that_nothing_is_left_to_read() {
    Namespace::new().unwrap().run(|| {
        let config = Config { interface: Some("lo".parse().unwrap()), window: PATIENCE, ..closing_at_once() };
        let (publisher, mut watcher) = (Publisher::open(&config, "box").unwrap(), Watcher::open(&config).unwrap());
        let (plain, signals) = (publisher.declare("a.plain").unwrap(), publisher.declare_state("a.signals").unwrap());
        publisher.mark_complete();
        watcher.watch_expecting("a.>", &["box"]).unwrap();
        while !watcher.poll(PATIENCE).unwrap().any(|it| matches!(it, Update::Synced { .. })) {}
        (0..10_000).for_each(|_| _ = publisher.publish(plain, b"").unwrap());
        publisher.put(signals, "N17", b"danger").unwrap();
        publisher.flush();
        for _frame in 0..20 {
            std::thread::sleep(Duration::from_millis(200));
            while watcher.poll(Duration::ZERO).unwrap().count() > 0 {}
            if watcher.get("a.signals", "N17").is_some() {
                return;
            }
        }
        panic!("the change is still waiting behind messages that give no update");
    });
}

#[test]
fn an_application_that_is_slow_over_one_feed_still_finds_another() {
    let network = Network::with_hosts(2).unwrap();
    let open = |name| network.host(0).run(|| Publisher::open(&closing_at_once(), name)).unwrap();
    let busy = open("positions");
    let positions = busy.declare("position").unwrap();
    let mut subscriber = network.host(1).run(|| Subscriber::open(&Config::default())).unwrap();
    subscriber.subscribe("*").unwrap();
    let (started, mut signals, mut published, mut told) = (Instant::now(), None, 0, Vec::new());
    while started.elapsed() < Duration::from_secs(25) {
        // 500 messages a second, in tens.
        while published < started.elapsed().as_millis() / 20 * 10 {
            busy.publish(positions, &[0; 100]).unwrap();
            published += 1;
        }
        if signals.is_none() && started.elapsed() > Duration::from_secs(3) {
            let publisher = signals.insert(open("signals"));
            publisher.publish(publisher.declare("signal").unwrap(), b"danger").unwrap();
        }
        for event in subscriber.poll(Duration::from_millis(10)).unwrap() {
            match event {
                Event::Message(message) if message.topic == "signal" => return,
                Event::Message(_) => std::thread::sleep(Duration::from_millis(10)),
                Event::NewEpoch(source) => told.push(format!("NewEpoch {}", source.publisher)),
                Event::Behind(behind) => told.push(format!("Behind {}", behind.topic)),
                Event::Loss(loss) if loss.stream != "position" => told.push(format!("Loss {}", loss.stream)),
                _ => {}
            }
        }
    }
    panic!("the signal has not come in 22 s, only {told:?}");
}

/// It needs a snapshot too, which expires if each step of asking for it waits for a whole batch of the other feed.
#[test]
fn a_watcher_that_is_slow_over_one_feed_still_finds_another() {
    let network = Network::with_hosts(2).unwrap();
    let open = |name| network.host(0).run(|| Publisher::open(&closing_at_once(), name)).unwrap();
    let busy = open("positions");
    let positions = busy.declare_state("position").unwrap();
    busy.mark_complete();
    let mut watcher = network.host(1).run(|| Watcher::open(&Config::default())).unwrap();
    let watch = watcher.watch("*").unwrap();
    let (started, mut signals, mut published) = (Instant::now(), None, 0);
    while started.elapsed() < Duration::from_secs(60) {
        // 500 changes a second, in tens.
        while published < started.elapsed().as_millis() / 20 * 10 {
            busy.put(positions, &(published % 50).to_string(), &[0; 100]).unwrap();
            published += 1;
        }
        if signals.is_none() && started.elapsed() > Duration::from_secs(3) {
            let publisher = signals.insert(open("signals"));
            publisher.put(publisher.declare_state("signal").unwrap(), "N1", b"danger").unwrap();
            publisher.mark_complete();
        }
        for update in watcher.poll(Duration::from_millis(10)).unwrap() {
            match update {
                Update::Put { origin, .. } if origin.topic == "signal" => return,
                Update::Put { .. } => std::thread::sleep(Duration::from_millis(10)),
                _ => {}
            }
        }
    }
    panic!("the signal has not come: {:?}", watcher.status(watch));
}

/// A change is published for each that it takes, so it stays 1,000 behind on any machine.
fn assert_watcher_with_a_backlog_finds_a_new_feed(is_behind_a_hole: bool, each: Duration, frame: Duration) {
    let network = Network::with_hosts(2).unwrap();
    let tap = network.tap(1).unwrap();
    let open = |name| network.host(0).run(|| Publisher::open(&closing_at_once(), name)).unwrap();
    let busy = open("positions");
    let positions = busy.declare_state("position").unwrap();
    busy.mark_complete();
    let mut watcher = network.host(1).run(|| Watcher::open(&Config::default())).unwrap();
    watcher.watch("*").unwrap();
    while !watcher.poll(PATIENCE).unwrap().any(|it| matches!(it, Update::InStep { .. })) {}
    let put = |count, byte| (0..count).for_each(|n| _ = busy.put(positions, &format!("{n}"), &[byte; 100]).unwrap());
    if is_behind_a_hole {
        tap.set_filter(|it| if it.payload().windows(100).any(|it| it == [2; 100]) { vec![] } else { vec![it] });
        put(100, 2);
    }
    for _ in 0..20 {
        put(50, 3);
        std::thread::sleep(Duration::from_millis(2));
        _ = is_behind_a_hole && watcher.poll(Duration::from_millis(2)).unwrap().count() > 0;
    }
    tap.set_filter(|packet| vec![packet]);
    let (started, mut taken, mut signals) = (Instant::now(), 0, None);
    while watcher.get("signal", "N1").is_none() {
        assert!(taken < 15_000 && started.elapsed() < PATIENCE, "no signal after {taken} changes");
        let count = watcher.poll(each).unwrap().filter(|it| matches!(it, Update::Put { .. })).count();
        put(count, 3);
        std::thread::sleep(each * count as u32 + frame);
        taken += count;
        if signals.is_none() && taken > 500 {
            let publisher = signals.insert(open("signals"));
            publisher.put(publisher.declare_state("signal").unwrap(), "N1", b"danger").unwrap();
            publisher.mark_complete();
        }
    }
}

#[test]
fn a_watcher_that_works_through_what_was_held_still_finds_a_new_feed() {
    assert_watcher_with_a_backlog_finds_a_new_feed(true, Duration::from_millis(1), Duration::ZERO);
}

#[test]
fn a_watcher_that_draws_frames_and_has_a_backlog_still_finds_a_new_feed() {
    assert_watcher_with_a_backlog_finds_a_new_feed(false, Duration::from_micros(500), Duration::from_millis(33));
}

/// Its socket would otherwise overflow, and the next repair let out as much again.
#[test]
fn an_application_that_works_through_what_was_held_goes_on_reading() {
    let network = Network::with_hosts(2).unwrap();
    let tap = network.tap(1).unwrap();
    let publisher = network.host(0).run(|| Publisher::open(&closing_at_once(), "feed")).unwrap();
    let topic = publisher.declare("position").unwrap();
    let mut subscriber = network.host(1).run(|| Subscriber::open(&Config::default())).unwrap();
    subscriber.subscribe("position").unwrap();
    let (started, tick) = (Instant::now(), Duration::from_millis(2));
    let publish = |count, byte| (0..count).for_each(|_| _ = publisher.publish(topic, &[byte; 100]).unwrap());
    let next_is = |subscriber: &mut Subscriber, byte| {
        assert!(started.elapsed() < PATIENCE, "no message of {byte}s came");
        subscriber.poll_at_most(1, tick).unwrap().any(|it| matches!(it, Event::Message(it) if it.payload[0] == byte))
    };
    while !next_is(&mut subscriber, 1) {
        publish(1, 1);
    }

    // The second kind is lost, with its repairs, until 10,000 of the third are held behind it.
    tap.set_filter(|packet| if packet.payload().windows(100).any(|it| it == [2; 100]) { vec![] } else { vec![packet] });
    publish(1000, 2);
    for _ in 0..200 {
        publish(50, 3);
        subscriber.poll(tick).unwrap().for_each(drop);
    }
    tap.set_filter(|packet| vec![packet]);
    while !next_is(&mut subscriber, 3) {}

    let (mut taken, received) = (0, subscriber.counters().records_received);
    while taken < 2000 {
        taken += subscriber.poll_at_most(100, tick).unwrap().count();
    }
    publish(200, 4);
    let published_at = Instant::now();
    while subscriber.counters().records_received < received + 200 {
        assert!(published_at.elapsed() < PATIENCE / 6, "it reads nothing while thousands of events wait");
        _ = subscriber.poll_at_most(0, tick).unwrap();
        std::thread::sleep(tick);
    }
}

fn closing_at_once() -> Config {
    Config { close_linger: Some(Duration::ZERO), ..Config::default() }
}
