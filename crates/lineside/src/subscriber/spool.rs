//! Datagrams that have been read from the sockets, and wait to be handled.
//!
//! Reading a datagram costs far less than handling it, and either costs far less than having it sent again. So a
//! subscriber whose sockets are filling empties them first. A burst, or a spell without a core, then costs it time but
//! no packets, and it asks nothing more of its publishers. But what a stop has left in the sockets stays there while the
//! subscriber is gaining on it, since a copy would only delay the oldest.

use std::collections::VecDeque;
use std::io;
use std::net::SocketAddrV4;
use std::time::Duration;

use lineside_proto::{Instant, Place, Read, Spooling};

use crate::link::Link;
use crate::transport::BATCH;
use crate::{clock, sys};

/// Any datagram fits in one.
const CHUNK_BYTES: usize = 64 << 10;

/// Emptied chunks that are kept for reuse, so that a subscriber that is only a little behind does not allocate.
const MOST_SPARE_CHUNKS: usize = 8;

/// Sockets have shown that they can hold a backlog if it is this old. It is not growing if it stays within the second of
/// the shortest that it has been.
const LONG_BACKLOG: Duration = Duration::from_millis(10);
const STEADY_WITHIN: Duration = Duration::from_millis(5);

/// While a long backlog is being moved out of the sockets, a turn handles so many batches. With one, the oldest datagram would
/// grow older for as long as that took.
const BATCHES_BESIDE_READING: usize = Spooling::MOST_BATCHES / 4;

