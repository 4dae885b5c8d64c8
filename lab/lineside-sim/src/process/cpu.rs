//! A process's one core, and its clock.

use lineside_proto::Instant;
use lineside_workload::{Nanos, START};

use crate::{Options, Slowdown};

/// `recvmmsg` takes about 840 ns of the 2,000 that a packet is charged by default.
const KERNELS_PART_OF_RECEIVE: f64 = 0.4;

pub(super) struct Cpu {
    /// When the work begun so far is finished.
    pub now: Nanos,
    pub busy: Nanos,
    /// What the host's monotonic clock reads at the start of the run. No two hosts agree.
    origin: u64,
    timer_tick: u64,
    pub receive: Nanos,
    /// The part of that which is the kernel's, and is paid when a packet is read ahead.
    pub read: Nanos,
    pub nak: Nanos,
    pub send: Nanos,
    pub message: Nanos,
    pub wake: Nanos,
    coded_byte_ns: f64,
    coded_bytes: u64,
    slowdown: Option<Slowdown>,
}

impl Cpu {
    pub fn new(&Options { charges, timer_tick, slowdown, .. }: &Options, name: &str, origin: u64) -> Self {
        let timer_tick = timer_tick.max(0) as u64;
        let [receive, send, message] = [charges.receive_ns, charges.send_ns, charges.message_ns].map(|ns| ns as Nanos);
        let (wake, coded_byte_ns) = (charges.wake_ns as Nanos, charges.coded_byte_ns);
        let read = (charges.receive_ns * KERNELS_PART_OF_RECEIVE) as Nanos;
        Self {
            now: START,
            busy: 0,
            origin,
            timer_tick,
            receive,
            read,
            nak: charges.nak_ns as Nanos,
            send,
            message,
            wake,
            coded_byte_ns,
            coded_bytes: 0,
            slowdown: slowdown.filter(|it| name.starts_with(it.group)),
        }
    }

    #[inline]
    pub fn charge(&mut self, cost: Nanos) {
        let slowdown = self.slowdown.as_ref().filter(|it| it.span.contains(self.now));
        let cost = slowdown.map_or(cost, |it| (cost as f64 * it.factor) as Nanos);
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
