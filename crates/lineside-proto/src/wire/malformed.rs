//! What stops a datagram from being parsed.

/// The first byte of every datagram, in every version.
pub(super) const MAGIC: u8 = b'L';

/// Every packet begins with that, its format, its kind and an epoch.
pub(super) const HEADER_BYTES: usize = 11;

/// Set in the kind of a packet whose epoch is followed by a length, and by a block of sections of that many bytes.
pub(super) const HAS_SECTIONS: u8 = 0x40;

/// The wire format. Processes of different formats count each other's datagrams and ignore them, so a release adds
/// sections and kinds of packet instead of changing this.
pub const VERSION: u8 = 10;

/// Why a datagram could not be parsed.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub enum Malformed {
    /// It is not ours.
    #[error("not a Lineside datagram")]
    Foreign,
    /// It is of another version.
    #[error("protocol version {0}, where this is version {VERSION}")]
    Version(u8),
    /// Only a later release of this version knows its kind.
    #[error("unknown kind of packet, {0}")]
    UnknownKind(u8),
    /// It ends in the middle of a field.
    #[error("cut short")]
    Truncated,
    /// A field has an impossible value.
    #[error("{0}")]
    Invalid(&'static str),
}
