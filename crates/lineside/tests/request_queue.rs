//! A publisher that is asked more than it can answer.

use std::io;
use std::net::{SocketAddrV4, UdpSocket};
use std::os::fd::{AsFd, BorrowedFd};
use std::sync::mpsc;
use std::time::Duration;

use lineside::transport::{BATCH, Datagram, Group, Multicast, Room, Transport};
use lineside::{Config, Publisher};
use lineside_proto::Epoch;
use lineside_proto::wire::{Body, Hello, Packet, Tag};
use lineside_testnet::Namespace;

/// From the first heartbeat on, its socket holds hellos that have waited for a minute.
struct Backlog {
    sockets: Multicast,
    epoch: Option<Epoch>,
    hellos: std::ops::Range<usize>,
    /// How long it waits for a core before each batch that it sends, while any is unread.
    stop: Duration,
    /// How long it loses its core for, in the middle of its first read.
    interruption: Duration,
    /// How many it had read by each of those batches.
    read: mpsc::Sender<usize>,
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
        std::thread::sleep(std::mem::take(&mut self.interruption));
        let ((stamp, token, report, needs, lanes), mut bytes) = (Default::default(), [0; 200]);
        let hello =
            Hello { nonce: Tag(1), stamp, token, report, needs, interests: &[], lanes, cursors: None, awaited: None };
        let len = Body::Hello(hello).start(epoch, &mut bytes).finish();
        let askers = self.hellos.by_ref().take(BATCH).map(|it| SocketAddrV4::new([127, 0, 0, 2].into(), it as u16));
        Ok(askers.inspect(|&from| deliver(from, &bytes[..len], Duration::from_secs(60))).count())
    }

    fn wait(&mut self, _: Duration) -> io::Result<()> {
        Ok(())
    }

    fn local_address(&self) -> SocketAddrV4 {
        self.sockets.local_address()
    }

    fn send(&mut self, batch: &[Datagram<'_>]) {
        self.epoch = self.epoch.or(batch.iter().flat_map(|it| Packet::parse(it.bytes)).map(|it| it.epoch).next());
    }

    fn room(&mut self) -> Room {
        _ = self.read.send(self.hellos.start);
        std::thread::sleep(if self.hellos.is_empty() { Duration::ZERO } else { self.stop });
        Room::For(BATCH)
    }

    fn join(&mut self, _: Group) -> io::Result<()> {
        Ok(())
    }

    fn leave(&mut self, _: Group) -> io::Result<()> {
        Ok(())
    }
}

/// How many hellos it had read before each of its first so many chances to answer.
fn read_by_sends(hellos: usize, stop: Duration, sends: usize) -> Vec<usize> {
    Namespace::new().unwrap().run(|| {
        let config = Config { interface: Some("lo".into()), close_linger: Some(Duration::ZERO), ..Config::default() };
        let ((read, counts), sockets) = (mpsc::channel(), Multicast::open(&config).unwrap());
        // This is never read, so the publisher keeps looking.
        UdpSocket::bind("127.0.0.1:0").unwrap().send_to(b"", sockets.local_address()).unwrap();
        let backlog = Backlog { sockets, epoch: None, hellos: 0..hellos, stop, interruption: stop / 50, read };
        let _publisher = Publisher::with_transport(&config, "box", backlog).unwrap();
        let counts = std::iter::repeat_with(|| counts.recv_timeout(Duration::from_secs(30)).unwrap());
        counts.filter(|&count| count > 0).take(sends).collect()
    })
}

/// With one batch read for each that was sent, the socket became tens of seconds deep, and every answer was stale.
/// No message waits to be sent, so it does not matter how long the reading takes.
#[test]
fn a_publisher_reads_to_the_end_of_a_standing_queue_before_it_answers() {
    assert_eq!(read_by_sends(2000, Duration::from_secs(5), 1), [2000]);
}

#[test]
fn a_flood_that_keeps_a_queue_standing_does_not_keep_a_publisher_from_sending() {
    let counts = read_by_sends(usize::MAX, Duration::ZERO, 100);
    let fewest = counts.windows(2).map(|it| it[1] - it[0]).min().unwrap();
    assert!(fewest <= 4 * BATCH, "it read at least {fewest} for each batch that it could send");
}
