//! Which datagram goes next, and when.

use std::time::Duration;

use super::arrears::Sent;
use super::parts::{Life, Publisher};
use super::scheduler::{Claim, LaneState, Turn};
use crate::lans::Reach;
use crate::time::ms;
use crate::tuning::CHEAPEST_ROUND;
use crate::wire::LingerStep;
use crate::{Destination, Instant, Transmit};

/// A heartbeat this late means that the process was not running.
const STOPPED: Duration = ms(100);

/// Messages that have gathered in a driver leave in one burst, so no more than so many bytes may gather.
const GATHERED_BYTES: f64 = 12_000.0;

impl Publisher {
    /// Runs timers and writes the most urgent datagram, if any is due, into a buffer of at least `max_datagram` bytes.
    pub fn poll_transmit(&mut self, now: Instant, buffer: &mut [u8]) -> Option<Transmit> {
        let buffer = &mut buffer[..self.settings.max_datagram];
        if self.life == Life::Open {
            self.open_until = now;
        }
        self.notice_stop(now);
        if let Some((fit, stop)) = self.catch_up.lateness.note_poll(now) {
            self.lanes.playhead.pacer.note_fit(now, fit, stop);
        }
        self.review_quiet_start(now);
        self.review_roster(now);
        let Some(transmit) = self.announce(now, buffer).or_else(|| self.schedule(now, buffer)) else {
            self.catch_up.lateness.note_idle(self.next_deadline().max(now));
            return None;
        };
        self.pass_on(now, transmit, buffer);
        self.counters.count_sent(&transmit);
        Some(transmit)
    }

    /// When to call [`poll_transmit`](Self::poll_transmit) again. Any other call may bring it forward.
    pub fn next_deadline(&self) -> Instant {
        self.deadline_with(self.lanes.deadline())
    }

    /// The same, for a driver that expects another flush within a millisecond or two. It leaves out what can wait for that.
    pub fn urgent_deadline(&self) -> Instant {
        self.deadline_with(self.lanes.urgent_deadline())
    }

    fn deadline_with(&self, lanes_at: Instant) -> Instant {
        let announce_at = if self.digest.is_due() { self.born_at } else { self.heartbeat_timer.deadline() };
        let replies_at = if self.witness.is_due() { self.born_at } else { self.replies.deadline() };
        let answers_at = replies_at.min(self.catch_up.deadline());
        let lanes_at = lanes_at.max(self.max_rate.ready_at());
        announce_at.min(lanes_at).min(self.roster.deadline()).min(answers_at).min(self.copies.deadline())
    }

    /// Whether, after the driver's last poll at `now`, messages are left that wait only for the driver, for `max_rate`
    /// or for the lanes to open. A driver may then hold its application back, and in doing so waits for no subscriber.
    pub fn is_overrun(&self, now: Instant) -> bool {
        self.lanes.is_overrun(now)
    }

    /// How long a driver may let new messages gather before it passes them on, since their packets would wait anyway.
    pub fn messages_may_wait(&self) -> Duration {
        let bytes_per_second = self.published.per_second() * f64::from(self.mean_message_bytes());
        let for_burst = Duration::from_secs_f64(GATHERED_BYTES / bytes_per_second.max(1.0));
        self.lanes.linger_step().round().min(for_burst).min(LingerStep::new(1).round())
    }

    /// Under a steady load, the driver's thread ran this long after its sleep should have ended.
    pub fn note_wake_up(&mut self, now: Instant, late_by: Duration) {
        self.lanes.note_wake_up(now, late_by);
    }

    /// The driver has had to wait for room on its link, and so was not late for want of a core.
    pub fn note_full_link(&mut self, now: Instant) {
        self.lanes.playhead.pacer.note_full_link(now);
        self.scheduler.note_full_link();
    }

    /// For a driver on two LANs: what each is to those [listeners](Self::listeners) that are on both.
    pub fn note_reach(&mut self, reach: [Reach; 2]) {
        self.has_lost_a_lan = reach.contains(&Reach::Nobody) && reach.contains(&Reach::Sole);
    }

    /// The size of the messages that have yet to be sent for the first time.
    pub fn unsent_bytes(&self) -> usize {
        self.lanes.playhead.first_waiting().map_or(0, |(stream, seq)| self.window.bytes_from(stream, seq))
    }

    /// Whether any message has yet to be sent for the first time, even one that is in a packet already.
    pub fn has_unsent(&self) -> bool {
        self.lanes.unsent_from(&self.window).is_some()
    }

    /// Whether the next datagram is a heartbeat, or goes with one.
    pub(crate) fn is_announcement_due(&self, now: Instant) -> bool {
        self.digest.is_due() || now >= self.heartbeat_timer.deadline()
    }

    /// The subscribers that have lately said that they want some of its topics.
    pub fn listeners(&self) -> impl Iterator<Item = std::net::SocketAddrV4> {
        self.audience.listeners().map(|it| it.0)
    }

