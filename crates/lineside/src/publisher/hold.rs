//! When a publisher keeps its messages back for its own link. They wait in the window, whose time has not begun for them.

use std::time::Duration;

use lineside_proto::Instant;

use super::intake::MAX_UNSENT_BYTES;
use super::rhythm::ROUND;
use crate::transport::{BATCH, Room};

/// The link counts as what limits the publisher for this long after it was last full.
const LINK_LIMITS_FOR: Duration = Duration::from_secs(1);

/// Between two looks for room.
const LONGEST_PAUSE: Duration = Duration::from_millis(1);

/// A link that is down is taken to have room for twice the feed that it last carried, and for so many bytes a second and
/// so many at once besides.
const SURE_ROOM: (f64, f64) = (125_000.0, 250_000.0);

/// That feed is measured over this long, or up to twice as long.
const RATE_OVER: Duration = Duration::from_secs(1);

const STUCK: &str = "for a whole window no message could leave; the interface's queue is stuck or drops them";
const DOWN: &str =
    "for a whole window the interface was down or refused everything; check it, its cable and the firewall";

pub(super) struct Hold {
    window: Duration,
    held_since: Option<Instant>,
    limits_until: Instant,
    /// Since when messages have waited for a link that carries nothing.
    outage_since: Option<Instant>,
    /// Whether a desk on this host follows the publisher. It needs no link.
    pub(super) has_local_desk: bool,
    /// The bytes published so far.
    pub(super) published: u64,
    /// The same at two earlier times, and when the link was last up.
    carried: [(Instant, u64); 3],
    /// Why it has let messages go that could not leave.
    pub(super) failure: Option<&'static str>,
}

impl Hold {
    pub(super) fn new(window: Duration) -> Self {
        Self {
            window,
            held_since: None,
            limits_until: Instant::default(),
            outage_since: None,
            has_local_desk: false,
            published: 0,
            carried: Default::default(),
            failure: None,
        }
    }

    /// How many datagrams the next batch may multicast, besides heartbeats. `unsent_bytes` has none if no message waits.
    pub(super) fn allowance(
        &mut self,
        now: Instant,
        room: Room,
        unsent_bytes: impl FnOnce() -> Option<usize>,
    ) -> usize {
        if room != Room::Down {
            let ([older, old, _], new) = (self.carried, (now, self.published));
            self.carried = match now - old.0 {
                time if time >= RATE_OVER * 2 => [new; 3],
                time if time >= RATE_OVER => [old, new, new],
                _ => [older, old, new],
            };
        }
        let outage = match room {
            Room::For(_) | Room::Full => None,
            Room::Stuck { holds_messages } => {
                (holds_messages || self.outage_since.is_some() || unsent_bytes().is_some()).then_some(STUCK)
            }
            // A feed that fits its link can be fetched afterwards, and desks on this host need it meanwhile. But the
            // rest of a file would be dropped at the speed of memory, and the link could never repair so much in time.
            Room::Down => {
                let is_bulk = |bytes| {
                    self.is_link_the_limit(now)
                        || bytes >= MAX_UNSENT_BYTES / 2
                        || (!self.has_local_desk && self.has_outgrown_link(now))
                };
                (self.outage_since.is_some() || unsent_bytes().is_some_and(is_bulk)).then_some(DOWN)
            }
        };
        self.outage_since = outage.map(|_| self.outage_since.unwrap_or(now));
        let allowance = match (room, self.outage_since) {
            (Room::For(count), _) => count,
            // The application must not be held for ever, so after a window the close fails instead.
            (_, Some(since)) if now - since >= self.window => {
                self.failure = outage;
                BATCH
            }
            (Room::Full, _) | (_, Some(_)) => 0,
            (_, None) => BATCH,
        };
        self.held_since = (allowance == 0).then(|| self.held_since.unwrap_or(now));
        if allowance == 0 {
            self.note_full_link(now);
        }
        allowance
    }

    fn has_outgrown_link(&self, now: Instant) -> bool {
        let ([(from, before), _, (until, carried)], (sure_rate, sure_bytes)) = (self.carried, SURE_ROOM);
        let rate = (carried - before) as f64 / (until - from).max(RATE_OVER).as_secs_f64();
        (self.published - carried) as f64 > sure_bytes + rate + (sure_rate + 2.0 * rate) * (now - until).as_secs_f64()
    }

    pub(super) fn note_full_link(&mut self, now: Instant) {
        self.limits_until = now + LINK_LIMITS_FOR;
    }

    pub(super) fn is_link_the_limit(&self, now: Instant) -> bool {
        now < self.limits_until
    }

    /// The least time from one round to the next.
    pub(super) fn pause(&self, now: Instant) -> Duration {
        self.held_since.map_or(ROUND, |since| ((now - since) / 8).clamp(ROUND, LONGEST_PAUSE))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const WINDOW: Duration = Duration::from_secs(10);

    fn at(seconds: u64) -> Instant {
        Instant::default() + Duration::from_secs(seconds)
    }

    #[test]
    fn a_full_link_that_moves_is_waited_for_however_long_that_takes() {
        let mut hold = Hold::new(WINDOW);
        assert!((0..100).all(|time| hold.allowance(at(time), Room::Full, || Some(1)) == 0));
        assert_eq!(hold.failure, None);
    }

    #[test]
    fn a_stuck_queue_is_waited_for_for_a_window_and_then_fails_the_close() {
        let (mut hold, stuck) = (Hold::new(WINDOW), Room::Stuck { holds_messages: false });
        assert_eq!([0, 50].map(|time| hold.allowance(at(time), stuck, || None)), [BATCH; 2]);
        assert_eq!([60, 69].map(|time| hold.allowance(at(time), stuck, || Some(1))), [0; 2]);
        assert_eq!(hold.failure, None);
        assert_eq!([70, 71].map(|time| hold.allowance(at(time), stuck, || Some(1))), [BATCH; 2]);
        assert_eq!((hold.allowance(at(72), Room::For(8), || None), hold.failure), (8, Some(STUCK)));
    }

    #[test]
    fn a_link_that_is_down_holds_back_a_slowly_read_file_but_not_a_feed_that_it_has_carried() {
        for (bytes_before, allowance) in [(0, 0), (10_000, BATCH)] {
            let mut hold = Hold::new(WINDOW);
            let allowances = (0..600).map(|step| {
                let (bytes, room) = if step < 300 { (bytes_before, Room::For(BATCH)) } else { (10_000, Room::Down) };
                hold.published += bytes;
                hold.allowance(at(5) + Duration::from_millis(10 * step), room, || Some(10_000))
            });
            assert_eq!(allowances.min(), Some(allowance));
        }
    }

    #[test]
    fn a_link_that_is_down_keeps_no_burst_from_a_desk_on_the_same_host() {
        let mut hold = Hold { has_local_desk: true, ..Hold::new(WINDOW) };
        hold.allowance(at(5), Room::For(BATCH), || None);
        hold.published = 800_000;
        assert_eq!(hold.allowance(at(6), Room::Down, || Some(800_000)), BATCH);
    }

    #[test]
    fn a_link_that_is_down_holds_back_a_file_but_not_a_paced_feed() {
        for (unsent, allowance) in [(1000, BATCH), (MAX_UNSENT_BYTES, 0)] {
            assert_eq!(Hold::new(WINDOW).allowance(at(5), Room::Down, || Some(unsent)), allowance);
        }
    }
}
