//! A process's one core, and what its work is charged.

use std::fmt;

use lineside_check::CpuCosts;
use lineside_proto::Instant;
use lineside_workload::{Nanos, START};

use crate::Options;

/// What work costs a simulated process, in nanoseconds of its core.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Charges {
    /// For each packet read from a socket.
    pub receive_ns: f64,
    /// For each packet sent.
    pub send_ns: f64,
    /// For each message published or delivered.
    pub message_ns: f64,
    /// For each byte that passes through repair coding.
    pub coded_byte_ns: f64,
    /// Each time that an idle process is woken, by a packet or a timer. A busy one never pays it.
    pub wake_ns: f64,
}

impl Default for Charges {
    /// The cost of coding is that of `lineside-field` with AVX2.
    fn default() -> Self {
        Self { receive_ns: 2000.0, send_ns: 3000.0, message_ns: 100.0, coded_byte_ns: 0.04, wake_ns: 0.0 }
    }
}

impl From<Charges> for CpuCosts {
    fn from(Charges { receive_ns, send_ns, message_ns, .. }: Charges) -> Self {
        Self { receive_ns, send_ns, message_ns }
    }
}

impl fmt::Display for Charges {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let [receive, send, message] = [self.receive_ns, self.send_ns, self.message_ns].map(|ns| ns / 1e3);
        let coded = self.coded_byte_ns;
        write!(
            f,
            "{receive} µs a packet received, {send} µs a packet sent, {message} µs a message, {coded} ns a byte coded"
        )?;
        if self.wake_ns > 0.0 {
            write!(f, ", {} µs to wake", self.wake_ns / 1e3)?;
        }
        Ok(())
    }
}

pub(super) struct Cpu {
    /// When the work begun so far is finished.
    pub now: Nanos,
    pub busy: Nanos,
    /// What the host's monotonic clock reads at the start of the run. No two hosts agree.
    origin: u64,
    timer_tick: u64,
    pub receive: Nanos,
    pub send: Nanos,
    pub message: Nanos,
    pub wake: Nanos,
    coded_byte_ns: f64,
    coded_bytes: u64,
}

impl Cpu {
    pub fn new(&Options { charges, timer_tick, .. }: &Options, origin: u64) -> Self {
        let timer_tick = timer_tick.max(0) as u64;
        let [receive, send, message] = [charges.receive_ns, charges.send_ns, charges.message_ns].map(|ns| ns as Nanos);
        let (wake, coded_byte_ns) = (charges.wake_ns as Nanos, charges.coded_byte_ns);
        Self { now: START, busy: 0, origin, timer_tick, receive, send, message, wake, coded_byte_ns, coded_bytes: 0 }
    }

    #[inline]
    pub fn charge(&mut self, cost: Nanos) {
        self.now += cost;
        self.busy += cost;
    }

    /// Charges for the rise in the protocol's counter, which a new life takes back to zero.
    #[inline]
    pub fn charge_coding(&mut self, coded_bytes: u64) {
        if coded_bytes != self.coded_bytes {
            self.charge((coded_bytes.saturating_sub(self.coded_bytes) as f64 * self.coded_byte_ns).round() as Nanos);
            self.coded_bytes = coded_bytes;
        }
    }

    #[inline]
    pub fn instant(&self) -> Instant {
        Instant::from_nanos(self.origin + (self.now - START) as u64)
    }

    /// When a process that sleeps until `deadline` wakes.
    #[inline]
    pub fn wake_for(&self, deadline: Instant) -> Nanos {
        let is_rounded = self.timer_tick > 0 && deadline > self.instant();
        let tick = is_rounded.then(|| deadline.as_nanos().checked_next_multiple_of(self.timer_tick)).flatten();
        Nanos::try_from(tick.unwrap_or(deadline.as_nanos()).saturating_sub(self.origin)).unwrap_or(Nanos::MAX) + START
    }
}
