//! All the streams of one epoch, taken together.

mod ends;
mod interests;
mod lists;
mod table;

pub use self::ends::gone_by;
pub(super) use self::interests::is_owed_nothing_by;
pub use self::table::Streams;
