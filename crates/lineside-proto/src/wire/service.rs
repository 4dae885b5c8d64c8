//! The packets of request and reply, which this crate only carries.

use super::{Rest, layout};

layout! {
    /// One frame between a caller and a server. `lineside-request` reads it.
    pub struct ServiceFrame<'a> {
        /// Its kind, and then its fields.
        pub frame: Rest<'a>,
    }
}
