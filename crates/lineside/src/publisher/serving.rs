//! What a publisher's servers need to know of it. They have their own sockets and threads.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use lineside_proto::Instant;
use lineside_request::Identity;

use super::Publisher;
use crate::{Config, Result, Server, clock};

pub(super) struct Serving {
    config: Config,
    name: String,
    is_closing: AtomicBool,
}

impl Serving {
    pub(super) fn new(config: &Config, name: &str) -> Arc<Self> {
        Arc::new(Self { config: config.clone(), name: name.to_owned(), is_closing: false.into() })
    }

    pub(super) fn note_closing(&self) {
        self.is_closing.store(true, Relaxed);
    }
}

impl Publisher {
    /// Takes requests from [callers](crate::Caller), for topics that match a pattern. Several patterns have spaces between
    /// them, and 200 bytes in all. The topics need not be declared.
    ///
    /// The server has a thread of its own, and takes one of [`Config::unicast_ports`]. It closes when this publisher does.
    /// That of a member takes requests only while the member is [level with its source](Self::alive).
    ///
    /// ```no_run
    /// let publisher = lineside::Publisher::open(&lineside::Config::load()?, "interlocking")?;
    /// let server = publisher.serve("route.north")?;
    /// loop {
    ///     if let Some(request) = server.receive(std::time::Duration::from_secs(1))? {
    ///         println!("set {}", request.payload().escape_ascii());
    ///         request.reply(b"set")?;
    ///     }
    /// }
    /// # Ok::<(), lineside::Error>(())
    /// ```
    pub fn serve(&self, patterns: &str) -> Result<Server> {
        self.check()?;
        let run = self.inspect(|protocol| protocol.member_standing(clock::now())).map(|it| it.0);
        let identity = Identity { name: self.serving.name.clone(), epoch: self.epoch, run };
        let (serving, engine) = (Arc::clone(&self.serving), Arc::downgrade(&self.engine));
        Server::open(&self.serving.config, identity, patterns, move || match run {
            _ if serving.is_closing.load(Relaxed) => None,
            None => Some(Instant::NEVER),
            Some(_) => Some(engine.upgrade()?.inspect(|protocol| protocol.member_standing(clock::now()))?.1),
        })
    }
}
