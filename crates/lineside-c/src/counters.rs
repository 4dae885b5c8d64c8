//! Counters by name, so that new ones need no change to the header.

use std::mem::MaybeUninit;

use crate::arguments::{required, room};
use crate::event::Text;
use crate::status::Failure;

/// One counter. Its name and help last for ever.
#[repr(C)]
pub struct Counter {
    pub name: Text,
    pub help: Text,
    pub value: u64,
    /// 1 if the value may go down as well as up.
    pub is_gauge: u8,
}

/// `counters` must be null, or have room for `capacity`.
pub(crate) unsafe fn copy_out(
    entries: impl Iterator<Item = bus::Counter>,
    counters: *mut Counter,
    capacity: usize,
    count: Option<&mut MaybeUninit<usize>>,
) -> Result<(), Failure> {
    let count = required("count", count)?.write(0);
    // SAFETY: the caller vouches for it.
    let places = unsafe { room("counters", counters, capacity) }?;
    for bus::Counter { name, help, value, is_gauge } in entries {
        if let Some(place) = places.get_mut(*count) {
            place.write(Counter { name: name.into(), help: help.into(), value, is_gauge: is_gauge.into() });
        }
        *count += 1;
    }
    Ok(())
}
