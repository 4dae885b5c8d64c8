//! Follows one publisher: reads its heartbeats, and asks it for its topics, its status and the path's MTU.

use std::collections::BTreeMap;
use std::net::SocketAddrV4;
use std::time::Duration;

use super::sighting::{Losses, Sighting, Topic};
use crate::settings::{HEARTBEAT_INTERVAL, MAX_STREAMS};
use crate::time::ms;
use crate::wire::{Body, Catalog, CatalogItem, Heartbeat, Hello, Inquiry, List, Lookup, Needs, Report, SizeProbe, Tag};
use crate::{Epoch, Instant, MAX_TOPICS, Purpose, StreamId, TopicId, TopicKind, Transmit, topic};

const ASK_INTERVAL: Duration = ms(500);
/// Until a publisher has told us everything once.
pub(super) const EAGER_INTERVAL: Duration = ms(100);
pub(super) const SILENT_AFTER: Duration = ms(1000);
/// Chance seldom loses the long answer to this many, and none of the short ones.
const SIZE_PROBES: u8 = 4;
/// Nor both answers to this many, while it answers each hello.
const UNANSWERED_PROBES: u8 = 8;
/// After so many questions of one kind with no answer, the last answer is no longer shown.
const UNANSWERED_QUESTIONS: u8 = 6;

/// The questions to one publisher, and its answers so far.
#[derive(Debug)]
pub(super) struct Watch {
    pub sighting: Sighting,
    /// How many items of its catalog have been read, and how many there are.
    items: (u32, u32),
    /// Hellos and inquiries since the last answer to one.
    unanswered: [u8; 2],
    status_uptime: Option<Duration>,
    multicast_at: Option<Instant>,
    multicast_uptime: Option<Duration>,
    /// The last hello, and how many have had no answer yet.
    hellos_out: (Tag, u32),
    pub others_on_host: u16,
    short_fillers: u8,
    /// Since the last filler, or the last sign of strain, under which a publisher may pass over probes.
    welcomes: u8,
    nonce: Tag,
    pub token: Option<Tag>,
    next_question: Question,
    ask_at: Instant,
}

/// One round of asking, in order.
#[derive(Debug, Clone, Copy)]
enum Question {
    Hello,
    Topics,
    Size,
    Status,
}

impl Watch {
    pub fn new(now: Instant, epoch: Epoch, address: SocketAddrV4, name: &str, nonce: Tag) -> Self {
        let sighting = Sighting {
            name: name.to_owned(),
            epoch,
            address,
            uptime: Duration::ZERO,
            heard_at: now,
            first_heard_at: now,
            is_silent: false,
            is_closed: false,
            has_lapsed: false,
            is_loading: false,
            losses: Losses::default(),
            window: Duration::ZERO,
            groups: 0,
            ttl: 0,
            has_multicast: false,
            passes_longest: false,
            has_small_mtu: false,
            has_tiny_mtu: false,
            typical_loss_ppm: 0,
            is_cheapest: false,
            topic_count: 0,
            snapshot_topics: 0,
            topics: Vec::new(),
            streams: BTreeMap::new(),
            round_trip: None,
            figures: None,
            worst_listeners: Vec::new(),
            roster: None,
        };
        Self {
            sighting,
            items: (0, 0),
            unanswered: [0; 2],
            status_uptime: None,
            multicast_at: None,
            multicast_uptime: None,
            hellos_out: Default::default(),
            others_on_host: 0,
            short_fillers: 0,
            welcomes: 0,
            nonce,
            token: None,
            next_question: Question::Hello,
            ask_at: now,
        }
    }

