//! A block: the events of a range of positions, with the names of their topics, so that it can be read by itself.

use serde::{Deserialize, Serialize};

use super::{Time, append};

/// A block is cut once it has this much.
pub const BLOCK_BYTES: usize = 60 << 10;

/// A position, and the time of its event. At the start of a life it is the time of the birth.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs)]
pub struct Place {
    pub position: u64,
    pub time: Time,
}

/// Every event that comes after one place, up to and including another.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs)]
pub struct Block {
    pub after: Place,
    pub through: Place,
    /// [`Record`]s, one after another.
    #[serde(with = "serde_bytes")]
    pub records: Vec<u8>,
}

/// A topic, as a block names it before its first event there.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs)]
pub struct Topic<S = String> {
    pub id: u32,
    pub name: S,
    pub stream: S,
    pub is_state: bool,
    /// The number of its last message so far, or 0.
    pub last_seq: u64,
}

/// `slot` counts the block's topics from 0. `step` is what an event adds to the place of the one before.
#[derive(Debug, Serialize, Deserialize)]
#[allow(missing_docs)]
pub enum Record<'a> {
    #[serde(borrow)]
    Topic(Topic<&'a str>),
    Message {
        slot: u32,
        step: Place,
        seq: u64,
        #[serde(with = "serde_bytes")]
        payload: &'a [u8],
    },
    Retirement {
        slot: u32,
        step: Place,
    },
    /// Only an archive has this and the kinds below. The topics that follow are of this life.
    Publisher {
        name: &'a str,
        epoch: u64,
    },
    /// A message as a recorder was handed it.
    Delivery {
        slot: u32,
        step: Place,
        seq: u64,
        age_us: u64,
        #[serde(with = "serde_bytes")]
        payload: &'a [u8],
    },
    /// Any other line of a recording. Those that open a segment say how things stood.
    Line {
        step: Place,
        is_opening: bool,
        #[serde(with = "serde_bytes")]
        json: &'a [u8],
    },
}

/// One event of a block.
#[derive(Debug, Clone, Copy)]
#[allow(missing_docs)]
pub struct Entry<'a> {
    pub place: Place,
    pub slot: usize,
    /// A message's number and payload. A retirement has none.
    pub message: Option<(u64, &'a [u8])>,
    /// Where the next record begins.
    end: usize,
}

/// How far a block has been read.
#[derive(Debug, Default)]
pub struct Walk {
    offset: usize,
    place: Place,
    /// Those met so far, by slot.
    pub topics: Vec<Topic>,
    /// It has stopped at a record that cannot be read.
    pub is_broken: bool,
}

impl Walk {
    /// Begins before the block's first event.
    pub fn new(block: &Block) -> Self {
        Self { place: block.after, ..Self::default() }
    }

    /// The next event, which stays next until it is [passed](Self::pass).
    #[inline]
    pub fn peek<'a>(&mut self, block: &'a Block) -> Option<Entry<'a>> {
        while self.offset < block.records.len() && !self.is_broken {
            let Ok((record, rest)) = postcard::take_from_bytes(&block.records[self.offset..]) else { break };
            let end = block.records.len() - rest.len();
            let (slot, step, message) = match record {
                Record::Message { slot, step, seq, payload } => (slot as usize, step, Some((seq, payload))),
                Record::Retirement { slot, step } => (slot as usize, step, None),
                Record::Topic(topic) => {
                    self.topics.push(topic.to_owned());
                    self.offset = end;
                    continue;
                }
                _ => break,
            };
            let place = self.place.after(step);
            if slot >= self.topics.len() || place.position > block.through.position {
                break;
            }
            return Some(Entry { place, slot, message, end });
        }
        self.is_broken = self.offset < block.records.len();
        None
    }

    /// Moves past the event that was peeked at.
    #[inline]
    pub fn pass(&mut self, entry: Entry<'_>) {
        (self.offset, self.place) = (entry.end, entry.place);
        entry.message.into_iter().for_each(|(seq, _)| self.topics[entry.slot].last_seq = seq);
    }
}

/// Writes a block.
#[derive(Debug, Default)]
pub struct BlockBuilder {
    block: Block,
    last: Place,
    topics: u32,
}

impl BlockBuilder {
    /// Begins one that covers nothing yet.
    pub fn new(after: Place) -> Self {
        Self { block: Block { after, through: after, records: Vec::new() }, last: after, topics: 0 }
    }

