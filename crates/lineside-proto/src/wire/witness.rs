//! What publishers say of each other's lives, for the subscribers that do not hear those.

use std::net::SocketAddrV4;
use std::time::Duration;

use super::{List, Tag, layout};

layout! {
    /// Another life, which a heartbeat's sender has just heard.
    #[derive(Copy)]
    pub struct Sighting<'a> {
        /// Its epoch.
        pub epoch: Tag,
        /// Where it takes requests.
        pub address: SocketAddrV4,
        /// How long it is since the sender last heard it.
        pub unheard_for: Duration,
        /// Present if it has answered, and has topics of state.
        pub state: Option<KeptState<'a>>,
        /// Whether it has answered the sender's nonce. Otherwise it could be a recording.
        pub has_answered: bool,
    }
}

layout! {
    /// The last life that a heartbeat's sender has seen end.
    #[derive(Copy)]
    pub struct LastEnd<'a> {
        /// How many ends it has seen, with this one.
        pub count: u64,
        /// That life's epoch.
        pub epoch: Tag,
        /// The sender's uptime at which that life should have been heard again.
        pub gone_by: Duration,
        /// Present if it had topics of state.
        pub state: Option<KeptState<'a>>,
    }
}

layout! {
    /// What a watcher needs in order to wait for a life that it never hears, should the sender not live to be asked.
    #[derive(Copy)]
    pub struct KeptState<'a> {
        /// That life's name.
        pub name: &'a str,
        /// How many of its topics keep state.
        pub topics: u32,
    }
}

layout! {
    /// A life of another wire format, which a heartbeat's sender has just heard.
    #[derive(Copy)]
    pub struct Foreigner<'a> {
        /// Its epoch.
        pub epoch: Tag,
        /// Its name.
        pub name: &'a str,
        /// Where its heartbeats come from.
        pub address: SocketAddrV4,
        /// The format that it speaks.
        pub format: u32,
    }
}

layout! {
    /// Asks which lives a publisher has seen end.
    pub struct Recall {
        /// From the publisher's welcome.
        pub token: Tag,
        /// The first that is asked for, counting from 0.
        pub first: u64,
        /// Those that were gone before this uptime are left out.
        pub since: Duration,
    }
}

layout! {
    /// Answers a recall.
    pub struct Ends<'a> {
        /// The recall's. An answer to another subscriber may leave out lives that this one is owed.
        pub token: Tag,
        /// The recall's.
        pub first: u64,
        /// The first that this answer does not cover.
        pub until: u64,
        /// The lives.
        pub lives: List<'a, End<'a>>,
    }
}

layout! {
    /// A life that had answered the publisher's nonce, and is no longer heard.
    pub struct End<'a> {
        /// Its epoch.
        pub epoch: Tag,
        /// Its name.
        pub name: &'a str,
        /// The publisher's uptime at which it should have been heard again.
        pub gone_by: Duration,
        /// For how long it had lived by then.
        pub lived: Duration,
        /// For how much of that it had been closed.
        pub lingered: Duration,
        /// How many of its topics kept state.
        pub state_topics: u32,
    }
    sections {
        /// As in its heartbeats.
        1 => pub scope: Option<&'a str>,
/// It was a member of the feed that its name begins with.
2 => pub is_member: bool,
    }
}

impl Ends<'_> {
    /// The most that comes before its lives.
    pub(crate) const HEADER_BYTES: usize = 37;
}
