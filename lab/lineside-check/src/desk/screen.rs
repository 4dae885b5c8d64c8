//! What the application was told about freshness, and what each such word claims of when messages were published.
//!
//! An age claims that its message was published no earlier than that long ago. A topic that is not behind claims the
//! same of every message still to come, with the limit for its age. A desk knows only when a message was scheduled, and
//! its publisher may have been late, so it keeps the claims that look wrong for the judge.
//!
//! `Behind` on `>` stands only for topics that are not known yet. Once a stream has brought a message or a notice, only
//! its topic's own `Behind` excuses it.

use std::collections::{BTreeMap, HashMap, HashSet};

use lineside_workload::{FOREVER, MARGIN, MILLISECOND, Nanos, Plan, SECOND, Span};

use crate::record::{Alarm, Claim, PUNCTUAL};
use crate::usage::TICK;
use crate::violation::Breach;

/// The bus's default `behind_after`.
pub(crate) const LIMIT: Nanos = 250 * MILLISECOND;

/// A shorter alarm needs no cause but a few lost heartbeats.
pub(crate) const LONG_ALARM: Nanos = SECOND;

const NEVER: Nanos = -FOREVER;

#[derive(Clone, Copy, Debug)]
struct Warning {
    since: Nanos,
    /// The last poll before it.
    polled_at: Nanos,
    /// The last poll before it at which `>` was not behind either.
    assured_at: Nanos,
}

#[derive(Clone, Debug)]
pub(super) struct Screen {
    /// When the last poll began that had no more to say about freshness.
    pub(super) polled_at: Nanos,
    /// When each topic that is held was subscribed to.
    held_since: HashMap<usize, Nanos>,
    first_held_at: Nanos,
    topic_named: HashMap<String, usize>,
    /// By topic, where `None` stands for all.
    warnings: BTreeMap<Option<usize>, Warning>,
    /// The topics whose own warnings have ended under the one for all, each with the last poll before either.
    assured_earlier: HashMap<usize, Nanos>,
    /// The topics that were dropped while behind, and have had no word since.
    dropped_behind: HashSet<usize>,
    /// By publisher: when its latest epoch was announced. Nothing is claimed of an epoch before then.
    announced_at: Vec<Nanos>,
    /// By stream and epoch: when the first message or notice came. A topic's retirement makes its name unknown again.
    known_since: HashMap<(usize, u64), Nanos>,
    /// The boldest claim about each publisher's messages in each tick, with its excess.
    boldest: BTreeMap<(usize, Nanos, Breach), (Nanos, Claim)>,
    claims: Vec<Claim>,
    long_alarms: Vec<Alarm>,
}

/// A message by stream, epoch and number.
pub(super) type MessageId = (usize, u64, u64);

impl Screen {
    pub(super) fn new(plan: &Plan) -> Screen {
        Screen {
            polled_at: NEVER,
            held_since: HashMap::new(),
            first_held_at: FOREVER,
            topic_named: HashMap::new(),
            warnings: BTreeMap::new(),
            assured_earlier: HashMap::new(),
            dropped_behind: HashSet::new(),
            announced_at: vec![FOREVER; plan.publishers.len()],
            known_since: HashMap::new(),
            boldest: BTreeMap::new(),
            claims: Vec::new(),
            long_alarms: Vec::new(),
        }
    }

    pub(super) fn subscribed(&mut self, plan: &Plan, now: Nanos, topic: usize) {
        self.held_since.entry(topic).or_insert(now);
        self.first_held_at = self.first_held_at.min(now);
        self.topic_named.insert(plan.topics[topic].name.clone(), topic);
    }

    pub(super) fn unsubscribed(&mut self, plan: &Plan, now: Nanos, topic: usize) {
        self.held_since.remove(&topic);
        self.topic_named.remove(&plan.topics[topic].name);
        if self.end_warning(now, Some(topic)) {
            self.dropped_behind.insert(topic);
        }
    }

    pub(super) fn new_epoch(&mut self, now: Nanos, publisher: usize) {
        self.announced_at[publisher] = now;
    }

    /// The application has had a message or a notice of this stream.
    pub(super) fn learnt(&mut self, now: Nanos, stream: usize, epoch: u64) {
        self.known_since.entry((stream, epoch)).or_insert(now);
    }

    pub(super) fn retired(&mut self, stream: usize, epoch: u64) {
        self.known_since.remove(&(stream, epoch));
    }

