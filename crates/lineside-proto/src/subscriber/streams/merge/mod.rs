//! Makes one publisher of the members of a feed, between their streams and the inbox.
//!
//! The rules are in `lineside_merge`, and each `feed` has one [`Merge`](lineside_merge::Merge). This folder connects it.
//! A `member` links one epoch's streams to the merge's topics, and `reading` tells the merge how far those have got. The
//! `teller` puts what comes out in the inbox, where the feed is an author with a slot of its own: its `voice`. `subscribing`
//! begins and ends subscriptions. A `review` moves cursors and measures each `lag`, and `spares` tells of lost members.

mod disputes;
mod feed;
mod lag;
mod member;
mod reading;
mod review;
mod spares;
mod subscribing;
mod teller;
mod voice;

use std::time::Duration;

use compact_str::CompactString;

pub use self::feed::Feed;
pub use self::member::Member;
pub use self::reading::{MemberStreams, Reader};
pub use self::spares::Vitals;
pub use self::voice::Output;
use super::name_table::{NameTable, desk_time};
use crate::member::feed_of;
use crate::wire::{Heartbeat, MAX_NUMBER};
use crate::{Instant, Source};

#[derive(Debug, Default)]
pub struct Merger {
    /// Both are by slot. A feed takes one that no epoch has.
    feeds: Vec<Option<Box<Feed>>>,
    members: Vec<Option<Box<Member>>>,
    /// How many times a member has joined a merge, and how many topics all feeds have had.
    joins: u64,
    topic_ids: u32,
    pub reviewed_at: Instant,
    /// The subscriber's `behind_after`.
    pub behind_after: Duration,
}

impl Merger {
    pub fn new(behind_after: Duration) -> Self {
        Self { behind_after, ..Self::default() }
    }

    /// Whether it knows of no feed, and of no member.
    pub fn is_empty(&self) -> bool {
        self.members.is_empty() && self.feeds.is_empty()
    }

    #[inline]
    pub fn member(&self, slot: usize) -> Option<&Member> {
        self.members.get(slot)?.as_deref()
    }

    pub fn member_mut(&mut self, slot: usize) -> Option<&mut Member> {
        self.members.get_mut(slot)?.as_deref_mut()
    }

    /// Each with its slot.
    pub fn members(&self) -> impl Iterator<Item = (usize, &Member)> + Clone {
        self.members.iter().enumerate().filter_map(|(slot, it)| Some((slot, it.as_deref()?)))
    }

    #[inline]
    pub fn feed(&self, slot: usize) -> Option<&Feed> {
        self.feeds.get(slot)?.as_deref()
    }

    pub fn feeds(&self) -> impl Iterator<Item = &Feed> {
        self.feeds.iter().flatten().map(|it| &**it)
    }

    pub fn feeds_mut(&mut self) -> impl Iterator<Item = &mut Feed> {
        self.feeds.iter_mut().flatten().map(|it| &mut **it)
    }

    pub fn feed_named(&self, name: &str) -> Option<&Feed> {
        self.feeds().find(|it| it.name() == name)
    }

    /// The names of the feed in this slot.
    #[inline]
    pub fn names(&self, slot: usize) -> Option<&NameTable> {
        Some(&self.feed(slot)?.voice.names)
    }

    /// Takes in an epoch's first heartbeat, and says whether that is a member's.
    pub fn admit(&mut self, slot: usize, beat: &Heartbeat<'_>) -> bool {
        let run = beat
            .member_pledge()
            .map(|it| it.0)
            .filter(|&run| (1..=MAX_NUMBER).contains(&run) && feed_of(beat.name).is_some());
        run.map(|run| put(&mut self.members, slot, Member::new(slot, beat.name, run))).is_some()
    }

    /// Gives a member that has answered to its feed. If that is new, it takes the slot that `free_slot` finds.
    pub fn enrol(
        &mut self,
        slot: usize,
        (born_at, window): (Instant, Duration),
        free_slot: impl FnOnce(&Self) -> usize,
    ) {
        let Some(member) = self.member(slot).filter(|it| it.feed.is_none()) else { return };
        let (name, epoch) = (CompactString::from(feed_of(&member.name).unwrap_or_default()), member.run_as_epoch());
        let feed_slot = self.feed_named(&name).map(Feed::slot).unwrap_or_else(|| {
            let feed = Feed::new(free_slot(self), Source { publisher: &name, epoch }, window, self.behind_after);
            let feed_slot = feed.slot();
            put(&mut self.feeds, feed_slot, feed);
            feed_slot
        });
        if let (Some(member), Some(feed)) = (&mut self.members[slot], &mut self.feeds[feed_slot]) {
            (member.feed, feed.owes_from) = (Some(feed_slot), feed.owes_from.max(member.served_until));
            feed.enrol(slot, desk_time(born_at));
        }
    }

