//! One publisher's heartbeat, in brief, inside another's.

use std::net::SocketAddrV4;
use std::time::Duration;

use super::{Digest, Reader, Tag, layout};

layout! {
    /// What a subscriber needs of a heartbeat that it may have lost.
    pub struct Forwarded<'a> {
        /// Its sender.
        pub epoch: Tag,
        /// Where it came from.
        pub address: SocketAddrV4,
        /// When that sent it. It was open then.
        pub uptime: Duration,
        /// As in the heartbeat.
        pub topics: u32,
        /// Its digest. Few subscribers need that, so it is left undecoded.
        pub digest: &'a [u8],
    }
}

impl<'a> Forwarded<'a> {
    /// Absent if it is malformed.
    pub fn digest(&self) -> Option<Digest<'a>> {
        Reader(self.digest).get().ok()
    }
}
