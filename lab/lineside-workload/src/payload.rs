//! Payloads that prove what they are.
//!
//! | bytes | content |
//! |---|---|
//! | 0..6 | scheduled time |
//! | 6..8 | the publisher's life |
//! | 8..12 | stream |
//! | 12..16 | the key's upper half |
//! | 16.. | noise chosen and masked by the key |
//!
//! The key is a hash of the stamp, the length and the message's number. A subscriber can therefore check every byte
//! alone and at the speed of a comparison, and a right payload under a wrong number fails too.

use crate::chance::mix;
use crate::time::Nanos;

/// The size of a stamp with its check.
pub const MIN_PAYLOAD_BYTES: usize = 16;

const TIME_BITS: u32 = 48;
/// Each block of a payload has a key of its own, so that a long one does not repeat itself.
const BLOCK_BYTES: usize = 1024;
/// Bytes compared in one step: two vector registers on any x86-64 or ARM64.
const STEP_BYTES: usize = 32;
/// Small enough to stay in the first-level cache.
static NOISE: [u8; 2 * BLOCK_BYTES] = {
    let mut noise = [0; _];
    let mut i = 0;
    while i < noise.len() {
        noise[i] = mix(i as u64) as u8;
        i += 1;
    }
    noise
};

/// What a payload says about itself.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Stamp {
    /// When it was scheduled.
    pub at: Nanos,
    /// An index into [`Plan::streams`](crate::Plan::streams).
    pub stream: usize,
    /// Which life of the publisher made it.
    pub life: u16,
}

impl Stamp {
    /// The stamp, if these are exactly the bytes that were published as number `seq` of their stream.
    #[inline]
    pub fn verify(payload: &[u8], seq: u64) -> Option<Stamp> {
        let (when, rest) = payload.split_first_chunk().map(|(word, rest)| (u64::from_le_bytes(*word), rest))?;
        let (what, body) = rest.split_first_chunk().map(|(word, rest)| (u64::from_le_bytes(*word), rest))?;
        let stream = what as u32;
        let key = key(when, stream, seq, payload.len());
        let mut wrong = (what ^ key) >> 32;
        for (block, key) in body.chunks(BLOCK_BYTES).zip(block_keys(key)) {
            wrong |= differences(block, key);
        }
        let at = (when & ((1 << TIME_BITS) - 1)) as Nanos;
        (wrong == 0).then_some(Stamp { at, stream: stream as usize, life: (when >> TIME_BITS) as u16 })
    }

    /// Fills a payload of at least [`MIN_PAYLOAD_BYTES`].
    pub(crate) fn write(self, seq: u64, payload: &mut [u8]) {
        let when = self.at as u64 | u64::from(self.life) << TIME_BITS;
        let key = key(when, self.stream as u32, seq, payload.len());
        let (head, body) = payload.split_at_mut(MIN_PAYLOAD_BYTES);
        head[..8].copy_from_slice(&when.to_le_bytes());
        head[8..].copy_from_slice(&(self.stream as u64 | key >> 32 << 32).to_le_bytes());
        for (block, key) in body.chunks_mut(BLOCK_BYTES).zip(block_keys(key)) {
            block.copy_from_slice(noise(key, block.len()));
            let (words, rest) = block.as_chunks_mut::<8>();
            words.iter_mut().for_each(|word| *word = (u64::from_le_bytes(*word) ^ key).to_le_bytes());
            rest.iter_mut().zip(key.to_le_bytes()).for_each(|(byte, mask)| *byte ^= mask);
        }
    }
}

#[inline]
fn key(when: u64, stream: u32, seq: u64, length: usize) -> u64 {
    mix(mix(when).wrapping_add(seq) ^ (u64::from(stream) | (length as u64) << 32))
}

#[inline]
fn block_keys(first: u64) -> impl Iterator<Item = u64> {
    std::iter::successors(Some(first), |&key| Some(mix(key)))
}

/// Noise from a place that the key chooses.
#[inline]
fn noise(key: u64, length: usize) -> &'static [u8] {
    &NOISE[key as usize % BLOCK_BYTES..][..length]
}

/// Zero if the block is its key's noise, masked by the key.
#[inline]
fn differences(block: &[u8], key: u64) -> u64 {
    let noise = noise(key, block.len());
    let (Some(last), Some(last_noise)) = (block.last_chunk(), noise.last_chunk()) else {
        let masks = key.to_le_bytes().into_iter().cycle();
        return block
            .iter()
            .zip(noise)
            .zip(masks)
            .fold(0, |wrong, ((byte, noise), mask)| wrong | byte ^ noise ^ mask)
            .into();
    };
    let mut wrong = [0; STEP_BYTES / 8];
    let mut step = |bytes: &[u8; STEP_BYTES], noise: &[u8; STEP_BYTES], mask: u64| {
        for ((wrong, word), noise) in wrong.iter_mut().zip(bytes.as_chunks().0).zip(noise.as_chunks().0) {
            *wrong |= u64::from_le_bytes(*word) ^ u64::from_le_bytes(*noise) ^ mask;
        }
    };
    block.as_chunks().0.iter().zip(noise.as_chunks().0).for_each(|(bytes, noise)| step(bytes, noise, key));
    // The last step overlaps the one before, which saves a loop over the odd bytes.
    step(last, last_noise, key.rotate_right(block.len() as u32 % 8 * 8));
    wrong.into_iter().fold(0, |all, wrong| all | wrong)
}

#[cfg(test)]
mod tests {
    use super::*;

    const STAMP: Stamp = Stamp { at: 86_400_000_000_000, stream: 1999, life: 3 };

    fn payload(size: usize) -> Vec<u8> {
        let mut payload = vec![0; size];
        STAMP.write(7, &mut payload);
        payload
    }

    #[test]
    fn any_flipped_bit_is_seen() {
        for size in (16..90).chain([400, 1039, 1040, 1041, 2100]) {
            let mut payload = payload(size);
            assert_eq!(Stamp::verify(&payload, 7), Some(STAMP));
            for bit in 0..size * 8 {
                payload[bit / 8] ^= 1 << (bit % 8);
                assert_eq!(Stamp::verify(&payload, 7), None, "bit {bit} of {size} bytes");
                payload[bit / 8] ^= 1 << (bit % 8);
            }
        }
    }

    #[test]
    fn a_wrong_number_a_short_payload_and_swapped_blocks_are_seen() {
        let mut payload = payload(16 + 2 * BLOCK_BYTES);
        assert_eq!(Stamp::verify(&payload, 8), None);
        assert!((0..payload.len()).all(|length| Stamp::verify(&payload[..length], 7).is_none()));
        payload[16..].rotate_left(BLOCK_BYTES);
        assert_eq!(Stamp::verify(&payload, 7), None);
    }
}
