//! Which groups carry the streams that are wanted, and which the subscriber is in.

mod groups;
mod route_table;

pub(super) use self::groups::Groups;
pub(super) use self::route_table::RouteTable;
