//! Stopping a subscriber or a watcher with the truth. A gap gets its notice only after a window, and a command may be gone by then.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

use lineside::{Subscriber, Watcher};
use lineside_recording::state_output::Patterns;
use signal_hook::consts::SIGHUP;

use crate::interrupt::Interrupt;

/// How long a command that has been told to stop goes on, for what was published before that.
pub const PATIENCE: Duration = Duration::from_secs(2);

/// The heartbeat that says that nothing is missing makes no event.
pub const LOOK_INTERVAL: Duration = Duration::from_millis(10);

pub const STOPPED_BEHIND: &str = "stopped while BEHIND, so the last messages may be missing";

/// What a command reads the bus with.
pub trait Reader {
    /// Looks for publishers that have just begun.
    fn look_again(&mut self);

    /// The age of the oldest thing that may be missing.
    fn lag(&self) -> Option<Duration>;
}

impl Reader for Subscriber {
    fn look_again(&mut self) {
        Subscriber::look_again(self);
    }

    fn lag(&self) -> Option<Duration> {
        Subscriber::lag(self)
    }
}

/// A watcher and its watches.
pub struct Watching<'a>(pub &'a mut Watcher, pub &'a Patterns);

impl Reader for Watching<'_> {
    fn look_again(&mut self) {
        self.0.look_again();
    }

    /// Until the command has a stream's state, what it lacks may be of any age.
    fn lag(&self) -> Option<Duration> {
        let Self(watcher, patterns) = self;
        let lags = patterns.0.iter().filter_map(|&(watch, _)| {
            Some(if watcher.has_all_state(watch) { watcher.status(watch)?.lag } else { Duration::MAX })
        });
        if watcher.has_unread() { Some(Duration::MAX) } else { lags.chain(watcher.age_of_untaken()).max() }
    }
}

/// Says when to stop, after Ctrl-C or a timeout.
pub struct Stopping {
    interrupt: Interrupt,
    has_hung_up: Arc<AtomicBool>,
    started: Instant,
    timeout: Duration,
    asked_at: Option<Instant>,
    has_given_up: bool,
}

impl Stopping {
    pub fn new(interrupt: Interrupt, timeout: Option<Duration>) -> Self {
        let timeout = timeout.unwrap_or(Duration::MAX);
        Self {
            interrupt,
            has_hung_up: Arc::default(),
            started: Instant::now(),
            timeout,
            asked_at: None,
            has_given_up: false,
        }
    }

    /// SIGHUP then stops it too, unless that is ignored, as under `nohup`.
    pub fn also_at_hang_up(self) -> anyhow::Result<Self> {
        let status = String::from_utf8_lossy(&std::fs::read("/proc/self/status").unwrap_or_default()).into_owned();
        let ignored =
            status.lines().find_map(|line| u64::from_str_radix(line.strip_prefix("SigIgn:")?.trim(), 16).ok());
        if ignored.is_some_and(|mask| mask & 1 << (SIGHUP - 1) == 0) {
            signal_hook::flag::register(SIGHUP, Arc::clone(&self.has_hung_up))?;
        }
        Ok(self)
    }

    /// How long the next poll may wait, or `None` if it is time to stop.
    pub fn next_wait(&mut self, readers: &mut [&mut dyn Reader]) -> Option<Duration> {
        if let Some(left) = self.timeout.checked_sub(self.started.elapsed())
            && !self.interrupt.is_requested()
            && !self.has_hung_up.load(Relaxed)
        {
            return Some(left.min(Interrupt::CHECK_INTERVAL));
        }
        if self.asked_at.is_none() {
            readers.iter_mut().for_each(|it| it.look_again());
        }
        let waited = self.asked_at.get_or_insert_with(Instant::now).elapsed();
        readers.iter().filter_map(|it| it.lag()).find(|&lag| lag > waited)?;
        self.has_given_up = waited >= PATIENCE;
        (!self.has_given_up).then_some(LOOK_INTERVAL)
    }

    pub fn is_interrupted(&self) -> bool {
        self.interrupt.is_requested()
    }

    pub fn has_timed_out(&self) -> bool {
        self.asked_at.is_some() && !self.interrupt.is_requested()
    }

    /// Whether it stopped without something that may have been published before it was told to.
    pub fn has_given_up(&self) -> bool {
        self.has_given_up
    }
}
