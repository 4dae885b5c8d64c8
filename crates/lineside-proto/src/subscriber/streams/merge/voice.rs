//! Speaks to the application in a feed's name: its epochs, and the numbers of its topics.

use std::collections::VecDeque;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::time::Duration;

use rustc_hash::FxHashSet;

use super::member::Members;
use super::sequence::{Carrier, Outcome};
use crate::subscriber::streams::chunk::QueuedEvent;
use crate::subscriber::streams::inbox::Inbox;
use crate::{Cause, Epoch, Instant, MAX_TOPICS, SubscriberCounters, TopicId};

/// Members that are fed by different sources disagree about everything.
const ALARMS_PER_SECOND: u32 = 64;

/// A message that is younger than this at one survey is judged in time by the next.
const OLD_AFTER: Duration = Duration::from_millis(50);

/// Where a feed's events go.
pub struct Output<'a> {
    pub inbox: &'a mut Inbox,
    pub counters: &'a mut SubscriberCounters,
    /// What one feed's messages may take while they wait.
    pub room_bytes: usize,
}

/// What the application knows one life of a name by.
#[derive(Debug, Clone, Copy, Default)]
pub struct Label {
    /// It rises from one life to the next, over all names.
    pub serial: u64,
    /// The epoch in which something was last told of it.
    pub epoch: Option<Epoch>,
    /// It has ended, and so does not move on to later epochs.
    pub is_final: bool,
}

#[derive(Debug, Default)]
pub struct Voice {
    /// Present from its `NewEpoch` on.
    pub epoch: Option<Epoch>,
    epochs: u64,
    /// A plain publisher has taken the feed's name since a member last joined.
    pub is_succeeded: bool,
    /// The latest birth of a member whose message has been delivered.
    pub youngest: Instant,
    /// It has delivered a message that was held back, and whose age the inbox has yet to judge.
    pub has_old_news: bool,
    serials: u64,
    /// How many disagreements have been told since a time.
    alarms: (u32, Instant),
    /// Hashes of the name of each of the latest lives that have ended, alone and with its last message, and the same in order.
    last_words: (FxHashSet<u64>, VecDeque<u64>),
}

/// A voice, with all that it needs for one call.
pub struct Teller<'a> {
    pub voice: &'a mut Voice,
    pub inbox: &'a mut Inbox,
    pub counters: &'a mut SubscriberCounters,
    pub members: &'a Members,
}

impl Voice {
    /// Its serials are above those of any earlier feed of the name.
    pub fn new(feeds_before: u32) -> Self {
        Self { serials: u64::from(feeds_before) << u32::BITS, ..Self::default() }
    }

    pub fn take_serial(&mut self) -> u64 {
        self.serials += 1;
        self.serials - 1
    }

    /// A member may go over its source again at any time, long after all else about the life is forgotten.
    pub fn remember_end(&mut self, name: &str, last_message: Option<(u64, u32)>) {
        let (all, in_order) = &mut self.last_words;
        in_order.extend([None, last_message].map(|it| hash(name, it)).into_iter().filter(|&it| all.insert(it)));
        while let Some(oldest) = in_order.pop_front_if(|_| all.len() > 2 * MAX_TOPICS) {
            all.remove(&oldest);
        }
    }

    /// Whether a life of this name has ended with this number and digest.
    pub fn was_last_word(&self, name: &str, message: (u64, u32)) -> bool {
        self.last_words.0.contains(&hash(name, Some(message)))
    }

    pub fn forget_ends(&mut self) {
        self.last_words = Default::default();
    }

    pub fn has_ended_any(&self, name: &str) -> bool {
        self.last_words.0.contains(&hash(name, None))
    }
}

impl Teller<'_> {
    #[inline]
    pub fn tell(&mut self, label: &mut Label, Carrier { slot, topic }: Carrier, outcome: Outcome<'_>) {
        let Self { voice, inbox, counters, members } = self;
        let epoch = label.epoch.filter(|_| label.is_final).or(voice.epoch).unwrap_or_else(|| {
            voice.epochs += 1;
            let epoch = Epoch(members[slot].epoch.0.wrapping_add(voice.epochs));
            inbox.push(slot, QueuedEvent::FeedBegan(epoch));
            *voice.epoch.insert(epoch)
        });
        label.epoch = Some(epoch);
        let id = TopicId(label.serial as u32);
        match outcome {
            Outcome::Message { number, stamp, payload } => {
                counters.messages_delivered += 1;
                counters.bytes_delivered += payload.len() as u64;
                voice.youngest = voice.youngest.max(members[slot].vitals.born_by);
                voice.has_old_news |= stamp.uptime() + OLD_AFTER < members[slot].vitals.clock.1;
                let event = |payload| QueuedEvent::FeedMessage { epoch, topic, id, seq: number, stamp, payload };
                inbox.push_with_payload(slot, payload, event);
            }
            Outcome::Loss { first, last, cause } => {
                counters.count_loss(cause, last.map_or(0, |it| it + 1 - first));
                inbox.push(slot, QueuedEvent::FeedLoss { epoch, topic, id, first, last, cause });
            }
            Outcome::Retired(stamp) => inbox.push(slot, QueuedEvent::FeedRetired { epoch, topic, id, stamp }),
        }
    }

    /// The name has had a life that cannot be delivered, and whose numbers are not known.
    pub fn tell_of_missed_life(&mut self, carrier: Carrier) {
        let label = &mut Label { serial: self.voice.take_serial(), ..Label::default() };
        self.tell(label, carrier, Outcome::Loss { first: 1, last: None, cause: Cause::Overtaken });
    }

    pub fn may_alarm(&self, now: Instant) -> bool {
        self.voice.alarms.0 < ALARMS_PER_SECOND || now - self.voice.alarms.1 >= Duration::from_secs(1)
    }

    pub fn tell_of_disagreement(&mut self, now: Instant, carrier: Carrier, number: u64) {
        let (count, since) = self.voice.alarms;
        self.voice.alarms = if now - since >= Duration::from_secs(1) { (1, now) } else { (count + 1, since) };
        self.inbox.push(carrier.slot, QueuedEvent::Disagreement { topic: carrier.topic, seq: number });
    }
}

fn hash(name: &str, message: Option<(u64, u32)>) -> u64 {
    BuildHasherDefault::<DefaultHasher>::default().hash_one((name, message))
}
