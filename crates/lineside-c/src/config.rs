//! Settings.

use std::ffi::c_char;
use std::mem::MaybeUninit;
use std::path::Path;

use crate::arguments::{required, text};
use crate::status::{Failure, Status, guard};
use crate::warnings;

/// Settings for opening publishers and subscribers.
pub struct Config(bus::Config);

/// The settings to open with: those given, or else the usual ones.
pub(crate) fn given_or_usual(config: Option<&Config>) -> Result<bus::Config, Failure> {
    warnings::install();
    Ok(config.map_or_else(bus::Config::load, |config| Ok(config.0.clone()))?)
}

/// Reads a TOML file and then the LINESIDE_* variables. If `path` is NULL, the file is the one named by
/// LINESIDE_CONFIG, or /etc/lineside.toml if it exists.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn lineside_config_load(
    path: *const c_char,
    config: Option<&mut MaybeUninit<*mut Config>>,
) -> Status {
    guard(|| {
        let config = required("config", config)?.write(std::ptr::null_mut());
        // SAFETY: the header's contract.
        let path = (!path.is_null()).then(|| unsafe { text("path", path) }).transpose()?;
        *config = Box::into_raw(Box::new(Config(bus::Config::load_from(path.map(Path::new))?)));
        Ok(())
    })
}

/// Changes one setting, as in lineside_config_set(config, "window", "30s").
#[unsafe(no_mangle)]
pub unsafe extern "C" fn lineside_config_set(
    config: Option<&mut Config>,
    key: *const c_char,
    value: *const c_char,
) -> Status {
    guard(|| {
        // SAFETY: the header's contract.
        let (key, value) = unsafe { (text("key", key)?, text("value", value)?) };
        Ok(required("config", config)?.0.set(key, value)?)
    })
}

/// Releases settings. What was opened with them is not affected. NULL is allowed.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn lineside_config_free(config: Option<Box<Config>>) {
    drop(config);
}
