//! Holds one subscriber's record against the schedules: was every owed pair settled, in time, and fairly?

use std::collections::HashMap;
use std::fmt;
use std::ops::Range;

use lineside_workload::{
    Effect, FOREVER, Fault, MARGIN, Nanos, Plan, Process, SECOND, Span, Spans, Target, Timetable, nanos, seconds,
};

use super::lives::{Life, next_crash};
use super::world::World;
use crate::desk::LIMIT;
use crate::path::Paths;
use crate::record::{Holding, Hole, LagNotice, PUNCTUAL, SubscriberRecord, Tiding, Visit};
use crate::violation::{Breach, Violations, stream_name};

/// What one life of a subscriber comes to.
pub(super) struct Audit<'a> {
    world: &'a World<'a>,
    pub(super) record: &'a SubscriberRecord,
    /// When the life ended, if that was before the run did.
    pub(super) stopped: Option<Nanos>,
    /// By publisher: when it or this subscriber is impaired.
    pub(super) impaired: Vec<Spans>,
    pub(super) owed: u64,
    /// Pairs that were owed and never settled, with an excuse.
    pub(super) let_off: u64,
    /// Whether some owed pair might still be settled if the run went on.
    pub(super) waiting: bool,
    pub(super) losses: Vec<Lost<'a>>,
    /// By publisher: when it was waiting for something that never came.
    pub(super) waited: Vec<Spans>,
    /// By stream.
    lag_notices: HashMap<usize, Vec<&'a LagNotice>>,
    /// By epoch: when its messages had been expiring for a whole window, so that the subscriber might give up its backlog.
    stuck: HashMap<u64, Vec<Span>>,
    pub(super) violations: Violations,
}

/// Consecutive owed pairs that were not delivered.
pub(super) struct Lost<'a> {
    pub(super) publisher: usize,
    /// Their publisher's life had ended by the time the subscriber gave up on them.
    pub(super) orphaned: bool,
    /// From the first one's scheduled time to just after the last one's.
    pub(super) scheduled: Span,
    /// When the subscriber stopped waiting for them.
    pub(super) given_up: Nanos,
    /// When it dropped their topic or died, if it was still waiting then.
    pub(super) abandoned: Option<Nanos>,
    /// The run ended before they could have come.
    pub(super) is_pending: bool,
    /// The subscriber chose to go without them, for the sake of its `max_age`.
    pub(super) is_skipped: bool,
    timetable: &'a Timetable,
    indices: Range<u64>,
}

impl Lost<'_> {
    /// How many were scheduled in `span`.
    pub(super) fn count_in(&self, span: Span) -> u64 {
        match self.scheduled.overlap(span) {
            overlap if overlap.is_empty() => 0,
            overlap if overlap == self.scheduled => length(&self.indices),
            overlap => length(&common(&self.indices, &indices_in(self.timetable, overlap))),
        }
    }

    pub(super) fn count(&self) -> u64 {
        length(&self.indices)
    }
}

/// What one holding is owed by one life of one stream. Indices are the timetable's.
#[derive(Clone)]
struct Debt<'a> {
    stream: usize,
    publisher: usize,
    timetable: &'a Timetable,
    life: &'a Life,
    held: Span,
    /// The index of the life's message number 1.
    base: u64,
    /// Everything that was published after the call to subscribe.
    owed: Range<u64>,
    /// Those of them that the format counts.
    scored: Range<u64>,
}

impl Debt<'_> {
    fn index(&self, seq: u64) -> u64 {
        self.base.saturating_add(seq - 1)
    }

    fn numbers(&self, indices: &Range<u64>) -> String {
        format!("{}..{}", indices.start - self.base + 1, indices.end - self.base)
    }
}

/// By epoch: from a window after a run of exact notices began, until its last. A run may pause for half a window, or for
/// a second. What the desk skipped as too old is no part of one.
fn times_stuck(record: &SubscriberRecord, window: Nanos) -> HashMap<u64, Vec<Span>> {
    let mut times: HashMap<u64, Vec<Nanos>> = HashMap::new();
    for hole in record.holes.iter().filter(|it| it.noticed && it.last.is_some()) {
        let Visit { stream, epoch, .. } = record.visits[hole.visit];
        if !record.skips.contains(&(stream, epoch, hole.first)) {
            times.entry(epoch).or_default().push(hole.at);
        }
    }
    let spans_of = |mut times: Vec<Nanos>| {
        times.sort_unstable();
        let runs = times.chunk_by(|earlier, later| later - earlier <= (window / 2).max(SECOND) + MARGIN);
        runs.map(|run| Span { from: run[0] + window, until: run[run.len() - 1] + 1 }).collect()
    };
    times.into_iter().map(|(epoch, times)| (epoch, spans_of(times))).collect()
}

