//! Holds what a desk got of a replay against the recording. It reads the JSON by itself, and knows nothing of scripts.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::time::Duration;

use anyhow::{Result, ensure};
use serde_json::Value;

use super::history::FEED;

/// Times at which the recorder has been told nothing for a while, and will not be for a while yet.
pub fn quiet_moments(recorded: &str) -> Vec<Duration> {
    let times = Vec::from_iter([Duration::ZERO].into_iter().chain(lines(recorded).map(|it| it.0)));
    times.windows(2).filter(|it| it[1] - it[0] > Duration::from_millis(300)).map(|it| (it[0] + it[1]) / 2).collect()
}

pub fn compare(recorded: &str, span: &RangeInclusive<Duration>, replayed: &str) -> Result<()> {
    let (recorder, mut desk) = (Seen::of(recorded, span), Seen::of(replayed, &(Duration::ZERO..=Duration::MAX)));
    ensure!(desk.plain == recorder.plain, "messages and retirements {:?}, not {:?}", desk.plain, recorder.plain);
    ensure!(recorder.has_twins || !desk.has_twins, "a restart made twins");
    ensure_within(&recorder.lossy, &desk.lossy, "the desk had no loss notice for")?;
    // Desks have the doubt that a death within the span brings only for a window.
    let may_have_lapsed = !recorder.gone.is_empty() && !recorder.has_lacked_names_throughout;
    ensure!(desk.lacks_names || !recorder.lacks_names || may_have_lapsed, "the desk is not behind on `>`");
    ensure!(desk.has_lost_unnamed || !recorder.has_lost_unnamed, "the desk had no notice for `>`");
    ensure!(recorder.has_lost_unnamed || !desk.has_lost_a_stand_in, "only the desk had a notice for `>`");
    if *span.end() == Duration::MAX {
        ensure_within(&desk.crashed, &recorder.ended_badly, "only the desk saw a crash of")?;
    }
    // Of a change that was only passed over, the recording does not say whether it was stale.
    let may_be_live = &recorder.ever_live | &(&recorder.passed_over - &recorder.shown);
    ensure_within(&desk.lastingly_live, &may_be_live, "only the desk took for live")?;

    // A successor of which the recorder has only a part is not complete, and so removes nothing.
    desk.panes.retain(|topic, pane| pane.is_live() || recorder.is_synced || recorder.panes.contains_key(topic));
    // While one half of the recorder is paused or cut off, they have different lives, and a bus can show only one.
    let is_one_life = |topic: &str| {
        recorder.watched.get(publisher_of(topic)).is_none_or(|it| Some(it) == recorder.epochs.get(publisher_of(topic)))
    };
    let is_open = |topic: &&String| {
        desk.gone.get(publisher_of(topic)) != Some(&true) && !recorder.retired.contains(*topic) && is_one_life(topic)
    };
    ensure_within(
        &recorder.behind.iter().filter(is_open).cloned().collect(),
        &desk.behind,
        "the desk is not behind on",
    )?;
    let partly_had = recorder.panes.iter().filter(|it| !it.1.was_of_a_whole).map(|it| publisher_of(it.0).to_owned());
    let doubtful = recorder
        .doubted()
        .into_iter()
        .chain(recorder.gone.keys().cloned())
        .chain(partly_had)
        .chain(recorder.late_state.iter().map(|it| publisher_of(it).to_owned()))
        .chain(recorder.disputed.clone())
        .collect();
    ensure_within(&desk.doubted(), &doubtful, "only the desk has doubts of")?;
    ensure!(!desk.is_synced || recorder.is_synced, "only the desk is complete");
    let must_be_synced = recorder.is_synced
        && !recorder.panes.is_empty()
        && recorder.gone.is_empty()
        && recorder.watched.iter().all(|it| recorder.epochs.get(it.0) == Some(it.1));
    ensure!(desk.is_synced || !must_be_synced, "the desk is not complete");
    for (topic, pane) in desk.panes.iter().filter(|it| it.1.is_live() || !it.1.keys.is_empty()) {
        let original = recorder.panes.get(topic);
        let is_true = original.is_some_and(|it| it.keys == pane.keys && (it.is_live() || !pane.is_live()));
        ensure!(
            is_true || !(pane.is_live() || recorder.is_synced),
            "the desk has {topic} as {pane:?}, not {original:?}"
        );
    }
    for (topic, pane) in recorder.panes.iter().filter(|it| it.1.was_of_a_whole && (it.1.is_live() || is_one_life(it.0)))
    {
        ensure!(desk.panes.get(topic).is_some_and(|it| it.keys == pane.keys), "the desk lacks {topic}: {pane:?}");
    }
    Ok(())
}

