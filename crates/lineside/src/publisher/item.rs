//! What one call publishes, and the payload that it becomes.

use lineside_proto::member::NUMBER_BYTES;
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

    /// The length of its payload, unless it cannot have one.
    #[inline]
    pub(super) fn check(self) -> Result<usize, Error> {
        let (bytes, numbering) = match self.content {
            Content::Message(payload) => (payload.len(), NUMBER_BYTES),
            Content::Change(change) => (change.check()?, Change::numbering(0).len()),
        };
        let numbering = self.number.map_or(0, |_| numbering);
        let limit = MAX_MESSAGE_BYTES - numbering;
        if bytes > limit { Err(Error::MessageTooLarge { bytes, limit }) } else { Ok(bytes + numbering) }
    }

    #[inline]
    pub(super) fn write(self, payload: &mut Vec<u8>) {
        match self.content {
            Content::Message(bytes) => {
                self.number.into_iter().for_each(|number| payload.extend_from_slice(&number.to_le_bytes()));
                payload.extend_from_slice(bytes);
            }
            Content::Change(change) => {
                self.number.into_iter().for_each(|number| payload.extend_from_slice(&Change::numbering(number)));
                change.write(payload);
            }
        }
    }
}
