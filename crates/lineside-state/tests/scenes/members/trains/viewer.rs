//! A watcher of the trains' state, whose every update and lookup is held against the source.

use std::collections::BTreeMap;

use lineside_proto::Epoch;
use lineside_state::{Lapse, Origin, Pace, Update, WatchId};

use super::reader::MOST_LAG_MS;
use super::source::{Picture, Source, WITHIN_MS, origin_of, picture};
use crate::bus::{Bus, SHOWS_ALL};

/// A member may trail its source by this much, and then hang within its pledge.
pub const MOST_SKEW_MS: u64 = 120;
const OLDEST_LIVE_MS: u64 = MOST_LAG_MS + WITHIN_MS + MOST_SKEW_MS;

#[derive(Debug, Default)]
pub struct Pane {
    pub keys: Picture,
    number: u64,
    is_in_step: bool,
    is_stale: bool,
}

pub struct Viewer {
    pub node: usize,
    pace: Pace,
    pub watch: WatchId,
    /// Until then its application reads only one update in each so many milliseconds.
    pub slow: (u64, u64),
    pub panes: BTreeMap<String, Pane>,
    /// By name, the epoch, train and number of the last picture.
    latest: BTreeMap<String, (Epoch, usize, u64)>,
    /// The source has begun its numbers again, or every member has closed.
    pub may_go_back: bool,
    /// Each `Stale`, `Unsynced` and loss.
    pub troubles: Vec<String>,
    pub alarms: Vec<String>,
}

impl Pane {
    pub fn is_live(&self) -> bool {
        self.is_in_step && !self.is_stale
    }
}

/// The train and number of a picture that has keys.
fn place_of(keys: &Picture) -> Option<(usize, u64)> {
    keys.values().map(|it| origin_of(it.as_bytes())).max()
}

fn assert_recent(keys: &Picture, ms: u64, source: &Source) {
    let left_at = place_of(keys).and_then(|(train, number)| source.trains[train].left_at(number));
    assert!(left_at.is_none_or(|at| ms <= at + OLDEST_LIVE_MS), "an old picture is live: {keys:?} at {ms}");
}

impl Viewer {
    pub fn start(bus: &mut Bus, pace: Pace, expected: &[&str]) -> Self {
        let node = bus.start_desk(pace);
        bus.desk(node).leave_unread();
        let (slow, panes, latest, may_go_back, troubles, alarms) = Default::default();
        Self { node, pace, watch: bus.watch(node, "s.>", expected), slow, panes, latest, may_go_back, troubles, alarms }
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
        let desk = bus.desk(self.node);
        desk.watches.take_events(now, &mut desk.subscriber, usize::MAX);
        if self.pace == Pace::Latest {
            desk.watches.gather(now, &desk.subscriber);
        }
        let mut left = if is_slow { 1 } else { usize::MAX };
        loop {
            desk.watches.check_freshness(now, &desk.subscriber);
            let is_notice = |it: &Update<'_>| matches!(it, Update::Stale { .. } | Update::Fresh { .. });
            let Some(update) = desk.watches.updates().next().filter(|it| left > 0 || is_notice(it)) else { break };
            left -= usize::from(!is_notice(&update));
            self.take(ms, update, source);
            desk.watches.consume_updates(1);
        }
        if ms.is_multiple_of(10) {
            self.panes.values().filter(|it| it.is_live()).for_each(|it| assert_recent(&it.keys, ms, source));
            self.judge_lookups(bus, source);
        }
    }

    /// Once all is well again.
    pub fn assert_has_all(&self, bus: &Bus, source: &Source) {
        let running = source.trains.iter().enumerate().filter(|(_, it)| it.keeps_state() && it.ended_at.is_none());
        let truth = BTreeMap::from_iter(running.map(|(id, it)| (&it.name, (picture(id, it.last()), true))));
        let shown = BTreeMap::from_iter(self.panes.iter().map(|(name, it)| (name, (it.keys.clone(), it.is_live()))));
        // A stale picture breaks the lesser rule, so long as every live one is right.
        let is_right_if_live = shown.iter().all(|(name, it)| !it.1 || truth.get(name) == Some(it));
        assert!(!is_right_if_live || shown.values().all(|it| it.1), "behind for good: {shown:?}");
        assert_eq!(shown, truth, "the last picture is wrong");
        assert!(self.is_sound(bus), "unsound for good: {:?}", bus.status(self.node, self.watch));
    }

