//! Events in the application's hands. They borrow nothing from the subscriber, which may go on running on another thread.

use std::collections::{BTreeSet, VecDeque};
use std::sync::{Arc, Mutex, OnceLock, PoisonError};
use std::time::Duration;

use rustc_hash::FxHashMap;

use super::events;
use super::freshness::Notice;
use super::names::Epochs;
use super::streams::{Author, Chunk, Entries, Inbox, NameTable, Names, QueuedEvent};
use crate::{Event, Instant, Message};

/// The names of so many events are brought into the cache as they are lent. Later events mostly have the same topics.
const MOST_PREFETCHED: usize = 256;

/// What [`Subscriber::lend`](crate::Subscriber::lend) fills. Keep one for each subscriber, since it remembers names.
#[derive(Debug, Default)]
pub struct Loan {
    chunks: VecDeque<Arc<Chunk>>,
    edition: u64,
    skip: usize,
    len: usize,
    names: Copies,
    notices: NoticeList,
    /// How many events the inbox will have had taken once all of these are.
    read_at_end: u64,
    /// The messages that were too old when they were read, each by how many events follow it.
    spoilt: Mutex<BTreeSet<u64>>,
}

#[derive(Debug, Default)]
struct Copies {
    by_slot: Vec<Option<(Author, NameTable)>>,
    departed: FxHashMap<Author, Arc<NameTable>>,
    edition: u64,
}

/// It grows through a shared reference, so that notices can be added while earlier events are borrowed.
#[derive(Debug, Default)]
struct NoticeList(OnceLock<Box<(Notice, NoticeList)>>);

/// The events of a [`Loan`], oldest first. Notices that overtake are not among them: see
/// [`Subscriber::take_notice`](crate::Subscriber::take_notice).
#[derive(Debug, Clone)]
pub struct Lent<'a> {
    entries: Entries<'a>,
    loan: &'a Loan,
    last_notice: &'a NoticeList,
}

impl Loan {
    /// From the first.
    #[inline]
    pub fn events(&self) -> Lent<'_> {
        let entries = Entries::new(self.chunks.iter(), None, self.skip, self.len);
        Lent { entries, loan: self, last_notice: &self.notices }
    }

    /// [`events`](Self::events) is to begin after so many more, which have been read, as have the notices that were taken.
    #[inline]
    pub fn pass(&mut self, count: usize) {
        (self.skip, self.len) = (self.skip + count, self.len - count);
        if self.notices.0.get().is_some() {
            self.notices = NoticeList::default();
        }
        while let Some(chunk) = self.chunks.pop_front_if(|chunk| chunk.entries.len() < self.skip) {
            self.skip -= chunk.entries.len();
        }
    }

    pub(super) fn fill(&mut self, most: usize, inbox: &mut Inbox, epochs: Epochs<'_>) {
        self.len = inbox.waiting().len().min(most);
        self.skip = inbox.lend(self.len, &mut self.chunks, &mut self.edition);
        self.read_at_end = inbox.read() + self.len as u64;
        self.names.update(self.len, inbox, epochs);
        let first = self.chunks.front().map_or(&[][..], |chunk| &chunk.entries[self.skip..]);
        for entry in &first[..first.len().min(self.len).min(MOST_PREFETCHED)] {
            if let Some((topic, ..)) = entry.event.as_message() {
                self.names.of(entry.author).topics.prefetch(topic);
            }
        }
    }

    /// Between loans: lets the inbox rewrite, without a copy, the chunks that were kept for the next.
    pub(super) fn let_go(&mut self) {
        self.chunks.clear();
    }

    /// As it ends: how many messages the application has been handed as notices. One that was only looked at is not among them.
    pub(super) fn take_spoilt(&mut self, inbox: &Inbox) -> u64 {
        let spoilt = std::mem::take(self.spoilt.get_mut().unwrap_or_else(PoisonError::into_inner));
        spoilt.range(self.read_at_end.saturating_sub(inbox.read())..).count() as u64
    }

    /// The last so many notices go back unread.
    pub(super) fn end(&mut self, unread_notices: usize, inbox: &mut Inbox) {
        if unread_notices > 0 {
            let nodes = Vec::from_iter(std::iter::successors(self.notices.0.get(), |node| node.1.0.get()));
            nodes.iter().rev().take(unread_notices).for_each(|node| inbox.notices.push_front(node.0.clone()));
        }
        inbox.take_back(&mut self.chunks);
        (self.skip, self.len, self.notices) = Default::default();
    }
}

