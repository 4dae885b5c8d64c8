//! A feed's heartbeats, welcomes and names, and what they call for.

use std::net::SocketAddrV4;
use std::time::Duration;

use super::parts::RemoteEpoch;
use crate::Instant;
use crate::settings::{HEARTBEAT_INTERVAL, NEWCOMER};
use crate::subscriber::catch_up::Channel;
use crate::subscriber::desk::Desk;
use crate::subscriber::presence::{HELD_UP, MEET_ALL_WITHIN, Standing};
use crate::subscriber::streams::Clocks;
use crate::time::ms;
use crate::tuning::GENTLE_WAIT;
use crate::wire::{Catalog, Digest, Forwarded, Heartbeat, Record, Welcome};

/// The lanes that are wanted are worked out afresh this often, since a stream can cease to be wanted at any time.
const RETUNE_INTERVAL: Duration = ms(200);

/// The pages of one beat follow each other sooner than this.
const ONE_BEAT: std::time::Duration = ms(4);

/// Ages that an answer lowers by more than this are worth ending the application's batch for.
const NOTABLE_CORRECTION: Duration = ms(2);

impl RemoteEpoch {
    pub(super) fn handle_heartbeat(&mut self, now: Instant, from: SocketAddrV4, beat: &Heartbeat<'_>, desk: &mut Desk) {
        self.hear_time(now, beat.uptime, Channel::Lanes, desk);
        let was_silent = self.liveness.is_silent();
        let begins_beat = beat.first_stream.index() == 0 || beat.uptime > self.liveness.beat_uptime + ONE_BEAT;
        if self.liveness.quiet() > HEARTBEAT_INTERVAL * 3 + beat.extra_interval() {
            self.life.steady_since = now;
        }
        if self.contact.token().is_none()
            && self.is_greeted()
            && beat.uptime > self.contact.uptime() + HEARTBEAT_INTERVAL / 2
        {
            self.discovery.locator.early.note_heartbeat();
        }
        (self.life.born_on, self.life.boot) = (self.life.born_on.or(beat.born_on), self.life.boot.or(beat.boot));
        self.hear_pace(beat, desk);
        self.contact.hear_from(from, beat.uptime, &mut desk.rng);
        let is_recent = self.liveness.hear(now, desk.came_at, beat, &mut self.contact);
        self.contact.allow_for_wait(now, desk.came_at, beat.uptime);
        self.check_clock(now);
        if self.survey.clock.notice_stop(now, beat.uptime, self.contact.round_trip()) {
            self.contact.report_soon(now);
        }
        if self.life.standing == Standing::Current && !self.liveness.is_silent() {
            self.notices.has_told_of_unnamed = false;
        }
        if self.is_member() {
            self.hear_pledge(now, beat, desk);
        }
        // That it is back comes before whatever it has to say.
        self.tell(desk);
        let (is_over, clocks) = (self.is_over(), Clocks { contact: &self.contact, proven: &self.survey.clock });
        let beat = &self.streams.follow_turnover((beat, is_over), clocks, desk.for_names());
        self.survey.hear(beat, &self.streams);
        self.streams.hear_list(beat);
        let lacks_list = match &beat.digest {
            Some(_) if self.is_over() || self.liveness.is_silent() => false,
            Some(digest) => {
                let knows_all_names = is_recent && beat.topics <= self.directory().topic_count();
                self.streams.hear_digest(digest, beat.uptime, knows_all_names)
            }
            None => false,
        };
        if lacks_list {
            self.discovery.lookup.ask_for_list(now);
        }
        // What follows stays true, and a desk that is behind its socket may read no recent heartbeat for a long time.
        if !self.is_over() && self.discovery.state.is_none_or(|state| state.complete_topics.is_none()) {
            self.discovery.state = beat.state.or(self.discovery.state);
        }
        // Also of one that was taken for dead, which may be let back in before its next heartbeat.
        let has_more_topics = self.count_topics(beat);
        if !is_recent {
            if !self.is_over() && (self.streams.learn_of_past(beat) || has_more_topics || beat.digest.is_some()) {
                self.follow_up(now, desk);
            }
            return;
        }
        self.life.closed_at = self.life.closed_at.or(beat.closed_at);
        self.contact.extra_interval = beat.extra_interval();
        self.streams.lateness.hear(beat);
        if !self.is_over() {
            self.live.lanes.linger = beat.linger.min(ms(100));
            self.live.is_merged = beat.is_merged;
            self.live.has_stalled_crowd = beat.has_stalled_crowd;
            self.live.hear_linger_step(now, beat.linger_step);
            self.live.is_making_up = beat.unsent_for > GENTLE_WAIT;
            self.live.came_late = self.contact.uptime_at(desk.came_at) > beat.uptime + ms(100);
            if begins_beat {
                self.recovery.catch_up.hear_heartbeat(now, beat);
                let publishers = desk.counters.publishers.clamp(1, u16::MAX.into()) as u32;
                self.contact.pace_reports(
                    beat.linger_step.is_longest(),
                    (beat.audience, publishers),
                    self.recovery.catch_up.whole_rate,
                );
                // A full line still passes somebody's fetches. One that passes nobody's is cut, and no ration cures that.
                self.recovery.is_deaf = beat.askers == 0 && self.recovery.catch_up.is_unanswered(now);
                if beat.stopped_for.is_some() || self.recovery.is_deaf {
                    self.contact.way_back.note_stop();
                }
                self.contact.way_back.hear_heartbeat(u32::from(beat.audience) * publishers, beat.window);
                self.recovery.catch_up.spacing = self.contact.way_back.spacing();
            }
            self.recovery.message_bytes = (beat.message_bytes as usize + Record::USUAL_HEADER_BYTES) as f64;
            let is_wanted = self.streams.wanted().next().is_some();
            let may_be_mistuned = beat.digest.is_none() || (is_wanted && self.live.lanes.groups().is_empty());
            self.streams.needs_tuning |= may_be_mistuned && now >= self.live.tuned_at + RETUNE_INTERVAL;
            self.live.is_hurried = beat.is_hurried && is_wanted;
            let clocks = Clocks { contact: &self.contact, proven: &self.survey.clock };
            self.streams.learn_states(beat, desk.unread_replays(), clocks, &mut desk.sink());
        }
        if beat.digest.is_some() && !(was_silent || lacks_list || self.has_work()) {
            self.wake_at = self.wake_at.min(self.contact.hello_due_at());
        } else if begins_beat {
            self.follow_up(now, desk);
        } else {
            (self.needs_follow_up, self.wake_at) = (true, now);
        }
    }

