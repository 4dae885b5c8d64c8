//! An archive: a recording as a folder of segments, in the format of a publisher's history.
//!
//! A segment's header has the recording's header as its name. Positions count the records of one run of the recorder, so
//! a hole shows as it does in a history. A message is a record of its own kind, and anything else is a line of JSON.
//! Each segment begins with lines that add up to how things stood, so that a replay can begin in any.

mod reading;
mod standing;
mod writing;

pub use self::reading::{Archive, Reader};
pub use self::standing::Standing;
pub use self::writing::{Keeping, Recorder};

fn time_of(time: std::time::SystemTime) -> lineside_history::format::Time {
    time.duration_since(std::time::UNIX_EPOCH).unwrap_or_default().as_nanos().try_into().unwrap_or(u64::MAX)
}

fn wall_time(time: lineside_history::format::Time) -> std::time::SystemTime {
    std::time::UNIX_EPOCH + std::time::Duration::from_nanos(time)
}
