//! Publishers and a recorder under a fake clock.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::convert::Infallible;
use std::net::{Ipv4Addr, SocketAddrV4};
use std::time::Duration;

use lineside_proto::{
    Destination, Group, Instant, Membership, Publisher, Received, Settings, Sockets, Subscriber, TopicId,
};
use lineside_recording::recording::{self, Header, Recorded};
use lineside_recording::state_output::Patterns;
use lineside_recording::transcript::Transcript;
use lineside_state::{Change, Keeper, Pace, Status, Watches};

use crate::prompter::Stage;
use crate::step::{Ending, Kind, PartId, Step};

pub const WINDOW: Duration = Duration::from_secs(2);
pub const PATTERN: &str = "rail.>";

/// The nodes of the recorder. A publisher's is its part's number.
pub const SUBSCRIBER: usize = 10_000;
pub const WATCHER: usize = 10_001;

const TICK: Duration = Duration::from_millis(2);

type Sent = Vec<(Destination, Vec<u8>)>;

pub struct Network {
    time: Duration,
    dice: fastrand::Rng,
    pub nodes: BTreeMap<usize, Node>,
    feeds: BTreeMap<PartId, Feed>,
    recorder: Option<Recorder>,
    /// That of the next member to open.
    pub run: u64,
    /// Each key and value that the recorder has ever had live.
    pub ever_live: BTreeSet<(String, Vec<u8>)>,
}

#[derive(Default)]
pub struct Node {
    pub cut_until: Duration,
    /// It sends, and receives nothing.
    pub deaf_until: Duration,
    /// The subscriber reads on, and the recorder takes none of its events.
    pub busy_until: Duration,
    pub paused_until: Duration,
    groups: BTreeSet<Group>,
    socket: Vec<(SocketAddrV4, Vec<u8>)>,
    sent: Sent,
}

struct Feed {
    publisher: Publisher,
    keeper: Keeper,
    ids: HashMap<String, TopicId>,
}

struct Recorder {
    started: Duration,
    subscriber: Subscriber,
    watcher: (Subscriber, Watches),
    patterns: Patterns,
    transcript: Transcript,
    file: Vec<u8>,
}

impl Network {
    pub fn new(seed: u64) -> Self {
        let (time, nodes, feeds, recorder, ever_live) = Default::default();
        Self {
            time,
            dice: fastrand::Rng::with_seed(lineside_seeds::drawn(seed)),
            nodes,
            feeds,
            recorder,
            run: 0,
            ever_live,
        }
    }

    pub fn start_recorder(&mut self) {
        let now = self.instant();
        let [mut subscriber, mut watcher] = [SUBSCRIBER, WATCHER].map(|node| {
            self.nodes.insert(node, Node::default());
            Subscriber::new(settings(), self.seed(), now).unwrap()
        });
        subscriber.subscribe(now, PATTERN, Duration::ZERO).unwrap();
        let mut watches = Watches::new(Pace::Every);
        let patterns = Patterns(vec![(watches.watch(now, &mut watcher, PATTERN, &[]).unwrap(), PATTERN.to_owned())]);
        let (started, limit) = (std::time::UNIX_EPOCH, settings().behind_after);
        let header =
            serde_json::to_string(&Header::new(recording::FORMAT, "", vec![PATTERN.to_owned()], started, limit));
        let (file, transcript) = ((header.unwrap() + "\n").into(), Transcript::default());
        self.recorder =
            Some(Recorder { started: self.time, subscriber, watcher: (watcher, watches), patterns, transcript, file });
    }

    pub fn stop_recorder(&mut self) -> String {
        let Recorder { started, watcher, patterns, mut file, .. } = self.recorder.take().unwrap();
        recording::write_end(&mut file, self.time - started, !watcher.1.has_all_state(patterns.0[0].0), false).unwrap();
        String::from_utf8(file).unwrap()
    }

    /// What a lookup at the recorder gives, and whether that is live.
    pub fn look_up(&self, topic: &str, key: &str) -> Option<(String, bool)> {
        let (subscriber, watches) = &self.recorder.as_ref()?.watcher;
        let entry = watches.get(self.instant(), subscriber, topic, key)?;
        Some((String::from_utf8_lossy(entry.value).into_owned(), entry.is_live))
    }

    /// By the recorder's subscriber, the age of the oldest message that it may lack.
    pub fn lag(&self) -> Option<Duration> {
        self.recorder.as_ref()?.subscriber.lag(self.instant())
    }

    /// How a further watch of the recorder's stands after a while.
    pub fn try_watch(&mut self, pattern: &str) -> Status {
        let (now, (subscriber, watches)) = (self.instant(), &mut self.recorder.as_mut().unwrap().watcher);
        let watch = watches.watch(now, subscriber, pattern, &[]).unwrap();
        self.wait(Duration::from_millis(1500));
        let (subscriber, watches) = &self.recorder.as_ref().unwrap().watcher;
        watches.status(self.instant(), subscriber, watch).unwrap()
    }

