//! The frames that wait for one browser. One that falls too far behind is dropped. It then connects again, and gets a whole picture.

use std::sync::Arc;

use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc};

/// A browser may fall this many frames further behind than it has been at its best.
const MOST_SLIP: usize = 32;

/// What may pile up while a large first frame is sent: the 30 s for which a page waits for that, within a bound on memory.
const MOST_FRAMES: usize = 600;
const MOST_BYTES: usize = 64 << 20;

type Waiting = (Arc<str>, OwnedSemaphorePermit);

/// The desk's end.
pub struct Feeder {
    frames: mpsc::Sender<Waiting>,
    room: Arc<Semaphore>,
}

/// The browser's end.
pub struct Backlog {
    frames: mpsc::Receiver<Waiting>,
    /// The fewest frames that have waited, since the first one was sent.
    fewest: usize,
}

pub fn open() -> (Feeder, Backlog) {
    let (sender, receiver) = mpsc::channel(MOST_FRAMES);
    let feeder = Feeder { frames: sender, room: Arc::new(Semaphore::new(MOST_BYTES)) };
    (feeder, Backlog { frames: receiver, fewest: MOST_FRAMES })
}

impl Feeder {
    /// It never waits. If it says false, the browser has gone or has no room, and this must be dropped.
    pub fn offer(&self, frame: &Arc<str>) -> bool {
        let room = Arc::clone(&self.room).try_acquire_many_owned(frame.len().min(MOST_BYTES) as u32);
        room.is_ok_and(|room| self.frames.try_send((Arc::clone(frame), room)).is_ok())
    }
}

impl Backlog {
    /// It is `None` if the browser is to be disconnected.
    pub async fn next(&mut self) -> Option<Arc<str>> {
        self.fewest = self.fewest.min(self.frames.len().saturating_sub(1));
        if self.frames.is_closed() || self.frames.len() > self.fewest + MOST_SLIP {
            return None;
        }
        Some(self.frames.recv().await?.0)
    }
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;

    use super::*;

    fn offer(feeder: &Feeder, frames: usize, bytes: usize) -> bool {
        let frame = " ".repeat(bytes).into();
        (0..frames).all(|_| feeder.offer(&frame))
    }

    fn take(backlog: &mut Backlog, frames: usize) -> bool {
        (0..frames).all(|_| backlog.next().now_or_never().expect("it does not wait").is_some())
    }

    #[test]
    fn a_browser_may_catch_up_after_its_first_frame_but_may_not_slip_by_over_32() {
        let (feeder, mut backlog) = open();
        assert!(offer(&feeder, 500, 100) && take(&mut backlog, 500));
        assert!(offer(&feeder, 32, 100) && take(&mut backlog, 32));
        assert!(offer(&feeder, 33, 100) && !take(&mut backlog, 1));
    }

    #[test]
    fn what_waits_for_a_first_frame_is_bounded_in_frames_and_in_bytes() {
        for (frames, bytes) in [(MOST_FRAMES, 100), (64, 1 << 20), (1, 2 * MOST_BYTES)] {
            let (feeder, mut backlog) = open();
            assert!(offer(&feeder, frames, bytes) && !offer(&feeder, 1, 1));
            drop(feeder);
            assert!(!take(&mut backlog, 1));
        }
    }
}
