//! Gives `lineside-history` its threads and sockets.
//!
//! A publisher is `keeping` a history and `serving` it by TCP. A `durable` subscriber reads histories by `errands`.

mod bookmark_file;
mod durable;
mod errands;
mod keeping;
mod keys;
mod lan_choice;
mod serving;

use std::time::SystemTime;

use socket2::{Domain, Socket, Type};

pub use self::durable::{DurableSubscriber, Start};
pub use self::keeping::HistoryHandle;
pub(crate) use self::keeping::{History, OpenFolder};

/// A path need carry only packets of 1,280 bytes, and may drop larger ones in silence. Either end's limit binds both.
const MAX_SEGMENT_BYTES: u32 = 1280 - 40;

fn tcp_socket() -> std::io::Result<Socket> {
    let socket = Socket::new(Domain::IPV4, Type::STREAM, None)?;
    socket.set_tcp_mss(MAX_SEGMENT_BYTES).map(|()| socket)
}

fn wall_clock() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_nanos() as u64
}
