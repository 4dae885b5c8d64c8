//! The few encodings that every packet is made of.

use std::marker::PhantomData;
use std::time::Duration;

use super::{Head, Malformed};
use crate::settings::MAX_STREAMS;
use crate::{DeskName, Group, Position, StreamId};

/// Numbers on the wire stay below this, so adding two of them cannot overflow.
pub(super) const NUMBER_LIMIT: u64 = 1 << 62;

/// In each byte of a number but the last, this bit is set.
pub(super) const TOP_BITS: u64 = 0x8080_8080_8080_8080;

/// Something with an encoding. `Reader` and `Writer` are the only code that touches offsets.
pub trait Field<'a>: Sized {
    /// Whether the encoding never starts with 0, so that a zero byte can end a list of these and padding can follow.
    const NEVER_STARTS_WITH_ZERO: bool = false;

    /// Takes one from the front of the reader.
    fn read(reader: &mut Reader<'a>) -> Result<Self, Malformed>;
    /// Appends its encoding.
    fn write(&self, writer: &mut Writer<'_>);
    /// Takes one of a list, which may have been written as a difference from the one before.
    #[inline(always)]
    fn read_after(reader: &mut Reader<'a>, _previous: &mut Head) -> Result<Self, Malformed> {
        Self::read(reader)
    }
}

/// The unread part of a datagram.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Reader<'a>(pub &'a [u8]);

impl<'a> Reader<'a> {
    /// Takes the next field.
    #[inline(always)]
    pub fn get<T: Field<'a>>(&mut self) -> Result<T, Malformed> {
        T::read(self)
    }

    /// Takes so many bytes.
    #[inline]
    pub fn take(&mut self, len: usize) -> Result<&'a [u8], Malformed> {
        self.0.split_off(..len).ok_or(Malformed::Truncated)
    }
}

/// Fills a buffer. Running out of room is remembered rather than fatal, so a caller can try an item and take it back.
#[derive(Debug)]
pub struct Writer<'a> {
    buffer: &'a mut [u8],
    len: usize,
    /// Of the last record written.
    pub(crate) previous: Head,
}

impl<'a> Writer<'a> {
    /// Starts at the beginning of the buffer.
    pub fn new(buffer: &'a mut [u8]) -> Self {
        Self { buffer, len: 0, previous: Head::default() }
    }

    /// How many bytes something would write.
    #[inline(always)]
    pub(crate) fn measure(write: impl FnOnce(&mut Writer<'_>)) -> usize {
        let mut writer = Writer::new(&mut []);
        write(&mut writer);
        writer.len
    }

    /// Appends a field for which there is known to be room.
    #[inline(always)]
    pub fn put<'f>(&mut self, field: &impl Field<'f>) {
        field.write(self);
    }

    /// Appends a field if all of it fits, and says whether it did.
    #[inline]
    pub fn try_put<'f>(&mut self, field: &impl Field<'f>) -> bool {
        let before = (self.len, self.previous);
        field.write(self);
        let fits = self.len <= self.buffer.len();
        if !fits {
            (self.len, self.previous) = before;
        }
        fits
    }

    /// Appends bytes as they are.
    #[inline(always)]
    pub fn put_bytes(&mut self, bytes: &[u8]) {
        if let Some(room) = self.buffer.get_mut(self.len..self.len + bytes.len()) {
            room.copy_from_slice(bytes);
        }
        self.len += bytes.len();
    }

    pub(crate) fn len(&self) -> usize {
        self.len
    }

    /// How many bytes have been written.
    ///
    /// # Panics
    /// If something that was `put` did not fit.
    pub fn finish(self) -> usize {
        assert!(self.len <= self.buffer.len(), "a packet outgrew its buffer");
        self.len
    }
}

/// A number: seven bits a byte, lowest first, with the top bit set on all but the last.
impl Field<'_> for u64 {
    #[inline(always)]
    fn read(reader: &mut Reader<'_>) -> Result<Self, Malformed> {
        let (value, rest) = match *reader.0 {
            [low @ ..0x80, ref rest @ ..] => (low.into(), rest),
            [low, high @ ..0x80, ref rest @ ..] => (u64::from(low & 0x7f) | u64::from(high) << 7, rest),
            _ => read_long_number(reader.0)?,
        };
        reader.0 = rest;
        Ok(value)
    }

    #[inline]
    fn write(&self, writer: &mut Writer<'_>) {
        if *self < 0x80 {
            return writer.put_bytes(&[*self as u8]);
        }
        let mut rest = (*self).min(NUMBER_LIMIT - 1);
        while rest >= 0x80 {
            writer.put_bytes(&[rest as u8 | 0x80]);
            rest >>= 7;
        }
        writer.put_bytes(&[rest as u8]);
    }
}

