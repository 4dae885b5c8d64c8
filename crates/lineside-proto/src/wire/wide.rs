//! The encoding of runs and of numbers in a run, which may be larger than any other number on the wire.

use super::sections::absent_when_default;
use super::{Field, Malformed, Reader, Writer};

/// Written like any number, but it may take ten bytes and have all 64 bits. So adding to one can overflow.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Wide(pub u64);

impl Field<'_> for Wide {
    #[inline]
    fn read(reader: &mut Reader<'_>) -> Result<Self, Malformed> {
        let mut value = 0;
        for shift in (0..64).step_by(7) {
            let byte = *reader.0.split_off_first().ok_or(Malformed::Truncated)?;
            value |= u64::from(byte & 0x7f) << shift;
            if byte < 0x80 && (shift < 63 || byte < 2) {
                return Ok(Self(value));
            }
        }
        Err(Malformed::Invalid("number too large"))
    }

    #[inline]
    fn write(&self, writer: &mut Writer<'_>) {
        let mut rest = self.0;
        while rest >= 0x80 {
            writer.put_bytes(&[rest as u8 | 0x80]);
            rest >>= 7;
        }
        writer.put_bytes(&[rest as u8]);
    }
}

absent_when_default!(Wide);

impl From<u64> for Wide {
    fn from(number: u64) -> Self {
        Self(number)
    }
}

impl From<Wide> for u64 {
    fn from(wide: Wide) -> Self {
        wide.0
    }
}
