//! What a new publisher on a large bus adds to its heartbeats, so that its desks need not each ask for it.

use std::time::Duration;

use super::{Tag, layout};

layout! {
    /// Says that its sender is in its first seconds, and hears many other publishers.
    #[derive(Copy)]
    pub struct Opening {
        /// The bus has many desks. The publisher then multicasts its names again, and sends on every lane, so a desk
        /// need not greet it.
        pub has_crowd: bool,
        /// It published nothing before this uptime.
        pub quiet_until: Duration,
        /// New desks have come, and it will soon multicast its names again.
        pub will_name: bool,
    }
}

layout! {
    /// A heartbeat of another epoch, which the sender had heard before it wrote this one.
    #[derive(Copy)]
    pub struct Quote {
        /// That epoch.
        pub epoch: Tag,
        /// The uptime that it stated.
        pub uptime: Duration,
        /// It came at least so long before the uptime of the heartbeat that quotes it.
        pub ago: Duration,
    }
}
