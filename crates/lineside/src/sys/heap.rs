//! Giving memory back to the kernel.

/// By itself, glibc gives back only the top of a heap, and one small block above a backlog would keep all of it.
pub(crate) fn give_back_free_memory() {
    // SAFETY: it takes the allocator's own locks, and touches only what is free.
    #[cfg(target_env = "gnu")]
    unsafe {
        libc::malloc_trim(0);
    }
}
