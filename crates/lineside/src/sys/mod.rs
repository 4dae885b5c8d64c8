//! System calls behind safe faces. All of the library's `unsafe` is in this module.

mod arrivals;
mod batch;
mod departures;
mod forks;
mod heap;
mod kernel;
mod memory;
pub(crate) mod netlink;
mod options;
mod poll_set;
pub(crate) mod process;
mod shared_words;
mod signals;
mod tcp;
mod threads;
mod wall_clock;

use std::io;
use std::os::fd::BorrowedFd;

use nix::sys::epoll::{Epoll, EpollCreateFlags, EpollEvent, EpollFlags};

pub(crate) use self::arrivals::{Inbox, Train};
pub(crate) use self::batch::{Outbox, Reported, Savings};
pub(crate) use self::departures::{Departure, DepartureReader};
pub(crate) use self::forks::Uninherited;
pub use self::forks::{Birthplace, PerProcess};
pub(crate) use self::heap::give_back_free_memory;
pub(crate) use self::kernel::kernel_version;
pub(crate) use self::memory::{MemoryLimit, memory_limit, memory_limits, spare_address_bytes};
pub(crate) use self::options::{
    NetworkNamespace, bound_interface, exclude_sources, interface_flags, interface_mtu, interface_name,
    is_interface_running, is_send_buffer_half_full, join_source, never_fragment, receive_buffer,
    send_multicast_through, send_unicast_through, size_receive_buffer, unsent_bytes,
};
pub(crate) use self::poll_set::PollSet;
pub(crate) use self::shared_words::SharedWords;
pub(crate) use self::signals::{HeldSignals, wait_readable};
pub(crate) use self::tcp::{defer_accept, round_trip};
pub(crate) use self::threads::{ask_for_short_slices, spawn_without_signals, yield_to_other_threads};

/// One descriptor that is readable whenever one of these is.
pub(crate) fn any_readable<const N: usize>(fds: [BorrowedFd<'_>; N]) -> io::Result<Epoll> {
    let epoll = Epoll::new(EpollCreateFlags::EPOLL_CLOEXEC)?;
    for fd in fds {
        epoll.add(fd, EpollEvent::new(EpollFlags::EPOLLIN, 0))?;
    }
    Ok(epoll)
}

/// The processor's time-stamp counter, which is read in a third of the time that a clock is.
#[inline]
pub(crate) fn cycles() -> Option<u64> {
    // SAFETY: it only reads a register, which the kernel's own clock calls read too.
    #[cfg(target_arch = "x86_64")]
    return Some(unsafe { std::arch::x86_64::_rdtsc() });
    #[cfg(not(target_arch = "x86_64"))]
    None
}

/// Asks the processor to start bringing so many bytes from the start of some memory into its cache, for writing.
#[inline(always)]
pub(crate) fn prepare_to_write<T>(memory: &[T], bytes: usize) {
    lineside_prefetch::item(memory, 0, bytes);
}
