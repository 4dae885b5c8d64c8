//! Holds each event, each screen and the end of a world against what was published and when.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use lineside_proto::{Cause, Event, Loss, topic};

use super::world::{Life, Sent, Subscription, World};
use super::{NEVER, TOPICS, WINDOW};
use crate::harness::ms;
use crate::harness::story::payload;

#[derive(Default)]
struct Account {
    /// The messages that were delivered or named.
    told: BTreeSet<u64>,
    /// Those that were named while another topic of the stream had been subscribed to, and perhaps for its sake alone.
    named_for_others: BTreeSet<u64>,
    last: u64,
    open_from: Option<u64>,
    was_left_open: bool,
    /// Each notice for a dropped topic: its topic unless the stream has no other, its first number, and when it came.
    drops: Vec<(Option<String>, u64, Duration)>,
    /// No message before this can still be waited for.
    checked: usize,
}

#[derive(Default)]
pub struct Acquaintance {
    is_announced: bool,
    announced_at: Duration,
    is_closed: bool,
    is_silent: bool,
    is_twin: bool,
    is_left_open: bool,
    is_left_unnamed: bool,
    has_successor: bool,
    streams: BTreeMap<String, Account>,
}

impl Subscription {
    fn is_owed(&self, sent: &Sent) -> bool {
        topic::matches(self.pattern, sent.topic) && self.since <= sent.at && sent.at + ms(250) <= self.until
    }

    /// A rewind is owed what stayed in the window for 250 ms after the call, if its publisher was still there then.
    /// One that has been taken for dead is there only until it closes.
    fn is_owed_or_rewound(&self, life: &Life, known: Option<&Acquaintance>, sent: &Sent) -> bool {
        let is_given_up = known.is_some_and(|it| (it.is_left_open || it.is_left_unnamed) && !it.is_closed);
        let gone_at = if is_given_up { life.died.min(life.closed) } else { life.died };
        let reach = self.rewind.min(WINDOW - ms(255));
        let is_rewound = self.since <= sent.at + reach && self.since < gone_at;
        topic::matches(self.pattern, sent.topic)
            && sent.at + ms(250) <= self.until
            && (self.since <= sent.at || is_rewound)
    }
}

impl Acquaintance {
    /// It was only unheard, and owes all that it owed before.
    fn take_back_open_notices(&mut self) {
        (self.is_left_open, self.is_left_unnamed) = (false, false);
        self.streams.values_mut().for_each(|it| (it.open_from, it.checked) = (None, 0));
    }

    /// Whether a message was named because this subscription had ended. That tells no later subscription anything.
    fn has_named_for(&self, ended: &Subscription, (stream, seq): (&str, u64), sent: &Sent) -> bool {
        let mut drops = self.streams.get(stream).into_iter().flat_map(|it| &it.drops);
        drops.any(|(topic, first, at)| {
            topic.as_ref().is_none_or(|it| it == sent.topic) && *first <= seq && ended.until <= *at
        })
    }

    fn has_told(&self, stream: &str, seq: u64) -> bool {
        self.streams.get(stream).is_some_and(|it| it.told.contains(&seq) || it.open_from.is_some_and(|at| at <= seq))
    }
}

