//! What a heartbeat says of the application behind it.

use std::time::Duration;

use super::{Account, layout};

layout! {
    /// The application has promised to publish, or to say that it is alive, within a stated time.
    #[derive(Copy)]
    pub struct Pledge {
        /// The uptime from which its topics are stale, unless a later heartbeat says otherwise.
        pub alive_until: Duration,
        /// Present if it is a member of the feed whose name comes before the last `/` of its own.
        pub member: Option<Account>,
    }
}
