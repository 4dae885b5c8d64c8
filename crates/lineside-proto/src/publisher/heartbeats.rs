//! Heartbeats, and the upkeep that is done before each.

use std::net::Ipv4Addr;
use std::time::Duration;

use super::catch_up::ShadowRoom;
use super::parts::{Life, Publisher};
use super::presence::forwarder;
use super::snapshots::SHORTEST_SNAPSHOT_LIFE;
use super::watchdog::Watchdog;
use super::window;
use crate::settings::{CROWD, HEARTBEAT_INTERVAL, LEAST_CLOSE_LINGER, MANY_PUBLISHERS};
use crate::time::ms;
use crate::tuning::{LEAST_FEED, SMALL_BUS, STARVED_DELAY};
use crate::wire::{self, Body, Digest, Heartbeat, Layout, List, Move, StreamState, Tag};
use crate::{Epoch, Group, Instant, Purpose, StreamId, Transmit};

/// By default a publisher lingers until it has listed each stream's end so many times.
const CLOSING_ROUNDS: u32 = 4;

/// Births may never cease, and a publisher must have lanes.
const LONGEST_WAIT_FOR_CROWD: Duration = ms(600);
const LONGEST_WAIT_WHEN_SLOW: Duration = ms(900);

/// From so many publishers on, their heartbeats are most of what a desk reads of thin feeds.
const CROWD_OF_PUBLISHERS: usize = 2 * MANY_PUBLISHERS;

impl Publisher {
    /// Tells the control group of new topics, and then how far the streams have got.
    pub(super) fn announce(&mut self, now: Instant, buffer: &mut [u8]) -> Option<Transmit> {
        if !self.is_announcement_due(now) {
            return None;
        }
        self.lanes.measure_queue(&self.window);
        if self.digest.is_due() {
            let (buffer, moves) = (wire::base_of(buffer), &mut [0; wire::BASE_DATAGRAM]);
            let page = self.next_digest(now, &mut moves[..buffer.len() - Digest::HEADER_BYTES]);
            let len = Body::Digest(page).start(self.epoch, buffer).finish();
            return Some(Transmit::multicast(Group::CONTROL, len, Purpose::Control));
        }
        if self.heartbeat_timer.is_between_beats() {
            self.review_opening(now);
        }
        self.announcer.poll_transmit(now, &self.catalog, &self.window, &self.lanes.playhead, buffer).or_else(|| {
            if self.heartbeat_timer.is_between_beats() {
                self.tidy(now);
                self.watchdog.iter_mut().for_each(Watchdog::note_announced);
            }
            if self.is_beat_spare(now) && self.heartbeat_timer.skip_beat(now) {
                self.end_beat(now);
                return None;
            }
            Some(Transmit::multicast(
                Group::CONTROL,
                self.write_heartbeat(now, wire::base_of(buffer)),
                Purpose::Control,
            ))
        })
    }

    pub(crate) fn is_one_of_a_crowd(&self) -> bool {
        self.map.group_range.publishers() >= CROWD_OF_PUBLISHERS
    }

    /// Whether it is a thin feed among many. A pledge has deadlines that need every beat, and a desk that names its
    /// `sources` may not hear those who forward them.
    fn skips_beats(&self) -> bool {
        self.is_one_of_a_crowd()
            && self.published.per_second() * f64::from(self.mean_message_bytes()) < LEAST_FEED
            && self.digest.whole_len.is_some_and(|len| len <= forwarder::LONGEST_MOVES)
            && self.life == Life::Open
            && self.watchdog.is_none()
            && !self.settings.is_source_specific
    }

    /// Whether desks can do without the beat that is due. One that is sent copies may get none from other publishers.
    fn is_beat_spare(&self, now: Instant) -> bool {
        let timer = &self.heartbeat_timer;
        let is_needless = match timer.may_skip_two {
            true => {
                timer.may_put_off_list(now, self.window.stream_count(), self.streams_on_bus())
                    && self.forwarder.is_last_beat_carried(timer.skipped)
            }
            false => self.may_skip_list(now),
        };
        is_needless
            && self.skips_beats()
            && self.forwarder.is_carried(now)
            && self.roster.takers(Group::CONTROL).is_empty()
    }

