//! Reading many datagrams in one system call, with no allocation: `recvmmsg`.
//!
//! If a socket asks for it, the kernel joins consecutive datagrams of one length, sender and destination into a *train*
//! (UDP GRO). That goes through its stack once, has one time of arrival, and is read into one slot.

use std::net::{Ipv4Addr, SocketAddrV4};
use std::os::fd::AsRawFd;
use std::sync::Arc;
use std::time::Duration;
use std::{io, mem, ptr};

use lineside_proto::{Instant, SharedBuffer};
use nix::errno::Errno;
use socket2::Socket;

use super::wall_clock::WallClock;

/// So many full datagrams stay in the processor's nearest cache, and so many trains take a megabyte at most.
const SLOTS: usize = 16;

/// So many buffers may be kept by messages that wait. Beyond that one more is used, whose messages are copied.
const MOST_KEPT: usize = 8;

/// Any train fits. The odd cache lines keep the slots from competing for the same sets of the cache.
const TRAIN_SLOT_BYTES: usize = (64 << 10) + 23 * 64;

/// The control messages of one slot. Each is present only if the socket asks for it, and the second only for a train.
#[repr(C)]
#[derive(Clone, Copy)]
struct Control([usize; 8]);

/// What the kernel is told about each slot.
struct Headers {
    messages: [libc::mmsghdr; SLOTS],
    addresses: [libc::sockaddr_in; SLOTS],
    slots: [libc::iovec; SLOTS],
    controls: [Control; SLOTS],
}

// SAFETY: the pointers are followed only by the kernel, during a call that borrows what they point to.
unsafe impl Send for Headers {}

/// What one slot holds: a train, or a datagram by itself.
pub(crate) struct Train<'a> {
    pub(crate) from: SocketAddrV4,
    /// In its socket, or zero if that is not known.
    pub(crate) waited: Duration,
    bytes: &'a [u8],
    /// Of each datagram but the last, which may be shorter.
    pub(crate) datagram_bytes: usize,
    pub(crate) is_too_long: bool,
}

impl<'a> Train<'a> {
    /// At least one, which may be empty.
    #[inline]
    pub(crate) fn datagrams(&self) -> impl Iterator<Item = &'a [u8]> + use<'a> {
        self.bytes.chunks(self.datagram_bytes.max(1)).chain(self.bytes.is_empty().then_some(self.bytes))
    }
}

/// What one system call has brought.
pub(crate) struct Arrivals<'a, T> {
    pub(crate) trains: T,
    /// A time after it. Their waits are as of this, and err short by any pause in reading the clocks.
    pub(crate) at: Instant,
    /// It took all that it had room for, so more may be waiting.
    pub(crate) is_full: bool,
    /// What they lie in, if that may be kept.
    pub(crate) buffer: Option<&'a SharedBuffer>,
}

/// What is known of the last read that brought anything.
#[derive(Default)]
struct LastRead {
    buffer: usize,
    at: Instant,
    slots: [Slot; SLOTS],
}

#[derive(Clone, Copy, Default)]
struct Slot {
    /// When it came, in nanoseconds by the wall clock.
    stamp: u64,
    waited: Duration,
    /// Present if it is a train.
    datagram_bytes: Option<usize>,
}

/// Room for reading.
pub(crate) struct Inbox {
    headers: Box<Headers>,
    /// Each has the slots of one read. The first that nobody keeps is used, since it is the likeliest to be in the cache.
    buffers: Vec<SharedBuffer>,
    /// How many of them have been needed since the last `tend`.
    needed: usize,
    most_kept: usize,
    last_read: LastRead,
    slot_bytes: usize,
    longest_datagram: usize,
    wall_clock: WallClock,
}

impl Inbox {
    pub(crate) fn new(longest_datagram: usize) -> Self {
        Self::keeping(MOST_KEPT, longest_datagram)
    }

    /// One of whose buffers only so many may be kept.
    pub(crate) fn keeping(most_kept: usize, longest_datagram: usize) -> Self {
        // SAFETY: these are C structures of integers and pointers, valid when zeroed.
        let (mut headers, mut wall_clock): (Box<Headers>, _) =
            (Box::new(unsafe { mem::zeroed() }), WallClock::default());
        let Headers { messages, addresses, slots, controls } = &mut *headers;
        for (index, message) in messages.iter_mut().map(|it| &mut it.msg_hdr).enumerate() {
            (message.msg_iov, message.msg_iovlen) = (&raw mut slots[index], 1);
            (message.msg_name, message.msg_namelen) =
                ((&raw mut addresses[index]).cast(), size_of::<libc::sockaddr_in>() as _);
            message.msg_control = (&raw mut controls[index]).cast();
        }
        wall_clock.read();
        Self {
            headers,
            buffers: Vec::new(),
            needed: 0,
            most_kept,
            last_read: LastRead::default(),
            slot_bytes: longest_datagram,
            longest_datagram,
            wall_clock,
        }
    }

