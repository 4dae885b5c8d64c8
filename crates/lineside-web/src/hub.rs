//! Hands a desk's frames to any number of browsers. The desk never waits for one.

use std::hash::{BuildHasher, RandomState};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Instant;

use serde_json::value::RawValue;

use crate::backlog::{self, Backlog, Feeder};
use crate::frame::{Frame, Reading, Standing};
use crate::picture::{Picture, Place};

/// The present picture, and the way to every browser. Its clones share both.
#[derive(Clone)]
pub struct Hub {
    began: Instant,
    /// Tells its clock from that of another run of the server.
    clock: u32,
    shown: Arc<Mutex<Shown>>,
}

/// As of the latest frame.
#[derive(Default)]
struct Shown {
    picture: Picture,
    standing: Standing,
    at_ms: u64,
    browsers: Vec<Feeder>,
}

impl Default for Hub {
    fn default() -> Self {
        Self { began: Instant::now(), clock: RandomState::new().hash_one(()) as u32, shown: Arc::default() }
    }
}

impl Hub {
    /// A new browser's first frame, and all that follow it.
    pub(crate) fn join(&self) -> (Arc<str>, Backlog) {
        let (opened, mut shown) = (self.read_clock(), self.shown());
        let (feeder, backlog) = backlog::open();
        shown.browsers.push(feeder);
        let first = Frame { opened_ms: Some(opened.now_ms), clock: Some(opened.clock), ..shown.whole() };
        (first.to_json().into(), backlog)
    }

    /// For a new desk, which knows nothing yet.
    pub(crate) fn clear(&self) {
        let mut shown = self.shown();
        *shown = Shown { at_ms: self.now_ms(), browsers: std::mem::take(&mut shown.browsers), ..Shown::default() };
        let json = shown.whole().to_json();
        shown.send(json);
    }

    /// Sends a frame that was true at `at_ms`. `settle` brings the picture up to date, and says where it has changed.
    pub(crate) fn send(
        &self,
        at_ms: u64,
        standing: Standing,
        events: &[Box<RawValue>],
        settle: impl FnOnce(&mut Picture) -> Vec<Place>,
    ) {
        let mut shown = self.shown();
        (shown.at_ms, shown.standing) = (at_ms, standing);
        let changed = settle(&mut shown.picture);
        let mut frame = Frame { events, ..shown.unchanged() };
        for (topic, key) in &changed {
            match shown.picture.row(topic, key) {
                Some(row) => frame.entries.push(row),
                None => frame.deleted.push([topic, key]),
            }
        }
        let json = frame.to_json();
        shown.send(json);
    }

    pub(crate) fn read_clock(&self) -> Reading {
        Reading { clock: self.clock, now_ms: self.now_ms() }
    }

    pub(crate) fn now_ms(&self) -> u64 {
        self.began.elapsed().as_millis() as u64
    }

    fn shown(&self) -> MutexGuard<'_, Shown> {
        self.shown.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Shown {
    fn send(&mut self, json: String) {
        let json = json.into();
        self.browsers.retain(|it| it.offer(&json));
    }

    fn unchanged(&self) -> Frame<'_> {
        let Self { standing, at_ms, .. } = self;
        Frame {
            at_ms: *at_ms,
            opened_ms: None,
            clock: None,
            is_whole: false,
            standing,
            entries: vec![],
            deleted: vec![],
            events: &[],
        }
    }

    fn whole(&self) -> Frame<'_> {
        Frame { is_whole: true, entries: self.picture.rows().collect(), ..self.unchanged() }
    }
}
