//! A subscriber to the trains' messages, whose every event is held against the source.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use lineside_proto::{Cause, Event, Loss, Message, SubscriptionId, TopicId};
use lineside_state::Pace;

use super::source::{Member, Source, Train, WITHIN_MS, origin_of};
use crate::bus::{Bus, SHOWS_ALL};

/// `behind_after`, the 25 ms that the promise allows, and the time between looks.
pub const MOST_LAG_MS: u64 = 285;

/// No member is cut off for longer.
const LONGEST_CUT_MS: u64 = 12_000;

struct Notice {
    ms: u64,
    first: u64,
    last: Option<u64>,
    /// It is for a subscription that ended, and so says nothing of what is published from this time on.
    dropped_at: Option<u64>,
}

#[derive(Default)]
struct Name {
    /// The train and number of its last message.
    last_message: Option<(usize, u64)>,
    /// The last number that was delivered or named, since numbers could last begin again.
    cursor: u64,
    /// A train of it ended between two subscriptions, and events of that may still have been waiting.
    has_ended_unseen: bool,
    notices: Vec<Notice>,
    is_behind: bool,
}

#[derive(Default)]
pub struct Reader {
    pub node: usize,
    /// Its application takes no events until then.
    pub away_until: u64,
    subscription: Option<SubscriptionId>,
    subscribed_at: u64,
    unsubscribed_at: u64,
    /// What the source made and a member published in one of these times is owed.
    owed: Vec<Range<u64>>,
    names: BTreeMap<String, Name>,
    pub delivered: BTreeSet<(usize, u64)>,
    trains: BTreeMap<TopicId, usize>,
    pub retired: BTreeSet<usize>,
    /// Every member has closed since its last message, so that a new epoch may repeat the last.
    has_closed: bool,
    pub epochs: usize,
    /// When it first heard of the feed.
    met_at: Option<u64>,
    /// From each `Closed` of the feed to its next epoch. A member that has been unheard for a window is then taken for dead.
    closed: Vec<Range<u64>>,
    /// By train, the number up to which all that is owed has been told.
    settled: BTreeMap<usize, u64>,
    /// The members that it has been told of.
    pub members: BTreeSet<String>,
    /// The times in which it could hear no member, if it is allowed for those.
    outages: Vec<Range<u64>>,
    /// If so, whether the feed has closed. A notice may then name a number that an earlier run had too.
    is_in_a_later_run: bool,
    /// The epoch that has closed may yet be told as new. Only the one after that may repeat it.
    is_close_untold: bool,
    /// Each loss and `Behind`.
    pub troubles: Vec<String>,
}

impl Reader {
    pub fn start(bus: &mut Bus) -> Self {
        let node = bus.start_desk(Pace::Every);
        bus.desk(node).leave_unread();
        let mut reader = Self { node, ..Self::default() };
        reader.subscribe(bus, 0, None);
        reader
    }

    pub fn subscribe(&mut self, bus: &mut Bus, rewind_ms: u64, max_age_ms: Option<u64>) {
        let (now, subscriber) = (bus.now(), &mut bus.desk(self.node).subscriber);
        let id = match max_age_ms {
            Some(age) => subscriber.subscribe_within(now, "m.>", Duration::from_millis(age)),
            None => subscriber.subscribe(now, "m.>", Duration::from_millis(rewind_ms)),
        };
        if self.subscription.is_none() {
            // Trains may have ended meanwhile.
            self.names.values_mut().for_each(|it| it.cursor = 0);
        }
        let earlier = self.subscription.replace(id.unwrap()).inspect(|&it| _ = subscriber.unsubscribe(now, it));
        let owed_from = (bus.ms + 1).saturating_sub(rewind_ms);
        if earlier.is_some() {
            // Its notice stands only for what the new one is not owed.
            self.unsubscribed_at = self.unsubscribed_at.max(owed_from);
        }
        self.owed.push(owed_from..u64::MAX);
        self.settled.clear();
        self.subscribed_at = bus.ms;
    }

    pub fn unsubscribe(&mut self, bus: &mut Bus) {
        let (now, ms) = (bus.now(), bus.ms);
        self.subscription.take().into_iter().for_each(|id| _ = bus.desk(self.node).subscriber.unsubscribe(now, id));
        self.unsubscribed_at = ms;
        // A member that hangs within its pledge hides as much again.
        self.owed.iter_mut().for_each(|it| it.end = it.end.min(ms.saturating_sub(250 + WITHIN_MS)));
        self.names.iter_mut().for_each(|(name, it)| it.is_behind &= name == Loss::UNNAMED);
    }

    pub fn is_subscribed(&self) -> bool {
        self.subscription.is_some()
    }

    pub fn is_behind(&self, name: &str) -> bool {
        self.names.get(name).is_some_and(|it| it.is_behind)
    }