    /// With a number, it is a member of a feed that takes the step. That is the last number of the source, if the step is no event.
    pub fn perform_as(&mut self, part: PartId, step: &Step, number: Option<u64>) -> Result<(), lineside_proto::Error> {
        let now = self.instant();
        if let Step::Open { name } | Step::OpenDeaf { name } = step {
            let mut publisher = Publisher::new(settings(), name, self.seed(), now)?;
            publisher.set_deaf(matches!(step, Step::OpenDeaf { .. }));
            if let Some(number) = number {
                publisher.join_feed(self.run, Duration::from_millis(500))?;
                publisher.resume_after(now, number)?;
            }
            self.feeds.insert(part, Feed { publisher, keeper: Keeper::new(1 << 20, WINDOW), ids: HashMap::new() });
            self.nodes.insert(part, Node { groups: [Group::CONTROL].into(), ..Node::default() });
        }
        let Feed { publisher, keeper, ids } = self.feeds.get_mut(&part).unwrap();
        match step {
            Step::Declare { topic, kind: Kind::State } => {
                _ = ids.insert(topic.clone(), keeper.declare(now, publisher, topic)?)
            }
            Step::Declare { topic, kind: Kind::Plain { stream } } => {
                _ = ids.insert(topic.clone(), publisher.declare_stream(now, stream, &[topic])?[0])
            }
            Step::Publish { topic, payload } => {
                _ = match number {
                    Some(number) => publisher.publish_numbered(now, now, ids[topic], number, payload)?,
                    None => publisher.publish(now, ids[topic], payload)?,
                };
            }
            Step::Change { topic, key, value } => {
                let mut payload = Vec::new();
                Change { key, value: value.as_deref() }.write(&mut payload);
                match number {
                    Some(number) => keeper.change_numbered((now, now), publisher, ids[topic], number, &payload)?,
                    None => _ = keeper.change((now, now), publisher, ids[topic], &payload)?,
                }
            }
            Step::Retire { topic } => match (ids.remove(topic).unwrap(), number) {
                (id, Some(number)) => keeper.retire_numbered(now, publisher, id, number)?,
                (id, None) => keeper.retire(now, publisher, id)?,
            },
            Step::Lose { topic, count } => _ = publisher.skip(now, ids[topic], *count as u32)?.expect("all is sent"),
            Step::Complete => publisher.mark_complete(),
            Step::Stall | Step::Resume => publisher.stall(now, matches!(step, Step::Stall)),
            Step::End(Ending::Close) => {
                number.map_or(Ok(()), |_| publisher.finish(now))?;
                publisher.close();
                publisher.stall(now, false);
            }
            Step::End(Ending::Crash) => _ = (self.feeds.remove(&part), self.nodes.remove(&part)),
            Step::ShortenStall(length) => publisher.shorten_stall(now - *length),
            Step::Hear => publisher.set_deaf(false),
            Step::Open { .. } | Step::OpenDeaf { .. } => {}
            Step::ShowStall | Step::Pause | Step::AwaitFetches | Step::KeepOrder { .. } => {}
        }
        Ok(())
    }

    fn tick(&mut self) {
        self.time += TICK;
        let (now, time, buffer) = (self.instant(), self.time, &mut [0; 1472]);
        for (part, Feed { publisher, keeper, .. }) in &mut self.feeds {
            let Some(node) = self.nodes.get_mut(part).filter(|it| it.paused_until <= time) else { continue };
            node.socket.drain(..).for_each(|(from, bytes)| publisher.handle_datagram(now, from, &bytes));
            publisher.note_alive(now);
            keeper.tend(now, publisher);
            while let Some(transmit) = publisher.poll_transmit(now, buffer) {
                node.sent.push((transmit.to, buffer[..transmit.len].to_vec()));
            }
        }
        if let Some(recorder) = &mut self.recorder {
            recorder.take_turn(now, time, &mut self.nodes);
        }
        let sent =
            self.nodes.iter_mut().map(|(&from, node)| (from, node.cut_until <= time, std::mem::take(&mut node.sent)));
        for (from, _, sent) in Vec::from_iter(sent.filter(|it| it.1 && !it.2.is_empty())) {
            for (&index, node) in
                self.nodes.iter_mut().filter(|it| *it.0 != from && it.1.cut_until.max(it.1.deaf_until) <= time)
            {
                let is_addressed = |(to, _): &&(Destination, _)| match to {
                    Destination::Group(group) => node.groups.contains(group),
                    Destination::Peer(peer) => *peer == address(index),
                };
                node.socket.extend(sent.iter().filter(is_addressed).map(|it| (address(from), it.1.clone())));
            }
        }
        for (part, _) in self.feeds.extract_if(.., |_, feed| feed.publisher.is_finished(now)) {
            self.nodes.remove(&part);
        }
    }

