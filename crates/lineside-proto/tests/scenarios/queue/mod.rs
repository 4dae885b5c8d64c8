//! Events that wait for a slow application, while the desk's tables and subscriptions change.

mod tables;

use crate::harness::{Bus, Node};

/// Lets the application take up to so many events, unseen.
fn skip_events(bus: &mut Bus, desk: Node, count: usize) {
    bus.subscriber(desk).0.consume_events(count);
}