impl<'a> Audit<'a> {
    pub(super) fn new(world: &'a World<'a>, record: &'a SubscriberRecord) -> Audit<'a> {
        let (plan, process) = (world.plan, Process::Subscriber(record.subscriber));
        let own = plan.impairment(process);
        let crashed = next_crash(plan, process, record.from) <= world.ended;
        let mut audit = Audit {
            world,
            record,
            stopped: (crashed || record.until < plan.duration).then_some(record.until),
            impaired: world.impaired.iter().map(|theirs| theirs.union(&own)).collect(),
            owed: 0,
            let_off: 0,
            waiting: false,
            losses: Vec::new(),
            waited: vec![Spans::default(); plan.publishers.len()],
            lag_notices: HashMap::new(),
            stuck: times_stuck(record, plan.window),
            violations: record.violations.clone(),
        };
        for notice in &record.lag_notices {
            audit.lag_notices.entry(notice.stream).or_default().push(notice);
        }

        let mut visits: HashMap<_, (&Visit, Vec<&Hole>)> = HashMap::new();
        let key = |visit: &Visit| (visit.holding, visit.stream, visit.epoch);
        for visit in &record.visits {
            audit.check_epoch(visit);
            visits.insert(key(visit), (visit, Vec::new()));
        }
        for hole in &record.holes {
            visits.entry(key(&record.visits[hole.visit])).and_modify(|(_, holes)| holes.push(hole));
        }
        for (index, holding) in record.holdings.iter().enumerate() {
            let debts = debts(world, holding.topic, audit.held(holding), record.clock_error);
            for debt in debts.filter(|it| !plan.refuses(record.subscriber, it.publisher)) {
                audit.owed += length(&debt.scored);
                let visit_in = |holding: usize| visits.get(&(holding, debt.stream, debt.life.epoch));
                let mut tail = match visit_in(index) {
                    Some((visit, holes)) => audit.check_visit(&debt, visit, holes),
                    None => debt.owed.clone(),
                };
                // What comes after a topic has been taken up again is on record under the new holding.
                let mut later = (index + 1..record.holdings.len()).filter_map(visit_in);
                while !tail.is_empty()
                    && let Some((visit, holes)) = later.next().filter(|(it, _)| debt.index(it.first) <= tail.start)
                {
                    let is_of_tail = |hole: &&Hole| debt.index(hole.first) < tail.end;
                    let holes: Vec<_> = holes.iter().copied().filter(is_of_tail).collect();
                    tail = audit.check_visit(&Debt { owed: tail.clone(), ..debt.clone() }, visit, &holes);
                }
                audit.check_tail(&debt, tail);
            }
        }
        audit.check_overdue();
        audit.check_blackouts();
        record.unnamed.iter().for_each(|notice| audit.check_unnamed(notice));
        record.nameless.iter().for_each(|&(epoch, at)| audit.check_nameless(epoch, at));
        audit
    }

    /// Owed pairs that were not delivered. Where a fault never ends, a backlog that only the feeds' stop cleared counts.
    pub(super) fn owed_lost(&self) -> u64 {
        let plan = self.plan();
        let is_for_good = |impaired: &Spans| impaired.around(plan.duration).is_some_and(|span| span.until > plan.end);
        let backlogs = self.impaired.iter().zip(&self.record.timing.paid_afterwards).filter(|(it, _)| is_for_good(it));
        self.losses.iter().map(Lost::count).chain(backlogs.map(|(_, &count)| count)).sum()
    }

    /// When a holding was in force, as far as the record can tell.
    pub(super) fn held(&self, holding: &Holding) -> Span {
        Span { from: holding.span.from, until: holding.span.until.min(self.stopped.unwrap_or(FOREVER)) }
    }

    fn plan(&self) -> &'a Plan {
        self.world.plan
    }

    fn check_epoch(&mut self, visit: &Visit) {
        let publisher = self.plan().streams[visit.stream].publisher;
        let life = self.world.lives[publisher].iter().find(|life| life.epoch == visit.epoch);
        let epoch = visit.epoch;
        match visit.witness {
            Some(witness) if life.is_none_or(|life| life.number != witness.life) => {
                let detail = format_args!("message {} bore epoch {epoch:x}, which is not its life's", witness.seq);
                self.flag(Breach::MixedEpochs, witness.scheduled, visit.stream, detail);
            }
            None if life.is_none() && self.world.has_every_life[publisher] => {
                let detail = format_args!("a notice named epoch {epoch:x}, which never was");
                self.flag(Breach::WrongRange, self.record.until, visit.stream, detail);
            }
            _ => {}
        }
    }

