//! The rules that a subscriber can check alone, and the evidence that it keeps for the rest.

use std::collections::{BTreeMap, HashMap};
use std::fmt;
use std::sync::Arc;

use lineside_workload::{Change, FOREVER, MARGIN, Nanos, Plan, Process, Span, Spans, Stamp};

use super::screen::LIMIT;
use super::seen::{Declaration, Delivery, Notice, Progress, UNNAMED};
use super::slot::{Slot, label};
use super::stopwatch::Class;
use crate::periods::Periods;
use crate::record::{Dropped, Holding, Hole, LagNotice, Lifted, SubscriberRecord, Tiding, Visit, Witness};
use crate::violation::{Breach, stream_name};

/// While a stream's slot is in use, the slot and not the visit knows the next number.
#[derive(Clone, Debug)]
pub(super) struct Ledger {
    plan: Arc<Plan>,
    record: SubscriberRecord,
    /// By publisher: when it or this subscriber is impaired.
    impaired: Vec<Spans>,
    /// The same, leaving out links that are narrow throughout.
    troubled: Vec<Spans>,
    periods: Periods,
    /// The coming resubscriptions. A message is timed on arrival, before its topic has been held long enough to be owed.
    changes: Vec<Change>,
    /// By publisher: the latest life that a message came from, and its epoch.
    newest: Vec<Option<(u16, u64)>>,
    /// The latest holding of each topic.
    holding_of: HashMap<usize, usize>,
    /// The latest visit to each stream in each epoch.
    visit_of: HashMap<(usize, u64), usize>,
    /// By stream and epoch: an open notice that came after a window of impairment, with its holding, start and time.
    /// Whatever comes next on that stream withdraws it.
    provisional: BTreeMap<(usize, u64), (usize, u64, Nanos)>,
    /// By visit: the next number, where a stream has gone on from any other open notice.
    resumed: HashMap<usize, u64>,
    /// By stream: the places of the lag notices that stand.
    standing: BTreeMap<usize, Vec<usize>>,
}

impl Ledger {
    pub(super) fn new(plan: Arc<Plan>, subscriber: usize, now: Nanos) -> Ledger {
        let own = plan.impairment(Process::Subscriber(subscriber));
        Ledger {
            record: SubscriberRecord { subscriber, from: now, ..SubscriberRecord::default() },
            impaired: plan.publishers_impairment().iter().map(|theirs| theirs.union(&own)).collect(),
            troubled: plan.troubles_between(subscriber),
            periods: Periods::new(&plan),
            changes: plan.interest(subscriber).changes,
            newest: vec![None; plan.publishers.len()],
            holding_of: HashMap::new(),
            visit_of: HashMap::new(),
            provisional: BTreeMap::new(),
            resumed: HashMap::new(),
            standing: BTreeMap::new(),
            plan,
        }
    }

    pub(super) fn subscribed(&mut self, slots: &mut [Slot], now: Nanos, topic: usize) {
        if self.holding_of.get(&topic).is_none_or(|&holding| self.record.holdings[holding].span.until < FOREVER) {
            self.holding_of.insert(topic, self.record.holdings.len());
            self.record.holdings.push(Holding { topic, span: Span { from: now, until: FOREVER } });
            self.plan.topics[topic].streams.clone().for_each(|stream| self.take_back(&mut slots[stream]));
        }
    }

    pub(super) fn unsubscribed(&mut self, slots: &mut [Slot], now: Nanos, topic: usize) {
        if let Some(&holding) = self.holding_of.get(&topic) {
            let until = &mut self.record.holdings[holding].span.until;
            *until = now.min(*until);
            self.plan.topics[topic].streams.clone().for_each(|stream| self.take_back(&mut slots[stream]));
        }
    }

    /// Says which publisher it is.
    pub(super) fn new_epoch(&mut self, now: Nanos, name: &str, epoch: u64) -> Option<usize> {
        let publisher = self.plan.publishers.iter().position(|publisher| publisher.name == name);
        match publisher {
            Some(publisher) if self.record.epochs.contains(&(publisher, epoch)) => {}
            Some(publisher) => self.record.epochs.push((publisher, epoch)),
            None => self.flag(Breach::Content, now, format_args!("news of an epoch of {name}, which does not exist")),
        }
        publisher
    }

