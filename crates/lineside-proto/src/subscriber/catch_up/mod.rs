//! Gets from one publisher's window what its lanes have not brought.
//!
//! The `fetcher` asks, as fast as the `lease` allows, and the lease follows `congestion` and the core's `load`. A desk
//! stays on the lanes meanwhile, so that its debt only shrinks. It leaves them in two cases: its hold would not last, or
//! they are too much for its path even with the lease cut. Then all that it gets is leased, and cannot overload anything.

mod congestion;
mod fetcher;
mod lease;
mod load;
mod overdue;

use std::time::Duration;

pub(super) use self::congestion::Socket;
use self::congestion::{Congestion, Leased, Signal};
use self::fetcher::Fetcher;
pub(super) use self::fetcher::wants;
use self::lease::{Lease, Step};
pub(super) use self::load::{Load, LoadMeter};
use super::streams::Stream;
use crate::holdoff::Holdoff;
use crate::tuning::{
    ANSWER_WITHIN, BLOCK_TIME_HALVES_IN, BLOCK_TIMES, BUSY_CORE, CROWD_SPAN, FIRST_LEASE, FIRST_WINDOW, FRUITLESS_CUTS,
    HOLDOFF, LANES_FIRST, LEASE_TERM, LEAST_GAIN, LONG_QUEUE, LONGEST_LINGER, STEP, STRAINED_CORE,
};
use crate::wire::{Fetch, List, Pressure, Replay, Tag};
use crate::{Instant, Position, StreamId};

/// What a feed owes the desk, and how busy it is.
#[derive(Debug, Clone, Copy, Default)]
pub(super) struct Debt {
    pub bytes: f64,
    /// Of the streams that are wanted, and of those that share their branches and would come with them.
    pub bytes_per_second: f64,
    /// The publisher's.
    pub window: Duration,
}

/// What all of a desk's feeds share, as of one step.
#[derive(Debug, Clone, Copy)]
pub(super) struct Room {
    pub load: Load,
    pub free_hold_bytes: f64,
    /// The sum of the feeds' claims.
    pub claims: f64,
    /// The sum of their debts.
    pub debt: Debt,
    /// Some feed has just found its lanes too much. Quieter ones would take longer to see it.
    pub is_overloaded: bool,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Place {
    OnLanes,
    /// Off them, because what they bring could not be held until its turn.
    OutOfRoom,
    /// Off them, because they overload its path.
    Overloaded,
}

#[derive(Debug)]
pub(super) struct CatchUp {
    pub congestion: Congestion,
    pub fetcher: Fetcher,
    lease: Lease,
    place: Place,
    moved_at: Option<Instant>,
    rejoining: Holdoff,
    insisting: Holdoff,
    /// Whether the publisher last said that we are served on the shadows.
    is_shared: bool,
    lacked_at: Instant,
    sharing: Holdoff,
    fetches: u64,
    last_replay: u64,
    /// Whether any records have come since the last fetch.
    is_answered: bool,
    debt: Debt,
    /// In bytes, when the lanes could last have been tried.
    earlier_debt: f64,
    hold_bytes: f64,
    /// Paying a debt at the feed's own speed means holding as much again, and what struck one feed may have struck all.
    affordable_debt: f64,
    /// The lease lately, as a part of the feed.
    speed: f64,
    /// Leased bytes: since the last step, since the debt began, and still to come before the last fetch's credit is half spent.
    arrived_bytes: usize,
    paid_bytes: usize,
    half_credit_bytes: usize,
    /// When records last came under the lease, or were last not awaited.
    served_at: Instant,
    prompted_at: Instant,
    reviewed_at: Instant,
    /// The publisher's, as of then.
    uptime: Duration,
    block_time: Duration,
    is_giving_way: bool,
    /// The highest lately, and until when that stands.
    pressure: (Pressure, Instant),
}

impl CatchUp {
    pub fn new(now: Instant, hold_bytes: usize) -> Self {
        Self {
            congestion: Congestion::new(now),
            fetcher: Fetcher::new(),
            lease: Lease::default(),
            place: Place::OnLanes,
            moved_at: None,
            rejoining: Holdoff::default(),
            insisting: Holdoff::default(),
            is_shared: false,
            lacked_at: now,
            sharing: Holdoff::default(),
            fetches: 0,
            last_replay: 0,
            is_answered: false,
            debt: Debt::default(),
            earlier_debt: 0.0,
            hold_bytes: hold_bytes as f64,
            affordable_debt: hold_bytes as f64 / 2.0,
            speed: 1.0,
            arrived_bytes: 0,
            paid_bytes: 0,
            half_credit_bytes: 0,
            served_at: now,
            prompted_at: now,
            reviewed_at: now,
            uptime: Duration::ZERO,
            block_time: *BLOCK_TIMES.start(),
            is_giving_way: false,
            pressure: (Pressure::Easy, now),
        }
    }