    /// Returns the owed pairs that come after the visit.
    fn check_visit(&mut self, debt: &Debt<'a>, visit: &Visit, holes: &[&Hole]) -> Range<u64> {
        let head = common(&debt.owed, &(0..debt.index(visit.first)));
        if let Some(lost) = self.lose(debt, head.clone(), None) {
            let detail = format_args!("began at {}, but {} were owed too", visit.first, debt.numbers(&head));
            self.flag(Breach::SilentGap, lost.from, debt.stream, detail);
        }
        let (mut is_closed, mut skipped) = (visit.closed, None::<Hole>);
        for hole in holes {
            if hole.last.is_none() && self.was_only_cut_off(debt, hole.at) {
                is_closed = false;
                continue;
            }
            let named = debt.index(hole.first)..hole.last.map_or(u64::MAX, |last| debt.index(last + 1));
            self.waited[debt.publisher].insert(Span { from: debt.timetable.time_of(named.start), until: hole.at });
            let is_skip = hole.noticed && self.record.skips.contains(&(debt.stream, visit.epoch, hole.first));
            if is_skip && self.takes_a_snapshot_instead(debt) {
                let owed = Some(common(&debt.owed, &named)).filter(|it| !it.is_empty());
                self.check_notice(debt, hole, owed.map(|it| debt.timetable.time_of(it.start)), is_skip);
                continue;
            }
            let known = self.losses.len();
            // What a stream passes over between two subscriptions was given up as the first ended.
            let given_up = if hole.noticed { hole.at } else { hole.at.min(debt.held.until) };
            let lost = self.lose(debt, common(&debt.owed, &named), Some(given_up));
            self.losses[known..].iter_mut().for_each(|lost| lost.is_skipped = is_skip);
            // A topic's end divides the notice for one hole in two.
            let every = self.plan().workload.feeds[self.plan().publishers[debt.publisher].feed].retire_every as u64;
            let is_before =
                |it: &Hole| it.last.is_some_and(|last| last + 1 == hole.first && last.is_multiple_of(every));
            let first = skipped.filter(|it| is_skip && is_before(it)).map_or(hole.first, |it| it.first);
            let hole = &Hole { first, ..**hole };
            skipped = is_skip.then_some(*hole);
            if hole.noticed {
                self.check_notice(debt, hole, lost.map(|it| it.from), is_skip);
            } else if self.record.is_renewal(visit.holding) {
                self.check_break(debt, visit, hole, lost.is_some());
            }
        }
        if is_closed { 0..0 } else { common(&debt.owed, &(debt.index(visit.next)..u64::MAX)) }
    }

    /// A stream may pass without a word from what one subscription was owed to what the next is, and over nothing else.
    fn check_break(&mut self, debt: &Debt, visit: &Visit, hole: &Hole, is_owed: bool) {
        let renewed_at = self.record.holdings[visit.holding].span.from;
        let scheduled = debt.timetable.time_of(debt.index(hole.first));
        let is_between = scheduled < renewed_at + self.record.clock_error;
        // An impaired publisher may have published in the break what was scheduled since its fault began.
        let fault = self.plan().publishers_impairment()[debt.publisher].around(debt.held.until);
        let is_excused = debt.held.until <= renewed_at && fault.is_some_and(|it| it.from - MARGIN <= scheduled);
        let is_named = self.record.is_named_by_drop((debt.stream, visit.epoch, hole.first), debt.held.until);
        if !is_between || (is_owed && !is_excused && !is_named) {
            let detail = format_args!("{}..{} were passed over", hole.first, hole.last.unwrap_or(hole.first));
            self.flag(Breach::SilentGap, hole.at, debt.stream, detail);
        }
    }

    /// Whether a message had been named as overdue by this time. A notice for `>` gives way to the stream's own within a
    /// second of its name.
    fn was_named_by(&self, (stream, epoch, seq): (usize, u64, u64), at: Nanos) -> bool {
        self.lag_notices.get(&stream).into_iter().flatten().any(|it| {
            let until = it.stood.until.min(FOREVER - SECOND) + if it.topic.is_none() { SECOND } else { 0 };
            (it.stood.from..=until).contains(&at) && it.epoch == epoch && it.first <= seq
        })
    }

