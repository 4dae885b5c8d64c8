//! Who a process is, apart from the plan that it is in.

use serde::{Deserialize, Serialize};

/// A publisher or a subscriber, through all its lives.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Process {
    /// An index into [`Plan::publishers`](crate::Plan::publishers).
    Publisher(usize),
    /// An index into [`Plan::subscribers`](crate::Plan::subscribers).
    Subscriber(usize),
}
