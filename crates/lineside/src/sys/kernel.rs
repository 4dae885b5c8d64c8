//! The running kernel's version.

/// Its first two numbers.
pub(crate) fn kernel_version() -> Option<(u32, u32)> {
    version_of(&nix::sys::utsname::uname().ok()?.release().to_string_lossy())
}

pub(super) fn version_of(release: &str) -> Option<(u32, u32)> {
    let mut numbers = release.split(|it: char| !it.is_ascii_digit()).map(|it| it.parse().ok());
    numbers.next()?.zip(numbers.next()?)
}
