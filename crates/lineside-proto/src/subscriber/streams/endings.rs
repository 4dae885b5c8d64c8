//! Where in a stream its retired topics end. Each end is told in its place, as if it were a message.

use std::collections::VecDeque;

use crate::TopicId;
use crate::wire::Stamp;

#[derive(Debug, Clone, Copy)]
pub struct Ending {
    pub topic: TopicId,
    /// It comes after this message.
    pub last: u64,
    pub at: Stamp,
    pub is_told: bool,
}

#[derive(Debug, Default)]
pub struct Endings {
    /// In the stream's order.
    list: VecDeque<Ending>,
    /// How many of them the stream has passed.
    passed: usize,
    /// One of those may have come to be wanted since.
    pub needs_review: bool,
}

impl Endings {
    pub fn add(&mut self, ending: Ending) {
        // Most streams only ever have one.
        self.list.reserve_exact(usize::from(self.list.capacity() == 0));
        self.list.push_back(ending);
    }

    /// The first that has not been passed.
    pub fn next(&self) -> Option<&Ending> {
        self.list.get(self.passed)
    }

    /// The message that the last of the chosen ones comes after.
    pub fn last_of_any(&self, is_chosen: impl Fn(&Ending) -> bool) -> Option<u64> {
        Some(self.list.iter().rfind(|it| is_chosen(it))?.last)
    }

    /// Of a topic that was retired then. A stream may have tens of thousands.
    pub fn of(&self, topic: TopicId, at: Stamp) -> Option<Ending> {
        let later = self.list.range(self.list.partition_point(|it| it.at < at)..);
        later.take_while(|it| it.at == at).find(|it| it.topic == topic).copied()
    }

    /// Passes the next, if it comes before this message.
    pub fn pass_before(&mut self, seq: u64) -> Option<&mut Ending> {
        let ending = self.list.get_mut(self.passed).filter(|it| it.last < seq)?;
        self.passed += 1;
        Some(ending)
    }

    pub fn withdraw(&mut self, topic: TopicId) {
        self.list.iter_mut().rfind(|it| it.topic == topic).into_iter().for_each(|it| it.is_told = false);
    }

    /// Has them all passed again.
    pub fn go_back(&mut self) {
        (self.passed, self.needs_review) = (0, false);
    }

    /// Says whether none is left.
    pub fn remove(&mut self, topic: TopicId) -> bool {
        if let Some(place) = self.list.iter().position(|it| it.topic == topic) {
            self.list.remove(place);
            self.passed -= usize::from(place < self.passed);
        }
        self.list.is_empty()
    }
}
