//! An epoch's catalog: the log of the topics that it has declared and retired.
//!
//! Its items are numbered from 0, and a topic's number is that of the item which declares it. Some time after a topic is
//! retired, the publisher *forgets* it and compacts the log.

use std::ops::Range;
use std::time::Duration;

use super::codec::as_number;
use super::{Field, List, Malformed, Reader, Wide, Writer, layout};
use crate::{StreamId, TopicKind};

layout! {
    /// Consecutive items. It answers a lookup, or tells the control group of new ones.
    pub struct Catalog<'a> {
        /// The number of the first.
        pub first_topic: u32,
        /// Whether another page follows unasked.
        pub more: bool,
        /// The items.
        pub entries: List<'a, CatalogItem<'a>>,
    }
    sections {
        /// As in [`Turnover`], unless that is 0.
        1 => pub forgotten: Option<u32>,
        /// Present if no topic will ever have this number or a higher one.
        2 => pub most_topics: Option<u32>,
        /// From a member: the highest number in its run on any topic that it has forgotten.
        3 => pub forgotten_number: Wide,
    }
}

impl<'a> Catalog<'a> {
    /// The items that follow on from the first `known` numbers, each with the count of numbers up to its end.
    pub fn items_after(&self, known: u32) -> impl Iterator<Item = (u32, CatalogItem<'a>)> + use<'a> {
        let items = if self.first_topic <= known { self.entries.clone() } else { List::default() };
        let counted = items.scan(self.first_topic, |count, item| {
            *count = count.checked_add(if let CatalogItem::Gap(gap) = item { gap.items.max(1) } else { 1 })?;
            Some((*count, item))
        });
        counted.skip_while(move |(count, _)| *count <= known)
    }
}

/// One item of the log, or a run of those that have been dropped.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum CatalogItem<'a> {
    /// Declares a topic.
    Topic(CatalogEntry<'a>, TopicHistory),
    /// Ends one.
    Retired(Retirement),
    /// Has taken the place of a retirement. Every topic with one of these numbers has been retired and forgotten.
    Forgotten(Range<u32>),
    /// Stands for items about forgotten topics.
    Gap(Gap),
}

/// A topic with no history is just its entry. Anything else begins with an empty name and a number for its kind.
impl<'a> Field<'a> for CatalogItem<'a> {
    fn read(reader: &mut Reader<'a>) -> Result<Self, Malformed> {
        let Some(rest) = reader.0.strip_prefix(&[0]) else {
            return Ok(Self::Topic(reader.get()?, TopicHistory::default()));
        };
        reader.0 = rest;
        match reader.get::<u64>()? {
            0 => Ok(Self::Topic(reader.get()?, reader.get()?)),
            1 => Ok(Self::Retired(reader.get()?)),
            2 => Ok(Self::Forgotten(reader.get()?..reader.get()?)),
            3 => Ok(Self::Gap(reader.get()?)),
            _ => Err(Malformed::Invalid("unknown item in a catalog")),
        }
    }

    fn write(&self, writer: &mut Writer<'_>) {
        match self {
            Self::Topic(entry, history) if *history == TopicHistory::default() => writer.put(entry),
            Self::Topic(entry, history) => {
                writer.put_bytes(&[0, 0]);
                writer.put(entry);
                writer.put(history);
            }
            Self::Retired(retirement) => {
                writer.put_bytes(&[0, 1]);
                writer.put(retirement);
            }
            Self::Forgotten(topics) => {
                writer.put_bytes(&[0, 2]);
                writer.put(&topics.start);
                writer.put(&topics.end);
            }
            Self::Gap(gap) => {
                writer.put_bytes(&[0, 3]);
                writer.put(gap);
            }
        }
    }
}

layout! {
    /// One topic.
    pub struct CatalogEntry<'a> {
        /// Its name.
        pub topic: &'a str,
        /// Its stream.
        pub stream: StreamId,
        /// What its messages are.
        pub kind: TopicKind,
        /// That stream's name, if it is not the topic's.
        pub stream_name: Option<&'a str>,
    }
}

as_number! {
    TopicKind: |n| [TopicKind::Plain, TopicKind::State, TopicKind::Snapshots].get(usize::try_from(n).ok()?).copied(),
        |kind| match kind {
            TopicKind::Plain => 0,
            TopicKind::State => 1,
            TopicKind::Snapshots => 2,
        };
}

layout! {
    /// What retiring adds to a topic's entry.
    #[derive(Copy, Default)]
    pub struct TopicHistory {
        /// That of its stream.
        pub generation: Generation,
        /// Present if a later item retires it: the uptime of that.
        pub retired_at: Option<Duration>,
    }
}

layout! {
    /// Once all of a stream's topics are forgotten, its number goes to a new stream. On the wire, message numbers run on.
    #[derive(Copy, Default)]
    pub struct Generation {
        /// How many streams have had the number before.
        pub count: u32,
        /// The last message of those. Applications count this stream's messages from the next.
        pub base: u64,
    }
}

layout! {
    /// The end of a topic, and of its snapshots if it keeps state.
    #[derive(Copy)]
    pub struct Retirement {
        /// Its number.
        pub topic: u32,
        /// The last message that its stream then had, which may not have been sent yet.
        pub last: u64,
        /// The uptime of the call.
        pub at: Duration,
    }
}

layout! {
    /// Items that have been dropped from the log.
    #[derive(Copy)]
    pub struct Gap {
        /// How many.
        pub items: u32,
        /// An uptime by which every forgotten topic had been retired.
        pub retired_by: Duration,
        /// The highest stream number that the epoch has used.
        pub last_stream: StreamId,
    }
}

layout! {
    /// In the heartbeats of an epoch that has retired a topic.
    #[derive(Copy)]
    pub struct Turnover {
        /// How many topics it has that are neither retired nor of snapshots.
        pub live_topics: u32,
        /// The topics that this many items of its catalog retire are forgotten, and their streams' numbers may be others' now.
        pub forgotten: u32,
    }
}
