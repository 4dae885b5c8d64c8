//! The lives that have gone with topics of state whose names never came. A watcher cannot be complete without them.

use std::collections::VecDeque;

use compact_str::CompactString;

use crate::{Epoch, Instant, Source};

/// Beyond this many the oldest are forgotten.
const MAX_LIVES: usize = 1024;

#[derive(Debug, Default)]
pub struct UnnamedState {
    /// Each with a time by which it was born.
    lives: VecDeque<(Epoch, CompactString, Instant)>,
    /// How many of the last have not been taken.
    news: usize,
}

impl UnnamedState {
    pub fn has(&self, epoch: Epoch) -> bool {
        self.lives.iter().any(|it| it.0 == epoch)
    }

    pub fn add(&mut self, Source { publisher, epoch }: Source<'_>, born_by: Instant) {
        if self.lives.len() == MAX_LIVES {
            self.lives.pop_front();
        }
        self.lives.push_back((epoch, publisher.into(), born_by));
        self.news = self.lives.len().min(self.news + 1);
    }

    pub fn take_news(&mut self) -> impl Iterator<Item = (Source<'_>, Instant)> {
        let news = self.lives.range(self.lives.len() - std::mem::take(&mut self.news)..);
        news.map(|(epoch, publisher, born_by)| (Source { publisher, epoch: *epoch }, *born_by))
    }
}