    /// Whether anything shows that the desk had trouble in the window before this time: a fault at either end, or a
    /// message or exact notice that was on its way for long. Without any, an overdue stream is simply stuck.
    fn had_trouble_before(&self, publisher: usize, at: Nanos) -> bool {
        let (lately, record) = (Span { from: at - self.plan().window - SECOND, until: at }, self.record);
        let mut troubles = record.timing.behind.iter().chain([&self.impaired[publisher]]);
        troubles.any(|it| it.gaps_in(lately) != [lately])
            || record.holes.iter().any(|it| it.noticed && it.last.is_some() && lately.contains(it.at))
    }

    /// The stream, epoch and number of the message that was scheduled at this time.
    fn message_at(&self, stream: usize, scheduled: Nanos) -> Option<(usize, u64, u64)> {
        let (lives, timetable) =
            (&self.world.lives[self.plan().streams[stream].publisher], self.plan().timetable(stream));
        let life = lives.iter().rfind(|it| it.span.from <= scheduled)?;
        Some((stream, life.epoch, timetable.count_before(scheduled + 1) - timetable.count_before(life.span.from)))
    }

    /// Whether a publisher may have been unheard for the window before this time.
    fn was_unheard(&self, publisher: usize, at: Nanos) -> bool {
        self.impaired[publisher].gaps_in(Span { from: at - self.plan().window, until: at }).is_empty()
            && self.plan().may_hide_for_a_window(publisher, self.record.subscriber, at)
    }

    /// An open notice of a life that outlasts that impairment is no breach, but it settles nothing.
    fn was_only_cut_off(&self, debt: &Debt, at: Nanos) -> bool {
        let impairment = self.impaired[debt.publisher].around(at - 1);
        self.was_unheard(debt.publisher, at)
            && impairment.is_some_and(|span| span.until <= debt.life.span.until.min(FOREVER - 1))
    }

    /// A map of the latest values is owed no change by itself. The rules for state see that it comes into step again.
    fn takes_a_snapshot_instead(&self, debt: &Debt) -> bool {
        let plan = self.plan();
        plan.keeps_state(debt.stream) && plan.workload.desks[plan.subscribers[self.record.subscriber].group].conflate
    }

    /// The age from which the desk may give up a message. A map may give up its backlog only once it is behind.
    fn may_skip_after(&self, debt: &Debt) -> Option<Nanos> {
        if self.plan().keeps_state(debt.stream) {
            self.takes_a_snapshot_instead(debt).then_some(LIMIT)
        } else {
            self.plan().max_age(self.record.subscriber)
        }
    }

    /// A desk knows only that a missing message is younger than the one before it, and than the last heartbeat that it had.
    fn may_be_too_old(&self, debt: &Debt, notice: &Hole) -> bool {
        let (plan, first) = (self.plan(), debt.index(notice.first));
        let Some(max_age) = self.may_skip_after(debt) else { return false };
        let scheduled = debt.timetable.time_of(first);
        let heard_at = self.impaired[debt.publisher].around(scheduled).map_or(scheduled, |span| span.from) - MARGIN;
        let previous = if notice.first > 1 { debt.timetable.time_of(first - 1) } else { heard_at };
        let round_trip = Paths::new(plan).worst_of(Process::Subscriber(self.record.subscriber)).round_trip;
        notice.at + PUNCTUAL + round_trip + self.record.clock_error > previous.max(heard_at) + max_age
    }

