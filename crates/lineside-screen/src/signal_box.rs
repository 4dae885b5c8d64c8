//! A publisher of its area's track, signals and trains. Like a real signal box, it speaks only when something changes.

use std::collections::BTreeMap;
use std::time::SystemTime;

use anyhow::Result;
use lineside::Publisher;
use serde_json::{Value, json};

use crate::layout::config;
use crate::railway::{Aspect, Railway, TICK};

/// By kind and key.
type Area = BTreeMap<(&'static str, String), Value>;

pub fn run(name: &str, opened: SystemTime) -> Result<()> {
    let publisher = Publisher::open(&config(), name)?;
    let mut topics = BTreeMap::new();
    for kind in ["station", "track", "signal", "train"] {
        topics.insert(kind, publisher.declare_state(&format!("railway.{name}.{kind}"))?);
    }
    let (mut railway, mut told) = (Railway::new(), Area::new());
    loop {
        // The trains run on while a box is dead, so one that restarts finds them somewhere else.
        while TICK * railway.ticks as u32 <= opened.elapsed().unwrap_or_default() {
            railway.tick();
        }
        let area = survey(&railway, name);
        for ((kind, key), value) in area.iter().filter(|(place, value)| told.get(*place) != Some(value)) {
            publisher.put(topics[kind], key, value.to_string().as_bytes())?;
        }
        for (kind, key) in told.keys().filter(|place| !area.contains_key(*place)) {
            publisher.delete(topics[kind], key)?;
        }
        if told.is_empty() {
            publisher.mark_complete();
        }
        told = area;
        std::thread::sleep(
            (TICK * railway.ticks as u32).saturating_sub(opened.elapsed().unwrap_or_default()).min(TICK),
        );
    }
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
