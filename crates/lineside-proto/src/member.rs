//! What the members of a feed have in common: how they are named, and how they number what they publish.

use std::time::Duration;

use xxhash_rust::xxh3::xxh3_64;

use crate::wire::{Prefix, Tag};
use crate::{Error, topic};

/// The longest message or change of a member, which leaves room for its number.
pub const MAX_MESSAGE_BYTES: usize = crate::MAX_MESSAGE_BYTES - Prefix::MAX_BYTES;

/// What a number adds to a message.
pub const NUMBER_BYTES: usize = 8;

/// The highest number or run, which a signed integer can hold too.
pub const MAX_NUMBER: u64 = i64::MAX as u64;

/// A member that says that it is level with its source trails it by less than this.
pub const SKEW: Duration = Duration::from_millis(250);

/// Which life of its name a member's topic is. A name has a new life each time that the source retires it and uses it again.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Placing {
    /// That cannot be told yet.
    Unknown,
    /// One that has ended.
    Past,
    /// The present one.
    In {
        /// It is higher for each later life.
        life: u64,
        /// A member for which this is higher may have begun its numbers again.
        numbering: u32,
    },
}

/// The publisher's name of a feed's member.
pub fn name(feed: &str, member: &str) -> Result<String, Error> {
    topic::check_name(feed).and(topic::check_name(member))?;
    if member.contains('/') {
        return Err(Error::BadName { name: member.to_owned(), reason: "a member's name cannot contain `/`" });
    }
    let name = format!("{feed}/{member}");
    topic::check_name(&name).map(|()| name)
}

/// The feed that a publisher of this name belongs to, if it is a member.
pub fn feed_of(name: &str) -> Option<&str> {
    name.rsplit_once('/').map(|it| it.0).filter(|it| !it.is_empty())
}

/// What stands for a member's name in another's heartbeat.
pub fn tag(name: &str) -> Tag {
    Tag(xxh3_64(name.as_bytes()))
}

/// A payload's number, and the rest of it.
#[inline]
pub fn split_number(payload: &[u8]) -> Option<(u64, &[u8])> {
    let (number, rest) = payload.split_first_chunk()?;
    Some((u64::from_le_bytes(*number), rest)).filter(|it| it.0 <= MAX_NUMBER)
}