    pub fn take(&mut self, now: Instant, body: Body<'_>, room: usize) {
        let sighting = &mut self.sighting;
        if let Body::Heartbeat(beat) = &body {
            let gap = self.multicast_uptime.map_or(Duration::ZERO, |last| beat.uptime.saturating_sub(last));
            let due = gap.div_duration_f32(HEARTBEAT_INTERVAL + beat.extra_interval()).round() as u32;
            let Losses { heartbeats, missed_heartbeats, .. } = &mut sighting.losses;
            (*heartbeats, *missed_heartbeats) =
                (heartbeats.saturating_add(due.min(1)), missed_heartbeats.saturating_add(due.saturating_sub(1)));
            self.multicast_uptime = self.multicast_uptime.max(Some(beat.uptime));
            (self.multicast_at, sighting.has_multicast) = (Some(now), true);
        }
        match body {
            Body::Filler(filler) => {
                sighting.passes_longest |= filler.is_full;
                self.short_fillers = self.short_fillers.saturating_add(1);
                sighting.has_small_mtu = !sighting.passes_longest && self.short_fillers >= SIZE_PROBES;
                (self.welcomes, sighting.has_tiny_mtu) = (0, false);
            }
            Body::Heartbeat(beat) | Body::Greeting(beat) if beat.uptime >= sighting.uptime => {
                self.others_on_host = beat.others_on_host;
                self.take_heartbeat(now, beat, room)
            }
            Body::Welcome(welcome) if welcome.nonce == self.nonce => {
                sighting.round_trip = Some(now - Instant::from_nanos(welcome.stamp.0));
                self.hellos_out.1 = self.hellos_out.1.saturating_sub(1);
                if welcome.stamp == self.hellos_out.0 {
                    sighting.losses.lost_answers = self.hellos_out.1;
                }
                (self.welcomes, self.unanswered[0]) = (self.welcomes.saturating_add(1), 0);
                sighting.has_tiny_mtu = !sighting.passes_longest && self.welcomes > UNANSWERED_PROBES;
                if self.token.replace(welcome.token).is_none() {
                    (self.next_question, self.ask_at) = (Question::Topics, now);
                }
            }
            Body::Catalog(page) if self.token.is_some() => self.take_topics(page, room),
            Body::Roster(page) => sighting.roster.iter_mut().for_each(|it| it.take(now, self.nonce, page.clone())),
            Body::Status(status) if status.nonce == self.nonce && self.status_uptime < Some(status.figures.uptime) => {
                (self.status_uptime, self.unanswered[1]) = (Some(status.figures.uptime), 0);
                (sighting.figures, sighting.worst_listeners) = (Some(status.figures), status.listeners.collect());
            }
            _ => {}
        }
    }

    fn take_heartbeat(&mut self, now: Instant, beat: Heartbeat<'_>, room: usize) {
        let sighting = &mut self.sighting;
        sighting.heard_at = now;
        sighting.uptime = beat.uptime;
        if beat.linger_step.is_longest() {
            self.welcomes = self.welcomes.min(2);
        }
        sighting.is_silent = false;
        sighting.is_closed = beat.has_closed();
        sighting.has_lapsed = beat.pledge.is_some_and(|it| it.alive_until <= beat.uptime);
        sighting.is_loading = beat.state.is_some_and(|it| it.complete_topics.is_none()) && beat.state_topics() > 0;
        sighting.window = beat.window;
        (sighting.groups, sighting.ttl) = (beat.groups, beat.ttl);
        (sighting.typical_loss_ppm, sighting.is_cheapest) = (beat.typical_loss_ppm, beat.linger_step.is_longest());
        sighting.snapshot_topics = beat.state_topics().min(beat.topics);
        (sighting.topic_count, self.items.1) =
            (beat.live_topics().saturating_add(sighting.snapshot_topics), beat.topics);
        // Only a publisher that has shown itself to be real may take more than a little memory.
        if self.token.is_some() {
            let most = sighting.streams.len() + room;
            for (id, state) in (beat.first_stream.0..MAX_STREAMS as u32).map(StreamId).zip(beat.streams) {
                if sighting.streams.len() < most || sighting.streams.contains_key(&id) {
                    sighting.streams.insert(id, state);
                }
            }
        }
    }