    /// Whether its heartbeats are much of the work of desks that are short of CPU. One desk's trouble must not add to them then.
    pub(super) fn spares_desks(&self) -> bool {
        self.audience.do_most_nap() && self.skips_beats()
    }

    /// A desk has asked for the list of streams.
    pub(super) fn list_on_request(&mut self) {
        if self.spares_desks() { self.heartbeat_timer.list_sooner() } else { self.heartbeat_timer.list_all() }
    }

    fn may_skip_list(&self, now: Instant) -> bool {
        self.heartbeat_timer.may_skip_list(now, self.window.stream_count(), self.streams_on_bus())
    }

    /// As if every publisher had as many as this one. In a crowd a small publisher counts the others' topics, so that it
    /// can skip beats too: a desk reviews all its epochs as often as the quickest of them beats.
    fn streams_on_bus(&self) -> usize {
        let (own, range) = (self.window.stream_count(), &self.map.group_range);
        let in_crowd = if self.is_one_of_a_crowd() && own > 0 { own + range.neighbours_topics() } else { 0 };
        in_crowd.max(own * range.publishers())
    }

    fn end_beat(&mut self, now: Instant) {
        self.announcer.end_beat();
        self.replies.note_heartbeat(now, self.catalog.topic_count());
    }

    /// A reply for one peer, out of its turn.
    pub(crate) fn poll_reply(&mut self, now: Instant, buffer: &mut [u8]) -> Option<Transmit> {
        if self.replies.has_names_for_all() {
            return None;
        }
        let (buffer, next_beat_at) = (&mut buffer[..self.settings.max_datagram], self.heartbeat_timer.deadline());
        let reply = self.replies.poll_transmit(now, next_beat_at, self.epoch, &self.catalog, buffer)?;
        self.counters.count_sent(&reply);
        Some(reply)
    }

    /// A routed publisher needs reports to know when its trees stand, and a member's desks must ask where it stands.
    fn review_opening(&mut self, now: Instant) {
        let is_allowed = self.life == Life::Open && !self.settings.is_routed() && !self.is_member();
        let quiet_until = (self.counters.messages_published == 0).then(|| self.sent_until(now));
        self.opening.review(now, is_allowed, self.map.group_range.publishers(), quiet_until);
        self.opening.note_names(self.announcer.named_at);
        if self.opening.are_names_due(now) && self.announcer.name_again(now, &self.catalog) {
            self.heartbeat_timer.list_all();
        }
        self.lanes.has_unseen_listeners = self.opening.may_have_unseen_listeners(now);
        self.lanes.is_crowd_starting = self.opening.to_wire().is_some_and(|it| it.has_crowd);
        self.heartbeat_timer.spares_first_lists = self.lanes.is_crowd_starting && self.audience.do_most_nap();
    }