    /// What it has so far.
    pub fn block(&self) -> &Block {
        &self.block
    }

    /// Names a topic, and gives its slot.
    pub fn name(&mut self, topic: Topic<&str>) -> u32 {
        append(&Record::Topic(topic), &mut self.block.records);
        self.topics += 1;
        self.topics - 1
    }

    /// Adds a message with its number, or else a retirement.
    #[inline]
    pub fn add(&mut self, place: Place, slot: u32, message: Option<(u64, &[u8])>) {
        self.add_record(place, |step| match message {
            Some((seq, payload)) => Record::Message { slot, step, seq, payload },
            None => Record::Retirement { slot, step },
        });
    }

    /// Adds an event of any kind, which is made from its step.
    #[inline]
    pub fn add_record<'a>(&mut self, place: Place, record: impl FnOnce(Place) -> Record<'a>) {
        self.reach(place);
        let (from, to) = (std::mem::replace(&mut self.last, self.block.through), self.block.through);
        append(
            &record(Place { position: to.position - from.position, time: to.time - from.time }),
            &mut self.block.records,
        );
    }

    /// For an archive: says whose the next topics are.
    pub fn name_publisher(&mut self, name: &str, epoch: u64) {
        append(&Record::Publisher { name, epoch }, &mut self.block.records);
    }

    /// Covers the positions up to this place, which have no more events.
    #[inline]
    pub fn reach(&mut self, place: Place) {
        let through = &mut self.block.through;
        *through = Place { position: through.position.max(place.position), time: through.time.max(place.time) };
    }

    /// Takes the block, and begins the next where that ends.
    pub fn cut(&mut self) -> Block {
        std::mem::replace(self, Self::new(self.block.through)).block
    }
}

impl Block {
    /// Its records. The last is `None` if one cannot be read.
    #[inline]
    pub fn records(&self) -> impl Iterator<Item = Option<Record<'_>>> {
        let mut rest = &self.records[..];
        std::iter::from_fn(move || {
            let taken = (!rest.is_empty()).then(|| postcard::take_from_bytes(rest).ok())?;
            rest = taken.as_ref().map_or(&[], |it| it.1);
            Some(taken.map(|it| it.0))
        })
    }

    /// The same range, with only the events of some topics. It is `None` if it cannot be read.
    pub fn filter(self, mut is_wanted: impl FnMut(&str) -> bool) -> Option<Self> {
        // Most readers want all of it, and are spared a copy.
        if self.records().all(|it| !matches!(it, Some(Record::Topic(topic)) if !is_wanted(topic.name))) {
            return Some(self);
        }
        let (mut place, mut kept, mut slots) = (self.after, BlockBuilder::new(self.after), Vec::new());
        for record in self.records() {
            let (slot, step, message) = match record? {
                Record::Message { slot, step, seq, payload } => (slot, step, Some((seq, payload))),
                Record::Retirement { slot, step } => (slot, step, None),
                Record::Topic(topic) => {
                    slots.push(is_wanted(topic.name).then(|| kept.name(topic)));
                    continue;
                }
                _ => return None,
            };
            place = place.after(step);
            slots.get(slot as usize)?.iter().for_each(|&slot| kept.add(place, slot, message));
        }
        kept.reach(self.through);
        Some(kept.cut())
    }
}

impl Place {
    /// The place of an event that has this step.
    #[inline]
    pub fn after(self, step: Self) -> Self {
        Self { position: self.position.saturating_add(step.position), time: self.time.saturating_add(step.time) }
    }
}

impl Topic<&str> {
    fn to_owned(&self) -> Topic {
        let Self { id, name, stream, is_state, last_seq } = *self;
        Topic { id, name: name.to_owned(), stream: stream.to_owned(), is_state, last_seq }
    }
}

impl Topic {
    /// The same, with its names borrowed.
    pub fn as_ref(&self) -> Topic<&str> {
        let Self { id, ref name, ref stream, is_state, last_seq } = *self;
        Topic { id, name, stream, is_state, last_seq }
    }

    /// Whether its names may go into events.
    pub fn is_sound(&self) -> bool {
        let is_sound = |name| lineside_proto::topic::check_topic(name).is_ok();
        is_sound(&self.name) && (self.stream == self.name || is_sound(&self.stream))
    }
}
