//! A publisher that is asked more than it can answer.

use std::io;
use std::net::{SocketAddrV4, UdpSocket};
use std::os::fd::{AsFd, BorrowedFd};
use std::sync::mpsc;
use std::time::Duration;

use lineside::transport::{BATCH, Datagram, Group, Multicast, Transport};
use lineside::{Config, Publisher};
use lineside_proto::Epoch;
use lineside_proto::wire::{Body, Hello, Packet, Tag};
use lineside_testnet::Namespace;

/// From the first heartbeat on, its socket holds hellos that have waited for a minute.
struct Backlog {
    sockets: Multicast,
    epoch: Option<Epoch>,
    ports: std::ops::Range<u16>,
    /// How many were unread as each welcome went.
    unread: mpsc::Sender<usize>,
}

impl AsFd for Backlog {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.sockets.as_fd()
    }
}

impl Transport for Backlog {
    fn receive(&mut self, deliver: &mut dyn FnMut(SocketAddrV4, &[u8])) -> io::Result<usize> {
        self.receive_timed(&mut |from, bytes, _| deliver(from, bytes))
    }

    fn receive_timed(&mut self, deliver: &mut dyn FnMut(SocketAddrV4, &[u8], Duration)) -> io::Result<usize> {
        let Some(epoch) = self.epoch else { return Ok(0) };
        let ((stamp, token, report, needs, lanes), mut bytes) = (Default::default(), [0; 200]);
        let hello = Hello { nonce: Tag(1), stamp, token, report, needs, interests: &[], lanes };
        let len = Body::Hello(hello).start(epoch, &mut bytes).finish();
        let askers = self.ports.by_ref().take(BATCH).map(|port| SocketAddrV4::new([127, 0, 0, 2].into(), port));
        Ok(askers.inspect(|&from| deliver(from, &bytes[..len], Duration::from_secs(60))).count())
    }

    fn wait(&mut self, _: Duration) -> io::Result<()> {
        Ok(())
    }

    fn local_address(&self) -> SocketAddrV4 {
        self.sockets.local_address()
    }

    fn send(&mut self, batch: &[Datagram<'_>]) {
        for Packet { epoch, body } in batch.iter().flat_map(|it| Packet::parse(it.bytes)) {
            self.epoch = Some(epoch);
            if matches!(body, Body::Welcome(_)) {
                _ = self.unread.send(self.ports.len());
            }
        }
    }

    fn join(&mut self, _: Group) -> io::Result<()> {
        Ok(())
    }

    fn leave(&mut self, _: Group) -> io::Result<()> {
        Ok(())
    }
}

/// With one batch read for each that was sent, the socket became tens of seconds deep, and every answer was stale.
#[test]
fn a_publisher_reads_to_the_end_of_a_standing_queue_before_it_answers() {
    Namespace::new().unwrap().run(|| {
        let config = Config { interface: Some("lo".into()), close_linger: Some(Duration::ZERO), ..Config::default() };
        let (unread, at_welcomes) = mpsc::channel();
        let backlog = Backlog { sockets: Multicast::open(&config).unwrap(), epoch: None, ports: 1000..3000, unread };
        // This is never read, so the publisher keeps looking.
        UdpSocket::bind("127.0.0.1:0").unwrap().send_to(b"", backlog.local_address()).unwrap();
        let _publisher = Publisher::with_transport(&config, "box", backlog).unwrap();
        assert_eq!(at_welcomes.recv_timeout(Duration::from_secs(30)), Ok(0));
    });
}
