//! Judges what an application reads of a feed against the true log of its source.
//!
//! The rules share no logic with the merge, and excuse no scenario. [`Accounts`] has those that need no clock, and
//! [`Judge`] adds the rest. Two sets of tests use them:
//!
//! - `lineside-merge/tests/oracle` judges the merge alone, and sees all its events.
//! - `lineside-state/tests/scenes/members` judges the whole protocol, and sees only what an application does. That is
//!   not told where a subscription starts, so it is held to the latest start that would have been right.

#![allow(missing_docs, reason = "only tests use it, and whatever needs explaining has a comment")]

mod accounts;
mod item;
mod judge;
mod rule;
mod source;

pub use accounts::{Account, Accounts, Subscription};
pub use item::{About, Item, Request};
pub use judge::{Entitlement, Judge, View};
pub use rule::{Breach, Rule, Verdict};
pub use source::{Body, Entry, Keys, Name, Scale, Source, Tick, apply};