    /// Whether anything is missing or unfinished, so that even a heartbeat with no list must be followed up.
    fn has_work(&self) -> bool {
        self.life.standing != Standing::Current
            || self.life.ends_read.is_behind()
            || self.lacks_names()
            || self.is_stale()
            || self.streams.has_work()
    }

    /// Says whether it has declared more than was known.
    pub(super) fn count_topics(&mut self, beat: &Heartbeat<'_>) -> bool {
        let has_more = beat.topics > self.discovery.lookup.declared;
        if has_more {
            (self.discovery.lookup.declared, self.discovery.state_topics) = (beat.topics, beat.state_topics());
            self.discovery.most_state_topics = self.discovery.most_state_topics.max(beat.state_topics());
        }
        has_more
    }

    /// All that is known of a silent publisher expires together, so a digest must add nothing younger to that.
    pub(super) fn handle_digest(&mut self, now: Instant, digest: &Digest<'_>, desk: &Desk) {
        if !self.liveness.is_silent() {
            self.take_digest(now, digest, self.liveness.beat_uptime, desk);
        }
    }

    fn take_digest(&mut self, now: Instant, digest: &Digest<'_>, beat_uptime: Duration, desk: &Desk) {
        self.liveness.note_records(now, desk.came_at);
        if self.streams.hear_digest(digest, beat_uptime, false) {
            self.discovery.lookup.ask_for_list(now);
        }
        (self.needs_follow_up, self.wake_at) = (true, now);
    }

