//! A message, or a piece of a large one, as it travels inside a packet.

use super::codec::NUMBER_LIMIT;
use super::{Field, Head, Malformed, Reader, Stamp, Writer};
use crate::{Position, TopicId};

/// The most that any packet spends on headers before its records.
const PACKET_HEADER_BYTES: usize = 56;
const RECORD_HEADER_BYTES: usize = 19 + Stamp::MAX_STEP_BYTES;

/// How many bytes of records a packet can carry.
pub(crate) fn payload_room(max_datagram: usize) -> usize {
    max_datagram - PACKET_HEADER_BYTES
}

/// The size of the pieces that a message is cut into, so that each fits in an empty packet.
pub(crate) fn piece_bytes(max_datagram: usize) -> usize {
    payload_room(max_datagram) - RECORD_HEADER_BYTES
}

/// Its packet says everything about it, so it means the same on any lane, in any order, live or replayed.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Record<'a> {
    /// When its message was published.
    pub stamp: Stamp,
    /// The topic, and through it the stream.
    pub topic: TopicId,
    /// Its place in the stream.
    pub position: Position,
    /// How many pieces its message has.
    pub pieces: u16,
    /// The message, or this piece of it.
    pub bytes: &'a [u8],
}

impl Record<'_> {
    /// About what a record takes besides its bytes.
    pub const USUAL_HEADER_BYTES: usize = 9;

    /// The most that its encoding can take, whatever a sender has put in its fields.
    pub(crate) fn most_bytes(&self) -> usize {
        self.bytes.len() + 2 * RECORD_HEADER_BYTES
    }

    /// The position of the record that follows it in its stream.
    #[inline]
    pub fn end(&self) -> Position {
        self.position.after(self.pieces)
    }

    #[inline(always)]
    pub(crate) fn head(&self) -> Head {
        Head { stamp: self.stamp, topic: self.topic.0, seq: self.position.seq, is_cut: self.pieces > 1 }
    }
}

impl<'a> Field<'a> for Record<'a> {
    const NEVER_STARTS_WITH_ZERO: bool = true;

    fn read(reader: &mut Reader<'a>) -> Result<Self, Malformed> {
        Self::read_after(reader, &mut Head::default())
    }

    #[inline(always)]
    fn read_after(reader: &mut Reader<'a>, previous: &mut Head) -> Result<Self, Malformed> {
        let Head { stamp, topic, seq, is_cut } = Head::read_after(reader, previous)?;
        let (piece, pieces) = if is_cut { (reader.get()?, reader.get()?) } else { (0, 1) };
        if piece >= pieces {
            return Err(Malformed::Invalid("piece beyond the end of its message"));
        }
        Ok(Self { stamp, topic: TopicId(topic), position: Position { seq, piece }, pieces, bytes: reader.get()? })
    }

    #[inline(always)]
    fn write(&self, writer: &mut Writer<'_>) {
        writer.put(&self.head());
        if self.pieces > 1 {
            writer.put(&self.position.piece);
            writer.put(&self.pieces);
        }
        writer.put(&self.bytes);
    }
}

impl Head {
    /// One that only a stamp can be told from.
    pub(crate) fn of_stamp(stamp: Stamp) -> Self {
        Self { stamp, ..Self::default() }
    }

    /// The same topic's next message, whole, which need not be named.
    #[inline(always)]
    fn next(self, stamp: Stamp) -> Option<Self> {
        (1..NUMBER_LIMIT - 1).contains(&self.seq).then_some(Self { stamp, seq: self.seq + 1, is_cut: false, ..self })
    }
}

impl Field<'_> for Head {
    fn read(reader: &mut Reader<'_>) -> Result<Self, Malformed> {
        Self::read_after(reader, &mut Self::default())
    }

    #[inline(always)]
    fn read_after(reader: &mut Reader<'_>, previous: &mut Self) -> Result<Self, Malformed> {
        let first = reader.get::<u64>()?.checked_sub(1).ok_or(Malformed::Invalid("record without a stamp"))?;
        let stamp = previous.stamp.after(first >> 1);
        *previous = if first & 1 == 1 {
            previous.next(stamp).ok_or(Malformed::Invalid("record that follows none"))?
        } else {
            let topic_and_cut: u32 = reader.get()?;
            Self { stamp, topic: topic_and_cut >> 1, is_cut: topic_and_cut & 1 == 1, seq: reader.get()? }
        };
        Ok(*previous)
    }

    #[inline(always)]
    fn write(&self, writer: &mut Writer<'_>) {
        let previous = std::mem::replace(&mut writer.previous, *self);
        let is_next = previous.next(self.stamp) == Some(*self);
        // Only a forgery is cut short.
        let step = self.stamp.step_from(previous.stamp).min(NUMBER_LIMIT / 2 - 2);
        writer.put(&(2 * step + 1 + u64::from(is_next)));
        if !is_next {
            writer.put(&(2 * u64::from(self.topic) + u64::from(self.is_cut)));
            writer.put(&self.seq);
        }
    }
}
