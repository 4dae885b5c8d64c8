//! How many NAKs a publisher hears for a data packet that died on its own link, and so was missed by everyone.

use std::collections::BTreeMap;

use lineside_proto::trace::{self, LanePacket};

#[derive(Default)]
pub(super) struct SharedLosses(BTreeMap<LanePacket, u32>);

impl SharedLosses {
    pub fn note_lost(&mut self, bytes: &[u8]) {
        self.0.extend(trace::data_packet(bytes).map(|packet| (packet, 0)));
    }

    pub fn count_nak(&mut self, bytes: &[u8]) {
        if self.0.is_empty() {
            return;
        }
        for packet in trace::nak_targets(bytes) {
            self.0.entry(packet).and_modify(|naks| *naks += 1);
        }
    }

    pub fn naks_for_each(&self) -> impl Iterator<Item = u32> {
        self.0.values().copied()
    }
}