    fn tidy(&mut self, now: Instant) {
        // To a watcher, the whole state is published when it becomes complete.
        let state_needed_until = self.snapshots.completed_at(now).map_or(now, |at| at + self.settings.window);
        if self.life == Life::Draining && self.lanes.is_drained() {
            // It waits on the clock alone, and never on a subscriber.
            let least = LEAST_CLOSE_LINGER.max(self.heartbeat_timer.round() * CLOSING_ROUNDS);
            let by_default = (self.window.needed_until().max(state_needed_until) - now).max(least);
            self.life = Life::Lingering { until: now + self.settings.close_linger.unwrap_or(by_default) };
            self.heartbeat_timer.hurry();
        }
        self.review_arrears(now);
        self.note_unsent(now);
        self.expire_records(now);
        self.window.expire(now);
        let remembered_from = self.window.edge(now) - self.settings.window.max(SHORTEST_SNAPSHOT_LIFE);
        self.forget_topics(remembered_from);
        self.snapshots.expire(now - window::GRACE, &mut self.window);
        self.lanes.forget_old_packets(now, &self.window);
        self.request_pace.note_wait(self.replies.longest_wait(now).max(now - self.heartbeat_timer.deadline()));
        self.request_pace.review(self.audience.size_with_newcomers());
        let is_crowd_starved = self.audience.do_most_nap() && self.audience.size() >= usize::from(CROWD / 4);
        if self.request_pace.request_delay() > STARVED_DELAY || is_crowd_starved {
            self.map.starved_at = Some(now);
        }
        self.audience.take_census(now);
        self.is_all_unicast = self
            .audience
            .listeners()
            .all(|(peer, _)| self.roster.service(peer, wire::Needs::default()) == wire::Service::Unicast);
        self.roster.begin_beat(now - self.born_at, &self.window);
        self.published.observe(now - self.born_at, self.counters.messages_published);
        let load = [self.published.per_second(), self.window.snapshot_bytes() as f64];
        let is_maps_turn = self.quiet_start.is_some() || self.map.take_turn(now, load);
        let room = is_maps_turn.then(|| self.tend_map(now));
        if self.catch_up.askers > 0 && self.scheduler.is_filled_by_lanes() {
            self.lanes.note_never_idle(now);
        }
        // After the map, so that a lane it has just opened knows of those who joined when the move was announced.
        self.lanes.take_census(&self.audience);
        self.lanes.playhead.pacer.publishers = self.map.group_range.publishers();
        let have_shadows_moved =
            room.is_some_and(|room| self.catch_up.map_shadows(now, self.map.branches(), room, &self.window));
        if have_shadows_moved || !self.map.is_settled() || self.life != Life::Open {
            self.heartbeat_timer.list_all();
        }
        self.catch_up.tend(now, &self.window, &mut self.lanes);
        if self.reminders.is_empty() {
            self.reminders = self.roll_call.reminders(now, self.settings.publishers_group());
        }
        self.other_formats.review(HEARTBEAT_INTERVAL);
        if let Some(neighbour) = self.witness.review(now) {
            self.replies.push(now, neighbour, self.greeting(now));
        }
        self.counters.other_groups = u64::from(now < self.disagrees_until);
        let is_open = self.life == Life::Open;
        let has_lapsed = self.pledge_for(now).is_some_and(|it| it.alive_until <= now - self.born_at);
        self.counters.lapsed = u64::from(is_open && has_lapsed);
        self.counters.loading =
            u64::from(is_open && self.snapshots.summary().is_some_and(|it| it.complete_topics.is_none()));
        self.counters.twin = u64::from(self.twin_heard_until.is_some_and(|until| now < until));
        self.counters.window_bytes = self.window.bytes() as u64;
        self.counters.subscribers = self.audience.size() as u64;
        self.counters.cheapest = self.lanes.is_cheapest().into();
        self.counters.shadow_speed_percent = (self.catch_up.speed.get() * 100.0) as u64;
        self.counters.replayed = self.catch_up.replayed.into();
        self.counters.lanes = self.lanes.count_heard() as u64;
    }

    /// Whether to put off the first map until more of the other publishers are known.
    #[inline]
    pub(super) fn awaits_neighbours(&self, now: Instant) -> bool {
        !self.map.is_ready()
            && match self.newcomers.are_a_crowd(now) {
                _ if self.is_slow_to_meet(now) => true,
                true => {
                    // As long again as the births have taken so far.
                    let births_took = self.map.group_range.met_at - self.born_at;
                    self.counters.messages_published == 0
                        && now - self.born_at < (births_took * 2).min(LONGEST_WAIT_FOR_CROWD)
                }
                false => self.map.is_meeting_neighbours(now, now - self.born_at),
            }
    }

