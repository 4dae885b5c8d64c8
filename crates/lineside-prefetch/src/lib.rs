//! Asks the processor to start bringing memory into its cache, and does not wait for it.
//!
//! A hint changes no result. It is a crate of its own, so that the protocol can give hints and still forbid `unsafe`.
//! Only x86-64 is given any.

const LINE_BYTES: usize = 64;

/// For so many bytes from the start of an item. They are fetched for writing, so no other thread should be using them.
///
/// Neither the index nor the bytes need lie within the slice, so a guess needs no check.
#[inline(always)]
pub fn item<T>(items: &[T], index: usize, bytes: usize) {
    for line in 0..bytes.div_ceil(LINE_BYTES) {
        let _address = items.as_ptr().wrapping_add(index).wrapping_byte_add(line * LINE_BYTES);
        // SAFETY: a prefetch is only a hint, which changes nothing and cannot fault.
        #[cfg(target_arch = "x86_64")]
        unsafe {
            std::arch::asm!("prefetchw [{}]", in(reg) _address, options(nostack, readonly, preserves_flags));
        }
    }
}
