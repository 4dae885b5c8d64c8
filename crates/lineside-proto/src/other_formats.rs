//! The publishers on this bus that speak another wire format. Only their names can be read, so they may have any topic.

use std::collections::BTreeMap;
use std::net::SocketAddrV4;
use std::time::Duration;

use crate::wire::{Foreigner, Introduction, Tag, VERSION};
use crate::{Epoch, Instant, Settings, topic};

/// They cannot be asked to prove themselves. While so many are known, one more would change nothing but a list.
const MOST_KNOWN: usize = 256;

/// One life of a publisher that speaks another wire format.
#[derive(Debug, Clone, PartialEq, Eq)]
#[non_exhaustive]
pub struct OtherFormat {
    /// Its name.
    pub name: String,
    /// Its epoch.
    pub epoch: Epoch,
    /// Where its heartbeats come from.
    pub address: SocketAddrV4,
    /// The format that it speaks.
    pub format: u8,
    /// When its first heartbeat came.
    pub first_heard_at: Instant,
    unheard_for: Duration,
}

#[derive(Debug)]
pub(crate) struct OtherFormats {
    bus: Tag,
    forget_after: Duration,
    known: BTreeMap<Epoch, OtherFormat>,
}

impl OtherFormats {
    pub fn new(settings: &Settings, forget_after: Duration) -> Self {
        Self { bus: Tag(settings.bus_tag()), forget_after, known: BTreeMap::new() }
    }

    pub fn all(&self) -> impl Iterator<Item = &OtherFormat> {
        self.known.values()
    }

    /// Takes in a datagram that could not be parsed, and returns its sender if that is news. If `is_ours` knows the
    /// epoch, the datagram is only damaged.
    pub fn hear(
        &mut self,
        now: Instant,
        address: SocketAddrV4,
        bytes: &[u8],
        is_ours: impl FnOnce(Epoch) -> bool,
    ) -> Option<&OtherFormat> {
        self.meet(now, address, Introduction::parse(bytes)?, is_ours)
    }

    /// The same for one that a publisher names.
    pub fn hear_of(
        &mut self,
        now: Instant,
        Foreigner { epoch: Tag(epoch), name, address, format }: Foreigner<'_>,
        is_ours: impl FnOnce(Epoch) -> bool,
    ) -> Option<&OtherFormat> {
        topic::check_name(name).ok()?;
        let format = format.try_into().ok()?;
        self.meet(now, address, Introduction { format, epoch: Epoch(epoch), bus: self.bus, name }, is_ours)
    }

    /// The one for heartbeats to name. Any one keeps a watch incomplete, and naming them in turn could outlast a window.
    pub fn first(&self) -> Option<Foreigner<'_>> {
        let OtherFormat { name, epoch, address, format, .. } = self.all().next()?;
        Some(Foreigner { epoch: Tag(epoch.0), name, address: *address, format: (*format).into() })
    }

    fn meet(
        &mut self,
        now: Instant,
        address: SocketAddrV4,
        Introduction { format, epoch, bus, name }: Introduction<'_>,
        is_ours: impl FnOnce(Epoch) -> bool,
    ) -> Option<&OtherFormat> {
        if let Some(known) = self.known.get_mut(&epoch) {
            known.unheard_for = Duration::ZERO;
            return None;
        }
        if format == VERSION || bus != self.bus || is_ours(epoch) || self.known.len() == MOST_KNOWN {
            return None;
        }
        let (name, unheard_for) = (name.to_owned(), Duration::ZERO);
        Some(self.known.entry(epoch).or_insert(OtherFormat {
            name,
            epoch,
            address,
            format,
            first_heard_at: now,
            unheard_for,
        }))
    }

    /// All that came in a further `listened` has been read.
    pub fn review(&mut self, listened: Duration) {
        self.known.retain(|_, it| {
            it.unheard_for += listened;
            it.unheard_for < self.forget_after
        });
    }
}