    pub fn is_on_lanes(&self) -> bool {
        self.place == Place::OnLanes
    }

    pub fn has_just_left(&self, now: Instant) -> bool {
        self.place == Place::Overloaded && self.has_moved_within(now, STEP * 3)
    }

    /// Says whether the next fetch should name no shadows. That draws a reply, which shows that fetches get through.
    pub fn needs_reply(&mut self, now: Instant) -> bool {
        let is_due = self.is_shared && now - self.served_at.max(self.prompted_at) >= ANSWER_WITHIN;
        if is_due {
            self.prompted_at = now;
        }
        is_due
    }

    pub fn served_at(&self) -> Instant {
        self.served_at
    }

    pub fn is_shared(&self) -> bool {
        self.is_shared
    }

    /// Its vote on the publisher's block time. To be busy matters only if that could fall.
    pub fn pressure(&self) -> Pressure {
        match self.pressure.0 {
            Pressure::Busy if self.block_time <= *BLOCK_TIMES.start() => Pressure::Easy,
            pressure => pressure,
        }
    }

    /// Its weight when the hold and the core are divided: the rate that would keep up, and pay its debt in a second.
    pub fn claim(&self) -> f64 {
        if self.fetcher.is_fetching() { self.debt.bytes_per_second + self.debt.bytes + 1.0 } else { 0.0 }
    }

    pub fn debt(&self) -> Debt {
        self.debt
    }

    pub fn set_debt(&mut self, debt: Debt) {
        self.debt = debt;
        // A feed that has gone quiet still loses its past to the window's edge, as fast as that was published.
        self.lease.set_feed_rate(debt.bytes_per_second.max(2.0 * debt.bytes / debt.window.max(STEP).as_secs_f64()));
    }

    pub fn hear_block_time(&mut self, block_time: Duration, is_giving_way: bool) {
        (self.block_time, self.is_giving_way) = (block_time.min(*BLOCK_TIMES.end()), is_giving_way);
    }

    /// Records have come under the lease, in a replay or on a shadow.
    #[inline]
    pub fn count_leased(&mut self, now: Instant, bytes: usize) {
        self.arrived_bytes += bytes;
        self.paid_bytes += bytes;
        self.half_credit_bytes = self.half_credit_bytes.saturating_sub(bytes);
        if self.half_credit_bytes == 0 && self.fetcher.is_fetching() {
            self.fetcher.hurry(now);
        }
    }

    pub fn hear_replay(&mut self, now: Instant, replay: &Replay<'_>) {
        let is_latest = replay.sent_at >= self.congestion.echo(Socket::Unicast);
        self.congestion.hear(now, replay.sent_at, Socket::Unicast);
        if !is_latest {
            return self.congestion.count_overtaken();
        }
        let expected = std::mem::replace(&mut self.last_replay, replay.number) + 1;
        let missed = replay.number.saturating_sub(expected);
        self.congestion.count(replay.sent_at, replay.records.as_bytes().len(), missed, missed > 0);
        let is_last = replay.records.as_bytes().is_empty();
        self.is_answered |= !is_last;
        // There may be holes that the last fetch had no room to name.
        if (replay.number != expected && replay.number > 1) || (is_last && self.is_answered && self.is_on_lanes()) {
            self.fetcher.hurry(now);
        }
        if replay.is_shared != self.is_shared && self.fetcher.is_fetching() && self.sharing.try_again(now) {
            self.is_shared = replay.is_shared;
            self.fetcher.start_over(now);
        }
    }

