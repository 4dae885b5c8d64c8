//! Across routers a shadow has a price. Each one that is sent to is registered, joined and pruned in software, and then
//! remembered for minutes. Every desk misses a new lane's first messages while the routers build its tree, and if that
//! made them a crowd, the routers would be given a second tree to build just when they are behind.

use std::time::Duration;

use crate::time::ms;
use crate::wire::Want;

/// About what the routers and hosts say to each other over one shadow's life.
const TREE_BYTES: u64 = 16 << 10;

/// About what a slow router forwards in the time that it takes over a tree. That is the price while lanes need its time:
/// after a start, for this long for each publisher.
const BUSY_TREE_BYTES: u64 = 512 << 10;
const BUSY_FOR: Duration = ms(400);

/// The price of a shadow, to a publisher of this age among so many.
pub fn tree_bytes(uptime: Duration, publishers: usize) -> u64 {
    if uptime < BUSY_FOR * publishers as u32 { BUSY_TREE_BYTES } else { TREE_BYTES }
}

/// Whether it could cost more than that `price` to send these holes to each of so many listeners.
pub fn is_worth_a_tree(wants: impl Iterator<Item = Want>, message_bytes: u32, listeners: usize, price: u64) -> bool {
    let messages = wants.map(|want| want.until.seq.saturating_sub(want.from.seq).max(1)).fold(0, u64::saturating_add);
    messages.saturating_mul(u64::from(message_bytes.max(1)) * listeners as u64) > price
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Position, StreamId};

    #[test]
    fn a_few_messages_are_worth_a_tree_only_to_many_desks() {
        let hole = |until| [Want { stream: StreamId(0), from: Position::start_of(1), until }].into_iter();
        assert!(!is_worth_a_tree(hole(Position::start_of(4)), 240, 5, TREE_BYTES));
        assert!(is_worth_a_tree(hole(Position::start_of(4)), 240, 100, TREE_BYTES));
        assert!(is_worth_a_tree(hole(Position::END), 240, 3, TREE_BYTES));
    }
}
