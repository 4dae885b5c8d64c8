//! One epoch of one publisher, as a subscriber sees it. It only connects the parts that deal with that epoch.

use std::net::SocketAddrV4;
use std::time::Duration;

use compact_str::CompactString;
use xxhash_rust::xxh3::xxh3_128;

use super::contact::Contact;
use super::convoy::Convoy;
use super::desk::Desk;
use super::directory::Directory;
use super::early_names::EarlyNames;
use super::fetcher::{Fetcher, Terms};
use super::freshness::Monitor;
use super::hunger::Hunger;
use super::inbox::Happening;
use super::lag::{Company, Lag};
use super::lanes::Lanes;
use super::locator::Locator;
use super::narrator::{Facts, Narrator};
use super::pulse::Pulse;
use super::reading::Listened;
use super::retry::Retry;
use super::strain_meter::StrainMeter;
use super::stream::Stream;
use super::streams::Streams;
use super::survey::Survey;
use crate::time::ms;
use crate::wire::{Body, Catalog, Heartbeat, List, Lookup, Reader, Record, Report, Welcome};
use crate::{Epoch, Instant, Purpose, Source, Transmit};

/// Rates drift, so the choice between trunk and branches is made again this often.
const RETUNE_INTERVAL: Duration = ms(200);

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Standing {
    /// Not yet known to be alive, or waiting for an earlier epoch of its name to end. Nothing is delivered.
    Pending,
    Current,
    /// Taken for dead because another epoch has its name. It is remembered, so that its stragglers change nothing.
    Superseded,
    Closed,
}

#[derive(Debug)]
pub(super) struct Feed {
    pub epoch: Epoch,
    pub name: CompactString,
    pub name_hash: u128,
    pub standing: Standing,
    pub found_at: Instant,
    pub ended_at: Instant,
    pub contact: Contact,
    pub pulse: Pulse,
    pub survey: Survey,
    /// Something has come during its silence, so it is worth a hello.
    has_stirred: bool,
    /// Whether another epoch of its name has been alive at the same time.
    has_twin: bool,
    /// Whether we want something of it, and it is in a hurry.
    pub is_hurried: bool,
    pub lag: Lag,
    company: Company,
    narrator: Narrator,
    topics_declared: u32,
    early_names: EarlyNames,
    streams: Streams,
    lanes: Lanes,
    tuned_at: Instant,
    fetcher: Fetcher,
    /// Whether the fetcher, when last polled, had something to ask.
    is_fetching: bool,
    hunger: Hunger,
    convoy: Convoy,
    lookup: Retry,
    /// The first name that is worth asking for.
    next_name: u32,
    locator: Locator,
    wake_at: Instant,
}

impl Feed {
    pub fn new(
        now: Instant,
        slot: usize,
        epoch: Epoch,
        beat: &Heartbeat<'_>,
        address: SocketAddrV4,
        desk: &mut Desk,
    ) -> Self {
        Self {
            epoch,
            name: beat.name.into(),
            name_hash: xxh3_128(beat.name.as_bytes()),
            standing: Standing::Pending,
            found_at: now,
            ended_at: Instant::NEVER,
            contact: Contact::new(now, address, beat.uptime, &mut desk.rng),
            pulse: Pulse::default(),
            survey: Survey::default(),
            has_stirred: false,
            has_twin: false,
            is_hurried: false,
            lag: Lag::new(desk.packet_bytes),
            company: Company::Few,
            narrator: Narrator::new(slot),
            topics_declared: 0,
            early_names: EarlyNames::default(),
            streams: Streams::new(slot),
            lanes: Lanes::default(),
            tuned_at: now,
            fetcher: Fetcher::new(),
            is_fetching: false,
            hunger: Hunger::default(),
            convoy: Convoy::default(),
            lookup: Retry::IDLE,
            next_name: 0,
            locator: Locator::new(&mut desk.rng),
            wake_at: now,
        }
    }

