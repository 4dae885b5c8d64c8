//! How a worker reaches the network.

use std::collections::BTreeMap;
use std::net::SocketAddrV4;

use lineside::Config;
use lineside::transport::{self, Transport};
use lineside_fabric::Port;
use lineside_workload::Process;
use serde::{Deserialize, Serialize};

use super::delays::Tracer;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Attachment {
    /// The kernel's multicast, in whatever namespace the worker was started.
    Multicast,
    /// The UDP fabric, through the switch of the worker's host.
    Fabric { switches: BTreeMap<usize, SocketAddrV4> },
}

impl Attachment {
    /// `host` is an index into the plan's hosts. Only the fabric can tell a tracer when each packet was sent.
    pub fn open(
        &self,
        config: &Config,
        host: usize,
        process: Process,
        tracer: Option<&Tracer>,
    ) -> anyhow::Result<Box<dyn Transport>> {
        match self {
            Attachment::Multicast => Ok(match process {
                Process::Publisher(_) => transport::open_for_publisher(config)?,
                Process::Subscriber(_) => transport::open_for_subscriber(config)?,
            }),
            Attachment::Fabric { switches } => {
                let mut port = Port::attach(switches[&host], host, config.socket_buffer_bytes)?;
                if let Some(tracer) = tracer {
                    port.tap(tracer.tap());
                }
                Ok(Box::new(port))
            }
        }
    }
}
