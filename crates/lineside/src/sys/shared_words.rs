//! Words in a nameless file in memory, which another process can map by way of `/proc`.

use std::fs::File;
use std::io::{self, Write};
use std::sync::atomic::AtomicU64;

use memmap2::{MmapOptions, MmapRaw};
use nix::fcntl::{FcntlArg, SealFlag, fcntl};
use nix::sys::memfd::{MFdFlags, memfd_create};
use nix::sys::resource::{Resource, getrlimit};

/// A mapping of a file that can never shrink, so no access to it can fault.
pub(crate) struct SharedWords {
    mapping: MmapRaw,
    /// Held open so that `/proc` lists it, but not for a child that outlives this process.
    _file: super::Uninherited<File>,
}

impl SharedWords {
    pub(crate) fn create(name: &str, contents: &[u8]) -> io::Result<Self> {
        // A file in memory counts too, and the kernel's answer to the write would be a fatal signal.
        let (limit, _) = getrlimit(Resource::RLIMIT_FSIZE)?;
        if limit < contents.len() as u64 {
            let problem =
                format!("the limit on file size (`ulimit -f`) is {limit} bytes, and it needs {}", contents.len());
            return Err(io::Error::new(io::ErrorKind::FileTooLarge, problem));
        }
        let mut file = File::from(memfd_create(name, MFdFlags::MFD_CLOEXEC | MFdFlags::MFD_ALLOW_SEALING)?);
        file.write_all(contents)?;
        fcntl(&file, FcntlArg::F_ADD_SEALS(SealFlag::F_SEAL_SHRINK | SealFlag::F_SEAL_GROW))?;
        Ok(Self { mapping: MmapOptions::new().map_raw(&file)?, _file: super::Uninherited::new(file) })
    }

    /// Copies the words of another process's file, each one whole.
    pub(crate) fn copy(file: File, max_bytes: usize) -> io::Result<Vec<u64>> {
        if !SealFlag::from_bits_retain(fcntl(&file, FcntlArg::F_GET_SEALS)?).contains(SealFlag::F_SEAL_SHRINK) {
            return Err(io::ErrorKind::InvalidData.into());
        }
        let theirs =
            Self { mapping: MmapOptions::new().map_raw_read_only(&file)?, _file: super::Uninherited::new(file) };
        if theirs.mapping.len() > max_bytes {
            return Err(io::ErrorKind::FileTooLarge.into());
        }
        // A relaxed load is the one atomic operation that read-only memory allows.
        Ok(theirs.words().iter().map(|word| word.load(std::sync::atomic::Ordering::Relaxed)).collect())
    }

    pub(crate) fn words(&self) -> &[AtomicU64] {
        // SAFETY: the mapping is aligned to a page, lives as long as `self` and is sealed against shrinking. Any bits
        // are a valid word, and since all access is atomic, another process may write at any time.
        unsafe { std::slice::from_raw_parts(self.mapping.as_ptr().cast(), self.mapping.len() / 8) }
    }
}