    #[inline]
    pub fn source(&self) -> Source<'_> {
        Source { publisher: &self.name, epoch: self.epoch }
    }

    #[inline]
    pub fn directory(&self) -> &Directory {
        &self.streams.directory
    }

    pub fn is_over(&self) -> bool {
        matches!(self.standing, Standing::Superseded | Standing::Closed)
    }

    /// In packets. A backlog that cannot be fetched must not slow the fetching of those that can.
    pub fn claim_on_pace(&self) -> f64 {
        if self.is_stale() { 0.0 } else { self.lag.packets_to_fetch() }
    }

    pub fn deadline(&self) -> Instant {
        self.wake_at
    }

    #[inline]
    pub fn handle(&mut self, now: Instant, from: SocketAddrV4, body: Body<'_>, desk: &mut Desk) {
        if self.pulse.is_silent() {
            (self.has_stirred, self.wake_at) = (true, now);
            if Pulse::could_be_recorded(now, &body, &self.contact) {
                return desk.counters.dropped_stale += 1;
            }
        }
        if self.is_answer(&body) && self.hunger.feed() {
            self.tell(desk);
        }
        let is_resend = matches!(body, Body::Resend(_));
        match body {
            Body::Heartbeat(beat) => self.handle_heartbeat(now, from, &beat, desk),
            Body::Welcome(welcome) => self.handle_welcome(now, &welcome, desk),
            _ if self.is_over() => desk.counters.dropped_unknown_epoch += 1,
            Body::Data(data) | Body::Resend(data) => {
                self.receive_live(now, data.records.clone(), desk);
                let lane = self.lanes.hear_data(now, &data, is_resend, desk);
                self.follow_lane(now, lane, desk);
            }
            Body::Parity(parity) => {
                let lane = self.lanes.hear_parity(now, &parity, desk);
                self.follow_lane(now, lane, desk);
            }
            Body::Probe(header) => {
                let lane = self.lanes.hear_probe(now, &header, desk);
                self.follow_lane(now, lane, desk);
            }
            Body::Replay(replay) => {
                self.fetcher.handle_replay(now, replay.number);
                self.receive(now, replay.records, desk);
            }
            Body::SharedReplay(replay) => {
                if let Some(sent) = self.convoy.hear(replay.number) {
                    self.fetcher.handle_shared(now, sent, desk);
                }
                self.receive(now, replay.records, desk);
            }
            Body::Fetched(fetched) => {
                self.convoy.expect(now, fetched.shared);
                self.fetcher.handle_fetched(now, &fetched, desk);
                self.wake_at = self.wake_at.min(self.fetcher.deadline());
            }
            Body::Digest(digest) => Survey::hear_digest(&digest, self.streams.with_names().1),
            Body::Catalog(page) => self.handle_catalog(now, &page, desk),
            Body::Located(located) => {
                self.locator.handle_located(&located, &mut self.streams, desk);
                self.follow_up(now, desk);
            }
            Body::Nak(_)
            | Body::Hello(_)
            | Body::Lookup(_)
            | Body::Locate(_)
            | Body::Fetch(_)
            | Body::Inquiry(_)
            | Body::Status(_) => {
                desk.counters.dropped_malformed += 1;
            }
        }
    }

    /// A subscription with this pattern has begun or ended.
    pub fn reconsider(&mut self, now: Instant, pattern: &str, desk: &mut Desk) {
        self.streams.reconsider(now, pattern, self.is_over(), &self.survey.clock, desk);
        if self.streams.needs_tuning || self.lacks_names() {
            self.follow_up(now, desk);
        }
    }

    /// Another epoch of its name has been alive at the same time.
    pub fn note_twin(&mut self, now: Instant, desk: &mut Desk) {
        if !std::mem::replace(&mut self.has_twin, true) {
            self.follow_up(now, desk);
        }
    }

    /// Lets its messages through.
    pub fn make_current(&mut self, now: Instant, desk: &mut Desk) {
        self.standing = Standing::Current;
        self.streams.needs_tuning = true;
        self.follow_up(now, desk);
    }

    /// Settles every stream for good.
    pub fn end(&mut self, now: Instant, desk: &mut Desk) {
        if self.standing == Standing::Current {
            self.streams.end(&self.contact, desk);
            if self.lacks_names() {
                self.narrator.tell_of_end(Happening::LossOfUnnamed, &mut desk.inbox);
            }
            if self.pulse.is_leaving() {
                self.narrator.tell_of_end(Happening::Closed, &mut desk.inbox);
            }
        }
        self.standing = if self.pulse.is_leaving() { Standing::Closed } else { Standing::Superseded };
        (self.ended_at, self.lag) = (now, Lag::new(desk.packet_bytes));
        self.streams.drop_held(desk);
        self.lanes.leave_all(desk);
        self.convoy.review(now, &self.lag, 0.0, desk);
    }

    /// Gives back what it holds of the desk's.
    pub fn discard(mut self, desk: &mut Desk) {
        self.streams.release(desk);
    }

    /// The regular look at silence and backlog. We have been listening for `listened` since the last.
    pub fn review(&mut self, now: Instant, listened: Duration, read: Listened, desk: &mut Desk) {
        let (was_silent, was_stale) = (self.pulse.is_silent(), self.is_stale());
        self.pulse.review(now, listened, read, &self.contact);
        self.contact.reviewed_at = now;
        if self.is_over() {
            return;
        }
        if self.pulse.is_leaving() && self.standing == Standing::Current {
            let is_complete = !self.lacks_names() && self.streams.are_complete();
            if is_complete || self.pulse.has_left(now) {
                return self.end(now, desk);
            }
        }
        if self.standing == Standing::Current && self.pulse.has_expired(now, &self.contact) {
            self.streams.expire(&self.contact, desk);
        }
        if self.pulse.is_silent() && !was_silent {
            self.streams.abandon_assemblies(desk);
        }
        let is_fetching = self.is_fetching && self.streams.all().iter().any(Stream::has_hole);
        let is_asking = is_fetching || self.lookup.is_waiting() || self.locator.is_waiting();
        self.hunger.review(is_asking, read.length, self.pulse.quiet());
        if is_fetching && self.hunger.should_beg(self.contact.round_trip().max(self.contact.delay())) {
            self.fetcher.beg(now);
            self.wake_at = now;
        }
        if self.hunger.is_starved() && desk.hold.is_crowded() {
            self.streams.abandon_stuck_assemblies(desk);
        }
        let has_resumed = self.streams.resume_parked(desk);
        // A heavy desk cannot hold the lanes for long, so it decides alone whether to leave them.
        let company = if desk.is_light { self.company } else { Company::Few };
        let lag_changed = self.lag.review(now, self.streams.backlog(), company);
        if lag_changed && self.lag.is_behind() {
            desk.counters.fell_behind += 1;
            self.lanes.leave_all(desk);
            self.streams.drop_held(desk);
        }
        self.convoy.review(now, &self.lag, self.wanted_share(), desk);
        if self.lanes.leave_by(now, desk) || self.lanes.loss.has_news() || lag_changed {
            self.contact.report_soon(now);
        }
        if lag_changed || has_resumed || self.pulse.is_silent() != was_silent || self.is_stale() != was_stale {
            self.streams.needs_tuning |= lag_changed;
            self.follow_up(now, desk);
        }
    }

    /// Must be shown each of its waiting events, in order, before a survey.
    #[inline]
    pub fn note_waiting(&mut self, happening: &Happening) {
        let (directory, streams) = self.streams.with_names();
        Survey::note_waiting(happening, directory, streams);
    }

    /// Shows the monitor how far the application lags on each of its topics.
    pub fn survey(&mut self, now: Instant, monitor: &mut Monitor, desk: &mut Desk) {
        let lacks_names = self.streams.skim.may_lack_wanted(self.directory().topic_count(), self.topics_declared);
        let (directory, streams) = self.streams.with_names();
        self.survey.update(self.standing == Standing::Current, lacks_names, streams);
        let (owed_for, notices) = (|| desk.subscriptions.owed_for(now), &mut desk.inbox.notices);
        desk.counters.behind_notices += self.survey.report(now, (directory, streams), owed_for, (monitor, notices));
    }

    /// The worst lag of the wanted topics that match.
    pub fn lag_of(&self, now: Instant, pattern: &str) -> Option<Duration> {
        let topics = self.directory().topics_matching(pattern).into_iter();
        topics.filter_map(|topic| self.survey.lag_of(now, topic, self.directory(), self.streams.all())).max()
    }

    pub fn poll_transmit(&mut self, now: Instant, desk: &mut Desk, buffer: &mut [u8]) -> Option<Transmit> {
        // Asking a publisher that cannot be heard is pointless, and its next heartbeat wakes the feed.
        self.wake_at = Instant::NEVER;
        let has_stirred = std::mem::take(&mut self.has_stirred);
        if self.standing == Standing::Closed {
            return None;
        }
        if self.pulse.is_silent() {
            let hello =
                (has_stirred && now >= self.contact.hello_due_at()).then(|| self.write_hello(now, desk, buffer));
            return hello.map(|len| Transmit::unicast(self.contact.address, len, Purpose::Control));
        }
        let request = self.next_request(now, desk, buffer);
        self.wake_at = self.contact.hello_due_at();
        if self.contact.token().is_some() && !self.is_over() {
            let deadlines =
                [self.lanes.deadline(), self.fetcher.deadline(), self.lookup.due_at(), self.locator.deadline()];
            self.wake_at = deadlines.into_iter().fold(self.wake_at, Instant::min);
        }
        request.map(|(len, purpose)| Transmit::unicast(self.contact.address, len, purpose))
    }

    #[inline]
    fn receive_live(&mut self, now: Instant, records: List<'_, Record<'_>>, desk: &mut Desk) {
        // Live packets keep coming for a while after their group is left, and would only fill the hold.
        if self.lag.is_behind() {
            return;
        }
        let unheld_before = desk.counters.records_unheld;
        self.receive(now, records, desk);
        if desk.counters.records_unheld > unheld_before {
            self.fetcher.handle_overflow(now);
            self.wake_at = self.wake_at.min(self.fetcher.deadline());
        }
    }

    #[inline]
    fn receive(&mut self, now: Instant, records: List<'_, Record<'_>>, desk: &mut Desk) {
        self.pulse.records_seen_at = now;
        if self.streams.receive(records, desk) {
            self.fetcher.wake(now);
            self.wake_at = self.wake_at.min(self.fetcher.deadline());
        }
    }

    /// Whether it brings something that we asked for. New names are also multicast unasked.
    #[inline]
    fn is_answer(&self, body: &Body<'_>) -> bool {
        match body {
            Body::Replay(_) | Body::SharedReplay(_) => true,
            Body::Located(located) => located.streams.clone().next().is_some(),
            Body::Catalog(page) => self.lookup.is_waiting() && page.first_topic <= self.next_name,
            _ => false,
        }
    }

    /// Delivers what parity has just recovered on a lane, and wakes for that lane's next NAK.
    #[inline]
    fn follow_lane(&mut self, now: Instant, lane: Option<usize>, desk: &mut Desk) {
        let Some(lane) = lane else { return };
        while let Some(recovered) = self.lanes.lane(lane).take_recovered(desk) {
            match Reader(&recovered).get() {
                Ok(records) => self.receive_live(now, records, desk),
                Err(reason) => desk.counters.count_malformed(reason),
            }
        }
        self.wake_at = self.wake_at.min(self.lanes.lane(lane).nak_at());
    }

    fn handle_heartbeat(&mut self, now: Instant, from: SocketAddrV4, beat: &Heartbeat<'_>, desk: &mut Desk) {
        let is_recent = self.pulse.hear(now, from, beat, &mut self.contact);
        // That it is back comes before whatever it has to say.
        self.tell(desk);
        let (directory, streams) = self.streams.with_names();
        self.survey.hear(beat, directory, streams);
        if !is_recent {
            return;
        }
        if !self.is_over() {
            self.topics_declared = self.topics_declared.max(beat.topics);
            (desk.strain.delay, self.lanes.backoff.delay) = (self.contact.delay(), self.contact.delay());
            self.lanes.loss.typical_ppm = beat.typical_loss_ppm;
            self.lanes.backoff.spread = f64::from(beat.spread_percent.min(100)) / 100.0;
            (self.convoy.offered, self.convoy.must_share) = (beat.catch_up_group, beat.must_share);
            self.company = match (beat.must_share, beat.is_jammed) {
                (false, _) => Company::Few,
                (true, false) => Company::Crowd,
                (true, true) => Company::Most,
            };
            self.streams.needs_tuning |= now >= self.tuned_at + RETUNE_INTERVAL;
            self.lag.packets_per_message = (f64::from(beat.message_bytes) + 9.0) / desk.packet_bytes;
            let is_wanted = self.streams.wanted().next().is_some();
            self.is_hurried = beat.is_hurried && is_wanted;
            let awaits_rerun = self.lag.hear_of_rerun(now, beat.is_rerun && is_wanted);
            self.streams.learn_states(beat, awaits_rerun, &self.contact, desk);
        }
        self.follow_up(now, desk);
    }

    /// A welcome does not end a silence: a publisher that answers, but whose multicast is lost, is still stale.
    fn handle_welcome(&mut self, now: Instant, welcome: &Welcome, desk: &mut Desk) {
        if self.contact.accept(now, welcome, &mut desk.rng) {
            self.contact.hear(now, welcome.uptime);
            self.survey.clock.learn(now, Instant::from_nanos(welcome.stamp.0), welcome.uptime);
            self.lanes.backoff.round_trip = self.contact.round_trip();
            std::mem::take(&mut self.early_names).pages().for_each(|page| self.handle_catalog(now, &page, desk));
            self.follow_up(now, desk);
        }
    }

    fn handle_catalog(&mut self, now: Instant, page: &Catalog<'_>, desk: &mut Desk) {
        if self.contact.token().is_none() {
            self.early_names.keep(page);
        } else if self.streams.learn_names(page, &self.contact, desk) {
            self.lookup = Retry::IDLE;
            if page.more {
                self.lookup.sent(now, self.contact.answer_time());
            }
            self.follow_up(now, desk);
        }
    }

    /// Does whatever the latest change of state calls for.
    fn follow_up(&mut self, now: Instant, desk: &mut Desk) {
        self.wake_at = now;
        if self.is_over() {
            return;
        }
        let kept = self.directory().topic_count();
        if let Some(next_name) = self.streams.skim.next_name(kept, desk.topic_room, self.topics_declared) {
            self.next_name = next_name;
            self.lookup.request_by(now.max(self.contact.named_by()));
        } else {
            self.lookup = Retry::IDLE;
        }
        if self.standing != Standing::Current {
            return;
        }
        self.tell(desk);
        self.streams.start_those_owed_everything(&self.contact, desk);
        self.streams.finish_partings(desk);
        self.locator.reconsider(now, &self.streams);
        if self.lag.is_behind() || self.streams.all().iter().any(Stream::has_hole) {
            self.fetcher.wake(now);
        }
    }

    fn lacks_names(&self) -> bool {
        self.directory().topic_count() < self.topics_declared
    }

    fn wanted_share(&self) -> f64 {
        self.lag.backlog.wanted_per_second / self.streams.total_per_second().max(1.0)
    }

    /// If it has a use for the convoy: what that is worth, and the publisher's packets a second in all.
    pub fn convoy_worth(&self, now: Instant, strain: &StrainMeter) -> Option<(f64, f64)> {
        let worth = self.convoy.worth(now, &self.lag, self.wanted_share(), strain)?;
        Some((worth, self.streams.total_per_second() * self.lag.packets_per_message))
    }

    /// Whether its topics may have moved on without us.
    fn is_stale(&self) -> bool {
        self.pulse.is_silent() || self.hunger.is_starved()
    }

    fn tell(&mut self, desk: &mut Desk) {
        if self.standing == Standing::Current {
            let is_shut_out = self.streams.skim.is_shut_out(self.directory().topic_count(), desk.topic_room);
            let is_wanted = is_shut_out || self.streams.wanted().next().is_some();
            let facts = Facts { is_wanted, has_twin: self.has_twin, is_silent: is_shut_out || self.is_stale() };
            self.narrator.tell(facts, &mut desk.inbox);
        }
    }

    fn next_request(&mut self, now: Instant, desk: &mut Desk, buffer: &mut [u8]) -> Option<(usize, Purpose)> {
        if !self.is_over() && std::mem::take(&mut self.streams.needs_tuning) {
            let groups = if self.lag.is_behind() { Vec::new() } else { self.streams.lanes_wanted(self.lanes.groups()) };
            self.tuned_at = now;
            if self.lanes.tune_to(now, groups, desk) {
                self.contact.report_soon(now);
            }
        }
        if now >= self.contact.hello_due_at() {
            return Some((self.write_hello(now, desk, buffer), Purpose::Control));
        }
        let token = self.contact.token().filter(|_| !self.is_over())?;
        let (epoch, round_trip) = (self.epoch, self.contact.round_trip());
        if let Some(len) = self.lanes.poll_nak(now, epoch, token, desk, buffer) {
            return Some((len, Purpose::Nak));
        }
        if self.lanes.have_given_up() {
            self.fetcher.hasten(now, self.streams.all());
        }
        if now >= self.lookup.due_at() {
            self.lookup.sent(now, self.contact.answer_time());
            let lookup = Lookup { token, first_topic: self.next_name };
            return Some((Body::Lookup(lookup).start(epoch, buffer).finish(), Purpose::Control));
        }
        if let Some(len) = self.locator.poll(now, epoch, &self.contact, &self.streams, desk, buffer) {
            return Some((len, Purpose::Control));
        }
        if now < self.fetcher.deadline() {
            return None;
        }
        let counted = self.claim_on_pace();
        self.lag.backlog = self.streams.backlog();
        desk.pace.backlog_packets = (desk.pace.backlog_packets + self.claim_on_pace() - counted).max(0.0);
        let packets_per_second = desk.pace.share(self.lag.packets_to_fetch()).min(self.lag.useful_packets_per_second());
        let (is_off_lanes, shared_seen) = (self.lag.is_behind(), self.convoy.seen(now));
        let room_packets = desk.hold.limit_bytes() as f64 / desk.packet_bytes;
        let terms = Terms {
            epoch,
            token,
            window: self.pulse.window(),
            round_trip,
            answer_time: if self.convoy.must_share { self.contact.answer_time() } else { round_trip },
            packets_per_second,
            room_packets,
            packets_per_message: self.lag.packets_per_message,
            is_off_lanes,
            shared_seen,
            strain: desk.strain.read_for(now, self.contact.delay()),
        };
        let fetch = self.fetcher.poll(now, self.streams.all(), terms, buffer);
        self.is_fetching = fetch.is_some();
        Some((fetch?, Purpose::Fetch))
    }

    pub fn write_farewell(&mut self, buffer: &mut [u8]) -> Option<Transmit> {
        let len = Body::Hello(self.contact.farewell()?).start(self.epoch, buffer).finish();
        Some(Transmit::unicast(self.contact.address, len, Purpose::Control))
    }

    fn write_hello(&mut self, now: Instant, desk: &Desk, buffer: &mut [u8]) -> usize {
        let report = Report {
            loss_ppm: self.lanes.loss.report(),
            round_trip: self.contact.round_trip(),
            backlog: self.lag.backlog.messages,
            groups: u16::try_from(desk.groups.count()).unwrap_or(u16::MAX),
            is_struggling: self.lanes.loss.is_struggling() || self.lag.was_behind_lately(now),
            behind_by: self.survey.behind_by,
        };
        let interests = self.streams.interests(buffer.len() / 4);
        let mut writer = Body::Hello(self.contact.hello(now, report, &interests)).start(self.epoch, buffer);
        _ = self.lanes.groups().iter().all(|group| writer.try_put(group));
        writer.finish()
    }
}
