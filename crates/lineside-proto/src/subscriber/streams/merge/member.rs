//! What the merge knows of each epoch that is a member of a feed.

use std::ops::{Index, IndexMut, Range};
use std::time::Duration;

use compact_str::CompactString;
use rustc_hash::FxHashMap;

use crate::{Epoch, Instant, Source, TopicId};

/// A lost spare is back once it has been live and level for so long. Its first heartbeat may precede its backlog.
const BACK_AFTER: Duration = Duration::from_millis(100);

/// One that stays a little behind for so long is simply further from the source.
const SETTLED_AFTER: Duration = Duration::from_secs(3);

const HUNG_AFTER: Duration = Duration::from_millis(250);

/// How a member stood at the last survey.
#[derive(Debug, Clone, Copy, Default)]
pub struct Vitals {
    /// It has been admitted, is heard, has not closed, and keeps its pledge.
    pub is_live: bool,
    /// It has answered, and so is no recording.
    pub has_answered: bool,
    /// It has ended, or been unheard for a window.
    pub is_gone: bool,
    /// It has closed, and its streams have given all that they had.
    pub is_closed: bool,
    pub open_until: Instant,
    /// If it has not kept its pledge, the lag that this counts as.
    pub lapse: Option<Duration>,
    /// For how long it may have had a wanted topic that is not known here.
    pub lag_of_unnamed: Duration,
}

#[derive(Debug)]
pub struct Member {
    pub group: usize,
    pub name: CompactString,
    pub epoch: Epoch,
    pub born_at: Instant,
    pub vitals: Vitals,
    /// When it was last seen not to be live, or to be behind the feed on some topic.
    pub trailed_at: Instant,
    /// The same for one that was only a little behind.
    pub skewed_at: Instant,
    /// The last review before its latest message.
    pub brought_at: Instant,
    /// By its own number for a topic, the group's.
    pub topics: FxHashMap<TopicId, TopicId>,
    /// The last time in which it may have had topics that it forgot before they were known here.
    pub unseen: Option<Range<Instant>>,
    /// Whether it has yet to be shown that another member has brought those.
    pub is_unseen_in_doubt: bool,
    /// It has brought a message in the feed's present epoch.
    pub has_brought_any: bool,
    /// It closed with all the others, so it is not missed.
    pub is_retired: bool,
}

impl Member {
    pub fn new(group: usize, Source { publisher, epoch }: Source<'_>, born_at: Instant) -> Self {
        let (topics, has_brought_any, is_retired) = Default::default();
        let vitals = Vitals { lag_of_unnamed: Duration::MAX, ..Vitals::default() };
        Self {
            group,
            name: publisher.into(),
            epoch,
            born_at,
            vitals,
            trailed_at: born_at,
            skewed_at: born_at,
            brought_at: born_at,
            topics,
            unseen: None,
            is_unseen_in_doubt: false,
            has_brought_any,
            is_retired,
        }
    }

    /// Whether the others could fail now at no cost, or at none that a longer wait would cure.
    pub fn is_spare(&self, now: Instant) -> bool {
        now - self.trailed_at.max(self.skewed_at) >= BACK_AFTER || now - self.trailed_at >= SETTLED_AFTER
    }

    /// Whether it has broken its pledge, and is not merely working through a backlog.
    pub fn is_hung(&self, now: Instant) -> bool {
        self.vitals.lapse.is_some() && now - self.brought_at >= HUNG_AFTER
    }
}

/// By slot.
#[derive(Debug, Default)]
pub struct Members(Vec<Option<Member>>);

impl Members {
    #[inline]
    pub fn get(&self, slot: usize) -> Option<&Member> {
        self.0.get(slot)?.as_ref()
    }

    pub fn insert(&mut self, slot: usize, member: Member) {
        self.0.resize_with(self.0.len().max(slot + 1), || None);
        self.0[slot] = Some(member);
    }

    pub fn remove(&mut self, slot: usize) {
        self.0[slot] = None;
    }
}

impl Index<usize> for Members {
    type Output = Member;

    #[inline]
    fn index(&self, slot: usize) -> &Member {
        self.get(slot).expect("a member outlives all mention of it")
    }
}

impl IndexMut<usize> for Members {
    #[inline]
    fn index_mut(&mut self, slot: usize) -> &mut Member {
        self.0[slot].as_mut().expect("a member outlives all mention of it")
    }
}