    fn take_topics(&mut self, page: Catalog<'_>, room: usize) {
        let topics = &mut self.sighting.topics;
        let (most, mut ended) = (MAX_TOPICS.min(topics.len() + room), Vec::new());
        for (count, item) in page.items_after(self.items.0) {
            match item {
                CatalogItem::Topic(entry, history) if history.retired_at.is_none() => {
                    let stream_name = entry.stream_name.unwrap_or(entry.topic);
                    if topics.len() >= most
                        || topic::check_topic(entry.topic).and(topic::check_topic(stream_name)).is_err()
                    {
                        break;
                    }
                    topics.push(Topic {
                        id: TopicId(count - 1),
                        name: entry.topic.to_owned(),
                        kind: entry.kind,
                        stream: entry.stream,
                        stream_name: stream_name.to_owned(),
                        base: history.generation.base,
                    });
                }
                CatalogItem::Retired(it) => ended.push(it.topic..it.topic.saturating_add(1)),
                CatalogItem::Forgotten(run) => ended.push(run),
                CatalogItem::Topic(..) | CatalogItem::Gap(_) => {}
            }
            self.items.0 = count;
        }
        if !ended.is_empty() {
            ended.sort_by_key(|run| run.start);
            topics.retain(|topic| {
                let id = if topic.kind == TopicKind::Snapshots { topic.id.changes() } else { topic.id }.0;
                ended[..ended.partition_point(|run| run.start <= id)].last().is_none_or(|run| run.end <= id)
            });
        }
    }

    pub fn deadline(&self) -> Instant {
        let roster = self.sighting.roster.as_ref().filter(|_| self.token.is_some() && !self.sighting.is_silent);
        roster.map_or(self.ask_at, |it| it.deadline().min(self.ask_at))
    }

    pub fn ask(&mut self, now: Instant, buffer: &mut [u8]) -> Option<Transmit> {
        self.sighting.is_silent = now - self.sighting.heard_at > SILENT_AFTER;
        self.sighting.has_multicast = self.multicast_at.is_some_and(|at| self.sighting.heard_at - at < SILENT_AFTER);
        let roster = self.sighting.roster.as_mut().filter(|_| !self.sighting.is_silent).zip(self.token);
        if let Some(request) = roster.and_then(|(roster, token)| roster.ask(now, token, self.nonce)) {
            let len = Body::RosterRequest(request).start(self.sighting.epoch, buffer).finish();
            return Some(Transmit::unicast(self.sighting.address, len, Purpose::Control));
        }
        while now >= self.ask_at {
            if let Some(question) = self.next_in_round(now).filter(|_| !self.sighting.is_silent) {
                let len = question.start(self.sighting.epoch, buffer).finish();
                return Some(Transmit::unicast(self.sighting.address, len, Purpose::Control));
            }
        }
        None
    }

    fn forget_old_answers(&mut self) {
        let sighting = &mut self.sighting;
        let [is_welcome_old, is_status_old] = self.unanswered.map(|count| count >= UNANSWERED_QUESTIONS);
        sighting.round_trip.take_if(|_| is_welcome_old);
        if is_status_old {
            (sighting.figures, sighting.worst_listeners) = (None, Vec::new());
        }
        self.unanswered = self.unanswered.map(|count| count.saturating_add(u8::from(!sighting.is_silent)));
    }

    /// Takes one step through the round, and returns that step's question if it needs asking.
    fn next_in_round(&mut self, now: Instant) -> Option<Body<'static>> {
        let (nonce, first_topic) = (self.nonce, self.items.0);
        let lacks_topics = first_topic < self.items.1;
        match self.next_question {
            Question::Hello => {
                self.next_question = Question::Topics;
                self.forget_old_answers();
                // With this token the report is ignored, so we are nobody's listener.
                let (stamp, token) = (Tag(now.as_nanos()), Hello::ONLOOKER);
                self.hellos_out = (stamp, self.hellos_out.1.saturating_add(u32::from(!self.sighting.is_silent)));
                Some(Body::Hello(Hello {
                    nonce,
                    stamp,
                    token,
                    report: Report::default(),
                    needs: Needs::default(),
                    interests: &[],
                    lanes: List::default(),
                    cursors: None,
                    awaited: None,
                }))
            }
            Question::Topics => {
                self.next_question = Question::Size;
                Some(Body::Lookup(Lookup { token: self.token.filter(|_| lacks_topics)?, first_topic }))
            }
            Question::Size => {
                self.next_question = Question::Status;
                Some(Body::SizeProbe(SizeProbe { token: self.token.filter(|_| !self.sighting.passes_longest)? }))
            }
            Question::Status => {
                self.next_question = Question::Hello;
                let is_eager = lacks_topics || self.sighting.figures.is_none() || !self.sighting.is_path_known();
                self.ask_at = now + if is_eager && !self.sighting.has_tiny_mtu { EAGER_INTERVAL } else { ASK_INTERVAL };
                Some(Body::Inquiry(Inquiry { token: self.token?, nonce }))
            }
        }
    }
}
