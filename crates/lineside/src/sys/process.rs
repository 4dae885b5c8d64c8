//! What `/proc` says of another process.

use std::path::{Path, PathBuf};
use std::{fs, io};

/// Its descriptors that are open on `target`. Permission is denied unless the caller could trace the process.
pub(crate) fn descriptors_of(pid: u32, target: &Path) -> io::Result<Vec<PathBuf>> {
    let mut found = Vec::new();
    for path in fs::read_dir(format!("/proc/{pid}/fd"))?.flatten().map(|entry| entry.path()) {
        match fs::read_link(&path) {
            Ok(link) if link == target => found.push(path),
            Err(error) if error.kind() == io::ErrorKind::PermissionDenied => return Err(error),
            _ => {}
        }
    }
    Ok(found)
}

/// The user who runs it, whatever privileges its program has.
pub(crate) fn real_uid(pid: u32) -> Option<u32> {
    let status = fs::read(format!("/proc/{pid}/status")).ok()?;
    fields(&String::from_utf8_lossy(&status), "Uid:")?.next()?.parse().ok()
}

/// Whether one of its threads is this library's. Anyone may read the names of threads.
pub(crate) fn runs_library_thread(pid: u32) -> bool {
    let mut threads = fs::read_dir(format!("/proc/{pid}/task")).into_iter().flatten().flatten();
    threads.any(|thread| fs::read(thread.path().join("comm")).is_ok_and(|name| name.starts_with(b"lineside-")))
}

/// How far its `CLOCK_BOOTTIME` is ahead of the caller's. Each time namespace has its own.
pub(crate) fn clock_lead_nanos(pid: u32) -> i64 {
    clock_offset_nanos(&pid.to_string()).saturating_sub(clock_offset_nanos("self"))
}

/// The same, beside the machine's own.
pub(crate) fn clock_offset_nanos(process: &str) -> i64 {
    let read = || {
        // A kernel without time namespaces has no such file.
        let offsets = fs::read_to_string(format!("/proc/{process}/timens_offsets")).ok()?;
        let mut numbers = fields(&offsets, "boottime")?.map(|it| it.parse::<i64>().ok());
        Some(numbers.next()??.saturating_mul(1_000_000_000).saturating_add(numbers.next()??))
    };
    read().unwrap_or(0)
}

/// The words after `label`, on the line that begins with it.
fn fields<'a>(text: &'a str, label: &str) -> Option<impl Iterator<Item = &'a str>> {
    text.lines().find_map(|line| line.strip_prefix(label)).map(str::split_whitespace)
}
