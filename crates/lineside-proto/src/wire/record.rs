//! A message, or a piece of a large one, as it travels inside a packet.

use super::{Field, Malformed, Reader, Stamp, Step, Writer};
use crate::{Position, TopicId};

/// The most that any packet spends on headers before its records.
const PACKET_HEADER_BYTES: usize = 40;
const RECORD_HEADER_BYTES: usize = 19 + Stamp::MAX_STEP_BYTES;

/// How many bytes of records a packet can carry.
pub(crate) fn payload_room(max_datagram: usize) -> usize {
    max_datagram - PACKET_HEADER_BYTES
}

/// The size of the pieces that a message is cut into, so that each fits in an empty packet.
pub(crate) fn piece_bytes(max_datagram: usize) -> usize {
    payload_room(max_datagram) - RECORD_HEADER_BYTES
}

/// Says everything about itself, so it means the same on any lane, in any order, live or replayed.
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
}

impl<'a> Field<'a> for Record<'a> {
    const NEVER_STARTS_WITH_ZERO: bool = true;

    #[inline(always)]
    fn read(reader: &mut Reader<'a>) -> Result<Self, Malformed> {
        let stamp = reader.get::<Step>()?.after(Stamp::default());
        let topic_and_cut: u32 = reader.get()?;
        let seq = reader.get()?;
        let (piece, pieces) = if topic_and_cut & 1 == 1 { (reader.get()?, reader.get()?) } else { (0, 1) };
        if piece >= pieces {
            return Err(Malformed::Invalid("piece beyond the end of its message"));
        }
        let (topic, position) = (TopicId(topic_and_cut >> 1), Position { seq, piece });
        Ok(Self { stamp, topic, position, pieces, bytes: reader.get()? })
    }

    #[inline(always)]
    fn follow(&mut self, previous: &mut Stamp) {
        self.stamp.0 = self.stamp.0.wrapping_add(previous.0);
        *previous = self.stamp;
    }

    #[inline]
    fn write(&self, writer: &mut Writer<'_>) {
        let is_cut = self.pieces > 1;
        let previous = std::mem::replace(&mut writer.stamp, self.stamp);
        writer.put(&self.stamp.step_from(previous));
        writer.put(&(2 * u64::from(self.topic.0) + u64::from(is_cut)));
        writer.put(&self.position.seq);
        if is_cut {
            writer.put(&self.position.piece);
            writer.put(&self.pieces);
        }
        writer.put(&self.bytes);
    }
}

impl Field<'_> for Step {
    #[inline(always)]
    fn read(reader: &mut Reader<'_>) -> Result<Self, Malformed> {
        Some(Self(reader.get()?)).filter(|step| step.0 > 0).ok_or(Malformed::Invalid("record without a stamp"))
    }

    #[inline]
    fn write(&self, writer: &mut Writer<'_>) {
        writer.put(&self.0);
    }
}
