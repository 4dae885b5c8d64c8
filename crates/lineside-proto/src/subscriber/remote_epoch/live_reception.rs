//! Reception of an epoch's multicast: its lanes and shadows, the NAK backoff, and what its packets show of the path.

use std::net::Ipv4Addr;
use std::time::Duration;

use super::recovery::Recovery;
use crate::settings::HEARTBEAT_INTERVAL;
use crate::subscriber::catch_up::{CatchUp, Channel};
use crate::subscriber::desk::Desk;
use crate::subscriber::live::{Backoff, Calm, HeavyLoss, Lane, Lanes, LossMeter, Stalls, Symptoms, Vote, Workbench};
use crate::subscriber::mapping::{Groups, SilentLanes};
use crate::subscriber::presence::Contact;
use crate::time::ms;
use crate::tuning::{
    CAUTIOUS_BACKOFF, CHEAPEST_ROUND, CURED_WITHIN, LARGE_AUDIENCE, LONGEST_OUTAGE, SMALL_BUS, STANDING_QUEUE,
    STARVED_SPEED,
};
use crate::wire::{Body, Data, Heartbeat, LaneHeader, LingerStep, Parity, Width};
use crate::{Group, Instant, Place};

/// A packet that is later than this, and a round trip, may have waited for a router's processor.
const BY_A_TREE: Duration = ms(100);

/// A desk is starved if it cannot pay its debt in one part in so many of the window.
const PAID_IN_PART_OF_WINDOW: f64 = 3.0;

/// A longer linger has this long to drain the queues before a desk asks for the next step.
const STEP_SHOWS_AFTER: Duration = ms(200);

/// A longer queue than this is about to overflow, and cannot wait for each step to be tried.
const LONGEST_MILD_WAIT: Duration = ms(150);

/// A queue in the desk's own sockets is no sign of a full link. But one that has grown this long will soon cost the desk its
/// lanes, and the fullest packets are the last thing that may save them.
const LONGEST_MILD_OWN_WAIT: Duration = ms(500);

/// While trouble is mild, NAKs are spread over no more than this.
const MILD_BACKOFF: Duration = ms(2);

/// Unicast repair for all of a lane's listeners cannot be what fills a path while it is under this share of the lane.
const SLIGHT_REPAIR: f64 = 0.25;

#[derive(Debug)]
pub(in crate::subscriber) struct LiveReception {
    pub(super) lanes: Lanes,
    pub(super) shadows: Lanes,
    pub silent_lanes: SilentLanes,
    pub(super) is_routed: bool,
    pub has_other_groups: bool,
    /// Whether we want something of it, and it is in a hurry.
    pub is_hurried: bool,
    pub(super) is_merged: bool,
    /// Its last heartbeat waited in a long queue before it reached the socket.
    pub(super) came_late: bool,
    /// How long its packets wait to fill, and when the last rise in that has had time to drain the queues.
    pub step: LingerStep,
    step_shows_at: Instant,
    /// Nothing but short waits speaks of a full path, as of the last review.
    is_mild: bool,
    /// Until then, signs of a queue are known to come from the desk's own sockets.
    waits_for_itself_until: Instant,
    /// The publisher is sending the backlog of a stop.
    pub(super) is_making_up: bool,
    pub(super) vote: Vote,
    /// What this publisher was last told.
    pub(super) width: Width,
    pub(super) tuned_at: Instant,
    pub(super) backoff: Backoff,
    /// The latest uptime seen by multicast.
    pub(super) multicast_echo: Duration,
    pub(super) calm: Calm,
    /// By the publisher's uptime.
    last_gap_at: Duration,
    silent_until: Duration,
    pub(super) loss: LossMeter,
    heavy_loss: HeavyLoss,
    stalls: Stalls,
    /// From the last heartbeat.
    pub(super) has_stalled_crowd: bool,
}