    /// `owed` is when the first owed message among those that it names was scheduled.
    fn check_notice(&mut self, debt: &Debt, notice: &Hole, owed: Option<Nanos>, is_skip: bool) {
        let (error, impaired) = (self.record.clock_error, &self.impaired[debt.publisher]);
        let oldest = debt.timetable.time_of(debt.index(notice.first));
        let newest = notice.last.map(|last| debt.timetable.time_of(debt.index(last)));
        let publisher_lives = notice.at + error < debt.life.span.until;
        let subscribing = Span { from: debt.held.from - MARGIN, until: debt.held.from + MARGIN };
        // An earlier subscription to the topic may still be owed its notice.
        let was_held = || {
            let topic = self.plan().streams[debt.stream].topic;
            self.record.holdings.iter().any(|holding| holding.topic == topic && holding.span.contains(oldest))
        };
        // What an open notice has named in time is named again, exactly, within a second of its publisher's return.
        let is_late = |&due: &Nanos| {
            let mut lifted =
                self.record.lifted.iter().filter(|it| (it.stream, it.epoch) == (debt.stream, debt.life.epoch));
            notice.at > due
                && !self.was_named_by((debt.stream, debt.life.epoch, notice.first), due)
                && !lifted
                    .any(|it| it.first <= notice.first && it.stood.from <= due && notice.at <= it.stood.until + SECOND)
        };

        let is_shed = self.record.sheds.contains(&(debt.stream, debt.life.epoch, notice.first));
        let mut stuck = self.stuck.get(&debt.life.epoch).into_iter().flatten();
        let may_be_early = is_skip || (is_shed && stuck.any(|it| it.contains(notice.at)));

        let (breach, why) = if newest.is_some_and(|newest| newest > debt.life.dead_by.min(notice.at + error)) {
            (Breach::WrongRange, "names messages that had not been published".to_owned())
        } else if is_skip && !self.may_be_too_old(debt, notice) {
            (Breach::NotTooOld, format!("came {:.6} s after the first was scheduled", seconds(notice.at - oldest)))
        } else if publisher_lives && newest.is_none() && !self.was_unheard(debt.publisher, notice.at) {
            (Breach::EarlyNotice, "is open-ended, but that life had not ended".to_owned())
        } else if let Some(newest) =
            newest.filter(|newest| !may_be_early && publisher_lives && notice.at + error < newest + self.plan().window)
        {
            (Breach::EarlyNotice, format!("came {:.6} s after the last was scheduled", seconds(notice.at - newest)))
        } else if self.world.published_by(debt.publisher, oldest) < subscribing.from - error
            && impaired.gaps_in(subscribing) == [subscribing]
            && !was_held()
        {
            (Breach::WrongRange, format!("reaches {:.3} s before the subscription", seconds(debt.held.from - oldest)))
        } else if let Some(due) = owed.map(|owed| self.deadline(debt.publisher, owed)).filter(is_late) {
            (Breach::Late, format!("was due by {:.3} s", seconds(due)))
        } else {
            return;
        };
        let last = notice.last.map_or(String::new(), |last| last.to_string());
        self.flag(breach, notice.at, debt.stream, format_args!("the notice of {}..{last} {why}", notice.first));
    }

    /// Owed pairs after the last that was settled by its number.
    fn check_tail(&mut self, debt: &Debt<'a>, tail: Range<u64>) {
        if tail.is_empty() {
            return;
        }
        let (plan, impaired) = (self.plan(), &self.impaired[debt.publisher]);
        let (oldest, left) = (debt.timetable.time_of(tail.start), debt.held.until);
        let due = self.deadline(debt.publisher, oldest);
        let first = (debt.stream, debt.life.epoch, tail.start - debt.base + 1);
        if let Some(at) = self.record.wildcard_notice_of(first).filter(|at| (debt.life.span.until..=due).contains(at)) {
            self.lose(debt, tail, Some(at.min(left)));
            return;
        }
        if left <= due && self.record.is_named_by_drop(first, left) {
            // A desk whose link has short outages counts as healthy, though it is behind in each. It may drop a topic
            // then, but what an outage and a second for its repair do not explain is lost.
            let outage = Paths::new(plan).worst_of(Process::Subscriber(self.record.subscriber)).outage;
            if outage > 0 && left - oldest <= outage + SECOND {
                self.waited[debt.publisher].insert(Span { from: oldest, until: left });
            } else {
                self.lose(debt, tail, Some(left));
            }
            return;
        }

        // No bus can name what a tardy publisher had not published, so that excuses a subscriber's leaving too.
        let was_unpublished = self.world.published_by(debt.publisher, oldest) > left - MARGIN;
        // A dropped topic's notice is given at the call if the desk knows the topic. But a slow application may not reach it.
        let is_known = self.record.visits.iter().any(|it| (it.stream, it.epoch) == (debt.stream, debt.life.epoch));
        let may_be_unread = self.record.until < left + plan.window + SECOND;
        let is_excused = impaired.contains(left) && (!is_known || may_be_unread || plan.keeps_state(debt.stream));
        let left_first = left <= due && (self.stopped == Some(left) || is_excused || was_unpublished);
        let is_unknown = !self.record.epochs.contains(&(debt.publisher, debt.life.epoch));
        let never_heard_of = debt.life.span.until < FOREVER && is_unknown && self.may_have_missed(debt);
        let is_unnamed = || self.has_unnamed(debt) && tail.start == debt.owed.start;
        // A link that is bad to the end excuses no silence: a publisher that is unheard for a window gets open notices.
        let is_out_of_reach = impaired.contains(plan.end) && (is_unknown && self.is_hidden(debt) || is_unnamed());
        let is_away = self.is_away_until_the_end(debt.publisher, oldest + plan.window + SECOND);
        // What is merely on its way when the feeds stop is given time to come, or it would count as lost.
        let has_had_time = self.record.until >= plan.duration + SECOND;
        let is_for_good = impaired.around(oldest).is_some_and(|span| span.until > plan.end);
        let hopeless = has_had_time && is_for_good && (is_away || is_out_of_reach);

        self.waiting |= (left == FOREVER || !left_first && self.stopped.is_none()) && !never_heard_of && !hopeless;
        let is_unfinished = impaired.contains(plan.end) && self.record.until <= oldest + plan.window + SECOND;
        // What was named as overdue and never came is lost. While trouble lasts, that at least is no silent gap.
        let given_up = self.record.until.min(left);
        let is_named = self.was_named_by(first, given_up) && self.had_trouble_before(debt.publisher, given_up);
        let is_let_off = left_first || never_heard_of || is_away || is_out_of_reach || is_unfinished;
        let known = self.losses.len();
        self.lose(debt, tail.clone(), Some(if never_heard_of { debt.life.span.until } else { left }));
        if is_let_off {
            self.let_off += length(&common(&tail, &debt.scored));
            self.losses[known..].iter_mut().for_each(|lost| lost.is_pending = !left_first && !never_heard_of);
        } else if !is_named {
            let detail = format_args!("{} were owed, and neither delivered nor noticed", debt.numbers(&tail));
            self.flag(Breach::Unsettled, oldest, debt.stream, detail);
        }
    }

