//! How the lists grow that have an item for each topic or stream.

/// Grows a full list by a sixteenth, or more while it is short. A desk may know a quarter of a million topics, and doubling
/// could leave half of their memory unused.
pub fn push_sparingly<T>(list: &mut Vec<T>, item: T) {
    if list.len() == list.capacity() {
        list.reserve_exact((list.len() / 16).max(list.len().clamp(1, 16)));
    }
    list.push(item);
}
