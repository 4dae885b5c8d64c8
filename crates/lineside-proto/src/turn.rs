//! One turn of a subscriber's loop, for any driver: the library, the simulator and the tests all run this.
//!
//! The application's own thread takes the turns while it polls. Once it has been away for [`STANDBY_AFTER`], the driver
//! takes them for it, so a slow or sleeping application is no event on the network. Only a stopped process takes none.

use std::time::Duration;

use crate::{Instant, Membership, Subscriber};

/// How long an application is away before its driver stands in for it. The driver may take as long again to begin.
pub const STANDBY_AFTER: Duration = Duration::from_millis(1);

/// How far a driver that has fallen behind reads ahead, into a spool of datagrams that wait to be handled.
#[derive(Debug)]
pub struct Spooling;

impl Spooling {
    /// The spool may take one part in so many of `held_bytes`.
    pub const PART_OF_HELD_BYTES: usize = 4;

    /// It reads no further while the oldest datagram has waited this long, since the gaps among them must still be mended.
    pub const LONGEST_WAIT: Duration = Duration::from_secs(3);

    /// A flood must leave time to handle something, so one turn reads ahead by no more batches than this.
    pub const MOST_BATCHES: usize = 16;
}

/// What one read of the sockets found.
#[derive(Debug, Clone, Copy)]
pub struct Received {
    /// If it emptied them, a time before which nothing is left unread.
    pub drained_at: Option<Instant>,
    /// How many more datagrams they have dropped for want of room.
    pub overflowed: u64,
}

/// A subscriber's clock and sockets. No method waits.
pub trait Sockets {
    /// Why a read failed.
    type Error;

    /// About the most that one turn moves from the hold to the inbox. The end of a catch-up frees all that came live
    /// meanwhile, and no poll could return while that was copied whole.
    const DELIVERED_FROM_HOLD_BYTES: usize = 1 << 20;

    /// The time.
    fn now(&self) -> Instant;

    /// Hands the subscriber a bounded batch of what has arrived.
    fn receive(&mut self, subscriber: &mut Subscriber) -> Result<Received, Self::Error>;

    /// Sends what [`Subscriber::poll_transmit`] gives, and says whether to call again.
    fn transmit(&mut self, subscriber: &mut Subscriber) -> bool;

    /// Joins or leaves a group.
    fn change(&mut self, membership: Membership);

    /// Whether this turn should make few events, so that the application can catch up.
    fn gives_way(&self) -> bool {
        false
    }

    /// Whether to [mind the control group](Subscriber::mind_control_group).
    fn shares_memberships(&self) -> bool;
}

impl Subscriber {
    /// Reads a batch, runs the timers, and sends and joins what is due. With no [room](Self::has_room) it is a paused desk,
    /// and only looks after the events that wait. The next turn is due when a datagram comes, or [by a time](Self::next_turn).
    #[inline]
    pub fn take_turn<S: Sockets>(&mut self, sockets: &mut S) -> Result<(), S::Error> {
        if !self.has_room() {
            self.expire_events(sockets.now());
            self.check_freshness(sockets.now());
            return Ok(());
        }
        if !sockets.gives_way() {
            self.allow_deliveries(sockets.now(), S::DELIVERED_FROM_HOLD_BYTES);
        }
        // Datagrams come before timers: what looks overdue may be waiting in the socket.
        let Received { drained_at, overflowed } = sockets.receive(self)?;
        self.let_go_of_read_buffer();
        self.note_overflow(overflowed);
        drained_at.into_iter().for_each(|at| self.note_drained(at));
        while sockets.transmit(self) {}
        if sockets.shares_memberships() {
            self.mind_control_group(sockets.now());
        }
        while let Some(membership) = self.poll_membership() {
            sockets.change(membership);
        }
        Ok(())
    }

    /// When the next turn is due if no datagram comes, or if there is no room for any.
    pub fn next_turn(&self) -> Instant {
        if self.has_room() { self.next_deadline() } else { self.freshness_holds_until() }
    }
}
