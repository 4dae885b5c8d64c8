//! One of two members that publish an area's track, signals and trains. It speaks only when something changes.

use std::collections::BTreeMap;
use std::time::{Duration, SystemTime};

use anyhow::Result;
use lineside::{Publisher, Role};
use serde_json::{Value, json};

use crate::layout::config;
use crate::railway::{Aspect, Railway, TICK};

/// By kind and key.
type Area = BTreeMap<(&'static str, String), Value>;

/// Both members of a box number its changes by the tick, and by their place in that.
const NUMBERS_A_TICK: u64 = 1000;

/// The railway begins only once, with its stage.
const RUN: u64 = 1;

const ALIVE_WITHIN: Duration = Duration::from_secs(2);

pub fn run(name: &str, member: &str, opened: SystemTime) -> Result<()> {
    let publisher = Publisher::open_as(&config(), name, Role::member(member, RUN, ALIVE_WITHIN))?;
    let mut topics = BTreeMap::new();
    for kind in ["station", "track", "signal", "train"] {
        topics.insert(kind, publisher.declare_state(&format!("railway.{name}.{kind}"))?);
    }
    let until_next_tick = |it: &Railway| (TICK * it.ticks as u32).saturating_sub(opened.elapsed().unwrap_or_default());
    // The trains run on while a member is dead, so one that restarts finds them somewhere else.
    let mut railway = Railway::new();
    while until_next_tick(&railway).is_zero() {
        railway.tick();
    }
    let mut told = survey(&railway, name);
    for ((kind, key), value) in &told {
        publisher.numbered(last_number(&railway)).put(topics[kind], key, value.to_string().as_bytes())?;
    }
    publisher.mark_complete();
    loop {
        if !until_next_tick(&railway).is_zero() {
            publisher.alive()?;
            std::thread::sleep(until_next_tick(&railway).min(TICK));
            continue;
        }
        railway.tick();
        let area = survey(&railway, name);
        let puts = area.iter().filter(|(place, value)| told.get(*place) != Some(value)).map(|it| (it.0, Some(it.1)));
        let deletes = told.keys().filter(|place| !area.contains_key(*place)).map(|place| (place, None));
        for (number, ((kind, key), value)) in (railway.ticks * NUMBERS_A_TICK..).zip(puts.chain(deletes)) {
            match value {
                Some(value) => publisher.numbered(number).put(topics[kind], key, value.to_string().as_bytes())?,
                None => publisher.numbered(number).delete(topics[kind], key)?,
            }
        }
        publisher.skip_to(last_number(&railway))?;
        told = area;
    }
}

/// The last that the railway's present tick could use.
fn last_number(railway: &Railway) -> u64 {
    (railway.ticks + 1) * NUMBERS_A_TICK - 1
}

/// Even the track's shape is state, put once. The desk knows nothing of the railway but what it is given.
fn survey(railway: &Railway, name: &str) -> Area {
    let mut area = Area::new();
    for (index, section) in railway.sections.iter().enumerate().filter(|(_, it)| it.signal_box() == name) {
        let mut note = |kind, key: &str, value| area.insert((kind, key.to_owned()), value);
        let is_up = section.is_up();
        let track = match (railway.is_occupied(index), railway.is_held(index)) {
            (true, _) => "occupied",
            (_, true) => "route",
            _ => "free",
        };
        note("track", &section.name, json!({ "path": section.path, "state": track }));
        let aspect = match railway.aspect(index) {
            Aspect::Danger => "danger",
            Aspect::Caution => "caution",
            Aspect::Clear => "clear",
        };
        note("signal", &section.name, json!({ "at": section.at(section.signal), "is_up": is_up, "aspect": aspect }));
        if let Some(station) = section.station {
            let at = section.at(section.signal - 70.0);
            note("station", &section.name, json!({ "at": at, "is_up": is_up, "name": station }));
        }
        for train in railway.trains.iter().filter(|train| train.section() == index) {
            note("train", &train.headcode, json!({ "at": section.at(train.distance), "is_up": is_up }));
        }
    }
    area
}