/// Returns it with the bytes that follow. One of up to eight bytes is read without a branch on its length.
#[inline]
fn read_long_number(bytes: &[u8]) -> Result<(u64, &[u8]), Malformed> {
    let word = bytes.first_chunk().map_or(u64::MAX, |word| u64::from_le_bytes(*word));
    match !word & TOP_BITS {
        0 => read_any_number(bytes),
        stops => {
            Ok((without_top_bits(word & (stops ^ (stops - 1))), &bytes[stops.trailing_zeros() as usize / 8 + 1..]))
        }
    }
}

#[inline(never)]
fn read_any_number(mut bytes: &[u8]) -> Result<(u64, &[u8]), Malformed> {
    let mut value = 0;
    for shift in (0..63).step_by(7) {
        let byte = *bytes.split_off_first().ok_or(Malformed::Truncated)?;
        value |= u64::from(byte & 0x7f) << shift;
        if byte < 0x80 && value < NUMBER_LIMIT {
            return Ok((value, bytes));
        }
    }
    Err(Malformed::Invalid("number too large"))
}

/// Packs the low seven bits of each byte together.
#[inline(always)]
pub(super) fn without_top_bits(word: u64) -> u64 {
    let pairs = (word & 0x007f_007f_007f_007f) | (word & 0x7f00_7f00_7f00_7f00) >> 1;
    let fours = (pairs & 0x0000_3fff_0000_3fff) | (pairs & 0x3fff_0000_3fff_0000) >> 2;
    (fours & 0x0fff_ffff) | (fours & 0x0fff_ffff_0000_0000) >> 4
}

/// Implements `Field` for a type that travels as a number.
macro_rules! as_number {
    ($($type:ty: $from_number:expr, $to_number:expr;)*) => {$(
        impl $crate::wire::Field<'_> for $type {
            #[inline(always)]
            fn read(reader: &mut $crate::wire::Reader<'_>) -> Result<Self, $crate::wire::Malformed> {
                let convert: fn(u64) -> Option<Self> = $from_number;
                let out_of_range = $crate::wire::Malformed::Invalid(concat!(stringify!($type), " out of range"));
                convert(reader.get()?).ok_or(out_of_range)
            }

            #[inline]
            fn write(&self, writer: &mut $crate::wire::Writer<'_>) {
                let convert: fn(Self) -> u64 = $to_number;
                writer.put(&convert(*self));
            }
        }
    )*};
}
pub(super) use as_number;

as_number! {
    bool: |n| (n < 2).then_some(n == 1), u64::from;
    u16: |n| n.try_into().ok(), u64::from;
    u32: |n| n.try_into().ok(), u64::from;
    Group: |n| n.try_into().ok().map(Group), |group| group.0.into();
    StreamId: |n| (n < MAX_STREAMS as u64).then_some(StreamId(n as u32)), |stream| stream.0.into();
    Duration: |n| Some(Duration::from_micros(n)), |duration| duration.as_micros().try_into().unwrap_or(u64::MAX);
}

/// Eight bytes, lowest first, for values that are random and would not shrink as numbers.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct Tag(pub u64);

impl Field<'_> for Tag {
    #[inline]
    fn read(reader: &mut Reader<'_>) -> Result<Self, Malformed> {
        let (bytes, rest) = reader.0.split_first_chunk().ok_or(Malformed::Truncated)?;
        reader.0 = rest;
        Ok(Self(u64::from_le_bytes(*bytes)))
    }

    #[inline]
    fn write(&self, writer: &mut Writer<'_>) {
        writer.put_bytes(&self.0.to_le_bytes());
    }
}

/// A length, then that many bytes.
impl<'a> Field<'a> for &'a [u8] {
    #[inline(always)]
    fn read(reader: &mut Reader<'a>) -> Result<Self, Malformed> {
        let len: u16 = reader.get()?;
        reader.take(len.into())
    }

    #[inline(always)]
    fn write(&self, writer: &mut Writer<'_>) {
        writer.put(&(self.len() as u64));
        writer.put_bytes(self);
    }
}

impl<'a> Field<'a> for &'a str {
    fn read(reader: &mut Reader<'a>) -> Result<Self, Malformed> {
        str::from_utf8(reader.get()?).map_err(|_| Malformed::Invalid("text is not UTF-8"))
    }

    fn write(&self, writer: &mut Writer<'_>) {
        writer.put(&self.as_bytes());
    }
}

