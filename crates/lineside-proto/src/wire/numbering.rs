//! Where a member's records lie in its source, and the questions by which a desk finds its place among them.

use std::time::Duration;

use lineside_merge::Located;

use super::{Field, Malformed, Reader, Wide, Writer, layout};

/// The highest number or run, which a signed integer can hold too.
pub const MAX_NUMBER: u64 = i64::MAX as u64;

/// Begins each message of a member, but for those of snapshots. The application's message or change follows it.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Prefix {
    /// The event's number in the member's run.
    pub number: u64,
    /// The topic has no event between this number and that one.
    pub after: u64,
    /// The event is the topic's retirement, and nothing follows.
    pub is_retirement: bool,
}

impl Prefix {
    /// The most that it adds to a message.
    pub const MAX_BYTES: usize = 19;

    /// A member's message as its prefix and the rest, unless no member could have written it.
    #[inline]
    pub fn split(message: &[u8]) -> Option<(Self, &[u8])> {
        let mut reader = Reader(message);
        let prefix: Self = reader.get().ok()?;
        (!prefix.is_retirement || reader.0.is_empty()).then_some((prefix, reader.0))
    }

    /// Appends it to a message.
    #[inline]
    pub fn append_to(&self, message: &mut Vec<u8>) {
        let mut bytes = [0; Self::MAX_BYTES];
        let mut writer = Writer::new(&mut bytes);
        writer.put(self);
        let len = writer.finish();
        message.extend_from_slice(&bytes[..len]);
    }
}

/// The number, and then twice its distance from `after`, plus 1 for a retirement.
impl Field<'_> for Prefix {
    #[inline]
    fn read(reader: &mut Reader<'_>) -> Result<Self, Malformed> {
        let (Wide(number), Wide(step)) = (reader.get()?, reader.get()?);
        if number > MAX_NUMBER || !(1..=number).contains(&(step >> 1)) {
            return Err(Malformed::Invalid("number in a run out of range"));
        }
        Ok(Self { number, after: number - (step >> 1), is_retirement: step & 1 == 1 })
    }

    #[inline]
    fn write(&self, writer: &mut Writer<'_>) {
        writer.put(&Wide(self.number));
        writer.put(&Wide(self.number.wrapping_sub(self.after) << 1 | u64::from(self.is_retirement)));
    }
}

layout! {
    /// Asks a member how far it had read its source at some time.
    #[derive(Copy)]
    pub struct Reaching {
        /// Echoed.
        pub subscription: u64,
        /// What it published from this uptime on is not counted.
        pub uptime: Duration,
    }
}

layout! {
    /// How far a member had read.
    #[derive(Copy)]
    pub struct Reached {
        /// The question's.
        pub subscription: u64,
        /// Absent if it had no position then, or no longer remembers.
        pub located: Option<Located>,
    }
}

impl Field<'_> for Located {
    fn read(reader: &mut Reader<'_>) -> Result<Self, Malformed> {
        Ok(Self { through: reader.get::<Wide>()?.0, was_level: reader.get()? })
    }

    fn write(&self, writer: &mut Writer<'_>) {
        writer.put(&Wide(self.through));
        writer.put(&self.was_level);
    }
}

layout! {
    /// Asks a member for the first record above a number, in the stream of one of its topics.
    #[derive(Copy)]
    pub struct Placing {
        /// Any topic of the stream that is still in the catalog. Unlike a stream's number, this is never used again.
        pub topic: u32,
        /// A number in the member's run.
        pub above: u64 as Wide,
    }
}

layout! {
    /// Where to begin reading a member's stream.
    #[derive(Copy)]
    pub struct Placed {
        /// The question's.
        pub topic: u32,
        /// The question's.
        pub above: u64 as Wide,
        /// The stream's first message that is in the window and is above that, or else its next message.
        pub seq: u64,
        /// The window has every record of the topic's name above this number.
        pub floor: u64 as Wide,
    }
}
