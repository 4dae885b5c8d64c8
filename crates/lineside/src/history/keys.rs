//! The keys of a history's connections, which come from those that the same handle's datagrams have.

use crate::envelope::KeysInUse;

#[derive(Clone)]
pub(super) struct Keys {
    pub(super) bus: String,
    in_use: Option<KeysInUse>,
}

impl Keys {
    pub(super) fn new(bus: &str, in_use: Option<KeysInUse>) -> Self {
        Self { bus: bus.to_owned(), in_use }
    }

    /// The one to connect with comes first.
    pub(super) fn current(&self) -> Vec<[u8; 32]> {
        self.in_use.as_ref().map_or_else(|| vec![[0; 32]], |it| it.lock().derive(b"lineside 1 history"))
    }
}
