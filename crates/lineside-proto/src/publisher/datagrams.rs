//! Takes in subscribers' requests and other publishers' heartbeats.

use std::net::SocketAddrV4;
use std::time::Duration;

use super::parts::Publisher;
use super::presence::Reply;
use super::window::Window;
use super::{mapping, presence};
use crate::lans::Lans;
use crate::settings::{EARLY_TOPICS, HEARTBEAT_INTERVAL, MANY_PUBLISHERS, NEWCOMER, SHORT_LIST};
use crate::time::ms;
use crate::wire::{self, Body, Fetch, Heartbeat, Knock, Layout, Packet, Tag, Welcome};
use crate::{Epoch, Instant, Membership};

/// A neighbour that disagrees about `groups` is counted until this long after its last heartbeat.
const DISAGREEMENT_LASTS: Duration = ms(1000);

/// Among many publishers, the others' heartbeats are read about so many at a time.
const HEARTBEATS_IN_A_BATCH: u32 = 48;

/// A desk is far behind if it lacks a message that is older than this.
const FAR_BEHIND: Duration = ms(1000);

fn is_far_behind(now: Instant, fetch: &Fetch<'_>, window: &Window) -> bool {
    let holes =
        fetch.wants.clone().filter(|it| it.stream.index() < window.stream_count()).map(|it| window.unexpired(it));
    holes.filter_map(|it| window.published_at(it.stream, it.from.seq)).any(|at| now - at > FAR_BEHIND)
}

impl Publisher {
    /// Takes in a datagram from the control group or from a subscriber.
    pub fn handle_datagram(&mut self, now: Instant, from: SocketAddrV4, bytes: &[u8]) {
        self.handle_waiting_datagram(now, Duration::ZERO, from, bytes);
    }

    /// The same, from a driver that knows how long it has waited in its socket. That may err long by a millisecond at most.
    pub fn handle_waiting_datagram(&mut self, now: Instant, waited: Duration, from: SocketAddrV4, bytes: &[u8]) {
        self.counters.packets_received += 1;
        match Packet::parse_counting(bytes, &mut self.counters.unknown_sections) {
            _ if self.is_deaf => {}
            Err(reason) => {
                self.counters.count_malformed(reason);
                self.other_formats.hear(now, from, bytes, |it| it == self.epoch || self.witness.has_answered(it));
                if let Some(knock) = Knock::of_any_format(bytes) {
                    self.handle_request(now, waited, from, Body::Knock(knock));
                }
            }
            Ok(Packet { epoch, body: Body::Heartbeat(beat) }) => self.overhear(now, waited, from, epoch, &beat),
            Ok(Packet { epoch, body: Body::Greeting(beat) }) if beat.bus.0 == self.settings.bus_tag() => {
                // Desks knock at their `sources` anyway, and any other host is meant to be shut out.
                if !self.settings.is_source_specific {
                    self.witness.hear(now, from, epoch, &beat);
                    self.meet_peer(now, epoch, &beat);
                }
            }
            Ok(Packet { epoch, body: Body::Welcome(welcome) }) => self.witness.hear_welcome(now, epoch, &welcome),
            Ok(Packet { body: Body::Catalog(_) | Body::Resend(_) | Body::Digest(_) | Body::Service(_), .. }) => {}
            Ok(Packet { body: knock @ Body::Knock(_), .. }) => self.handle_request(now, waited, from, knock),
            Ok(Packet { epoch, body }) if epoch == self.epoch => self.handle_request(now, waited, from, body),
            Ok(_) => self.counters.dropped_unknown_epoch += 1,
        }
    }

    /// The driver has just handed over a batch of datagrams, and it `took` this long to read and handle them.
    pub fn note_read(&mut self, now: Instant, took: Duration) {
        self.reading.note_read(now, took, self.counters.packets_received);
    }

    /// Whether the driver should read before it next sends. While live data is late for want of the thread, requests get only
    /// a small share of the thread, so that no number of them can make the application wait.
    pub fn may_read(&self, now: Instant) -> bool {
        !self.scheduler.are_lanes_late()
            || self.lanes.playhead.pacer.is_paced_by_link(now)
            || self.reading.is_within_share(now)
    }