    /// An epoch is leaving the table.
    pub fn release(&mut self, slot: usize, out: Output<'_>) {
        if let Some(mut reader) = self.reader(slot, out) {
            reader.leave();
            reader.feed.members.retain(|&it| it != slot);
        }
        take(&mut self.members, slot);
    }

    /// Drops a feed. Any member that is left will be given to a new one.
    pub fn remove_feed(&mut self, now: Instant, slot: usize) -> Option<Box<Feed>> {
        let feed = take(&mut self.feeds, slot)?;
        for member in self.members.iter_mut().flatten().filter(|it| it.feed == Some(slot)) {
            (member.feed, member.served_until) = (None, now);
            member.part();
        }
        Some(feed)
    }

    /// A member that has a feed, with all that it takes to tell the merge of it.
    #[inline]
    pub fn reader<'a>(&'a mut self, slot: usize, out: Output<'a>) -> Option<Reader<'a>> {
        let member = self.members.get_mut(slot)?.as_deref_mut()?;
        let feed = self.feeds[member.feed?].as_deref_mut()?;
        Some(Reader { member, feed, out, joins: &mut self.joins, topic_ids: &mut self.topic_ids })
    }

    /// A feed, with all members by slot.
    pub fn feed_mut(&mut self, slot: usize) -> Option<(&mut Feed, &mut [Option<Box<Member>>])> {
        Some((self.feeds.get_mut(slot)?.as_deref_mut()?, &mut self.members))
    }

    /// Whether a publisher of this name is known as a member of a feed whose merge names whatever the desk lacks of it.
    pub fn accounts_for(&self, publisher: &str) -> bool {
        self.judges_feed_of(publisher) && self.members().any(|(_, it)| it.name == publisher)
    }

    /// The same for one that is known to be a member, though it may never have been heard here.
    pub fn judges_feed_of(&self, member: &str) -> bool {
        feed_of(member).and_then(|name| self.feed_named(name)).is_some_and(Feed::is_judged)
    }

    /// A member that has ended may have been in an earlier run, if it is older than all that are known here.
    pub fn note_ended_member(&mut self, name: &str, born_by: Instant, out: &mut Output<'_>) {
        let is_its_feed = |it: &&mut Feed| Some(it.name()) == feed_of(name);
        if let Some(feed) = self.feeds_mut().find(is_its_feed).filter(|it| desk_time(born_by) < it.voice.began_at) {
            feed.voice.had_earlier_member = true;
            feed.teller(out).1.tell_of_unobserved_run();
        }
    }

    /// Whether, besides that, another member keeps the feed current.
    pub fn stands_in_for(&self, publisher: &str) -> bool {
        let is_fellow = |it: &Member| it.name != publisher && feed_of(&it.name) == feed_of(publisher);
        self.members().any(|(_, it)| it.is_live && is_fellow(it)) && self.accounts_for(publisher)
    }

    pub fn has_reviewed_after(&self, at: Instant) -> bool {
        self.reviewed_at > at || self.is_empty()
    }

    /// Whether a message has been put in the inbox since the last call that may be older than its topic's lag.
    #[inline]
    pub fn take_old_news(&mut self) -> bool {
        self.feeds_mut().fold(false, |any, it| std::mem::take(&mut it.voice.has_old_news) | any)
    }

    /// The lag of each wanted topic of each feed, and of `>`.
    pub fn lags(&self, now: Instant) -> impl Iterator<Item = (&str, Duration)> {
        self.feeds().flat_map(move |feed| feed.lags(now))
    }
}

fn put<T>(table: &mut Vec<Option<Box<T>>>, slot: usize, value: T) {
    table.resize_with(table.len().max(slot + 1), || None);
    table[slot] = Some(Box::new(value));
}

fn take<T>(table: &mut Vec<Option<Box<T>>>, slot: usize) -> Option<Box<T>> {
    let value = table.get_mut(slot)?.take();
    while table.pop_if(|it| it.is_none()).is_some() {}
    value
}