    /// Whether the heartbeats that it forwards are believed.
    pub fn may_forward(&self) -> bool {
        self.contact.token().is_some() && self.is_live() && !self.is_barred()
    }

    /// It stands in for a heartbeat that was lost, and for nothing more: it neither ends a silence nor moves a clock.
    /// Says whether it was news.
    pub fn handle_forwarded(&mut self, now: Instant, beat: &Forwarded<'_>, desk: &Desk) -> bool {
        let is_news = self.liveness.may_take_forwarded(beat.uptime, &self.contact)
            && self.is_live()
            && beat.uptime <= self.contact.uptime_at(now) + ONE_BEAT;
        let Some(digest) = is_news.then(|| beat.digest()).flatten() else { return false };
        self.liveness.hear_forwarded(beat.uptime);
        self.survey.note_open(beat.uptime, beat.topics, &self.streams);
        self.take_digest(now, &digest, beat.uptime, desk);
        true
    }

    /// A welcome does not end a silence: a publisher that answers, but whose multicast is lost, is still stale.
    pub(super) fn handle_welcome(&mut self, now: Instant, welcome: &Welcome, desk: &mut Desk) {
        if self.is_answer_to_receipt(now, welcome) {
            return self.handle_answer_to_receipt(now, welcome, desk);
        }
        let (is_first, was_slow) = (self.contact.token().is_none(), self.contact.was_slow_once());
        let token = self.contact.token();
        if self.contact.accept(now, welcome, &mut desk.rng) {
            self.receipt.note_welcome(welcome, token);
            self.discovery.introduction.has_welcomed_a_crowd |= welcome.has_crowd;
            self.contact.hear(now, welcome.uptime);
            self.contact.allow_for_wait(now, desk.came_at, welcome.uptime);
            self.note_proof(now, welcome.uptime, is_first, desk);
            let read_after = Instant::from_nanos(welcome.stamp.0) + welcome.waited.unwrap_or_default();
            let age_before = self.survey.clock.age(now, welcome.uptime);
            self.survey.clock.learn(now, read_after.min(now), welcome.uptime);
            desk.inbox.are_lent_ages_loose |=
                !is_first && age_before > self.survey.clock.age(now, welcome.uptime) + NOTABLE_CORRECTION;
            if self.survey.clock.is_loose() {
                self.contact.measure_again(now);
            }
            self.path.hear_service(welcome.service);
            self.path.size_check.note_welcome(self.may_get_only_short_packets());
            self.recovery.catch_up.spacing = self.contact.way_back.spacing();
            self.act_on_proof(now, desk);
            if was_slow && self.contact.round_trip() < HELD_UP {
                self.discovery.lookup.ask_again(now);
                self.discovery.locator.ask_again(now);
            }
        }
    }

    /// A welcome or a quote has shown that it was alive at this uptime.
    pub(super) fn note_proof(&mut self, now: Instant, uptime: Duration, is_first: bool, desk: &mut Desk) {
        self.liveness.note_welcome(uptime);
        if let Some(after) = self.contact.was_misled_after.take() {
            self.begin_again(after, desk);
        }
        if is_first {
            self.life.answered_at = now;
            desk.freeze.into_iter().for_each(|freeze| _ = self.contact.allow_for(freeze));
            self.await_elders(now, desk);
        }
    }

    /// Takes up what has waited for that, once its clock is known.
    pub(super) fn act_on_proof(&mut self, now: Instant, desk: &mut Desk) {
        self.live.backoff.round_trip = self.contact.round_trip();
        self.judge_if_moved(now, desk);
        std::mem::take(&mut self.discovery.early_names).pages().for_each(|page| self.handle_catalog(now, &page, desk));
        self.follow_up(now, desk);
    }