fn ensure_within(some: &BTreeSet<String>, all: &BTreeSet<String>, complaint: &str) -> Result<()> {
    ensure!(some.is_subset(all), "{complaint} {:?}", Vec::from_iter(some.difference(all)));
    Ok(())
}

#[derive(Default)]
struct Seen {
    /// The messages and retirements of each plain topic, within the span.
    plain: BTreeMap<String, Vec<String>>,
    /// The plain streams that surely lost messages within it.
    lossy: BTreeSet<String>,
    has_twins: bool,
    /// It had a notice for `>` within it, and one of a publisher that the replay made up.
    has_lost_unnamed: bool,
    has_lost_a_stand_in: bool,
    /// The publishers that were given up, and those that so much as fell silent.
    crashed: BTreeSet<String>,
    ended_badly: BTreeSet<String>,
    /// The messages and values that were on a screen with no doubt of them.
    ever_live: BTreeSet<String>,
    /// The same, but for values that were called fresh only in the instant in which they went out of date.
    lastingly_live: BTreeSet<String>,
    shown: BTreeSet<String>,
    passed_over: BTreeSet<String>,
    /// The rest is as of the end of the span.
    behind: BTreeSet<String>,
    lacks_names: bool,
    has_lacked_names_throughout: bool,
    /// The publishers that are not heard, and whether each closed.
    gone: BTreeMap<String, bool>,
    /// The last life of each that the subscriber met, and that the watcher did.
    epochs: BTreeMap<String, String>,
    watched: BTreeMap<String, String>,
    retired: BTreeSet<String>,
    disputed: BTreeSet<String>,
    late_state: BTreeSet<String>,
    panes: BTreeMap<String, Pane>,
    is_synced: bool,
}

#[derive(Debug, Default)]
struct Pane {
    keys: BTreeMap<String, String>,
    is_in_step: bool,
    is_stale: bool,
    has_lapsed: bool,
    /// The recorder has been complete with it. Until then its publisher may have loaded topics that have yet to come.
    was_of_a_whole: bool,
}

impl Seen {
    fn of(file: &str, span: &RangeInclusive<Duration>) -> Self {
        let mut seen = Self::default();
        let mut instant = Duration::ZERO;
        for (at, line) in lines(file).take_while(|it| it.0 <= *span.end()) {
            if std::mem::replace(&mut instant, at) < at {
                let live = seen.panes.values().filter(|it| it.is_live());
                seen.lastingly_live.extend(live.flat_map(|it| it.keys.values().cloned()));
            }
            seen.note(&line, span.contains(&at));
        }
        seen
    }

