//! What comes of a request.

use std::fmt;
use std::net::SocketAddrV4;
use std::sync::Arc;

use lineside_proto::Epoch;

/// What came of a request.
#[derive(Debug, Clone, PartialEq, Eq)]
#[must_use = "the request may not have been delivered"]
pub enum Answer {
    /// A server's application was handed the request, once, and replied.
    Reply(Reply),
    /// No application was handed the request, or ever will be. It is safe to send again.
    NotDelivered(Reason),
    /// An application may have been handed it, once, and may still be acting on it. None will be handed it from now on.
    Unknown,
}

/// A server's reply.
#[derive(Debug, Clone, PartialEq, Eq)]
#[non_exhaustive]
pub struct Reply {
    /// What its application gave.
    pub payload: Vec<u8>,
    /// The publisher's name. That of a member is its feed's, a `/` and its own.
    pub publisher: Arc<str>,
    /// The publisher's epoch.
    pub epoch: Epoch,
    /// Where the server is.
    pub address: SocketAddrV4,
}

/// Why a request was not delivered.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
#[non_exhaustive]
pub enum Reason {
    /// No server of the topic answered in time, or only members that are not level with their source.
    NoServer,
    /// The server, or this caller, has too many requests already.
    Busy,
    /// The server's application did not take it in time.
    Expired,
    /// Two servers have the topic, and are not members of one feed.
    Ambiguous,
    /// The topic's only servers may not publish it, by this caller's `publishers_file`.
    Forbidden,
}

impl Reason {
    /// Its name in the bindings and the command, such as `no_server`.
    pub fn name(self) -> &'static str {
        match self {
            Self::NoServer => "no_server",
            Self::Busy => "busy",
            Self::Expired => "expired",
            Self::Ambiguous => "ambiguous",
            Self::Forbidden => "forbidden",
        }
    }
}

impl fmt::Display for Reason {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Self::NoServer => "no server of the topic was ready in time",
            Self::Busy => "too many requests are under way",
            Self::Expired => "the server's application did not take it in time",
            Self::Ambiguous => "two servers have the topic, and are not members of one feed",
            Self::Forbidden => "publishers_file does not let its server publish the topic",
        })
    }
}