    /// If it is short of CPU, so may others be that start with it, and their first heartbeats and its first reports are late.
    /// A map that is made without them takes groups that are not its own, and mixes streams that no desk wants together.
    fn is_slow_to_meet(&self, now: Instant) -> bool {
        let (delay, range) = (self.request_pace.request_delay(), &self.map.group_range);
        let may_meet_more = now - range.met_at < delay * 3 || self.audience.size() < usize::from(CROWD / 8);
        !delay.is_zero()
            && self.may_most_desks_nap()
            && may_meet_more
            && range.publishers() > MANY_PUBLISHERS / 4
            && self.counters.messages_published == 0
            && now - self.born_at < LONGEST_WAIT_WHEN_SLOW
    }

    /// Whether most desks are short of CPU, or none has yet found time to say.
    fn may_most_desks_nap(&self) -> bool {
        self.audience.do_most_nap() || self.audience.size() == 0
    }

    /// Goes through every stream. Returns the room that their lanes leave for shadows.
    fn tend_map(&mut self, now: Instant) -> ShadowRoom {
        if !self.map.is_settled() {
            self.heartbeat_timer.list_all();
        }
        self.map.extra_notice = self.heartbeat_timer.round().saturating_sub(HEARTBEAT_INTERVAL);
        let live_topics = self.catalog.live().count() as u32 - self.snapshots.count();
        let rate = self.map.messages_per_second() * f64::from(self.mean_message_bytes());
        let is_small = rate * self.map.group_range.publishers() as f64 <= SMALL_BUS;
        let could_gain = self.map.is_merged || !self.map.is_thin_among_many() || rate >= LEAST_FEED;
        self.map.set_merging(now, is_small && could_gain && self.lanes.is_cheapest());
        // Each desk that is late to join would fetch the first messages by itself. A busy feed cannot wait for that.
        let awaits_joins = self.opening.awaits_joins(now, self.request_pace.request_delay())
            && self.may_most_desks_nap()
            && self.counters.data_sent == 0
            && (self.counters.bytes_published as f64) < LEAST_FEED.min(self.settings.window_bytes as f64 / 4.0)
            && now - self.born_at < self.settings.window / 3;
        let published_bytes = self.published.per_second() * f64::from(self.mean_message_bytes());
        if let Some(pace) = &mut self.tree_pace {
            if let Some(start) = &self.quiet_start {
                pace.wait(now, start.crowd(), start.last_turn());
                self.map.is_in_crowd = start.crowd() > 1;
            } else if self.map.is_settled() {
                pace.hurry(now, published_bytes, || self.map.floods_anyone(&self.audience));
            }
            self.map.paced_lanes = pace.review(now, published_bytes, self.map.is_ready());
        }
        if let Some(start) = &mut self.quiet_start {
            start.review_peers(now, |peer| self.witness.has_answered(peer));
            start.set_lanes(self.map.paced_lanes);
            if start.may_probe(now)
                && self.map.prepare(now, live_topics, start.is_busy, &self.audience, &mut self.lanes)
            {
                start.note_probed(now);
            }
            start.awaits_trees = self.map.do_most_await_trees(now, &self.audience);
            self.map.observe_rates(now - self.born_at, &self.lanes);
        } else if self.awaits_neighbours(now) {
            if !self.newcomers.are_a_crowd(now) && !self.is_slow_to_meet(now) {
                self.heartbeat_timer.hurry();
            }
        } else {
            if self.map.tend(now, now - self.born_at, live_topics, &self.audience, &mut self.lanes) {
                self.heartbeat_timer.hurry();
            }
            if self.map.is_ready() {
                self.lanes.playhead.release(now);
                self.lanes.put_off_opening(now, awaits_joins);
            }
        }
        ShadowRoom { entries: self.map.entries(), merges_thin: is_small }
    }

    pub(super) fn mean_message_bytes(&self) -> u32 {
        (self.counters.bytes_published / self.counters.messages_published.max(1)) as u32
    }

