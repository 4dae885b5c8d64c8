//! Where every random draw comes from.

/// A generator of its own for each user of chance, so that no draw depends on the order in which hosts run.
pub(crate) fn chance(seed: u64, user: &str, place: [usize; 2]) -> fastrand::Rng {
    let parts = user.bytes().map(u64::from).chain(place.map(|part| part as u64));
    fastrand::Rng::with_seed(parts.fold(seed, |state, part| fastrand::Rng::with_seed(state).u64(..) ^ part)).fork()
}
