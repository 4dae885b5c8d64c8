//! What one call publishes, and the payload that it becomes.

use lineside_proto::wire::Prefix;
use lineside_proto::{Error, MAX_MESSAGE_BYTES, TopicKind};
use lineside_state::Change;

#[derive(Clone, Copy)]
pub(super) struct Item<'a> {
    /// A member of a feed gives one.
    pub(super) number: Option<u64>,
    pub(super) content: Content<'a>,
}

#[derive(Clone, Copy)]
pub(super) enum Content<'a> {
    Message(&'a [u8]),
    Change(Change<'a>),
}

impl<'a> Item<'a> {
    #[inline]
    pub(super) fn message(payload: &'a [u8]) -> Self {
        Self { number: None, content: Content::Message(payload) }
    }

    #[inline]
    pub(super) fn change(key: &'a str, value: Option<&'a [u8]>) -> Self {
        Self { number: None, content: Content::Change(Change { key, value }) }
    }

    #[inline]
    pub(super) fn kind(self) -> TopicKind {
        if matches!(self.content, Content::Message(_)) { TopicKind::Plain } else { TopicKind::State }
    }

    #[inline]
    pub(super) fn is_put(self) -> bool {
        matches!(self.content, Content::Change(Change { value: Some(_), .. }))
    }

    /// The most that the protocol will put before its payload.
    #[inline]
    pub(super) fn prefix_bytes(self) -> usize {
        self.number.map_or(0, |_| Prefix::MAX_BYTES)
    }

    /// The most that it will take in the window, unless it is refused for what it is.
    #[inline]
    pub(super) fn check(self) -> Result<usize, Error> {
        let bytes = match self.content {
            Content::Message(payload) => payload.len(),
            Content::Change(change) => change.check()?,
        };
        let limit = MAX_MESSAGE_BYTES - self.prefix_bytes();
        if bytes > limit { Err(Error::MessageTooLarge { bytes, limit }) } else { Ok(bytes + self.prefix_bytes()) }
    }

    #[inline]
    pub(super) fn write(self, payload: &mut Vec<u8>) {
        match self.content {
            Content::Message(bytes) => payload.extend_from_slice(bytes),
            Content::Change(change) => change.write(payload),
        }
    }
}