    /// Every message published before this uptime has been sent, or is about to be.
    pub(super) fn sent_until(&self, now: Instant) -> Duration {
        let until = self.stalled_at.unwrap_or(now).min(self.collected_until);
        let playhead = &self.lanes.playhead;
        playhead.queued_from.or(playhead.waiting_since(&self.window)).unwrap_or(now).min(until).min(now) - self.born_at
    }

    /// Without its list.
    pub(super) fn heartbeat(&self, now: Instant) -> Heartbeat<'_> {
        let [report_delay, complaint_delay] = self.request_pace.report_delays(now);
        Heartbeat {
            bus: Tag(self.settings.bus_tag()),
            name: &self.name,
            uptime: now - self.born_at,
            unsent_for: now - self.born_at - self.sent_until(now),
            window: self.settings.window,
            leaving_in: if let Life::Lingering { until } = self.life { Some(until - now) } else { None },
            closed_at: self.closed_at.map(|at| at - self.born_at),
            topics: self.catalog.topic_count(),
            state: self.snapshots.summary(),
            message_bytes: self.mean_message_bytes(),
            typical_loss_ppm: self.audience.typical_loss_ppm(),
            linger: self.lanes.longest_linger(),
            askers: self.catch_up.askers,
            replayed: self.catch_up.sharers,
            audience: self.audience.size_with_newcomers(),
            request_delay: self.request_pace.request_delay(),
            report_delay,
            complaint_delay,
            shadow_speed: self.catch_up.speed,
            linger_step: self.lanes.linger_step(),
            is_merged: self.map.is_merged,
            is_stalling: self.catch_up.lateness.is_stalling(now),
            has_stalled_crowd: self.lanes.has_stalled_crowd(now),
            sent_late_by: Some(self.window.lateness(now)).filter(|it| !it.is_zero()),
            foreigner: self.other_formats.first(),
            born_on: (self.settings.is_keyed || self.is_dated(now)).then(|| self.settings.wall_time(self.born_at)),
            stopped_for: None,
            is_hurried: self.lanes.is_hurried(),
            groups: self.settings.groups,
            ttl: self.settings.ttl.into(),
            pledge: self.pledge_for(now),
            neighbour: None,
            boot: None,
            neighbour_uptime: None,
            scope: self.scope.to_wire(),
            sighting_scope: None,
            keeps_history: self.tap.is_some(),
            others_on_host: self.witness.others_on_host,
            keepers: Some(self.witness.keepers).filter(|&it| it > 0),
            sighting: None,
            turnover: self.catalog.turnover(self.snapshots.count()),
            last_end: None,
            digest: None,
            skips_beats: self.skips_beats(),
            skips_two_beats: self.spares_desks(),
            forwarded: List::default(),
            opening: None,
            quotes: List::default(),
            first_stream: StreamId(self.heartbeat_timer.next_stream as u32),
            streams: List::default(),
        }
    }

    fn next_digest<'a>(&mut self, now: Instant, moves: &'a mut [u8]) -> Digest<'a> {
        let (uptimes, playhead) = ((now - self.born_at, self.sent_until(now)), &self.lanes.playhead);
        self.digest.next_page((self.catalog.forgotten(), self.settings.window), uptimes, &self.window, playhead, moves)
    }

    /// Without its list. It tells of the other life that is `named`, and of the `neighbour`.
    fn multicast_heartbeat(&self, now: Instant, named: Option<Epoch>, neighbour: Option<Ipv4Addr>) -> Heartbeat<'_> {
        let boot = self.settings.boot(self.born_at).filter(|_| {
            // Under a key it proves a recording old, and any one heartbeat may be all that is played.
            (self.settings.is_keyed || self.is_dated(now)) && self.other_formats.first().is_none()
        });
        Heartbeat {
            neighbour,
            sighting: named.and_then(|epoch| self.witness.sighting(now, epoch)),
            sighting_scope: named.and_then(|epoch| self.witness.scope_of(epoch)),
            last_end: self.witness.last_end(),
            stopped_for: self.heartbeat_timer.stopped_for(now),
            opening: self.opening.to_wire(),
            quotes: self.opening.quotes(),
            boot: boot.map(|(id, born_after)| wire::Boot { id: Tag(id), born_after }),
            ..self.heartbeat(now)
        }
    }

    fn write_heartbeat(&mut self, now: Instant, buffer: &mut [u8]) -> usize {
        let (named, neighbour) = (self.witness.name_next(now), self.roll_call.name_next(now));
        self.opening.quote_next(now);
        // The later pages of a list are not forwarded.
        self.heartbeat_timer.may_skip_two = self.spares_desks() && self.heartbeat_timer.is_between_beats();
        let for_others = match buffer.len() >= forwarder::MOST_BYTES * 3 / 2 {
            true if self.may_skip_list(now) => forwarder::MOST_BYTES,
            // They must not push a short list onto a second page.
            true => forwarder::MOST_BYTES / 2,
            false => 0,
        };
        let forwarded = &mut [0; forwarder::MOST_BYTES][..for_others];
        let forwarded = List::new(self.forwarder.take(now, now - self.born_at, forwarded));
        let heartbeat = Heartbeat { forwarded: forwarded.clone(), ..self.multicast_heartbeat(now, named, neighbour) };
        let room = buffer.len().saturating_sub(heartbeat.encoded_len() + Digest::HEADER_BYTES);
        let len = if room >= Move::MAX_BYTES && self.may_skip_list(now) {
            let moves = &mut [0; wire::BASE_DATAGRAM][..room];
            self.digest.begin();
            let digest = Some(self.next_digest(now, moves));
            let heartbeat = Heartbeat { digest, forwarded, ..self.multicast_heartbeat(now, named, neighbour) };
            let len = Body::Heartbeat(heartbeat).start(self.epoch, buffer).finish();
            self.heartbeat_timer.list_skipped(now);
            len
        } else {
            let (len, listed) = self.write_page(now, heartbeat, buffer);
            self.heartbeat_timer.page_sent(now, listed, self.window.stream_count());
            if self.heartbeat_timer.is_between_beats() && self.heartbeat_timer.needs_digest() {
                self.digest.begin();
            }
            len
        };
        if self.heartbeat_timer.is_between_beats() {
            self.end_beat(now);
        }
        len
    }

    /// Writes the heartbeat with the next page of the list. Returns its length, and how many streams it has.
    fn write_page(&self, now: Instant, heartbeat: Heartbeat<'_>, buffer: &mut [u8]) -> (usize, usize) {
        let heartbeat = heartbeat.within(buffer.len() - StreamState::MAX_BYTES);
        let mut writer = Body::Heartbeat(heartbeat).start(self.epoch, buffer);
        let streams = (self.heartbeat_timer.next_stream..self.window.stream_count()).map(|it| StreamId(it as u32));
        let listed = streams.take_while(|&stream| {
            let newest = self.lanes.playhead.newest_sent(stream, &self.window);
            let repairable = (newest + 1).saturating_sub(self.window.oldest_repairable(now, stream));
            let (route, next_route) = self.map.routes(stream);
            let shadow = self.catch_up.shadow_of(stream);
            writer.try_put(&StreamState { newest, repairable, route, next_route, shadow })
        });
        let listed = listed.count();
        (writer.finish(), listed)
    }

    /// With no key a desk needs the date only to order a closed life after one that it has followed, so most heartbeats spare it.
    fn is_dated(&self, now: Instant) -> bool {
        let interval = HEARTBEAT_INTERVAL * (1 + u32::from(self.skips_beats()) + u32::from(self.spares_desks()));
        let begins_a_second = (now - self.born_at).subsec_nanos() < interval.subsec_nanos();
        self.life != Life::Open || begins_a_second
    }
}
