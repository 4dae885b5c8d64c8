//! What one life of a feed really published, and the promises that its own record can break.

use std::collections::{BTreeMap, VecDeque};

use super::hardship::Hardship;
use super::limits::{TIME_TO_NOTICE, TIME_TO_WARN};
use super::spans::{NEVER, Spans};
use super::verdict::{Rule, Verdict, seconds};
use crate::record::{Fact, Life, Line, MS, Micros, Run, SECOND, Source, WINDOW};

const LONGEST_PUBLISH: Micros = 100 * MS;
/// A close lasts until the last message has left the window, or this long if that is longer.
const LEAST_LINGER: Micros = 500 * MS;
/// In running time, whatever the desks do.
const CLOSE_OVERRUN: Micros = 500 * MS;
/// What the guide says a message costs in the window, beside its bytes.
const OVERHEAD_BYTES: usize = 24;
/// The window takes and frees its memory in blocks.
const SLACK_BYTES: usize = 3 << 20;

pub(super) struct Epoch<'a> {
    pub life: &'a Life,
    pub source: Source<'a>,
    pub hardship: Hardship,
    pub opened: Micros,
    pub closing: Option<Micros>,
    /// When it said that its keyed state was complete.
    pub completed: Micros,
    /// When another live process first had its name.
    pub twin_since: Micros,
    /// When a later life first had it.
    pub replaced: Micros,
    /// When its own process learned of that.
    knew_of_twin: Option<Micros>,
    pub streams: BTreeMap<&'a str, Stream<'a>>,
}

#[derive(Default)]
pub(super) struct Stream<'a> {
    pub declared: Micros,
    pub topics: Vec<&'a str>,
    /// Message `n` is at `n - 1`.
    pub messages: Vec<Published<'a>>,
}

pub(super) struct Published<'a> {
    pub topic: &'a str,
    /// Empty, unless it is a change to keyed state.
    pub key: &'a str,
    pub digest: u64,
    pub offered: Micros,
    /// `None` if the feed was killed before it could say, so that the message may or may not exist.
    pub accepted: Option<Micros>,
}