impl LiveReception {
    pub(super) fn new(now: Instant, source: Ipv4Addr, beat: &Heartbeat<'_>, groups: &Groups) -> Self {
        Self {
            lanes: Lanes::new(source),
            shadows: Lanes::new(source),
            silent_lanes: SilentLanes::default(),
            is_routed: beat.is_routed(),
            has_other_groups: beat.groups != groups.limit(),
            is_hurried: false,
            is_merged: false,
            came_late: false,
            step: LingerStep::SHORTEST,
            step_shows_at: now,
            is_mild: false,
            waits_for_itself_until: now,
            is_making_up: false,
            vote: Vote::default(),
            width: Width::default(),
            tuned_at: now,
            backoff: Backoff::default(),
            multicast_echo: Duration::ZERO,
            calm: Calm::new(now),
            last_gap_at: Duration::ZERO,
            silent_until: Duration::ZERO,
            loss: LossMeter::default(),
            heavy_loss: HeavyLoss::default(),
            stalls: Stalls::default(),
            has_stalled_crowd: false,
        }
    }

    /// Starts to bring the lane that a packet has come on into the cache.
    #[inline]
    pub fn prefetch(&self, group: Group) {
        self.lanes.prefetch(group);
    }

    pub(super) fn is_being_heard(&self, now: Instant) -> bool {
        self.lanes.iter().any(|lane| now - lane.heard_at() < HEARTBEAT_INTERVAL * 3)
    }

    /// Leaves the groups of all lanes and shadows.
    pub(super) fn leave_all(&mut self, groups: &mut Groups) {
        self.lanes.leave_all(groups);
        self.shadows.leave_all(groups);
    }

    pub(super) fn is_cheapest(&self) -> bool {
        self.step.is_longest()
    }

    pub(super) fn hear_linger_step(&mut self, now: Instant, step: LingerStep) {
        if std::mem::replace(&mut self.step, step) < step {
            self.step_shows_at = now + STEP_SHOWS_AFTER;
        }
    }

    /// Whether a shortage of CPU at either end would explain all signs of a full path.
    ///
    /// CPU is spent by the packet and by the wake-up, so a few milliseconds of linger save most of what the longest
    /// would. A full link needs every byte saved at once, since it is losing packets meanwhile.
    fn is_trouble_mild(&self, now: Instant, recovery: &Recovery, desk: &Desk) -> bool {
        let longest_wait = if self.step.next().is_longest() { CHEAPEST_ROUND } else { LONGEST_MILD_WAIT };
        // A small bus has slow ports sooner than full cores, unless the desk has seen where the packets waited.
        let is_small = desk.width.bottleneck.bus() <= SMALL_BUS && now >= self.waits_for_itself_until;
        let is_narrow = is_small || desk.width.get() == Width::Filled || desk.width.bottleneck.room().is_some();
        let is_losing = !desk.controller.loss.is_usual() || desk.swamp.has_overflowed_lately(now);
        let on_the_way =
            recovery.catch_up.delay.queue().saturating_sub(desk.unread.last_wait().min(LONGEST_MILD_OWN_WAIT));
        let is_short = !is_narrow && !is_losing && on_the_way < longest_wait;
        !self.is_cheapest() && !self.is_making_up && (is_short || recovery.catch_up.has_room)
    }

