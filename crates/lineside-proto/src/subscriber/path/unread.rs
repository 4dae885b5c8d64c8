//! How far behind a desk is in reading its own sockets.
//!
//! The driver says how long each datagram has waited, so this is known and need not be inferred as a network's queue is.

use std::time::Duration;

use crate::time::ms;

/// A desk that waits for a core now and then has shorter waits than this, and still has time to spare.
const LONG_WAIT: Duration = ms(50);

/// The queue in a desk's own sockets.
#[derive(Debug, Default, Clone, Copy)]
pub struct OwnQueue {
    /// How long datagrams have waited in a step in which the sockets were never empty. Otherwise it is zero.
    pub wait: Duration,
    /// The same for the step before.
    earlier_wait: Duration,
}

impl OwnQueue {
    /// Zero unless it shows that the desk is sent more than it can handle.
    pub fn if_long(self) -> Duration {
        if self.wait < LONG_WAIT { Duration::ZERO } else { self.wait }
    }

    /// The same, if it has outlasted a step. One wait for a core leaves a long queue too, but that is soon read.
    pub fn if_lasting(self) -> Duration {
        if self.earlier_wait < LONG_WAIT { Duration::ZERO } else { self.if_long() }
    }
}

#[derive(Debug, Default)]
pub struct Unread {
    /// The longest waits in the last step and in this one. Absent while the sockets are known to be empty.
    longest_waits: Option<[Duration; 2]>,
    /// The same, whether or not they have been emptied.
    longest_in_steps: [Duration; 2],
    was_drained_in_step: bool,
    queue: OwnQueue,
}

impl Unread {
    #[inline]
    pub fn note_datagram(&mut self, waited: Duration) {
        let [_, longest] = self.longest_waits.get_or_insert_default();
        *longest = waited.max(*longest);
        self.longest_in_steps[1] = waited.max(self.longest_in_steps[1]);
    }

    pub fn note_drained(&mut self) {
        (self.longest_waits, self.was_drained_in_step) = (None, true);
    }

    /// Whether datagrams may be waiting in the sockets.
    pub fn may_be_any(&self) -> bool {
        self.longest_waits.is_some()
    }

    /// About how long a datagram that comes now will wait.
    pub fn wait(&self) -> Duration {
        self.longest_waits.into_iter().flatten().max().unwrap_or_default()
    }

    /// Whether that shows the desk to be short of CPU.
    pub fn is_long(&self) -> bool {
        self.wait() >= LONG_WAIT
    }

    /// The longest that one waited in the last step, even if the sockets have been emptied since.
    pub fn last_wait(&self) -> Duration {
        self.longest_in_steps[0]
    }

    /// Whether that was longer than any but a desk that is short of CPU makes it.
    pub fn has_waited_long(&self) -> bool {
        self.last_wait() >= LONG_WAIT
    }

    /// Ends a step.
    pub fn review(&mut self) -> OwnQueue {
        self.longest_in_steps = [self.longest_in_steps[1], Duration::ZERO];
        let [_, wait] = self.longest_waits.unwrap_or_default();
        self.longest_waits = self.longest_waits.map(|_| [wait, Duration::ZERO]);
        let wait = if std::mem::take(&mut self.was_drained_in_step) { Duration::ZERO } else { wait };
        self.queue = OwnQueue { wait, earlier_wait: self.queue.wait };
        self.queue
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_long_wait_is_a_lasting_queue_only_if_the_sockets_stay_unread_for_a_second_step() {
        let mut unread = Unread::default();
        let lasting = [false, true, false, false].map(|is_drained| {
            unread.note_datagram(ms(60));
            is_drained.then(|| unread.note_drained());
            unread.review().if_lasting()
        });
        assert_eq!(lasting, [0, 0, 0, 60].map(ms));
    }
}
