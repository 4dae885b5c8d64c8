//! Links, switches and the packets that cross them.

mod group_table;
mod link;
mod lower_class;
mod other_traffic;
mod packet;
mod policer;
mod rack;
mod steal;

pub(crate) use group_table::GroupChange;
pub(crate) use link::{Direction, Link};
pub(crate) use packet::{Datagram, PacketCopy, PacketStore, Route, socket_address};
pub(crate) use rack::{CoreArrival, Rack};