    /// Takes in `Behind` or `Current`, unless it makes no sense.
    pub(super) fn told(&mut self, now: Nanos, topic: Option<&str>, is_behind: bool) -> Result<(), &'static str> {
        let topic = topic.map(|name| self.topic_named.get(name).copied().ok_or("is not held")).transpose()?;
        // While every topic is behind, a poll assures nothing, and a topic's own warning may then take over from that.
        let warning = Warning { since: now, polled_at: self.polled_at, assured_at: self.assured_at(topic) };
        let was_dropped = topic.is_some_and(|topic| self.dropped_behind.remove(&topic));
        let was_behind = match is_behind {
            true => self.warnings.insert(topic, warning).is_some(),
            false => self.end_warning(now, topic) || was_dropped,
        };
        if was_behind == is_behind { Err("was so already") } else { Ok(()) }
    }

    /// For a message that came more than the limit after it was scheduled, or seems older than it is said to be.
    #[cold]
    pub(super) fn doubt(&mut self, plan: &Plan, now: Nanos, id: MessageId, scheduled: Nanos, age: Nanos) {
        let by_age = Claim { breach: Breach::TooYoung, at: now, message: id, not_before: now - age };
        for claim in self.claim_of_currency(plan, id).into_iter().chain([by_age]) {
            let excess = claim.not_before - scheduled;
            if excess > PUNCTUAL {
                let key = (plan.streams[id.0].publisher, now / TICK, claim.breach);
                let boldest = self.boldest.entry(key).or_insert((excess, claim));
                if excess > boldest.0 {
                    *boldest = (excess, claim);
                }
            }
        }
    }

    /// The first message of a loss notice had not been handed over until now.
    pub(super) fn loss(&mut self, plan: &Plan, id: MessageId) {
        self.claims.extend(self.claim_of_currency(plan, id));
    }

    /// Every claim so far, with those about the messages that are `awaited`.
    pub(super) fn claims(&self, plan: &Plan, awaited: impl Iterator<Item = MessageId>) -> Vec<Claim> {
        let kept = self.claims.iter().chain(self.boldest.values().map(|(_, claim)| claim)).copied();
        kept.chain(awaited.filter_map(|id| self.claim_of_currency(plan, id))).collect()
    }

    pub(super) fn long_alarms(&self, now: Nanos) -> Vec<Alarm> {
        let standing = self.warnings.iter().filter_map(|(&topic, warning)| warning.if_long(now, topic));
        self.long_alarms.iter().copied().chain(standing).collect()
    }

    fn claim_of_currency(&self, plan: &Plan, message: MessageId) -> Option<Claim> {
        let stream = plan.streams[message.0];
        let unwarned_at = self.warnings.get(&Some(stream.topic)).map_or(self.polled_at, |it| it.polled_at);
        let was_known = self.known_since.get(&(message.0, message.1)).is_some_and(|&since| since < unwarned_at);
        let at = if was_known { unwarned_at } else { self.assured_at(Some(stream.topic)) };
        let is_owed = at > self.held_since.get(&stream.topic)? + MARGIN + LIMIT;
        let claim = || Claim { breach: Breach::Stale, at, message, not_before: at - LIMIT };
        (is_owed && at > self.announced_at[stream.publisher]).then(claim)
    }

    pub(super) fn is_behind(&self, topic: Option<usize>) -> bool {
        self.warnings.contains_key(&topic)
    }

    /// Since when a topic has been held and not been called current. For `>`, since when any has been held.
    pub(super) fn in_doubt_since(&self, topic: Option<usize>) -> Nanos {
        let held_since = match topic {
            Some(topic) => self.held_since.get(&topic).copied().unwrap_or(FOREVER),
            None => self.first_held_at,
        };
        held_since.max(self.assured_at(topic))
    }

    /// The last poll at which neither this topic nor all of them were behind.
    fn assured_at(&self, topic: Option<usize>) -> Nanos {
        let warnings = [None, topic].into_iter().filter_map(|topic| Some(self.warnings.get(&topic)?.assured_at));
        let earlier = topic.and_then(|topic| self.assured_earlier.get(&topic).copied());
        warnings.chain(earlier).fold(self.polled_at, Nanos::min)
    }

    /// Says whether there was one.
    fn end_warning(&mut self, now: Nanos, topic: Option<usize>) -> bool {
        match topic {
            Some(own) if self.warnings.contains_key(&None) => {
                _ = self.assured_earlier.insert(own, self.assured_at(topic))
            }
            Some(_) => {}
            None => self.assured_earlier.clear(),
        }
        let warning = self.warnings.remove(&topic);
        self.long_alarms.extend(warning.and_then(|warning| warning.if_long(now, topic)));
        warning.is_some()
    }
}

impl Warning {
    fn if_long(&self, now: Nanos, topic: Option<usize>) -> Option<Alarm> {
        (now - self.since > LONG_ALARM).then_some(Alarm { topic, span: Span { from: self.since, until: now } })
    }
}