    /// Keeps news of an epoch for the judge, in one of the record's lists.
    pub(super) fn note(
        &mut self,
        at: Nanos,
        name: &str,
        epoch: u64,
        list: fn(&mut SubscriberRecord) -> &mut Vec<Tiding>,
    ) {
        match self.plan.publishers.iter().position(|publisher| publisher.name == name) {
            Some(publisher) => {
                let was_announced = self.record.epochs.contains(&(publisher, epoch));
                list(&mut self.record).push(Tiding { publisher, epoch, at, was_announced });
            }
            None => self.flag(Breach::Content, at, format_args!("news of {name}, which does not exist")),
        }
    }

    pub(super) fn note_back(&mut self, now: Nanos, of: u64) {
        for (&(stream, epoch), &(_, first, from)) in self.provisional.iter().filter(|(key, _)| key.1 == of) {
            if self.record.lifted.iter().all(|it| (it.stream, it.stood.from) != (stream, from)) {
                self.record.lifted.push(Lifted { stream, epoch, first, stood: Span { from, until: now } });
            }
        }
    }

    pub(super) fn note_blackout(&mut self, at: Nanos, length: Nanos) {
        self.record.blackouts.push((at, length));
    }

    pub(super) fn note_skip(&mut self, stream: usize, notice: Notice) {
        self.record.skips.insert((stream, notice.epoch, notice.first));
    }

    pub(super) fn note_shed(&mut self, stream: usize, notice: Notice) {
        self.record.sheds.insert((stream, notice.epoch, notice.first));
    }

    pub(super) fn note_drop(&mut self, at: Nanos, notice: Notice) {
        let has_ended = |stream: usize| {
            self.record.holdings.iter().any(|it| it.topic == self.plan.streams[stream].topic && it.span.until <= at)
        };
        match self.stream_of(notice) {
            Ok(stream) if notice.last.is_none() && has_ended(stream) => {
                self.record.drops.push(Dropped { stream, epoch: notice.epoch, first: notice.first, at });
            }
            Ok(_) => self.refuse_notice(at, notice, (Breach::WrongRange, "is not an open one for a dropped topic")),
            Err(refusal) => self.refuse_notice(at, notice, refusal),
        }
    }

    /// Such a notice is right only if its topic has been in doubt for a window. A desk that was cut off from a publisher
    /// that it had never heard could not say so, and there the fault counts too.
    pub(super) fn note_lag(&mut self, at: Nanos, notice: Notice, in_doubt_since: impl Fn(Option<usize>) -> Nanos) {
        self.record.notices += 1;
        let (Notice { epoch, first, .. }, plan) = (notice, Arc::clone(&self.plan));
        let Some(publisher) = plan.publishers.iter().position(|it| it.name == notice.publisher) else {
            return self.refuse_notice(at, notice, (Breach::WrongRange, "names no publisher"));
        };
        let is_untold = |stream: &usize| !self.visit_of.contains_key(&(*stream, epoch));
        let (streams, topic) = match self.stream_of(notice) {
            _ if notice.last.is_some() => return self.refuse_notice(at, notice, (Breach::WrongRange, "has an end")),
            _ if notice.stream == UNNAMED => {
                (plan.publishers[publisher].streams.iter().copied().filter(is_untold).collect(), None)
            }
            Ok(stream) => (vec![stream], Some(plan.streams[stream].topic)),
            Err(refusal) => return self.refuse_notice(at, notice, refusal),
        };
        let trusted = Span { from: at - plan.window + LIMIT, until: in_doubt_since(topic) };
        if !trusted.is_empty() && !self.impaired[publisher].gaps_in(trusted).is_empty() {
            return self.refuse_notice(at, notice, (Breach::EarlyNotice, "came within a window of its being current"));
        }
        for stream in streams {
            self.standing.entry(stream).or_default().push(self.record.lag_notices.len());
            let stood = Span { from: at, until: FOREVER };
            self.record.lag_notices.push(LagNotice { stream, topic, epoch, first, stood });
        }
    }

    /// A stream that is back within the window needs a new notice to be late again. So does one that had only the notice
    /// for `>`, now that its name is known.
    #[inline]
    pub(super) fn delivered(&mut self, now: Nanos, stamp: Stamp, epoch: u64) {
        let Some(standing) = self.standing.get_mut(&stamp.stream) else { return };
        let is_within_window = now - stamp.at < self.plan.window - LIMIT;
        end_notices(standing, &mut self.record.lag_notices, now, |it| {
            it.epoch == epoch && (is_within_window || it.topic.is_none())
        });
        if standing.is_empty() {
            self.standing.remove(&stamp.stream);
        }
    }