    pub(crate) fn longest_datagram(&self) -> usize {
        self.longest_datagram
    }

    /// Must come before a socket asks for trains. Only the pages that they reach take memory.
    pub(crate) fn make_room_for_trains(&mut self) {
        (self.buffers, self.slot_bytes) = (Vec::new(), TRAIN_SLOT_BYTES);
    }

    /// Frees the buffers that have not been needed since the last call.
    pub(crate) fn tend(&mut self) {
        let mut needed = 0..mem::take(&mut self.needed).max(1);
        self.buffers.retain(|it| needed.next().is_some() || Arc::strong_count(it) > 1);
    }

    /// Aims the headers at a buffer that nobody keeps, and returns its index.
    fn aim(&mut self) -> usize {
        let index = self.buffers.iter_mut().position(|it| Arc::get_mut(it).is_some()).unwrap_or(self.buffers.len());
        if index == self.buffers.len() {
            self.buffers.push(vec![0; SLOTS * self.slot_bytes].into());
        }
        self.needed = self.needed.max(index + 1);
        let start = Arc::get_mut(&mut self.buffers[index]).expect("nobody keeps it").as_mut_ptr();
        for (slot, (message, place)) in self.headers.messages.iter_mut().zip(&mut self.headers.slots).enumerate() {
            *place =
                libc::iovec { iov_base: start.wrapping_add(slot * self.slot_bytes).cast(), iov_len: self.slot_bytes };
            message.msg_hdr.msg_controllen = size_of::<Control>() as _;
        }
        index
    }

    /// Reads what is waiting, without blocking.
    pub(crate) fn receive(
        &mut self,
        socket: &Socket,
    ) -> io::Result<Option<Arrivals<'_, impl ExactSizeIterator<Item = Train<'_>> + use<'_>>>> {
        let (index, messages) = (self.aim(), self.headers.messages.as_mut_ptr());
        // SAFETY: each header points at its own address, control and slot, on the heap and exclusively borrowed with `self`.
        let outcome = unsafe { libc::recvmmsg(socket.as_raw_fd(), messages, SLOTS as _, 0, ptr::null_mut()) };
        let count = match Errno::result(outcome) {
            Ok(count) => count as usize,
            Err(Errno::EAGAIN | Errno::EINTR) => return Ok(None),
            Err(error) => return Err(error.into()),
        };
        let (wall, at) = self.wall_clock.read();
        (self.last_read.buffer, self.last_read.at) = (index, at);
        for (slot, message) in self.last_read.slots.iter_mut().zip(&self.headers.messages).take(count) {
            let (came_at, datagram_bytes) = read_control(&message.msg_hdr);
            let came_at = came_at.unwrap_or(wall);
            *slot =
                Slot { stamp: came_at.as_nanos() as u64, waited: self.wall_clock.wait(came_at, wall), datagram_bytes };
        }
        let this = &*self;
        let trains = (0..count).map(move |slot| this.train(slot));
        Ok(Some(Arrivals { trains, at, is_full: count == SLOTS, buffer: this.buffer_to_keep() }))
    }

    /// When a slot of the last read came, in nanoseconds by the wall clock.
    #[inline]
    pub(crate) fn stamp(&self, slot: usize) -> u64 {
        self.last_read.slots[slot].stamp
    }

    pub(crate) fn datagrams(&self, slot: usize) -> usize {
        self.train(slot).datagrams().count()
    }

    /// A slot of the last read, with its wait as of `now`, and what it lies in if that may be kept.
    #[inline(always)]
    pub(crate) fn arrival(&self, slot: usize, now: Instant) -> (Train<'_>, Option<&SharedBuffer>) {
        let train = self.train(slot);
        (Train { waited: train.waited + (now - self.last_read.at), ..train }, self.buffer_to_keep())
    }

    #[inline]
    fn buffer_to_keep(&self) -> Option<&SharedBuffer> {
        (self.last_read.buffer < self.most_kept).then(|| &self.buffers[self.last_read.buffer])
    }

    #[inline(always)]
    fn train(&self, slot: usize) -> Train<'_> {
        let (message, from) = (&self.headers.messages[slot], &self.headers.addresses[slot]);
        let bytes = &self.buffers[self.last_read.buffer][slot * self.slot_bytes..][..message.msg_len as usize];
        let Slot { waited, datagram_bytes, .. } = self.last_read.slots[slot];
        let datagram_bytes = datagram_bytes.unwrap_or(bytes.len());
        Train {
            from: SocketAddrV4::new(
                Ipv4Addr::from_bits(u32::from_be(from.sin_addr.s_addr)),
                u16::from_be(from.sin_port),
            ),
            waited,
            bytes,
            datagram_bytes,
            is_too_long: message.msg_hdr.msg_flags & (libc::MSG_TRUNC | libc::MSG_CTRUNC) != 0
                || datagram_bytes > self.longest_datagram,
        }
    }
}

