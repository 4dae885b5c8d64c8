//! `lineside keygen`. Keys go only to files: a terminal's scrollback and a shell's history are not secret.

use std::fs;
use std::io::{self, Write};
use std::os::unix::fs::{MetadataExt, fchown};
use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::{Context, Result, ensure};
use lineside_seal::Keyring;
use rustix::fs::{XattrFlags, getxattr, removexattr, setxattr};
use rustix::io::Errno;
use tempfile::NamedTempFile;

#[derive(clap::Args)]
#[command(
    after_help = "To replace the key of a running bus with nothing lost, take the steps add, promote and retire \
    in turn. After each, copy the file to every host and wait two seconds: running processes read it again by themselves."
)]
pub struct Arguments {
    /// The key file, which every host then names in the setting `key_file`
    file: PathBuf,
    /// Change an existing file
    #[arg(long, value_name = "STEP")]
    rotate: Option<Step>,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum Step {
    /// Add a new key, which is accepted but not yet used
    Add,
    /// Send with the new key, and still accept the old
    Promote,
    /// Stop accepting the old key
    Retire,
}

pub fn run(Arguments { file, rotate }: Arguments) -> Result<ExitCode> {
    let keys = match rotate {
        None => create(&file),
        Some(step) => take_step(&file, step),
    };
    let keys = keys.with_context(|| file.display().to_string())?;
    let next = match rotate {
        None => "set key_file there to its path",
        Some(Step::Add) => "then use --rotate promote",
        Some(Step::Promote) => "then use --rotate retire",
        Some(Step::Retire) => "the rotation is done",
    };
    let report = format!("{}: {keys}\nCopy it to every host, and {next}.\n", file.display());
    crate::table::show(report).with_context(|| format!("{} is saved, but that cannot be reported", file.display()))?;
    Ok(ExitCode::SUCCESS)
}

fn create(file: &Path) -> Result<Keyring> {
    ensure!(!file.exists(), "it exists; to replace its key without stopping the bus, begin with --rotate add");
    let keys = Keyring::generate();
    draft_beside(file, &keys)?.persist_noclobber(file)?;
    Ok(keys)
}

fn take_step(file: &Path, step: Step) -> Result<Keyring> {
    let mut keys = Keyring::read(file)?;
    match step {
        Step::Add => keys.add(),
        Step::Promote => keys.promote(),
        Step::Retire => keys.retire(),
    }?;
    // Whoever could read the old file, through whatever link, must be able to read the new one.
    let file = fs::canonicalize(file)?;
    let (old, draft) = (file.metadata()?, draft_beside(&file, &keys)?);
    fchown(draft.as_file(), Some(old.uid()), Some(old.gid()))?;
    copy_access_list(&file, draft.path()).context("cannot keep its access list")?;
    draft.as_file().set_permissions(old.permissions())?;
    draft.persist(file)?;
    Ok(keys)
}

/// Without its list, a file's mask would become a right of its group. And a new file may inherit a list of its own.
fn copy_access_list(from: &Path, to: &Path) -> rustix::io::Result<()> {
    const NAME: &str = "system.posix_acl_access";
    let is_absent = |error| matches!(error, Errno::NODATA | Errno::NOTSUP);
    let mut list = vec![0; 1 << 16];
    match getxattr(from, NAME, &mut list[..]) {
        Ok(len) => setxattr(to, NAME, &list[..len], XattrFlags::empty()),
        Err(error) if is_absent(error) => removexattr(to, NAME).or_else(|it| is_absent(it).then_some(()).ok_or(it)),
        Err(error) => Err(error),
    }
}

/// A file that only its owner can read, to be renamed into place so that no reader sees half of it.
fn draft_beside(file: &Path, keys: &Keyring) -> io::Result<NamedTempFile> {
    let mut draft = NamedTempFile::new_in(file.parent().unwrap_or(file))?;
    draft.write_all(keys.to_secret_text().as_bytes())?;
    draft.as_file().sync_all()?;
    Ok(draft)
}