    /// How long datagrams to [the publishers' group](crate::Settings::publishers_group) may wait to be read. Unless that is zero,
    /// they need not wake the driver.
    pub fn heartbeats_may_wait(&self) -> Duration {
        let publishers = self.map.group_range.publishers();
        let is_settled = self.closed_at.is_none() && self.quiet_start.is_none() && self.map.is_ready();
        match is_settled && publishers >= MANY_PUBLISHERS {
            true => HEARTBEAT_INTERVAL * HEARTBEATS_IN_A_BATCH / publishers as u32,
            false => Duration::ZERO,
        }
    }

    /// Learns where other publishers on two LANs are heard from. Call it several times a second.
    pub fn note_addresses(&mut self, lans: &Lans) {
        self.witness.note_addresses(lans);
    }

    /// Whether another publisher has fallen silent, and has yet to be shown dead.
    pub fn has_ports_to_check(&self) -> bool {
        self.witness.has_ports_to_check()
    }

    /// Writes a datagram for such a publisher. If its host refuses that, call [`hear_closed_port`](Self::hear_closed_port).
    /// Any other answer may be dropped. Without these checks, a crash during a partition is dated at the partition's start.
    pub fn poll_port_check(&mut self, now: Instant, buffer: &mut [u8]) -> Option<crate::Transmit> {
        self.witness.poll_port_check(now, buffer)
    }

    /// A host has said that nothing listens at this address.
    pub fn hear_closed_port(&mut self, now: Instant, address: SocketAddrV4) {
        self.witness.hear_closed_port(now, address);
    }

    /// Whether it hears a publisher whose `ttl` is above 1, which does not listen to the control group.
    pub fn hears_a_routed_publisher(&self, now: Instant) -> bool {
        self.roll_call.hears_a_routed_host(now)
    }

    /// The next reminder for the switches of [the publishers' group](crate::Settings::publishers_group), which the driver has joined.
    pub fn poll_membership(&mut self) -> Option<Membership> {
        self.reminders.pop()
    }

    /// It must be no longer than a knock, so where two long names would not fit, a foreigner is called by its epoch.
    pub(super) fn greeting(&self, now: Instant) -> Reply {
        let (mut beat, mut buffer) = (self.heartbeat(now), [0; wire::BASE_DATAGRAM]);
        let short_name;
        let is_too_long = beat.encoded_len() > Knock::PADDING.len();
        if let Some(foreigner) = beat.foreigner.as_mut().filter(|_| is_too_long) {
            short_name = Epoch(foreigner.epoch.0).to_string();
            foreigner.name = &short_name;
        }
        let len = Body::Greeting(beat.within(Knock::LEAST_BYTES)).start(self.epoch, &mut buffer).finish();
        Reply::Written(buffer[..len].to_vec())
    }

    /// An observer without multicast has no heartbeats to tell it whom we hear.
    fn name_a_neighbour(&mut self, now: Instant, observer: SocketAddrV4) {
        self.naming_turn = self.naming_turn.wrapping_add(1);
        if let Some((host, uptime)) = self.roll_call.name(now, self.naming_turn) {
            let naming = Heartbeat { neighbour: Some(host), neighbour_uptime: Some(uptime), ..self.heartbeat(now) };
            let mut buffer = [0; wire::BASE_DATAGRAM];
            let len = Body::Greeting(naming).start(self.epoch, &mut buffer).finish();
            self.replies.push(now, observer, Reply::Written(buffer[..len].to_vec()));
        }
    }

