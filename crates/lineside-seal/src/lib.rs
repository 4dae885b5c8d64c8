//! The bus key: AES-256-GCM around whole datagrams, outside the protocol.
//!
//! A [`Sealer`] wraps what one socket sends and an [`Opener`] unwraps what one process hears. An opened datagram
//! was made by a holder of a key in the [`Keyring`], at the address it came from unless that is [`ANYWHERE`], and has
//! not lately been opened here from there. Whether it is *recent* is for the protocol's handshake to establish.
//! `docs/security.md` has the whole story.
//!
//! ```
//! use lineside_seal::{Keyring, Opener, Route, Sealer};
//!
//! let keys = Keyring::generate();
//! let (feed, desk) = ("192.0.2.1:4000".parse()?, "192.0.2.2:5000".parse()?);
//! let (mut sealer, mut opener) = (Sealer::new(&keys, feed), Opener::new(&keys, desk));
//!
//! let wire = sealer.seal(Route::Group(7), b"signal 12 at danger");
//! assert_eq!(opener.open(std::time::Duration::ZERO, feed, &wire)?, b"signal 12 at danger");
//! # Ok::<(), Box<dyn std::error::Error>>(())
//! ```

#![forbid(unsafe_code)]

mod envelope;
mod keyring;
mod opener;
mod redaction;
mod replay;
mod sealer;

pub use envelope::{ANYWHERE, Identity, MAX_LABEL_BYTES, OVERHEAD_BYTES, Route, is_sealed, is_sealed_unicast};
pub use keyring::{KeyError, KeyId, Keyring, is_blank};
pub use opener::{Opener, Refusal};
pub use redaction::{holds_a_key, without_keys};
pub use sealer::Sealer;

/// Fills `bytes` from the kernel each time. A generator in this process would be copied by a fork or a snapshot.
fn fill_random(bytes: &mut [u8]) {
    getrandom::fill(bytes).expect("the operating system has a source of randomness");
    #[cfg(test)]
    if tests::IS_KERNEL_CLONED.get() {
        bytes.fill(7);
    }
}

#[cfg(test)]
mod tests {
    thread_local!(pub static IS_KERNEL_CLONED: std::cell::Cell<bool> = const { std::cell::Cell::new(false) });
}
