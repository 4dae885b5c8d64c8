//! Packets and bytes, counted by their purpose.

use lineside_check::Flow;
use lineside_proto::Purpose;

/// In the order of the protocol's declaration.
pub(crate) const PURPOSES: [lineside_check::Purpose; 9] = {
    use lineside_check::Purpose::*;
    [Data, Parity, Repair, Probe, Nak, Fetch, CatchUp, Control, Copy]
};

pub(crate) fn checker_purpose(purpose: Purpose) -> lineside_check::Purpose {
    PURPOSES[purpose as usize]
}

/// Packets and wire bytes, by purpose.
#[derive(Clone, Debug, Default)]
pub struct Traffic(pub(crate) [Flow; PURPOSES.len()]);

impl Traffic {
    /// The part that had one purpose.
    pub fn of(&self, purpose: Purpose) -> Flow {
        self.0[purpose as usize]
    }

    /// Of all purposes together.
    pub fn total(&self) -> Flow {
        Flow {
            packets: self.0.iter().map(|flow| flow.packets).sum(),
            bytes: self.0.iter().map(|flow| flow.bytes).sum(),
        }
    }

    #[inline]
    pub(crate) fn add(&mut self, purpose: Purpose, wire_bytes: u32) {
        let flow = &mut self.0[purpose as usize];
        flow.packets += 1;
        flow.bytes += u64::from(wire_bytes);
    }

    pub(crate) fn add_rise(&mut self, before: &Self, after: &Self) {
        for (flow, (before, after)) in self.0.iter_mut().zip(before.0.iter().zip(&after.0)) {
            flow.packets += after.packets - before.packets;
            flow.bytes += after.bytes - before.bytes;
        }
    }
}
