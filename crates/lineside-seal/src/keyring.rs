//! Bus keys, the text of the file that holds them, and the three steps of a rotation.

use std::fmt::{self, Write};
use std::path::Path;
use std::{fs, io};

use aws_lc_rs::aead::{AES_256_GCM, LessSafeKey};
use aws_lc_rs::hkdf::{HKDF_SHA256, Prk};
use zeroize::Zeroizing;

use crate::envelope::{Sender, address_bytes};

/// A rotation needs two. The limit keeps junk from costing more than a short search.
const MAX_KEYS: usize = 8;

/// The keys of a bus. One of them seals; all of them open.
///
/// To rotate with nothing lost, give every host the result of each step before taking the next:
/// [`add`](Self::add), [`promote`](Self::promote), [`retire`](Self::retire).
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Keyring {
    /// Oldest first, and never empty.
    keys: Vec<Key>,
    sealing: usize,
}

/// A key's public name, which reveals nothing about it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct KeyId(pub(crate) [u8; 3]);

/// What is wrong with a key file or a step of a rotation. No message quotes the file.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[non_exhaustive]
pub enum KeyError {
    /// The file cannot be read.
    #[error("cannot read it: {0}")]
    Unreadable(io::ErrorKind),
    /// It is in another encoding, such as UTF-16.
    #[error("it is not UTF-8 text; save it as UTF-8")]
    NotUtf8,
    /// The line of this number cannot be read.
    #[error("line {0} is not `seal` or `open` followed by 64 hexadecimal digits; `lineside keygen` writes such files")]
    BadLine(usize),
    /// This many lines say `seal`.
    #[error("exactly one line must start with `seal`, and {0} do")]
    SealingKeys(usize),
    /// The ring is full.
    #[error("a key file holds at most {MAX_KEYS} keys; retire the old ones")]
    TooManyKeys,
    /// Two keys have one id.
    #[error("key {0} is listed twice")]
    Duplicate(KeyId),
    /// The newest key seals already.
    #[error("no key is newer than the one in use; add one first")]
    NothingToPromote,
    /// The oldest key still seals.
    #[error("no key is older than the one in use; promote the new one first")]
    NothingToRetire,
}

/// Besides white space: zero-width spaces, byte-order marks, and the Ctrl-Z with which DOS ends a file.
fn shows_nothing(character: char) -> bool {
    character.is_whitespace() || matches!(character, '\u{200b}' | '\u{feff}' | '\u{1a}')
}

/// Whether a line shows nothing in an editor. Key files and all other files that people edit agree on this.
#[doc(hidden)]
pub fn is_blank(line: &[u8]) -> bool {
    line.utf8_chunks().all(|it| it.invalid().is_empty() && it.valid().chars().all(shows_nothing))
}

impl Keyring {
    /// A ring of one fresh random key.
    pub fn generate() -> Self {
        Self { keys: vec![Key::generate()], sealing: 0 }
    }

    /// Reads a key file.
    pub fn read(file: &Path) -> Result<Self, KeyError> {
        let mut bytes = Zeroizing::new(fs::read(file).map_err(|error| KeyError::Unreadable(error.kind()))?);
        // A comment may be in any encoding.
        for line in bytes.split_mut(|&byte| byte == b'\n') {
            line.iter_mut().skip_while(|byte| **byte != b'#').for_each(|byte| *byte = b'#');
        }
        Self::parse(str::from_utf8(&bytes).map_err(|_| KeyError::NotUtf8)?)
    }

    /// Reads the text of a key file.
    pub fn parse(text: &str) -> Result<Self, KeyError> {
        let (mut ring, mut sealing_keys) = (Self { keys: Vec::new(), sealing: 0 }, 0);
        for (line, number) in text.lines().zip(1..) {
            let line = line.split('#').next().unwrap_or_default();
            let words: Vec<_> = line.split(shows_nothing).filter(|it| !it.is_empty()).collect();
            let (role, digits) = match words[..] {
                [] => continue,
                [role @ ("seal" | "open"), digits] => (role, digits),
                _ => return Err(KeyError::BadLine(number)),
            };
            let mut secret = Zeroizing::new([0; 32]);
            hex::decode_to_slice(digits, &mut *secret).map_err(|_| KeyError::BadLine(number))?;
            if role == "seal" {
                (ring.sealing, sealing_keys) = (ring.keys.len(), sealing_keys + 1);
            }
            ring.push(Key::new(secret))?;
        }
        if sealing_keys == 1 { Ok(ring) } else { Err(KeyError::SealingKeys(sealing_keys)) }
    }

    /// The text of a key file, secrets included.
    pub fn to_secret_text(&self) -> Zeroizing<String> {
        // Sized so that it never moves and leaves a copy behind.
        let mut text = Zeroizing::new(String::with_capacity(1024));
        text.push_str("# Lineside bus keys, oldest first. Whoever can read this file can publish as anyone.\n");
        for (index, key) in self.keys.iter().enumerate() {
            let role = if index == self.sealing { "seal" } else { "open" };
            let digits = Zeroizing::new(hex::encode(&key.secret));
            writeln!(text, "{role} {} # key {}", *digits, key.id).expect("a String takes any text");
        }
        text
    }

    /// The key that outgoing datagrams are sealed with.
    pub fn sealing_id(&self) -> KeyId {
        self.sealing_key().id
    }

