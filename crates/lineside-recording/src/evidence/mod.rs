//! What shows that a period of a recording is complete.
//!
//! A writer vouches for all the time that it has written past, except where a *doubt* stands. So a period is complete if the
//! recording covers it with no hole, and no doubt about a wanted topic touches it.
//!
//! - [`Doubts`] follows the doubts that stand. Most follow from the recorded notices.
//! - A [`Lookout`] finds those that only a recorder can know of, and has them written as [`Note`]s.
//! - The `judge` gives the [`Verdict`] on a period. It is the only place that does, for files, archives and audit logs.

mod doubts;
mod judge;
mod lookout;
mod note;

use std::time::Duration;

pub(crate) use self::doubts::is_still_wanted;
pub use self::doubts::{Doubt, Doubts};
pub(crate) use self::judge::Judge;
pub use self::judge::{Flaw, Verdict};
pub use self::lookout::{Lookout, Surroundings};
pub use self::note::{Cause, Note};

/// A recorder that is running takes a turn five times as often.
pub(crate) const LONGEST_TURN: Duration = Duration::from_secs(1);
