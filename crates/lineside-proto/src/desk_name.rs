//! What operators call a subscriber.

use std::fmt;

/// Short, since a status lists as many desks as fit in one datagram.
const MAX_BYTES: usize = 32;

/// A subscriber's name. It is held inline, so a publisher allocates nothing for a report.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct DeskName {
    bytes: [u8; MAX_BYTES],
    len: u8,
}

impl DeskName {
    /// It must be 1 to 32 visible ASCII characters, since it comes from the network and goes to a terminal.
    pub fn new(text: &str) -> Option<Self> {
        let mut bytes = [0; MAX_BYTES];
        bytes.get_mut(..text.len())?.copy_from_slice(text.as_bytes());
        let is_visible = !text.is_empty() && text.bytes().all(|byte| byte.is_ascii_graphic());
        is_visible.then_some(Self { bytes, len: text.len() as u8 })
    }

    pub(crate) fn as_bytes(&self) -> &[u8] {
        &self.bytes[..self.len.into()]
    }
}

impl fmt::Display for DeskName {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(&String::from_utf8_lossy(self.as_bytes()))
    }
}

impl fmt::Debug for DeskName {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, f)
    }
}
