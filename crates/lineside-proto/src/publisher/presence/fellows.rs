//! The other members of a publisher's feed that it has heard, and that have gone without closing.
//!
//! Such a one may be publishing behind a cut, or may restart with the same numbers. A desk that began later has never heard it.

use compact_str::CompactString;

use crate::wire::Tag;
use crate::{Epoch, Instant, member};

/// Beyond this many names, one that is not missed is forgotten.
const MOST: usize = 16;

/// The youngest life of a name.
#[derive(Debug)]
struct Fellow {
    tag: Tag,
    epoch: Epoch,
    born_at: Instant,
    is_missed: bool,
}

#[derive(Debug)]
pub struct Fellows {
    own_name: CompactString,
    /// In the order in which they last came or went.
    all: Vec<Fellow>,
}

impl Fellows {
    pub fn of(name: &str) -> Self {
        Self { own_name: name.into(), all: Vec::new() }
    }

    /// Takes in how any life stands.
    pub fn note(&mut self, name: &str, born_at: Instant, epoch: Epoch, is_missed: bool) {
        let feed = member::feed_of(&self.own_name);
        if feed.is_none() || member::feed_of(name) != feed || name == self.own_name {
            return;
        }
        let tag = member::tag(name);
        let is_no_news = |it: &Fellow| if it.epoch == epoch { it.is_missed == is_missed } else { it.born_at > born_at };
        if self.all.iter().any(|it| it.tag == tag && is_no_news(it)) {
            return;
        }
        self.all.retain(|it| it.tag != tag);
        if self.all.len() == MOST {
            self.all.remove(self.all.iter().position(|it| !it.is_missed).unwrap_or(MOST - 1));
        }
        self.all.push(Fellow { tag, epoch, born_at, is_missed });
    }

    /// A desk that knows of this one was there when the others went.
    pub fn first_missed(&self) -> Option<Tag> {
        self.all.iter().find(|it| it.is_missed).map(|it| it.tag)
    }
}
