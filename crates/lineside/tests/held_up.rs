//! A process may be stopped at any instruction, such as between reading one socket and the other.

use std::io;
use std::net::SocketAddrV4;
use std::os::fd::{AsFd, BorrowedFd};
use std::time::{Duration, Instant};

use lineside::transport::{Datagram, Group, Multicast, Transport};
use lineside::{Config, Event, Publisher, Seq, Subscriber};
use lineside_testnet::Namespace;

const PATIENCE: Duration = Duration::from_secs(30);

struct HeldUp {
    sockets: Multicast,
    delay: Duration,
    /// Whether a batch has begun before the delay.
    is_within_batch: bool,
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
        self.sockets.join(group)
    }

    fn leave(&mut self, group: Group) -> io::Result<()> {
        self.sockets.leave(group)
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
