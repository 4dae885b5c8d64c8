//! Whatever desks share follows the middle one, so that no few of them can move it.

use std::cmp::Ordering;

pub(super) fn median_by<T: Copy + Default>(
    values: impl Iterator<Item = T>,
    order: impl FnMut(&T, &T) -> Ordering,
) -> T {
    let mut values: Vec<_> = values.collect();
    let middle = values.len() / 2;
    if values.is_empty() { T::default() } else { *values.select_nth_unstable_by(middle, order).1 }
}
