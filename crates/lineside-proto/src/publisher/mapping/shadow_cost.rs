//! Across routers a shadow has a price. Each one that is sent to is registered, joined and pruned in software, and then
//! remembered for minutes. Every desk misses a new lane's first messages while the routers build its tree, and if that
//! made them a crowd, the routers would be given a second tree to build just when they are behind.

use crate::wire::Want;

/// About what the routers and hosts say to each other over one shadow's life.
const TREE_BYTES: u64 = 16 << 10;

/// Whether it could cost more than that to send these holes to each of so many listeners.
pub fn is_worth_a_tree(wants: impl Iterator<Item = Want>, message_bytes: u32, listeners: usize) -> bool {
    let messages = wants.map(|want| want.until.seq.saturating_sub(want.from.seq).max(1)).fold(0, u64::saturating_add);
    messages.saturating_mul(u64::from(message_bytes.max(1)) * listeners as u64) > TREE_BYTES
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Position, StreamId};

    #[test]
    fn a_few_messages_are_worth_a_tree_only_to_many_desks() {
        let hole = |until| [Want { stream: StreamId(0), from: Position::start_of(1), until }].into_iter();
        assert!(!is_worth_a_tree(hole(Position::start_of(4)), 240, 5));
        assert!(is_worth_a_tree(hole(Position::start_of(4)), 240, 100));
        assert!(is_worth_a_tree(hole(Position::END), 240, 3));
    }
}
