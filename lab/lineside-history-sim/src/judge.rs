//! The rules. Nothing here knows how they are kept.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use lineside_proto::{Event, Instant, Loss, Message};

/// `behind_after`, and the time for which a desk may go without a turn.
const STALE_AFTER: Duration = Duration::from_millis(300);

/// What the documents promise to a desk that resumes from its bookmarks.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Rule {
    /// A message is one that was published, as it was published, after its epoch's `NewEpoch`.
    Genuine,
    /// No message or retirement comes twice.
    Once,
    /// A stream's messages come in order, and so do a publisher's epochs unless they ran side by side.
    InOrder,
    /// Whatever is passed over, or never comes, is named in a notice.
    NoSilentGap,
    /// What a publisher has said is on its disk is delivered, unless that disk is damaged or out of reach.
    OnDisk,
    /// With no fault there is no notice of loss.
    NoFalseAlarm,
    /// An old message, or a topic that lacks one, never passes for current.
    OldIsNotCurrent,
    /// Once the faults are over, the desk is current again.
    JoinsLive,
    /// Once the faults are over, the messages of every publisher that runs come.
    GoesOn,
    /// A topic whose publisher is dead, with no successor, is behind.
    DeadIsNotCurrent,
    /// The counters describe what the application has been handed.
    Counted,
    /// A desk that a publisher's receipt confirms has every message of that epoch.
    Confirmed,
    /// A history keeps to its size.
    Bounded,
}

/// A broken rule.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Breach(pub Rule, pub String);

/// A message, or a retirement. Its payload begins with its index among all of them.
#[derive(Debug, Clone)]
#[allow(missing_docs)]
pub struct Published {
    pub author: String,
    pub epoch: u64,
    pub topic: String,
    pub stream: String,
    /// In a feed, any.
    pub id: u32,
    pub seq: u64,
    /// Absent for a retirement.
    pub payload: Option<Vec<u8>>,
    pub at: Instant,
    /// A feed's ages count from when a member publishes.
    pub last_published_at: Instant,
    /// Whether the desk subscribes to it, and began before it.
    pub is_owed: bool,
    pub is_in_a_history: bool,
}

type Life = (String, u64);

#[derive(Debug, Clone)]
struct Notice {
    life: Life,
    stream: String,
    topic: Option<String>,
    first: u64,
    last: Option<u64>,
    at: Instant,
}

/// What the application has been handed. A desk that dies goes back to the copy that it saved with its bookmark.
#[derive(Debug, Clone, Default)]
pub struct Judge {
    delivered: BTreeSet<usize>,
    last_of_stream: BTreeMap<(Life, String), usize>,
    last_of_topic: BTreeMap<(Life, String), usize>,
    last_of_author: BTreeMap<String, usize>,
    announced: BTreeSet<Life>,
    closed: BTreeSet<Life>,
    notices: Vec<Notice>,
    behind: BTreeSet<String>,
    /// When each topic was last called current, since the application started.
    current_at: BTreeMap<String, Instant>,
    /// The publishers whose epochs may overlap, and so need come in no order.
    pub(crate) apart: BTreeSet<String>,
    /// Those with an epoch that had no history, which waits for no earlier one. A notice must say so.
    pub(crate) has_switched: BTreeSet<String>,
    /// The topics that the list has denied. They are behind only until their epoch closes.
    pub(crate) denied: BTreeSet<String>,
    /// Whether there is no fault that could hide an old message when its topic is called current.
    pub(crate) is_calm: bool,
}

pub(crate) fn require(holds: bool, rule: Rule, what: impl FnOnce() -> String) -> Result<(), Breach> {
    if holds { Ok(()) } else { Err(Breach(rule, what())) }
}

impl Published {
    fn life(&self) -> Life {
        (self.author.clone(), self.epoch)
    }

    fn is_of(&self, life: &Life) -> bool {
        self.epoch == life.1 && self.author == life.0
    }
}

