//! One life of a publishing application, and the thread that sends for it. They share a core.

use lineside_check::PublisherRecord;
use lineside_proto::{Group, Membership, Publisher, Settings, TopicId};
use lineside_state::{Change, DEFAULT_STATE_BYTES, Keeper};
use lineside_workload::{FOREVER, Keys, MILLISECOND, Nanos, Plan, START, Schedule, Scheduled};

use super::cpu::Cpu;
use super::io::{BATCH, Io};
use super::shared_loss::SharedLosses;

/// How long the application waits before it offers a refused message again.
const RETRY: Nanos = MILLISECOND;

pub(super) struct Feed {
    pub publisher: Publisher,
    pub record: PublisherRecord,
    /// By the stream's slot.
    topics: Vec<(TopicId, Option<Keys>)>,
    /// The same of their names, and after how many messages each is retired, if that is not 0.
    names: Vec<String>,
    retire_every: u64,
    keeper: Keeper,
    /// When to say that its state is complete, if it has any and has yet to.
    loaded_at: Nanos,
    schedule: Schedule,
    next: Option<Scheduled>,
    retry_at: Nanos,
    payload: Vec<u8>,
    change: Vec<u8>,
    has_joined: bool,
}

impl Feed {
    pub fn start(
        plan: &Plan,
        index: usize,
        life: u16,
        born: Nanos,
        settings: Settings,
        seed: [u8; 32],
        cpu: &Cpu,
    ) -> Self {
        let (name, streams) = (&plan.publishers[index].name, &plan.publishers[index].streams);
        let mut keeper = Keeper::new(DEFAULT_STATE_BYTES, settings.window);
        let mut publisher = Publisher::new(settings, name, seed, cpu.instant()).expect("a workload's names are valid");
        let topics = streams.iter().map(|&stream| {
            let topic = &plan.topics[plan.streams[stream].topic].name;
            let (now, keys) = (cpu.instant(), plan.keys(stream));
            let id =
                if keys.is_some() { keeper.declare(now, &mut publisher, topic) } else { publisher.declare(now, topic) };
            (id.expect("a workload's topics are valid"), keys)
        });
        let has_state = plan.workload.feeds[plan.publishers[index].feed].keys > 0;
        let mut schedule = plan.schedule(index, life, born);
        Self {
            topics: topics.collect(),
            names: streams.iter().map(|&stream| plan.topics[plan.streams[stream].topic].name.clone()).collect(),
            retire_every: plan.workload.feeds[plan.publishers[index].feed].retire_every as u64,
            keeper,
            loaded_at: if has_state { plan.loaded_at(index, born) } else { FOREVER },
            record: PublisherRecord::new(index, life, publisher.epoch().0, born),
            publisher,
            next: schedule.next(),
            schedule,
            retry_at: START,
            payload: Vec::new(),
            change: Vec::new(),
            has_joined: false,
        }
    }

    pub fn has_published_all(&self) -> bool {
        self.next.is_none()
    }

    /// One turn of the loop. Returns when the next is due, if no packet comes first.
    pub fn turn(&mut self, io: &mut Io<'_>, shared_losses: &mut SharedLosses) -> Nanos {
        if !std::mem::replace(&mut self.has_joined, true) {
            io.change_membership(Membership::Join(Group::CONTROL));
        }
        let began_at = io.cpu.instant();
        if self.publisher.may_read(began_at) {
            io.receive(&mut self.publisher, |nak| shared_losses.count_nak(nak));
            self.publisher.note_read(io.cpu.instant(), io.cpu.instant() - began_at);
        }
        let copied = if io.may_go_on() { self.keeper.tend(io.cpu.instant(), &mut self.publisher) } else { 0 };
        io.cpu.charge(copied as Nanos * io.cpu.message);
        for _ in 0..BATCH {
            self.publish_due(io);
            if io.may_go_on() && io.cpu.now >= self.completes_at() {
                self.loaded_at = FOREVER;
                self.publisher.mark_complete();
            }
            if !io.may_go_on() || !io.transmit(&mut self.publisher) {
                break;
            }
        }
        while let Some(reminder) = self.publisher.poll_membership() {
            io.change_membership(reminder);
        }
        let deadline = self.publisher.next_deadline().min(self.keeper.next_deadline(&self.publisher));
        io.cpu.wake_for(deadline).min(self.next_publish()).min(self.completes_at())
    }

    fn completes_at(&self) -> Nanos {
        if self.next.is_some_and(|next| next.at < self.loaded_at) { FOREVER } else { self.loaded_at }
    }

    fn next_publish(&self) -> Nanos {
        self.next.as_ref().map_or(FOREVER, |next| next.at.max(self.retry_at))
    }

    /// A backlog takes turns with sending, as two threads would on one core.
    fn publish_due(&mut self, io: &mut Io<'_>) {
        for _ in 0..BATCH {
            let is_due = io.may_go_on() && self.next_publish() <= io.cpu.now;
            let Some(message) = self.next.as_ref().filter(|_| is_due) else { return };
            message.write_payload(&mut self.payload);
            io.cpu.charge(io.cpu.message);
            let (now, (topic, keys)) = (io.cpu.instant(), self.topics[message.slot]);
            let outcome = match keys.map(|keys| keys.change(message.seq)) {
                None => self.publisher.publish(now, topic, &self.payload),
                Some((key, is_put)) => {
                    self.change.clear();
                    Change { key: &key.to_string(), value: is_put.then_some(&[]) }.write(&mut self.change);
                    self.change.extend_from_slice(&self.payload);
                    self.keeper.change((now, now), &mut self.publisher, topic, &self.change)
                }
            };
            match outcome {
                Ok(_) => {
                    self.record.published(message.at, io.cpu.now, io.cpu.now);
                    if message.seq.is_multiple_of(self.retire_every) {
                        self.publisher.retire(now, topic).expect("it has just taken a message");
                        let next = self.publisher.declare(now, &self.names[message.slot]);
                        self.topics[message.slot].0 =
                            next.expect("a workload retires under 65,536 topics in two windows");
                    }
                    self.next = self.schedule.next();
                }
                Err(error) => {
                    self.record.refused(io.cpu.now, &error.to_string());
                    self.retry_at = io.cpu.now + RETRY;
                }
            }
        }
    }
}
