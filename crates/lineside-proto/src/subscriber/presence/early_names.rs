//! Names that come before their epoch has answered us, or before earlier names.
//!
//! A new publisher cannot wait for every welcome to arrive before it names its topics, for it may not live that long.
//! An epoch's names never change, so even a recorded page is true of it. Only their use has to wait for the proof.

use crate::wire::{Catalog, List, Wide};

/// Anyone can make up an epoch, so each gets only this much. Names beyond it are sent again, or asked for.
const MAX_BYTES: usize = 8 << 10;
const MAX_PAGES: usize = 16;

#[derive(Debug, Default)]
pub struct EarlyNames {
    /// The first topic of each page, and its entries as they came, ascending.
    pages: Vec<(u32, Box<[u8]>)>,
    most_topics: Option<u32>,
    forgotten: Option<u32>,
    forgotten_number: Wide,
}

impl EarlyNames {
    pub fn keep(&mut self, page: &Catalog<'_>) {
        (self.most_topics, self.forgotten) = (page.most_topics, self.forgotten.max(page.forgotten));
        self.forgotten_number = self.forgotten_number.max(page.forgotten_number);
        let entries = page.entries.as_bytes();
        let bytes: usize = self.pages.iter().map(|(_, kept)| kept.len()).sum();
        if self.pages.len() < MAX_PAGES && bytes + entries.len() <= MAX_BYTES {
            let place = self.pages.partition_point(|&(first, _)| first <= page.first_topic);
            self.pages.insert(place, (page.first_topic, entries.into()));
        }
    }

    pub fn pages(&self) -> impl Iterator<Item = Catalog<'_>> {
        self.pages.iter().map(|(first_topic, entries)| Catalog {
            first_topic: *first_topic,
            forgotten: self.forgotten,
            forgotten_number: self.forgotten_number,
            more: false,
            most_topics: self.most_topics,
            entries: List::new(entries),
        })
    }
}