    fn instant(&self) -> Instant {
        Instant::default() + Duration::from_secs(60) + self.time
    }

    fn seed(&mut self) -> [u8; 32] {
        std::array::from_fn(|_| self.dice.u8(..))
    }
}

impl Stage for Network {
    fn own_name(&self) -> String {
        "replay".to_owned()
    }

    fn now(&self) -> Duration {
        self.time
    }

    fn wait(&mut self, time: Duration) -> bool {
        let end = self.time + time;
        while self.time < end {
            self.tick();
            let Some(Recorder { watcher: (subscriber, watches), .. }) = &self.recorder else { continue };
            let live = watches.entries(self.instant(), subscriber, super::standbys::TOPIC).filter(|it| it.is_live);
            self.ever_live.extend(live.map(|it| (it.key.to_owned(), it.value.to_vec())));
        }
        true
    }

    fn perform(&mut self, part: PartId, step: &Step) -> lineside::Result<()> {
        Ok(self.perform_as(part, step, None)?)
    }

    fn has_sent_all(&self, part: PartId) -> lineside::Result<bool> {
        Ok(self.feeds[&part].publisher.unsent_bytes() == 0)
    }
}

impl Recorder {
    fn take_turn(&mut self, now: Instant, time: Duration, nodes: &mut BTreeMap<usize, Node>) {
        let at = time - self.started;
        if let Some(node) = nodes.get_mut(&SUBSCRIBER).filter(|it| it.paused_until <= time) {
            let Ok(()) = self.subscriber.take_turn(&mut Turn(now, node));
            self.subscriber.check_freshness(now);
            let mut count = 0;
            for event in self.subscriber.events(now).take_while(|_| node.busy_until <= time).inspect(|_| count += 1) {
                if self.transcript.note_event(event, false) {
                    recording::write(&mut self.file, at, Recorded::Event(event)).unwrap();
                }
            }
            self.subscriber.consume_events(count);
            let write = |member: lineside::Source<'_>| Ok(recording::write_member(&mut self.file, at, member)?);
            self.transcript.take_members(|epoch| self.subscriber.is_member(epoch), write).unwrap();
        }
        if let Some(node) = nodes.get_mut(&WATCHER).filter(|it| it.paused_until <= time) {
            let (subscriber, watches) = &mut self.watcher;
            let Ok(()) = subscriber.take_turn(&mut Turn(now, node));
            watches.take_events(now, subscriber, usize::MAX);
            watches.check_freshness(now, subscriber);
            let count = watches.readable();
            self.transcript.note_state_losses(subscriber.counters().state_losses, count > 0);
            for line in watches.updates().take(count).filter_map(|update| self.patterns.line(update)) {
                let line = line.dated(|publisher, topic, change| watches.age_of(now, publisher, topic, change));
                for line in line.with_earlier_deletes(|topic| watches.earlier_deletes(now, topic)) {
                    self.transcript.note_update(line).unwrap();
                }
            }
            watches.consume_updates(count);
        }
        self.transcript.take(|recorded| Ok(recording::write(&mut self.file, at, recorded)?)).unwrap();
    }
}

struct Turn<'a>(Instant, &'a mut Node);

impl Sockets for Turn<'_> {
    type Error = Infallible;

    fn now(&self) -> Instant {
        self.0
    }

    fn receive(&mut self, subscriber: &mut Subscriber) -> Result<Received, Infallible> {
        self.1.socket.drain(..).for_each(|(from, bytes)| subscriber.handle_datagram(self.0, from, &bytes));
        Ok(Received { drained_at: Some(self.0), overflowed: 0 })
    }

    fn transmit(&mut self, subscriber: &mut Subscriber) -> bool {
        let buffer = &mut [0; 1472];
        let transmit = subscriber.poll_transmit(self.0, buffer);
        transmit.map(|it| self.1.sent.push((it.to, buffer[..it.len].to_vec()))).is_some()
    }

    fn change(&mut self, membership: Membership) {
        match membership {
            Membership::Join(group) => self.1.groups.insert(group),
            Membership::Leave(group) | Membership::StepOut(group) => self.1.groups.remove(&group),
            _ => false,
        };
    }

    fn shares_memberships(&self) -> bool {
        false
    }
}

fn settings() -> Settings {
    Settings { window: WINDOW, ..Settings::default() }
}

fn address(node: usize) -> SocketAddrV4 {
    SocketAddrV4::new(Ipv4Addr::new(192, 0, 2, 1), 1000 + node as u16)
}
