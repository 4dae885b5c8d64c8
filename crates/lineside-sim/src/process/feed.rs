//! One life of a publishing application, and the thread that sends for it. They share a core.

use lineside_check::PublisherRecord;
use lineside_proto::{Group, Membership, Publisher, Settings, TopicId};
use lineside_workload::{FOREVER, MILLISECOND, Nanos, Plan, START, Schedule, Scheduled};

use super::cpu::Cpu;
use super::io::{BATCH, Io};
use super::shared_loss::SharedLosses;

/// How long the application waits before it offers a refused message again.
const RETRY: Nanos = MILLISECOND;

pub(super) struct Feed {
    pub publisher: Publisher,
    pub record: PublisherRecord,
    /// By the stream's slot.
    topics: Vec<TopicId>,
    schedule: Schedule,
    next: Option<Scheduled>,
    retry_at: Nanos,
    payload: Vec<u8>,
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
        let mut publisher = Publisher::new(settings, name, seed, cpu.instant()).expect("a workload's names are valid");
        let topics = streams.iter().map(|&stream| {
            let topic = &plan.topics[plan.streams[stream].topic].name;
            publisher.declare(cpu.instant(), topic).expect("a workload's topics are valid")
        });
        let mut schedule = plan.schedule(index, life, born);
        Self {
            topics: topics.collect(),
            record: PublisherRecord::new(index, life, publisher.epoch().0, born),
            publisher,
            next: schedule.next(),
            schedule,
            retry_at: START,
            payload: Vec::new(),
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
        io.receive(&mut self.publisher, |nak| shared_losses.count_nak(nak));
        for _ in 0..BATCH {
            self.publish_due(io);
            if !io.may_go_on() || !io.transmit(&mut self.publisher) {
                break;
            }
        }
        while let Some(reminder) = self.publisher.poll_membership() {
            io.change_membership(reminder);
        }
        io.cpu.wake_for(self.publisher.next_deadline()).min(self.next_publish())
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
            match self.publisher.publish(io.cpu.instant(), self.topics[message.slot], &self.payload) {
                Ok(_) => {
                    self.record.published(message.at, io.cpu.now, io.cpu.now);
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