    /// Says which stream it is. The first message of the name's next topic then comes to the ledger.
    pub(super) fn retired(&mut self, slots: &mut [Slot], topic: Declaration) -> Option<usize> {
        let stream = self.stream_named(topic.publisher, topic.topic)?;
        self.take_back(&mut slots[stream]);
        Some(stream)
    }

    pub(super) fn end_lag_notices(&mut self, now: Nanos, has_ended: impl Fn(Option<usize>) -> bool) {
        self.standing.retain(|_, standing| {
            end_notices(standing, &mut self.record.lag_notices, now, |it| has_ended(it.topic));
            !standing.is_empty()
        });
    }

    pub(super) fn note_nameless(&mut self, at: Nanos, epoch: u64) {
        self.record.nameless.push((epoch, at));
    }

    /// Checks a message that its slot did not expect. If it counts as a delivery, readies the slot for the next.
    #[cold]
    pub(super) fn message(&mut self, slots: &mut [Slot], now: Nanos, message: Delivery, stamp: Stamp) -> Option<Class> {
        self.take_back(&mut slots[stamp.stream]);
        let placed = self.check_source(slots, now, message, stamp).and_then(|()| self.place(now, message, stamp));
        let visit = placed.map_err(|(breach, why)| self.refuse(breach, now, message, why)).ok()?;
        let (class, until) = self.classify(self.record.visits[visit].holding, stamp);
        slots[stamp.stream] =
            Slot { label: label(message, stamp), next: message.seq + 1, until, class, visit: visit as u32 };
        Some(class)
    }

    /// Says which stream the notice is of, if it counts.
    pub(super) fn loss(&mut self, slots: &mut [Slot], now: Nanos, notice: Notice) -> Option<usize> {
        self.record.notices += 1;
        self.place_notice(slots, now, notice).map_err(|refusal| self.refuse_notice(now, notice, refusal)).ok()
    }

    fn refuse_notice(&mut self, now: Nanos, notice: Notice, (breach, why): Refusal) {
        let Notice { publisher, stream, first, last, .. } = notice;
        let last = last.map_or(String::new(), |last| last.to_string());
        self.flag(breach, now, format_args!("the notice of {first}..{last} on {stream} from {publisher} {why}"));
    }

    #[cold]
    pub(super) fn refuse(&mut self, breach: Breach, now: Nanos, message: Delivery, why: &str) {
        let Delivery { publisher, topic, seq, .. } = message;
        self.flag(breach, now, format_args!("message {seq} on {topic} from {publisher} {why}"));
    }

    pub(super) fn progress(&self) -> Progress {
        Progress { notices: self.record.notices, violations: self.record.violations.total(), ..Progress::default() }
    }

    pub(super) fn record(&self, slots: &[Slot]) -> SubscriberRecord {
        let mut ledger = self.clone();
        slots.iter().for_each(|slot| ledger.take_back(&mut slot.clone()));
        for (&(stream, epoch), &(holding, first, at)) in &self.provisional {
            ledger.add_notice(at, holding, (stream, epoch), first, None);
        }
        ledger.record
    }

    /// Makes the stream's next message come to the ledger.
    fn take_back(&mut self, slot: &mut Slot) {
        let Slot { next, visit, .. } = std::mem::take(slot);
        if next > 0 {
            self.record.visits[visit as usize].next = next;
        }
    }

    fn check_source(&mut self, slots: &mut [Slot], now: Nanos, message: Delivery, stamp: Stamp) -> Result<(), Refusal> {
        let plan = Arc::clone(&self.plan);
        let stream = plan.streams[stamp.stream];
        let publisher = &plan.publishers[stream.publisher];
        if message.publisher != publisher.name || message.topic != plan.topics[stream.topic].name {
            return Err((Breach::Content, "was published on another topic or by another publisher"));
        }
        if plan.refuses(self.record.subscriber, stream.publisher) {
            return Err((Breach::NotAllowed, "is of a publisher that the desk refuses"));
        }
        match self.newest[stream.publisher] {
            Some(newest) if newest == (stamp.life, message.epoch) => return Ok(()),
            Some((life, _)) if stamp.life < life => return Err((Breach::MixedEpochs, "came after a later epoch's")),
            Some((life, epoch)) if stamp.life == life || message.epoch == epoch => {
                return Err((Breach::MixedEpochs, "bears an epoch that is not its life's"));
            }
            _ => {}
        }
        if !self.record.epochs.contains(&(stream.publisher, message.epoch)) {
            self.refuse(Breach::UnannouncedEpoch, now, message, "came before the news of its epoch");
        }
        self.newest[stream.publisher] = Some((stamp.life, message.epoch));
        publisher.streams.iter().for_each(|&stream| self.take_back(&mut slots[stream]));
        Ok(())
    }

