//! Latency of the healthy pairs, counting those lost as infinite.

use lineside_workload::{Plan, Span};

use super::audit::Audit;
use crate::histogram::Histogram;
use crate::physics::Physics;
use crate::report::Latency;

/// Only a path that the bare load does not fit excuses the loss or delay of a healthy pair.
pub(super) const OVERFULL: f64 = 1.0;

/// A set of healthy pairs.
#[derive(Clone, Default)]
pub(super) struct Score {
    pub(super) timed: Histogram,
    warming: Histogram,
}

/// The same pairs, grouped in each way that the report needs.
pub(super) struct Scores {
    pub(super) all: Score,
    pub(super) by_feed: Vec<Score>,
    pub(super) by_group: Vec<Score>,
    pub(super) by_subscriber: Vec<Score>,
}

impl Scores {
    pub(super) fn new(plan: &Plan, audits: &[Audit]) -> Scores {
        let mut scores = Scores {
            all: Score::default(),
            by_feed: vec![Score::default(); plan.workload.feeds.len()],
            by_group: vec![Score::default(); plan.workload.desks.len()],
            by_subscriber: vec![Score::default(); plan.subscribers.len()],
        };
        for audit in audits {
            let subscriber = audit.record.subscriber;
            for (feed, score) in by_feed(plan, audit).iter().enumerate() {
                scores.all.merge(score);
                scores.by_feed[feed].merge(score);
                scores.by_group[plan.subscribers[subscriber].group].merge(score);
                scores.by_subscriber[subscriber].merge(score);
            }
        }
        scores
    }

    /// The subscriber with the worst p99.9, among those with any timed pairs.
    pub(super) fn worst(&self) -> Option<usize> {
        let timed = self.by_subscriber.iter().enumerate().filter(|(_, score)| score.timed.pairs() > 0);
        let tails = timed.map(|(index, score)| (index, score.timed.quantile_ms(0.999).unwrap_or(f64::INFINITY)));
        tails.max_by(|a, b| a.1.total_cmp(&b.1)).map(|(index, _)| index)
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

fn by_feed(plan: &Plan, audit: &Audit) -> Vec<Score> {
    let timing = &audit.record.timing;
    let delivered = timing.timed.iter().cloned().zip(timing.warming.iter().cloned());
    let mut scores: Vec<Score> = delivered.map(|(timed, warming)| Score { timed, warming }).collect();
    for lost in &audit.losses {
        let score = &mut scores[plan.publishers[lost.publisher].feed];
        for healthy in audit.impaired[lost.publisher].gaps_in(lost.scheduled) {
            score.warming.lost += lost.count_in(Span { until: healthy.until.min(plan.warmup), ..healthy });
            score.timed.lost += lost.count_in(Span { from: healthy.from.max(plan.warmup), ..healthy });
        }
    }
    scores
}

impl Score {
    pub(super) fn latency(&self, name: &str) -> Latency {
        let mut all = self.timed.clone();
        all.merge(&self.warming);
        Latency {
            name: name.to_owned(),
            healthy_pairs: all.pairs(),
            healthy_lost: all.lost,
            p50_ms: self.timed.quantile_ms(0.5),
            p99_ms: self.timed.quantile_ms(0.99),
            p999_ms: self.timed.quantile_ms(0.999),
            freeze_ms: all.quantile_ms(1.0),
        }
    }

    /// Latency against the number of nines in the percentile, for as many nines as there are pairs to support.
    pub(super) fn tail(&self) -> Vec<[f64; 2]> {
        let most = (self.timed.pairs() as f64).log10();
        let nines = (1..).map(|step| f64::from(step) / 10.0).take_while(|&nines| nines <= most.min(7.0));
        nines.map_while(|nines| Some([nines, self.timed.quantile_ms(1.0 - 0.1f64.powf(nines))?])).collect()
    }

    fn merge(&mut self, other: &Score) {
        self.timed.merge(&other.timed);
        self.warming.merge(&other.warming);
    }
}
