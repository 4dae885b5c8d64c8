//! The desk. It is the one of `lineside web`, on a thread of its own so that a button can restart it.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread::{self, JoinHandle};

use anyhow::Result;
use lineside_web::{Hub, Selection};

use crate::layout::{BOXES, config};

/// It stops when it is dropped.
pub struct Desk {
    is_stopping: Arc<AtomicBool>,
    thread: Option<JoinHandle<lineside::Result<()>>>,
}

impl Desk {
    pub fn open(hub: &Hub) -> Result<Self> {
        let railway = Selection { patterns: &["railway.>"], expected: &BOXES, write_event: None };
        let mut desk = lineside_web::Desk::open(&config(), &railway, hub)?;
        let is_stopping = Arc::new(AtomicBool::new(false));
        let is_told_to_stop = Arc::clone(&is_stopping);
        let thread = thread::spawn(move || {
            while !is_told_to_stop.load(Relaxed) {
                desk.send_frame()?;
            }
            Ok(())
        });
        Ok(Self { is_stopping, thread: Some(thread) })
    }
}

impl Drop for Desk {
    fn drop(&mut self) {
        self.is_stopping.store(true, Relaxed);
        _ = self.thread.take().map(JoinHandle::join);
    }
}
