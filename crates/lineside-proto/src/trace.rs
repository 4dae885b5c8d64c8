//! For tools that watch the wire and want to relate NAKs to the packets that caused them.

use crate::wire::{Body, Packet};
use crate::{Epoch, Group};

/// Names one data packet of one lane.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct LanePacket {
    /// The lane's publisher.
    pub epoch: Epoch,
    /// The lane's group.
    pub group: Group,
    /// The packet's number on the lane.
    pub number: u64,
}

/// Which packet this is, if it is the first transmission of data.
pub fn data_packet(bytes: &[u8]) -> Option<LanePacket> {
    match Packet::parse(bytes).ok()? {
        Packet { epoch, body: Body::Data(data) } => {
            Some(LanePacket { epoch, group: data.lane.group, number: data.lane.number })
        }
        _ => None,
    }
}

/// The packets that a NAK says are missing. Empty for anything else.
pub fn nak_targets(bytes: &[u8]) -> Vec<LanePacket> {
    match Packet::parse(bytes) {
        Ok(Packet { epoch, body: Body::Nak(nak) }) => {
            nak.missing.map(|number| LanePacket { epoch, group: nak.group, number }).collect()
        }
        _ => Vec::new(),
    }
}
