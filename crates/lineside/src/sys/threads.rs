//! The library's own threads.

use std::io;
use std::thread::{Builder, JoinHandle};

use nix::sys::signal::{SigSet, SigmaskHow};

/// The application's signals are for the application's threads.
pub(crate) fn spawn_without_signals<T: Send + 'static>(
    name: &str,
    run: impl FnOnce() -> T + Send + 'static,
) -> io::Result<JoinHandle<T>> {
    super::heap::prepare_for_thread();
    let usual = SigSet::all().thread_swap_mask(SigmaskHow::SIG_SETMASK)?;
    let thread = Builder::new().name(name.to_owned()).spawn(run);
    usual.thread_set_mask()?;
    thread
}

/// From now on the calling thread takes no core from another as it wakes, and has a quarter of one that is busy.
pub(crate) fn yield_to_other_threads() {
    // SAFETY: zeros are a valid `sched_param`, which is only read. The first 0 stands for this thread alone.
    _ = unsafe { libc::sched_setscheduler(0, libc::SCHED_BATCH, &std::mem::zeroed()) };
    // SAFETY: it takes no pointers.
    _ = unsafe { libc::setpriority(libc::PRIO_PROCESS, 0, 5) };
}

/// Asks the scheduler to run this thread soon after it wakes, and then only briefly. Its share of the CPU stays the same.
/// Linux before 6.12 ignores that.
pub(crate) fn ask_for_short_slices() {
    const SLICE_NANOS: u64 = 300_000;
    // SAFETY: a C structure of integers, valid when zeroed. Both calls are given its size, and keep no pointer to it.
    unsafe {
        let (mut attributes, size): (libc::sched_attr, _) = (std::mem::zeroed(), size_of::<libc::sched_attr>() as u32);
        if libc::syscall(libc::SYS_sched_getattr, 0, &raw mut attributes, size, 0) == 0
            && attributes.sched_policy == libc::SCHED_OTHER as u32
        {
            attributes.sched_runtime = SLICE_NANOS;
            libc::syscall(libc::SYS_sched_setattr, 0, &raw const attributes, 0);
        }
    }
}