    fn has_unnamed(&self, debt: &Debt) -> bool {
        self.record.unnamed.iter().any(|it| (it.publisher, it.epoch) == (debt.publisher, debt.life.epoch))
            || self.record.nameless.iter().any(|&(epoch, _)| epoch == debt.life.epoch)
    }

    /// Whether one end was impaired for all of the time that the topic was held in a life, and that life was either
    /// hidden or told of by a notice for `>`.
    fn may_have_missed(&self, debt: &Debt) -> bool {
        self.impaired[debt.publisher].gaps_in(debt.life.span.overlap(debt.held)).is_empty()
            && (self.has_unnamed(debt) || self.is_hidden(debt))
    }

    /// Whether faults never left the subscriber long enough to hear a life. Catching up hides nothing.
    fn is_hidden(&self, debt: &Debt) -> bool {
        let (plan, subscriber) = (self.plan(), Process::Subscriber(self.record.subscriber));
        let faults = plan.faults_of(subscriber).chain(plan.faults_of(Process::Publisher(debt.publisher)));
        let hiding =
            faults.filter(|fault| plan.impairment_by(fault).is_some()).filter_map(|fault| match fault.effect {
                Effect::Slow { .. } | Effect::Crash => None,
                _ if queue_if_narrow_for_good(plan, fault).is_some() => None,
                _ => Some(fault.span),
            });
        let path = Paths::new(plan).worst_of(subscriber);
        let search = if plan.needs_peers(self.record.subscriber) { SECOND } else { 0 };
        let in_earshot = debt.life.span.overlap(debt.held).overlap(Span { from: -FOREVER, until: self.record.until });
        let clear = hiding.collect::<Spans>().gaps_in(in_earshot);
        clear.iter().all(|span| span.until - span.from < MARGIN + path.round_trip + path.outage + search)
    }

    /// Whether faults last from `due` or before to the end of the run. A link that stays as it is is no such fault, nor is
    /// a slow application that has run out of work.
    fn is_away_until_the_end(&self, publisher: usize, due: Nanos) -> bool {
        let (plan, subscriber) = (self.plan(), Process::Subscriber(self.record.subscriber));
        let is_for_good = |fault: &Fault| fault.span.from <= plan.duration && fault.span.until > plan.end;
        let own = plan.faults_of(subscriber).filter(|fault| match fault.effect {
            Effect::Link(_) | Effect::Forget => !is_for_good(fault),
            Effect::Slow { msgs_per_s } if is_for_good(fault) => {
                let lately = Span { from: self.record.until - SECOND - nanos(1.0 / msgs_per_s), until: FOREVER };
                self.record.timing.behind.iter().any(|behind| behind.gaps_in(lately) != [lately])
            }
            _ => true,
        });
        let theirs = plan.faults_of(Process::Publisher(publisher)).filter(|fault| !is_for_good(fault));
        let away: Spans = own.chain(theirs).filter_map(|fault| plan.impairment_by(fault)).collect();
        away.around(plan.end).is_some_and(|span| span.from <= due)
    }