    /// Finds the visit that a message continues.
    fn place(&mut self, now: Nanos, message: Delivery, stamp: Stamp) -> Result<usize, Refusal> {
        let Delivery { epoch, seq, .. } = message;
        let held_then = |holding: usize| stamp.at <= self.record.holdings[holding].span.until;
        let mut holding = self.holding_for(stamp.stream)?;
        if !held_then(holding) {
            return Err((Breach::Unwanted, "was scheduled after its topic was dropped"));
        }
        if let Some((index, visit)) = self.latest_visit(stamp.stream, epoch) {
            if visit.closed && seq >= visit.next {
                return Err(self.resume(index, holding, seq, seq + 1));
            }
            let in_hole =
                |hole: &Hole| hole.visit == index && hole.first <= seq && hole.last.is_none_or(|last| seq <= last);
            if seq < visit.next {
                // Only the latest holes are searched, or a badly broken bus would take quadratic time to check.
                let is_new = seq < visit.first || self.record.holes.iter().rev().take(1_000).any(in_hole);
                return Err(if is_new {
                    (Breach::Order, "came after a later one, or after a notice of its loss")
                } else {
                    (Breach::Duplicate, "came twice")
                });
            }
            // The application may still be working through what an earlier subscription was handed.
            if seq == visit.next && held_then(visit.holding) {
                holding = visit.holding;
            }
        }
        self.provisional.remove(&(stamp.stream, epoch));
        let visit = self.continue_visit(now, holding, stamp.stream, epoch, seq);
        self.record.visits[visit].witness.get_or_insert(Witness { life: stamp.life, seq, scheduled: stamp.at });
        Ok(visit)
    }

    fn stream_named(&self, publisher: &str, topic: &str) -> Option<usize> {
        let plan = &self.plan;
        let publisher = plan.publishers.iter().find(|it| it.name == publisher)?;
        publisher.streams.iter().copied().find(|&stream| plan.topics[plan.streams[stream].topic].name == topic)
    }

    fn stream_of(&self, notice: Notice) -> Result<usize, Refusal> {
        let Notice { first, last, .. } = notice;
        let stream = self.stream_named(notice.publisher, notice.stream);
        let stream = stream.ok_or((Breach::WrongRange, "names no stream of that publisher"))?;
        if first == 0 || last.is_some_and(|last| last < first || last == u64::MAX) {
            return Err((Breach::WrongRange, "is no range of message numbers"));
        }
        Ok(stream)
    }

    fn place_notice(&mut self, slots: &mut [Slot], now: Nanos, notice: Notice) -> Result<usize, Refusal> {
        let (Notice { epoch, first, last, .. }, stream) = (notice, self.stream_of(notice)?);
        self.take_back(&mut slots[stream]);
        let holding = self.holding_for(stream)?;
        if let Some((index, visit)) = self.latest_visit(stream, epoch) {
            let is_closed = visit.closed && visit.holding == holding;
            let is_repeat = is_closed && last.is_none() && !self.resumed.contains_key(&index);
            if first < visit.next || is_repeat {
                return Err((Breach::WrongRange, "names messages that were already delivered or noticed"));
            } else if is_closed {
                return Err(self.resume(index, holding, first, last.map_or(first, |last| last + 1)));
            }
        }
        let (window, publisher) =
            (Span { from: now - self.plan.window, until: now }, self.plan.streams[stream].publisher);
        if last.is_none()
            && self.impaired[publisher].gaps_in(window).is_empty()
            && self.plan.may_hide_for_a_window(publisher, self.record.subscriber, now)
        {
            self.provisional.insert((stream, epoch), (holding, first, now));
        } else {
            self.provisional.remove(&(stream, epoch));
            self.add_notice(now, holding, (stream, epoch), first, last);
        }
        Ok(stream)
    }

    /// What follows an open notice that stands never counts. It is still followed, so that disorder is told from resumption.
    fn resume(&mut self, index: usize, holding: usize, first: u64, next: u64) -> Refusal {
        let visit = self.record.visits[index];
        // A visit may begin anywhere.
        let begins = if visit.first == visit.next { first } else { visit.next };
        let expected = self.resumed.get(&index).copied().unwrap_or(begins);
        self.resumed.insert(index, expected.max(next));
        if first < expected {
            (Breach::Order, "came twice or after a later one, on a stream that had gone on from an open notice")
        } else if first > expected && visit.holding == holding {
            (Breach::SilentGap, "passed over others, on a stream that went on from an open notice")
        } else {
            (Breach::Resumed, "went on in order from an open notice that no fault explains")
        }
    }

