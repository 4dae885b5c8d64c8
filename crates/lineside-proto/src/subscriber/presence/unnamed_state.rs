//! The lives that have gone with topics of state whose names never came. A watcher cannot be complete without them.

use std::collections::VecDeque;

use compact_str::CompactString;

use crate::{Epoch, Instant, Source};

/// Beyond this many the oldest are forgotten.
const MAX_LIVES: usize = 1024;

/// What is known of when a life lived.
#[derive(Debug, Clone, Copy)]
pub enum Lived {
    BornBy(Instant),
    /// Only a rumour told of it, and perhaps long after its birth.
    HeardOfAt(Instant),
}

#[derive(Debug, Default)]
pub struct UnnamedState {
    lives: VecDeque<(Epoch, CompactString, Lived)>,
    /// How many of the last have not been taken.
    news: usize,
}

impl UnnamedState {
    pub fn has(&self, epoch: Epoch) -> bool {
        self.lives.iter().any(|it| it.0 == epoch)
    }

    pub fn add(&mut self, Source { publisher, epoch }: Source<'_>, lived: Lived) {
        if self.lives.len() == MAX_LIVES {
            self.lives.pop_front();
        }
        self.lives.push_back((epoch, publisher.into(), lived));
        self.news = self.lives.len().min(self.news + 1);
    }

    pub fn take_news(&mut self) -> impl Iterator<Item = (Source<'_>, Lived)> {
        let news = self.lives.range(self.lives.len() - std::mem::take(&mut self.news)..);
        news.map(|(epoch, publisher, lived)| (Source { publisher, epoch: *epoch }, *lived))
    }
}