    /// Says whether what it asks of the publisher's linger is news.
    pub(super) fn review_price(&mut self, now: Instant, recovery: &Recovery, desk: &mut Desk) -> bool {
        if recovery.has_queue() {
            let is_own = desk.unread.last_wait() + STANDING_QUEUE >= recovery.catch_up.delay.queue();
            self.waits_for_itself_until = if is_own { now + CURED_WITHIN } else { now };
        }
        self.is_mild = self.is_trouble_mild(now, recovery, desk);
        self.heavy_loss.review(now);
        let controller = &desk.controller;
        if self.is_being_heard(now) && (recovery.has_queue() || controller.loss.is_proven_heavy()) {
            self.calm.note_full(now);
        }
        if recovery.has_queue() {
            self.calm.note_queue(now);
        }
        // Catch-up keeps a queue too short to show on a thin feed, and a repair for each desk would take its room.
        let is_filled_by_catch_up = self.is_cheapest() && recovery.has_queue() && controller.are_shadows_in_use();
        if is_filled_by_catch_up
            || controller.loss.is_heavy()
            || (self.step.is_longest() && controller.is_in_policed_crowd(now))
        {
            self.calm.note_trouble(now, &mut desk.rng);
        }
        // Catch-up gives way to a queue, so one that outlasts it is the lanes' own.
        let is_slight = controller.greatest_speed() <= STARVED_SPEED;
        if !is_slight || (self.is_mild && now < self.step_shows_at) {
            self.calm.end_spell();
        }
        let needed = recovery.catch_up.needed_speed(recovery.backlog_bytes()) * PAID_IN_PART_OF_WINDOW;
        let is_starved = recovery.catch_up.is_fetching() && controller.is_congested(now) && controller.speed() < needed;
        // Quick lanes would leave a crowd that keeps meeting a policer no room at all.
        let is_policed = controller.is_in_policed_crowd(now) && controller.is_congested(now);
        // It has kept only as many lanes as it can read at their present price.
        let is_overloaded = desk.swamp.has_left_any() && !recovery.catch_up.is_off_lanes;
        let symptoms = Symptoms {
            step: self.step,
            is_mild: self.is_mild && !is_overloaded,
            is_making_up: self.is_making_up,
            is_congested: self.calm.is_congested(now) || is_overloaded,
            is_starved: is_starved || is_policed,
            loss: controller.loss.recent(),
            has_backlog: recovery.catch_up.has_large_debt
                || is_policed
                || (self.is_making_up && recovery.catch_up.is_fetching()),
            is_lossy: controller.loss.is_heavy_by_nature(),
            is_hopeless: controller.loss.is_hopeless(now),
        };
        self.vote.review(now, symptoms)
    }

    /// Takes note of a time that the publisher has put in a packet.
    #[inline]
    pub(super) fn hear_time(
        &mut self,
        now: Instant,
        sent_at: Duration,
        channel: Channel,
        catch_up: &mut CatchUp,
        desk: &mut Desk,
    ) {
        let arrived_at = now - desk.idle_wait;
        let wait = catch_up.hear(arrived_at, sent_at, channel);
        // Packets that wait in the desk's own sockets came at their publisher's even pace, and would pass for a narrow link's.
        desk.width.note_wait(wait.saturating_sub(arrived_at - desk.came_at));
        if !matches!(channel, Channel::Unicast) {
            self.multicast_echo = self.multicast_echo.max(sent_at);
            self.backoff.heard_until = self.backoff.heard_until.max(arrived_at - wait);
            let stall = self.stalls.hear(desk.came_at, sent_at);
            self.backoff.is_stalled = !stall.is_zero();
            self.backoff.stall = if self.has_stalled_crowd { stall } else { Duration::ZERO };
        }
    }

    /// A packet has come in its turn and in a train, whose head has shown all that there is to know of the path.
    #[inline]
    fn hear_follower(&mut self, now: Instant, data: &Data<'_>, desk: &mut Desk) {
        let Desk { ring, rng, counters, controller, .. } = desk;
        let bench = &mut Workbench { backoff: self.backoff, ring, rng, counters, is_outage: false };
        self.multicast_echo = self.multicast_echo.max(data.lane.sent_at);
        self.lanes.follow_trail(now, &data.lane, (data.lane.number, Place::Follower), bench);
        self.lanes.hear_on(data.lane.group).into_iter().for_each(|lane| _ = lane.hear_data(now, data, bench));
        controller.loss.count(0);
        self.loss.count(false);
        self.heavy_loss.count(0);
    }

    pub(super) fn lane(&mut self, group: Group, desk: &Desk) -> Option<&mut Lane> {
        if desk.groups.is_shadow(group) { &mut self.shadows } else { &mut self.lanes }.get_mut(group)
    }

    /// If its lane awaits it, returns the records of each packet that it rebuilds.
    pub(super) fn hear_parity_early(&mut self, parity: &Parity<'_>, desk: &mut Desk) -> Option<Vec<Vec<u8>>> {
        let backoff = self.backoff;
        let lane = self.lane(parity.lane.group, desk).filter(|lane| lane.awaits(parity))?;
        let Desk { ring, rng, counters, .. } = desk;
        let bench = &mut Workbench { backoff, ring, rng, counters, is_outage: false };
        lane.hear_parity(parity, bench);
        Some(std::iter::from_fn(|| lane.take_recovered(bench)).collect())
    }

