//! Hands a desk's frames to any number of browsers. The desk never waits for one.

use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Instant;

use serde_json::value::RawValue;
use tokio::sync::broadcast;

use crate::frame::{Frame, Standing};
use crate::picture::{Picture, Place};

/// A browser that is further behind than this is dropped. It then connects again, and gets a whole picture.
const KEPT_FRAMES: usize = 32;

/// The present picture, and the way to every browser. Its clones share both.
#[derive(Clone)]
pub struct Hub {
    began: Instant,
    shown: Arc<Mutex<Shown>>,
    frames: broadcast::Sender<Arc<str>>,
}

/// As of the latest frame.
#[derive(Default)]
struct Shown {
    picture: Picture,
    standing: Standing,
    at_ms: u64,
}

impl Default for Hub {
    fn default() -> Self {
        Self { began: Instant::now(), shown: Arc::default(), frames: broadcast::Sender::new(KEPT_FRAMES) }
    }
}

impl Hub {
    /// A new browser's first frame, and all that follow it.
    pub(crate) fn join(&self) -> (Arc<str>, broadcast::Receiver<Arc<str>>) {
        let (opened_ms, shown) = (Some(self.now_ms()), self.shown());
        (Frame { opened_ms, ..shown.whole() }.to_json().into(), self.frames.subscribe())
    }

    /// For a new desk, which knows nothing yet.
    pub(crate) fn clear(&self) {
        let mut shown = self.shown();
        *shown = Shown { at_ms: self.now_ms(), ..Shown::default() };
        _ = self.frames.send(shown.whole().to_json().into());
    }

    /// Sends a frame. `look` brings the picture up to date, and says where it has changed.
    pub(crate) fn send(&self, events: &[Box<RawValue>], look: impl FnOnce(&mut Picture) -> (Vec<Place>, Standing)) {
        let mut shown = self.shown();
        shown.at_ms = self.now_ms();
        let changed;
        (changed, shown.standing) = look(&mut shown.picture);
        let mut frame = Frame { events, ..shown.unchanged() };
        for (topic, key) in &changed {
            match shown.picture.row(topic, key) {
                Some(row) => frame.entries.push(row),
                None => frame.deleted.push([topic, key]),
            }
        }
        // It fails if no browser is connected.
        _ = self.frames.send(frame.to_json().into());
    }

    fn now_ms(&self) -> u64 {
        self.began.elapsed().as_millis() as u64
    }

    fn shown(&self) -> MutexGuard<'_, Shown> {
        self.shown.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Shown {
    fn unchanged(&self) -> Frame<'_> {
        let Self { standing, at_ms, .. } = self;
        Frame {
            at_ms: *at_ms,
            opened_ms: None,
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