    /// A notice for `>` is of a life that has ended, or that faults hid for a window, or before it had answered.
    fn check_unnamed(&mut self, &Tiding { publisher, epoch, at, was_announced }: &Tiding) {
        let life = self.world.lives[publisher].iter().find(|life| life.epoch == epoch);
        let recently = Span { from: at - SECOND, until: at };
        let (breach, why) = match life {
            None if self.world.has_every_life[publisher] => (Breach::WrongRange, "never was"),
            Some(life)
                if at + self.record.clock_error < life.span.until
                    && !self.was_unheard(publisher, at)
                    && (was_announced || self.impaired[publisher].gaps_in(recently) == [recently]) =>
            {
                (Breach::EarlyNotice, "had not ended")
            }
            _ => return,
        };
        let (name, theirs) =
            (&self.plan().subscribers[self.record.subscriber].name, &self.plan().publishers[publisher].name);
        self.violations.add(breach, name, at, format_args!("a notice for > named a life of {theirs} that {why}"));
    }

    /// One with no name is held to the same.
    fn check_nameless(&mut self, epoch: u64, at: Nanos) {
        match self.world.lives.iter().position(|lives| lives.iter().any(|life| life.epoch == epoch)) {
            Some(publisher) => self.check_unnamed(&Tiding { publisher, epoch, at, was_announced: false }),
            None if self.world.has_every_life.iter().all(|&it| it) => {
                let name = &self.plan().subscribers[self.record.subscriber].name;
                self.violations.add(Breach::WrongRange, name, at, format_args!("a notice for > named no life"));
            }
            None => {}
        }
    }

    /// A `Blackout` is no longer than a spell in which no life could be heard. One must follow each spell with no life at
    /// all, once the life that ended it has been announced. It excuses no other notice.
    fn check_blackouts(&mut self) {
        let (record, slack) = (self.record, MARGIN + self.record.clock_error);
        let name = &self.plan().subscribers[record.subscriber].name;
        let lives =
            || (0..).zip(&self.world.lives).flat_map(|(publisher, all)| all.iter().map(move |it| (publisher, it)));
        let audible: Spans =
            lives().flat_map(|(publisher, it): (usize, &Life)| self.impaired[publisher].gaps_in(it.span)).collect();
        for &(at, length) in &record.blackouts {
            let mut spells = audible.gaps_in(Span { from: record.from - slack, until: at }).into_iter();
            if !spells.any(|spell| spell.until - spell.from + 2 * slack >= length) {
                let detail =
                    format_args!("a blackout of {:.3} s was told, but publishers could be heard", seconds(length));
                self.violations.add(Breach::FalseAlarm, name, at, detail);
            }
        }
        let alive: Spans = lives().map(|(_, it)| Span { from: it.span.from, until: it.dead_by }).collect();
        let first_born = lives().map(|(_, it)| it.span.from).min().unwrap_or(FOREVER);
        for spell in alive.gaps_in(Span { from: record.from.max(first_born), until: record.until }) {
            let length = spell.until - spell.from - slack;
            let is_met = |(publisher, life): (usize, &Life)| {
                let settling = Span { from: record.until - SECOND, until: record.until };
                life.span.from == spell.until
                    && spell.until < record.until - 2 * SECOND
                    && record.epochs.contains(&(publisher, life.epoch))
                    && self.impaired[publisher].gaps_in(settling) == [settling]
            };
            if length > SECOND / 2
                && self.world.has_every_life.iter().all(|&it| it)
                && record.holdings.iter().any(|holding| holding.span.contains(spell.from + length))
                && lives().any(is_met)
                && !record.blackouts.iter().any(|&(at, told)| at > spell.from + length && told >= length)
            {
                let detail = format_args!("no publisher lived for {:.3} s, and no blackout was told", seconds(length));
                self.violations.add(Breach::Unsettled, name, spell.until, detail);
            }
        }
    }

    fn check_overdue(&mut self) {
        for overdue in &self.record.timing.overdue {
            let publisher = self.plan().streams[overdue.stream].publisher;
            let due = self.deadline(publisher, overdue.scheduled);
            let was_named =
                || self.message_at(overdue.stream, overdue.scheduled).is_some_and(|it| self.was_named_by(it, due));
            if overdue.delivered > due && !was_named() {
                let (scheduled, due) = (seconds(overdue.scheduled), seconds(due));
                let detail = format_args!("a message scheduled at {scheduled:.3} s was due by {due:.3} s");
                self.flag(Breach::Late, overdue.delivered, overdue.stream, detail);
            }
        }
    }