    pub(super) fn has_unfollowed_trails(&self) -> bool {
        self.lanes.has_unfollowed_trails() || self.shadows.has_unfollowed_trails()
    }

    /// Finds what the trails of trains show to be missing, and returns when to ask for that.
    pub(super) fn follow_trails(&mut self, desk: &mut Desk) -> Instant {
        let Desk { ring, rng, counters, controller, .. } = desk;
        let bench = &mut Workbench { backoff: self.backoff, ring, rng, counters, is_outage: false };
        let [lanes, shadows] = [&mut self.lanes, &mut self.shadows].map(|it| it.follow_trails_of_trains(bench));
        if lanes.0 + shadows.0 > 0 {
            controller.loss.count(lanes.0 + shadows.0);
            self.loss.count(true);
            self.heavy_loss.count(lanes.0 + shadows.0);
        }
        lanes.1.min(shadows.1)
    }

    /// Shows a packet to its lane or shadow, and returns when the next NAK or report is due. The records of each packet that
    /// parity rebuilds by it are added to `recovered`.
    #[inline(always)]
    pub(super) fn hear_on_lane(
        &mut self,
        now: Instant,
        (header, body): (&LaneHeader, &Body<'_>),
        contact: &mut Contact,
        catch_up: &mut CatchUp,
        desk: &mut Desk,
        recovered: &mut Vec<Vec<u8>>,
    ) -> Instant {
        if let (Place::Follower, Body::Data(data)) = (desk.place, body)
            && self.lanes.is_next(header)
        {
            self.hear_follower(now, data, desk);
            return Instant::NEVER;
        }
        contact.note_arrival(desk.came_at, header.sent_at);
        let is_shadow = desk.groups.is_shadow(header.group);
        // A resend may have come by unicast, ahead of what waits in the other socket.
        if !matches!(body, Body::Resend(_)) {
            self.hear_time(
                now,
                header.sent_at,
                if is_shadow { Channel::Shadows } else { Channel::Lanes },
                catch_up,
                desk,
            );
            self.backoff.is_behind = now - desk.came_at > STANDING_QUEUE;
            if is_shadow && matches!(body, Body::Data(_)) {
                catch_up.fetched_delay.hear(now - desk.idle_wait, header.sent_at, Duration::ZERO);
            }
        }
        let lanes = if is_shadow { &mut self.shadows } else { &mut self.lanes };
        let Desk { ring, rng, counters, controller, place, .. } = desk;
        let bench = &mut Workbench { backoff: self.backoff, ring, rng, counters, is_outage: false };
        let gap_end = header.number + u64::from(!matches!(body, Body::Data(_) | Body::Resend(_)));
        lanes.returned_at = catch_up.returned_at;
        let (missed_elsewhere, mut wake_at) = lanes.follow_trail(now, header, (gap_end, *place), bench);
        let Some(lane) = lanes.hear_on(header.group) else { return wake_at };
        if let Some(has_tree) = &mut lane.has_tree {
            let delay = contact.uptime_at(now - desk.idle_wait).saturating_sub(header.sent_at);
            if std::mem::replace(has_tree, delay <= contact.round_trip() + BY_A_TREE) != *has_tree {
                contact.report_soon(now);
                wake_at = wake_at.min(contact.hello_due_at());
            }
        }
        let was_away = lane.newest_sent_at() < catch_up.returned_at;
        let was_long_away =
            was_away && header.sent_at > lane.newest_sent_at() + LONGEST_OUTAGE * 2 + self.backoff.stall;
        // An outage leaves a gap in every lane, and is still one event.
        let is_fresh = missed_elsewhere > 0 || lane.newest_sent_at() >= self.last_gap_at;
        let spans_silence = lane.newest_sent_at() < self.silent_until;
        if !is_shadow && !matches!(body, Body::Resend(_)) && self.calm.ends_silence(header.sent_at) {
            self.silent_until = header.sent_at;
        }
        let mended = bench.counters.packets_mended;
        let missed = match body {
            Body::Data(data) | Body::Resend(data) => lane.hear_data(now, data, bench),
            _ => lane.hear_probe(now, header, bench),
        };
        // Many may be back from the same cut, and a copy for each by the fast path would go at no speed of theirs.
        if was_long_away && missed > Some(2) && catch_up.audience >= LARGE_AUDIENCE {
            lane.give_up();
        }
        self.backoff.answers = bench.backoff.answers;
        let was_overtaken = bench.counters.packets_mended > mended && matches!(body, Body::Data(_));
        if was_overtaken {
            controller.loss.count_overtaken();
        }
        let missed = if missed_elsewhere > 0 { Some(missed.unwrap_or(0) + missed_elsewhere) } else { missed };
        let is_new_gap = is_fresh && missed > Some(0);
        if is_new_gap {
            self.last_gap_at = header.sent_at;
        }
        if !is_shadow && !matches!(body, Body::Resend(_)) {
            if contact.way_back.is_full() && !controller.loss.is_heavy_by_nature() {
                self.calm.note_trouble(now, bench.rng);
            }
            // A repair will wait in the queue as it is now.
            let stall = catch_up.delay.stalls.allowance();
            self.backoff.delay = self.calm.hear(desk.came_at, (header.sent_at, stall), is_new_gap, bench.rng);
            // Unicast repair is elastic too. Once a path has been full, its room is left to the shadows until they have done.
            // Where even the cheapest lanes are a tight fit, symbols mend all who are behind it for less.
            let is_scarce = self.calm.is_tight(now, self.step.is_longest()) || controller.are_shadows_in_use();
            let stays = !self.backoff.is_clear() && is_scarce;
            let least = if stays { self.backoff.caution } else { Duration::ZERO };
            (self.backoff.caution, self.backoff.disorder) =
                (self.calm.caution(now).max(least), self.calm.disorder.get());
            // A path that only stalls has room for unicast repair, unless it loses runs of packets even in congestion mode.
            // The stalls then overflow a queue, and a copy for each desk would only fill it sooner.
            if catch_up.has_room && !(self.step.is_longest() && self.heavy_loss.is_recent(now)) {
                (self.backoff.caution, self.backoff.delay) = (Duration::ZERO, Duration::ZERO);
            } else if catch_up.must_spare_others(controller) {
                self.backoff.caution = CAUTIOUS_BACKOFF;
            } else if controller.loss.is_heavy_by_nature()
                && !controller.is_in_policed_crowd(now)
                && !self.calm.has_had_queue(now, self.step.is_longest())
            {
                self.backoff.caution = Duration::ZERO;
            } else if !self.backoff.is_clear() {
                self.backoff.delay += contact.way_back.queue();
                if self.step.is_longest() {
                    self.backoff.caution = CAUTIOUS_BACKOFF;
                }
            }
            self.backoff.is_mild = self.is_mild && !controller.is_fetching();
            if self.backoff.is_mild {
                let is_repair_slight = f64::from(header.listeners) * controller.loss.recent() < SLIGHT_REPAIR;
                self.backoff.caution =
                    self.backoff.caution.min(if is_repair_slight { Duration::ZERO } else { MILD_BACKOFF });
            }
            if matches!(body, Body::Data(data) if !data.patience.is_zero()) {
                self.heavy_loss.note_parity_ahead(now);
            }
            if self.heavy_loss.must_back_off(now) || self.backoff.is_in_stalled_crowd() {
                self.backoff.caution = CAUTIOUS_BACKOFF;
            }
        }
        if let Some(missed) = missed.filter(|_| !was_away) {
            // A shadow whose data does not reach this desk at all says nothing of congestion.
            let is_telling = !spans_silence && (!is_shadow || matches!(body, Body::Data(_)));
            controller.loss.count(if is_telling { missed } else { 0 });
            catch_up.delay.count(if is_telling { missed } else { 0 });
            self.loss.count(missed > 0);
            self.heavy_loss.count(missed);
        }
        if let Body::Parity(parity) = body {
            lane.hear_parity(parity, bench);
        }
        while let Some(records) = lane.take_recovered(bench) {
            recovered.push(records);
        }
        wake_at = wake_at.min(if lane.has_given_up() { now } else { lane.nak_at() });
        if was_overtaken {
            lanes.refund();
        }
        wake_at
    }
}
