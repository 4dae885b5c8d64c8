//! Which groups carry the streams that are wanted, and which the subscriber is in.

mod groups;
mod route_table;
mod silent_lanes;
mod standby;

pub(super) use self::groups::Groups;
pub(super) use self::route_table::RouteTable;
pub(super) use self::silent_lanes::{Listening, SilentLanes};
pub(super) use self::standby::{Doubt, Standby};