    /// An elder that closed before the subscriptions began owes them nothing, and is not waited for.
    fn await_elders(&mut self, now: Instant, desk: &Desk) {
        self.life.elders.begin(self.contact.round_trip(), self.life.found_at);
        let reach = desk.subscriptions.reach(now);
        if !self.liveness.has_closed() && reach.is_none_or(|back| !self.contact.uptime_before(now, back).is_zero()) {
            return;
        }
        let rewinds_at_start =
            self.life.found_at - desk.started_at < MEET_ALL_WITHIN && reach > Some(now - desk.started_at);
        let has_missed_birth = self.contact.uptime_at(self.life.found_at) >= NEWCOMER;
        let follows_a_cut = desk.hears_again_at.is_some_and(|at| self.life.found_at - at < MEET_ALL_WITHIN);
        if has_missed_birth || rewinds_at_start || follows_a_cut {
            self.life.elders.await_heartbeats(now, self.life.found_at);
        }
        if !self.path.reception.has_had_multicast() {
            self.life.elders.await_sweep();
        }
    }

    pub(super) fn handle_catalog(&mut self, now: Instant, page: &Catalog<'_>, desk: &mut Desk) {
        desk.merger.member_mut(self.streams.slot).into_iter().for_each(|it| it.note_forgotten(page.forgotten_number.0));
        let known = self.directory().topic_count();
        self.streams.is_of_no_concern = self.is_of_no_concern();
        let (subscriptions, topic_room, mut sink) = desk.for_names();
        let clocks = Clocks { contact: &self.contact, proven: &self.survey.clock };
        if self.contact.token().is_none() {
            self.discovery.early_names.keep(page);
        } else if self.streams.learn_names(page, clocks, subscriptions, topic_room, &mut sink) {
            for later in std::mem::take(&mut self.discovery.early_names).pages() {
                self.streams.learn_names(&later, clocks, subscriptions, topic_room, &mut sink);
                if later.first_topic > self.streams.directory.topic_count() {
                    self.discovery.early_names.keep(&later);
                }
            }
            self.look_for_offence(known, desk);
            self.discovery.lookup.note_page(now, page, self.contact.answer_time());
            self.tell(desk);
            self.streams.receive_nameless(&mut desk.sink());
            self.follow_up(now, desk);
        } else if page.first_topic > known {
            self.discovery.early_names.keep(page);
        }
    }

    /// Does whatever the latest change of state calls for.
    pub(super) fn follow_up(&mut self, now: Instant, desk: &mut Desk) {
        #[cfg(test)]
        {
            self.follow_ups += 1;
        }
        self.wake_at = now;
        if self.is_over() {
            return;
        }
        let kept = self.directory().topic_count();
        let next_name = self.streams.name_scan.next_name(kept, desk.topic_room, self.discovery.lookup.declared);
        let ask_at = if self.expects_names() { Instant::NEVER } else { now.max(self.contact.named_by()) };
        self.discovery.lookup.ask_from(next_name, ask_at);
        if self.life.standing != Standing::Current {
            return;
        }
        self.tell(desk);
        if self.streams.take_turn_at_errands(now) {
            self.streams.start_those_owed_everything(&self.contact, &mut desk.sink());
            self.discovery.locator.early.apply(&self.contact, &mut self.streams, &mut desk.sink());
            self.streams.let_go_of_finished(&mut desk.hold);
        }
        self.discovery.locator.reconsider(self.starts_due_at(now), &self.streams);
        if self.streams.have_holes() {
            self.recovery.catch_up.wake(now);
        }
    }

    pub(super) fn tell(&mut self, desk: &mut Desk) {
        if self.life.standing == Standing::Current && !(self.is_member() && self.notices.has_missed_its_turn) {
            let is_shut_out = self.streams.name_scan.is_shut_out(self.directory().topic_count(), desk.topic_room);
            let is_wanted = is_shut_out || self.streams.wanted().next().is_some();
            // One that has waited long for its turn may have left meanwhile, as it said it would.
            let has_left = !self.notices.has_told_of_silence() && self.liveness.has_left(self.contact.reviewed_at);
            let is_silent = is_shut_out || (self.is_stale() && !has_left);
            if self.notices.has_told_of_silence() && !is_silent {
                self.streams.withdraw_open_notices();
            }
            self.notices.tell(is_wanted, is_silent, self.path.service(), &mut desk.inbox);
        }
    }
}
