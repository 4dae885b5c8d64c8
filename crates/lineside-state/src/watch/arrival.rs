//! What a stream tells the arbiter of a topic that it shares.

use std::hash::BuildHasher;

use rustc_hash::FxBuildHasher;

use super::dates::Span;
use super::replica::Value;

/// A put, without its bytes. Two values with one digest can sway only which of them is given as disputed.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub(super) struct Put {
    pub digest: u64,
    pub date: Span,
}

impl Put {
    pub fn of(value: &Value) -> Self {
        Self { digest: FxBuildHasher.hash_one(&value.bytes), date: value.date }
    }
}

/// A change of a key that a stream has just taken in.
#[derive(Debug, Clone, Copy)]
pub(super) struct Arrival {
    /// What it replaced.
    pub before: Option<Put>,
    pub date: Span,
}