impl<'a> Epoch<'a> {
    /// `None` for a life that ended before it had begun an epoch.
    pub fn read(run: &Run, life: &'a Life, lines: &[Line<'a>], verdict: &mut Verdict) -> Option<Self> {
        let (opened, source) = lines.iter().find_map(|line| match line.fact {
            Fact::Opened(source) => Some((line.at, source)),
            _ => None,
        })?;
        let hardship = Hardship::of(run, life, lines, opened);
        let mut epoch = Self {
            life,
            source,
            hardship,
            opened,
            closing: None,
            completed: NEVER,
            twin_since: NEVER,
            replaced: NEVER,
            knew_of_twin: None,
            streams: BTreeMap::new(),
        };
        epoch.read_messages(lines, verdict);
        epoch.check_memory(lines, verdict);
        Some(epoch)
    }

    /// When it was certainly dead or closed. One that lingers is nobody's twin, and its keys are not live.
    pub fn retired(&self) -> Micros {
        let closed = self.closing.map(|closing| self.hardship.stopped.after_outside(closing, TIME_TO_WARN));
        closed.unwrap_or(NEVER).min(self.life.ended)
    }

    /// Whether the two were open together under one name.
    pub fn is_twin_of(&self, other: &Self) -> bool {
        self.is_namesake_of(other) && self.opened < other.retired() && other.opened < self.retired()
    }

    pub fn is_namesake_of(&self, other: &Self) -> bool {
        self.life.is_stranger == other.life.is_stranger
            && self.source.publisher == other.source.publisher
            && self.source.epoch != other.source.epoch
    }

    /// It has ended, or might just be away while another takes its name. One that lingers has not ended.
    pub fn may_be_taken_for_gone(&self, at: Micros) -> bool {
        let gone = if self.closing.is_some() { self.life.ended - LEAST_LINGER } else { self.life.ending };
        gone.max(self.life.ending).min(self.twin_since).min(self.replaced) <= at
    }

    /// A publisher learns of a twin that it can hear, and of no other.
    pub fn check_has_twin<'b>(&self, all: impl Iterator<Item = &'b Self>, verdict: &mut Verdict)
    where
        'a: 'b,
    {
        let who = &self.life.record;
        if let Some(at) = self.knew_of_twin {
            verdict.check(Rule::Twins, self.twin_since <= at, || format!("{who}: has_twin at {}", seconds(at)));
        }
        // The strangers may have different keys, and so be strangers to each other.
        for twin in all.filter(|other| other.is_twin_of(self) && !self.life.is_stranger) {
            let hindered: Spans = self.hardship.hindered.iter().chain(twin.hardship.hindered.iter()).collect();
            let took = hindered.outside(0, self.knew_of_twin.unwrap_or(NEVER));
            verdict.check(Rule::Twins, took <= TIME_TO_NOTICE, || format!("{who}: no has_twin for {}", seconds(took)));
        }
    }

    fn read_messages(&mut self, lines: &[Line<'a>], verdict: &mut Verdict) {
        let who = &self.life.record;
        let (mut offered_to, mut key) = ("", "");
        for &Line { at, fact } in lines {
            match fact {
                Fact::Declared { stream, topic } => {
                    let stream = self.streams.entry(stream).or_default();
                    stream.declared = at;
                    stream.topics.push(topic);
                }
                Fact::Offered { stream, topic, digest, .. } => {
                    offered_to = stream;
                    let stream = self.streams.entry(stream).or_default();
                    stream.messages.push(Published { topic, key, digest, offered: at, accepted: None });
                }
                Fact::Accepted { .. } | Fact::RefusedAsFull => {
                    let messages = &mut self.streams.entry(offered_to).or_default().messages;
                    let mut message = messages.pop().expect("an answer follows an offer");
                    let took = self.hardship.stopped.outside(message.offered, at);
                    verdict.measure("publish", took);
                    verdict.check(Rule::NeverWaits, took <= LONGEST_PUBLISH, || {
                        format!("{who}: publish took {} at {}", seconds(took), seconds(at))
                    });
                    if let Fact::Accepted { seq } = fact {
                        message.accepted = Some(at);
                        messages.push(message);
                        verdict.check(Rule::Numbered, seq == messages.len() as u64, || {
                            format!("{who}: message {} of {offered_to} was numbered {seq}", messages.len())
                        });
                    }
                }
                Fact::Changing { key: next } => key = next,
                Fact::Completing => self.completed = at,
                Fact::HasTwin => self.knew_of_twin = Some(at),
                Fact::Closing => self.closing = Some(at),
                Fact::Finished => {
                    let last = self.streams.values().filter_map(|stream| stream.messages.last());
                    let needed_until = last.map(|message| message.offered + WINDOW).max().unwrap_or(0);
                    verdict.check(Rule::FullWindow, at >= needed_until, || {
                        format!("{who}: gone at {}, with messages in its window", seconds(at))
                    });
                    let due = self.hardship.stopped.after_outside(self.closing.unwrap_or(at), LEAST_LINGER);
                    let overrun = self.hardship.stopped.outside(due.max(needed_until), at);
                    verdict.measure("close beyond its linger", overrun);
                    verdict.check(Rule::NeverWaits, overrun <= CLOSE_OVERRUN, || {
                        format!("{who}: close took {} too long", seconds(overrun))
                    });
                }
                _ => {}
            }
        }
    }

    /// Holds the window's size, and each refusal, against what was published in the last window or so.
    fn check_memory(&self, lines: &[Line<'a>], verdict: &mut Verdict) {
        let who = &self.life.record;
        let mut recent = VecDeque::new();
        let (mut recent_bytes, mut offered_bytes) = (0, 0);
        for &Line { at, fact } in lines {
            // A feed that was stopped has had no chance to free anything.
            while let Some(&(then, bytes)) = recent.front()
                && self.hardship.stopped.outside(then + WINDOW, at) > SECOND
            {
                recent.pop_front();
                recent_bytes -= bytes;
            }
            let justified = recent_bytes + recent_bytes / 4 + SLACK_BYTES;
            match fact {
                Fact::Offered { bytes, .. } => offered_bytes = bytes + OVERHEAD_BYTES,
                Fact::Accepted { .. } => {
                    recent.push_back((at, offered_bytes));
                    recent_bytes += offered_bytes;
                }
                Fact::RefusedAsFull => {
                    verdict.check(Rule::RefusedOnlyWhenFull, justified + offered_bytes > self.life.memory_cap, || {
                        format!("{who}: refused at {}, with {recent_bytes} bytes in its window", seconds(at))
                    });
                }
                Fact::Counter { name: "window_bytes", value } => {
                    verdict.check(Rule::Bounded, value as usize <= justified.min(self.life.memory_cap), || {
                        format!("{who}: a window of {value} bytes at {}, for {recent_bytes} published", seconds(at))
                    });
                }
                _ => {}
            }
        }
    }
}
