//! What a heartbeat says of the application behind it.

use std::time::Duration;

use super::{Account, Tag, layout};

layout! {
    /// The application has promised to publish, or to say that it is alive, within a stated time.
    #[derive(Copy)]
    pub struct Pledge {
        /// The uptime from which its topics are stale, unless a later heartbeat says otherwise.
        pub alive_until: Duration,
        /// The [tag](crate::member::tag) of the fellow member that it has missed for longest: one that went without closing.
        pub missed: Option<Tag>,
        /// It is a member of the feed whose name comes before the last `/` of its own, and numbers all that it publishes.
        pub is_member: bool,
        /// Present once a member has said that it is level with its source.
        pub level: Option<Level>,
        /// Present if it is a member of the feed whose name comes before the last `/` of its own.
        pub member: Option<Account>,
    }
}

layout! {
    /// The uptimes at which a member has said that it is level.
    #[derive(Copy)]
    pub struct Level {
        /// The first, or the first since its source last went.
        pub since: Duration,
        /// The first since its pledge last lapsed.
        pub kept_since: Duration,
        /// The latest.
        pub at: Duration,
    }
}
