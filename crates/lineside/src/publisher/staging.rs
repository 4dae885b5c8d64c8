//! Faults on purpose, for `lineside replay` and for `lineside pub` after a loss in its input. They are no part of the API.

use std::thread::{self, JoinHandle};

use lineside_proto::TopicId;
use std::time::Duration;

use super::Publisher;
use super::rhythm::ROUND;
use crate::transport::Transport;
use crate::{Config, Result};

#[doc(hidden)]
impl Publisher {
    /// One that is deaf answers nobody until [`stage_hearing`](Self::stage_hearing), so its topics stay unknown.
    pub fn stage_open(config: &Config, name: &str, transport: Box<dyn Transport>, is_deaf: bool) -> Result<Self> {
        Self::start(config, name, transport, |protocol| {
            protocol.set_deaf(is_deaf);
            Ok(())
        })
    }

    /// Ends its deafness.
    pub fn stage_hearing(&self) {
        _ = self.engine.change(|protocol, _, _| {
            protocol.set_deaf(false);
            Ok(())
        });
    }

    /// Shortens its stall so far to this length.
    pub fn stage_stall_of(&self, length: Duration) {
        _ = self.engine.change(|protocol, _, now| {
            protocol.shorten_stall(now - length);
            Ok(())
        });
    }

    /// Makes subscribers lose so many messages of a topic's stream, and any earlier ones that they still lack.
    pub fn stage_loss(&self, topic: TopicId, count: u32) -> Result<()> {
        while !self.engine.change(|protocol, intake, now| {
            Ok(protocol.skip(now, topic, count)?.inspect(|&last| intake.bypassed(topic, last)).is_some())
        })? {
            self.engine.check()?;
            thread::sleep(ROUND);
        }
        Ok(())
    }

    /// While it is stalled its topics fall behind at every subscriber, though it goes on serving what it has.
    pub fn stage_stall(&self, is_stalled: bool) {
        _ = self.engine.change(|protocol, _, now| {
            protocol.stall(now, is_stalled);
            Ok(())
        });
    }

    /// Whether every message has been sent once.
    pub fn has_sent_all(&self) -> Result<bool> {
        self.engine.check().map(|()| self.inspect(|protocol| protocol.unsent_bytes() == 0))
    }

    /// Closes it at once, so that a successor may open. Dropping it still waits for it to linger.
    pub fn stage_close(&self) {
        _ = self.engine.change(|protocol, _, _| {
            protocol.close();
            Ok(())
        });
    }

    /// Ends it without a word.
    pub fn stage_crash(mut self) {
        self.engine.crash();
        // Otherwise dropping the publisher would write a clean end into its history.
        self.history = None;
        _ = self.thread.take().map(JoinHandle::join);
    }
}
