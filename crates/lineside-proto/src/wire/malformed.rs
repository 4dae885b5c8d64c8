//! What stops a datagram from being parsed.

/// The first byte of every datagram, in every version.
pub(super) const MAGIC: u8 = b'L';

/// Set in the kind of a packet whose epoch is followed by a length, and so many bytes of fields from a later release.
/// This one skips them, as it ignores whole packets of kinds that it does not know.
pub(super) const EXTENDED: u8 = 0x40;

/// The version of the protocol. Processes of different versions count each other's datagrams and ignore them.
pub const VERSION: u8 = 9;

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
