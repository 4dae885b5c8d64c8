//! Which topics a subscriber holds, and how that changes.

use std::collections::BTreeSet;

use crate::chance::{Chance, Purpose};
use crate::fault::Effect;
use crate::file::Weighting;
use crate::plan::Plan;
use crate::process::Process;
use crate::time::Nanos;

/// A subscriber's topics through the run. Changes go on while it is down: a new life takes up the topics of its day.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Interest {
    /// What it holds at the start, in order of topic number.
    pub first: Vec<usize>,
    /// In order of time.
    pub changes: Vec<Change>,
}

/// One resubscription. No topic is both dropped and added.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Change {
    /// When.
    pub at: Nanos,
    /// Topics given up.
    pub dropped: Vec<usize>,
    /// Topics taken up.
    pub added: Vec<usize>,
}

impl Interest {
    /// The topics held once every change up to and including `at` is made.
    pub fn topics_at(&self, at: Nanos) -> Vec<usize> {
        let mut held: BTreeSet<usize> = self.first.iter().copied().collect();
        self.changes.iter().take_while(|change| change.at <= at).for_each(|change| change.apply(&mut held));
        held.into_iter().collect()
    }
}

impl Change {
    fn apply(&self, held: &mut BTreeSet<usize>) {
        held.retain(|topic| !self.dropped.contains(topic));
        held.extend(&self.added);
    }
}

impl Plan {
    /// Draws a subscriber's topics.
    pub fn interest(&self, subscriber: usize) -> Interest {
        let who = &self.subscribers[subscriber];
        let group = &self.workload.desks[who.group];
        let chance = |purpose| Chance::of(self.seed, purpose).with(who.desk).with(who.index);
        let (always, others): (Vec<usize>, Vec<usize>) =
            (0..self.topics.len()).partition(|&topic| group.always_holds(&self.topics[topic].name));

        let mut home = who.home;
        let draw = |chance: Chance, home, among: Vec<usize>, count| {
            smallest(among, count, |topic| chance.with(topic).exponential() / self.weight(group.interest, home, topic))
        };
        let room = group.topics.saturating_sub(always.len());
        let mut drawn: BTreeSet<usize> =
            draw(chance(Purpose::FirstTopics), home, others.clone(), room).into_iter().collect();
        let mut first: Vec<usize> = always.into_iter().chain(drawn.iter().copied()).collect();
        first.sort_unstable();

        let mut changes = Vec::new();
        for fault in self.faults_of(Process::Subscriber(subscriber)) {
            let Effect::Resubscribe { topics, regions } = fault.effect else { continue };
            let ring = self.workload.regions.len();
            home = (home + regions.rem_euclid(ring as i64) as usize) % ring;
            let drop = chance(Purpose::Drop).with(changes.len());
            let dropped = smallest(drawn.iter().copied().collect(), topics, |topic| drop.with(topic).unit());
            let unheld = others.iter().copied().filter(|topic| !drawn.contains(topic)).collect();
            let added = draw(chance(Purpose::Redraw).with(changes.len()), home, unheld, dropped.len());
            let change = Change { at: fault.span.from, dropped, added };
            change.apply(&mut drawn);
            changes.push(change);
        }
        Interest { first, changes }
    }

    fn weight(&self, weighting: Weighting, home: usize, topic: usize) -> f64 {
        let topic = &self.topics[topic];
        match weighting {
            Weighting::Uniform => 1.0,
            Weighting::Popular => topic.rate,
            Weighting::Regional => {
                let apart = topic.region.abs_diff(home);
                0.1f64.powi(apart.min(self.workload.regions.len() - apart) as i32)
            }
        }
    }
}

/// The `count` topics with the smallest keys, in order of topic number.
fn smallest(topics: Vec<usize>, count: usize, key: impl Fn(usize) -> f64) -> Vec<usize> {
    let mut keyed: Vec<(f64, usize)> = topics.into_iter().map(|topic| (key(topic), topic)).collect();
    if count < keyed.len() {
        keyed.select_nth_unstable_by(count, |a, b| a.0.total_cmp(&b.0).then(a.1.cmp(&b.1)));
        keyed.truncate(count);
    }
    let mut chosen: Vec<usize> = keyed.into_iter().map(|(_, topic)| topic).collect();
    chosen.sort_unstable();
    chosen
}
