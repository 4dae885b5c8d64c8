//! What glibc's allocator has to be told.

/// Room for the arenas of eight threads, and as much again for data.
const AMPLE_ADDRESS_BYTES: usize = 1 << 30;

/// By itself, glibc gives back only the top of a heap, and one small block above a backlog would keep all of it.
pub(crate) fn give_back_free_memory() {
    // SAFETY: it takes the allocator's own locks, and touches only what is free.
    #[cfg(target_env = "gnu")]
    unsafe {
        libc::malloc_trim(0);
    }
}

/// glibc sets aside 64 MiB of addresses for each new thread. Where `ulimit -v` refuses that, it maps a whole page for each
/// of that thread's allocations. So under a tight limit, new threads share the arenas that there are.
pub(super) fn prepare_for_thread() {
    if super::memory::spare_address_bytes().is_some_and(|bytes| bytes < AMPLE_ADDRESS_BYTES) {
        // SAFETY: it only sets a limit, under the allocator's own lock.
        #[cfg(target_env = "gnu")]
        unsafe {
            libc::mallopt(libc::M_ARENA_MAX, 1);
        }
    }
}
