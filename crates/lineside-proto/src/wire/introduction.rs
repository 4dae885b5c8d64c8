//! The beginning of a heartbeat, and a knock. These are the same in every wire format, so that each can tell who speaks another.

use super::malformed::{HAS_SECTIONS, MAGIC};
use super::{Knock, Reader, Tag, unicast};
use crate::{Epoch, topic};

const HEARTBEAT: u8 = 16;
pub(super) const KNOCK: u8 = 24;
const GREETING: u8 = 25;

/// Every knock bears this version. That format answers no other, and later ones answer any.
pub(super) const KNOCK_VERSION: u8 = 6;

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
        if kind & HAS_SECTIONS != 0 {
            reader.get::<&[u8]>().ok()?;
        }
        let (bus, name) = (reader.get().ok()?, reader.get().ok()?);
        let is_one =
            matches!(kind & !(unicast::COPY | HAS_SECTIONS), HEARTBEAT | GREETING) && topic::check_name(name).is_ok();
        is_one.then_some(Self { format, epoch: Epoch(epoch), bus, name })
    }
}

impl<'a> Knock<'a> {
    /// Reads a knock of whatever format. The greeting that answers it introduces us.
    pub(crate) fn of_any_format(bytes: &'a [u8]) -> Option<Self> {
        let &[MAGIC, _, KNOCK, ref rest @ ..] = bytes else { return None };
        let mut reader = Reader(rest);
        let _epoch: Tag = reader.get().ok()?;
        reader.get().ok()
    }
}