impl World {
    pub fn take(&mut self, index: usize, event: Event<'_>) {
        let source = match event {
            Event::Message(it) => it.source,
            Event::Loss(it) => it.source,
            Event::NewEpoch(it) | Event::Silent(it) | Event::Back(it) | Event::Closed(it) => it,
            Event::NameConflict(it) => it,
            other => {
                self.trace(format_args!("  desk {index}: {other:?}"));
                match other {
                    Event::Behind(it) => _ = self.desk_mut(index).behind.insert(it.topic.to_owned()),
                    Event::Current(it) => _ = self.desk_mut(index).behind.remove(it.topic),
                    Event::Blackout(length) => self.take_blackout(index, length),
                    _ => {}
                }
                return;
            }
        };
        let (from, now) = (self.epochs[&source.epoch], self.now);
        let what = match event {
            Event::Message(it) => format!("{} {}", it.topic, it.seq),
            Event::Loss(it) => format!("Loss {} {}..{:?} {:?}", it.stream, it.first, it.last.map(|it| it.0), it.cause),
            other => format!("{other:?}").split('(').next().unwrap().to_owned(),
        };
        let case = format!("desk {index} from {from}: {what}");
        self.trace(format_args!("  {case}"));
        let mut found = Vec::new();
        let (life, desk) = (self.life(from), self.desk(index));
        let known = desk.lives.get(&from);
        let is_announced = known.is_some_and(|it| it.is_announced);
        let is_forgone = matches!(event, Event::Loss(it) if it.cause != Cause::Expired);
        let is_misplaced = !is_forgone && is_announced == matches!(event, Event::NewEpoch(_));
        // Only a rewind that came after the close can bring anything after Closed, and only a notice.
        let is_rewound =
            is_forgone && desk.subscriptions.iter().any(|it| it.since >= life.closed && !it.rewind.is_zero());
        if is_misplaced || (known.is_some_and(|it| it.is_closed) && !is_rewound) {
            return self.breach("outside its epoch", case);
        }
        let range = match event {
            Event::Message(it) => Some((it.stream, it.seq.0, it.seq.0)),
            Event::Loss(it) => it.last.map(|last| (it.stream, it.first.0, last.0)),
            _ => None,
        };
        if let Some((stream, first, last)) = range {
            let Some(sent) = life.streams.get(stream).and_then(|it| it.get(last as usize - 1)) else {
                return self.breach("never published", case);
            };
            let account = known.and_then(|it| it.streams.get(stream));
            if matches!(event, Event::Loss(it) if it.cause == Cause::Overtaken) {
                let is_passed = account.is_some_and(|it| it.last > last || it.was_left_open);
                let is_new = account.is_some_and(|it| it.told.range(first..=last).next().is_none());
                if !is_passed || !is_new || desk.subscriptions.iter().all(|it| it.rewind.is_zero()) {
                    found.push("false Overtaken");
                }
            } else if first > last || account.is_some_and(|it| it.last >= first) {
                found.push("out of order");
            }
            if matches!(event, Event::Message(_)) && known.is_some_and(|it| it.has_successor && !it.is_twin) {
                found.push("epochs mixed");
            }
            match event {
                Event::Message(it) => {
                    if it.topic != sent.topic
                        || it.payload != payload(self.processes[from].node, sent.topic, last, sent.bytes)
                    {
                        found.push("wrong bytes");
                    }
                    if it.age + (now - sent.at) / 2000 < now - sent.at {
                        found.push("age too young");
                    }
                    let is_near = |it: &Subscription| topic::matches(it.pattern, sent.topic) && sent.at <= it.until;
                    if !desk.subscriptions.iter().any(is_near) {
                        found.push("message newer than its drop");
                    }
                    if !desk.subscriptions.iter().any(|it| is_near(it) && now <= it.until) {
                        found.push("message after its drop");
                    }
                    let reaches = |it: &Subscription| is_near(it) && it.since <= sent.at + it.rewind + ms(100);
                    if !desk.subscriptions.iter().any(reaches) {
                        found.push("message that nobody asked for");
                    }
                }
                Event::Loss(it) if it.cause == Cause::Overtaken => {}
                Event::Loss(it) if it.cause == Cause::Expired && now - sent.at < WINDOW - ms(1) => {
                    found.push("early expiry")
                }
                Event::Loss(it)
                    if it.cause == Cause::PublisherGone && !is_announced && self.had_no_turn(index, life) =>
                {
                    found.push("note: a life that was mute until its successor began is only named")
                }
                _ => {
                    let named = &life.streams[stream][first as usize - 1..last as usize];
                    let is_owed =
                        |sent: &&Sent| desk.subscriptions.iter().any(|it| it.until == NEVER && it.is_owed(sent));
                    if named
                        .iter()
                        .rfind(is_owed)
                        .is_some_and(|it| self.was_ever_calm([index, from], it.at, it.at + WINDOW))
                    {
                        // What a desk behind a tunnel fetches comes out of the budget.
                        let is_rationed = self.tunnelled == Some(index) && self.settings.unicast_budget < 1 << 20;
                        found.push(if is_rationed {
                            "note: lost under a budget of 100 KB a second"
                        } else {
                            "lost with time to fetch it"
                        });
                    }
                }
            }
        }
        let well_since =
            (desk.well_since.max(self.calm_since)).max(self.processes[from].resumed).max(self.processes[index].resumed);
        let is_later = |other: &Life| other.name == life.name && other.born > life.died.min(life.closed + ms(59));
        let is_replaced = self.epochs.values().any(|&it| is_later(self.life(it)));
        // The messages of one that lingers cannot be delivered after its Closed, nor begin after its successor's.
        let is_past = is_rewound && known.is_some_and(|it| it.is_left_open || it.is_left_unnamed);
        let has_no_turn = known.is_some_and(|it| it.is_closed) || (is_replaced && (!is_announced || is_past));
        let is_well = self.processes[from].is_running && now > well_since + ms(1000);
        match event {
            Event::Silent(_) if is_well => found.push("false Silent"),
            Event::Loss(it) if it.cause == Cause::PublisherGone && is_well && !has_no_turn => {
                found.push("false PublisherGone")
            }
            Event::Loss(it) if it.cause == Cause::Unsubscribed => {
                let selects = |ended: &&Subscription| topic::matches(ended.pattern, it.topic.unwrap_or(it.stream));
                let ended = || desk.subscriptions.iter().filter(selects).filter(|it| it.until <= now);
                let was_behind = |it: &Subscription| {
                    it.ended_behind
                        || it.until <= well_since + ms(1000)
                        || (!it.rewind.is_zero() && it.until <= it.since + ms(1000))
                };
                let may_be_behind = !self.processes[from].is_running || !is_announced || ended().any(was_behind);
                if it.last.is_some() || ended().next().is_none() || !may_be_behind {
                    found.push("false Unsubscribed");
                }
            }
            Event::Loss(it) if it.cause == Cause::Overdue => {
                let is_calm = is_well && now > well_since + WINDOW && !is_replaced;
                if it.last.is_some() || now < life.born + WINDOW || is_calm {
                    found.push("false Overdue");
                }
            }
            Event::Closed(_) if life.closed == NEVER => found.push("false Closed"),
            Event::NameConflict(_) => {
                let overlaps = |other: &Life| other.born < life.died && life.born < other.died;
                let others = self.epochs.values().filter(|&&it| it != from).map(|&it| self.life(it));
                if !others.filter(|it| it.name == life.name).any(overlaps) {
                    found.push("false NameConflict");
                }
            }
            Event::NewEpoch(_)
                if desk.lives.iter().any(|(&it, known)| known.is_announced && is_later(self.life(it))) =>
            {
                found.push("an earlier epoch is announced after a later");
            }
            _ => {}
        }
        let is_earlier = |other: &Life| other.name == life.name && other.died <= life.born;
        let earlier = Vec::from_iter(desk.lives.keys().copied().filter(|&it| it != from && is_earlier(self.life(it))));
        found.into_iter().for_each(|rule| self.breach(rule, case.clone()));

        let named = range.filter(|_| matches!(event, Event::Loss(_)));
        let named_for_others = Vec::from_iter(named.into_iter().flat_map(|(stream, first, last)| {
            let (sent, subscriptions) = (&self.life(from).streams[stream], &self.desk(index).subscriptions);
            let is_wanted = move |topic| subscriptions.iter().any(|it| topic::matches(it.pattern, topic));
            (first..=last).filter(move |&seq| {
                TOPICS
                    .iter()
                    .any(|&(topic, of)| of == stream && topic != sent[seq as usize - 1].topic && is_wanted(topic))
            })
        }));
        let desk = self.desk_mut(index);
        if matches!(event, Event::NewEpoch(_)) {
            earlier.iter().for_each(|it| desk.lives.get_mut(it).unwrap().has_successor = true);
        }
        let known = desk.lives.entry(from).or_default();
        if matches!(event, Event::Back(_)) || (known.is_left_unnamed && matches!(event, Event::Message(_))) {
            if known.is_silent && matches!(event, Event::Message(_)) {
                // Its streams' own notices stand until it is back.
                known.is_left_unnamed = false;
                known.streams.values_mut().for_each(|it| it.checked = 0);
            } else {
                known.take_back_open_notices();
            }
        }
        if let Some((stream, first, last)) = range {
            let account = known.streams.entry(stream.to_owned()).or_default();
            account.told.extend(first..=last);
            account.named_for_others.extend(named_for_others);
            account.last = account.last.max(last);
        }
        match event {
            // It gives nothing up, so all that was owed must still be told.
            Event::Loss(it) if it.cause == Cause::Overdue => {}
            Event::Loss(it) if it.stream == Loss::UNNAMED => known.is_left_unnamed = true,
            Event::Loss(it) if it.cause == Cause::Unsubscribed => {
                let account = known.streams.entry(it.stream.to_owned()).or_default();
                account.drops.push((it.topic.map(str::to_owned), it.first.0, now));
            }
            Event::Loss(it) if it.last.is_none() => {
                known.is_left_open = true;
                let account = known.streams.entry(it.stream.to_owned()).or_default();
                account.was_left_open = true;
                account.open_from = Some(account.open_from.unwrap_or(u64::MAX).min(it.first.0));
            }
            Event::Silent(_) | Event::Back(_) => known.is_silent = matches!(event, Event::Silent(_)),
            Event::NewEpoch(_) => (known.is_announced, known.announced_at) = (true, now),
            Event::Closed(_) => known.is_closed = true,
            Event::NameConflict(_) => known.is_twin = true,
            _ => {}
        }
    }

