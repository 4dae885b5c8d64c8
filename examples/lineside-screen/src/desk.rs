//! The desk. A live map is all that it needs.

use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use lineside::{LiveMap, WatchId};
use serde_json::{Value, json};

use crate::layout::{BOXES, config};

const RAILWAY: &str = "railway.>";

/// After this, a picture with a hole in it is better than none.
const PATIENCE: Duration = Duration::from_millis(400);

pub struct Desk {
    map: LiveMap,
    watch: WatchId,
    /// How long it took to be given the whole railway, unless that was longer than its patience.
    joined_in: Option<Duration>,
}

impl Desk {
    pub fn open() -> Result<Self> {
        let started = Instant::now();
        let map = LiveMap::open(&config())?;
        let watch = map.watch_expecting(RAILWAY, &BOXES)?;
        let joined_in = map.wait_until_complete(watch, PATIENCE).then(|| started.elapsed());
        Ok(Self { map, watch, joined_in })
    }

    pub fn picture(&self) -> Result<Value> {
        let status = self.map.status(self.watch).context("the watch has gone")?;
        let mut entries = Vec::new();
        for record in self.map.entries(RAILWAY) {
            entries.push(json!({
                "box": record.publisher,
                "kind": record.topic.rsplit('.').next(),
                "key": record.key,
                "value": serde_json::from_slice::<Value>(&record.value)?,
                "is_live": record.is_live,
            }));
        }
        Ok(json!({
            "entries": entries,
            "is_complete": status.is_complete,
            "joined_in_ms": self.joined_in.map(|it| it.as_millis()),
        }))
    }
}
