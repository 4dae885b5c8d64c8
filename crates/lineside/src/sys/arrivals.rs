//! Reading many datagrams in one system call, with no allocation: `recvmmsg`.
//!
//! If a socket asks for it, the kernel joins consecutive datagrams of one length, sender and destination into a *train*
//! (UDP GRO). That goes through its stack once, has one time of arrival, and is read into one slot.

use std::net::{Ipv4Addr, SocketAddrV4};
use std::os::fd::AsRawFd;
use std::time::Duration;
use std::{io, mem, ptr};

use lineside_proto::Instant;
use nix::errno::Errno;
use socket2::Socket;

use super::wall_clock::WallClock;

/// So many full datagrams stay in the processor's nearest cache, and so many trains take a megabyte at most.
const SLOTS: usize = 16;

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
    buffers: [libc::iovec; SLOTS],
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
pub(crate) struct Read<T> {
    pub(crate) trains: T,
    /// A time after it. Their waits are as of this, and err short by any pause in reading the clocks.
    pub(crate) at: Instant,
    /// It took all that it had room for, so more may be waiting.
    pub(crate) is_full: bool,
}

/// Room for one read.
pub(crate) struct Inbox {
    headers: Box<Headers>,
    slots: Vec<u8>,
    longest_datagram: usize,
    wall_clock: WallClock,
}

impl Inbox {
    pub(crate) fn new(longest_datagram: usize) -> Self {
        // SAFETY: these are C structures of integers and pointers, valid when zeroed.
        let headers = Box::new(unsafe { mem::zeroed() });
        let mut inbox = Self { headers, slots: Vec::new(), longest_datagram, wall_clock: WallClock::default() };
        inbox.wall_clock.read();
        inbox.make_slots(longest_datagram);
        inbox
    }

    /// Must come before a socket asks for trains. Only the pages that they reach take memory.
    pub(crate) fn make_room_for_trains(&mut self) {
        self.make_slots(TRAIN_SLOT_BYTES);
    }

    fn make_slots(&mut self, slot_bytes: usize) {
        self.slots = vec![0; SLOTS * slot_bytes];
        let Headers { messages, addresses, buffers, controls } = &mut *self.headers;
        for (index, slot) in self.slots.chunks_exact_mut(slot_bytes).enumerate() {
            let message = &mut messages[index].msg_hdr;
            buffers[index] = libc::iovec { iov_base: slot.as_mut_ptr().cast(), iov_len: slot_bytes };
            (message.msg_iov, message.msg_iovlen) = (&raw mut buffers[index], 1);
            (message.msg_name, message.msg_namelen) =
                ((&raw mut addresses[index]).cast(), size_of::<libc::sockaddr_in>() as _);
            message.msg_control = (&raw mut controls[index]).cast();
        }
    }

    /// Reads what is waiting, without blocking.
    pub(crate) fn receive(
        &mut self,
        socket: &Socket,
    ) -> io::Result<Option<Read<impl Iterator<Item = Train<'_>> + use<'_>>>> {
        self.headers.messages.iter_mut().for_each(|it| it.msg_hdr.msg_controllen = size_of::<Control>() as _);
        let messages = self.headers.messages.as_mut_ptr();
        // SAFETY: each header points at its own address, control and slot, on the heap and exclusively borrowed with `self`.
        let outcome = unsafe { libc::recvmmsg(socket.as_raw_fd(), messages, SLOTS as _, 0, ptr::null_mut()) };
        let count = match Errno::result(outcome) {
            Ok(count) => count as usize,
            Err(Errno::EAGAIN | Errno::EINTR) => return Ok(None),
            Err(error) => return Err(error.into()),
        };
        let ((wall, at), this) = (self.wall_clock.read(), &*self);
        Ok(Some(Read { trains: (0..count).map(move |slot| this.train(slot, wall)), at, is_full: count == SLOTS }))
    }

    #[inline]
    fn train(&self, slot: usize, wall: Duration) -> Train<'_> {
        let (message, from) = (&self.headers.messages[slot], &self.headers.addresses[slot]);
        let bytes = &self.slots[slot * (self.slots.len() / SLOTS)..][..message.msg_len as usize];
        let (came_at, datagram_bytes) = read_control(&message.msg_hdr);
        let datagram_bytes = datagram_bytes.unwrap_or(bytes.len());
        Train {
            from: SocketAddrV4::new(
                Ipv4Addr::from_bits(u32::from_be(from.sin_addr.s_addr)),
                u16::from_be(from.sin_port),
            ),
            waited: came_at.map_or(Duration::ZERO, |came_at| self.wall_clock.wait(came_at, wall)),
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
