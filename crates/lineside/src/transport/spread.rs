//! Giving a busy subscriber several receive buffers, so that it loses nothing in a stall.
//!
//! The kernel limits each socket's buffer, and 4 MiB last a full desk for 32 ms. So the sockets that hold its memberships
//! are bound to the bus's port, and each receives only its own groups. That costs about a microsecond a packet, so a
//! subscriber does it only while one buffer is too little.

use std::io;
use std::net::{Ipv4Addr, SocketAddrV4};
use std::os::fd::{AsFd, BorrowedFd};
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::sync::{Arc, Mutex, PoisonError, Weak};
use std::time::Duration;

use lineside_proto::Instant;
use nix::sys::epoll::{Epoll, EpollEvent, EpollFlags};
use nix::sys::eventfd::{EfdFlags, EventFd};
use nix::sys::socket::{setsockopt, sockopt};
use socket2::Socket;

use super::filter;
use crate::Config;
use crate::sys::{self, Uninherited};

/// What Linux charges a socket for a full datagram.
pub(crate) const DATAGRAM_CHARGE_BYTES: u64 = 2304;

/// The buffers should last for a stall of this length.
const STALL: Duration = Duration::from_millis(250);

/// Groups differ in their rates, so the busiest socket gets up to so many times the mean.
const UNEVENNESS: f64 = 2.0;

/// In datagrams a second. A subscriber that gets fewer is woken for each, and would pay for every socket each time.
const LEAST_RATE: f64 = 8000.0;

/// It goes back to one socket when its rate has been under a part of what called for more, for so long.
const CALM_PART: f64 = 0.5;
const CALM_FOR: Duration = Duration::from_secs(30);

/// It asks for no more sockets than the first, and its groups may need the second. The kernel searches them all for each packet.
const MOST_WANTED: usize = 16;
const MOST_NEEDED: usize = 32;

/// The default of `net.ipv4.igmp_max_memberships`.
const GROUPS_PER_SOCKET: usize = 20;

/// Fewer groups than this are the control group, the beacons' and a lane or two, which no number of sockets would divide.
const FEWEST_GROUPS: usize = 6;

pub(super) type SharedSocket = Arc<Uninherited<Socket>>;

/// The sizes of buffers, as they are asked for. The kernel allows twice as much, to cover its own bookkeeping.
#[derive(Clone, Copy)]
pub(super) struct Buffers {
    pub(super) each_bytes: usize,
    pub(super) all_bytes: usize,
}

impl Buffers {
    pub(super) fn new(config: &Config, granted_bytes: usize) -> Self {
        Self { each_bytes: granted_bytes, all_bytes: (config.held_bytes / 8).min(most_in_cgroup()) }
    }
}

/// The most that a process should ask for to receive groups. The desks of one cgroup may all stall together.
pub(super) fn most_in_cgroup() -> usize {
    sys::memory_limits().into_iter().filter(|it| it.is_shared).map(|it| it.bytes / 64).min().unwrap_or(usize::MAX)
}

/// Decides how many sockets a subscriber should read.
pub(super) struct Demand {
    pub(super) buffers: Buffers,
    /// That have come from groups since the last review.
    pub(super) datagrams: usize,
    reviewed_at: Instant,
    busy_at: Instant,
    sockets: usize,
}

impl Demand {
    pub(super) fn new(now: Instant, buffers: Buffers) -> Self {
        Self { buffers, datagrams: 0, reviewed_at: now, busy_at: now, sockets: 1 }
    }

    /// Returns the number of sockets, if that should change. Each change joins every group again, so it is by big steps.
    pub(super) fn review(&mut self, now: Instant, groups: usize) -> Option<usize> {
        let elapsed = now - std::mem::replace(&mut self.reviewed_at, now);
        let rate = std::mem::take(&mut self.datagrams) as f64 / elapsed.max(STALL).as_secs_f64();
        let Buffers { each_bytes, all_bytes } = self.buffers;
        let rate_for_one = (2 * each_bytes) as f64 / DATAGRAM_CHARGE_BYTES as f64 / STALL.as_secs_f64();
        let (busy_rate, affordable) = (rate_for_one.max(LEAST_RATE), all_bytes / each_bytes.max(1));
        if rate >= busy_rate * CALM_PART {
            self.busy_at = now;
        }
        let can_spread = (FEWEST_GROUPS..=affordable.min(MOST_NEEDED) * GROUPS_PER_SOCKET).contains(&groups);
        let most = MOST_WANTED.min(affordable).min(groups);
        let wanted = ((rate / rate_for_one * UNEVENNESS).ceil() as usize).next_power_of_two().min(most);
        let sockets = match self.sockets {
            _ if now - self.busy_at >= CALM_FOR => 1,
            sockets if rate > busy_rate && can_spread && wanted >= sockets * 3 / 2 => wanted,
            sockets => sockets,
        };
        (std::mem::replace(&mut self.sockets, sockets) != sockets).then_some(sockets)
    }
}

/// The sockets that receive in place of the usual one. The thread that joins groups provides them, and another reads them.
pub(super) struct Spread {
    port: u16,
    buffers: Buffers,
    /// The socket that receives every group otherwise.
    usual: Weak<Uninherited<Socket>>,
    readable: Epoll,
    /// It is in `readable`, and is set when there is something to read that no socket shows.
    nudge: EventFd,
    /// Absent while the usual socket is in use.
    sockets: Mutex<Option<Vec<SharedSocket>>>,
    version: AtomicU64,
}

