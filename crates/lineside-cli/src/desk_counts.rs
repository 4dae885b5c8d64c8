//! How the desks that a publisher's status names compare with those that it counts.

use std::time::Duration;

use lineside::observer::Sighting;

/// A publisher no longer counts a desk that has not reported for this long, though it still names it.
const COUNTED_FOR: Duration = Duration::from_millis(3500);

/// How many of the named desks have stopped reporting.
pub fn silent_desks(sighting: &Sighting) -> usize {
    sighting.worst_listeners.iter().filter(|it| it.unexplained_quiet() >= COUNTED_FOR).count()
}

/// A status names only as many as fit in a datagram.
pub fn leaves_desks_out(sighting: &Sighting) -> bool {
    sighting.figures.is_some_and(|it| it.listeners as usize > sighting.worst_listeners.len() - silent_desks(sighting))
}
