//! Arithmetic in GF(256), modulo x⁸ + x⁴ + x³ + x² + 1 (0x11d, as in RFC 8681), over packet-sized slices.
//!
//! Addition is XOR. A repair symbol is a sum of packets, each times a coefficient, so [`mul_add`] is the one
//! loop that matters. It picks its instructions at run time, and every choice gives the same bytes.
//!
//! ```
//! use lineside_field::{inv, mul_add, scale};
//!
//! let (heard, lost) = (b"clear", b"danger");
//! let mut symbol = [0; 6];
//! mul_add(&mut symbol, heard, 7);
//! mul_add(&mut symbol, lost, 91);
//!
//! mul_add(&mut symbol, heard, 7); // adding again takes away
//! scale(&mut symbol, inv(91));
//! assert_eq!(&symbol, lost);
//! ```

mod portable;
#[cfg(target_arch = "x86_64")]
mod x86;

const POLYNOMIAL: u16 = 0x11d;

/// The product of two elements.
#[inline]
pub const fn mul(a: u8, b: u8) -> u8 {
    if a == 0 || b == 0 { 0 } else { POWERS[LOGS[a as usize] as usize + LOGS[b as usize] as usize] }
}

/// The element that gives 1 when multiplied by `a`. Zero has none, and gives zero.
#[inline]
pub const fn inv(a: u8) -> u8 {
    if a == 0 { 0 } else { POWERS[255 - LOGS[a as usize] as usize] }
}

/// Adds `c` times `src` to the start of `dst`, as if `src` were padded with zeros.
///
/// # Panics
/// If `src` is longer than `dst`.
#[inline]
pub fn mul_add(dst: &mut [u8], src: &[u8], c: u8) {
    let dst = &mut dst[..src.len()];
    #[cfg(target_arch = "x86_64")]
    if x86::try_gfni(dst, src, c) || x86::try_avx2(dst, src, c) {
        return;
    }
    portable::mul_add(dst, src, c);
}

/// Multiplies every byte of `dst` by `c`.
pub fn scale(dst: &mut [u8], c: u8) {
    // c·x = x + (c + 1)·x, which spares each instruction set a second loop.
    let mut copy = [0; 512];
    for chunk in dst.chunks_mut(copy.len()) {
        let copy = &mut copy[..chunk.len()];
        copy.copy_from_slice(chunk);
        mul_add(chunk, copy, c ^ 1);
    }
}

/// Powers of the generator x, twice over, so that a sum of two logarithms needs no reduction.
static POWERS: [u8; 510] = {
    let mut powers = [0; 510];
    let (mut exponent, mut power) = (0, 1u16);
    while exponent < powers.len() {
        powers[exponent] = power as u8;
        power = (power << 1) ^ if power & 0x80 == 0 { 0 } else { POLYNOMIAL };
        exponent += 1;
    }
    powers
};

static LOGS: [u8; 256] = {
    let mut logs = [0; 256];
    let mut exponent = 0;
    while exponent < 255 {
        logs[POWERS[exponent] as usize] = exponent as u8;
        exponent += 1;
    }
    logs
};

#[cfg(test)]
mod tests {
    use super::*;

    /// Long multiplication, sharing no table with the code under test.
    fn schoolbook(a: u8, b: u8) -> u8 {
        let product = (0..8).filter(|bit| b >> bit & 1 == 1).fold(0u16, |sum, bit| sum ^ (u16::from(a) << bit));
        (8..16).rev().fold(product, |rest, bit| if rest >> bit & 1 == 1 { rest ^ (0x11d << (bit - 8)) } else { rest })
            as u8
    }

    fn noise(len: usize, salt: u8) -> Vec<u8> {
        (0..len).map(|i| (i * 167 + (i >> 8)) as u8 ^ salt).collect()
    }

    /// Every coefficient, at every length around the vector widths, with guard bytes on both sides.
    fn check_kernel(name: &str, shortest: usize, kernel: impl Fn(&mut [u8], &[u8], u8) -> bool) {
        for c in 0..=255 {
            for len in (shortest..=130).chain([256, 1449]) {
                let (src, mut dst) = (noise(len, c), noise(len + 128, 0x5a));
                let mut expected = dst.clone();
                expected[63..].iter_mut().zip(&src).for_each(|(d, &s)| *d ^= schoolbook(s, c));
                if !kernel(&mut dst[63..][..len], &src, c) {
                    return eprintln!("NOT RUN: this processor lacks {name}");
                }
                assert_eq!(dst, expected, "{name}, coefficient {c}, length {len}");
            }
        }
    }

    #[test]
    fn products_and_inverses_match_long_multiplication() {
        for a in 0..=255 {
            (0..=255).for_each(|b| assert_eq!(mul(a, b), schoolbook(a, b)));
            assert_eq!(mul(a, inv(a)), u8::from(a != 0));
        }
    }

    #[test]
    fn every_kernel_matches_long_multiplication() {
        check_kernel("portable", 0, |dst, src, c| {
            portable::mul_add(dst, src, c);
            true
        });
        #[cfg(target_arch = "x86_64")]
        {
            check_kernel("AVX2", 32, x86::try_avx2);
            check_kernel("AVX-512 with GFNI", 0, x86::try_gfni);
        }
    }

    #[test]
    fn a_short_source_leaves_the_rest_alone() {
        let mut dst = [1; 100];
        mul_add(&mut dst, &[2; 40], 3);
        assert_eq!((&dst[..40], &dst[40..]), (&[7; 40][..], &[1; 60][..]));
    }

    #[test]
    fn scaling_multiplies_every_byte() {
        for c in 0..=255 {
            let mut bytes = noise(1450, 9);
            scale(&mut bytes, c);
            assert!(bytes.iter().zip(noise(1450, 9)).all(|(&scaled, byte)| scaled == schoolbook(byte, c)));
        }
    }
}