    /// When a pair must be settled by, on this subscriber's clock. A link that is narrow for good adds only its queue.
    fn deadline(&self, publisher: usize, scheduled: Nanos) -> Nanos {
        let plan = self.plan();
        let after = |impaired: &Spans, usual: Nanos| match impaired.around(usual.min(plan.end)) {
            Some(span) if span.contains(plan.end) => None,
            _ => Some(impaired.around(usual).map_or(usual, |span| span.until) + self.record.clock_error),
        };
        let mut usual = scheduled + plan.window + SECOND;
        if let Some(deadline) = after(&self.impaired[publisher], usual) {
            return deadline;
        }
        let mut others = Spans::default();
        let ends = [Process::Subscriber(self.record.subscriber), Process::Publisher(publisher)];
        for fault in ends.into_iter().flat_map(|process| plan.faults_of(process)) {
            match queue_if_narrow_for_good(plan, fault) {
                Some(queue) => usual += queue,
                None => plan.impairment_by(fault).into_iter().for_each(|span| others.insert(span)),
            }
        }
        after(&others, usual).unwrap_or(FOREVER)
    }

    /// Counts owed pairs as lost, and says when they were scheduled.
    fn lose(&mut self, debt: &Debt<'a>, indices: Range<u64>, given_up: Option<Nanos>) -> Option<Span> {
        if indices.is_empty() {
            return None;
        }
        let Debt { publisher, timetable, .. } = *debt;
        let span_of =
            |it: &Range<u64>| Span { from: timetable.time_of(it.start), until: timetable.time_of(it.end - 1) + 1 };
        let (all, indices) = (span_of(&indices), common(&indices, &debt.scored));
        let given_up = given_up.unwrap_or(all.until);
        self.waited[publisher].insert(Span { from: all.from, until: given_up });
        if indices.is_empty() {
            return Some(all);
        }
        let scheduled = span_of(&indices);
        let orphaned = debt.life.span.until <= given_up.min(self.plan().end);
        let abandoned = (given_up == debt.held.until && given_up < FOREVER).then_some(given_up);
        self.losses.push(Lost {
            publisher,
            orphaned,
            scheduled,
            given_up,
            abandoned,
            is_pending: false,
            is_skipped: false,
            timetable,
            indices,
        });
        Some(all)
    }

    fn flag(&mut self, breach: Breach, at: Nanos, stream: usize, detail: fmt::Arguments) {
        let (name, stream) = (&self.plan().subscribers[self.record.subscriber].name, stream_name(self.plan(), stream));
        self.violations.add(breach, name, at, format_args!("on {stream}, {detail}"));
    }
}

/// How long a packet can wait, if all that a fault does is to narrow a link, and for good.
fn queue_if_narrow_for_good(plan: &Plan, fault: &Fault) -> Option<Nanos> {
    let Effect::Link(link) = fault.effect else { return None };
    let (usual_gbit, usual_kib) = if matches!(fault.target, Target::Rack(_)) {
        (plan.network.uplink_gbit, plan.network.uplink_buffer_kib())
    } else {
        (plan.network.host_gbit, plan.network.buffer_kib)
    };
    (link.narrows() && fault.span.until >= FOREVER && link.loss <= 0.05 && !fault.filters())
        .then(|| nanos(link.buffer_kib.unwrap_or(usual_kib) * 8192.0 / (link.gbit.unwrap_or(usual_gbit) * 1e9)))
}

fn debts<'a>(world: &'a World<'a>, topic: usize, held: Span, error: Nanos) -> impl Iterator<Item = Debt<'a>> {
    let plan = world.plan;
    // A watch begins with a snapshot, which stands for the changes before it.
    let first_margin =
        if plan.workload.feeds[plan.topics[topic].feed].keys > 0 { MARGIN } else { (error + 1).min(MARGIN) };
    plan.topics[topic].streams.clone().flat_map(move |stream| {
        let (publisher, timetable) = (plan.streams[stream].publisher, plan.timetable(stream));
        world.lives[publisher].iter().map(move |life| {
            let [owed, scored] = [first_margin, MARGIN].map(|margin| {
                indices_in(timetable, life.span.overlap(Span { from: held.from + margin, until: held.until - MARGIN }))
            });
            let base = timetable.count_before(life.span.from);
            Debt { stream, publisher, timetable, life, held, base, owed, scored }
        })
    })
}

fn indices_in(timetable: &Timetable, span: Span) -> Range<u64> {
    if span.is_empty() { 0..0 } else { timetable.count_before(span.from)..timetable.count_before(span.until) }
}

fn common(a: &Range<u64>, b: &Range<u64>) -> Range<u64> {
    a.start.max(b.start)..a.end.min(b.end)
}

fn length(range: &Range<u64>) -> u64 {
    range.end.saturating_sub(range.start)
}
