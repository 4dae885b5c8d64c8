//! The payload of a message on a topic that keeps state: a byte that is 1 for a put and 0 for a delete, a byte for the
//! key's length, the key, and any value. In a snapshot, a byte of 3 and the change's age come first, if the message has
//! room for them. A member of a feed ends each snapshot with a [`Summary`].

use std::time::Duration;

use lineside_proto::{Error, MAX_MESSAGE_BYTES, Message, TopicKind};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

/// The longest key.
pub const MAX_KEY_BYTES: usize = 255;

const AGED: u8 = 3;
const AGED_AS_LOADED: u8 = 4;
const SUMMARY: u8 = 5;

/// An age is in milliseconds, so this holds 34 years.
const AGE_BYTES: usize = 5;

/// A put or a delete.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Change<'a> {
    /// Text of 1 to 255 bytes.
    pub key: &'a str,
    /// `None` deletes the key.
    pub value: Option<&'a [u8]>,
}

impl<'a> Change<'a> {
    /// What a message says, if its topic keeps state.
    #[inline]
    pub fn of(message: &Message<'a>) -> Option<Self> {
        match message.kind {
            TopicKind::Plain => None,
            TopicKind::Snapshots => Self::parse(split_age(message.payload).map_or(message.payload, |it| it.1)),
            _ => Self::parse(message.payload),
        }
    }

    /// Reads a payload.
    #[inline]
    pub fn parse(payload: &'a [u8]) -> Option<Self> {
        let [is_put @ (0 | 1), key_bytes @ 1..=255, rest @ ..] = payload else { return None };
        let (key, value) = rest.split_at_checked(usize::from(*key_bytes))?;
        Some(Self { key: str::from_utf8(key).ok()?, value: (*is_put == 1).then_some(value) })
    }

    /// The length of its payload, unless it cannot have one.
    #[inline]
    pub fn check(&self) -> Result<usize, Error> {
        if !(1..=MAX_KEY_BYTES).contains(&self.key.len()) {
            return Err(Error::BadKey { bytes: self.key.len() });
        }
        let bytes = 2 + self.key.len() + self.value.map_or(0, <[u8]>::len);
        if bytes > MAX_MESSAGE_BYTES {
            Err(Error::MessageTooLarge { bytes, limit: MAX_MESSAGE_BYTES })
        } else {
            Ok(bytes)
        }
    }

    /// Appends the payload of a change that has been [checked](Self::check).
    #[inline]
    pub fn write(&self, payload: &mut Vec<u8>) {
        payload.extend_from_slice(&[self.value.is_some().into(), self.key.len() as u8]);
        payload.extend_from_slice(self.key.as_bytes());
        payload.extend_from_slice(self.value.unwrap_or_default());
    }
}

/// The sum of the hashes of a topic's keys and values. It does not depend on the order in which they were put.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub(crate) struct Checksum(u64);

impl Checksum {
    /// The key had the `old` value, and now has the `new`.
    #[inline]
    pub fn replace(&mut self, key: &str, old: Option<&[u8]>, new: Option<&[u8]>) {
        let seed = xxh3_64(key.as_bytes());
        let hash = |value: Option<&[u8]>| value.map_or(0, |it| xxh3_64_with_seed(it, seed));
        self.0 = self.0.wrapping_sub(hash(old)).wrapping_add(hash(new));
    }
}

/// How a member's topic stood when a snapshot of it was finished.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub(crate) struct Summary {
    pub checksum: Checksum,
    /// The number of its last change, or of its load.
    pub last: u64,
    /// A key has been put again or deleted since the load, so the snapshot does not show every change.
    pub hides_changes: bool,
}

impl Summary {
    pub fn to_message(self) -> Vec<u8> {
        [&[SUMMARY, self.hides_changes.into()][..], &self.checksum.0.to_le_bytes(), &self.last.to_le_bytes()].concat()
    }

    pub fn parse(message: &[u8]) -> Option<Self> {
        let [SUMMARY, hides_changes @ (0 | 1), rest @ ..] = message else { return None };
        let ([checksum, last], []) = rest.as_chunks() else { return None };
        let (checksum, last) = (Checksum(u64::from_le_bytes(*checksum)), u64::from_le_bytes(*last));
        Some(Self { checksum, last, hides_changes: *hides_changes == 1 })
    }
}

/// What a snapshot says of a change.
#[derive(Debug, Clone, Copy)]
pub(crate) struct Aged {
    pub age: Duration,
    /// Its topic has had no change since its publisher became complete.
    pub is_as_loaded: bool,
}

/// Makes a snapshot's message of the payload of a change.
pub(crate) fn write_aged(Aged { age, is_as_loaded }: Aged, payload: &[u8], message: &mut Vec<u8>) {
    message.clear();
    if 1 + AGE_BYTES + payload.len() <= MAX_MESSAGE_BYTES {
        message.push(if is_as_loaded { AGED_AS_LOADED } else { AGED });
        message.extend_from_slice(&age.as_millis().to_le_bytes()[..AGE_BYTES]);
    }
    message.extend_from_slice(payload);
}

/// The age in a snapshot's message, and the rest of it.
pub(crate) fn split_age(message: &[u8]) -> Option<(Aged, &[u8])> {
    let (&tag, rest) = message.split_first().filter(|it| matches!(*it.0, AGED | AGED_AS_LOADED))?;
    let (age, payload) = rest.split_first_chunk::<AGE_BYTES>()?;
    let mut millis = [0; 8];
    millis[..AGE_BYTES].copy_from_slice(age);
    Some((
        Aged { age: Duration::from_millis(u64::from_le_bytes(millis)), is_as_loaded: tag == AGED_AS_LOADED },
        payload,
    ))
}

/// Reuses the memory of a key's last value, unless most of it would be wasted.
#[inline]
pub(crate) fn overwrite(stored: &mut Vec<u8>, bytes: &[u8]) {
    if (bytes.len()..=2 * bytes.len() + 32).contains(&stored.capacity()) {
        stored.clear();
        stored.extend_from_slice(bytes);
    } else {
        *stored = bytes.to_vec();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_empty_value_is_not_a_delete() {
        for (value, bytes) in [(None, &b"\0\x02ab"[..]), (Some(&b""[..]), b"\x01\x02ab"), (Some(b"c"), b"\x01\x02abc")]
        {
            let (change, mut payload) = (Change { key: "ab", value }, Vec::new());
            change.write(&mut payload);
            assert_eq!((&payload[..], change.check(), Change::parse(bytes)), (bytes, Ok(bytes.len()), Some(change)));
        }
    }

    #[test]
    fn what_no_publisher_writes_is_refused() {
        for payload in [&b""[..], b"\x01", b"\x01\0", b"\x02\x01a", b"\x01\x02a", b"\x01\x01\xff"] {
            assert_eq!(Change::parse(payload), None, "{payload:?}");
        }
    }
}
