//! Which messages existed: the lives of the publishers, from their records and, failing those, from the desks'.

use std::collections::{BTreeMap, HashMap};

use lineside_workload::{Effect, FOREVER, Nanos, Plan, Process, Span};

use crate::record::{PublisherRecord, SubscriberRecord};

/// One life of one publisher.
#[derive(Clone, Copy, Debug)]
pub(super) struct Life {
    pub(super) number: u16,
    pub(super) epoch: u64,
    /// The messages scheduled in this span are its own. The end is the earliest at which it can have died.
    pub(super) span: Span,
    /// The latest at which it can have died.
    pub(super) dead_by: Nanos,
    /// It left a record.
    pub(super) recorded: bool,
}

/// The lives of each publisher, in order.
pub(super) fn lives(plan: &Plan, records: &[PublisherRecord], desks: &[SubscriberRecord]) -> Vec<Vec<Life>> {
    let mut by_number = vec![BTreeMap::new(); plan.publishers.len()];
    for record in records {
        let ended = record.ended.unwrap_or(FOREVER);
        let span = Span { from: record.from, until: ended };
        let life = Life { number: record.life, epoch: record.epoch, span, dead_by: ended, recorded: true };
        by_number[record.publisher].insert(record.life, life);
    }
    add_unrecorded(plan, desks, &mut by_number);

    let mut lives: Vec<Vec<Life>> = by_number.into_iter().map(|lives| lives.into_values().collect()).collect();
    let mut in_doubt = HashMap::new();
    for (publisher, lives) in lives.iter_mut().enumerate() {
        let mut successor = FOREVER;
        for (index, life) in lives.iter_mut().enumerate().rev() {
            if life.span.until == FOREVER {
                life.dead_by = successor;
                life.span.until = next_crash(plan, Process::Publisher(publisher), life.span.from).min(successor);
                if life.span.until < life.dead_by {
                    in_doubt.insert((publisher, life.epoch), index);
                }
            }
            successor = life.span.from;
        }
    }

    // A real crash comes somewhat after its time in the plan. The life lasted as long as anyone heard from it.
    for visit in desks.iter().flat_map(|desk| &desk.visits).filter(|visit| visit.witness.is_some()) {
        let publisher = plan.streams[visit.stream].publisher;
        let Some(&index) = in_doubt.get(&(publisher, visit.epoch)) else { continue };
        let (life, timetable) = (&mut lives[publisher][index], plan.timetable(visit.stream));
        let newest = timetable.time_of(timetable.count_before(life.span.from).saturating_add(visit.next) - 2);
        if newest < life.dead_by {
            life.span.until = life.span.until.max(newest + 1);
        }
    }
    lives
}

/// When the plan next crashes a process that was started at `from`.
pub(super) fn next_crash(plan: &Plan, process: Process, from: Nanos) -> Nanos {
    let crashes = plan.faults_of(process).filter(|fault| fault.effect == Effect::Crash);
    crashes.map(|fault| fault.span.from).filter(|&at| at > from).min().unwrap_or(FOREVER)
}

/// A life that left no record began with the earliest message that any desk's numbers count back to.
fn add_unrecorded(plan: &Plan, desks: &[SubscriberRecord], lives: &mut [BTreeMap<u16, Life>]) {
    for visit in desks.iter().flat_map(|desk| &desk.visits) {
        let Some(witness) = visit.witness else { continue };
        let publisher = plan.streams[visit.stream].publisher;
        let span = Span { from: FOREVER, until: FOREVER };
        let unrecorded = Life { number: witness.life, epoch: visit.epoch, span, dead_by: FOREVER, recorded: false };
        let life = lives[publisher].entry(witness.life).or_insert(unrecorded);
        if !life.recorded {
            let burst = plan.workload.feeds[plan.publishers[publisher].feed].burst as u64;
            let timetable = plan.timetable(visit.stream);
            let first = timetable.count_before(witness.scheduled).saturating_sub((witness.seq - 1) / burst * burst);
            life.span.from = life.span.from.min(timetable.time_of(first));
        }
    }
}
