//! Request and reply as two state machines, [`Caller`] and [`Server`].
//!
//! As in `lineside-proto`, nothing here opens a socket, reads a clock or starts a thread. `docs/protocol/requests.md`
//! describes the exchange, and why each promise holds.
#![forbid(unsafe_code)]

mod answer;
mod caller;
mod pieces;
mod server;
pub mod wire;

use std::time::Duration;

use lineside_proto::wire::BASE_DATAGRAM;
use lineside_proto::{Error, Group, Settings};

pub use answer::{Answer, Reason, Reply};
pub use caller::{Arrival, CallId, Caller};
pub use server::{Delivery, Identity, Server, ServerCounters, Ticket};

/// The longest payload of a request, and of a reply.
pub const MAX_REQUEST_BYTES: usize = 64 << 10;

/// The most requests that one caller can have under way.
pub const MAX_CALLS: usize = 256;

/// Where servers announce themselves: the bus's last group, which desks do not usually join.
pub fn offers_group(settings: &Settings) -> Group {
    Settings { ttl: 2, ..settings.clone() }.publishers_group()
}

fn check_size(payload: &[u8]) -> Result<(), Error> {
    match payload.len() {
        ..=MAX_REQUEST_BYTES => Ok(()),
        bytes => Err(Error::MessageTooLarge { bytes, limit: MAX_REQUEST_BYTES }),
    }
}

/// The most of a body that one datagram carries. It fits any tunnel.
fn piece_room(settings: &Settings) -> usize {
    settings.max_datagram.min(BASE_DATAGRAM) - wire::PIECE_OVERHEAD
}

/// A request goes only to a server that has answered this lately, so that an outage seldom leaves an answer unknown.
const FRESH_FOR: Duration = ms(100);

/// The longest round trip that a bus's default settings allow.
const LONGEST_USUAL_ROUND_TRIP: Duration = ms(200);

const fn ms(millis: u64) -> Duration {
    Duration::from_millis(millis)
}
