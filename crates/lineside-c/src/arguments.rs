//! Checking what C passes in.

use std::ffi::{CStr, c_char};
use std::mem::MaybeUninit;
use std::time::Duration;

use crate::status::Failure;

pub(crate) fn required<T>(name: &str, argument: Option<T>) -> Result<T, Failure> {
    argument.ok_or_else(|| Failure::bad_argument(format!("`{name}` is NULL")))
}

/// Stores a result, if the caller wants it.
pub(crate) fn give<T>(out: Option<&mut MaybeUninit<T>>, value: T) {
    if let Some(out) = out {
        out.write(value);
    }
}

/// `pointer` must be null, or a string that ends in a zero and outlives the result.
pub(crate) unsafe fn text<'a>(name: &str, pointer: *const c_char) -> Result<&'a str, Failure> {
    required(name, (!pointer.is_null()).then_some(()))?;
    // SAFETY: it is not null, and the caller vouches for the rest.
    unsafe { CStr::from_ptr(pointer) }.to_str().map_err(|_| Failure::bad_argument(format!("`{name}` is not UTF-8")))
}

/// `pointer` must be null, or point to `count` strings, each as for [`text`].
pub(crate) unsafe fn texts<'a>(
    name: &str,
    pointer: *const *const c_char,
    count: usize,
) -> Result<Vec<&'a str>, Failure> {
    // SAFETY: the caller vouches for it.
    unsafe { array(name, pointer, count)?.iter().map(|&it| text(&format!("{name}[]"), it)).collect() }
}

/// A negative timeout is for ever.
pub(crate) fn timeout(nanos: i64) -> Duration {
    u64::try_from(nanos).map_or(Duration::MAX, Duration::from_nanos)
}

pub(crate) fn watch_exists<T>(id: u64, found: Option<T>) -> Result<T, Failure> {
    found.ok_or_else(|| Failure::bad_argument(format!("no watch has id {id}")))
}

/// `pointer` must be null, or point to `count` values that outlive the result.
pub(crate) unsafe fn array<'a, T>(name: &str, pointer: *const T, count: usize) -> Result<&'a [T], Failure> {
    if is_empty(name, pointer, count)? {
        return Ok(&[]);
    }
    // SAFETY: it is not null and its size fits, and the caller vouches for the rest.
    Ok(unsafe { std::slice::from_raw_parts(pointer, count) })
}

/// `pointer` must be null, or point to room for `count` values that nothing else uses meanwhile.
pub(crate) unsafe fn room<'a, T>(
    name: &str,
    pointer: *mut T,
    count: usize,
) -> Result<&'a mut [MaybeUninit<T>], Failure> {
    if is_empty(name, pointer, count)? {
        return Ok(&mut []);
    }
    // SAFETY: it is not null and its size fits, and the caller vouches for the rest.
    Ok(unsafe { std::slice::from_raw_parts_mut(pointer.cast(), count) })
}

/// An empty array may be null, and any other must be one that could exist.
fn is_empty<T>(name: &str, pointer: *const T, count: usize) -> Result<bool, Failure> {
    if count > isize::MAX as usize / size_of::<T>() {
        return Err(Failure::bad_argument(format!("`{name}` cannot have {count} elements")));
    }
    required(name, (count == 0 || !pointer.is_null()).then_some(count == 0))
}
