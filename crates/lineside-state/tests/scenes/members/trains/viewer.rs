//! A watcher of the trains' state, whose updates and lookups are put to the oracle.

use std::collections::BTreeMap;

use lineside_merge::{MemberId, Position};
use lineside_oracle::{Item, Judge, Keys, Verdict, require};
use lineside_state::{Lapse, Origin, Pace, Update, WatchId};

use super::reader::{UNENTITLED, enforce, scale_of};
use super::source::{Picture, SCALE, Source, body_of, keys_of, name_of, origin_of};
use super::spoilt::Spoiler;
use crate::bus::{Bus, SHOWS_ALL};

#[derive(Debug, Default)]
pub struct Pane {
    pub keys: Picture,
    is_in_step: bool,
    is_stale: bool,
    /// How far the source had certainly got when the pane appeared.
    shown_from: Position,
}

pub struct Viewer {
    pub node: usize,
    pace: Pace,
    expected: &'static [&'static str],
    pub watch: WatchId,
    /// Until then it has no watch.
    resumes_at: Option<u64>,
    /// Until then its application reads only one update in each so many milliseconds.
    pub slow: (u64, u64),
    pub spoiler: Spoiler,
    pub panes: BTreeMap<String, Pane>,
    judge: Judge,
    /// Each `Stale`, `Unsynced` and loss.
    pub troubles: Vec<String>,
    pub alarms: Vec<String>,
    /// Its members tell lies, so they may be said to differ, and the story itself says what may be live.
    pub expects_disagreement: bool,
    /// Its own list has just taken this topic from every open member that it has met, so it deletes the keys.
    pub may_remove: Option<&'static str>,
    /// Its list denies this topic to every member that is open, so the topic has no keys until it is next in step.
    pub refuses: Option<&'static str>,
}

impl Pane {
    pub fn is_live(&self) -> bool {
        self.is_in_step && !self.is_stale
    }

    fn keys(&self) -> Keys {
        keys_of(self.keys.values().map(String::as_bytes))
    }
}

