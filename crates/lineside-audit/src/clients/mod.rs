//! The programs under audit. They know the bus only by its public API.

mod c;
mod client;
mod desk;
mod feed;
mod keeper;
mod role;
mod watcher;
pub(crate) mod witness;

use std::path::PathBuf;
use std::sync::Arc;

use anyhow::Result;
use lineside::Config;
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use serde::{Deserialize, Serialize};

use crate::record::{Clock, Fact, Recorder};
use client::Client;
pub(crate) use feed::{FAMILIES, WATERMARK};
pub(crate) use role::{Desk, Feed, Keeper, Labour, Role, Watch};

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
        Role::Keeper(keeper) => keeper::run(&mut client, &config, keeper)?,
        Role::Watch(watch) => watcher::run(&mut client, &config, watch)?,
        Role::FeedInC { messages_per_s } => c::feed::run(&mut client, &orders.settings, *messages_per_s)?,
        Role::DeskInC(desk) => c::desk::run(&mut client, &orders.settings, desk)?,
    }
    client.note(Fact::Finished);
    client.recorder.flush();
    Ok(())
}
