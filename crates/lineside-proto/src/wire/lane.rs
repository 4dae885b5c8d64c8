//! Packets that carry and mend a lane.

use std::time::Duration;

use super::codec::layout;
use super::{List, Record, Tag};
use crate::Group;

layout! {
    /// Begins everything that a publisher sends on a lane.
    pub struct LaneHeader {
        /// The lane.
        pub group: Group,
        /// A data packet's own number, from 1. In anything else, the number of the lane's newest data packet.
        pub number: u64,
    }
}

layout! {
    /// A numbered packet of live messages.
    pub struct Data<'a> {
        /// Its lane and number.
        pub lane: LaneHeader,
        /// The messages.
        pub records: List<'a, Record<'a>>,
    }
}

layout! {
    /// A negative acknowledgement, sent to the publisher alone.
    pub struct Nak<'a> {
        /// From the publisher's welcome.
        pub token: Tag,
        /// The lane.
        pub group: Group,
        /// The sender's round trip: repairs younger than this had not reached it.
        pub round_trip: Duration,
        /// The numbers of the missing packets, ascending.
        pub missing: List<'a, u64>,
    }
}