impl Viewer {
    pub fn start(bus: &mut Bus, pace: Pace, expected: &'static [&'static str]) -> Self {
        let node = bus.start_desk(pace);
        bus.desk(node).leave_unread();
        let (watch, judge) = (bus.watch(node, "s.>", expected), Judge::new(scale_of(bus), UNENTITLED));
        let (slow, spoiler, panes, troubles, alarms, expects_disagreement, may_remove, refuses) = Default::default();
        Self {
            resumes_at: None,
            node,
            pace,
            expected,
            watch,
            slow,
            spoiler,
            panes,
            judge,
            troubles,
            alarms,
            expects_disagreement,
            may_remove,
            refuses,
        }
    }

    /// Begins another watch. It ends this one so long before that, or else just after.
    pub fn watch_again(&mut self, bus: &mut Bus, pause_ms: Option<u64>) {
        let early = pause_ms.is_none().then(|| bus.watch(self.node, "s.>", self.expected));
        if self.resumes_at.is_none() {
            bus.unwatch(self.node, self.watch);
        }
        (self.watch, self.resumes_at) = (early.unwrap_or(self.watch), pause_ms.map(|it| bus.ms + it));
        (self.panes, self.judge) = (BTreeMap::new(), Judge::new(scale_of(bus), UNENTITLED));
    }

    /// Whether its watch is complete and fresh.
    pub fn is_sound(&self, bus: &Bus) -> bool {
        let status = bus.status(self.node, self.watch);
        status.is_complete && status.is_fresh
    }

    pub fn run(&mut self, bus: &mut Bus, source: &Source) {
        let (now, ms, is_slow) = (bus.now(), bus.ms, bus.ms < self.slow.0 && self.pace == Pace::Every);
        if bus.nodes[self.node].is_paused || (is_slow && !ms.is_multiple_of(self.slow.1)) {
            return;
        }
        if self.resumes_at.take_if(|at| *at <= ms).is_some() {
            self.watch = bus.watch(self.node, "s.>", self.expected);
        }
        let desk = bus.desk(self.node);
        desk.watches.take_events(now, &mut desk.subscriber, usize::MAX);
        // A screen is painted every 5 ms.
        if self.pace == Pace::Latest && ms.is_multiple_of(5) {
            desk.watches.gather(now, &desk.subscriber);
        }
        let mut left = if is_slow { 1 } else { usize::MAX };
        loop {
            desk.watches.check_freshness(now, &desk.subscriber);
            let is_notice = |it: &Update<'_>| matches!(it, Update::Stale { .. } | Update::Fresh { .. });
            let Some(update) = desk.watches.updates().next().filter(|it| left > 0 || is_notice(it)) else { break };
            left -= usize::from(!is_notice(&update));
            SHOWS_ALL.then(|| println!("{ms} desk {} {update:?}", self.node));
            if !self.spoiler.hides(&update) {
                enforce(self.take(ms, update, source), self.node, ms);
            }
            desk.watches.consume_updates(1);
        }
        if ms.is_multiple_of(10) && !self.expects_disagreement && self.resumes_at.is_none() {
            enforce(self.look(bus, source), self.node, ms);
        }
    }

    /// Once all is well again. A train that has no keys yet need not be shown.
    pub fn assert_has_all(&self, bus: &Bus, source: &Source) {
        let node = self.node;
        assert!(self.panes.values().all(Pane::is_live), "NeverInStep: desk {node} has {:?} for good", self.panes);
        for name in SCALE.matching("s") {
            let (topic, truth) = (SCALE.names[name], source.truth.picture(name, source.truth.top()));
            let shown = self.panes.get(topic).map(Pane::keys);
            assert_eq!(shown.unwrap_or_default(), truth, "WrongPicture: desk {node} ends without the last of {topic}");
            assert!(shown.is_none() || source.running(topic).is_some(), "Memory: desk {node} still shows {topic}");
        }
        assert!(self.is_sound(bus), "NeedlessBehind: desk {node} has {:?} for good", bus.status(node, self.watch));
    }

    /// What is called live, and what a sound watch lacks, is what the source has lately had.
    fn look(&self, bus: &Bus, source: &Source) -> Verdict {
        let (desk, truth) = (bus.nodes[self.node].desk.as_ref().unwrap(), &source.truth);
        let lately = truth.top_at(bus.ms.saturating_sub(SCALE.stale_after));
        for (topic, pane) in self.panes.iter().filter(|it| it.1.is_live()) {
            require!(truth.had_since(name_of(topic), pane.keys(), lately), OldButCurrent, topic, pane);
        }
        let entries = Vec::from_iter(desk.watches.entries(bus.now(), &desk.subscriber, ">"));
        let mut speaks_for_feed = None;
        for name in SCALE.matching("s").filter(|&it| truth.has_events(it)) {
            let own = entries.iter().filter(|it| it.topic == SCALE.names[name]);
            if !truth.had_since(name, keys_of(own.clone().map(|it| it.value)), lately) {
                require!(own.clone().all(|it| !it.is_live), OldButCurrent, Vec::from_iter(own));
                // A watch that names nobody speaks only for the publishers that have a stream in it.
                let is_sound = *speaks_for_feed.get_or_insert_with(|| {
                    self.is_sound(bus) && !bus.status(self.node, self.watch).publishers.is_empty()
                });
                require!(
                    !is_sound || self.refuses == Some(SCALE.names[name]),
                    WrongPicture,
                    "a sound watch",
                    SCALE.names[name],
                    Vec::from_iter(own)
                );
            }
        }
        Ok(())
    }

    fn take(&mut self, ms: u64, update: Update<'_>, source: &Source) -> Verdict {
        let truth = &source.truth;
        if let Update::Put { origin, .. } | Update::InStep { origin, .. } | Update::Stale { origin } = update {
            let shown_from = truth.top_at(ms.saturating_sub(SCALE.stale_after));
            self.panes.entry(origin.topic.into()).or_insert_with(|| Pane { shown_from, ..Pane::default() });
        }
        match update {
            Update::Put { origin, key, value, seq } => {
                let is_whole = self.pace == Pace::Every && self.pane(origin).is_in_step;
                require!(seq.is_some() == is_whole, SilentGap, update);
                self.pane(origin).keys.insert(key.into(), String::from_utf8_lossy(value).into());
                if let Some(seq) = seq {
                    let (name, position) = (name_of(origin.topic), Position::new(origin.epoch.0, seq.0));
                    self.judge.accounts.run = self.judge.accounts.names[name].told.run;
                    let body = Some(body_of(origin_of(value)));
                    self.judge.read(truth, Item::Delivered { name, position, body, member: MemberId(0) })?;
                }
            }
            Update::Delete { origin, key, seq } => {
                require!(seq.is_none(), MadeUp, update);
                self.pane(origin).keys.remove(key);
            }
            Update::InStep { origin, seq } => {
                self.refuses.take_if(|it| *it == origin.topic);
                let was_in_step = std::mem::replace(&mut self.pane(origin).is_in_step, true);
                require!(!was_in_step || self.pace == Pace::Latest, SilentGap, update);
                let (keys, name) = (self.pane(origin).keys(), name_of(origin.topic));
                // A plain publisher that has taken the feed's name has numbers of its own.
                if origin.epoch.0 <= truth.top().run {
                    self.judge.take_picture(truth, name, Position::new(origin.epoch.0, seq.0), keys)?;
                }
            }
            Update::OutOfDate { origin, cause } => {
                let (name, pace, pane) = (name_of(origin.topic), self.pace, self.pane(origin));
                pane.is_in_step = false;
                if cause != Lapse::Retired {
                    self.troubles.push(format!("{} {cause:?} at {ms}", origin.topic));
                } else if pace == Pace::Every {
                    let next = truth.between(name, self.judge.accounts.names[name].told, truth.top()).next();
                    require!(next.is_some_and(|it| truth.body(name, it) == Some(None)), SilentGap, update, next);
                }
            }
            Update::Removed { origin } => {
                let name = name_of(origin.topic);
                let pane = self.panes.remove(origin.topic).unwrap();
                if self.may_remove.take_if(|it| *it == origin.topic).is_some() {
                    return Ok(());
                }
                // It stands for the end of a train, so no later picture may be from before that. A train with no event
                // yet is shown only while some member has declared it.
                let told = &mut self.judge.accounts.names[name].told;
                let mut ends = source.trains.iter().filter(|it| it.name == origin.topic).filter_map(|it| it.end);
                let end = ends.find(|&end| end >= pane.shown_from.min(*told));
                let is_over =
                    end.is_some() || source.running(origin.topic).is_none_or(|it| source.trains[it].last() == 0);
                require!(is_over && truth.had_since(name, Keys::default(), *told), WrongPicture, update);
                *told = end.unwrap_or_default().max(*told);
            }
            Update::Stale { origin } => {
                assert!(!std::mem::replace(&mut self.pane(origin).is_stale, true), "stale twice at {ms}");
                self.troubles.push(format!("{} stale at {ms}", origin.topic));
            }
            Update::Fresh { origin } => assert!(std::mem::take(&mut self.pane(origin).is_stale), "fresh twice at {ms}"),
            Update::Unsynced { .. } => self.troubles.push(format!("unsynced at {ms}")),
            // Any publisher's watch is incomplete for a moment if a heartbeat overtakes the name of a new topic.
            Update::Synced { .. } => {
                self.troubles.retain(|it| (ms - 5..=ms).all(|at| *it != format!("unsynced at {at}")));
            }
            Update::MemberDiffers { topic, .. } => {
                self.troubles.push(format!("{topic} differs at {ms}"));
                require!(self.expects_disagreement, FalseDisagreement, update);
            }
            Update::MemberLost { member, .. } => self.alarms.push(format!("{member} lost")),
            Update::MemberBack { member, .. } => self.alarms.push(format!("{member} back")),
            _ => {}
        }
        Ok(())
    }

    fn pane(&mut self, origin: Origin<'_>) -> &mut Pane {
        self.panes.entry(origin.topic.into()).or_default()
    }
}