impl Judge {
    /// The application has restarted, and takes every topic to be current.
    pub fn restart(&mut self) {
        self.behind.clear();
        self.current_at.clear();
    }

    pub(crate) fn behind(&self) -> &BTreeSet<String> {
        &self.behind
    }

    pub(crate) fn has(&self, index: usize) -> bool {
        self.delivered.contains(&index)
    }

    /// Whether it has had a message from this publisher's history.
    pub(crate) fn has_had(&self, author: &str) -> bool {
        self.last_of_author.contains_key(author)
    }

    /// The topics of an epoch that the application has had, and that have not been retired.
    pub(crate) fn topics_of<'a>(&'a self, epoch: u64, truth: &'a [Published]) -> impl Iterator<Item = &'a str> {
        let shown = self.last_of_topic.iter().filter(move |it| it.0.0.1 == epoch && truth[*it.1].payload.is_some());
        shown.map(|it| it.0.1.as_str())
    }

    /// How many messages and retirements have come, and how many notices of loss.
    pub fn counts(&self) -> (usize, usize) {
        (self.delivered.len(), self.notices.len())
    }

    /// Judges the next event.
    pub fn hear(&mut self, now: Instant, event: Event<'_>, truth: &[Published]) -> Result<(), Breach> {
        match event {
            Event::Message(message) => return self.hear_message(now, message, truth),
            Event::Retired(it) => {
                let life = (it.source.publisher.to_owned(), it.source.epoch.0);
                let is_it = |published: &Published| {
                    published.is_of(&life)
                        && published.topic == it.topic
                        && published.payload.is_none()
                        && published.seq == it.seq.0
                        && (it.seq.0 > 0 || published.id == it.topic_id.0)
                };
                let index = truth.iter().position(is_it).ok_or_else(|| Breach(Rule::Genuine, format!("{it:?}")))?;
                require(!self.delivered.contains(&index), Rule::Once, || format!("{it:?}"))?;
                self.take(now, index, truth)?;
            }
            Event::Loss(Loss { source, stream, topic, first, last, .. }) => self.notices.push(Notice {
                life: (source.publisher.to_owned(), source.epoch.0),
                stream: stream.to_owned(),
                topic: topic.map(str::to_owned),
                first: first.0,
                last: last.map(|it| it.0),
                at: now,
            }),
            Event::NewEpoch(it) => _ = self.announced.insert((it.publisher.to_owned(), it.epoch.0)),
            Event::Closed(it) => _ = self.closed.insert((it.publisher.to_owned(), it.epoch.0)),
            Event::Behind(it) => _ = self.behind.insert(it.topic.to_owned()),
            Event::Current(it) => {
                self.behind.remove(it.topic);
                // A retirement ends a topic's `Behind`, and says nothing of a later topic of that name.
                let latest = self.last_of_topic.iter().filter(|(key, _)| key.1 == it.topic).map(|it| *it.1).max();
                if latest.is_none_or(|index| truth[index].payload.is_some()) {
                    self.current_at.insert(it.topic.to_owned(), now);
                }
            }
            _ => {}
        }
        Ok(())
    }

