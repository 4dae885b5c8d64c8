//! The beginning of a heartbeat, which is the same in every wire format, so that each can tell who speaks another.

use super::malformed::{EXTENDED, MAGIC};
use super::{Reader, Tag, unicast};
use crate::{Epoch, topic};

const HEARTBEAT: u8 = 16;
const GREETING: u8 = 25;

/// Who sent a heartbeat or a greeting, of whatever format.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Introduction<'a> {
    /// The wire format.
    pub format: u8,
    /// The publisher's life.
    pub epoch: Epoch,
    /// The hash of the bus's name. No stray datagram has the right one by chance.
    pub bus: Tag,
    /// The publisher's name.
    pub name: &'a str,
}

impl<'a> Introduction<'a> {
    /// Any other datagram has none.
    pub fn parse(bytes: &'a [u8]) -> Option<Self> {
        let &[MAGIC, format, kind, ref rest @ ..] = bytes else { return None };
        let mut reader = Reader(rest);
        let Tag(epoch) = reader.get().ok()?;
        if kind & EXTENDED != 0 {
            reader.get::<&[u8]>().ok()?;
        }
        let (bus, name) = (reader.get().ok()?, reader.get().ok()?);
        let is_one =
            matches!(kind & !(unicast::COPY | EXTENDED), HEARTBEAT | GREETING) && topic::check_name(name).is_ok();
        is_one.then_some(Self { format, epoch: Epoch(epoch), bus, name })
    }
}