/// When a slot's contents came, by the wall clock, and the length of its datagrams if it is a train.
#[inline]
fn read_control(message: &libc::msghdr) -> (Option<Duration>, Option<usize>) {
    let (mut came_at, mut datagram_bytes) = (None, None);
    // SAFETY: the kernel has just written these control messages, and each is read as the type that its header names.
    unsafe {
        let mut next = libc::CMSG_FIRSTHDR(message);
        while let Some(header) = next.as_ref() {
            let data = libc::CMSG_DATA(next);
            match (header.cmsg_level, header.cmsg_type) {
                (libc::SOL_SOCKET, libc::SCM_TIMESTAMPNS) => {
                    let time = data.cast::<libc::timespec>().read_unaligned();
                    came_at = Some(Duration::new(time.tv_sec as u64, time.tv_nsec as u32));
                }
                (libc::SOL_UDP, libc::UDP_GRO) => {
                    datagram_bytes = Some(data.cast::<libc::c_int>().read_unaligned() as usize)
                }
                _ => {}
            }
            next = libc::CMSG_NXTHDR(message, next);
        }
    }
    (came_at, datagram_bytes)
}

#[cfg(test)]
mod tests {
    use std::net::UdpSocket;

    use nix::sys::socket::{setsockopt, sockopt};

    use super::*;

    fn connected() -> (UdpSocket, Socket) {
        let [sender, receiver] = [(); 2].map(|()| UdpSocket::bind("127.0.0.1:0").unwrap());
        sender.connect(receiver.local_addr().unwrap()).unwrap();
        receiver.set_nonblocking(true).unwrap();
        (sender, receiver.into())
    }

    fn await_datagram(socket: &Socket) {
        use std::os::fd::AsFd;
        assert_eq!(crate::sys::wait_readable([socket.as_fd()], Duration::from_secs(30)).unwrap(), [true]);
    }

    #[test]
    fn a_buffer_that_is_kept_never_changes_and_only_so_many_may_be_kept() {
        let ((sender, receiver), mut inbox, mut kept) = (connected(), Inbox::new(100), Vec::new());
        for number in 0..3 * MOST_KEPT as u8 {
            sender.send(&[number]).unwrap();
            await_datagram(&receiver);
            let mut arrivals = inbox.receive(&receiver).unwrap().unwrap();
            assert_eq!(arrivals.trains.next().unwrap().bytes, [number]);
            kept.extend(arrivals.buffer.cloned());
        }
        inbox.tend();
        assert!(kept.iter().map(|it| usize::from(it[0])).eq(0..MOST_KEPT));
        assert_eq!(inbox.buffers.len(), MOST_KEPT + 1);
        drop(kept);
        inbox.tend();
        assert_eq!(inbox.buffers.len(), 1);
    }

    #[test]
    fn a_train_is_cut_into_the_datagrams_that_were_sent() {
        let ((sender, receiver), mut inbox) = (connected(), Inbox::new(1000));
        inbox.make_room_for_trains();
        setsockopt(&receiver, sockopt::UdpGroSegment, &true).unwrap();
        setsockopt(&receiver, sockopt::ReceiveTimestampns, &true).unwrap();
        for (datagram_bytes, all_bytes) in [(1000, 60_001), (1000, 2000), (1000, 0), (7, 20), (1001, 2002)] {
            let sent = Vec::from_iter((0..all_bytes).map(|index| (index % 251) as u8));
            setsockopt(&sender, sockopt::UdpGsoSegment, &(datagram_bytes as i32)).unwrap();
            sender.send(&sent).unwrap();
            await_datagram(&receiver);
            let train = inbox.receive(&receiver).unwrap().unwrap().trains.next().unwrap();
            assert_eq!(train.is_too_long, datagram_bytes > 1000);
            let expected = if sent.is_empty() { vec![&sent[..]] } else { sent.chunks(datagram_bytes).collect() };
            assert_eq!(Vec::from_iter(train.datagrams()), expected);
        }
    }
}