impl<'a> Lent<'a> {
    /// The next, with its age as of `now`.
    #[inline]
    pub fn next_at(&mut self, now: Instant) -> Option<Event<'a>> {
        let (author, queued, chunk) = self.entries.next()?;
        let event = events::read(now, queued, chunk, self.loan.names.of(author));
        if matches!(event, Event::Loss(_)) && queued.as_message().is_some() {
            self.loan.spoilt.lock().unwrap_or_else(PoisonError::into_inner).insert(self.left() as u64);
        }
        Some(event)
    }

    /// The same if the next is a message, and is close at hand. Otherwise it takes nothing.
    #[inline(always)]
    pub fn next_message_at(&mut self, now: Instant) -> Option<Message<'a>> {
        let (author, &QueuedEvent::Message { topic, seq, stamp, payload }, chunk) = self.entries.peek()? else {
            return None;
        };
        let (names, payload) = (self.loan.names.of(author), chunk.bytes_of(payload));
        let (message, is_too_old) = events::read_message(now, (topic, seq, stamp), payload, names);
        if is_too_old {
            return None;
        }
        self.entries.next();
        Some(message)
    }

    /// How many come before the first message that is younger than `age` or has a `max_age`, and is not among the first so many.
    #[inline]
    pub fn before_young(&self, now: Instant, first: usize, age: Duration) -> usize {
        if self.left() <= first {
            return self.left();
        }
        let is_young = |(author, event, _): (Author, &QueuedEvent, _)| {
            event.as_message().is_some_and(|(topic, stamp, _)| {
                let names = self.loan.names.of(author);
                names.age(now, stamp) < age || names.max_age(topic, stamp) < Duration::MAX
            })
        };
        self.entries.clone().skip(first).position(is_young).map_or(self.left(), |place| first + place)
    }

    /// How many are left.
    #[inline]
    pub fn left(&self) -> usize {
        self.entries.len()
    }

    pub(super) fn keep(&mut self, now: Instant, notice: Notice) -> Event<'a> {
        while let Some(next) = self.last_notice.0.get() {
            self.last_notice = &next.1;
        }
        self.last_notice.0.get_or_init(|| Box::new((notice, NoticeList::default()))).0.as_event(now)
    }
}

impl Copies {
    /// Takes in the names that the first so many events need.
    fn update(&mut self, count: usize, inbox: &Inbox, Epochs { feeds, merger, departed }: Epochs<'_>) {
        self.by_slot.resize_with(feeds.len(), || None);
        if std::mem::replace(&mut self.edition, departed.edition) != departed.edition {
            self.by_slot.iter_mut().for_each(|it| _ = it.take_if(|(author, _)| inbox.author(author.slot()) != *author));
            self.departed.clone_from(&departed.names);
        }
        let copy = |slot: usize| {
            let (author, copy) = (inbox.author(slot), &mut self.by_slot[slot]);
            copy.take_if(|it| it.0 != author);
            if let Some(feed) = &feeds[slot] {
                copy.get_or_insert_with(|| (author, NameTable::of_epoch(feed))).1.update(feed);
            } else if let Some(names) = merger.names(slot) {
                copy.get_or_insert_with(|| (author, NameTable::new(names.source(), None, names.window)))
                    .1
                    .update_from(names);
            }
        };
        if count < feeds.len() {
            inbox.waiting().take(count).map(|(author, ..)| author.slot()).for_each(copy);
        } else {
            inbox.mentioned().for_each(copy);
        }
    }

    #[inline(always)]
    fn of(&self, author: Author) -> &NameTable {
        match &self.by_slot[author.slot()] {
            Some((occupant, names)) if *occupant == author => names,
            _ => self.of_departed(author),
        }
    }

    #[cold]
    fn of_departed(&self, author: Author) -> &NameTable {
        &self.departed[&author]
    }
}

/// One by one, since a long list would overflow the stack.
impl Drop for NoticeList {
    fn drop(&mut self) {
        let mut next = self.0.take();
        while let Some(mut node) = next {
            next = node.1.0.take();
        }
    }
}
