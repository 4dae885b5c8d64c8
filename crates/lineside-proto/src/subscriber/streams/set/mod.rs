//! All the streams of one epoch, taken together.

mod ends;
mod interests;
mod lists;
mod table;

pub use self::table::Streams;
