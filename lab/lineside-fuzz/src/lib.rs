//! Fuzz targets. Each takes any bytes, and panics only if it has found a bug.
//!
//! Random datagrams would never get past the handshake. So for all but the parser, the input is a *script*: real
//! publishers and subscribers talk, and the script loses, repeats, reorders and edits what they say. Scripts know
//! next to nothing of the wire format, so a corpus stays useful when that changes.

mod chorus;
mod edit;
mod network;
mod rig;
mod script;
mod sealed;
mod wide;
mod witness;

use lineside_proto::trace;
use lineside_proto::wire::Packet;

use crate::script::Victim;

/// Whatever parses can be written again, no longer than it was, and then means the same.
pub fn parser(input: &[u8]) {
    _ = (trace::data_packet(input), trace::nak_targets(input));
    let Ok(packet) = Packet::parse(input) else { return };
    let mut buffer = vec![0; input.len()];
    let len = packet.body.start(packet.epoch, &mut buffer).finish();
    assert_eq!(Packet::parse(&buffer[..len]), Ok(packet));
}

/// Nothing opens but what was sealed, from where it was sealed, and that only once.
pub fn envelope(input: &[u8]) {
    sealed::run(input);
}

/// A subscriber rebuilds lost packets rightly under any loss, and survives forged data, parity and repairs.
pub fn decoder(input: &[u8]) {
    script::run(input, Victim::Decoder);
}

/// A publisher survives forged requests with valid tokens, and what its subscribers deliver stays right.
pub fn publisher(input: &[u8]) {
    script::run(input, Victim::Publisher);
}

/// A subscriber survives anything from a publisher that it has admitted, in bounded memory.
pub fn subscriber(input: &[u8]) {
    script::run(input, Victim::Subscriber);
}

/// So does one that watches state, has `peers` and no multicast, and is behind a tunnel. So does its publisher.
pub fn watcher(input: &[u8]) {
    script::run(input, Victim::Watcher);
}

/// Callers and servers survive any edit of what they say to each other.
pub fn requests(input: &[u8]) {
    lineside_calls::world::run_forged(input);
}