    /// The subscribers that have lately asked for their first answer. Their addresses are unproven.
    pub fn newcomers(&self) -> impl Iterator<Item = std::net::SocketAddrV4> {
        self.audience.new_desks()
    }

    /// Whether it is routed and new, and as yet multicasts only on the control group.
    pub fn is_starting_quietly(&self) -> bool {
        self.quiet_start.is_some()
    }

    /// After a stop, the application may run before the driver does.
    #[inline]
    pub(super) fn notice_stop(&mut self, now: Instant) {
        let stopped_at = self.heartbeat_timer.deadline();
        if now > stopped_at + STOPPED {
            self.arrears.note_stop(now, now - stopped_at);
            self.lanes.playhead.pacer.note_stop(now, now - stopped_at);
        }
    }

    pub(super) fn review_arrears(&mut self, now: Instant) {
        let (pacer, data, copies) = (&self.lanes.playhead.pacer, self.counters.data_sent, self.counters.copies_sent);
        let recovery = self.counters.repairs_sent + self.counters.parity_sent + self.counters.catch_up_sent;
        let sent = Sent { message_bytes: pacer.sent(), data, recovery, copies, copies_due: self.copies.due };
        let lag = now - self.lanes.unsent_from(&self.window).unwrap_or(now);
        if lag > CHEAPEST_ROUND || self.lanes.are_late(now) {
            if !self.lanes.may_hold_publish() {
                self.arrears.note_unhindered(now, lag, pacer.feed_at(now));
            }
            self.scheduler.note_claim(self.arrears.review(now, sent, lag));
        } else {
            self.arrears.note_on_time(now, sent, pacer.feed_at(now));
            self.scheduler.note_claim(Claim::default());
        }
    }

    /// Live data or an answer.
    #[inline]
    fn schedule(&mut self, now: Instant, buffer: &mut [u8]) -> Option<Transmit> {
        let are_late = self.scheduler.is_never_idle() && self.lanes.are_late(now);
        let (lanes, is_busy) =
            (LaneState { are_late, are_unheard: self.is_all_unicast }, self.scheduler.are_lanes_busy());
        self.scheduler.offer(now, lanes, |turn| match turn {
            Turn::Lanes => {
                // A LAN that has failed may have carried far more than the other. New messages would only wait behind that.
                if is_busy
                    && self.has_lost_a_lan
                    && usize::from(self.catch_up.askers) >= self.audience.reporting()
                    && let Some(backlog) = self.catch_up.poll_transmit(now, true, &self.window, &mut self.lanes, buffer)
                {
                    return Some(backlog);
                }
                self.max_rate.admit(now, || self.lanes.poll_transmit(now, is_busy, &self.window, buffer))
            }
            Turn::Repair => self.lanes.poll_repair(now, &mut self.counters, &self.window, buffer),
            Turn::Reply => (self.witness.goes_first().then(|| self.witness.poll_transmit(now, buffer)).flatten())
                .or_else(|| {
                    self.replies.poll_transmit(now, self.heartbeat_timer.deadline(), self.epoch, &self.catalog, buffer)
                })
                .or_else(|| self.witness.poll_transmit(now, buffer)),
            Turn::Copy => self.copies.poll_transmit(&self.roster, buffer),
            Turn::HeartbeatCopy => {
                self.counters.copies_dropped += self.copies.skip_to_control();
                self.copies.poll_transmit(&self.roster, buffer)
            }
            Turn::CatchUp | Turn::SmallDebt => {
                self.catch_up.poll_transmit(now, turn == Turn::CatchUp, &self.window, &mut self.lanes, buffer)
            }
        })
    }

    /// Has a finished datagram copied for those who need that.
    #[inline]
    fn pass_on(&mut self, now: Instant, transmit: Transmit, buffer: &[u8]) {
        let datagram = &buffer[..transmit.len];
        if let Destination::Group(group) = transmit.to {
            self.roster.count(group, transmit.len, transmit.purpose);
            let takers = self.roster.takers(group).len();
            self.counters.copies_dropped += u64::from(takers > 0 && !self.copies.push(now, group, datagram, takers));
        }
    }

    #[inline]
    fn review_quiet_start(&mut self, now: Instant) {
        let Some(start) = &mut self.quiet_start else { return };
        if start.weigh(now, self.counters.bytes_published, self.audience.size()) {
            self.lanes.playhead.hold(now);
        }
        if self.life != Life::Open || start.is_over(now) {
            self.quiet_start = None;
            self.heartbeat_timer.end_slow_beats(now);
        }
    }

    /// A greeting makes a desk say hello, and so learn how it is served now.
    #[inline]
    pub(super) fn review_roster(&mut self, now: Instant) {
        if now >= self.roster.deadline() {
            for desk in self.roster.review(now, &mut self.counters) {
                self.replies.push(now, desk, self.greeting(now));
            }
        }
    }

    /// No message's window begins until it has been sent.
    pub(super) fn note_unsent(&mut self, now: Instant) {
        self.window.note_unsent(now, self.lanes.unsent_from(&self.window).unwrap_or(now).min(self.collected_until));
    }
}