    pub fn run(&mut self, bus: &mut Bus, source: &Source) {
        let (now, ms) = (bus.now(), bus.ms);
        if ms < self.away_until || bus.nodes[self.node].is_paused {
            return;
        }
        let subscriber = &mut bus.desk(self.node).subscriber;
        subscriber.check_freshness(now);
        let count = subscriber.events(now).map(|event| self.take(ms, event, source)).count();
        subscriber.consume_events(count);
        if ms.is_multiple_of(50)
            && ms > self.subscribed_at + MOST_LAG_MS
            && self.is_subscribed()
            && !self.is_behind(Loss::UNNAMED)
        {
            let from = self.owed.last().map_or(0, |it| it.start);
            for (id, number, at) in self.untold(source, from) {
                let is_excused = ms <= at + MOST_LAG_MS + WITHIN_MS || self.is_behind(&source.trains[id].name);
                assert!(
                    is_excused || self.met_at.is_none_or(|it| at < it),
                    "current without a message: {id}.{number} at {ms}, desk {}",
                    self.node
                );
            }
        }
    }

    /// No `Retired` is owed from between two subscriptions. A notice for `>` lasts as long as its outage.
    pub fn allow_for_the_unheard(&mut self, bus: &Bus, source: &Source, members: &[Option<Member>]) {
        if !self.is_subscribed() {
            let ended = source.trains.iter().filter(|it| it.ended_at == Some(bus.ms - 1));
            ended.for_each(|it| self.names.entry(it.name.clone()).or_default().has_ended_unseen = true);
        }
        self.is_in_a_later_run |= self.has_closed;
        let is_away = |node: usize| bus.nodes[node].is_cut || bus.nodes[node].is_paused;
        if is_away(self.node) || members.iter().flatten().all(|it| is_away(it.node)) {
            let start = self.outages.pop_if(|it| it.end == bus.ms).map_or(bus.ms, |it| it.start);
            self.outages.push(start..bus.ms + 1);
        }
    }

    /// Once all is well again.
    pub fn assert_has_all(&mut self, source: &Source) {
        assert_eq!(self.untold(source, 0), [], "neither delivered nor named, desk {}", self.node);
        let behind = Vec::from_iter(self.names.iter().filter(|it| it.1.is_behind).map(|it| it.0));
        assert!(behind.is_empty(), "behind for good: {behind:?}");
    }

    fn take(&mut self, ms: u64, event: Event<'_>, source: &Source) {
        if *SHOWS_ALL {
            match event {
                Event::Message(it) => println!("{ms} desk {} {} {:?}", self.node, it.topic, origin_of(it.payload)),
                _ => println!("{ms} desk {} {event:?}", self.node),
            }
        }
        match event {
            Event::Message(it) => self.take_message(ms, &it, source),
            // It gives nothing up, so all that was owed must still be told.
            Event::Loss(it) if it.cause == Cause::Overdue => {
                self.troubles.push(format!("{} overdue at {ms}", it.stream))
            }
            Event::Loss(it) => {
                let (name, first, last) =
                    (self.names.entry(it.stream.into()).or_default(), it.first.0, it.last.map(|it| it.0));
                if let Some(last) = last.filter(|_| it.cause != Cause::Overtaken) {
                    assert!(name.cursor < first && first <= last, "a notice is out of its place: {it:?} at {ms}");
                    name.cursor = last;
                } else if let Some(((train, _), last)) = name.last_message.zip(last)
                    && source.trains.iter().filter(|train| train.name == it.stream).count() == 1
                    && !self.is_in_a_later_run
                {
                    assert!(
                        self.delivered.range((train, first)..=(train, last)).count() == 0,
                        "named though delivered: {it:?}"
                    );
                }
                let dropped_at = (it.cause == Cause::Unsubscribed).then_some(self.unsubscribed_at);
                name.notices.push(Notice { ms, first, last, dropped_at });
                self.troubles.push(format!("{} {first}..{last:?} {:?} at {ms}", it.stream, it.cause));
            }
            Event::Retired(it) => {
                self.names.entry(it.topic.into()).or_default().cursor = 0;
                if let Some(&train) = self.trains.get(&it.topic_id) {
                    assert!(source.trains[train].ended_at.is_some(), "a running train is retired: {train} at {ms}");
                    assert!(self.retired.insert(train), "retired twice: {train} at {ms}");
                }
            }
            Event::NewEpoch(it) if it.publisher == "feed" => {
                self.epochs += 1;
                self.met_at.get_or_insert(ms);
                self.closed.iter_mut().for_each(|it| it.end = it.end.min(ms));
                self.names.values_mut().for_each(|it| it.cursor = 0);
                if std::mem::take(&mut self.has_closed) {
                    self.names.values_mut().for_each(|it| it.last_message = None);
                    self.retired.clear();
                }
            }
            Event::Closed(it) if it.publisher == "feed" => {
                self.closed.push(ms - 100..u64::MAX);
                self.has_closed |= self.is_in_a_later_run && std::mem::take(&mut self.is_close_untold);
            }
            Event::NewEpoch(it) if it.publisher.starts_with("feed/") => {
                self.members.insert(it.publisher.into());
            }
            Event::Behind(it) => {
                let was_behind = std::mem::replace(&mut self.names.entry(it.topic.into()).or_default().is_behind, true);
                assert!(!was_behind, "behind twice: {} at {ms}", it.topic);
                self.troubles.push(format!("{} behind at {ms}", it.topic));
            }
            Event::Current(it) => self.names.entry(it.topic.into()).or_default().is_behind = false,
            Event::Disagreement(it) => self.troubles.push(format!("{} {} differs at {ms}", it.topic, it.seq)),
            _ => {}
        }
    }