    fn note(&mut self, line: &Value, is_within: bool) {
        let text = |field: &str| line[field].as_str().unwrap_or_default().to_owned();
        // It gives nothing up, so it neither calls for a loss at the desk nor stands in for one. The lines that follow do.
        if text("cause") == "overdue" {
            return;
        }
        let (topic, publisher) = (text("topic"), text("publisher").split('/').next().unwrap().to_owned());
        let is_plain = !topic.contains("state") && !text("stream").contains("state") && topic != ">";
        match &*text("event") {
            event @ ("behind" | "current") if topic == ">" => {
                self.lacks_names = event == "behind";
                self.has_lacked_names_throughout = self.lacks_names && !is_within;
            }
            "loss" if text("stream") == ">" && is_within => {
                self.has_lost_unnamed = true;
                if publisher.starts_with("replay-") {
                    return self.has_lost_a_stand_in = true;
                }
            }
            _ => {}
        }
        match &*text("event") {
            "silent" | "closed" => _ = self.gone.insert(publisher.clone(), text("event") == "closed"),
            "loss" if line["last"].is_null() && self.epochs.get(&publisher) == Some(&text("epoch")) => {
                self.gone.entry(publisher.clone()).or_default();
            }
            "retired" => _ = self.retired.insert(topic.clone()),
            "message" => _ = self.retired.remove(&topic),
            "behind" if topic.contains("state") => _ = self.late_state.insert(topic.clone()),
            "current" => _ = self.late_state.remove(&topic),
            "member_differs" => _ = self.disputed.insert(FEED.to_owned()),
            "in_step" | "stale" if publisher != FEED => _ = self.watched.insert(publisher.clone(), text("epoch")),
            "new_epoch" | "back" => {
                self.gone.remove(&publisher);
                self.epochs.insert(publisher.clone(), text("epoch"));
            }
            _ => {}
        }
        match &*text("event") {
            _ if topic.contains("unrecorded") => {}
            "message" if is_within => {
                if !self.behind.contains(&topic) {
                    self.ever_live.insert(text("payload"));
                    self.lastingly_live.insert(text("payload"));
                }
                self.plain.entry(topic).or_default().push(text("payload"));
            }
            "retired" if is_plain && is_within => self.plain.entry(topic).or_default().push("retired".to_owned()),
            "loss" if line["last"].is_null() && text("cause") == "publisher_gone" => {
                self.crashed.insert(publisher.clone());
                self.ended_badly.insert(publisher);
            }
            // Of a life that it never met, the recorder knows no topics of a shared stream.
            "loss" if text("stream") == "shared" && self.epochs.get(&publisher) != Some(&text("epoch")) => {}
            "loss" if is_plain && is_within && text("stream") != ">" => _ = self.lossy.insert(text("stream")),
            "silent" => _ = self.ended_badly.insert(publisher),
            "name_conflict" => self.has_twins = true,
            "behind" if topic.contains("plain") => _ = self.behind.insert(topic),
            "current" => _ = self.behind.remove(&topic),
            "synced" => {
                self.is_synced = true;
                self.panes.values_mut().for_each(|it| it.was_of_a_whole = true);
            }
            "unsynced" => self.is_synced = false,
            "early" => _ = self.passed_over.insert(text("value")),
            "removed" => {
                let is_by_a_successor = self.panes.remove(&topic).is_some_and(|it| it.has_lapsed) && publisher != FEED;
                self.watched.extend(is_by_a_successor.then(|| (publisher, String::new())));
            }
            event @ ("put" | "delete" | "in_step" | "out_of_date" | "stale" | "fresh") => {
                let pane = self.panes.entry(topic).or_default();
                match event {
                    "put" => _ = pane.keys.insert(text("key"), text("value")),
                    "delete" => _ = pane.keys.remove(&text("key")),
                    "in_step" | "out_of_date" => pane.is_in_step = event == "in_step",
                    _ => pane.is_stale = event == "stale",
                }
                self.ever_live.extend(pane.keys.values().filter(|_| pane.is_live()).cloned());
                self.lastingly_live.extend((event == "put" && pane.is_live()).then(|| text("value")));
                self.shown.insert(text("value"));
                pane.has_lapsed =
                    !pane.is_in_step && (pane.has_lapsed || matches!(&*text("cause"), "epoch_ended" | "loss"));
                pane.was_of_a_whole &= event != "in_step";
                pane.was_of_a_whole |= self.is_synced;
            }
            _ => {}
        }
    }

    /// The publishers with a topic that is not live.
    fn doubted(&self) -> BTreeSet<String> {
        let topics = self.panes.iter().filter(|it| !it.1.is_live()).map(|it| it.0).chain(&self.behind);
        topics.map(|topic| publisher_of(topic).to_owned()).collect()
    }
}

impl Pane {
    fn is_live(&self) -> bool {
        self.is_in_step && !self.is_stale
    }
}

fn publisher_of(topic: &str) -> &str {
    topic.split('.').nth(1).unwrap()
}

fn lines(file: &str) -> impl Iterator<Item = (Duration, Value)> {
    let lines = file.lines().skip(1).map(|line| serde_json::from_str::<Value>(line).unwrap());
    lines.map(|line| (Duration::from_micros(line["at_us"].as_u64().unwrap()), line))
}
