//! How a publisher makes itself known: heartbeats, the names of its topics, and answers to those who ask about either.

mod announcer;
mod catalog;
mod digest;
pub(super) mod forwarder;
mod heartbeat_timer;
mod newcomers;
mod opening;
mod rate_limiter;
mod replies;
mod request_pace;
mod retirements;
mod silences;
mod status;
mod witness;

pub(super) use self::announcer::Announcer;
pub(super) use self::catalog::{Catalog, LiveTopic};
pub(super) use self::digest::Digest;
pub(super) use self::forwarder::Forwarder;
pub(super) use self::heartbeat_timer::HeartbeatTimer;
pub(super) use self::newcomers::Newcomers;
pub(super) use self::opening::Opening;
pub(super) use self::rate_limiter::RateLimiter;
pub(super) use self::replies::{Replies, Reply};
pub(super) use self::request_pace::RequestPace;
pub(super) use self::status::{StatusCache, figures};
pub(super) use self::witness::Witness;