    /// Passes a request to the part that answers it.
    fn handle_request(&mut self, now: Instant, waited: Duration, from: SocketAddrV4, request: Body<'_>) {
        let token = self.audience.token_for(from);
        if !self.rate_limiter.admits(now, token, &request) {
            return self.counters.dropped_too_frequent += 1;
        }
        self.request_pace.note_wait(waited);
        let had_room = match request {
            Body::Hello(mut hello) => {
                let believed = &self.settings.congestion_reporters;
                if !believed.is_empty() && !believed.iter().any(|network| network.contains(from.ip())) {
                    hello.report.doubt_full_link();
                }
                self.receipts.hear(from, token, &hello);
                let (topics, published) = (self.catalog.topic_count(), self.counters.messages_published);
                self.receipts.hear_farewell(token, &hello, &self.window, topics, published);
                if hello.token != token {
                    self.audience.count_newcomer(now, from, hello.token != wire::Hello::ONLOOKER);
                    self.audience.note_wrong_token(now, hello.token);
                    self.roster.note_other_token(from, hello.token);
                }
                if hello.token == token {
                    self.request_pace.count_report(now, hello.report.verdict);
                    self.audience.take_report(now, from, &hello);
                    let is_new_step = self.lanes.count_vote(now, self.audience.voter(from), &hello.report);
                    if is_new_step && !self.spares_desks() {
                        self.heartbeat_timer.hurry();
                    }
                    self.roster.take_report(now, from, &hello);
                    self.review_roster(now);
                    hello.lanes.clone().for_each(|group| self.lanes.add_listener(group));
                }
                let (uptime, service) = (now - self.born_at, self.roster.service(from, hello.needs));
                let waited = Welcome::least_wait(waited);
                let has_crowd = self.opening.hear_hello(now, &hello, self.audience.new_desks());
                let (nonce, stamp) = (hello.nonce, hello.stamp);
                let welcome = Welcome { nonce, stamp, token, uptime, service, waited, has_crowd };
                let reply = if hello.token == token { Reply::Welcome } else { Reply::FirstWelcome };
                self.replies.push(now, from, reply(welcome))
            }
            Body::Knock(knock) if knock.bus.0 != self.settings.bus_tag() => return self.counters.dropped_foreign += 1,
            Body::Knock(knock) if knock.padding.0.len() >= Knock::PADDING.len() => {
                self.replies.push(now, from, self.greeting(now))
            }
            Body::SizeProbe(probe) if probe.token == token => {
                [true, false].into_iter().all(|is_full| self.replies.push(now, from, Reply::Filler { is_full }))
            }
            Body::Lookup(lookup) if lookup.token == token => {
                // A desk that has only lost a page of new names has heard their streams listed, or will say so.
                let lacked = self.catalog.topic_count().saturating_sub(lookup.first_topic) as usize;
                if self.window.stream_count() <= SHORT_LIST || !(1..=SHORT_LIST).contains(&lacked) {
                    self.list_on_request();
                }
                self.replies.push_names(now, from, lookup.first_topic)
            }
            Body::Recall(recall) if recall.token == token => self.replies.push(
                now,
                from,
                self.witness.recall(&recall, self.settings.max_datagram.min(wire::BASE_DATAGRAM)),
            ),
            Body::Locate(locate) if locate.token == token => {
                self.note_unsent(now);
                let reply = (self.locate_in_run(now, &locate))
                    .unwrap_or_else(|| Reply::located(now, self.born_at, &locate, &self.catalog, &self.window));
                self.replies.push(now, from, reply)
            }
            // Its source may be forged, so it buys few searches, and an answer that is no longer than itself and replaces none.
            Body::Locate(locate)
                if locate.token == Tag::default() && locate.streams.clone().nth(EARLY_TOPICS as usize).is_none() =>
            {
                self.announcer.repeat_names(now, &self.catalog);
                let reply = Reply::located(now, self.born_at, &locate, &self.catalog, &self.window);
                self.replies.append(now, from, reply.within(locate.streams.as_bytes().len()))
            }
            Body::SnapshotRequest(request) if request.token == token => {
                let snapshots = self.snapshots.offer((now, now - self.born_at), &request, self.through(), &self.window);
                snapshots.is_empty() || self.replies.push(now, from, Reply::Snapshots(snapshots))
            }
            Body::Nak(nak) if nak.token == token => {
                self.counters.naks_received += 1;
                if self.scheduler.withholds_copies() && self.roster.is_without_lanes(from) {
                    return self.counters.naks_refused += 1;
                }
                // Unicast is the ruin of a shared link, but the cure for a desk's own port.
                let is_clear = nak.is_clear || (self.lanes.is_cheapest() && self.audience.fills_own_port(now, from));
                let (nak, asker) = (wire::Nak { is_clear, ..nak }, self.audience.charge_nak(from, token));
                self.lanes.count_nak(now, waited, self.reading.cost());
                self.lanes.handle_nak(now, from, &nak, asker, &mut self.counters);
                true
            }
            Body::Fetch(fetch) if fetch.token == token => {
                self.counters.fetches_received += 1;
                let withdrawals = self.snapshots.note_fetch(now, fetch.wants.clone(), &self.window);
                if !withdrawals.is_empty() {
                    self.replies.push(now, from, Reply::Snapshots(withdrawals));
                }
                let is_link_full = self.lanes.playhead.pacer.is_paced_by_link(now);
                let is_link_short = self.lanes.is_cheapest() && !is_link_full;
                self.roster.note_backlog(now, from, || is_link_short && is_far_behind(now, &fetch, &self.window));
                let (mut fetch, most) = self.roster.restrict(now, from, fetch, is_link_full);
                fetch.can_share &= self.quiet_start.is_none();
                if self.settings.is_routed() {
                    let price = mapping::tree_bytes(now - self.born_at, self.map.group_range.publishers());
                    let (bytes, listeners) = (self.mean_message_bytes(), self.audience.size());
                    fetch.can_share &= mapping::is_worth_a_tree(fetch.wants.clone(), bytes, listeners, price);
                }
                self.catch_up.handle_fetch(now, (from, most), &fetch, &self.window, &mut self.lanes)
            }
            Body::Inquiry(inquiry) if inquiry.token == token => {
                self.heartbeat_timer.list_all();
                let figures = presence::figures(now - self.born_at, &self.counters, &self.settings).into();
                let listeners = self.status.issue(now, &self.audience, |it| self.lanes.is_cheapest_for(now, it));
                if listeners.is_some() {
                    self.name_a_neighbour(now, from);
                }
                let status = listeners.map(|listeners| Reply::Status { nonce: inquiry.nonce, figures, listeners });
                status.is_some_and(|status| self.replies.push(now, from, status))
            }
            Body::RosterRequest(request) if request.token == token => {
                let is_partial = self.audience.is_full() || self.opening.may_have_unreported_desks(now);
                let listeners = self.audience.states_after(now, request.after);
                self.replies.push(now, from, Reply::Roster { nonce: request.nonce, is_partial, listeners })
            }
            Body::Lookup(_)
            | Body::RosterRequest(_)
            | Body::Recall(_)
            | Body::Locate(_)
            | Body::Nak(_)
            | Body::Fetch(_)
            | Body::Inquiry(_)
            | Body::SnapshotRequest(_)
            | Body::SizeProbe(_) => {
                return self.counters.dropped_bad_token += 1;
            }
            _ => return self.counters.dropped_malformed += 1,
        };
        self.counters.dropped_table_full += u64::from(!had_room);
    }

