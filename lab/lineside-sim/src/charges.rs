//! What a simulated process is charged for its work.

use std::fmt;

use lineside_check::CpuCosts;

/// What work costs a simulated process, in nanoseconds of its core.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Charges {
    /// For each packet read from a socket.
    pub receive_ns: f64,
    /// What a NAK costs a publisher on top of that.
    pub nak_ns: f64,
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
        // A `wake_ns` shows what it costs a process to be woken often. The gain in accuracy was not measured. Off so
        // that figures stay comparable with those recorded. Set it to study desks that are short of CPU. See
        // journal/simulator.md.
        Self { receive_ns: 2000.0, nak_ns: 0.0, send_ns: 3000.0, message_ns: 100.0, coded_byte_ns: 0.04, wake_ns: 0.0 }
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
        if self.nak_ns > 0.0 {
            write!(f, ", {} µs more for a NAK", self.nak_ns / 1e3)?;
        }
        if self.wake_ns > 0.0 {
            write!(f, ", {} µs to wake", self.wake_ns / 1e3)?;
        }
        Ok(())
    }
}