/// What datagrams are handed to.
pub(super) trait Handler {
    /// Takes one in its turn, and says whether there is room for more.
    fn handle(&mut self, read: &Read<'_>, from: SocketAddrV4, bytes: &[u8]) -> bool;

    /// Takes one that should not wait behind those that came before it, and says whether this was one.
    fn handle_out_of_turn(&mut self, read: &Read<'_>, from: SocketAddrV4, bytes: &[u8]) -> bool;
}

#[derive(Clone, Copy)]
struct Entry {
    came_at: Instant,
    from: SocketAddrV4,
    place: Place,
    len: usize,
}

#[derive(Default)]
pub(super) struct Spool {
    /// In the order of reading.
    entries: VecDeque<Entry>,
    /// Their bytes, end to end. No datagram spans two chunks.
    chunks: VecDeque<Vec<u8>>,
    /// Where the first entry begins in the first chunk.
    start: usize,
    spare: Vec<Vec<u8>>,
    /// The most that one read can add: a batch from each of two sockets on each of two LANs.
    read_bytes: usize,
    limit_bytes: usize,
    /// While a backlog is read straight from the sockets: the least that any batch of it has waited.
    least_wait: Option<Duration>,
    last_wait: Duration,
}

impl Spool {
    pub(super) fn new(max_datagram: usize) -> Self {
        Self { read_bytes: 4 * BATCH * max_datagram, ..Self::default() }
    }

    /// Takes its part of `held_bytes`, as far as the protocol can spare that. Returns what the protocol may use.
    pub(super) fn share(&mut self, held_bytes: usize, spare_bytes: usize) -> usize {
        self.limit_bytes = (held_bytes / Spooling::PART_OF_HELD_BYTES).min(spare_bytes);
        held_bytes.saturating_sub(self.bytes())
    }

    pub(super) fn is_empty(&self) -> bool {
        self.entries.is_empty()
    }

    /// The memory that waiting datagrams occupy.
    pub(super) fn bytes(&self) -> usize {
        self.chunks.len() * CHUNK_BYTES + self.entries.len() * size_of::<Entry>()
    }

    /// Hands the oldest datagrams over, as [`Link::read_through_queue`] does, and keeps any others that the sockets
    /// might drop. Returns less than [`BATCH`] only if nothing is left, either there or here.
    pub(super) fn receive(&mut self, link: &mut Link, handler: &mut impl Handler) -> io::Result<usize> {
        if self.is_empty() {
            let mut wait = Duration::ZERO;
            let count = link.read_through_queue(|read, from, bytes| {
                wait = wait.max(read.waited);
                handler.handle(read, from, bytes)
            })?;
            // A wait that more than doubles from one batch to the next shows a stop in the middle of a read.
            let has_stopped = wait > std::mem::replace(&mut self.last_wait, wait) * 2;
            let least_wait = self.least_wait.take().filter(|_| !has_stopped).map_or(wait, |least| least.min(wait));
            if count >= BATCH {
                self.least_wait = Some(least_wait);
                let is_gaining = (LONG_BACKLOG..least_wait + STEADY_WITHIN).contains(&wait);
                if !is_gaining && !link.transport.has_room_to_spare() {
                    self.read_ahead(link, handler)?;
                }
            }
            return Ok(count);
        }
        self.least_wait = None;
        let (are_sockets_empty, now) = (self.read_ahead(link, handler)?, clock::now());
        let is_long = self.entries.front().is_some_and(|oldest| now - oldest.came_at >= LONG_BACKLOG);
        let batches = if is_long && !are_sockets_empty { BATCHES_BESIDE_READING } else { 1 };
        let count = self.entries.len().min(batches * BATCH);
        for Entry { came_at, from, place, len } in self.entries.drain(..count) {
            if self.start + len > self.chunks[0].len() {
                recycle(self.chunks.pop_front(), &mut self.spare);
                self.start = 0;
            }
            // What has waited has left the cache, and a processor cannot guess where records begin.
            sys::prepare_to_write(&self.chunks[0][self.start + len..], len);
            let read = Read { place, ..Read::plain(now, now - came_at) };
            handler.handle(&read, from, &self.chunks[0][self.start..][..len]);
            self.start += len;
        }
        if self.is_empty() {
            recycle(self.chunks.pop_front(), &mut self.spare);
            self.entries.shrink_to(MOST_SPARE_CHUNKS * BATCH);
            self.start = 0;
        }
        Ok(if are_sockets_empty && self.is_empty() { count.min(BATCH - 1) } else { BATCH })
    }

    /// Hands over only the answers and repairs among what it reads. Says whether it emptied the sockets.
    pub(super) fn read_ahead(&mut self, link: &mut Link, handler: &mut impl Handler) -> io::Result<bool> {
        for _ in 0..Spooling::MOST_BATCHES {
            if !self.has_room(clock::now()) {
                break;
            }
            let count = link.read(|read, from, bytes| {
                if !handler.handle_out_of_turn(read, from, bytes) {
                    self.push(read, from, bytes);
                }
            })?;
            if count < BATCH {
                return Ok(true);
            }
        }
        Ok(false)
    }

    pub(super) fn has_room(&self, now: Instant) -> bool {
        self.bytes() + self.read_bytes <= self.limit_bytes
            && self.entries.front().is_none_or(|oldest| now - oldest.came_at < Spooling::LONGEST_WAIT)
    }

    fn push(&mut self, read: &Read<'_>, from: SocketAddrV4, bytes: &[u8]) {
        if self.chunks.back().is_none_or(|last| last.len() + bytes.len() > CHUNK_BYTES) {
            self.chunks.push_back(self.spare.pop().unwrap_or_else(|| Vec::with_capacity(CHUNK_BYTES)));
        }
        self.chunks.back_mut().expect("there is a chunk with room").extend_from_slice(bytes);
        self.entries.push_back(Entry { came_at: read.at - read.waited, from, place: read.place, len: bytes.len() });
    }
}

fn recycle(chunk: Option<Vec<u8>>, spare: &mut Vec<Vec<u8>>) {
    if let Some(mut chunk) = chunk.filter(|_| spare.len() < MOST_SPARE_CHUNKS) {
        chunk.clear();
        spare.push(chunk);
    }
}

#[cfg(test)]
mod tests {
    use std::fs::File;
    use std::os::fd::{AsFd, BorrowedFd};
    use std::sync::mpsc;
    use std::time::Duration;

    use lineside_proto::lans::Role;
    use lineside_proto::wire::{Body, Data, LaneHeader, List, Replay, Trail};
    use lineside_proto::{Epoch, Group, Settings, Subscriber};

    use super::*;
    use crate::Config;
    use crate::transport::{Datagram, Transport};

    const PUBLISHER: SocketAddrV4 = SocketAddrV4::new(std::net::Ipv4Addr::new(192, 0, 2, 1), 1000);

    /// Holds whatever the test sends it, each datagram with how long it will have waited.
    struct Socket(mpsc::Receiver<(Vec<u8>, Duration)>, File);

    impl AsFd for Socket {
        fn as_fd(&self) -> BorrowedFd<'_> {
            self.1.as_fd()
        }
    }

    impl Transport for Socket {
        fn receive(&mut self, deliver: &mut dyn FnMut(SocketAddrV4, &[u8])) -> io::Result<usize> {
            self.receive_timed(&mut |from, bytes, _| deliver(from, bytes))
        }

        fn receive_timed(&mut self, deliver: &mut dyn FnMut(SocketAddrV4, &[u8], Duration)) -> io::Result<usize> {
            Ok(self.0.try_iter().take(BATCH).inspect(|(bytes, waited)| deliver(PUBLISHER, bytes, *waited)).count())
        }

        fn local_address(&self) -> SocketAddrV4 {
            SocketAddrV4::new([192, 0, 2, 2].into(), 1000)
        }

        fn send(&mut self, _: &[Datagram<'_>]) {}

        fn join(&mut self, _: Group) -> io::Result<()> {
            Ok(())
        }

        fn leave(&mut self, _: Group) -> io::Result<()> {
            Ok(())
        }
    }

    struct Desk {
        spool: Spool,
        link: Link,
        handled: Vec<Vec<u8>>,
        protocol: Subscriber,
    }

    impl Handler for (&mut Vec<Vec<u8>>, &mut Subscriber) {
        fn handle(&mut self, _: &Read<'_>, _: SocketAddrV4, bytes: &[u8]) -> bool {
            self.0.push(bytes.to_vec());
            true
        }

        fn handle_out_of_turn(&mut self, read: &Read<'_>, from: SocketAddrV4, bytes: &[u8]) -> bool {
            self.1.handle_out_of_turn(read, from, bytes) && self.handle(read, from, bytes)
        }
    }

    impl Desk {
        fn with_waiting(datagrams: &[Vec<u8>], waited: Duration, held_bytes: usize) -> Self {
            Self::with_waits(datagrams, std::iter::repeat(waited), held_bytes)
        }

        fn with_waits(datagrams: &[Vec<u8>], waits: impl Iterator<Item = Duration>, held_bytes: usize) -> Self {
            let (sender, receiver) = mpsc::channel();
            datagrams.iter().cloned().zip(waits).for_each(|it| sender.send(it).unwrap());
            let (socket, config) = (Socket(receiver, File::open("/dev/null").unwrap()), Config::default());
            let (link, _) = Link::new(&config, Role::Subscriber, Box::new(socket)).unwrap();
            let mut spool = Spool::new(config.max_datagram);
            spool.share(held_bytes, held_bytes);
            let protocol = Subscriber::new(Settings::default(), [1; 32], clock::now()).unwrap();
            Self { spool, link, handled: Vec::new(), protocol }
        }

        /// Says whether nothing is left.
        fn take_turn(&mut self) -> bool {
            self.spool.receive(&mut self.link, &mut (&mut self.handled, &mut self.protocol)).unwrap() < BATCH
        }

        fn spooled(&self) -> usize {
            self.spool.entries.len()
        }
    }

    /// They differ in their lengths and in their bytes.
    fn numbered(count: usize) -> Vec<Vec<u8>> {
        (0..count).map(|number| vec![(number % 50) as u8; 1 + number * 37 % 1400]).collect()
    }

    #[test]
    fn a_burst_leaves_the_socket_in_one_turn_and_is_handled_whole_and_in_order() {
        let datagrams = numbered(1000);
        let mut desk = Desk::with_waiting(&datagrams, Duration::ZERO, 1 << 30);
        assert!(!desk.take_turn());
        assert_eq!((desk.handled.len(), desk.spooled()), (BATCH, 1000 - BATCH));
        while !desk.take_turn() {}
        assert_eq!(desk.handled, datagrams);
        assert_eq!(desk.spool.bytes(), 0);
    }

    #[test]
    fn a_flood_keeps_to_a_quarter_of_held_bytes_and_none_of_it_is_dropped() {
        for held_bytes in [64 << 10, 4 << 20] {
            let datagrams = numbered(10_000);
            let mut desk = Desk::with_waiting(&datagrams, Duration::ZERO, held_bytes);
            while !desk.take_turn() {
                assert!(desk.spool.bytes() <= held_bytes / 4);
                assert_eq!(desk.spool.share(held_bytes, held_bytes) + desk.spool.bytes(), held_bytes);
            }
            assert_eq!(desk.handled, datagrams);
        }
    }

    /// The most that is spooled of a backlog whose first datagram has waited so long, and each next one so much longer.
    fn most_spooled(first_wait: Duration, growth_micros: i64) -> usize {
        let datagrams = numbered(10_000);
        let waits = (0..).map(|n| Duration::from_micros((first_wait.as_micros() as i64 + n * growth_micros) as u64));
        let (mut desk, mut most) = (Desk::with_waits(&datagrams, waits, 1 << 30), 0);
        while !desk.take_turn() {
            most = most.max(desk.spooled());
        }
        assert_eq!(desk.handled, datagrams);
        most
    }

    #[test]
    fn what_a_stop_has_left_is_not_copied_unless_the_subscriber_is_losing_ground() {
        assert_eq!(most_spooled(Duration::from_millis(190), -10), 0);
        assert!(most_spooled(Duration::from_millis(100), 10) > 10 * BATCH);
    }

    #[test]
    fn nor_is_it_copied_if_the_stop_came_in_the_middle_of_a_read() {
        let waits = (0..).map(|n| Duration::from_millis(if n < BATCH { 20 } else { 200 }));
        let mut desk = Desk::with_waits(&numbered(1000), waits, 1 << 30);
        while !desk.take_turn() {
            assert_eq!(desk.spooled(), 0);
        }
    }

    #[test]
    fn a_long_backlog_is_still_handled_while_it_is_moved_out_of_the_sockets() {
        let waits = (0..).map(|n| Duration::from_micros(100_000 + n * 100));
        let mut desk = Desk::with_waits(&numbered(10_000), waits, 1 << 30);
        while desk.spooled() == 0 {
            assert!(!desk.take_turn());
        }
        let before = desk.handled.len();
        desk.take_turn();
        assert_eq!(desk.handled.len() - before, 4 * BATCH);
    }

    #[test]
    fn a_subscriber_that_is_seconds_behind_reads_only_one_batch_ahead() {
        assert_eq!([0, 100].map(|growth| most_spooled(Spooling::LONGEST_WAIT, growth)), [0, BATCH]);
    }

    #[test]
    fn answers_do_not_wait_behind_live_data() {
        let (sent_at, records) = (Duration::ZERO, List::default);
        let lane = LaneHeader { group: Group(1), number: 1, listeners: 1, sent_at, trail: Trail::default() };
        let [replay, repair] = [
            Body::Replay(Replay { sent_at, number: 1, is_apart: false, records: records() }),
            Body::Resend(Data { lane, patience: Duration::ZERO, is_private: true, records: records() }),
        ]
        .map(|body| {
            let mut bytes = [0; 100];
            let len = body.start(Epoch(1), &mut bytes).finish();
            bytes[..len].to_vec()
        });
        let datagrams = [numbered(900), vec![replay.clone(), repair.clone()]].concat();
        let mut desk = Desk::with_waiting(&datagrams, Duration::ZERO, 1 << 30);
        while !desk.take_turn() {}
        assert_eq!(desk.handled[BATCH..][..2], [replay, repair]);
    }
}
