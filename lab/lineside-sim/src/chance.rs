//! Where every random draw comes from.

use std::sync::LazyLock;

/// A number in the variable `SIM_DRAW` deals every world's losses and backoffs afresh. That is how `compare-draws` runs a
/// test, unchanged, on draws other than its own.
pub(crate) static OTHER_DRAW: LazyLock<Option<u64>> =
    LazyLock::new(|| std::env::var("SIM_DRAW").ok().map(|draw| draw.parse().expect("SIM_DRAW must be a number")));

/// A generator of its own for each user of chance, so that no draw depends on the order in which hosts run.
pub(crate) fn chance(seed: u64, user: &str, place: [usize; 2]) -> fastrand::Rng {
    let parts = user.bytes().map(u64::from).chain(place.map(|part| part as u64)).chain(*OTHER_DRAW);
    fastrand::Rng::with_seed(parts.fold(seed, |state, part| fastrand::Rng::with_seed(state).u64(..) ^ part)).fork()
}