    /// A secret for some other use from each key, that of the sealing key first. No label may be used for two things.
    pub fn derive(&self, label: &[u8]) -> Vec<[u8; 32]> {
        let (before, from) = self.keys.split_at(self.sealing);
        from.iter().chain(before).map(|key| expand(&key.secret, label)).collect()
    }

    /// Step one: adds a fresh key that opens but does not yet seal.
    pub fn add(&mut self) -> Result<(), KeyError> {
        self.push(Key::generate())
    }

    /// Step two: seals with the newest key. The older ones still open.
    pub fn promote(&mut self) -> Result<(), KeyError> {
        let newest = self.keys.len() - 1;
        if std::mem::replace(&mut self.sealing, newest) == newest { Err(KeyError::NothingToPromote) } else { Ok(()) }
    }

    /// Step three: forgets the keys older than the one that seals.
    pub fn retire(&mut self) -> Result<(), KeyError> {
        let retired = self.keys.drain(..std::mem::take(&mut self.sealing)).count();
        if retired == 0 { Err(KeyError::NothingToRetire) } else { Ok(()) }
    }

    pub(crate) fn sealing_key(&self) -> &Key {
        &self.keys[self.sealing]
    }

    pub(crate) fn find(&self, id: KeyId) -> Option<&Key> {
        self.keys.iter().find(|key| key.id == id)
    }

    fn push(&mut self, key: Key) -> Result<(), KeyError> {
        if self.keys.len() == MAX_KEYS {
            return Err(KeyError::TooManyKeys);
        }
        if self.find(key.id).is_some() {
            return Err(KeyError::Duplicate(key.id));
        }
        self.keys.push(key);
        Ok(())
    }
}

/// A bus key encrypts nothing itself. Keys that do are derived from it with HKDF-Expand (RFC 5869).
#[derive(Clone, PartialEq, Eq)]
pub(crate) struct Key {
    pub id: KeyId,
    secret: Zeroizing<[u8; 32]>,
}

impl Key {
    pub fn cipher_for(&self, sender: &Sender) -> LessSafeKey {
        let info = [b"lineside 1 sender".as_slice(), &sender.id, &address_bytes(sender.address)];
        let root = Prk::new_less_safe(HKDF_SHA256, &*self.secret);
        LessSafeKey::new(root.expand(&info, &AES_256_GCM).expect("HKDF can give 32 bytes").into())
    }

    fn generate() -> Self {
        let mut secret = Zeroizing::new([0; 32]);
        crate::fill_random(&mut *secret);
        Self::new(secret)
    }

    fn new(secret: Zeroizing<[u8; 32]>) -> Self {
        let name = expand(&secret, b"lineside 1 key id");
        Self { id: KeyId([name[0], name[1], name[2]]), secret }
    }
}

fn expand(secret: &[u8; 32], label: &[u8]) -> [u8; 32] {
    let mut output = [0; 32];
    Prk::new_less_safe(HKDF_SHA256, secret)
        .expand(&[label], HKDF_SHA256)
        .and_then(|it| it.fill(&mut output))
        .expect("HKDF can give 32 bytes");
    output
}

impl fmt::Debug for Key {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "key {}", self.id)
    }
}

impl fmt::Display for Keyring {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let ids: Vec<_> = self.keys.iter().map(|key| key.id.to_string()).collect();
        write!(f, "sealing with key {}, opening with {}", self.sealing_id(), ids.join(" and "))
    }
}

/// In decimal, as a metric shows it.
impl fmt::Display for KeyId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        u32::from(*self).fmt(f)
    }
}

impl From<KeyId> for u32 {
    fn from(KeyId([high, middle, low]): KeyId) -> u32 {
        u32::from_be_bytes([0, high, middle, low])
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_ring_survives_its_file() {
        let mut ring = Keyring::generate();
        ring.add().unwrap();
        ring.promote().unwrap();
        ring.add().unwrap();
        assert_eq!(Keyring::parse(&ring.to_secret_text()), Ok(ring));
    }

    #[test]
    fn bad_files_are_explained() {
        let (a, b) = ("ab".repeat(32), "cd".repeat(32));
        assert_eq!(Keyring::parse("# empty\n"), Err(KeyError::SealingKeys(0)));
        assert_eq!(Keyring::parse(&format!("seal {a}\nseal {b}")), Err(KeyError::SealingKeys(2)));
        assert_eq!(Keyring::parse(&format!("seal {a}\n\nopen {}", &b[2..])), Err(KeyError::BadLine(3)));
        assert_eq!(Keyring::parse(&a), Err(KeyError::BadLine(1)));
        assert!(matches!(Keyring::parse(&format!("seal {a}\nopen {a}")), Err(KeyError::Duplicate(_))));
    }

    #[test]
    fn steps_out_of_order_change_nothing() {
        let mut ring = Keyring::generate();
        assert_eq!(ring.promote(), Err(KeyError::NothingToPromote));
        ring.add().unwrap();
        let before = ring.clone();
        assert_eq!(ring.retire(), Err(KeyError::NothingToRetire));
        assert_eq!(ring, before);
    }

    #[test]
    fn debug_output_holds_no_secret() {
        let ring = Keyring::parse(&format!("seal {}", "ab".repeat(32))).unwrap();
        assert_eq!(format!("{ring:?}"), format!("Keyring {{ keys: [key {}], sealing: 0 }}", ring.sealing_id()));
    }
}
