//! The loops for x86-64. Each `try_*` does nothing and returns false where it cannot run.
//!
//! Packets come in every length, so neither loop finishes byte by byte: that tail would cost more than the body.

use std::arch::x86_64::*;

use crate::mul;

#[inline]
pub(crate) fn try_gfni(dst: &mut [u8], src: &[u8], c: u8) -> bool {
    let able = is_x86_feature_detected!("gfni") && is_x86_feature_detected!("avx512bw");
    if able {
        // SAFETY: the processor has both features that the function enables.
        unsafe { gfni(dst, src, c) };
    }
    able
}

#[inline]
pub(crate) fn try_avx2(dst: &mut [u8], src: &[u8], c: u8) -> bool {
    let able = src.len() >= 32 && is_x86_feature_detected!("avx2");
    if able {
        // SAFETY: the processor has the feature that the function enables.
        unsafe { avx2(dst, src, c) };
    }
    able
}

/// Multiplying by a constant is a linear map on a byte's bits, which GFNI applies to 64 bytes at once.
#[target_feature(enable = "gfni,avx512bw")]
fn gfni(dst: &mut [u8], src: &[u8], c: u8) {
    let matrix = _mm512_set1_epi64(BIT_MATRICES[usize::from(c)]);
    let step = |dst: &mut [u8], src: &[u8]| {
        let present = u64::MAX.unbounded_shr(64 - dst.len().min(src.len()).min(64) as u32);
        // SAFETY: masked loads and stores touch only the bytes in `present`, which both slices have.
        unsafe {
            let product =
                _mm512_gf2p8affine_epi64_epi8::<0>(_mm512_maskz_loadu_epi8(present, src.as_ptr().cast()), matrix);
            let sum = _mm512_xor_si512(_mm512_maskz_loadu_epi8(present, dst.as_ptr().cast()), product);
            _mm512_mask_storeu_epi8(dst.as_mut_ptr().cast(), present, sum);
        }
    };
    let ((dst_blocks, dst_tail), (src_blocks, src_tail)) = (dst.as_chunks_mut::<64>(), src.as_chunks::<64>());
    dst_blocks.iter_mut().zip(src_blocks).for_each(|(dst, src)| step(dst, src));
    step(dst_tail, src_tail);
}

/// Looks up the products of each byte's two halves with a shuffle (Plank, Greenan and Miller, FAST 2013).
#[target_feature(enable = "avx2")]
fn avx2(dst: &mut [u8], src: &[u8], c: u8) {
    // SAFETY: an unaligned load of 32 bytes from an array of 32.
    let load = |bytes: &[u8; 32]| unsafe { _mm256_loadu_si256(bytes.as_ptr().cast()) };
    // SAFETY: an unaligned store of 32 bytes to an array of 32.
    let store = |bytes: &mut [u8; 32], value| unsafe { _mm256_storeu_si256(bytes.as_mut_ptr().cast(), value) };

    let products = load(&NIBBLE_PRODUCTS[usize::from(c)]);
    let low_products = _mm256_permute2x128_si256::<0x00>(products, products);
    let high_products = _mm256_permute2x128_si256::<0x11>(products, products);
    let nibble = _mm256_set1_epi8(0x0f);
    let sum = |dst: &[u8; 32], src: &[u8; 32]| {
        let low = _mm256_shuffle_epi8(low_products, _mm256_and_si256(load(src), nibble));
        let high = _mm256_shuffle_epi8(high_products, _mm256_and_si256(_mm256_srli_epi64::<4>(load(src)), nibble));
        _mm256_xor_si256(load(dst), _mm256_xor_si256(low, high))
    };

    // The last 32 bytes overlap the last whole block, so they are summed before it changes and stored after.
    const LONG_ENOUGH: &str = "try_avx2 checked the length";
    let last = sum(dst.last_chunk().expect(LONG_ENOUGH), src.last_chunk().expect(LONG_ENOUGH));
    for (dst, src) in dst.as_chunks_mut().0.iter_mut().zip(src.as_chunks().0) {
        store(dst, sum(dst, src));
    }
    store(dst.last_chunk_mut().expect(LONG_ENOUGH), last);
}

/// For each coefficient, an 8 × 8 matrix whose byte 7 − i selects the input bits that sum to output bit i.
static BIT_MATRICES: [i64; 256] = {
    let mut matrices = [0; 256];
    let mut index = 0;
    while index < 256 * 64 {
        let (c, output, input) = (index / 64, index / 8 % 8, index % 8);
        matrices[c] |= ((mul(c as u8, 1 << input) >> output & 1) as i64) << (8 * (7 - output) + input);
        index += 1;
    }
    matrices
};

/// For each coefficient, its products with the 16 low nibbles and then with the 16 high ones.
static NIBBLE_PRODUCTS: [[u8; 32]; 256] = {
    let mut products = [[0; 32]; 256];
    let mut index = 0;
    while index < 256 * 16 {
        let (c, nibble) = (index / 16, index % 16);
        products[c][nibble] = mul(c as u8, nibble as u8);
        products[c][16 + nibble] = mul(c as u8, (nibble as u8) << 4);
        index += 1;
    }
    products
};
