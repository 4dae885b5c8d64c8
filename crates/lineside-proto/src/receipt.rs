//! What a closing publisher has learnt from its desks.

use std::fmt;
use std::net::SocketAddrV4;

use crate::DeskName;

/// How many desks of each kind a receipt names.
const MOST_NAMED: usize = 5;

/// Whether the desks got a publisher's messages, by their own reports.
///
/// It counts every desk whose subscriptions cover the publisher's topics, unless it has left. A desk that never reached the publisher
/// cannot be counted, so compare `confirmed` with the number that you expect. Its text names a few desks that did not confirm.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Receipt {
    /// Desks that have said that they received every message that they were owed. One that was owed none counts only if
    /// none was published.
    pub confirmed: u32,
    /// Desks that have said that they gave up on some, with a loss notice.
    pub lost: u32,
    /// Desks that have said neither. They may have crashed, or be paused, cut off or still catching up.
    pub unheard: u32,
    some_lost: Vec<Desk>,
    some_unheard: Vec<Desk>,
    has_other_key: bool,
}

/// A desk's address, and its `desk_name`.
pub(crate) type Desk = (SocketAddrV4, Option<DeskName>);

impl Receipt {
    /// Whether no desk is lost or unheard. That is also so if there were no desks.
    pub fn is_clean(&self) -> bool {
        self.lost == 0 && self.unheard == 0
    }

    /// For a driver that has heard traffic under another key. If no desk has confirmed, the publisher's key is probably the
    /// wrong one, so the desks that it cannot reach count as one that is unheard.
    #[doc(hidden)]
    pub fn note_other_key(&mut self) {
        self.has_other_key = self.confirmed == 0;
        self.unheard += u32::from(self.has_other_key);
    }

    pub(crate) fn add_lost(&mut self, desk: Desk) {
        self.lost += 1;
        self.some_lost.extend((self.some_lost.len() < MOST_NAMED).then_some(desk));
    }

    pub(crate) fn add_unheard(&mut self, desk: Desk) {
        self.unheard += 1;
        self.some_unheard.extend((self.some_unheard.len() < MOST_NAMED).then_some(desk));
    }
}

impl fmt::Display for Receipt {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(out, "{} confirmed", self.confirmed)?;
        for (count, word, desks) in
            [(self.lost, "lost", &self.some_lost), (self.unheard, "unheard", &self.some_unheard)]
        {
            write!(out, ", {count} {word}")?;
            let label =
                |(address, name): &Desk| name.map_or(address.to_string(), |name| format!("{name} at {address}"));
            if !desks.is_empty() {
                let more = if count as usize > desks.len() { " and others" } else { "" };
                write!(out, " ({}{more})", Vec::from_iter(desks.iter().map(label)).join(", "))?;
            }
        }
        if self.has_other_key {
            write!(out, "; there is traffic under ANOTHER KEY, and every process needs the same key_file")?;
        }
        Ok(())
    }
}