    /// A shadow that we have joined cannot be heard.
    pub fn stop_sharing(&mut self, now: Instant) {
        self.is_shared = false;
        self.sharing.fail(now);
        self.fetcher.start_over(now);
    }

    /// The streams to fetch now, each up to a position. Call it at the fetcher's deadline.
    pub fn poll(&mut self, now: Instant, streams: &[Stream], round_trip: Duration) -> Vec<(StreamId, Position)> {
        let patience = (LANES_FIRST + self.block_time + (round_trip + self.congestion.delay()) * 4)
            .min(self.block_time + STEP * 2);
        // Until the switches have acted on its joins, a desk that is back on the lanes goes on fetching everything.
        let is_rejoining = self.has_moved_within(now, STEP * 3 / 2);
        let lacking = self.fetcher.poll(now, streams, (self.is_on_lanes() && !is_rejoining).then_some(patience));
        if lacking.is_empty() {
            self.paid_bytes = 0;
        } else {
            // The publisher keeps our place in a crowd this long, and asking again would cost a round trip.
            self.is_shared &= now - std::mem::replace(&mut self.lacked_at, now) < CROWD_SPAN / 2;
        }
        lacking
    }

    /// A switch whose table is full floods a new group for as long as it has members. So desks whose lanes overload a
    /// link keep off the shadows until all of them have left the lanes.
    pub fn must_wait_for_shadows(&self, now: Instant) -> bool {
        self.is_shared
            && self.fetcher.is_fetching()
            && match self.place {
                Place::OnLanes => self.are_lanes_dear() && self.congestion.cuts() > 1 && self.congestion.is_losing(),
                Place::Overloaded => self.has_moved_within(now, STEP * 2),
                Place::OutOfRoom => false,
            }
    }

    /// Says whether it must leave the lanes. That comes before joining any shadow, so that switches have room for it.
    pub fn runs_out_of_room(&mut self, now: Instant) -> bool {
        let must_leave = self.is_on_lanes()
            && self.debt.bytes > self.affordable_debt.max(self.debt.bytes_per_second * (STEP * 4).as_secs_f64());
        if must_leave {
            self.move_to(now, Place::OutOfRoom);
        }
        must_leave
    }

