//! Version 1 of the format on disk, which docs/protocol/history.md describes. Every later release must open it, so a
//! type here may gain variants at its end, and the header may gain optional fields at its end. Nothing else may change.

mod block;
mod frames;
mod segment;
mod writer;

pub use self::block::{BLOCK_BYTES, Block, BlockBuilder, Entry, Place, Record, Topic, Walk};
pub use self::frames::FrameReader;
pub use self::segment::{Ending, Follows, Footer, Header, Landmark, Segment, Unreadable};
pub use self::writer::SegmentWriter;

/// Nanoseconds since 1970, by a clock that never runs backwards within one history, or one run of a recorder.
pub type Time = u64;

/// Appends a value in postcard's encoding.
#[inline]
pub(crate) fn append(value: &impl serde::Serialize, to: &mut Vec<u8>) {
    struct Appending<'a>(&'a mut Vec<u8>);
    impl postcard::ser_flavors::Flavor for Appending<'_> {
        type Output = ();
        #[inline]
        fn try_push(&mut self, byte: u8) -> postcard::Result<()> {
            self.0.push(byte);
            Ok(())
        }
        #[inline]
        fn try_extend(&mut self, bytes: &[u8]) -> postcard::Result<()> {
            self.0.extend_from_slice(bytes);
            Ok(())
        }
        fn finalize(self) -> postcard::Result<()> {
            Ok(())
        }
    }
    postcard::serialize_with_flavor(value, Appending(to)).expect("every type here can be encoded");
}