    fn hear_message(&mut self, now: Instant, message: Message<'_>, truth: &[Published]) -> Result<(), Breach> {
        let Message { source, topic, stream, seq, payload, age, .. } = message;
        let (life, name) = ((source.publisher.to_owned(), source.epoch.0), || format!("{source:?} {topic} {seq}"));
        let index = payload.first_chunk().map_or(usize::MAX, |&it| u32::from_le_bytes(it) as usize);
        let is_it = |it: &&Published| {
            it.is_of(&life)
                && (&*it.topic, &*it.stream, it.seq, it.payload.as_deref()) == (topic, stream, seq.0, Some(payload))
        };
        let published = truth.get(index).filter(is_it).ok_or_else(|| Breach(Rule::Genuine, name()))?;
        require(self.announced.contains(&life), Rule::Genuine, || format!("{} has no NewEpoch", name()))?;
        require(!self.delivered.contains(&index), Rule::Once, name)?;
        let last = self.last_of_stream.insert((life.clone(), stream.to_owned()), index);
        require(last < Some(index) && !self.closed.contains(&life), Rule::InOrder, name)?;
        if published.is_in_a_history {
            let last = self.last_of_author.entry(life.0.clone()).or_default();
            let is_in_turn = *last <= index || truth[*last].epoch == life.1;
            *last = index.max(*last);
            let was_in_doubt = || self.notices.iter().any(|it| it.life.0 == life.0 && it.last.is_none());
            let may_overlap = self.apart.contains(&life.0) || (self.has_switched.contains(&life.0) && was_in_doubt());
            require(is_in_turn || may_overlap, Rule::InOrder, || format!("{} follows a later epoch", name()))?;
        }
        let is_old = now - published.last_published_at >= STALE_AFTER;
        require(!is_old || self.behind.contains(topic), Rule::OldIsNotCurrent, || format!("{}, {age:?} old", name()))?;
        let was_called_current = self.current_at.get(topic).is_some_and(|&at| at - published.at >= 2 * STALE_AFTER);
        require(!(self.is_calm && was_called_current), Rule::OldIsNotCurrent, || format!("{} was owed", name()))?;
        self.take(now, index, truth)
    }

    fn take(&mut self, now: Instant, index: usize, truth: &[Published]) -> Result<(), Breach> {
        let (published, life) = (&truth[index], truth[index].life());
        let key = (life.clone(), published.topic.clone());
        let after = self.last_of_topic.get(&key).map_or(0, |it| it + 1);
        for skipped in
            truth[after.min(index)..index].iter().filter(|it| it.is_owed && it.is_of(&life) && it.topic == key.1)
        {
            require(self.has_named(skipped, truth), Rule::NoSilentGap, || {
                format!("at {now:?}, {}", describe(skipped))
            })?;
        }
        require(after <= index, Rule::InOrder, || describe(published))?;
        self.last_of_topic.insert(key, index);
        self.delivered.insert(index);
        Ok(())
    }

    /// A topic that the desk has had needs a notice of its own. A notice for `>` stands for any other.
    fn has_named(&self, it: &Published, truth: &[Published]) -> bool {
        let last = self.last_of_topic.get(&(it.life(), it.topic.clone()));
        let is_known = last.is_some_and(|&last| truth[last].payload.is_some() && !was_retired_between(truth, last, it));
        self.notices.iter().filter(|notice| it.is_of(&notice.life)).any(|notice| {
            let is_for_it = notice.stream == it.stream && notice.topic.as_ref().is_none_or(|topic| *topic == it.topic);
            let has_number = it.seq >= notice.first && notice.last.is_none_or(|last| it.seq <= last);
            match it.payload.is_none() && it.seq == 0 {
                true => notice.last.is_none() && (is_for_it || notice.stream == Loss::UNNAMED),
                false => has_number && (is_for_it || (notice.stream == Loss::UNNAMED && !is_known)),
            }
        })
    }

    /// A topic that the desk has had is behind, if it lacks a message that is old.
    pub fn check_screen(
        &self,
        now: Instant,
        truth: &[Published],
        is_judged: impl Fn(&str) -> bool,
    ) -> Result<(), Breach> {
        for ((life, topic), &last) in
            self.last_of_topic.iter().filter(|it| truth[*it.1].payload.is_some() && is_judged(&it.0.0.0))
        {
            // A later epoch's retirement has taken it off the screen.
            if self
                .last_of_topic
                .iter()
                .any(|((_, other), &it)| other == topic && it > last && truth[it].payload.is_none())
            {
                continue;
            }
            if self.denied.contains(topic) && self.closed.contains(life) {
                continue;
            }
            let next = truth[last + 1..].iter().find(|it| it.is_of(life) && it.topic == *topic);
            if let Some(next) = next.filter(|it| it.is_owed && it.payload.is_some() && now - it.at >= 2 * STALE_AFTER) {
                let is_shown = self.behind.contains(topic) || self.has_named(next, truth);
                require(is_shown, Rule::OldIsNotCurrent, || format!("at {now:?} it lacks {}", describe(next)))?;
            }
        }
        Ok(())
    }