/// As text.
impl Field<'_> for DeskName {
    fn read(reader: &mut Reader<'_>) -> Result<Self, Malformed> {
        Self::new(reader.get()?).ok_or(Malformed::Invalid("not a desk's name"))
    }

    fn write(&self, writer: &mut Writer<'_>) {
        writer.put(&self.as_bytes());
    }
}

/// 0, or 1 and the value.
impl<'a, T: Field<'a>> Field<'a> for Option<T> {
    #[inline(always)]
    fn read(reader: &mut Reader<'a>) -> Result<Self, Malformed> {
        reader.get::<bool>()?.then(|| reader.get()).transpose()
    }

    fn write(&self, writer: &mut Writer<'_>) {
        writer.put(&self.is_some());
        if let Some(value) = self {
            writer.put(value);
        }
    }
}

impl Field<'_> for Position {
    fn read(reader: &mut Reader<'_>) -> Result<Self, Malformed> {
        Ok(Self { seq: reader.get()?, piece: reader.get()? })
    }

    fn write(&self, writer: &mut Writer<'_>) {
        writer.put(&self.seq);
        writer.put(&self.piece);
    }
}

/// Items that run to the end of the datagram, decoded as they are iterated.
///
/// To send a list, write the packet with an empty one and `try_put` items after it until the buffer is full.
#[derive(Debug, PartialEq, Eq)]
pub struct List<'a, T> {
    rest: Reader<'a>,
    /// Of the last record taken.
    previous: Head,
    item: PhantomData<T>,
}

impl<'a, T> List<'a, T> {
    /// A list of the items encoded in these bytes.
    pub fn new(bytes: &'a [u8]) -> Self {
        Self { rest: Reader(bytes), previous: Head::default(), item: PhantomData }
    }

    /// The encoding of the items not yet taken.
    pub fn as_bytes(&self) -> &'a [u8] {
        self.rest.0
    }
}

impl<'a, T: Field<'a>> List<'a, T> {
    /// Encodes items until one does not fit in the buffer, for a list that is a section.
    pub fn fill(buffer: &'a mut [u8], items: impl IntoIterator<Item = T>) -> Self {
        let mut writer = Writer::new(buffer);
        _ = items.into_iter().all(|item| writer.try_put(&item));
        let len = writer.finish();
        Self::new(&buffer[..len])
    }
}

impl<'a, T: Field<'a>> List<'a, T> {
    /// Reads one as a field, and lets `glance` see each item as it is checked. A later one may yet be malformed.
    #[inline(always)]
    pub(super) fn read_with(reader: &mut Reader<'a>, mut glance: impl FnMut(T)) -> Result<Self, Malformed> {
        // A datagram is taken whole or not at all, so the items are checked before anyone acts on the first.
        let (all, mut previous) = (reader.0, Head::default());
        while reader.0.first().is_some_and(|&byte| byte != 0 || !T::NEVER_STARTS_WITH_ZERO) {
            glance(T::read_after(reader, &mut previous)?);
        }
        Ok(Self::new(&all[..all.len() - reader.0.len()]))
    }
}

impl<T> Default for List<'_, T> {
    fn default() -> Self {
        Self::new(&[])
    }
}

impl<T> Clone for List<'_, T> {
    fn clone(&self) -> Self {
        Self { item: PhantomData, ..*self }
    }
}

impl<'a, T: Field<'a>> Iterator for List<'a, T> {
    type Item = T;

    #[inline(always)]
    fn next(&mut self) -> Option<T> {
        let mut rest = self.rest;
        let item = T::read_after(&mut rest, &mut self.previous).ok()?;
        self.rest = rest;
        Some(item)
    }
}

impl<'a, T: Field<'a>> Field<'a> for List<'a, T> {
    #[inline]
    fn read(reader: &mut Reader<'a>) -> Result<Self, Malformed> {
        Self::read_with(reader, drop)
    }

    fn write(&self, writer: &mut Writer<'_>) {
        writer.put_bytes(self.rest.0);
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(100_000))]

        #[test]
        fn a_number_is_read_as_it_would_be_byte_by_byte(
            bytes in proptest::collection::vec(prop_oneof![any::<u8>(), 0x7f..=0xffu8], 0..12),
        ) {
            let mut reader = Reader(&bytes);
            prop_assert_eq!(reader.get::<u64>().map(|value| (value, reader.0)), read_any_number(&bytes));
        }
    }
}