    fn overhear(&mut self, now: Instant, waited: Duration, from: SocketAddrV4, epoch: Epoch, beat: &Heartbeat<'_>) {
        if beat.bus.0 != self.settings.bus_tag() {
            return self.counters.dropped_foreign += 1;
        }
        self.witness.hear(now, from, epoch, beat);
        if self.witness.has_answered(epoch) {
            self.forwarder.hear(now - waited, (from, epoch), beat);
        }
        if beat.name != self.name {
            self.newcomers.hear(now, epoch, beat.uptime);
            self.opening.overhear(now, waited, epoch, beat, self.map.group_range.publishers());
        }
        // A successor's subscribers wait a moment to hear of a life that lingers.
        if beat.uptime < NEWCOMER && (beat.name != self.name || (self.closed_at.is_some() && epoch != self.epoch)) {
            if beat.name == self.name || !self.newcomers.are_a_crowd(now) {
                self.heartbeat_timer.hurry();
            }
            self.heartbeat_timer.list_all();
        }
        if beat.name != self.name {
            let routes = beat.streams.clone().map(|state| state.next_route.unwrap_or(state.route));
            if !self.map.group_range.overhear_repeat(now, beat) {
                self.map.group_range.overhear(now, (beat.name, beat.live_topics()), beat.first_stream.0 == 0, routes);
            }
            self.roll_call.hear(now, *from.ip(), beat);
            // It has missed our first heartbeat, and would take itself to be alone until the next.
            if self.meet_peer(now, epoch, beat) && beat.uptime < NEWCOMER {
                self.replies.push(now, from, self.greeting(now));
            }
            if beat.groups != self.settings.groups {
                self.disagrees_until = now + DISAGREEMENT_LASTS;
            }
        } else if epoch != self.epoch && !beat.has_closed() {
            // Just after a restart, it could be a straggler from our own last life.
            if self.closed_at.is_none() && now - self.born_at > ms(250) {
                self.twin_heard_until = Some(now + DISAGREEMENT_LASTS);
            }
        }
    }

    /// Says whether it is news that the other has started together with this one.
    fn meet_peer(&mut self, now: Instant, epoch: Epoch, beat: &Heartbeat<'_>) -> bool {
        let start = self.quiet_start.as_mut().filter(|_| beat.name != self.name);
        start.is_some_and(|start| start.overhear(now, epoch, beat.uptime, self.witness.has_answered(epoch)))
    }
}
