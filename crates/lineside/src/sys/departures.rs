//! The kernel's word that a packet has left the host's queue for the driver: software transmit timestamps.
//!
//! See Documentation/networking/timestamping.rst in the kernel's source. They need no privilege.

use std::os::fd::AsRawFd;
use std::time::Duration;
use std::{io, mem, ptr};

use nix::sys::socket::{TimestampingFlag as Flag, setsockopt, sockopt};
use socket2::Socket;

use crate::transport::BATCH;

/// What one unread report takes of the socket's receive buffer, at most.
const BYTES_PER_REPORT: usize = 1280;

const REPORTS: Flag = Flag::SOF_TIMESTAMPING_TX_SOFTWARE
    .union(Flag::SOF_TIMESTAMPING_SOFTWARE)
    .union(Flag::SOF_TIMESTAMPING_OPT_ID)
    .union(Flag::SOF_TIMESTAMPING_OPT_TSONLY);

/// From linux/errqueue.h: the report is of a packet's arrival at a device's queue.
const SCM_TSTAMP_SCHED: u32 = 1;

/// One datagram, or one train, has reached a driver.
#[derive(Clone, Copy)]
pub(crate) struct Departure {
    /// The socket numbers what it builds from 0, and so also some that are then refused.
    pub(crate) id: u32,
    /// By the wall clock.
    pub(crate) at: Duration,
}

/// How far the newest packet got before it left or had to wait. Each device that it comes to reports it.
#[derive(Default)]
pub(crate) struct Trail {
    is_kept: bool,
    newest: Option<u32>,
    devices: u8,
    has_left: bool,
    /// The most devices that any packet has passed, and whether any has left.
    most_devices: u8,
    has_any_left: bool,
}

impl Trail {
    /// Whether packets leave by the last of exactly so many devices, and the newest has come to that one.
    /// One that waits for ARP, or in a queue of its own, has passed fewer or more.
    pub(crate) fn ends_after(&self, devices: u8) -> bool {
        self.has_any_left && self.most_devices == devices && self.devices == devices
    }

    pub(crate) fn forget(&mut self) {
        *self = Self { is_kept: self.is_kept, ..Self::default() };
    }

    fn note_device(&mut self, id: u32) {
        if self.newest.is_none_or(|newest| id.wrapping_sub(newest) as i32 > 0) {
            (self.newest, self.devices, self.has_left) = (Some(id), 0, false);
        }
        // Beyond a veth it goes on to the devices of other namespaces.
        if self.newest == Some(id) && !self.has_left {
            self.devices = self.devices.saturating_add(1);
            self.most_devices = self.most_devices.max(self.devices);
        }
    }

    fn note_departure(&mut self, id: u32) {
        self.has_left |= self.newest == Some(id);
        self.has_any_left = true;
    }
}

/// The two control messages of a report.
#[repr(C)]
struct Report {
    times_header: libc::cmsghdr,
    times: [libc::timespec; 3],
    error_header: libc::cmsghdr,
    error: libc::sock_extended_err,
    offender: libc::sockaddr_in,
}

/// Room for one batch of reports.
pub(crate) struct DepartureReader {
    reports: Box<[Report; BATCH]>,
    messages: Box<[libc::mmsghdr; BATCH]>,
    /// So many unread reports are sure to fit in the socket.
    capacity: usize,
    pub(crate) trail: Trail,
}

// SAFETY: the pointers are followed only by the kernel, during a call that borrows what they point to.
unsafe impl Send for DepartureReader {}

impl DepartureReader {
    /// Asks for a report of all that the socket sends from now on.
    pub(crate) fn start(socket: &Socket) -> io::Result<Self> {
        setsockopt(socket, sockopt::Timestamping, &REPORTS)?;
        // SAFETY: these are C structures of integers and pointers, valid when zeroed.
        let (reports, messages) = unsafe { (Box::new(mem::zeroed()), Box::new(mem::zeroed())) };
        Ok(Self { reports, messages, capacity: socket.recv_buffer_size()? / BYTES_PER_REPORT, trail: Trail::default() })
    }

    /// Says whether to keep the [`Trail`], which costs a report for each device that a packet passes.
    pub(crate) fn trace(&mut self, socket: &Socket, is_wanted: bool) {
        if self.trail.is_kept != is_wanted {
            let devices = Flag::from_bits_retain(if is_wanted { libc::SOF_TIMESTAMPING_TX_SCHED } else { 0 });
            _ = setsockopt(socket, sockopt::Timestamping, &(REPORTS | devices));
            self.trail = Trail { is_kept: is_wanted, ..Trail::default() };
        }
    }

    /// Reads every report that waits. Says whether there was room for all since the last call.
    pub(crate) fn read(&mut self, socket: &Socket, mut take: impl FnMut(Departure)) -> bool {
        let mut total = 0;
        loop {
            for (message, report) in self.messages.iter_mut().zip(self.reports.iter_mut()) {
                message.msg_hdr.msg_control = ptr::from_mut(report).cast();
                message.msg_hdr.msg_controllen = size_of::<Report>() as _;
            }
            let (messages, flags) = (self.messages.as_mut_ptr(), libc::MSG_ERRQUEUE);
            // SAFETY: each header points only at its own report, which is exclusively borrowed with `self`.
            let outcome =
                unsafe { libc::recvmmsg(socket.as_raw_fd(), messages, BATCH as _, flags as _, ptr::null_mut()) };
            let count = outcome.max(0) as usize;
            for Report { times_header, times: [time, ..], error, .. } in &self.reports[..count] {
                // The socket's errors come the same way.
                if (times_header.cmsg_level, times_header.cmsg_type) != (libc::SOL_SOCKET, libc::SCM_TIMESTAMPING) {
                    continue;
                }
                if error.ee_info == SCM_TSTAMP_SCHED {
                    self.trail.note_device(error.ee_data);
                } else {
                    self.trail.note_departure(error.ee_data);
                    take(Departure { id: error.ee_data, at: Duration::new(time.tv_sec as u64, time.tv_nsec as u32) });
                }
            }
            total += count;
            if count < BATCH {
                return total < self.capacity;
            }
        }
    }
}
