//! How a worker reaches the network.

use lineside::Config;
use lineside::transport::{Multicast, Transport};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Attachment {
    /// The kernel's multicast, in whatever namespace the worker was started.
    Multicast,
}

impl Attachment {
    /// `host` is an index into the plan's hosts.
    pub fn open(&self, config: &Config, _host: usize) -> anyhow::Result<Box<dyn Transport>> {
        match self {
            Attachment::Multicast => Ok(Box::new(Multicast::open(config)?)),
        }
    }
}
