//! The loop for any processor.

use crate::mul;

/// Sums c·xⁱ over the set bits of each byte. That is more arithmetic than a table look-up, but it has no
/// look-up, so the compiler vectorises it with whatever the target guarantees (SSE2, NEON).
pub(crate) fn mul_add(dst: &mut [u8], src: &[u8], c: u8) {
    let multiples: [u8; 8] = std::array::from_fn(|bit| mul(c, 0x80 >> bit));
    for (sum, &byte) in dst.iter_mut().zip(src) {
        let mut rest = byte as i8;
        for multiple in multiples {
            *sum ^= (rest >> 7) as u8 & multiple;
            rest <<= 1;
        }
    }
}