    fn judge_lookups(&self, bus: &Bus, source: &Source) {
        let (desk, mut live) = (bus.nodes[self.node].desk.as_ref().unwrap(), BTreeMap::<&str, Picture>::new());
        for entry in desk.watches.entries(bus.now(), &desk.subscriber, ">").filter(|it| it.is_live) {
            live.entry(entry.topic).or_default().insert(entry.key.into(), String::from_utf8_lossy(entry.value).into());
        }
        live.values().filter(|it| it.len() == 3).for_each(|keys| assert_recent(keys, bus.ms, source));
        let mut running = source.trains.iter().filter(|it| it.keeps_state() && it.ended_at.is_none());
        let missing = running.find(|it| {
            it.left_at(0).is_some_and(|at| at + OLDEST_LIVE_MS < bus.ms) && !live.contains_key(&it.name[..])
        });
        // A watch that names nobody speaks only for the publishers that have a stream in it.
        assert!(
            missing.is_none() || bus.status(self.node, self.watch).publishers.is_empty() || !self.is_sound(bus),
            "sound without a train: {} at {}",
            missing.unwrap().name,
            bus.ms
        );
    }

    fn take(&mut self, ms: u64, update: Update<'_>, source: &Source) {
        if *SHOWS_ALL {
            println!("{ms} desk {} {update:?}", self.node);
        }
        match update {
            Update::Put { origin, key, value, seq } => {
                let is_whole = self.pace == Pace::Every && self.pane(origin).is_in_step;
                let pane = self.pane(origin);
                assert_eq!(
                    seq.map(|it| it.0),
                    is_whole.then_some(pane.number + 1),
                    "a change is skipped unsaid at {ms}"
                );
                pane.keys.insert(key.into(), String::from_utf8_lossy(value).into());
                seq.into_iter().for_each(|seq| self.arrive(ms, origin, seq.0));
            }
            Update::Delete { origin, key, .. } => _ = self.pane(origin).keys.remove(key),
            Update::InStep { origin, seq } => {
                let was_in_step = std::mem::replace(&mut self.pane(origin).is_in_step, true);
                assert!(!was_in_step || self.pace == Pace::Latest, "a change is skipped unsaid at {ms}");
                self.arrive(ms, origin, seq.0);
            }
            Update::OutOfDate { origin, cause } => {
                self.pane(origin).is_in_step = false;
                if cause != Lapse::Retired {
                    self.troubles.push(format!("{} {cause:?} at {ms}", origin.topic));
                } else if let Some((train, number)) =
                    place_of(&self.pane(origin).keys).filter(|_| self.pace == Pace::Every)
                {
                    assert_eq!(
                        number,
                        source.trains[train].last(),
                        "retired without its last changes: {train} at {ms}"
                    );
                }
            }
            Update::Removed { origin } => {
                let pane = self.panes.remove(origin.topic).unwrap();
                if let Some(&(_, train, _)) = self.latest.get(origin.topic).filter(|_| pane.number > 0) {
                    assert!(source.trains[train].ended_at.is_some(), "a running train is removed: {train} at {ms}");
                }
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
            Update::MemberDiffers { topic, .. } => self.troubles.push(format!("{topic} differs at {ms}")),
            Update::MemberLost { member, .. } => self.alarms.push(format!("{member} lost")),
            Update::MemberBack { member, .. } => self.alarms.push(format!("{member} back")),
            _ => {}
        }
    }

    fn pane(&mut self, origin: Origin<'_>) -> &mut Pane {
        self.panes.entry(origin.topic.into()).or_default()
    }

    /// A pane is said to be the source's picture at this number.
    fn arrive(&mut self, ms: u64, origin: Origin<'_>, number: u64) {
        let pane = self.pane(origin);
        pane.number = number;
        let Some((train, _)) = place_of(&pane.keys) else { return };
        assert_eq!(pane.keys, picture(train, number), "a picture that never was, at {ms}");
        if let Some((epoch, was, at)) = self.latest.insert(origin.topic.into(), (origin.epoch, train, number)) {
            assert!(
                (was, at) <= (train, number) || (self.may_go_back && epoch != origin.epoch),
                "a picture goes back: {train}.{number} at {ms}"
            );
        }
    }
}