    fn add_notice(&mut self, now: Nanos, holding: usize, (stream, epoch): (usize, u64), first: u64, last: Option<u64>) {
        let index = self.continue_visit(now, holding, stream, epoch, first);
        let visit = &mut self.record.visits[index];
        (visit.next, visit.closed) = (last.map_or(first, |last| last + 1), last.is_none());
        self.record.holes.push(Hole { visit: index, first, last, at: now, noticed: true });
    }

    fn holding_for(&self, stream: usize) -> Result<usize, Refusal> {
        let holding = self.holding_of.get(&self.plan.streams[stream].topic);
        holding.copied().ok_or((Breach::Unwanted, "is on a topic never subscribed to"))
    }

    fn latest_visit(&self, stream: usize, epoch: u64) -> Option<(usize, Visit)> {
        self.visit_of.get(&(stream, epoch)).map(|&index| (index, self.record.visits[index]))
    }

    /// Brings a holding's visit up to `seq`. A visit may begin anywhere: whether that was too late is judged afterwards.
    fn continue_visit(&mut self, now: Nanos, holding: usize, stream: usize, epoch: u64, seq: u64) -> usize {
        let Some((index, visit)) = self.latest_visit(stream, epoch).filter(|(_, visit)| visit.holding == holding)
        else {
            let index = self.record.visits.len();
            self.visit_of.insert((stream, epoch), index);
            self.record.visits.push(Visit {
                holding,
                stream,
                epoch,
                first: seq,
                next: seq,
                closed: false,
                retired: false,
                witness: None,
            });
            return index;
        };
        if seq > visit.next {
            let (first, last, name) = (visit.next, seq - 1, stream_name(&self.plan, stream));
            // Only the judge can tell whether they were published between two subscriptions.
            if !self.record.is_renewal(holding) {
                self.flag(Breach::SilentGap, now, format_args!("{first}..{last} on {name} were passed over"));
            }
            self.record.holes.push(Hole { visit: index, first, last: Some(last), at: now, noticed: false });
        }
        index
    }

    /// A message's class, and the scheduled time up to which its successors share it.
    fn classify(&self, holding: usize, stamp: Stamp) -> (Class, Nanos) {
        let Holding { topic, span } = self.record.holdings[holding];
        let mut drops = self.changes.iter().filter(|change| change.at > span.from && change.dropped.contains(&topic));
        let dropped = drops.next().map_or(FOREVER, |change| change.at).min(span.until);
        let owed = Span { from: span.from + MARGIN, until: dropped - MARGIN };
        let publisher = self.plan.streams[stamp.stream].publisher;
        let (impaired, troubled) = (&self.impaired[publisher], &self.troubled[publisher]);
        let (lasts, period) = self.periods.around(stamp.at);
        let class = match (owed.contains(stamp.at), impaired.contains(stamp.at)) {
            (false, _) => Class::NotOwed,
            (true, true) if troubled.contains(stamp.at) => Class::IMPAIRED,
            (true, true) => Class::narrow(period),
            (true, false) => Class::healthy(self.plan.topics[topic].feed, period),
        };
        let edges = [owed.from, owed.until, lasts.until, troubled.next_edge(stamp.at)]
            .into_iter()
            .filter(|&edge| edge > stamp.at);
        (class, edges.fold(impaired.next_edge(stamp.at), Nanos::min).min(span.until))
    }

    pub(super) fn flag(&mut self, breach: Breach, now: Nanos, detail: fmt::Arguments) {
        self.record.violations.add(breach, &self.plan.subscribers[self.record.subscriber].name, now, detail);
    }
}

/// Ends some of the notices whose places are in `standing`, and takes them out of it.
fn end_notices(standing: &mut Vec<usize>, notices: &mut [LagNotice], now: Nanos, ends: impl Fn(&LagNotice) -> bool) {
    standing.retain(|&index| {
        let notice = &mut notices[index];
        notice.stood.until = if ends(notice) { now } else { FOREVER };
        notice.stood.until == FOREVER
    });
}

/// Why an event does not count.
type Refusal = (Breach, &'static str);
