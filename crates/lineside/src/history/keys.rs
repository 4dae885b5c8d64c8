//! The keys of a history's connections, which follow the bus's key file.

use std::path::PathBuf;

use lineside_proto::Instant;
use lineside_seal::Keyring;

use crate::link::TEND_INTERVAL;
use crate::sync::Mutex;
use crate::{Config, Error, Result, clock};

pub(super) struct Keys {
    pub(super) bus: String,
    /// The file, when it was last read, and its last good keys.
    file: Option<(PathBuf, Mutex<(Instant, Keyring)>)>,
}

impl Keys {
    pub(super) fn new(config: &Config) -> Result<Self> {
        let open = |file: &PathBuf| {
            let keys =
                Keyring::read(file).map_err(|problem| Error::bad_setting("key_file", file.display(), problem))?;
            Ok::<_, Error>((
                std::path::absolute(file).unwrap_or_else(|_| file.clone()),
                Mutex::new((clock::now(), keys)),
            ))
        };
        Ok(Self { bus: config.bus.clone(), file: config.key_file.as_ref().map(open).transpose()? })
    }

    /// The one to connect with comes first. A file that hangs holds up one connection in each second.
    pub(super) fn current(&self) -> Vec<[u8; 32]> {
        let Some((file, state)) = &self.file else { return vec![[0; 32]] };
        let (now, mut last) = (clock::now(), state.lock());
        if now - last.0 >= TEND_INTERVAL {
            last.0 = now;
            drop(last);
            let keys = Keyring::read(file);
            last = state.lock();
            // The bus itself reports a file that has become bad.
            if let Some(keys) = keys.ok().filter(|_| last.0 == now) {
                last.1 = keys;
            }
        }
        last.1.derive(b"lineside 1 history")
    }
}
