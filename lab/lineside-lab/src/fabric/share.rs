//! What one machine leaves behind: one small file, which says what run it was part of and how its part went.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, anyhow};
use lineside_check::Run;
use lineside_fabric::{ClockError, Role, Statistics};
use lineside_workload::{Nanos, Scale};
use serde::{Deserialize, Serialize};

use super::load::Load;
use crate::real::delays::Delays;

const EXTENSION: &str = "share";

/// What every machine of one run must have been told alike.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Terms {
    pub workload_name: String,
    pub workload_text: String,
    pub scale: Scale,
    pub roles: Vec<Role>,
    pub stripes: usize,
    pub real_faults: Vec<usize>,
}

#[derive(Serialize, Deserialize)]
pub struct Share {
    pub terms: Terms,
    pub index: usize,
    pub cpus: usize,
    /// Run time when this machine joined in.
    pub joined: Nanos,
    /// This machine's wall clock at run time zero, in seconds since 1970.
    pub origin_unix_s: f64,
    pub clock_error: ClockError,
    /// While the feeds ran.
    pub load: Load,
    pub switch: Statistics,
    pub run: Run,
    /// One for each of its desks.
    pub delays: Vec<Delays>,
}

impl Share {
    pub fn save(&self, folder: &Path) -> anyhow::Result<PathBuf> {
        let path = folder.join(format!("machine-{}.{EXTENSION}", self.index));
        let bytes = miniz_oxide::deflate::compress_to_vec_zlib(&postcard::to_stdvec(self)?, 6);
        fs::write(&path, bytes).with_context(|| format!("writing {}", path.display()))?;
        Ok(path)
    }

    /// Every share in a folder.
    pub fn load_all(folder: &Path) -> anyhow::Result<Vec<Self>> {
        let mut shares = Vec::new();
        for entry in fs::read_dir(folder).with_context(|| format!("reading {}", folder.display()))? {
            let path = entry?.path();
            if path.extension().is_some_and(|extension| extension == EXTENSION) {
                shares.push(Self::load(&path).with_context(|| format!("reading {}", path.display()))?);
            }
        }
        Ok(shares)
    }

    fn load(path: &Path) -> anyhow::Result<Self> {
        let bytes =
            miniz_oxide::inflate::decompress_to_vec_zlib(&fs::read(path)?).map_err(|error| anyhow!("{error}"))?;
        Ok(postcard::from_bytes(&bytes)?)
    }
}
