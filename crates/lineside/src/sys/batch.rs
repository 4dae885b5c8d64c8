//! Many datagrams in one system call, with no allocation: `recvmmsg` and `sendmmsg`.

use std::net::{Ipv4Addr, SocketAddrV4};
use std::os::fd::AsRawFd;
use std::{io, mem, ptr};

use nix::errno::Errno;
use socket2::Socket;

use crate::transport::BATCH;

/// What the kernel is told about each datagram of a batch.
struct Headers {
    messages: [libc::mmsghdr; BATCH],
    addresses: [libc::sockaddr_in; BATCH],
    buffers: [libc::iovec; BATCH],
}

// SAFETY: the pointers are followed only by the kernel, during a call that borrows what they point to.
unsafe impl Send for Headers {}

impl Headers {
    /// Boxed, because the messages point into it.
    fn new() -> Box<Self> {
        // SAFETY: these are C structures of integers and pointers, valid when zeroed.
        Box::new(unsafe { mem::zeroed() })
    }

    fn aim(&mut self, index: usize, bytes: *mut u8, len: usize) {
        self.buffers[index] = libc::iovec { iov_base: bytes.cast(), iov_len: len };
        let message = &mut self.messages[index].msg_hdr;
        message.msg_name = (&raw mut self.addresses[index]).cast();
        message.msg_namelen = size_of::<libc::sockaddr_in>() as libc::socklen_t;
        message.msg_iov = &raw mut self.buffers[index];
        message.msg_iovlen = 1;
    }
}

/// Room for one batch of arrivals.
pub(crate) struct Inbox {
    headers: Box<Headers>,
    slots: Vec<u8>,
    slot_bytes: usize,
}

impl Inbox {
    pub(crate) fn new(slot_bytes: usize) -> Self {
        let mut inbox = Self { headers: Headers::new(), slots: vec![0; BATCH * slot_bytes], slot_bytes };
        for index in 0..BATCH {
            inbox.headers.aim(index, inbox.slots.as_mut_ptr().wrapping_add(index * slot_bytes), slot_bytes);
        }
        inbox
    }

    /// Reads what is waiting, without blocking. A datagram too long for its slot comes out as `None`.
    pub(crate) fn receive(
        &mut self,
        socket: &Socket,
    ) -> io::Result<impl Iterator<Item = Option<(SocketAddrV4, &[u8])>> + use<'_>> {
        let messages = self.headers.messages.as_mut_ptr();
        // SAFETY: each header points at its own address and slot, on the heap and exclusively borrowed with `self`.
        let outcome = unsafe { libc::recvmmsg(socket.as_raw_fd(), messages, BATCH as _, 0, ptr::null_mut()) };
        let count = match Errno::result(outcome) {
            Ok(count) => count as usize,
            Err(Errno::EAGAIN | Errno::EINTR) => 0,
            Err(error) => return Err(error.into()),
        };
        let headers = self.headers.messages[..count].iter().zip(&self.headers.addresses);
        Ok(headers.zip(self.slots.chunks_exact(self.slot_bytes)).map(|((message, from), slot)| {
            let address = Ipv4Addr::from_bits(u32::from_be(from.sin_addr.s_addr));
            let is_whole = message.msg_hdr.msg_flags & libc::MSG_TRUNC == 0;
            is_whole
                .then(|| (SocketAddrV4::new(address, u16::from_be(from.sin_port)), &slot[..message.msg_len as usize]))
        }))
    }
}

/// The headers for one batch of departures.
pub(crate) struct Outbox(Box<Headers>);

impl Outbox {
    pub(crate) fn new() -> Self {
        Self(Headers::new())
    }

    /// Sends from the front of `datagrams`, and returns how many went. An error is about the first.
    pub(crate) fn send<'a>(
        &mut self,
        socket: &Socket,
        datagrams: impl Iterator<Item = (SocketAddrV4, &'a [u8])>,
    ) -> io::Result<usize> {
        let mut count = 0;
        for (to, bytes) in datagrams.take(BATCH) {
            let address = &mut self.0.addresses[count];
            address.sin_family = libc::AF_INET as libc::sa_family_t;
            address.sin_port = to.port().to_be();
            address.sin_addr.s_addr = to.ip().to_bits().to_be();
            self.0.aim(count, bytes.as_ptr().cast_mut(), bytes.len());
            count += 1;
        }
        // SAFETY: the first `count` headers were just aimed at bytes that outlive this call, and are only read.
        let sent = unsafe { libc::sendmmsg(socket.as_raw_fd(), self.0.messages.as_mut_ptr(), count as _, 0) };
        Ok(Errno::result(sent)? as usize)
    }
}
