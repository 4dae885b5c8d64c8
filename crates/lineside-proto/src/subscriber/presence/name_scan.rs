//! Reads the names that there is no room to keep, to see whether any is wanted.
//!
//! Publishers that nobody here follows must not fill the table of names, and so shut out one that is. They leave a
//! reserve, which an epoch may use as far as its last name that is wanted, or is of a stream that is.

use crate::MAX_TOPICS;
use crate::wire::{Catalog, CatalogItem};

/// Enough for any one epoch.
pub const RESERVED_NAMES: usize = MAX_TOPICS;

/// In every call, the epoch's first `kept` names are in the table, which has `free` places left.
#[derive(Debug, Default)]
pub struct NameScan {
    /// The names before this have been kept or read.
    read: u32,
    /// So many names must be kept to have every wanted one, as far as this reading has come.
    found: u32,
    /// The same, but no fewer than the last whole reading found.
    needed: u32,
    /// Subscriptions have changed since the reading began.
    is_stale: bool,
}

impl NameScan {
    pub fn has_room(&self, kept: u32, free: usize) -> bool {
        free > if kept < self.needed { 0 } else { RESERVED_NAMES }
    }

    /// Whether a wanted name does not fit, even in the reserve.
    pub fn is_shut_out(&self, kept: u32, free: usize) -> bool {
        kept < self.needed && free == 0
    }

    /// Whether one of the `declared` names that are not kept could be wanted.
    pub fn may_lack_wanted(&self, kept: u32, declared: u32) -> bool {
        kept < self.needed || (kept < declared && (self.is_stale || self.read < declared))
    }

    /// The first of the `declared` names that is worth asking for, if any is.
    pub fn next_name(&mut self, kept: u32, free: usize, declared: u32) -> Option<u32> {
        // A reading is finished before another is begun, or a desk that kept subscribing would never reach the end.
        if self.read >= declared {
            self.needed = self.found;
            if self.is_stale {
                *self = Self { needed: self.needed, ..Self::default() };
            }
        }
        Some(if self.has_room(kept, free) { kept } else { self.read.max(kept) }).filter(|&next| next < declared)
    }

    /// Reads what was not kept of a page, and says whether any of that was new.
    pub fn read(&mut self, page: &Catalog<'_>, kept: u32, is_wanted: impl Fn(&CatalogItem<'_>) -> bool) -> bool {
        let from = self.read.max(kept);
        for (count, entry) in page.items_after(from) {
            self.read = count;
            if is_wanted(&entry) {
                (self.found, self.needed) = (count, self.needed.max(count));
            }
        }
        self.read > from
    }

    /// A subscription has begun or ended, or has found another topic.
    pub fn reconsider(&mut self) {
        self.is_stale |= self.read > 0;
    }
}
