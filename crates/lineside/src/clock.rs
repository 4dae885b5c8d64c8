//! The two things that the protocol is handed from outside: time and chance.

use std::os::fd::{AsFd, BorrowedFd};
use std::time::Duration;

use lineside_proto::Instant;
use nix::sys::timerfd::{ClockId, Expiration, TimerFd, TimerFlags, TimerSetTimeFlags};

use crate::Result;
use crate::error::Doing;

/// The host booted this long after the origin: 18 years. Instants stop at that, and publishers' births must keep their order.
const BOOTED_AFTER_NANOS: u64 = 1 << 59;

/// The monotonic clock. Setting the wall clock does not move it.
///
/// It counts time spent suspended. Otherwise a desk that woke from sleep would think its subscriptions younger than
/// they are, and skip the beginnings of streams without a notice.
pub(crate) fn now() -> Instant {
    let time = nix::time::ClockId::CLOCK_BOOTTIME.now().expect("Linux always has a monotonic clock");
    after_boot(time.tv_sec() as u64 * 1_000_000_000 + time.tv_nsec() as u64)
}

/// The time for judging ages, many times a microsecond. It is never early, and late by no more than [`Self::MARGIN`].
///
/// Reading the clock for each message would be a tenth of a desk's work. So a reading, with the margin added, serves until
/// the processor has counted as many cycles as the slowest would in that margin.
#[derive(Clone, Copy, Default)]
pub(crate) struct AgeClock {
    /// The cycles counted just before the last reading, and the time to give.
    reading: Option<(u64, Instant)>,
}

impl AgeClock {
    const MARGIN: Duration = Duration::from_micros(25);
    /// At 500 MHz.
    const CYCLES: u64 = 12_500;

    #[inline]
    pub(crate) fn now(&mut self) -> Instant {
        if lineside_proto::off(b'K') { return now(); }
        let Some(cycles) = crate::sys::cycles() else { return now() };
        match self.reading {
            Some((read_at, time)) if cycles.wrapping_sub(read_at) < Self::CYCLES => time,
            _ => self.reading.insert((cycles, now() + Self::MARGIN)).1,
        }
    }
}

/// The instant at which `CLOCK_BOOTTIME` reads so many nanoseconds.
pub(crate) fn after_boot(nanos: u64) -> Instant {
    Instant::from_nanos(nanos.saturating_add(BOOTED_AFTER_NANOS))
}

/// And what it reads at an instant.
pub(crate) fn nanos_since_boot(at: Instant) -> u64 {
    at.as_nanos().saturating_sub(BOOTED_AFTER_NANOS)
}

/// The same for all processes that share that clock: those of one boot, and of one time namespace.
pub(crate) fn boot_id() -> Option<u64> {
    let uuid = std::fs::read_to_string("/proc/sys/kernel/random/boot_id").ok()?;
    let bits = u128::from_str_radix(&uuid.trim().replace('-', ""), 16).ok()?;
    Some(((bits >> 64 ^ bits) as u64).wrapping_add_signed(crate::sys::process::clock_offset_nanos("self")))
}

/// The source of an epoch and of the secrets behind it.
pub(crate) fn seed() -> Result<[u8; 32]> {
    let mut seed = [0; 32];
    getrandom::fill(&mut seed).map_err(|error| std::io::Error::other(error.to_string())).doing("get random bytes")?;
    Ok(seed)
}

/// A descriptor that is readable from a chosen instant until it is set again.
pub(crate) struct Alarm(TimerFd);

impl Alarm {
    pub(crate) fn new() -> Result<Self> {
        let flags = TimerFlags::TFD_CLOEXEC | TimerFlags::TFD_NONBLOCK;
        TimerFd::new(ClockId::CLOCK_BOOTTIME, flags).map(Self).doing("create a timer")
    }

    pub(crate) fn clear(&self) {
        self.0.unset().expect("an open timer can be stopped");
    }

    /// Makes it unreadable until it next goes off. Unlike `clear`, this cannot undo another thread's `set`.
    pub(crate) fn acknowledge(&self) {
        _ = self.0.wait();
    }

    pub(crate) fn set(&self, at: Instant) {
        // To the kernel, zero means never.
        let at = Duration::from_nanos(nanos_since_boot(at).max(1));
        self.0
            .set(Expiration::OneShot(at.into()), TimerSetTimeFlags::TFD_TIMER_ABSTIME)
            .expect("an open timer accepts any instant");
    }
}

impl AsFd for Alarm {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.0.as_fd()
    }
}

#[cfg(test)]
mod tests {
    use std::net::SocketAddrV4;

    use lineside_proto::{Publisher, Settings, Subscriber};

    use super::*;

    #[test]
    fn the_time_for_ages_is_never_early_and_at_most_its_margin_late() {
        let mut clock = AgeClock::default();
        for round in 0..200_000 {
            if round % 1000 == 0 {
                std::thread::sleep(AgeClock::MARGIN);
            }
            let (before, time, after) = (now(), clock.now(), now());
            assert!(before <= time && time <= after + AgeClock::MARGIN, "{before:?} {time:?} {after:?}");
        }
    }

    #[test]
    fn a_desk_that_has_just_booted_knows_which_of_two_old_publishers_is_the_younger() {
        let (now, year, buffer) = (after_boot(1_000_000_000), Duration::from_secs(365 * 86_400), &mut [0; 1472]);
        let mut desk = Subscriber::new(Settings::default(), [0; 32], now).unwrap();
        for age in [2, 1] {
            let mut feed = Publisher::new(Settings::default(), "box", [age; 32], Instant::default()).unwrap();
            feed.mark_complete();
            while let Some(sent) = feed.poll_transmit(Instant::default() + year * age.into(), buffer) {
                desk.handle_datagram(now, SocketAddrV4::new([192, 0, 2, age].into(), 1), &buffer[..sent.len]);
            }
        }
        let births = Vec::from_iter(desk.state_sources().map(|it| it.born_by()));
        assert!(births[0] < births[1], "{births:?}");
    }
}
