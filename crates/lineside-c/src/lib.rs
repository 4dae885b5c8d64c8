//! The C API. The rules that every function's caller must keep are at the top of `include/lineside.h`: pointers are
//! null or valid for what their type and length say, strings end in a zero, and handles come from this library.

#![allow(clippy::missing_safety_doc, reason = "one contract, stated above, covers every function")]

mod arguments;
mod config;
mod counters;
mod event;
mod history;
mod map;
mod member;
mod publisher;
mod reentry;
mod request;
mod status;
mod subscriber;
mod update;
mod warnings;
mod watcher;

use std::ffi::c_char;

/// The longest message, in bytes.
pub const LINESIDE_MAX_MESSAGE_BYTES: usize = 1048576;
const _: () = assert!(LINESIDE_MAX_MESSAGE_BYTES == bus::MAX_MESSAGE_BYTES);

/// The library's version, such as "0.1.0".
#[unsafe(no_mangle)]
pub extern "C" fn lineside_version() -> *const c_char {
    concat!(env!("CARGO_PKG_VERSION"), "\0").as_ptr().cast()
}

#[cfg(test)]
mod tests {
    #[test]
    fn the_committed_header_matches_the_code() {
        let root = std::path::Path::new(env!("CARGO_MANIFEST_DIR"));
        let config = cbindgen::Config::from_file(root.join("cbindgen.toml")).unwrap();
        let bindings = cbindgen::Builder::new().with_config(config).with_src(root.join("src/lib.rs")).generate();
        let mut generated = Vec::new();
        bindings.unwrap().write(&mut generated);
        let header = root.join("include/lineside.h");
        if std::env::var_os("UPDATE_HEADER").is_some() {
            std::fs::write(&header, &generated).unwrap();
        }
        assert!(std::fs::read(header).unwrap() == generated, "lineside.h is out of date: run `make header`");
    }
}