    pub fn fetch<'a>(&mut self, now: Instant, token: Tag, round_trip: Duration, shadows: &'a [u8]) -> Fetch<'a> {
        let (lease, round_trip) = (self.lease.bytes_per_second(), self.without_queue(round_trip));
        let (echo, can_share) = (self.congestion.echo(Socket::Unicast), self.sharing.try_again(now));
        self.fetches += 1;
        let mut fetch = Fetch {
            token,
            number: self.fetches,
            lease: lease as u64,
            credit: 0,
            echo,
            can_share,
            shadows,
            wants: List::default(),
        };
        let mut credit = lease * (fetch.interval() * LEASE_TERM + round_trip).as_secs_f64();
        // Most debts are small, and should not wait for steps to pass. This window is paced by its own arrival.
        let window = FIRST_WINDOW + self.paid_bytes as f64;
        // A busy feed's backlog would gain little, and others may be about to ask for the same.
        let is_backlog = self.debt.bytes.min(self.debt.bytes_per_second / 4.0) > SMALL_DEBT;
        let is_calm =
            self.lease.is_untried() && self.pressure.0 < Pressure::Strained && self.block_time == *BLOCK_TIMES.start();
        if is_calm && !is_backlog && !self.is_shared && window < SMALL_DEBT {
            (fetch.lease, credit) =
                ((window / (STEP / 16).max(round_trip).as_secs_f64()).max(lease) as u64, window.max(credit));
        }
        // What follows a lost packet has to be held. Beyond that, credit is a gamble, worth taking to span a round trip.
        let credit = credit.min(self.hold_bytes / 2.0 + (lease * round_trip.as_secs_f64()).min(2.0 * self.hold_bytes));
        self.is_answered = false;
        self.half_credit_bytes = (credit / 2.0) as usize;
        self.fetcher.repeat_in(fetch.interval(), round_trip);
        Fetch { credit: credit as u64, ..fetch }
    }

    /// Credit for a round trip that includes a queue would keep that queue full.
    fn without_queue(&self, round_trip: Duration) -> Duration {
        if self.congestion.cuts() > 0 { round_trip.saturating_sub(self.congestion.delay()) } else { round_trip }
    }

    /// Ends a step.
    pub fn review(&mut self, now: Instant, round_trip: Duration, room: Room) {
        let elapsed = now - std::mem::replace(&mut self.reviewed_at, now);
        let arrived = std::mem::take(&mut self.arrived_bytes) as f64 / elapsed.max(STEP).as_secs_f64();
        let is_in_debt = self.fetcher.is_fetching();
        if arrived > 0.0 || !self.is_shared || !is_in_debt || self.debt.bytes == 0.0 || self.must_wait_for_shadows(now)
        {
            self.served_at = now;
        }
        let share = if is_in_debt { (self.claim() / room.claims).min(1.0) } else { 1.0 };
        self.hold_bytes = (room.free_hold_bytes * share).max(LEAST_HOLD_BYTES);

        let leased = match self.is_on_lanes() {
            true if arrived > 0.0 => Leased::Some,
            true => Leased::Nothing,
            false => Leased::Everything,
        };
        let (signal, lease) =
            (self.congestion.review(now, self.without_queue(round_trip), leased), self.lease.bytes_per_second());
        let floor = self.floor(now, signal, arrived);
        self.lease.review(Step {
            signal,
            cuts: self.congestion.cuts(),
            is_in_debt,
            arrived,
            affordable: room.load.affordable * share,
            floor,
        });
        self.vote(now, room.load);
        let speed = (self.lease.bytes_per_second() / self.debt.bytes_per_second.max(1.0)).min(1.0);
        self.speed += (speed - self.speed) / 16.0;
        self.affordable_debt = room.free_hold_bytes / 2.0
            * self.speed
            * (self.debt.bytes_per_second / room.debt.bytes_per_second.max(1.0)).max(LEAST_SHARE);
        let place = self.choose_place(now, signal, room);
        if place != self.place {
            self.move_to(now, place);
        } else if is_in_debt && (self.lease.bytes_per_second() / lease - 1.0).abs() > 0.25 {
            self.fetcher.hurry(now);
        }
    }

    /// Lanes that have given way cost no more than the shadows. Leaving them would only make a link carry both.
    fn are_lanes_dear(&self) -> bool {
        self.block_time < LONGEST_LINGER
    }

    fn has_moved_within(&self, now: Instant, time: Duration) -> bool {
        self.moved_at.is_some_and(|at| now - at < time)
    }

    fn move_to(&mut self, now: Instant, place: Place) {
        if place != Place::OnLanes {
            self.rejoining.fail(now);
        }
        (self.place, self.moved_at, self.earlier_debt) = (place, Some(now), f64::INFINITY);
        self.lease.start_over();
        if place == Place::OnLanes {
            self.lease.make_room_for_lanes();
        }
        self.fetcher.start_over(now);
    }

    /// The least that this step may cut the lease to.
    fn floor(&mut self, now: Instant, signal: Signal, arrived: f64) -> f64 {
        let to_keep_up = if self.is_on_lanes() { 0.0 } else { self.debt.bytes_per_second * LEAST_GAIN };
        if self.congestion.cuts() >= 2 * FRUITLESS_CUTS {
            self.insisting.fail(now);
        }
        // Lanes give way to nothing, so a desk that had left them and gave way would starve beside neighbours that had
        // not. It keeps up with the feed regardless, for twice as long as it takes those to leave too.
        let insisted = if self.is_shared && self.insisting.try_again(now) { to_keep_up } else { 0.0 };
        // Delay may be the path's own, and is never worth losing messages for.
        let to_beat_window = to_keep_up + 3.0 * self.debt.bytes / self.debt.window.max(STEP).as_secs_f64();
        // What a crowd takes of a path is then small, so cutting it further would cure nothing.
        let negligible = (self.debt.bytes_per_second / 8.0).max(to_beat_window.min(FIRST_LEASE));
        insisted.max(if self.is_shared { negligible } else { 0.0 }).max(if signal == Signal::Queued {
            to_beat_window.min(2.0 * arrived.max(self.lease.peak()))
        } else {
            0.0
        })
    }

    fn choose_place(&mut self, now: Instant, signal: Signal, room: Room) -> Place {
        let is_overloaded = match signal {
            Signal::Lossy => self.congestion.cuts() >= FRUITLESS_CUTS,
            Signal::Queued => {
                self.congestion.cuts() > 2 && self.congestion.is_growing() && self.congestion.delay() > LONG_QUEUE
            }
            _ => false,
        } || (room.is_overloaded && self.congestion.cuts() > 0);
        // Desks behind one link must try the lanes together, or one of them always would be. They go by the publisher's clock.
        let uptime = self.congestion.echo(Socket::Multicast);
        let earlier = std::mem::replace(&mut self.uptime, uptime);
        let has_struck = |period: Duration| {
            uptime.as_nanos() / period.as_nanos().max(1) != earlier.as_nanos() / period.as_nanos().max(1)
        };
        let is_time = has_struck(self.rejoining.wait());
        // Lanes cost more than shadows, so they wait until every feed has caught up.
        let is_current =
            [self.debt, room.debt].iter().all(|debt| debt.bytes <= debt.bytes_per_second * (2 * STEP).as_secs_f64());
        // If we are losing ground, it may be beside neighbours who stayed, because the lanes alone do fit.
        let is_losing_ground = has_struck(*HOLDOFF.end() / 2)
            && self.debt.bytes > std::mem::replace(&mut self.earlier_debt, self.debt.bytes);
        let is_worth_trying = is_current
            || (self.debt.bytes <= self.affordable_debt / 2.0 && (is_losing_ground || !self.are_lanes_dear()));
        match self.place {
            Place::OnLanes if is_overloaded && !self.is_giving_way && self.are_lanes_dear() => Place::Overloaded,
            Place::OutOfRoom | Place::Overloaded
                if is_time
                    && is_worth_trying
                    && (is_losing_ground || self.congestion.cuts() <= 1)
                    && self.rejoining.try_again(now + self.rejoining.wait() / 2) =>
            {
                Place::OnLanes
            }
            place => place,
        }
    }

    /// A single congested step may be the lease's own probing, and a desk that is off the lanes for want of room has no
    /// complaint against them.
    fn vote(&mut self, now: Instant, load: Load) {
        let pressure = match self.place {
            Place::Overloaded => Pressure::Strained,
            Place::OnLanes if self.congestion.cuts() > 1 || load.live > STRAINED_CORE => Pressure::Strained,
            _ if load.live > BUSY_CORE || self.congestion.cuts() > 0 => Pressure::Busy,
            _ => Pressure::Easy,
        };
        if pressure >= self.pressure.0 || now >= self.pressure.1 {
            let pressure = if self.pressure.0 == Pressure::Strained { pressure.max(Pressure::Busy) } else { pressure };
            self.pressure =
                (pressure, now + if pressure == Pressure::Strained { STEP * 2 } else { BLOCK_TIME_HALVES_IN });
        }
    }
}

/// In bytes. The first window grows no further.
const SMALL_DEBT: f64 = 16.0 * FIRST_WINDOW;

/// However quiet a feed, it may count on this part of the hold.
const LEAST_SHARE: f64 = 1.0 / 64.0;

/// A fetch may always be answered with a few packets. Those that come in order need no room.
const LEAST_HOLD_BYTES: f64 = 12_000.0;
