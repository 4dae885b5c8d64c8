//! Asks the processor to start bringing memory into its cache, and does not wait for it.
//!
//! A hint changes no result. It is a crate of its own, so that the protocol can give hints and still forbid `unsafe`.
//! Only x86-64 is given any.

const LINE_BYTES: usize = 64;

/// For the first so many bytes of a value. They may reach beyond its end.
#[inline(always)]
pub fn start_of<T: ?Sized>(value: &T, bytes: usize) {
    let start = std::ptr::from_ref(value).cast::<u8>();
    (0..bytes.div_ceil(LINE_BYTES)).for_each(|index| line(start.wrapping_add(index * LINE_BYTES)));
}

/// For all of a value.
#[inline(always)]
pub fn whole<T>(value: &T) {
    start_of(value, size_of::<T>());
    if align_of::<T>() < size_of::<T>().min(LINE_BYTES) {
        line(std::ptr::from_ref(value).cast::<u8>().wrapping_add(size_of::<T>() - 1));
    }
}

/// The line is fetched for writing, so it should be one that no other thread is using.
#[inline(always)]
fn line(_address: *const u8) {
    // SAFETY: a prefetch is only a hint, which changes nothing and cannot fault.
    #[cfg(target_arch = "x86_64")]
    unsafe {
        std::arch::asm!("prefetchw [{}]", in(reg) _address, options(nostack, readonly, preserves_flags));
    }
}