    pub fn note_that_all_have_closed(&mut self) {
        (self.has_closed, self.is_close_untold) = (true, true);
    }

    fn take_message(&mut self, ms: u64, message: &Message<'_>, source: &Source) {
        let (train, number) = origin_of(message.payload);
        let is_warned = !self.is_subscribed() || self.is_behind(message.topic) || self.is_behind(Loss::UNNAMED);
        let name = self.names.entry(message.topic.into()).or_default();
        assert_eq!(
            (message.source.publisher, message.topic, message.seq.0),
            ("feed", &source.trains[train].name[..], number)
        );
        assert!(name.last_message < Some((train, number)), "twice or out of order: {train}.{number} at {ms}");
        let is_of_this_subscription = source.trains[train].ended_at.is_none_or(|at| at > self.subscribed_at);
        let is_first_since = is_of_this_subscription && std::mem::take(&mut name.has_ended_unseen);
        assert!(name.cursor < number || is_first_since, "numbers begin again unsaid: {train}.{number} at {ms}");
        assert!(!self.retired.contains(&train), "a message follows its train's end: {train}.{number} at {ms}");
        assert!(
            is_warned || message.age.as_millis() as u64 <= MOST_LAG_MS,
            "an old message is current: {train}.{number} at {ms}"
        );
        (name.last_message, name.cursor) = (Some((train, number)), number);
        self.delivered.insert((train, number));
        self.trains.insert(message.topic_id, train);
    }

    /// For each train, its first number that was published from this time on, is owed and has not been told, and the time of that.
    fn untold(&mut self, source: &Source, from: u64) -> Vec<(usize, u64, u64)> {
        let mut untold = Vec::new();
        for (id, train) in source.trains.iter().enumerate().filter(|it| !it.1.keeps_state()) {
            let settled = self.settled.get(&id).copied().filter(|_| from > 0).unwrap_or(0);
            let mut owed = train.published_at.range(settled + 1..).filter(|(n, at)| {
                **at >= from && self.owed.iter().any(|it| it.contains(at) && it.contains(&train.made_at[**n as usize]))
            });
            match owed.find(|&(&number, &at)| {
                !self.delivered.contains(&(id, number)) && !self.is_named((id, train), number, at)
            }) {
                Some((&number, &at)) => untold.push((id, number, at)),
                None => _ = self.settled.insert(id, train.published_at.last_key_value().map_or(0, |it| *it.0)),
            }
        }
        untold
    }

    /// A member that has been given up may go on publishing unheard, so an open notice can come before what it stands for.
    fn is_named(&self, (id, train): (usize, &Train), number: u64, published_at: u64) -> bool {
        let is_in_force = |it: &&Notice| it.dropped_at.is_none_or(|at| published_at < at);
        let notices = |name: &str| self.names.get(name).into_iter().flat_map(|it| &it.notices).filter(is_in_force);
        let made_at = train.made_at[number as usize];
        let names_it = |it: &Notice| match it.last {
            Some(last) => it.ms >= made_at && (it.first..=last).contains(&number),
            None if it.ms >= made_at => it.first <= number || self.delivered.range((id, 0)..(id, number)).count() == 0,
            None => it.first <= number && self.delivered.range((id, it.first)..(id, number)).count() == 0,
        };
        let lasts = |notice: &Notice| {
            notice.ms + LONGEST_CUT_MS >= published_at
                || self.outages.iter().any(|it| it.contains(&notice.ms) && it.contains(&published_at))
        };
        let is_unknown = || self.delivered.range((id, 0)..(id, number)).count() == 0;
        self.closed.iter().any(|it| it.contains(&published_at))
            || self.outages.first().is_some_and(|it| it.start <= self.owed[0].start && it.contains(&published_at))
            || notices(&train.name).any(names_it)
            || (notices(Loss::UNNAMED).any(lasts) && is_unknown())
    }
}
