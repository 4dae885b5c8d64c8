//! Searching a long list whose middle is in no cache.

use std::collections::VecDeque;

/// As `partition_point`, for an answer that is usually near the front, or is all of them.
pub(super) fn count_leading<T: Copy>(items: &VecDeque<T>, is_leading: impl Fn(T) -> bool) -> usize {
    if items.back().is_none_or(|&last| is_leading(last)) {
        return items.len();
    }
    let (mut from, mut until) = (0, 0);
    while is_leading(items[until]) {
        (from, until) = (until + 1, (8 * until + 8).min(items.len() - 1));
    }
    while from < until {
        let middle = from.midpoint(until);
        if is_leading(items[middle]) { from = middle + 1 } else { until = middle }
    }
    from
}

#[cfg(test)]
mod tests {
    #[test]
    fn agrees_with_a_plain_count() {
        for (len, leading) in (0..100).flat_map(|len| (0..=len).map(move |leading| (len, leading))) {
            assert_eq!(super::count_leading(&(0..len).collect(), |it| it < leading), leading);
        }
    }
}
