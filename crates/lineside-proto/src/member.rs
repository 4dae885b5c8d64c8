//! What the members of a feed have in common: how they are named, and the limits of what they publish.

use std::time::Duration;

pub use crate::wire::MAX_NUMBER;
use crate::wire::Prefix;
use crate::{Error, topic};

/// The longest message or change of a member, which leaves room for its number.
pub const MAX_MESSAGE_BYTES: usize = crate::MAX_MESSAGE_BYTES - Prefix::MAX_BYTES;

/// A member that says that it is level with its source trails it by less than this.
pub const SKEW: Duration = Duration::from_millis(250);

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
