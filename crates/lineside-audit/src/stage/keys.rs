//! The keys of a run, and their replacement while it goes on.

use std::fs;
use std::io::Write;
use std::path::{Path, PathBuf};

use anyhow::Result;
use lineside_seal::Keyring;
use tempfile::NamedTempFile;

use super::cast::Standing;
use crate::record::{Clock, Micros, SECOND, WINDOW};

const ROTATION_BEGINS: Micros = 10 * SECOND;
/// The guide says to wait two seconds. A paused process cannot read the file, so this outlasts any pause as well.
const BETWEEN_STEPS: Micros = WINDOW + 6 * SECOND;
pub(super) const RETIRED_AT: Micros = ROTATION_BEGINS + 2 * BETWEEN_STEPS;

pub(super) struct Keys {
    right: PathBuf,
    wrong: PathBuf,
}

impl Keys {
    pub fn generate(folder: &Path) -> Result<Self> {
        let keys = Self { right: folder.join("right.key"), wrong: folder.join("wrong.key") };
        write(&keys.right, &Keyring::generate())?;
        write(&keys.wrong, &Keyring::generate())?;
        Ok(keys)
    }

    pub fn file_for(&self, standing: Standing) -> Option<&Path> {
        match standing {
            Standing::Member => Some(&self.right),
            Standing::WrongKey => Some(&self.wrong),
            Standing::NoKey => None,
        }
    }

    pub fn rotate(&self, clock: Clock) -> Result<()> {
        let mut keyring = Keyring::read(&self.right)?;
        for (number, step) in (0..).zip([Keyring::add, Keyring::promote, Keyring::retire]) {
            clock.sleep_until(ROTATION_BEGINS + number * BETWEEN_STEPS);
            step(&mut keyring)?;
            write(&self.right, &keyring)?;
        }
        Ok(())
    }
}

fn write(file: &Path, keyring: &Keyring) -> Result<()> {
    let mut draft = NamedTempFile::new_in(file.with_file_name(""))?;
    draft.write_all(keyring.to_secret_text().as_bytes())?;
    Ok(fs::rename(draft.keep()?.1, file)?)
}
