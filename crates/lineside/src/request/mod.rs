//! Request and reply: sockets, a clock and a thread for each of `lineside-request`'s state machines.

mod call;
mod caller;
mod endpoint;
mod giving_way;
mod server;

pub use self::call::Call;
pub use self::caller::Caller;
pub use self::server::{Request, Server};