impl Spread {
    pub(super) fn new(port: u16, buffers: Buffers, usual: &SharedSocket, readable: &Epoll) -> io::Result<Self> {
        let nudge = EventFd::from_flags(EfdFlags::EFD_CLOEXEC | EfdFlags::EFD_NONBLOCK)?;
        readable.add(&nudge, EpollEvent::new(EpollFlags::EPOLLIN, 0))?;
        let (usual, readable) = (Arc::downgrade(usual), Epoll(readable.0.try_clone()?));
        Ok(Self { port, buffers, usual, readable, nudge, sockets: Mutex::new(None), version: 0.into() })
    }

    /// Does all that can be done before a socket is [bound](Self::bind).
    pub(super) fn prepare(&self, socket: &Socket) -> io::Result<()> {
        socket.set_nonblocking(true)?;
        socket.set_reuse_address(true)?;
        socket.set_multicast_all_v4(false)?;
        setsockopt(socket, sockopt::ReceiveTimestampns, &true)?;
        // Where filters are not to be had, the usual socket passes unicast too.
        _ = socket.attach_filter(&filter::passing_multicast());
        Ok(self.readable.add(socket, EpollEvent::new(EpollFlags::EPOLLIN, 0))?)
    }

    /// From now on it receives the groups that it holds.
    pub(super) fn bind(&self, socket: &Socket) -> io::Result<()> {
        sys::size_receive_buffer(socket, self.buffers.each_bytes)?;
        socket.bind(&SocketAddrV4::new(Ipv4Addr::UNSPECIFIED, self.port).into())
    }

    /// Has these sockets read, or with none, the usual one.
    pub(super) fn set_sockets(&self, sockets: Option<Vec<SharedSocket>>) {
        self.usual.upgrade().into_iter().for_each(|usual| _ = usual.set_multicast_all_v4(sockets.is_none()));
        let Buffers { each_bytes, all_bytes } = self.buffers;
        for sockets in sockets.iter().filter(|it| it.len() * each_bytes > all_bytes) {
            sockets.iter().for_each(|it| _ = sys::size_receive_buffer(it, all_bytes / sockets.len()));
        }
        *self.sockets.lock().unwrap_or_else(PoisonError::into_inner) = sockets;
        self.version.fetch_add(1, SeqCst);
        self.nudge();
    }

    pub(super) fn sockets(&self) -> Option<Vec<SharedSocket>> {
        self.sockets.lock().unwrap_or_else(PoisonError::into_inner).clone()
    }

    /// It changes after the sockets do.
    pub(super) fn version(&self) -> u64 {
        self.version.load(SeqCst)
    }

    /// The child of a fork may hold it open, and so keep it watched.
    pub(super) fn stop_watching(&self, socket: impl AsFd) {
        _ = self.readable.delete(socket);
    }

    pub(super) fn nudge(&self) {
        _ = self.nudge.write(1);
    }

    pub(super) fn end_nudge(&self) {
        _ = self.nudge.read();
    }

    pub(super) fn nudges(&self) -> BorrowedFd<'_> {
        self.nudge.as_fd()
    }
}

impl Drop for Spread {
    fn drop(&mut self) {
        self.stop_watching(self.nudges());
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MIB: usize = 1 << 20;

    /// The number of sockets after each second, with so many datagrams in it.
    fn sockets_after(each_bytes: usize, all_bytes: usize, groups: usize, rates: &[usize]) -> Vec<usize> {
        let mut demand = Demand::new(Instant::default(), Buffers { each_bytes, all_bytes });
        Vec::from_iter((1..).zip(rates).map(|(second, &rate)| {
            demand.datagrams = rate;
            demand.review(Instant::default() + Duration::from_secs(second), groups);
            demand.sockets
        }))
    }

    #[test]
    fn only_a_busy_subscriber_whose_buffer_would_not_last_a_stall_has_more_than_one_socket() {
        assert_eq!(sockets_after(4 * MIB, 256 * MIB, 130, &[400, 14_000, 20_000, 25_000, 115_000]), [1, 1, 4, 4, 16]);
        assert_eq!(sockets_after(212_992, 256 * MIB, 130, &[400, 7000, 9000]), [1, 1, 16]);
        assert_eq!(sockets_after(64 * MIB, 256 * MIB, 130, &[115_000]), [1]);
    }

    #[test]
    fn it_keeps_to_its_memory_and_to_one_socket_if_its_groups_are_too_few_or_too_many() {
        let sockets = |all_bytes, groups| sockets_after(4 * MIB, all_bytes, groups, &[115_000])[0];
        assert_eq!([(32, 130), (16, 130), (4, 10)].map(|(mib, groups)| sockets(mib * MIB, groups)), [8, 1, 1]);
        assert_eq!([3, 10, 640, 641].map(|groups| sockets(256 * MIB, groups)), [1, 10, 16, 1]);
    }

    #[test]
    fn it_goes_back_to_one_socket_after_a_long_calm_and_not_in_a_lull() {
        let rates = [&[115_000][..], &[0; 29], &[10_000], &[0; 30]].concat();
        assert_eq!(sockets_after(4 * MIB, 256 * MIB, 130, &rates), [&[16; 60][..], &[1]].concat());
    }
}
