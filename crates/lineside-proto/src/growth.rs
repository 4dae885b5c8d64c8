//! How the lists grow that have an item for each topic or stream.

/// Grows a full list by an eighth. A desk may know a quarter of a million topics, and doubling could leave half of
/// their memory unused.
pub fn push_sparingly<T>(list: &mut Vec<T>, item: T) {
    if list.len() == list.capacity() {
        list.reserve_exact((list.len() / 8).max(list.len().clamp(1, 32)));
    }
    list.push(item);
}