    /// Judges the end of a world. `must_come` says which messages no notice can stand for, and `has_left_no_trace` which
    /// are of a life that nobody can know of.
    pub fn conclude(
        &self,
        truth: &[Published],
        must_come: impl Fn(usize) -> bool,
        has_left_no_trace: impl Fn(&Published) -> bool,
    ) -> Result<(), Breach> {
        for (index, it) in truth.iter().enumerate().filter(|(index, it)| it.is_owed && !self.delivered.contains(index))
        {
            // A life that was never met can be named only by its own epoch, or its publisher's name.
            let is_doubted = |notice: &Notice| {
                notice.stream == Loss::UNNAMED
                    && notice.at >= it.at
                    && (notice.life.0 == it.author || notice.life.1 == it.epoch)
            };
            let is_unmet = !self.announced.contains(&it.life());
            let is_excused = is_unmet && (self.notices.iter().any(is_doubted) || has_left_no_trace(it));
            // That was judged as it was passed over.
            let is_passed = self.last_of_topic.get(&(it.life(), it.topic.clone())).is_some_and(|&last| last > index);
            require(is_passed || is_excused || self.has_named(it, truth), Rule::NoSilentGap, || describe(it))?;
            require(!must_come(index), Rule::OnDisk, || describe(it))?;
        }
        Ok(())
    }

    /// Whether the desk had had something from this publisher's history before the event was published, and has since from
    /// an epoch that began later. One that was running already, beside the event's own, has no trace of it.
    pub fn knew_before(&self, it: &Published, truth: &[Published]) -> bool {
        let had = || self.delivered.iter().map(|&index| &truth[index]).filter(|had| had.author == it.author);
        let beside = truth.iter().filter(|other| other.author == it.author && other.at < it.at).map(|it| it.epoch);
        let beside = BTreeSet::from_iter(beside.filter(|&epoch| epoch != it.epoch));
        it.is_in_a_history
            && had().any(|had| had.is_in_a_history && had.at < it.at)
            && had().any(|had| had.is_in_a_history && had.at >= it.at && !beside.contains(&had.epoch))
    }

    /// When the desk first gave up an event by its number.
    pub(crate) fn given_up_at(&self, it: &Published) -> Option<Instant> {
        let has_number = |notice: &&Notice| notice.last.is_some_and(|last| (notice.first..=last).contains(&it.seq));
        self.notices.iter().filter(|notice| it.is_of(&notice.life)).find(has_number).map(|it| it.at)
    }

    /// For a world with no fault.
    pub fn check_calm(&self) -> Result<(), Breach> {
        require(self.notices.is_empty(), Rule::NoFalseAlarm, || format!("{:?}", self.notices[0]))
    }

    /// For the topics of publishers that have been healthy for some time.
    pub fn check_current<'a>(&self, mut topics: impl Iterator<Item = &'a str>) -> Result<(), Breach> {
        topics.try_for_each(|topic| require(!self.behind.contains(topic), Rule::JoinsLive, || topic.to_owned()))
    }
}

fn was_retired_between(truth: &[Published], last: usize, it: &Published) -> bool {
    let earlier = truth[last..].iter().take_while(|other| !std::ptr::eq(*other, it));
    earlier.filter(|other| other.epoch == it.epoch && other.topic == it.topic).any(|other| other.payload.is_none())
}

pub(crate) fn describe(it: &Published) -> String {
    let what = if it.payload.is_some() { "message" } else { "retirement" };
    format!("{what} {} of {} by {} {:016x}, from {:?}", it.seq, it.topic, it.author, it.epoch, it.at)
}
