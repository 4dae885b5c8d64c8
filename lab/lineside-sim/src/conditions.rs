//! What a workload file cannot say about a simulation, in the terms of `lineside-lab sim`'s flags.

use std::fmt;

use crate::{Charges, Options};

/// The machines that the processes run on. Displays as the flags that differ from their defaults.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Conditions {
    /// Multiplies what is charged for a packet.
    pub packet_cost: f64,
    /// Multiplies what is charged for a message.
    pub message_cost: f64,
    /// Multiplies what is charged for repair coding.
    pub coding_cost: f64,
    /// See [`Charges::wake_ns`].
    pub wake_us: f64,
    /// See [`Options::kernel_sockets`].
    pub kernel_sockets: bool,
    /// See [`Options::held_bytes`].
    pub held_kib: Option<usize>,
    /// See [`Options::timer_tick`].
    pub timer_tick_us: u32,
}

impl Default for Conditions {
    fn default() -> Self {
        Self {
            packet_cost: 1.0,
            message_cost: 1.0,
            coding_cost: 1.0,
            wake_us: 0.0,
            kernel_sockets: false,
            held_kib: None,
            timer_tick_us: 0,
        }
    }
}

impl Conditions {
    /// On one thread, and without limits.
    pub fn options(&self) -> Options {
        let stated = Charges::default();
        Options {
            charges: Charges {
                receive_ns: stated.receive_ns * self.packet_cost,
                nak_ns: stated.nak_ns,
                send_ns: stated.send_ns * self.packet_cost,
                message_ns: stated.message_ns * self.message_cost,
                coded_byte_ns: stated.coded_byte_ns * self.coding_cost,
                wake_ns: self.wake_us * 1e3,
            },
            kernel_sockets: self.kernel_sockets,
            held_bytes: self.held_kib.map(|kib| kib.saturating_mul(1024)),
            timer_tick: i64::from(self.timer_tick_us) * 1000,
            ..Options::default()
        }
    }
}

impl fmt::Display for Conditions {
    /// Each flag follows a space.
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let numbers = [
            ("packet-cost", self.packet_cost, 1.0),
            ("message-cost", self.message_cost, 1.0),
            ("coding-cost", self.coding_cost, 1.0),
            ("wake-us", self.wake_us, 0.0),
            ("timer-tick-us", self.timer_tick_us.into(), 0.0),
        ];
        for (flag, value, _) in numbers.into_iter().filter(|(_, value, default)| value != default) {
            write!(f, " --{flag} {value}")?;
        }
        if let Some(kib) = self.held_kib {
            write!(f, " --held-kib {kib}")?;
        }
        f.write_str(if self.kernel_sockets { " --kernel-sockets" } else { "" })
    }
}
