//! One resource's backlog B when each fault ends, and the time T(k) that it takes to clear.

use lineside_workload::{FOREVER, Nanos, Span, seconds};

use super::load::Stretch;

/// The end of some trouble that may have left a backlog.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Ending {
    pub(super) at: Nanos,
    pub(super) began: Nanos,
    pub(super) cause: Cause,
    /// The `[[fault]]`, unless the load itself was the trouble.
    pub(super) entry: Option<usize>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Cause {
    /// This resource was too narrow.
    Narrowness,
    /// A pause or cut on this resource's side of the paths.
    Stoppage,
    /// One at their other end.
    FarStoppage,
}

pub(super) struct Backlog<'a> {
    stretches: &'a [Stretch],
    /// The integrals of load and of what was missed, up to each stretch.
    before: Vec<[f64; 2]>,
    window: Nanos,
    k: f64,
}

impl<'a> Backlog<'a> {
    pub(super) fn new(stretches: &'a [Stretch], window: Nanos, k: f64) -> Self {
        let mut before = vec![[0.0; 2]];
        for pair in stretches.windows(2) {
            let ([load, missed], length_s) = (before[before.len() - 1], seconds(pair[1].from - pair[0].from));
            before.push([load + pair[0].load * length_s, missed + pair[0].missed * length_s]);
        }
        Backlog { stretches, before, window, k }
    }

    /// T(k) in seconds for those of the endings, given in order, that this resource has a say in. It may be infinite.
    ///
    /// What an earlier fault left, and there has not been time to clear, is still owed when a later one ends.
    pub(super) fn clearing_times(&self, endings: &[Ending]) -> Vec<(Option<usize>, f64)> {
        let mut times = Vec::new();
        let (mut backlog, mut now, mut counted_until) = (0.0, self.stretches[0].from, Nanos::MIN);
        for together in endings.chunk_by(|a, b| a.at == b.at) {
            let at = together[0].at;
            backlog = self.carry(backlog, Span { from: now, until: at });
            now = at;
            let missed_since = |from: Nanos| self.integrals(Span { from: from.max(at - self.window), until: at })[1];
            if let Some(first) = together.iter().find(|ending| ending.cause != Cause::Narrowness) {
                backlog = missed_since(first.began).max(backlog + missed_since(first.began.max(counted_until)));
                counted_until = at;
            }
            backlog = backlog.min(self.integrals(Span { from: at - self.window, until: at })[0]);

            // One end's own troubles are not the fault of the other.
            let after = self.stretches[self.index_at(at)];
            let is_in_trouble = after.shut || after.throttled && self.k * after.load >= after.capacity;
            let counts = |ending: &&Ending| match ending.cause {
                Cause::Narrowness => true,
                Cause::Stoppage => missed_since(ending.began) > 0.0,
                Cause::FarStoppage => missed_since(ending.began) > 0.0 && !is_in_trouble,
            };
            let mut time = None;
            for ending in together.iter().filter(counts) {
                times.push((ending.entry, *time.get_or_insert_with(|| self.time_to_clear(backlog, at))));
            }
        }
        times
    }

    /// The backlog at the end of a span, apart from what desks missed in it.
    fn carry(&self, mut backlog: f64, span: Span) -> f64 {
        for (stretch, length_s) in self.within(span).filter(|(stretch, _)| !stretch.shut) {
            // B is only what a narrowed resource could not possibly carry.
            let served = if stretch.throttled { stretch.capacity } else { stretch.capacity / self.k };
            backlog = (backlog + (stretch.load - served) * length_s).max(0.0);
        }
        backlog
    }

    fn time_to_clear(&self, mut backlog: f64, from: Nanos) -> f64 {
        if backlog <= 0.0 {
            return 0.0;
        }
        let mut elapsed_s = 0.0;
        for (stretch, length_s) in self.within(Span { from, until: FOREVER }) {
            let spare = if stretch.shut { 0.0 } else { stretch.capacity / self.k } - stretch.load;
            if spare * length_s >= backlog {
                return elapsed_s + backlog / spare;
            }
            backlog -= spare * length_s;
            elapsed_s += length_s;
        }
        f64::INFINITY
    }

    /// The stretches that overlap a span, and for how many seconds.
    fn within(&self, span: Span) -> impl Iterator<Item = (&Stretch, f64)> {
        (self.index_at(span.from)..self.stretches.len()).map_while(move |index| {
            let stretch = &self.stretches[index];
            let until = self.stretches.get(index + 1).map_or(FOREVER, |next| next.from);
            let overlap = span.overlap(Span { from: stretch.from, until });
            (!overlap.is_empty()).then(|| (stretch, seconds(overlap.until - overlap.from)))
        })
    }

    fn integrals(&self, span: Span) -> [f64; 2] {
        let [from, until] = [span.from, span.until].map(|at| {
            let index = self.index_at(at);
            let ([load, missed], stretch) = (self.before[index], self.stretches[index]);
            let into_s = seconds((at - stretch.from).max(0));
            [load + stretch.load * into_s, missed + stretch.missed * into_s]
        });
        [until[0] - from[0], until[1] - from[1]]
    }

    fn index_at(&self, at: Nanos) -> usize {
        self.stretches.partition_point(|stretch| stretch.from <= at).max(1) - 1
    }
}
