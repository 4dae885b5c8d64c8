//! Latency of the healthy pairs, counting those lost as infinite.

use std::cell::LazyCell;

use lineside_workload::Plan;

use super::audit::Audit;
use crate::histogram::Histogram;
use crate::periods::{Periods, Phase, Score};
use crate::physics::Physics;
use crate::report::{Latency, Narrow};

/// Only a path that the bare load does not fit excuses the loss or delay of a healthy pair.
pub(super) const OVERFULL: f64 = 1.0;

/// The healthy pairs, grouped in each way that the report needs.
pub(super) struct Scores {
    pub(super) all: Score,
    pub(super) by_feed: Vec<Score>,
    pub(super) by_group: Vec<Score>,
    pub(super) by_subscriber: Vec<Score>,
    /// By subscriber: the pairs that would be healthy but for a link that is narrow throughout.
    pub(super) narrow: Vec<Score>,
}

impl Scores {
    pub(super) fn new(plan: &Plan, audits: &[Audit]) -> Scores {
        let mut scores = Scores {
            all: Score::default(),
            by_feed: vec![Score::default(); plan.workload.feeds.len()],
            by_group: vec![Score::default(); plan.workload.desks.len()],
            by_subscriber: vec![Score::default(); plan.subscribers.len()],
            narrow: vec![Score::default(); plan.subscribers.len()],
        };
        let periods = Periods::new(plan);
        for audit in audits {
            let subscriber = audit.record.subscriber;
            let (healthy, narrow) = with_losses(plan, &periods, audit);
            scores.narrow[subscriber].merge(&narrow);
            for (feed, score) in healthy.iter().enumerate() {
                scores.all.merge(score);
                scores.by_feed[feed].merge(score);
                scores.by_group[plan.subscribers[subscriber].group].merge(score);
                scores.by_subscriber[subscriber].merge(score);
            }
        }
        scores
    }

    /// None if no link is narrow throughout.
    pub(super) fn narrow_report(&self, plan: &Plan, physics: &Physics) -> Option<Narrow> {
        let desks = (0..self.narrow.len()).filter(|&desk| self.narrow[desk].all().pairs() > 0);
        let (with_room, too_full): (Vec<usize>, Vec<usize>) = desks.partition(|&desk| physics.has_lasting_room(desk));
        let mut all = Score::default();
        with_room.iter().for_each(|&desk| all.merge(&self.narrow[desk]));
        let worst = worst(with_room.iter().map(|&desk| (desk, self.narrow[desk].timed())));
        (with_room.len() + too_full.len() > 0).then(|| Narrow {
            desks: with_room.len(),
            desks_too_full: too_full.len(),
            all: all.latency("all"),
            worst_subscriber: worst.map(|desk| self.narrow[desk].latency(&plan.subscribers[desk].name)),
        })
    }
}

/// The healthy pairs that were lost although their path had room for them.
pub(super) fn lost_with_room(physics: &Physics, audit: &Audit) -> u64 {
    let losses = audit.losses.iter();
    let with_room = losses.filter(|lost| physics.fullest_between(lost.publisher, audit.record.subscriber) <= OVERFULL);
    let healthy = with_room.flat_map(|lost| {
        audit.impaired[lost.publisher].gaps_in(lost.scheduled).into_iter().map(|span| lost.count_in(span))
    });
    healthy.sum()
}

/// A life's healthy pairs by feed, and its narrow ones, with those that it lost.
fn with_losses(plan: &Plan, periods: &Periods, audit: &Audit) -> (Vec<Score>, Score) {
    let (mut healthy, mut narrow) = (audit.record.timing.healthy.clone(), audit.record.timing.narrow.clone());
    let troubled = LazyCell::new(|| plan.troubles_between(audit.record.subscriber));
    for lost in &audit.losses {
        let untroubled = troubled[lost.publisher].gaps_in(lost.scheduled);
        for (span, period) in untroubled.into_iter().flat_map(|span| periods.within(span)) {
            let healthy_spans = audit.impaired[lost.publisher].gaps_in(span);
            let while_healthy: u64 = healthy_spans.into_iter().map(|span| lost.count_in(span)).sum();
            healthy[plan.publishers[lost.publisher].feed].of(period).lost += while_healthy;
            narrow.of(period).lost += lost.count_in(span) - while_healthy;
        }
    }
    (healthy, narrow)
}

/// The index of the set with the greatest p99.9, among those with any pairs.
pub(super) fn worst(sets: impl Iterator<Item = (usize, Histogram)>) -> Option<usize> {
    let tails = sets.filter(|(_, set)| set.pairs() > 0);
    let tails = tails.map(|(index, set)| (index, set.quantile_ms(0.999).unwrap_or(f64::INFINITY)));
    tails.max_by(|a, b| a.1.total_cmp(&b.1)).map(|(index, _)| index)
}

impl Score {
    pub(super) fn latency(&self, name: &str) -> Latency {
        let (all, timed) = (self.all(), self.timed());
        Latency {
            name: name.to_owned(),
            healthy_pairs: all.pairs(),
            healthy_lost: all.lost,
            p50_ms: timed.quantile_ms(0.5),
            p99_ms: timed.quantile_ms(0.99),
            p999_ms: timed.quantile_ms(0.999),
            freeze_ms: all.quantile_ms(1.0),
            p999_with_start_ms: all.quantile_ms(0.999),
            start_freeze_ms: self.during(|period| period.phase == Phase::Start).quantile_ms(1.0),
            later_freeze_ms: self.during(|period| period.phase != Phase::Start).quantile_ms(1.0),
        }
    }

    /// Latency against the number of nines in the percentile, for as many nines as there are pairs to support.
    pub(super) fn tail(&self) -> Vec<[f64; 2]> {
        let timed = self.timed();
        let most = (timed.pairs() as f64).log10();
        let nines = (1..).map(|step| f64::from(step) / 10.0).take_while(|&nines| nines <= most.min(7.0));
        nines.map_while(|nines| Some([nines, timed.quantile_ms(1.0 - 0.1f64.powf(nines))?])).collect()
    }
}
