//! What stops a datagram from being parsed.

/// The first byte of every datagram, in every version.
pub(super) const MAGIC: u8 = b'L';

/// The version of the protocol. Processes of different versions count each other's datagrams and ignore them.
pub const VERSION: u8 = 7;

/// Why a datagram could not be parsed.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub enum Malformed {
    /// It is not ours.
    #[error("not a Lineside datagram")]
    Foreign,
    /// It is of another version.
    #[error("protocol version {0}, where this is version {VERSION}")]
    Version(u8),
    /// It ends in the middle of a field.
    #[error("cut short")]
    Truncated,
    /// A field has an impossible value.
    #[error("{0}")]
    Invalid(&'static str),
}
