//! A message, or a piece of a large one, as it travels inside a packet.

use std::hint::select_unpredictable;

use super::codec::{NUMBER_LIMIT, TOP_BITS, without_top_bits};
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

impl<'a> Record<'a> {
    #[inline(always)]
    fn read_any(reader: &mut Reader<'a>, previous: &mut Head) -> Result<Self, Malformed> {
        let Head { stamp, topic, seq, is_cut } = Head::read_after(reader, previous)?;
        let (piece, pieces) = if is_cut { (reader.get()?, reader.get()?) } else { (0, 1) };
        if piece >= pieces {
            return Err(Malformed::Invalid("piece beyond the end of its message"));
        }
        Ok(Self { stamp, topic: TopicId(topic), position: Position { seq, piece }, pieces, bytes: reader.get()? })
    }

    /// The same for a sound, whole message whose head takes up to eight bytes, and whose length takes up to two. It leaves
    /// any other unread.
    ///
    /// The lengths of numbers vary from record to record, so a processor guesses them wrong. This has no branch on them.
    #[inline(always)]
    fn read_usual(reader: &mut Reader<'a>, previous: &mut Head) -> Option<Self> {
        let bytes = reader.0.first_chunk::<10>()?;
        let word = u64::from_le_bytes(*bytes.first_chunk()?);
        // How many bytes lie before the ends of the first three numbers, or 9 for one that ends beyond the word.
        let mut stops = !word & TOP_BITS;
        let [first_end, topic_end, seq_end] = [(); 3].map(|()| {
            let end = stops.trailing_zeros() / 8 + 1;
            stops &= stops.wrapping_sub(1);
            end
        });
        let digits = without_top_bits(word);
        let number = |start: u32, end: u32| (digits & ((1 << (7 * end)) - 1)) >> (7 * start);
        let (first, is_next) = (number(0, first_end).checked_sub(1)?, word & 1 == 0);
        let topic_and_cut = select_unpredictable(is_next, 2 * u64::from(previous.topic), number(first_end, topic_end));
        let seq = select_unpredictable(is_next, previous.seq + 1, number(topic_end, seq_end));
        let head_bytes = select_unpredictable(is_next, first_end, seq_end) as usize;
        let [low, high] = *bytes.get(head_bytes..)?.first_chunk()?;
        let high = select_unpredictable(low >= 0x80, high, 0);
        let is_usual = (high < 0x80) & (topic_and_cut & !0xffff_fffe == 0) & (!is_next | previous.may_have_next());
        let len = usize::from(low & 0x7f) | usize::from(high) << 7;
        let (payload, rest) =
            reader.0[head_bytes + 1 + usize::from(low >> 7)..].split_at_checked(len).filter(|_| is_usual)?;
        let (stamp, topic) = (previous.stamp.after(first >> 1), (topic_and_cut >> 1) as u32);
        (reader.0, *previous) = (rest, Head { stamp, topic, seq, is_cut: false });
        Some(Self { stamp, topic: TopicId(topic), position: Position::start_of(seq), pieces: 1, bytes: payload })
    }
}

impl<'a> Field<'a> for Record<'a> {
    const NEVER_STARTS_WITH_ZERO: bool = true;

    fn read(reader: &mut Reader<'a>) -> Result<Self, Malformed> {
        Self::read_after(reader, &mut Head::default())
    }

    #[inline(always)]
    fn read_after(reader: &mut Reader<'a>, previous: &mut Head) -> Result<Self, Malformed> {
        match Self::read_usual(reader, previous) {
            Some(record) => Ok(record),
            None => Self::read_any(reader, previous),
        }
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
        self.may_have_next().then_some(Self { stamp, seq: self.seq + 1, is_cut: false, ..self })
    }

    #[inline(always)]
    fn may_have_next(&self) -> bool {
        (1..NUMBER_LIMIT - 1).contains(&self.seq)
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

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    /// Of every length of encoding.
    fn number(bits: u32) -> impl Strategy<Value = u64> {
        (any::<u64>(), 64 - bits..64).prop_map(|(value, shift)| value >> shift)
    }

    fn head() -> impl Strategy<Value = Head> {
        (number(44), number(31), number(62), any::<bool>()).prop_map(|(stamp, topic, seq, is_cut)| Head {
            stamp: Stamp(stamp),
            topic: topic as u32,
            seq,
            is_cut,
        })
    }

    /// Says whether the short way took it.
    fn compare(bytes: &[u8], previous: Head) -> bool {
        let [(mut short, mut after_short), (mut full, mut after_full)] = [(Reader(bytes), previous); 2];
        let Some(record) = Record::read_usual(&mut short, &mut after_short) else {
            assert_eq!((short, after_short), (full, after_full));
            return false;
        };
        assert_eq!(Record::read_any(&mut full, &mut after_full), Ok(record));
        assert_eq!((short, after_short), (full, after_full));
        true
    }

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: proptest::test_runner::RngSeed::Fixed(1), ..ProptestConfig::with_cases(100_000) })]

        #[test]
        fn the_short_way_reads_any_bytes_as_the_full_one_does_or_leaves_them(
            start in proptest::array::uniform12(prop_oneof![any::<u8>(), 0..4u8, 0x7e..0x83u8]),
            len in number(15),
            previous in head(),
        ) {
            let mut bytes = start.to_vec();
            bytes.resize(len as usize, 7);
            compare(&bytes, previous);
        }

        #[test]
        fn the_short_way_takes_every_usual_record(
            (step, topic, seq, len) in (0..16u64, number(13), number(35), 10..2000usize),
            is_next in any::<bool>(),
            previous in head(),
        ) {
            let (topic, seq) = if is_next { (previous.topic, previous.seq + 1) } else { (topic as u32, seq) };
            prop_assume!(!is_next || previous.may_have_next());
            let (stamp, position) = (Stamp(previous.stamp.0 + step), Position::start_of(seq));
            let mut buffer = [0; 2100];
            let mut writer = Writer::new(&mut buffer);
            writer.previous = previous;
            writer.put(&Record { stamp, topic: TopicId(topic), position, pieces: 1, bytes: &vec![9; len] });
            let written = writer.finish();
            prop_assert!(compare(&buffer[..written], previous));
        }
    }
}
