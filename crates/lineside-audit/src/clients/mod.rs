//! The programs under audit. They know the bus only by its public API.

mod c;
mod desk;
mod feed;
pub(crate) mod witness;

use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use anyhow::Result;
use lineside::Config;
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use serde::{Deserialize, Serialize};

use crate::record::{Clock, Fact, MS, Micros, Recorder};
pub(crate) use feed::{FAMILIES, WATERMARK};

const COUNTERS_EVERY: Micros = 200 * MS;
const POLL_TIMEOUT: Micros = 20 * MS;

/// All that a client's process is told.
#[derive(Serialize, Deserialize)]
pub struct Orders {
    pub(crate) role: Role,
    /// Where they differ from the defaults.
    pub(crate) settings: Vec<(String, String)>,
    pub(crate) seed: u64,
    pub(crate) clock: Clock,
    pub(crate) record: PathBuf,
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) enum Role {
    Feed(Feed),
    Desk(Desk),
    FeedInC { messages_per_s: i64 },
    DeskInC(Desk),
}

impl Role {
    pub fn is_feed(&self) -> bool {
        matches!(self, Self::Feed(_) | Self::FeedInC { .. })
    }
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Feed {
    pub name: String,
    pub messages_per_s: i64,
    pub largest_bytes: usize,
    /// A stranger's are not, since it may have no key to hide them with.
    pub has_watermarks: bool,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Desk {
    /// Held for life.
    pub patterns: Vec<String>,
    pub rewind: Micros,
    /// Taken up and dropped again, all the time.
    pub passing_patterns: Vec<String>,
    /// Topics whose freshness it keeps asking for.
    pub watched: Vec<String>,
    pub labour: Option<Labour>,
}

/// A time in which the application takes long over each message.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Labour {
    pub from: Micros,
    pub until: Micros,
    pub per_message: Micros,
}

/// Plays one life, until SIGTERM.
pub fn run(orders: &Orders) -> Result<()> {
    // Linux may share out processors by session, and one share among all the clients would starve them.
    nix::unistd::setsid()?;
    let mut config = Config::default();
    for (key, value) in &orders.settings {
        config.set(key, value)?;
    }
    let recorder = Arc::new(Recorder::create(&orders.record)?);
    let mut client = Client {
        clock: orders.clock,
        recorder: Arc::clone(&recorder),
        random: ChaCha8Rng::seed_from_u64(orders.seed),
        is_stopping: Arc::default(),
        counters_due: 0,
    };
    signal_hook::flag::register(signal_hook::consts::SIGTERM, Arc::clone(&client.is_stopping))?;
    let mut witness = witness::Witness::new(orders.clock)?;
    std::thread::spawn(move || {
        loop {
            if let Some((since, at)) = witness.watch() {
                recorder.note(at, Fact::Starved { since });
            }
            recorder.flush();
        }
    });
    match &orders.role {
        Role::Feed(feed) => feed::run(&mut client, &config, feed)?,
        Role::Desk(desk) => desk::run(&mut client, &config, desk)?,
        Role::FeedInC { messages_per_s } => c::feed::run(&mut client, &orders.settings, *messages_per_s)?,
        Role::DeskInC(desk) => c::desk::run(&mut client, &orders.settings, desk)?,
    }
    client.note(Fact::Finished);
    client.recorder.flush();
    Ok(())
}

struct Client {
    clock: Clock,
    recorder: Arc<Recorder>,
    random: ChaCha8Rng,
    is_stopping: Arc<AtomicBool>,
    counters_due: Micros,
}

impl Client {
    fn is_running(&self) -> bool {
        !self.is_stopping.load(Ordering::Relaxed)
    }

    fn note(&self, fact: Fact<'_>) {
        self.recorder.note(self.clock.now(), fact);
    }

    /// Writes down the events of a poll that was called at `polled`, and works on them as the application would.
    fn handle<'a>(&self, polled: Micros, facts: impl Iterator<Item = Fact<'a>>, labour: Option<Labour>) {
        let mut now = self.clock.now();
        for (number, fact) in facts.enumerate() {
            if number == 0 {
                self.recorder.note(polled, Fact::Polled);
            }
            self.recorder.note(now, fact);
            if let (Fact::Message { .. }, Some(Labour { from, until, per_message })) = (fact, labour)
                && (from..until).contains(&now)
            {
                self.clock.sleep_until(until.min(now + per_message));
                let since = std::mem::replace(&mut now, self.clock.now());
                self.recorder.note(now, Fact::Worked { since });
            }
        }
    }

    fn note_counters_if_due<I: IntoIterator<Item = (&'static str, u64)>>(&mut self, counters: impl FnOnce() -> I) {
        let now = self.clock.now();
        if now >= self.counters_due {
            self.counters_due = now + COUNTERS_EVERY;
            for (name, value) in counters() {
                self.recorder.note(now, Fact::Counter { name, value });
            }
        }
    }
}