    /// It ends at a birth, and no life that the desk was told of can have been calmly heard in it.
    fn take_blackout(&mut self, index: usize, length: Duration) {
        let is_unheard_before = |end: Duration| {
            let mut announced = self.desk(index).lives.iter().filter(|(_, known)| known.is_announced);
            announced.all(|(&it, _)| {
                !self.was_ever_calm([index, it], self.life(it).born.max(end.saturating_sub(length)), end)
            })
        };
        if length < ms(500) || !self.epochs.values().any(|&it| is_unheard_before(self.life(it).born)) {
            self.breach("false Blackout", format!("desk {index}: {length:?}"));
        }
        let now = self.now;
        self.desk_mut(index).blackouts.push((now, length));
    }

    /// For how long the desk had been subscribed with no publisher alive, when this life was born.
    fn emptiness_before(&self, index: usize, life: &Life) -> Duration {
        let earlier = self.epochs.values().map(|&it| self.life(it)).filter(|it| it.born < life.born);
        let held = self.desk(index).subscriptions.iter().filter(|it| it.until > life.born).map(|it| it.since).min();
        life.born.saturating_sub(earlier.map(|it| it.died).fold(held.unwrap_or(NEVER), Duration::max))
    }

    /// No topic may pass for current while it lacks an old message, and no gap may hold a stream for long.
    pub fn check_screen(&mut self, index: usize) {
        let (now, mut found, mut progress) = (self.now, Vec::new(), Vec::new());
        let desk = self.desk(index);
        let well_since = desk.well_since.max(self.processes[index].resumed);
        for (&from, known) in desk.lives.iter().filter(|(_, it)| !it.is_closed && !it.has_successor) {
            for (&stream, sent) in &self.life(from).streams {
                let checked = known.streams.get(stream).map_or(0, |it| it.checked);
                let lacks = |(seq, sent): &(u64, &Sent)| {
                    let is_owed = desk.subscriptions.iter().any(|it| it.until == NEVER && it.is_owed(sent));
                    is_owed && !known.has_told(stream, *seq)
                };
                let old = (1..).zip(sent).skip(checked).take_while(|(_, it)| now - it.at > ms(260));
                let Some((seq, first)) = old.clone().find(lacks) else {
                    progress.push((from, stream, checked + old.count()));
                    continue;
                };
                progress.push((from, stream, seq as usize - 1));
                let case = format!("desk {index} lacks {} {seq} of {from}, {:?} old", first.topic, now - first.at);
                // The notice for ">" covers the topics of which nothing has been told.
                let mut earlier = (1..seq).zip(sent).filter(|(_, it)| it.topic == first.topic);
                let is_for_others =
                    |seq| known.streams.get(stream).is_some_and(|it| it.named_for_others.contains(&seq));
                let is_covered = known.is_left_unnamed
                    && !earlier.any(|(seq, _)| known.has_told(stream, seq) && !is_for_others(seq));
                if !is_covered && !desk.behind.contains(first.topic) && !desk.behind.contains(Loss::UNNAMED) {
                    found.push(("no Behind", case.clone()));
                }
                let since = (first.at + WINDOW).max(well_since).max(self.processes[from].resumed);
                if self.processes[from].is_running && now > since.max(self.calm_since) + ms(1000) {
                    found.push(("stall", case));
                }
            }
        }
        found.into_iter().for_each(|(rule, case)| self.breach(rule, case));
        for (from, stream, checked) in progress {
            let streams = &mut self.desk_mut(index).lives.get_mut(&from).unwrap().streams;
            streams.entry(stream.to_owned()).or_default().checked = checked;
        }
    }

