//! Gives a publisher's events their positions, packs them into blocks, and remembers the latest of each topic.

use std::collections::VecDeque;

use lineside_proto::{Accepted, MAX_TOPICS, TopicKind};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use crate::format::{BLOCK_BYTES, Block, BlockBuilder, Place, Time, Topic, append};
use crate::wire::TopicSummary;

/// Subscribers ask what has moved far more often than this.
const RETIRED_KEPT_FOR: Time = 120_000_000_000;

/// An [`Accepted`], as it waits to be packed.
#[derive(Serialize, Deserialize)]
enum Call<'a> {
    Topic(Topic),
    Message(u32, u64, #[serde(with = "serde_bytes")] &'a [u8]),
    Retirement(u32, Option<u64>),
    SkipTo(u64),
    ResumeAfter(u64),
    Finish,
}

#[inline]
pub(super) fn copy(time: Time, accepted: Accepted<'_>, to: &mut Vec<u8>) {
    let call = match accepted {
        Accepted::Message { topic, seq, payload } => Call::Message(topic.0, seq.0, payload),
        Accepted::Topic { topic, name, stream, kind } => {
            let (name, stream, is_state) = (name.to_owned(), stream.to_owned(), kind == TopicKind::State);
            Call::Topic(Topic { id: topic.0, name, stream, is_state, last_seq: 0 })
        }
        Accepted::Retirement { topic, number } => Call::Retirement(topic.0, number),
        Accepted::SkipTo(number) => Call::SkipTo(number),
        Accepted::ResumeAfter(number) => Call::ResumeAfter(number),
        Accepted::Finish => Call::Finish,
    };
    append(&(time.to_le_bytes(), call), to);
}

struct Known {
    summary: TopicSummary,
    /// The count of the last block that named it, and its slot there.
    named_in: Option<(u64, u32)>,
}

pub(super) struct Packer {
    is_member: bool,
    /// The position before its first event. A member has none until it has given a number.
    pub began_after: Option<u64>,
    builder: BlockBuilder,
    blocks_cut: u64,
    topics: FxHashMap<u32, Known>,
    retired: VecDeque<(Time, u32)>,
    /// Its table may lack a topic whose latest event is no later than this.
    pub topics_after: u64,
    /// Whether the epoch or run has no more events.
    pub is_final: bool,
    pub closed_at: Option<Time>,
}

impl Packer {
    pub fn new(born_at: Time, is_member: bool) -> Self {
        Self {
            is_member,
            began_after: (!is_member).then_some(0),
            builder: BlockBuilder::new(Place { position: 0, time: born_at }),
            blocks_cut: 0,
            topics: FxHashMap::default(),
            retired: VecDeque::new(),
            topics_after: 0,
            is_final: false,
            closed_at: None,
        }
    }

    pub fn head(&self) -> Place {
        self.builder.block().through
    }

    pub fn topics(&self) -> impl Iterator<Item = &TopicSummary> {
        self.topics.values().map(|it| &it.summary)
    }

    pub fn close(&mut self, time: Time) {
        self.closed_at.get_or_insert(time.max(self.head().time));
        self.is_final |= !self.is_member;
    }

    /// Hands over blocks that cover all of these calls.
    pub fn pack(&mut self, mut calls: &[u8], take: &mut impl FnMut(Block)) {
        while let Ok(((time, call), rest)) = postcard::take_from_bytes::<([u8; 8], Call<'_>)>(calls) {
            let time = Time::from_le_bytes(time);
            match call {
                Call::Message(id, seq, payload) => {
                    self.add(time, id, self.is_member.then_some(seq), Some((seq, payload)), take);
                }
                Call::Topic(topic) => {
                    let summary = TopicSummary { topic, position: 0, is_retired: false };
                    self.topics.entry(summary.topic.id).or_insert(Known { summary, named_in: None });
                }
                Call::Retirement(id, number) => {
                    self.add(time, id, number, None, take);
                    self.forget_later(time, id);
                }
                Call::SkipTo(position) if self.began_after.is_some() => self.builder.reach(Place { position, time }),
                Call::SkipTo(position) | Call::ResumeAfter(position) => self.jump(Place { position, time }, take),
                Call::Finish => self.is_final = self.began_after.is_some(),
            }
            calls = rest;
        }
        self.cut(take);
    }

    #[inline]
    fn add(
        &mut self,
        time: Time,
        id: u32,
        number: Option<u64>,
        message: Option<(u64, &[u8])>,
        take: &mut impl FnMut(Block),
    ) {
        number.into_iter().for_each(|number| self.jump(Place { position: number - 1, time }, take));
        let position = self.head().position + 1;
        let known = self.topics.get_mut(&id).expect("the tap is set before any topic is declared");
        let slot = match known.named_in {
            Some((block, slot)) if block == self.blocks_cut => slot,
            _ => self.builder.name(known.summary.topic.as_ref()),
        };
        self.builder.add(Place { position, time }, slot, message);
        known.named_in = Some((self.blocks_cut, slot));
        (known.summary.position, known.summary.is_retired) = (position, message.is_none());
        message.into_iter().for_each(|(seq, _)| known.summary.topic.last_seq = seq);
        if self.builder.block().records.len() >= BLOCK_BYTES {
            self.cut(take);
        }
    }

    /// A member has missed any numbers up to this place, which leaves a hole.
    #[inline]
    fn jump(&mut self, to: Place, take: &mut impl FnMut(Block)) {
        self.began_after.get_or_insert(to.position);
        if to.position > self.head().position {
            self.cut(take);
            self.builder = BlockBuilder::new(Place { time: to.time.max(self.head().time), ..to });
            self.topics_after = to.position;
        }
    }

    fn forget_later(&mut self, now: Time, id: u32) {
        self.retired.push_back((now, id));
        while let Some(&(at, id)) = self.retired.front()
            && (at + RETIRED_KEPT_FOR < now || self.retired.len() > MAX_TOPICS)
        {
            self.retired.pop_front();
            self.topics_after = self.topics_after.max(self.topics.remove(&id).map_or(0, |it| it.summary.position));
        }
    }

    fn cut(&mut self, take: &mut impl FnMut(Block)) {
        let block = self.builder.block();
        if block.through.position > block.after.position {
            self.blocks_cut += 1;
            take(self.builder.cut());
        }
    }
}
