//! Ways to turn a genuine datagram into a hostile one that still mostly parses.

use arbitrary::Arbitrary;
use lineside_proto::wire::{Reader, Writer};

#[derive(Arbitrary, Debug)]
pub enum Edit {
    SetByte {
        at: u16,
        value: u8,
    },
    /// Replaces the variable-length number there with one near a power of two, where overflows live.
    SetNumber {
        at: u8,
        power: u8,
        offset: i8,
    },
    NudgeNumber {
        at: u8,
        by: i8,
    },
    Insert {
        at: u8,
        bytes: [u8; 3],
    },
    Cut {
        len: u16,
    },
    /// Lengthens the list that ends most packets.
    RepeatTail {
        len: u8,
        times: u8,
    },
}

impl Edit {
    pub fn apply(&self, datagram: &mut Vec<u8>) {
        let Some(last) = datagram.len().checked_sub(1) else { return };
        let within = |at: usize| at % (last + 1);
        match *self {
            Self::SetByte { at, value } => datagram[within(at.into())] = value,
            Self::SetNumber { at, power, offset } => {
                let number = (1u64 << (power % 63)).saturating_add_signed(offset.into());
                change_number(datagram, within(at.into()), |_| number);
            }
            Self::NudgeNumber { at, by } => {
                change_number(datagram, within(at.into()), |old| old.saturating_add_signed(by.into()));
            }
            Self::Insert { at, bytes } => _ = datagram.splice(within(at.into())..within(at.into()), bytes),
            Self::Cut { len } => datagram.truncate(within(len.into())),
            Self::RepeatTail { len, times } => {
                let tail = datagram[last - within(len.into())..].repeat(times.into());
                datagram.extend(tail);
            }
        }
    }
}

fn change_number(datagram: &mut Vec<u8>, at: usize, change: impl FnOnce(u64) -> u64) {
    let mut reader = Reader(&datagram[at..]);
    let Ok(old) = reader.get() else { return };
    let (end, mut encoded) = (datagram.len() - reader.0.len(), [0; 10]);
    let mut writer = Writer::new(&mut encoded);
    writer.put(&change(old));
    let len = writer.finish();
    datagram.splice(at..end, encoded[..len].iter().copied());
}