    /// After a long calm, everything that was owed has been delivered or named.
    pub fn check_end(&mut self, index: usize) {
        let (desk, mut found) = (self.desk(index), Vec::new());
        let mut has_lost_life = false;
        for &from in self.epochs.values() {
            let (life, known) = (self.life(from), desk.lives.get(&from));
            let is_alive = life.died == NEVER;
            has_lost_life |= !is_alive && known.is_none_or(|it| !it.is_closed && !it.is_left_open);
            if is_alive && known.is_some_and(|it| it.is_silent) {
                found.push(("Silent for good", format!("desk {index}, life {from}")));
            }
            let empty_for = self.emptiness_before(index, life).saturating_sub(ms(10));
            let is_told = desk.blackouts.iter().any(|&(at, length)| at > life.born && length >= empty_for);
            if known.is_some_and(|it| it.is_announced) && empty_for > ms(500) && !is_told {
                found.push(("no Blackout", format!("desk {index}, before life {from}")));
            }
            let has_heir =
                self.epochs.values().any(|&it| self.life(it).name == life.name && self.life(it).died == NEVER);
            for (&stream, sent) in &life.streams {
                let lacks = |(seq, sent): &(u64, &Sent)| {
                    desk.subscriptions.iter().any(|it| {
                        it.is_owed_or_rewound(life, known, sent)
                            && !known.is_some_and(|known| known.has_named_for(it, (stream, *seq), sent))
                    }) && !known.is_some_and(|it| it.has_told(stream, *seq))
                };
                let Some((seq, first)) = (1..).zip(sent).find(lacks) else { continue };
                let account = known.and_then(|it| it.streams.get(stream));
                let is_wanted =
                    desk.subscriptions.iter().any(|it| it.until == NEVER && it.is_owed_or_rewound(life, known, first));
                let is_passed = account.is_some_and(|it| it.last > seq || it.open_from.is_some());
                let rule = match known {
                    _ if is_passed && is_wanted => "gap in the middle of a stream",
                    _ if is_passed => "gap in the middle of a stream, of a dropped topic",
                    _ if is_alive && is_wanted => "gap at the end of a live stream",
                    _ if is_alive => "gap at the end of a live stream, of a dropped topic",
                    None if self.was_ever_calm([index, from], life.born, NEVER) => "a dead epoch is never told",
                    // Nothing of it need have reached the desk.
                    None => "note: a life within a fault is never told",
                    Some(it) if it.is_left_unnamed => continue,
                    Some(it) if it.is_closed && is_wanted => "gap before Closed",
                    Some(it) if it.is_closed => "gap before Closed, of a dropped topic",
                    Some(it) if it.is_left_open || it.has_successor => "an ended epoch has a stream with no notice",
                    Some(it) if it.is_silent && has_heir && it.is_twin => "a dead twin never ends",
                    Some(it) if it.is_silent && has_heir => "an ended epoch has a stream with no notice",
                    Some(_) => "a dead epoch is neither ended nor silent",
                };
                found.push((rule, format!("desk {index} lacks {} {seq} of {from}, from {:?}", first.topic, first.at)));
            }
        }
        if !desk.behind.is_empty() && !has_lost_life && desk.lives.values().all(|it| !it.is_twin) {
            found.push(("Behind for good", format!("desk {index}: {:?}", desk.behind)));
        }
        if desk.subscriber.counters().held_bytes > 0 && !has_lost_life {
            found.push(("hold never empties", format!("desk {index}")));
        }
        found.into_iter().for_each(|(rule, case)| self.breach(rule, case));
    }

    /// Whether a desk announced its successor before it could answer anybody. Its messages would now mix into that.
    fn had_no_turn(&self, index: usize, life: &Life) -> bool {
        let could_knock = life.answers_knocks && self.remote == Some(index);
        !could_knock
            && self.desk(index).lives.iter().any(|(&other, known)| {
                let is_later = self.life(other).name == life.name && self.life(other).born > life.closed;
                is_later && known.is_announced && known.announced_at < life.mute_until
            })
    }

    /// Whether nothing was wrong with a desk and a life for a good while, at some time between these two.
    fn was_ever_calm(&self, pair: [usize; 2], at: Duration, until: Duration) -> bool {
        let troubles = Vec::from_iter(self.troubles.iter().filter(|it| it.2.is_none_or(|it| pair.contains(&it))));
        let starts = troubles.iter().map(|it| it.1).filter(|&end| end > at).chain([at]);
        starts.map(|start| (start, start + ms(1200))).any(|(start, end)| {
            end <= until.min(self.life(pair[1]).died) && troubles.iter().all(|it| it.1 <= start || it.0 >= end)
        })
    }
}
